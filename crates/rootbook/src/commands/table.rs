//! Every command, grouped by who uses it, and the threads that each runs on.
//!
//! `rootbook --help` shows each group under its doc comment, with each command's first sentence.

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

use super::threads::{on_every_core, on_this_thread};
use super::{
    anchor, auditor, backup, books, can_stop, certificates, check, control, desk, dismiss, explain,
    feed_servers, issue, join, kafka, keepers, ledger, limits, link_service, links, max_rows,
    monitor, past,
};
use super::{
    prove, prover, reconcile, run, signing_key, sites, split_keys, spool, status, stream, submit,
    trace, upgrade, verify,
};
use crate::help::Group;
use crate::output::Output;
use crate::tools;

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Start(Start),
    #[command(flatten)]
    Exchange(Exchange),
    #[command(flatten)]
    User(User),
    #[command(flatten)]
    Audit(Audit),
    #[command(flatten)]
    Operate(Operate),
    #[command(flatten)]
    Test(Test),
}

impl Command {
    pub fn groups() -> [Group; 6] {
        [
            Group::of::<Start>(),
            Group::of::<Exchange>(),
            Group::of::<User>(),
            Group::of::<Audit>(),
            Group::of::<Operate>(),
            Group::of::<Test>(),
        ]
    }

    pub fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Start(command) => command.run(output),
            Self::Exchange(command) => command.run(output),
            Self::User(command) => command.run(output),
            Self::Audit(command) => command.run(output),
            Self::Operate(command) => command.run(output),
            Self::Test(_) => tools::hand_over(),
        }
    }
}

/// To start
#[derive(Subcommand)]
pub enum Start {
    /// Run the main job on made-up data, with a live view
    Demo,
    /// Write a new cluster's folder, from a dump of the books
    Init(Box<books::Init>),
    /// Start every node of a cluster, and stop them on Ctrl-C
    Up(run::Up),
    /// Show every node's position
    Status(status::Status),
}

impl Start {
    fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Demo => tools::hand_over(),
            Self::Init(init) => on_this_thread(init.run(output)),
            Self::Up(up) => on_this_thread(up.run(output)),
            Self::Status(status) => on_this_thread(status.run(output)),
        }
    }
}

/// For the exchange
#[derive(Subcommand)]
pub enum Exchange {
    /// Submit a batch. Exits 0 if saved, 1 if rejected, 2 if not yet known
    Submit(submit::Submit),
    /// Say for certain what became of a batch
    Outcome(submit::Ask),
    /// Submit batches from standard input, sending each row as it comes. Exits 1 at the first that
    /// cannot be saved
    Stream(stream::Stream),
    /// Turn a Kafka topic's events into batches, each exactly once
    Kafka(Box<kafka::Kafka>),
    /// Keep batches in a folder, and submit them through any outage
    #[command(subcommand)]
    Spool(spool::Spool),
    /// Issue an account's proof key and certificate
    Key(issue::Key),
    /// Make the link at which a user checks their balances in a browser
    Link(issue::Link),
    /// Show or set how long proof servers honour a link
    Links(links::Links),
    /// Make links for the web tier, which then needs no secret
    LinkService(link_service::LinkService),
    /// Compute the root of a dump, with no cluster
    Root(books::Root),
    /// List where a dump differs from a published batch. Exits 0 if nowhere, 2 if it cannot tell
    Reconcile(reconcile::Reconcile),
    /// Show or set how long every batch is kept
    Retention(past::Retention),
    /// Keep a batch provable past the retention
    Pin(past::Pin),
    /// Withdraw a `pin`
    Unpin(past::Unpin),
}

impl Exchange {
    fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Submit(submit) => Ok(submit.run(output)),
            Self::Outcome(ask) => Ok(ask.run(output)),
            Self::Stream(stream) => Ok(stream.run(output)),
            Self::Kafka(kafka) => kafka.run(output),
            Self::Spool(spool) => spool.run(output),
            Self::Key(key) => key.run(output),
            Self::Link(link) => link.run(output),
            Self::Links(links) => on_this_thread(links.run(output)),
            Self::LinkService(service) => on_every_core(service.run(output)),
            Self::Root(root) => root.run(output),
            Self::Reconcile(reconcile) => on_every_core(reconcile.run(output)),
            Self::Retention(retention) => on_this_thread(retention.run(output)),
            Self::Pin(pin) => on_this_thread(pin.run(output)),
            Self::Unpin(unpin) => on_this_thread(unpin.run(output)),
        }
    }
}

/// For users
#[derive(Subcommand)]
pub enum User {
    /// Fetch and check a proof, and print its receipt
    Prove(Box<prove::Prove>),
    /// Check a receipt or a statement offline
    Verify(Box<verify::Verify>),
}

impl User {
    fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Prove(prove) if prove.may_hash_cells() => on_every_core(prove.run(output)),
            Self::Prove(prove) => on_this_thread(prove.run(output)),
            Self::Verify(verify) => on_this_thread(verify.run(output)),
        }
    }
}

/// For auditors and regulators
#[derive(Subcommand)]
pub enum Audit {
    /// Make, enrol or revoke an auditor, or compare auditors' heads
    #[command(subcommand)]
    Auditor(auditor::Auditor),
    /// Run an auditor's evidence again, and say who is wrong and where
    Explain(explain::Explain),
    /// List the batches that are kept, and the pinned ones
    Pins(past::Pins),
    /// Rebuild a past batch's entries, and check them against its root
    Rebuild(past::Rebuild),
    /// Say what is owed in each asset at a batch. It can write a statement that anyone can verify
    Totals(past::Totals),
    /// List an account's changes over a period, for anyone to verify
    Statement(Box<past::Statement>),
    /// Print the trust file of a batch's time
    Trust(past::TrustFile),
}

