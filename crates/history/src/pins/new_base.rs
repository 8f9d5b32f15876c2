//! A base for the batches to come, when no pin leads to the newest one: after a restore, the loss of
//! every copy, or a gap in the deltas. Segments move on within minutes, so without it nothing could be
//! rebuilt until the next scheduled pin.
//!
//! A ledger node [orders](Order::for_base) a recent batch pinned, and so every node comes to keep it.
//! It does the same for the exchange's pins that lead there, which serve the batches before that one.

use std::sync::Arc;
use std::time::Duration;

use rootbook_io::reached;
use rootbook_protocol::{BatchNumber, Header, PROVABLE_ROOTS};
use tokio::time::Instant;

use super::settings::pause;
use super::{Keeper, Pin};
use crate::catalog::Catalogs;
use crate::{Archived, Front, Listed, Order};

/// A silent node may have a base, and only be restarting. The wait loses no batch, since the
/// segments are held meanwhile.
const SILENCE: Duration = Duration::from_secs(300);
/// Nodes that choose at about the same time choose the same batch, if it is a multiple of this.
const ROUND_BATCHES: u64 = 20;

/// The batch that will be pinned unless a base turns up. Its segments are held.
pub(super) struct Candidate {
    front: Front,
    since: Instant,
}

enum Outlook {
    /// There is a base, or nothing more to be done about one.
    Settled,
    /// One is about to be tried.
    Pending,
    Lacking {
        /// How long a candidate waits for a base to turn up.
        patience: Duration,
        /// How long a new one should outlive its period.
        keep_ms: u64,
    },
}

impl Keeper {
    /// Call it once a round, with what the last call gave.
    pub(super) async fn require_base(
        &self,
        catalogs: &Catalogs,
        candidate: Option<Candidate>,
    ) -> Option<Candidate> {
        // With either, the settings do not ask that a period's batches can be rebuilt.
        if self.settings.every_ms == 0 || self.base_keep_ms == 0 {
            return None;
        }
        let Some((newest, now_ms)) = self.now().await else { return candidate };
        match (self.outlook(catalogs, &newest, now_ms).await, candidate) {
            (Outlook::Settled, _) => {
                self.pins.0.held.lock().take();
                None
            }
            (_, None) => self.choose_base().await,
            (Outlook::Lacking { patience, keep_ms }, Some(Candidate { front, since }))
                if since.elapsed() >= patience =>
            {
                let earlier = self.exchange_pins_of_use(catalogs, &newest, now_ms).await;
                self.order_base(front, earlier, &newest, keep_ms).await;
                None
            }
            (_, candidate) => candidate,
        }
    }

    async fn outlook(&self, catalogs: &Catalogs, newest: &Header, now_ms: u64) -> Outlook {
        let (own, orders) = (self.pins.catalog(), self.pins.known_orders());
        // One that is kept for the exchange alone may end at any time.
        let lasts = |pin: &&Listed| {
            pin.promised_ms > 0
                || orders.has_base(pin.batch)
                || orders.standing(pin.batch).is_none()
        };
        let all = || catalogs.iter().map(|(_, catalog)| catalog).chain([&own]);
        let newest_copy = |slice| {
            let pinned = all().flat_map(|it| &it.pins).filter(lasts).filter(|pin| pin.holds(slice));
            let genesis = all().any(|it| it.genesis.contains(&slice));
            pinned.map(|pin| pin.batch).max().or(genesis.then_some(BatchNumber::GENESIS))
        };
        let base = self.range.unwrap_or(newest.slicing.all()).slices().map(newest_copy).min();
        let is_served = |archived: &Archived| {
            base.flatten().is_some_and(|base| archived.leads_to(base, newest.batch))
        };
        let here = self.past.archived_here().await;
        let had_from =
            *self.had_deltas_from.get_or_init(|| here.last_run_start().unwrap_or(newest.batch));
        if is_served(&here) {
            return Outlook::Settled;
        }
        let archived = self.past.archived_anywhere().await;
        if is_served(&archived) {
            return Outlook::Settled;
        }
        let Some(keep_ms) = archived.base_keep_ms(self.settings.every_ms, self.base_keep_ms) else {
            return Outlook::Settled;
        };

        let is_of_use = |batch| archived.leads_to(batch, newest.batch);
        let mut is_pending = own.pins.iter().filter(lasts).any(|pin| {
            let is_unwritten = |it: Arc<Pin>| !it.missing(self.range).is_empty();
            pin.trouble.is_none()
                && is_of_use(pin.batch)
                && self.pins.get(pin.batch).is_some_and(is_unwritten)
        });
        let new_until_ms = self.new_base_order(newest.batch, newest, keep_ms).until_ms;
        for &Order { batch, until_ms, .. } in
            orders.all().iter().filter(|it| it.is_for_base() && it.until_ms > now_ms)
        {
            // An archive that drops a base's deltas within its period would drop the next one's too,
            // and the pins would pile up. Deltas that it lacked from the start, as after a restore,
            // say nothing of its size.
            let is_dropped = had_from <= batch + 1 && archived.begins_after(batch + 1);
            // One that ends later is of an earlier period, when the archives were longer.
            if is_dropped && until_ms == new_until_ms {
                return Outlook::Settled;
            } else if is_of_use(batch) && !self.pins.is_lost(batch) {
                match self.pins.troubles().contains_key(&batch) {
                    // Another would wait for room as well, and the alert is raised.
                    true => return Outlook::Settled,
                    false => is_pending = true,
                }
            }
        }
        let is_anyone_silent = archived.is_anyone_silent || !catalogs.silent.is_empty();
        // Catalogs are read one by one, so one round may miss a pin that is changing hands.
        let patience = if is_anyone_silent { SILENCE } else { pause(self.settings.sync_ms) };
        if is_pending { Outlook::Pending } else { Outlook::Lacking { patience, keep_ms } }
    }

