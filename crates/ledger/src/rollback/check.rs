//! Gathering, after a start, the answers that the [rule](super::rule) decides by.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use rootbook_io::Knowledge::{Has, HasNone, Unknown};
use rootbook_io::{Lane, reached};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_raft::Term;
use rootbook_rpc::{CallError, Peer, Refusal, Role, Route, State};
use rootbook_store::History;
use tokio::time::{Instant, sleep};

use super::contradiction::{Finding, Signature, examine, signature};
use super::marks::{mark, mark_witnesses, witness_ids};
use super::rejections::{self, tell_relays};
use super::routes::RollbackAnswer;
use super::rule::{
    ANCHOR, Answers, Awaited, CosignerQuorum, Reach, Rule, SILENT_WITNESS_WAIT, STORE, Why,
};
use super::shown::{examine_shown, remember};
use super::store::StoreWitness;
use super::survey::Survey;
use super::witnesses::{Boots, Shown};
use crate::anchor::keeper::confirm;
use crate::node::Node;
use crate::status::Status;

/// How often a node that has passed the check, and has all its marks, asks everybody again.
const WATCH_EVERY: Duration = Duration::from_secs(1);

/// Hears witnesses for as long as the node takes part.
pub async fn rollback_check(node: &Node, store: &History) -> Infallible {
    tokio::select! {
        biased;
        never = examine_shown(node) => never,
        never = inherit_marks(node) => never,
        never = check_the_start(node, StoreWitness::new(store)) => never,
        never = tell_relays(node) => never,
    }
}

/// An empty disk gets its peers' marks before it may copy a log. Otherwise disks that are emptied in
/// turn would hand on an old history, and forget who may hold a later one.
async fn inherit_marks(node: &Node) -> Infallible {
    loop {
        node.log.until_empty().await;
        let peers = ask_peers(node).await;
        if save_reach(node, peers.reach).await
            && save_witnesses(node, &peers.former_witnesses).await
        {
            node.log.allow_refill_from(peers.with_log);
        }
        node.witnesses.pause().await;
    }
}

/// Whether the disk now has the marks for `reach`.
async fn save_reach(node: &Node, reach: Reach) -> bool {
    if reach <= node.witnesses.reach() {
        return true;
    }
    let disk = node.host.disk.clone();
    let is_saved = node.host.workers.run(Lane::Disk, move || mark(&*disk, reach)).await.is_ok();
    if is_saved {
        let mut saved = node.witnesses.reach.lock();
        *saved = reach.max(*saved);
    }
    is_saved
}

/// Whether the disk now has a mark for each of these servers.
async fn save_witnesses(node: &Node, ids: &BTreeSet<String>) -> bool {
    let new = ids - &node.witnesses.former.lock();
    if new.is_empty() {
        return true;
    }
    let disk = node.host.disk.clone();
    let save = move || mark_witnesses(&*disk, &new).map(|()| new);
    let saved = node.host.workers.run(Lane::Disk, save).await;
    saved.map(|new| node.witnesses.former.lock().extend(new)).is_ok()
}

async fn check_the_start(node: &Node, store: StoreWitness<'_>) -> Infallible {
    let (answered, first_terms) = Default::default();
    let mut check = StartCheck { node, store, answered, quiet_since: Instant::now(), first_terms };
    let mut log = node.log.status();
    tokio::select! {
        biased;
        // By then the log's recovery is over, and followers that start with the ledger are listening.
        _ = log.wait_for(|log| log.leader.is_some()) => {}
        never = check.keep_listening() => match never {},
    }
    reached!("rollback check: begins");
    let doubted = tokio::select! {
        biased;
        doubted = until_most_peers_vouch(node) => {
            reached!("rollback check: its peers vouch for it");
            doubted
        }
        doubted = check.until_nobody_is_awaited() => {
            reached!("rollback check: witnesses vouch for it");
            if !node.anchor.is_outside() {
                // Before any batch, so that every copy which has one is known for a copy.
                node.anchor.note_servers().await;
            }
            doubted
        }
    };
    *node.witnesses.doubted.lock() = doubted;
    node.witnesses.vouched.cancel();
    node.log.set_dependable();
    join(keep_watch(node), check.store.until_it_agrees(node)).await.0
}

