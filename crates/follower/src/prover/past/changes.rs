//! The changes of some entries in a period, read from the store a round at a time.

use std::sync::Arc;

use futures::TryStreamExt;
use rootbook_protocol::{Amount, BatchNumber, Change, Period, Tag};
use rootbook_rpc::{Refusal, StatusCode};
use rootbook_store::{Level, Lines};
use tokio::time::timeout;

use super::{Past, late, run_of};

/// About 5 MB of JSON. A usual account has 20,000 in a quarter.
const MOST_CHANGES: usize = 50_000;
/// Each tag takes a read of each large block. This is two years of eight assets, at full load.
const MOST_BLOCK_READS: u64 = 8_192;

pub struct Listed {
    /// For each tag.
    pub opening: Vec<Amount>,
    pub changes: Vec<Change>,
}

fn too_large(what: String) -> Refusal {
    let message = format!("{what}: ask for a shorter period, or about fewer tags");
    Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, message)
}

impl Past {
    pub async fn last_stored(self: &Arc<Self>) -> Result<BatchNumber, Refusal> {
        self.in_turn(|past| async move {
            past.kept().await?.last_batch().await.map_err(|error| past.unreadable(error))
        })
        .await
    }

    /// The tags are distinct, and this server has accepted both ends of `period`.
    pub async fn changes(
        self: &Arc<Self>,
        period: Period,
        tags: &[Tag],
    ) -> Result<Listed, Refusal> {
        let first = period.opening.batch;
        let blocks = (period.closing.batch - first).div_ceil(Level::Large.batches());
        if tags.len() > self.settings.cells_per_request.get()
            || blocks * tags.len() as u64 > MOST_BLOCK_READS
        {
            return Err(too_large("this would read too much of the history".into()));
        }
        let tags = tags.to_vec();
        let begun = self.in_list_turn(move |past| async move {
            let kept = past.kept().await?;
            let run = run_of(&kept, first)?;
            if !run.contains(period.closing.batch) {
                return Err(Refusal::gone("the history has a gap in that period"));
            }
            // Ends among the latest roots came from memory, and say nothing of the store.
            if past.header_in(&kept, period.closing.batch).await?.header != period.closing {
                return Err(past.unreadable("the store holds another history"));
            }
            let keyring = past.feed.keyring();
            let rounds = kept.listed_changes_by(MOST_CHANGES / 2, run, &period, &tags, &keyring);
            match kept.store.claimed_balances(run, first, &tags).await {
                Ok(opening) => Ok((opening, rounds)),
                Err(error) => Err(past.explain(first, error).await),
            }
        });
        let (opening, mut rounds) = begun.await?;
        let mut changes = Vec::new();
        loop {
            let round = self.in_list_turn(move |past| async move {
                match rounds.try_next().await {
                    Ok(lines) => Ok((lines, rounds)),
                    Err(error) => Err(past.explain(first, error).await),
                }
            });
            let lines: Option<Lines>;
            (lines, rounds) = round.await?;
            let Some(lines) = lines else { return Ok(Listed { opening, changes }) };
            changes.extend(lines.into_iter().map(|(_, change)| change));
            if changes.len() > MOST_CHANGES {
                return Err(too_large(format!("there are over {MOST_CHANGES} changes")));
            }
        }
    }

    /// A round may take seconds, so lists get only a few of the turns.
    async fn in_list_turn<T, F>(
        self: &Arc<Self>,
        step: impl FnOnce(Arc<Self>) -> F,
    ) -> Result<T, Refusal>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Refusal>> + Send + 'static,
    {
        let share = timeout(self.patience(), self.list_turns.clone().acquire_owned());
        let share = share.await.map_err(|_| late())?;
        self.in_turn(|past| {
            let step = step(past);
            async move {
                let _share = share;
                step.await
            }
        })
        .await
    }
}
