//! Keeps two writers of one id from fencing each other for ever.
//!
//! A `PUT` is called fenced only behind a new fence, which voids the ticket that the other writer was
//! just given. So once a writer has lost a ticket, the next one that it gets is left alone for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_protocol::BatchId;
use tokio::time::Instant;

/// Less than the 31 s for which `curl --retry 5` keeps trying.
const LASTS: Duration = Duration::from_secs(30);

/// For each id, the ticket that its writer lost, and when.
#[derive(Default)]
pub struct RightOfWay(Mutex<BTreeMap<BatchId, (u64, Instant)>>);

impl RightOfWay {
    /// Whether a call that a fence has stopped may raise another. If it had a ticket, its writer
    /// then has the right of way, and may send the same call again if the answer is lost.
    pub fn lets_fence(&self, id: BatchId, ticket: Option<u64>) -> bool {
        let mut given = self.0.lock();
        given.retain(|_, (_, since)| since.elapsed() < LASTS);
        let may = given.get(&id).is_none_or(|(lost, _)| Some(*lost) == ticket);
        if may && let Some(ticket) = ticket {
            given.insert(id, (ticket, Instant::now()));
        }
        may
    }
}
