//! Which batches are pinned without an order. It follows from the headers' times alone, so servers
//! agree without asking each other, and one that was down works it out afterwards.

use std::collections::BTreeMap;

use rootbook_protocol::{BatchNumber, Header};

use super::PinSettings;
use crate::{Past, PastError};

#[derive(Default)]
pub struct Schedule {
    /// Each batch to pin, and the time until which to keep it.
    pub marks: BTreeMap<BatchNumber, u64>,
    place: Place,
}

#[derive(Clone, Copy, Default)]
enum Place {
    #[default]
    Unknown,
    /// This batch is pinned, and the next has not been looked at.
    Pinned(BatchNumber),
    /// The newest period seen so far.
    Period { first_batch: BatchNumber, end_ms: u64 },
}

impl Schedule {
    /// Goes on as far as `newest`. After an error it resumes where it stopped.
    pub async fn advance(
        &mut self,
        past: &Past,
        newest: Header,
        now_ms: u64,
        settings @ PinSettings { every_ms, keep_ms, .. }: PinSettings,
    ) -> Result<(), PastError> {
        if every_ms == 0 {
            return Ok(());
        }
        let start_of_period = |time_ms: u64| time_ms - time_ms % every_ms;
        let end_of_period = |time_ms| settings.end_of_period(time_ms);
        let last_before = async |first, time_ms| {
            let found = past.last_where(first, newest, |header| header.time_ms < time_ms).await;
            found.map(|header| {
                Place::Pinned(header.map_or(BatchNumber::GENESIS, |header| header.batch))
            })
        };
        self.marks.retain(|_, until_ms| *until_ms > now_ms);
        loop {
            self.place = match self.place {
                Place::Unknown => {
                    last_before(
                        BatchNumber::GENESIS,
                        start_of_period(now_ms.saturating_sub(keep_ms)),
                    )
                    .await?
                }
                Place::Pinned(batch) if batch >= newest.batch => {
                    self.marks.insert(batch, end_of_period(newest.time_ms).saturating_add(keep_ms));
                    return Ok(());
                }
                Place::Pinned(batch) => {
                    let end_ms = end_of_period(past.header(batch + 1).await?.header.time_ms);
                    self.marks.insert(batch, end_ms.saturating_add(keep_ms));
                    Place::Period { first_batch: batch + 1, end_ms }
                }
                Place::Period { end_ms, .. } if newest.time_ms < end_ms => return Ok(()),
                Place::Period { first_batch, end_ms } => last_before(first_batch, end_ms).await?,
            };
        }
    }
}
