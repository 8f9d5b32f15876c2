//! The motions in this node's log that have not taken effect yet.
//!
//! A seal decides its motion and a new term's first entry voids every unsealed one, but either
//! may still be truncated away. So both are only marks until they are committed.

use std::collections::VecDeque;

use rootbook_consensus::LogId;
use tokio::time::Instant;

use crate::record::{Motion, Record, Seal};
use crate::verdict::Verdict;

#[derive(Default)]
pub struct Docket {
    /// In log order.
    open: VecDeque<Open>,
    committed_index: u64,
}

struct Open {
    position: LogId,
    motion: Motion,
    logged: Instant,
    end: Option<End>,
}

struct End {
    /// The entry that ended the motion.
    index: u64,
    /// `None` if the motion is void.
    sealed: Option<Verdict>,
}

impl Open {
    fn is_void(&self) -> bool {
        matches!(self.end, Some(End { sealed: None, .. }))
    }
}

impl Docket {
    pub fn append(&mut self, id: LogId, record: Record) {
        let mut unsealed = self.open.iter_mut().filter(|open| open.end.is_none());
        match record {
            Record::Motion(motion) => self.open.push_back(Open {
                position: id,
                motion,
                logged: Instant::now(),
                end: None,
            }),
            Record::NewTerm => {
                unsealed.for_each(|open| open.end = Some(End { index: id.index, sealed: None }));
            }
            // Leaders seal in order. A seal that matches nothing is for a motion in the checkpoint.
            Record::Seal(Seal { position, verdict, .. }) => {
                if let Some(open) = unsealed.next().filter(|open| open.position == position) {
                    open.end = Some(End { index: id.index, sealed: Some(verdict) });
                }
            }
        }
    }

    pub fn truncate(&mut self, from: u64) {
        self.open.retain(|open| open.position.index < from);
        for open in &mut self.open {
            open.end.take_if(|end| end.index >= from);
        }
    }

    pub fn commit(&mut self, index: u64) {
        self.committed_index = index;
        self.open.retain(|open| {
            !(open.is_void() && open.end.as_ref().is_some_and(|end| end.index <= index))
        });
    }

    /// The motions that stand if the log stays as it is, oldest first.
    pub fn live(&self) -> impl Iterator<Item = (LogId, &Motion)> {
        self.open.iter().filter(|open| !open.is_void()).map(|open| (open.position, &open.motion))
    }

    /// The oldest motion's verdict, if its seal is committed.
    pub fn decided(&self) -> Option<(LogId, Verdict)> {
        let open = self.open.front()?;
        let end = open.end.as_ref().filter(|end| end.index <= self.committed_index)?;
        Some((open.position, end.sealed?))
    }

    /// Forgets the motion that [`Self::decided`] gave, and says when this node read it.
    pub fn close_decided(&mut self) -> Instant {
        self.open.pop_front().expect("a motion is decided").logged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn at(term: u64, index: u64) -> LogId {
        LogId { term, index }
    }

    fn seal(position: LogId) -> Record {
        Record::Seal(Seal { position, verdict: Verdict::Void })
    }

    fn with_two_motions() -> Docket {
        let mut docket = Docket::default();
        docket.append(at(1, 1), Record::Motion(Motion::Fence { id: 1 }));
        docket.append(at(1, 2), Record::Motion(Motion::Fence { id: 2 }));
        docket
    }

    fn live(docket: &Docket) -> Vec<u64> {
        docket.live().map(|(position, _)| position.index).collect()
    }

    #[test]
    fn a_seal_decides_nothing_until_it_is_committed() {
        let mut docket = with_two_motions();
        docket.append(at(1, 3), seal(at(1, 1)));
        docket.commit(2);
        assert_eq!(docket.decided(), None);
        docket.commit(3);
        assert_eq!(docket.decided(), Some((at(1, 1), Verdict::Void)));
    }

    #[test]
    fn a_new_term_voids_the_unsealed_and_keeps_the_sealed() {
        let mut docket = with_two_motions();
        docket.append(at(1, 3), seal(at(1, 1)));
        docket.append(at(2, 4), Record::NewTerm);
        docket.append(at(2, 5), seal(at(1, 2)));
        docket.commit(5);
        assert_eq!(live(&docket), [1]);
        docket.close_decided();
        assert_eq!(docket.decided(), None);
    }

    #[test]
    fn a_motion_comes_back_when_the_term_that_voided_it_is_truncated() {
        let mut docket = with_two_motions();
        docket.append(at(2, 3), Record::NewTerm);
        docket.commit(2);
        assert_eq!(live(&docket), [0; 0]);
        docket.truncate(3);
        docket.append(at(1, 3), seal(at(1, 1)));
        docket.append(at(3, 4), Record::NewTerm);
        docket.commit(4);
        assert_eq!(live(&docket), [1]);
        assert!(docket.decided().is_some());
    }

    #[test]
    fn a_truncated_seal_is_forgotten() {
        let mut docket = with_two_motions();
        docket.append(at(1, 3), seal(at(1, 1)));
        docket.truncate(3);
        docket.append(at(2, 3), Record::NewTerm);
        docket.commit(3);
        assert_eq!((docket.decided(), live(&docket)), (None, vec![]));
    }
}
