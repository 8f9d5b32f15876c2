//! Noticing a voter that is put back to a snapshot with its memory.
//!
//! It does not start, so it does no recovery, and would vote as if it had acknowledged nothing since.
//! But if it had started again meanwhile, its peers have seen a later boot. Nobody campaigns without
//! pings, so those carry the boots, and a process that turns out to be from the past stops.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use rootbook_rpc::{Refusal, Request, query};

const BOOTS_KEPT: usize = 64;

/// The boots in which each voter has called, newest first.
#[derive(Default)]
pub struct Lives(Mutex<BTreeMap<String, VecDeque<u64>>>);

impl Lives {
    /// The query of a ping to `name`: this node's boot, and those of `name` that are over.
    pub fn query_for(&self, name: &str, own_boot: u64) -> String {
        let lives = self.0.lock();
        let over = lives.get(name).into_iter().flatten().skip(1).map(u64::to_string);
        format!("?boot={own_boot}&over={}", Vec::from_iter(over).join(","))
    }

    /// Refuses a ping with 410 if its caller is from the past.
    pub fn admit(&self, caller: &str, ping: &Request) -> Result<(), Refusal> {
        let Some(boot) = query(ping.uri(), "boot")? else { return Ok(()) };
        let mut lives = self.0.lock();
        let boots = lives.entry(caller.to_owned()).or_default();
        match boots.iter().position(|known| *known == boot) {
            Some(0) => {}
            Some(_) => return Err(Refusal::gone("the caller has started again since")),
            None => {
                boots.push_front(boot);
                boots.truncate(BOOTS_KEPT);
            }
        }
        Ok(())
    }
}

/// Whether `ping` says that this node has started again since `own_boot`.
pub fn says_over(ping: &Request, own_boot: u64) -> Result<bool, Refusal> {
    let over: Option<String> = query(ping.uri(), "over")?;
    Ok(over.is_some_and(|over| over.split(',').any(|boot| boot.parse() == Ok(own_boot))))
}
