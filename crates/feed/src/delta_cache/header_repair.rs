//! Fetching absent headers from peers or the store, around any that neither has.

use std::collections::BTreeMap;
use std::ops::Range;

use rootbook_io::Lane;
use rootbook_protocol::{BatchNumber, SignedHeader};

use super::header_file::Slot;
use super::repair::{RUN, RepairError};
use super::{DeltaCache, Wanted};
use crate::{FeedClient, FeedError};

type Headers = BTreeMap<BatchNumber, SignedHeader>;
type Outcome = Result<(), RepairError>;

/// About 24 MB. Those that are dropped are fetched again when somebody asks for one.
const MOST_UNREADABLE: usize = 1 << 16;

/// A header that is lost is the least of failures, since asking again is unlikely to mend it.
fn worse(one: Outcome, other: Outcome) -> Outcome {
    match one {
        Ok(()) | Err(RepairError::Lost(_)) => other.and(one),
        failed => failed,
    }
}

impl DeltaCache {
    /// Fetches the headers that are known to be absent, newest first.
    pub(super) async fn repair_absent_headers(&self, peers: &FeedClient) -> Outcome {
        let (mut absent, mut outcome) = (self.0.state.lock().absent_headers.clone(), Ok(()));
        while let Some(&newest) = absent.last() {
            let (reached, repaired) = self.repair_headers(peers, newest).await;
            let mut state = self.0.state.lock();
            for batch in absent.split_off(&reached) {
                if matches!(repaired, Ok(()) | Err(RepairError::Lost(_))) {
                    state.uncopied_headers.remove(&batch);
                }
                if repaired.is_ok() {
                    state.absent_headers.remove(&batch);
                }
            }
            outcome = worse(outcome, repaired);
        }
        outcome
    }

    /// Fills the absent slots around `batch`, and on downwards for as long as there are any. Also
    /// gives the oldest batch that it came to.
    async fn repair_headers(
        &self,
        peers: &FeedClient,
        batch: BatchNumber,
    ) -> (BatchNumber, Outcome) {
        let newest = self.until(|state| state.newest()).await;
        let (mut first, mut outcome) = (batch.round_down(RUN), Ok(()));
        loop {
            let slots = self.slots(Lane::Background, first..(first + RUN).min(newest + 1)).await;
            let mut goes_on = slots.first().is_some_and(|slot| slot.header().is_none());
            let mut start = first;
            for run in slots.chunk_by(|one, next| one.header().is_some() == next.header().is_some())
            {
                let end = start + run.len() as u64;
                if run[0].header().is_none() {
                    let filled = self.fill_headers(peers, start..end).await;
                    if !matches!(filled, Ok(()) | Err(RepairError::Lost(_))) {
                        self.resume_at(end - 1, batch);
                    }
                    match filled {
                        Ok(()) | Err(RepairError::Lost(_) | RepairError::Withheld { .. }) => {}
                        // Every peer may be down, or the only one may have a bad sector just here.
                        Err(RepairError::Fetch(FeedError::Unavailable(_))) => goes_on = false,
                        Err(_) => return (first, filled),
                    }
                    outcome = worse(outcome, filled);
                }
                start = end;
            }
            match first.checked_sub(RUN).filter(|_| goes_on) {
                Some(older) => first = older,
                None => return (first, outcome),
            }
        }
    }

    /// For a copy that began at `origin` and was cut short. The next try would find that filled.
    fn resume_at(&self, batch: BatchNumber, origin: BatchNumber) {
        let mut state = self.0.state.lock();
        state.absent_headers.insert(batch);
        if state.uncopied_headers.contains(&origin) {
            state.uncopied_headers.insert(batch);
        }
    }