/// Every published batch is on one node of any majority, and the log's recovery has heard that node.
/// Fewer would not do: they may be the ones that were left behind. Gives the term that they doubt.
async fn until_most_peers_vouch(node: &Node) -> Option<Term> {
    let ask = async |peer: Peer| {
        let status = peer
            .get(Route::Status.path())
            .timeout(node.witnesses.call_patience())
            .json::<Status>()
            .await
            .ok()?;
        let vouches = status.witnessed && status.node.state != State::Halted;
        vouches.then(|| (peer.name().to_owned(), status.doubted_term))
    };
    loop {
        let members = node.log.members().borrow().clone();
        let peers = node.log.peers().into_iter().map(|name| node.transport.peer(&name));
        let (mut answers, mut vouching) =
            (FuturesUnordered::from_iter(peers.map(ask)), BTreeMap::new());
        while let Some(answer) = answers.next().await {
            vouching.extend(answer);
            if members.is_majority(|name| vouching.contains_key(name)) {
                return vouching.into_values().max().flatten();
            }
        }
        node.witnesses.pause().await;
    }
}

/// Examines the headers of those who were not heard at the start, or who only report theirs. Notes
/// on the disk how far the history has spread, for the next start.
async fn keep_watch(node: &Node) -> Infallible {
    loop {
        let (trust, roster) = (node.trust(), node.transport.roster());
        let quorum = CosignerQuorum::after(
            node.newest_seal().unwrap_or(BatchNumber::GENESIS),
            &trust,
            &roster,
        );
        let furthest = if quorum.is_some() { Reach::Audited } else { Reach::Followed };
        let (survey, peers) = join(survey(node), ask_peers(node)).await;
        for (name, seen) in survey.headers.iter().chain(&peers.ever_shown) {
            if !node.is_at(seen) {
                node.witnesses.unexamined.add(name, Shown { seen: *seen, was_told: false });
            }
        }
        let holds = |name: &str| match survey.followers.get(name) {
            Some(Has(seen)) => signature(node, seen) == Signature::Ours,
            _ => false,
        };
        // Otherwise a stop just after the first start would have the next one await the auditors.
        let is_level = |name: &str| holds(name) && !survey.unconfirmed.contains(name);
        let seen = match survey.followers.keys().any(|name| holds(name)) {
            false => Reach::Unfollowed,
            true if quorum.is_some_and(|quorum| quorum.is_met_by(is_level)) => Reach::Audited,
            true => Reach::Followed,
        };
        save_reach(node, seen.max(peers.reach)).await;
        let servers =
            roster.members().iter().filter(|it| matches!(it.role, Role::Relay | Role::Prover));
        let ids = |server| witness_ids(&roster, server);
        let mut witnesses = peers.former_witnesses;
        witnesses.extend(servers.clone().filter(|server| is_level(&server.name)).flat_map(ids));
        let servers = BTreeSet::from_iter(servers.flat_map(ids));
        save_witnesses(node, &witnesses).await;
        if node.witnesses.reach() >= furthest && node.witnesses.former.lock().is_superset(&servers)
        {
            sleep(WATCH_EVERY).await;
        } else {
            node.witnesses.pause().await;
        }
    }
}

struct StartCheck<'a> {
    node: &'a Node,
    store: StoreWitness<'a>,
    /// The relays and proof servers that have answered at all.
    answered: BTreeSet<String>,
    /// When the last of them first did. Auditors, the exchange and servers that an old roster lacks
    /// cannot be called, so they need some time from then to speak up. That holds at a first start
    /// too, since any disk may have gone back to genesis.
    quiet_since: Instant,
    /// From each ledger node's first answer. One that was vouched for already has stayed up.
    first_terms: BTreeMap<String, Option<Term>>,
}

