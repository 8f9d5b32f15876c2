//! Which submits have a request that this leader is still reading.
//!
//! Socket buffers hide from a client whether its bytes still move, so it asks before it gives up on
//! a request.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rootbook_submit::frames::SubmitName;

#[derive(Default)]
pub struct Reading(Mutex<Vec<Weak<SubmitName>>>);

impl Reading {
    /// Lists `name` for as long as what this gives is kept.
    pub fn enter(&self, name: SubmitName) -> Arc<SubmitName> {
        let (name, mut listed) = (Arc::new(name), self.0.lock());
        listed.retain(|earlier| earlier.strong_count() > 0);
        listed.push(Arc::downgrade(&name));
        name
    }

    pub fn names(&self) -> Vec<SubmitName> {
        self.0.lock().iter().filter_map(|name| Some(*name.upgrade()?)).collect()
    }
}
