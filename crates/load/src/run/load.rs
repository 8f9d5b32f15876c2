//! How hard a run pushes, and when everything in it is due.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::value_parser;

use crate::traffic::{Traffic, percent};

/// The defaults are the rates that Rootbook is built for.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// How long batches close and proofs are asked for
    #[arg(long, value_name = "S", default_value_t = Self::KESTREL.seconds)]
    pub seconds: u32,
    /// The time from one batch's close to the next
    #[arg(long, value_name = "MS", default_value_t = Self::KESTREL.interval_ms)]
    #[arg(value_parser = value_parser!(u32).range(1..=60_000))]
    pub interval_ms: u32,
    #[command(flatten)]
    pub traffic: Traffic,
    /// Proofs a second, over all proof servers
    #[arg(long, value_name = "N", default_value_t = Self::KESTREL.proof_rate)]
    #[arg(value_parser = value_parser!(u32).range(0..=10_000_000))]
    pub proof_rate: u32,
    /// Find the most that the servers can answer: each connection asks again as soon as it has
    /// its answer, and a proof is timed from when it was sent
    #[arg(long, conflicts_with_all = ["proof_rate", "surge"])]
    pub flat_out: bool,
    /// Ask only these proof servers [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub servers: Vec<String>,
    /// The share of proofs that name a batch, from anywhere in the window
    #[arg(long, value_name = "PERCENT", default_value_t = Self::KESTREL.old_roots)]
    #[arg(value_parser = percent())]
    pub old_roots: u8,
    /// The share of proofs for an account that does not exist
    #[arg(long, value_name = "PERCENT", default_value_t = Self::KESTREL.strangers)]
    #[arg(value_parser = percent())]
    pub strangers: u8,
    /// The most requests under way at each proof server. More wait, and their wait is timed
    /// [default: 10 ms of proofs, and at least 256]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(1..=100_000))]
    pub connections: Option<u32>,
    /// Ask for each proof on a new connection, with a full handshake if the server has TLS
    #[arg(long)]
    pub new_connections: bool,
    /// Multiply the rate of proofs by this, for the middle third of the run
    #[arg(long, value_name = "TIMES", default_value_t = Self::KESTREL.surge)]
    #[arg(value_parser = value_parser!(u32).range(1..=100))]
    pub surge: u32,
    /// Submit nothing, and check proofs against the batches that another generator submits
    #[arg(long, requires = "cluster")]
    pub proofs_only: bool,
    /// Begin at this Unix time, so that several generators measure the same seconds
    #[arg(long, value_name = "S", requires = "cluster")]
    pub start_at: Option<u32>,
    /// Do not hash the whole model at the end to check the last root. Proofs are still checked
    #[arg(long)]
    pub skip_final_root: bool,
}

impl Load {
    pub const KESTREL: Self = Self {
        seconds: 60,
        interval_ms: 500,
        traffic: Traffic::KESTREL,
        proof_rate: 20_000,
        flat_out: false,
        servers: Vec::new(),
        old_roots: 50,
        strangers: 5,
        connections: None,
        new_connections: false,
        surge: 1,
        proofs_only: false,
        start_at: None,
        skip_final_root: false,
    };

    pub fn validate(&self) -> Result<()> {
        let Traffic { inserts, deletes, .. } = self.traffic;
        ensure!(inserts + deletes <= 100, "--inserts and --deletes add up to more than 100");
        Ok(())
    }

    /// When the load begins, if getting ready takes `lead` more.
    pub(crate) fn start(&self, lead: Duration) -> Result<Instant> {
        let Some(seconds) = self.start_at else { return Ok(Instant::now() + lead) };
        let wait = (SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into()) - lead)
            .duration_since(SystemTime::now())
            .context("the generator was not ready by --start-at")?;
        Ok(Instant::now() + wait + lead)
    }

    pub(crate) fn connections(&self) -> u32 {
        self.connections.unwrap_or((self.peak_proof_rate() / 100).max(256))
    }

    pub(crate) fn peak_proof_rate(&self) -> u32 {
        self.proof_rate * self.surge
    }

    /// How many proofs are due before `elapsed` has passed.
    pub(crate) fn proofs_before(&self, elapsed: Duration) -> u64 {
        let third = self.duration() / 3;
        let surging = elapsed.saturating_sub(third).min(third);
        let at_usual_rate = elapsed + surging * (self.surge - 1);
        (at_usual_rate.as_nanos() * u128::from(self.proof_rate) / 1_000_000_000) as u64
    }

    pub(crate) fn duration(&self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }

    pub(crate) fn interval(&self) -> Duration {
        Duration::from_millis(self.interval_ms.into())
    }

    pub(crate) fn batches(&self) -> u64 {
        let closes = (u64::from(self.seconds) * 1000).div_ceil(self.interval_ms.into());
        if self.proofs_only { 0 } else { closes }
    }
}

/// Fixed at the start, so a slow cluster cannot slow the load.
#[derive(Clone, Copy)]
pub struct Schedule {
    pub start: Instant,
    /// How long before the start connections are opened.
    pub lead: Duration,
    pub interval: Duration,
    /// The ledger's newest batch before the run.
    pub before: u64,
    pub last: u64,
}

impl Schedule {
    pub fn close_of(&self, batch: u64) -> Instant {
        self.start + self.interval * (batch - self.before - 1) as u32
    }

    /// The newest batch that has closed by `time`.
    pub fn closed_by(&self, time: Instant) -> u64 {
        let closes = |since: Duration| 1 + (since.as_nanos() / self.interval.as_nanos()) as u64;
        (self.before + time.checked_duration_since(self.start).map_or(0, closes)).min(self.last)
    }
}
