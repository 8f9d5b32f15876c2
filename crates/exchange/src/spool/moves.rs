//! Moving a saved batch's two files to `saved/`, which may be emptied or removed at any instant.
//!
//! A checksum alone stops the spool, and so does a batch without one. So the checksum first takes a
//! hidden name, under which it still vouches for its batch but is not listed, and leaves last.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rootbook_io::{inherit_owner, is_there};

use super::folder::{FOLDER_MODE, Stamp, if_present};
use super::name::CHECKSUM_SUFFIX;
use super::{Name, Spool};

const HALFWAY_PREFIX: &str = ".saved.";
/// Of a saved file for which `saved/` had no room.
const UNSTORED_PREFIX: &str = ".unstored.";
/// A process that is paused must not hold up the others for ever.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);
/// Ends the attempts where making `saved/` is no help, as when it is a link to nowhere.
const MOST_ATTEMPTS: usize = 1000;

/// Holds the folder's lock until it is dropped.
pub(super) struct Moving(File);

impl Drop for Moving {
    /// A child that another thread is starting has a copy of the descriptor.
    fn drop(&mut self) {
        let _closing_follows = self.0.unlock();
    }
}

impl Spool {
    /// Held while a batch's files are replaced or moved out. If a repeated `add` and the submitter
    /// took turns at that, one file would be left alone, and would stop the spool.
    pub(super) fn lock_moves(&self) -> io::Result<Moving> {
        let (folder, deadline) = (File::open(&self.0)?, Instant::now() + LOCK_PATIENCE);
        loop {
            match folder.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(1));
                }
                Err(TryLockError::WouldBlock) => {
                    let cause =
                        "another process keeps the spool's folder locked, and may be paused";
                    return Err(io::Error::new(ErrorKind::WouldBlock, cause));
                }
                locked => return Ok(locked.map(|()| Moving(folder))?),
            }
        }
    }

    pub(super) fn halfway(&self, file: &str) -> PathBuf {
        self.0.join(format!("{HALFWAY_PREFIX}{file}"))
    }

    /// Moves a batch to `saved/`, unless it has changed since `stamp` or a writer is in the way, and
    /// says whether it did. Nothing is synced: if the move is lost, it is only sent again.
    pub(super) fn put_away(&self, name: &Name, stamp: Stamp) -> Result<bool> {
        let put_away = || -> io::Result<bool> {
            let _moving = match self.lock_moves() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    tracing::warn!("cannot put {name} away yet: {error}");
                    return Ok(false);
                }
                locked => locked?,
            };
            if self.stamp(name) != stamp {
                return Ok(false);
            }
            let [file, checksum] = name.files();
            if_present(fs::rename(self.0.join(&checksum), self.halfway(&checksum)))?;
            self.move_to_saved(&self.0.join(&file), &file)?;
            self.move_to_saved(&self.halfway(&checksum), &checksum).map(|()| true)
        };
        put_away().with_context(|| format!("cannot move {name} to {}", self.saved().display()))
    }

    /// Makes the last move of each batch whose submitter died before that.
    pub(super) fn finish_moves(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.0)? {
            let hidden = entry?.file_name().to_string_lossy().into_owned();
            if let Some(checksum) = hidden.strip_prefix(HALFWAY_PREFIX)
                && let Some(file) = checksum.strip_suffix(CHECKSUM_SUFFIX)
                && !is_there(&self.0.join(file))?
            {
                self.move_to_saved(&self.halfway(checksum), checksum)?;
            }
        }
        Ok(())
    }

    /// Those that `saved/` had no room for, each with its id.
    pub(super) fn set_aside(&self) -> io::Result<Vec<(u64, PathBuf)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let hidden = entry?.file_name().to_string_lossy().into_owned();
            let name = hidden.strip_prefix(UNSTORED_PREFIX).and_then(Name::of_either_file);
            files.extend(name.map(|name| (name.id, self.0.join(&hidden))));
        }
        Ok(files)
    }

    /// It is no error if `path` has gone.
    fn move_to_saved(&self, path: &Path, file: &str) -> io::Result<()> {
        let mut attempts = 1..MOST_ATTEMPTS;
        loop {
            match fs::rename(path, self.saved().join(file)) {
                Err(error) if error.kind() == ErrorKind::NotFound && is_there(path)? => {
                    attempts.next().ok_or(error)?;
                    self.make_saved()?;
                }
                // The ledger has the batch, and keeping a copy must not stop the ones behind it.
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) =>
                {
                    tracing::warn!(
                        "{file} goes once it is stored, since saved/ has no room: {error}"
                    );
                    return if_present(fs::rename(
                        path,
                        self.0.join(format!("{UNSTORED_PREFIX}{file}")),
                    ));
                }
                moved => return if_present(moved),
            }
        }
    }

    pub(super) fn make_saved(&self) -> io::Result<()> {
        let saved = self.saved();
        match DirBuilder::new().mode(FOLDER_MODE).create(&saved) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => if_present(File::open(&saved).and_then(|made| inherit_owner(&made, &saved))),
        }
    }
}
