//! Whether a ledger whose disks may be old can go on. A cold start and `restore` both decide here.
//!
//! Nothing in this file waits or asks. `docs/guarantees.md` says what the rule promises.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use rootbook_io::Knowledge::{self, Has, HasNone, Unknown};
use rootbook_protocol::{BatchNumber, Trust};
use rootbook_rpc::{Member, Role, Roster};
use serde::{Deserialize, Serialize};

/// With an anchor outside, silent witnesses are awaited only for this long.
pub const SILENT_WITNESS_WAIT: Duration = Duration::from_secs(3);

/// The store's name among the witnesses.
pub const STORE: &str = "store";
/// Likewise, for an anchor in a folder.
pub const ANCHOR: &str = "anchor";

/// How far the ledger's history is known to have spread. An old disk may know too little.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    Unfollowed,
    /// Some follower has held a header.
    Followed,
    /// Enough auditors have to give a user a receipt.
    Audited,
}

/// What has been heard since the start.
#[derive(Clone, Debug)]
pub struct Answers {
    /// Each relay, proof server and auditor, and the newest batch of our history that it holds now.
    /// A name that is missing is unknown.
    pub followers: BTreeMap<String, Knowledge<BatchNumber>>,
    /// The followers whose disks began empty, and have not been level with the ledger since.
    pub unconfirmed: BTreeSet<String>,
    /// The newest batch of our history that the exchange or a follower has shown unasked.
    pub shown: Knowledge<BatchNumber>,
    /// The ledger nodes that have not said what they were shown.
    pub silent_ledgers: BTreeSet<String>,
    /// Those who have said something that no other answer outweighs.
    pub objections: BTreeMap<String, Why>,
}

pub struct Rule<'a> {
    pub roster: &'a Roster,
    pub trust: &'a Trust,
    pub reach: Reach,
    /// The relays and proof servers that once had a header, on a disk that was not new. One of these
    /// that now has a new disk has lost one. Any other may simply be on its first.
    pub former_witnesses: &'a BTreeSet<String>,
    /// Our newest batch.
    pub newest: BatchNumber,
    /// A witness at this batch kept up until the stop, and speaks for auditors that are
    /// silent. With `None`, nobody speaks for another.
    pub level: Option<BatchNumber>,
    /// The operator's word that these hold nothing later.
    pub dismissed: &'a BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    Silent,
    /// It may have passed on or cosigned anything before it lost its disk.
    Empty,
    /// Likewise, and what it has now may have come from a node that was behind.
    Refilled,
    /// It may have been refilled, and keeps no note of that.
    Untracked,
    Uncheckable,
    RefusesOurKey,
    /// It was told of a rejection that the log lacks.
    LostRejection,
    /// Every other witness may have been copied with it, at any time.
    Copied,
}

impl Why {
    pub fn is_objection(self) -> bool {
        !matches!(self, Self::Silent | Self::Empty | Self::Refilled | Self::Untracked)
    }
}

/// Who must answer, or be dismissed. With nobody, the ledger may go on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Awaited(pub BTreeMap<String, Why>);

impl Rule<'_> {
    pub fn awaited(&self, answers: &Answers) -> Awaited {
        let mut awaited = BTreeMap::new();
        awaited.extend(answers.silent_ledgers.iter().map(|name| (name.clone(), Why::Silent)));
        awaited.extend(self.possible_holders(answers));
        if self.reach > Reach::Unfollowed {
            awaited.extend(self.possible_cosigners(answers));
        }
        awaited.extend(answers.objections.clone());
        awaited.retain(|name, _| !self.dismissed.contains(name));
        Awaited(awaited)
    }

    /// Those who may hold a later header. Nobody speaks for a relay or proof server: a witness that
    /// is level may be from the same snapshot, and disks that know of no follower may be old.
    fn possible_holders(&self, answers: &Answers) -> Vec<(String, Why)> {
        let held = answers.followers.values().chain([&answers.shown]);
        let furthest =
            held.filter_map(|held| if let Has(batch) = held { Some(*batch) } else { None });
        let furthest = furthest.max();
        let is_followed = self.reach > Reach::Unfollowed;
        // Auditors are other firms' machines, and any one of them could otherwise hold up a start.
        let awaits_auditors = is_followed && self.level.is_none_or(|level| furthest < Some(level));
        let awaited = |member: &Member| {
            let was_a_witness = self.former_witnesses.contains(&member.name);
            let is_unconfirmed = answers.unconfirmed.contains(&member.name);
            let why = match (member.role, answers.of(&member.name)) {
                (Role::Relay | Role::Prover, Unknown) => Why::Silent,
                (Role::Relay | Role::Prover, HasNone) if was_a_witness => Why::Empty,
                (Role::Relay | Role::Prover, Has(_)) if was_a_witness && is_unconfirmed => {
                    Why::Refilled
                }
                (Role::Relay | Role::Prover, HasNone) if is_followed && furthest.is_none() => {
                    Why::Empty
                }
                (role, Unknown) if role.is_auditor() && awaits_auditors => Why::Silent,
                _ => return None,
            };
            Some((member.name.clone(), why))
        };
        self.roster.members().iter().filter_map(awaited).collect()
    }

    /// The unheard auditors, if they are enough to have cosigned a later batch for a user.
    fn possible_cosigners(&self, answers: &Answers) -> Vec<(String, Why)> {
        let unheard = |name: &str| match answers.of(name) {
            _ if self.dismissed.contains(name) => None,
            Unknown => Some((name.to_owned(), Why::Silent)),
            HasNone if self.reach == Reach::Audited => Some((name.to_owned(), Why::Empty)),
            Has(_) if self.reach == Reach::Audited && answers.unconfirmed.contains(name) => {
                Some((name.to_owned(), Why::Refilled))
            }
            HasNone | Has(_) => None,
        };
        let Some(quorum) = CosignerQuorum::after(self.newest, self.trust, self.roster) else {
            return Vec::new();
        };
        // One unheard part makes its auditor unheard, so the count holds for every slice.
        let auditors = quorum.auditors.iter();
        let unheard =
            auditors.map(|parts| Vec::from_iter(parts.iter().copied().filter_map(unheard)));
        let unheard: Vec<_> = unheard.filter(|parts| !parts.is_empty()).collect();
        if unheard.len() >= quorum.at_least { unheard.concat() } else { Vec::new() }
    }
}