    /// Writes all that it has found at once, so that a crash leaves no run half copied.
    async fn fill_headers(&self, peers: &FeedClient, gap: Range<BatchNumber>) -> Outcome {
        let (mut found, mut outcome) = self.find_headers(peers, gap.clone()).await?;
        let before = self.slots(Lane::Background, gap.start.saturating_sub(1)..gap.start).await;
        let after = self.slots(Lane::Background, gap.end..gap.end + 1).await;
        let chain = before.iter().filter_map(Slot::header).chain(found.values());
        let chain = Vec::from_iter(chain.chain(after.iter().filter_map(Slot::header)));
        let is_broken = |pair: &&[&SignedHeader]| {
            let [one, next] = [pair[0].header, pair[1].header];
            one.batch + 1 == next.batch && next.check_follows(&one).is_err()
        };
        if let Some(pair) = chain.windows(2).find(is_broken) {
            return Err(RepairError::Unjoined(pair[1].header.batch));
        }

        // No hash leads down from our head to a header behind a hole, so it rests on its signature.
        let hole = match after[0].header() {
            Some(_) => BatchNumber::each(gap).rfind(|batch| !found.contains_key(batch)),
            None => Some(gap.end),
        };
        if let Some(hole) = hole
            && peers.may_be_a_thiefs(found.range(..hole).map(|(_, signed)| signed))
        {
            (found, outcome) = (found.split_off(&hole), Err(RepairError::Unjoined(hole)));
        }

        if let Some((&first, &last)) = found.keys().next().zip(found.keys().next_back()) {
            self.0.state.lock().note_handovers(found.values());
            self.0.state.lock().unwritten_headers.extend(&found);
            self.0.to_write.notify_one();
            self.until(|state| (!state.unwritten_headers.contains_key(&first)).then_some(())).await;
            tracing::info!(first = first.0, last = last.0, "filled in headers");
            self.hold_unreadable(found, first..last + 1).await;
        }
        outcome
    }

    /// Keeps in memory those of `written` that cannot be read back. Otherwise each call for one would
    /// fail, and have it written again.
    async fn hold_unreadable(&self, mut written: Headers, batches: Range<BatchNumber>) {
        let (first, slots) = (batches.start, self.slots(Lane::Background, batches).await);
        written.retain(|&batch, _| slots[(batch - first) as usize].header().is_none());
        if written.is_empty() {
            return;
        }
        tracing::error!(
            first = first.0,
            "the disk cannot read the headers that it has just written"
        );
        let held = &mut self.0.state.lock().unreadable_headers;
        if held.len() >= MOST_UNREADABLE {
            held.clear();
        }
        held.extend(written);
    }

    /// Those of `gap` that our own deltas, any peer or the store has, and why there are no more.
    async fn find_headers(
        &self,
        peers: &FeedClient,
        gap: Range<BatchNumber>,
    ) -> Result<(Headers, Outcome), FeedError> {
        let (mut found, mut outcome) = (Headers::new(), Ok(()));
        for batch in BatchNumber::each(gap.clone()) {
            if let Ok(own) = self.read_file(Lane::Background, batch, Wanted::Front).await {
                found.insert(batch, own.published.signed);
            }
        }
        let mut next = gap.start;
        while let Some(first) = BatchNumber::each(next..gap.end).find(|it| !found.contains_key(it))
        {
            let end = found.range(first..).next().map_or(gap.end, |(&batch, _)| batch);
            match peers.run_of_headers(first, (end - first) as usize, true).await {
                Ok(run) => found.extend(run.into_iter().map(|it| (it.header.batch, it))),
                Err(error @ FeedError::Contradiction(_)) => return Err(error),
                Err(error) => {
                    let holders = peers.unheard().join(" or ");
                    let why = match error {
                        FeedError::Gone if holders.is_empty() => RepairError::Lost(first),
                        FeedError::Gone => RepairError::Withheld { batch: first, holders },
                        error => error.into(),
                    };
                    outcome = worse(outcome, Err(why));
                    next = end;
                }
            }
        }
        if let Some(store) = self.0.store.as_ref().filter(|_| outcome.is_err()) {
            match store.headers(gap.clone(), peers.keyring()).await {
                Ok(stored) => {
                    for signed in stored {
                        found.entry(signed.header.batch).or_insert(signed);
                    }
                }
                Err(error) if error.is_lack() => {}
                Err(error) => {
                    outcome = worse(outcome, Err(FeedError::Unavailable(error.to_string()).into()));
                }
            }
            if found.len() as u64 == gap.end - gap.start {
                outcome = Ok(());
            }
        }
        Ok((found, outcome))
    }
}
