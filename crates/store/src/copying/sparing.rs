//! A backup's own retention, which a shorter one in its store, or an `unpin`, does not replace.
//!
//! The backup still copies every edition, but first [notes](super::notes) what those let go early.
//! Objects are written once, so all that it had stays whole.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use rootbook_protocol::BatchNumber;

use super::notes::{Note, Notes, Stage};
use super::{OBJECTS_AT_ONCE, Pass};
use crate::error::HistoryError;
use crate::history::Kept;
use crate::names::{Layer, Life, Name};
use crate::retention::{Policy, Term};
use crate::sweep::Sweeper;

impl Pass<'_> {
    /// To be called before the backup, which keeps `copy`, gets anything under a later edition. Gives
    /// the unpinned batches that it has yet to copy, which are to be noted once it has them.
    pub(super) async fn spare(
        &self,
        copy: &Kept,
        notes: &mut Notes<'_>,
    ) -> Result<Vec<BatchNumber>, HistoryError> {
        let stage = Stage { edition: copy.edition, packed: copy.last_packed().await? };
        if notes.oldest_whole().is_none() {
            notes.add(Note::Swept(stage)).await?;
        }
        let (source, keep_ms) = (&*self.source.policy, copy.policy.keep_ms());
        // The source may have been set back since, but too late.
        let mut is_spared =
            source.keep_ms() < keep_ms || copy.policy.has_young_batches_lost_to(source, keep_ms);
        let mut unpinned = BTreeSet::new();
        // The retention may still keep these, and a restore must then pin them again.
        for (batch, term) in self.cut_short_since(copy).await? {
            unpinned.insert(batch);
            if source.is_held(batch) {
                notes.add(Note::Shortened(batch, term)).await?;
            }
        }
        let has_expired = |&batch: &BatchNumber| {
            copy.policy.run_of(batch).is_some() && source.run_of(batch).is_none()
        };
        unpinned.extend(notes.unpinned().into_iter().filter(has_expired));
        let mut awaited = Vec::new();
        for batch in unpinned {
            let has_snapshot =
                self.to.has(Name::Manifest(Layer::Snapshot(Life::Lasting, batch))).await?;
            if has_snapshot
                || (copy.policy.run_of(batch).is_some() && batch <= copy.last_copied().await?)
            {
                notes.add(Note::Unpinned(batch)).await?;
                // Only its run can give it.
                is_spared |= !has_snapshot && source.run_of(batch).is_none();
            } else if source.run_of(batch).is_some() {
                awaited.push(batch);
            }
        }
        if is_spared {
            notes.add(Note::Spared(stage)).await?;
        }
        Ok(awaited)
    }

    /// The holds that the source has ended or shortened, and not made up for. The copy may never have
    /// seen them.
    async fn cut_short_since(
        &self,
        copy: &Kept,
    ) -> Result<Vec<(BatchNumber, Option<Term>)>, HistoryError> {
        let source = &*self.source.policy;
        let mut policies = stream::iter(copy.edition + 1..self.source.edition)
            .map(|edition| self.history.policy_of(edition))
            .buffered(OBJECTS_AT_ONCE);
        let mut before = Policy::clone(&copy.policy);
        let mut cut = Vec::from_iter(before.holds_cut_short_by(source));
        while let Some(read) = policies.next().await {
            let policy = match read {
                Err(failure) if failure.is_of_one_object() => continue,
                read => read?,
            };
            cut.extend(before.holds_cut_short_by(&policy));
            before = policy;
        }
        cut.extend(before.holds_cut_short_by(source));
        let dates = BTreeMap::from_iter(source.hold_dates());
        cut.retain(|(batch, term)| dates.get(batch).is_none_or(|&it| it < Term::date_of(*term)));
        Ok(cut)
    }
}

impl Notes<'_> {
    /// Removes what the edition `judged` does not keep, unless a note stands against that. With
    /// `overruled`, the operator has said to, whatever those notes and any owed object say.
    pub(super) async fn sweep(
        &mut self,
        judged: &Kept,
        packed: BatchNumber,
        overruled: Option<&[Note]>,
    ) -> Result<(), HistoryError> {
        self.read_again().await?;
        let is_held_back = match overruled {
            Some(overruled) => (self.doubts().iter())
                .any(|note| matches!(note, Note::Spared(_)) && !overruled.contains(note)),
            None => self.keep_more_than(judged).await?,
        };
        if is_held_back {
            return Ok(());
        }
        self.move_on_to(Stage { edition: judged.edition, packed }).await?;
        for &note in overruled.unwrap_or_default() {
            self.remove(note).await?;
        }
        let policy = judged.policy.also_holding(&self.unpinned());
        let mut sweeper = Sweeper::default();
        sweeper.heed(self.backup, judged).await?;
        Ok(sweeper.sweep(&judged.store, &policy).await.map(drop)?)
    }
}
