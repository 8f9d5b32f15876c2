//! Filling a store that has lost history from the nodes' caches, so that the ledger can go on.

use anyhow::{Context, Result, ensure};
use rootbook_archive::{History, HistoryError, Kept, Layer, Level, Life, Name, Policy, Run, Span};
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Role;

use super::fill::if_founded;
use super::losses::SHOWN;
use super::notes::Notes;
use super::send::SPANS_AT_ONCE;
use super::work::KnownBy;
use super::{Accepts, Source, side_by_side};
use crate::Cluster;
use crate::backup::verify_store;

impl Cluster {
    /// With whether a ledger node has run from one of them.
    pub(crate) fn disks_here(&self) -> Result<(Vec<Source>, bool)> {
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
    pub(crate) async fn refill(&self, history: History) -> Result<bool> {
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

    /// Reads the whole store, which may be in use, and names each hole.
    ///
    /// No gap is committed for an old one. That would give up a whole large block for one damaged
    /// part, and the other parts still prove their accounts.
    pub async fn require_whole_history(&self) -> Result<()> {
        let history = self.history()?;
        if if_founded(&history).await?.is_none() {
            return Ok(());
        }
        let read = verify_store(&history, self.trust()?.keyring()).await;
        let faults = read.context("not all history was read: run `rootbook check --store`")?.faults;
        let policy = history.current().await?.policy;
        let holes = Vec::from_iter(faults.iter().filter(|it| is_hole(it.name, &policy)));
        ensure!(
            holes.is_empty(),
            "some kept batches may not be whole, since {} of the store's objects are lost or damaged:{}\nCopy them from a backup. `rootbook check --store` lists them all",
            holes.len(),
            String::from_iter(holes.iter().take(SHOWN).map(|hole| format!("\n  {}", hole.error)))
        );
        Ok(())
    }
}

/// Whether batches are lost with it. A keeper makes the others again, or they only save time.
fn is_hole(name: Name, policy: &Policy) -> bool {
    match name {
        Name::Manifest(Layer::Snapshot(Life::Lasting, _) | Layer::Block(Level::Large, _))
        | Name::Assets(_) => true,
        Name::Fronts(batch) | Name::Batch(batch) => batch <= policy.merged(),
        _ => false,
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
