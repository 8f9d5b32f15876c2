//! One balance or absence, with all that it takes to check it offline for ever.

use serde::{Deserialize, Serialize};

use crate::answer::verify_balances;
use crate::{Account, Amount, AnswerError, Asset, Attested, Certificate, Cosignature, Credential};
use crate::{Header, Holding, Nonce, Proof, ProofAnswer, ProofKey, Root, SignedHeader};
use crate::{Trust, TrustError};

/// Claims, as they are saved in JSON. Only [`Self::verify`] turns them into facts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub version: u32,
    pub account: Account,
    pub asset: Asset,
    #[serde(deserialize_with = "Option::deserialize")]
    pub balance: Option<Amount>,
    pub batch: u64,
    pub root: Root,
    /// The proof server's word when it answered. Nothing signs this.
    pub stale: bool,
    pub nonce: Nonce,
    /// True for an absence, whose receipt lets its reader find all of the account's entries.
    pub reveals_proof_key: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof_key: Option<ProofKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<Certificate>,
    pub proof: Proof,
    pub header: SignedHeader,
    pub handovers: Vec<SignedHeader>,
    pub cosignatures: Vec<Cosignature>,
}

/// What a receipt has been found to prove.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    pub account: Account,
    pub asset: Asset,
    pub holding: Holding,
    pub header: Header,
    pub cosigners: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("the receipt has version {0}, which this release does not read")]
    Version(u32),
    #[error(transparent)]
    Trust(#[from] TrustError),
    #[error("the receipt's batch or root is not its header's")]
    OtherHeader,
    #[error("an absence, and only an absence, has a null balance, a proof key and a certificate")]
    Shape,
    #[error("the ledger has not certified this proof key and nonce for this account")]
    Uncertified,
    #[error(transparent)]
    Answer(#[from] AnswerError),
}

impl Receipt {
    pub const VERSION: u32 = 1;

    /// Puts together the answer for one asset and what vouches for its root. It checks nothing.
    pub fn new(credential: &Credential, asset: Asset, answer: ProofAnswer, root: Attested) -> Self {
        let balance = answer.balances.first().copied().filter(|amount| !amount.is_zero());
        let absent = balance.is_none();
        Self {
            version: Self::VERSION,
            account: credential.account().clone(),
            asset,
            balance,
            batch: answer.batch,
            root: answer.root,
            stale: answer.stale,
            nonce: credential.proof_key.nonce(&asset),
            reveals_proof_key: absent,
            proof_key: absent.then_some(credential.proof_key),
            certificate: absent.then(|| credential.certificate.clone()),
            proof: answer.proof,
            header: root.header,
            handovers: root.handovers,
            cosignatures: root.cosignatures,
        }
    }

    pub fn verify(&self, trust: &Trust) -> Result<Statement, ReceiptError> {
        if self.version != Self::VERSION {
            return Err(ReceiptError::Version(self.version));
        }
        let trusted = trust.check(&Attested {
            header: self.header,
            handovers: self.handovers.clone(),
            cosignatures: self.cosignatures.clone(),
        })?;
        let header = trusted.header;
        if (self.batch, self.root) != (header.batch, header.post_root) {
            return Err(ReceiptError::OtherHeader);
        }
        match (self.balance, self.reveals_proof_key, &self.proof_key, &self.certificate) {
            (Some(amount), false, None, None) if !amount.is_zero() => {}
            (None, true, Some(proof_key), Some(certificate)) => {
                let is_certified = certificate.is_signed(&trusted.keyring)
                    && certificate.names(&self.account, proof_key)
                    && proof_key.nonce(&self.asset) == self.nonce;
                if !is_certified {
                    return Err(ReceiptError::Uncertified);
                }
            }
            _ => return Err(ReceiptError::Shape),
        }
        let entry = (self.nonce.tag(&self.account, &self.asset), self.asset);
        let claimed = self.balance.unwrap_or_default();
        let holding = verify_balances(&self.proof, &header.post_root, &[entry], &[claimed])?[0];
        let (account, asset) = (self.account.clone(), self.asset);
        Ok(Statement { account, asset, holding, header, cosigners: trusted.cosigners })
    }
}
