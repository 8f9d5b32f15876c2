//! `kafka`, which turns a topic's events into batches.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use jiff::SignedDuration;
use rootbook_admin::Cluster;
use rootbook_client::folder::files::{Readers, replace};
use rootbook_exchange::{Amount, Row, Rows, SavedNote, Sign};
use rootbook_kafka::{Connector, Cut, Decided, Places, Skip, Skips, Start, Topic};
use rootbook_node::stop_signal;
use rootbook_protocol::{BatchId, BatchNumber};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tracing::Level;

use super::submit::Verdict;
use super::threads::on_few_threads;
use super::{ClusterFlag, ColumnsFlag};
use crate::output::{Output, note_at, note_exchange_warnings};

#[derive(Args)]
#[command(after_long_help = r#"Each record is one event, whose rows go into one batch:
  {"id": "trade-7", "rows": [{"account": "1001", "asset": "BTC", "change": "-0.25"},
                             {"account": "1002", "asset": "BTC", "change": "0.25"}]}
A deposit or withdrawal also has "flows", such as {"BTC": "-1.5"}, if the ledger's limits demand them.

The ledger keeps the offsets, so this may be killed at any instant. Run a second as a standby.
A new ledger starts at offset 0. If its books already have some events, give --after and --from.

For TLS and SASL, set these variables:
  KAFKA_SECURITY_PROTOCOL   SSL, SASL_SSL or SASL_PLAINTEXT
  KAFKA_SASL_MECHANISM      PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512
  KAFKA_SASL_USERNAME, KAFKA_SASL_PASSWORD
  KAFKA_SSL_CA_LOCATION, KAFKA_SSL_CERTIFICATE_LOCATION, KAFKA_SSL_KEY_LOCATION"#)]
pub struct Kafka {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Some of the brokers, as HOST:PORT with commas between
    #[arg(long, value_name = "LIST")]
    brokers: String,
    /// The topic, all of whose partitions are read
    #[arg(long, value_name = "NAME")]
    topic: String,
    #[command(flatten)]
    columns: ColumnsFlag,
    /// Start afresh behind this id, which must be the last saved. It is ignored once that is done
    #[arg(long, value_name = "M")]
    after: Option<BatchId>,
    /// Every partition's first offset that the books as of --after lack, as in 0:17,1:0
    #[arg(long, value_name = "OFFSETS", requires = "after", value_parser = parse_offsets)]
    from: Option<Box<[u64]>>,
    /// Whether to keep the debits that were held back before --from, or drop them since the books have them
    #[arg(long, value_name = "WHAT", requires = "from", value_parser = ["keep", "drop"])]
    held: Option<String>,
    /// Leave out these events, each as its stop named it, as in 0:17@9f04c2e1,2:100-199@5b1d03aa
    #[arg(long, value_name = "EVENTS")]
    skip: Vec<Skips>,
    /// Drop an event whose id is among any partition's last N offsets. Each takes about 70 bytes
    #[arg(long, value_name = "N", default_value_t = 250_000)]
    remember: u64,
    /// Stop if a debit waits this long for the credit that covers it
    #[arg(long, value_name = "PERIOD", default_value = "60s", value_parser = parse_duration)]
    hold_for: Duration,
    /// Only make this batch and each later one again from the topic, as files for `restore --batch`
    #[arg(long, value_name = "BATCH")]
    remake: Option<BatchNumber>,
}

fn parse_offsets(text: &str) -> Result<Box<[u64]>> {
    let offsets = text.parse::<Places>()?.one_in_each();
    Ok(offsets.context("give one offset for each partition, from partition 0")?.into())
}

fn parse_duration(text: &str) -> Result<Duration> {
    let duration = text.parse::<SignedDuration>().ok().and_then(|it| it.try_into().ok());
    duration.context("give a period such as 90s or 10minutes")
}

