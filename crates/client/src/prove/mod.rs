//! Fetches a proof and its cosignatures, and hands over a receipt only once it verifies.

mod address;
mod fallback;
mod in_turn;
mod moment;
mod server;
mod token_source;
mod tokens;

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use futures::future::BoxFuture;
use rootbook_io::Retry;
use rootbook_protocol::{
    Asset, AttestedAnswer, BatchNumber, Credential, Header, JointReceipt, ProofAnswer,
    ProofRequest, Receipt, ReceiptError, Statement, Trust, TrustError,
};
use rootbook_rpc::{CallError, StatusCode};
use tokio::time::Instant;

use self::in_turn::in_turn;
use self::token_source::Tokens;
use crate::trust_files::TrustFiles;

pub use address::{is_loopback, require_private};
pub use fallback::Behind;
pub use moment::MomentError;
pub use server::{CosignedAnswer, FetchError, ProofServer};
pub use token_source::TokenIssuer;

const DEFAULT_PATIENCE: Duration = Duration::from_secs(5);
/// How long one server may keep us waiting for cosignatures before we ask the next.
const TURN: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A receipt that has verified, and what it proves.
#[derive(Clone, Debug)]
pub struct Proven {
    pub receipt: Receipt,
    pub statement: Statement,
}

/// A joint receipt that has verified, and what it proves of each asset, in the order asked.
#[derive(Clone, Debug)]
pub struct ProvenJointly {
    pub receipt: JointReceipt,
    pub statements: Vec<Statement>,
}

#[derive(Debug, thiserror::Error)]
pub enum ProveError {
    #[error("one proof covers 1 to {} assets, not {asked}", ProofRequest::MAX_TAGS)]
    AssetCount { asked: usize },
    #[error("there is no proof server to ask")]
    NoServers,
    #[error("{url}: {error}")]
    Fetch { url: String, error: FetchError },
    /// The ledger signed the header, but auditors are down, slow or halted.
    #[error("batch {batch} is not yet cosigned: it has {shortfall}")]
    NotCosigned { batch: BatchNumber, shortfall: TrustError },
    /// The server lied or is broken, or the trust file or proof key is for another ledger.
    #[error("the answer from {url} does not verify: {error}")]
    Invalid { url: String, error: ReceiptError },
}

impl ProveError {
    /// Of several servers' failures, the user is shown the one that says most.
    fn weight(&self) -> u8 {
        match self {
            Self::AssetCount { .. } | Self::NoServers => 0,
            // One server has found the link current, whatever another's clock says.
            _ if self.status() == Some(StatusCode::FORBIDDEN) => 5,
            _ if self.is_for_want_of_a_token() => 4,
            Self::Fetch { error: FetchError::Failed(_), .. } => 1,
            Self::Fetch { error: FetchError::Unavailable(_), .. } => 2,
            Self::Fetch { .. } => 3,
            Self::NotCosigned { .. } => 6,
            Self::Invalid { .. } => 7,
        }
    }

    /// No server gave an answer, right or wrong.
    pub fn is_for_want_of_a_server(&self) -> bool {
        matches!(self, Self::NoServers | Self::Fetch { .. }) && !self.is_for_want_of_a_token()
    }

    /// The server that will not prove so many assets at once.
    fn overasked(&self) -> Option<&str> {
        let Self::Fetch { url, error: FetchError::Failed(error) } = self else { return None };
        (error.status() == Some(StatusCode::PAYLOAD_TOO_LARGE)).then_some(url)
    }

    /// A batch that the caller did not name is missing only if two calls reached different servers.
    fn may_pass(&self, named: Option<BatchNumber>) -> bool {
        match self {
            Self::NotCosigned { .. } | Self::Fetch { error: FetchError::Unavailable(_), .. } => {
                true
            }
            // As when a balancer cuts the calls to a server that has fallen silent.
            Self::Fetch { error: FetchError::Failed(CallError::Broken(_)), .. } => true,
            Self::Fetch { error: FetchError::NotYet(_) | FetchError::TooOld(_), .. } => {
                named.is_none()
            }
            _ => false,
        }
    }
}

