//! Faults that take folders back in time or empty them, for one process or for many.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rootbook_io::DiskImage;
use rootbook_rpc::Role;

use super::state::{Fault, Faults, FolderCopy, LONGEST, Snapshot};
use crate::clock::now;
use crate::exchange::seen_path;
use crate::folders::{self, Tree};
use crate::observer::Loss;
use crate::process::{EXCHANGE, Process};
use crate::store::StoreKind;

/// What becomes of one process when a fault strikes many.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Spared,
    Killed,
    Paused,
    Damaged,
    RolledBack,
    Wiped,
}

use Fate::*;

const USUAL_FATES: &[Fate] =
    &[Killed, Wiped, RolledBack, RolledBack, RolledBack, RolledBack, RolledBack, RolledBack];
const ODD_FATES: &[Fate] = &[Spared, Spared, Killed, Paused, Damaged, Damaged, Wiped, RolledBack];
const OTHER_ROLES: [Role; 4] = [Role::Relay, Role::Prover, Role::BlindAuditor, Role::Exchange];
/// What may strike the nodes as they start again.
const AFTERSHOCKS: &[Fault] = {
    use Fault::*;
    &[ShowHeader, ShowHeader, ShowHeader, Kill, Pause, Partition]
};

impl Faults {
    pub fn take_snapshot(&mut self) {
        let copy = |process: &Arc<Process>| (process.name.clone(), self.copy(process));
        let folders = self.world.members().iter().map(copy).collect();
        self.snapshots.push(Snapshot { folders, store: self.world.store.image() });
    }

    fn copy(&self, process: &Process) -> FolderCopy {
        let mut files = self.world.tampered.proper_tree(&process.folder());
        let state = if process.is_node() {
            files.retain(|path, _| !path.starts_with("data/"));
            process.disk(|disk| disk.image().0)
        } else {
            files.remove_entry("seen").into_iter().collect()
        };
        FolderCopy { files, state }
    }

    /// Most roles share one fate, as when a snapshot of all machines is restored, and a few have their
    /// own. Some disasters vary it from process to process too.
    pub(super) fn strike_many(&mut self, until: Duration) {
        let shared = self.random.random_bool(0.8).then(|| self.some_snapshot());
        let (is_whole, is_varied) = (self.random.random_bool(0.7), self.random.random_bool(0.25));
        let (usual, odd_count) =
            (self.some_fate(USUAL_FATES), [0, 1, 1, 1, 2, 2, 4][self.random.random_range(0..7)]);
        let odd = Vec::from_iter(OTHER_ROLES.choose_multiple(&mut self.random, odd_count));
        let odd: BTreeMap<_, _> =
            odd.iter().map(|role| (role.kind(), self.some_fate(ODD_FATES))).collect();
        for _ in 0..self.random.random_range(0..3) {
            let fault = *AFTERSHOCKS.choose(&mut self.random).expect("there is a kind");
            let at = until + self.some_time(1200);
            self.extra.extend(self.world.shape.may_lose_most.then_some((at, fault)));
        }
        let mut newest_ledger_snapshot = None;
        let mut has_current_ledger = false;
        for process in self.world.members() {
            let fate = match odd.get(process.role.kind()) {
                _ if is_varied && self.random.random_bool(0.3) => self.some_fate(ODD_FATES),
                odd => *odd.unwrap_or(&usual),
            };
            tracing::warn!("{}: {fate:?}", process.name);
            // Long enough to last over the others' start.
            let later = (until + self.some_time(6000)).min(self.world.shape.storm + LONGEST);
            has_current_ledger |=
                process.role == Role::Ledger && !matches!(fate, RolledBack | Wiped);
            match fate {
                Spared => {}
                Killed => process.kill(until),
                Paused => self.pause(&process, later),
                Damaged => {
                    process.kill(until);
                    self.damage_file(&process, later);
                }
                RolledBack => {
                    let snapshot = shared.unwrap_or_else(|| self.some_snapshot());
                    self.roll_back(&process, snapshot, is_whole, until);
                    if process.role == Role::Ledger {
                        newest_ledger_snapshot = newest_ledger_snapshot.max(Some(snapshot));
                    }
                }
                Wiped => self.wipe(&process, until),
            }
        }
        // Only a folder that fits the disks leaves it to the witnesses, so most do.
        let has_lost_most = self.world.observer.lock().losses.iter().any(|it| it.at == now());
        if let Some(snapshot) = newest_ledger_snapshot.filter(|_| has_lost_most)
            && self.world.shape.store == StoreKind::Folder
            && self.random.random_bool(0.85)
        {
            self.roll_back_store(snapshot);
            // To that node, the anchor has been shortened.
            self.world.notebook.lock().harms_to_anchor += u64::from(has_current_ledger);
        }
    }

    fn some_fate(&mut self, choices: &[Fate]) -> Fate {
        *choices.choose(&mut self.random).expect("there is a fate")
    }

    /// Often one from before the last new key or member, since people take one then.
    pub(super) fn some_snapshot(&mut self) -> usize {
        let names = |snapshot: &Snapshot| {
            snapshot.folders.values().map(|copy| copy.files.len()).sum::<usize>()
        };
        let newest = self.snapshots.last().map(names);
        match self.snapshots.iter().rposition(|snapshot| Some(names(snapshot)) != newest) {
            Some(before) if self.random.random_bool(0.4) => before,
            _ => self.random.random_range(0..self.snapshots.len()),
        }
    }

