//! Whatever wrong thing the ledger signs halts every auditor that can see it, with evidence.

use rootbook_follower::auditor::{Identity, run};
use rootbook_protocol::BatchNumber;
use rootbook_protocol::*;
use rootbook_replica::{Replica, RestoreError};
use rootbook_rpc::{State, StatusCode};

use super::Rig;
use crate::FORMS;
use crate::support::*;

/// The slice that the forgeries are in.
const SLICE: usize = 2;

enum Forgery {
    /// The changes break a rule, and everything else is worked out faithfully from them.
    Changes(fn(&mut DraftChanges, &Chain)),
    Table(fn(&mut Unsigned, &Chain)),
    Header(fn(&mut Header)),
}

impl Forgery {
    fn commit(&self, chain: &mut Chain) {
        let mut draft = chain.draft(40);
        if let Self::Changes(forge) = self {
            forge(&mut draft, chain);
        }
        let mut unsigned = chain.compute(draft);
        if let Self::Table(forge) = self {
            forge(&mut unsigned, chain);
        }
        chain.sign(unsigned, |header| {
            if let Self::Header(forge) = self {
                forge(header)
            }
        });
    }
}

fn held(chain: &Chain) -> OpenRecord {
    chain.entries(chain.head(), SLICE)[0]
}

fn absent(chain: &Chain) -> OpenRecord {
    let mut tags = (0..).map(|byte| Tag([byte; 32]));
    let tag = tags.find(|tag| chain.slicing.slice_of(&tag.path()) == SLICE).unwrap();
    OpenRecord { tag, asset: 0, amount: Amount::ZERO }
}

/// Changes the slice's bytes in both forms, and signs for the new bytes.
fn rewrite(unsigned: &mut Unsigned, change: fn(&mut Vec<u8>)) {
    change(&mut unsigned.open[SLICE]);
    change(&mut unsigned.blind[SLICE]);
    unsigned.table[SLICE].open = Digest::of(&unsigned.open[SLICE]);
    unsigned.table[SLICE].blind = Digest::of(&unsigned.blind[SLICE]);
}

/// Has each form follow three honest batches, then the forgery, then more honest ones.
async fn check(forgery: Forgery, seen_by: &[Form], is_expected: impl Fn(Fault) -> bool) {
    for (form, shortens) in FORMS.into_iter().flat_map(|form| [(form, false), (form, true)]) {
        let mut rig = Rig::following(form, 3).await;
        rig.world.feed_server().shortens = shortens;
        let honest = rig.world.chain();
        let mut chain = honest.clone();
        forgery.commit(&mut chain);
        rig.world.serve(&chain);
        if !seen_by.contains(&form) {
            rig.cosigns(BatchNumber(4)).await;
            continue;
        }
        let Finding { batch, fault } = rig.halts().await;
        assert!(batch == Some(BatchNumber(4)) && is_expected(fault), "{form}: {batch:?}: {fault}");
        let detail = rig.world.feed_server().reports.last().unwrap().detail.clone();
        assert_eq!(detail, Some(format!("batch 4: {fault}")));

        // Not even a restart and a mended ledger bring it back.
        rig.cut_power(1).await;
        rig.world.serve(&honest);
        rig.world.grow(3);
        rig.world.feed_server().reports.clear();
        rig.world.feed_server().evidence = None;
        rig.start();
        assert_eq!(rig.halts().await.fault, fault);
        settle().await;
        assert_eq!(rig.cosigned(), [0, 1, 2, 3]);
    }
}

fn slice_is(expected: SliceFault) -> impl Fn(Fault) -> bool {
    move |fault| fault == Fault::BadSlice { slice: SLICE, fault: expected }
}

fn subtree_differs(fault: Fault) -> bool {
    matches!(fault, Fault::BadSlice { slice: SLICE, fault: SliceFault::Subtree { .. } })
}

#[tokio::test(start_paused = true)]
async fn a_root_or_count_that_the_delta_does_not_give() {
    let root = Forgery::Table(|unsigned, _| unsigned.table[SLICE].subtree.hash.0[0] ^= 1);
    check(root, &FORMS, subtree_differs).await;
    let count = Forgery::Table(|unsigned, _| unsigned.table[SLICE].subtree.count += 1);
    check(count, &FORMS, subtree_differs).await;
    let header = Forgery::Header(|header| header.post_root.0[0] ^= 1);
    check(header, &FORMS, |fault| fault == Fault::Incoherent).await;
}

