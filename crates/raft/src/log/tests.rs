//! One log on a disk that fails at every call, in every way.

use std::io::ErrorKind;

use rootbook_io::{Aftermath, Damage, DiskFault, MemoryDisk};

use super::*;
use crate::Checkpoint;

fn entry(term: u64, index: u64) -> Logged {
    // One body is large enough to be written apart from its header.
    let bytes = if index == 13 { 40_000 } else { index as usize * 29 % 200 };
    let body = vec![(term * 100 + index) as u8; bytes].into();
    Logged { id: LogId { term: Term(term), index }, kind: Kind::Command, head: "head".into(), body }
}

fn manifest(applied: LogId) -> Arc<Manifest> {
    let checkpoint = Checkpoint { applied, state: "state".into() };
    Arc::new(Manifest { members: vec!["only".into()].into(), checkpoint })
}

fn shared(disk: &MemoryDisk) -> Arc<dyn Disk> {
    Arc::new(disk.clone())
}

fn founded() -> MemoryDisk {
    let disk = MemoryDisk::new();
    bootstrap(&shared(&disk), &["only".into()], b"state").unwrap();
    disk
}

async fn open(disk: &MemoryDisk) -> io::Result<Arc<Log>> {
    let settings =
        Settings { file_bytes: 600, cache_bytes: 0, reserve_bytes: 0, ..Settings::default() };
    Log::open(&Host::inline(disk.clone()), &settings).await
}

async fn append(log: &Arc<Log>, entries: Vec<Logged>) -> io::Result<()> {
    let (sender, synced) = oneshot::channel();
    log.append(entries, Box::new(|result| drop(sender.send(result))));
    synced.await.unwrap()
}

/// What is after the checkpoint.
async fn contents(log: &Arc<Log>) -> Vec<Logged> {
    let first = log.look(State::applied).map_or(0, |id| id.index + 1);
    let slots = log.look(|state| state.chain.slots(first..u64::MAX).cloned().collect());
    log.clone().read(slots).await.unwrap()
}

#[derive(Clone)]
enum Change {
    Term(u64),
    Append(Vec<Logged>),
    Checkpoint(LogId),
}

/// Appends, an overwrite, purges, and a snapshot from beyond the end of the log.
fn changes() -> Vec<Change> {
    let run = |term, indexes: Range<u64>| {
        let pair = move |index| Change::Append(vec![entry(term, index), entry(term, index + 1)]);
        indexes.step_by(2).map(pair)
    };
    let checkpoint = |term, index| [Change::Checkpoint(LogId { term: Term(term), index })];
    (run(1, 1..11).chain([Change::Term(2)]).chain(run(2, 7..27)).chain(checkpoint(2, 24)))
        .chain(run(2, 27..35).chain([Change::Term(5)]).chain(checkpoint(4, 50)))
        .chain(run(5, 51..59))
        .collect()
}

/// What a log should hold.
#[derive(Clone, Debug, Default)]
struct Expected {
    term: u64,
    applied: u64,
    entries: Vec<Logged>,
}

impl Expected {
    /// Every state from before `change` to after it.
    fn through(&self, change: &Change) -> Vec<Self> {
        let mut states = vec![self.clone()];
        let mut next = self.clone();
        match change {
            Change::Term(term) => next.term = *term,
            Change::Checkpoint(id) => {
                next.applied = id.index;
                next.entries.retain(|entry| entry.id.index > id.index);
            }
            Change::Append(entries) => {
                for entry in entries {
                    next.entries.retain(|earlier| earlier.id.index < entry.id.index);
                    next.entries.push(entry.clone());
                    states.push(next.clone());
                }
            }
        }
        states.push(next);
        states
    }

    async fn matches(&self, log: &Arc<Log>) -> bool {
        let (term, applied) = log.look(|state| (state.term.0, state.applied().unwrap().index));
        term >= self.term && applied == self.applied && contents(log).await == self.entries
    }
}

