//! The archive under power cuts, failed calls, a full disk and flipped bits.

use std::io::ErrorKind;
use std::time::Duration;

use rootbook_feed::*;
use rootbook_io::{Aftermath, Disk, DiskFault, Host, MemoryDisk, Metrics};
use rootbook_protocol::{BatchNumber, Form};
use tokio::time::timeout;

use crate::support::*;

const NEWEST: BatchNumber = BatchNumber(6);

/// Appends in groups of one, two and four, and gives what the archive called durable.
async fn write_chain(disk: &MemoryDisk, chain: &Chain) -> Option<BatchNumber> {
    let settings = DeltaCacheSettings { keep_bytes: 1, ..Default::default() };
    let kept = Kept::open(disk, settings).await.ok()?;
    kept.archive.set_floor(BatchNumber(2));
    for batch in 0..=NEWEST.0 {
        let _stopped = kept.archive.append(chain.batch(BatchNumber(batch))).await;
        if [0, 2, NEWEST.0].contains(&batch) {
            pass_seconds(2).await;
        }
    }
    *kept.archive.durable().borrow()
}

/// Nothing durable is lost, nothing is torn, there is no gap, and the archive takes more.
async fn assert_recovers(
    disk: &MemoryDisk,
    chain: &Chain,
    durable: Option<BatchNumber>,
    case: &str,
) {
    assert_eq!(check(disk).unwrap(), [], "{case}");
    let kept = Kept::uncached(disk).await;
    let head = kept.archive.head().map(|head| head.batch());
    assert!(head >= durable, "{case}: {durable:?} was durable, but the head is {head:?}");
    for batch in (2..=NEWEST.0).filter(|&batch| Some(BatchNumber(batch)) <= head) {
        chain.assert_has(
            BatchNumber(batch),
            &kept.archive.batch(BatchNumber(batch), Form::Open, None).await.expect(case),
        );
    }
    kept.add(chain, head.map_or(BatchNumber(0), |head| head + 1)..=NEWEST + 1).await;
    let headers =
        Vec::from_iter((0..=(NEWEST + 1).0).map(|batch| chain.signed(BatchNumber(batch))));
    assert_eq!(kept.archive.headers(BatchNumber(0), 100).await.unwrap(), headers, "{case}");
}

async fn calls_in_a_clean_run(chain: &Chain) -> u64 {
    let disk = MemoryDisk::new();
    assert_eq!(write_chain(&disk, chain).await, Some(NEWEST));
    disk.calls()
}

#[tokio::test(start_paused = true)]
async fn power_is_cut_at_every_call_and_again_during_recovery() {
    let chain = Chain::new(NEWEST + 1);
    for call in 0..=calls_in_a_clean_run(&chain).await {
        for seed in 0..40 {
            let disk = MemoryDisk::new();
            disk.fail_after(call, DiskFault::PowerOff);
            let durable = write_chain(&disk, &chain).await;

            let disk = disk.power_cut(seed);
            assert_eq!(check(&disk).unwrap(), [], "call {call}, seed {seed}");
            disk.fail_after(seed % 6, DiskFault::PowerOff);
            let durable = durable.max(write_chain(&disk, &chain).await);
            let case = format!("call {call}, seed {seed}");
            assert_recovers(&disk.power_cut(seed + 1), &chain, durable, &case).await;
        }
    }
}

/// On a slow disk a leader once took no batch until all 66 syncs of a group were over.
#[tokio::test(start_paused = true)]
async fn each_batch_of_a_backlog_counts_as_durable_before_the_next_is_synced() {
    let chain = Chain::new(NEWEST + 1);
    let mut seen = Vec::new();
    for call in 0.. {
        let disk = MemoryDisk::new();
        let kept = Kept::uncached(&disk).await;
        kept.add(&chain, BatchNumber(0)..=BatchNumber(1)).await;
        disk.fail_after(call, DiskFault::PowerOff);
        for batch in BatchNumber::each(BatchNumber(2)..=NEWEST) {
            let _may_have_stopped = kept.archive.append(chain.batch(batch)).await;
        }
        pass_seconds(1).await;
        let durable = *kept.archive.durable().borrow();
        assert_recovers(&disk.power_cut(call), &chain, durable, &format!("call {call}")).await;
        seen.extend(durable);
        if durable == Some(NEWEST) {
            break;
        }
    }
    seen.dedup();
    assert_eq!(seen, Vec::from_iter(BatchNumber::each(BatchNumber(1)..=NEWEST)));
}

