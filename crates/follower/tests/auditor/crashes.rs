//! A power cut or an error at every write and sync.

use std::io::ErrorKind;
use std::time::Duration;

use rootbook_io::{Aftermath, DiskFault};
use rootbook_protocol::{BatchNumber, Fault, Form};
use tokio::time::sleep;

use super::Rig;
use crate::FORMS;
use crate::support::*;

const HEAD: BatchNumber = BatchNumber(6);

/// A join from pieces of different batches, then following, with folding all along.
async fn joining(form: Form) -> Rig {
    let rig = Rig::new(form, 1).await;
    rig.world.grow(HEAD.0);
    rig.world.feed_server().pieces =
        vec![BatchNumber(1), BatchNumber(0), BatchNumber(2), BatchNumber(1)];
    rig
}

async fn run_a_while(rig: &mut Rig) {
    rig.start();
    sleep(Duration::from_millis(400)).await;
}

/// How many writes and syncs that takes.
async fn calls(form: Form) -> u64 {
    let mut rig = joining(form).await;
    run_a_while(&mut rig).await;
    assert_eq!(rig.cosigned().last(), Some(&HEAD));
    rig.disk.calls()
}

async fn carries_on_with_no_gap(rig: &Rig) {
    rig.cosigns(rig.world.grow(2)).await;
    let feed_server = rig.world.feed_server();
    assert!(feed_server.cosignatures.keys().copied().eq(2..=(HEAD + 2).0));
    assert!(feed_server.cosignatures.values().all(|cosignature| cosignature.since == 2));
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_anywhere_and_another_during_recovery() {
    for form in FORMS {
        for call in 0..calls(form).await {
            let mut rig = joining(form).await;
            for (seed, calls) in [(call, call), (call + 1, call % 11)] {
                rig.disk.fail_after(calls, DiskFault::PowerOff);
                run_a_while(&mut rig).await;
                rig.cut_power(seed).await;
            }
            rig.start();
            carries_on_with_no_gap(&rig).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_power_cut_makes_it_forget_a_header_that_it_cosigned() {
    let mut forks = 0;
    for call in 0..calls(Form::Blind).await {
        let mut rig = joining(Form::Blind).await;
        rig.disk.fail_after(call, DiskFault::PowerOff);
        run_a_while(&mut rig).await;
        rig.cut_power(call).await;
        let Some(&last) = rig.cosigned().last() else { continue };
        let mut second = rig.world.chain().fork_after(last - 1);
        second.grow(HEAD.0);
        rig.world.serve(&second);
        rig.start();
        assert_eq!(rig.halts().await.fault, Fault::Fork);
        forks += 1;
    }
    assert!(forks > 10);
}

#[tokio::test(start_paused = true)]
async fn a_failed_call_anywhere_whether_it_landed_or_not() {
    for aftermath in [Aftermath::Lost, Aftermath::Landed, Aftermath::Short] {
        for call in 0..calls(Form::Open).await {
            let mut rig = joining(Form::Open).await;
            rig.disk.fail_after(call, DiskFault::Error(ErrorKind::Other, aftermath));
            rig.start();
            rig.cosigns(HEAD).await;
            rig.cut_power(call).await;
            rig.world.feed_server().cosignatures.clear();
            rig.start();
            carries_on_with_no_gap(&rig).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_reported_and_waited_out() {
    let mut rig = joining(Form::Blind).await;
    rig.disk.set_capacity(Some(5000));
    rig.start();
    settle().await;
    let detail = rig.world.feed_server().reports.last().unwrap().detail.clone().unwrap();
    assert!(detail.contains("disk") && rig.cosigned().is_empty(), "{detail}");
    rig.disk.set_capacity(None);
    carries_on_with_no_gap(&rig).await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_on_a_full_disk_is_reported_and_cosigns_nothing_meanwhile() {
    let mut rig = Rig::following(Form::Blind, 3).await;
    rig.cut_power(1).await;
    // So that it needs room.
    rootbook_io::Disk::remove(&rig.disk, "accepted.spare").unwrap();
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    rig.world.feed_server().reports.clear();
    rig.world.feed_server().cosignatures.clear();
    rig.start();
    settle().await;
    let reports = rig.world.feed_server().reports.clone();
    assert!(reports.last().unwrap().detail.as_ref().unwrap().contains("disk"));
    assert!(reports.iter().all(|report| report.batch == Some(BatchNumber(3))));
    assert!(rig.cosigned().is_empty());
    rig.disk.set_capacity(None);
    rig.cosigns(rig.world.grow(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_during_a_start_on_a_full_disk_loses_no_accepted_header() {
    for call in 0.. {
        let mut rig = Rig::following(Form::Blind, 3).await;
        rig.cut_power(1).await;
        rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        rig.world.feed_server().cosignatures.clear();
        rig.disk.fail_after(call, DiskFault::PowerOff);
        rig.start();
        settle().await;
        rig.cut_power(call).await;
        let accepted = rootbook_replica::AcceptedHeaders::read(&rig.disk).unwrap();
        assert_eq!(accepted.recent().last(), Some(&rig.world.chain().signed(BatchNumber(3))));
        if !rig.cosigned().is_empty() {
            break;
        }
        assert!(call < 500, "it never starts");
    }
}

/// The first version reported the halt and then wrote it down, so a power cut could undo it.
#[tokio::test(start_paused = true)]
async fn a_halt_is_durable_when_reported_and_a_dead_disk_does_not_silence_it() {
    for is_disk_dead in [false, true] {
        let mut rig = Rig::following(Form::Blind, 3).await;
        settle().await;
        let honest = rig.world.chain();
        let mut second = honest.fork_after(BatchNumber(2));
        second.grow(2);
        if is_disk_dead {
            rig.disk.fail_after(0, DiskFault::PowerOff);
        } else {
            rig.disk.fail_after(0, DiskFault::Error(ErrorKind::Other, Aftermath::Lost));
        }
        rig.world.serve(&second);
        until("it halted", || rig.has_halted()).await;
        if is_disk_dead {
            until("the feed server has the evidence", || {
                rig.world.feed_server().evidence.is_some()
            })
            .await;
            continue;
        }
        rig.cut_power(1).await;
        rig.world.serve(&honest);
        rig.world.feed_server().reports.clear();
        rig.start();
        assert_eq!(rig.halts().await.fault, Fault::Fork);
    }
}

/// Leaves an auditor that has cosigned batch 2, with later batches staged behind a sync that fails.
async fn with_a_stalled_disk(form: Form, forge_batch_6: bool) -> Rig {
    let mut rig = Rig::new(form, 1).await;
    (rig.settings.replica.retry_ms, rig.settings.replica.upkeep_ms) = (1000, 3_600_000);
    rig.start();
    rig.cosigns(rig.world.grow(2)).await;
    rig.disk.fail_after(0, DiskFault::Error(ErrorKind::Other, Aftermath::Lost));
    let mut chain = rig.world.chain();
    chain.grow(3);
    let draft = chain.draft(20);
    let mut unsigned = chain.compute(draft);
    unsigned.table[0].subtree.count += u64::from(forge_batch_6);
    chain.sign(unsigned, |_| {});
    chain.grow(3);
    rig.world.serve(&chain);
    sleep(Duration::from_millis(500)).await;
    assert_eq!(rig.cosigned(), [0, 1, 2]);
    rig
}

#[tokio::test(start_paused = true)]
async fn one_sync_covers_a_backlog_and_a_torn_one_leaves_no_batch_uncosigned() {
    // Rewriting the file and its spare for batch 3, three writes for each of six batches, and one
    // sync of each file.
    let calls = 2 * 5 + 3 * 6 + 2;
    let rig = with_a_stalled_disk(Form::Blind, false).await;
    let before = rig.disk.calls();
    rig.cosigns(BatchNumber(9)).await;
    assert_eq!(rig.disk.calls() - before, calls);

    for (seed, syncs_left) in (0..40).flat_map(|seed| [(seed, 2), (seed, 1)]) {
        let mut rig = with_a_stalled_disk(Form::Blind, false).await;
        rig.disk.fail_after(calls - syncs_left, DiskFault::PowerOff);
        settle().await;
        rig.cut_power(seed).await;
        rig.start();
        rig.cosigns(BatchNumber(9)).await;
        assert!(rig.cosigned().into_iter().eq(0..=9), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_batch_on_top_of_unsynced_ones_halts_after_they_are_cosigned() {
    for form in FORMS {
        let rig = with_a_stalled_disk(form, true).await;
        assert_eq!(rig.halts().await.batch, Some(BatchNumber(6)));
        settle().await;
        assert!(rig.cosigned().into_iter().eq(0..=5));
    }
}
