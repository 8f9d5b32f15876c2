//! `rootbook bench`.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use indicatif::HumanCount;
use rootbook_admin::{Cluster, make_genesis};
use rootbook_books::Dump;
use rootbook_control::{FollowerGenesis, Plan};
use rootbook_protocol::{Root, Slicing};
use rootbook_workload::Books;
use serde::Serialize;
use tokio::task::block_in_place;

use crate::bare::Bare;
use crate::floor::{Floor, FloorNode};
use crate::local::{Interrupt, Local, Scratch, found, kept_summary};
use crate::naming::OpeningDump;
use crate::report::Report;
use crate::run::{Load, Run};
use crate::stages::{Sent, Stages, Survey};
use crate::table::Table;
use crate::usage::{Meter, Usage};

#[derive(clap::Subcommand, Debug)]
pub enum Bench {
    /// Run the main job under open-loop load, and check every answer
    Cluster(Box<ClusterBench>),
    /// Write a cluster folder of made-up books, for `bench cluster -c`
    Init {
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// Keep the books' hashes here, to spare a later `bench init --no-data` the hashing
        #[arg(long, value_name = "FILE", requires = "no_data")]
        summary: Option<PathBuf>,
        #[command(flatten)]
        books: Books,
        #[command(flatten)]
        plan: Box<Plan>,
    },
    /// Make a node's batch 0 on its own machine, after `bench init --no-data`
    Genesis {
        #[arg(value_name = "DIR/NAME")]
        node: PathBuf,
        /// As given to `bench init`. A ledger node or a worker knows it already
        #[arg(long, value_name = "N", default_value_t = Plan::default().slice_bits)]
        slice_bits: u8,
        #[command(flatten)]
        books: Books,
    },
    /// Measure the least time from a close to a root that the ledger's links and disks allow
    Floor(Floor),
    /// Stand in for a ledger node on its machine, for `bench floor`
    FloorNode(FloorNode),
    /// Stand in for a proof server that has no work to do, for `bench cluster --bare`
    Bare(Bare),
}

#[derive(clap::Args, Debug)]
pub struct ClusterBench {
    /// Use this running cluster, made by `bench init`, instead of starting one
    #[arg(short, long, value_name = "DIR", conflicts_with_all = ["Books", "Plan", "Scratch"])]
    cluster: Option<PathBuf>,
    /// Write a line of JSON for each second to this file
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// Write the table of where the time goes to this file, in Markdown
    #[arg(long, value_name = "FILE", conflicts_with = "proofs_only")]
    table: Option<PathBuf>,
    #[command(flatten)]
    scratch: Scratch,
    #[command(flatten, next_help_heading = "Books")]
    books: Books,
    #[command(flatten, next_help_heading = "Load")]
    load: Load,
    #[command(flatten, next_help_heading = "Cluster")]
    plan: Plan,
}

#[derive(Serialize)]
struct Summary {
    #[serde(flatten)]
    report: Report,
    stages_ms: Stages,
    sent_bytes_a_batch: Option<Sent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    usage: Option<Usage>,
    #[serde(skip)]
    table: Option<String>,
}

impl Bench {
    /// Needs tokio's multi-threaded runtime.
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        let interrupt = Interrupt::listen()?;
        let (root, entries) = match self {
            Self::Cluster(bench) => return bench.run(json, &interrupt).await,
            Self::Floor(floor) => return measure_floor(floor, json, &interrupt).await,
            Self::FloorNode(node) => {
                eprintln!("ready on {}", node.start()?);
                let _stopped = interrupt.ends(std::future::pending::<Result<()>>()).await;
                return Ok(ExitCode::SUCCESS);
            }
            Self::Bare(bare) => {
                return interrupt.ends(bare.serve()).await.map(|()| ExitCode::SUCCESS);
            }
            Self::Init { folder, summary, books, mut plan } => {
                if let Some(file) = summary {
                    let slicing = Slicing::new(plan.slice_bits)?;
                    let kept = || kept_summary(&file, &books, slicing, interrupt.loading());
                    plan.summary = Some(block_in_place(kept)?);
                }
                let made = block_in_place(|| found(&folder, &books, &plan, interrupt.loading()))?;
                (made.root, made.entries)
            }
            Self::Genesis { node, slice_bits, books } => {
                books.validate()?;
                let dump = Dump::Generated(&OpeningDump(books));
                if let Some(follower) = FollowerGenesis::of(&node)? {
                    let (slicing, secret) =
                        (Slicing::new(slice_bits)?, rootbook_protocol::Secret(books.secret()));
                    let entries = block_in_place(|| {
                        follower.write(slicing, &secret, dump, interrupt.loading())
                    })?;
                    print_entries_held(entries, json)?;
                    return Ok(ExitCode::SUCCESS);
                }
                let secret = Some(rootbook_protocol::Secret(books.secret()));
                let made = block_in_place(|| {
                    make_genesis(&node, None, secret, dump, interrupt.loading())
                })?;
                if made.entries != books.entries {
                    print_entries_held(made.entries, json)?;
                    return Ok(ExitCode::SUCCESS);
                }
                (made.root, made.entries)
            }
        };
        print_genesis(root, entries, json)?;
        Ok(ExitCode::SUCCESS)
    }
}

