//! Our own verifier and auditor as a subject.
//!
//! Nothing here checks anything. The auditor is the one that `rootbook node` runs, with its feed
//! client, replica and engine, following a [`Relay`] over pipes and keeping its files in memory.

mod verifier;

use std::io::{self, BufRead, Write};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use rootbook_follower::auditor::{Identity, Settings};
use rootbook_io::{Host, MemoryDisk, Network, Pipes, Threads, Workers};
use rootbook_protocol::{Encoded, Form, PublicKey, SignedHeader, SigningKey, Trust};
use rootbook_replica::{AcceptedHeaders, Comparison, EVIDENCE_FILE, Hashing};
use rootbook_rpc::Transport;
use serde_json::json;
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::delivery::Delivery;
use crate::live::{AUDITOR, RELAY, Relay, roster};
use crate::{Answer, Request};

/// Long enough that a busy machine never makes the auditor ask twice, which would be a refusal.
const NEVER_MS: u64 = 3_600_000;

/// None of these may change an answer.
#[derive(clap::Args, Debug)]
pub struct Production {
    /// avx512, sha-ni, avx2 or portable [default: the fastest]
    #[arg(long, value_name = "NAME")]
    hashing: Option<Hashing>,
    /// Hashing threads
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The most records in a bucket [default: a node's]
    #[arg(long, value_name = "N")]
    bucket_capacity: Option<usize>,
    /// The memory that the engine sizes itself to [default: no limit]
    #[arg(long, value_name = "N")]
    memory_mib: Option<u64>,
    /// Hold every slice as leaves, as an auditor does large ones, with keys of this many bits
    #[arg(long, value_name = "BITS", value_parser = clap::value_parser!(u32).range(..=32))]
    leaves: Option<u32>,
    /// Rewrite every segment once in this many batches. Chains are short, so a node's never would
    #[arg(long, value_name = "N", default_value_t = 3)]
    fold_cycle_batches: u64,
}

impl Production {
    pub fn run(self) -> Result<ExitCode> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let workers = Arc::new(Threads::new(self.threads)?);
        let mut session = Session { settings: self.settings(), workers, running: None };
        for line in io::stdin().lock().lines() {
            let answer = match serde_json::from_str(&line?) {
                Ok(request) => runtime.block_on(session.answer(&request)),
                Err(error) => Err(error.into()),
            };
            let answer = answer.unwrap_or_else(|error| Answer::Refused(format!("{error:#}")));
            writeln!(io::stdout(), "{}", json!(answer))?;
        }
        Ok(ExitCode::SUCCESS)
    }

    fn settings(&self) -> Settings {
        let mut settings = Settings::default();
        let Settings { replica, feed, .. } = &mut settings;
        (feed.retry_ms, feed.stall_ms, feed.request_ms) = (0, NEVER_MS, NEVER_MS);
        (replica.retry_ms, replica.upkeep_ms, replica.hashing) = (1, 1, self.hashing);
        let store = &mut replica.store;
        store.bucket_capacity = self.bucket_capacity.unwrap_or(store.bucket_capacity);
        store.memory_mib = self.memory_mib.unwrap_or(store.memory_mib);
        store.fold_cycle_batches = self.fold_cycle_batches;
        if let Some(key_bits) = self.leaves {
            store.fold_cycle_changes = 0;
            settings.leaves_from_entries = 0;
            settings.leaf_bits[0] = key_bits;
        }
        settings
    }
}

struct Session {
    settings: Settings,
    workers: Arc<dyn Workers>,
    running: Option<Running>,
}

struct Running {
    relay: Relay,
    host: Host,
    trust: Arc<Trust>,
    _auditing: DropGuard,
}

impl Session {
    async fn answer(&mut self, request: &Request) -> Result<Answer> {
        match (request, Delivery::within(request), &mut self.running) {
            (Request::Start { trust, form, seed, .. }, Some(start), _) => {
                self.running = None;
                let key = SigningKey::from_seed(seed.0[..].try_into()?);
                let mut running = self.start(trust, *form, key, start).await?;
                let answer = running.relay.joined().await;
                self.running = matches!(answer, Answer::Ok(_)).then_some(running);
                Ok(answer)
            }
            (_, Some(batch), Some(running)) => Ok(running.relay.offer(batch).await),
            (Request::Header { header }, _, Some(running)) => running.compare(&header.0).await,
            _ => verifier::answer(request),
        }
    }

    async fn start(
        &self,
        trust: &Trust,
        form: Form,
        key: SigningKey,
        start: Delivery,
    ) -> Result<Running> {
        let network: Arc<dyn Network> = Arc::new(Pipes::default());
        let roster = roster("pipe", PublicKey::ZERO, key.public(), form);
        let transport = |name| Transport::plain(network.clone(), name, roster.clone());
        let relay = Relay::serve(transport(RELAY).listen().await?, start);

        let host = Host { workers: self.workers.clone(), ..Host::inline(MemoryDisk::new()) };
        let (trust, shutdown) = (Arc::new(trust.clone()), CancellationToken::new());
        tokio::spawn(rootbook_follower::auditor::run(
            host.clone(),
            transport(AUDITOR),
            watch::channel(trust.clone()).1,
            Identity { key, form },
            self.settings.clone(),
            shutdown.clone(),
        ));
        Ok(Running { relay, host, trust, _auditing: shutdown.drop_guard() })
    }
}

impl Running {
    /// As `rootbook auditor compare` does beside a running node.
    async fn compare(&mut self, header: &[u8]) -> Result<Answer> {
        if !self.relay.has_halted() {
            let held = AcceptedHeaders::read(&*self.host.disk)?;
            let mut keyring = self.trust.keyring();
            held.add_keys_to(&mut keyring);
            let comparison = held.compare(&SignedHeader::decode(header)?, &keyring)?;
            let Comparison::Contradicted(evidence) = comparison else {
                return Ok(Answer::Ok(json!({})));
            };
            self.host.disk.replace(EVIDENCE_FILE, &evidence.encode())?;
        }
        Ok(self.relay.halted().await)
    }
}
