//! The rounds of questions to the ledger nodes that are under way.
//!
//! They overlap, so a request waits for one round trip and not also for the rest of the one before.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::newest::{
    LOOKERS_HEADER, Look, LookAllowance, Lookers, VOTERS_HEADER, ask_for_seal, seal_path,
};
use rootbook_rpc::{Peer, Role, Transport};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::Freshness;

/// The most rounds under way.
const AT_ONCE: usize = 8;
/// The connections to each node: one for each round, and one that is being kept warm.
const LINES: usize = AT_ONCE + 1;
/// A question outlives its round, so that a slow node keeps its connection.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(20);
/// A round that has a majority's seals waits this long for the leader's look, and then asks all for one.
const LEADER_IS_OVERDUE: Duration = Duration::from_millis(100);
/// A node's allowance stands against lower ones for this long. Each is asked more often.
const ALLOWANCE_STANDS: Duration = Duration::from_secs(3);
/// No round has this number.
const FOR_NO_ROUND: u64 = 0;

pub struct Rounds {
    transport: Transport,
    held: watch::Receiver<Option<BatchNumber>>,
    timeout: Duration,
    /// No round lasts longer, however slow the anchor.
    longest: Duration,
    /// The highest that a ledger node has lately given, and when.
    allowance: (LookAllowance, Instant),
    last_number: u64,
    /// The question, which names the ledger nodes that are counted, and the first round that put it.
    question: (String, u64),
    /// Who votes, as a ledger node last said. A majority of any list is safe to count, but only the
    /// right one is answered without a trip to the leader.
    voters: Vec<String>,
    /// All of them, from when a leader's look was overdue until one comes.
    lookers: Lookers,
    /// Oldest first.
    under_way: VecDeque<Round>,
    lines: BTreeMap<String, [Line; LINES]>,
    next_to_warm: usize,
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
}

/// One connection. It is ours alone, so that it lives on this task's thread.
struct Line {
    peer: Peer,
    /// The newest round that had begun when its unanswered question was asked.
    asked: Option<u64>,
}

pub struct Round {
    pub began: Instant,
    pub waiting: Vec<oneshot::Sender<Freshness>>,
    number: u64,
    /// What each ledger node has said, when asked after the round began.
    seals: Vec<Heard>,
    /// When a majority had answered.
    counted_at: Option<Instant>,
    /// When it had a look too, and no other could help.
    looked_at: Option<Instant>,
}

#[derive(Clone)]
struct Heard {
    node: String,
    seal: Option<BatchNumber>,
    /// The lowest of its answers that came with a look at the anchor.
    with_look: Option<BatchNumber>,
}

struct Answer {
    node: String,
    line: usize,
    round: u64,
    seal: Option<BatchNumber>,
    look: Look,
    allowance: Option<LookAllowance>,
    voters: Option<Vec<String>>,
}

