//! Users asking for proofs at a steady rate, whether or not the earlier ones have been answered.
//! Or, flat out, each as soon as its last was.

mod silence;
mod slowness;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rootbook_checker::spec::MOST_LAG;
use rootbook_client::prove::{FetchError, ProofServer};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::CallError;
use rootbook_workload::{Purpose, Random, SLOTS_AN_ACCOUNT, Slot};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, sleep_until, timeout_at};

use self::silence::Silence;
use self::slowness::Slowness;
use super::connection::Connection;
use super::distance::Distance;
use super::shared::{PROOF_PATIENCE, Shared, oldest_provable};
use super::whole_check::WholeCheck;
use crate::oracle::{Checked, Failure};
use crate::tally::Tally;

const TRY_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How long a server that failed is passed over while another is left to try.
const AVOIDED: Duration = Duration::from_millis(250);
/// Requests are due in bursts this far apart. Finer would cost more in wake-ups than in requests.
const TICK: Duration = Duration::from_micros(250);
const PROOFS_A_THREAD: u32 = 10_000;
/// A handshake and a whole check cost the generator up to 0.7 ms.
const CONNECTIONS_A_THREAD: u32 = 500;
/// The oldest root is not asked for when its end is nearer than this.
const WINDOW_MARGIN: Duration = Duration::from_millis(100);

/// Requests that are due at one instant.
struct Burst {
    due: Instant,
    /// Their numbers, which seed them.
    requests: std::ops::Range<u64>,
}

/// Starts a thread that keeps time, and threads that ask. Returns a tally for each of those.
/// They ask `bare` if there is one.
pub fn start(
    shared: &Arc<Shared>,
    bare: Option<ProofServer>,
) -> io::Result<Vec<Arc<Mutex<Tally>>>> {
    let cores = thread::available_parallelism()?.get() as u32;
    let load = &shared.load;
    let each = if load.keeps_connections() { PROOFS_A_THREAD } else { CONNECTIONS_A_THREAD };
    let servers = bare.map_or_else(|| shared.servers.clone(), |bare| vec![bare]);
    let threads = match load.flat_out {
        true => cores,
        false => load.peak_proof_rate().div_ceil(each).min(cores.saturating_sub(1).max(1)),
    };
    let (mut queues, mut tallies) = (Vec::new(), Vec::new());
    for _ in 0..threads {
        let (queue, bursts) = mpsc::unbounded_channel();
        let tally = Arc::new(Mutex::default());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (shared, own_tally, running) = (shared.clone(), tally.clone(), shared.tasks.token());
        let servers = servers.clone();
        thread::Builder::new().name("users".into()).spawn(move || {
            let connections = shared.load.connections().div_ceil(threads) as usize;
            let users = Rc::new(Users::new(shared.clone(), &servers, own_tally, connections));
            LocalSet::new()
                .block_on(&runtime, shared.stop.run_until_cancelled(users.serve(bursts)));
            drop(running);
        })?;
        queues.push(queue);
        tallies.push(tally);
    }
    if !load.flat_out {
        let shared = shared.clone();
        thread::Builder::new().name("pacer".into()).spawn(move || pace(&shared, &queues))?;
    }
    Ok(tallies)
}

/// Where to number requests from, so that users side by side do not ask the same questions, and
/// warm each other's.
fn unshared_number() -> u64 {
    RandomState::new().hash_one(()) >> 16
}

/// A thread of its own, because tokio's timers are coarser than the times being measured.
fn pace(shared: &Shared, queues: &[mpsc::UnboundedSender<Burst>]) {
    let Shared { load, schedule, .. } = shared;
    let first = if load.proofs_only { unshared_number() } else { 0 };
    let ticks = (0..).map(|tick| TICK * tick).take_while(|&elapsed| elapsed < load.duration());
    let bursts = ticks.map(|elapsed| Burst {
        due: schedule.start + elapsed,
        requests: first + load.proofs_before(elapsed)..first + load.proofs_before(elapsed + TICK),
    });
    for (queue, burst) in queues.iter().cycle().zip(bursts.filter(|one| !one.requests.is_empty())) {
        thread::sleep(burst.due.saturating_duration_since(Instant::now()));
        if queue.send(burst).is_err() {
            return;
        }
    }
}

/// One thread's share of the users.
struct Users {
    shared: Arc<Shared>,
    tally: Arc<Mutex<Tally>>,
    pools: Vec<Pool>,
}

