//! Following with a window, as a proof server does.

use std::time::Duration;

use rootbook_io::MemoryDisk;
use rootbook_protocol::{Amount, BatchNumber, OpenRecord, Path, Tag};
use rootbook_replica::{Accepted, Follower, Phase, Progress, ProveError, Reader, Settings};
use rootbook_replica::{SEGMENTS_FOLDER, segment_name};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::prove_everything;
use crate::support::*;

pub struct Running {
    pub reader: Reader,
    progress: watch::Receiver<Progress>,
    _running: DropGuard,
}

pub fn start(world: &World, disk: &MemoryDisk, settings: Settings) -> Running {
    let (host, shutdown) = (host(disk), CancellationToken::new());
    let follower = Follower::new(host.clone(), world.feed(&host), settings);
    let (reader, progress) = (follower.reader(), follower.progress());
    // A proof server does so once it answers.
    host.metrics.start().end();
    tokio::spawn(follower.run(drop, shutdown.clone()));
    Running { reader, progress, _running: shutdown.drop_guard() }
}

impl Running {
    pub async fn reaches(&self, batch: BatchNumber) {
        let newest = || self.reader.window().map(|window| *window.end());
        until("the follower caught up", || newest() == Some(batch)).await;
    }
}

/// Failures, row 4: one root, whether by pieces, batch by batch, or from the node's own segments.
#[tokio::test(start_paused = true)]
async fn the_last_hundred_roots_are_provable_after_a_join_and_after_a_restart() {
    let by_default = Settings::default().retained_versions();
    let mut chain = Chain::new(2, 30);
    chain.grow(110);
    let (world, disk) = (World::new(chain, 1).await, MemoryDisk::new());
    world.feed_server().pieces =
        vec![BatchNumber(11), BatchNumber(0), BatchNumber(7), BatchNumber(3)];
    let joined = start(&world, &disk, settings(by_default));
    joined.reaches(BatchNumber(50)).await;
    assert!(!joined.reader.holds_full_window());
    let head = world.grow(10);
    joined.reaches(head).await;
    assert!(joined.reader.holds_full_window());
    settle().await;
    drop(joined);

    world.feed_server().pieces_served.clear();
    let restarted = start(&world, &disk.power_cut(3), settings(by_default));
    restarted.reaches(head).await;
    assert_eq!(restarted.reader.window(), Some(BatchNumber(21)..=BatchNumber(120)));
    assert_eq!(world.feed_server().pieces_served, [0; 0]);
    let chain = world.chain();
    (21..=120)
        .step_by(9)
        .for_each(|batch| prove_everything(&restarted.reader, &chain, BatchNumber(batch)));
}

