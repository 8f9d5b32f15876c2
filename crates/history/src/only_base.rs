//! Once a scheduled pin is lost, one of the exchange's may be all that later batches can be rebuilt
//! from. `unpin` makes such a pin a [base](Order::for_base) before it withdraws the order.

use rootbook_io::Knowledge;
use rootbook_protocol::BatchNumber;

use crate::{Order, Orders, Past, PastError, PinSettings, ScheduleTime};

impl Past {
    /// The order that must come before a withdrawal for `batch`, unless a pin that stays is seen to
    /// serve the batches after it. What a silent node may have is never counted on.
    pub async fn base_before_unpin(&self, batch: BatchNumber) -> Result<Option<Order>, PastError> {
        let catalogs = self.catalogs().await;
        let all = || catalogs.iter().map(|(_, catalog)| catalog);
        let orders = Orders::from_iter(all().flat_map(|it| it.orders.iter().copied()));
        let schedules = catalogs.of_ledgers().filter_map(|catalog| catalog.schedule);
        let Some((every_ms, most_ms)) = retention(schedules) else {
            return Ok(None);
        };
        let archived = self.archived_anywhere().await;
        let Some(keep_ms) = archived.base_keep_ms(every_ms, most_ms) else {
            return Ok(None);
        };
        let newest = self.furthest_held().await?;
        let slices = || newest.slicing.all().slices();
        let may_be_whole = !catalogs.silent.is_empty()
            || slices().all(|slice| {
                all().filter_map(|it| it.pin(batch)).any(|pin| pin.may_hold().any(|it| it == slice))
            });
        if !may_be_whole {
            return Ok(None);
        }
        // The feed calls a delta gone on the word of some servers, but a silent one may have it.
        if !archived.is_anyone_silent
            && !self.replays_from(batch).await?
            && self.feed.unheard().is_empty()
        {
            return Ok(None);
        }

        let next_ms = self.header(newest.batch.min(batch + 1)).await?.header.time_ms;
        let needed_ms = next_ms.saturating_add(keep_ms);
        let ordered_ms = |base| {
            let stays = |order: &&Order| base != batch || order.is_for_base();
            orders.of(base).iter().filter(stays).map(|order| order.until_ms).max().unwrap_or(0)
        };
        let mut lasting = Vec::from_iter(
            all()
                .flat_map(|it| &it.pins)
                .filter(|pin| pin.promised_ms.max(ordered_ms(pin.batch)) >= needed_ms)
                .map(|pin| pin.batch),
        );
        lasting.retain(|&base| base <= batch);
        lasting.retain(|&base| slices().all(|slice| all().any(|it| it.holds(base, slice))));
        if let Some(&base) = lasting.iter().max()
            && archived.replays(base, batch + 1).await == Knowledge::Has(())
        {
            return Ok(None);
        }
        // It ends with its deltas, as the other bases do.
        Ok(Some(Order::for_base(batch, needed_ms.saturating_add(every_ms))))
    }
}

/// The ledger nodes' period, and the most by which a base outlives it. `None` if their settings ask
/// for no bases, and the defaults if none of them says.
fn retention(schedules: impl Iterator<Item = ScheduleTime>) -> Option<(u64, u64)> {
    let mut stated = Vec::from_iter(schedules.filter_map(|it| it.every_ms.zip(it.base_keep_ms)));
    if stated.is_empty() {
        let PinSettings { every_ms, keep_ms, .. } = PinSettings::default();
        stated.push((every_ms, keep_ms));
    }
    stated.into_iter().filter(|&(every_ms, keep_ms)| every_ms > 0 && keep_ms > 0).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ledger_node_that_states_no_period_is_not_one_that_has_none() {
        let of = |more: &str| {
            let json = format!(r#"{{"now_ms": 1, "keep_ms": 2, "orders_ms": 1{more}}}"#);
            retention([serde_json::from_str(&json).unwrap()].into_iter())
        };
        let PinSettings { every_ms, keep_ms, .. } = PinSettings::default();
        assert_eq!(of(""), Some((every_ms, keep_ms)));
        assert_eq!(of(r#", "every_ms": 0, "base_keep_ms": 7"#), None);
        assert_eq!(of(r#", "every_ms": 5, "base_keep_ms": 7"#), Some((5, 7)));
    }
}
