//! The batch that was in force at a time: from the history, or for a user from the public port alone.

use anyhow::{Error, Result, anyhow, ensure};
use jiff::Timestamp;
use rootbook_client::prove::{MomentError, ProofClient, ProvenJointly};
use rootbook_history::{Past, require_possible_time};
use rootbook_protocol::{Asset, BatchNumber, Credential, Dated, Header};

use super::calendar::{unix_ms, unix_ms_rounded_up};
use crate::not_known::NotKnown;
use crate::output::time;

/// The flag that named a time, and the one that would name a batch instead.
#[derive(Clone, Copy)]
pub(super) struct MomentFlag {
    pub time: &'static str,
    pub batch: &'static str,
}

pub(super) const AT: MomentFlag = MomentFlag { time: "--at", batch: "--batch" };

impl MomentFlag {
    pub async fn last_before(self, past: &Past, at: Timestamp) -> Result<Header> {
        self.require_past(at)?;
        let now_ms = unix_ms(Timestamp::now());
        let (found, is_final) = past.before(unix_ms_rounded_up(at), now_ms).await?;
        ensure!(is_final, self.unsettled(at, found.batch));
        Ok(found)
    }

    fn require_past(self, at: Timestamp) -> Result<()> {
        ensure!(at <= Timestamp::now(), "{}: {at} is still to come", self.time);
        Ok(())
    }

    fn unsettled(self, at: Timestamp, newest: BatchNumber) -> NotKnown {
        NotKnown(format!(
            "no batch has closed at or after {at} yet, so one that is still in a spool may belong \
             before it. Ask again after the next batch, or name the newest with {} {newest}",
            self.batch
        ))
    }
}

pub async fn prove_at(
    client: &ProofClient,
    credential: &Credential,
    assets: &[Asset],
    at: Timestamp,
) -> Result<ProvenJointly> {
    AT.require_past(at)?;
    let proven = client.prove_all_at(credential, assets, unix_ms_rounded_up(at)).await;
    let (proven, next) = proven.map_err(|error| explain(error, at))?;
    require_possible_time(&next, unix_ms(Timestamp::now()))?;
    Ok(proven)
}

fn explain(error: MomentError, at: Timestamp) -> Error {
    let dated = |Dated { batch, time_ms }| format!("batch {batch}, closed {}", time(time_ms));
    match error {
        MomentError::Unsettled { newest } => anyhow!(AT.unsettled(at, newest.batch)),
        MomentError::BeforeGenesis { genesis } => {
            anyhow!("no batch closed before {at}: the ledger begins with {}", dated(genesis))
        }
        MomentError::Expired { next_kept } => anyhow!(
            "{at} is outside retention, and its batch is no longer kept: the next that is kept is {}",
            dated(next_kept)
        ),
        MomentError::InGap { next_kept } => {
            anyhow!("{at} is in a gap of the history, which goes on at {}", dated(next_kept))
        }
        MomentError::OtherBatch | MomentError::Prove(_) => error.into(),
    }
}