async fn measure_floor(floor: Floor, json: bool, interrupt: &Interrupt) -> Result<ExitCode> {
    // Not the runtime's thread, which an interrupt would have to wait for.
    let (done, measured) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || drop(done.send(floor.measure())));
    let floors = interrupt.ends(async { measured.await? }).await?;
    match json {
        true => writeln!(std::io::stdout(), "{}", serde_json::to_string(&floors)?)?,
        false => write!(std::io::stdout(), "{floors}")?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_genesis(root: Root, entries: u64, json: bool) -> std::io::Result<()> {
    let mut out = std::io::stdout();
    if json {
        writeln!(out, "{}", serde_json::json!({ "batch": 0, "root": root, "entries": entries }))
    } else {
        writeln!(out, "Batch 0 has {} entries, and the root {root}", HumanCount(entries))
    }
}

fn print_entries_held(entries: u64, json: bool) -> std::io::Result<()> {
    let mut out = std::io::stdout();
    if json {
        writeln!(out, "{}", serde_json::json!({ "batch": 0, "entries": entries }))
    } else {
        writeln!(out, "This node holds {} entries of batch 0", HumanCount(entries))
    }
}

impl ClusterBench {
    async fn run(self, json: bool, interrupt: &Interrupt) -> Result<ExitCode> {
        self.load.validate()?;
        let create = |path: &PathBuf| {
            File::create(path).with_context(|| format!("cannot write {}", path.display()))
        };
        let timeline = self.timeline.as_ref().map(create).transpose()?;
        let table_file = self.table.as_ref().map(create).transpose()?;
        let summary = match &self.cluster {
            Some(path) => {
                interrupt.ends(self.measure(&Cluster::open(path)?, None, timeline)).await?
            }
            None => self.measure_locally(timeline, interrupt).await?,
        };

        let mut out = std::io::stdout();
        if json {
            writeln!(out, "{}", serde_json::to_string(&summary)?)?;
        } else {
            summary.usage.iter().try_for_each(|usage| write!(out, "\n{usage}"))?;
            write!(out, "\n{}", summary.stages_ms)?;
            summary.sent_bytes_a_batch.iter().try_for_each(|sent| write!(out, "{sent}"))?;
            write!(out, "\n{}", summary.report)?;
        }
        if let Some((mut file, table)) = table_file.zip(summary.table) {
            file.write_all(table.as_bytes()).context("cannot write the table")?;
        }
        Ok(if summary.report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    async fn measure_locally(
        &self,
        timeline: Option<File>,
        interrupt: &Interrupt,
    ) -> Result<Summary> {
        let max_rows = self.plan.max_rows.max(self.load.traffic.changes);
        let plan = Plan { max_rows, ..self.plan.clone() };
        let began = Instant::now();
        let mut local = Local::start(&self.scratch, &self.books, &plan, interrupt)?;
        let cluster = local.cluster.clone();
        eprintln!("Made {} entries in {:.1?}", HumanCount(local.founded.entries), began.elapsed());
        if self.scratch.keep {
            eprintln!("The cluster's folder is {}", cluster.path().display());
        }
        let began = Instant::now();
        interrupt.ends(local.ready()).await?;
        eprintln!("Started {plan:?} in {:.1?}", began.elapsed());
        interrupt.ends(self.measure(&cluster, Some(&mut local), timeline)).await
    }

    async fn measure(
        &self,
        cluster: &Cluster,
        mut local: Option<&mut Local>,
        mut timeline: Option<File>,
    ) -> Result<Summary> {
        // Before the schedule is made, since no moment can be earlier than its clock.
        let transport = cluster.transport()?;
        let mut run = Run::start(cluster, self.load.clone()).await?;
        let meter = local.as_deref().map(Meter::start).transpose()?;
        let mut survey =
            Survey::new(transport, run.timetable(), self.table.as_ref().map(|_| Table::default()));
        let each_second = async {
            while let Some(second) = run.next_second().await {
                eprintln!("{second}");
                if let Some(timeline) = &mut timeline {
                    let line = serde_json::to_string(&second)? + "\n";
                    timeline.write_all(line.as_bytes()).context("cannot write the timeline")?;
                }
                local.as_deref_mut().map_or(Ok(()), Local::check_running)?;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            ended = each_second => ended?,
            // Whoever submits asks. A crowd of generators would be a load on the ledger nodes.
            never = survey.keep_asking(), if !self.load.proofs_only => never,
        }
        let usage = meter.map(|meter| meter.read());
        if !self.load.proofs_only {
            survey.finish().await;
        }
        let (stages_ms, sent_bytes_a_batch) = (survey.stages(), survey.sent_a_batch());
        let report = run.finish().await;
        local.map_or(Ok(()), Local::check_running)?;
        let table = survey.table(&report).await;
        Ok(Summary { report, stages_ms, sent_bytes_a_batch, usage, table })
    }
}
