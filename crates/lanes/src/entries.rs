//! The commitment's hashes, many at a time. `rootbook_protocol` defines each, one at a time.

use rootbook_protocol::{Asset, AssetIndex, AssetList, BlindRecord, OpenRecord, Path, Record};
use rootbook_protocol::{Secret, Tag, ValueHash};

use crate::{Digest, HmacKey, Lanes, Message};

const LEAF_PREFIX: u8 = 0;
const INNER_PREFIX: u8 = 1;
const NONCE_PREFIX: u8 = 2;
const TAG_PREFIX: u8 = 3;

/// A record named an asset past the end of the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownAsset(pub AssetIndex);

/// A record of either form, from which a leaf follows.
pub trait Hashable: Record {
    fn paths(lanes: Lanes, records: &[Self]) -> Vec<Path>;

    /// Zeros for a delete.
    fn value_hashes(
        lanes: Lanes,
        records: &[Self],
        assets: &AssetList,
    ) -> Result<Vec<ValueHash>, UnknownAsset>;

    /// The record that deletes this one's entry.
    fn deleted(self) -> Self;
}

impl Hashable for OpenRecord {
    fn paths(lanes: Lanes, records: &[Self]) -> Vec<Path> {
        lanes.paths_by(records, |record| &record.tag)
    }

    fn value_hashes(
        lanes: Lanes,
        records: &[Self],
        assets: &AssetList,
    ) -> Result<Vec<ValueHash>, UnknownAsset> {
        let mut unknown = None;
        let hashes = lanes.short_messages(records, |Self { tag, asset, amount }, block| {
            let Some(name) = assets.get(*asset) else {
                unknown = unknown.or(Some(UnknownAsset(*asset)));
                return 0;
            };
            block[..16].copy_from_slice(&tag.0[..16]);
            block[16..32].copy_from_slice(&amount.0.to_be_bytes());
            block[32..][..name.padded().len()].copy_from_slice(name.padded());
            32 + name.as_bytes().len()
        });
        let mut hashes: Vec<_> = hashes.into_iter().map(ValueHash).collect();
        for (hash, _) in hashes.iter_mut().zip(records).filter(|(_, record)| record.is_delete()) {
            *hash = ValueHash::ZERO;
        }
        unknown.map_or(Ok(hashes), Err)
    }

    fn deleted(self) -> Self {
        Self { amount: Default::default(), ..self }
    }
}

impl Hashable for BlindRecord {
    fn paths(_: Lanes, records: &[Self]) -> Vec<Path> {
        records.iter().map(|record| record.path).collect()
    }

    fn value_hashes(
        _: Lanes,
        records: &[Self],
        _: &AssetList,
    ) -> Result<Vec<ValueHash>, UnknownAsset> {
        Ok(records.iter().map(|record| record.value_hash).collect())
    }

    fn deleted(self) -> Self {
        Self { value_hash: ValueHash::ZERO, ..self }
    }
}

impl Lanes {
    /// The tag of each (account, asset). A few thousand rows a call keep the work in cache.
    pub fn tags(self, secret: &Secret, rows: &[(impl AsRef<[u8]>, Asset)]) -> Vec<Tag> {
        let mut proof_keys = vec![[0; 32]; rows.len()];
        let write_account = |i: usize, message: &mut Message| _ = message.push(rows[i].0.as_ref());
        self.hmacs(&HmacKey::new(&secret.0), &mut proof_keys, write_account);
        let mut nonces = vec![[0; 32]; rows.len()];
        self.messages(&mut nonces, |i, message| {
            message.push(&[NONCE_PREFIX]).push(&proof_keys[i]).push(rows[i].1.padded());
        });
        self.collect(rows.len(), Tag, |i, message| {
            let (account, asset) = &rows[i];
            let length = asset.as_bytes().len();
            message.push(&[TAG_PREFIX]).push(&nonces[i]).push(&[length as u8]);
            message.push_padded(asset.padded(), length).push(account.as_ref());
        })
    }

    pub fn paths(self, tags: &[Tag]) -> Vec<Path> {
        self.paths_by(tags, |tag| tag)
    }

    fn paths_by<T>(self, items: &[T], tag_of: impl Fn(&T) -> &Tag) -> Vec<Path> {
        let write = |item: &T, block: &mut [u8; 64]| {
            block[..32].copy_from_slice(&tag_of(item).0);
            32
        };
        self.short_messages(items, write).into_iter().map(Path).collect()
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
        const GROUP: usize = 32;
        assert_eq!(paths.len(), value_hashes.len());
        let mut leaves = vec![[0; 32]; paths.len()];
        let mut pairs = [[[0; 32]; 2]; GROUP];
        let groups = paths.chunks(GROUP).zip(value_hashes.chunks(GROUP));
        for ((paths, value_hashes), leaves) in groups.zip(leaves.chunks_mut(GROUP)) {
            for ((pair, path), value_hash) in pairs.iter_mut().zip(paths).zip(value_hashes) {
                *pair = [path.0, value_hash.0];
            }
            self.nodes(LEAF_PREFIX, &pairs[..leaves.len()], leaves);
        }
        leaves
    }

    /// The hash of the inner node over each pair of children.
    pub fn inner_nodes(self, children: &[[Digest; 2]], digests: &mut [Digest]) {
        self.nodes(INNER_PREFIX, children, digests);
    }

    fn collect<T>(
        self,
        count: usize,
        name: impl Fn(Digest) -> T,
        write: impl FnMut(usize, &mut Message),
    ) -> Vec<T> {
        let mut digests = vec![[0; 32]; count];
        self.messages(&mut digests, write);
        digests.into_iter().map(name).collect()
    }
}
