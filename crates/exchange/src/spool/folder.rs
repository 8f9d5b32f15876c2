//! The files of a spool: adding, listing, reading and putting away.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rootbook_host::inherit_owner;
use sha2::{Digest, Sha256};

use super::name::CHECKSUM_SUFFIX;
use super::{Name, Stop};

const SAVED: &str = "saved";
const STOPPED: &str = "STOPPED";
const LOCK: &str = ".lock";
/// Batches name accounts. The submitter may be another user, so the group is left to the umask.
const FILE_MODE: u32 = 0o660;
const FOLDER_MODE: u32 = 0o770;
/// A million of the longest rows take a fifth of this.
pub const MOST_BATCH_MIB: u64 = 1024;
/// Room for a digest and a path.
const MOST_CHECKSUM_BYTES: u64 = 8192;

type Checksum = [u8; 32];

/// Differs after a batch's file or its checksum is written to, replaced, added or removed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp([Option<(u64, u64, i64, i64)>; 2]);

#[derive(Default)]
pub(super) struct Listing {
    pub batches: BTreeSet<Name>,
    /// Files that are named neither as batches nor as drafts.
    pub strays: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Spool(PathBuf);

impl Spool {
    /// Makes the folder if it is missing.
    pub fn create(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        make_folder(path).with_context(|| format!("cannot make {}", path.display()))?;
        Self::open(path)
    }

    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        ensure!(path.is_dir(), "{} is not a folder", path.display());
        Ok(Self(path.to_owned()))
    }

    /// Adds a batch file durably. It is safe to repeat, but refuses to change a batch that is whole.
    pub fn add(&self, name: &Name, contents: &[u8]) -> Result<()> {
        if let Ok(spooled) = self.read(name) {
            ensure!(spooled == contents, "{name} has been spooled already, with other contents");
        }
        self.write_batch(name, contents)
    }

    /// Adds a batch file durably, in place of any that has its id. This mends a rejected batch.
    pub fn replace(&self, name: &Name, contents: &[u8]) -> Result<()> {
        self.write_batch(name, contents)?;
        let batches = self.list()?.batches;
        for other in batches.iter().filter(|other| other.id == name.id && *other != name) {
            remove(&self.0, other)?;
        }
        Ok(())
    }

    fn write_batch(&self, name: &Name, contents: &[u8]) -> Result<()> {
        let checksum = format!("{}  {name}\n", hex::encode(Sha256::digest(contents)));
        let [file, checksum_file] = name.files();
        let write = || {
            self.write(&file, contents)?;
            // A crash here leaves a batch that is not whole, and so is never sent.
            self.write(&checksum_file, checksum.as_bytes())?;
            self.sync()
        };
        write().with_context(|| format!("cannot write {}", self.0.join(&file).display()))
    }

    fn write(&self, file: &str, contents: &[u8]) -> io::Result<()> {
        let mode = Permissions::from_mode(FILE_MODE);
        let mut draft = tempfile::Builder::new().permissions(mode).tempfile_in(&self.0)?;
        draft.write_all(contents)?;
        draft.as_file().sync_all()?;
        Ok(draft.persist(self.0.join(file)).map(drop)?)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        File::open(&self.0)?.sync_all()
    }

    pub(super) fn saved(&self) -> PathBuf {
        self.0.join(SAVED)
    }

    /// Keeps other submitters out until the file is closed.
    pub(super) fn lock(&self) -> Result<File> {
        let path = self.0.join(LOCK);
        let create = || {
            make_folder(&self.saved())?;
            inherit_owner(&File::open(self.saved())?, &self.saved())?;
            let file = File::create(&path)?;
            inherit_owner(&file, &path).map(|()| file)
        };
        let file = create().with_context(|| format!("cannot write in {}", self.0.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another submitter is draining {}", self.0.display())
            }
            locked => locked.with_context(|| format!("cannot lock {}", path.display()))?,
        }
        Ok(file)
    }

    /// A checksum alone counts as a batch: it shows that its file is missing.
    pub(super) fn list(&self) -> Result<Listing> {
        let list = || -> io::Result<Listing> {
            let mut listing = Listing::default();
            for entry in fs::read_dir(&self.0)? {
                let file = entry?.file_name().to_string_lossy().into_owned();
                let is_draft = file.starts_with('.') || file.ends_with(".tmp");
                match Name::parse(file.strip_suffix(CHECKSUM_SUFFIX).unwrap_or(&file)) {
                    Some(name) => _ = listing.batches.insert(name),
                    None if is_draft || [SAVED, STOPPED].contains(&&*file) => {}
                    None => listing.strays.push(file),
                }
            }
            Ok(listing)
        };
        list().with_context(|| format!("cannot list {}", self.0.display()))
    }

