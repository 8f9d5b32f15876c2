//! Which keys sign for the ledger, and how that changes from one to the next.

use serde::{Deserialize, Serialize};

use crate::numbers::BatchNumber;
use crate::{Header, KeyId, LedgerId, PublicKey, Signature, SignedHeader, TrustError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerKey {
    pub key: PublicKey,
    /// Set once the key is retired. With 0 it never signed a header, and only certifies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_batch: Option<BatchNumber>,
    /// False once a retired key is known to be stolen. Nothing dates a certificate, so the thief's
    /// cannot be told from the true ones, and all of them go.
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub certifies: bool,
}

fn yes() -> bool {
    true
}

impl LedgerKey {
    /// A key in use.
    pub fn new(key: PublicKey) -> Self {
        Self { key, last_batch: None, certifies: true }
    }

    /// A key for users' certificates. To a verifier of 0.3.0 it is one that was retired at genesis.
    pub fn certifying(key: PublicKey) -> Self {
        Self { key, last_batch: Some(BatchNumber::GENESIS), certifies: true }
    }

    pub fn only_certifies(&self) -> bool {
        self.last_batch == Some(BatchNumber::GENESIS)
    }

    /// Whether it signed headers once, and does so no more.
    pub fn is_retired_signer(&self) -> bool {
        self.last_batch.is_some() && !self.only_certifies()
    }
}

/// The ledger's keys: those in a trust file, and those that they handed over to.
#[derive(Clone, Debug)]
pub struct Keyring {
    ledger: LedgerId,
    keys: Vec<LedgerKey>,
}

impl Keyring {
    pub(crate) fn new(ledger: LedgerId, keys: Vec<LedgerKey>) -> Self {
        Self { ledger, keys }
    }

    /// Follows changes of key. Those that no known key signed are passed over, since a trust file
    /// may be newer than they are.
    pub fn after(self, handovers: &[SignedHeader]) -> Result<Self, TrustError> {
        self.after_confirmed(handovers, |_| false)
    }

    /// Also follows a retired key's handover to a key that `is_confirmed`. A stolen key's never
    /// is, since auditors may have followed its thief before they knew.
    pub(crate) fn after_confirmed(
        mut self,
        handovers: &[SignedHeader],
        is_confirmed: impl Fn(&PublicKey) -> bool,
    ) -> Result<Self, TrustError> {
        let mut newest = None;
        for signed in handovers {
            let Header { batch, key_id, next_key, .. } = signed.header;
            if !signed.header.hands_over() || newest.replace(batch) >= Some(batch) {
                return Err(TrustError::BadHandover { batch });
            }
            if self.knows(key_id) {
                self.check(signed)?;
                self.introduce(key_id, next_key);
                if !self.is_stolen(key_id) && !self.holds(next_key) && is_confirmed(&next_key) {
                    self.learn(next_key);
                }
            }
        }
        Ok(self)
    }

    /// Adds the key that a trusted header names for the next, unless a retired key signed that
    /// header: its thief could have, under any date.
    pub fn introduce(&mut self, signer: KeyId, next_key: PublicKey) {
        if !self.is_retired(signer) {
            self.learn(next_key);
        }
    }

    /// Adds a key that is known to be the ledger's without any header's word.
    pub fn learn(&mut self, key: PublicKey) {
        if !self.holds(key) {
            self.keys.push(LedgerKey::new(key));
        }
    }

    pub fn knows(&self, id: KeyId) -> bool {
        self.with_id(id).next().is_some()
    }

    pub fn knows_only(&self, id: KeyId) -> bool {
        self.keys.len() == 1 && self.knows(id)
    }

    pub fn is_retired(&self, id: KeyId) -> bool {
        self.with_id(id).any(|known| known.last_batch.is_some())
    }

    pub fn is_stolen(&self, id: KeyId) -> bool {
        self.with_id(id).any(|known| !known.certifies)
    }

    fn holds(&self, key: PublicKey) -> bool {
        self.keys.iter().any(|known| known.key == key)
    }

    pub fn check<'a>(&self, signed: &'a SignedHeader) -> Result<&'a Header, TrustError> {
        let header = &signed.header;
        if header.ledger != self.ledger {
            return Err(TrustError::OtherLedger);
        }
        let signed_it = |known: &LedgerKey| {
            !known.only_certifies()
                && known.last_batch.is_none_or(|last| header.batch <= last)
                && signed.is_signed_by(&known.key)
        };
        let is_signed = self.with_id(header.key_id).any(signed_it);
        is_signed.then_some(header).ok_or(TrustError::Unsigned { batch: header.batch })
    }

    /// Whether a key with this id that is not stolen signed `message`, which nothing dates.
    pub(crate) fn has_certified(&self, id: KeyId, message: &[u8], signature: &Signature) -> bool {
        self.with_id(id).any(|known| known.certifies && known.key.verifies(message, signature))
    }

    pub(crate) fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub(crate) fn with_id(&self, id: KeyId) -> impl Iterator<Item = &LedgerKey> {
        self.keys.iter().filter(move |known| known.key.id() == id)
    }
}
