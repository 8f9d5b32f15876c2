//! The protocol's way from an account and an asset to a path, for many entries at once.

use rootbook_protocol::{Asset, Path, Secret, Tag};

use crate::messages::{GROUP, Start};
use crate::{Block, Digest, Lanes, START};

const NONCE_PREFIX: u8 = 2;
const TAG_PREFIX: u8 = 3;
/// Enough for the tag of the longest account and asset.
const SLOT_BLOCKS: usize = 4;

impl Lanes {
    /// Each entry's [`Secret::tag`] and its path.
    pub fn locate(self, secret: &Secret, entries: &[(&str, Asset)]) -> Vec<(Tag, Path)> {
        let mut located = Vec::with_capacity(entries.len());
        self.each_group_of_tags(secret, entries, |tags| {
            let paths = &mut [[0; 32]; GROUP][..tags.len()];
            self.hash_digests(tags, paths, |tag| tag);
            located.extend(tags.iter().zip(paths).map(|(tag, path)| (Tag(*tag), Path(*path))));
        });
        located
    }

    /// The tag of each (account, asset).
    pub fn tags(self, secret: &Secret, entries: &[(impl AsRef<[u8]>, Asset)]) -> Vec<Tag> {
        let mut all = Vec::with_capacity(entries.len());
        self.each_group_of_tags(secret, entries, |tags| all.extend(tags.iter().copied().map(Tag)));
        all
    }

    /// A group goes through all four hashes before the next starts, so none leaves the first cache.
    fn each_group_of_tags(
        self,
        secret: &Secret,
        entries: &[(impl AsRef<[u8]>, Asset)],
        mut take: impl FnMut(&[Digest]),
    ) {
        let [inner, outer] = self.hmac_starts(&secret.0);
        let mut long = vec![[[0; 64]; SLOT_BLOCKS]; entries.len().min(GROUP)];
        let mut short = [[[0; 64]; 1]; GROUP];
        let (mut even, mut odd) = ([[0; 32]; GROUP], [[0; 32]; GROUP]);
        for entries in entries.chunks(GROUP) {
            let (even, odd) = (&mut even[..entries.len()], &mut odd[..entries.len()]);
            let account = |i: usize| entries[i].0.as_ref();

            let inner_hashes = &mut *even;
            self.group(&inner, &mut long, inner_hashes, |i, slot| put(slot, 0, account(i)));
            let proof_keys = odd;
            self.group(&outer, &mut short, proof_keys, |i, slot| put(slot, 0, &inner_hashes[i]));
            let nonces = even;
            self.group(&Start::FRESH, &mut short, nonces, |i, slot| {
                slot[0][0] = NONCE_PREFIX;
                let end = put(slot, 1, &proof_keys[i]);
                put(slot, end, entries[i].1.padded())
            });
            let tags = proof_keys;
            self.group(&Start::FRESH, &mut long, tags, |i, slot| {
                let asset = &entries[i].1;
                let length = asset.as_bytes().len();
                (slot[0][0], slot[0][33]) = (TAG_PREFIX, length as u8);
                put(slot, 1, &nonces[i]);
                // A copy of fixed size is far cheaper. What it writes past the name is zeros.
                put(slot, 34, asset.padded());
                put(slot, 34 + length, account(i))
            });
            take(tags);
        }
    }

    /// The states after the two blocks of HMAC that depend on the key alone.
    fn hmac_starts(self, key: &[u8; 32]) -> [Start; 2] {
        let padded = |pad: u8| std::array::from_fn(|i| key.get(i).unwrap_or(&0) ^ pad);
        let mut states = [START; 2];
        self.compress(&mut states, &[&[padded(0x36)], &[padded(0x5c)]]);
        states.map(|state| Start { state, bytes: 64 })
    }
}

/// Returns where the bytes end.
#[inline]
fn put(slot: &mut [Block], at: usize, bytes: &[u8]) -> usize {
    slot.as_flattened_mut()[at..][..bytes.len()].copy_from_slice(bytes);
    at + bytes.len()
}
