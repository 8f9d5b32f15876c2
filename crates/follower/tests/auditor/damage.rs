//! An auditor's own damage is repaired. It is never blamed on the ledger, and never excuses it.

use std::time::Duration;

use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, Fault, Form, Path};
use rootbook_replica::{GenesisSlice, Holder};

use super::Rig;
use crate::FORMS;
use crate::support::*;

fn segment_of(rig: &Rig, slice: usize) -> (String, u64) {
    let is_segment = |name: &str| name.starts_with("segments/") && name.ends_with(".segment");
    rig.disk.files().into_iter().filter(|(name, _)| is_segment(name)).nth(slice).unwrap()
}

/// Adds a batch that changes one entry of slice 0, and gives a path in the other half of the slice,
/// whose hashes the batch reads and does not recompute.
fn touch_one(chain: &mut Chain, is_forged: bool) -> Path {
    let entries = chain.entries(chain.head(), 0);
    let (mut changed, beside) = (entries[0], entries[entries.len() - 1]);
    changed.amount.0 ^= 2;
    let assets = chain.at(chain.head()).assets.clone();
    let slices = vec![vec![changed], vec![], vec![], vec![]];
    let mut unsigned = chain.compute(DraftChanges { assets, slices });
    unsigned.table[0].subtree.hash.0[0] ^= u8::from(is_forged);
    chain.sign(unsigned, |_| {});
    beside.tag.path()
}

