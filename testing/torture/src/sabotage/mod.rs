//! The part of the torture that runs inside a node: a disk, a clock and a store that misbehave to order.
//!
//! Only the hidden `tortured-node` command of `rootbook-tools` leads here, and only in a folder that
//! has orders. The product's binary holds none of it.

mod disk;
mod orders;
mod store;
mod unsynced;

use std::fs;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rootbook_admin::{Platform, RealPlatform};
use rootbook_io::{Clock, Host};
use rootbook_objects::{Access, Location, Objects, Slots};

use disk::FaultyDisk;
use orders::Saboteur;
pub use orders::{Mailbox, Orders, Outside, Trouble};
use store::Troubled;
use unsynced::Unsynced;

/// A real machine whose disk, clock and way to the store fail on the torture's orders.
#[derive(Default)]
pub struct Sabotaged {
    /// Known once the node has opened its data.
    mailbox: Arc<OnceLock<Mailbox>>,
}

impl Platform for Sabotaged {
    fn host(&self, data: &Path, compute_threads: usize) -> io::Result<Host> {
        let node = data.parent().expect("data/ is in a node's folder");
        self.mailbox.get_or_init(|| Mailbox::of(node));
        sabotage(node, RealPlatform.host(data, compute_threads)?).map_err(io::Error::other)
    }

    fn objects(&self, place: &Location, access: &Access) -> Result<Arc<dyn Objects>> {
        let real = RealPlatform.objects(place, access)?;
        Ok(Arc::new(Troubled { real, part: Outside::History, mailbox: self.mailbox.clone() }))
    }

    fn slots(&self, place: &Location, access: &Access) -> Result<Arc<dyn Slots>> {
        let real = RealPlatform.slots(place, access)?;
        Ok(Arc::new(Troubled { real, part: Outside::Anchor, mailbox: self.mailbox.clone() }))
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

struct JumpyClock(Arc<dyn Clock>, Arc<Saboteur>);

impl Clock for JumpyClock {
    fn unix_ms(&self) -> u64 {
        self.0.unix_ms().saturating_add_signed(self.1.orders().clock_offset_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fastrand::Rng;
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