impl Audit {
    fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Auditor(auditor) => on_this_thread(auditor.run(output)),
            Self::Explain(explain) => explain.run(output),
            Self::Pins(pins) => on_this_thread(pins.run(output)),
            Self::Rebuild(rebuild) => on_every_core(rebuild.run(output)),
            Self::Totals(totals) => on_every_core(totals.run(output)),
            Self::Trust(trust) => on_this_thread(trust.run(output)),
            Self::Statement(statement) => on_every_core(statement.run(output)),
        }
    }
}

/// For operators
#[derive(Subcommand)]
pub enum Operate {
    /// Run one node in the foreground
    Node(run::Node),
    /// Make a node's folder on its own machine, from a token
    Join(join::Join),
    /// Make a ledger node's data on its machine, after `init --no-data`
    Genesis(books::Genesis),
    /// Serve a live status page, and all nodes' metrics for Prometheus
    Monitor(monitor::Monitor),
    /// Say where a recent batch's time went. It names the slowest phase and machine
    Trace(trace::Trace),
    /// Say whether the cluster can do without a node or site just now. Exits 0 if so
    CanStop(can_stop::CanStop),
    /// Show or set which site each machine is in
    Sites(sites::Sites),
    /// Show or raise the most rows in one batch. Exits 1 if nodes must restart first
    MaxRows(max_rows::MaxRows),
    /// Show or set how far one batch may move each asset's total
    Limits(limits::Limits),
    /// With the approver's key, let one batch pass the limits
    Approve(limits::Approve),
    /// Let a restarted ledger go on without witnesses that are gone
    Dismiss(dismiss::Dismiss),
    /// Look for damage in a stopped node's data
    Check(check::Check),
    /// Copy the store to a folder or bucket, or check a copy
    Backup(backup::Backup),
    /// Make the ledger again from survivors, the store or a backup. They end level with all that was published
    Restore(backup::Restore),
    /// Give a ledger node, worker or relay a new address
    Move(run::Move),
    /// Add or remove a ledger node, or split one over workers
    #[command(subcommand)]
    Ledger(ledger::Ledger),
    /// Add or remove a relay
    #[command(subcommand)]
    Relay(feed_servers::Relay),
    /// Add or remove a node that packs, snapshots and scrubs the store
    #[command(subcommand)]
    Keeper(keepers::Keeper),
    /// Add or remove a proof server, for all keys or a range of them
    #[command(subcommand)]
    Prover(prover::Prover),
    /// Add or remove the support desk. It can ask about accounts, and change nothing
    #[command(subcommand)]
    Desk(desk::Desk),
    /// Change the key that signs the ledger's headers
    #[command(subcommand)]
    SigningKey(signing_key::SigningKey),
    /// Change members' TLS keys, or the cluster's authority. No node restarts
    #[command(subcommand)]
    Certificates(certificates::Certificates),
    /// Show who changed the cluster, or set who may
    #[command(subcommand)]
    Control(control::Control),
    /// Move the anchor, or replace one that is lost
    #[command(subcommand)]
    Anchor(anchor::Anchor),
    /// Move an earlier release's cluster and its history to a store. It is safe to repeat
    Upgrade(upgrade::Upgrade),
    /// Give an earlier release's folder a key for each job
    SplitKeys(split_keys::SplitKeys),
}

impl Operate {
    fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Node(node) => node.run(output),
            Self::Join(join) => on_this_thread(join.run(output)),
            Self::Genesis(genesis) => on_this_thread(genesis.run(output)),
            Self::Monitor(monitor) => on_this_thread(monitor.run(output)),
            Self::Trace(trace) => on_this_thread(trace.run(output)),
            Self::CanStop(question) => on_this_thread(question.run(output)),
            Self::Sites(sites) => sites.run(output),
            Self::MaxRows(limit) => on_this_thread(limit.run(output)),
            Self::Limits(limits) => on_this_thread(limits.run(output)),
            Self::Approve(batch) => on_this_thread(batch.run(output)),
            Self::Dismiss(names) => on_this_thread(names.run(output)),
            Self::Check(check) => check.run(output),
            Self::Backup(backup) => on_every_core(backup.run(output)),
            Self::Restore(restore) => on_every_core(restore.run(output)),
            Self::Move(moving) => on_this_thread(moving.run(output)),
            Self::Ledger(ledger) => on_this_thread(ledger.run(output)),
            Self::Keeper(keeper) => on_this_thread(keeper.run(output)),
            Self::Relay(relay) => on_this_thread(relay.run(output)),
            Self::Desk(desk) => on_this_thread(desk.run(output)),
            Self::Prover(prover) => on_this_thread(prover.run(output)),
            Self::SigningKey(step) => on_this_thread(step.run(output)),
            Self::Certificates(step) => on_this_thread(step.run(output)),
            Self::Control(control) => on_this_thread(control.run(output)),
            Self::Anchor(step) => on_every_core(step.run(output)),
            Self::Upgrade(upgrade) => on_every_core(upgrade.run(output)),
            Self::SplitKeys(separate) => on_this_thread(separate.run(output)),
        }
    }
}

/// To measure and test
#[derive(Subcommand)]
pub enum Test {
    /// Measure a cluster under load
    Bench,
    /// Cause faults in real processes, and check every promise
    Torture,
    /// Run any verifier or auditor through the conformance suite
    Conform,
}
