//! A proof at a time, with the check that its batch is the last that closed before that time.

use std::ops::ControlFlow::{Break, Continue};

use rootbook_io::Retry;
use rootbook_protocol::{
    Asset, Credential, Dated, Header, Moment, ReceiptError, TrustError, Trusted,
};

use super::in_turn::in_turn;
use super::{ProofClient, ProofServer, ProveError, ProvenJointly, RETRY_PAUSE, TURN};

/// All but the last two are a server's word.
#[derive(Debug, thiserror::Error)]
pub enum MomentError {
    /// Ask again after the next batch.
    #[error("no batch has closed since that time")]
    Unsettled { newest: Dated },
    #[error("the ledger began after that time")]
    BeforeGenesis { genesis: Dated },
    #[error("the history of that time is no longer kept")]
    Expired { next_kept: Dated },
    #[error("that time is in a gap of the history")]
    InGap { next_kept: Dated },
    #[error("the proof server gave a batch that is not the last before that time")]
    OtherBatch,
    #[error(transparent)]
    Prove(#[from] ProveError),
}

impl ProofClient {
    /// Like [`Self::prove_all`], at the last batch that closed before `time_ms`. It also gives the
    /// cosigned header after that batch, which shows it to be the last.
    pub async fn prove_all_at(
        &self,
        credential: &Credential,
        assets: &[Asset],
        time_ms: u64,
    ) -> Result<(ProvenJointly, Header), MomentError> {
        let next = self.first_from(time_ms).await?;
        let batch = next.batch.checked_sub(1).ok_or(MomentError::OtherBatch)?;
        let proven = self.prove_all(credential, assets, Some(batch)).await?;
        if !proven.receipt.header.header.is_last_before(time_ms, &next) {
            return Err(MomentError::OtherBatch);
        }
        Ok((proven, next))
    }

    /// A cosigned header, which some server calls the first from `time_ms` on.
    async fn first_from(&self, time_ms: u64) -> Result<Header, MomentError> {
        let mut retry = Retry::every(RETRY_PAUSE).within(self.patience);
        loop {
            let mut calls = Vec::new();
            for server in &self.servers {
                calls.push((server, async move {
                    match self.ask_about(server, time_ms).await {
                        Err(MomentError::Prove(failure)) => Continue(failure),
                        answer => Break(answer),
                    }
                }));
            }
            let failures =
                match in_turn(calls, |it| matches!(it, ProveError::NotCosigned { .. })).await {
                    Break(answer) => return answer,
                    Continue(failures) => failures,
                };
            if !failures.iter().any(|failure| failure.may_pass(None)) || !retry.again().await {
                let failure = failures.into_iter().max_by_key(ProveError::weight);
                return Err(failure.unwrap_or(ProveError::NoServers).into());
            }
        }
    }

    async fn ask_about(&self, server: &ProofServer, time_ms: u64) -> Result<Header, MomentError> {
        let url = || server.url().to_owned();
        let moment = server.moment(time_ms, TURN).await;
        let next = match moment.map_err(|error| ProveError::Fetch { url: url(), error })? {
            Moment::Settled { next } => next,
            Moment::Unsettled { newest } => return Err(MomentError::Unsettled { newest }),
            Moment::BeforeGenesis { genesis } => {
                return Err(MomentError::BeforeGenesis { genesis });
            }
            Moment::Expired { next_kept } => return Err(MomentError::Expired { next_kept }),
            Moment::InGap { next_kept } => return Err(MomentError::InGap { next_kept }),
        };
        let failure = match self.files.judge(&next.header.header, |trust| trust.check(&next)) {
            Ok(Trusted { header, .. }) => return Ok(header),
            Err(shortfall @ TrustError::TooFewCosigners { .. }) => {
                ProveError::NotCosigned { batch: next.header.header.batch, shortfall }
            }
            Err(error) => ProveError::Invalid { url: url(), error: ReceiptError::Trust(error) },
        };
        Err(failure.into())
    }
}
