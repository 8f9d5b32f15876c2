//! Three members of etcd. This needs `etcd` and `etcdctl` on the path.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::{Child, Command, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::location::Location;

const MEMBERS: usize = 3;

/// Ends when it is dropped.
pub struct EtcdCluster {
    members: Vec<Option<Child>>,
    /// Each member's address for clients, and then each one's for its peers.
    addresses: Vec<String>,
    scheme: &'static str,
    flags: Vec<String>,
    folder: TempDir,
}

impl EtcdCluster {
    pub fn start() -> Self {
        Self::start_with(&[], &[])
    }

    /// A loopback address that no other process uses, so that a member gets its ports back.
    pub fn host() -> String {
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        format!("127.{}.{middle}.{low}", high | 128)
    }

    /// Blocks until each member answers `etcdctl`, which is given `client_flags`.
    pub fn start_with(flags: &[String], client_flags: &[String]) -> Self {
        let host = (Self::host(), 0);
        let free = [(); 2 * MEMBERS].map(|()| TcpListener::bind(&host).expect("a port is free"));
        let mut cluster = Self {
            members: Vec::from_iter((0..MEMBERS).map(|_| None)),
            addresses: free.map(|it| it.local_addr().expect("it is bound").to_string()).into(),
            scheme: if flags.iter().any(|it| it.contains("cert")) { "https" } else { "http" },
            flags: flags.to_vec(),
            folder: tempfile::tempdir().expect("there is a temporary folder"),
        };
        (0..MEMBERS).for_each(|member| cluster.start_member(member));
        let deadline = Instant::now() + Duration::from_secs(120);
        let health = format!("endpoint health {}", client_flags.join(" "));
        while !cluster.try_control(&health).status.success() {
            let log = fs::read_to_string(cluster.folder.path().join("0.log")).unwrap_or_default();
            assert!(Instant::now() < deadline, "no etcd:\n{log}");
            thread::sleep(Duration::from_millis(50));
        }
        cluster
    }

    fn peer_url(&self, member: usize) -> String {
        format!("http://{}", self.addresses[MEMBERS + member])
    }

    fn founding_flags(&self, member: usize) -> String {
        let peers = Vec::from_iter((0..MEMBERS).map(|it| format!("{it}={}", self.peer_url(it))));
        format!(
            "--name {member} --initial-cluster {} --initial-advertise-peer-urls {}",
            peers.join(","),
            self.peer_url(member)
        )
    }

    pub fn start_member(&mut self, member: usize) {
        let client_url = format!("{}://{}", self.scheme, self.addresses[member]);
        let log = File::create(self.folder.path().join(format!("{member}.log")));
        let process = Command::new("etcd")
            .args(self.founding_flags(member).split(' '))
            .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
            .args(["--listen-peer-urls", &self.peer_url(member)])
            .args(&self.flags)
            .current_dir(&self.folder)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log.expect("the log can be made"))
            .spawn();
        self.members[member] = Some(process.expect("etcd is installed: run scripts/install"));
    }

    pub fn kill_member(&mut self, member: usize) {
        if let Some(mut process) = self.members[member].take() {
            let _it_may_have_ended = process.kill().and_then(|()| process.wait());
        }
    }

    /// Gives up the others, and whatever only they had.
    pub fn rebuild_from(&mut self, member: usize) {
        (0..MEMBERS).for_each(|member| self.kill_member(member));
        self.flags.push("--force-new-cluster".into());
        self.start_member(member);
    }

    pub fn save_snapshot(&self) {
        // A member that lags gives a snapshot as it is, but answers a read only once it is level.
        while !self.try_control_at(&self.addresses()[..1], "get anything").status.success() {}
        let output = self.try_control_at(&self.addresses()[..1], "snapshot save snapshot");
        assert!(output.status.success(), "{output:?}");
    }

    /// With the old token, so that the cluster and its members keep their ids.
    pub fn restore_snapshot(&mut self) {
        for member in 0..MEMBERS {
            self.kill_member(member);
            let data = self.folder.path().join(format!("{member}.etcd"));
            fs::remove_dir_all(data).expect("the member has run");
            self.control(&format!("snapshot restore snapshot {}", self.founding_flags(member)));
        }
        (0..MEMBERS).for_each(|member| self.start_member(member));
    }

    /// For a test that pauses a member.
    pub fn process_id(&self, member: usize) -> u32 {
        self.members[member].as_ref().expect("it runs").id()
    }

    pub fn addresses(&self) -> &[String] {
        &self.addresses[..MEMBERS]
    }

    pub fn location(&self, prefix: &str) -> Location {
        format!("etcd://{}/{prefix}", self.addresses().join(",")).parse().expect("it is plain")
    }

    /// Runs `etcdctl`, and gives what it prints.
    pub fn control(&self, words: &str) -> String {
        let output = self.try_control(words);
        assert!(output.status.success(), "etcdctl {words}: {output:?}");
        String::from_utf8_lossy(&output.stdout).into_owned()
    }

    fn try_control(&self, words: &str) -> Output {
        self.try_control_at(self.addresses(), words)
    }

    fn try_control_at(&self, addresses: &[String], words: &str) -> Output {
        let urls = addresses.iter().map(|address| format!("{}://{address}", self.scheme));
        Command::new("etcdctl")
            .args(["--endpoints", &Vec::from_iter(urls).join(",")])
            .args(["--command-timeout=30s", "--dial-timeout=30s"])
            .args(words.split_whitespace())
            .current_dir(&self.folder)
            .output()
            .expect("etcdctl is installed: run scripts/install")
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        (0..MEMBERS).for_each(|member| self.kill_member(member));
    }
}
