//! What the store has held and let go of, and what it was told to keep.
//!
//! It goes by the store's bytes and the simulation's own time, and asks the product nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rootbook_protocol::PublicKey;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::clock::now;
use crate::object_names::{BATCHES, POLICY, number_of};
use crate::observer::Observer;
use crate::store::Store;

#[derive(Default)]
pub struct Chronicle {
    /// The newest that the store has now.
    pub policy: Policy,
    /// Of the last one that the operator was granted, and those asked for since.
    shortest_keep: Option<Duration>,
    /// A store that is put back or filled again may have any earlier one.
    shortest_keep_ever: Option<Duration>,
    /// The last loss of the history that has been allowed for.
    lost_at: Option<Duration>,
    /// Those that were granted, and that nobody has asked to release since, with their ends.
    pub holds: BTreeMap<u64, Duration>,
    /// The batches that some edition has not kept.
    pub let_go: BTreeSet<u64>,
    /// A restore has been given a backup, and has yet to succeed.
    pub may_regain: bool,
    /// Those of `let_go` that such a restore took back, and that every edition since has kept.
    regained: BTreeSet<u64>,
    /// The auditors that the floor has passed, which may then skip to a batch that is kept.
    pub overtaken: BTreeSet<PublicKey>,
    /// The furthest that a node has called stored.
    pub told_stored: u64,
    /// The batches that have had a sound object.
    stored: BTreeSet<u64>,
    editions: BTreeMap<Bytes, Policy>,
}

#[derive(Deserialize)]
struct Edition {
    policy: Policy,
}

#[derive(Clone, Default, Deserialize)]
pub struct Policy {
    runs: Vec<Run>,
    /// Large blocks have every kept batch up to this one.
    pub merged: u64,
    pub holds: BTreeMap<u64, IgnoredAny>,
}

#[derive(Clone, Deserialize)]
struct Run {
    base: u64,
    last: Option<u64>,
}

impl Policy {
    pub fn floor(&self) -> u64 {
        self.runs.first().map_or(0, |run| run.base)
    }

    pub fn keeps(&self, batch: u64) -> bool {
        let has_it = |run: &Run| (run.base..=run.last.unwrap_or(u64::MAX)).contains(&batch);
        self.runs.iter().any(has_it) || self.holds.contains_key(&batch)
    }
}

/// Whether the store has been emptied or put back since `batch` was signed.
pub fn may_have_lost(store: &Store, observer: &Observer, batch: u64) -> bool {
    store.history_lost_at() >= Some(observer.signed_at(batch))
}

impl Chronicle {
    pub fn ask_for_keep(&mut self, keep: Duration) {
        for shortest in [&mut self.shortest_keep, &mut self.shortest_keep_ever] {
            *shortest = Some(shortest.map_or(keep, |it| it.min(keep)));
        }
    }

    pub fn grant_keep(&mut self, keep: Duration, asked_at: Duration) {
        if self.lost_at < Some(asked_at) {
            self.shortest_keep = Some(keep);
        }
    }

    pub fn grant_hold(&mut self, batch: u64, until: Duration, asked_at: Duration) {
        if self.lost_at < Some(asked_at) {
            let held_until = self.holds.entry(batch).or_default();
            *held_until = until.max(*held_until);
        }
    }

    /// Fails if the store has let go of a batch that it had to keep.
    pub fn catch_up(&mut self, store: &Store, observer: &Observer) -> Result<()> {
        let objects = store.sound_history();
        self.note_batches(&objects);
        if self.lost_at != store.history_lost_at() {
            self.lost_at = store.history_lost_at();
            self.shortest_keep = self.shortest_keep_ever;
            self.holds.clear();
        }
        for (_, bytes) in objects.into_iter().filter(|(name, _)| name.starts_with(POLICY)) {
            if let Some(judged) = self.editions.get(&bytes) {
                self.policy = judged.clone();
                continue;
            }
            let policy =
                Edition::deserialize(&mut serde_json::Deserializer::from_slice(&bytes))?.policy;
            self.editions.insert(bytes, policy.clone());
            let before = std::mem::replace(&mut self.policy, policy);
            self.note_regained();
            let floor = self.policy.floor();
            let behind =
                observer.cosigned_by.iter().filter(|(_, signed)| signed.last() < Some(&floor));
            self.overtaken.extend(behind.map(|(key, _)| key));
            for batch in (0..=observer.head()).rev().filter(|&batch| !self.policy.keeps(batch)) {
                let was_kept = self.let_go.insert(batch) && batch >= before.floor();
                if was_kept && !may_have_lost(store, observer, batch) {
                    self.require_aged(batch, observer)?;
                }
            }
        }
        self.holds.retain(|_, until| now() < *until);
        let is_back = |batch| {
            self.regained.contains(&batch) || (store.has_lost_history() && self.policy.keeps(batch))
        };
        let dropped = self.holds.keys().find(|&&it| self.let_go.contains(&it) && !is_back(it));
        ensure!(dropped.is_none(), "the store has let go of pinned batch {dropped:?}");
        Ok(())
    }

    /// A batch that went while it was pinned is not made good by coming back.
    fn note_regained(&mut self) {
        if self.may_regain {
            self.regained.extend(self.let_go.iter().filter(|it| !self.holds.contains_key(it)));
        }
        self.regained.retain(|&batch| self.policy.keeps(batch));
    }

    fn require_aged(&self, batch: u64, observer: &Observer) -> Result<()> {
        ensure!(batch < self.policy.floor(), "the history has a gap at batch {batch}");
        let age = now() - observer.signed_at(batch);
        let keep = self.shortest_keep.unwrap_or(Duration::MAX);
        ensure!(age >= keep, "batch {batch} went after {age:?}, though the keep is {keep:?}");
        Ok(())
    }

    pub fn highest_floor(&self) -> u64 {
        self.editions.values().map(Policy::floor).max().unwrap_or(0)
    }

    fn note_batches(&mut self, objects: &BTreeMap<String, Bytes>) {
        let names = objects.keys().filter(|name| name.starts_with(BATCHES));
        self.stored.extend(names.filter_map(|name| number_of(name)));
    }

    /// Fails unless the store has had every batch up to `told`.
    pub fn hear_stored(&mut self, store: &Store, told: u64) -> Result<()> {
        // A history that was filled again begins with a snapshot.
        let bases = self.editions.values().filter_map(|policy| Some(policy.runs.last()?.base));
        let first = bases.max().unwrap_or(0).max(self.told_stored) + 1;
        for batch in first..=told {
            if !self.stored.contains(&batch) {
                store.former_histories().iter().for_each(|objects| self.note_batches(objects));
            }
            ensure!(
                self.stored.contains(&batch),
                "batch {told} is called stored, but the store has never had batch {batch}"
            );
        }
        self.told_stored = self.told_stored.max(told);
        Ok(())
    }
}
