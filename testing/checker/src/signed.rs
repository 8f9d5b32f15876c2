//! Headers, cosignatures and the trust file: sections 3, 5 and 6 of the specification.

use anyhow::{Result, ensure};
use ed25519_dalek::{Signature, VerifyingKey};
use serde::Deserialize;

use crate::bytes::Fields;
use crate::hashing::{Hash, hash};

pub const SIGNED_HEADER_BYTES: usize = 361;
const SIGNATURE_BYTES: usize = 64;

#[derive(Deserialize)]
pub struct Trust {
    #[serde(with = "hex")]
    pub ledger: Hash,
    pub ledger_keys: Vec<Key>,
    pub auditors: Vec<Key>,
}

#[derive(Deserialize)]
pub struct Key {
    #[serde(with = "hex")]
    pub key: Hash,
    pub last_batch: Option<u64>,
}

pub struct Header {
    pub hash: Hash,
    pub ledger: Hash,
    pub batch: u64,
    pub id: u64,
    pub post_root: Hash,
    pub next_key: Hash,
    pub time_ms: u64,
    previous: Hash,
    pre_root: Hash,
    slice_bits: u8,
    asset_count: u32,
    assets: Hash,
    key_id: [u8; 8],
    signed: Vec<u8>,
}

impl Header {
    pub fn read(signed: &[u8]) -> Result<Self> {
        let mut fields = Fields::of_kind(b'H', signed)?;
        let (ledger, batch, id) = (fields.array()?, fields.u64()?, fields.u64()?);
        let (time_ms, previous) = (fields.u64()?, fields.array()?);
        let (pre_root, post_root, slice_bits) = (fields.array()?, fields.array()?, fields.u8()?);
        let (_table, asset_count, assets) = (fields.bytes(32)?, fields.u32()?, fields.array()?);
        let (_rows_mark, key_id, next_key) = (fields.bytes(32)?, fields.array()?, fields.array()?);
        fields.bytes(SIGNATURE_BYTES)?;
        fields.end()?;
        Ok(Self {
            hash: hash(&[&signed[..signed.len() - SIGNATURE_BYTES]]),
            signed: signed.to_owned(),
            ledger,
            batch,
            id,
            post_root,
            next_key,
            time_ms,
            previous,
            pre_root,
            slice_bits,
            asset_count,
            assets,
            key_id,
        })
    }

    pub fn is_signed_by(&self, key: &Hash) -> bool {
        hash(&[key])[..8] == self.key_id && is_signed(&self.signed, key)
    }

    pub fn check_follows(&self, before: &Self) -> Result<()> {
        ensure!(self.previous == before.hash, "it names another previous header");
        ensure!(self.pre_root == before.post_root, "its pre-root is not the previous post-root");
        ensure!(self.key_id == hash(&[&before.next_key])[..8], "it has another key");
        ensure!(self.slice_bits == before.slice_bits, "it has another slicing");
        ensure!(self.id > before.id, "its id does not rise");
        ensure!(self.time_ms >= before.time_ms, "its time goes back");
        let is_unchanged = (self.asset_count, self.assets) == (before.asset_count, before.assets);
        ensure!(is_unchanged || self.asset_count > before.asset_count, "its assets are rewritten");
        Ok(())
    }
}

pub struct Cosignature {
    pub batch: u64,
    pub header: Hash,
    pub key: Hash,
}

impl Cosignature {
    pub fn verify(signed: &[u8]) -> Result<Self> {
        let mut fields = Fields::of_kind(b'C', signed)?;
        let (batch, header, _open) = (fields.u64()?, fields.array()?, fields.flag()?);
        let (first, last, since, key) =
            (fields.u8()?, fields.u8()?, fields.u64()?, fields.array()?);
        fields.bytes(SIGNATURE_BYTES)?;
        fields.end()?;
        ensure!(first <= last && since <= batch, "it is malformed");
        ensure!(is_signed(signed, &key), "its signature is wrong");
        Ok(Self { batch, header, key })
    }
}

fn is_signed(signed: &[u8], key: &Hash) -> bool {
    signed.split_last_chunk().is_some_and(|(message, signature)| {
        let signature = Signature::from_bytes(signature);
        VerifyingKey::from_bytes(key)
            .is_ok_and(|key| key.verify_strict(message, &signature).is_ok())
    })
}
