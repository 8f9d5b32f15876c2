//! The `rootbook` command. `docs/commands.md` is its manual.

mod allocator;
mod commands;
mod listing;
mod logging;
mod output;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tokio::runtime::Builder;

use commands::{auditor, books, check, explain, prove, prover, run, signing_key, status, submit};
use commands::{backup, can_stop, certificates};
use commands::{issue, past, reconcile, spool};
use output::Output;

/// Not the customary 2, which from `submit` means that the outcome is unknown.
const USAGE_ERROR: u8 = 64;

/// A verifiable ledger store: each batch of changes becomes one root that auditors reproduce and
/// users check their balances against.
#[derive(Parser)]
#[command(version, max_term_width = 100)]
struct Arguments {
    /// Print JSON, and nothing else, on standard output
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the main job on made-up data, with a live view
    Demo(rootbook_load::Demo),
    /// Write a new cluster's folder, with a dump of the books as batch 0
    Init(books::Init),
    /// Start every node of a cluster, and stop them on Ctrl-C
    Up(run::Up),
    /// Run one node in the foreground
    Node(run::Node),
    /// Submit a batch. Exits 0 if saved, 1 if rejected, 2 if not yet known
    Submit(submit::Submit),
    /// Say for certain what became of a batch
    Outcome(submit::Ask),
    /// Keep batches in a folder, and submit them from it through any outage
    #[command(subcommand)]
    Spool(spool::Spool),
    /// Show every node's position
    Status(status::Status),
    /// Serve a live status page, and every node's metrics for Prometheus
    Monitor(commands::monitor::Monitor),
    /// Issue an account's proof key and certificate
    Key(issue::Key),
    /// Make the link at which a user checks their balances in a browser
    Link(issue::Link),
    /// Fetch and check a proof, and print its receipt
    Prove(prove::Prove),
    /// Check a receipt, or a statement of totals, offline
    Verify(prove::Verify),
    /// Compute the root of a dump, with no cluster
    Root(books::Root),
    /// List where a dump differs from a published batch. Exits 0 if nowhere, 2 if it cannot tell
    Reconcile(reconcile::Reconcile),
    /// List the old batches that stay provable, and those that can be rebuilt
    Pins(past::Pins),
    /// Keep a batch provable after it leaves the latest 100
    Pin(past::Pin),
    /// Withdraw a `pin`
    Unpin(past::Unpin),
    /// Rebuild every entry of a past batch, and check them against its header
    Rebuild(past::Rebuild),
    /// Say what is owed in each asset at a batch, and write a statement that anyone can verify
    Totals(past::Totals),
    /// Make an outside auditor's key, enrol or revoke an auditor, or compare auditors' heads
    #[command(subcommand)]
    Auditor(auditor::Auditor),
    /// Add or remove a proof server, for all keys or for a range of them
    #[command(subcommand)]
    Prover(prover::Prover),
    /// Change the key that signs the ledger's headers
    #[command(subcommand)]
    SigningKey(signing_key::SigningKey),
    /// Change members' TLS keys, or the cluster's authority, with no restart
    #[command(subcommand)]
    Certificates(certificates::Certificates),
    /// Say whether the cluster can do without a node just now. Exits 0 if so
    CanStop(can_stop::CanStop),
    /// Copy a running ledger to a folder, bring such a copy up to date, or check one
    Backup(backup::Backup),
    /// Make new ledger nodes from a backup, level with all that was published
    Restore(backup::Restore),
    /// Give a ledger node or relay a new address
    Move(run::Move),
    /// Make a ledger node's data on its own machine, after `init --no-data`
    Genesis(books::Genesis),
    /// Look for damage in a stopped node's data
    Check(check::Check),
    /// Run an auditor's evidence again, and say who is wrong and where
    Explain(explain::Explain),
    /// Run any verifier or auditor through the conformance suite
    Conform(rootbook_conform::Conform),
    /// Put this program's own verifier and auditor behind the conformance line protocol
    #[command(hide = true)]
    Subject(rootbook_conform::Production),
    /// Cause faults under load on real processes, and check that every promise holds
    Torture(rootbook_torture::Torture),
    /// How `torture` starts its nodes: on a disk and a clock that misbehave to order
    #[command(hide = true)]
    TorturedNode(run::Node),
    /// Measure a cluster under load
    #[command(subcommand)]
    Bench(rootbook_load::Bench),
}

