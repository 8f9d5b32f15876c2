//! Dealing a job's paths out to keeper nodes.
//!
//! A share is some whole parts and slices of a layer, and its objects are the same whoever makes them.
//! So a share may be given out twice, and whatever goes wrong, the dealer does the job itself. Only the
//! dealer writes the manifest.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rootbook_protocol::{BatchNumber, Encoded, Hash, Header, Subtree};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::names::{COPIES, Life};
use crate::part::Shape;
use crate::prefix::Prefix;
use crate::spans::{Run, Span};

/// So that a quick node can take more of them than a slow one.
const SHARES_FOR_EACH: usize = 2;
pub(crate) const DEEPEST_SHARE: usize = 6;
/// An idle node repeats a share that has been out for this long, and for this many times the longest
/// that any has taken.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE_TIMES: u32 = 2;
const LOOK: Duration = Duration::from_millis(250);

/// What a keeper node is asked to do. It is not stored, so a later release may change it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub(crate) work: Work,
    /// Of the layer's last batch, encoded.
    pub(crate) header: Vec<u8>,
    /// Its prefix.
    pub(crate) depth: usize,
    pub(crate) number: u64,
    pub(crate) haste: Haste,
    /// A store that lacks this batch is not the dealer's.
    pub(crate) stored: BatchNumber,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Work {
    Pack(Span, Shape),
    Snapshot(Run, Life),
    CheckBlock(Span),
    CheckSnapshot(Life),
    CheckBatch,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Haste {
    Scrubbing,
    InTime,
    Behind,
}

/// Of all the parts under some prefix, in order.
#[derive(Default, Serialize, Deserialize)]
pub struct Made {
    pub(crate) copies: Vec<u8>,
    #[serde(with = "subtrees")]
    pub(crate) cells: Vec<Subtree>,
}

/// A job's way to the keeper nodes.
#[async_trait]
pub(crate) trait Way: Send + Sync {
    /// Those that it may ask, and the newest batch in its store.
    fn nodes(&self) -> Option<(Vec<String>, BatchNumber)>;
    fn haste(&self) -> Haste;
    async fn ask(&self, node: &str, share: &Share) -> Result<Made, String>;
}

pub(crate) struct Dealer {
    pub way: Box<dyn Way>,
    /// Jobs of one share go to each node in turn.
    pub dealt: Arc<AtomicUsize>,
}

enum State {
    Waiting,
    /// Since it was last given out.
    Out(Instant),
    Done(Made),
}

struct Deal {
    shares: Vec<State>,
    longest: Duration,
}

mod subtrees {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(all: &[Subtree], out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(all.iter().map(|it| (it.hash, it.count)))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Subtree>, D::Error> {
        let pairs = Vec::<(Hash, u32)>::deserialize(from)?;
        Ok(pairs.into_iter().map(|(hash, count)| Subtree { hash, count: count.into() }).collect())
    }
}

impl Made {
    pub(crate) fn has_parts_of(&self, shape: Shape) -> bool {
        self.copies.len() == 1 << shape.part_depth && self.copies.iter().all(|&copy| copy < COPIES)
    }
}

impl Deal {
    fn is_done(&self) -> bool {
        self.shares.iter().all(|state| matches!(state, State::Done(_)))
    }

    fn take(&mut self) -> Option<usize> {
        let patience = LEAST_PATIENCE.max(PATIENCE_TIMES * self.longest);
        let is_late = |state: &State| matches!(state, State::Out(since) if !self.longest.is_zero() && since.elapsed() > patience);
        let waiting = self.shares.iter().position(|state| matches!(state, State::Waiting));
        let number = waiting.or_else(|| self.shares.iter().position(is_late))?;
        self.shares[number] = State::Out(Instant::now());
        Some(number)
    }
}

impl Dealer {
    /// Gives `node` one share after another, until all are done or it fails.
    async fn deal_to(&self, node: String, share: &Share, deal: &Mutex<Deal>) {
        while !deal.lock().is_done() {
            let Some(number) = deal.lock().take() else {
                sleep(LOOK).await;
                continue;
            };
            let share = Share { number: number as u64, haste: self.way.haste(), ..share.clone() };
            let began = Instant::now();
            let answer = self.way.ask(&node, &share).await;
            let deal = &mut *deal.lock();
            match answer {
                Ok(made) => {
                    deal.longest = deal.longest.max(began.elapsed() + Duration::from_nanos(1));
                    deal.shares[number] = State::Done(made);
                }
                Err(failure) => {
                    tracing::warn!("{node} has not done its share in the store: {failure}");
                    if !matches!(deal.shares[number], State::Done(_)) {
                        deal.shares[number] = State::Waiting;
                    }
                    return;
                }
            }
        }
    }

    /// In shares of at most `deepest` bits. `None` if there are no keeper nodes, or they could not.
    pub async fn deal(&self, work: Work, header: &Header, deepest: usize) -> Option<Made> {
        let (mut nodes, stored) = self.way.nodes()?;
        let haste = self.way.haste();
        let first = self.dealt.fetch_add(1, Relaxed).checked_rem(nodes.len())?;
        nodes.rotate_left(first);
        let wanted = if nodes.len() == 1 { 1 } else { SHARES_FOR_EACH * nodes.len() };
        let depth = DEEPEST_SHARE.min(deepest).min(wanted.next_power_of_two().ilog2() as usize);
        let share = Share { work, header: header.encode(), depth, number: 0, haste, stored };
        let shares = Prefix::ROOT.at(depth).map(|_| State::Waiting).collect();
        let deal = Mutex::new(Deal { shares, longest: Duration::ZERO });

        let dealings = nodes.into_iter().map(|node| self.deal_to(node, &share, &deal));
        let mut dealings = FuturesUnordered::from_iter(dealings);
        while dealings.next().await.is_some() && !deal.lock().is_done() {}
        drop(dealings);

        let mut all = Made::default();
        for state in deal.into_inner().shares {
            let State::Done(made) = state else { return None };
            all.copies.extend(made.copies);
            all.cells.extend(made.cells);
        }
        Some(all)
    }
}