#[tokio::test(start_paused = true)]
async fn a_change_that_the_delta_leaves_out() {
    let hide = |unsigned: &mut Unsigned, chain: &Chain| {
        let draft = DraftChanges { assets: unsigned.assets.clone(), slices: vec![Vec::new(); 4] };
        let Unsigned { mut open, mut blind, .. } = chain.compute(draft);
        (unsigned.open[SLICE], unsigned.blind[SLICE]) = (open.remove(SLICE), blind.remove(SLICE));
        rewrite(unsigned, |_| {});
    };
    check(Forgery::Table(hide), &FORMS, subtree_differs).await;
}

#[tokio::test(start_paused = true)]
async fn an_understated_total() {
    let understate = |unsigned: &mut Unsigned, chain: &Chain| {
        let entries = unsigned.entries.iter();
        let in_slice = entries.filter(|(path, _)| chain.slicing.slice_of(path) == SLICE);
        let mut records: Vec<_> = in_slice.map(|(_, record)| *record).collect();
        records[0].amount.0 -= 1;
        unsigned.table[SLICE].totals =
            commitment(&records, &SECRET.blinder(&LEDGER, BatchNumber(4), SLICE));
    };
    check(Forgery::Table(understate), &[Form::Open], slice_is(SliceFault::Totals)).await;
}

#[tokio::test(start_paused = true)]
async fn false_totals_at_the_batch_that_it_joins_at() {
    let mut rig = Rig::new(Form::Open, 1).await;
    let mut chain = rig.world.chain();
    chain.grow(3);
    Forgery::Table(|unsigned, _| unsigned.table[SLICE].totals.0[0] ^= 1).commit(&mut chain);
    rig.world.serve(&chain);
    rig.world.feed_server().pieces = vec![BatchNumber(4); 4];
    rig.start();
    until("it halted", || rig.has_halted()).await;
    let detail = rig.world.feed_server().reports.last().unwrap().detail.clone().unwrap();
    assert!(detail.starts_with("batch 4") && detail.contains("totals"), "{detail}");
    assert!(rig.cosigned().is_empty());
}

#[tokio::test(start_paused = true)]
async fn records_that_change_nothing() {
    let unchanged = Forgery::Changes(|draft, chain| draft.slices[SLICE] = vec![held(chain)]);
    check(unchanged, &FORMS, slice_is(SliceFault::NoOp)).await;
    let no_entry = Forgery::Changes(|draft, chain| draft.slices[SLICE] = vec![absent(chain)]);
    check(no_entry, &FORMS, slice_is(SliceFault::NoOp)).await;
}