impl StartCheck<'_> {
    async fn keep_listening(&mut self) -> Infallible {
        loop {
            self.ask_everybody().await;
            self.node.witnesses.pause().await;
        }
    }

    /// Gives the term to doubt.
    async fn until_nobody_is_awaited(&mut self) -> Option<Term> {
        let node = self.node;
        loop {
            let began = Instant::now();
            if let Ok((awaited, heard)) = self.round().await
                && let Ok(awaited) = ask_the_anchor(node, awaited).await
            {
                let has_listened = began >= self.quiet_since + node.witnesses.patience;
                if awaited.is_nobody() && has_listened {
                    *node.witnesses.passed_with.lock() = heard;
                    return self.first_terms.values().copied().max().flatten();
                }
                if !awaited.is_nobody() {
                    reached!("rollback check: waits for witnesses");
                }
                *node.witnesses.awaited.lock() = awaited;
            }
            node.witnesses.pause().await;
        }
    }

    /// Hears everybody who can be reached. Fails if the node cannot yet judge what they say.
    async fn round(&mut self) -> Result<(Awaited, Boots), Refusal> {
        let node = self.node;
        let (survey, peers) = self.ask_everybody().await;
        let mut answers = examine_answers(node, survey, &peers).await?;
        for (relay, why) in rejections::objections(node, &answers).await? {
            answers.objections.entry(relay).or_insert(why);
        }
        answers.objections.extend(self.store.objection(node).await?.map(|why| (STORE.into(), why)));
        if node.anchor.is_a_copied_folder().await.map_err(Refusal::unavailable)? {
            answers.objections.insert(ANCHOR.into(), Why::Copied);
        }
        let newest = node.newest_seal().ok_or_else(|| Refusal::unavailable("not voting"))?;
        let reach = node.witnesses.reach().max(peers.heeded_reach(Some(newest)));
        // Batches that were still on their way to this node's own archive at the stop may not have
        // reached anybody else either.
        let in_flight = newest.saturating_sub(node.settings.max_unsealed as u64)..=newest;
        let level = node.witnesses.archived.filter(|batch| in_flight.contains(batch));
        let roster = node.transport.roster();
        let marked = &peers.former_witnesses | &node.witnesses.former.lock();
        let members = roster.members().iter();
        let former = members.filter(|member| !witness_ids(&roster, member).is_disjoint(&marked));
        let former_witnesses = former.map(|member| member.name.clone()).collect();
        let rule = Rule {
            roster: &roster,
            trust: &node.trust(),
            reach,
            former_witnesses: &former_witnesses,
            newest,
            level: level.or(Some(newest)),
            dismissed: &node.witnesses.dismissed_despite(&answers.objections),
        };
        Ok((rule.awaited(&answers), peers.heard))
    }

    async fn ask_everybody(&mut self) -> (Survey, Peers) {
        let node = self.node;
        let (survey, peers) = join(self.ask_followers(), ask_peers(node)).await;
        for (name, term, doubted) in &peers.terms {
            let first = self.first_terms.entry(name.clone()).or_insert(*term);
            // That peer may speak for one that stayed up, and that this node never hears.
            *first = (*first).max(*doubted);
        }
        // The peer that remembers may be emptied while this node waits.
        save_reach(node, peers.heeded_reach(node.newest_seal())).await;
        save_witnesses(node, &peers.former_witnesses).await;
        (survey, peers)
    }

    /// Remembers what they hold, so that it still counts if they fall silent later.
    async fn ask_followers(&mut self) -> Survey {
        let (node, survey) = (self.node, survey(self.node).await);
        let roster = node.transport.roster();
        for (name, answer) in survey.followers.iter().filter(|(_, answer)| **answer != Unknown) {
            if let Has(seen) = answer {
                remember(node, name, *seen);
            }
            let is_server = roster.named(name).is_some_and(|member| !member.role.is_auditor());
            if is_server && self.answered.insert(name.clone()) {
                self.quiet_since = Instant::now();
            }
        }
        survey
    }
}

/// Who is still awaited once the anchor is heard. It has the last word, so that a witness whose header
/// contradicts the history is heard first: only that halt outlasts a restart with the anchor lost.
async fn ask_the_anchor(node: &Node, awaited: Awaited) -> Result<Awaited, Refusal> {
    let may_stand_in =
        node.anchor.is_outside() && node.witnesses.started.elapsed() >= SILENT_WITNESS_WAIT;
    // An outage of the store must stop no restart, so even a folder stands in for that.
    let is_silent_store = |(name, why): (&String, &Why)| name == STORE && *why == Why::Silent;
    if !may_stand_in && !awaited.0.iter().all(is_silent_store) {
        return Ok(awaited);
    }
    let last = confirm(node).await?;
    Ok(match node.anchor.knows_all(&last).await.map_err(Refusal::unavailable)? {
        true => awaited.despite_an_anchor(&node.transport.roster()),
        false => awaited,
    })
}

/// Holds every header against this node's history.
async fn examine_answers(node: &Node, survey: Survey, peers: &Peers) -> Result<Answers, Refusal> {
    let mut answers = Answers {
        followers: BTreeMap::new(),
        unconfirmed: survey.unconfirmed,
        shown: Unknown,
        silent_ledgers: peers.silent.clone(),
        objections: BTreeMap::new(),
    };
    let mut shown = node.witnesses.shown_within(Duration::MAX);
    shown.extend_from_slice(&peers.shown);
    // A report from before the start can contradict the history, but cannot vouch for it.
    let headers = shown.iter().map(|one| (one, true));
    let older = survey.headers.iter().chain(&peers.ever_shown).map(|one| (one, false));
    let (mut ours, roster) = (BTreeSet::new(), node.transport.roster());
    for ((name, seen), is_recent) in headers.chain(older) {
        let (batch, hash) = (seen.header.batch, seen.header.hash());
        match if ours.contains(&hash) { Finding::Ours } else { examine(node, *seen).await? } {
            Finding::Ours => {
                ours.insert(hash);
                if is_recent && !matches!(answers.shown, Has(furthest) if furthest > batch) {
                    answers.shown = Has(batch);
                }
            }
            // One that is shut out could otherwise hold up every start with a made-up header.
            Finding::Uncheckable if roster.named(name).is_none() => {}
            Finding::Uncheckable | Finding::Contradiction => {
                reached!("rollback check: a later header cannot be checked");
                remember(node, name, *seen);
                answers.objections.insert(name.clone(), Why::Uncheckable);
            }
            Finding::Irrelevant => {}
        }
    }
    let newest = node.newest_seal();
    for (name, _) in survey.numbers.into_iter().filter(|(_, batch)| Some(*batch) > newest) {
        answers.objections.insert(name, Why::Uncheckable);
    }
    for (name, answer) in survey.followers {
        let held = match answer {
            Has(seen) if ours.contains(&seen.header.hash()) => Has(seen.header.batch),
            HasNone => HasNone,
            Has(_) | Unknown => Unknown,
        };
        _ = answers.followers.insert(name, held);
    }
    // During a change of certificates, some relays may have yet to hear of this node's key.
    if roster
        .with_role(Role::Relay)
        .all(|relay| answers.followers.get(&relay.name).is_none_or(|held| *held == Unknown))
    {
        answers.objections.extend(survey.refusing.into_iter().map(|it| (it, Why::RefusesOurKey)));
    }
    Ok(answers)
}

