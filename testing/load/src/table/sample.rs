//! One batch, as the parts of the table take it.

use std::collections::BTreeMap;

use rootbook_io::trace::{Micros, Note, Stage};
use rootbook_rpc::Role;
use rootbook_trace::Notes;

use crate::run::Moments;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Group {
    Ledger,
    Relay,
    Prover,
    Auditor,
}

pub const GROUPS: [Group; 4] = [Group::Ledger, Group::Relay, Group::Prover, Group::Auditor];

impl Group {
    pub fn title(self) -> &'static str {
        match self {
            Self::Ledger => "Ledger nodes",
            Self::Relay => "Relays",
            Self::Prover => "Proof servers",
            Self::Auditor => "Auditors",
        }
    }

    /// Where a machine's own work on a batch begins.
    pub fn first(self) -> Stage {
        if self == Self::Ledger { Stage::Logged } else { Stage::Announced }
    }

    pub fn last(self) -> Stage {
        match self {
            Self::Ledger => Stage::Published,
            Self::Relay => Stage::Taken,
            Self::Prover | Self::Auditor => Stage::Accepted,
        }
    }
}

pub struct Sample<'a> {
    pub moments: Moments,
    pub leader: Option<(&'a str, &'a Note)>,
    pub machines: BTreeMap<Group, BTreeMap<&'a str, &'a Note>>,
    /// When each auditor's cosignature first reached a feed server.
    pub returned: BTreeMap<&'a str, Micros>,
}

impl<'a> Sample<'a> {
    pub fn new(moments: Moments, notes: &'a Notes) -> Self {
        let mut auditors = BTreeMap::new();
        let mut returned = BTreeMap::new();
        for (name, note) in notes.servers.values().flat_map(|noted| &noted.note.auditors) {
            if note.at(Stage::Accepted).is_some() {
                auditors.entry(name.as_str()).or_insert(note);
            }
            if let Some(at) = note.at(Stage::Returned) {
                let first = returned.entry(name.as_str()).or_insert(at);
                *first = at.min(*first);
            }
        }
        let machines = BTreeMap::from([
            (Group::Ledger, notes.with_role(Role::Ledger).collect()),
            (Group::Relay, notes.with_role(Role::Relay).collect()),
            (Group::Prover, notes.with_role(Role::Prover).collect()),
            (Group::Auditor, auditors),
        ]);
        Self { moments, leader: notes.leader(), machines, returned }
    }

    /// When each machine of a group reached a stage, soonest first.
    pub fn times(&self, group: Group, stage: Stage) -> Vec<Micros> {
        let mut times =
            Vec::from_iter(self.machines[&group].values().filter_map(|it| it.at(stage)));
        times.sort_unstable();
        times
    }
}

/// What a row of the phases times.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Point {
    Machines(Group, Stage),
    Saved,
    Returned,
    Proved,
}

/// The one by which `percent` of the sorted `values` are reached.
pub fn reached_by<T: Copy>(values: &[T], percent: usize) -> Option<T> {
    values.get((values.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}