/// One thread's connections to one proof server.
struct Pool {
    server: ProofServer,
    /// One connection each. They are used in turn, so that none lies idle until it is closed.
    idle: RefCell<VecDeque<Connection>>,
    /// A permit for each that is idle.
    connections: Semaphore,
    avoided_until: Cell<Instant>,
    silence: Silence,
    slowness: Slowness,
    /// The newest batch that the server has answered from.
    newest: Cell<BatchNumber>,
}

impl Pool {
    fn could_answer_promptly(&self) -> bool {
        let is_sound = !self.silence.is_silent() && !self.slowness.is_slow();
        is_sound && self.connections.available_permits() > 0
    }
}

struct Question {
    slots: Vec<Slot>,
    batch: Option<BatchNumber>,
    first_pool: usize,
    distance: Option<Distance>,
}

/// What the last try of a question took.
#[derive(Default)]
struct Cost {
    answer_bytes: u64,
    round_trips: u64,
}

enum Ending {
    Answered(Checked),
    Bare,
    Expired,
    Wrong(String),
    Unanswered,
}

impl Users {
    fn new(
        shared: Arc<Shared>,
        servers: &[ProofServer],
        tally: Arc<Mutex<Tally>>,
        connections: usize,
    ) -> Self {
        let pool = |server: &ProofServer| Pool {
            server: server.dedicated().with_timeout(TRY_TIMEOUT),
            idle: RefCell::new(
                (0..connections)
                    .map(|_| Connection::new(server.peer().clone(), shared.load.page))
                    .collect(),
            ),
            connections: Semaphore::new(connections),
            avoided_until: Cell::new(Instant::now()),
            silence: Silence::default(),
            slowness: Slowness::default(),
            newest: Cell::new(shared.schedule.before),
        };
        Self { pools: servers.iter().map(pool).collect(), shared, tally }
    }

    async fn serve(self: Rc<Self>, bursts: mpsc::UnboundedReceiver<Burst>) {
        let Shared { load, schedule, .. } = &*self.shared;
        sleep_until((schedule.start - schedule.lead).into()).await;
        if load.keeps_connections() {
            self.connect().await;
        }
        // With one server there is nowhere to turn, and flat out a busy one would pass for silent.
        let mut watchers = JoinSet::new();
        for place in (0..self.pools.len()).filter(|_| self.pools.len() > 1 && !load.flat_out) {
            let users = self.clone();
            watchers.spawn_local(async move {
                let Pool { silence, slowness, server, .. } = &users.pools[place];
                let next = &users.pools[(place + 1) % users.pools.len()].server;
                join(silence.watch(server), slowness.watch(server, next)).await
            });
        }
        match load.flat_out {
            true => self.ask_flat_out().await,
            false => self.ask_when_due(bursts).await,
        }
    }

    async fn ask_flat_out(self: Rc<Self>) {
        let start = self.shared.schedule.start;
        let end = start + self.shared.load.duration();
        sleep_until(start.into()).await;
        let mut askers = JoinSet::new();
        for (place, pool) in self.pools.iter().enumerate() {
            for _ in 0..pool.connections.available_permits() {
                let users = self.clone();
                askers.spawn_local(async move {
                    let times = iter::repeat_with(Instant::now).take_while(|&now| now < end);
                    for (number, now) in (unshared_number()..).zip(times) {
                        users.request(number, place, now).await;
                    }
                });
            }
        }
        askers.join_all().await;
    }

    async fn ask_when_due(self: Rc<Self>, mut bursts: mpsc::UnboundedReceiver<Burst>) {
        let mut under_way = JoinSet::new();
        while let Some(Burst { due, requests }) = bursts.recv().await {
            for number in requests {
                let (users, pool) = (self.clone(), number as usize % self.pools.len());
                under_way.spawn_local(async move { users.request(number, pool, due).await });
            }
            while let Some(ended) = under_way.try_join_next() {
                ended.expect("a request does not panic");
            }
        }
        under_way.join_all().await;
    }

    /// Connections that are kept alive stand for a load balancer's, which are open beforehand.
    async fn connect(&self) {
        let until = self.shared.schedule.start.into();
        let opening = self.pools.iter().map(|pool| async {
            let open = async |_| {
                let mut connection =
                    pool.idle.borrow_mut().pop_front().expect("there are no users yet");
                let _it_opens_when_used = timeout_at(until, connection.call("/readyz", &[])).await;
                pool.idle.borrow_mut().push_back(connection);
            };
            stream::iter(0..pool.connections.available_permits())
                .for_each_concurrent(8, open)
                .await;
        });
        join_all(opening).await;
    }

