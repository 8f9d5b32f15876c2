//! A folder to type commands in.

#[path = "ports.rs"]
mod ports;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tempfile::TempDir;

pub use self::ports::own_ports;

pub const BOOKS: &str = "account,asset,balance\n1001,BTC,0.5\n1001,USDT,1250.75\n1002,BTC,2\n";
/// The root of `BOOKS`, from the worked example in `docs/spec.md`.
pub const ROOT: &str = "fda7e7d10d6f8b6d15083b50ad430be3648ee4074514e6b5751dacd195c33cfd";
pub const SECRET: &str = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f";
const PATIENCE: Duration = Duration::from_secs(60);

/// Starts with `books.csv` and `secret`.
pub struct Shell(TempDir, Vec<(String, String)>);

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Shell {
    pub fn new() -> Self {
        let shell = Self(tempfile::tempdir().unwrap(), Vec::new());
        shell.write("books.csv", BOOKS);
        shell.write("secret", format!("{SECRET}\n"));
        shell
    }

    /// With a cluster folder named `c`, of three ledger nodes and whatever `flags` say.
    pub fn with_cluster(flags: &str) -> Self {
        let shell = Self::new();
        let init = format!("init c --genesis books.csv --secret-file secret --json {flags}");
        let has_ports = flags.contains("--base-port");
        let made = shell.run(&if has_ports {
            init
        } else {
            format!("{init} --base-port {}", own_ports())
        });
        assert_eq!(made.json(0)["root"], ROOT);
        shell
    }

    /// For the commands and nodes that start from now on.
    #[allow(dead_code, reason = "only tests with a bucket need it")]
    pub fn set_variables(&mut self, variables: Vec<(String, String)>) {
        self.1 = variables;
    }

    pub fn variables(&self) -> Vec<(String, String)> {
        self.1.clone()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// By another process. A file that is open here is also open in any child that another test is
    /// starting, until that runs its program, and commands refuse a file that has a writer.
    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        let mut tee = Command::new("tee");
        tee.arg(self.path(name)).stdin(Stdio::piped()).stdout(Stdio::null());
        let mut tee = tee.spawn().unwrap();
        tee.stdin.take().unwrap().write_all(contents.as_ref()).unwrap();
        assert!(tee.wait().unwrap().success(), "cannot write {name}");
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Lays `settings` over the node's `node.toml`.
    pub fn configure(&self, node: &str, settings: &str) {
        fn overlay(base: &mut toml::Table, changes: toml::Table) {
            for (key, change) in changes {
                match (base.get_mut(&key), change) {
                    (Some(toml::Value::Table(base)), toml::Value::Table(changes)) => {
                        overlay(base, changes)
                    }
                    (_, change) => drop(base.insert(key, change)),
                }
            }
        }
        let name = format!("c/{node}/node.toml");
        let mut table = self.read(&name).parse().unwrap();
        overlay(&mut table, settings.parse().unwrap());
        self.write(&name, table.to_string());
    }

    pub fn list(&self, folder: &str) -> Vec<String> {
        let entries = fs::read_dir(self.path(folder)).unwrap();
        let mut names: Vec<_> =
            entries.map(|one| one.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rootbook"));
        command.args(line.split_whitespace()).current_dir(self.0.path()).stdout(Stdio::piped());
        command.env_remove("ROOTBOOK_CLUSTER").env_remove("ROOTBOOK_PROOF_KEY");
        command.envs(self.variables());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        self.pipe("", line)
    }

    pub fn pipe(&self, input: &str, line: &str) -> Ran {
        let mut child =
            self.command(line).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let _may_go_unread = child.stdin.take().unwrap().write_all(input.as_bytes());
        Self::finish(child)
    }

    /// As `line < file`.
    pub fn redirect(&self, file: &str, line: &str) -> Ran {
        let file = fs::File::open(self.path(file)).unwrap();
        Self::finish(self.command(line).stdin(file).stderr(Stdio::piped()).spawn().unwrap())
    }

    fn finish(child: Child) -> Ran {
        let ended = child.wait_with_output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ran { code: ended.status.code(), stdout: text(ended.stdout), stderr: text(ended.stderr) }
    }

    pub fn start(&self, line: &str) -> Running {
        Self::spawn(self.command(line))
    }

    /// With the pipe to its standard input.
    pub fn start_piped(&self, line: &str) -> (Running, ChildStdin) {
        let mut running = Self::spawn_with(self.command(line), Stdio::piped());
        let input = running.child.stdin.take().unwrap();
        (running, input)
    }

    pub fn start_with_file_limit(&self, files: usize, line: &str) -> Running {
        self.start_script(&format!("ulimit -n {files} && exec \"$0\" {line}"))
    }

    /// Its lines include those of standard error.
    pub fn start_with_errors(&self, line: &str) -> Running {
        self.start_script(&format!("exec \"$0\" {line} 2>&1"))
    }

    /// With mounts of its own, which `nsenter` can add to.
    pub fn start_with_own_mounts(&self, line: &str) -> Running {
        self.start_script(&format!("exec unshare --map-root-user --mount \"$0\" {line}"))
    }

    /// With a copy of the folder `data` on a disk of its own, which only `/proc/ID/root` leads to.
    pub fn start_on_small_disk(&self, line: &str, data: &str, bytes: u64) -> Running {
        let mount = format!("mount -t tmpfs -o size={bytes} tmpfs {data}");
        let copy = format!("cp -r {data} copied && {mount} && cp -r copied/. {data}");
        let script = format!("{copy} && exec \"$0\" {line}");
        self.start_script(&format!("exec unshare --map-root-user --mount sh -c '{script}' \"$0\""))
    }

    fn start_script(&self, script: &str) -> Running {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        command.arg(env!("CARGO_BIN_EXE_rootbook")).current_dir(self.0.path());
        command.stdout(Stdio::piped());
        Self::spawn(command)
    }

    /// With both its outputs on a socket that is full, for as long as the other end is held.
    pub fn start_unread(&self, line: &str) -> (Running, UnixStream) {
        let (mut output, unread) = UnixStream::pair().unwrap();
        output.set_nonblocking(true).unwrap();
        while output.write(b".").is_ok() {}
        output.set_nonblocking(false).unwrap();
        let [stdout, stderr] = [(); 2].map(|()| OwnedFd::from(output.try_clone().unwrap()));
        let child = self.command(line).stdin(Stdio::null()).stdout(stdout).stderr(stderr).spawn();
        (Running { child: child.unwrap(), lines: mpsc::channel().1 }, unread)
    }

    fn spawn(command: Command) -> Running {
        Self::spawn_with(command, Stdio::null())
    }

    fn spawn_with(mut command: Command, input: Stdio) -> Running {
        let mut child = command.stdin(input).stderr(Stdio::piped()).spawn().unwrap();
        // Printed from here, its log is shown with this test's failure, and otherwise not at all.
        let (id, stderr) = (child.id(), BufReader::new(child.stderr.take().unwrap()));
        let show = move |line: Vec<u8>| eprintln!("[{id}] {}", String::from_utf8_lossy(&line));
        std::thread::spawn(move || stderr.split(b'\n').map_while(Result::ok).for_each(show));
        let (sender, lines) = mpsc::channel();
        let stdout = BufReader::new(child.stdout.take().unwrap());
        std::thread::spawn(move || stdout.lines().try_for_each(|line| sender.send(line.unwrap())));
        Running { child, lines }
    }

    pub fn up(&self) -> Running {
        let up = self.start("up c");
        assert!(up.next_line().starts_with("ready"));
        up
    }

    pub fn submit(&self, id: BatchId, changes: &str) -> Ran {
        self.pipe(
            &format!("account,asset,change\n{changes}\n"),
            &format!("submit -c c - --id {id} --json"),
        )
    }

    /// Until the ledger node `name` is ready, dismisses the relays and proof servers that are down.
    pub fn go_on_without_servers(&self, name: &str) {
        eventually(&format!("{name} is ready without the servers"), || {
            let status = self.run("status -c c --json").json(0);
            let nodes = status["nodes"].as_array().unwrap();
            let is_server = |node: &&Value| node["role"] == "relay" || node["role"] == "prover";
            let down = nodes.iter().filter(is_server).filter(|node| node["state"] == "down");
            let down = Vec::from_iter(down.map(|node| node["name"].as_str().unwrap()));
            let is_ready = nodes.iter().any(|it| it["name"] == name && it["state"] == "ready");
            if !is_ready && !down.is_empty() {
                let _not_yet_awaited = self.run(&format!("dismiss -c c {}", down.join(",")));
            }
            is_ready
        });
    }

    pub fn wait_for_node(&self, name: &str, state: &str, batch: Option<BatchNumber>) {
        eventually(&format!("{name} is {state} at {batch:?}"), || {
            let status = self.run("status -c c --json").json(0);
            let mut nodes = status["nodes"].as_array().unwrap().iter();
            let node = nodes.find(|node| node["name"] == name).unwrap();
            node["state"] == state && batch.is_none_or(|batch| node["batch"] == batch.0)
        });
    }
}

/// A test that fails shows how each log ends, and leaves its folder.
impl Drop for Shell {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("The test's files are in {}", self.0.path().display());
            let tails = Command::new("sh")
                .args(["-c", "tail -v -n 20 *.log */*/node.log"])
                .current_dir(self.0.path())
                .output();
            tails.iter().for_each(|tails| eprintln!("{}", String::from_utf8_lossy(&tails.stdout)));
        }
    }
}