/// Makes changes until one fails. Gives the states that a restart may find.
async fn run_changes(disk: &MemoryDisk) -> Vec<Expected> {
    let mut expected = Expected::default();
    let Ok(log) = open(disk).await else { return vec![expected] };
    for change in changes() {
        let mut states = expected.through(&change);
        let done = match change {
            Change::Term(term) => log.save_term(Term(term)).await,
            Change::Append(entries) => append(&log, entries).await,
            Change::Checkpoint(id) => log.install(manifest(id)).await.map(|()| log.purge(id)),
        };
        if done.is_err() {
            let calls = disk.calls();
            assert!(log.save_term(Term(99)).await.is_err());
            assert_eq!(disk.calls(), calls, "a failed log wrote again");
            return states;
        }
        expected = states.pop().unwrap();
    }
    vec![expected]
}

/// Opens the log, which must be one of `allowed`, and says which.
async fn reopen(disk: &MemoryDisk, allowed: Vec<Expected>) -> (Arc<Log>, Expected) {
    assert_eq!(check(&shared(disk)).unwrap(), []);
    let log = open(disk).await.unwrap();
    assert!(log.look(|state| state.lost_up_to.is_none()), "it thinks it lost entries");
    for expected in &allowed {
        if expected.matches(&log).await {
            return (log, expected.clone());
        }
    }
    panic!("found {:?}, and expected one of {allowed:#?}", contents(&log).await);
}

#[tokio::test]
async fn a_fault_at_any_call_loses_nothing_that_was_reported_synced() {
    let mut faults = vec![DiskFault::PowerOff];
    for kind in [ErrorKind::Interrupted, ErrorKind::Other, ErrorKind::StorageFull] {
        let aftermaths = [Aftermath::Lost, Aftermath::Landed, Aftermath::Short];
        faults.extend(aftermaths.map(|aftermath| DiskFault::Error(kind, aftermath)));
    }
    let sound = founded();
    run_changes(&sound).await;
    for calls in 0..sound.calls() {
        for (seed, &fault) in (calls * 100..).zip(faults.iter().cycle().take(faults.len() * 2)) {
            let disk = founded();
            disk.fail_after(calls, fault);
            let allowed = run_changes(&disk).await;
            let only_the_process_died = matches!(fault, DiskFault::Error(..)) && seed % 100 >= 10;
            let disk = if only_the_process_died { disk.kill() } else { disk.power_cut(seed) };

            // Whatever a start finds, it vouches for, so that must outlast the next power cut.
            let (_, found) = reopen(&disk, allowed).await;
            let disk = disk.power_cut(seed);
            let (log, found) = reopen(&disk, vec![found]).await;

            let next = vec![entry(9, log.look(|state| state.chain.last()).unwrap().index + 1)];
            append(&log, next.clone()).await.unwrap();
            let expected = found.through(&Change::Append(next)).pop().unwrap();
            reopen(&disk.power_cut(seed), vec![expected]).await;
        }
    }
}

#[tokio::test]
async fn a_flipped_bit_anywhere_is_harmless_or_both_named_and_known_to_recovery() {
    let disk = founded();
    let log = open(&disk).await.unwrap();
    log.save_term(Term(7)).await.unwrap();
    let entries: Vec<_> = (1..=9).map(|index| entry(7, index)).collect();
    for entry in &entries {
        append(&log, vec![entry.clone()]).await.unwrap();
    }
    let mut losses = 0u64;
    for (file, size) in disk.files() {
        for bit in (0..size).map(|byte| byte * 8 + byte % 8) {
            disk.flip_bit(&file, bit);
            let found = Recovered::read(&*disk.folder(FOLDER).unwrap()).unwrap();
            assert_eq!(found.term, Term(7));
            if found.chain.last() != Some(entries[8].id) {
                losses += 1;
                assert_eq!(found.lost_up_to, Some(entries[8].id));
                let [Damage { file: named, offset, .. }] = &found.damage[..] else { panic!() };
                assert!(*named == file && (*offset..*offset + 300).contains(&(bit / 8)));
            }
            let kept = contents(&open(&disk).await.unwrap()).await;
            assert!(entries.starts_with(&kept));
            disk.flip_bit(&file, bit);
        }
    }
    assert!(losses >= entries.iter().map(Logged::size).sum());
}

