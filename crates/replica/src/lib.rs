//! A copy of the ledger's tree, held to its signed headers.
#![allow(unused)]

use std::io;
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use rootbook_host::{Disk, Host};
use rootbook_protocol::*;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// Stand-ins for the feed crate's types of the same names.
pub struct FeedClient;
pub struct Archive;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The slices to hold. By default, all of them.
    pub slices: Option<SliceRange>,
}

impl Settings {
    /// The defaults, with this many versions kept readable. `default()` keeps 100.
    pub fn retaining(versions: usize) -> Self {
        todo!()
    }
    pub fn retained_versions(&self) -> usize {
        todo!()
    }
}

/// The one writer. It holds nothing until [`Self::restore`] has run.
pub struct Replica<R = OpenRecord>(PhantomData<R>);

/// Where headers, deltas and pieces come from: the node's own archive first, then the feed.
pub struct Sources {
    pub archive: Option<Archive>,
    pub feed: FeedClient,
    pub keyring: Keyring,
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// Halt and report it.
    #[error("the ledger broke its rules")]
    Contradicted(Box<Evidence>),
}

impl<R> Replica<R> {
    pub fn new(host: Host, settings: Settings) -> Self {
        todo!()
    }
    /// Stays good across restores.
    pub fn reader(&self) -> Reader<R> {
        todo!()
    }
    /// Folds, prunes and scrubs until `shutdown`. Spawn it once. It never folds past the oldest
    /// retained batch, nor past `fold_limit`.
    pub fn upkeep(
        &self,
        fold_limit: Option<watch::Receiver<u64>>,
        shutdown: CancellationToken,
    ) -> impl Future<Output = ()> + Send + 'static + use<R> {
        async {}
    }
    /// Discards what is staged, and brings every slice to one published batch: `at_least`, or the
    /// earliest later one that can be had. It starts a node, catches up, and repairs damaged
    /// slices. It retries failing sources and disks for ever, and may be dropped at any point.
    pub async fn restore(
        &mut self,
        sources: &Sources,
        at_least: u64,
    ) -> Result<Pinned<R>, RestoreError> {
        todo!()
    }
    /// Drops the staged batches after `batch`.
    pub fn discard_after(&mut self, batch: u64) {
        todo!()
    }
    /// Makes the oldest staged batch readable. Panics unless the header names its slice table.
    pub fn publish(&mut self, signed: SignedHeader) -> Pinned<R> {
        todo!()
    }
}

/// One entry to change. `change` is whatever the resolver needs.
pub struct Update<C> {
    pub path: Path,
    pub tag: Tag,
    pub asset: AssetIndex,
    pub change: C,
}

/// An unpublished batch.
pub struct Staged {
    pub batch: u64,
    pub root: Root,
    pub table: Vec<SliceSummary>,
    /// The delta, a slice at a time, in each form.
    pub open: Vec<Bytes>,
    pub blind: Vec<Bytes>,
}

#[derive(Debug, thiserror::Error)]
pub enum StageError<E> {
    /// Everything that the resolver refused, in path order. Nothing changed.
    #[error("the batch was refused")]
    Refused(Vec<E>),
    /// Nothing changed. Call [`Replica::restore`], which repairs the slice, and stage again.
    #[error("slice {slice} is damaged")]
    Damaged { slice: usize },
}

impl Replica<OpenRecord> {
    /// The asset list after the newest staged batch.
    pub fn staged_assets(&self) -> Arc<AssetList> {
        todo!()
    }

    /// Applies a batch on top of the newest staged one, blocking, with the slices in parallel.
    ///
    /// `updates` gives a slice's updates in strictly rising path order, and `resolve` turns a
    /// change and the old amount into the new. No-ops are dropped. `assets` extends
    /// [`Self::staged_assets`].
    pub fn stage<C: Sync, E: Send>(
        &mut self,
        assets: Arc<AssetList>,
        secret: &Secret,
        updates: impl Fn(usize) -> Vec<Update<C>> + Sync,
        resolve: impl Fn(&C, Amount) -> Result<Amount, E> + Sync,
    ) -> Result<Staged, StageError<E>> {
        todo!()
    }
}

