//! `prove` from the store: one account's receipt at any batch that is kept.

use std::pin::pin;

use anyhow::{Context, Result};
use futures::future::{Either, join, select};
use rootbook_client::prove::{ProofClient, ProvenJointly};
use rootbook_protocol::{Asset, Credential, JointReceipt, Trust};

use super::{Asker, BatchFlags};

impl BatchFlags {
    /// Asks any proof servers first for a recent batch, which they have even while the store is away.
    /// Also gives the trust file that a receipt from the store holds under, which may be `named`.
    pub async fn prove(
        &self,
        asker: Asker,
        (client, named): (Option<&ProofClient>, Option<&Trust>),
        credential: &Credential,
        assets: &[Asset],
    ) -> Result<(ProvenJointly, Option<Trust>)> {
        let past = &asker.past;
        // The policy is fetched meanwhile, but a batch that a proof server has must not wait for it.
        let header = match select(pin!(self.find(past)), pin!(past.recently_kept())).await {
            Either::Left((header, _)) => header?,
            Either::Right((_, search)) => search.await?,
        };
        if let Some(client) = client
            && past.is_in_the_window(header.batch).await
        {
            match client.prove_all(credential, assets, Some(header.batch)).await {
                Err(error) if error.is_for_want_of_a_server() => {}
                proven => return Ok((proven?, None)),
            }
        }
        asker.require_own(&header).await?;

        let tag = |asset| credential.proof_key.nonce(asset).tag(credential.account(), asset);
        let tags = Vec::from_iter(assets.iter().map(tag));
        let (answer, attested) =
            join(past.prove(&header, &tags), past.attested_under(header.batch, named)).await;
        let answer = answer?;
        let (attested, trust) = attested?;
        let receipt = JointReceipt::new(credential, assets, answer, attested);
        let statements = receipt.verify(&trust).context("the receipt would not hold")?;
        Ok((ProvenJointly { receipt, statements }, Some(trust)))
    }
}
