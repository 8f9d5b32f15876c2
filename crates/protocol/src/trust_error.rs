//! Why a trust file is unusable, or does not vouch for a header.

use crate::numbers::BatchNumber;
use crate::{PublicKey, Requirement};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    #[error("the trust file has version {0}, which this release does not read")]
    Version(u32),
    #[error("the trust file lists the auditor's key {0} twice")]
    RepeatedKey(PublicKey),
    #[error("the trust file lists the ledger's key {0} twice")]
    RepeatedLedgerKey(PublicKey),
    #[error("the trust file withdraws the certificates of the key {0}, and has not retired it")]
    NotRetired(PublicKey),
    #[error("the header belongs to another ledger than the trust file")]
    OtherLedger,
    #[error("the header of batch {batch} is not signed by a trusted ledger key")]
    Unsigned { batch: BatchNumber },
    #[error("the header of batch {batch} is given as a change of key, and is not the next one")]
    BadHandover { batch: BatchNumber },
    #[error("a cosignature is forged, or is for another header")]
    BadCosignature,
    /// More may still arrive.
    #[error("{found} of the {} that the trust file demands", needed.describe())]
    TooFewCosigners { needed: Requirement, found: usize },
}
