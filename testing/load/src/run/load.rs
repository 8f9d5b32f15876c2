//! How hard a run pushes, and when everything in it is due.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use rootbook_protocol::BatchNumber;
use rootbook_workload::{Traffic, percent};
use serde::Serialize;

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
    /// Hand over each row at its own time within the interval, and not the whole batch at its close
    #[arg(long)]
    pub streamed: bool,
    /// Put this share of each batch's rows in its last 5 ms
    #[arg(long, value_name = "PERCENT", default_value_t = 0, requires = "streamed")]
    #[arg(value_parser = percent())]
    pub rush: u8,
    /// Write each batch to a CSV file beforehand, and start `rootbook submit` at its close
    #[arg(long, conflicts_with_all = ["streamed", "reject_every", "backlog"])]
    pub csv: bool,
    /// Run this build's `submit` instead, such as an earlier release's against its own nodes
    #[arg(long, value_name = "FILE", requires = "csv")]
    pub program: Option<PathBuf>,
    /// Give every Nth close to a batch with an overdraft, which must be rejected for that row
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(2..))]
    pub reject_every: Option<u32>,
    /// Have this many more batches due at the first close, as after an outage
    #[arg(long, value_name = "BATCHES", default_value_t = 0, conflicts_with = "reject_every")]
    #[arg(value_parser = value_parser!(u32).range(0..=60))]
    pub backlog: u32,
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
    /// Have every proof name this one batch, however old, as a crowd at a published audit does
    #[arg(long, value_name = "N", requires = "proofs_only", conflicts_with = "old_roots")]
    pub batch: Option<BatchNumber>,
    /// The share of proofs for an account that does not exist
    #[arg(long, value_name = "PERCENT", default_value_t = Self::KESTREL.strangers)]
    #[arg(value_parser = percent())]
    pub strangers: u8,
    /// The most requests under way at each proof server. More wait, and their wait is timed
    /// [default: 50 ms of proofs, 10 with --flat-out or 5 s with --distance-ms, and at least 256]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(1..=100_000))]
    pub connections: Option<u32>,
    /// Ask for each proof on a new connection, with a full handshake if the server has TLS
    #[arg(long)]
    pub new_connections: bool,
    /// Make each proof a user's whole check: a new connection, a proof of all the account's assets,
    /// and as many cosignatures as the trust file demands
    #[arg(long)]
    pub whole_checks: bool,
    /// Make each whole check as the page does: load it and the trust file, and ask in JSON
    #[arg(long, requires = "whole_checks", conflicts_with = "bare")]
    pub page: bool,
    /// Ask for the proof and then for its root, as clients of 0.3.0 do. Its page has two connections
    #[arg(long, requires = "whole_checks")]
    pub two_calls: bool,
    /// How long users stay connected after their check, as browsers do
    #[arg(long, value_name = "SECONDS", default_value_t = 0, requires = "whole_checks")]
    pub linger: u16,
    /// Users' round trip, which the generator plays with TCP's slow start. They then try only once
    #[arg(long, value_name = "MS", default_value_t = 0, requires = "whole_checks")]
    pub distance_ms: u16,
    /// The share of those users who have 400 ms and 400 kbit/s instead
    #[arg(long, value_name = "PERCENT", default_value_t = 0, requires = "distance_ms")]
    #[arg(value_parser = percent())]
    pub slow_users: u8,
    /// Send the requests to `bench bare` instead, and count its answers as proofs, unchecked
    #[arg(long, value_name = "URL", requires = "proofs_only")]
    pub bare: Option<String>,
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

/// How batches are handed over. Figures of one form say nothing of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    Whole,
    Streamed,
    Csv,
}

impl fmt::Display for Form {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Whole => "whole: each batch was handed over at its close",
            Self::Streamed => "streamed: each row was handed over at its own time",
            Self::Csv => "csv: `submit` was started with a file at each close",
        })
    }
}

