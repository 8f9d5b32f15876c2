//! Ties each submit to the one before it, so that it is saved only behind those very rows.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rootbook_protocol::BatchId;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::Outcome;

#[derive(Default)]
pub(super) struct Pipeline {
    /// The last submit that was closed, and those that were opened since.
    newest: Mutex<Vec<Running>>,
}

/// While this lives, the next submit is tied to this one. That goes by the caller, and not by
/// whether an answer has come: a rejection that nobody has looked at must pass on too.
pub(super) struct Untaken {
    _alive: Arc<()>,
}

/// A submit's place in the pipeline. Dropping it tells the next that it has ended.
pub(super) struct Place {
    pub progress: watch::Sender<Progress>,
    before: Option<Running>,
}

/// A submit, as the one behind it sees it.
#[derive(Clone)]
struct Running {
    id: BatchId,
    closed: CancellationToken,
    progress: watch::Receiver<Progress>,
    untaken: Weak<()>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub ticket: Option<u64>,
    /// Of its chunks, from when its close is first sent.
    pub digest: Option<[u8; 32]>,
    /// The newest term whose leader has its close in the log.
    pub logged_in: Option<u64>,
    ending: Ending,
}

/// The outcome of the first submit of a pipeline, up to this one, that was not saved.
#[derive(Clone, Copy, Default)]
enum Ending {
    AllSaved,
    Rejected,
    #[default]
    Unknown,
}

pub(super) enum Turn {
    Now,
    WithLaterLeader,
    BehindRejected { id: BatchId },
    BehindUnknown,
}

impl Pipeline {
    pub fn join(
        &self,
        id: BatchId,
        after: Option<BatchId>,
        closed: CancellationToken,
    ) -> (Place, Untaken) {
        let mut newest = self.newest.lock();
        // A batch that was given up unclosed must not hide the one before it.
        newest
            .retain(|running| running.untaken.strong_count() > 0 || running.closed.is_cancelled());
        let last_closed = newest.iter().rposition(|running| running.closed.is_cancelled());
        newest.drain(..last_closed.unwrap_or(0));
        // Nor must one that this is about to replace.
        let precedes = |it: &&Running| after.map_or(it.id < id, |after| after == it.id);
        let before =
            newest.iter().rfind(precedes).filter(|it| it.untaken.strong_count() > 0).cloned();
        let ((progress, watched), alive) = (watch::channel(Progress::default()), Arc::new(()));
        newest.push(Running { id, closed, progress: watched, untaken: Arc::downgrade(&alive) });
        (Place { progress, before }, Untaken { _alive: alive })
    }
}

impl Progress {
    /// What the next submit must find saved, unless that is known. The ledger may not have the digest
    /// of a repeat that it has called saved, since a full leader answers without logging it.
    pub fn rows_to_follow(&self) -> Option<[u8; 32]> {
        self.digest.filter(|_| !matches!(self.ending, Ending::AllSaved))
    }
}

impl Place {
    /// Waits until this submit has its ticket.
    pub async fn ticket(&self) -> u64 {
        let mut progress = self.progress.subscribe();
        let taken = progress.wait_for(|progress| progress.ticket.is_some()).await;
        taken.ok().and_then(|progress| progress.ticket).expect("we hold the sender")
    }

    /// The id of the submit before this one, and how far that has got.
    pub fn before(&self) -> Option<(BatchId, Progress)> {
        self.before.as_ref().map(|before| (before.id, *before.progress.borrow()))
    }

    /// Waits until the submit before is in the log of this term's leader, or has ended. The ledger
    /// passes on only the rejections that are in its log, so any other is passed on here.
    pub async fn wait_for_turn(&mut self, term: u64) -> Turn {
        let Some(Running { id, progress, .. }) = &mut self.before else { return Turn::Now };
        let has_ended = progress.wait_for(|seen| seen.logged_in >= Some(term)).await.is_err();
        let Progress { logged_in, ending, .. } = *progress.borrow();
        match ending {
            _ if logged_in > Some(term) && !has_ended => Turn::WithLaterLeader,
            _ if logged_in >= Some(term) => Turn::Now,
            Ending::AllSaved => Turn::Now,
            Ending::Rejected => Turn::BehindRejected { id: *id },
            Ending::Unknown => Turn::BehindUnknown,
        }
    }

    pub async fn pass_on(&mut self, outcome: &Outcome) {
        let ending = match (outcome, &mut self.before) {
            (Outcome::Rejected(_), _) => Ending::Rejected,
            (Outcome::Unknown { .. }, _) => Ending::Unknown,
            (Outcome::Saved { .. }, None) => Ending::AllSaved,
            // A repeat of a saved batch says "saved" whatever became of the one before.
            (Outcome::Saved { .. }, Some(Running { progress, .. })) => {
                while progress.changed().await.is_ok() {}
                progress.borrow().ending
            }
        };
        self.progress.send_modify(|progress| progress.ending = ending);
    }
}
