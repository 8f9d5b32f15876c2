//! Who takes part in the log, and as what. It is the log itself that says, by its newest such entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A node moves down this list, one entry at a time. One that has never voted may skip to the end.
///
/// A recovery goes by the newest entry that it hears of, which may yet be lost, or be followed by one
/// more meanwhile. So a node is polled for one step before it can vote, and for one after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum MemberState {
    /// It gets the log, and votes once it has caught up.
    Learner,
    Voter,
    /// It votes until the others can do without it.
    Leaving,
    /// It votes no more, but may yet lead if that entry is lost.
    Retired,
    /// Only remembered, and for good, since a later leader's roster may be old enough to list it.
    Removed,
}

impl MemberState {
    /// What a name is stored behind. A list of voters is thus as release 0.3.0 wrote it.
    const MARKS: [(&str, Self); 5] = [
        ("+", Self::Learner),
        ("-", Self::Leaving),
        ("~", Self::Retired),
        ("!", Self::Removed),
        ("", Self::Voter),
    ];

    pub fn votes(self) -> bool {
        matches!(self, Self::Voter | Self::Leaving)
    }
}

/// By roster name. Cheap to clone. An empty disk has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<String>", into = "Vec<String>")]
pub struct Members(Arc<BTreeMap<String, MemberState>>);

impl Members {
    pub fn state_of(&self, name: &str) -> Option<MemberState> {
        self.0.get(name).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, MemberState)> {
        self.0.iter().map(|(name, state)| (name.as_str(), *state))
    }

    /// In the order of their names.
    pub fn voters(&self) -> impl Iterator<Item = &str> {
        self.iter().filter(|(_, state)| state.votes()).map(|(name, _)| name)
    }

    /// Those who may hold a vote or an acknowledgement that still counts.
    pub fn polled(&self) -> impl Iterator<Item = &str> {
        self.iter().filter(|(_, state)| *state != MemberState::Removed).map(|(name, _)| name)
    }

    /// Whether `holds` is true of more than half of the voters.
    pub fn is_majority(&self, holds: impl Fn(&str) -> bool) -> bool {
        2 * self.voters().filter(|name| holds(name)).count() > self.voters().count()
    }

    pub(crate) fn named(&self, id: u64) -> Option<&str> {
        self.iter().map(|(name, _)| name).find(|name| id_of(name) == id)
    }

    pub(crate) fn with(&self, name: &str, state: Option<MemberState>) -> Self {
        let others = self.iter().filter(|(other, _)| *other != name);
        others.chain(state.map(|state| (name, state))).collect()
    }
}

/// A node's Raft id: FNV-1a of its name, so that nobody need keep a table of them.
pub(crate) fn id_of(name: &str) -> u64 {
    let mix = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    name.bytes().fold(0xcbf2_9ce4_8422_2325, mix)
}

impl<'a> FromIterator<(&'a str, MemberState)> for Members {
    fn from_iter<I: IntoIterator<Item = (&'a str, MemberState)>>(states: I) -> Self {
        Self(Arc::new(states.into_iter().map(|(name, state)| (name.to_owned(), state)).collect()))
    }
}

impl From<Vec<String>> for Members {
    fn from(marked: Vec<String>) -> Self {
        let states = marked.iter().filter_map(|marked| {
            MemberState::MARKS
                .iter()
                .find_map(|(mark, state)| Some((marked.strip_prefix(mark)?, *state)))
        });
        states.collect()
    }
}

impl From<Members> for Vec<String> {
    fn from(members: Members) -> Self {
        let marked = |(name, own): (&str, MemberState)| {
            let mark = MemberState::MARKS.iter().find(|(_, state)| *state == own);
            [mark.expect("every state has a mark").0, name].concat()
        };
        members.iter().map(marked).collect()
    }
}