impl Rounds {
    pub fn new(
        transport: Transport,
        held: watch::Receiver<Option<BatchNumber>>,
        timeout: Duration,
        longest: Duration,
    ) -> Self {
        let (question, voters, under_way, lines, answers) = Default::default();
        Self {
            transport,
            held,
            timeout,
            longest,
            allowance: (LookAllowance::default(), Instant::now()),
            last_number: 0,
            question,
            voters,
            lookers: Lookers::Leader,
            under_way,
            lines,
            next_to_warm: 0,
            answers,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }

    /// From when the oldest round shows that requests wait long for a slow anchor, unless it ends first.
    pub fn slow_from(&self) -> Option<Instant> {
        Some(self.under_way.front()?.began + self.slow_round()?)
    }

    /// `None` while the anchor is quick, when a long round has another cause.
    pub fn slow_round(&self) -> Option<Duration> {
        Some(self.timeout / 2).filter(|long| self.allowance.0.0 >= *long)
    }

    /// The time that it waits for a look is extra, as far as the allowance goes.
    fn deadline_of(&self, round: &Round) -> Instant {
        let (LookAllowance(allowance), _) = self.allowance;
        let waited = round.looked_at.map_or(allowance, |at| allowance.min(at - round.began));
        round.began + (self.timeout + waited).min(self.longest)
    }

    pub fn has_room(&self) -> bool {
        self.under_way.len() < AT_ONCE
    }

    /// The least time before the next round, if each lasts as long as `last` did. Slow rounds that began
    /// close together would take every place, and a request would wait out theirs and then its own.
    pub fn spacing(&self, last: Duration) -> Duration {
        if 2 * self.under_way.len() < AT_ONCE { Duration::ZERO } else { last / AT_ONCE as u32 }
    }

    pub fn begin(&mut self, waiting: Vec<oneshot::Sender<Freshness>>) {
        let seals = self.recount();
        self.last_number += 1;
        let (began, number) = (Instant::now(), self.last_number);
        self.under_way.push_back(Round {
            began,
            waiting,
            number,
            seals,
            counted_at: None,
            looked_at: None,
        });
    }

    /// Settles whom to count, and gives a place for each one's answer.
    fn recount(&mut self) -> Vec<Heard> {
        let roster = self.transport.roster();
        let mut nodes = Vec::from_iter(roster.with_role(Role::Ledger).map(|node| &node.name));
        if !self.voters.is_empty() && self.voters.iter().all(|voter| nodes.contains(&voter)) {
            nodes.retain(|node| self.voters.contains(node));
        }
        let path = seal_path(nodes.iter().map(|name| name.as_str()));
        let unheard = |node: &String| Heard { node: node.clone(), seal: None, with_look: None };
        let seals = Vec::from_iter(nodes.into_iter().map(unheard));
        if path != self.question.0 {
            // An answer holds only among the nodes that its question named.
            self.last_number += 1;
            self.question = (path, self.last_number);
            self.under_way
                .iter_mut()
                .for_each(|round| (round.seals, round.looked_at) = (seals.clone(), None));
        }
        seals
    }

    /// A round ends as soon as any majority's seals are close enough to the batch that is held. So a
    /// dead node costs nothing, nor does a deposed leader with seals that will never commit, and in a
    /// burst the round waits for the batches on their way. Safe to cancel.
    pub async fn next_ended(&mut self) -> (Round, Freshness) {
        loop {
            let held = *self.held.borrow_and_update();
            let fresh = |(place, round): (usize, &Round)| {
                Some((place, round.so_far().holding(held?))).filter(|(_, it)| it.is_fresh())
            };
            if let Some((place, freshness)) = self.under_way.iter().enumerate().find_map(fresh) {
                return (self.under_way.remove(place).expect("it was just found"), freshness);
            }
            self.ask_the_unheard();
            let deadline = self.under_way.front().map(|oldest| self.deadline_of(oldest));
            let overdue = self.under_way.iter().find_map(Round::look_is_due);
            let overdue = overdue.filter(|_| self.lookers == Lookers::Leader);
            tokio::select! {
                biased;
                Some(answer) = self.answers.next() => self.hear(answer),
                Ok(()) = self.held.changed(), if deadline.is_some() => {}
                Some(()) = OptionFuture::from(overdue.map(sleep_until)) => self.lookers = Lookers::All,
                Some(()) = OptionFuture::from(deadline.map(sleep_until)) => {
                    // Those that it took for the voters may all be gone, and others have taken over.
                    self.voters.clear();
                    let round = self.under_way.pop_front().expect("it had a deadline");
                    let freshness = round.so_far();
                    return (round, freshness);
                }
                else => std::future::pending().await,
            }
        }
    }

    /// An answer counts for each round that had begun when it was asked for.
    fn hear(&mut self, Answer { node, line, round, seal, look, allowance, voters }: Answer) {
        self.lines_to(&node)[line].asked = None;
        let (standing, since) = self.allowance;
        if let Some(said) =
            allowance.filter(|it| *it >= standing || since.elapsed() > ALLOWANCE_STANDS)
        {
            self.allowance = (said, Instant::now());
        }
        if look == Look::TakenAsLeader {
            self.lookers = Lookers::Leader;
        }
        if let Some(voters) = voters {
            self.voters = voters;
            self.recount();
        }
        let Some(seal) = seal.filter(|_| round >= self.question.1) else { return };
        for begun in self.under_way.iter_mut().filter(|it| it.number <= round) {
            begun.hear(&node, seal, look);
        }
    }

    fn ask_the_unheard(&mut self) {
        let Some(newest) = self.under_way.back() else { return };
        let is_unheard = |heard: &&Heard| match self.lookers {
            Lookers::All => heard.with_look.is_none(),
            Lookers::Leader | Lookers::None => heard.seal.is_none(),
        };
        let unheard =
            Vec::from_iter(newest.seals.iter().filter(is_unheard).map(|it| it.node.clone()));
        let number = newest.number;
        for node in unheard {
            let lines = self.lines_to(&node);
            if lines.iter().all(|line| line.asked < Some(number))
                && let Some(free) = lines.iter().position(|line| line.asked.is_none())
            {
                self.ask(node, free, self.last_number, self.lookers);
            }
        }
    }

    /// Uses the next connection to each node. An idle one would be closed, and far from the ledger a
    /// round has no time for a handshake. These answers wait for no look, so they also tell of an anchor
    /// that has become too slow for any round.
    pub fn keep_warm(&mut self) {
        let line = self.next_to_warm;
        self.next_to_warm = (line + 1) % LINES;
        for Heard { node, .. } in self.recount() {
            if self.lines_to(&node)[line].asked.is_none() {
                self.ask(node, line, FOR_NO_ROUND, Lookers::None);
            }
        }
    }

    fn lines_to(&mut self, node: &str) -> &mut [Line; LINES] {
        let line = |_| Line { peer: self.transport.peer(node).dedicated(), asked: None };
        self.lines.entry(node.to_owned()).or_insert_with(|| std::array::from_fn(line))
    }

    fn ask(&mut self, node: String, line: usize, round: u64, lookers: Lookers) {
        let (path, patience) = (self.question.0.clone(), QUESTION_TIMEOUT + self.allowance.0.0);
        let transport = self.transport.clone();
        let Line { peer, asked } = &mut self.lines_to(&node)[line];
        *asked = Some(round);
        let question = ask_for_seal(&transport, peer, &path)
            .header(LOOKERS_HEADER, lookers.name())
            .timeout(patience);
        self.answers.push(Box::pin(async move {
            let reply = question.send().await.ok();
            let voters =
                reply.as_ref().and_then(|it| it.headers().get(VOTERS_HEADER)?.to_str().ok());
            let voters = voters.map(|names| names.split(',').map(str::to_owned).collect());
            let look = reply.as_ref().map_or(Look::Skipped, |it| Look::said_in(it.headers()));
            let allowance = reply.as_ref().and_then(|it| LookAllowance::said_in(it.headers()));
            let bytes = OptionFuture::from(reply.map(|it| it.bytes(size_of::<u64>()))).await;
            let bytes = bytes.and_then(Result::ok);
            let seal = bytes.and_then(|it| it[..].try_into().ok()).map(BatchNumber::from_be_bytes);
            if seal.is_none() {
                sleep(PAUSE_AFTER_ERROR).await;
            }
            Answer { node, line, round, seal, look, allowance, voters }
        }));
    }
}

impl Round {
    fn hear(&mut self, node: &str, seal: BatchNumber, look: Look) {
        let Some(heard) = self.seals.iter_mut().find(|it| it.node == node) else { return };
        let lower = |earlier: Option<BatchNumber>| Some(earlier.map_or(seal, |it| it.min(seal)));
        heard.seal = lower(heard.seal);
        if look != Look::Skipped {
            heard.with_look = lower(heard.with_look);
        }
        if self.counted_at.is_none() && self.by_majority().is_some() {
            self.counted_at = Some(Instant::now());
        }
        if self.looked_at.is_none() && self.counted_at.is_some() && !self.could_use_a_look() {
            self.looked_at = Some(Instant::now());
        }
    }

    /// The lowest batch that some majority has no seal beyond.
    fn by_majority(&self) -> Option<BatchNumber> {
        let heard = || self.seals.iter().filter_map(|it| it.seal);
        let is_bound = |bound: &BatchNumber| {
            heard().filter(|seal| seal <= bound).count() > self.seals.len() / 2
        };
        heard().filter(is_bound).min()
    }

    /// The lowest batch that the anchor was found not to be past.
    fn by_look(&self) -> Option<BatchNumber> {
        self.seals.iter().filter_map(|it| it.with_look).min()
    }

    /// A deposed leader may have answered with seals that will never commit.
    fn could_use_a_look(&self) -> bool {
        self.by_look().is_none_or(|look| Some(look) > self.by_majority())
    }

    /// When to stop waiting for the leader, unless no other look could help.
    fn look_is_due(&self) -> Option<Instant> {
        Some(self.counted_at? + LEADER_IS_OVERDUE).filter(|_| self.could_use_a_look())
    }

    fn so_far(&self) -> Freshness {
        match self.by_majority().zip(self.by_look()) {
            Some((sealed, seen)) => Freshness::Behind { ledger_at_most: sealed.max(seen) },
            None => Freshness::Stale,
        }
    }
}
