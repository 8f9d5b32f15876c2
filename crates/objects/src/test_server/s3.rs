//! An S3 server, from `scripts/s3-server`.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use rootbook_io::Inline;
use tempfile::TempDir;

use crate::access::Access;
use crate::location::Location;

const BUCKET: &str = "rootbook";
const KEY_ID: &str = "madeupkey";
const SECRET: &str = "madeupsecret1234";

const OWN_NETWORK: &str = "ROOTBOOK_TEST_HAS_OWN_NETWORK";
/// In a container, MinIO's servers refuse to meet on a loopback address.
const OWN_ADDRESS: [u8; 4] = [10, 8, 0, 1];

static PROGRAM: LazyLock<String> = LazyLock::new(|| {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/s3-server");
    let output = Command::new(script).output().expect("the script is in this repository");
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).trim().to_owned()
});

/// Has one empty bucket, and ends when it is dropped.
pub struct S3Server {
    processes: Vec<Child>,
    address: SocketAddr,
    folder: TempDir,
}

impl S3Server {
    /// On a port that the system chooses.
    pub fn start() -> Self {
        // Installing may take a minute, in which the port could be given to another.
        LazyLock::force(&PROGRAM);
        let free = TcpListener::bind("127.0.0.1:0").and_then(|listener| listener.local_addr());
        Self::start_on(free.expect("loopback has a free port").port())
    }

    /// Blocks until the bucket takes writes.
    pub fn start_on(port: u16) -> Self {
        let folder = tempfile::tempdir().expect("there is a temporary folder");
        fs::create_dir_all(folder.path().join("data").join(BUCKET)).expect("it can be written");
        Self::serving(folder, &[SocketAddr::from(([127, 0, 0, 1], port))], &["data".into()])
    }

    /// A MinIO of four servers, whose locks behave otherwise than one's. They need a network of their own,
    /// so this runs the calling test again in one, and gives `None` once that has passed.
    ///
    /// Where MinIO could not be installed it says so, and gives the stand-in.
    pub fn start_four_in_own_network() -> Option<Self> {
        if !Self::is_minio() {
            eprintln!(
                "NOT TESTED on a MinIO of four, but on its stand-in. Install micromamba, or set ROOTBOOK_S3_SERVER"
            );
            return Some(Self::start());
        } else if std::env::var_os(OWN_NETWORK).is_none() {
            run_test_in_own_network();
            return None;
        }
        let folder = tempfile::tempdir().expect("there is a temporary folder");
        let addresses = [9001, 9002, 9003, 9004].map(|port| SocketAddr::from((OWN_ADDRESS, port)));
        let drive =
            |at: SocketAddr| format!("http://{at}{}/{}", folder.path().display(), at.port());
        let drives = addresses.map(drive);
        Some(Self::serving(folder, &addresses, &drives))
    }

    /// Otherwise it is the stand-in.
    pub fn is_minio() -> bool {
        !fs::read(&*PROGRAM).is_ok_and(|program| program.starts_with(b"#!"))
    }

    fn serving(folder: TempDir, addresses: &[SocketAddr], drives: &[String]) -> Self {
        let mut server = Self { processes: Vec::new(), address: addresses[0], folder };
        for &address in addresses {
            server.spawn(address, drives).expect("an S3 server starts");
        }
        // The caller may be inside a runtime, or not.
        thread::scope(|scope| drop(scope.spawn(|| server.wait_until_ready())));
        server
    }

    fn spawn(&mut self, address: SocketAddr, drives: &[String]) -> std::io::Result<()> {
        let log = File::options().create(true).append(true).open(self.folder.path().join("log"))?;
        let process = Command::new(&*PROGRAM)
            .args(["server", "--address", &address.to_string(), "--certs-dir", "certs"])
            .args(drives)
            .current_dir(&self.folder)
            .envs([("MINIO_ROOT_USER", KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET)])
            .envs(
                ["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"]
                    .map(|name| (name, "off")),
            )
            // It lets several drives lie on the system's disk.
            .envs((drives.len() > 1).then_some(("MINIO_CI_CD", "1")))
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        self.processes.push(process);
        Ok(())
    }

