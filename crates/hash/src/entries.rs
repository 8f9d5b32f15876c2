//! The commitment's hashes, many at a time. `rootbook_protocol` defines each, one at a time.
//!
//! The forms that end in `_into` fill a slice as long as their input, and allocate nothing.

use rootbook_protocol::{Amount, Tag, ValueHash};
use rootbook_protocol::{AssetIndex, AssetList, BlindRecord, OpenRecord, Path, Record};

use crate::messages::GROUP;
use crate::{Digest, Lanes};

const LEAF_PREFIX: u8 = 0;
const INNER_PREFIX: u8 = 1;

/// A record named an asset past the end of the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownAsset(pub AssetIndex);

/// A record of either form, from which a leaf follows.
pub trait Hashable: Record {
    fn paths_into(lanes: Lanes, records: &[Self], paths: &mut [Digest]);

    /// Zeros for a delete.
    fn value_hashes_into(
        lanes: Lanes,
        records: &[Self],
        assets: &AssetList,
        hashes: &mut [Digest],
    ) -> Result<(), UnknownAsset>;

    /// Its tag or its path, with which its encoding begins. Two records of one entry have the same.
    fn name(&self) -> &Digest;

    /// The record that deletes this one's entry.
    fn deleted(self) -> Self;

    fn as_open(&self) -> Option<&OpenRecord>;

    /// The same entry with another amount. `None` in the blind form.
    fn with_amount(self, amount: Amount) -> Option<Self>;

    fn paths(lanes: Lanes, records: &[Self]) -> Vec<Path> {
        let mut paths = vec![[0; 32]; records.len()];
        Self::paths_into(lanes, records, &mut paths);
        paths.into_iter().map(Path).collect()
    }

    /// Zeros for a delete.
    fn value_hashes(
        lanes: Lanes,
        records: &[Self],
        assets: &AssetList,
    ) -> Result<Vec<ValueHash>, UnknownAsset> {
        let mut hashes = vec![[0; 32]; records.len()];
        Self::value_hashes_into(lanes, records, assets, &mut hashes)?;
        Ok(hashes.into_iter().map(ValueHash).collect())
    }
}

impl Hashable for OpenRecord {
    fn paths_into(lanes: Lanes, records: &[Self], paths: &mut [Digest]) {
        lanes.hash_digests(records, paths, |record| &record.tag.0);
    }

    fn value_hashes_into(
        lanes: Lanes,
        records: &[Self],
        assets: &AssetList,
        hashes: &mut [Digest],
    ) -> Result<(), UnknownAsset> {
        let mut unknown = None;
        lanes.short_messages(records, hashes, |Self { tag, asset, amount }, block| {
            let Some(name) = assets.get(*asset) else {
                unknown = unknown.or(Some(UnknownAsset(*asset)));
                return 0;
            };
            block[..16].copy_from_slice(&tag.0[..16]);
            block[16..32].copy_from_slice(&amount.0.to_be_bytes());
            block[32..][..name.padded().len()].copy_from_slice(name.padded());
            32 + name.as_bytes().len()
        });
        for (hash, _) in hashes.iter_mut().zip(records).filter(|(_, record)| record.is_delete()) {
            *hash = ValueHash::ZERO.0;
        }
        unknown.map_or(Ok(()), Err)
    }

    #[inline]
    fn name(&self) -> &Digest {
        &self.tag.0
    }

    fn deleted(self) -> Self {
        Self { amount: Default::default(), ..self }
    }

    #[inline]
    fn as_open(&self) -> Option<&OpenRecord> {
        Some(self)
    }

    #[inline]
    fn with_amount(self, amount: Amount) -> Option<Self> {
        Some(Self { amount, ..self })
    }
}

impl Hashable for BlindRecord {
    fn paths_into(_: Lanes, records: &[Self], paths: &mut [Digest]) {
        assert_eq!(records.len(), paths.len());
        paths.iter_mut().zip(records).for_each(|(path, record)| *path = record.path.0);
    }

    fn value_hashes_into(
        _: Lanes,
        records: &[Self],
        _: &AssetList,
        hashes: &mut [Digest],
    ) -> Result<(), UnknownAsset> {
        assert_eq!(records.len(), hashes.len());
        hashes.iter_mut().zip(records).for_each(|(hash, record)| *hash = record.value_hash.0);
        Ok(())
    }

    #[inline]
    fn name(&self) -> &Digest {
        &self.path.0
    }

    fn deleted(self) -> Self {
        Self { value_hash: ValueHash::ZERO, ..self }
    }

    #[inline]
    fn as_open(&self) -> Option<&OpenRecord> {
        None
    }

    #[inline]
    fn with_amount(self, _: Amount) -> Option<Self> {
        None
    }
}

impl Lanes {
    pub fn paths(self, tags: &[Tag]) -> Vec<Path> {
        let mut paths = vec![[0; 32]; tags.len()];
        self.hash_digests(tags, &mut paths, |tag| &tag.0);
        paths.into_iter().map(Path).collect()
    }

    /// SHA-256 of the 32 bytes that each item holds.
    pub(crate) fn hash_digests<T>(
        self,
        items: &[T],
        hashes: &mut [Digest],
        bytes: impl Fn(&T) -> &Digest,
    ) {
        self.short_messages(items, hashes, |item, block| {
            block[..32].copy_from_slice(bytes(item));
            32
        });
    }

    /// The blind form of records, deletes included.
    pub fn blind<R: Hashable>(
        self,
        records: &[R],
        assets: &AssetList,
    ) -> Result<Vec<BlindRecord>, UnknownAsset> {
        let pairs =
            R::paths(self, records).into_iter().zip(R::value_hashes(self, records, assets)?);
        Ok(pairs.map(|(path, value_hash)| BlindRecord { path, value_hash }).collect())
    }

    /// The hash of each leaf.
    pub fn leaves(self, paths: &[Path], value_hashes: &[ValueHash]) -> Vec<Digest> {
        assert_eq!(paths.len(), value_hashes.len());
        let mut leaves = vec![[0; 32]; paths.len()];
        let mut pairs = [[[0; 32]; 2]; GROUP];
        let groups = paths.chunks(GROUP).zip(value_hashes.chunks(GROUP));
        for ((paths, value_hashes), leaves) in groups.zip(leaves.chunks_mut(GROUP)) {
            for ((pair, path), value_hash) in pairs.iter_mut().zip(paths).zip(value_hashes) {
                *pair = [path.0, value_hash.0];
            }
            self.leaves_into(&pairs[..leaves.len()], leaves);
        }
        leaves
    }

    /// The hash of the leaf for each pair of a path and a value hash.
    pub fn leaves_into(self, pairs: &[[Digest; 2]], leaves: &mut [Digest]) {
        self.nodes(LEAF_PREFIX, pairs, leaves);
    }

    /// The hash of the inner node over each pair of children.
    pub fn inner_nodes(self, children: &[[Digest; 2]], digests: &mut [Digest]) {
        self.nodes(INNER_PREFIX, children, digests);
    }
}
