//! Whether the cluster can do without one node or one site, as during an upgrade.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_admin::services::{Absence, Demands, with_heads_for_workers};
use rootbook_admin::sites::file::Site;
use rootbook_client::status::{SILENT_AFTER, auditors_heard_by, status, status_within};
use rootbook_feed::Standby;
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_rpc::{CallError, Lack, Member, NodeStatus, Role, Roster, State, Transport};
use tokio::time::{Instant, sleep};

use crate::Control;
use crate::members::unstored::require_unstored_copied;

const REPORT_PAUSE: Duration = Duration::from_millis(200);

impl Control {
    /// `Ok(Err(reason))` if stopping `name` now would hold up roots, cosignatures or proofs, or if
    /// it may have the only copy of something that is not stored.
    pub async fn can_stop(&self, name: &str) -> Result<Result<()>> {
        self.can_spare(name, Absence::Brief).await
    }

    /// [`Self::can_stop`], for all the nodes of a site at once.
    pub async fn can_stop_site(&self, site: &Site) -> Result<Result<()>> {
        let caught_up = self.catch_up().await;
        let transport = self.transport()?;
        let roster = transport.roster();
        let sites = self.sites()?;
        ensure!(sites.in_use(&roster).contains(site), "no node is in a site named {site}");
        if let Err(unknown) = sites.require_all_placed(&roster) {
            return Ok(Err(unknown));
        }
        self.can_spare_all(&transport, caught_up, &sites.at_stake(site, &roster), Absence::Brief)
            .await
    }

    pub(crate) async fn can_spare(&self, name: &str, absence: Absence) -> Result<Result<()>> {
        let caught_up = self.catch_up().await;
        let transport = self.transport()?;
        let roster = transport.roster();
        let node = roster.named(name).filter(|member| member.role != Role::Exchange);
        let node = node.with_context(|| format!("there is no node named {name}"))?;
        self.can_spare_all(&transport, caught_up, &[node], absence).await
    }

    /// Whom the others need is by their roster, so this folder must have `caught_up` with that.
    async fn can_spare_all(
        &self,
        transport: &Transport,
        caught_up: Result<()>,
        leaving: &[&Member],
        absence: Absence,
    ) -> Result<Result<()>> {
        let asked_at = Instant::now();
        let roster = transport.roster();
        let demands = Demands::of(self, &roster, absence)?;
        let leaving = with_heads_for_workers(&roster, leaving);
        // States are judged by the furthest node in reach, which may itself be cut off.
        let newest = newest(transport, PATIENCE).await;
        let states = match leaving.iter().any(|node| node.role.is_auditor()) {
            true => states_reported_since(transport, &leaving, asked_at).await,
            false => status(transport).await.nodes,
        };

        let state_of = |node: &Member| states.iter().find(|one| one.name == node.name);
        let lacks_key =
            |node: &&Member| state_of(node).is_some_and(|one| one.lacks == Some(Lack::SigningKey));
        // A ledger node without the signing key still votes, so it can stand in for another such.
        let none_can_sign = of_kind(&leaving, Role::Ledger).iter().all(lacks_key);
        let lacks_auditor =
            |node: &&Member| state_of(node).is_some_and(|one| one.lacks == Some(Lack::Auditor));
        // Likewise a proof server that may give no receipt.
        let none_is_current = of_kind(&leaving, Role::Prover).iter().all(lacks_auditor);
        let is_ready = |member: &&Member| {
            state_of(member).is_some_and(|one| one.state == State::Ready)
                && (none_is_current || !lacks_auditor(member))
                || absence == Absence::Brief && none_can_sign && lacks_key(member)
        };
        let stands_in =
            |it: &&Member| !leaving.contains(it) && !of_kind(&leaving, it.role).is_empty();
        let others = roster.members().iter().filter(stands_in);
        let (ready, unready): (Vec<_>, Vec<_>) = others.partition(is_ready);
        let check = async {
            caught_up?;
            for role in BTreeSet::from_iter(leaving.iter().map(|node| node.role)) {
                let ready = of_kind(&ready, role);
                demands.require_enough(role, &ready)?;
                if role == Role::Ledger {
                    let can_sign = !ready.iter().all(lacks_key);
                    ensure!(can_sign, "roots need a ledger node that has the signing key");
                    let standbys = standbys(transport, &ready).await;
                    require_in_touch(&ready, &broken_links(&standbys), demands.majority)?;
                    require_room(&standbys, demands.majority)?;
                    require_a_writer(&standbys)?;
                } else if role == Role::Relay {
                    require_room(&standbys(transport, &ready).await, 1)?;
                    let heard = auditors_heard_by(transport, &ready).await;
                    let staying = roster.members().iter().filter(|it| !leaving.contains(it));
                    require_auditors_in_reach(&demands, staying.collect(), &states, &heard)?;
                }
            }
            let newest = newest?;
            for node in leaving.iter().filter(|it| matches!(it.role, Role::Ledger | Role::Relay)) {
                require_unstored_copied(
                    transport,
                    node,
                    &of_kind(&ready, node.role),
                    (&demands, newest),
                )
                .await?;
            }
            Ok(())
        };
        let unready: Vec<_> = unready.iter().map(|member| member.name.as_str()).collect();
        Ok(check.await.map_err(|reason| match unready.is_empty() {
            true => reason,
            false => anyhow::anyhow!("{reason}; not ready: {}", unready.join(", ")),
        }))
    }
}

