//! Whether the cluster can do without one node, as during an upgrade.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_client::status::{SILENT_AFTER, status, status_within};
use rootbook_feed::Standby;
use rootbook_ledger::LACKS_SIGNING_KEY;
use rootbook_protocol::{Slicing, Trust};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_rpc::{CallError, Member, NodeStatus, Role, Roster, State, StatusCode, Transport};
use tokio::time::{Instant, sleep};

use crate::Cluster;
use crate::members::auditors::set_requirement;
use crate::members::unstored::require_unstored_copied;

const REPORT_PAUSE: Duration = Duration::from_millis(200);

/// Whether these auditors alone meet the trust file.
pub(crate) fn can_cosign(mut trust: Trust, running: &[&Member], slicing: Slicing) -> Result<bool> {
    trust.auditors.retain(|auditor| running.iter().any(|one| one.key == auditor.key.0));
    let roster = Roster::new(running.iter().copied().cloned().collect())?;
    Ok(set_requirement(&mut trust, None, &roster, slicing).is_ok())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    Brief,
    /// The others are then all there are.
    ForGood,
}

impl Cluster {
    /// `Ok(Err(reason))` if stopping `name` now would hold up roots, cosignatures or proofs, or if
    /// it may have the only copy of something that is not stored.
    pub async fn can_stop(&self, name: &str) -> Result<Result<()>> {
        self.can_spare(name, Absence::Brief).await
    }

    pub(crate) async fn can_spare(&self, name: &str, absence: Absence) -> Result<Result<()>> {
        // Whom the others need is by their roster, which may be later than this folder's.
        let (asked_at, caught_up) = (Instant::now(), self.catch_up().await);
        let (transport, trust, slicing) = (self.transport()?, self.trust()?, self.slicing()?);
        let roster = transport.roster();
        let node = roster.named(name).filter(|member| member.role != Role::Exchange);
        let node = node.with_context(|| format!("there is no node named {name}"))?;
        // A ledger node that lacks one worker gives no results, just as if it had stopped.
        let node = node.head().and_then(|head| roster.named(head)).unwrap_or(node);
        let name = node.name.as_str();
        // States are judged by the furthest node in reach, which may itself be cut off.
        let newest = newest(&transport, PATIENCE).await;
        let states = match node.role.is_auditor() {
            true => states_reported_since(&transport, name, asked_at).await,
            false => status(&transport).await.nodes,
        };

        let is_alike = |member: &&Member| member.role.kind() == node.role.kind();
        let state_of = |name: &str| states.iter().find(|one| one.name == name);
        let lacks_key = |name: &str| {
            state_of(name).is_some_and(|one| one.detail.as_deref() == Some(LACKS_SIGNING_KEY))
        };
        // A ledger node without the signing key still votes, so it can stand in for another such.
        let is_ready = |member: &&Member| {
            state_of(&member.name).is_some_and(|one| one.state == State::Ready)
                || absence == Absence::Brief && lacks_key(name) && lacks_key(&member.name)
        };
        let others = roster.members().iter().filter(is_alike).filter(|member| member.name != name);
        let (ready, unready): (Vec<_>, Vec<_>) = others.partition(is_ready);
        let is_feed_server = matches!(node.role, Role::Ledger | Role::Relay);
        let ask = async |it: &&Member| Standby::of(&transport.peer(&it.name)).await;
        let feed_servers = if is_feed_server { &ready[..] } else { &[] };
        let answers = join_all(feed_servers.iter().map(ask)).await;
        let standbys = Vec::from_iter(feed_servers.iter().map(|it| it.name.as_str()).zip(answers));
        let broken_links = Vec::from_iter(standbys.iter().flat_map(|(one, answer)| {
            answer.iter().flat_map(|it| &it.unheard).map(|other| [one.to_string(), other.clone()])
        }));
        let check = || match node.role {
            Role::Ledger => {
                // That many also let the node rejoin: both others of three, or three of five.
                let gone = usize::from(absence == Absence::ForGood);
                let majority = (roster.with_role(Role::Ledger).count() - gone) / 2 + 1;
                ensure!(ready.len() >= majority, "roots need {majority} other ledger nodes");
                let can_sign = ready.iter().any(|it| !lacks_key(&it.name));
                ensure!(can_sign, "roots need a ledger node that has the signing key");
                require_in_touch(&ready, &broken_links, majority)?;
                require_room(&standbys, majority)
            }
            Role::Relay => {
                ensure!(!ready.is_empty(), "auditors need another relay");
                require_room(&standbys, 1)
            }
            Role::Prover => match slicing.gap(ready.iter().map(|member| member.slices())) {
                Some(gap) => bail!("no other proof server is ready for slices {gap}"),
                None => Ok(()),
            },
            _ => {
                ensure!(
                    can_cosign(trust, &ready, slicing)?,
                    "the other auditors that are ready do not meet the trust file, so new \
                     receipts would wait for this one"
                );
                Ok(())
            }
        };
        let unready: Vec<_> = unready.iter().map(|member| member.name.as_str()).collect();
        let result = match caught_up.and_then(|()| check()).and_then(|()| Ok(newest.map(drop)?)) {
            Ok(()) if is_feed_server => require_unstored_copied(&transport, node, &ready).await,
            verdict => verdict,
        };
        Ok(result.map_err(|reason| match unready.is_empty() {
            true => reason,
            false => anyhow::anyhow!("{reason}; not ready: {}", unready.join(", ")),
        }))
    }
}