    /// Early enough to serve the batches since the loss, and late enough that the other nodes'
    /// segments have not passed it when they hear of the order.
    async fn choose_base(&self) -> Option<Candidate> {
        let (archived, orders) = (self.past.archived_anywhere().await, self.pins.known_orders());
        let (oldest, newest) = self.reader.window()?.into_inner();
        let middle = newest.saturating_sub(PROVABLE_ROOTS / 2).0;
        let first = oldest.max(BatchNumber(middle - middle % ROUND_BATCHES));
        let batch = BatchNumber::each(first..=newest)
            .find(|&batch| !orders.has_base(batch) && archived.leads_to(batch, newest))?;
        let recent = self.reader.pin(batch).ok()?;
        *self.pins.0.held.lock() = Some((batch, self.segments(batch)));
        let (published, assets) = (recent.published().clone(), recent.assets().clone());
        let front = Front { published, assets, cosignatures: Vec::new() };
        Some(Candidate { front, since: Instant::now() })
    }

    /// The ordered pins that are whole and lead to the newest batch, with their headers' times.
    async fn exchange_pins_of_use(
        &self,
        catalogs: &Catalogs,
        newest: &Header,
        now_ms: u64,
    ) -> Vec<(BatchNumber, u64)> {
        let (own, archived) = (self.pins.catalog(), self.past.archived_anywhere().await);
        let all = || catalogs.iter().map(|(_, catalog)| catalog).chain([&own]);
        let if_of_use = |batch| {
            let time_ms = all().find_map(|it| it.pin(batch))?.time_ms;
            let mut slices = self.range.unwrap_or(newest.slicing.all()).slices();
            let is_whole = slices.all(|slice| all().any(|it| it.holds(batch, slice)));
            (is_whole && archived.leads_to(batch, newest.batch)).then_some((batch, time_ms))
        };
        self.pins.known_orders().kept_past(now_ms).into_iter().filter_map(if_of_use).collect()
    }

    /// It lasts as long as the pin that the period of `newest` should have begun with.
    fn new_base_order(&self, batch: BatchNumber, newest: &Header, keep_ms: u64) -> Order {
        let end_ms = self.settings.end_of_period(newest.time_ms);
        Order::for_base(batch, end_ms.saturating_add(keep_ms))
    }

    /// The `earlier` ones end with their deltas.
    async fn order_base(
        &self,
        front: Front,
        earlier: Vec<(BatchNumber, u64)>,
        newest: &Header,
        keep_ms: u64,
    ) {
        let every_ms = self.settings.every_ms;
        let end_ms = self.settings.end_of_period(newest.time_ms);
        let order = self.new_base_order(front.published.batch(), newest, keep_ms);
        let keep = |(batch, time_ms): (BatchNumber, u64)| {
            let end_ms = end_ms.min(time_ms.saturating_add(every_ms));
            Order::for_base(batch, end_ms.saturating_add(keep_ms))
        };
        let orders = earlier.into_iter().map(keep).chain([order]).collect();
        // Or the pin could be ended for want of its order.
        let _no_pin_ends = self.schedule.lock().await;
        self.save(&self.adopt(front).await).await;
        reached!("pins: a new base is ordered");
        tracing::warn!(
            batch = order.batch.0,
            "no pin leads to the newest batch, so this is pinned"
        );
        if let Err(error) = self.pins.take_orders(orders).await {
            tracing::warn!(%error, "cannot save the order for a new base");
        }
    }
}
