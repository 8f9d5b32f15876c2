//! Times the commit of a batch's close among three voters, over TLS on loopback and a real disk.
//!
//! `cargo run --release -p rootbook-raft --example commit_latency -- EMPTY_FOLDER [THREADS]`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rootbook_io::{Host, Tcp, take_short_turns};
use rootbook_raft::{Checkpoint, Command, Consensus, Event, LogId, Settings, bootstrap};
use rootbook_rpc::{Authority, Member, NodeKey, Role, Roster, Transport};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const ROUNDS: usize = 300;
const CHUNK_BYTES: usize = 12_000;
/// A step of rows comes this often at 50,000 rows in half a second.
const STEP: Duration = Duration::from_micros(2560);

/// What comes before the close.
#[derive(Clone, Copy, Debug)]
enum Rows {
    /// This many chunks, proposed together with it.
    AtOnce(usize),
    Streamed,
}

const SHAPES: [Rows; 4] = [Rows::AtOnce(0), Rows::AtOnce(1), Rows::AtOnce(100), Rows::Streamed];

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Like a process, with threads of its own.
struct Voter {
    runtime: Runtime,
    log: Consensus,
    committed: watch::Receiver<LogId>,
}

fn start(folder: &Path, threads: usize) -> Outcome<Vec<Voter>> {
    let names = Vec::from_iter((1..=3).map(|number| format!("ledger-{number}")));
    let authority = Authority::new(NodeKey::generate());
    let (mut bound, mut members) = (Vec::new(), Vec::new());
    for name in &names {
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(threads).on_thread_start(take_short_turns);
        let (runtime, key) = (runtime.enable_all().build()?, NodeKey::generate());
        let credentials = authority.issue(name, &[], &key)?;
        let transport = Transport::tls(Arc::new(Tcp), name, &credentials, Roster::default())?
            .with_listen_address("127.0.0.1:0");
        let server = runtime.block_on(transport.listen())?;
        let (name, key, role) = (name.clone(), key.public(), Role::Ledger);
        let address = Some(format!("127.0.0.1:{}", server.port()?));
        members.push(Member { name, role, key, address, public_url: None, part: None });
        bound.push((runtime, transport, server));
    }
    let mut voters = Vec::new();
    for (runtime, transport, server) in bound {
        transport.set_roster(Roster::new(members.clone())?);
        let host = Host::real(&folder.join(transport.name()), 1)?;
        bootstrap(&host.disk, &names, &[])?;
        let started = Consensus::start(&host, &transport, Settings::default());
        let (log, mut events) = runtime.block_on(started)?;
        let (served, machine) = (log.clone(), log.clone());
        let handler = move |caller, request| {
            let log = served.clone();
            async move { log.handle(caller, request).await }
        };
        runtime.spawn(server.serve(handler, CancellationToken::new()));
        let (commits, committed) = watch::channel(LogId::GENESIS);
        runtime.spawn(async move {
            while let Some(event) = events.next().await {
                match event {
                    Event::Restore(_) => machine.set_may_lead(true),
                    Event::Committed(id) => _ = commits.send_replace(id),
                    _ => {}
                }
            }
        });
        voters.push(Voter { runtime, log, committed });
    }
    Ok(voters)
}

async fn lead(
    log: Consensus,
    mut committed: watch::Receiver<LogId>,
    all: Vec<Consensus>,
) -> Outcome<()> {
    let term = log.status().borrow().term;
    let chunk = Command { body: Bytes::from(vec![7; CHUNK_BYTES]), ..Command::default() };
    let mut times = SHAPES.map(|_| Vec::new());
    for round in 0..ROUNDS {
        for (rows, times) in SHAPES.into_iter().zip(&mut times) {
            let (proposer, step) = (
                log.clone(),
                Command { body: chunk.body.slice(..CHUNK_BYTES / 2), ..chunk.clone() },
            );
            let stream = spawn_blocking(move || {
                for _ in 0..16 {
                    match rows {
                        Rows::AtOnce(_) => return drop(proposer.propose(term, step)),
                        Rows::Streamed => drop(proposer.propose(term, step.clone())),
                    }
                    std::thread::sleep(STEP);
                }
            });
            sleep(Duration::from_millis(15 + round as u64 % 20)).await;
            let began = Instant::now();
            if let Rows::AtOnce(chunks) = rows {
                (0..chunks).for_each(|_| drop(log.propose(term, chunk.clone())));
            }
            let close = log.propose(term, Command { flagged: true, ..Command::default() }).await?;
            committed.wait_for(|id| *id >= close).await?;
            times.push(began.elapsed());
            stream.await?;
        }
        sleep(Duration::from_millis(10)).await;
        let applied = *committed.borrow();
        if round % 10 == 0 {
            for log in &all {
                let checkpoint = Checkpoint { applied, state: Bytes::new() };
                let _a_follower_may_lag = log.save_checkpoint(checkpoint).await;
                log.purge(applied.index);
            }
        }
    }
    for (rows, mut times) in SHAPES.into_iter().zip(times) {
        times.sort();
        let [p10, p50, p99] = [10, 50, 99].map(|share| times[ROUNDS * share / 100].as_micros());
        println!("{rows:?}: p10 {p10:6} us  p50 {p50:6} us  p99 {p99:6} us");
    }
    Ok(())
}

fn main() -> Outcome<()> {
    let folder = std::env::args().nth(1).ok_or("name an empty folder")?;
    let threads = std::env::args().nth(2).map_or(Ok(8), |count| count.parse())?;
    let voters = start(Path::new(&folder), threads)?;
    let leader = loop {
        std::thread::sleep(Duration::from_millis(500));
        if let Some(leader) = voters.iter().find(|voter| voter.log.status().borrow().leading) {
            break leader;
        }
    };
    let all = voters.iter().map(|voter| voter.log.clone()).collect();
    let timed = leader.runtime.spawn(lead(leader.log.clone(), leader.committed.clone(), all));
    leader.runtime.block_on(timed)?
}
