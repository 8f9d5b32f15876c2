//! An S3 server, from `scripts/s3-server`.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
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

static PROGRAM: LazyLock<String> = LazyLock::new(|| {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/s3-server");
    let output = Command::new(script).output().expect("the script is in this repository");
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).trim().to_owned()
});

/// Has one empty bucket, and ends when it is dropped.
pub struct S3Server {
    process: Child,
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
        let address = SocketAddr::from(([127, 0, 0, 1], port));
        let mut server = Self::spawn(address).expect("an S3 server starts");
        // The caller may be inside a runtime, or not.
        thread::scope(|scope| drop(scope.spawn(|| server.wait_until_ready())));
        server
    }

    fn spawn(address: SocketAddr) -> std::io::Result<Self> {
        let folder = tempfile::tempdir()?;
        fs::create_dir_all(folder.path().join("data").join(BUCKET))?;
        let log = File::create(folder.path().join("log"))?;
        let process = Command::new(&*PROGRAM)
            .args(["server", "--address", &address.to_string(), "--certs-dir", "certs", "data"])
            .current_dir(&folder)
            .envs([("MINIO_ROOT_USER", KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET)])
            .envs(
                ["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"]
                    .map(|name| (name, "off")),
            )
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        Ok(Self { process, address, folder })
    }

    #[tokio::main(flavor = "current_thread")]
    async fn wait_until_ready(&mut self) {
        let store = self.location("").objects(&self.access()).expect("the variables are sound");
        let deadline = Instant::now() + Duration::from_secs(120);
        let write = async || store.create("ready", Default::default()).await.map(drop);
        while let Err(error) = write().await.and(store.remove("ready").await) {
            let is_running = matches!(self.process.try_wait(), Ok(None));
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
        let output = Command::new("curl")
            .args(["-sS", "--fail-with-body", "--noproxy", "*", "-X", method, "--data", body])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", &format!("{KEY_ID}:{SECRET}")])
            .args(["-H", "x-amz-bucket-object-lock-enabled: true", "-H", "content-type: text/xml"])
            .args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .arg(format!("http://{}/{path}", self.address))
            .output()
            .expect("curl is installed");
        assert!(output.status.success(), "{path}: {output:?}");
        String::from_utf8_lossy(&output.stdout).into_owned()
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// For a test that pauses the server.
    pub fn process_id(&self) -> u32 {
        self.process.id()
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

impl Drop for S3Server {
    fn drop(&mut self) {
        let _it_may_have_ended = self.process.kill().and_then(|()| self.process.wait());
    }
}
