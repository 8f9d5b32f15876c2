//! What followers hold. A proof server's tree has every entry at each of its latest batches, and its
//! disk, like an open auditor's, has the deltas that the store may lack.
//!
//! No follower is believed: all that it gives is held against the batch's slice table.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_admin::Cluster;
use rootbook_engine::SubtreeHasher;
use rootbook_feed::Batch;
use rootbook_follower::LastBatches;
use rootbook_follower::prover::Held;
use rootbook_io::{ReadOnlyDisk, reached};
use rootbook_protocol::{
    AssetList, BatchNumber, Digest, Encoded, Header, OpenRecord, Published, Reader, Record, Secret,
    SignedHeader, SliceRange, Slicing, encode_slice,
};
use rootbook_rpc::{CallError, Member, Peer, Role, Route};

use crate::chain::Chain;

const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
/// The server reads a whole slice from its disk first.
const SLICE_PATIENCE: Duration = Duration::from_secs(600);
const SLICES_AT_ONCE: usize = 8;
const MOST_FRONT_BYTES: usize = 32 << 20;

pub struct Trees {
    slicing: Slicing,
    holders: Vec<Holder>,
}

struct Holder {
    name: String,
    way: Way,
    slices: SliceRange,
    batches: Option<RangeInclusive<BatchNumber>>,
    saved: BTreeSet<BatchNumber>,
}

enum Way {
    Call(Peer),
    /// Its folder in the cluster's. Nobody can call an auditor, and a proof server may be down.
    Folder(LastBatches),
}

#[derive(Clone, Copy)]
enum Wanted {
    Front(BatchNumber),
    Changes(BatchNumber, usize),
    Entries(BatchNumber, usize),
}

impl Wanted {
    fn path(self) -> String {
        match self {
            Self::Front(batch) => Route::HeldBatch.with(&[&batch]),
            Self::Changes(batch, slice) => Route::HeldChanges.with(&[&batch, &slice]),
            Self::Entries(batch, slice) => Route::HeldEntries.with(&[&batch, &slice]),
        }
    }
}

impl Holder {
    async fn give(&self, wanted: Wanted, most_bytes: usize) -> Result<Bytes> {
        Ok(match (&self.way, wanted) {
            (Way::Call(peer), _) => {
                peer.get(&wanted.path()).timeout(SLICE_PATIENCE).bytes(most_bytes).await?
            }
            (Way::Folder(saved), Wanted::Front(batch)) => saved.front(batch)?.into(),
            (Way::Folder(saved), Wanted::Changes(batch, slice)) => {
                saved.changes(batch, slice)?.into()
            }
            (Way::Folder(_), Wanted::Entries(..)) => bail!("its folder has only deltas"),
        })
    }

    fn has_entries(&self, batch: BatchNumber) -> bool {
        self.batches.as_ref().is_some_and(|batches| batches.contains(&batch))
    }

    fn has_delta(&self, batch: BatchNumber) -> bool {
        self.saved.contains(&batch) || (self.has_entries(batch - 1) && self.has_entries(batch))
    }
}

pub struct Front {
    pub published: Arc<Published>,
    pub assets: Arc<AssetList>,
}

impl Trees {
    /// Those of the proof servers that answer, and of the followers' folders that are here.
    pub async fn find(cluster: &Cluster) -> Result<Self> {
        let transport = cluster.transport()?;
        let roster = transport.roster();
        let slicing = cluster.slicing()?;
        let holder = |member: &Member, way, Held { batches, saved }| {
            let slices = member.slices().unwrap_or(slicing.all());
            Holder { name: member.name.clone(), way, slices, batches, saved }
        };
        let ask = async |member: &Member| {
            let peer = transport.peer(&member.name);
            let held = held_by(&peer).await.ok()?;
            Some(holder(member, Way::Call(peer), held))
        };
        let read = |(member, folder): (Member, LastBatches)| {
            let saved = folder.batches().ok()?;
            Some(holder(&member, Way::Folder(folder), Held { batches: None, saved }))
        };
        let called = join_all(roster.with_role(Role::Prover).map(ask)).await;
        let folders = saved_batches(cluster)?.into_iter().map(read);
        let holders = called.into_iter().chain(folders).flatten().collect();
        Ok(Self { slicing, holders })
    }

    fn holders_of(&self, slice: usize, has: impl Fn(&Holder) -> bool) -> Vec<&Holder> {
        self.holders.iter().filter(|it| it.slices.slices().contains(&slice) && has(it)).collect()
    }

    fn have_each_slice(&self, has: impl Fn(&Holder) -> bool) -> bool {
        self.slicing.all().slices().all(|slice| !self.holders_of(slice, &has).is_empty())
    }

    /// `least` if they can give its delta, or else the first later batch that they can give together
    /// with the entries before it.
    pub fn first_delta(&self, least: BatchNumber) -> Option<BatchNumber> {
        if self.have_each_slice(|it| it.has_delta(least)) {
            return Some(least);
        }
        let starts = self.holders.iter().filter_map(|it| Some(*it.batches.as_ref()?.start() + 1));
        let has_all = |&batch: &BatchNumber| {
            batch > least
                && self.have_each_slice(|it| it.has_entries(batch - 1) && it.has_delta(batch))
        };
        starts.filter(has_all).min()
    }