/// The highest id ever held once counted as the measure of what a disk had lost. With one other
/// disk empty, that made a majority of losses, and a sound cluster waited for an operator.
#[tokio::test]
async fn entries_that_were_replaced_by_older_ones_are_not_a_loss() {
    let disk = founded();
    let log = open(&disk).await.unwrap();
    append(&log, vec![entry(1, 1), entry(3, 2), entry(3, 3)]).await.unwrap();
    append(&log, vec![entry(2, 2)]).await.unwrap();
    assert_eq!(open(&disk).await.unwrap().look(|state| state.lost_up_to), None);
}

#[tokio::test]
async fn a_missing_file_is_damage() {
    let disk = founded();
    let log = open(&disk).await.unwrap();
    for index in 1..=9 {
        append(&log, vec![entry(1, index)]).await.unwrap();
    }
    let folder = disk.folder(FOLDER).unwrap();
    folder.remove(&folder.list().unwrap()[2]).unwrap();
    let [damage] = &check(&shared(&disk)).unwrap()[..] else { panic!() };
    assert!(damage.problem.ends_with("is missing"), "{damage}");
}

#[tokio::test]
async fn files_are_recycled_and_what_they_held_never_comes_back() {
    let disk = founded();
    let log = open(&disk).await.unwrap();
    for index in 14..500 {
        let last = LogId { term: Term(1), index: index - 1 };
        log.save_manifest(manifest(last)).await.unwrap();
        log.purge(last);
        append(&log, vec![entry(1, index)]).await.unwrap();
        assert!(disk.files().len() < 10);
        assert_eq!(contents(&open(&disk).await.unwrap()).await, [entry(1, index)]);
    }
}

/// Requests hold account names, and four spent files and a recycled one once kept theirs.
#[tokio::test]
async fn a_purged_file_keeps_nothing_that_it_held() {
    let disk = founded();
    let log = open(&disk).await.unwrap();
    for index in 1..=40 {
        let body = if index <= 38 { "an account's name" } else { "something else..." };
        append(&log, vec![Logged { body: body.repeat(10).into(), ..entry(1, index) }])
            .await
            .unwrap();
    }
    let last = LogId { term: Term(1), index: 39 };
    log.save_manifest(manifest(last)).await.unwrap();
    log.purge(last);
    let folder = disk.folder(FOLDER).unwrap();
    for name in folder.list().unwrap() {
        let bytes = folder.read(&name).unwrap().unwrap();
        assert!(!bytes.windows(7).any(|word| word == b"account"), "{name}");
    }
}

#[tokio::test]
async fn a_message_is_limited_in_bytes_but_always_has_an_entry() {
    let settings = Settings { message_bytes: 500, ..Settings::default() };
    let log = Log::open(&Host::inline(founded()), &settings).await.unwrap();
    append(&log, (1..=20).map(|index| entry(1, index)).collect()).await.unwrap();
    let sizes =
        |first| log.look(|state| log.first_slots(state, first..21)).into_iter().map(|it| it.size());
    assert_eq!(sizes(1).collect::<Vec<_>>(), [89, 118, 147]);
    assert_eq!(sizes(13).collect::<Vec<_>>(), [40_060]);
}

#[tokio::test]
async fn another_format_version_is_refused_and_not_taken_for_damage() {
    let disk = founded();
    let contents = [&[2][..], &record::checksum(&[&[2]]).to_be_bytes()].concat();
    disk.folder(FOLDER).unwrap().replace("checkpoint", &contents).unwrap();
    assert_eq!(open(&disk).await.err().unwrap().kind(), ErrorKind::Unsupported);
}

#[test]
fn bootstrap_gives_the_same_bytes_every_time_and_never_replaces_a_log() {
    let disk = founded();
    let written = disk.folder(FOLDER).unwrap().read("checkpoint").unwrap().unwrap();
    assert_eq!(written[..written.len() - 4], *b"\x01\x01\x04only\x00\x00\x05state");
    let again = bootstrap(&shared(&disk), &["other".into()], b"");
    assert_eq!(again.unwrap_err().kind(), ErrorKind::AlreadyExists);
}

