//! The public proof API, call by call. Nothing here checks an answer.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::Network;
use rootbook_protocol::{
    Asset, AssetList, Attested, AttestedAnswer, BatchNumber, DecodeError, Encoded, Moment,
    ProofAnswer, ProofRequest, Reader, Token, TokenAnswer, TokenRequest,
};
use rootbook_rpc::{Call, CallError, Peer, StatusCode, header, reply};
use tokio::time::{Instant, sleep};

use super::require_private;

const ANSWER_LIMIT_BYTES: usize = 16 << 20;
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);
/// Well above a proof from disk with tags in every slice, at 300 million entries.
const LONGEST_PROOF: Duration = Duration::from_secs(600);
/// A server is slow if another, which is asked this much later, says first that it is ready.
const HEAD_START: Duration = Duration::from_millis(100);
/// How long a silent or slow server is asked last, before one call tries it again.
const PASSED_OVER: Duration = Duration::from_secs(5);
const TURNED_AWAY: &str = "it closed the connection at once, as an overloaded server does";
const NO_CHECKS: &str =
    "it has no POST /v1/checks, so it is older than this program, or not a proof server";
const NO_MOMENTS: &str =
    "it has no GET /v1/moments, so it is older than this program, or not a proof server";

/// One proof server. Cheap to clone; clones share kept-alive connections, one for each call at once.
#[derive(Clone)]
pub struct ProofServer {
    peer: Peer,
    timeout: Duration,
    /// When it was found silent or slow, or last put on trial, unless it has answered a later call.
    passed_over: Arc<Mutex<Option<Instant>>>,
    token: Option<Arc<Token>>,
}

/// An answer under the newest root that is cosigned.
#[derive(serde::Deserialize)]
pub struct CosignedAnswer {
    #[serde(flatten)]
    pub checked: AttestedAnswer,
    /// How many later batches the server says that it has.
    pub behind: u64,
}

impl Encoded for CosignedAnswer {
    fn write(&self, out: &mut Vec<u8>) {
        self.checked.write(out);
        out.extend(self.behind.to_be_bytes());
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { checked: AttestedAnswer::read(reader)?, behind: reader.u64()? })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// The batch has left the window. Ask for a newer one.
    #[error("{0}")]
    TooOld(String),
    /// The server does not have the batch. It may soon.
    #[error("{0}")]
    NotYet(String),
    /// The server is starting, stopping, repairing itself or overloaded, or its proxy cannot reach it.
    /// Ask another.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Failed(CallError),
}

impl From<CallError> for FetchError {
    fn from(error: CallError) -> Self {
        let refusal = match error {
            CallError::Refused(refusal) => refusal,
            CallError::Unreachable(cause) if is_turned_away(&cause) => {
                return Self::Unavailable(TURNED_AWAY.into());
            }
            error => return Self::Failed(error),
        };
        match refusal.status {
            StatusCode::GONE => Self::TooOld(refusal.message),
            StatusCode::NOT_FOUND => Self::NotYet(refusal.message),
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::BAD_GATEWAY => {
                Self::Unavailable(refusal.message)
            }
            _ => Self::Failed(refusal.into()),
        }
    }
}

