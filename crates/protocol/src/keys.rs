//! Ed25519, under rules strict enough that every implementation accepts the same signatures.

use std::fmt;

use ed25519_dalek::{Signer, VerifyingKey};

use crate::codec::{bytes_type, sha256};

bytes_type!(
    /// An Ed25519 public key.
    PublicKey, 32
);
bytes_type!(
    /// Picks a key out of those already trusted. It is too short to stand for one.
    KeyId, 8
);
bytes_type!(
    /// An Ed25519 signature.
    Signature, 64
);

impl PublicKey {
    pub fn id(&self) -> KeyId {
        KeyId(*sha256(&[&self.0]).first_chunk().expect("a hash is longer than an id"))
    }

    /// Whether the key is a point, canonically encoded and not of small order.
    pub fn is_sound(&self) -> bool {
        self.point().is_some()
    }

    #[must_use]
    pub fn verifies(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        self.point().is_some_and(|key| key.verify_strict(message, &signature).is_ok())
    }

    fn point(&self) -> Option<VerifyingKey> {
        let key = VerifyingKey::from_bytes(&self.0).ok()?;
        (key.to_edwards().compress().0 == self.0 && !key.is_weak()).then_some(key)
    }
}

#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed))
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(for {})", self.public())
    }
}
