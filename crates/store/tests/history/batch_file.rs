//! A batch's copy on a local disk, against the model.

use std::sync::Arc;

use rootbook_io::{Disk, DiskFault, Inline, Lane, MemoryDisk, Workers};
use rootbook_objects::MemoryStore;
use rootbook_protocol::{BatchNumber, Path, Tag};
use rootbook_store::{BatchFile, Command, FillError, Layout, PastBatch, Policy, Refusal};
use rootbook_store::{Run, Term};

use crate::ledger::Ledger;

const LAST: BatchNumber = BatchNumber(3);

struct Copy {
    ledger: Ledger,
    batch: PastBatch,
    twig_entries: u64,
    /// Every entry's, and as many that are absent.
    paths: Vec<Path>,
}

impl Copy {
    async fn of(slice_bits: u8, accounts: u32, twig_entries: u64) -> Self {
        let ledger = Ledger::new(3, slice_bits, accounts, BatchNumber(0), LAST);
        let store = ledger.open(MemoryStore::new(0).objects());
        ledger.upload(&store).await;
        let batch = store.past_batch(ledger.run, ledger.header(LAST)).await.unwrap();
        let held = ledger.batches[&LAST].1.entries.keys().copied();
        let absent = (0..accounts.clamp(20, 200) as u8).map(|byte| Tag([byte; 32]).path());
        Self { paths: held.chain(absent).collect(), ledger, batch, twig_entries }
    }

    fn open(&self, disk: &MemoryDisk) -> BatchFile {
        let file = disk.open("copy").or_else(|_| disk.create("copy")).unwrap();
        disk.sync().unwrap();
        let layout = Layout::with_twigs_of(&self.batch.front().published, self.twig_entries);
        BatchFile::open(file, &self.batch, layout)
    }

    async fn fill(&self, file: &BatchFile) -> Result<(), FillError> {
        let workers: Arc<dyn Workers> = Arc::new(Inline);
        for slice in file.lacking() {
            file.fill(&self.batch, slice, (&workers, Lane::History), 2).await?;
        }
        Ok(())
    }

    /// The paths whose walk or record is not the model's, and how many walks it gave in all.
    fn wrong(&self, file: &BatchFile) -> (Vec<Path>, usize) {
        let model = &self.ledger.batches[&LAST].1;
        let given =
            self.paths.iter().filter_map(|path| Some((path, file.claimed_walks(&[*path])?)));
        let given = Vec::from_iter(given);
        let wrong = given.iter().filter(|(path, proven)| {
            proven[0].walk != model.walk(path)
                || proven[0].record != model.entries.get(path).map(|entry| entry.open)
        });
        (wrong.map(|(path, _)| **path).collect(), given.len())
    }

    fn assert_whole(&self, file: &BatchFile) {
        assert_eq!(self.wrong(file), (vec![], self.paths.len()));
        // Together, many share a twig, and their twigs are in no order.
        let paths = Vec::from_iter(self.paths.iter().rev().chain(&self.paths).copied());
        let model = &self.ledger.batches[&LAST].1;
        for (path, proven) in paths.iter().zip(file.claimed_walks(&paths).unwrap()) {
            assert_eq!(proven.walk, model.walk(path));
            assert_eq!(proven.record, model.entries.get(path).map(|entry| entry.open));
        }
    }
}

#[tokio::test]
async fn every_walk_is_the_models_whatever_the_files_shape() {
    // Few accounts make empty slices. Small twigs make leaves that are lifted out of twigs and branches.
    for (slice_bits, accounts) in [(0, 1), (3, 2), (3, 8), (0, 90), (2, 400)] {
        for twig_entries in [1, 3, 48] {
            let copy = Copy::of(slice_bits, accounts, twig_entries).await;
            let disk = MemoryDisk::new();
            let file = copy.open(&disk);
            assert_eq!(copy.wrong(&file), (vec![], 0));
            copy.fill(&file).await.unwrap();
            assert_eq!(disk.used_bytes(), file.layout().disk_bytes());
            copy.assert_whole(&file);
            copy.assert_whole(&copy.open(&disk.power_cut(1)));
        }
    }
}

#[tokio::test]
async fn a_power_cut_at_any_step_leaves_only_whole_slices() {
    let copy = Copy::of(1, 30, 3).await;
    for calls in 0..8 {
        for seed in 0..8 {
            let disk = MemoryDisk::new();
            let file = copy.open(&disk);
            disk.fail_after(calls, DiskFault::PowerOff);
            copy.fill(&file).await.unwrap_err();
            let file = copy.open(&disk.power_cut(seed));
            assert_eq!(copy.wrong(&file).0, []);
            copy.fill(&file).await.unwrap();
            copy.assert_whole(&file);
        }
    }
}

#[tokio::test]
async fn a_flipped_bit_anywhere_costs_one_slice_which_is_written_again_in_place() {
    let copy = Copy::of(1, 16, 3).await;
    let disk = MemoryDisk::new();
    copy.fill(&copy.open(&disk)).await.unwrap();
    for bit in (0..8 * disk.used_bytes()).step_by(29) {
        disk.flip_bit("copy", bit);
        let file = copy.open(&disk);
        file.drop_damaged(&copy.paths);
        assert_eq!(copy.wrong(&file).0, [], "bit {bit}");
        if file.lacking().is_empty() {
            // An empty twig's siblings may be of use to no path.
            disk.flip_bit("copy", bit);
        }
        assert!(file.lacking().len() <= 1);
        copy.fill(&file).await.unwrap();
        copy.assert_whole(&file);
    }
}

#[test]
fn only_a_held_batch_is_served_and_no_longer_than_it_is_held() {
    let mut policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    assert_eq!(policy.apply(&Command::Serve(LAST)), Err(Refusal::NotHeld(LAST)));
    for batch in (0..=Policy::MOST_SERVED as u64).map(BatchNumber) {
        let term = (batch > 2).then_some(Term::between(0, 5));
        policy.apply(&Command::Hold { batch, term }).unwrap();
        let is_one_too_many = batch == Policy::MOST_SERVED as u64;
        let refusal = policy.apply(&Command::Serve(batch)).err();
        assert_eq!(refusal, is_one_too_many.then_some(Refusal::TooManyServed));
    }
    policy.apply(&Command::Release(BatchNumber(0))).unwrap();
    policy.apply(&Command::StopServing(BatchNumber(1))).unwrap();
    for running_ms in [10, 20] {
        policy.apply(&Command::Tick { running_ms, stored: BatchNumber(20) }).unwrap();
    }
    assert_eq!(*policy.served(), [BatchNumber(2)].into());
    assert_eq!(policy.holds().count(), 2);
}