#[tokio::test]
async fn what_is_kept_behind_the_checkpoint_is_counted_across_restarts() {
    let disk = founded();
    let sized = |index| Logged { body: vec![0; 940].into(), ..entry(1, index) };
    for index in 1..=20 {
        append(&open(&disk).await.unwrap(), vec![sized(index)]).await.unwrap();
    }
    let log = open(&disk).await.unwrap();
    log.save_manifest(manifest(LogId { term: Term(1), index: 15 })).await.unwrap();
    let surplus = |entries, bytes| log.look(|state| state.surplus(entries, bytes));
    assert_eq!(sized(1).size(), 1000);
    assert_eq!([surplus(4, 9000), surplus(9, 3999), surplus(9, 4000)], [11, 12, 11]);
    assert_eq!([surplus(0, 9000), surplus(9, 0), surplus(99, u64::MAX)], [15, 15, 0]);
}

#[tokio::test]
async fn a_lone_voter_never_takes_damage_to_its_last_entry_for_a_torn_tail() {
    for seed in 0..20 {
        let (disk, last) = (founded(), entry(1, 5));
        let log = open(&disk).await.unwrap();
        append(&log, (1..=5).map(|index| entry(1, index)).collect()).await.unwrap();
        let disk = disk.power_cut(seed);
        for (file, _) in disk.files() {
            let name = file.rsplit('/').next().unwrap();
            let bytes = disk.folder(FOLDER).unwrap().read(name).unwrap().unwrap();
            if let Some(at) = bytes.windows(last.body.len()).position(|it| it == last.body) {
                disk.flip_bit(&file, at as u64 * 8);
            }
        }
        assert_eq!(open(&disk).await.unwrap().look(|state| state.lost_up_to), Some(last.id));
    }
}

/// A copy to a full disk once passed for a log with a torn tail.
#[tokio::test]
async fn a_check_finds_a_file_that_is_cut_anywhere_before_the_last_checkpoint() {
    let disk = founded();
    let log = open(&disk).await.unwrap();
    append(&log, vec![entry(1, 1), entry(1, 2)]).await.unwrap();
    log.install(manifest(entry(1, 1).id)).await.unwrap();
    assert_eq!(check(&shared(&disk)).unwrap(), []);

    let folder = disk.folder(FOLDER).unwrap();
    let name = folder.list().unwrap().into_iter().find(|name| name.starts_with("log-")).unwrap();
    let file = folder.open(&name).unwrap();
    for size in (0..file.size().unwrap()).rev() {
        file.resize(size).unwrap();
        let found = check(&shared(&disk)).unwrap();
        assert!(found.iter().any(|it| it.file.ends_with(&name)), "cut to {size} bytes");
    }

    // As in a log that has no note of its ends, and no spare file.
    for other in folder.list().unwrap().iter().filter(|it| **it != name && *it != "checkpoint") {
        folder.remove(other).unwrap();
    }
    assert_eq!(check(&shared(&disk)).unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_body_waits_for_its_sync_only_until_that_is_asked_for_or_due() {
    let disk = founded();
    let body_sync_delay = std::time::Duration::from_millis(20);
    let settings =
        Settings { body_sync_delay, reserve_bytes: 0, file_bytes: 600, ..Settings::default() };
    let log = Log::open(&Host::inline(disk.clone()), &settings).await.unwrap();
    let began = tokio::time::Instant::now();
    let asked = async { log.sync_now() };
    tokio::join!(biased; append(&log, vec![entry(1, 1)]), asked).0.unwrap();
    let flagged = vec![Logged { kind: Kind::Flagged, ..entry(1, 3) }];
    tokio::try_join!(biased; append(&log, vec![entry(1, 2)]), append(&log, flagged)).unwrap();
    assert!(began.elapsed().is_zero());

    append(&log, vec![entry(1, 4)]).await.unwrap();
    assert_eq!(began.elapsed(), body_sync_delay);
    assert_eq!(contents(&open(&disk.power_cut(1)).await.unwrap()).await.len(), 4);
}