#[tokio::test(start_paused = true)]
async fn records_that_are_repeated_unsorted_or_in_another_slice() {
    let forgeries: [fn(&mut DraftChanges, &Chain); 3] = [
        |draft, _| draft.slices[SLICE][1] = draft.slices[SLICE][0],
        |draft, _| draft.slices[SLICE].swap(0, 1),
        |draft, _| {
            let stray = draft.slices[SLICE + 1][0];
            draft.slices[SLICE].push(stray);
        },
    ];
    for forge in forgeries {
        check(Forgery::Changes(forge), &FORMS, slice_is(SliceFault::Disordered)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_known_tag_with_another_asset_even_in_a_delete() {
    fn moved(chain: &Chain, amount: Amount) -> Vec<OpenRecord> {
        vec![OpenRecord { asset: u16::from(held(chain).asset == 0), amount, ..held(chain) }]
    }
    let update = Forgery::Changes(|draft, chain| draft.slices[SLICE] = moved(chain, Amount::ONE));
    check(update, &[Form::Open], slice_is(SliceFault::OtherAsset)).await;
    let delete = Forgery::Changes(|draft, chain| draft.slices[SLICE] = moved(chain, Amount::ZERO));
    check(delete, &[Form::Open], slice_is(SliceFault::OtherAsset)).await;
}

#[tokio::test(start_paused = true)]
async fn an_asset_that_is_not_listed_and_a_list_that_is_rewritten() {
    let unlisted = Forgery::Changes(|draft, chain| {
        draft.slices[SLICE] = vec![OpenRecord { asset: 999, amount: Amount::ONE, ..absent(chain) }];
    });
    check(unlisted, &[Form::Open], slice_is(SliceFault::UnknownAsset)).await;
    let renamed = Forgery::Table(|unsigned, _| {
        unsigned.assets = AssetList::default();
        for index in 0..9 {
            unsigned.assets.insert(format!("Z{index}").parse().unwrap()).unwrap();
        }
    });
    check(renamed, &[Form::Open], |fault| fault == Fault::BadAssets).await;
}

/// A stream does not send an unchanged list again, so its count once went unchecked.
#[tokio::test(start_paused = true)]
async fn a_higher_count_for_the_same_asset_list() {
    let miscounted = Forgery::Header(|header| header.asset_count += 1);
    check(miscounted, &[Form::Open], |fault| fault == Fault::BadAssets).await;
}

#[tokio::test(start_paused = true)]
async fn a_slice_that_is_malformed_or_has_another_batchs_number() {
    let long = Forgery::Table(|unsigned, _| rewrite(unsigned, |bytes| bytes.push(0)));
    check(long, &FORMS, slice_is(SliceFault::Malformed)).await;
    let other = Forgery::Table(|unsigned, _| rewrite(unsigned, |bytes| bytes[11] ^= 1));
    check(other, &FORMS, slice_is(SliceFault::Malformed)).await;
}

#[tokio::test(start_paused = true)]
async fn a_blind_form_that_is_not_the_open_one() {
    let mut rig = Rig::following(Form::Open, 3).await;
    let mut chain = rig.world.chain();
    Forgery::Table(|unsigned, _| unsigned.table[SLICE].blind.0[0] ^= 1).commit(&mut chain);
    // Restarted first, so that it must fetch the blinder that its segment does not record.
    rig.cut_power(1).await;
    rig.world.serve(&chain);
    rig.start();
    assert!(slice_is(SliceFault::BlindDigest)(rig.halts().await.fault));
}

#[tokio::test(start_paused = true)]
async fn a_forged_first_batch_after_a_restart_at_genesis() {
    let mut rig = Rig::following(Form::Open, 0).await;
    let mut chain = rig.world.chain();
    Forgery::Table(|unsigned, _| unsigned.table[SLICE].totals.0[0] ^= 1).commit(&mut chain);
    rig.cut_power(1).await;
    rig.world.serve(&chain);
    rig.start();
    assert!(slice_is(SliceFault::Totals)(rig.halts().await.fault));
}

#[tokio::test(start_paused = true)]
async fn a_broken_link() {
    let previous = Forgery::Header(|header| header.previous.0[0] ^= 1);
    check(previous, &FORMS, |fault| fault == Fault::BrokenLink(LinkError::Previous)).await;
    let pre_root = Forgery::Header(|header| header.pre_root.0[0] ^= 1);
    check(pre_root, &FORMS, |fault| fault == Fault::BrokenLink(LinkError::PreRoot)).await;
}

#[tokio::test(start_paused = true)]
async fn a_bad_batch_between_the_pieces_of_a_join() {
    for form in FORMS {
        let mut rig = Rig::new(form, 1).await;
        let mut chain = rig.world.chain();
        chain.grow(3);
        Forgery::Changes(|draft, chain| draft.slices[SLICE] = vec![held(chain)]).commit(&mut chain);
        chain.grow(3);
        rig.world.serve(&chain);
        rig.world.feed_server().pieces =
            vec![BatchNumber(6), BatchNumber(5), BatchNumber(2), BatchNumber(6)];
        rig.start();
        assert_eq!(rig.halts().await.batch, Some(BatchNumber(4)));
        assert_eq!(rig.cosigned(), [0; 0]);
    }
}

/// The fork begins at the last accepted batch or before it, and may be longer or as long.
#[tokio::test(start_paused = true)]
async fn both_headers_of_a_fork_are_kept() {
    for (restarts, shared, head) in [(false, 4, 8), (true, 4, 8), (true, 1, 8), (true, 4, 5)] {
        let mut rig = Rig::following(Form::Blind, 5).await;
        let first = rig.world.chain();
        let mut second = first.fork_after(BatchNumber(shared));
        second.grow(head - shared);
        if restarts {
            rig.cut_power(1).await;
            rig.start();
        }
        rig.world.serve(&second);

        let Finding { batch: Some(batch), fault: Fault::Fork } = rig.halts().await else {
            panic!()
        };
        let both = Evidence::Fork(Box::new([first.signed(batch), second.signed(batch)]));
        assert_eq!(rig.world.feed_server().evidence, Some(both));
        assert_eq!(rig.cosigned(), [0, 1, 2, 3, 4, 5]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_on_a_feed_server_that_is_not_being_read() {
    let mut rig = Rig::new(Form::Blind, 2).await;
    rig.start();
    rig.cosigns(rig.world.grow(5)).await;
    let mut second = rig.world.chain().fork_after(BatchNumber(2));
    second.grow(2);
    rig.world.feed_servers[1].lock().chain = second;
    assert_eq!(rig.halts().await, Finding { batch: Some(BatchNumber(4)), fault: Fault::Fork });
}

#[tokio::test(start_paused = true)]
async fn a_fork_is_not_hidden_by_pruning_the_batches_since() {
    let mut rig = Rig::following(Form::Blind, 5).await;
    rig.cut_power(1).await;
    let mut second = rig.world.chain().fork_after(BatchNumber(4));
    second.grow(200);
    rig.world.serve(&second);
    rig.world.feed_server().kept_from = BatchNumber(190);
    rig.world.feed_server().pieces = vec![BatchNumber(195); 4];
    rig.start();
    assert_eq!(rig.halts().await, Finding { batch: Some(BatchNumber(5)), fault: Fault::Fork });
}

#[tokio::test(start_paused = true)]
async fn a_swapped_header_in_the_middle_of_a_pruned_stretch() {
    let mut rig = Rig::following(Form::Blind, 2).await;
    rig.cut_power(1).await;
    rig.world.grow(20);
    let mut other = rig.world.chain().fork_after(BatchNumber(8));
    other.grow(1);
    let swapped = other.signed(BatchNumber(9)).encode();
    rig.world.feed_server().tamper = Some(Box::new(move |name, bytes| {
        if name == "header 9" {
            bytes.clone_from(&swapped);
        }
    }));
    rig.world.feed_server().kept_from = BatchNumber(15);
    rig.world.feed_server().pieces = vec![BatchNumber(18); 4];
    rig.start();
    assert_eq!(rig.halts().await.fault, Fault::BrokenLink(LinkError::Previous));
    assert_eq!(rig.cosigned(), [0, 1, 2]);
}

/// The feed's client compares only the newest headers, and has forgotten batch 20 by the time the
/// replay reaches it. The two chains have the same contents, so no slice differs either.
#[tokio::test(start_paused = true)]
async fn a_piece_from_one_side_of_a_fork_does_not_join_the_other() {
    let rig = Rig::new(Form::Blind, 1).await;
    rig.world.grow(300);
    let mut other = rig.world.chain().at(BatchNumber(20)).published.clone();
    other.signed = Header { time_ms: 1, ..other.signed.header }.sign(&ledger_key());
    let mut once = Some(other.encode());
    rig.world.feed_server().tamper = Some(Box::new(move |name, bytes| {
        if let Some(other) = once.take_if(|_| name == "published 20") {
            *bytes = other;
        }
    }));
    rig.world.feed_server().pieces =
        vec![BatchNumber(0), BatchNumber(20), BatchNumber(300), BatchNumber(300)];
    let feed = rig.world.feed(&host(&rig.disk));
    feed.headers(BatchNumber(150), 150).await.unwrap();
    let mut replica = Replica::<BlindRecord>::new(host(&rig.disk), settings(1));
    let Err(RestoreError::Contradicted(evidence)) =
        replica.restore(&feed, None, BatchNumber(300)).await
    else {
        panic!("the restore went through");
    };
    assert_eq!(
        evidence.check(&keyring()),
        Ok(Finding { batch: Some(BatchNumber(20)), fault: Fault::Fork })
    );
}

fn wrong_totals() -> Forgery {
    Forgery::Table(|unsigned, _| unsigned.table[SLICE].totals.0[0] ^= 1)
}

/// A segment records no blinder, so a ledger that withheld it once kept the auditor repairing.
#[tokio::test(start_paused = true)]
async fn evidence_after_a_restart_needs_no_blinder_from_the_ledger() {
    for batches in [0, 9] {
        let mut rig = Rig::following(Form::Open, batches).await;
        settle().await;
        rig.cut_power(1).await;
        rig.world.feed_server().reports.clear();
        rig.start();
        let is_ready = |report: &rootbook_feed::calls::Report| report.state == State::Ready;
        until("it was ready", || rig.world.feed_server().reports.iter().any(is_ready)).await;

        let withheld = if batches == 0 { "/v1/pieces" } else { "/v1/batches/9/open" };
        rig.world.feed_server().refusal = Some((withheld, StatusCode::GONE));
        let mut chain = rig.world.chain();
        wrong_totals().commit(&mut chain);
        rig.world.serve(&chain);
        assert!(slice_is(SliceFault::Totals)(rig.halts().await.fault));
    }
}

#[tokio::test(start_paused = true)]
async fn evidence_is_posted_again_after_a_403() {
    let rig = Rig::following(Form::Open, 1).await;
    rig.world.feed_server().refusal = Some(("/v1/evidence", StatusCode::FORBIDDEN));
    let mut chain = rig.world.chain();
    wrong_totals().commit(&mut chain);
    rig.world.serve(&chain);
    until("it was refused", || rig.world.feed_server().refused > 0).await;
    rig.world.feed_server().refusal = None;
    assert_eq!(rig.halts().await.batch, Some(BatchNumber(2)));
}

#[tokio::test(start_paused = true)]
async fn evidence_is_posted_again_to_a_feed_server_that_lost_it() {
    let rig = Rig::following(Form::Open, 1).await;
    let mut chain = rig.world.chain();
    wrong_totals().commit(&mut chain);
    rig.world.serve(&chain);
    let finding = rig.halts().await;
    rig.world.feed_server().evidence = None;
    assert_eq!(rig.halts().await, finding);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_does_not_keep_an_auditor_from_halting() {
    let rig = Rig::following(Form::Blind, 1).await;
    settle().await;
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let mut chain = rig.world.chain();
    Forgery::Table(|unsigned, _| unsigned.table[SLICE].subtree.hash.0[0] ^= 1).commit(&mut chain);
    rig.world.serve(&chain);
    until("it halted", || rig.has_halted() && rig.world.feed_server().evidence.is_some()).await;
    rig.disk.set_capacity(None);
    settle().await;
    assert!(subtree_differs(rig.halts().await.fault));
}

#[tokio::test(start_paused = true)]
async fn an_asset_list_that_was_rewritten_while_the_auditor_was_away() {
    let mut rig = Rig::following(Form::Open, 3).await;
    rig.cut_power(1).await;
    let mut chain = rig.world.chain();
    chain.grow(2);
    let renamed = Forgery::Table(|unsigned, _| {
        unsigned.assets = AssetList::default();
        for index in 0..9 {
            unsigned.assets.insert(format!("Z{index}").parse().unwrap()).unwrap();
        }
    });
    renamed.commit(&mut chain);
    chain.grow(3);
    rig.world.serve(&chain);
    rig.start();
    assert_eq!(rig.halts().await, Finding { batch: Some(BatchNumber(6)), fault: Fault::BadAssets });
}

#[tokio::test(start_paused = true)]
async fn a_halted_relays_evidence_halts_its_auditors_only_if_it_holds() {
    let rig = Rig::following(Form::Blind, 3).await;
    let mut chain = rig.world.chain();
    Forgery::Header(|header| header.pre_root.0[0] ^= 1).commit(&mut chain);
    let link = |batch| {
        let pair = [batch - 1, batch].map(|batch| chain.signed(BatchNumber(batch)));
        Some(Evidence::BrokenLink(Box::new(pair)))
    };
    rig.world.feed_server().contradiction = link(3);
    settle().await;
    settle().await;
    assert!(!rig.has_halted());
    rig.world.feed_server().contradiction = link(4);
    assert_eq!(rig.halts().await.fault, Fault::BrokenLink(LinkError::PreRoot));
}

/// Its memory has only the last hundred or so headers, and the other history stops short of those.
#[tokio::test(start_paused = true)]
async fn a_fork_that_ends_long_before_the_last_accepted_batch() {
    for restarts in [false, true] {
        let mut rig = Rig::new(Form::Blind, 1).await;
        let start = |rig: &Rig| {
            let (host, shutdown) = (crate::host(&rig.disk), crate::CancellationToken::new());
            let identity = Identity { key: crate::SigningKey::from_seed([2; 32]), form: rig.form };
            let (transport, settings) = (rig.world.transport(), rig.settings.clone());
            tokio::spawn(run(
                host,
                transport,
                crate::trust(),
                identity,
                settings,
                shutdown.clone(),
            ));
            shutdown.drop_guard()
        };
        let mut running = start(&rig);
        rig.cosigns(rig.world.grow(300)).await;
        let first = rig.world.chain();

        // A feed server that is only behind is no fork.
        rig.world.serve(&first.fork_after(BatchNumber(8)));
        tokio::time::sleep(std::time::Duration::from_secs(20)).await;
        assert!(!rig.has_halted());

        if restarts {
            rig.cut_power(1).await;
            drop(running);
            running = start(&rig);
        }
        let mut second = first.fork_after(BatchNumber(5));
        second.grow(3);
        rig.world.serve(&second);
        assert_eq!(rig.halts().await, Finding { batch: Some(BatchNumber(8)), fault: Fault::Fork });
        drop(running);
    }
}
