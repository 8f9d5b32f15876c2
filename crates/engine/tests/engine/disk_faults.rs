//! Power cuts and errors at every call that writes or syncs.

use std::io::ErrorKind;
use std::sync::Arc;

use rootbook_engine::{Error, check};
use rootbook_io::{Aftermath, Disk, DiskFault, MemoryDisk};
use rootbook_protocol::{BatchNumber, OpenRecord};

use crate::rig::*;

/// A store with batches to compact, and a write that is under test: compaction, or loading a piece.
struct Trial {
    setup: Setup,
    keys: Vec<[u8; 32]>,
    disk: MemoryDisk,
    rig: Rig<OpenRecord>,
    is_load: bool,
}

impl Trial {
    fn new(is_load: bool) -> Self {
        let (rng, setup, disk) = (&mut rng(1), Setup::new(1, 4, 2), MemoryDisk::new());
        let keys = keys(rng, 60);
        let mut rig = Rig::on(Arc::new(disk.clone()), &setup, updates(rng, &keys, 60, 0.0));
        (0..4).for_each(|_| rig.commit(updates(rng, &keys, 20, 0.3)));
        Self { setup, keys, disk, rig, is_load }
    }

    fn write(&mut self) -> Result<(), Error> {
        let rig = &mut self.rig;
        if !self.is_load {
            return rig
                .compactor
                .compact_all(&rig.readers(), BatchNumber(3))
                .map(drop)
                .map_err(|(_, error)| error);
        }
        let mut loader = rig.store.load(0, BatchNumber(3))?;
        loader.push(&share(rig.slicing, 0, &rig.models[3]))?;
        loader.finish(&ASSETS)?.keep().map(drop)
    }

    /// Cuts the power, then proves every entry in the window and commits more.
    fn recover(&mut self, seed: u64) {
        let durable: Vec<_> = self.rig.readers().iter().map(|r| r.segment_batch()).collect();
        self.disk = self.disk.power_cut(seed);
        assert_eq!(check(&self.disk).unwrap(), []);
        self.rig.store = self.setup.store(Arc::new(self.disk.clone()));
        self.rig.reopen();
        assert_eq!(self.disk.list().unwrap().len(), 2, "a temporary file was left");
        for (reader, promised) in self.rig.readers().iter().zip(durable) {
            assert!(reader.segment_batch() >= promised);
        }
        self.rig.assert_readable(self.rig.batch() - 1, &self.keys);
        self.rig.commit(updates(&mut rng(seed), &self.keys, 20, 0.3));
    }
}

/// Each way of writing, with each number of calls that may succeed before one fails.
fn moments() -> impl Iterator<Item = (bool, u64)> {
    [false, true].into_iter().flat_map(|is_load| {
        let mut trial = Trial::new(is_load);
        let before = trial.disk.calls();
        trial.write().unwrap();
        assert!(trial.disk.calls() >= before + 5);
        (0..trial.disk.calls() - before).map(move |calls| (is_load, calls))
    })
}

#[test]
fn power_may_fail_at_any_call_and_again_after_recovery() {
    for ((is_load, calls), seed) in
        moments().flat_map(|moment| (0..6).map(move |seed| (moment, seed)))
    {
        let mut trial = Trial::new(is_load);
        trial.disk.fail_after(calls, DiskFault::PowerOff);
        assert!(matches!(trial.write(), Err(Error::Io(_))));
        trial.recover(seed);
        trial.disk.fail_after(seed, DiskFault::PowerOff);
        let _either_way = trial.write();
        trial.recover(seed + calls);
    }
}

#[test]
fn any_call_may_fail_whether_or_not_it_landed() {
    let kinds = [ErrorKind::Interrupted, ErrorKind::Other, ErrorKind::StorageFull];
    for ((is_load, calls), kind) in moments().flat_map(|moment| kinds.map(|kind| (moment, kind))) {
        for aftermath in [Aftermath::Lost, Aftermath::Landed, Aftermath::Short] {
            for retries in [false, true] {
                let mut trial = Trial::new(is_load);
                trial.disk.fail_after(calls, DiskFault::Error(kind, aftermath));
                assert!(matches!(trial.write(), Err(Error::Io(_))));
                assert_eq!(trial.disk.list().unwrap().len(), 2, "a temporary file was left");
                trial.rig.assert_readable(BatchNumber(3), &trial.keys[..5]);
                if retries {
                    trial.write().unwrap();
                }
                trial.recover(calls);
                assert!(!retries || trial.rig.readers()[0].segment_batch() == 3);
            }
        }
    }
}

#[test]
fn a_full_disk_stops_compaction_but_not_batches_until_there_is_room() {
    let mut trial = Trial::new(false);
    trial.disk.set_capacity(Some(trial.disk.used_bytes() + 100));
    let calls = trial.disk.calls();
    assert!(matches!(trial.write(), Err(Error::Io(e)) if e.kind() == ErrorKind::StorageFull));
    assert_eq!(trial.disk.calls(), calls, "it took the last of the room");
    trial.rig.commit(updates(&mut rng(2), &trial.keys, 20, 0.3));
    trial.disk.set_capacity(None);
    trial.write().unwrap();
    trial.recover(0);
}
