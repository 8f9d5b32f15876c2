//! What the lines of statements cost for a quarter of a ledger with 300 million entries and 50,000
//! changes a batch. `full_day` measures their receipts. See `journal/statements.md`.
//!
//! ```sh
//! cargo run --release -p rootbook-store --example full_quarter -- named|all|busy|bulk BLOCKS
//! ```
//!
//! A quarter is 119 blocks. It needs Linux. Waits are by a clock that stands still during work, so
//! the whole time is at most their sum with the CPU time, whatever else the machine is doing.

mod made_up;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use rootbook_protocol::{Tag, sha256};
use rootbook_store::{Prefix, Run};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::made_up::{BLOCK, MadeUp, PART_DEPTH};

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    const USAGE: &str = "usage: full_quarter named|all|busy|bulk BLOCKS";
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [case, blocks] = &arguments[..] else { bail!(USAGE) };
    let blocks = blocks.parse()?;
    // In bulk it is one part of 8,192, with its share of the tags of 262,144 accounts.
    let (asked, held, versions, depth) = match case.as_str() {
        "named" => (8, 8, 22, 0),
        "all" => (200, 8, 22, 0),
        "busy" => (8, 8, BLOCK, 0),
        "bulk" => (32 * 200, 240, 22, PART_DEPTH),
        _ => bail!(USAGE),
    };
    let tags = (0u64..).map(|number| Tag(sha256(&[&number.to_be_bytes()])));
    let tags =
        Vec::from_iter(tags.filter(|it| Prefix::new(depth, 0).contains(&it.path())).take(asked));
    let store = MadeUp::new(&tags[..held], versions, thread_cpu);

    let began = Instant::now();
    let cpu_before = thread_cpu();
    let keyring = rootbook_model::trust().keyring();
    let mut rounds =
        store.kept().listed_changes(Run::FROM_GENESIS, &store.period(blocks), &tags, &keyring);
    let mut count = 0;
    while let Some(lines) = rounds.try_next().await? {
        for (place, line) in lines {
            let is_right =
                line.balance.0 == u128::from(line.batch.0) && line.id.0 == 2 * line.batch.0;
            ensure!(place < held && is_right, "a wrong line: {line:?}");
            count += 1;
        }
    }
    ensure!(count == held as u64 * versions * blocks, "there are {count} lines");
    let cpu = thread_cpu() - cpu_before - *store.spent.lock();
    println!("{count} lines: {:.2?} of waits, {cpu:.2?} of CPU", began.elapsed());
    for (folder, cost) in &*store.costs.lock() {
        println!("{folder} {} reads of {:.1} MB", cost.reads, cost.bytes as f64 / 1e6);
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}