impl Command {
    fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Demo(demo) => on_every_core(demo.run()),
            Self::Init(init) => on_this_thread(init.run(output)),
            Self::Up(up) => on_this_thread(up.run(output)),
            Self::Node(node) => node.run(output),
            Self::Submit(submit) => on_this_thread(submit.run(output)),
            Self::Outcome(ask) => on_this_thread(ask.run(output)),
            Self::Spool(spool) => on_this_thread(spool.run(output)),
            Self::Status(status) => on_this_thread(status.run(output)),
            Self::Monitor(monitor) => on_this_thread(monitor.run(output)),
            Self::Key(key) => key.run(output),
            Self::Link(link) => link.run(output),
            Self::Prove(prove) => on_this_thread(prove.run(output)),
            Self::Verify(verify) => verify.run(output),
            Self::Root(root) => root.run(output),
            Self::Reconcile(reconcile) => on_every_core(reconcile.run(output)),
            Self::Pins(pins) => on_this_thread(pins.run(output)),
            Self::Pin(pin) => on_this_thread(pin.run(output)),
            Self::Unpin(unpin) => on_this_thread(unpin.run(output)),
            Self::Rebuild(rebuild) => on_every_core(rebuild.run(output)),
            Self::Totals(totals) => on_every_core(totals.run(output)),
            Self::Auditor(auditor) => on_this_thread(auditor.run(output)),
            Self::Prover(prover) => prover.run(output),
            Self::SigningKey(step) => on_this_thread(step.run(output)),
            Self::Certificates(step) => on_this_thread(step.run(output)),
            Self::CanStop(question) => on_this_thread(question.run(output)),
            Self::Backup(backup) => on_every_core(backup.run(output)),
            Self::Restore(restore) => on_every_core(restore.run(output)),
            Self::Move(moving) => moving.run(output),
            Self::Genesis(genesis) => on_this_thread(genesis.run(output)),
            Self::Check(check) => check.run(output),
            Self::Explain(explain) => explain.run(output),
            Self::Conform(conform) => conform.run(output.json),
            Self::Torture(torture) => on_every_core(torture.run(output.json)),
            Self::TorturedNode(node) => node.run_tortured(output),
            Self::Subject(production) => production.run(),
            Self::Bench(bench) => on_every_core(bench.run(output.json)),
        }
    }
}

fn on_this_thread(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    block_on(Builder::new_current_thread(), command)
}

fn on_every_core(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    block_on(Builder::new_multi_thread(), command)
}

fn block_on(
    mut builder: Builder,
    command: impl Future<Output = Result<ExitCode>>,
) -> Result<ExitCode> {
    let runtime = builder.enable_all().build()?;
    let ended = runtime.block_on(command);
    // A name lookup that timed out may still be running, and must not hold up the exit.
    runtime.shutdown_background();
    ended
}

fn main() -> ExitCode {
    let Arguments { json, command } = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => {
            let json = std::env::args_os().any(|argument| argument == "--json");
            Output { json }.error_in_json(error.to_string().trim());
            let _nowhere_to_complain = error.print();
            return ExitCode::from(USAGE_ERROR);
        }
        Err(help) => help.exit(),
    };
    rootbook_cluster::raise_file_limit();
    let output = Output { json };
    command.run(output).unwrap_or_else(|error| {
        let message = output::with_causes(&error);
        output.error_in_json(&message);
        output::note(format_args!("error: {message}"));
        ExitCode::FAILURE
    })
}
