//! Who belongs to the cluster, and as what.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rootbook_protocol::SliceRange;
use serde::{Deserialize, Serialize};

/// The monitor, the backup, the support desk, the approver and the administrator are in the roster with the role
/// `exchange`, because auditors of 0.3.0 refuse a role that they do not know. These names are what limits them.
pub const MONITOR: &str = "monitor";
pub const BACKUP: &str = "backup";
pub const DESK: &str = "desk";
pub const APPROVER: &str = "approver";
pub const ADMIN: &str = "admin";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Ledger,
    /// Holds a key range of one ledger node's tree. It has neither the secret nor a signing key.
    Worker,
    /// Packs, snapshots and scrubs the store for the ledger nodes. It has no data.
    Keeper,
    Relay,
    Prover,
    OpenAuditor,
    BlindAuditor,
    /// Submits batches. The keys of the exchange's other jobs have this role too.
    Exchange,
}

impl Role {
    pub const AUDITORS: &[Role] = &[Role::OpenAuditor, Role::BlindAuditor];

    pub fn is_auditor(self) -> bool {
        Self::AUDITORS.contains(&self)
    }

    /// The role without an auditor's form, as node names begin.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Ledger => "ledger",
            Self::Worker => "worker",
            Self::Keeper => "keeper",
            Self::Relay => "relay",
            Self::Prover => "prover",
            Self::OpenAuditor | Self::BlindAuditor => "auditor",
            Self::Exchange => "exchange",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::OpenAuditor => "open-auditor",
            Self::BlindAuditor => "blind-auditor",
            other => other.kind(),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Also the DNS name in its server certificate.
    pub name: String,
    pub role: Role,
    /// The Ed25519 public key in its certificate.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// `host:port` of its mutual-TLS port. Auditors and the exchange have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// Where users reach a proof server, such as `http://127.0.0.1:7100`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_url: Option<String>,
    /// Set for a worker, and for a proof server or an auditor that holds only a key range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<Part>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    pub slices: SliceRange,
    /// The ledger node that it works for, or the auditor that it is a part of, by its name in the
    /// trust file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub of: Option<String>,
}

impl Member {
    pub fn is_admin(&self) -> bool {
        self.role == Role::Exchange && self.name == ADMIN
    }

    pub fn is_desk(&self) -> bool {
        self.role == Role::Exchange && self.name == DESK
    }

    /// Whether this is one of the exchange's keys that can save nothing.
    pub fn only_reads(&self) -> bool {
        self.role == Role::Exchange
            && [MONITOR, BACKUP, DESK, APPROVER].contains(&self.name.as_str())
    }

    /// `None` means all of them.
    pub fn slices(&self) -> Option<SliceRange> {
        self.part.as_ref().map(|part| part.slices)
    }

    /// The name that its cosignatures count under.
    pub fn auditor_name(&self) -> &str {
        self.part.as_ref().and_then(|part| part.of.as_deref()).unwrap_or(&self.name)
    }

    /// The ledger node that it works for, if it is a worker.
    pub fn head(&self) -> Option<&str> {
        self.part.as_ref().filter(|_| self.role == Role::Worker)?.of.as_deref()
    }
}

/// The members, each with a name and a key of its own.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Roster {
    #[serde(serialize_with = "list_members")]
    members: Vec<Member>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    second_keys: BTreeMap<String, SecondKey>,
    /// This member has known the cluster without a relay, and has reached none since.
    #[serde(skip)]
    pub(crate) awaits_first_relay: bool,
}

impl PartialEq for Roster {
    fn eq(&self, other: &Self) -> bool {
        (&self.members, &self.second_keys) == (&other.members, &other.second_keys)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    members: Vec<Member>,
    #[serde(default)]
    second_keys: BTreeMap<String, SecondKey>,
}

/// Followers of 0.3.0 refuse a role that they do not know, and never dial the exchange. So a worker
/// or a keeper is listed with the role `exchange`, and its `part` or its address tells it apart. It has
/// none of those rights.
fn list_members<S: serde::Serializer>(members: &[Member], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(members.iter().map(|member| match member.role {
        Role::Worker | Role::Keeper => Member { role: Role::Exchange, ..member.clone() },
        _ => member.clone(),
    }))
}

/// While a member changes its key it has two, since rosters reach machines at different times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SecondKey(#[serde(with = "hex")] [u8; 32]);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("the name {0:?} must be 1 to 63 of a-z, 0-9 and inner hyphens, starting with a letter")]
    BadName(String),
    #[error("two members are named {0}")]
    RepeatedName(String),
    #[error("{0} has the key of another member")]
    RepeatedKey(String),
    #[error("the worker {0} needs `part.of`, which names its ledger node")]
    NoHead(String),
}

impl Roster {
    pub fn new(members: Vec<Member>) -> Result<Self, RosterError> {
        let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for member @ Member { name, key, .. } in &members {
            if let Some(bad) =
                [name, member.auditor_name()].into_iter().find(|it| !is_dns_label(it))
            {
                return Err(RosterError::BadName(bad.into()));
            }
            if member.role == Role::Worker && member.head().is_none() {
                return Err(RosterError::NoHead(name.clone()));
            }
            if !names.insert(name) {
                return Err(RosterError::RepeatedName(name.clone()));
            }
            if !keys.insert(key) {
                return Err(RosterError::RepeatedKey(name.clone()));
            }
        }
        Ok(Self { members, second_keys: BTreeMap::new(), awaits_first_relay: false })
    }

