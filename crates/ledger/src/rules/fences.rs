//! What makes "rejected" final.
//!
//! Every rejection leaves a fence on its id, at its index in the log. A submit takes its ticket
//! once, from the index of the newest applied command, and no attempt passes a fence newer than its
//! ticket. So delayed copies and retries stop at the fence, and a submit begun after it does not.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rootbook_protocol::{BatchId, Digest, sha256};
use rootbook_submit::Reason;
use serde::{Deserialize, Serialize};

use crate::rules::command::{Close, Submit, Ticket};

/// Past this many, the oldest fence is widened to cover every id, which is safe and takes no room.
pub const MAX_FENCES: usize = 1024;
/// Each pipeline needs only its newest.
const MAX_BROKEN_LINKS: usize = 64;
/// Only a mistyped id leaves a wide one.
const MAX_GAPS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    by_id: BTreeMap<BatchId, Fence>,
    /// The fence that stands on every id.
    floor: u64,
    /// The highest id whose own fence `floor` replaced. A checkpoint that does not say means any.
    #[serde(default = "any_id")]
    floor_id: BatchId,
    /// The widest runs of ids below `floor_id` of which none has had its fence replaced.
    #[serde(default)]
    gaps: Vec<Range<u64>>,
    /// The newest submits that were rejected, or that repeated a saved batch behind such a one.
    /// An id below the last saved one has no fence, so only these pass its rejection on.
    #[serde(default)]
    broken: VecDeque<Link>,
    /// The fence that the last saved id had when it was saved, or 0. Any newer one is for a resend
    /// with other rows. No result depends on this, and a checkpoint may not say.
    #[serde(default)]
    before_save: Option<u64>,
    /// Where the log began, if a restore began it. Lower tickets are of a lost log, which may have had
    /// a fence on any id. No result depends on this.
    #[serde(default)]
    restored_at: u64,
}

/// A submit, as the one behind it in a pipeline names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Link {
    id: BatchId,
    ticket: Ticket,
    rows: Digest,
}

fn any_id() -> BatchId {
    BatchId::MAX
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fence {
    index: u64,
    rejection: Option<Rejection>,
    /// Only rejections have raised it: `outcome` was never asked about the id.
    #[serde(default)]
    is_unasked: bool,
    /// Where `outcome` last raised it, if a rejection has raised it since.
    #[serde(default)]
    asked_at: Option<u64>,
    /// A batch has been saved since its rejection. Only the status depends on this.
    #[serde(default)]
    is_passed: bool,
}

impl Fence {
    fn asked(&self) -> Option<u64> {
        (!self.is_unasked).then_some(self.asked_at.unwrap_or(self.index))
    }
}

/// Kept so that a retry whose first answer was lost, and `outcome`, can still give the reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    pub reason: Reason,
    ticket: Ticket,
    /// Enough of a digest of what was asked to tell two submits apart. It only picks the message.
    asked: u32,
    #[serde(default, skip_serializing_if = "Remark::is_none")]
    pub remark: Remark,
}

/// A better reason than the one that is agreed. All remarks are equal, since old logs and nodes of
/// earlier releases have none, and a result that differed from theirs would halt a node.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Remark(pub Option<Reason>);

impl Remark {
    fn is_none(&self) -> bool {
        self.0.is_none()
    }
}

impl PartialEq for Remark {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Rejection {
    pub fn of(Submit { close, .. }: &Submit, reason: Reason) -> Self {
        let after = close.after.map_or(Vec::new(), |after| after.id.to_be_bytes().into());
        let [a, b, c, d, ..] =
            sha256(&[&close.digest.0, &after, close.flows.to_string().as_bytes()]);
        let asked = u32::from_be_bytes([a, b, c, d]);
        Self { reason, ticket: close.ticket, asked, remark: Remark(None) }
    }

    /// What the exchange is told.
    pub fn told(&self) -> Reason {
        self.remark.0.unwrap_or(self.reason)
    }
}

impl Fences {
    /// Whether a submit of `id` with this ticket has been ended.
    pub fn stops(&self, id: BatchId, ticket: Ticket) -> bool {
        ticket.0 < self.floor || self.by_id.get(&id).is_some_and(|fence| ticket.0 < fence.index)
    }