/// Asks its servers in order, and believes none of them. It turns from a silent or slow one within
/// 0.6 s, and then asks that one last.
#[derive(Clone)]
pub struct ProofClient {
    servers: Vec<ProofServer>,
    files: TrustFiles,
    patience: Duration,
    tokens: Option<Tokens>,
}

/// What one call of [`ProofClient::prove_all`] is after.
struct Question<'a> {
    credential: &'a Credential,
    assets: &'a [Asset],
    request: ProofRequest,
    deadline: Instant,
    /// Each server gets a whole first turn, however long the others took.
    is_first_round: bool,
}

/// What is kept of one address's answers from call to call.
#[derive(Clone)]
enum Kept {
    Nothing,
    /// It lacks only cosignatures. Asking afresh would chase a root that is always newer than slow
    /// auditors.
    Answer(ProofAnswer),
    /// The address leads to servers so far apart that one cannot complete another's answer.
    Never,
}

impl Kept {
    fn is_fresh(&self) -> bool {
        matches!(self, Self::Answer(answer) if !answer.stale)
    }
}

impl Question<'_> {
    /// One call: for the cosignatures of the answer that is kept, or else for everything.
    async fn fetch(
        &self,
        server: &ProofServer,
        kept: &mut Kept,
        cosigners: usize,
        wait: Duration,
    ) -> Result<AttestedAnswer, FetchError> {
        let answer = match kept {
            Kept::Answer(answer) => answer.clone(),
            // It may have to come from a disk, or from the store.
            _ if self.request.batch.is_some() => {
                return server.fetch_patiently(&self.request, cosigners, wait).await;
            }
            _ => return server.fetch_attested(&self.request, cosigners, wait).await,
        };
        let attested = server.root(Some(answer.batch), cosigners, wait).await;
        match attested {
            // The next call may reach the server that gave the answer.
            Err(FetchError::NotYet(_) | FetchError::Unavailable(_)) => {}
            Err(FetchError::TooOld(_)) => *kept = Kept::Never,
            Ok(_) | Err(FetchError::Failed(_)) => *kept = Kept::Nothing,
        }
        Ok(AttestedAnswer { answer, attested: attested? })
    }
}

impl ProofClient {
    pub fn new(servers: Vec<ProofServer>, trust: Trust) -> Self {
        Self::under(servers, trust.into())
    }

    /// A batch that is asked for by its number or time may hold under an earlier file.
    pub fn under(servers: Vec<ProofServer>, files: TrustFiles) -> Self {
        Self { servers, files, patience: DEFAULT_PATIENCE, tokens: None }
    }

    /// How long to wait for cosignatures, and for servers that are starting. The default is 5 s.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Proves the account's balance of `asset`, or its absence, at `batch` or at the newest root.
    /// The receipt is stale only if no server gave a fresh one that is cosigned.
    pub async fn prove(
        &self,
        credential: &Credential,
        asset: Asset,
        batch: Option<BatchNumber>,
    ) -> Result<Proven, ProveError> {
        let ProvenJointly { receipt, mut statements } =
            self.prove_all(credential, &[asset], batch).await?;
        let receipt = receipt.separate().expect("its proof has verified").remove(0);
        Ok(Proven { receipt, statement: statements.remove(0) })
    }

    /// Like [`Self::prove`] for up to 1,000 assets, with one root and one proof for them all.
    pub async fn prove_all(
        &self,
        credential: &Credential,
        assets: &[Asset],
        batch: Option<BatchNumber>,
    ) -> Result<ProvenJointly, ProveError> {
        if batch.is_none() {
            return Ok(self.prove_newest(credential, assets).await?.0);
        }
        match self.prove_under(credential, assets, batch).await {
            Err(failure) => {
                let client = self.covering(credential.account(), assets, failure).await?;
                client.prove_under(credential, assets, batch).await
            }
            proven => proven,
        }
    }

