//! A new node takes the schedule's time from the others. The newest header's may have leapt, as it
//! does after a backlog, and they still keep the pins from before.

use std::collections::BTreeSet;

use rootbook_host::reached;

use super::Keeper;
use super::schedule::Schedule;
use crate::catalog::Catalogs;

impl Keeper {
    /// Each node counts once, which `heard` remembers. Setting the clock starts its period again, so
    /// one that was set in every round would never take up a leap.
    pub(super) async fn join_schedule(&self, catalogs: &Catalogs, heard: &mut BTreeSet<String>) {
        let theirs = catalogs.iter().filter_map(|(node, catalog)| {
            catalog.schedule.filter(|_| heard.insert(node.name().to_owned()))
        });
        let earliest_ms = theirs.map(|time| time.for_keeping(self.settings.keep_ms)).min();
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
        self.pins.0.outlook.send_modify(|outlook| outlook.marks = None);
    }
}
