//! Asking an etcd cluster, through whichever member answers soonest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use prost::Message;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::member::{Member, framed};
use super::messages::{
    Compacted, Compaction, MemberList, MemberStatus, Operation, Outcome, Reply, Transaction,
};
use super::preference::Preference;
use crate::bucket::Variables;
use crate::error::{StoreError, StoreErrorKind};
use crate::location::EtcdUrl;

/// Every anchor has this key.
pub(super) const LAST: &str = "last";
const PATIENCE: Duration = Duration::from_secs(8);
/// A member drops a write without a word if its leader has just been lost. So every request is safe
/// to repeat, and goes to the next member too once it has waited this long.
const REPEAT_AFTER: Duration = Duration::from_millis(150);
/// How long the other members get to say which cluster they are, once one has.
const ROLL_CALL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Etcd(Arc<Shared>);

struct Shared {
    url: EtcdUrl,
    members: Vec<Member>,
    preference: Preference,
    /// Only its members are heard, since the anchor's identity is not checked at each write.
    cluster: OnceLock<u64>,
}

/// What speaks for one of the clusters that have answered, the weightiest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Grounds {
    has_most_members: bool,
    has_the_anchor: bool,
    members: usize,
}

impl Etcd {
    pub(crate) fn open(url: &EtcdUrl, variables: &Variables) -> Result<Self, StoreError> {
        Ok(Self(Arc::new(Shared {
            members: Member::all(&url.members, variables)?,
            url: url.clone(),
            preference: Preference::default(),
            cluster: OnceLock::new(),
        })))
    }

    pub(super) fn key(&self, name: &str) -> String {
        format!("{}{name}", self.0.url.prefix)
    }

    /// At one moment, and linearizably. It asks every member, which shows the quickest for writes.
    pub(super) async fn get(&self, reads: Vec<Operation>) -> Result<Outcome, StoreError> {
        let transaction = Transaction { then: reads, ..Transaction::default() };
        self.run(&transaction, self.0.members.len()).await
    }

    /// Through the preferred member, unless that is slow. It may run more than once.
    pub(super) async fn transact(&self, transaction: &Transaction) -> Result<Outcome, StoreError> {
        self.run(transaction, 1).await
    }

    pub(super) async fn apply(&self, then: Vec<Operation>) -> Result<Outcome, StoreError> {
        self.transact(&Transaction { then, ..Transaction::default() }).await
    }

    pub(super) async fn compact(&self, revision: i64) -> Result<(), StoreError> {
        self.call::<Compacted>("KV/Compact", &Compaction { revision }, 1).await.map(drop)
    }

    /// Of any one member, which may lag.
    pub(super) async fn member_status(&self) -> Result<MemberStatus, StoreError> {
        self.call("Maintenance/Status", &(), 1).await
    }

    /// In order, and written as `etcdctl` does.
    pub(super) async fn member_ids(&self) -> Result<Vec<String>, StoreError> {
        let MemberList { members, .. } = self.call("Cluster/MemberList", &(), 1).await?;
        let mut ids = Vec::from_iter(members.iter().map(|member| format!("{:x}", member.id)));
        ids.sort();
        Ok(ids)
    }

    async fn run(&self, transaction: &Transaction, at_once: usize) -> Result<Outcome, StoreError> {
        self.whole(transaction, self.call("KV/Txn", transaction, at_once).await?)
    }

    fn whole(&self, transaction: &Transaction, outcome: Outcome) -> Result<Outcome, StoreError> {
        let ran = if outcome.conditions_held { &transaction.then } else { &transaction.otherwise };
        if outcome.answers.len() != ran.len() || ran.is_empty() {
            let url = &self.0.url;
            return Err(StoreError::unreachable(format!("{url} has answered only in part")));
        }
        Ok(outcome)
    }