impl Load {
    pub const KESTREL: Self = Self {
        seconds: 60,
        interval_ms: 500,
        traffic: Traffic::KESTREL,
        streamed: false,
        rush: 0,
        csv: false,
        program: None,
        reject_every: None,
        backlog: 0,
        proof_rate: 20_000,
        flat_out: false,
        servers: Vec::new(),
        old_roots: 50,
        batch: None,
        strangers: 5,
        connections: None,
        new_connections: false,
        whole_checks: false,
        page: false,
        two_calls: false,
        linger: 0,
        distance_ms: 0,
        slow_users: 0,
        bare: None,
        surge: 1,
        proofs_only: false,
        start_at: None,
        skip_final_root: false,
    };

    pub fn validate(&self) -> Result<()> {
        let Traffic { inserts, deletes, .. } = self.traffic;
        ensure!(inserts + deletes <= 100, "--inserts and --deletes add up to more than 100");
        let can_overdraw = self.reject_every.is_none() || self.traffic.changes > 0;
        ensure!(can_overdraw, "--reject-every needs batches with a row");
        Ok(())
    }

    pub(crate) fn form(&self) -> Form {
        match (self.streamed, self.csv) {
            (true, _) => Form::Streamed,
            (false, true) => Form::Csv,
            (false, false) => Form::Whole,
        }
    }

    /// Whether the close before that of the run's `nth` saved batch, from 1, is a rejected one's.
    pub(crate) fn is_after_rejected(&self, nth: u64) -> bool {
        self.reject_every
            .is_some_and(|every| nth > 1 && (nth - 1).is_multiple_of(u64::from(every) - 1))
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
        let rate = self.peak_proof_rate();
        let usual = match (self.has_far_users(), self.flat_out) {
            (true, _) => rate.saturating_mul(5),
            (false, true) => rate / 100,
            // A proof across sites takes 30 ms.
            (false, false) => rate / 20,
        };
        self.connections.unwrap_or(usual.clamp(256, 100_000))
    }

    pub(crate) fn has_far_users(&self) -> bool {
        self.distance_ms > 0
    }

    pub(crate) fn linger(&self) -> Duration {
        Duration::from_secs(self.linger.into())
    }

    pub(crate) fn keeps_connections(&self) -> bool {
        !self.new_connections && !self.whole_checks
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

    /// When each batch that is to be saved closes, from the start.
    fn closes(&self) -> impl Iterator<Item = Duration> {
        let count = (u64::from(self.seconds) * 1000).div_ceil(self.interval_ms.into());
        let turns = 0..if self.proofs_only { 0 } else { count as u32 };
        let is_saved = |turn: &u32| self.reject_every.is_none_or(|every| turn % every < every - 1);
        let overdue = if turns.is_empty() { 0 } else { self.backlog as usize };
        std::iter::repeat_n(0, overdue)
            .chain(turns.filter(is_saved))
            .map(|turn| self.interval() * turn)
    }
}

/// Fixed at the start, so a slow cluster cannot slow the load.
pub struct Schedule {
    pub start: Instant,
    /// How long before the start connections are opened.
    pub lead: Duration,
    pub interval: Duration,
    /// The ledger's newest batch before the run.
    pub before: BatchNumber,
    pub last: BatchNumber,
    closes: Vec<Instant>,
}

impl Schedule {
    pub fn new(load: &Load, before: BatchNumber, lead: Duration) -> Result<Self> {
        let start = load.start(lead)?;
        let closes: Vec<_> = load.closes().map(|after| start + after).collect();
        let last = before + closes.len() as u64;
        Ok(Self { start, lead, interval: load.interval(), before, last, closes })
    }

    pub fn close_of(&self, batch: BatchNumber) -> Instant {
        self.closes[(batch - self.before - 1) as usize]
    }

    /// The newest batch that has closed by `time`.
    pub fn closed_by(&self, time: Instant) -> BatchNumber {
        self.before + self.closes.partition_point(|&close| close <= time) as u64
    }
}
