//! Cosignatures, in packs that each hold some of those of one group of 64 batches.
//!
//! ```text
//! a pack = "RBCP" ‖ version (1 byte) ‖ cosignatures, by batch, auditor and signature
//! ```
//!
//! They come late, so a group may have several packs, and readers take the union.

use std::ops::RangeInclusive;

use futures::future::{join, join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_protocol::{BatchNumber, Cosignature, Digest, Encoded};

use crate::coverage::{Cosigner, Coverage};
use crate::error::HistoryError;
use crate::names::{Document, Name, Traced};
use crate::store::HistoryStore;

const PREAMBLE: &[u8] = b"RBCP\x01";
const WRITES_AT_ONCE: usize = 16;

/// What could be read. They may be under any header and key, and their signatures are not checked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cosigned {
    pub found: Vec<Cosignature>,
    /// Why the store may have more. While there is one, too few is no verdict.
    pub doubt: Option<HistoryError>,
}

/// The same cosignatures so make the same pack, whoever writes it.
fn put_in_order(cosignatures: &mut Vec<Cosignature>) {
    cosignatures.sort_unstable_by_key(|one| (one.batch, one.auditor, one.signature.0));
    cosignatures.dedup();
}

fn group_of(one: &Cosignature) -> BatchNumber {
    one.batch.round_down(Name::COSIGNED_BATCHES)
}

fn pack(in_order: &[Cosignature]) -> Vec<u8> {
    let mut pack = PREAMBLE.to_vec();
    in_order.iter().for_each(|one| one.write(&mut pack));
    pack
}

fn unpack(pack: &[u8]) -> Option<Vec<Cosignature>> {
    Cosignature::decode_joined(pack.strip_prefix(PREAMBLE)?).ok()
}

pub(crate) fn coverage_of_pack(pack: &[u8]) -> Coverage {
    Coverage::of(&unpack(pack).unwrap_or_default())
}

/// The name that [`HistoryStore::put_cosignatures`] gives these, of the group that starts at `first`.
pub fn cosignature_pack_name(first: BatchNumber, group: &[Cosignature]) -> Name {
    let mut group = group.to_vec();
    put_in_order(&mut group);
    Name::Document(Document::Cosignatures, first, Digest::of(&pack(&group)))
}

impl HistoryStore {
    /// Writes one pack for each group that they touch. They may be in any order.
    pub async fn put_cosignatures(&self, cosignatures: &[Cosignature]) -> Result<(), HistoryError> {
        let mut all = cosignatures.to_vec();
        put_in_order(&mut all);
        let write = |group: &[Cosignature]| {
            self.put_document(Document::Cosignatures, group[0].batch, pack(group).into())
        };
        let groups = all.chunk_by(|one, next| group_of(one) == group_of(next));
        let writes = Vec::from_iter(groups.map(write));
        stream::iter(writes).buffer_unordered(WRITES_AT_ONCE).try_collect().await
    }

    /// Only the policy says whether `batch` is kept at all.
    pub async fn cosignatures(&self, batch: BatchNumber) -> Cosigned {
        let mut cosigned = self.cosignatures_around(batch).await;
        cosigned.found.retain(|one| one.batch == batch);
        cosigned
    }

    /// Those of its whole group, in doubt also if one of `batch` was stored once and is not found.
    pub async fn cosignatures_around(&self, batch: BatchNumber) -> Cosigned {
        let (mut group, expected) =
            join(self.read_packs(batch..=batch), self.early_cosigners(batch)).await;
        let is_found = |cosigner: &Cosigner| {
            group.found.iter().any(|one| one.batch == batch && Cosigner::of(one) == *cosigner)
        };
        let loss = match expected {
            Ok(expected) if expected.iter().all(is_found) => None,
            Ok(_) => Some(HistoryError::LostCosignatures(batch)),
            Err(failure) => Some(failure),
        };
        group.doubt = group.doubt.or(loss);
        group
    }

