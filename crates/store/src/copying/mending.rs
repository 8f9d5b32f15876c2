//! Giving a store again what it has lost or damaged, from whichever objects a backup has that history in.
//!
//! It only adds objects, each checked against a signed header, so the ledger may run meanwhile.

use rootbook_objects::StoreErrorKind;
use rootbook_protocol::BatchNumber;

use super::Copier;
use super::holdings::{Holding, Holdings};
use crate::error::HistoryError;
use crate::history::Kept;
use crate::names::{Layer, Life, Name};
use crate::owner::Owner;
use crate::spans::Level;
use crate::verifying::{Chapter, Fault};

/// What is still wrong with a store, or may be.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Unmended {
    pub faults: Vec<Fault>,
    /// Each ended the reading of a pin or of a stretch, as an object in an archive class does.
    pub unread: Vec<HistoryError>,
}

struct Mending<'a> {
    copier: &'a Copier,
    store: Kept,
    through: BatchNumber,
    holdings: Vec<Holding>,
    owner: &'a dyn Owner,
}

impl Copier {
    /// For a copier from a backup to a store that has [regained](Self::regain) it. It reads the whole
    /// store, pins first, and fails only if that or the backup is away.
    pub async fn mend_store(&self, owner: &dyn Owner) -> Result<Unmended, HistoryError> {
        let Holdings { newest, spared, .. } = Holdings::of(&self.from).await?;
        let holdings = [newest].into_iter().chain(spared.and_then(Result::ok)).collect();
        let store = self.to.current().await?;
        let through = store.last_settled().await?;
        let mending = Mending { copier: self, store, through, holdings, owner };
        let mut left = Unmended::default();
        for chapter in mending.store.chapters(through) {
            match mending.chapter(chapter).await {
                Ok(faults) => left.faults.extend(faults),
                Err(failure) if is_outage(&failure) => return Err(failure),
                Err(failure) => left.unread.push(failure),
            }
        }
        Ok(left)
    }
}

fn is_outage(failure: &HistoryError) -> bool {
    matches!(failure, HistoryError::Unknown(error) if error.kind == StoreErrorKind::Unreachable)
}

impl Mending<'_> {
    /// One fault may hide another, or keep it from being mended, so it reads again after any progress.
    async fn chapter(&self, chapter: Chapter) -> Result<Vec<Fault>, HistoryError> {
        let Self { copier, store, through, owner, .. } = self;
        let mut written = Vec::new();
        loop {
            let faults =
                copier.to.read(store, *through, vec![chapter.clone()], *owner).await?.faults;
            let before = written.len();
            for Fault { name, error } in &faults {
                if !written.contains(name) && self.write(*name).await? {
                    tracing::warn!("{name} is written again from the backup, since {error}");
                    written.push(*name);
                }
            }
            if written.len() == before {
                return Ok(faults);
            }
        }
    }

    /// False if the backup cannot give it.
    async fn write(&self, name: Name) -> Result<bool, HistoryError> {
        let has_worked = |step| match step {
            Err(failure) if is_outage(&failure) => Err(failure),
            step => Ok(step.is_ok()),
        };
        for holding in &self.holdings {
            let pass = self.copier.begin(&holding.kept);
            if (self.means_the_same_in(holding, name) && has_worked(pass.copy(name).await)?)
                || has_worked(self.make_from(holding, name).await)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn means_the_same_in(&self, holding: &Holding, name: Name) -> bool {
        let has_block = |level, first: BatchNumber| {
            self.store.policy.span_of(level, first).is_some_and(|span| holding.has_block(span))
        };
        match name {
            Name::Manifest(Layer::Block(level, first)) => has_block(level, first),
            Name::Fronts(first) | Name::Cells(first) => has_block(Level::Small, first),
            // The store may have been founded again.
            Name::Policy(_) => false,
            _ => true,
        }
    }

    /// The backup may be from before the store made that object.
    async fn make_from(&self, holding: &Holding, name: Name) -> Result<(), HistoryError> {
        let Self { store: Kept { store, policy, .. }, owner, .. } = self;
        let backup = &holding.kept;
        let lacking = || HistoryError::Missing(name);
        let run_of = |batch| backup.policy.run_of(batch).filter(|_| batch <= holding.last);
        match name {
            Name::Manifest(Layer::Snapshot(Life::Lasting, batch)) => {
                let run = run_of(batch).ok_or_else(lacking)?;
                let header = owner.header(backup, run, batch).await?;
                store.derive_snapshot_from(&backup.store, run, Life::Lasting, &header).await
            }
            Name::Manifest(Layer::Block(level, first)) => {
                let span = policy.span_of(level, first).ok_or_else(lacking)?;
                let run = run_of(span.last).ok_or_else(lacking)?.with_cut_deltas();
                let last = owner.header(backup, run, span.last).await?;
                store.pack_from(&backup.store, run, span, &last).await
            }
            _ => Err(lacking()),
        }
    }
}