impl Ran {
    /// All of standard output, which must be one JSON value.
    #[track_caller]
    pub fn json(&self, code: i32) -> Value {
        assert_eq!(self.code, Some(code), "{self:?}");
        assert!(!self.has_fallen_back(), "{self:?}");
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:?}"))
    }

    /// An older batch's receipt is no success, unless a test asks for it here.
    #[track_caller]
    pub fn older_receipt(&self) -> Value {
        assert!(self.code == Some(0) && self.has_fallen_back(), "{self:?}");
        serde_json::from_str(&self.stdout).unwrap()
    }

    fn has_fallen_back(&self) -> bool {
        self.stderr.contains("So this is a stale receipt")
    }

    #[track_caller]
    pub fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        assert!(!self.has_fallen_back(), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn fails_with(&self, message: &str) {
        assert!(
            self.code == Some(1) && self.stderr.contains(message),
            "no {message:?} in {self:?}"
        );
    }
}

/// A pause is awaited, since the other threads run on until the one that takes the signal has a core.
pub fn send(child: &Child, signal: Signal) {
    let pid = Pid::from_child(child);
    kill_process(pid, signal).unwrap();
    if signal == Signal::STOP {
        let halted = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), halted)).unwrap();
    }
}

/// Killed when dropped.
pub struct Running {
    child: Child,
    lines: mpsc::Receiver<String>,
}

impl Running {
    pub fn next_line(&self) -> String {
        self.lines.recv_timeout(PATIENCE).expect("the command prints another line")
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn signal(&self, signal: Signal) {
        send(&self.child, signal);
    }

    /// Returns the exit code.
    pub fn stop(self, signal: Signal) -> Option<i32> {
        self.signal(signal);
        self.wait()
    }

    pub fn wait(mut self) -> Option<i32> {
        eventually("the process ends", || !self.is_running());
        self.child.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _already_gone = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
