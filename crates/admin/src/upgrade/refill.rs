//! Filling a store that has lost history from the nodes' caches, so that the ledger can go on.

use anyhow::{Result, ensure};
use rootbook_archive::{History, HistoryError, Kept, Layer, Level, Name, Run, Span};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Role;

use super::fill::if_founded;
use super::notes::Notes;
use super::send::SPANS_AT_ONCE;
use super::work::KnownBy;
use super::{Accepts, Source, side_by_side};
use crate::Cluster;

impl Cluster {
    /// Commits a gap for what no disk has, and says whether the store lacked anything. With no ledger
    /// node's disk it fills nothing, which leaves the store to a restore. The ledger nodes are stopped.
    pub(crate) async fn refill(&self, history: History) -> Result<bool> {
        let was_damaged = history.mend_policy(None).await?;
        let mut has_ledger = Notes::gather(&**history.objects()).await?.slicing.is_some();
        let mut sources = Vec::new();
        for server in self.servers_here(&[])? {
            let source = Source::open(&server.name, &server.folder.data())?;
            has_ledger |= server.role == Role::Ledger && self.has_run_from(&[&source])?;
            sources.push(source);
        }
        if !has_ledger {
            return Ok(was_damaged);
        }
        let filling = self.filling(history, Accepts::Damage)?;
        let Some(kept) = if_founded(&filling.history).await? else {
            let blocks = Name::Manifest(Layer::Block(Level::Large, BatchNumber::GENESIS)).folder();
            ensure!(
                filling.history.objects().list(blocks, None, 1).await?.is_empty(),
                "the store has lost its policy, but has history in `{blocks}`, which a new policy would remove. Put `forever/policy/` back from a backup, or name another store with --store"
            );
            return self.file_papers(&filling.fill(sources).await?).await.map(|()| true);
        };
        let sound = last_in_sound_blocks(&kept).await?;
        let filled = filling.fill_past(sources, Some(sound), KnownBy::Name).await?;
        Ok(was_damaged || filled.kept.edition > kept.edition || filled.deltas_sent > 0)
    }
}

async fn last_in_sound_blocks(kept: &Kept) -> Result<BatchNumber> {
    let run = kept.policy.newest_run();
    let packed = kept.last_packed().await?;
    let spans = run.spans(Level::Small, run.base.max(kept.policy.merged()) + 1..=packed);
    let jobs = spans.into_iter().map(|span| if_harmed(kept.clone(), run, span)).collect();
    let harmed = side_by_side(SPANS_AT_ONCE, jobs).await?.into_iter().flatten();
    Ok(harmed.min().map_or(packed, |first| first - 1))
}

/// Gives the span's first kept batch, if it cannot give all of its deltas.
async fn if_harmed(kept: Kept, run: Run, span: Span) -> Result<Option<BatchNumber>> {
    let first = span.first.max(run.base + 1);
    let read = async {
        let last = kept.claimed_published(span.last).await?;
        for slice in kept.store.slicing().all().slices() {
            kept.store.deltas(run, first, last.header(), slice).await?;
        }
        Ok(())
    };
    match read.await {
        Ok(()) => Ok(None),
        Err(HistoryError::Missing(_) | HistoryError::Damaged { .. }) => Ok(Some(first)),
        Err(error) => Err(error.into()),
    }
}