    /// A member that has lost its disk may come back as a cluster of its own, and answer first. So one
    /// that has neither most of the members nor the anchor is heard only until another answers.
    async fn cluster(&self) -> Result<u64, StoreError> {
        let Shared { url, members, cluster, .. } = &*self.0;
        if let Some(known) = cluster.get() {
            return Ok(*known);
        }
        let look =
            &Transaction { then: vec![Operation::get(self.key(LAST))], ..Default::default() };
        let ask = |member| async move {
            self.whole(look, self.ask(member..member + 1, None, "KV/Txn", look, 1).await?)
        };
        let mut asked: FuturesUnordered<_> = (0..members.len()).map(ask).collect();
        let mut heard = BTreeMap::<u64, Grounds>::new();
        let mut failure = StoreError::unreachable(format!("{url} is silent"));
        let mut end = Instant::now() + PATIENCE;
        while let Ok(Some(answer)) = timeout_at(end, asked.next()).await {
            match answer {
                Ok(outcome) => {
                    let grounds = heard.entry(outcome.origin.cluster).or_default();
                    grounds.members += 1;
                    grounds.has_the_anchor |= !outcome.found(0).is_empty();
                    grounds.has_most_members = 2 * grounds.members > members.len();
                    if grounds.has_most_members {
                        break;
                    }
                }
                Err(error) => failure = weightier(failure, error),
            }
            if !heard.is_empty() || failure.kind != StoreErrorKind::Unreachable {
                end = end.min(Instant::now() + ROLL_CALL);
            }
        }
        match heard.into_iter().max_by_key(|(_, grounds)| *grounds) {
            Some((id, it)) if it.has_most_members || it.has_the_anchor => {
                Ok(*cluster.get_or_init(|| id))
            }
            Some((id, _)) if failure.kind == StoreErrorKind::Unreachable => Ok(id),
            _ => Err(failure),
        }
    }

    async fn call<T: Reply>(
        &self,
        method: &str,
        request: &impl Message,
        at_once: usize,
    ) -> Result<T, StoreError> {
        let cluster = self.cluster().await?;
        self.ask(0..self.0.members.len(), Some(cluster), method, request, at_once).await
    }

    async fn ask<T: Reply>(
        &self,
        among: Range<usize>,
        cluster: Option<u64>,
        method: &str,
        request: &impl Message,
        at_once: usize,
    ) -> Result<T, StoreError> {
        let Shared { url, members, preference, .. } = &*self.0;
        let request = &framed(request);
        let preferred = preference.member();
        let mut turns = among.clone().cycle().skip(preferred).map(|member| async move {
            (member, members[member].call::<T>(method, request).await)
        });
        let mut asked: FuturesUnordered<_> = turns.by_ref().take(at_once).collect();
        let start = Instant::now();
        let mut repeat_at = start + REPEAT_AFTER;
        let mut refusals = 0;
        let mut failure = StoreError::unreachable(format!("{url} is silent"));
        while !asked.is_empty() && start.elapsed() < PATIENCE {
            tokio::select! {
                biased;
                Some((member, answer)) = asked.next() => {
                    let error = match answer {
                        Ok(answer) if cluster.is_none_or(|it| it == answer.origin().cluster) => {
                            if at_once > 1 {
                                preference.note_winner(member);
                            } else if member != preferred && cluster.is_some() {
                                preference.note_stand_in(member);
                            }
                            return Ok(answer);
                        }
                        Ok(_) => StoreError::misconfigured(format!(
                            "two etcd clusters have answered at {url}, and {} is not of the anchor's",
                            url.members[member]
                        )),
                        Err(error) if error.kind != StoreErrorKind::Unreachable => return Err(error),
                        Err(error) => error,
                    };
                    failure = weightier(failure, error);
                    refusals += 1;
                    // The second round gets past connections that had closed.
                    asked.extend(turns.next().filter(|_| refusals < 2 * among.len()));
                }
                () = sleep_until(repeat_at) => {
                    repeat_at += REPEAT_AFTER.max(start.elapsed() / 4);
                    asked.extend(turns.next());
                }
            }
        }
        Err(failure)
    }
}

/// One member's silence must not hide what another has said.
fn weightier(earlier: StoreError, later: StoreError) -> StoreError {
    if earlier.kind == StoreErrorKind::Unreachable { later } else { earlier }
}
