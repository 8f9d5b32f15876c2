//! Fetches a proof and its cosignatures, and hands over a receipt only once it verifies.

mod address;
mod server;

use std::time::Duration;

use rootbook_io::Retry;
use rootbook_protocol::{
    Asset, BatchNumber, Credential, JointReceipt, ProofAnswer, ProofRequest, Receipt, ReceiptError,
    Statement, Trust, TrustError,
};
use rootbook_rpc::CallError;
use tokio::time::Instant;

pub use address::{is_loopback, require_private};
pub use server::{FetchError, ProofServer};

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
            Self::Fetch { error: FetchError::Failed(_), .. } => 1,
            Self::Fetch { error: FetchError::Unavailable(_), .. } => 2,
            Self::Fetch { .. } => 3,
            Self::NotCosigned { .. } => 4,
            Self::Invalid { .. } => 5,
        }
    }

    /// No server gave an answer, right or wrong.
    pub fn is_for_want_of_a_server(&self) -> bool {
        matches!(self, Self::NoServers | Self::Fetch { .. })
    }

    fn is_time_out(&self) -> bool {
        matches!(self, Self::Fetch { error: FetchError::Failed(CallError::TimedOut), .. })
    }

    fn may_pass(&self) -> bool {
        matches!(
            self,
            Self::NotCosigned { .. } | Self::Fetch { error: FetchError::Unavailable(_), .. }
        )
    }
}

/// Asks its servers in order, and believes none of them.
#[derive(Clone)]
pub struct ProofClient {
    servers: Vec<ProofServer>,
    trust: Trust,
    patience: Duration,
}

/// What one call of [`ProofClient::prove_all`] is after.
struct Question<'a> {
    credential: &'a Credential,
    assets: &'a [Asset],
    request: ProofRequest,
    deadline: Instant,
    /// Set once no server has had a named batch at hand. It may have to come from a disk.
    is_patient: bool,
}

impl ProofClient {
    pub fn new(servers: Vec<ProofServer>, trust: Trust) -> Self {
        Self { servers, trust, patience: DEFAULT_PATIENCE }
    }

    /// How long to wait for cosignatures, and for servers that are starting. The default is 5 s.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Proves the account's balance of `asset`, or its absence, at `batch` or at the newest root.
    /// The receipt is stale only if no server gave a fresh one.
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
        let tag = |asset| credential.proof_key.nonce(asset).tag(credential.account(), asset);
        let request = ProofRequest { batch, tags: assets.iter().map(tag).collect() };
        request.validate().map_err(|_| ProveError::AssetCount { asked: assets.len() })?;
        let deadline = Instant::now() + self.patience;
        let mut question = Question { credential, assets, request, deadline, is_patient: false };
        // An answer is kept while it lacks only cosignatures. Asking afresh each turn would chase
        // a root that is always newer than slow auditors.
        let mut answers = vec![None; self.servers.len()];
        let mut stale: Option<ProvenJointly> = None;
        let mut is_first_round = true;
        loop {
            let mut failures = Vec::new();
            for (server, answer) in self.servers.iter().zip(&mut answers) {
                let asked = Instant::now();
                match self.ask(server, &question, answer).await {
                    Ok(proven) if !proven.receipt.stale => return Ok(proven),
                    Ok(proven) => {
                        stale =
                            stale.into_iter().chain([proven]).max_by_key(|one| one.receipt.batch);
                    }
                    Err(failure) => {
                        // Or silent servers would leave the next no time to get its cosignatures.
                        if is_first_round && matches!(failure, ProveError::Fetch { .. }) {
                            question.deadline += asked.elapsed();
                        }
                        failures.push(failure);
                    }
                }
            }
            is_first_round = false;
            let may_be_on_disk = batch.is_some() && failures.iter().any(ProveError::is_time_out);
            if may_be_on_disk
                && stale.is_none()
                && !std::mem::replace(&mut question.is_patient, true)
            {
                continue;
            }
            let fresh_is_due = answers.iter().flatten().any(|answer| !answer.stale);
            let is_worth_waiting =
                fresh_is_due || (stale.is_none() && failures.iter().any(ProveError::may_pass));
            if !is_worth_waiting
                || !Retry::every(RETRY_PAUSE).until(question.deadline).again().await
            {
                let failure = failures.into_iter().max_by_key(ProveError::weight);
                return stale.ok_or(failure.unwrap_or(ProveError::NoServers));
            }
        }
    }

    /// One server's turn. `kept` holds its answer afterwards only if cosignatures are still due.
    async fn ask(
        &self,
        server: &ProofServer,
        question: &Question<'_>,
        kept: &mut Option<ProofAnswer>,
    ) -> Result<ProvenJointly, ProveError> {
        let Question { credential, assets, request, deadline, is_patient } = question;
        let failed = |error| ProveError::Fetch { url: server.url().into(), error };
        let invalid = |error| ProveError::Invalid { url: server.url().into(), error };
        let answer = match kept.take() {
            Some(answer) => answer,
            None if *is_patient => server.fetch_patiently(request).await.map_err(failed)?,
            None => server.fetch_caught_up(request).await.map_err(failed)?,
        };
        let batch = answer.batch;
        if request.batch.is_some_and(|asked| asked != batch) {
            return Err(invalid(ReceiptError::OtherHeader));
        }
        let turn_end = (Instant::now() + TURN).min(*deadline);
        let mut wanted = self.trust.require.iter().map(|one| one.at_least).max().unwrap_or(0);
        loop {
            let wait = turn_end.saturating_duration_since(Instant::now());
            let root = server.root(Some(batch), wanted, wait).await.map_err(failed)?;
            let held = self.trust.cosigners(&root.header.header, &root.cosignatures);
            let receipt = JointReceipt::new(credential, assets, answer.clone(), root);
            match receipt.verify(&self.trust) {
                Ok(statements) => return Ok(ProvenJointly { receipt, statements }),
                Err(ReceiptError::Trust(shortfall @ TrustError::TooFewCosigners { .. })) => {
                    if held < wanted || wait.is_zero() {
                        *kept = Some(answer);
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
