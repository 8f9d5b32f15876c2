//! How many requests of a proof wait for one another. The clock is paused, so it counts only those.

use std::time::Duration;

use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::Tag;
use tokio::time::Instant;

use crate::ledger::{BOUND, Ledger};

#[tokio::test(start_paused = true)]
async fn a_proof_of_several_entries_takes_four_round_trips_whether_or_not_its_batch_is_packed() {
    // A smaller snapshot would all come with its index.
    let ledger = Ledger::around_the_bound(1, 2, 2500);
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects()).with_parts_of(1 << 20);
    ledger.write_everything(&store).await;
    memory.set_store_faults(Faults { delay: Duration::from_secs(1), ..Faults::default() });
    let tags = Vec::from_iter((0..8).map(|byte| Tag([byte; 32])));
    let mut round_trips = Vec::new();
    for batch in [BOUND - 3, BOUND + 60, BOUND + 70] {
        let start = Instant::now();
        let past = store.past_batch(ledger.run, ledger.header(batch)).await.unwrap();
        past.answer(&tags).await.unwrap();
        round_trips.push(start.elapsed().as_secs());
    }
    assert_eq!(round_trips, [4, 4, 4]);
}
