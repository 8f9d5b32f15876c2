//! The users: requests for proofs at a fixed rate, spread as a load balancer would spread them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use fastrand::Rng;
use hyper::Request;
use rootbook_checker::record::{Ask, Reply};
use rootbook_checker::spec::{Query, WINDOW};
use rootbook_workload::Slot;
use tokio::sync::Semaphore;

use super::{
    http::{BINARY, Server, whole},
    run::Run,
};

const CONNECTIONS_TO_A_SERVER: u32 = 512;
/// How long a server that failed is left alone.
const REST_US: u64 = 100_000;
const LIMIT_MS: u64 = 3000;

pub struct Wanted {
    pub slots: Vec<Slot>,
    pub batch: Option<u64>,
    pub catch_up: bool,
}

struct Backend {
    server: Arc<Server>,
    connections: Arc<Semaphore>,
    resting_until: AtomicU64,
}

/// A request for which no server has room is not sent, and so is missing from the counts.
pub async fn load(run: Arc<Run>) {
    let mut backends: Vec<Arc<Backend>> = Vec::new();
    let mut random = Rng::with_seed(run.options.seed);
    let mut ticks = tokio::time::interval(Duration::from_millis(2));
    let mut offered = 0;
    while run.is_loading() {
        ticks.tick().await;
        let backend = |server: &Arc<Server>| {
            let known = backends.iter().find(|it| it.server.name == server.name).cloned();
            known.unwrap_or_else(|| {
                Arc::new(Backend {
                    server: server.clone(),
                    connections: Semaphore::new(CONNECTIONS_TO_A_SERVER as usize).into(),
                    resting_until: AtomicU64::new(0),
                })
            })
        };
        backends = run.members().provers.iter().map(backend).collect();
        let now = run.now();
        let due = now * run.options.proofs / 1_000_000;
        for turn in offered..due {
            let free = (0..backends.len())
                .map(|step| (turn as usize + step) % backends.len())
                .filter(|&prover| backends[prover].resting_until.load(Ordering::Relaxed) <= now)
                .find_map(|prover| {
                    Some((prover, backends[prover].connections.clone().try_acquire_owned().ok()?))
                });
            let Some((prover, connection)) = free else { break };
            let (run, backend, wanted) =
                (run.clone(), backends[prover].clone(), draw(&run, &mut random));
            tokio::spawn(async move {
                // A server can be well and yet be unable to read an old batch.
                let is_about_the_newest = wanted.batch.is_none();
                let (status, _) = ask(&run, &backend.server, wanted).await;
                if status.is_none() || (status == Some(503) && is_about_the_newest) {
                    backend.resting_until.store(run.now() + REST_US, Ordering::Relaxed);
                }
                drop(connection);
            });
        }
        offered = due;
    }
    for backend in backends {
        drop(backend.connections.acquire_many(CONNECTIONS_TO_A_SERVER).await);
    }
}

fn draw(run: &Run, random: &mut Rng) -> Wanted {
    let count = if random.u8(..50) == 0 { random.usize(2..20) } else { 1 };
    let touched = run.touched.lock().expect("no holder panics");
    let slot = |_| {
        if random.bool() {
            touched[random.usize(..touched.len())]
        } else {
            random.u32(..run.books.slots())
        }
    };
    let slots = (0..count).map(slot).collect();
    let (batch, catch_up) = match random.u32(..1000) {
        0..2 => (random.choice(run.pins()), false),
        2..20 => (Some(run.newest().saturating_sub(random.u64(WINDOW - 3..WINDOW + 2))), false),
        20..250 => (Some(run.newest().saturating_sub(random.u64(..WINDOW))), false),
        250..270 => (None, true),
        270..275 => (Some(random.u64(..=run.newest())), false),
        _ => (None, false),
    };
    Wanted { slots, batch, catch_up }
}

/// Gives the status, and whether the answer was a fresh proof.
pub async fn ask(run: &Run, prover: &Server, wanted: Wanted) -> (Option<u16>, bool) {
    let Wanted { slots, batch, catch_up } = wanted;
    let body = Query::new(&run.books, &run.secret, &slots).encode(batch);
    let path = if catch_up { "/v1/proofs?catch_up=true" } else { "/v1/proofs" };
    let request = Request::post(path).header("content-type", BINARY);

    let began = run.now();
    let reply = prover.call(request, whole(body), LIMIT_MS).await.ok();
    let span = run.since(began);

    let status = reply.as_ref().map(|reply| reply.status);
    let reply = reply.map_or(Reply::Silence, |reply| match reply.status {
        200 => Reply::Raw(reply.body.into()),
        status => Reply::Refused(status, String::from_utf8_lossy(&reply.body).into()),
    });
    let is_fresh = reply.position().is_some_and(|position| !position.stale);
    // Only a writer that has failed hangs up, and its error ends the run.
    let _ = run.asks.send(Ask { prover: prover.name.clone(), slots, batch, catch_up, span, reply });
    (status, is_fresh)
}