    pub(super) fn stamp(&self, name: &Name) -> Stamp {
        Stamp(name.files().map(|file| {
            let about = fs::metadata(self.0.join(file)).ok()?;
            Some((about.ino(), about.len(), about.ctime(), about.ctime_nsec()))
        }))
    }

    /// The bytes of a batch, only if they are the very ones that its checksum is of.
    pub(super) fn read(&self, name: &Name) -> Result<Vec<u8>, Stop> {
        let unfinished = |why| Stop::Unfinished { file: name.clone(), why };
        let checksum = self.checksum(name)?;
        let contents = self.read_file(name, &name.to_string(), (MOST_BATCH_MIB << 20) + 1)?;
        let contents = contents.ok_or_else(|| unfinished("only its .sha256 file is there"))?;
        if contents.len() as u64 > MOST_BATCH_MIB << 20 {
            let reason = format!("it is larger than {MOST_BATCH_MIB} MiB");
            return Err(Stop::Rejected { file: name.clone(), reason });
        }
        if Checksum::from(Sha256::digest(&contents)) != checksum {
            return Err(unfinished(
                "it does not match its .sha256 file; after a change, renew that",
            ));
        }
        Ok(contents)
    }

    fn checksum(&self, name: &Name) -> Result<Checksum, Stop> {
        let unfinished = |why| Stop::Unfinished { file: name.clone(), why };
        let [_, file] = name.files();
        let text = self.read_file(name, &file, MOST_CHECKSUM_BYTES)?;
        let text = text.ok_or_else(|| unfinished("it has no .sha256 file"))?;
        // Tools differ in what they put around the digest.
        let mut words = text.split(|byte| !byte.is_ascii_hexdigit());
        let checksum = words.find_map(|word| hex::FromHex::from_hex(word).ok());
        checksum.ok_or_else(|| unfinished("its .sha256 file does not hold 64 hex digits"))
    }

    /// Also looks in `saved/`, because a crash can come between the moves of a batch's two files.
    fn read_file(&self, name: &Name, file: &str, most_bytes: u64) -> Result<Option<Vec<u8>>, Stop> {
        for path in [self.0.join(file), self.saved().join(file)] {
            let mut contents = Vec::new();
            match File::open(path).and_then(|file| file.take(most_bytes).read_to_end(&mut contents))
            {
                Ok(_) => return Ok(Some(contents)),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    let reason = format!("cannot read {file}: {error}");
                    return Err(Stop::Rejected { file: name.clone(), reason });
                }
            }
        }
        Ok(None)
    }

    /// Moves a batch to `saved/`. Nothing is synced: if the move is lost, it is only sent again.
    pub(super) fn put_away(&self, name: &Name) -> Result<()> {
        let saved = self.saved();
        let moved = make_folder(&saved).and_then(|()| {
            let put_away = |file| if_present(fs::rename(self.0.join(file), saved.join(file)));
            name.files().iter().try_for_each(put_away)
        });
        moved.with_context(|| format!("cannot move {name} to {}", saved.display()))
    }

    /// Deletes a batch that has been put away.
    pub(super) fn delete(&self, name: &Name) -> Result<()> {
        remove(&self.saved(), name)
    }

    /// Writes or removes `STOPPED`. A full disk must not end the submitter, which can empty it.
    pub(super) fn flag(&self, stop: Option<&Stop>) {
        let flagged = match stop {
            Some(stop) => self.write(STOPPED, format!("{stop}\n").as_bytes()),
            None => if_present(fs::remove_file(self.0.join(STOPPED))),
        };
        if let Err(error) = flagged {
            tracing::warn!(%error, "cannot update the spool's {STOPPED} file");
        }
    }
}

/// Durably, with any parent that is missing: a synced file is lost with a folder that is not.
fn make_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    let path = std::path::absolute(path)?;
    let parent = path.parent().expect("the root is a folder");
    make_folder(parent)?;
    DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(&path)?;
    File::open(parent)?.sync_all()
}

fn remove(folder: &Path, name: &Name) -> Result<()> {
    let remove = |file| if_present(fs::remove_file(folder.join(file)));
    name.files().iter().try_for_each(remove).with_context(|| format!("cannot delete {name}"))
}

pub(super) fn if_present(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
