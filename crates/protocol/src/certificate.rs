//! The ledger's word on which proof key is an account's.
//!
//! Any made-up key finds nothing in the tree, so an absence means something only under this.

use crate::codec::{preamble, require, text_as_hex};
use crate::{Account, DecodeError, Digest, Encoded, KeyId, Keyring, LedgerId, ProofKey, Reader};
use crate::{Asset, Secret, Signature, SigningKey, Tag};

const CERTIFICATE_KIND: u8 = b'K';
const CREDENTIAL_KIND: u8 = b'U';

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub ledger: LedgerId,
    /// The SHA-256 of the proof key.
    pub proof_key: Digest,
    pub key_id: KeyId,
    pub account: Account,
    pub signature: Signature,
}

impl Certificate {
    /// A retired key's certificates still hold, since users keep theirs for years, until the trust
    /// file withdraws them.
    #[must_use]
    pub fn is_signed(&self, keyring: &Keyring) -> bool {
        self.ledger == keyring.ledger()
            && keyring.has_certified(self.key_id, &self.message(), &self.signature)
    }

    /// Whether it is under a key that the trust file marks as stolen.
    #[must_use]
    pub fn is_withdrawn(&self, keyring: &Keyring) -> bool {
        keyring.with_id(self.key_id).any(|known| !known.certifies)
    }

    #[must_use]
    pub fn names(&self, account: &Account, proof_key: &ProofKey) -> bool {
        self.account == *account && self.proof_key == Digest::of(&proof_key.0)
    }

    /// What is signed.
    pub fn message(&self) -> Vec<u8> {
        let mut out = preamble(CERTIFICATE_KIND).to_vec();
        out.extend(self.ledger.0);
        out.extend(self.proof_key.0);
        out.extend(self.key_id.0);
        out.push(self.account.as_bytes().len() as u8);
        out.extend(self.account.as_bytes());
        out
    }
}

impl Encoded for Certificate {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.message());
        out.extend(self.signature.0);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(CERTIFICATE_KIND)?;
        let (ledger, proof_key) = (LedgerId(reader.array()?), Digest(reader.array()?));
        let (key_id, length) = (KeyId(reader.array()?), reader.u8()?);
        let account = Account::new(reader.take(length.into())?)
            .map_err(|_| DecodeError::Invalid("the certificate names no valid account"))?;
        Ok(Self { ledger, proof_key, key_id, account, signature: Signature(reader.array()?) })
    }
}

text_as_hex!(Certificate);

/// What the exchange hands a user: their proof key with its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credential {
    pub proof_key: ProofKey,
    pub certificate: Certificate,
}

impl Credential {
    pub fn issue(ledger: LedgerId, secret: &Secret, account: Account, key: &SigningKey) -> Self {
        let mut credential = Self::unsigned(ledger, secret, account, key.public().id());
        credential.certificate.signature = key.sign(&credential.certificate.message());
        credential
    }

    /// For a key that signs elsewhere.
    pub fn unsigned(ledger: LedgerId, secret: &Secret, account: Account, key_id: KeyId) -> Self {
        let proof_key = secret.proof_key(&account);
        let certificate = Certificate {
            ledger,
            proof_key: Digest::of(&proof_key.0),
            key_id,
            account,
            signature: Signature::ZERO,
        };
        Self { proof_key, certificate }
    }

    pub fn account(&self) -> &Account {
        &self.certificate.account
    }

    pub fn tag(&self, asset: &Asset) -> Tag {
        self.proof_key.nonce(asset).tag(self.account(), asset)
    }
}

impl Encoded for Credential {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(preamble(CREDENTIAL_KIND));
        out.extend(self.proof_key.0);
        self.certificate.write(out);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(CREDENTIAL_KIND)?;
        let (proof_key, certificate) = (ProofKey(reader.array()?), Certificate::read(reader)?);
        let is_certified = certificate.names(&certificate.account, &proof_key);
        require(is_certified, "the proof key is mistyped: its certificate is for another")?;
        Ok(Self { proof_key, certificate })
    }
}

text_as_hex!(Credential);
