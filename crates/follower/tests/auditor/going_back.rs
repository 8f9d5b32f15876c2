//! An auditor that has joined replays earlier batches once its trust file says that receipts need them.

use std::sync::Arc;
use std::time::Duration;

use rootbook_follower::auditor::Auditor;
use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::{
    BatchNumber, BlindRecord, Evidence, Fault, Form, OpenRecord, Requirement, SigningKey, Trust,
};
use rootbook_replica::StoredRecord;
use rootbook_rpc::StatusCode;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Rig;
use super::skipping::listing;
use crate::FORMS;
use crate::support::{host, until};

const JOINED: BatchNumber = BatchNumber(130);

fn key() -> SigningKey {
    SigningKey::from_seed([2; 32])
}

fn needed_from(batch: u64) -> Arc<Trust> {
    let listed = listing(&key(), &format!("needed-from-batch-{batch}"));
    let require = vec![Requirement { at_least: 1, open: false, group: None }];
    Arc::new(Trust { require, ..Trust::clone(&listed) })
}

fn start(rig: &mut Rig, file: &watch::Sender<Arc<Trust>>) {
    fn start_as<R: StoredRecord>(rig: &mut Rig, file: &watch::Sender<Arc<Trust>>) {
        let (host, transport) = (host(&rig.disk), rig.world.transport());
        let auditor =
            Auditor::<R>::new(host, transport, file.subscribe(), key(), rig.settings.clone());
        let shutdown = CancellationToken::new();
        tokio::spawn(auditor.run(shutdown.clone()));
        rig.running = Some((Box::new(|_, _, _| ()), shutdown.drop_guard()));
    }
    match rig.form {
        Form::Blind => start_as::<BlindRecord>(rig, file),
        Form::Open => start_as::<OpenRecord>(rig, file),
    }
}

/// Grows the chain to [`JOINED`], and has the auditor join there.
async fn join_late(mut rig: Rig) -> (Rig, watch::Sender<Arc<Trust>>) {
    rig.world.grow(JOINED - rig.world.chain().head());
    rig.world.feed_server().pieces = vec![JOINED; 4];
    rig.world.feed_server().has_store = true;
    let file = watch::Sender::new(needed_from(JOINED.0));
    start(&mut rig, &file);
    rig.cosigns(JOINED).await;
    assert_eq!(rig.cosigned(), [JOINED]);
    (rig, file)
}

fn has_second_tree(rig: &Rig) -> bool {
    !rig.disk.folder("earlier").unwrap().list_folders().unwrap().is_empty()
}