#[tokio::test(start_paused = true)]
async fn what_a_restart_calls_durable_survives_a_power_cut() {
    let chain = Chain::new(NEWEST + 1);
    for call in 0..=calls_in_a_clean_run(&chain).await {
        for seed in 0..8 {
            let disk = MemoryDisk::new();
            disk.fail_after(call, DiskFault::Error(ErrorKind::Other, Aftermath::Lost));
            write_chain(&disk, &chain).await;

            let disk = disk.kill();
            let Ok(kept) = Kept::open(&disk, Default::default()).await else { continue };
            let durable = *kept.archive.durable().borrow();
            let case = format!("call {call}, seed {seed}");
            assert_recovers(&disk.power_cut(seed), &chain, durable, &case).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_call_fails_in_every_way() {
    let chain = Chain::new(NEWEST + 1);
    let mut stopped = 0;
    for call in 0..calls_in_a_clean_run(&chain).await {
        for kind in [ErrorKind::Interrupted, ErrorKind::Other, ErrorKind::StorageFull] {
            for aftermath in [Aftermath::Lost, Aftermath::Landed, Aftermath::Short] {
                let disk = MemoryDisk::new();
                disk.fail_after(call, DiskFault::Error(kind, aftermath));
                let first = write_chain(&disk, &chain).await;
                stopped += u32::from(first != Some(NEWEST));

                // A restart that finds the failed writes still in the page cache.
                let disk = disk.kill();
                let durable = first.max(write_chain(&disk, &chain).await);
                let case = format!("call {call}, {kind:?}, {aftermath:?}");
                assert_eq!(durable, Some(NEWEST), "{case}");
                assert_recovers(&disk.power_cut(call), &chain, durable, &case).await;
            }
        }
    }
    assert!(stopped > 0, "a failed sync should stop the writes");
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_bounds_the_backlog_says_why_and_heals() {
    let (chain, disk) = (Chain::new(BatchNumber(20)), MemoryDisk::new());
    let settings = DeltaCacheSettings { backlog_bytes: 5000, ..Default::default() };
    let kept = Kept::open(&disk, settings).await.unwrap();
    kept.add(&chain, BatchNumber(0)..=BatchNumber(2)).await;

    disk.set_capacity(Some(disk.used_bytes()));
    let mut next = 3;
    while timeout(Duration::from_secs(5), kept.archive.append(chain.batch(BatchNumber(next))))
        .await
        .is_ok()
    {
        next += 1;
    }
    assert_eq!(next, 6);
    assert!(kept.archive.is_full() && kept.archive.trouble().is_some());
    assert_eq!(*kept.archive.durable().borrow(), Some(BatchNumber(2)));

    disk.set_capacity(None);
    kept.add(&chain, BatchNumber(next)..=BatchNumber(20)).await;
    assert_eq!((kept.archive.trouble(), kept.archive.oldest()), (None, Some(BatchNumber(0))));
    assert_eq!(check(&disk.power_cut(0)).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_anywhere_is_named_and_never_read_as_data() {
    let (chain, disk) = (Chain::new(BatchNumber(2)), MemoryDisk::new());
    let kept = Kept::uncached(&disk).await;
    kept.add(&chain, BatchNumber(0)..=BatchNumber(2)).await;
    pass_seconds(1).await;

    for (file, size) in disk.files() {
        for byte in 0..size {
            disk.flip_bit(&file, 8 * byte + byte % 8);
            let [damage] = &check(&disk).unwrap()[..] else { panic!("{file}, byte {byte}") };
            assert!(damage.file == file && damage.offset <= byte, "{damage} for byte {byte}");
            for batch in (0..=2).map(BatchNumber) {
                if let Ok(read) = kept.archive.batch(batch, Form::Open, None).await {
                    chain.assert_has(batch, &read);
                }
                if let Ok(signed) = kept.archive.header(batch).await {
                    assert_eq!(signed, chain.signed(batch));
                }
            }
            disk.flip_bit(&file, 8 * byte + byte % 8);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_newest_batch_is_replaced_when_it_is_appended_again() {
    let (chain, disk) = (Chain::new(BatchNumber(3)), MemoryDisk::new());
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(3)).await;
    disk.flip_bit("archive/000000000003.batch", 800);

    let kept = Kept::uncached(&disk).await;
    assert_eq!(*kept.archive.durable().borrow(), Some(BatchNumber(2)));
    kept.add(&chain, BatchNumber(3)..=BatchNumber(3)).await;
    assert_eq!(
        (check(&disk).unwrap(), *kept.archive.durable().borrow()),
        (vec![], Some(BatchNumber(3)))
    );
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_header_or_found_at_the_start_is_counted_once() {
    for (file, bit) in [("000000000003.batch", 800), ("000000000000.headers", 4000)] {
        let (chain, disk) = (Chain::new(BatchNumber(3)), MemoryDisk::new());
        Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(3)).await;
        disk.flip_bit(&format!("archive/{file}"), bit);

        let host = Host::inline(disk);
        let archive = DeltaCache::open(&host, Default::default()).await.unwrap();
        for _ in 0..2 {
            archive.headers(BatchNumber(0), 10).await.unwrap();
        }
        let metrics = Metrics::encode(&[&host.metrics]);
        assert!(metrics.contains("archive_damaged_batches_total 1\n"), "{file}: {metrics}");
    }
}

/// The check once walked every slot up to the highest number in any file's name.
#[tokio::test(start_paused = true)]
async fn a_stray_file_with_a_huge_number_is_named_and_hides_no_other_damage() {
    let (chain, disk) = (Chain::new(BatchNumber(2)), MemoryDisk::new());
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(2)).await;
    pass_seconds(1).await;
    let folder = disk.folder("archive").unwrap();
    for name in ["999999999999.batch", "18446744073709551615.batch", "000000655360.headers"] {
        folder.replace(name, b"stray").unwrap();
    }
    let named: Vec<_> = check(&disk).unwrap().into_iter().map(|damage| damage.file).collect();
    let files = ["999999999999.batch", "000000000000.headers", "000000655360.headers"];
    assert_eq!(named[..3], files.map(|file| format!("archive/{file}")));
}

/// A slice's stated length was once allocated, up to 4 GiB, before the file's was looked at.
#[tokio::test(start_paused = true)]
async fn a_slice_that_runs_past_its_file_is_refused_by_its_length() {
    let (chain, disk) = (Chain::new(BatchNumber(2)), MemoryDisk::new());
    Kept::uncached(&disk).await.add(&chain, BatchNumber(0)..=BatchNumber(2)).await;
    let (folder, name) = (disk.folder("archive").unwrap(), "000000000001.batch");
    let mut file = folder.read(name).unwrap().unwrap();
    let end = 8 + u32::from_be_bytes(file[4..8].try_into().unwrap()) as usize;
    file[end - 4..end].fill(0xFF);
    let checksum = crc32fast::hash(&file[..end]);
    file[end..end + 4].copy_from_slice(&checksum.to_be_bytes());
    folder.replace(name, &file).unwrap();
    let [damage] = &check(&disk).unwrap()[..] else { panic!("one file is damaged") };
    assert_eq!(damage.problem, "the file ends before slice 3 does");
}

/// Each once saw the other's deltas ten minutes late, and a restart began those minutes anew.
#[tokio::test(start_paused = true)]
async fn two_caches_on_a_small_disk_leave_it_room_at_once_and_after_a_restart() {
    let (chain, disk) = (Chain::sized(BatchNumber(60), 2, 100), MemoryDisk::new());
    disk.set_capacity(Some(LEAVE_FREE_BYTES + 400_000));
    for batches in [0..=30, 31..=60] {
        let (mut archives, mut writers) = (Vec::new(), tokio::task::JoinSet::new());
        for name in ["one", "two"] {
            let host = Host { disk: disk.folder(name).unwrap(), ..Host::inline(disk.clone()) };
            let archive = DeltaCache::open(&host, Default::default()).await.unwrap();
            archive.set_floor(BatchNumber::MAX);
            archives.push(archive.clone());
            writers.spawn(async move { archive.run(Default::default()).await });
        }
        for batch in batches.map(BatchNumber) {
            for archive in &archives {
                archive.append(chain.batch(batch)).await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
            assert!(disk.free_bytes().unwrap() >= LEAVE_FREE_BYTES, "after batch {batch}");
        }
        assert!(disk.used_bytes() > 300_000, "they drop no more than they must");
    }
}

#[tokio::test(start_paused = true)]
async fn a_want_of_room_or_inodes_drops_only_what_the_floor_lets_go_and_batches_go_on() {
    let fillings: [fn(&MemoryDisk); 3] = [
        |disk| disk.set_capacity(Some(disk.used_bytes())),
        |disk| disk.set_file_capacity(Some(disk.files().len())),
        // As under a quota, which the file system's free space does not show.
        |disk| disk.fail_after(1, DiskFault::Error(ErrorKind::QuotaExceeded, Aftermath::Lost)),
    ];
    for fill in fillings {
        let (chain, disk) = (Chain::new(BatchNumber(24)), MemoryDisk::new());
        let kept = Kept::uncached(&disk).await;
        kept.archive.set_floor(BatchNumber(10));
        kept.add(&chain, BatchNumber(0)..=BatchNumber(20)).await;
        pass_seconds(1).await;
        fill(&disk);
        kept.add(&chain, BatchNumber(21)..=BatchNumber(24)).await;
        pass_seconds(3600).await;
        assert_eq!(kept.archive.delta_ranges(), [BatchNumber(10)..BatchNumber(25)]);
    }
}
