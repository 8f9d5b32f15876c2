//! Times one voter's commit of a request and then a seal on a real disk, in turn with log files
//! that are written ahead and with one file that just grows.
//!
//! `cargo run --release -p rootbook-raft --example sync_cost -- EMPTY_FOLDER`

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rootbook_io::Host;
use rootbook_raft::{
    Checkpoint, Command, Consensus, Event, Events, LogId, Settings, Term, bootstrap,
};
use rootbook_rpc::{Roster, Transport};

const ROUNDS: usize = 300;
const REQUEST_BYTES: usize = 2_500_000;

type Outcome<T> = Result<T, Box<dyn Error>>;

struct Voter {
    log: Consensus,
    events: Events,
    term: Term,
    /// Of requests, and of seals.
    times: [Vec<Duration>; 2],
}

impl Voter {
    async fn start(folder: &Path, settings: Settings) -> Outcome<Self> {
        let host = Host::real(folder, 1)?;
        bootstrap(&host.disk, &["only".into()], &[])?;
        let transport = Transport::plain(host.network.clone(), "only", Roster::new(Vec::new())?);
        let (log, mut events) = Consensus::start(&host, &transport, settings).await?;
        let _restore = events.next().await;
        log.set_may_lead(true);
        let term = log.status().wait_for(|status| status.leading).await?.term;
        Ok(Self { log, events, term, times: Default::default() })
    }

    async fn commit(&mut self, command: Command) -> Outcome<LogId> {
        let (started, kind) = (Instant::now(), usize::from(command.flagged));
        let id = self.log.propose(self.term, command).await?;
        while self.events.next().await.ok_or("the log halted")? != Event::Committed(id) {}
        self.times[kind].push(started.elapsed());
        Ok(id)
    }
}

#[tokio::main]
async fn main() -> Outcome<()> {
    let folder = std::env::args().nth(1).ok_or("name an empty folder")?;
    let mut voters = Vec::new();
    for (name, file_bytes) in [("ahead", Settings::default().file_bytes), ("growing", u64::MAX)] {
        let settings = Settings { file_bytes, ..Settings::default() };
        voters.push((name, Voter::start(&Path::new(&folder).join(name), settings).await?));
    }
    let body = Bytes::from(vec![7; REQUEST_BYTES]);
    for round in 0..ROUNDS {
        for (_, voter) in &mut voters {
            voter.commit(Command { body: body.clone(), ..Command::default() }).await?;
            let applied = voter.commit(Command { flagged: true, ..Command::default() }).await?;
            if round % 10 == 0 {
                voter.log.save_checkpoint(Checkpoint { applied, state: Bytes::new() }).await?;
                voter.log.purge(applied.index);
            }
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    }
    for (name, voter) in voters {
        for (what, mut times) in ["request", "seal"].into_iter().zip(voter.times) {
            times.sort();
            let (p50, p99) = (times[ROUNDS / 2], times[ROUNDS * 99 / 100]);
            println!("{name:8} {what:8} p50 {p50:8.2?}  p99 {p99:8.2?}");
        }
    }
    Ok(())
}
