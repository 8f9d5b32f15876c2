//! Disks that go back, are emptied or are damaged.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::Script;
use crate::clock::now;
use crate::folders;
use crate::process::Process;

/// Every node's folder, the exchange's and the store, at one instant.
#[derive(Clone, Copy)]
pub struct Snapshot(pub(super) usize);

impl Script {
    pub fn snapshot(&mut self) -> Snapshot {
        let mut faults = self.run.faults.lock();
        faults.take_snapshot();
        Snapshot(faults.snapshots.len() - 1)
    }

    /// Kills them, and puts back their whole folders, with the keys and roster of that time.
    #[track_caller]
    pub fn roll_back(&mut self, who: &str, to: Snapshot) -> Result<()> {
        self.roll_back_data(who, to)?;
        for process in self.processes(who)? {
            self.run.faults.lock().roll_back_files(&process, to.0);
        }
        Ok(())
    }

    /// Kills them, and puts back only a node's `data/` or the exchange's `seen`.
    #[track_caller]
    pub fn roll_back_data(&mut self, who: &str, to: Snapshot) -> Result<()> {
        for process in self.take_disks(who)? {
            let mut faults = self.run.faults.lock();
            let name = &process.name;
            ensure!(faults.snapshots[to.0].folders.contains_key(name), "the snapshot lacks {name}");
            faults.roll_back(&process, to.0, false, now());
        }
        Ok(())
    }

    /// Kills those ledger nodes, and puts back only their logs.
    #[track_caller]
    pub fn roll_back_log(&mut self, who: &str, to: Snapshot) -> Result<()> {
        for process in self.take_disks(who)? {
            self.run.faults.lock().roll_back_log(&process, to.0);
        }
        Ok(())
    }

    /// Kills them, and empties a node's `data/` or removes the exchange's `seen`.
    #[track_caller]
    pub fn wipe(&mut self, who: &str) -> Result<()> {
        for process in self.take_disks(who)? {
            self.run.faults.lock().wipe(&process, now());
        }
        Ok(())
    }

    /// Cuts a small file of their folders in half, such as the exchange's `seen`.
    #[track_caller]
    pub fn damage_file(&mut self, who: &str, name: &str) -> Result<()> {
        for process in self.processes(who)? {
            let path = process.folder().join(name);
            let contents = folders::read(&path).with_context(|| format!("{path:?} is missing"))?;
            self.world.tampered.tamper(&path, Some(&contents[..contents.len() / 2]));
        }
        Ok(())
    }

    /// Flips some bit in each file of their `data/` whose name has this ending.
    #[track_caller]
    pub fn flip_bits(&mut self, who: &str, ending: &str) -> Result<()> {
        for process in self.processes(who)? {
            self.world.observer.lock().harmed.insert(process.name.clone());
            self.world.observer.lock().note_fault("corrupt", &[&process.name], now());
            let files = process.disk(|disk| disk.files());
            for (path, size) in
                files.iter().filter(|(path, size)| path.ends_with(ending) && *size > 0)
            {
                let bit = self.run.faults.lock().random.random_range(0..8 * size);
                process.disk(|disk| disk.flip_bit(path, bit));
            }
        }
        Ok(())
    }

    /// Puts right the small files that were damaged or rolled back, and restarts those who ran on them.
    #[track_caller]
    pub fn mend_files(&mut self, who: &str) -> Result<()> {
        for process in self.processes(who)? {
            if self.world.tampered.mend_folder(&process.folder()) {
                process.kill(now());
            }
        }
        self.tick()
    }

    #[track_caller]
    fn take_disks(&mut self, who: &str) -> Result<Vec<Arc<Process>>> {
        self.kill(who)?;
        let processes = self.processes(who)?;
        for process in &processes {
            let is_allowed = self.run.faults.lock().may_forget(process, now());
            ensure!(is_allowed, "most workers can lose their disks only after most ledger nodes");
            self.world.observer.lock().harmed.insert(process.name.clone());
        }
        Ok(processes)
    }
}