    /// Those of all 64 batches in the group of `batch`, in order.
    pub async fn cosignatures_of_group(&self, batch: BatchNumber) -> Cosigned {
        let first = batch.round_down(Name::COSIGNED_BATCHES);
        self.read_packs(first..=first.saturating_add(Name::COSIGNED_BATCHES - 1)).await
    }

    /// Fails if it is damaged, or is lost and the other packs do not make up for it.
    pub(crate) async fn check_pack(&self, name: Name) -> Result<(), HistoryError> {
        let loss = match self.document(name).await {
            Err(loss @ HistoryError::Missing(_)) => loss,
            read => return read.map(drop),
        };
        let group = self.cosignatures_of_group(name.batch().unwrap_or_default()).await;
        match (self.lost_with(name, &group.found).await?.is_empty(), group.doubt) {
            (true, _) => Ok(()),
            (false, Some(silence @ HistoryError::Unknown(_))) => Err(silence),
            (false, _) => Err(loss),
        }
    }

    /// The batches of which a lost pack had a cosignature that is not among `found`.
    pub(crate) async fn lost_with(
        &self,
        pack: Name,
        found: &[Cosignature],
    ) -> Result<Vec<RangeInclusive<BatchNumber>>, HistoryError> {
        let traced = Traced::of(pack).expect("packs have traces");
        let had = Coverage::decode(&self.trace(traced).await?);
        let had = had.map_err(|error| HistoryError::damaged(Name::Trace(traced), error))?;
        Ok(had.beyond(&Coverage::of(found)).map(|(_, batches)| batches).collect())
    }

    /// Reads the group that holds `asked`. A lost pack raises doubt only if those batches lack something.
    async fn read_packs(&self, asked: RangeInclusive<BatchNumber>) -> Cosigned {
        let batch = *asked.start();
        let names = match self.document_names(Document::Cosignatures, Some(batch)).await {
            Ok(names) => names,
            Err(failure) => return Cosigned { found: Vec::new(), doubt: Some(failure) },
        };
        let packs = join_all(names.iter().map(|&name| self.cosignature_pack(name))).await;
        let mut all = Cosigned::default();
        let mut missing = Vec::new();
        for (name, pack) in names.into_iter().zip(packs) {
            match pack {
                Ok(sound) => all.found.extend(sound),
                Err(HistoryError::Missing(_)) => missing.push(name),
                Err(failure) => {
                    if matches!(failure, HistoryError::Damaged { .. }) {
                        let remains = self.remains_of_pack(name).await.into_iter();
                        all.found.extend(remains.filter(Cosignature::is_signed));
                    }
                    all.doubt =
                        [Some(failure), all.doubt].into_iter().flatten().reduce(HistoryError::then);
                }
            }
        }
        put_in_order(&mut all.found);
        for name in missing {
            let doubt = self.lost_with(name, &all.found).await.map_or_else(Some, |lost| {
                let is_lost = |batch: &_| lost.iter().any(|batches| batches.contains(batch));
                batch.through(*asked.end()).find(is_lost).map(HistoryError::LostCosignatures)
            });
            all.doubt = all.doubt.or(doubt);
        }
        all
    }

    async fn cosignature_pack(&self, name: Name) -> Result<Vec<Cosignature>, HistoryError> {
        let sound = unpack(&self.document(name).await?);
        sound.ok_or_else(|| HistoryError::damaged(name, "a later release wrote it"))
    }

    /// Nothing can make a pack again once its auditors are gone, and each record proves itself.
    async fn remains_of_pack(&self, name: Name) -> Vec<Cosignature> {
        let bytes = self.get(name, 0, |stored| stored.whole()).await.unwrap_or_default();
        let records = bytes.get(PREAMBLE.len()..).unwrap_or_default().chunks(Cosignature::BYTES);
        records.filter_map(|record| Cosignature::decode(record).ok()).collect()
    }
}