    #[tokio::main(flavor = "current_thread")]
    async fn wait_until_ready(&mut self) {
        let store = self.location("").objects(&self.access()).expect("the variables are sound");
        let deadline = Instant::now() + Duration::from_secs(120);
        let write = async || store.create("ready", Default::default()).await.map(drop);
        while let Err(error) = write().await.and(store.remove("ready").await) {
            if self.processes.len() > 1 {
                let _until_they_have_met = self.curl("PUT", BUCKET, "").output();
            }
            let is_running = self.processes.iter_mut().all(|it| matches!(it.try_wait(), Ok(None)));
            let log = fs::read_to_string(self.folder.path().join("log")).unwrap_or_default();
            assert!(is_running && Instant::now() < deadline, "no S3 server: {error}\n{log}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn location(&self, prefix: &str) -> Location {
        format!("s3://{BUCKET}/{prefix}").parse().expect("a test's prefix is plain")
    }

    /// A place in a second bucket, whose lock keeps every object for a day. This needs `curl`.
    pub fn locked_location(&self) -> Location {
        let rule = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
            <DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>\
            </Rule></ObjectLockConfiguration>";
        self.request("PUT", "locked", "");
        self.request("PUT", "locked?object-lock=", rule);
        "s3://locked/books".parse().expect("it is plain")
    }

    /// Gives the body of the answer, which must be a success. A bucket that it makes has a lock.
    pub fn request(&self, method: &str, path: &str, body: &str) -> String {
        let mut curl = self.curl(method, path, body);
        let output = curl.args(["-H", "x-amz-bucket-object-lock-enabled: true"]).output();
        let output = output.expect("curl is installed");
        assert!(output.status.success(), "{path}: {output:?}");
        String::from_utf8_lossy(&output.stdout).into_owned()
    }

    fn curl(&self, method: &str, path: &str, body: &str) -> Command {
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--fail-with-body", "--noproxy", "*", "-X", method, "--data", body])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", &format!("{KEY_ID}:{SECRET}")])
            .args(["-H", "content-type: text/xml"])
            .args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .arg(format!("http://{}/{path}", self.address));
        curl
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// For a test that pauses the server.
    pub fn process_id(&self) -> u32 {
        self.processes[0].id()
    }

    /// Give these to every process that opens the store. With none, it would look for a real cloud.
    pub fn variables(&self) -> Vec<(String, String)> {
        Self::variables_through(self.address)
    }

    /// For a proxy or a stand-in at `address`. They outrank whatever a process inherits.
    pub fn variables_through(address: SocketAddr) -> Vec<(String, String)> {
        let endpoint = format!("http://{address}");
        let variables = [
            ("AWS_ACCESS_KEY_ID", KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", SECRET),
            ("AWS_SESSION_TOKEN", ""),
            ("AWS_ENDPOINT", &endpoint),
            ("AWS_ENDPOINT_URL", ""),
            ("AWS_ENDPOINT_URL_S3", ""),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_REGION", "us-east-1"),
        ];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }

    pub fn access(&self) -> Access {
        Access::with_variables(self.folder.path(), Arc::new(Inline), self.variables())
    }
}

/// The harness names each test's thread after it.
fn run_test_in_own_network() {
    let test = thread::current().name().expect("a test calls this").to_owned();
    let address = Ipv4Addr::from(OWN_ADDRESS);
    let script = format!(
        "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && ip address add {address}/32 dev lo && exec \"$@\""
    );
    let ran = Command::new("unshare")
        .args(["--map-root-user", "--net", "sh", "-c", &script, "sh"])
        .arg(std::env::current_exe().expect("a test has a program"))
        .args(["--exact", &test])
        .envs([(OWN_NETWORK, "1"), ("NO_PROXY", "*"), ("ROOTBOOK_S3_SERVER", &*PROGRAM)])
        .output()
        .expect("unshare is installed");
    let said = String::from_utf8_lossy(&ran.stdout) + String::from_utf8_lossy(&ran.stderr);
    assert!(ran.status.success() && said.contains(" 1 passed"), "{said}");
}

impl Drop for S3Server {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _it_may_have_ended = process.kill().and_then(|()| process.wait());
        }
    }
}
