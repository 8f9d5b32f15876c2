//! Keeps an auditor and its replacement from both counting for one batch.
//!
//! A revoked auditor counts up to its last batch, and a newcomer cosigns whatever history it is
//! shown. Together they could make up a second set of cosigners for a batch, all of them honest.

use std::collections::BTreeSet;

use rootbook_protocol::{Auditor, BatchNumber, PublicKey, Trust};

/// Starts a listed newcomer in the seat that was left last, or else after every revoked auditor. If
/// there is none, but it leaves the present demand no majority, it gets a first batch of 0, which
/// [`make_room`] may raise.
pub(super) fn first_batch_of_newcomer(trust: &Trust, name: &str) -> Option<BatchNumber> {
    let ends = ends(trust);
    let left_seat = ends.iter().rfind(|end| has_no_seat_for(trust, name, **end));
    let takes_extra_seat = trust.demand().is_some_and(|demand| 2 * demand <= serving(trust));
    let after_the_revoked = left_seat.or(ends.last()).map(|end| next(*end));
    after_the_revoked.or(takes_extra_seat.then_some(BatchNumber::GENESIS))
}

/// How early a newcomer that `trust` does not list yet could begin. One that adds a seat may yet
/// take that of a dead auditor, on which earlier revocations have counted.
pub(super) fn earliest_batch_of_newcomer(trust: &Trust, name: &str) -> BatchNumber {
    let is_left_to_the_serving =
        |end| trust.can_be_met_by(|it| it.last_batch.is_none() && it.counts_at(end));
    let is_closed =
        |end: &BatchNumber| has_no_seat_for(trust, name, *end) || !is_left_to_the_serving(*end);
    ends(trust).into_iter().rfind(is_closed).map_or(BatchNumber::GENESIS, next)
}

/// Whether a new key of `name` would give batch `end` more names than serve, or follow one of its own.
fn has_no_seat_for(trust: &Trust, name: &str, end: BatchNumber) -> bool {
    let others =
        |counts: &dyn Fn(&Auditor) -> bool| names(trust, |it| it.name != name && counts(it));
    others(&|it| it.counts_at(end)) > others(&|it| it.last_batch.is_none())
        || trust.auditors.iter().any(|it| it.name == name && it.last_batch == Some(end))
}

/// Starts a listed successor after `end`, where `trust` ends those that it replaces. If they served
/// `before`, it takes their seat, so it need not wait for other revoked auditors to end.
pub(super) fn hand_over(before: &Trust, trust: &mut Trust, successor: PublicKey, end: BatchNumber) {
    let has_ended = |key| trust.auditors.iter().any(|it| it.key == key && it.last_batch.is_some());
    let going = Vec::from_iter(
        before.auditors.iter().filter(|it| it.last_batch.is_none() && has_ended(it.key)),
    );
    let place = trust.auditors.iter().position(|it| it.key == successor).expect("it is listed");
    // Another part of the same auditor would go on filling the seat.
    let keeps_seat = |other: &Auditor| {
        other.name != trust.auditors[place].name
            && going.iter().any(|it| it.name == other.name)
            && other.last_batch.is_none_or(|last| last > end)
    };
    let is_new = before.auditors.iter().all(|it| it.key != successor);
    let takes_seat = is_new && !going.is_empty() && !trust.auditors.iter().any(keeps_seat);
    let seat_begins = going.iter().filter_map(|it| it.first_batch()).max();
    let listed = &mut trust.auditors[place];
    if takes_seat {
        listed.begin_at(listed.first_batch().min(seat_begins).unwrap_or(BatchNumber::GENESIS));
    }
    listed.postpone_to(next(end));
}

/// For a replacement in two steps, whose newcomer came first. Wherever a batch has more names than
/// seats, the newest auditors are postponed past it, if the rest can still meet every requirement.
pub(super) fn make_room(trust: &mut Trust) {
    let newcomers = trust.auditors.iter().rev().filter(|it| it.first_batch().is_some());
    let newcomers = Vec::from_iter(newcomers.map(|it| it.name.clone()));
    for batch in ends(trust).into_iter().rev() {
        for name in &newcomers {
            if !is_crowded(trust, batch) {
                break;
            }
            let mut without = trust.clone();
            let stays = |it: &Auditor| it.last_batch.is_none_or(|last| last > batch);
            for key in without.auditors.iter_mut().filter(|it| it.name == *name && stays(it)) {
                key.postpone_to(next(batch));
            }
            if can_be_met(&without, batch) {
                *trust = without;
            }
        }
    }
}

/// The last batch that two separate sets of auditors could cosign, through some that are revoked.
pub fn last_crowded_batch(trust: &Trust) -> Option<BatchNumber> {
    ends(trust).into_iter().rfind(|batch| is_crowded(trust, *batch))
}

fn is_crowded(trust: &Trust, batch: BatchNumber) -> bool {
    let counted = names(trust, |auditor| auditor.counts_at(batch));
    counted > serving(trust) && trust.demand().is_some_and(|it| it > 0 && 2 * it <= counted)
}

pub(super) fn can_be_met(trust: &Trust, batch: BatchNumber) -> bool {
    trust.can_be_met_by(|it| it.counts_at(batch))
}

/// Receipts may need any serving auditor from `batch` on, alone or together with others.
pub(super) fn need_all_from(trust: &mut Trust, batch: BatchNumber) {
    for auditor in &mut trust.auditors {
        if auditor.last_batch.is_none() && auditor.needed_from() > Some(batch) {
            auditor.need_from(batch);
        }
    }
}

pub(super) fn serving(trust: &Trust) -> usize {
    names(trust, |auditor| auditor.last_batch.is_none())
}

pub(super) fn next(batch: BatchNumber) -> BatchNumber {
    BatchNumber(batch.0.saturating_add(1))
}

fn names(trust: &Trust, counts: impl Fn(&Auditor) -> bool) -> usize {
    BTreeSet::from_iter(trust.auditors.iter().filter(|it| counts(it)).map(|it| &it.name)).len()
}

/// The number of names falls only after one of these.
pub(super) fn ends(trust: &Trust) -> BTreeSet<BatchNumber> {
    trust.auditors.iter().filter_map(|auditor| auditor.last_batch).collect()
}
