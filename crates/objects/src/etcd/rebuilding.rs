//! Telling an etcd that was made again, from one member or from a snapshot, from one that has lived on.
//!
//! Both keep the cluster's id, the latter if it is given the old token. But the first has lost its other
//! members. The second keeps its revision and begins a new log, whereas in a living cluster each revision
//! takes an entry of the log, so that the count of the *other entries* never falls.

use super::Etcd;
use super::messages::{MemberStatus, Operation};
use crate::error::{StoreError, StoreErrorKind};

const MEMBERS: &str = "members";
const OTHER_ENTRIES: &str = "other-entries";

/// The notes that would have etcd pass for what it is now.
pub struct Servers {
    notes: Vec<Operation>,
    /// Without it, [`Etcd::was_rebuilt`] always says yes.
    pub has_status: bool,
}

struct Noted {
    members: Option<String>,
    other_entries: Option<i64>,
    /// Of the cluster, when they were read.
    revision: i64,
}

impl Etcd {
    pub(super) async fn was_rebuilt(&self) -> Result<bool, StoreError> {
        let noted = self.noted().await?;
        if let Some(members) = &noted.members {
            let now = self.member_ids().await?;
            let remaining = members.split(' ').filter(|id| now.iter().any(|it| it == id));
            if 2 * remaining.count() <= members.split(' ').count() {
                return Ok(true);
            }
        }
        self.may_have_a_new_log(&noted).await
    }

    pub(super) async fn servers(&self) -> Result<Servers, StoreError> {
        let members = self.member_ids().await?.join(" ");
        let status = self.status_if_shown().await?;
        let has_status = status.is_some();
        let noted = self.noted().await?;
        let mut notes = Vec::new();
        if !members.is_empty() && noted.members.as_ref() != Some(&members) {
            notes.push(Operation::put(self.key(MEMBERS), members.into()));
        }
        // The revision was read after the log's length, so this is not too many.
        if let Some(at_least) = status.map(|it| it.entries - noted.revision)
            && (noted.other_entries < Some(at_least) || self.may_have_a_new_log(&noted).await?)
        {
            notes.push(Operation::put(self.key(OTHER_ENTRIES), at_least.to_string().into()));
        }
        Ok(Servers { notes, has_status })
    }

    pub(super) async fn note(&self, Servers { notes, .. }: Servers) -> Result<(), StoreError> {
        if notes.is_empty() { Ok(()) } else { self.apply(notes).await.map(drop) }
    }

    /// Without both counts, nothing shows that the log is the old one.
    async fn may_have_a_new_log(&self, noted: &Noted) -> Result<bool, StoreError> {
        let Some(at_least) = noted.other_entries else { return Ok(true) };
        let Some(status) = self.status_if_shown().await? else { return Ok(true) };
        // Revisions up to the one that was read had taken entries, even if this member has yet to get them.
        let has_fallen = status.entries - noted.revision.max(status.origin.revision) < at_least;
        if has_fallen && status.origin.revision < noted.revision {
            return Err(StoreError::unreachable("the member of etcd that has answered is behind"));
        }
        Ok(has_fallen)
    }

    /// Some versions show it only to `root`, and a service that only speaks etcd's protocol has no log.
    async fn status_if_shown(&self) -> Result<Option<MemberStatus>, StoreError> {
        match self.member_status().await {
            Err(error) if error.kind == StoreErrorKind::Denied => Ok(None),
            status => status.map(|it| (it.entries > 0).then_some(it)),
        }
    }

    async fn noted(&self) -> Result<Noted, StoreError> {
        let reads = [MEMBERS, OTHER_ENTRIES].map(|name| Operation::get(self.key(name)));
        let outcome = self.get(reads.into()).await?;
        let text = |at| outcome.found(at).first().map(|it| String::from_utf8_lossy(&it.value));
        Ok(Noted {
            members: text(0).map(String::from),
            other_entries: text(1).and_then(|it| it.parse().ok()),
            revision: outcome.origin.revision,
        })
    }
}