    /// Under exactly that batch, or the newest.
    async fn prove_under(
        &self,
        credential: &Credential,
        assets: &[Asset],
        batch: Option<BatchNumber>,
    ) -> Result<ProvenJointly, ProveError> {
        let request = request_for(credential, assets, batch)?;
        let deadline = Instant::now() + self.patience;
        let mut question = Question { credential, assets, request, deadline, is_first_round: true };
        let mut answers = vec![Kept::Nothing; self.servers.len()];
        let mut stale: Option<ProvenJointly> = None;
        loop {
            let mut calls = Vec::new();
            for (server, answer) in self.servers.iter().zip(&mut answers) {
                let question = &question;
                calls.push((server, async move {
                    let asked = Instant::now();
                    match self.ask(server, question, answer).await {
                        Ok(proven) if !proven.receipt.stale => Break(proven),
                        other => Continue((other, asked.elapsed())),
                    }
                }));
            }
            let outcomes = match in_turn(calls, |(outcome, _)| needs_no_other(outcome)).await {
                Break(proven) => return Ok(proven),
                Continue(outcomes) => outcomes,
            };
            let mut failures = Vec::new();
            let mut lost = Duration::ZERO;
            for (outcome, took) in outcomes {
                match outcome {
                    Ok(proven) => {
                        stale =
                            stale.into_iter().chain([proven]).max_by_key(|one| one.receipt.batch);
                    }
                    Err(failure) => {
                        if matches!(failure, ProveError::Fetch { .. }) {
                            lost = lost.max(took);
                        }
                        failures.push(failure);
                    }
                }
            }
            // Or silent servers would leave the others no time to get their cosignatures.
            if std::mem::take(&mut question.is_first_round) {
                question.deadline += lost;
            }
            if let Some(url) = failures.iter().find_map(ProveError::overasked)
                && let Some(batch) = batch.filter(|_| assets.len() > 1 && stale.is_none())
            {
                return self.prove_in_halves(credential, assets, batch, url).await;
            }
            let fresh_is_due = answers.iter().any(Kept::is_fresh);
            let may_pass = failures.iter().any(|it| it.may_pass(batch))
                && !failures.iter().any(ProveError::is_for_want_of_a_token);
            let is_worth_waiting = fresh_is_due || (stale.is_none() && may_pass);
            if !is_worth_waiting
                || !Retry::every(RETRY_PAUSE).until(question.deadline).again().await
            {
                let failure = failures.into_iter().max_by_key(ProveError::weight);
                return stale.ok_or(failure.unwrap_or(ProveError::NoServers));
            }
        }
    }

