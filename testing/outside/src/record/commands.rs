//! What people do with the `rootbook` command.

use std::{
    fs, iter,
    path::PathBuf,
    process::Stdio,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use rootbook_checker::record::{Command, Event, NodeStatus, Purpose, Status};
use rootbook_workload::Slot;
use serde_json::Value;
use tokio::{io::AsyncReadExt, process, time::timeout};

use super::run::{Run, pause};

const LEAST_LIMIT_MS: u64 = 300_000;

pub fn dump_path(run: &Run) -> PathBuf {
    run.options.record.join("dump.csv")
}

fn receipt_path(run: &Run, slot: Slot) -> PathBuf {
    run.options.record.join(format!("receipt-{}.json", slot))
}

/// Gives the command's JSON, if it succeeded.
pub async fn run(run: &Run, purpose: Purpose) -> Option<Value> {
    run_for(run, purpose, LEAST_LIMIT_MS.max(run.options.recovery_seconds * 1000)).await
}

/// Kills the command when its time is up.
pub async fn run_for(run: &Run, purpose: Purpose, limit_ms: u64) -> Option<Value> {
    let began = run.now();
    let (exit, output) = match execute(command_line(run, purpose), limit_ms).await {
        Ok(ending) => ending,
        Err(error) => (None, error.to_string()),
    };
    let json = serde_json::from_str(&output).ok().filter(|_| exit == Some(0));
    run.tell(Event::Command(Command { purpose, span: run.since(began), exit, output }));
    json
}

async fn execute(mut command: process::Command, limit_ms: u64) -> Result<(Option<i32>, String)> {
    let mut child =
        command.stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    let mut stdout = child.stdout.take().expect("it is piped");
    let mut output = Vec::new();
    if timeout(Duration::from_millis(limit_ms), stdout.read_to_end(&mut output)).await.is_err() {
        child.start_kill()?;
    }
    // Until it is reaped, a killed submitter still holds its spool.
    Ok((child.wait().await?.code(), String::from_utf8(output)?))
}

fn rootbook(run: &Run) -> process::Command {
    let mut command = process::Command::new(&run.options.rootbook);
    command.arg("--json").env("ROOTBOOK_CLUSTER", &run.options.cluster);
    command
}

/// It prints every node even when it fails for some of them.
pub async fn status(run: &Run) -> Option<Vec<NodeStatus>> {
    let (began, mut command) = (run.now(), rootbook(run));
    command.arg("status");
    let (_, output) = execute(command, LEAST_LIMIT_MS).await.ok()?;
    let mut printed: Value = serde_json::from_str(&output).ok()?;
    let nodes: Vec<_> = serde_json::from_value(printed["nodes"].take()).ok()?;
    run.tell(Event::Status(Status { span: run.since(began), nodes: nodes.clone() }));
    Some(nodes)
}

pub fn command_line(run: &Run, purpose: Purpose) -> process::Command {
    let options = &run.options;
    let file = |name| options.record.join(name);
    let trust = options.trust_file();
    let mut command = rootbook(run);
    match purpose {
        Purpose::Prove(slot) => {
            command.args(["prove", &run.books.account(slot), run.books.asset(slot)])
        }
        Purpose::ProveAt(slot, batch) => command.args([
            "prove",
            &run.books.account(slot),
            run.books.asset(slot),
            "--batch",
            &batch.to_string(),
        ]),
        Purpose::VerifyReceipt(slot) => {
            command.arg("verify").arg(receipt_path(run, slot)).arg("--trust").arg(trust)
        }
        Purpose::Drain { .. } => command.args(["spool", "drain", "--delete"]).arg(file("spool")),
        Purpose::Stream { after, .. } => command.args(["stream", "--after", &after.to_string()]),
        Purpose::Pin(batch) => {
            command.args(["pin", "--keep=7years", "--batch", &batch.to_string()])
        }
        Purpose::PinAgain(batch) => {
            command.args(["pin", "--keep=1day", "--batch", &batch.to_string()])
        }
        Purpose::Unpin(batch) => command.args(["unpin", "--batch", &batch.to_string()]),
        Purpose::Retention { keep_ms } => {
            let flags = keep_ms.map(|ms| [format!("--keep={ms}ms"), "--drop-older".into()]);
            command.arg("retention").args(flags.into_iter().flatten())
        }
        Purpose::ListStore => command.args(["pins", "--offline"]),
        Purpose::CheckStore => command.args(["check", "--store"]).arg(&options.cluster),
        Purpose::Restore => command.arg("restore"),
        Purpose::RebuildAt { time_ms } => {
            let time = humantime::format_rfc3339(UNIX_EPOCH + Duration::from_millis(time_ms));
            command.args(["rebuild", "--at", &time.to_string()])
        }
        Purpose::Totals(batch) => command
            .args(["totals", "--reveal-balances", "--batch", &batch.to_string(), "--out"])
            .arg(file("totals.json")),
        Purpose::VerifyTotals(_) => {
            command.arg("verify").arg(file("totals.json")).arg("--trust").arg(trust)
        }
        Purpose::Backup => command.arg("backup").arg(file("backup")),
        Purpose::VerifyBackup => {
            command.args(["backup", "--verify"]).arg(file("backup")).arg("--trust").arg(trust)
        }
        Purpose::Reconcile { id, .. } => command
            .args(["reconcile", "--id", &id.to_string(), "--scratch"])
            .args([&options.record, &dump_path(run)]),
    };
    command
}

pub async fn statuses(run: Arc<Run>) {
    loop {
        status(&run).await;
        pause(1000).await;
    }
}

pub async fn receipts(run: Arc<Run>) {
    // Slot 15 starts at zero, so both kinds are kept before any key changes.
    let first = [0, 15].into_iter();
    for slot in first.chain(iter::repeat_with(|| fastrand::u32(..run.books.slots()))) {
        if let Some(receipt) = self::run(&run, Purpose::Prove(slot)).await {
            keep_if_first(&run, slot, &receipt);
        }
        pause(250).await;
    }
}

fn keep_if_first(run: &Run, slot: Slot, receipt: &Value) {
    let mut kept = run.kept_receipts.lock().expect("no holder panics");
    let place = &mut kept[usize::from(receipt["balance"].is_null())];
    if place.is_none() && fs::write(receipt_path(run, slot), receipt.to_string()).is_ok() {
        *place = Some(slot);
    }
}

/// Begins early in the run, so that faults fall on the pin and the backup while they are written.
pub async fn pin_and_back_up(run: Arc<Run>) {
    pause(run.options.seconds * 1000 / 5).await;
    tokio::join!(pin(&run, run.newest()), back_up(&run));
}

async fn back_up(run: &Run) {
    loop {
        self::run(run, Purpose::Backup).await;
        pause(run.options.seconds * 1000 / 30).await;
        if !run.is_loading() {
            break;
        }
    }
}

/// Pins a batch that has long left the window, so that the store must give it and its cosignatures.
pub async fn pin_late(run: Arc<Run>) {
    pause(run.options.seconds * 1000 / 2).await;
    pin(&run, run.newest() * 3 / 5).await;
}

async fn pin(run: &Run, batch: u64) {
    while run.is_patient() {
        if self::run(run, Purpose::Pin(batch)).await.is_some() {
            return run.pinned_batches.lock().expect("no holder panics").push(batch);
        }
        pause(1000).await;
    }
}
