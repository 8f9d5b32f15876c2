//! `exchange/seen`: the newest header that the exchange was answered with.
//!
//! Showing it is what stops a ledger on old disks from signing that batch again. So a file that is
//! there but not whole is an error, and never "no header".

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rootbook_host::inherit_owner;
use rootbook_protocol::SignedHeader;

use crate::Cluster;
use crate::cluster::EXCHANGE;
use crate::files::{self, Readers};

const SEEN: &str = "seen";
/// Locked from the reading of `seen` to its replacing, so that an older header never replaces a newer.
const LOCK: &str = ".seen.lock";
/// A writer that is paused must not hold up the others for ever.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

impl Cluster {
    /// `None` if there is no such file, or another ledger left it, such as a trial.
    pub fn seen(&self) -> Result<Option<SignedHeader>> {
        let (path, trust) = (self.folder(EXCHANGE).file(SEEN), self.trust()?);
        let check = |text: &str| {
            let (seen, keyring): (SignedHeader, _) = (text.trim().parse()?, trust.keyring());
            // The trust file may be older than a change of key, and then only the ledger can tell.
            let is_known = keyring.knows(seen.header.key_id);
            ensure!(!is_known || keyring.check(&seen).is_ok(), "the ledger did not sign it");
            Ok((seen.header.ledger == trust.ledger).then_some(seen))
        };
        let read = || if files::is_there(&path)? { files::parse(&path, check) } else { Ok(None) };
        read().context(
            "the exchange may know of a batch that the ledger has lost, so copy exchange/seen again, or remove it if there is no copy",
        )
    }

    /// Keeps `signed` for [`Self::seen`], unless that is as new.
    pub fn keep_seen(&self, signed: SignedHeader) -> Result<()> {
        // Without the lock, a header that may be overwritten is still better than none.
        let _alone = lock(&self.folder(EXCHANGE).file(LOCK));
        if self.seen()?.is_some_and(|kept| kept.header.batch >= signed.header.batch) {
            return Ok(());
        }
        self.folder(EXCHANGE).write(SEEN, format!("{signed}\n"), Readers::Owner)
    }
}

fn lock(path: &Path) -> io::Result<File> {
    let file = match File::create_new(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            File::options().write(true).open(path)?
        }
        made => made.and_then(|file| inherit_owner(&file, path).map(|()| file))?,
    };
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(1));
            }
            locked => return Ok(locked.map(|()| file)?),
        }
    }
}
