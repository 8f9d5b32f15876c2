//! An open auditor's totals as each batch is accepted: in its metrics, and in its log of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rootbook_io::{Gauge, Host, Labelled, Lane, Metrics};
use rootbook_protocol::{Asset, BatchNumber, Owed, Total};
use rootbook_replica::BatchTotals;
use tokio::sync::mpsc::Receiver;
use tokio::time::{MissedTickBehavior, interval};

use super::totals_log::TotalsLog;
use crate::recent_totals::Sums;

/// A jump that the next batch undoes must still be there at a scrape. It shows for one or two of these.
const JUMP_MEMORY: Duration = Duration::from_secs(60);

/// Ends when the follower has.
pub async fn keep(host: &Host, accepted: Receiver<BatchTotals>) {
    let mut meters = Meters::new(&host.metrics);
    let mut log = TotalsLog::default();
    let mut batches = Box::pin(stream::unfold(accepted, |mut accepted| async {
        Some((Sums::next(host, &mut accepted).await?, accepted))
    }));
    let mut periods = interval(JUMP_MEMORY);
    periods.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let sums = tokio::select! {
            biased;
            _ = periods.tick() => {
                meters.forget_old_jumps();
                continue;
            }
            sums = batches.next() => sums,
        };
        let Some(sums) = sums else { return };
        // Part of a total would pass for all of it.
        if sums.slices != sums.header.slicing.all() {
            return;
        }
        meters.show(sums.header.batch, &sums.totals);
        let disk = host.disk.clone();
        let add = move || {
            if let Err(error) = log.add(&*disk, Arc::new(sums)) {
                tracing::debug!(%error, "cannot log the totals of a batch");
            }
            log
        };
        log = host.workers.run(Lane::Disk, add).await;
    }
}

struct Meters {
    batch: Gauge,
    owed: Labelled<Gauge>,
    jumps: Labelled<Gauge>,
    shown: Option<BatchNumber>,
    assets: BTreeMap<Asset, AssetMeters>,
}

struct AssetMeters {
    total: Total,
    owed: Gauge,
    jump: Gauge,
    largest_jump_of_period: f64,
}

impl Meters {
    fn new(metrics: &Metrics) -> Self {
        let jumps =
            "The largest share by which one batch of the last minute or two changed the total";
        Self {
            batch: metrics.gauge("totals_batch", "The batch that the assets' totals are of"),
            owed: metrics.gauges("asset_owed", "The sum of all balances in the asset", ["asset"]),
            jumps: metrics.gauges("asset_jump", jumps, ["asset"]),
            shown: None,
            assets: BTreeMap::new(),
        }
    }

    fn show(&mut self, batch: BatchNumber, totals: &[Owed]) {
        // A jump is one batch's, so the first has none, and nor has one after batches that were skipped.
        let follows = self.shown.replace(batch).is_some_and(|before| before + 1 == batch);
        let assets = &mut self.assets;
        let totals = BTreeMap::from_iter(totals.iter().map(|owed| (owed.asset, owed.total)));
        for &asset in totals.keys() {
            assets.entry(asset).or_insert_with(|| AssetMeters {
                total: Total::default(),
                owed: self.owed.of([&asset.to_string()]),
                jump: self.jumps.of([&asset.to_string()]),
                largest_jump_of_period: 0.0,
            });
        }
        for (asset, meters) in assets {
            let total = totals.get(asset).copied().unwrap_or_default();
            let before = std::mem::replace(&mut meters.total, total);
            if total == before {
                continue;
            }
            let jump = if follows { total.jump_from(before) } else { 0.0 };
            meters.largest_jump_of_period = meters.largest_jump_of_period.max(jump);
            meters.jump.set(meters.jump.get().max(jump));
            meters.owed.set(total.rounded());
        }
        self.batch.set(batch.0 as f64);
    }

    fn forget_old_jumps(&mut self) {
        for meters in self.assets.values_mut() {
            meters.jump.set(std::mem::take(&mut meters.largest_jump_of_period));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_that_is_undone_shows_for_a_whole_period_and_an_emptied_asset_shows_zero() {
        let mut meters = Meters::new(&Metrics::default());
        let shown = |meters: &Meters| [&meters.owed, &meters.jumps].map(|it| it.of(["BTC"]).get());
        for (batch, total, jump) in [(1, "1", 0.0), (5, "10", 0.0), (6, "40", 3.0), (7, "10", 3.0)]
        {
            meters.show(
                BatchNumber(batch),
                &[Owed { asset: "BTC".parse().unwrap(), total: total.parse().unwrap() }],
            );
            assert_eq!(shown(&meters), [total.parse().unwrap(), jump]);
        }
        for jump in [3.0, 0.0] {
            meters.forget_old_jumps();
            assert_eq!(shown(&meters), [10.0, jump]);
        }
        meters.show(BatchNumber(8), &[]);
        assert_eq!(shown(&meters), [0.0, 1.0]);
    }
}