impl Kafka {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        note_exchange_warnings();
        let topic = Topic { brokers: self.brokers, name: self.topic, columns: self.columns.get() };
        if let Some(first) = self.remake {
            return on_few_threads(remake(&self.cluster.open()?, &topic, first, output));
        }
        let (offsets, keeps_held) = (self.from.map(Vec::from), self.held.map(|it| it == "keep"));
        let connector = Connector {
            cluster: self.cluster.open()?.into(),
            topic,
            start: self.after.map(|after| Start { after: after.0, offsets, keeps_held }),
            skipped: self.skip.into_iter().collect(),
            remembered: self.remember,
            most_held: self.hold_for,
        };
        let tell = |decided| match decided {
            Decided::Saved { id, batch, root } => {
                Verdict::Saved { batch: BatchNumber(batch), root }.print(BatchId(id), output);
            }
            Decided::Limited { id, reason, event, rows } => {
                let text = ways_on(&self.cluster.path, id, &reason, event, &rows);
                note_at(Level::ERROR, format_args!("id {id} waits: {text}"));
                Verdict::Rejected(text).print(BatchId(id), output);
            }
        };
        on_few_threads(async {
            output.never_wait()?;
            output.keep_exit_code();
            let signal = stop_signal()?;
            tokio::select! {
                Err(error) = connector.run(tell) => Err(error),
                () = signal => Ok(ExitCode::SUCCESS),
            }
        })
    }
}

/// Writes the rows of a batch that breaks a limit, for the approver. Another connector may cut other
/// rows under that id, so the file is named by its bytes, and what somebody has read never changes.
fn ways_on(cluster: &Path, id: u64, reason: &str, event: Option<Skip>, rows: &Rows) -> String {
    let write = || {
        let lines = rows.read()?.into_iter().map(|row| format!("{}\n", in_json(row)));
        let text = String::from_iter(lines);
        let name = format!("awaiting-approval-{id}-{}", hex::encode(&Sha256::digest(&text)[..16]));
        write_batch(&cluster.join("exchange"), &name, &text)
    };
    let approving = match write() {
        Ok(file) => {
            let (cluster, file) = (cluster.display(), file.display());
            format!("Its rows are in {file}, for `rootbook approve -c {cluster} {file} --id {id}`")
        }
        Err(error) => format!("Its rows cannot be written for that: {error:#}"),
    };
    match event {
        Some(event) => format!(
            "{}: {reason}. {approving}. To go on without it, start again with `--skip {event}`",
            event.place()
        ),
        None => format!("{reason}. {approving}"),
    }
}

/// It appears whole or not at all.
fn write_batch(folder: &Path, name: &str, json_lines: &str) -> Result<PathBuf> {
    // An empty file is no batch.
    let (extension, text) = match json_lines.is_empty() {
        true => ("csv", "account,asset,change\n"),
        false => ("jsonl", json_lines),
    };
    let file = folder.join(format!("{name}.{extension}"));
    replace(&file, text, Readers::Owner)?;
    Ok(file)
}

/// The ledger may be gone, so the notes come from its anchor.
async fn remake(
    cluster: &Cluster,
    topic: &Topic,
    first: BatchNumber,
    output: Output,
) -> Result<ExitCode> {
    ensure!(first.0 > 0, "--remake: batch 0 is the first books, which no topic has");
    let anchor = cluster.anchor()?;
    let notes = anchor.notes_after(first - 1, &anchor.last_past_gaps(0).await?).await?;
    ensure!(
        !notes.is_empty(),
        "the anchor has no batch from {first} on that was made from a topic"
    );
    let remaker = topic.remaker().await?;
    for SavedNote { batch, id, note } in notes {
        let cut = Cut::decode(note.as_bytes());
        let cut = cut.with_context(|| format!("the note of batch {batch} is another program's"))?;
        let mut rows = String::new();
        let add = |row: Row| writeln!(rows, "{}", in_json(row)).expect("a string takes any text");
        remaker
            .remake(&cut, add)
            .await
            .with_context(|| format!("cannot make batch {batch} again"))?;
        let file = write_batch(Path::new("."), &id.to_string(), &rows)?;
        let file = file.file_name().expect("it was named").to_string_lossy();
        let fields = json!({ "batch": batch, "id": id, "file": file });
        output.print(fields, format_args!("batch {batch}: --batch {file}"))?;
    }
    Ok(ExitCode::SUCCESS)
}

fn in_json(Row { account, asset, sign, amount }: Row) -> Value {
    let change = format!("{}{}", if sign == Sign::Minus { "-" } else { "" }, Amount(amount));
    json!({ "account": account, "asset": asset.as_str(), "change": change })
}
