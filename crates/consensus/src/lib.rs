//! A replicated log that survives old and empty disks.
#![allow(unused_variables)]

mod settings;
mod types;

use std::io;
use std::sync::Arc;

use rootbook_host::{Disk, Host};
use tokio::sync::watch;

pub use settings::Settings;
pub use types::{Checkpoint, Command, Entry, Event, LogId, NoQuorum, Phase, Refused, Status};

/// Writes the log that a new cluster starts from into a node's `data/` folder: a checkpoint at
/// index 0 that holds `state`. Every voter must get the same `voters` and `state`.
pub fn bootstrap(data: &Arc<dyn Disk>, voters: &[String], state: &[u8]) -> io::Result<()> {
    todo!()
}

/// One node's handle on the log. Clones are cheap.
#[derive(Clone)]
pub struct Consensus;

impl Consensus {
    /// Reads the log from disk and returns at once; the roll call goes on in the background.
    /// The next commit adds `transport: &Transport` after `host`.
    pub async fn start(host: &Host, name: &str, settings: Settings) -> io::Result<(Self, Events)> {
        todo!()
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        todo!()
    }

    /// Queues `command` now, behind earlier proposals, to be appended only if this node still
    /// leads `term`. The future, which may be dropped, is ready once the entry is in this node's
    /// log. Whether it is ever committed shows only in [`Events`].
    pub fn propose(
        &self,
        term: u64,
        command: Command,
    ) -> impl Future<Output = Result<LogId, Refused>> + Send + use<> {
        async { todo!() }
    }

    /// An entry at or after everything committed before the call. Works on any voter.
    pub async fn barrier(&self) -> Result<LogId, NoQuorum> {
        todo!()
    }

    /// The head of the newest flagged command in the log, synced or not, and the checkpoint, which
    /// covers any that were purged. `None` until the roll call is over, and while not voting.
    pub fn newest_flagged(&self) -> Option<(Option<bytes::Bytes>, Checkpoint)> {
        todo!()
    }

    /// The other voters' roster names. Empty until the first [`Event::Restore`].
    pub fn peers(&self) -> Vec<String> {
        todo!()
    }

    /// Durably records a checkpoint. One that is older than the current one is ignored.
    pub async fn save_checkpoint(&self, checkpoint: Checkpoint) -> io::Result<()> {
        todo!()
    }

    /// Drops the entries up to `index`, but none after the checkpoint, in the background.
    pub fn purge(&self, index: u64) {}

    /// Lets this node campaign, or stops it and hands over any lead that it has. It is off at
    /// start, and every [`Event::Restore`] turns it off again.
    pub fn set_may_lead(&self, may_lead: bool) {}

    /// Stops voting and replicating until the process is restarted. Roll calls are still answered.
    pub fn halt(&self, reason: &str) {}

    /// Hands over the lead if this node has it, and stops.
    pub async fn shutdown(&self) {}
}

/// Entries are read as they are asked for, so a slow reader holds up nothing and costs no memory.
pub struct Events;

impl Events {
    /// Cancel-safe. `None` once the node has halted or shut down.
    pub async fn next(&mut self) -> Option<Event> {
        todo!()
    }
}
