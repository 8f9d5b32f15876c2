//! A compaction writes over the file that the last one retired, but never under a reader.

use std::io::ErrorKind;
use std::sync::Arc;

use rootbook_engine::{Error, check};
use rootbook_io::{Aftermath, Disk, DiskFault, MemoryDisk};
use rootbook_protocol::{BatchNumber, BlindRecord};

use crate::rig::*;

/// A store that compacts one whole slice at each step.
struct Trial {
    setup: Setup,
    keys: Vec<[u8; 32]>,
    rig: Rig<BlindRecord>,
}

impl Trial {
    fn new(disk: Arc<dyn Disk>, slice_bits: u8) -> Self {
        let (mut setup, keys) = (Setup::new(slice_bits, 4, 1), keys(&mut rng(1), 120));
        setup.settings.fold_cycle_batches = 1 << slice_bits;
        let mut rig = Rig::on(disk, &setup, updates(&mut rng(2), &keys, 120, 0.0));
        rig.compact_step();
        Self { setup, keys, rig }
    }

    /// Segments shrink and grow in turn, so a spare file is both too long and too short.
    fn compact_one(&mut self) -> Result<(), Error> {
        let (batch, rig) = (self.rig.batch(), &mut self.rig);
        let deletes = if batch % 4 < 2 { 0.7 } else { 0.1 };
        rig.commit(updates(&mut rng(batch.0), &self.keys, 60, deletes));
        rig.compactor.step(&rig.readers(), BatchNumber::MAX).map(drop).map_err(|(_, error)| error)
    }

    fn compact(&mut self, segments: usize) -> Result<(), Error> {
        (0..segments).try_for_each(|_| self.compact_one())
    }

    fn assert_readable(&self) {
        self.rig.assert_readable(self.rig.batch(), &self.keys[..10]);
    }
}

/// Every call of four compactions fails in every way, and then the power goes, at once or after
/// more compactions.
#[test]
fn no_fault_leaves_a_half_overwritten_file_as_a_segment() {
    let errors = [Aftermath::Lost, Aftermath::Landed, Aftermath::Short]
        .map(|aftermath| DiskFault::Error(ErrorKind::Other, aftermath));
    for slice_bits in [0, 1] {
        let disk = MemoryDisk::new();
        let (mut trial, before) = (Trial::new(Arc::new(disk.clone()), slice_bits), disk.calls());
        trial.compact(4).unwrap();
        for calls in 0..disk.calls() - before {
            let faults = errors.into_iter().chain([DiskFault::PowerOff; 3]);
            for (seed, fault) in faults.flat_map(|fault| [fault; 3]).enumerate() {
                let disk = MemoryDisk::new();
                let mut trial = Trial::new(Arc::new(disk.clone()), slice_bits);
                disk.fail_after(calls, fault);
                assert!(matches!(trial.compact(4), Err(Error::Io(_))));
                if matches!(fault, DiskFault::Error(..)) {
                    trial.assert_readable();
                    disk.fail_after(seed as u64 % 3 * 4, DiskFault::PowerOff);
                    trial.compact(4).unwrap_err();
                }
                let promised =
                    Vec::from_iter(trial.rig.readers().iter().map(|r| r.segment_batch()));

                let disk = disk.power_cut(100 * calls + seed as u64);
                assert_eq!(check(&disk).unwrap(), []);
                trial.rig.store = trial.setup.store(Arc::new(disk.clone()));
                trial.rig.reopen();
                assert_eq!(
                    disk.list().unwrap().len(),
                    1 << slice_bits,
                    "a temporary file was left"
                );
                let mut readers = trial.rig.readers().into_iter().zip(promised);
                assert!(readers.all(|(reader, batch)| reader.segment_batch() >= batch));
                trial.assert_readable();
            }
        }
    }
}

#[test]
fn a_spare_file_that_a_repair_swept_away_is_not_missed() {
    let disk = Arc::new(MemoryDisk::new());
    let mut trial = Trial::new(disk.clone(), 1);
    trial.compact(1).unwrap();
    assert_eq!(disk.list().unwrap().len(), 3);
    trial.rig.slices[0] = trial.rig.store.open(0, &ASSETS, |_| {}).unwrap();
    assert_eq!(disk.list().unwrap().len(), 2);
    trial.compact(3).unwrap();
    trial.assert_readable();
}

#[test]
fn a_store_that_reads_from_disk_keeps_no_spare_file() {
    for (memory_mib, files) in [(0, 2), (1, 1)] {
        let (mut setup, disk) = (Setup::new(0, 4, 1), Arc::new(MemoryDisk::new()));
        (setup.settings.memory_mib, setup.settings.fold_cycle_batches) = (memory_mib, 1);
        let genesis = keys(&mut rng(1), 20_000).into_iter().map(|key| BlindRecord::new(key, 1));
        let mut rig = Rig::on(disk.clone(), &setup, genesis);
        rig.compact_step();
        rig.commit([]);
        rig.compact_step();
        assert_eq!(
            (rig.readers()[0].segment_batch(), disk.list().unwrap().len()),
            (BatchNumber(1), files)
        );
    }
}

#[cfg(target_os = "linux")]
mod on_real_files {
    use std::collections::BTreeSet;
    use std::fs;
    use std::io::Read;
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;

    use rootbook_io::OsDisk;

    use super::*;

    fn trial_in(folder: &Path) -> Trial {
        Trial::new(Arc::new(OsDisk::lock(folder).unwrap()), 1)
    }

    /// The time of birth tells a file from a later one that was given its number.
    fn files(folder: &Path) -> BTreeSet<(u64, Option<std::time::SystemTime>)> {
        let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().metadata().unwrap());
        entries.map(|file| (file.ino(), file.created().ok())).collect()
    }

    #[test]
    fn steady_compaction_makes_no_file_and_frees_none() {
        let folder = tempfile::tempdir().unwrap();
        let mut trial = trial_in(folder.path());
        trial.compact(1).unwrap();
        let first = files(folder.path());
        assert_eq!(first.len(), 3);
        for _ in 0..8 {
            let _pins = Vec::from_iter(trial.rig.readers().iter().map(|r| r.pin_newest()));
            trial.compact(1).unwrap();
            assert_eq!(files(folder.path()), first);
            trial.assert_readable();
        }
        assert!(trial.rig.readers().iter().all(|reader| reader.segment_batch() >= 8));
    }

    #[test]
    fn pieces_copies_and_links_keep_what_they_had() {
        let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (path, link) = (folder.path().join("slice-000.segment"), elsewhere.path().join("link"));
        let mut trial = trial_in(folder.path());
        trial.compact(2).unwrap();

        let piece = trial.rig.readers()[0].piece();
        let records = piece.records(0, usize::MAX).unwrap();
        trial.compact(6).unwrap();
        assert_eq!(piece.records(0, usize::MAX).unwrap(), records);

        let (bytes, mut copying) = (fs::read(&path).unwrap(), fs::File::open(&path).unwrap());
        trial.compact(6).unwrap();
        let mut copy = Vec::new();
        copying.read_to_end(&mut copy).unwrap();
        assert_eq!(copy, bytes);

        let bytes = fs::read(&path).unwrap();
        fs::hard_link(&path, &link).unwrap();
        trial.compact(6).unwrap();
        assert_eq!(fs::read(&link).unwrap(), bytes);
        trial.assert_readable();
    }
}