impl Answers {
    fn of(&self, follower: &str) -> Knowledge<BatchNumber> {
        self.followers.get(follower).copied().unwrap_or(Unknown)
    }
}

/// The largest of the trust file's demands. No receipt holds without it.
pub struct CosignerQuorum<'a> {
    at_least: usize,
    /// Each auditor that counts, as the names of its nodes.
    auditors: Vec<Vec<&'a str>>,
}

impl<'a> CosignerQuorum<'a> {
    /// For the batches after `newest`. `None` if users ask for no cosigner.
    pub fn after(newest: BatchNumber, trust: &'a Trust, roster: &'a Roster) -> Option<Self> {
        // Among equals `max_by_key` takes the last, and the first is the broadest.
        let demand = trust.require.iter().rev().max_by_key(|demand| demand.at_least)?;
        let mut auditors = BTreeMap::<_, BTreeSet<&str>>::new();
        for auditor in trust.auditors.iter().filter(|auditor| demand.admits(auditor)) {
            if auditor.last_batch.is_none_or(|last| last > newest) {
                let is_its_node = |member: &&Member| {
                    member.role.is_auditor()
                        && (member.auditor_name() == auditor.name || member.key == auditor.key.0)
                };
                let nodes = roster.members().iter().filter(is_its_node);
                auditors.entry(&*auditor.name).or_default().extend(nodes.map(|node| &*node.name));
            }
        }
        // One that has left the roster but not the trust file can only be dismissed.
        let nodes = |(name, nodes): (&'a str, BTreeSet<&'a str>)| match nodes.is_empty() {
            true => vec![name],
            false => Vec::from_iter(nodes),
        };
        let auditors = auditors.into_iter().map(nodes).collect();
        (demand.at_least > 0).then_some(Self { at_least: demand.at_least, auditors })
    }

    pub fn is_met_by(&self, holds: impl Fn(&str) -> bool) -> bool {
        let holders = self.auditors.iter().filter(|parts| parts.iter().all(|name| holds(name)));
        holders.count() >= self.at_least
    }
}

impl Awaited {
    pub fn is_nobody(&self) -> bool {
        self.0.is_empty()
    }

    /// An anchor outside speaks for the silent and the empty, and outweighs an auditor's bare word. The
    /// exchange's own servers and store may still object, in case the anchor has gone back too.
    pub fn despite_an_anchor(mut self, roster: &Roster) -> Self {
        let is_server = |name: &str| {
            name == STORE || roster.named(name).is_some_and(|it| !it.role.is_auditor())
        };
        self.0.retain(|name, why| why.is_objection() && is_server(name));
        self
    }
}

/// The names are joined as `dismiss` and `--absent` take them.
impl fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut by_reason = BTreeMap::<_, Vec<&str>>::new();
        self.0.iter().for_each(|(name, why)| by_reason.entry(why).or_default().push(name));
        let sentences = by_reason.into_iter().map(|(why, names)| {
            let what = match why {
                Why::Silent => "no answer from",
                Why::Empty => "an empty disk on",
                Why::Refilled => "a new disk, which has yet to be level with the ledger, on",
                Why::Untracked => "a program that cannot say whether its disk is new on",
                Why::Uncheckable => "a later header that cannot be checked from",
                Why::RefusesOurKey => "a roster without our key, as after a restore elsewhere, on",
                Why::LostRejection => {
                    "these old disks need `restore`, as they lack a rejection known to"
                }
                Why::Copied => {
                    "files that are copies, and will sign a batch twice if the original has gone on since, in"
                }
            };
            format!("{what} {}", names.join(","))
        });
        formatter.write_str(&Vec::from_iter(sentences).join("; "))
    }
}

#[cfg(test)]
mod tests;
