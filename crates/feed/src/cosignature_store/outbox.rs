//! The cosignatures that a feed server has yet to see in the store, and when to have them packed.
//!
//! A group of batches is due once its cosignatures stop coming. So a busy ledger gets one pack for
//! each group, a backlog likewise, and a quiet ledger one for each batch.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rootbook_protocol::{BatchNumber, Cosignature, PublicKey};
use rootbook_store::Name;
use tokio::time::Instant;

use super::window::PER_AUDITOR_AND_BATCH;

/// 10 MB, in one answer.
pub(crate) const MOST_OFFERED: usize = 1 << 16;
const QUIET: Duration = Duration::from_secs(2);
/// A group takes 32 s to fill at two batches a second.
const LONGEST_WAIT: Duration = Duration::from_secs(45);
const OVERDUE: Duration = Duration::from_secs(60);
/// Time to write a pack, and then to see it.
const LOOK_AFTER_OFFER: Duration = Duration::from_secs(1);
const OFFER_AGAIN: Duration = Duration::from_secs(5);
/// Another feed server's copies may have been packed.
const LOOK_AGAIN: Duration = Duration::from_secs(60);

/// Which groups a ledger node asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Due {
    Now,
    /// The node in charge should have packed them already.
    LongAgo,
}

#[derive(Default)]
pub(super) struct Outbox {
    /// By their first batches.
    groups: BTreeMap<BatchNumber, Group>,
    counts: BTreeMap<PublicKey, usize>,
}

struct Group {
    /// Each with its time of arrival.
    waiting: BTreeMap<(BatchNumber, PublicKey), Vec<(Cosignature, Instant)>>,
    first_arrival: Instant,
    last_arrival: Instant,
    offered: Option<Instant>,
    next_look: Instant,
}

impl Group {
    fn up_to(&self, last: BatchNumber) -> impl Iterator<Item = &(Cosignature, Instant)> {
        self.waiting.values().flatten().take_while(move |(one, _)| one.batch <= last)
    }

    fn longest_wait(&self, last: BatchNumber) -> Option<Duration> {
        if self.waiting.last_key_value().is_some_and(|(&(batch, _), _)| batch <= last) {
            return Some(self.first_arrival.elapsed());
        }
        self.up_to(last).map(|(_, arrival)| arrival.elapsed()).max()
    }
}

pub(super) fn group_of(batch: BatchNumber) -> BatchNumber {
    batch.round_down(Name::COSIGNED_BATCHES)
}

impl Outbox {
    pub(super) fn len(&self) -> usize {
        self.counts.values().sum()
    }

    pub(super) fn count_of(&self, auditor: PublicKey) -> usize {
        self.counts.get(&auditor).copied().unwrap_or(0)
    }

    pub(super) fn wants(&self, new: &Cosignature) -> bool {
        let group = self.groups.get(&group_of(new.batch));
        group.and_then(|it| it.waiting.get(&(new.batch, new.auditor))).is_none_or(|kept| {
            kept.len() < PER_AUDITOR_AND_BATCH && kept.iter().all(|(one, _)| one != new)
        })
    }

    /// It must be [wanted](Self::wants).
    pub(super) fn add(&mut self, new: Cosignature) {
        let now = Instant::now();
        let group = self.groups.entry(group_of(new.batch)).or_insert_with(|| Group {
            waiting: BTreeMap::new(),
            first_arrival: now,
            last_arrival: now,
            offered: None,
            next_look: now + LOOK_AGAIN,
        });
        group.last_arrival = now;
        let kept = group.waiting.entry((new.batch, new.auditor)).or_default();
        kept.reserve_exact(1);
        kept.push((new, now));
        *self.counts.entry(new.auditor).or_default() += 1;
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Cosignature> {
        self.groups.values().flat_map(|group| group.up_to(BatchNumber::MAX)).map(|(one, _)| one)
    }

    pub(super) fn of_batch(&self, batch: BatchNumber) -> impl Iterator<Item = &Cosignature> {
        let group = self.groups.get(&group_of(batch)).into_iter();
        let all = group.flat_map(move |group| group.up_to(batch)).map(|(one, _)| one);
        all.filter(move |one| one.batch == batch)
    }

    pub(super) fn of_auditor(&self, auditor: PublicKey) -> impl Iterator<Item = &Cosignature> {
        let kept = self.groups.iter().flat_map(move |(&first, group)| {
            (0..Name::COSIGNED_BATCHES)
                .filter_map(move |it| group.waiting.get(&(first + it, auditor)))
        });
        kept.flatten().map(|(one, _)| one)
    }

    /// Among those of the batches up to `last`.
    pub(super) fn longest_wait(&self, last: BatchNumber) -> Duration {
        let waits = self.groups.range(..=last).filter_map(|(_, group)| group.longest_wait(last));
        waits.max().unwrap_or_default()
    }

    /// Those to pack now, of the batches up to `last`. Groups take turns, newest first.
    pub(super) fn offer(&mut self, last: BatchNumber, due: Due) -> Vec<Cosignature> {
        let is_due = |group: &Group| {
            group.longest_wait(last).is_some_and(|wait| match due {
                Due::LongAgo => wait >= OVERDUE,
                Due::Now => {
                    (wait >= LONGEST_WAIT || group.last_arrival.elapsed() >= QUIET)
                        && group.offered.is_none_or(|at| at.elapsed() >= OFFER_AGAIN)
                }
            })
        };
        let mut groups = Vec::from_iter(self.groups.range_mut(..=last).filter(|it| is_due(it.1)));
        groups.sort_by_key(|(first, group)| (group.offered, Reverse(**first)));
        let mut offered = Vec::new();
        for (_, group) in groups {
            if !offered.is_empty() && offered.len() + group.waiting.len() > MOST_OFFERED {
                break;
            }
            offered.extend(group.up_to(last).map(|(one, _)| *one));
            group.offered = Some(Instant::now());
            group.next_look = group.next_look.min(Instant::now() + LOOK_AFTER_OFFER);
        }
        offered.truncate(MOST_OFFERED);
        offered
    }

    /// The groups that may be in the store by now.
    pub(super) fn to_look_for(&self) -> Vec<BatchNumber> {
        let now = Instant::now();
        self.groups.iter().rev().filter(|(_, it)| it.next_look <= now).map(|it| *it.0).collect()
    }

    /// After a look at the store.
    pub(super) fn release(&mut self, first: BatchNumber, may_go: impl Fn(&Cosignature) -> bool) {
        let Some(group) = self.groups.get_mut(&first) else { return };
        group.waiting.retain(|(_, auditor), kept| {
            let gone = kept.extract_if(.., |(one, _)| may_go(one)).count();
            *self.counts.get_mut(auditor).expect("it was counted") -= gone;
            !kept.is_empty()
        });
        self.counts.retain(|_, count| *count > 0);
        match group.up_to(BatchNumber::MAX).map(|&(_, arrival)| arrival).min() {
            None => _ = self.groups.remove(&first),
            Some(arrival) => {
                group.first_arrival = arrival;
                group.offered = group.offered.filter(|&at| at >= arrival);
                group.next_look = Instant::now() + LOOK_AGAIN;
            }
        }
    }
}