/// Reads published batches from any thread, without waiting for the writer.
#[derive(Clone)]
pub struct Reader<R = OpenRecord>(PhantomData<R>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PinError {
    #[error("no batch is held yet")]
    Empty,
    #[error("the oldest batch held is {oldest}")]
    TooOld { oldest: u64 },
    #[error("the newest batch held is {newest}")]
    NotYet { newest: u64 },
}

impl<R> Reader<R> {
    pub fn newest(&self) -> Option<Pinned<R>> {
        todo!()
    }
    pub fn pin(&self, batch: u64) -> Result<Pinned<R>, PinError> {
        todo!()
    }
    pub fn window(&self) -> Option<RangeInclusive<u64>> {
        todo!()
    }
    /// Whether it holds as many versions as the settings ask for, or all since genesis.
    pub fn holds_full_window(&self) -> bool {
        todo!()
    }
    /// The newest published batch.
    pub fn subscribe(&self) -> watch::Receiver<Option<u64>> {
        todo!()
    }
    /// Asks for a slice to be repaired.
    pub fn report_damage(&self, slice: usize) {
        todo!()
    }
    /// Returns once some slice needs [`Replica::restore`]. Cancel-safe.
    pub async fn damaged(&self) {
        todo!()
    }
    /// The batch of the oldest segment: a restart replays the deltas after it.
    pub fn oldest_segment(&self) -> Option<u64> {
        todo!()
    }
}

/// A published batch, safe from pruning until the last clone is dropped.
#[derive(Clone)]
pub struct Pinned<R = OpenRecord>(PhantomData<R>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    #[error("slice {slice} is outside this node's range")]
    NotHeld { slice: usize },
    /// It has been reported, and will be repaired.
    #[error("slice {slice} is damaged")]
    Damaged { slice: usize },
}

impl<R> Pinned<R> {
    pub fn published(&self) -> &Arc<Published> {
        todo!()
    }
    pub fn assets(&self) -> &Arc<AssetList> {
        todo!()
    }
    /// The walk from the root, and the entry at `path` if there is one. Neither is checked.
    pub fn prove(&self, path: &Path) -> Result<(PathProof, Option<R>), ProveError> {
        todo!()
    }
}

/// Serves snapshot pieces to the feed server: it will implement `rootbook_feed::Pieces`.
pub struct Pieces;

impl Pieces {
    pub fn new(reader: Reader, secret: Secret) -> Self {
        todo!()
    }
}

/// Writes one slice of batch 0. Blocking; slices may be written in parallel.
pub struct GenesisSlice;

impl GenesisSlice {
    /// `data` is the node's `data/` folder.
    pub fn create(
        data: &dyn Disk,
        slicing: Slicing,
        slice: usize,
        assets: Arc<AssetList>,
    ) -> io::Result<Self> {
        todo!()
    }
    /// Takes the next records, in strictly rising path order, none of them zero.
    pub fn push(&mut self, records: &[(Path, OpenRecord)]) -> io::Result<()> {
        todo!()
    }
    /// `blinder` is `secret.blinder(ledger, 0, slice)`.
    pub fn finish(self, blinder: &Blinder) -> io::Result<SliceSummary> {
        todo!()
    }
}

/// The loop of every auditor and proof server: fetch, check, apply, compare. It runs the upkeep too.
pub struct Follower<R = OpenRecord>(PhantomData<R>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Joining,
    Following,
    Repairing,
    /// It never accepts another batch, even after a restart.
    Halted,
}

#[derive(Clone, Debug)]
pub struct Progress {
    pub phase: Phase,
    /// The newest batch accepted.
    pub accepted: Option<SignedHeader>,
    /// Why it is in this phase, for people.
    pub detail: Option<String>,
    pub evidence: Option<Arc<Evidence>>,
}

/// A batch that was replayed, and whose header is now on disk.
#[derive(Clone, Copy, Debug)]
pub struct Accepted {
    pub signed: SignedHeader,
    pub slices: SliceRange,
    /// Where replay began.
    pub since: u64,
}

impl<R> Follower<R> {
    pub fn new(host: Host, feed: FeedClient, keyring: Keyring, settings: Settings) -> Self {
        todo!()
    }
    pub fn reader(&self) -> Reader<R> {
        todo!()
    }
    pub fn progress(&self) -> watch::Receiver<Progress> {
        todo!()
    }
    /// Follows until `shutdown`, also while halted. `on_accepted` must not block.
    pub async fn run(self, on_accepted: impl FnMut(Accepted) + Send, shutdown: CancellationToken) {
        todo!()
    }
}
