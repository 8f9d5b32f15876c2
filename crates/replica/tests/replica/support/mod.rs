//! A made-up ledger behind mock feed servers, on pipes in memory and a paused clock.
#![allow(dead_code, reason = "three crates' tests each use a part")]

mod chain;
mod feed_server;

use std::sync::Arc;
use std::time::Duration;

use rootbook_feed::{FeedClient, LiveTrust, Sources};
use rootbook_io::{Host, MemoryDisk, Network, Pipes};
use rootbook_protocol::{BatchNumber, Keyring, Trust};
use rootbook_replica::Settings;
use rootbook_rpc::{Member, Role, Roster, Transport};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

#[allow(unused_imports)]
pub use chain::{Chain, DraftChanges, LEDGER, SECRET, Unsigned, commitment, ledger_key};
#[allow(unused_imports)]
pub use feed_server::{FeedServerState, TestServer};

pub struct World {
    pub feed_servers: Vec<TestServer>,
    /// Who calls: `follower`, or else another member.
    pub caller: &'static str,
    network: Arc<dyn Network>,
    roster: Roster,
    _serving: DropGuard,
}

impl World {
    pub async fn new(chain: Chain, feed_servers: u8) -> Self {
        let member = |name: String, role, key, address| Member {
            name,
            role,
            key: [key; 32],
            address,
            public_url: None,
            part: None,
        };
        let relay = |n| member(format!("relay-{n}"), Role::Relay, n, Some(format!("relay-{n}:1")));
        let follower = member("follower".into(), Role::OpenAuditor, 0, None);
        let other = member("other".into(), Role::OpenAuditor, 255, None);
        let roster =
            Roster::new((1..=feed_servers).map(relay).chain([follower, other]).collect()).unwrap();
        let network: Arc<dyn Network> = Arc::new(Pipes::default());
        let (shutdown, mut feed_servers) = (CancellationToken::new(), Vec::new());
        for relay in roster.feed_servers() {
            let transport = Transport::plain(network.clone(), &relay.name, roster.clone());
            feed_servers.push(TestServer::start(transport, chain.clone(), shutdown.clone()).await);
        }
        Self { feed_servers, caller: "follower", network, roster, _serving: shutdown.drop_guard() }
    }

    /// The first feed server, which a follower prefers.
    pub fn feed_server(&self) -> parking_lot::MutexGuard<'_, FeedServerState> {
        self.feed_servers[0].lock()
    }

    pub fn chain(&self) -> Chain {
        self.feed_server().chain.clone()
    }

    pub fn serve(&self, chain: &Chain) {
        self.feed_servers.iter().for_each(|feed_server| feed_server.lock().chain = chain.clone());
    }

    /// Adds honest batches, and gives the new head.
    pub fn grow(&self, batches: u64) -> BatchNumber {
        let mut chain = self.chain();
        chain.grow(batches);
        self.serve(&chain);
        chain.head()
    }

    pub fn transport(&self) -> Transport {
        Transport::plain(self.network.clone(), self.caller, self.roster.clone())
    }

    pub fn feed(&self, host: &Host) -> FeedClient {
        FeedClient::new(host, self.transport(), trust(), Sources::FeedServers, Default::default())
    }
}

pub fn trust() -> LiveTrust {
    watch::channel(Arc::new(Trust::new(LEDGER, ledger_key().public(), Vec::new()))).1
}

pub fn keyring() -> Keyring {
    trust().borrow().keyring()
}

pub fn host(disk: &MemoryDisk) -> Host {
    Host::inline(disk.clone())
}

/// Compacts every few batches, and leaves damage for batches and proofs to find.
pub fn settings(retained_versions: usize) -> Settings {
    let mut settings = Settings::retaining(retained_versions);
    (settings.upkeep_ms, settings.scrub_records_per_s) = (30, 0);
    (settings.store.fold_cycle_batches, settings.store.bucket_capacity) = (3, 4);
    settings
}

/// The clock is paused, so the minute that this allows passes only while every task is idle.
pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "never saw that {what}");
        sleep(Duration::from_millis(10)).await;
    }
}

/// Long enough for anything that was going to happen to have happened.
pub async fn settle() {
    sleep(Duration::from_secs(5)).await;
}
