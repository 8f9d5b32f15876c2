//! Runs a cluster's nodes on this machine, each as a process of its own.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::Cluster;
use rootbook_io::{OsDisk, Retry};
use rootbook_protocol::BatchNumber;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use crate::folder;
use crate::supervisor::readiness::{Readiness, ReadinessCheck};

/// Set for a supervised node. Its standard input is then a pipe that only the supervisor holds
/// open, so it learns of the supervisor's end even if that was a SIGKILL.
pub(crate) const SUPERVISED: &str = "ROOTBOOK_SUPERVISED";

const LOG: &str = "node.log";
const OLD_LOG: &str = "node.log.1";
const LARGEST_LOG_BYTES: u64 = 64 << 20;
const POLL: Duration = Duration::from_millis(25);
const STOP_GRACE: Duration = Duration::from_secs(8);
/// Once the cluster works, how much longer `ready` waits for nodes that it can do without.
const STRAGGLER_GRACE: Duration = Duration::from_secs(10);

/// Dropping it kills whatever still runs. A node that ends is not started again unless asked.
pub struct Supervisor {
    program: PathBuf,
    node_command: &'static str,
    cluster: Cluster,
    children: BTreeMap<String, Child>,
}

impl Supervisor {
    /// Starts every node that has a folder here. `program` is the `rootbook` executable.
    pub fn start(program: &Path, cluster: &Cluster) -> Result<Self> {
        let mut supervisor = Self::idle(program, cluster);
        let names = cluster.local_nodes()?;
        ensure!(!names.is_empty(), "{} holds no node of this machine", cluster.path().display());
        // Nodes that somebody else started would answer for ours, and make them look ready.
        for folder in names.iter().map(|name| cluster.folder(name)) {
            if folder.has(folder::DATA)? {
                folder.claim_data(OsDisk::lock)?;
            }
        }
        for name in names {
            supervisor.restart(&name)?;
        }
        Ok(supervisor)
    }

    /// A supervisor that has started nothing yet.
    pub fn idle(program: &Path, cluster: &Cluster) -> Self {
        let (program, cluster) = (program.to_owned(), cluster.clone());
        Self { program, node_command: "node", cluster, children: BTreeMap::new() }
    }

    /// Starts nodes with this subcommand in place of `node`.
    pub fn with_node_command(mut self, node_command: &'static str) -> Self {
        self.node_command = node_command;
        self
    }

