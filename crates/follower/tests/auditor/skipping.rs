//! An auditor passes over no batch that the store has, wherever the ledger's own pieces are.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::calls::{Cosigner, left_off};
use rootbook_follower::auditor::Auditor;
use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::{BatchNumber, BlindRecord, Form, SigningKey, Trust};
use rootbook_rpc::StatusCode;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Rig;
use crate::FORMS;
use crate::support::{host, trust};

/// It has cosigned up to batch 4, and the ledger and its pieces are at batch 30.
async fn away(form: Form) -> Rig {
    let mut rig = Rig::following(form, 4).await;
    rig.cut_power(1).await;
    let head = rig.world.grow(26);
    rig.world.feed_server().pieces = vec![head; 4];
    rig.world.feed_server().has_store = true;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_lost_segment_costs_no_batch_however_long_the_store_is_away() {
    for (form, is_lost) in FORMS.into_iter().flat_map(|form| [(form, false), (form, true)]) {
        let mut rig = away(form).await;
        match is_lost {
            true => rig.disk.folder("segments").unwrap().remove("slice-001.segment").unwrap(),
            false => rig.disk.flip_bit("segments/slice-001.segment", 1000),
        }
        rig.world.feed_server().is_store_away = is_lost;
        rig.start();
        sleep(Duration::from_secs(if is_lost { 700 } else { 0 })).await;
        rig.world.feed_server().is_store_away = false;
        rig.cosigns(BatchNumber(30)).await;
        assert!(rig.cosigned().into_iter().eq(0..=30), "{:?}", rig.cosigned());
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_outstayed_the_retention_goes_on_from_the_oldest_kept_batch() {
    for form in FORMS {
        let mut rig = away(form).await;
        rig.world.feed_server().kept_from = BatchNumber(10);
        rig.start();
        rig.cosigns(BatchNumber(30)).await;
        assert!(rig.cosigned().into_iter().eq((0..=4).chain(10..=30)), "{:?}", rig.cosigned());
    }
}

/// Nobody else counts for the batches since its first. If it is emptied later, it need not go back there.
#[tokio::test(start_paused = true)]
async fn a_successor_that_starts_late_joins_at_its_first_batch_and_then_where_it_left_off() {
    succeed_late(Rig::new(Form::Blind, 1).await, "from-batch-4", &[4..=110, 111..=220]).await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_that_starts_late_joins_where_receipts_began_to_need_it() {
    succeed_late(Rig::new(Form::Blind, 1).await, "needed-from-batch-0", &[0..=110]).await;
}

#[tokio::test(start_paused = true)]
async fn a_successor_joins_though_its_first_batchs_cosignatures_cannot_be_read() {
    let rig = Rig::new(Form::Blind, 1).await;
    rig.world.feed_server().refusal = Some(("/v1/cosignatures/4", StatusCode::SERVICE_UNAVAILABLE));
    succeed_late(rig, "from-batch-4", &[4..=110]).await;
}

#[tokio::test(start_paused = true)]
async fn a_successor_whose_first_batch_has_expired_joins_at_the_first_that_is_kept() {
    for group in ["from-batch-4", "founders"] {
        let rig = Rig::new(Form::Blind, 1).await;
        rig.world.feed_server().kept_from = BatchNumber(10);
        rig.world.feed_server().refusal = Some(("/v1/cosignatures/", StatusCode::GONE));
        succeed_late(rig, group, &[10..=110]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_founder_begins_at_batch_0_and_goes_on_where_it_left_off_once_emptied() {
    succeed_late(Rig::new(Form::Blind, 1).await, "founders", &[0..=110, 111..=220]).await;
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_behind_does_not_make_an_auditor_pass_for_level() {
    let rig = Rig::new(Form::Blind, 1).await;
    let head = rig.world.grow(110);
    let auditor = SigningKey::from_seed([2; 32]).public();
    let own = Cosigner { auditor, form: Form::Blind, slices: rig.world.chain().slicing.all() };
    let transport = rig.world.transport();
    let server = transport.peer(&transport.roster().feed_servers().next().unwrap().name);
    for first in [BatchNumber(4), head + 1] {
        assert_eq!(left_off(&server, own, first..=head + 1).await.unwrap(), None);
    }
}

pub fn listing(key: &SigningKey, group: &str) -> Arc<Trust> {
    let listed =
        json!({ "name": "follower", "key": key.public(), "form": "blind", "groups": [group] });
    let auditors = vec![serde_json::from_value(listed).unwrap()];
    // It owes its batches even if receipts could do without it.
    Arc::new(Trust { auditors, require: Vec::new(), ..Trust::clone(&trust().borrow()) })
}

/// Each time it starts empty, 110 batches later, and must replay and cosign just those batches. Its own
/// trust file comes only after a while.
async fn succeed_late(rig: Rig, group: &str, starts: &[RangeInclusive<u64>]) {
    rig.world.feed_server().has_store = true;
    let key = SigningKey::from_seed([2; 32]);
    let mut expected = Vec::new();
    for owed in starts.iter().cloned() {
        let head = rig.world.grow(110);
        rig.world.feed_server().pieces = vec![head; 4];
        let (file, trust) = watch::channel(listing(&SigningKey::from_seed([3; 32]), "founders"));
        let auditor = Auditor::<BlindRecord>::new(
            host(&MemoryDisk::new()),
            rig.world.transport(),
            trust,
            key.clone(),
            rig.settings.clone(),
        );
        let shutdown = CancellationToken::new();
        tokio::spawn(auditor.run(shutdown.clone()));
        sleep(Duration::from_secs(3)).await;
        let detail = rig.world.feed_server().reports.last().and_then(|it| it.detail.clone());
        assert!(detail.expect("it reports while it waits").contains("lacks its key"));
        file.send_replace(listing(&key, group));
        rig.cosigns(head).await;
        shutdown.cancel();
        assert_eq!(rig.world.feed_server().cosignatures[&head].since.0, *owed.start());
        expected.extend(owed);
        assert_eq!(rig.cosigned(), expected);
    }
}