    /// Whether the ticket is stopped only by what stands for the fences of other ids.
    pub fn stops_by_mistake(&self, id: BatchId, ticket: Ticket) -> bool {
        self.stops(id, ticket) && !self.may_cover(id) && ticket.0 >= self.restored_at
    }

    /// The index of the newest fence, or 0.
    pub fn newest(&self) -> u64 {
        self.by_id.values().map(|fence| fence.index).fold(self.floor, u64::max)
    }

    pub fn are_some_lost(&self) -> bool {
        self.restored_at > 0
    }

    /// Whether the last saved id was certainly not rejected between this ticket and its save.
    pub fn was_saved_unfenced_since(&self, ticket: Ticket) -> bool {
        self.before_save.is_some_and(|index| index <= ticket.0)
    }

    /// What to tell a submit that a fence has stopped.
    pub fn reason_for(&self, submit: &Submit) -> Reason {
        self.rejection(submit.open.id)
            .filter(|earlier| *earlier == Rejection::of(submit, earlier.reason))
            .map_or(Reason::Fenced, |earlier| earlier.reason)
    }

    /// Whether `id` may ever have been called rejected, if it can still be saved and no fence is lost.
    pub fn may_cover(&self, id: BatchId) -> bool {
        self.by_id.contains_key(&id) || self.may_be_crowded_out(id)
    }

    fn may_be_crowded_out(&self, id: BatchId) -> bool {
        let has_crowded_out = self.floor > 0 && self.floor_id > BatchId(0);
        has_crowded_out && id <= self.floor_id && !self.gaps.iter().any(|gap| gap.contains(&id.0))
    }

    pub fn rejection(&self, id: BatchId) -> Option<Rejection> {
        self.by_id.get(&id)?.rejection
    }

    /// The lowest id above `saved_id` that was rejected since the last save, which is the one that
    /// stopped a pipeline. An id that was too high is left out, since no batch was waiting on it.
    pub fn first_rejected_after(&self, saved_id: BatchId) -> Option<(BatchId, Reason)> {
        let later = self.by_id.iter().filter(|(id, fence)| **id > saved_id && !fence.is_passed);
        let mut rejected = later.filter_map(|(id, fence)| Some((*id, fence.rejection?.told())));
        rejected.find(|(_, reason)| !matches!(reason, Reason::IdTooHigh { .. }))
    }

    /// The index of a fence that is no older than any that `outcome` has raised on `id`.
    pub fn asked_by(&self, id: BatchId) -> Option<u64> {
        let own = self.by_id.get(&id).and_then(Fence::asked);
        own.or(self.may_be_crowded_out(id).then_some(self.floor))
    }

    /// Whether the fence at `index` stands for those that were crowded out, which may be any older.
    pub fn is_floor(&self, index: u64) -> bool {
        index == self.floor
    }

    /// `rejection` is `None` for `outcome`, which keeps the id's last one.
    pub fn raise(&mut self, id: BatchId, index: u64, rejection: Option<Rejection>) {
        let asked_at = rejection.and(self.by_id.get(&id)).and_then(Fence::asked);
        let is_unasked = rejection.is_some() && asked_at.is_none();
        let is_passed = rejection.is_none() && self.by_id.get(&id).is_some_and(|it| it.is_passed);
        let rejection = rejection.or(self.rejection(id));
        self.by_id.insert(id, Fence { index, rejection, is_unasked, asked_at, is_passed });
        if self.by_id.len() > MAX_FENCES
            && let Some((&oldest, fence)) = self.by_id.iter().min_by_key(|(_, fence)| fence.index)
        {
            self.crowd_out(oldest, fence.index);
        }
    }

    fn crowd_out(&mut self, id: BatchId, index: u64) {
        if self.floor == 0 || id > self.floor_id {
            self.gaps.push(if self.floor == 0 { 0 } else { self.floor_id.0 + 1 }..id.0);
            self.floor_id = id;
        } else if let Some(gap) = self.gaps.iter_mut().find(|gap| gap.contains(&id.0)) {
            let above = id.0 + 1..std::mem::replace(&mut gap.end, id.0);
            self.gaps.push(above);
        }
        self.gaps.retain(|gap| !gap.is_empty());
        self.gaps.sort_by_key(|gap| gap.end - gap.start);
        self.gaps.drain(..self.gaps.len().saturating_sub(MAX_GAPS));
        self.floor = index;
        self.by_id.remove(&id);
    }