/// An overloaded server closes a connection before its handshake.
fn is_turned_away(cause: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(cause.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}

impl ProofServer {
    /// After so long with no answer, a server is asked whether it [shows life](Self::shows_life).
    pub const QUIET: Duration = Duration::from_millis(300);

    /// An `https` server's certificate must come from `authority_pem`, or without one, from an
    /// authority that the operating system trusts. Plain HTTP is [for loopback only](require_private).
    pub fn new(
        network: Arc<dyn Network>,
        url: &str,
        authority_pem: Option<&str>,
    ) -> io::Result<Self> {
        require_private(url)?;
        Self::behind_proxy(network, url, authority_pem)
    }

    /// Like [`Self::new`], for a caller inside the operator's network. It may speak plain HTTP to
    /// any host, as the proxy that ends users' TLS does.
    pub fn behind_proxy(
        network: Arc<dyn Network>,
        url: &str,
        authority_pem: Option<&str>,
    ) -> io::Result<Self> {
        let peer = Peer::public(network, url, authority_pem)?;
        Ok(Self { peer, timeout: DEFAULT_TIMEOUT, passed_over: Arc::default(), token: None })
    }

    /// Bounds each call, beyond any wait that it asks for. The default is 3 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// It goes with every request that has tags, and must cover them.
    pub fn with_token(self, token: Token) -> Self {
        Self { token: Some(token.into()), ..self }
    }

    /// A token for the same account as `token`, which covers `assets`.
    pub async fn token_for(&self, token: &Token, assets: &[Asset]) -> Result<Token, FetchError> {
        let asked = TokenRequest { token: token.clone(), assets: assets.to_vec() };
        let call = self.peer.post_json("/v1/tokens", &asked).repeatable().timeout(self.timeout);
        Ok(call.json::<TokenAnswer>().await?.token)
    }

    /// The same server over connections of its own. Called by one task, that is one connection.
    pub fn dedicated(&self) -> Self {
        Self { peer: self.peer.dedicated(), ..self.clone() }
    }

    /// For a caller that speaks HTTP itself.
    pub fn peer(&self) -> &Peer {
        &self.peer
    }

    pub fn url(&self) -> &str {
        self.peer.name()
    }

    /// With no batch named, the answer is under the server's newest root, which may be up to two
    /// batches behind the ledger without being stale.
    pub async fn fetch(&self, request: &ProofRequest) -> Result<ProofAnswer, FetchError> {
        self.post("/v1/proofs", request, Duration::ZERO).await
    }

    /// Like [`Self::fetch`], but the server first waits briefly for every batch that was published
    /// before the call.
    pub async fn fetch_caught_up(&self, request: &ProofRequest) -> Result<ProofAnswer, FetchError> {
        self.post("/v1/proofs?catch_up=true", request, Duration::ZERO).await
    }

    /// [`Self::fetch_caught_up`] and [`Self::root`] in one call. Behind a load balancer, two calls
    /// may reach servers that have no batch in common.
    pub async fn fetch_attested(
        &self,
        request: &ProofRequest,
        cosigners: usize,
        wait: Duration,
    ) -> Result<AttestedAnswer, FetchError> {
        let path = format!("/v1/checks?catch_up=true&{}", wait_query(cosigners, wait));
        let checked = self.post(&path, request, wait).await;
        if !matches!(checked, Err(FetchError::NotYet(_))) {
            return checked;
        }
        // If the batch is there, then it is the route that was not found.
        if request.batch.is_some() {
            self.root(request.batch, 0, Duration::ZERO).await?;
        }
        Err(FetchError::Unavailable(NO_CHECKS.into()))
    }

    /// Under the newest root that has `cosigners`, or with none given, that meets the server's own trust
    /// file. If that is not the newest of all, the answer is stale.
    pub async fn fetch_cosigned(
        &self,
        request: &ProofRequest,
        cosigners: Option<usize>,
    ) -> Result<CosignedAnswer, FetchError> {
        let count = cosigners.map_or(String::new(), |count| format!("&cosigners={count}"));
        let path = format!("/v1/checks?catch_up=true&cosigned=true{count}");
        // After a long outage of the auditors, that root has to come from the store.
        let patient = self.clone().with_timeout(LONGEST_PROOF);
        self.while_alive(patient.post(&path, request, Duration::ZERO)).await
    }

    /// Like [`Self::fetch_attested`], but waits for as long as the server shows that it is alive.
    pub(super) async fn fetch_patiently(
        &self,
        request: &ProofRequest,
        cosigners: usize,
        wait: Duration,
    ) -> Result<AttestedAnswer, FetchError> {
        let patient = self.clone().with_timeout(LONGEST_PROOF);
        self.while_alive(patient.fetch_attested(request, cosigners, wait)).await
    }

    /// Which batch was in force at a time. The server waits up to `wait` for the cosignatures that
    /// its own trust file demands.
    pub async fn moment(&self, time_ms: u64, wait: Duration) -> Result<Moment, FetchError> {
        let path = format!("/v1/moments/{time_ms}?wait_ms={}", wait.as_millis());
        let call = async { Ok(self.peer.get(&path).timeout(LONGEST_PROOF).json().await?) };
        match self.while_alive(call).await {
            Err(FetchError::NotYet(_)) => Err(FetchError::Unavailable(NO_MOMENTS.into())),
            answer => answer,
        }
    }

    /// Whether it answers a health check within [`Self::QUIET`].
    pub async fn shows_life(&self) -> bool {
        self.peer.get("/healthz").timeout(Self::QUIET).send_unchecked().await.is_ok()
    }

    /// Whether it [shows life](Self::shows_life), and not much later than `rival` would. A user's own
    /// slow link holds up both alike, and a wait for auditors or the store holds up neither.
    pub async fn keeps_up_with(&self, rival: &Self) -> bool {
        let outrun = async {
            sleep(HEAD_START).await;
            if rival.ready().await.is_err() {
                pending().await
            }
        };
        tokio::select! {
            biased;
            is_alive = self.shows_life() => is_alive,
            () = outrun => false,
        }
    }

    /// For a call that has just begun. It ends once the server is silent, or does not keep up with `next`.
    pub async fn until_left_for(&self, next: Option<&Self>) {
        let mut pause = Self::QUIET;
        loop {
            sleep(pause).await;
            let is_kept = match next {
                Some(next) => self.keeps_up_with(next).await,
                None => self.shows_life().await,
            };
            if !is_kept {
                *self.passed_over.lock() = Some(Instant::now());
                return;
            }
            pause = self.timeout.min(2 * pause);
        }
    }

    /// Whether to ask others first. Now and then it says no, so that one call finds out if it is back.
    pub fn is_passed_over(&self) -> bool {
        match &mut *self.passed_over.lock() {
            Some(since) if since.elapsed() >= PASSED_OVER => {
                *since = Instant::now();
                false
            }
            since => since.is_some(),
        }
    }

    async fn while_alive<T>(
        &self,
        call: impl Future<Output = Result<T, FetchError>>,
    ) -> Result<T, FetchError> {
        let silence = async {
            // Most calls end sooner, and so need no second connection.
            sleep(self.timeout / 3).await;
            loop {
                match self.peer.get("/healthz").timeout(self.timeout).send_unchecked().await {
                    Ok(_) => sleep(self.timeout).await,
                    Err(error) => return error,
                }
            }
        };
        tokio::select! {
            biased;
            answer = call => answer,
            error = silence => Err(error.into()),
        }
    }

    /// A batch's header, or the newest, with its cosignatures. The server waits up to `wait` for
    /// the batch and until `cosigners` auditors cover every slice, and then answers with what it has.
    pub async fn root(
        &self,
        batch: Option<BatchNumber>,
        cosigners: usize,
        wait: Duration,
    ) -> Result<Attested, FetchError> {
        let batch = batch.map_or("latest".into(), |batch| batch.to_string());
        let path = format!("/v1/roots/{batch}?{}", wait_query(cosigners, wait));
        let call = self.peer.get(&path).header(header::ACCEPT, reply::BINARY);
        decoded(call.timeout(self.timeout + wait)).await
    }

    /// The asset list as it was with `count` names.
    pub async fn assets(&self, count: u32) -> Result<AssetList, FetchError> {
        let call = self.peer.get(&format!("/v1/assets/{count}"));
        decoded(call.header(header::ACCEPT, reply::BINARY).timeout(self.timeout)).await
    }

    /// Succeeds once the server answers proofs.
    pub async fn ready(&self) -> Result<(), FetchError> {
        self.peer.get("/readyz").timeout(self.timeout).bytes(ANSWER_LIMIT_BYTES).await?;
        Ok(())
    }

    async fn post<T: Encoded>(
        &self,
        path: &str,
        request: &ProofRequest,
        wait: Duration,
    ) -> Result<T, FetchError> {
        let mut body = request.encode();
        self.token.iter().for_each(|token| token.write(&mut body));
        let call = self.peer.post(path, body).repeatable();
        let began = Instant::now();
        let answer = decoded(call.timeout(self.timeout + wait)).await?;
        self.passed_over.lock().take_if(|since| *since <= began);
        Ok(answer)
    }
}

fn wait_query(cosigners: usize, wait: Duration) -> String {
    format!("cosigners={cosigners}&wait_ms={}", wait.as_millis())
}

async fn decoded<T: Encoded>(call: Call) -> Result<T, FetchError> {
    T::decode(&call.bytes(ANSWER_LIMIT_BYTES).await?)
        .map_err(|error| FetchError::Failed(CallError::Malformed(error.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_server_that_closes_before_the_handshake_is_worth_asking_again() {
        let listener = rootbook_io::Tcp.listen("127.0.0.1:0").await.unwrap();
        let url = format!("https://127.0.0.1:{}", listener.port().unwrap());
        let server = ProofServer::new(Arc::new(rootbook_io::Tcp), &url, None).unwrap();
        tokio::spawn(async move { while listener.accept().await.is_ok() {} });
        let refusal = server.with_timeout(Duration::from_secs(60)).ready().await.unwrap_err();
        assert!(matches!(refusal, FetchError::Unavailable(_)), "{refusal}");
    }
}
