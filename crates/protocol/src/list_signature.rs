//! Somebody's word that a statement has every change, which no proof can show.

use serde::{Serialize, Serializer};

use crate::codec::{preamble, text_as_hex};
use crate::numbers::BatchNumber;
use crate::{DecodeError, Digest, Encoded, Form, KeyId, Keyring, LedgerId, PublicKey, Reader};
use crate::{Signature, SigningKey, Trust};

const SIGNATURE_KIND: u8 = b'L';
const MANDATE_KIND: u8 = b'M';

/// Lets a key that is in no trust file sign statements for the exchange, and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mandate {
    pub ledger: LedgerId,
    pub delegate: PublicKey,
    /// It covers no statement that closes later.
    pub last_batch: BatchNumber,
    pub key_id: KeyId,
    pub signature: Signature,
}

impl Mandate {
    pub const BYTES: usize = 148;

    pub fn new(
        ledger: LedgerId,
        delegate: PublicKey,
        last_batch: BatchNumber,
        key: &SigningKey,
    ) -> Self {
        let unsigned = Self::unsigned(ledger, delegate, last_batch, key.public().id());
        Self { signature: key.sign(&unsigned.message()), ..unsigned }
    }

    /// For a key that signs elsewhere.
    pub fn unsigned(
        ledger: LedgerId,
        delegate: PublicKey,
        last_batch: BatchNumber,
        key_id: KeyId,
    ) -> Self {
        Self { ledger, delegate, last_batch, key_id, signature: Signature::ZERO }
    }

    fn covers(&self, signer: PublicKey, closing: BatchNumber, keyring: &Keyring) -> bool {
        self.ledger == keyring.ledger()
            && self.delegate == signer
            && closing <= self.last_batch
            && keyring.has_certified(self.key_id, &self.message(), &self.signature)
    }

    /// What is signed.
    pub fn message(&self) -> Vec<u8> {
        let mut out = preamble(MANDATE_KIND).to_vec();
        out.extend(self.ledger.0);
        out.extend(self.delegate.0);
        out.extend(self.last_batch.to_be_bytes());
        out.extend(self.key_id.0);
        out
    }
}

impl Encoded for Mandate {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.message());
        out.extend(self.signature.0);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(MANDATE_KIND)?;
        Ok(Self {
            ledger: LedgerId(reader.array()?),
            delegate: PublicKey(reader.array()?),
            last_batch: BatchNumber(reader.u64()?),
            key_id: KeyId(reader.array()?),
            signature: Signature(reader.array()?),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListSignature {
    /// See [`Period::subject`](crate::Period::subject).
    pub subject: Digest,
    pub key: PublicKey,
    pub signature: Signature,
    pub mandate: Option<Mandate>,
}

/// Whose word a signature is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signer {
    Exchange,
    /// Under the exchange's mandate, such as one of its proof servers.
    Delegate(PublicKey),
    /// An open one, by name.
    Auditor(String),
}

impl Serialize for Signer {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let (kind, name) = match self {
            Self::Exchange => ("exchange", "exchange".to_owned()),
            Self::Delegate(key) => ("delegate", key.to_hex()),
            Self::Auditor(name) => ("auditor", name.clone()),
        };
        out.collect_map([("kind", kind), ("name", &name)])
    }
}

impl ListSignature {
    pub fn new(subject: Digest, key: &SigningKey, mandate: Option<Mandate>) -> Self {
        let unsigned = Self { subject, key: key.public(), signature: Signature::ZERO, mandate };
        Self { signature: key.sign(&unsigned.message()), ..unsigned }
    }

    /// Whether the key inside signed `subject`.
    pub(crate) fn signs(&self, subject: Digest) -> bool {
        self.subject == subject && self.key.verifies(&self.message(), &self.signature)
    }

    /// `None` for a stranger. What the trust file says of a key outweighs any mandate.
    pub(crate) fn signer(
        &self,
        closing: BatchNumber,
        trust: &Trust,
        keyring: &Keyring,
    ) -> Option<Signer> {
        if let Some(known) = keyring.with_id(self.key.id()).find(|known| known.key == self.key) {
            return known.certifies.then_some(Signer::Exchange);
        }
        if let Some(auditor) = trust.auditors.iter().find(|auditor| auditor.key == self.key) {
            let counts = auditor.form == Form::Open && !auditor.is_revoked();
            return counts.then(|| Signer::Auditor(auditor.name.clone()));
        }
        self.mandate?.covers(self.key, closing, keyring).then_some(Signer::Delegate(self.key))
    }

    fn message(&self) -> Vec<u8> {
        [&preamble(SIGNATURE_KIND)[..], &self.subject.0, &self.key.0].concat()
    }
}

impl Encoded for ListSignature {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.message());
        out.extend(self.signature.0);
        out.push(self.mandate.is_some().into());
        self.mandate.iter().for_each(|mandate| mandate.write(out));
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(SIGNATURE_KIND)?;
        Ok(Self {
            subject: Digest(reader.array()?),
            key: PublicKey(reader.array()?),
            signature: Signature(reader.array()?),
            mandate: reader.flag()?.then(|| Mandate::read(reader)).transpose()?,
        })
    }
}

text_as_hex!(ListSignature);