    /// For a log that a restore begins at `index`. They stop every ticket of earlier logs.
    ///
    /// The floor stands for a fence on any id, and the gap takes that back. A release that knows
    /// neither `gaps` nor `restored_at` drops both from its checkpoints, and so stops more, not less.
    pub fn restored(index: u64) -> Self {
        let gaps = Vec::from([Range { start: 0, end: BatchId::MAX.0 }]);
        Self { floor: index, floor_id: any_id(), gaps, restored_at: index, ..Self::default() }
    }

    /// Lets nothing be saved that is pipelined behind this submit.
    pub fn break_link(&mut self, Submit { open, close }: &Submit) {
        self.broken.push_front(Link { id: open.id, ticket: close.ticket, rows: close.digest });
        self.broken.truncate(MAX_BROKEN_LINKS);
    }

    /// Whether no link that was broken after `then` can have been forgotten by `now`. Each takes an
    /// entry of the log.
    pub fn has_every_link_since(&self, then: Ticket, now: Ticket) -> bool {
        self.broken.len() < MAX_BROKEN_LINKS
            || now.0.saturating_sub(then.0) <= MAX_BROKEN_LINKS as u64
    }

    pub fn follows_broken_link(&self, close: &Close) -> bool {
        close.after.zip(close.after_rows).is_some_and(|(after, rows)| {
            self.broken.contains(&Link { id: after.id, ticket: Ticket(after.ticket), rows })
        })
    }