fn of_kind<'a>(nodes: &[&'a Member], role: Role) -> Vec<&'a Member> {
    nodes.iter().copied().filter(|node| node.role.kind() == role.kind()).collect()
}

async fn standbys<'a>(
    transport: &Transport,
    feed_servers: &[&'a Member],
) -> Vec<(&'a str, Result<Standby, CallError>)> {
    let names = Vec::from_iter(feed_servers.iter().map(|it| it.name.as_str()));
    let peers = Vec::from_iter(names.iter().map(|name| transport.peer(name)));
    let answers = join_all(peers.iter().map(Standby::of)).await;
    names.into_iter().zip(answers).collect()
}

fn broken_links(standbys: &[(&str, Result<Standby, CallError>)]) -> Vec<[String; 2]> {
    Vec::from_iter(standbys.iter().flat_map(|(one, answer)| {
        answer.iter().flat_map(|it| &it.unheard).map(|other| [one.to_string(), other.clone()])
    }))
}

/// Whether `head` is held up by a worker that is down or has no tree.
pub fn lacks_a_worker(roster: &Roster, head: &str, states: &[NodeStatus]) -> bool {
    let has_no_tree = |name: &str| states.iter().any(|it| it.name == name && it.batch.is_none());
    let is_broken = |set: &Vec<&Member>| set.iter().any(|it| has_no_tree(&it.name));
    let is_ready = states.iter().any(|it| it.name == head && it.state == State::Ready);
    // One that is ready still holds its tree itself, or works with an older set.
    !is_ready && roster.worker_sets(head).iter().any(is_broken)
}

/// An auditor says nothing when it stops, so only a report made since `asked_at` shows that it runs.
async fn states_reported_since(
    transport: &Transport,
    leaving: &[&Member],
    asked_at: Instant,
) -> Vec<NodeStatus> {
    let ready = |states: &[NodeStatus]| {
        let stays = |it: &&NodeStatus| {
            it.role.is_auditor() && leaving.iter().all(|node| node.name != it.name)
        };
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

/// A relay is ready while it follows the ledger, even behind a firewall that keeps the auditors out.
fn require_auditors_in_reach(
    demands: &Demands,
    mut staying: Vec<&Member>,
    states: &[NodeStatus],
    heard_by_the_others: &[NodeStatus],
) -> Result<()> {
    let runs = |node: &Member, states: &[NodeStatus]| {
        states.iter().any(|it| it.name == node.name && it.state != State::Down)
    };
    staying.retain(|node| node.role.is_auditor() && runs(node, states));
    let (heard, unheard): (Vec<_>, Vec<_>) =
        staying.into_iter().partition(|node| runs(node, heard_by_the_others));
    ensure!(
        unheard.is_empty() || demands.require_enough(Role::OpenAuditor, &heard).is_ok(),
        "new receipts would wait, since no other relay hears from {}",
        Vec::from_iter(unheard.iter().map(|node| node.name.as_str())).join(", ")
    );
    Ok(())
}

fn require_room(standbys: &[(&str, Result<Standby, CallError>)], needed: usize) -> Result<()> {
    let hindrances = Vec::from_iter(standbys.iter().filter_map(|(name, answer)| match answer {
        Ok(standby) => (!standby.has_room).then(|| format!("the disk of {name} is nearly full")),
        Err(error) => Some(format!("{name} does not say if it has room: {error}")),
    }));
    ensure!(
        standbys.len() - hindrances.len() >= needed,
        "too few others have room for new batches: {}",
        hindrances.join("; ")
    );
    Ok(())
}

/// One is enough, since any node writes a slot that the leader does not.
fn require_a_writer(standbys: &[(&str, Result<Standby, CallError>)]) -> Result<()> {
    let hindrances = Vec::from_iter(standbys.iter().filter_map(|(name, answer)| match answer {
        Ok(standby) => standby.anchor_trouble.as_ref().map(|why| format!("{name}: {why}")),
        Err(error) => Some(format!("{name}: {error}")),
    }));
    ensure!(
        hindrances.len() < standbys.len(),
        "no other ledger node can write to the anchor: {}",
        hindrances.join("; ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use rootbook_rpc::Refusal;

    use super::*;

    #[test]
    fn some_other_ledger_node_must_be_able_to_write_to_the_anchor() {
        let standby = |trouble: Option<&str>| {
            let (unheard, unstored) = Default::default();
            let anchor_trouble = trouble.map(String::from);
            ("ledger-2", Ok(Standby { has_room: true, unheard, anchor_trouble, unstored }))
        };
        require_a_writer(&[standby(Some("denied")), standby(None)]).unwrap();
        require_a_writer(&[standby(Some("denied")), standby(Some("denied"))]).unwrap_err();
    }

    #[test]
    fn a_relay_that_is_full_or_cannot_tell_is_no_spare() {
        let verdict = |answer| require_room(&[("relay-2", answer)], 1);
        let with_room = |has_room| {
            verdict(Ok(Standby {
                has_room,
                unheard: Vec::new(),
                anchor_trouble: None,
                unstored: Vec::new(),
            }))
        };
        with_room(true).unwrap();
        assert!(with_room(false).unwrap_err().to_string().contains("relay-2 is nearly full"));
        verdict(Err(Refusal::unavailable("its disk fails").into())).unwrap_err();
    }
}