#[tokio::test(start_paused = true)]
async fn it_cosigns_what_it_comes_to_owe_and_new_batches_do_not_wait_for_that() {
    for form in FORMS {
        let (rig, file) = join_late(Rig::new(form, 1).await).await;
        rig.world.feed_server().refusal = Some(("/v1/pieces", StatusCode::SERVICE_UNAVAILABLE));
        file.send_replace(needed_from(120));
        until("it wants old pieces", || rig.world.feed_server().refused > 0).await;
        rig.cosigns(rig.world.grow(2)).await;

        rig.world.feed_server().refusal = None;
        for due in [120, 115] {
            file.send_replace(needed_from(due));
            rig.cosigns(BatchNumber(due)).await;
            assert!(rig.cosigned().into_iter().eq(due..=132), "{:?}", rig.cosigned());
            let first = rig.world.feed_server().cosignatures[&BatchNumber(due)];
            assert_eq!((first.since.0, first.slices), (due, rig.world.chain().slicing.all()));
            assert!(!has_second_tree(&rig));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn it_does_not_go_back_to_batches_that_have_receipts_without_it() {
    let (rig, file) = join_late(Rig::new(Form::Blind, 1).await).await;
    rig.world.feed_server().pieces_served.clear();
    file.send_replace(listing(&key(), "needed-from-batch-120"));
    sleep(Duration::from_secs(30)).await;
    assert!(rig.world.feed_server().pieces_served.is_empty());
}

#[tokio::test(start_paused = true)]
async fn batches_that_it_passed_over_while_going_back_are_replayed_once_they_lack_receipts() {
    let (rig, file) = join_late(Rig::new(Form::Blind, 1).await).await;
    // The mock goes by the form and range alone, so this stands for the others' cosignatures.
    let any = rig.world.feed_server().cosignatures[&JOINED];
    let passed_over = BatchNumber(125).through(JOINED - 1);
    rig.world.feed_server().cosignatures.extend(passed_over.map(|batch| (batch, any)));
    file.send_replace(needed_from(120));
    rig.cosigns(BatchNumber(120)).await;

    rig.world.feed_server().cosignatures.remove(&BatchNumber(127));
    file.send_replace(needed_from(120));
    rig.cosigns(BatchNumber(127)).await;
}

#[tokio::test(start_paused = true)]
async fn power_cuts_neither_end_it_nor_make_it_replay_a_finished_part_again() {
    let (mut rig, file) = join_late(Rig::new(Form::Open, 1).await).await;
    rig.world.feed_server().pieces_served.clear();
    file.send_replace(needed_from(120));
    for slice in 0..4 {
        until("it is at that part", || rig.world.feed_server().pieces_served.contains(&slice))
            .await;
        rig.cut_power(slice as u64).await;
        start(&mut rig, &file);
    }
    rig.cosigns(BatchNumber(120)).await;
    assert!(rig.world.feed_server().pieces_served.is_sorted());

    rig.cut_power(9).await;
    rig.world.feed_server().cosignatures.clear();
    rig.world.feed_server().pieces_served.clear();
    start(&mut rig, &file);
    rig.cosigns(BatchNumber(120)).await;
    assert!(rig.world.feed_server().pieces_served.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_emptied_one_goes_back_only_for_batches_that_are_kept_and_lack_its_cosignature() {
    let (mut rig, file) = join_late(Rig::new(Form::Blind, 1).await).await;
    rig.cosigns(rig.world.grow(110)).await;
    rig.cut_power(1).await;
    rig.disk = MemoryDisk::new();
    let head = rig.world.grow(1);
    rig.world.feed_server().pieces = vec![head; 4];
    start(&mut rig, &file);
    rig.cosigns(head).await;
    rig.world.feed_server().pieces_served.clear();
    sleep(Duration::from_secs(30)).await;
    assert!(rig.world.feed_server().pieces_served.is_empty());

    rig.world.feed_server().kept_from = BatchNumber(125);
    file.send_replace(needed_from(4));
    rig.cosigns(BatchNumber(125)).await;
    assert!(rig.cosigned().into_iter().eq(125..=head.0));
}

#[tokio::test(start_paused = true)]
async fn a_wrong_batch_among_them_halts_it_and_none_is_cosigned() {
    let rig = Rig::new(Form::Blind, 1).await;
    rig.world.grow(124);
    let mut chain = rig.world.chain();
    let draft = chain.draft(40);
    let mut unsigned = chain.compute(draft);
    unsigned.table[2].subtree.hash.0[0] ^= 1;
    chain.sign(unsigned, |_| ());
    rig.world.serve(&chain);
    let (rig, file) = join_late(rig).await;
    file.send_replace(needed_from(120));
    assert_eq!(rig.halts().await.batch, Some(BatchNumber(125)));
    assert_eq!(rig.cosigned(), [JOINED]);
}

#[tokio::test(start_paused = true)]
async fn to_replay_another_history_does_not_vouch_for_its_own() {
    let (rig, file) = join_late(Rig::new(Form::Blind, 1).await).await;
    rig.world.feed_server().refusal = Some(("/v1/pieces", StatusCode::SERVICE_UNAVAILABLE));
    file.send_replace(needed_from(120));
    until("it wants old pieces", || rig.world.feed_server().refused > 0).await;
    let own = rig.world.chain();
    let mut other = own.fork_after(BatchNumber(122));
    other.grow(7);
    rig.world.serve(&other);
    rig.world.feed_server().pieces = vec![other.head(); 4];
    rig.world.feed_server().refusal = None;

    assert_eq!(rig.halts().await.fault, Fault::Fork);
    let both = [own, other].map(|chain| chain.signed(JOINED - 1));
    assert_eq!(rig.world.feed_server().evidence, Some(Evidence::Fork(Box::new(both))));
    assert_eq!(rig.cosigned(), [JOINED]);
}