    async fn request(&self, number: u64, first_pool: usize, due: Instant) {
        let question = self.question(number, first_pool, due);
        let (ending, cost) = self.ask(&question, due + PROOF_PATIENCE).await;
        let is_slow = question.distance == Some(Distance::SLOW_PHONE);
        let time = due.elapsed();
        let mut tally = self.tally.lock();
        // A user who is turned away at once must not make a percentile better.
        let is_unanswered = matches!(ending, Ending::Unanswered);
        tally.proof.record(if is_unanswered { time.max(PROOF_PATIENCE) } else { time });
        tally.counts.answer_bytes += cost.answer_bytes;
        tally.counts.slow_users += u64::from(is_slow);
        match ending {
            Ending::Answered(checked) => {
                tally.served.record(time);
                tally.counts.round_trips += cost.round_trips;
                tally.counts.slow_users_served += u64::from(is_slow);
                tally.counts.proofs += 1;
                tally.counts.absent_proofs += u64::from(checked.has_absent_entry);
                tally.counts.old_root_proofs += u64::from(question.batch.is_some());
                tally.counts.stale_proofs += u64::from(checked.stale);
            }
            Ending::Bare => tally.counts.proofs += 1,
            Ending::Expired => tally.counts.expired_proofs += 1,
            Ending::Wrong(what) => tally.wrong(what),
            Ending::Unanswered => tally.counts.failed_proofs += 1,
        }
    }

    fn question(&self, number: u64, first_pool: usize, now: Instant) -> Question {
        let Shared { load, schedule, oracle, .. } = &*self.shared;
        let books = oracle.model.books();
        let mut random = Random::new(books.seed, Purpose::Proof, number);
        let slot = match random.chance(load.strangers) {
            true => Slot::MAX - random.below((Slot::MAX - books.slots()).into()) as Slot,
            false => load.traffic.spread.pick(books.slots(), &mut random),
        };
        let batch = random.chance(load.old_roots).then(|| {
            let pool = &self.pools[first_pool];
            let newest = pool.newest.get().max(self.shared.published().saturating_sub(MOST_LAG));
            let travel = if load.has_far_users() { PROOF_PATIENCE } else { Duration::ZERO };
            let expected = match load.proofs_only {
                true => newest + 1 + MOST_LAG + travel.div_duration_f64(schedule.interval) as u64,
                false => schedule.closed_by(now + WINDOW_MARGIN + travel),
            };
            let oldest = oldest_provable(expected).min(newest);
            oldest + random.below(newest - oldest + 1)
        });
        let batch = load.batch.or(batch);
        let first = slot - slot % SLOTS_AN_ACCOUNT;
        let slots =
            if load.whole_checks { first..=first + (SLOTS_AN_ACCOUNT - 1) } else { slot..=slot };
        let distance = load.whole_checks.then(|| match random.chance(load.slow_users) {
            true => Distance::SLOW_PHONE,
            false => Distance {
                round_trip: Duration::from_millis(load.distance_ms.into()),
                a_byte: Duration::ZERO,
            },
        });
        Question { slots: slots.collect(), batch, first_pool, distance }
    }

    /// Tries the servers in turn until one settles the question.
    ///
    /// No try starts after `deadline`, which bounds a backlog. But none is cut short by it: under
    /// overload every try starts just in time, and all would be thrown away with their connections.
    async fn ask(&self, question: &Question, deadline: Instant) -> (Ending, Cost) {
        let load = &self.shared.load;
        let mut tries = 0;
        loop {
            let pool = &self.pools[(question.first_pool + tries) % self.pools.len()];
            tries += 1;
            let is_outrun =
                || pool.slowness.is_slow() && self.pools.iter().any(Pool::could_answer_promptly);
            let has_just_failed = || pool.avoided_until.get() > Instant::now();
            let is_avoided = || match pool.silence.is_silent() {
                true => self.pools.iter().any(|other| !other.silence.is_silent()),
                false => tries < self.pools.len() && (has_just_failed() || is_outrun()),
            };
            // A silent server holds all its connections, so this comes before the wait for one too.
            if is_avoided() {
                continue;
            }
            if pool.connections.available_permits() == 0 {
                self.tally.lock().counts.queued_tries += 1;
            }
            let permit = pool.connections.acquire().await.expect("it is never closed");
            if Instant::now() > deadline {
                return (Ending::Unanswered, Cost::default());
            } else if is_avoided() {
                continue;
            }
            let mut connection =
                pool.idle.borrow_mut().pop_front().expect("the permit stands for one");
            connection.distance = question.distance;
            let tried = pool.silence.unless_fallen(self.try_once(pool, &mut connection, question));
            let sent = Instant::now();
            let tried = tried.await;
            pool.slowness.note_call(sent.elapsed());
            let answer_bytes = connection.take_answer_bytes();
            let cost = Cost { answer_bytes, round_trips: connection.take_round_trips() };
            if !load.keeps_connections() {
                connection.hang_up_after(load.linger());
            }
            pool.idle.borrow_mut().push_back(connection);
            match tried {
                Some(Ok(ending)) => return (ending, cost),
                Some(Err(failure)) => self.count(pool, &failure),
                None => {
                    self.count(pool, &FetchError::Failed(CallError::TimedOut).into());
                    continue;
                }
            }
            if load.has_far_users() {
                return (Ending::Unanswered, Cost::default());
            }
            drop(permit);
            pool.avoided_until.set(Instant::now() + AVOIDED);
            if tries >= self.pools.len() {
                sleep(RETRY_PAUSE * tries as u32).await;
            }
        }
    }

