//! An auditor in a process of its own, which dials the relay over mutual TLS.

use std::ffi::OsString;
use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rootbook_io::Tcp;
use rootbook_protocol::{Form, PublicKey, Trust};
use rootbook_rpc::{Authority, NodeKey, Transport};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use super::{AUDITOR, RELAY, Relay, roster};
use crate::delivery::Delivery;
use crate::{Answer, Case, Expected, Request, Subject};

const HOST: &str = "127.0.0.1";
const LOG: &str = "output.log";
const MOST_STEPS: usize = 12;

/// A command that is started afresh for each case, with a folder of keys and a relay of its own.
pub struct LiveCommand {
    command: Vec<OsString>,
    patience: Duration,
    running: Option<Running>,
    runtime: Runtime,
}

struct Running {
    child: Child,
    relay: Relay,
    folder: TempDir,
}

impl LiveCommand {
    pub fn new(command: Vec<OsString>, patience: Duration) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Self { command, patience, running: None, runtime })
    }

    /// A feed cannot show a lone header. Long cases and bad pieces would mostly be spent in the
    /// auditor's own pauses between tries.
    pub fn can_run(case: &Case) -> bool {
        let (first, rest) = case.steps.split_first().expect("a case has a step");
        matches!((&first.request, &first.expect), (Request::Start { .. }, Expected::Ok(_)))
            && rest.iter().all(|step| matches!(step.request, Request::Batch { .. }))
            && case.steps.len() <= MOST_STEPS
    }
}

impl Subject for LiveCommand {
    fn ask(&mut self, request: &Request) -> Result<Answer> {
        let Self { command, patience, running, runtime } = self;
        let answer = async {
            Ok(match (request, Delivery::within(request)) {
                (Request::Start { trust, form, seed, .. }, Some(start)) => {
                    *running = None;
                    let key = NodeKey::from_seed(seed.0[..].try_into()?);
                    let started = Running::start(command, trust, *form, &key, start).await?;
                    running.insert(started).relay.joined().await
                }
                (_, Some(batch)) => {
                    running.as_mut().context("no auditor runs")?.relay.offer(batch).await
                }
                _ => Answer::Unsupported(true),
            })
        };
        runtime.block_on(async { timeout(*patience, answer).await }).unwrap_or_else(|_| {
            let log = running.as_ref().map(|running| running.folder.path().join(LOG));
            let log = log.and_then(|log| fs::read_to_string(log).ok()).unwrap_or_default();
            let last_line = log.lines().next_back().unwrap_or_default();
            Err(anyhow!("nothing came in {patience:?}; its output ends {last_line:?}"))
        })
    }
}

impl Running {
    async fn start(
        command: &[OsString],
        trust: &Trust,
        form: Form,
        key: &NodeKey,
        start: Delivery,
    ) -> Result<Self> {
        let (authority, relay_key) = (Authority::new(NodeKey::generate()), NodeKey::generate());
        let credentials = authority.issue(RELAY, &[HOST.into()], &relay_key)?;
        let at = |address: &str| {
            roster(address, PublicKey(relay_key.public()), PublicKey(key.public()), form)
        };
        let any_port = at(&format!("{HOST}:0"));
        let server = Transport::tls(Arc::new(Tcp), RELAY, &credentials, any_port)?.listen().await?;
        let address = format!("{HOST}:{}", server.port()?);

        let folder = tempfile::tempdir()?;
        for (name, contents) in [
            ("ca.pem", credentials.authority_pem),
            ("key.pem", key.to_pem()),
            ("cert.pem", key.self_signed(AUDITOR)?),
            ("trust.json", serde_json::to_string(trust)?),
            ("roster.toml", toml::to_string(&at(&address))?),
        ] {
            fs::write(folder.path().join(name), contents)?;
        }
        let log = File::create(folder.path().join(LOG))?;
        let (program, arguments) = command.split_first().context("no command was given")?;
        let child = Command::new(program)
            .args(arguments)
            .env("AUDITOR_FOLDER", folder.path())
            .env("AUDITOR_FORM", form.to_string())
            .env("AUDITOR_RELAY", address)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { child, relay: Relay::serve(server, start), folder })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _already_gone = self.child.kill();
        let _status = self.child.wait();
    }
}
