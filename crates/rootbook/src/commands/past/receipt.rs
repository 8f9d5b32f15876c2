//! `prove` from the archive: one account's receipt at any batch that can be rebuilt.

use std::sync::Arc;

use anyhow::{Context, Result};
use rootbook_client::prove::{ProofClient, ProvenJointly};
use rootbook_io::OsDisk;
use rootbook_protocol::{Asset, Credential, JointReceipt, Trust};

use super::{Asker, BatchFlags};

impl BatchFlags {
    /// Asks any proof servers first, since they are quicker for a batch that is recent or pinned.
    pub async fn prove(
        &self,
        asker: Asker,
        (client, trust): (Option<&ProofClient>, &Trust),
        credential: &Credential,
        assets: &[Asset],
    ) -> Result<ProvenJointly> {
        let past = &asker.past;
        let batch = self.find(past).await?.batch;
        if let Some(client) = client {
            match client.prove_all(credential, assets, Some(batch)).await {
                Err(error) if error.is_for_want_of_a_server() => {}
                proven => return Ok(proven?),
            }
        }
        let attested = past.attested(batch, trust).await?;
        asker.require_own(&attested.header).await?;

        let tag = |asset| credential.proof_key.nonce(asset).tag(credential.account(), asset);
        let scratch = tempfile::tempdir().context("cannot make a temporary folder")?;
        let disk = Arc::new(OsDisk::lock(scratch.path())?);
        let answer = past.prove(batch, &Vec::from_iter(assets.iter().map(tag)), disk).await?;
        let receipt = JointReceipt::new(credential, assets, answer, attested);
        let statements = receipt.verify(trust).context("the receipt would not hold")?;
        Ok(ProvenJointly { receipt, statements })
    }
}
