//! `retention`, `pins`, `pin` and `unpin`: which batches the store keeps.

use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::{Span, Timestamp};
use rootbook_admin::{Cluster, Way};
use rootbook_client::trust_files::TrustFiles;
use rootbook_control::Control;
use rootbook_protocol::{BatchId, BatchNumber, Cosignature, Header, Root};
use rootbook_rpc::newest::{PATIENCE, newest};
use rootbook_store::{Command, Kept, Policy, Term};
use serde::Serialize;
use serde_json::json;

use super::rebuild::each_slice;
use super::{Asker, AskerFlags, BatchFlags, calendar, describe};
use crate::commands::ClusterFlag;
use crate::commands::earlier_trust::published_by;
use crate::output::{Output, harmless, note, time, with_causes};

const ROWS_AT_ONCE: usize = 16;
const CHECK: &str = "Run `rootbook check --store`, and keep any backup.";

/// For reasons that come from other machines.
fn as_harmless(error: anyhow::Error) -> anyhow::Error {
    anyhow!(harmless(&with_causes(&error)))
}

async fn change(cluster: &Control, command: Command) -> Result<Policy> {
    cluster.change_policy(&command).await.map_err(as_harmless)
}

async fn policy_of(cluster: &Cluster) -> Result<Policy> {
    Ok(Policy::clone(&cluster.past_by(Way::ThroughNodes).await?.kept().await?.policy))
}

#[derive(Args)]
pub struct Retention {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Keep every batch this long, such as 90days or 7years. What is older and not pinned goes for good
    #[arg(long, value_name = "PERIOD", value_parser = calendar::parse_retention)]
    keep: Option<Span>,
    /// Go on even though batches that are kept now would go at once
    #[arg(long, requires = "keep")]
    drop_older: bool,
}

impl Retention {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.control()?;
        let policy = match self.keep {
            Some(period) => {
                let ms = calendar::longest_ms(period).context("--keep: that is too long")?;
                if !self.drop_older {
                    require_nothing_goes(&cluster, ms).await?;
                }
                change(&cluster, Command::Keep { ms }).await?
            }
            None => policy_of(&cluster).await?,
        };
        let from = policy.floor();
        let period = calendar::period(policy.keep_ms());
        let text = format!("Every batch is kept for {period}. The history starts at batch {from}.");
        output.print(json!({ "keep_ms": policy.keep_ms(), "from": from }), text)
    }
}

async fn require_nothing_goes(cluster: &Cluster, keep_ms: u64) -> Result<()> {
    let kept = cluster.past_by(Way::ThroughNodes).await?.kept().await?;
    let policy = &kept.policy;
    if keep_ms >= policy.keep_ms() {
        return Ok(());
    }
    // Batches that still wait for the store push older ones out of the latest too.
    let last = newest(&cluster.transport()?, PATIENCE).await.context("nothing is changed")?;
    match policy.floor_under(keep_ms, last) {
        Some(floor) => bail!(
            "nothing is changed: with {} in place of {}, batches {} to {} would go at once or within two hours, and for good. If you mean that, add --drop-older",
            calendar::period(keep_ms),
            calendar::period(policy.keep_ms()),
            policy.floor(),
            floor - 1
        ),
        None => Ok(()),
    }
}

#[derive(Serialize)]
struct Pinned {
    batch: BatchNumber,
    id: BatchId,
    time_ms: u64,
    root: Root,
    until_ms: u64,
    cosigners: usize,
    is_cosigned: bool,
    /// Whether `pin --serve` is in force.
    is_served: bool,
    trouble: Option<String>,
}

impl Pinned {
    fn new(
        header: &Header,
        until_ms: u64,
        cosignatures: &[Cosignature],
        files: &TrustFiles,
    ) -> Self {
        let met = files
            .reaching(header.batch)
            .into_iter()
            .rev()
            .find_map(|trust| trust.count_cosigners(header, cosignatures).ok());
        Self {
            batch: header.batch,
            id: header.id,
            time_ms: header.time_ms,
            root: header.post_root,
            until_ms,
            cosigners: met.unwrap_or_else(|| files.newest.cosigners(header, cosignatures)),
            is_cosigned: met.is_some(),
            is_served: false,
            trouble: None,
        }
    }

