//! `spool add`, `spool drain` and `spool follow`.

use std::collections::BTreeSet;
use std::io::Cursor;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use rootbook_books::{Input, read_batch, restate};
use rootbook_client::submit::CloseTime;
use rootbook_exchange::spool::{self, Adding, Drain, Event, Format, Name, Stop, Until};
use rootbook_io::SystemClock;
use rootbook_node::stop_signal;
use rootbook_protocol::BatchId;
use serde_json::json;
use tracing::Level;

use super::flows::FlowsFlag;
use super::jump::JumpFlag;
use super::past::ClosedAtFlag;
use super::submit::UNKNOWN;
use super::threads::on_this_thread;
use super::{ClusterFlag, NotationFlag};
use crate::input::{name_of, read_whole_rows};
use crate::output::{Output, counted, harmless, note_at, note_exchange_warnings};

#[derive(Subcommand)]
pub enum Spool {
    /// Check a batch file, and put it in a spool folder with its checksum. Needs no cluster
    Add(Add),
    /// Submit a spool's batches in order, until it is empty. Exits 1 if one cannot be saved, 2 if that is
    /// not known
    Drain(Submitter),
    /// Submit a spool's batches in order, and each new one as it comes, until Ctrl-C
    Follow(Submitter),
}

impl Spool {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Add(add) => add.run(output),
            Self::Drain(submitter) => Ok(submitter.run(Until::Empty, output)),
            Self::Follow(submitter) => Ok(submitter.run(Until::Forever, output)),
        }
    }
}

#[derive(Args)]
pub struct Add {
    /// The spool folder, which is made if it is missing
    spool: PathBuf,
    /// Credits and debits, or new balances, as CSV or JSON Lines; - for standard input
    file: PathBuf,
    /// The exchange's own increasing number for the batch
    #[arg(long, value_name = "N")]
    id: BatchId,
    /// The id of the batch before it [default: that of the batch that is replaced, or else N - 1]
    #[arg(long, value_name = "M")]
    after: Option<BatchId>,
    #[command(flatten)]
    jump: JumpFlag,
    /// Take the place of a batch that is already spooled, to mend it
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    closed_at: ClosedAtFlag,
    #[command(flatten)]
    flows: FlowsFlag,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Add {
    fn run(self, output: Output) -> Result<ExitCode> {
        let began = CloseTime::now(&SystemClock);
        let (contents, ending) = read_whole_rows(&self.file, spool::MOST_BATCH_MIB)?;
        let got = ending.got_at(began).unwrap_or_else(|| CloseTime::now(&SystemClock));
        let input = |contents| Input::from_stream(Cursor::new(contents)).with_ending(ending);
        let opened = || self.notation.apply(input(contents.clone()));
        let batch = read_batch(opened().telling_ignored(super::note_ignored), u32::MAX);
        let batch = batch.with_context(|| name_of(&self.file))?;

        // A replacement with no rows drops the batch, and its flows with it.
        let is_dropping = self.replace && batch.rows.count() == 0;
        let flows = self.flows.read(&self.file)?.or(is_dropping.then(Default::default));

        let spool = spool::Spool::create(&self.spool)?;
        let replaced = if self.replace { spool.batches_with(self.id.0)? } else { BTreeSet::new() };
        if self.notation.mark().is_none()
            && let Some(old) = replaced.iter().find(|old| old.decimal_mark().is_some())
            && let Ok(as_before) =
                read_batch(opened().with_decimal_mark(old.decimal_mark()), u32::MAX)
        {
            ensure!(
                as_before.rows.read()? == batch.rows.read()?,
                "{} has other amounts with the decimal mark of {old}, so give --decimal-mark",
                name_of(&self.file)
            );
        }
        // A spooled file's name has no room for its columns.
        let (contents, is_json_lines, mark) = match self.notation.columns.get().are_stated() {
            true => {
                let restated = restate(self.notation.apply(input(contents)), batch.rows.kind())?;
                (restated, batch.rows.count() > 0, None)
            }
            false => (contents, batch.is_json_lines, self.notation.mark()),
        };
        let format = if is_json_lines { Format::JsonLines } else { Format::Csv };
        let after = self.predecessor(&replaced)?;
        if replaced.iter().all(|old| old.after != after) {
            self.jump.check(after, self.id.0)?;
        }
        let name = Name::new(self.id.0, after, format).context("--id must be above --after")?;
        let name = name.with_decimal_mark(mark);
        let adding =
            Adding { replace: self.replace, closed_ms: self.closed_at.of_batch(), now_ms: None };
        spool.add_with_flows(&name, &contents, flows.as_ref(), adding, got)?;

        let rows = batch.rows.count();
        let fields =
            json!({ "file": name.to_string(), "id": self.id, "after": after, "rows": rows });
        output.print(fields, format!("spooled: {name}, {}", counted(rows.into(), "row", "rows")))
    }

    fn predecessor(&self, replaced: &BTreeSet<Name>) -> Result<u64> {
        match (self.after, replaced.first()) {
            (Some(after), _) => Ok(after.0),
            (None, None) => Ok(self.id.0.saturating_sub(1)),
            (None, Some(old)) => {
                ensure!(
                    replaced.iter().all(|other| other.after == old.after),
                    "the files with id {} follow different ids, so give --after",
                    self.id
                );
                Ok(old.after)
            }
        }
    }
}

#[derive(Args)]
pub struct Submitter {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// The spool folder
    spool: PathBuf,
    /// Delete each batch once the store has it. Until then it is in saved/until-stored/, where the next
    /// run finds it [default: keep it in saved/]
    #[arg(long)]
    delete: bool,
}

impl Submitter {
    fn run(self, until: Until, output: Output) -> ExitCode {
        if until == Until::Empty {
            output.keep_exit_code();
        }
        on_this_thread(self.submit(until, output)).unwrap_or_else(|error| {
            output.fail(&error);
            ExitCode::from(UNKNOWN)
        })
    }