/// Whether `head` is held up by a worker that is down.
pub(crate) fn lacks_a_worker(roster: &Roster, head: &str, states: &[NodeStatus]) -> bool {
    let is_in = |name: &str, state| states.iter().any(|it| it.name == name && it.state == state);
    let is_broken = |set: &Vec<&Member>| set.iter().any(|it| is_in(&it.name, State::Down));
    // One that is ready still holds its tree itself, or works with an older set.
    !is_in(head, State::Ready) && roster.worker_sets(head).iter().any(is_broken)
}

/// An auditor says nothing when it stops, so only a report made since `asked_at` shows that it runs.
async fn states_reported_since(
    transport: &Transport,
    leaving: &str,
    asked_at: Instant,
) -> Vec<NodeStatus> {
    let ready = |states: &[NodeStatus]| {
        let stays = |it: &&NodeStatus| it.role.is_auditor() && it.name != leaving;
        states.iter().filter(stays).filter(|it| it.state == State::Ready).count()
    };
    let (expected, began) = (ready(&status(transport).await.nodes), Instant::now());
    loop {
        let states = status_within(transport, asked_at.elapsed().min(SILENT_AFTER)).await.nodes;
        if ready(&states) >= expected || began.elapsed() >= SILENT_AFTER {
            return states;
        }
        sleep(REPORT_PAUSE).await;
    }
}

/// A ledger node is ready while it hears the leader, which may be the one that is about to stop.
fn require_in_touch(
    ready: &[&Member],
    broken_links: &[[String; 2]],
    majority: usize,
) -> Result<()> {
    let is_cut = |one: &Member, other: &Member| {
        broken_links.iter().any(|ends| ends.contains(&one.name) && ends.contains(&other.name))
    };
    let could_lead = |one: &&Member| {
        ready.iter().filter(|other| **other == *one || !is_cut(one, other)).count() >= majority
    };
    ensure!(
        ready.iter().any(could_lead),
        "roots need {majority} other ledger nodes that reach each other, and {}",
        Vec::from_iter(
            broken_links.iter().map(|[one, other]| format!("{one} does not hear {other}"))
        )
        .join(", ")
    );
    Ok(())
}

fn require_room(standbys: &[(&str, Result<Standby, CallError>)], needed: usize) -> Result<()> {
    let hindrances = Vec::from_iter(standbys.iter().filter_map(|(name, answer)| match answer {
        Ok(standby) => (!standby.has_room).then(|| format!("the disk of {name} is nearly full")),
        // An earlier release cannot say, and must count, or no upgrade could begin.
        Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => None,
        Err(error) => Some(format!("{name} does not say if it has room: {error}")),
    }));
    ensure!(
        standbys.len() - hindrances.len() >= needed,
        "too few others have room for new batches: {}",
        hindrances.join("; ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use rootbook_rpc::Refusal;

    use super::*;

    #[test]
    fn a_relay_that_is_full_or_cannot_tell_is_no_spare() {
        let verdict = |answer| require_room(&[("relay-2", answer)], 1);
        let with_room =
            |has_room| verdict(Ok(Standby { has_room, unheard: Vec::new(), unstored: Vec::new() }));
        with_room(true).unwrap();
        assert!(with_room(false).unwrap_err().to_string().contains("relay-2 is nearly full"));
        verdict(Err(Refusal::unavailable("its disk fails").into())).unwrap_err();
        verdict(Err(Refusal::no_route().into())).unwrap();
    }
}
