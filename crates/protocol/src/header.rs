//! The signed chain of headers.

use crate::codec::{bytes_type, preamble, sha256, text_as_hex};
use crate::numbers::{BatchId, BatchNumber};
use crate::{DecodeError, Digest, Encoded, KeyId, PublicKey, Reader, Root, Signature};
use crate::{SigningKey, Slicing};

const KIND: u8 = b'H';

bytes_type!(
    /// Drawn at random at genesis.
    LedgerId, 32
);
bytes_type!(
    /// The SHA-256 of a header, without its signature.
    HeaderHash, 32
);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub ledger: LedgerId,
    /// Counts up from 0 at genesis, with no gaps.
    pub batch: BatchNumber,
    /// The exchange's own id for the batch. It rises, and may skip.
    pub id: BatchId,
    pub time_ms: u64,
    pub previous: HeaderHash,
    pub pre_root: Root,
    pub post_root: Root,
    pub slicing: Slicing,
    /// The digest of the slice table.
    pub table: Digest,
    pub asset_count: u32,
    /// The digest of the asset list.
    pub assets: Digest,
    /// Means nothing without the ledger secret: see [`Secret::rows_mark`](crate::Secret::rows_mark).
    pub rows_mark: Digest,
    /// The key that signs this header.
    pub key_id: KeyId,
    /// The key that must sign the next.
    pub next_key: PublicKey,
}

/// Why one header cannot come straight after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("it is not the next batch of the same ledger")]
    NotNext,
    #[error("it names another previous header")]
    Previous,
    #[error("its pre-root is not the previous post-root")]
    PreRoot,
    #[error("it is not under the key that the previous header named")]
    Key,
    #[error("it changes the number of slices")]
    Slicing,
    #[error("its id is not above the previous id")]
    Id,
    #[error("its time is before the previous time")]
    Time,
    #[error("its asset list is shorter, or differs with the same length")]
    Assets,
}

impl Header {
    pub const BYTES: usize = 297;

    pub fn hash(&self) -> HeaderHash {
        HeaderHash(sha256(&[&self.encode()]))
    }

    pub fn sign(self, key: &SigningKey) -> SignedHeader {
        assert_eq!(self.key_id, key.public().id(), "a header names the key that signs it");
        SignedHeader { signature: key.sign(&self.encode()), header: self }
    }

    /// Whether the next header is under another key than this one.
    pub fn hands_over(&self) -> bool {
        self.next_key.id() != self.key_id
    }

    pub fn check_follows(&self, before: &Self) -> Result<(), LinkError> {
        let is_next =
            self.ledger == before.ledger && self.batch.checked_sub(1) == Some(before.batch);
        let keeps_assets = self.asset_count > before.asset_count
            || (self.asset_count, self.assets) == (before.asset_count, before.assets);
        let rules = [
            (is_next, LinkError::NotNext),
            (self.previous == before.hash(), LinkError::Previous),
            (self.pre_root == before.post_root, LinkError::PreRoot),
            (self.key_id == before.next_key.id(), LinkError::Key),
            (self.slicing == before.slicing, LinkError::Slicing),
            (self.id > before.id, LinkError::Id),
            (self.time_ms >= before.time_ms, LinkError::Time),
            (keeps_assets, LinkError::Assets),
        ];
        rules.into_iter().try_for_each(|(holds, broken)| if holds { Ok(()) } else { Err(broken) })
    }
}

impl Encoded for Header {
    fn write(&self, out: &mut Vec<u8>) {
        out.reserve(SignedHeader::BYTES);
        out.extend(preamble(KIND));
        out.extend(self.ledger.0);
        out.extend(self.batch.to_be_bytes());
        out.extend(self.id.to_be_bytes());
        out.extend(self.time_ms.to_be_bytes());
        out.extend(self.previous.0);
        out.extend(self.pre_root.0);
        out.extend(self.post_root.0);
        out.push(self.slicing.into());
        out.extend(self.table.0);
        out.extend(self.asset_count.to_be_bytes());
        out.extend(self.assets.0);
        out.extend(self.rows_mark.0);
        out.extend(self.key_id.0);
        out.extend(self.next_key.0);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(KIND)?;
        Ok(Self {
            ledger: LedgerId(reader.array()?),
            batch: BatchNumber(reader.u64()?),
            id: BatchId(reader.u64()?),
            time_ms: reader.u64()?,
            previous: HeaderHash(reader.array()?),
            pre_root: Root(reader.array()?),
            post_root: Root(reader.array()?),
            slicing: Slicing::new(reader.u8()?)?,
            table: Digest(reader.array()?),
            asset_count: reader.u32()?,
            assets: Digest(reader.array()?),
            rows_mark: Digest(reader.array()?),
            key_id: KeyId(reader.array()?),
            next_key: PublicKey(reader.array()?),
        })
    }
}

/// A header and a signature that decoding has not checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedHeader {
    pub header: Header,
    pub signature: Signature,
}

impl SignedHeader {
    pub const BYTES: usize = Header::BYTES + 64;

    #[must_use]
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.header.key_id == key.id() && key.verifies(&self.header.encode(), &self.signature)
    }
}

impl Encoded for SignedHeader {
    fn write(&self, out: &mut Vec<u8>) {
        self.header.write(out);
        out.extend(self.signature.0);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { header: Header::read(reader)?, signature: Signature(reader.array()?) })
    }
}

text_as_hex!(SignedHeader);
