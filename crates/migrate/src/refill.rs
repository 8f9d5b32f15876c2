//! Filling a store that has lost history from the nodes' caches, so that the ledger can go on.

use anyhow::{Result, ensure};
use rootbook_admin::store::if_founded;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Role;
use rootbook_store::{History, HistoryError, Kept, Layer, Level, Name, Run, Span};

use crate::notes::Notes;
use crate::send::SPANS_AT_ONCE;
use crate::work::KnownBy;
use crate::{Accepts, Migration, Source, side_by_side};

impl Migration {
    /// With whether a ledger node has run from one of them.
    pub fn disks_here(&self) -> Result<(Vec<Source>, bool)> {
        let mut has_ledger = false;
        let mut sources = Vec::new();
        for server in self.servers_here(&[])? {
            let source = Source::open(&server.name, &server.folder.data())?;
            has_ledger |= server.role == Role::Ledger && source.slicing().is_some();
            sources.push(source);
        }
        // A ledger node's disk may have gone back to genesis beside a relay's that has not.
        let has_run_here = has_ledger && self.has_run_from(&Vec::from_iter(&sources))?;
        Ok((sources, has_run_here))
    }

    /// Commits a gap for what no disk has, and says whether the store lacked anything. With no ledger
    /// node's disk it fills nothing, which leaves the store to a restore. The ledger nodes are stopped.
    pub async fn refill(&self, history: History) -> Result<bool> {
        let was_damaged = history.mend_policy(None).await?;
        let was_sent = Notes::gather(&**history.objects()).await?.slicing.is_some();
        let (sources, has_run_here) = self.disks_here()?;
        if !was_sent && !has_run_here {
            return Ok(was_damaged);
        }
        let filling = self.filling(history.past_any_leftover().await?, Accepts::Damage)?;
        let Some(kept) = if_founded(&filling.history).await? else {
            let blocks = Name::Manifest(Layer::Block(Level::Large, BatchNumber::GENESIS)).folder();
            ensure!(
                filling.history.objects().list(blocks, None, 1).await?.is_empty(),
                "the store has lost its policy, but has history in `{blocks}`, which a new policy would remove. Put `forever/policy/` back from a backup, or name another store with --store"
            );
            return self.file_papers(&filling.fill(sources).await?).await.map(|()| true);
        };
        let sound = last_in_sound_blocks(&kept).await?;
        let has_footing = kept.store.has_sound_snapshot(kept.policy.footing()).await?;
        let known_by = if has_footing { KnownBy::Name } else { KnownBy::Reading };
        let filled = filling.fill_past(sources, Some(sound), known_by).await?;
        let is_changed = filled.kept.edition > kept.edition || filled.deltas_sent > 0;
        Ok(was_damaged || was_sent || !has_footing || is_changed)
    }
}

async fn last_in_sound_blocks(kept: &Kept) -> Result<BatchNumber> {
    let run = kept.policy.newest_run();
    let packed = kept.last_packed().await?;
    let spans = run.spans(Level::Small, kept.policy.footing() + 1..=packed);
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
        Ok::<_, HistoryError>(())
    };
    match read.await {
        Ok(()) => Ok(None),
        Err(failure) if failure.calls_for_another_copy() => Ok(Some(first)),
        Err(error) => Err(error.into()),
    }
}
