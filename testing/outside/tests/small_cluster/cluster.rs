//! A cluster of real processes on this machine.

#[path = "../../../../crates/rootbook/tests/commands/ports.rs"]
mod ports;

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    process::{Child, Command},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use outside::books;

const LOG: &str = "node.log";
const ROLES: [(&str, u32); 4] = [("ledger", 3), ("prover", 2), ("relay", 1), ("auditor", 3)];

/// `ROOTBOOK`, or else the command that the main workspace's tests build.
pub fn rootbook() -> PathBuf {
    let built = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/debug/rootbook");
    env::var_os("ROOTBOOK").unwrap_or(built.into()).into()
}

fn free_address() -> String {
    format!("127.0.0.1:{}", ports::own_ports())
}

pub struct Cluster {
    pub folder: PathBuf,
    nodes: BTreeMap<String, Child>,
}

impl Cluster {
    pub fn found(parent: &Path, entries: u32) -> Result<Self> {
        let genesis = parent.join("books.csv");
        let books = books::of(entries);
        books::dump(&books, &books::genesis(&books), File::create(&genesis)?)?;
        let mut cluster = Self { folder: parent.join("cluster"), nodes: BTreeMap::new() };
        let mut init = Command::new(rootbook());
        init.arg("init").arg(&cluster.folder).arg("--genesis").arg(genesis);
        init.args(ROLES.map(|(role, count)| format!("--{role}s={count}")));
        init.arg(format!("--base-port={}", ports::own_ports()));
        ensure!(init.status().context("build `rootbook` first")?.success(), "init failed");
        cluster.operate("signing-key add")?;
        // Small batches are then logged in steps, and carried on, as large ones are.
        for number in 1..=ROLES[0].1 {
            let settings = cluster.folder.join(format!("ledger-{number}/node.toml"));
            writeln!(File::options().append(true).open(settings)?, "\n[settings]\nstep_rows = 16")?;
        }
        for (role, count) in ROLES {
            (1..=count)
                .try_for_each(|number| cluster.kill_and_start(&format!("{role}-{number}")))?;
        }
        cluster.operate("prove 0 BTC")?;
        Ok(cluster)
    }

    /// Repeats a command until the nodes are ready for it.
    pub fn operate(&self, words: &str) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let mut command = Command::new(rootbook());
            let output = command.args(words.split(' ')).arg("-c").arg(&self.folder).output()?;
            if output.status.success() {
                return Ok(());
            }
            let complaint = String::from_utf8_lossy(&output.stderr);
            ensure!(Instant::now() < deadline, "{words}: {complaint}");
            thread::sleep(Duration::from_millis(200));
        }
    }

    /// Replaces a ledger node and the relay, and splits another ledger node.
    pub fn change_members(&mut self) -> Result<()> {
        for (role, new, old) in
            [("ledger", "ledger-4", "ledger-2"), ("relay", "relay-2", "relay-1")]
        {
            self.operate(&format!("{role} add --at {}", free_address()))?;
            self.kill_and_start(new)?;
            self.operate(&format!("{role} remove {old}"))?;
            self.kill(old)?;
        }
        self.operate(&format!("ledger split ledger-1 --at {},{}", free_address(), free_address()))?;
        let split = ["ledger-1-worker-1", "ledger-1-worker-2", "ledger-1"];
        split.into_iter().try_for_each(|name| self.kill_and_start(name))
    }

    fn kill(&mut self, name: &str) -> Result<()> {
        if let Some(mut node) = self.nodes.remove(name) {
            node.kill()?;
            node.wait()?;
        }
        Ok(())
    }

    pub fn kill_and_start(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        let mut node = Command::new(rootbook());
        let log = File::create(self.folder.join(name).join(LOG))?;
        node.arg("node").arg(self.folder.join(name)).stderr(log);
        self.nodes.insert(name.into(), node.spawn()?);
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for (name, node) in &mut self.nodes {
            if let Ok(Some(status)) = node.try_wait() {
                let log = fs::read_to_string(self.folder.join(name).join(LOG));
                eprintln!("{name} ended by itself ({status}):\n{}", log.unwrap_or_default());
            }
            let _ = node.kill().and_then(|()| node.wait());
        }
    }
}