    /// No id below a saved one can be saved or followed, so its fence has nothing left to stop.
    pub fn drop_below(&mut self, saved_id: BatchId) {
        let crowded_out = if self.may_be_crowded_out(saved_id) { self.floor } else { 0 };
        self.before_save = Some(self.by_id.get(&saved_id).map_or(crowded_out, |it| it.index));
        self.by_id = self.by_id.split_off(&saved_id);
        self.by_id.values_mut().for_each(|fence| fence.is_passed = true);
        self.gaps.retain(|gap| gap.end > saved_id.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rejected(reason: Reason) -> Rejection {
        Rejection { reason, ticket: Ticket(0), asked: 0, remark: Remark(None) }
    }

    #[test]
    fn a_remark_does_not_make_a_rejection_differ_from_the_one_in_an_old_log() {
        let old = r#"{"reason":{"code":"too_many_assets","row":0,"limit":2},"ticket":0,"asked":0}"#;
        let (full, fault) =
            (Reason::TooManyAssets { row: 0, limit: 2 }, Reason::Overdraft { row: 0 });
        let new = Rejection { remark: Remark(Some(fault)), ..rejected(full) };
        assert_eq!(serde_json::from_str::<Rejection>(old).unwrap(), new);
        assert_eq!(serde_json::to_string(&rejected(full)).unwrap(), old);
        assert_eq!((new.told(), rejected(full).told()), (fault, full));
    }

    #[test]
    fn a_fence_stops_older_tickets_of_its_own_id_only() {
        let mut fences = Fences::default();
        fences.raise(BatchId(7), 10, None);
        assert!(fences.stops(BatchId(7), Ticket(9)));
        assert!(!fences.stops(BatchId(7), Ticket(10)));
        assert!(!fences.stops(BatchId(8), Ticket(9)));
    }

    #[test]
    fn a_fence_that_is_crowded_out_still_stops_its_tickets() {
        let mut fences = Fences::default();
        for id in 1..=2 * MAX_FENCES as u64 {
            fences.raise(BatchId(id), 10 * id, None);
        }
        assert_eq!(fences.by_id.len(), MAX_FENCES);
        assert!(
            (1..=2 * MAX_FENCES as u64).all(|id| fences.stops(BatchId(id), Ticket(10 * id - 1)))
        );
        assert!(
            (1..=2 * MAX_FENCES as u64).all(|id| fences.asked_by(BatchId(id)) >= Some(10 * id))
        );
        assert_eq!(fences.asked_by(BatchId(2 * MAX_FENCES as u64 + 1)), None);
    }

    #[test]
    fn a_high_id_that_is_crowded_out_does_not_cover_the_ids_below_it() {
        for high in [u64::MAX, 1_000_000] {
            let (mut fences, ids) = (Fences::default(), (1..=2 * MAX_FENCES as u64).map(|n| 3 * n));
            let mut raised = [high].into_iter().chain(ids).map(BatchId);
            raised.clone().zip(1..).for_each(|(id, index)| fences.raise(id, index, None));
            assert!(raised.all(|id| fences.may_cover(id) && fences.asked_by(id).is_some()));
            fences.drop_below(BatchId(10_000));
            let fresh = BatchId(10_001);
            assert!(!fences.may_cover(fresh) && fences.asked_by(fresh).is_none());
            assert!(fences.may_cover(BatchId(high)));
        }
    }

    #[test]
    fn a_rejection_is_shown_only_until_a_batch_is_saved_even_with_a_lower_id() {
        let (mut fences, mistyped, reason) = (Fences::default(), BatchId(1132), Reason::Fenced);
        let rejection = Some(rejected(reason));
        fences.raise(mistyped, 1, rejection);
        assert_eq!(fences.first_rejected_after(BatchId(132)), Some((mistyped, reason)));
        fences.drop_below(BatchId(133));
        fences.raise(mistyped, 3, None);
        assert_eq!(fences.first_rejected_after(BatchId(133)), None);
        assert_eq!(fences.rejection(mistyped), rejection);
        fences.raise(mistyped, 4, rejection);
        assert_eq!(fences.first_rejected_after(BatchId(133)), Some((mistyped, reason)));
    }

    #[test]
    fn a_restore_stops_old_tickets_and_spares_its_own_through_any_number_of_fences() {
        let (id, mut fences) = (BatchId(5000), Fences::restored(5));
        assert!(fences.stops(id, Ticket(4)) && !fences.stops(id, Ticket(5)));
        assert_eq!((fences.asked_by(id), fences.asked_by(BatchId(0))), (None, None));
        (6..6 + 2 * MAX_FENCES as u64).for_each(|n| fences.raise(BatchId(2 * n), n, None));
        assert!(fences.stops_by_mistake(id, Ticket(5)) && !fences.stops_by_mistake(id, Ticket(4)));
        assert!(fences.may_cover(BatchId(12)) && fences.are_some_lost());
    }

    #[test]
    fn a_restores_stop_outlasts_a_checkpoint_of_an_earlier_release() {
        let mut kept = serde_json::to_value(Fences::restored(5)).unwrap();
        let known = ["by_id", "floor", "floor_id", "broken"];
        kept.as_object_mut().unwrap().retain(|name, _| known.contains(&&**name));
        let (fences, id) = (serde_json::from_value::<Fences>(kept).unwrap(), BatchId(9));
        assert!(fences.may_cover(id));
        assert!(fences.stops(id, Ticket(4)) && !fences.stops_by_mistake(id, Ticket(4)));
        assert!(!fences.stops(id, Ticket(5)));
    }

    #[test]
    fn a_rejection_is_no_question_and_hides_none() {
        let rejection = Some(rejected(Reason::Unreadable));
        let mut fences = Fences::default();
        fences.raise(BatchId(7), 10, rejection);
        assert_eq!(fences.asked_by(BatchId(7)), None);
        fences.raise(BatchId(7), 20, None);
        assert_eq!(
            (fences.asked_by(BatchId(7)), fences.rejection(BatchId(7))),
            (Some(20), rejection)
        );
        fences.raise(BatchId(7), 30, rejection);
        fences.raise(BatchId(7), 40, rejection);
        assert_eq!(fences.asked_by(BatchId(7)), Some(20));
        assert!(fences.stops(BatchId(7), Ticket(39)));
        fences.raise(BatchId(7), 50, None);
        assert_eq!(fences.asked_by(BatchId(7)), Some(50));
    }

    #[test]
    fn a_checkpoint_that_does_not_say_what_was_asked_means_everything() {
        let released = r#"{"by_id":{"7":{"index":10,"rejection":null}},"floor":4}"#;
        let fences: Fences = serde_json::from_str(released).unwrap();
        assert_eq!(
            (fences.asked_by(BatchId(7)), fences.asked_by(BatchId(900))),
            (Some(10), Some(4))
        );
    }
}