    /// Lets the member `name` use `key` as well as its own.
    pub fn set_second_key(&mut self, name: &str, key: [u8; 32]) -> Result<(), RosterError> {
        if self.admit(&key).is_some_and(|holder| holder.name != name) {
            return Err(RosterError::RepeatedKey(name.into()));
        }
        self.second_keys.insert(name.into(), SecondKey(key));
        Ok(())
    }

    pub fn second_key(&self, name: &str) -> Option<[u8; 32]> {
        self.second_keys.get(name).map(|second| second.0)
    }

    /// A roster of `members`, in which those whose key is unchanged keep their second one.
    pub fn with_members(&self, members: Vec<Member>) -> Result<Self, RosterError> {
        let mut roster = Self::new(members)?;
        for (name, second) in &self.second_keys {
            if roster.named(name).is_some_and(|now| self.with_key(&now.key).is_some()) {
                roster.set_second_key(name, second.0)?;
            }
        }
        Ok(roster)
    }

    /// A member that loses one of two keys keeps the other. One that is left with none is gone.
    pub fn without_keys(&self, gone: &[[u8; 32]]) -> Self {
        let mut left = Self::default();
        for member in &self.members {
            let keys = [member.key].into_iter().chain(self.second_key(&member.name));
            let mut keys = keys.filter(|key| !gone.contains(key));
            left.members.extend(keys.next().map(|key| Member { key, ..member.clone() }));
            left.second_keys.extend(keys.next().map(|key| (member.name.clone(), SecondKey(key))));
        }
        left
    }

    /// The keys that this lacks, if that is all that it changes in `before`.
    pub fn keys_dropped_from(&self, before: &Self) -> Option<Vec<[u8; 32]>> {
        let listed =
            before.members.iter().flat_map(|it| [Some(it.key), before.second_key(&it.name)]);
        let gone = Vec::from_iter(listed.flatten().filter(|key| self.admit(key).is_none()));
        (before.without_keys(&gone) == *self).then_some(gone)
    }

    /// The member that may use `key`, with that as its `key`.
    pub fn admit(&self, key: &[u8; 32]) -> Option<Member> {
        let holder = self.members.iter().find(|member| self.may_use(member, key))?;
        Some(Member { key: *key, ..holder.clone() })
    }

    fn may_use(&self, member: &Member, key: &[u8; 32]) -> bool {
        member.key == *key || self.second_key(&member.name) == Some(*key)
    }

    pub fn members(&self) -> &[Member] {
        &self.members
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    /// The workers of the ledger node `head`. One that is not split has none.
    pub fn workers_of(&self, head: &str) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.head() == Some(head))
    }

    /// Those of [`Self::workers_of`] that cover the slices together, oldest set first. A node has
    /// two sets while it is being split anew, and takes up the newer when it starts.
    pub fn worker_sets(&self, head: &str) -> Vec<Vec<&Member>> {
        let workers = Vec::from_iter(self.workers_of(head));
        let goes_on = |one: &&Member, next: &&Member| {
            one.slices().zip(next.slices()).is_some_and(|(one, next)| one.last() < next.first())
        };
        workers.chunk_by(goes_on).map(<[_]>::to_vec).collect()
    }

    /// The worker of `head` that holds `slice`.
    pub fn worker_holding(&self, head: &str, slice: usize) -> Option<&Member> {
        let holds = |member: &&Member| member.slices().is_some_and(|range| range.contains(slice));
        self.members.iter().filter(|member| member.head() == Some(head)).find(holds)
    }

    pub fn named(&self, name: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.name == name)
    }

    /// Whether administration has a key of its own. In a cluster of an earlier release the submitting
    /// key has those rights, until `split-keys`.
    pub fn has_admin(&self) -> bool {
        self.members.iter().any(Member::is_admin)
    }

    pub fn with_key(&self, key: &[u8; 32]) -> Option<&Member> {
        self.members.iter().find(|member| member.key == *key)
    }

    /// Where auditors fetch and report: the relays, and the ledger nodes until there is one that
    /// runs.
    pub fn feed_servers(&self) -> impl Iterator<Item = &Member> {
        let has_relays = self.with_role(Role::Relay).next().is_some();
        let ledgers_serve = !has_relays || self.awaits_first_relay;
        let ledgers = self.with_role(Role::Ledger).filter(move |_| ledgers_serve);
        self.with_role(Role::Relay).chain(ledgers)
    }

    /// For a member that had reached no relay when it last ran.
    pub fn awaiting_first_relay(&self) -> Self {
        Self { awaits_first_relay: true, ..self.clone() }
    }

    /// Whether a connection that was admitted as `member` may go on.
    pub(crate) fn still_admits(&self, member: &Member) -> bool {
        let now = self.named(&member.name);
        now.is_some_and(|now| now.role == member.role && self.may_use(now, &member.key))
    }
}

impl TryFrom<Unchecked> for Roster {
    type Error = RosterError;

    fn try_from(mut unchecked: Unchecked) -> Result<Self, RosterError> {
        for member in &mut unchecked.members {
            if member.role == Role::Exchange && member.part.is_some() {
                member.role = Role::Worker;
            } else if member.role == Role::Exchange
                && member.address.is_some()
                && member.name.starts_with("keeper-")
            {
                member.role = Role::Keeper;
            }
        }
        let mut roster = Self::new(unchecked.members)?;
        for (name, second) in unchecked.second_keys {
            roster.set_second_key(&name, second.0)?;
        }
        Ok(roster)
    }
}

fn is_dns_label(name: &str) -> bool {
    name.len() <= 63
        && name.starts_with(|first: char| first.is_ascii_lowercase())
        && !name.ends_with('-')
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
}