    fn until(&self) -> String {
        if self.until_ms >= Term::FOR_EVER_MS { "unpinned".into() } else { time(self.until_ms) }
    }

    fn line(&self) -> String {
        let remark = match &self.trouble {
            Some(trouble) => format!("  {}", harmless(trouble)),
            None if !self.is_cosigned => "  too few in the store for a receipt".into(),
            None if self.is_served => "  served".into(),
            None => String::new(),
        };
        let Self { batch, cosigners, .. } = self;
        let closed = time(self.time_ms);
        format!("{batch:>10}  {closed:20}  {:20}  {cosigners:>9}{remark}", self.until())
    }
}

#[derive(Args)]
pub struct Pins {
    #[command(flatten)]
    asker: AskerFlags,
}

impl Pins {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let (past, files) = (&self.asker.open().await?.past, &self.asker.trust_files(None)?);
        let kept = &past.kept().await?;
        let newest = kept.last_batch().await?;
        let rows = stream::iter(kept.policy.hold_dates()).map(|(batch, until_ms)| async move {
            let header = past.header(batch).await?.header;
            let mut cosigned = kept.store.cosignatures(batch).await;
            cosigned.found.retain(|one| one.is_about(&header) && one.is_signed());
            let trouble = cosigned.doubt.map(|doubt| doubt.to_string());
            let is_served = kept.policy.served().contains(&batch);
            let row = Pinned::new(&header, until_ms, &cosigned.found, files);
            anyhow::Ok((Pinned { trouble, is_served, ..row }, loss_under(kept, &header).await?))
        });
        let (rows, losses): (Vec<_>, Vec<_>) = rows.buffered(ROWS_AT_ONCE).try_collect().await?;

        let mut lines = Vec::new();
        if !rows.is_empty() {
            lines.push(format!("{:>10}  {:20}  {:20}  cosigners", "batch", "closed", "kept until"));
        }
        lines.extend(rows.iter().map(Pinned::line));
        let mut next = kept.policy.floor();
        let mut runs = Vec::new();
        for run in kept.policy.runs() {
            let (base, last) = (run.base, run.last.unwrap_or(newest));
            if next < base {
                lines.push(format!("There is a gap from {next} to {}.", base - 1));
            }
            let first = kept.store.first_with_snapshot(run, last).await?;
            if first != Some(base) {
                let end = first.map_or(last, |first| first - 1);
                lines.push(format!(
                    "The store has lost the snapshot under batches {base} to {end}. {CHECK}"
                ));
            }
            if let Some(first) = first {
                lines.push(format!("Every batch from {first} to {last} is kept."));
                runs.push([first, last]);
            }
            next = last + 1;
        }
        let mut missing = Vec::new();
        for (&Pinned { batch, .. }, loss) in rows.iter().zip(losses) {
            if let Some(loss) = loss {
                lines.push(format!("Batch {batch} is pinned, but {}. {CHECK}", harmless(&loss)));
                missing.push(batch);
            }
        }
        let fields = json!({
            "pins": rows,
            "archived_from": kept.policy.newest_run().base,
            "rebuildable": runs,
            "missing": missing,
            "newest": newest,
        });
        output.print(fields, lines.join("\n"))
    }
}

async fn loss_under(kept: &Kept, header: &Header) -> Result<Option<String>> {
    let run = kept.policy.run_of(header.batch).expect("a held batch has a run");
    let look = async {
        kept.store.require_objects_of(run, header.batch).await?;
        kept.store.assets(header).await.map(drop)
    };
    match look.await {
        Err(loss) if loss.calls_for_another_copy() => Ok(Some(loss.to_string())),
        whole => Ok(whole.map(|()| None)?),
    }
}

