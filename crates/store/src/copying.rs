//! Bringing a second store level with a history: for a backup, a restore or a move.
//!
//! Each object is written after those that it relies on, and so is the policy. Only then is
//! a backup swept. So a pass that fails or is killed leaves all that the copy had, and the copy's own
//! policy says where the next one starts.
//!
//! Damage in the source that no other object makes up for fails a backup only after it has the rest.
//! A store takes that damage along: it is no worse off than before, and must not stay down for it.

mod checking;
mod choosing;
mod holdings;
mod mending;
mod notes;
mod regaining;
mod sparing;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Published};

pub use self::holdings::BackupFaults;
pub use self::mending::Unmended;
use self::notes::{Note, Notes};
pub use self::regaining::BackupEditions;
use crate::error::{HistoryError, is_sound};
use crate::history::{History, Kept};
use crate::names::{Layer, Life, Name};
use crate::reach::UPLOADS_AT_ONCE;
use crate::spacing::Spacing;
use crate::spans::{Level, Run};
use crate::store::HistoryStore;

const OBJECTS_AT_ONCE: usize = 16;
/// How far back a first pass looks for late cosignatures: 48 days at two batches a second.
const LATE_BATCHES: u64 = 64 * Spacing::USUAL.large;

/// The first pass compares all since the copy's last large block. Later ones look only at the newest
/// batches, so [look back](Self::look_back) every hour or so.
pub struct Copier {
    from: History,
    to: History,
    /// How far blocks reached at the last pass.
    packed: Option<BatchNumber>,
    /// `None` unless the copy is a backup. A store is swept by its own keepers alone.
    retention: Option<CopyRetention>,
}

/// What a backup goes by, once its source has a shorter retention or has unpinned a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyRetention {
    /// It is the operator's word, for what the source had let go when the pass began.
    Sources,
    /// It removes nothing more, so that [`Copier::regain`] can undo a mistake.
    Own,
}

pub struct Copied {
    /// The copy has every kept batch up to this one. Its signature is not checked.
    pub newest: Published,
    pub objects: u64,
    /// Damage in the source. For a backup, no batch's entries or changes depend on it.
    pub passed_over: Vec<HistoryError>,
    /// The copy removes nothing, since the source has let batches go early, or was about to.
    pub is_spared: bool,
    /// The copy holds these, though the source has ended or shortened their holds.
    pub unpinned: BTreeSet<BatchNumber>,
}

impl Copier {
    pub fn new(from: History, to: History) -> Self {
        Self { from, to, packed: None, retention: None }
    }

    /// Makes the copy a backup.
    pub fn keep_by(&mut self, retention: CopyRetention) {
        self.retention = Some(retention);
    }

    /// Has the next pass find what was made late, such as snapshots and cosignatures.
    pub fn look_back(&mut self) {
        self.packed = None;
    }

    /// Copies what the source keeps and the copy lacks, founding the copy if need be. It writes
    /// nothing if the source lacks the copy's newest header or edition.
    pub async fn pass(&mut self) -> Result<Copied, HistoryError> {
        let overruled = match self.retention {
            Some(CopyRetention::Sources) => Some(Notes::of(&self.to).await?.doubts()),
            _ => None,
        };
        loop {
            // First, so that another run cannot take it past the source's edition.
            let copy = match self.to.current().await {
                Err(HistoryError::Unfounded) => None,
                found => Some(found?),
            };
            let source = self.from.current().await?;
            match self.pass_under(&source, copy.as_ref(), overruled.as_deref()).await {
                // It may have been swept meanwhile.
                Err(failure)
                    if let Some(name) = failure.missing()
                        && source.policy.keeps(name)
                        && !self.from.current().await?.policy.keeps(name) => {}
                answer => return answer,
            }
        }
    }

    /// Copies one object again, with its whole layer, for a copy that has lost or damaged it.
    pub async fn mend(&self, name: Name) -> Result<(), HistoryError> {
        let source = self.from.current().await?;
        self.begin(&source).copy(name).await
    }

    fn begin<'a>(&'a self, source: &'a Kept) -> Pass<'a> {
        let to = Arc::new(self.to.unfounded(source.store.slicing));
        let is_backup = self.retention.is_some();
        Pass { history: &self.from, source, to, is_backup, progress: Mutex::default() }
    }

