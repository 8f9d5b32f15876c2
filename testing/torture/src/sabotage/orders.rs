//! How the torture tells a node to misbehave, and the thread in the node that obeys.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

use super::unsynced::Unsynced;

pub(super) const POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Orders {
    pub disk_is_full: bool,
    /// Each sync takes this much longer, and each write a tenth of it.
    pub sync_delay_ms: u64,
    /// The share of reads, writes and syncs that fail.
    pub failing_percent: u8,
    pub clock_offset_ms: i64,
    /// Leave a list of all that is not synced, and die.
    pub cut_power: bool,
}

/// The two parts of the store, which fail apart.
#[derive(Clone, Copy)]
pub enum Outside {
    History,
    Anchor,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    Refusing,
    /// Calls wait, and go through late.
    Silent,
    Slow {
        ms: u64,
    },
    /// This share of the calls fail, and half of those take effect all the same.
    Flaky {
        percent: u8,
    },
    /// Only writes fail.
    Full,
}

/// The folder, beside a node's `data/`, through which the torture and the node talk.
pub struct Mailbox(PathBuf);

impl Mailbox {
    pub fn of(node: &Path) -> Self {
        Self(node.join("torture"))
    }

    pub(super) fn orders(&self) -> PathBuf {
        self.0.join("orders.json")
    }

    pub(super) fn last_words(&self) -> PathBuf {
        self.0.join("unsynced")
    }

    /// Holds the files whose removal is not yet durable.
    pub(super) fn limbo(&self) -> PathBuf {
        self.0.join("limbo")
    }

    fn trouble_file(&self, part: Outside) -> PathBuf {
        self.0.join(match part {
            Outside::History => "history.json",
            Outside::Anchor => "anchor.json",
        })
    }

    pub fn send_trouble(&self, part: Outside, trouble: Option<Trouble>) -> Result<()> {
        self.replace(&self.trouble_file(part), trouble)
    }

    pub(super) fn trouble(&self, part: Outside) -> Option<Trouble> {
        serde_json::from_slice(&fs::read(self.trouble_file(part)).ok()?).ok()?
    }

    pub fn send(&self, orders: Orders) -> Result<()> {
        self.replace(&self.orders(), orders)
    }

    fn replace(&self, file: &Path, orders: impl Serialize) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        let draft = self.0.join("orders.draft");
        fs::write(&draft, serde_json::to_vec(&orders)?)?;
        Ok(fs::rename(draft, file)?)
    }

    pub(super) fn receive(&self) -> Result<Orders> {
        Ok(serde_json::from_slice(&fs::read(self.orders())?)?)
    }

    /// Once the node has died of a power cut, takes from its disk what it had not synced.
    pub fn lose_unsynced(&self, data: &Path, random: &mut Rng) -> Result<()> {
        // It may have ended for another reason, a moment before.
        let Ok(words) = fs::read(self.last_words()) else { return Ok(()) };
        fs::remove_file(self.last_words())?;
        Ok(postcard::from_bytes::<Unsynced>(&words)?.lose(data, random)?)
    }
}

pub(super) struct Saboteur {
    pub(super) orders: Mutex<Orders>,
    /// Held for the whole of every change to the disk.
    pub(super) unsynced: Mutex<Unsynced>,
    pub(super) mailbox: Mailbox,
}

impl Saboteur {
    pub(super) fn listen(&self) -> Result<()> {
        loop {
            let orders = self.mailbox.receive()?;
            *self.orders.lock() = orders;
            if orders.cut_power {
                // With the lock held, no write or sync can return to its caller any more.
                let unsynced = self.unsynced.lock();
                fs::write(self.mailbox.last_words(), postcard::to_stdvec(&*unsynced)?)?;
                kill_process(getpid(), Signal::KILL)?;
            }
            std::thread::sleep(POLL);
        }
    }

    pub(super) fn orders(&self) -> Orders {
        *self.orders.lock()
    }

    pub(super) fn maybe_fail(&self) -> io::Result<()> {
        if fastrand::u8(..100) < self.orders().failing_percent {
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(())
    }
}
