//! `exchange/seen`: the newest header that the exchange was answered with.
//!
//! Showing it is what stops a ledger on old disks from signing that batch again. So a file that is
//! there but not whole is an error, and never "no header".

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rootbook_io::inherit_owner;
use rootbook_protocol::{SignedHeader, Trust};

use super::ClusterFolder;
use super::cluster::EXCHANGE;
use super::files::{self, Readers};

const SEEN: &str = "seen";
/// The next `seen`, which is made while the ledger works on the batch.
const DRAFT: &str = ".seen.next";
/// Locked from the reading of `seen` to its replacing, so that an older header never replaces a newer.
const LOCK: &str = ".seen.lock";
/// A writer that is paused must not hold up the others for ever.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

impl ClusterFolder {
    /// `None` if there is no such file, or another ledger left it, such as a trial.
    pub fn seen(&self) -> Result<Option<SignedHeader>> {
        let trust = self.trust()?;
        let kept = self.header_in(SEEN, &trust).context(
            "the exchange may know of a batch that the ledger has lost, so copy exchange/seen again, or remove it if there is no copy",
        )?;
        Ok(self.in_draft(&trust).into_iter().chain(kept).max_by_key(|seen| seen.header.batch))
    }

    /// Keeps `signed` for [`Self::seen`], unless that is as new.
    pub fn keep_seen(&self, signed: SignedHeader) -> Result<()> {
        SeenKeeper::new(self.clone()).keep(signed)
    }

    /// Only a crash leaves a header there. One that is not whole was never reported as saved.
    fn in_draft(&self, trust: &Trust) -> Option<SignedHeader> {
        self.header_in(DRAFT, trust).ok().flatten()
    }

    fn header_in(&self, name: &str, trust: &Trust) -> Result<Option<SignedHeader>> {
        let check = |text: &str| {
            let (seen, keyring): (SignedHeader, _) = (text.trim().parse()?, trust.keyring());
            // The trust file may be older than a change of key, and then only the ledger can tell.
            let is_known = keyring.knows(seen.header.key_id);
            ensure!(!is_known || keyring.check(&seen).is_ok(), "the ledger did not sign it");
            Ok((seen.header.ledger == trust.ledger).then_some(seen))
        };
        let path = self.folder(EXCHANGE).file(name);
        if files::is_there(&path)? { files::parse(&path, check) } else { Ok(None) }
    }
}

/// Writes `seen` between a batch's answer and its caller, and so does all that it can beforehand.
pub struct SeenKeeper {
    cluster: ClusterFolder,
    /// Blank, and durable under its name.
    draft: Option<File>,
    /// The file that the draft will replace. While it is open, the rename need not wait for its
    /// block to be freed, which takes half as long as the sync.
    replaced: Option<File>,
    /// What the file was last found or made to hold, which needs no second check.
    checked: Option<SignedHeader>,
}

impl SeenKeeper {
    pub fn new(cluster: impl Into<ClusterFolder>) -> Self {
        Self { cluster: cluster.into(), draft: None, replaced: None, checked: None }
    }

    /// Lets the next [`Self::keep`] wait for one block to be written, and for no file to be made.
    pub fn prepare(&mut self) -> Result<()> {
        if self.draft.is_some() {
            return Ok(());
        }
        let _alone = lock(&self.path(LOCK), Duration::ZERO)?;
        let path = self.path(DRAFT);
        if files::is_there(&path)?
            && let Some(stranded) = self.cluster.in_draft(&self.cluster.trust()?)
        {
            self.keep_while_locked(stranded)?;
        }
        self.kept()?;
        self.replaced = File::open(self.path(SEEN)).ok();
        let blank = line(&" ".repeat(2 * SignedHeader::BYTES));
        files::replace(&path, blank, Readers::Owner)?;
        self.draft = Some(File::options().write(true).open(path)?);
        Ok(())
    }

    /// Keeps `signed` durably for [`ClusterFolder::seen`], unless that is as new.
    pub fn keep(&mut self, signed: SignedHeader) -> Result<()> {
        // Without the lock, a header that may be overwritten is still better than none.
        let alone = lock(&self.path(LOCK), LOCK_PATIENCE);
        self.draft.take_if(|_| alone.is_err());
        self.keep_while_locked(signed)
    }

    fn keep_while_locked(&mut self, signed: SignedHeader) -> Result<()> {
        if self.kept()?.is_some_and(|kept| kept.header.batch >= signed.header.batch) {
            return Ok(());
        }
        let is_quick = self.draft.take().is_some_and(|draft| self.fill(&draft, signed).is_ok());
        if !is_quick {
            files::replace(&self.path(SEEN), line(&signed), Readers::Owner)?;
        }
        self.checked = Some(signed);
        Ok(())
    }

    fn fill(&self, draft: &File, signed: SignedHeader) -> Result<()> {
        let (own, named) = (draft.metadata()?, fs::metadata(self.path(DRAFT))?);
        let is_own = (own.dev(), own.ino(), own.nlink()) == (named.dev(), named.ino(), 1);
        ensure!(is_own, "another writer has made a draft since");
        draft.write_all_at(line(&signed).as_bytes(), 0)?;
        draft.sync_data()?;
        // A power cut may undo this, and the header is then found under the draft's name.
        Ok(fs::rename(self.path(DRAFT), self.path(SEEN))?)
    }

    fn kept(&mut self) -> Result<Option<SignedHeader>> {
        let text = files::read(&self.path(SEEN));
        if self.checked.is_none_or(|checked| !text.is_ok_and(|text| text == line(&checked))) {
            self.checked = self.cluster.header_in(SEEN, &self.cluster.trust()?)?;
        }
        Ok(self.checked)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.cluster.folder(EXCHANGE).file(name)
    }
}

fn line(text: &impl Display) -> String {
    format!("{text}\n")
}

/// Holds [`LOCK`] until it is dropped.
struct Locked(File);

impl Drop for Locked {
    /// Closing alone would not do: a child that another thread is starting has a copy of the
    /// descriptor, and so the lock, until it has run its program.
    fn drop(&mut self) {
        let _closing_follows = self.0.unlock();
    }
}

fn lock(path: &Path, patience: Duration) -> io::Result<Locked> {
    let file = match File::create_new(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            File::options().write(true).open(path)?
        }
        made => made.and_then(|file| inherit_owner(&file, path).map(|()| file))?,
    };
    let deadline = Instant::now() + patience;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(1));
            }
            locked => return Ok(locked.map(|()| Locked(file))?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A lock once seemed to outlast its holder, in a process that was starting children.
    #[test]
    fn a_copy_of_the_descriptor_does_not_keep_the_lock() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(LOCK);
        let locked = lock(&path, Duration::ZERO).unwrap();
        let _as_a_child_has = locked.0.try_clone().unwrap();
        assert!(lock(&path, Duration::ZERO).is_err());
        drop(locked);
        assert!(lock(&path, Duration::ZERO).is_ok());
    }
}
