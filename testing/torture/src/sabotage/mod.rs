//! The part of the torture that runs inside a node: a disk and a clock that misbehave to order.
//!
//! Only the hidden `tortured-node` command leads here, and only in a folder that has orders. No
//! setting or environment variable of an ordinary node does.

mod disk;
mod unsynced;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use parking_lot::Mutex;
use rootbook_admin::{Platform, RealPlatform};
use rootbook_io::{Clock, Host};
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

use disk::FaultyDisk;
use unsynced::Unsynced;

const POLL: Duration = Duration::from_millis(5);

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

/// The folder, beside a node's `data/`, through which the torture and the node talk.
pub struct Mailbox(PathBuf);

impl Mailbox {
    pub fn of(node: &Path) -> Self {
        Self(node.join("torture"))
    }

    fn orders(&self) -> PathBuf {
        self.0.join("orders.json")
    }

    fn last_words(&self) -> PathBuf {
        self.0.join("unsynced")
    }

    /// Holds the files whose removal is not yet durable.
    fn limbo(&self) -> PathBuf {
        self.0.join("limbo")
    }

    pub fn send(&self, orders: Orders) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        let draft = self.0.join("orders.draft");
        fs::write(&draft, serde_json::to_vec(&orders)?)?;
        Ok(fs::rename(draft, self.orders())?)
    }

    fn receive(&self) -> Result<Orders> {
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

struct Saboteur {
    orders: Mutex<Orders>,
    /// Held for the whole of every change to the disk.
    unsynced: Mutex<Unsynced>,
    mailbox: Mailbox,
}

/// A real machine whose disk and clock fail on the torture's orders.
pub struct Sabotaged;

impl Platform for Sabotaged {
    fn host(&self, data: &Path, compute_threads: usize) -> io::Result<Host> {
        let node = data.parent().expect("data/ is in a node's folder");
        sabotage(node, RealPlatform.host(data, compute_threads)?).map_err(io::Error::other)
    }
}

fn sabotage(node: &Path, host: Host) -> Result<Host> {
    let mailbox = Mailbox::of(node);
    let orders = mailbox.receive().context("only `rootbook torture` starts nodes this way")?;
    let _missing_at_first = fs::remove_dir_all(mailbox.limbo());
    fs::create_dir(mailbox.limbo())?;
    let saboteur =
        Arc::new(Saboteur { orders: orders.into(), unsynced: Mutex::default(), mailbox });
    let listener = saboteur.clone();
    std::thread::spawn(move || listener.listen().expect("the torture's own files are in order"));
    Ok(Host {
        disk: Arc::new(FaultyDisk::new(host.disk, node.join("data"), saboteur.clone())),
        clock: Arc::new(JumpyClock(host.clock, saboteur)),
        ..host
    })
}

impl Saboteur {
    fn listen(&self) -> Result<()> {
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

    fn orders(&self) -> Orders {
        *self.orders.lock()
    }

    fn maybe_fail(&self) -> io::Result<()> {
        if fastrand::u8(..100) < self.orders().failing_percent {
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(())
    }
}

struct JumpyClock(Arc<dyn Clock>, Arc<Saboteur>);

impl Clock for JumpyClock {
    fn unix_ms(&self) -> u64 {
        self.0.unix_ms().saturating_add_signed(self.1.orders().clock_offset_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rootbook_io::{Disk, OsDisk};

    use super::*;

    /// The contents of three files after one power cut.
    fn aftermath(seed: u64) -> Result<[Option<Vec<u8>>; 3]> {
        let node = tempfile::tempdir()?;
        let (mailbox, data) = (Mailbox::of(node.path()), node.path().join("data"));
        fs::create_dir_all(mailbox.limbo())?;
        let saboteur =
            Arc::new(Saboteur { orders: Mutex::default(), unsynced: Mutex::default(), mailbox });
        let real = Arc::new(OsDisk::lock(&data)?);
        let disk = FaultyDisk::new(real.clone(), data.clone(), saboteur.clone());
        disk.replace("log", b"synced")?;
        disk.replace("state", b"old")?;

        disk.open("log")?.write_at(6, b" and not")?;
        let draft = disk.create("draft")?;
        draft.write_at(0, b"new")?;
        draft.sync()?;
        disk.rename("draft", "state")?;

        std::mem::take(&mut *saboteur.unsynced.lock()).lose(&data, &mut Rng::with_seed(seed))?;
        Ok([real.read("log")?, real.read("state")?, real.read("draft")?])
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_may_lose_or_tear_the_rest() {
        let (mut logs, mut names) = (BTreeSet::new(), BTreeSet::new());
        for seed in 0..40 {
            let [log, state, draft] = aftermath(seed).unwrap();
            logs.insert(log.unwrap());
            names.insert((state.unwrap(), draft));
        }
        assert_eq!(Vec::from_iter(logs), [&b"synced"[..], b"synced\0\0\0\0\0\0\0\0"]);
        let (old, new) = (b"old".to_vec(), b"new".to_vec());
        assert_eq!(
            Vec::from_iter(names),
            [(new.clone(), None), (old.clone(), None), (old, Some(new))]
        );
    }
}