#[tokio::test(start_paused = true)]
async fn flipped_bits_in_the_tree_never_halt_it_or_cost_a_batch() {
    for form in FORMS {
        let rig = Rig::following(form, 2).await;
        for round in 0..120 {
            let chain = rig.world.chain();
            let entries = &chain.at(chain.head()).entries;
            let path = entries.keys().nth(round * 37 % entries.len()).unwrap();
            rig.flip_bit(path, round % 4, round * 29 % 512);
            rig.cosigns(rig.world.grow(1)).await;
        }
        let feed_server = rig.world.feed_server();
        assert!(feed_server.cosignatures.keys().copied().eq(0..=122));
        assert!(feed_server.cosignatures.values().all(|cosignature| cosignature.since == 0));
        let repairs = feed_server.reports.iter().filter_map(|report| report.detail.as_ref());
        assert!(repairs.filter(|detail| detail.contains("own damage")).count() > 20);
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_a_segment_costs_that_slices_piece_alone() {
    for form in FORMS {
        let mut rig = Rig::following(form, 4).await;
        for round in 0..24 {
            rig.cut_power(round).await;
            let slice = round as usize % 4;
            let (file, size) = segment_of(&rig, slice);
            // From the head of the file to its tail.
            rig.disk.flip_bit(&file, (8 * size - 1) * round / 23);
            assert_eq!(rootbook_replica::check(&rig.disk).unwrap()[0].file, file);
            rig.world.feed_server().pieces_served.clear();
            rig.world.feed_server().pieces = vec![BatchNumber(round); 4];
            rig.start();
            rig.cosigns(rig.world.grow(1)).await;
            assert_eq!(rig.world.feed_server().pieces_served, [slice]);
        }
        assert!(
            rig.world.feed_server().cosignatures.values().all(|cosignature| cosignature.since == 0)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn its_own_damage_does_not_hide_a_bad_batch() {
    for form in FORMS {
        let rig = Rig::following(form, 4).await;
        let mut chain = rig.world.chain();
        let beside = touch_one(&mut chain, true);
        rig.flip_bit(&beside, 1, 0);
        rig.world.serve(&chain);
        let finding = rig.halts().await;
        assert!(matches!(finding.fault, Fault::BadSlice { slice: 0, .. }));
        assert_eq!(
            (finding.batch, rig.cosigned()),
            (
                Some(BatchNumber(5)),
                vec![
                    BatchNumber(0),
                    BatchNumber(1),
                    BatchNumber(2),
                    BatchNumber(3),
                    BatchNumber(4)
                ]
            )
        );
        let repaired = |detail: &String| detail.contains("own damage");
        let reports = rig.world.feed_server().reports.clone();
        // Beside leaves, evidence is made from the disk, which is sound.
        let has_leaves = rig.settings.leaves_from_entries == 0;
        assert_eq!(reports.iter().any(|report| report.detail.iter().any(repaired)), !has_leaves);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_never_lands_past_a_batch_whose_replay_differed() {
    let mut rig = Rig::following(Form::Blind, 4).await;
    settle().await;
    let mut chain = rig.world.chain();
    let beside = touch_one(&mut chain, false);
    chain.grow(5);
    rig.flip_bit(&beside, 1, 0);
    rig.disk.flip_bit(&segment_of(&rig, 0).0, 1000);
    rig.world.feed_server().pieces = vec![BatchNumber(7); 4];
    rig.world.serve(&chain);
    settle().await;
    rig.cut_power(1).await;
    rig.start();
    settle().await;
    assert_eq!(rig.cosigned(), [0, 1, 2, 3, 4]);
    let detail = rig.world.feed_server().reports.last().unwrap().detail.clone().unwrap();
    assert!(detail.contains("batch 5 is unjudged"), "{detail}");

    rig.world.feed_server().pieces = vec![BatchNumber(4); 4];
    rig.cosigns(BatchNumber(10)).await;
    assert!(rig.cosigned().into_iter().eq(0..=10));
}

#[tokio::test(start_paused = true)]
async fn an_auditor_judges_that_batch_from_a_stored_piece_if_the_live_ones_are_past_it() {
    for (form, is_bad) in
        [Form::Open, Form::Blind].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = Rig::new(form, 1).await;
        rig.world.feed_server().has_store = true;
        rig.start();
        rig.cosigns(rig.world.grow(4)).await;
        settle().await;
        let mut chain = rig.world.chain();
        let beside = touch_one(&mut chain, is_bad);
        if !is_bad {
            chain.grow(5);
        }
        rig.flip_bit(&beside, 1, 0);
        rig.disk.flip_bit(&segment_of(&rig, 0).0, 1000);
        rig.world.feed_server().pieces = vec![BatchNumber(5); 4];
        rig.world.serve(&chain);
        if is_bad {
            assert_eq!(rig.halts().await.batch, Some(BatchNumber(5)));
        } else {
            rig.cosigns(BatchNumber(10)).await;
        }
        assert!(rig.cosigned().into_iter().eq(0..=if is_bad { 4 } else { 10 }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_last_accepted_header_lets_no_fork_in() {
    for slot in [3, 128 + 3] {
        let mut rig = Rig::following(Form::Blind, 3).await;
        rig.cut_power(1).await;
        rig.disk.flip_bit("accepted", 8 * (slot * 512 + 100));
        assert_eq!(rootbook_replica::check(&rig.disk).unwrap()[0].offset, slot * 512);
        let mut second = rig.world.chain().fork_after(BatchNumber(2));
        second.grow(2);
        rig.world.serve(&second);
        rig.start();
        assert_eq!(rig.halts().await.fault, Fault::Fork);
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_evidence_still_keeps_it_halted() {
    let mut rig = Rig::following(Form::Blind, 3).await;
    let mut chain = rig.world.chain();
    touch_one(&mut chain, true);
    rig.world.serve(&chain);
    rig.halts().await;
    rig.cut_power(1).await;
    rig.disk.flip_bit("evidence", 500);
    let mut honest = chain.fork_after(BatchNumber(3));
    honest.grow(2);
    rig.world.serve(&honest);
    rig.world.feed_server().reports.clear();
    rig.start();
    settle().await;
    assert!(rig.has_halted() && rig.cosigned() == [0, 1, 2, 3]);
}

/// Every checksum in it holds, so only the signed slice table can tell.
#[tokio::test(start_paused = true)]
async fn a_sound_segment_with_other_contents_counts_as_missing() {
    let mut rig = Rig::following(Form::Open, 0).await;
    rig.cut_power(1).await;
    let other = Chain::new(2, 150);
    let assets = other.at(BatchNumber(0)).assets.clone().into();
    let mut segment = GenesisSlice::create(&rig.disk, other.slicing, 1, assets).unwrap();
    let records =
        other.entries(BatchNumber(0), 1).into_iter().map(|record| (record.tag.path(), record));
    segment.push(&Vec::from_iter(records)).unwrap();
    segment.finish(&Default::default()).unwrap();

    rig.world.feed_server().pieces_served.clear();
    rig.start();
    settle().await;
    assert_eq!(rig.world.feed_server().pieces_served, [1]);
    rig.cosigns(rig.world.grow(1)).await;
}

/// It once waited for that sector for ever.
#[tokio::test(start_paused = true)]
async fn a_bad_sector_in_the_accepted_headers_costs_no_batch_and_lets_no_fork_in() {
    // Each copy of the newest header, an unused slot, and a milestone.
    for slot in [3, 128 + 3, 77, 256] {
        for is_forked in [false, true] {
            let mut rig = Rig::following(Form::Blind, 3).await;
            rig.cut_power(1).await;
            rig.disk.set_unreadable("accepted", Some(slot * 512 + 100));
            if is_forked {
                let mut second = rig.world.chain().fork_after(BatchNumber(2));
                second.grow(2);
                rig.world.serve(&second);
                rig.start();
                assert_eq!(rig.halts().await.fault, Fault::Fork);
            } else {
                rig.start();
                rig.cosigns(rig.world.grow(1)).await;
                assert!(rig.world.feed_server().cosignatures.values().all(|one| one.since == 0));
            }
            assert!(rootbook_replica::check(&rig.disk).unwrap().is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_in_the_blinders_costs_no_batch() {
    let mut rig = Rig::following(Form::Open, 0).await;
    rig.cut_power(1).await;
    rig.disk.set_unreadable("blinders", Some(40));
    rig.start();
    rig.cosigns(rig.world.grow(2)).await;
    assert_eq!(rig.cosigned(), [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_another_followers_folder_is_refused() {
    let mut rig = Rig::following(Form::Blind, 3).await;
    rig.cut_power(1).await;
    rig.world.feed_server().cosignatures.clear();
    rig.world.caller = "other";
    rig.start();
    until("it halted", || rig.has_halted()).await;
    settle().await;
    assert_eq!(rig.cosigned(), [0; 0]);
    let detail = rig.world.feed_server().reports.last().unwrap().detail.clone().unwrap();
    assert!(detail.contains("copy of follower's"), "{detail}");
}

#[tokio::test(start_paused = true)]
async fn files_that_stay_unreadable_are_given_up_and_only_evidence_halts_it() {
    for file in ["accepted", "unjudged", "evidence"] {
        let mut rig = Rig::following(Form::Blind, 3).await;
        rig.cut_power(1).await;
        if file == "accepted" {
            // Both copies of the newest.
            rig.disk.set_unreadable(file, Some(3 * 512));
            rig.disk.flip_bit(file, 8 * (128 + 3) * 512);
        } else {
            rig.disk.replace(file, &2u64.to_be_bytes()).unwrap();
            rig.disk.set_unreadable(file, Some(0));
        }
        rig.start();
        let newest = rig.world.grow(1);
        if file == "evidence" {
            until("it halted", || rig.has_halted()).await;
            assert_eq!(rig.cosigned(), [0, 1, 2, 3]);
        } else {
            rig.cosigns(newest).await;
            assert!(rig.world.feed_server().cosignatures.values().all(|one| one.since == 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_outage_of_the_whole_disk_at_a_start_hides_no_fork() {
    let mut rig = Rig::following(Form::Blind, 3).await;
    rig.cut_power(1).await;
    let mut second = rig.world.chain().fork_after(BatchNumber(2));
    second.grow(2);
    rig.world.serve(&second);
    rig.disk.set_all_unreadable("accepted");
    rig.disk.set_capacity(Some(0));
    rig.start();
    tokio::time::sleep(Duration::from_secs(60)).await;
    rig.disk.set_unreadable("accepted", None);
    rig.disk.set_capacity(None);
    assert_eq!(rig.halts().await.fault, Fault::Fork);
}

/// After 15 s it once joined afresh, and cosigned other headers for the same batches.
#[tokio::test(start_paused = true)]
async fn accepted_headers_that_stay_unreadable_hide_no_fork() {
    for (has_spare, is_forked) in [(true, true), (true, false), (false, true)] {
        let mut rig = Rig::following(Form::Blind, 3).await;
        rig.cut_power(1).await;
        let mut chain = rig.world.chain();
        if is_forked {
            chain = chain.fork_after(BatchNumber(2));
        }
        chain.grow(2);
        rig.world.serve(&chain);
        rig.disk.set_all_unreadable("accepted");
        if !has_spare {
            rig.disk.remove("accepted.spare").unwrap();
        }
        rig.start();
        tokio::time::sleep(Duration::from_secs(60)).await;
        if is_forked {
            assert_eq!(rig.cosigned(), [0, 1, 2, 3]);
            if !has_spare {
                rig.disk.set_unreadable("accepted", None);
            }
            assert_eq!(rig.halts().await.fault, Fault::Fork);
        } else {
            rig.cosigns(BatchNumber(5)).await;
            assert!(rig.world.feed_server().cosignatures.values().all(|one| one.since == 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn accepted_headers_that_are_zeroed_emptied_or_lost_hide_no_fork() {
    type Harm = fn(Vec<u8>) -> Option<Vec<u8>>;
    let harms: [Harm; 4] = [
        |whole| Some(vec![0; whole.len()]),
        |_| Some(Vec::new()),
        |_| None,
        |mut whole| {
            [3, 128 + 3].iter().for_each(|slot| whole[slot * 512..][..512].fill(0));
            Some(whole)
        },
    ];
    for (harm, is_forked) in harms.into_iter().flat_map(|harm| [(harm, true), (harm, false)]) {
        let mut rig = Rig::following(Form::Blind, 3).await;
        rig.cut_power(1).await;
        match harm(rig.disk.read("accepted").unwrap().unwrap()) {
            Some(rest) => rig.disk.replace("accepted", &rest).unwrap(),
            None => rig.disk.remove("accepted").unwrap(),
        }
        let mut chain = rig.world.chain();
        if is_forked {
            chain = chain.fork_after(BatchNumber(2));
        }
        chain.grow(2);
        rig.world.serve(&chain);
        rig.start();
        if is_forked {
            assert_eq!(rig.halts().await.fault, Fault::Fork);
        } else {
            rig.cosigns(BatchNumber(5)).await;
            assert!(rig.world.feed_server().cosignatures.values().all(|one| one.since == 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_misses_the_accepted_headers_only_of_a_node_that_has_joined() {
    let mut rig = Rig::new(Form::Blind, 1).await;
    let lacking = |rig: &Rig| {
        let found = rootbook_replica::check_complete(&rig.disk, Holder::Follower).unwrap();
        Vec::from_iter(found.into_iter().map(|damage| damage.file))
    };
    rig.disk.set_capacity(Some(5000));
    rig.start();
    settle().await;
    assert!(rig.cosigned().is_empty() && lacking(&rig).is_empty());

    rig.disk.set_capacity(None);
    rig.cosigns(rig.world.grow(1)).await;
    rig.cut_power(1).await;
    rig.disk.remove("accepted").unwrap();
    assert_eq!(lacking(&rig), ["accepted"]);
}
