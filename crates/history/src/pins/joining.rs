//! A new node takes its times from the other nodes, not from the newest header or its own clock.
//! Those jump ahead after a backlog or with every clock, and the others still keep the pins from before the jump.

use std::collections::BTreeSet;

use rootbook_io::reached;

use super::Keeper;
use super::schedule::Schedule;
use crate::catalog::Catalogs;

/// An empty file, made once every other node has given its time.
const JOINED: &str = "pins.joined";

/// The nodes that have given their time. Each counts once: setting the clock starts its period
/// again, so one that was set in every round would never take up a leap.
pub(super) type Joining = BTreeSet<String>;

impl Keeper {
    /// In doubt it listens to the others, which can only keep pins for longer.
    pub(super) async fn joining(&self) -> Option<Joining> {
        let data = self.data.clone();
        let joined = self.pins.in_background(move |_| data.read(JOINED)).await;
        let has_joined =
            matches!((joined, self.schedule_clock.is_new().await), (Ok(Some(_)), Ok(false)));
        (!has_joined).then(Joining::new)
    }

    /// `None` once it has joined for good.
    pub(super) async fn join_schedule(
        &self,
        catalogs: &Catalogs,
        mut heard: Joining,
    ) -> Option<Joining> {
        self.take_time(catalogs, &mut heard).await;
        let is_done = catalogs.silent.is_empty()
            && catalogs.iter().all(|(node, _)| heard.contains(node.name()));
        let data = self.data.clone();
        let has_joined =
            is_done && self.pins.in_background(move |_| data.replace(JOINED, b"")).await.is_ok();
        (!has_joined).then_some(heard)
    }

    async fn take_time(&self, catalogs: &Catalogs, heard: &mut Joining) {
        let theirs = catalogs.iter().filter_map(|(node, catalog)| {
            catalog.schedule.filter(|_| heard.insert(node.name().to_owned()))
        });
        let theirs = Vec::from_iter(theirs);
        if let Some(earliest_ms) = theirs.iter().filter_map(|time| time.orders_ms).min()
            && !self.orders_ms().await.is_ok_and(|own_ms| own_ms <= earliest_ms)
        {
            self.orders_clock.set(earliest_ms).await;
        }
        let earliest_ms = theirs.iter().map(|time| time.for_keeping(self.settings.keep_ms)).min();
        let (Some(earliest_ms), Some((_, reading_ms))) = (earliest_ms, self.now().await) else {
            return;
        };
        let mut schedule = self.schedule.lock().await;
        if self.schedule_clock.now_ms(reading_ms).await.is_ok_and(|own_ms| own_ms <= earliest_ms) {
            return;
        }
        reached!("pins: took the schedule's time from another node");
        self.schedule_clock.set(earliest_ms).await;
        *schedule = Schedule::default();
        // Until it is worked out again, no batch is known to be unpinned.
        self.pins.0.findings.send_modify(|findings| findings.marks = None);
    }
}