    /// Starts one node, after killing it if it is running.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        self.restart_with(name, |_| {})
    }

    /// Like [`restart`](Self::restart), with a chance to add arguments or environment variables.
    pub fn restart_with(&mut self, name: &str, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        if self.children.contains_key(name) {
            self.kill(name)?;
        }
        let log = self.open_log(name)?;
        let mut command = Command::new(&self.program);
        command.arg(self.node_command).arg(self.cluster.path().join(name)).env(SUPERVISED, "1");
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        // Ctrl-C then reaches only the supervisor. And should that die while the node is paused,
        // the kernel hangs up the orphaned group.
        command.process_group(0);
        adjust(&mut command);
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        self.children.insert(name.to_owned(), child);
        Ok(())
    }

    fn open_log(&self, name: &str) -> Result<fs::File> {
        let path = self.log_path(name);
        let log = OpenOptions::new().create(true).append(true).mode(0o600).open(&path);
        log.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Sets aside each log that has grown long. A node keeps its log open, so it is copied and then
    /// emptied, and a line written between the two is lost.
    pub fn rotate_logs(&self) -> Result<()> {
        for path in self.children.keys().map(|name| self.log_path(name)) {
            if fs::metadata(&path).is_ok_and(|log| log.len() > LARGEST_LOG_BYTES) {
                fs::copy(&path, path.with_file_name(OLD_LOG))?;
                OpenOptions::new().write(true).open(&path)?.set_len(0)?;
            }
        }
        Ok(())
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.cluster.path().join(name).join(LOG)
    }

    /// The last few lines of a node's log.
    pub fn log_tail(&self, name: &str) -> String {
        let log = fs::read(self.log_path(name)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let mut lines: Vec<_> = log.lines().rev().take(5).collect();
        lines.reverse();
        lines.join("\n")
    }

    /// The nodes that were started and have not been seen to end.
    pub fn running(&self) -> Vec<String> {
        self.children.keys().cloned().collect()
    }

    pub fn pid(&self, name: &str) -> Option<u32> {
        self.children.get(name).map(Child::id)
    }

    /// Ends a node as a crash would, and returns once it is gone.
    pub fn kill(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::KILL)?;
        self.children.remove(name).expect("it was just signalled").wait()?;
        Ok(())
    }

    /// Ends every node at once, as a crash would.
    pub fn kill_all(&mut self) {
        self.signal_all(Signal::KILL);
        while let Some((_, mut child)) = self.children.pop_first() {
            let _nothing_more_to_do = child.wait();
        }
    }

    pub fn pause(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::STOP)
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::CONT)
    }

    /// Asks a node to stop cleanly. [`ended`](Self::ended) tells when it has.
    pub fn terminate(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::TERM)
    }

    /// A child stays in `children` until it is reaped, so its id cannot have been reused.
    fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        let child = self.children.get(name).with_context(|| format!("{name} is not running"))?;
        kill_process(Pid::from_child(child), signal)
            .with_context(|| format!("cannot signal {name}"))
    }

    fn signal_all(&self, signal: Signal) {
        for name in self.children.keys() {
            let _already_gone = self.signal(name, signal);
        }
    }

    /// The nodes that have ended since the last call, other than by [`kill`](Self::kill).
    pub fn ended(&mut self) -> Vec<(String, ExitStatus)> {
        let mut ended = Vec::new();
        self.children.retain(|name, child| match child.try_wait() {
            Ok(Some(status)) => {
                ended.push((name.clone(), status));
                false
            }
            _ => true,
        });
        ended
    }

    /// Waits until batches can be submitted and proofs get cosigned, and returns the newest batch.
    pub async fn ready(&mut self, timeout: Duration) -> Result<BatchNumber> {
        self.ready_or_else(timeout, |waiting_for| {
            bail!("the cluster is not ready after {timeout:?}: {waiting_for}")
        })
        .await
    }

    /// Like [`ready`](Self::ready), but asks `impatient` whether to go on after each `period`.
    pub async fn ready_or_else(
        &mut self,
        period: Duration,
        mut impatient: impl FnMut(&str) -> Result<()>,
    ) -> Result<BatchNumber> {
        let mut due = Instant::now() + period;
        let mut working_since = None;
        let probe = ReadinessCheck::new(&self.cluster)?;
        loop {
            let seen = probe.look(&self.running()).await;
            // Looked at second: the answers may have come from processes that hold our ports.
            if let Some((name, status)) = self.ended().pop() {
                bail!("{name} stopped ({status}). Its log ends:\n{}", self.log_tail(&name));
            }
            match seen {
                Readiness::Complete { batch } => return Ok(batch),
                Readiness::Working { batch } => {
                    if working_since.get_or_insert_with(Instant::now).elapsed() > STRAGGLER_GRACE {
                        return Ok(batch);
                    }
                }
                Readiness::Waiting(reason) if Instant::now() > due => {
                    impatient(&reason)?;
                    due = Instant::now() + period;
                }
                Readiness::Waiting(_) => {}
            }
            sleep(4 * POLL).await;
        }
    }

    /// Stops every node cleanly, and kills any that takes too long.
    pub async fn stop(&mut self) {
        self.signal_all(Signal::TERM);
        self.signal_all(Signal::CONT);
        let mut retry = Retry::every(POLL).within(STOP_GRACE);
        while !self.children.is_empty() && retry.again().await {
            self.ended();
        }
        self.kill_all();
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.kill_all();
    }
}