    async fn pass_under(
        &mut self,
        source: &Kept,
        copy: Option<&Kept>,
        overruled: Option<&[Note]>,
    ) -> Result<Copied, HistoryError> {
        let mut notes = Notes::of(&self.to).await?;
        let pass = self.begin(source);
        let first_new = copy.map_or(0, |copy| copy.edition + 1);
        let mut reached = BatchNumber::GENESIS;
        let mut awaited_pins = Vec::new();
        if let Some(copy) = copy {
            reached = copy.last_copied().await?;
            pass.require_continues(copy, reached).await?;
            pass.editions(pass.start_of_gap_before(copy.edition).await?..copy.edition).await?;
            if self.retention.is_some() && source.edition >= first_new && overruled.is_none() {
                awaited_pins = pass.spare(copy, &mut notes).await?;
            }
        }
        let merged = copy.map_or(BatchNumber::GENESIS, |copy| copy.policy.merged());
        let (since, late) = match self.packed {
            Some(packed) if copy.is_some() && merged == source.policy.merged() => {
                (packed, Level::Medium.batches())
            }
            _ => (merged, LATE_BATCHES),
        };

        let packed = source.last_packed().await?;
        let last = source.last_listed().await?;
        if self.packed.is_none() {
            pass.owed(notes.owed()).await?;
            pass.bare_deltas().await?;
        }
        pass.bases().await?;
        let mut first_lacking = first_new;
        if let Some(copy) = copy {
            let Run { base, origin, .. } = source.policy.newest_run();
            let footing = source.policy.footing();
            if let Some(failure) = pass.base(footing).await?.filter(|_| base == footing) {
                // What rests on a lost base would hide the newest batch that the backup can rebuild.
                if !pass.derive_base(base, copy, reached).await? && pass.is_backup {
                    return Err(failure);
                }
            }
            // So would what lies past a gap or a block of which the copy's policy knows nothing.
            if base > reached || (footing > reached && origin != copy.policy.newest_run().origin) {
                pass.packed(since, merged, footing).await?;
                pass.listed(since.saturating_sub(late)).await?;
                pass.policy(first_new, &mut notes).await?;
                first_lacking = source.edition + 1;
            }
        }
        pass.packed(since, merged, packed).await?;
        let newest = pass.unpacked(packed, last).await?;
        for batch in awaited_pins.into_iter().filter(|&batch| batch <= newest) {
            notes.add(Note::Unpinned(batch)).await?;
        }
        pass.listed(since.saturating_sub(late)).await?;
        pass.policy(first_lacking, &mut notes).await?;

        let Progress { objects, lost, passed_over, .. } = pass.progress.into_inner();
        // Another run may have brought a later edition, which this one has not judged.
        let judged = Kept { store: pass.to, ..source.clone() };
        if self.retention.is_some() && (self.packed.is_none() || source.edition >= first_new) {
            notes.sweep(&judged, packed, overruled).await?;
        }
        if let Some(first) = lost.first() {
            let first = Box::new(first.failure.clone());
            return Err(HistoryError::CopiedAllBut { count: lost.len(), first });
        }
        if self.retention.is_some() && self.packed.is_none() && last - newest > UPLOADS_AT_ONCE {
            return Err(HistoryError::Missing(Name::Batch(newest + 1)));
        }
        self.packed = Some(packed);
        let mut unpinned = notes.unpinned();
        unpinned.retain(|&batch| !judged.policy.is_held(batch));
        unpinned.extend(notes.shortened_in(&judged.policy).into_iter().map(|(batch, _)| batch));
        Ok(Copied {
            newest: judged.claimed_published(newest).await?,
            objects,
            passed_over: passed_over.into_iter().map(|lost| lost.failure).collect(),
            is_spared: notes.is_spared(),
            unpinned,
        })
    }
}

impl Pass<'_> {
    /// Makes a snapshot that the source has lost from the copy's earlier batches, if it can.
    async fn derive_base(
        &self,
        batch: BatchNumber,
        copy: &Kept,
        reached: BatchNumber,
    ) -> Result<bool, HistoryError> {
        let Some(run) = copy.policy.run_of(batch).filter(|_| batch <= reached) else {
            return Ok(false);
        };
        let derive = async {
            let front = self.to.claimed_front(run, batch).await?;
            self.to.derive_snapshot(run, Life::Lasting, front.header()).await
        };
        let is_made = is_sound(derive.await)?;
        let name = Name::Manifest(Layer::Snapshot(Life::Lasting, batch));
        self.progress.lock().lost.retain(|lost| !is_made || lost.name != name);
        Ok(is_made)
    }

    /// Notes what is owed, and then copies the editions from `first` on.
    async fn policy(&self, first: u64, notes: &mut Notes<'_>) -> Result<(), HistoryError> {
        let lost = self.progress.lock().lost.clone();
        for Lost { name, failure } in lost {
            // It was swept meanwhile, and the next pass goes by the edition that let it go.
            if failure.missing().is_some() && !self.history.current().await?.policy.keeps(name) {
                return Err(failure);
            }
            notes.add(Note::Owed(name)).await?;
        }
        // The newest goes first, since those before it may rely on what the source has swept.
        let newest = self.source.edition;
        self.editions(newest.max(first)..newest + 1).await?;
        self.editions(first..newest).await
    }
}

impl Kept {
    /// The header and table of a kept batch. The caller must decide whether to trust them.
    pub async fn claimed_published(&self, batch: BatchNumber) -> Result<Published, HistoryError> {
        let missing = || HistoryError::Missing(Name::Batch(batch));
        let run = self.policy.run_of(batch).ok_or_else(missing)?;
        let front = match run.span_of(Level::Small, batch) {
            Some(span) => self.store.claimed_fronts(span, batch, batch).await?.remove(0),
            None => {
                let manifest = self.store.manifest(Layer::Snapshot(Life::Lasting, batch)).await?;
                manifest.top.ok_or_else(missing)?.front
            }
        };
        Ok(front.published)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    Required,
    /// Nothing else has its history, but what comes after it is of use without it.
    Lasting,
    /// It may not be made yet, and other objects have the same history.
    Optional,
}

#[derive(Clone)]
struct Lost {
    name: Name,
    failure: HistoryError,
}

#[derive(Default)]
struct Progress {
    objects: u64,
    lost: Vec<Lost>,
    passed_over: Vec<Lost>,
    /// The lengths of the asset lists that the copy is known to have.
    asset_lists: HashSet<u32>,
}

impl Progress {
    fn failure_of(&self, name: Name) -> Option<HistoryError> {
        let mut all = self.lost.iter().chain(&self.passed_over);
        Some(all.find(|lost| lost.name == name)?.failure.clone())
    }
}

struct Pass<'a> {
    history: &'a History,
    source: &'a Kept,
    to: Arc<HistoryStore>,
    is_backup: bool,
    progress: Mutex<Progress>,
}
