//! Whether the cluster can do without one node, as during an upgrade.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_client::status::{SILENT_AFTER, status, status_within};
use rootbook_feed::calls::{Backfilled, backfilled, deltas_of};
use rootbook_history::Catalog;
use rootbook_ledger::LACKS_SIGNING_KEY;
use rootbook_protocol::{BatchNumber, Slicing, Trust};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_rpc::{
    CallError, Member, NodeStatus, Role, Roster, Route, State, StatusCode, Transport,
};
use tokio::time::{Instant, sleep};

use crate::Cluster;
use crate::members::auditors::set_requirement;

const BATCH_PATIENCE: Duration = Duration::from_secs(10);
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
    /// too few others have a copy of the history that it keeps.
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
        let ask = async |it: &&Member| backfilled(&transport.peer(&it.name)).await;
        let feed_servers = if is_feed_server { &ready[..] } else { &[] };
        let (mut no_copies, mut broken_links) = (Vec::new(), Vec::new());
        for (one, answer) in feed_servers.iter().zip(join_all(feed_servers.iter().map(ask)).await) {
            let unheard = answer.iter().flatten().flat_map(|it| &it.unheard);
            broken_links.extend(unheard.map(|other| [one.name.clone(), other.clone()]));
            let why = match answer {
                Ok(None) if node.role == Role::Relay => why_too_late(&transport, name, one).await,
                answer => why_no_copy(name, answer),
            };
            no_copies.extend(why.map(|why| format!("{} {why}", one.name)));
        }
        let require_copies = |needed: usize| {
            let why = no_copies.join("; ");
            ensure!(ready.len() - no_copies.len() >= needed, "history could be lost: {why}");
            Ok(())
        };
        let check = || match node.role {
            Role::Ledger => {
                // That many also let the node rejoin: both others of three, or three of five.
                let gone = usize::from(absence == Absence::ForGood);
                let majority = (roster.with_role(Role::Ledger).count() - gone) / 2 + 1;
                ensure!(ready.len() >= majority, "roots need {majority} other ledger nodes");
                let can_sign = ready.iter().any(|it| !lacks_key(&it.name));
                ensure!(can_sign, "roots need a ledger node that has the signing key");
                require_in_touch(&ready, &broken_links, majority)?;
                require_copies(majority)
            }
            Role::Relay => {
                ensure!(!ready.is_empty(), "auditors need another relay");
                require_copies(1)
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
            Ok(()) if node.role.is_auditor() => {
                self.require_history_copied(&transport, name, &ready).await
            }
            Ok(()) => {
                let now_ms = self.platform().clock().unix_ms();
                require_pins_copied(&transport, node, &states, now_ms).await
            }
            refused => refused,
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

/// Why a feed server that gave this answer may lack history that the feed server `leaving` has.
fn why_no_copy(leaving: &str, answer: Result<Option<Backfilled>, CallError>) -> Option<String> {
    match answer {
        Err(error) => Some(format!("does not say what it lacks: {error}")),
        Ok(Some(Backfilled { lack: Some(lack), .. })) => Some(lack),
        Ok(Some(Backfilled { unheard, .. }))
            if unheard.iter().any(|feed_server| feed_server == leaving) =>
        {
            Some(format!("cannot tell what {leaving} holds, since it does not answer"))
        }
        Ok(Some(Backfilled { outlasted_by, .. }))
            if outlasted_by.iter().any(|it| it == leaving) =>
        {
            Some(format!(
                "is set to keep less than {leaving}, or has less room, and {leaving} alone has some old batches"
            ))
        }
        // A ledger node of release 0.3.0 cannot say, and must count, or no upgrade could begin.
        Ok(Some(_) | None) => None,
    }
}

/// A relay of 0.3.0 copies no history and lists none. So it is asked for both ends of the stretch
/// that `leaving` keeps from before all the other feed servers.
async fn why_too_late(transport: &Transport, leaving: &str, relay: &Member) -> Option<String> {
    let held = match deltas_of(&transport.peer(leaving)).await {
        // If it is of 0.3.0 too, it must be let go, or no upgrade could begin.
        Ok(held) => held?,
        Err(error) => return Some(format!("cannot be compared with {leaving}: {error}")),
    };
    let roster = transport.roster();
    let others = roster.feed_servers().filter(|it| it.name != leaving);
    let lists = join_all(others.map(async |it| deltas_of(&transport.peer(&it.name)).await)).await;
    let newest_runs = lists.iter().flatten().flatten().filter_map(|runs| runs.last());
    let copied_from = newest_runs.map(|run| run.start).min().unwrap_or(BatchNumber::MAX);
    // Batch 0 is kept as a pin.
    let stretch = held.iter().map(|run| run.start.max(BatchNumber(1))..run.end.min(copied_from));
    let stretch = Vec::from_iter(stretch.filter(|run| !run.is_empty()));
    for batch in [stretch.first()?.start, stretch.last()?.end - 1] {
        let call = transport.peer(&relay.name).get(&Route::Batch.with(&[&batch]));
        if let Err(error) = call.timeout(BATCH_PATIENCE).send().await {
            return Some(format!(
                "must be upgraded to copy batch {batch} from {leaving}, and does not give it: {error}"
            ));
        }
    }
    None
}

/// A new disk is ready before it has copied the pins, which no replay may be able to make again.
async fn require_pins_copied(
    transport: &Transport,
    node: &Member,
    states: &[NodeStatus],
    now_ms: u64,
) -> Result<()> {
    if !matches!(node.role, Role::Ledger | Role::Prover) {
        return Ok(());
    }
    let (name, roster) = (&*node.name, transport.roster());
    let mut alike = Catalog::of_each(transport, node.role).await;
    let mut own = Vec::from_iter(alike.extract_if(.., |(peer, _)| peer.name() == name));
    ensure!(!own.is_empty(), "the node has left the roster");
    // Such a head cannot say which pins it has, but the workers that are left can.
    let mut dead = Vec::new();
    if lacks_a_worker(&roster, name, states) {
        let is_down =
            |it: &str| states.iter().any(|one| one.name == it && one.state == State::Down);
        dead.extend(roster.workers_of(name).filter(|it| is_down(&it.name)));
        let is_left =
            |it: &str| roster.named(it).and_then(Member::head) == Some(name) && !is_down(it);
        own = Catalog::of_each(transport, Role::Worker).await;
        own.retain(|(worker, _)| is_left(worker.name()));
    }
    // Ledger nodes keep only the bases that proof servers lack, so a copy on those counts.
    let provers = match node.role {
        Role::Ledger => Catalog::of_each(transport, Role::Prover).await,
        _ => Vec::new(),
    };
    let [alike, provers] =
        [alike, provers].map(|all| Vec::from_iter(all.into_iter().map(|(_, answer)| answer)));
    let others = Vec::from_iter(alike.iter().chain(&provers).flatten());
    let heard = own.iter().flat_map(|(_, answer)| answer).chain(others.iter().copied());
    // Nobody can ask a dead worker, so it is taken to have its part of every pin that is known of.
    let mut known = BTreeSet::from_iter(Catalog::ordered(heard.clone(), now_ms));
    known.extend(heard.flat_map(|catalog| &catalog.pins).map(|pin| pin.batch));
    own.into_iter().try_for_each(|(holder, own)| {
        require_copies_among((holder.name(), node.role), own, &alike, &provers)
    })?;
    for worker in dead {
        let mut slices = worker.slices().into_iter().flat_map(|range| range.slices());
        let uncopied =
            |slice| known.iter().find(|&&batch| !others.iter().any(|it| it.holds(batch, slice)));
        if let Some(batch) = slices.find_map(uncopied) {
            bail!(
                "history could be lost: only {}, which is down, may have all of pinned batch {batch}",
                worker.name
            );
        }
    }
    Ok(())
}

/// `alike` has the answers of the other nodes of that role.
fn require_copies_among(
    (name, role): (&str, Role),
    own: Result<Catalog, CallError>,
    alike: &[Result<Catalog, CallError>],
    provers: &[Result<Catalog, CallError>],
) -> Result<()> {
    // Ledger nodes of 0.3.0 keep no pins, and an upgrade must get past them.
    if own.as_ref().is_err_and(|error| error.status() == Some(StatusCode::NOT_FOUND)) {
        return Ok(());
    }
    let own = own.with_context(|| format!("{name} does not say which pins it has"))?;
    let others = Vec::from_iter(alike.iter().chain(provers).flatten());
    if let Some(batch) = own.only_copy(&others) {
        bail!("history could be lost: only {name} has all of pinned batch {batch}");
    }
    let (ledgers, provers) = others.split_at(alike.iter().flatten().count());
    if let Some(batch) = own.awaited_copy(ledgers, provers).filter(|_| role == Role::Ledger) {
        bail!(
            "history could be lost: the other ledger nodes have yet to copy pinned batch {batch}"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rootbook_rpc::Refusal;

    use super::*;

    #[test]
    fn a_ledger_node_that_keeps_no_pins_can_be_spared_but_is_no_copy() {
        let keeps_none = || Err(CallError::from(Refusal::no_route()));
        let holder = || Ok(Catalog { genesis: vec![0], ..Catalog::default() });
        let spare = |own, provers: &[_]| {
            let alike = [keeps_none(), keeps_none()];
            require_copies_among(("ledger-1", Role::Ledger), own, &alike, provers)
        };
        assert!(spare(holder(), &[]).unwrap_err().to_string().contains("only ledger-1 has"));
        spare(holder(), &[holder()]).unwrap();
        spare(keeps_none(), &[]).unwrap();
    }
}
