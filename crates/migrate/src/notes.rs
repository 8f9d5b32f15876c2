//! What machines tell each other through the store, while it is filled.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use rootbook_objects::Objects;
use rootbook_protocol::{BatchNumber, Digest, Encoded, Published, Slicing};
use serde::{Deserialize, Serialize};

use crate::losses::Loss;
use crate::old_pins::Order;

pub const NOTES: &str = "upgrade/notes/";

/// All that disks know beside the objects that they have sent.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Notes {
    /// The nodes that had sent all that they had, and were still stopped, when the ledger was at `newest`.
    pub stopped: BTreeSet<String>,
    pub slicing: Option<Slicing>,
    pub newest: BatchNumber,
    pub keep_ms: u64,
    pub orders: BTreeSet<Order>,
    /// The ledger nodes' own copies of the pins and the retention.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub promised: BTreeSet<String>,
    /// The batches of which a disk that will be cleared has some pinned slice.
    pub pinned: BTreeSet<BatchNumber>,
    /// Headers with their tables, in hex.
    pub fronts: BTreeMap<BatchNumber, String>,
    pub losses: BTreeSet<Loss>,
}

impl Notes {
    pub fn add_front(&mut self, published: &Published) {
        self.fronts.insert(published.batch(), hex::encode(published.encode()));
    }

    pub fn front(&self, batch: BatchNumber) -> Option<Published> {
        Published::decode(&hex::decode(self.fronts.get(&batch)?).ok()?).ok()
    }

    /// Those of every machine together. A node that was stopped before the newest batch may have run
    /// again since, as after an upgrade that was given up.
    pub async fn gather(objects: &dyn Objects) -> Result<Self> {
        let mut all = Self::default();
        for name in objects.list(NOTES, None, usize::MAX).await? {
            let Some(bytes) = objects.read(&name).await? else { continue };
            let damaged = || format!("`{name}` in the store is damaged. Remove it, and send again");
            ensure!(name == format!("{NOTES}{}", Digest::of(&bytes)), damaged());
            let one: Self = serde_json::from_slice(&bytes).with_context(damaged)?;
            match one.newest.cmp(&all.newest) {
                Ordering::Greater => all.stopped = one.stopped,
                Ordering::Equal => all.stopped.extend(one.stopped),
                Ordering::Less => {}
            }
            all.slicing = all.slicing.or(one.slicing);
            all.newest = all.newest.max(one.newest);
            all.keep_ms = all.keep_ms.max(one.keep_ms);
            all.orders.extend(one.orders);
            all.promised.extend(one.promised);
            all.pinned.extend(one.pinned);
            all.fronts.extend(one.fronts);
            all.losses.extend(one.losses);
        }
        Ok(all)
    }

    /// Gives the name.
    pub async fn leave_in(&self, objects: &dyn Objects) -> Result<String> {
        let bytes = serde_json::to_vec(self)?;
        let name = format!("{NOTES}{}", Digest::of(&bytes));
        let _taken_by_a_repeat = objects.create(&name, bytes.into()).await?;
        Ok(name)
    }
}