#[derive(Args)]
pub struct Pin {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[command(flatten)]
    batch: BatchFlags,
    /// For how long from now, such as 90days or 7years. It never shortens a pin [default: until it is unpinned]
    #[arg(long, value_name = "PERIOD", value_parser = calendar::parse_period)]
    keep: Option<Span>,
    /// Have the proof servers answer a crowd at this batch, each from a copy on its own disk. Waits until they do
    #[arg(long)]
    serve: bool,
}

impl Pin {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let cluster = self.cluster.control()?;
        let asker = Asker::exchange(Cluster::clone(&cluster), Way::ThroughNodes).await?;
        let past = &asker.past;
        let files = published_by(&cluster)?;
        let header = self.batch.find(past).await?;
        let batch = header.batch;
        let now = Timestamp::now();
        let end = self.keep.and_then(|period| calendar::end_of(period, now)).map(calendar::unix_ms);
        let term = end.map(|until_ms| Term::between(calendar::unix_ms(now), until_ms));
        let policy = change(&cluster, Command::Hold { batch, term }).await?;
        let held = policy.hold_dates().find(|&(held, _)| held == batch);
        let (_, until_ms) = held.context("the ledger node's answer lacks the pin")?;
        let cosignatures = match past.attested(batch, &files).await {
            Ok(attested) => attested.cosignatures,
            Err(cause) => bail!(
                "batch {batch} is not provable yet: {}. The pin stands until `rootbook unpin`",
                harmless(&cause.to_string())
            ),
        };
        // A scrub may take a year to get there, and by then no backup may be left to mend it from.
        let rebuilt =
            async { each_slice(&asker.rebuild(&header).await?, |_| (), |()| Ok(())).await };
        if let Err(cause) = rebuilt.await {
            bail!(
                "batch {batch} cannot be rebuilt: {}. {CHECK} The pin stands until `rootbook unpin`",
                as_harmless(cause)
            );
        }
        let is_served = self.serve || policy.served().contains(&batch);
        let row = Pinned { is_served, ..Pinned::new(&header, until_ms, &cosignatures, &files) };
        let mut text = format!("Pinned until {}.", row.until());
        if self.serve {
            let ordered = change(&cluster, Command::Serve(batch)).await;
            ordered.with_context(|| format!("batch {batch} is pinned, but not served"))?;
            let progress =
                |name: &str, percent| note(format_args!("{name} has copied {percent}%."));
            let servers = cluster.until_served(batch, progress).await.map_err(as_harmless)?;
            text += &format!(" It is served by {}.", servers.join(", "));
            text += &format!("\nTo send users to it, add &batch={batch} to their links.");
        }
        let text = format!("{text}\n{}", describe(&header));
        output.print(row, text)
    }
}

#[derive(Args)]
pub struct Unpin {
    #[command(flatten)]
    cluster: ClusterFlag,
    #[arg(long, value_name = "N")]
    batch: BatchNumber,
    /// Only end `pin --serve`, which frees the proof servers' disks. The pin stays
    #[arg(long)]
    serving: bool,
}

impl Unpin {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let batch = self.batch;
        let cluster = self.cluster.control()?;
        let before = policy_of(&cluster).await?;
        let is_held = before.holds().any(|(held, _)| held == batch);
        ensure!(is_held, "nobody ordered batch {batch} pinned, or its pin has ended");
        let command = if self.serving { Command::StopServing } else { Command::Release };
        let fate = match change(&cluster, command(batch)).await?.run_of(batch) {
            _ if self.serving => "not served. It stays pinned",
            Some(_) => "unpinned. It is kept as long as any other",
            None => "unpinned. It is past the retention, so it goes for good",
        };
        if before.served().contains(&batch) {
            cluster.tell_servers_about(batch).await?;
        }
        output.print(json!({ "batch": batch }), format!("Batch {batch} is {fate}."))
    }
}
