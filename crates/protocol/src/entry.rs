//! From an account and an asset to an entry's path and value.
//!
//! ```text
//! proof_key = HMAC-SHA256(ledger secret, account)
//! nonce     = SHA256(0x02 ‖ proof_key ‖ asset, zero-padded to 20 bytes)
//! tag       = SHA256(0x03 ‖ nonce ‖ length of asset ‖ asset ‖ account)
//! value     = first 16 bytes of tag ‖ amount ‖ asset
//! path      = SHA256(tag)
//! ```

use std::fmt;
use std::str::FromStr;

use hmac::{Hmac, Mac};
use sha2::Sha256;

use crate::codec::{bytes_type, serde_as_text, sha256};
use crate::numbers::{BatchId, BatchNumber};
use crate::{Amount, Digest, LedgerId, Path, ValueHash};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("an account is 1 to 128 bytes of UTF-8")]
    Account,
    #[error("an asset is 1 to 20 characters of A-Z, 0-9, '.', '_' and '-'")]
    Asset,
}

/// Taken exactly: never parsed, trimmed, case-folded or normalised.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Account(String);

impl Account {
    pub const MAX_BYTES: usize = 128;

    /// Checks an account without copying it.
    pub fn check(bytes: &[u8]) -> Result<&str, NameError> {
        let fits = (1..=Self::MAX_BYTES).contains(&bytes.len());
        str::from_utf8(bytes).ok().filter(|_| fits).ok_or(NameError::Account)
    }

    pub fn new(bytes: &[u8]) -> Result<Self, NameError> {
        Self::check(bytes).map(|text| Self(text.to_owned()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

/// Assets sort by their bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Asset {
    padded: [u8; Self::MAX_BYTES],
    length: u8,
}

impl Asset {
    pub const MAX_BYTES: usize = 20;

    /// A name exactly as it is encoded, in upper case.
    pub fn new(name: &[u8]) -> Result<Self, NameError> {
        let allowed = |byte: &u8| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'.' | b'_' | b'-');
        if !(1..=Self::MAX_BYTES).contains(&name.len()) || !name.iter().all(allowed) {
            return Err(NameError::Asset);
        }
        let mut padded = [0; Self::MAX_BYTES];
        padded[..name.len()].copy_from_slice(name);
        Ok(Self { padded, length: name.len() as u8 })
    }

    /// A name as somebody typed it, in either case.
    pub fn from_input(name: &[u8]) -> Result<Self, NameError> {
        let mut buffer = [0; Self::MAX_BYTES];
        let upper = buffer.get_mut(..name.len()).ok_or(NameError::Asset)?;
        upper.copy_from_slice(name);
        upper.make_ascii_uppercase();
        Self::new(upper)
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.padded[..self.length.into()]
    }

    #[inline]
    pub fn padded(&self) -> &[u8; Self::MAX_BYTES] {
        &self.padded
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("an asset is ASCII")
    }
}

impl FromStr for Account {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        Self::new(text.as_bytes())
    }
}

impl FromStr for Asset {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        Self::from_input(text.as_bytes())
    }
}

impl fmt::Display for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Display for Asset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Asset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

serde_as_text!(Account);
serde_as_text!(Asset);

bytes_type!(
    /// The ledger secret, from which every path follows.
    private Secret, 32
);
bytes_type!(
    /// Finds all of one account's entries.
    private ProofKey, 32
);
bytes_type!(
    /// Finds one entry, and tells nothing of the account's others.
    private Nonce, 32
);
bytes_type!(
    /// An entry's key in the tree.
    private Tag, 32
);

impl Secret {
    pub fn proof_key(&self, account: &Account) -> ProofKey {
        ProofKey(self.hmac(&[account.as_bytes()]))
    }

    pub fn tag(&self, account: &Account, asset: &Asset) -> Tag {
        self.proof_key(account).nonce(asset).tag(account, asset)
    }

    /// Hides a slice's totals at one batch. UTF-8 never holds 0xFF, so this is nobody's proof key.
    pub fn blinder(&self, ledger: &LedgerId, batch: BatchNumber, slice: usize) -> Blinder {
        Blinder(self.hmac(&[&[0xFF, 0x01], &ledger.0, &batch.to_be_bytes(), &[slice as u8]]))
    }

    /// Lets the ledger know a batch's rows again, and nobody else guess at them.
    pub fn rows_mark(&self, ledger: &LedgerId, id: BatchId, rows: &Digest) -> Digest {
        Digest(self.hmac(&[&[0xFF, 0x02], &ledger.0, &id.to_be_bytes(), &rows.0]))
    }

    pub(crate) fn hmac(&self, parts: &[&[u8]]) -> [u8; 32] {
        let keyed = Hmac::<Sha256>::new_from_slice(&self.0).expect("HMAC takes any key length");
        parts.iter().fold(keyed, Mac::chain_update).finalize().into_bytes().into()
    }
}

impl ProofKey {
    pub fn nonce(&self, asset: &Asset) -> Nonce {
        Nonce(sha256(&[&[0x02], &self.0, asset.padded()]))
    }
}

impl Nonce {
    pub fn tag(&self, account: &Account, asset: &Asset) -> Tag {
        Tag(sha256(&[&[0x03], &self.0, &[asset.length], asset.as_bytes(), account.as_bytes()]))
    }
}

impl Tag {
    pub fn path(&self) -> Path {
        Path(sha256(&[&self.0]))
    }
}

/// The tag's half blinds the value, so a neighbour's hash cannot be guessed.
pub fn value_hash(tag: &Tag, amount: Amount, asset: &Asset) -> ValueHash {
    ValueHash(sha256(&[&tag.0[..16], &amount.0.to_be_bytes(), asset.as_bytes()]))
}

bytes_type!(
    /// Hides one slice's totals at one batch.
    private Blinder, 32
);