    async fn submit(self, until: Until, output: Output) -> Result<ExitCode> {
        output.never_wait()?;
        note_exchange_warnings();
        let drain = Drain {
            cluster: self.cluster.open()?.into(),
            spool: spool::Spool::open(&self.spool)?,
            until,
            delete: self.delete,
        };
        let (mut saved, mut newest) = (0, None);
        let say = |line: String| _ = (!output.json).then(|| output.print((), line));
        let tell = |event: Event| match event {
            Event::Saved { file, batch, root } => {
                (saved, newest) = (saved + 1, Some((file.id, batch, root)));
                say(format!("saved: id {} is batch {batch}, root {root}", file.id));
            }
            Event::InGenesis { file } => say(format!("passed: id {} is in genesis", file.id)),
            Event::Outage { cause } => {
                note_at(Level::WARN, format_args!("waiting for the ledger: {cause}"))
            }
            Event::Stopped(stop) => note_at(Level::ERROR, format_args!("STOPPED: {stop}")),
            Event::Ignored { file } => note_at(
                Level::WARN,
                format_args!(
                    "ignored: {} is not named as a batch, such as 42.csv or 57.after-42.jsonl",
                    harmless(file)
                ),
            ),
        };
        let signal = stop_signal()?;
        let mut is_interrupted = true;
        let (stop, code) = tokio::select! {
            stop = drain.run(tell) => match stop.inspect(|_| is_interrupted = false)? {
                None => (None, ExitCode::SUCCESS),
                Some(stop @ (Stop::Unreadable { .. } | Stop::SlowClock { .. })) => (Some(stop.to_string()), UNKNOWN.into()),
                Some(stop) => (Some(stop.to_string()), ExitCode::FAILURE),
            },
            () = signal => match until {
                Until::Empty => (Some("interrupted".to_owned()), UNKNOWN.into()),
                Until::Forever => (None, ExitCode::SUCCESS),
            },
        };
        if let Some(stop) = &stop {
            note_at(Level::ERROR, format_args!("STOPPED: {stop}"));
        }
        let (id, batch, root) = newest
            .map_or(Default::default(), |(id, batch, root)| (Some(id), Some(batch), Some(root)));
        let fields =
            json!({ "saved": saved, "id": id, "batch": batch, "root": root, "stopped": stop });
        output.print(fields, format!("Saved {}.", counted(saved, "batch", "batches")))?;
        if !is_interrupted {
            // The work is done, so a slow reader holds up nothing now.
            let signal = stop_signal()?;
            tokio::select! {
                () = output.until_read() => {}
                () = signal => {}
            }
        }
        Ok(code)
    }
}