#[tokio::test(start_paused = true)]
async fn one_that_is_far_behind_takes_pieces_though_every_delta_is_kept() {
    for (live, loses_a_segment) in [(56, false), (56, true), (0, false)] {
        let (world, disk) = (World::new(Chain::new(2, 30), 1).await, MemoryDisk::new());
        let settings = Settings { longest_replay_batches: 10, ..settings(4) };
        start(&world, &disk, settings.clone()).reaches(world.grow(5)).await;
        settle().await;
        let disk = disk.power_cut(1);
        if loses_a_segment {
            let segments = rootbook_io::Disk::folder(&disk, SEGMENTS_FOLDER).unwrap();
            segments.remove(&segment_name(1)).unwrap();
        }
        let head = world.grow(55);
        world.feed_server().pieces = vec![BatchNumber(live); 4];
        world.feed_server().has_store = live == 0;
        // A replay would never get past this.
        world.feed_server().tamper = Some(Box::new(|name, bytes| {
            bytes[0] ^= u8::from(name.starts_with("slice 30 "));
        }));
        let restarted = start(&world, &disk, settings);
        restarted.reaches(head).await;
        prove_everything(&restarted.reader, &world.chain(), head - 3);
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_a_flipped_bit_and_the_whole_window_is_mended() {
    let (world, disk) = (World::new(Chain::new(2, 200), 1).await, MemoryDisk::new());
    let follower = start(&world, &disk, Settings { scrub_records_per_s: 1000, ..settings(4) });
    follower.reaches(world.grow(9)).await;
    let chain = world.chain();
    follower.reader.flip_bit(chain.at(BatchNumber(9)).entries.keys().next().unwrap(), 1, 5);

    until("it was found", || follower.progress.borrow().phase == Phase::Repairing).await;
    until("it was mended", || follower.progress.borrow().phase == Phase::Following).await;
    (6..=9).for_each(|batch| prove_everything(&follower.reader, &chain, BatchNumber(batch)));
}

#[tokio::test(start_paused = true)]
async fn a_held_batch_that_leaves_the_window_is_refused() {
    let (world, disk) = (World::new(Chain::new(2, 200), 1).await, MemoryDisk::new());
    let follower = start(&world, &disk, settings(4));
    follower.reaches(world.grow(2)).await;
    let pinned = follower.reader.pin(BatchNumber(1)).unwrap();
    follower.reaches(world.grow(8)).await;
    assert_eq!(pinned.prove(&Path::ZERO).err(), Some(ProveError::Pruned));
}

#[tokio::test(start_paused = true)]
async fn a_range_holds_and_fetches_its_own_slices_alone() {
    let (world, disk) = (World::new(Chain::new(2, 200), 1).await, MemoryDisk::new());
    let follower = start(&world, &disk, Settings { slices: "1-2".parse().ok(), ..settings(4) });
    follower.reaches(world.grow(5)).await;
    assert_eq!(world.feed_server().pieces_served.iter().copied().max(), Some(2));
    let newest = follower.reader.newest().unwrap();
    assert_eq!(newest.prove(&Path::ZERO).err(), Some(ProveError::NotHeld { slice: 0 }));
    let record = world.chain().entries(BatchNumber(5), 2)[0];
    assert_eq!(newest.prove(&record.tag.path()).unwrap().1, Some(record));

    let unfit =
        start(&world, &MemoryDisk::new(), Settings { slices: "2-4".parse().ok(), ..settings(4) });
    until("it halted", || unfit.progress.borrow().phase == Phase::Halted).await;
    assert!(unfit.progress.borrow().detail.as_ref().unwrap().contains("2-4"));
}

#[tokio::test(start_paused = true)]
async fn strides_of_any_length_land_on_the_same_window() {
    let mut chain = Chain::new(2, 30);
    chain.grow(60);
    for stride_bytes in [0, 80_000, 320_000, u64::MAX] {
        let (world, disk) = (World::new(chain.clone(), 1).await, MemoryDisk::new());
        world.feed_server().pieces =
            vec![BatchNumber(57), BatchNumber(0), BatchNumber(17), BatchNumber(3)];
        let follower = start(&world, &disk, Settings { stride_bytes, ..settings(4) });
        follower.reaches(BatchNumber(60)).await;
        assert_eq!(follower.reader.window(), Some(BatchNumber(57)..=BatchNumber(60)));
        (57..=60).for_each(|batch| prove_everything(&follower.reader, &chain, BatchNumber(batch)));
        assert_eq!(world.feed_server().pieces_served.len(), 4);
    }
}

/// The first stride is taken as the segments are opened, and may end before some of them begin.
#[tokio::test(start_paused = true)]
async fn a_restart_merges_deltas_onto_segments_of_any_age_in_strides_of_any_length() {
    let mut chain = Chain::new(2, 30);
    chain.grow(60);
    let (world, disk) = (World::new(chain.clone(), 1).await, MemoryDisk::new());
    world.feed_server().pieces =
        vec![BatchNumber(57), BatchNumber(0), BatchNumber(17), BatchNumber(3)];
    let joined = start(&world, &disk, Settings { upkeep_ms: 1 << 30, ..settings(4) });
    joined.reaches(BatchNumber(60)).await;
    settle().await;
    assert_eq!(joined.reader.oldest_segment(), Some(BatchNumber(0)));
    drop(joined);
    for stride_bytes in [0, 80_000, 320_000, u64::MAX] {
        let restarted = start(&world, &disk.power_cut(1), Settings { stride_bytes, ..settings(4) });
        restarted.reaches(BatchNumber(60)).await;
        assert_eq!(restarted.reader.window(), Some(BatchNumber(57)..=BatchNumber(60)));
        (57..=60).for_each(|batch| prove_everything(&restarted.reader, &chain, BatchNumber(batch)));
        assert_eq!(world.feed_server().pieces_served.len(), 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_merged_replay_that_ends_on_a_wrong_root_is_traced_to_its_batch() {
    let mut chain = Chain::new(2, 30);
    chain.grow(3);
    let draft = chain.draft(24);
    let mut unsigned = chain.compute(draft);
    // It shows in the next batch's table, though no delta has it.
    let hidden = OpenRecord { tag: Tag([1; 32]), asset: 0, amount: Amount::ONE };
    unsigned.entries.insert(hidden.tag.path(), hidden);
    chain.sign(unsigned, |_| {});
    for _ in 0..2 {
        let empty = chain.draft(0);
        chain.sign(chain.compute(empty), |_| {});
    }
    let mut pieces = vec![6; 4];
    pieces[chain.slicing.slice_of(&hidden.tag.path())] = 0;
    let world = World::new(chain, 1).await;
    world.feed_server().pieces = pieces.into_iter().map(BatchNumber).collect();
    let follower = start(&world, &MemoryDisk::new(), settings(1));
    until("it halted", || follower.progress.borrow().phase == Phase::Halted).await;
    let evidence = follower.progress.borrow().evidence.clone().unwrap();
    assert_eq!(evidence.check(&keyring()).unwrap().batch, Some(BatchNumber(5)));
}

#[tokio::test(start_paused = true)]
async fn a_join_judges_each_batch_between_its_pieces_even_if_a_later_one_hides_the_fault() {
    let mut chain = Chain::new(2, 30);
    chain.grow(3);
    let held = chain.entries(chain.head(), 2)[0];
    let setting = |chain: &Chain, amount| {
        let mut slices = vec![Vec::new(); 4];
        slices[2].push(OpenRecord { amount: Amount(amount), ..held });
        chain.compute(DraftChanges { assets: chain.at(chain.head()).assets.clone(), slices })
    };
    let (mut forged, truth) = (setting(&chain, 5), setting(&chain, 999));
    (forged.table[2].subtree, forged.entries) = (truth.table[2].subtree, truth.entries);
    chain.sign(forged, |_| {});
    chain.sign(setting(&chain, 6), |_| {});
    chain.grow(5);
    let world = World::new(chain, 1).await;
    world.feed_server().pieces = [10, 10, 0, 10].map(BatchNumber).into();
    let follower = start(&world, &MemoryDisk::new(), settings(1));
    until("it halted", || follower.progress.borrow().phase == Phase::Halted).await;
    let evidence = follower.progress.borrow().evidence.clone().unwrap();
    assert_eq!(evidence.check(&keyring()).unwrap().batch, Some(BatchNumber(4)));
}

#[tokio::test(start_paused = true)]
async fn an_auditor_waits_for_a_segment_that_it_cannot_read_before_it_skips_batches() {
    // In the segment's framing, or among its records. The fault passes, or it stays.
    for (byte, passes) in [(0, true), (1000, true), (1000, false)] {
        let (world, disk) = (World::new(Chain::new(2, 200), 1).await, MemoryDisk::new());
        let audit = |disk: &MemoryDisk| {
            let (host, shutdown) = (host(disk), CancellationToken::new());
            let follower =
                Follower::<OpenRecord>::new(host.clone(), world.feed(&host), settings(1));
            let (sender, accepted) = watch::channel(Vec::new());
            let note = move |it: Accepted| sender.send_modify(|all| all.push(it.batch().0));
            tokio::spawn(follower.auditing(|_, _, _| None).run(note, shutdown.clone()));
            (accepted, shutdown.drop_guard())
        };
        let (accepted, running) = audit(&disk);
        until("it joined", || accepted.borrow().contains(&0)).await;
        settle().await;
        drop(running);

        let (head, disk) = (world.grow(9), disk.power_cut(0));
        world.feed_server().pieces = vec![head; 4];
        let file = format!("{SEGMENTS_FOLDER}/{}", segment_name(1));
        disk.set_unreadable(&file, Some(byte));
        let (accepted, _running) = audit(&disk);
        tokio::time::sleep(Duration::from_secs(500)).await;
        assert_eq!(*accepted.borrow(), [0]);
        if passes {
            disk.set_unreadable(&file, None);
        }
        tokio::time::sleep(Duration::from_secs(110)).await;
        let expected = if passes { Vec::from_iter(0..=9) } else { vec![0, 9] };
        assert_eq!(*accepted.borrow(), expected);
    }
}

/// Only a snapshot's manifest has the table of a run's first batch, and a store may lose that.
#[tokio::test(start_paused = true)]
async fn a_restart_needs_no_source_for_the_table_of_the_pieces_that_it_joined_with() {
    let (world, disk) = (World::new(Chain::new(2, 30), 1).await, MemoryDisk::new());
    let joined = start(&world, &disk, settings(100));
    let head = world.grow(5);
    joined.reaches(head).await;
    drop(joined);

    let lost = ("/v1/batches/0", rootbook_rpc::StatusCode::SERVICE_UNAVAILABLE);
    world.feed_server().refusal = Some(lost);
    let restarted = start(&world, &disk.power_cut(3), settings(100));
    restarted.reaches(head).await;
    prove_everything(&restarted.reader, &world.chain(), BatchNumber::GENESIS);
}

/// When a paused anchor came back, 42 batches came at once and outran requests that were on their way.
#[tokio::test(start_paused = true)]
async fn a_burst_pushes_out_no_root_that_was_provable_a_moment_ago() {
    let world = World::new(Chain::new(2, 30), 1).await;
    let settings = Settings { bursts_from_entries: 0, ..settings(10).with_spare_versions(2) };
    let running = start(&world, &MemoryDisk::new(), settings);
    running.reaches(world.grow(20)).await;
    settle().await;
    let head = world.grow(1);
    running.reaches(head).await;
    assert_eq!(running.reader.window(), Some(head - 11..=head));

    settle().await;
    running.reaches(world.grow(7)).await;
    assert_eq!(running.reader.window(), Some(head - 9..=head + 7));
    prove_everything(&running.reader, &world.chain(), head - 9);
}
