//! The command line.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ValueEnum, value_parser};
use fastrand::Rng;
use rootbook_admin::Cluster;
use rootbook_node::stop_signal;
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::books;
use crate::clients::{Clients, Rates};
use crate::faults::{Kind, Stage, Storm};
use crate::local::Shape;
use crate::recorder::Recorder;

#[derive(clap::Args)]
pub struct Torture {
    /// How long the faults and the load last
    #[arg(long, value_name = "S", default_value_t = 60)]
    seconds: u32,
    /// Decides the cluster, the batches and the faults
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Only load and record this running cluster from `bench init`, whose faults come from outside
    #[arg(short, long, value_name = "DIR", requires_all = ["no_faults", "record"])]
    #[arg(conflicts_with = "Shape")]
    cluster: Option<PathBuf>,
    /// Cause no faults
    #[arg(long)]
    no_faults: bool,
    /// Cause only these faults
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', conflicts_with = "no_faults")]
    faults: Vec<Kind>,
    /// Also add and remove ledger nodes and relays, as about one fault in four
    #[arg(long, conflicts_with = "no_faults")]
    members: bool,
    /// Let the cluster recover after each fault, to measure what each costs
    #[arg(long, conflicts_with = "no_faults")]
    one_at_a_time: bool,
    /// Keep the record here. With -c, a later run may add to it
    #[arg(long, value_name = "FOLDER")]
    record: Option<PathBuf>,
    /// Check this record, and run nothing
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["cluster", "record", "seconds", "seed"])]
    check: Option<PathBuf>,
    /// Rows in each batch [default: 300, or 50000 with -c]
    #[arg(long, value_name = "ROWS")]
    changes: Option<u32>,
    /// The time between batches [default: 50, or 500 with -c]
    #[arg(long, value_name = "MS", value_parser = value_parser!(u64).range(1..=60_000))]
    period_ms: Option<u64>,
    /// Requests for proofs each second [default: 500, or 20000 with -c]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(..=200_000))]
    proof_rate: Option<u32>,
    /// How long the cluster may take to be whole again at the end
    #[arg(long, value_name = "S", default_value_t = 60)]
    recovery_seconds: u32,
    /// Where the cluster's folder goes. It is left there if a promise is broken [default: the
    /// temporary folder]
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    scratch: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Cluster")]
    shape: Shape,
}

