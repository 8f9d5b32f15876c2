//! `rootbook demo`: the main job, as large as this machine holds with ease.

mod view;

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use console::Term;
use indicatif::HumanCount;
use rootbook_client::prove::ProofClient;
use rootbook_control::Plan;
use rootbook_protocol::{Amount, Receipt};
use rootbook_workload::{Books, Traffic};
use sysinfo::System;

use self::view::View;
use crate::local::{Interrupt, Local, Scratch};
use crate::naming::Entry;
use crate::run::{Load, Run, proof_servers};

const SEED: u64 = 1;
const GIB: u64 = 1 << 30;

#[derive(clap::Args, Debug)]
pub struct Demo {
    /// How long the load runs
    #[arg(long, value_name = "S", default_value_t = 15)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
}

struct Size {
    entries: u64,
    relays: u16,
    auditors: u16,
    changes: u32,
    proof_rate: u32,
}

impl Size {
    fn for_this_machine() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut system = System::new();
        system.refresh_memory();
        let cap = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
        let memory = system.available_memory().min(cap);
        // Without optimisation, a core does a small part of the work.
        match (if cfg!(debug_assertions) { 1 } else { cores }, memory / GIB) {
            (16.., 24..) => Self {
                entries: 1_000_000,
                relays: 4,
                auditors: 30,
                changes: 50_000,
                proof_rate: 20_000,
            },
            (8.., 8..) => Self {
                entries: 1_000_000,
                relays: 2,
                auditors: 10,
                changes: 25_000,
                proof_rate: 10_000,
            },
            (4.., 4..) => Self {
                entries: 500_000,
                relays: 2,
                auditors: 6,
                changes: 10_000,
                proof_rate: 4_000,
            },
            _ => {
                Self { entries: 200_000, relays: 1, auditors: 6, changes: 5_000, proof_rate: 1_000 }
            }
        }
    }
}

impl Demo {
    /// Needs tokio's multi-threaded runtime.
    pub async fn run(self) -> Result<ExitCode> {
        let Size { entries, relays, auditors, changes, proof_rate } = Size::for_this_machine();
        let books = Books::new(entries, SEED);
        let plan = Plan { relays, auditors, ..Plan::default() };
        let traffic = Traffic { changes, ..Traffic::KESTREL };
        let load = Load { seconds: self.seconds, traffic, proof_rate, ..Load::KESTREL };

        let out = Term::stdout();
        out.write_line(&format!(
            "A made-up exchange with {} balances closes a batch of {} changes every {} ms,\n\
             while its users ask for {} proofs a second. Every answer is checked.\n\n\
             Starting {plan:?}, each a process of its own.\n",
            HumanCount(entries),
            HumanCount(changes.into()),
            load.interval_ms,
            HumanCount(proof_rate.into()),
        ))?;
        let interrupt = Interrupt::listen()?;
        let mut local = Local::start(&Scratch::default(), &books, &plan, &interrupt)?;
        let passed = interrupt.ends(show(&mut local, &books, load, &out)).await?;
        Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

async fn show(local: &mut Local, books: &Books, load: Load, out: &Term) -> Result<bool> {
    local.ready().await?;
    let mut run = Run::start(&local.cluster, load.clone()).await?;
    let mut view = View::new(out, load.seconds);
    while let Some(second) = run.next_second().await {
        view.show(second, run.so_far())?;
        local.check_running()?;
    }
    view.clear()?;
    let report = run.finish().await;
    out.write_line(&format!("\n{report}"))?;
    out.write_line(&check_receipt(local, books).await?)?;
    Ok(report.passed())
}

/// A forged absence is refused for its form alone, which would show nothing of the proof.
async fn receipt_of_a_balance(local: &Local, books: &Books) -> Result<(Entry, Receipt)> {
    let client = ProofClient::new(proof_servers(&local.cluster)?, local.cluster.trust()?);
    for entry in (0..100).map(|slot| Entry::of(books, slot)) {
        let credential = local.cluster.issue_key(entry.account.clone())?;
        let receipt = client.prove(&credential, entry.asset, None).await?.receipt;
        if receipt.balance.is_some() {
            return Ok((entry, receipt));
        }
    }
    bail!("none of the first accounts holds anything")
}

/// Does what a user would, and then what a cheat would.
async fn check_receipt(local: &Local, books: &Books) -> Result<String> {
    let trust = local.cluster.trust()?;
    let (Entry { account, asset }, receipt) = receipt_of_a_balance(local, books).await?;
    let saved = serde_json::to_string(&receipt)?;

    let receipt: Receipt = serde_json::from_str(&saved)?;
    let statement = receipt.verify(&trust)?;
    let balance = statement.holding.balance().unwrap_or_default();
    let forged = Receipt { balance: Some(Amount(balance.0 + 1)), ..receipt };
    let refusal = forged.verify(&trust).err().context("a forged receipt was accepted")?;
    Ok(format!(
        "Receipt   verified offline: account {account} holds {balance} {asset} at batch {},\n          \
         under a root that {} of {} auditors have cosigned.\n\
         Forgery   the same with one unit more is refused: {refusal}.",
        statement.header.batch,
        statement.cosigners,
        trust.auditors.len(),
    ))
}