async fn survey(node: &Node) -> Survey {
    let witnesses = &node.witnesses;
    Survey::take(&node.transport, witnesses.call_patience(), witnesses.started.elapsed()).await
}

/// What the other ledger nodes say, all together.
struct Peers {
    silent: BTreeSet<String>,
    /// Those that have answered, and whose disks are not empty.
    with_log: BTreeSet<String>,
    /// With this node itself.
    heard: Boots,
    /// Each one's term if it is vouched for, and the term that it doubts.
    terms: Vec<(String, Option<Term>, Option<Term>)>,
    reach: Reach,
    /// That of those which are not vouched for yet, and so know only what their disks said.
    remembered_reach: Reach,
    former_witnesses: BTreeSet<String>,
    shown: Vec<(String, SignedHeader)>,
    ever_shown: Vec<(String, SignedHeader)>,
}

impl Peers {
    /// At a first start, the node that goes on first is followed at once, and would hold up the
    /// rest. But a node with no batch must heed what an old disk remembers, or it would vouch for it.
    fn heeded_reach(&self, newest: Option<BatchNumber>) -> Reach {
        if newest > Some(BatchNumber::GENESIS) { self.reach } else { self.remembered_reach }
    }
}

async fn ask_peers(node: &Node) -> Peers {
    let (silent, with_log, terms, former_witnesses, shown, ever_shown) = Default::default();
    let (name, own_boot) = (node.transport.name(), node.log.boot());
    let heard = Boots::from([(name.to_owned(), own_boot)]);
    let (reach, remembered_reach) = (Reach::Unfollowed, Reach::Unfollowed);
    let mut peers = Peers {
        silent,
        with_log,
        heard,
        terms,
        reach,
        remembered_reach,
        former_witnesses,
        shown,
        ever_shown,
    };
    let others = node.transport.peers(Role::Ledger);
    let answers = join_all(others.iter().map(|peer| ask_peer(node, peer))).await;
    for (peer, answer) in others.iter().zip(answers) {
        match answer {
            Ok(RollbackAnswer {
                reach,
                former_witnesses,
                is_empty,
                shown,
                ever_shown,
                boot,
                passed_with,
                term,
                doubted_term,
                ..
            }) => {
                peers.terms.push((peer.name().to_owned(), term, doubted_term));
                // That peer heard them all while this process ran, and batches may have been saved
                // since. Waiting for them again would let one crash stop the ledger.
                if passed_with.get(name) == Some(&own_boot) {
                    for (other, boot) in passed_with {
                        peers.heard.entry(other).or_insert(boot);
                    }
                }
                peers.heard.extend(boot.map(|boot| (peer.name().to_owned(), boot)));
                peers.with_log.extend((!is_empty).then(|| peer.name().to_owned()));
                peers.reach = peers.reach.max(reach);
                if term.is_none() {
                    peers.remembered_reach = peers.remembered_reach.max(reach);
                }
                peers.former_witnesses.extend(former_witnesses);
                peers.shown.extend(shown);
                peers.ever_shown.extend(ever_shown);
            }
            Err(_) => _ = peers.silent.insert(peer.name().to_owned()),
        }
    }
    peers.silent.retain(|name| !peers.heard.contains_key(name));
    peers
}

async fn ask_peer(node: &Node, peer: &Peer) -> Result<RollbackAnswer, CallError> {
    let (uptime, patience) = (node.witnesses.started.elapsed(), node.witnesses.call_patience());
    peer.post_json(Route::RollbackAnswer.path(), &uptime).timeout(patience).json().await
}