    async fn try_once(
        &self,
        pool: &Pool,
        connection: &mut Connection,
        question: &Question,
    ) -> Result<Ending, Failure> {
        let Shared { schedule, load, .. } = &*self.shared;
        if load.bare.is_some() {
            self.mimic(connection, question).await.map_err(FetchError::from)?;
            return Ok(Ending::Bare);
        }
        let published = self.shared.published();
        let url = pool.server.url();
        match self.prove(pool, connection, question).await {
            Ok(Checked { batch, stale: false, .. })
                if question.batch.is_none() && batch + MOST_LAG < published =>
            {
                Ok(Ending::Wrong(format!(
                    "{url} called batch {batch} fresh after batch {published}"
                )))
            }
            Ok(checked) => {
                pool.newest.set(pool.newest.get().max(checked.batch));
                Ok(Ending::Answered(checked))
            }
            Err(Failure::Wrong(what)) => Ok(Ending::Wrong(what)),
            Err(Failure::Fetch(FetchError::TooOld(refusal))) => {
                let oldest = oldest_provable(match load.proofs_only {
                    true => Box::pin(self.newest_anywhere()).await?,
                    false => schedule.closed_by(Instant::now()),
                });
                Ok(match question.batch {
                    Some(batch) if batch >= oldest => Ending::Wrong(format!(
                        "{url} refused batch {batch}, in the window: {refusal}"
                    )),
                    _ => Ending::Expired,
                })
            }
            Err(failure) => Err(failure),
        }
    }

    async fn prove(
        &self,
        pool: &Pool,
        connection: &mut Connection,
        question: &Question,
    ) -> Result<Checked, Failure> {
        let Shared { oracle, load, .. } = &*self.shared;
        let asked = oracle.ask(question.batch, &question.slots);
        if load.whole_checks {
            let check = WholeCheck { load, oracle, server: &pool.server, connection };
            return Box::pin(check.make(&asked)).await;
        }
        let answer = connection.call("/v1/proofs", &asked.request()).await;
        oracle.check(&pool.server, &asked, answer.map_err(FetchError::from)?).await
    }

    /// With key ranges, a refusal may come from another server than was asked, which is a batch ahead.
    /// One that is down must not excuse the refusals of the rest.
    async fn newest_anywhere(&self) -> Result<BatchNumber, FetchError> {
        let asking = self.pools.iter().map(|pool| pool.server.root(None, 0, Duration::ZERO));
        let newest = join_all(asking).await.into_iter().map(|root| Ok(root?.header.header.batch));
        newest.max_by_key(|batch| batch.as_ref().ok().copied()).expect("one was just asked")
    }

    /// The same calls to a bare server.
    async fn mimic(
        &self,
        connection: &mut Connection,
        question: &Question,
    ) -> Result<(), CallError> {
        let asked = self.shared.oracle.ask(question.batch, &question.slots);
        connection.call("/v1/proofs", &asked.request()).await?;
        if self.shared.load.two_calls {
            connection.call("/v1/roots/latest", &[]).await?;
        }
        Ok(())
    }

    fn count(&self, pool: &Pool, failure: &Failure) {
        let mut tally = self.tally.lock();
        match failure {
            Failure::Fetch(FetchError::Failed(_)) => tally.counts.errors += 1,
            _ => tally.counts.refusals += 1,
        }
        tally.trouble(format!("{}: {failure}", pool.server.url()));
    }
}