impl Torture {
    /// Needs tokio's multi-threaded runtime.
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        match (&self.check, &self.cluster, &self.record) {
            (Some(record), ..) => check(record, json),
            (_, Some(cluster), Some(record)) => self.record_only(cluster, record, json).await,
            _ => self.torture(json).await,
        }
    }

    fn clients(&self, cluster: &Cluster, record: &Path) -> Result<Arc<Clients>> {
        let (rows, period_ms, proofs) =
            if self.cluster.is_some() { (50_000, 500, 20_000) } else { (300, 50, 500) };
        let rates = Rates {
            rows: self.changes.unwrap_or(rows),
            period: Duration::from_millis(self.period_ms.unwrap_or(period_ms)),
            proofs_a_second: self.proof_rate.unwrap_or(proofs),
        };
        let max_rows = cluster.max_rows()?;
        ensure!(rates.rows <= max_rows, "--changes: this ledger takes at most {max_rows} rows");
        let recorder = Recorder::open(record, cluster, books::read(cluster.path())?)?;
        Ok(Arc::new(Clients::new(cluster, recorder, rates)?))
    }

    async fn torture(&self, json: bool) -> Result<ExitCode> {
        let interrupt = stop_signal()?;
        let scratch = self.scratch.clone().unwrap_or_else(std::env::temp_dir);
        let mut folder = tempfile::Builder::new()
            .prefix("rootbook-torture-")
            .tempdir_in(std::path::absolute(&scratch)?)
            .with_context(|| format!("cannot make a folder in {}", scratch.display()))?;
        let record = self.record.clone().unwrap_or_else(|| folder.path().join("record"));
        let cluster = folder.path().join("cluster");
        tokio::select! {
            () = interrupt => bail!("interrupted"),
            stormed = self.storm(&cluster, &record) => stormed?,
        }
        let verdict = check(&record, json)?;
        if verdict != ExitCode::SUCCESS {
            folder.disable_cleanup(true);
            eprintln!("The nodes' logs are in {}", cluster.display());
        }
        Ok(verdict)
    }

    async fn storm(&self, cluster: &Path, record: &Path) -> Result<()> {
        let (mut random, rows) = (Rng::with_seed(self.seed), self.changes.unwrap_or(0));
        let cluster = block_in_place(|| self.shape.found(cluster, rows, &mut random))?;
        let clients = self.clients(&cluster, record)?;
        let mut stage = Stage::start(&std::env::current_exe()?, &cluster, clients.clone()).await?;
        let mut kinds = match self.faults.is_empty() && !self.no_faults {
            true => {
                let is_wanted = |kind: &Kind| match kind {
                    Kind::Resplit => self.shape.ledger_ranges > 1,
                    other => *other != Kind::Members,
                };
                Kind::value_variants().iter().copied().filter(is_wanted).collect()
            }
            false => self.faults.clone(),
        };
        if self.members {
            kinds.extend(vec![Kind::Members; kinds.len().div_ceil(3)]);
        }
        stage.changes_members = kinds.contains(&Kind::Members);
        let storm =
            Storm { kinds, one_at_a_time: self.one_at_a_time, length: seconds(self.seconds) };
        let (calm, is_calm) = oneshot::channel();
        let faults = storm.run(&stage, random.fork());
        let faults = async {
            faults.await?;
            let _the_load_has_failed = calm.send(());
            std::future::pending().await
        };
        // Read only now, so that the exchange dials through the proxies.
        let (transport, recovery) = (cluster.transport()?, seconds(self.recovery_seconds));
        let _watching =
            AbortOnDropHandle::new(tokio::spawn(cluster.keep_current(transport.clone())));
        // In a task of its own, since a fault blocks this one while it copies or empties a disk.
        let load = AbortOnDropHandle::new(tokio::spawn(async move {
            clients.run(transport, random, async { Ok(is_calm.await?) }, recovery).await
        }));
        let load_and_history = async {
            load.await??;
            stage.clients.check_store(&cluster, recovery).await?;
            stage.clients.rebuild_history(&cluster, recovery).await
        };
        tokio::select! {
            failed = stage.keep_running() => failed,
            failed = faults => failed,
            ended = load_and_history => ended,
        }
    }

    async fn record_only(&self, cluster: &Path, record: &Path, json: bool) -> Result<ExitCode> {
        let cluster = Cluster::open(cluster)?;
        let clients = self.clients(&cluster, record)?;
        let interrupt = stop_signal()?;
        let load = async {
            tokio::select! {
                () = interrupt => {}
                () = sleep(seconds(self.seconds)) => {}
            }
            Ok(())
        };
        // A run that adds to a record must not repeat its batches.
        let random = Rng::with_seed(self.seed ^ clients.recorder.last_id << 32);
        clients.run(cluster.transport()?, random, load, seconds(self.recovery_seconds)).await?;
        clients.rebuild_history(&cluster, seconds(self.recovery_seconds)).await?;
        let mut out = std::io::stdout();
        if json {
            writeln!(
                out,
                "{}",
                serde_json::json!({ "record": record, "batches": clients.head() })
            )?;
        } else {
            writeln!(out, "Recorded. Next: rootbook torture --check {}", record.display())?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}

fn check(record: &Path, json: bool) -> Result<ExitCode> {
    let report = block_in_place(|| rootbook_checker::check_folder(record))?;
    let mut out = std::io::stdout();
    if json {
        writeln!(out, "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(out, "{report}")?;
    }
    Ok(if report.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
