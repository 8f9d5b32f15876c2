//! Holds a dump of the books against a published batch, and lists the entries that differ.
//!
//! 1. The dump is sorted and hashed. A slice whose subtree is the signed one is finished.
//! 2. Each other slice is rebuilt as it was at that batch, and merged with the dump's.
//! 3. The dump is read again, to put an account to each difference: the ledger knows only tags.
//!
//! Whatever grows with the dump or its differences lies in nameless files.

mod by_line;
mod compare;
mod difference;
mod naming;
mod source;
mod spill;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use rootbook_books::{Dump, Input, Loading, Sorted};
use rootbook_engine::SubtreeHasher;
use rootbook_history::Past;
use rootbook_protocol::{BatchId, BatchNumber, Header, Published, Root, Secret, Subtree, TopTree};
use tokio::task::spawn_blocking;

use self::compare::Comparison;
pub use self::difference::Difference;
use self::naming::Findings;
pub use self::source::DumpFile;
use self::spill::{LineEntry, Spill, SpillWriter};
use crate::Cluster;
use crate::past::Way;

/// The batch that a dump is of.
#[derive(Clone, Copy, Debug)]
pub enum At {
    Id(BatchId),
    Batch(BatchNumber),
    Newest,
}

impl At {
    async fn find(self, past: &Past) -> Result<Header> {
        Ok(match self {
            Self::Id(id) => past.with_id(id).await?,
            Self::Batch(batch) => past.header(batch).await?.header,
            Self::Newest => past.newest().await?,
        })
    }
}

pub struct Reconciled {
    pub header: Header,
    pub dump_root: Root,
    pub dump_entries: u64,
    dump: Arc<DumpFile>,
    secret: Secret,
    past: Past,
    published: Arc<Published>,
    /// The dump's side of each slice that differs.
    differing: BTreeMap<usize, Spill>,
    scratch: PathBuf,
}

impl Cluster {
    /// Compares the roots. That needs no entry from the ledger, and batches may go on meanwhile.
    /// It fails unless the store has the batch, so the caller may then free that batch's rows.
    pub async fn reconcile(
        &self,
        dump: DumpFile,
        at: At,
        way: Way,
        loading: Loading,
    ) -> Result<Reconciled> {
        let past = self.past_by(way).await?;
        let published = past.stored(&at.find(&past).await?).await?;
        self.compare(dump, past, published, loading).await
    }

    /// The same, but a recent batch may agree though the store lacks it or is away.
    pub async fn reconcile_unstored(
        &self,
        dump: DumpFile,
        at: At,
        loading: Loading,
    ) -> Result<Reconciled> {
        let past = self.past_by(Way::ThroughNodes).await?;
        let published = past.published(&at.find(&past).await?).await?;
        self.compare(dump, past, published, loading).await
    }

    async fn compare(
        &self,
        dump: DumpFile,
        past: Past,
        published: Arc<Published>,
        loading: Loading,
    ) -> Result<Reconciled> {
        let secret = self.secret()?;
        spawn_blocking(move || Reconciled::new(dump, secret, past, published, loading)).await?
    }
}

impl Reconciled {
    fn new(
        dump: DumpFile,
        secret: Secret,
        past: Past,
        published: Arc<Published>,
        loading: Loading,
    ) -> Result<Self> {
        let header = *published.header();
        let sorted = Sorted::new(Dump::File(dump.read()?), &secret, &loading)?;
        let assets = sorted.assets().clone();
        let slices: Vec<(Subtree, _)> = sorted.slices(header.slicing, |slice, runs| {
            let mut hasher = SubtreeHasher::new(header.slicing, slice);
            let mut entries = SpillWriter::new(&loading.scratch);
            for run in runs.with_lines() {
                let (run, lines) = run?;
                let records: Vec<_> = run.into_iter().map(|(_, record)| record).collect();
                hasher.push(&records, &assets).expect("runs rise, and their assets are listed");
                for (record, line) in records.into_iter().zip(lines) {
                    entries
                        .push(LineEntry { record, line })
                        .map_err(rootbook_books::Error::Write)?;
                }
            }
            let subtree = hasher.finish();
            Ok((subtree, (subtree != published.table[slice].subtree).then(|| entries.finish())))
        })?;
        let top_tree = TopTree::new(header.slicing, slices.iter().map(|(subtree, _)| *subtree));
        let differing = (0..).zip(slices).filter_map(|(slice, (_, spill))| Some((slice, spill?)));
        Ok(Self {
            header,
            dump_root: top_tree.root(),
            dump_entries: top_tree.entries(),
            dump: Arc::new(dump),
            secret,
            differing: differing.collect(),
            past,
            published,
            scratch: loading.scratch,
        })
    }

    pub fn agrees(&self) -> bool {
        self.dump_root == self.header.post_root
    }

    pub fn ledger_entries(&self) -> u64 {
        self.published.top_tree().entries()
    }

    /// Hands `take` every difference, on another thread: first those that have a line, in the
    /// dump's order, then those that are missing from it. Returns `state` as `take` left it.
    ///
    /// `other_accounts` lists accounts that may have no row in the dump.
    pub async fn differences<S: Send + 'static>(
        self,
        other_accounts: Option<Input>,
        mut state: S,
        take: fn(&mut S, Difference) -> Result<()>,
    ) -> Result<S> {
        if self.differing.is_empty() {
            return Ok(state);
        }
        let rebuild = self.past.rebuild(&self.header).await?;
        let slices = self.differing.keys().copied().collect();
        let (differing, scratch) = (Arc::new(self.differing), self.scratch.clone());
        let start = move |slice| Comparison::new(differing[&slice].clone().read(), &scratch);
        let compared: Vec<_> = rebuild.slices(slices, start).try_collect().await?;

        let assets = rebuild.assets().clone();
        let name = move || {
            let mut findings = Findings::new(&self.scratch, assets);
            (compared.into_iter())
                .try_for_each(|(_, comparison)| findings.add(comparison.finish()?))
                .with_context(|| format!("cannot write in {}", self.scratch.display()))?;
            let mut take = |difference| take(&mut state, difference);
            findings.name(&self.dump, other_accounts, &self.secret, &mut take)?;
            self.dump.check_unchanged().map(|()| state)
        };
        spawn_blocking(name).await?
    }
}
