//! Which submits have a request that this leader is still reading.
//!
//! Socket buffers hide from a client whether its bytes still move, so it asks before it gives up on
//! a request.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_submit::frames::SubmitName;
use tokio::time::Instant;

/// Two of a submitter's keep-alives. A request that is silent for longer is still read, but its
/// connection may be gone without a word, so its submitter is left to try another.
const LISTED_SILENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Reading(Mutex<Vec<Weak<Listed>>>);

pub struct Listed {
    name: SubmitName,
    /// `None` while the leader is busy with what has come.
    awaited_since: Mutex<Option<Instant>>,
}

impl Reading {
    /// Lists `name` for as long as what this gives is kept.
    pub fn enter(&self, name: SubmitName) -> Arc<Listed> {
        let entry = Arc::new(Listed { name, awaited_since: Mutex::default() });
        let mut listed = self.0.lock();
        listed.retain(|earlier| earlier.strong_count() > 0);
        listed.push(Arc::downgrade(&entry));
        entry
    }

    pub fn names(&self) -> Vec<SubmitName> {
        let listed = self.0.lock();
        let heard = listed.iter().filter_map(Weak::upgrade).filter(|entry| !entry.is_silent());
        heard.map(|entry| entry.name).collect()
    }
}

impl Listed {
    pub fn await_bytes(&self) {
        *self.awaited_since.lock() = Some(Instant::now());
    }

    pub fn hear_bytes(&self) {
        *self.awaited_since.lock() = None;
    }

    fn is_silent(&self) -> bool {
        self.awaited_since.lock().is_some_and(|since| since.elapsed() > LISTED_SILENCE)
    }
}
