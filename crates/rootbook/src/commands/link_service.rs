//! `link-service`: makes links for the web tier, which then holds no secret of the ledger's.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rootbook_client::prove::require_private;
use rootbook_exchange::Issuer;
use rootbook_io::Tcp;
use rootbook_node::stop_signal;
use rootbook_protocol::{Account, Asset, Digest, ProofRequest};
use rootbook_rpc::{Exposure, Limits, Method, PublicCertificate, PublicServer, Refusal};
use rootbook_rpc::{Request, Response, header, read_json, reply};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::ClusterFlag;
use super::issue::server_url;
use crate::input::read_text;
use crate::logging::LogFlag;
use crate::output::Output;

const BODY_LIMIT_BYTES: usize = 64 * 1024;
const SHORTEST_PASSWORD: usize = 32;
const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(
    after_long_help = "It needs only a copy of issuer/. The web tier calls it for a user who has signed in:
  curl -H \"Authorization: Bearer $PASSWORD\" -d '{\"account\": \"1001\", \"assets\": [\"BTC\"]}' URL/v1/links

Every link has a token, so start it before `rootbook links --last`. It takes up changed files by itself."
)]
pub struct LinkService {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// Anything but loopback needs --certificate or --behind-proxy
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Where users reach a proof server. Give several to fall back on
    #[arg(long, value_parser = server_url, required = true)]
    url: Vec<String>,
    /// The passwords that callers may show, one a line, such as `openssl rand -hex 32` makes
    #[arg(long, value_name = "FILE")]
    passwords: PathBuf,
    /// Serve HTTPS with this chain, in PEM
    #[arg(long, value_name = "FILE", requires = "key")]
    certificate: Option<PathBuf>,
    /// The certificate's key
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
    /// Serve plain HTTP on any address, since a proxy ends TLS
    #[arg(long, conflicts_with = "certificate")]
    behind_proxy: bool,
    #[command(flatten)]
    log: LogFlag,
}

/// What the files say.
struct Loaded {
    issuer: Issuer,
    /// Digests, so that the time of a comparison tells nothing of a password.
    passwords: BTreeSet<Digest>,
    urls: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    account: Account,
    #[serde(default)]
    assets: Vec<Asset>,
}

impl LinkService {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        self.url.iter().try_for_each(|url| require_private(url)).context("--url")?;
        self.log.start(output)?;
        let signal = stop_signal()?;
        let (loading, loaded) = watch::channel(self.load()?);
        ensure!(!loaded.borrow().passwords.is_empty(), "--passwords: the file has none");
        let exposure = match self.read_certificate()? {
            Some((chain, key)) => Exposure::Tls(PublicCertificate::new(&chain, &key)?),
            None if self.behind_proxy => Exposure::BehindProxy,
            None => Exposure::Loopback,
        };
        let server = PublicServer::listen(&Tcp, &self.listen, &exposure, Limits::default()).await?;
        let scheme = if self.certificate.is_some() { "https" } else { "http" };
        let host = self.listen.rsplit_once(':').map_or("", |(host, _)| host);
        let url = format!("{scheme}://{host}:{}", server.port()?);
        output.print(json!({ "ready": true, "url": url }), format!("ready: {url}/v1/links"))?;

        let shutdown = CancellationToken::new();
        let answer = move |request| answer(loaded.borrow().clone(), request);
        let stopping = async {
            tokio::select! {
                () = signal => shutdown.cancel(),
                () = self.keep_loading(&loading, &exposure) => {}
            }
        };
        tokio::join!(server.serve(answer, shutdown.clone()), stopping);
        Ok(ExitCode::SUCCESS)
    }

    fn load(&self) -> Result<Arc<Loaded>> {
        let passwords = read_passwords(&self.passwords).context("--passwords")?;
        let issuer = Issuer::open(&self.cluster.path)?.with_tokens();
        Ok(Arc::new(Loaded { issuer, passwords, urls: self.url.clone() }))
    }

    fn read_certificate(&self) -> Result<Option<(String, String)>> {
        let files = self.certificate.as_deref().zip(self.key.as_deref());
        files.map(|(chain, key)| Ok((read_text(chain)?, read_text(key)?))).transpose()
    }

    /// It never ends.
    async fn keep_loading(&self, loading: &watch::Sender<Arc<Loaded>>, exposure: &Exposure) {
        let reload = || {
            loading.send_replace(self.load()?);
            if let (Exposure::Tls(served), Some((chain, key))) =
                (exposure, self.read_certificate()?)
            {
                served.renew(&chain, &key)?;
            }
            anyhow::Ok(())
        };
        let mut complaint = None;
        loop {
            tokio::time::sleep(READ_EVERY).await;
            let failure = reload().err().map(|error| format!("{error:#}"));
            if let Some(failure) = failure.as_ref().filter(|_| failure != complaint) {
                tracing::error!("going on with the files as they were: {failure}");
            }
            complaint = failure;
        }
    }
}

fn read_passwords(path: &Path) -> Result<BTreeSet<Digest>> {
    ensure!(path != "-", "give a file, since it is read again each second");
    let text = read_text(path)?;
    let lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty());
    let digest = |(number, line): (u32, &str)| {
        ensure!(
            line.len() >= SHORTEST_PASSWORD,
            "line {number}: a password has at least {SHORTEST_PASSWORD} characters"
        );
        Ok(Digest::of(line.as_bytes()))
    };
    lines.map(digest).collect()
}

async fn answer(loaded: Arc<Loaded>, request: Request) -> Result<Response, Refusal> {
    match (request.method(), request.uri().path()) {
        (&Method::POST, "/v1/links") => {}
        (&Method::GET, "/healthz") => return Ok(reply::typed("text/plain", "alive\n")),
        _ => return Err(Refusal::no_route()),
    }
    let shown = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    let shown = shown.and_then(|it| it.split_once(' '));
    let password = shown.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    if !password.is_some_and(|(_, it)| loaded.passwords.contains(&Digest::of(it.as_bytes()))) {
        return Err(Refusal::unauthorized("show a password, as `Authorization: Bearer PASSWORD`"));
    }
    let Asked { account, assets } = read_json(request, BODY_LIMIT_BYTES).await?;
    if assets.len() > ProofRequest::MAX_TAGS {
        return Err(Refusal::bad_request("a link names at most 1000 assets"));
    }
    let link = loaded.issuer.link_among(&loaded.urls[0], &loaded.urls[1..], &account, &assets);
    let made = json!({ "account": account, "link": link.map_err(Refusal::bad_request)? });
    Ok(reply::with_headers([(header::CACHE_CONTROL, "no-store")], reply::json(&made)))
}