    /// A server rebuilds only so many cells of an old batch for one request, and sets the number itself.
    fn prove_in_halves<'a>(
        &'a self,
        credential: &'a Credential,
        assets: &'a [Asset],
        batch: BatchNumber,
        url: &'a str,
    ) -> BoxFuture<'a, Result<ProvenJointly, ProveError>> {
        Box::pin(async move {
            let mut parts = Vec::new();
            for half in assets.chunks(assets.len().div_ceil(2)) {
                parts.push(self.prove_under(credential, half, Some(batch)).await?.receipt);
            }
            let invalid = |error| ProveError::Invalid { url: url.into(), error };
            if parts[0].header.header != parts[1].header.header {
                return Err(invalid(ReceiptError::OtherHeader));
            }
            let joined = JointReceipt::picked_from(&parts, credential, |_| true).ok().flatten();
            let receipt = joined.expect("each half has entries, and has verified");
            let verdict = self.files.judge(&receipt.header.header, |trust| receipt.verify(trust));
            Ok(ProvenJointly { statements: verdict.map_err(invalid)?, receipt })
        })
    }

    /// All that the ledger had under a trusted header, in the ledger's order.
    pub async fn assets(&self, header: &Header) -> Result<Vec<Asset>, ProveError> {
        let ask = async |server: &ProofServer| {
            let error = match server.assets(header.asset_count).await {
                Ok(list) if list.digest() == header.assets => return Break(list.names()),
                Ok(_) => CallError::Malformed("its asset list is not the signed one".into()).into(),
                Err(error) => error,
            };
            Continue(ProveError::Fetch { url: server.url().into(), error })
        };
        let mut calls = Vec::new();
        for server in &self.servers {
            calls.push((server, ask(server)));
        }
        match in_turn(calls, |_| false).await {
            Break(names) => Ok(names),
            Continue(mut failures) => Err(failures.pop().unwrap_or(ProveError::NoServers)),
        }
    }

    /// A server knows nothing of the user's trust file, so it is given this as a first guess.
    fn least_cosigners(&self) -> usize {
        self.files.newest.require.iter().map(|one| one.at_least).max().unwrap_or(0)
    }

    /// One server's turn. `kept` holds its answer afterwards only if cosignatures are still due.
    async fn ask(
        &self,
        server: &ProofServer,
        question: &Question<'_>,
        kept: &mut Kept,
    ) -> Result<ProvenJointly, ProveError> {
        let Question { credential, assets, request, deadline, is_first_round } = question;
        let failed = |error| ProveError::Fetch { url: server.url().into(), error };
        let invalid = |error| ProveError::Invalid { url: server.url().into(), error };
        let end = if *is_first_round { Instant::now() + self.patience } else { *deadline };
        let turn_end = (Instant::now() + TURN).min(end);
        let newest = &self.files.newest;
        let mut wanted = self.least_cosigners();
        loop {
            let wait = turn_end.saturating_duration_since(Instant::now());
            let AttestedAnswer { answer, attested } =
                question.fetch(server, kept, wanted, wait).await.map_err(failed)?;
            let batch = answer.batch;
            if request.batch.is_some_and(|asked| asked != batch) {
                return Err(invalid(ReceiptError::OtherHeader));
            }
            let held = newest.cosigners(&attested.header.header, &attested.cosignatures);
            let receipt = JointReceipt::new(credential, assets, answer.clone(), attested);
            // A server must not pass off an old batch, with its lower demands, as the newest.
            let verdict = match request.batch {
                Some(_) => self.files.judge(&receipt.header.header, |trust| receipt.verify(trust)),
                None => receipt.verify(newest),
            };
            match verdict {
                Ok(statements) => return Ok(ProvenJointly { receipt, statements }),
                Err(ReceiptError::Trust(shortfall @ TrustError::TooFewCosigners { .. })) => {
                    if matches!(kept, Kept::Nothing) {
                        *kept = Kept::Answer(answer);
                    }
                    if held < wanted || wait.is_zero() {
                        return Err(ProveError::NotCosigned { batch, shortfall });
                    }
                    // Enough in number, but not of the kinds that the trust file demands.
                    wanted = held + 1;
                }
                Err(error) => return Err(invalid(error)),
            }
        }
    }
}

/// That server is worth asking again, sooner than a silent one is worth waiting for.
fn needs_no_other<T>(outcome: &Result<T, ProveError>) -> bool {
    matches!(outcome, Err(ProveError::NotCosigned { .. }))
        || outcome.as_ref().is_err_and(ProveError::is_for_want_of_a_token)
}

fn request_for(
    credential: &Credential,
    assets: &[Asset],
    batch: Option<BatchNumber>,
) -> Result<ProofRequest, ProveError> {
    let tag = |asset| credential.proof_key.nonce(asset).tag(credential.account(), asset);
    let request = ProofRequest { batch, tags: assets.iter().map(tag).collect() };
    request.validate().map_err(|_| ProveError::AssetCount { asked: assets.len() })?;
    Ok(request)
}