    /// Brings `chain` as near to `last` as the followers' deltas reach, with headers that pass `check`.
    pub async fn lengthen(
        &self,
        chain: &mut Chain,
        last: BatchNumber,
        secret: &Secret,
        check: impl Fn(&Header) -> Result<()>,
    ) {
        for number in (chain.newest().batch() + 1).through(last) {
            let add = async {
                let check = |signed: &SignedHeader| {
                    chain.check_next(signed)?;
                    check(&signed.header)
                };
                let front = self.front(number, check).await?;
                chain.append(self.batch(front, secret).await?).await
            };
            if let Err(error) = add.await {
                tracing::warn!("the followers do not give batch {number}: {error:#}");
                break;
            }
            reached!("restore: takes a delta from the proof servers' trees");
        }
    }

    /// From the first follower whose header passes `check`. Another may have a damaged one, or a thief's.
    pub async fn front(
        &self,
        batch: BatchNumber,
        check: impl Fn(&SignedHeader) -> Result<()>,
    ) -> Result<Front> {
        let holders =
            self.holders.iter().filter(|it| it.has_entries(batch) || it.saved.contains(&batch));
        first_sound(holders.collect(), Wanted::Front(batch), MOST_FRONT_BYTES, |bytes| {
            let mut reader = Reader::new(&bytes);
            let published = Published::read(&mut reader)?;
            let assets = AssetList::read(&mut reader)?;
            let is_sound = published.batch() == batch && published.header().slicing == self.slicing;
            ensure!(is_sound && assets.digest() == published.header().assets, "it is another's");
            check(&published.signed)?;
            Ok(Front { published: Arc::new(published), assets: Arc::new(assets) })
        })
        .await
    }

    /// With the very delta that the ledger made.
    async fn batch(&self, Front { published, assets }: Front, secret: &Secret) -> Result<Batch> {
        let slices = stream::iter(self.slicing.all().slices())
            .map(|slice| self.delta(&published, slice, secret))
            .buffered(SLICES_AT_ONCE);
        let slices = slices.try_collect().await?;
        Ok(Batch::whole(published, assets, slices))
    }

    async fn delta(&self, published: &Published, slice: usize, secret: &Secret) -> Result<Bytes> {
        let batch = published.batch();
        let blinder = secret.blinder(&published.header().ledger, batch, slice);
        let wanted = Wanted::Changes(batch, slice);
        let most_bytes = rootbook_client::submit::MAX_ROWS as usize * OpenRecord::BYTES;
        first_sound(self.holders_of(slice, |it| it.has_delta(batch)), wanted, most_bytes, |bytes| {
            let delta = encode_slice(batch, slice, blinder, records_in(&bytes));
            ensure!(Digest::of(&delta) == published.table[slice].open, "it is not what was signed");
            Ok(delta.into())
        })
        .await
    }

    pub async fn entries(&self, front: &Front, slice: usize) -> Result<Vec<OpenRecord>> {
        let batch = front.published.batch();
        let signed = front.published.table[slice].subtree;
        let wanted = Wanted::Entries(batch, slice);
        let most_bytes = signed.count as usize * OpenRecord::BYTES;
        first_sound(
            self.holders_of(slice, |it| it.has_entries(batch)),
            wanted,
            most_bytes,
            |bytes| {
                let records = Vec::from_iter(records_in(&bytes));
                let mut hasher = SubtreeHasher::new(self.slicing, slice);
                hasher.push(&records, &front.assets)?;
                ensure!(hasher.finish() == signed, "it is not what was signed");
                Ok(records)
            },
        )
        .await
    }
}

/// The deltas that followers keep, as far as their folders are in the cluster's.
pub fn saved_batches(cluster: &Cluster) -> Result<Vec<(Member, LastBatches)>> {
    let roster = cluster.transport()?.roster();
    let open = roster.with_role(Role::Prover).chain(roster.with_role(Role::OpenAuditor));
    let saved = |member: &Member| {
        let data = ReadOnlyDisk::unlocked(&cluster.folder(&member.name).data());
        (member.clone(), LastBatches::on(Arc::new(data)))
    };
    Ok(open.map(saved).collect())
}

async fn held_by(prover: &Peer) -> Result<Held, CallError> {
    prover.get(Route::Held.path()).timeout(ANSWER_PATIENCE).json().await
}

fn records_in(bytes: &[u8]) -> impl ExactSizeIterator<Item = OpenRecord> {
    bytes.chunks_exact(OpenRecord::BYTES).map(<OpenRecord as Record>::read)
}

async fn first_sound<T>(
    holders: Vec<&Holder>,
    wanted: Wanted,
    most_bytes: usize,
    check: impl Fn(Bytes) -> Result<T>,
) -> Result<T> {
    let path = wanted.path();
    let mut found = Err(anyhow!("no follower has {path}"));
    for holder in holders {
        let checked = holder.give(wanted, most_bytes).await.and_then(&check);
        found = checked.with_context(|| format!("{} cannot give {path}", holder.name));
        if found.is_ok() {
            break;
        }
    }
    found
}
