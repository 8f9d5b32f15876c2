//! Going back to the newest cosigned root, when the auditors keep the newest of all waiting.

use std::fmt;
use std::ops::ControlFlow::{Break, Continue};

use rootbook_protocol::{
    Asset, AttestedAnswer, BatchNumber, Credential, JointReceipt, ProofRequest, TrustError,
};

use super::in_turn::in_turn;
use super::{FetchError, ProofClient, ProofServer, ProveError, ProvenJointly, request_for};

/// Why a receipt is not under the newest root. Show it to the user.
#[derive(Clone, Debug)]
pub struct Behind {
    /// The receipt's.
    pub batch: BatchNumber,
    /// How many later ones there are, by a server's word.
    pub batches: u64,
    /// What the root that was waited for lacks, unless the servers had no room for the wait.
    pub shortfall: Option<TrustError>,
}

impl fmt::Display for Behind {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { batch, batches, shortfall } = self;
        write!(out, "the newest batch is not yet cosigned")?;
        if let Some(shortfall) = shortfall {
            write!(out, ": it has {shortfall}")?;
        }
        write!(out, ". So this is a stale receipt for batch {batch}, which is {batches} behind")
    }
}

impl ProofClient {
    /// [`Self::prove_all`] at the newest root. If that is not cosigned in time, the receipt is a stale
    /// one under the newest that is, and this also says so.
    pub async fn prove_newest(
        &self,
        credential: &Credential,
        assets: &[Asset],
    ) -> Result<(ProvenJointly, Option<Behind>), ProveError> {
        match self.prove_newest_cosigned(credential, assets).await {
            Err(failure) => {
                let client = self.covering(credential.account(), assets, failure).await?;
                client.prove_newest_cosigned(credential, assets).await
            }
            proven => proven,
        }
    }

    async fn prove_newest_cosigned(
        &self,
        credential: &Credential,
        assets: &[Asset],
    ) -> Result<(ProvenJointly, Option<Behind>), ProveError> {
        let failure = match self.prove_under(credential, assets, None).await {
            Ok(proven) => return Ok((proven, None)),
            Err(failure) => failure,
        };
        let (awaited, shortfall) = match &failure {
            ProveError::NotCosigned { batch, shortfall } => (*batch, Some(shortfall.clone())),
            // A crowd that awaits absent auditors may have taken every place.
            ProveError::Fetch { error: FetchError::Unavailable(_), .. } => Default::default(),
            _ => return Err(failure),
        };
        let request = &request_for(credential, assets, None)?;
        let mut calls = Vec::new();
        for server in &self.servers {
            calls.push((server, async move {
                self.ask_cosigned(server, credential, assets, request)
                    .await
                    .map_or(Continue(()), Break)
            }));
        }
        let Break((mut proven, behind)) = in_turn(calls, |()| false).await else {
            return Err(failure);
        };
        let batch = proven.receipt.batch;
        let batches = behind.max(awaited.saturating_since(batch));
        // No signature covers the flag, and this server may know less than the last one did.
        proven.receipt.stale |= batches > 0;
        Ok((proven, (batches > 0).then_some(Behind { batch, batches, shortfall })))
    }

    /// The user's trust file is most likely the server's. If not, its count is the best guess.
    async fn ask_cosigned(
        &self,
        server: &ProofServer,
        credential: &Credential,
        assets: &[Asset],
        request: &ProofRequest,
    ) -> Option<(ProvenJointly, u64)> {
        for cosigners in [None, Some(self.least_cosigners())] {
            let found = server.fetch_cosigned(request, cosigners).await.ok()?;
            let AttestedAnswer { answer, attested } = found.checked;
            let receipt = JointReceipt::new(credential, assets, answer, attested);
            // An earlier file's lower demands do not do, or a server could choose them.
            if let Ok(statements) = receipt.verify(&self.files.newest) {
                return Some((ProvenJointly { receipt, statements }, found.behind));
            }
        }
        None
    }
}