    pub fn wipe(&mut self, process: &Process, until: Duration) {
        if self.may_forget(process, until) {
            self.world.observer.lock().wiped.insert(process.name.clone());
            self.replace_state(process, Tree::new(), until);
        }
    }

    /// Old keys and configuration are noticed after a while, and the right ones copied in.
    pub fn roll_back(
        &mut self,
        process: &Arc<Process>,
        snapshot: usize,
        is_whole: bool,
        until: Duration,
    ) {
        let Some(old) = self.snapshots[snapshot].folders.get(&process.name).cloned() else {
            return;
        };
        if !self.may_forget(process, until) {
            return;
        }
        tracing::warn!("{} goes back to snapshot {snapshot}, whole: {is_whole}", process.name);
        self.world.observer.lock().cosigners.remove(&process.name);
        let mended_at = (until + self.some_time(6000)).min(self.world.shape.storm + LONGEST);
        let paths = if is_whole { self.roll_back_files(process, snapshot) } else { Vec::new() };
        for path in paths {
            let world = self.world.clone();
            let process = process.clone();
            self.plan(mended_at, move |_| {
                world.tampered.mend(&path);
                process.kill(now());
            });
        }
        self.replace_state(process, old.state, until);
    }

    /// Puts back a ledger node's log, and leaves it all else.
    pub fn roll_back_log(&mut self, process: &Process, snapshot: usize) {
        let is_log = |path: &str| path.starts_with("raft/");
        let mut state = self.copy(process).state;
        state.retain(|path, _| !is_log(path));
        let old = self.snapshots[snapshot].folders[&process.name].state.clone();
        state.extend(old.into_iter().filter(|(path, _)| is_log(path)));
        self.replace_state(process, state, now());
    }

    /// Puts back its keys and configuration. Gives the files that are then to be mended.
    pub fn roll_back_files(&self, process: &Process, snapshot: usize) -> Vec<PathBuf> {
        let files = self.copy(process).files;
        let put_back = |(name, contents)| {
            let path = process.folder().join(name);
            self.world.tampered.tamper(&path, contents);
            if name == "node.toml" {
                self.world
                    .observer
                    .lock()
                    .misconfigured
                    .insert(process.name.clone(), Duration::MAX);
            }
            path
        };
        folders::changes(&files, &self.snapshots[snapshot].folders[&process.name].files)
            .map(put_back)
            .collect()
    }

    fn replace_state(&mut self, process: &Process, state: Tree, until: Duration) {
        self.world.observer.lock().note_disk_change(&process.name);
        process.kill(until);
        if process.name == EXCHANGE {
            return self
                .world
                .tampered
                .replace(&seen_path(process), state.get("seen").map(Vec::as_slice));
        }
        self.world.observer.lock().note_replaced(&process.name);
        if process.role == Role::Ledger {
            self.world.read_ledger_disks();
            self.was_followed &= state.is_empty() || state.contains_key("relayed");
            self.was_audited &= state.is_empty() || state.contains_key("audited");
            self.note_loss(until);
        }
        process.disk(|disk| *disk = disk.restore(DiskImage(state)));
    }

    /// Counts a ledger node as forgetful until it is ready after `until`. Most runs refuse to make
    /// these a majority.
    pub fn may_forget(&mut self, node: &Process, until: Duration) -> bool {
        let most =
            if self.world.shape.may_lose_most { usize::MAX } else { self.world.shape.ledgers / 2 };
        let observer = &mut self.world.observer.lock();
        match node.role {
            Role::Ledger => observer.may_forget(&node.name, until, most),
            Role::Worker => {
                observer.may_lose_slices(&node.name, until, self.world.shape.ledgers / 2)
            }
            _ => true,
        }
    }

    /// Tells the record if most ledger nodes are now forgetful.
    pub(super) fn note_loss(&mut self, restarted_at: Duration) {
        let observer = &mut self.world.observer.lock();
        if observer.forgetful.len() > self.world.shape.ledgers / 2 {
            let Self { was_followed, was_audited, .. } = *self;
            let loss = Loss { at: now(), restarted_at, was_followed, was_audited };
            observer.losses.push(loss);
        }
    }

    /// Cuts a small file short. The exchange's `seen` may have a bit flipped instead.
    pub(super) fn damage_file(&mut self, process: &Process, until: Duration) {
        let FolderCopy { mut files, state } = self.copy(process);
        // A cut there changes settings, which the checks go by.
        files.remove("node.toml");
        if !process.is_node() && self.random.random_bool(0.7) {
            files = state;
        }
        // A lock file has nothing to lose.
        files.retain(|_, contents| !contents.is_empty());
        let Some((name, mut contents)) = Vec::from_iter(files).choose(&mut self.random).cloned()
        else {
            return;
        };
        let place = self.random.random_range(0..contents.len());
        match self.random.random_range(0..4) {
            0 if name == "seen" => contents[place] ^= 1 << self.random.random_range(0..8),
            0 | 1 => contents.truncate(place),
            2 => contents.truncate(contents.len().saturating_sub(1 + place % 8)),
            _ => contents.clear(),
        }
        tracing::warn!("{name} of {} is damaged, and has {} bytes", process.name, contents.len());
        let (path, world) = (process.folder().join(name), self.world.clone());
        world.tampered.tamper(&path, Some(&contents));
        world.observer.lock().disturb(&process.name, until);
        world.observer.lock().note_fault("damaged-file", &[], until);
        self.plan(until, move |_| world.tampered.mend(&path));
    }
}
