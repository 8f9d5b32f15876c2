//! The files of a spool: adding, listing, reading and putting away.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use rootbook_books::Source;
use rootbook_client::folder::draft_file;
use rootbook_client::submit::{CloseTime, Flows};
use rootbook_io::{SystemClock, inherit_owner};
use rustix::fs::{Mode, OFlags};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use super::times::Times;
use super::{Name, Stop};

const SAVED: &str = "saved";
const UNTIL_STORED: &str = "until-stored";
const STOPPED: &str = "STOPPED";
const LOCK: &str = ".lock";
/// Batches name accounts. The submitter may be another user, so the group is left to the umask.
const FILE_MODE: u32 = 0o660;
pub(super) const FOLDER_MODE: u32 = 0o770;
const SET_GROUP: u32 = 0o2000;
/// A million of the longest rows take a fifth of this.
pub const MOST_BATCH_MIB: u64 = 1024;
/// Room for a digest, a path, two times and the flows.
const MOST_CHECKSUM_BYTES: u64 = 8192 + Flows::MAX_BYTES as u64;
/// Begins a line of a checksum's file.
const FLOWS: &str = "# flows";
const WRITER_PATIENCE: Duration = Duration::from_secs(10);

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

#[derive(Clone, Copy, Debug, Default)]
pub struct Adding {
    /// Take the place of any batch that has the same id.
    pub replace: bool,
    /// When the exchange closed the batch, in milliseconds since 1970.
    pub closed_ms: Option<u64>,
    /// The time now, for a caller that has a clock of its own.
    pub now_ms: Option<u64>,
}

/// What a checksum's file says of its batch.
pub(super) struct Stated {
    pub times: Times,
    pub flows: Flows,
}

/// A file's bytes, and when it was last written.
struct Contents {
    bytes: Vec<u8>,
    written_ms: u64,
}

#[derive(Clone, Debug)]
pub struct Spool(pub(super) PathBuf);

impl Spool {
    /// Makes the folder if it is missing.
    pub fn create(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        make_folder(path).with_context(|| format!("cannot make {}", path.display()))?;
        Self::open(path)
    }

    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        fs::read_dir(path)
            .with_context(|| format!("{} is not a folder that can be read", path.display()))?;
        Ok(Self(path.to_owned()))
    }

    /// Adds a batch file durably, as closed now. It is safe to repeat, but refuses to change a batch
    /// that is whole.
    pub fn add(&self, name: &Name, contents: &[u8]) -> Result<()> {
        self.add_with(name, contents, Adding::default())
    }

    /// Adds a batch file durably, in place of any that has its id. This mends a rejected batch.
    pub fn replace(&self, name: &Name, contents: &[u8]) -> Result<()> {
        self.add_with(name, contents, Adding { replace: true, ..Adding::default() })
    }

    /// A batch that is repeated or replaced keeps its close time, unless `adding` gives another.
    pub fn add_with(&self, name: &Name, contents: &[u8], adding: Adding) -> Result<()> {
        self.add_as_of(name, contents, adding, CloseTime::now(&SystemClock))
    }

    /// For a batch that this machine `got` a while ago. Its clock may have been set since.
    pub fn add_as_of(
        &self,
        name: &Name,
        contents: &[u8],
        adding: Adding,
        got: CloseTime,
    ) -> Result<()> {
        self.add_with_flows(name, contents, None, adding, got)
    }

    /// A batch that is repeated or replaced keeps its flows, unless there are new `flows`.
    pub fn add_with_flows(
        &self,
        name: &Name,
        contents: &[u8],
        flows: Option<&Flows>,
        adding: Adding,
        got: CloseTime,
    ) -> Result<()> {
        let spooled = adding.now_ms.map_or(got, CloseTime::Observed);
        let fresh = Times::of_new(spooled, adding.closed_ms, &SystemClock);
        let deadline = Instant::now() + WRITER_PATIENCE;
        while !self.add_unless_overtaken(name, contents, flows, adding, fresh)? {
            ensure!(
                Instant::now() < deadline,
                "another process is adding {name}, and may be paused"
            );
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    fn add_unless_overtaken(
        &self,
        name: &Name,
        contents: &[u8],
        flows: Option<&Flows>,
        adding: Adding,
        fresh: Times,
    ) -> Result<bool> {
        let stamp = self.stamp(name);
        let mut namesakes = BTreeSet::new();
        let earlier = if adding.replace {
            namesakes = self.batches_with(name.id)?;
            namesakes.iter().find_map(|other| self.stated(other).ok())
        } else {
            match self.read(name) {
                Ok((spooled, stated)) if spooled == contents => {
                    let is_same = flows.is_none_or(|flows| *flows == stated.flows);
                    ensure!(is_same, "{name} has been spooled already, with other flows");
                    Some(stated)
                }
                Ok(_) => bail!("{name} has been spooled already, with other contents"),
                Err(Stop::Unfinished { .. }) => self.stated(name).ok(),
                Err(stop) => return Err(stop.into()),
            }
        };
        let kept_times = earlier.as_ref().filter(|_| adding.closed_ms.is_none());
        let stated = Stated {
            times: kept_times.map_or(fresh, |it| it.times),
            flows: flows.cloned().or(earlier.map(|it| it.flows)).unwrap_or_default(),
        };
        if !self.write_batch(name, stamp, contents, stated)? {
            return Ok(false);
        }
        namesakes.remove(name);
        if !namesakes.is_empty() {
            namesakes.iter().try_for_each(|other| remove(&self.0, other))?;
            self.sync().with_context(|| format!("cannot sync {}", self.0.display()))?;
        }
        Ok(true)
    }

    /// The waiting batches that have this id. More than one stops the spool.
    pub fn batches_with(&self, id: u64) -> Result<BTreeSet<Name>> {
        Ok(self.list()?.batches.into_iter().filter(|name| name.id == id).collect())
    }

    /// Does nothing, and says so, if another writer has been there since `stamp`, or still is.
    fn write_batch(
        &self,
        name: &Name,
        stamp: Stamp,
        contents: &[u8],
        Stated { times, flows }: Stated,
    ) -> Result<bool> {
        let digest = hex::encode(Sha256::digest(contents));
        let flows = if flows.is_empty() { String::new() } else { format!("{FLOWS} {flows}\n") };
        let checksum = format!("{digest}  {name}\n{}{flows}", times.encode());
        let [file, checksum_file] = name.files().map(|file| self.0.join(file));
        let write = || -> io::Result<bool> {
            let drafts = (self.draft(contents)?, self.draft(checksum.as_bytes())?);
            // A new batch is not on its way out, and so never waits for a submitter that is paused.
            let is_new = stamp == Stamp([None; 2]);
            let moving = (!is_new).then(|| self.lock_moves()).transpose()?;
            let is_held =
                |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
            if File::open(&file).is_ok_and(is_held) || self.stamp(name) != stamp {
                return Ok(false);
            }
            // Until its checksum is there, this tells it from the file of a writer that died.
            let _not_every_disk_can = drafts.0.as_file().try_lock();
            let placed =
                if is_new { drafts.0.persist_noclobber(&file) } else { drafts.0.persist(&file) };
            let held = match placed {
                Err(taken) if taken.error.kind() == ErrorKind::AlreadyExists => return Ok(false),
                placed => placed?,
            };
            // A crash here leaves a batch that is not whole, and so is never sent.
            drafts.1.persist(&checksum_file)?;
            drop((held, moving));
            self.sync().map(|()| true)
        };
        write().with_context(|| format!("cannot write {}", file.display()))
    }

    fn draft(&self, contents: &[u8]) -> io::Result<NamedTempFile> {
        let mut draft = draft_file::create(&self.0, FILE_MODE)?;
        draft.write_all(contents)?;
        draft.as_file().sync_all()?;
        Ok(draft)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        tests::SYNCED.set(self.list().unwrap().batches);
        File::open(&self.0)?.sync_all()
    }

    pub(super) fn saved(&self) -> PathBuf {
        self.0.join(SAVED)
    }

    pub(super) fn until_stored(&self) -> PathBuf {
        self.saved().join(UNTIL_STORED)
    }

    /// Keeps other submitters out until the file is closed.
    pub(super) fn lock(&self) -> Result<File> {
        let path = self.0.join(LOCK);
        let create = || {
            if_room(make_subfolder(&self.saved()))?;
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
        draft_file::remove_abandoned(&self.0);
        self.finish_moves().with_context(|| format!("cannot tidy {}", self.0.display()))?;
        Ok(file)
    }

    /// A checksum alone counts as a batch: it shows that its file is missing.
    pub(super) fn list(&self) -> Result<Listing> {
        let list = || -> io::Result<Listing> {
            let mut listing = Listing::default();
            for entry in fs::read_dir(&self.0)? {
                let file = entry?.file_name().to_string_lossy().into_owned();
                let is_draft = file.starts_with('.') || file.ends_with(".tmp");
                match Name::of_either_file(&file) {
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
        Stamp(name.files().map(|file| stamp(&self.0.join(file))))
    }

    /// Differs after a file is added or removed, unless that is in the same tick of the disk's clock.
    pub(super) fn stamp_of_folder(&self) -> Stamp {
        Stamp([stamp(&self.0), None])
    }

    /// The bytes of a batch, only if they are the very ones that its checksum is of.
    pub(super) fn read(&self, name: &Name) -> Result<(Vec<u8>, Stated), Stop> {
        let unfinished = |why| Stop::Unfinished { file: name.clone(), why };
        let (checksum, stated) = self.checksum(name)?;
        let contents = self.read_file(name, &name.to_string(), (MOST_BATCH_MIB << 20) + 1)?;
        let contents = contents.ok_or_else(|| unfinished("only its .sha256 file is there"))?.bytes;
        if contents.len() as u64 > MOST_BATCH_MIB << 20 {
            let reason = format!("it is larger than {MOST_BATCH_MIB} MiB");
            return Err(Stop::Rejected { file: name.clone(), reason });
        }
        if Checksum::from(Sha256::digest(&contents)) != checksum {
            return Err(unfinished(
                "it does not match its .sha256 file; after a change, renew that",
            ));
        }
        Ok((contents, stated))
    }

    pub(super) fn stated(&self, name: &Name) -> Result<Stated, Stop> {
        self.checksum(name).map(|(_, stated)| stated)
    }

    fn checksum(&self, name: &Name) -> Result<(Checksum, Stated), Stop> {
        let unfinished = |why| Stop::Unfinished { file: name.clone(), why };
        let [_, file] = name.files();
        let text = self.read_file(name, &file, MOST_CHECKSUM_BYTES)?;
        let Contents { bytes, written_ms } =
            text.ok_or_else(|| unfinished("it has no .sha256 file"))?;
        // Tools differ in what they put around the digest.
        let mut words = bytes.split(|byte| !byte.is_ascii_hexdigit());
        let checksum = words.find_map(|word| hex::FromHex::from_hex(word).ok());
        let checksum =
            checksum.ok_or_else(|| unfinished("its .sha256 file does not hold 64 hex digits"))?;
        let text = String::from_utf8_lossy(&bytes);
        let lines = text.lines().filter_map(|line| line.strip_prefix(FLOWS));
        let flows = Vec::from_iter(lines).join(",").parse().map_err(|_| {
            unfinished("its .sha256 file has flows that are not like BTC=1.5,ETH=-20")
        })?;
        let times = Times::decode(&text, written_ms).ok_or_else(|| {
            unfinished("its .sha256 file has a time that is not like 2027-01-01T00:00:00Z")
        })?;
        Ok((checksum, Stated { times, flows }))
    }

    /// Also looks wherever a file goes as it is put away, since a crash can come between the moves.
    fn read_file(
        &self,
        name: &Name,
        file: &str,
        most_bytes: u64,
    ) -> Result<Option<Contents>, Stop> {
        let read = |path| -> io::Result<Contents> {
            let (file, mut bytes) = (File::open(path)?, Vec::new());
            // A checksum that was taken too early fits half of a file.
            Source::new(file.try_clone()?)?.take(most_bytes).read_to_end(&mut bytes)?;
            let written = file.metadata()?.modified()?.duration_since(UNIX_EPOCH);
            Ok(Contents { bytes, written_ms: written.map_or(0, |since| since.as_millis() as u64) })
        };
        let away = [self.saved(), self.until_stored()].map(|folder| folder.join(file));
        for path in [self.0.join(file), self.halfway(file)].into_iter().chain(away) {
            match read(path) {
                Ok(contents) => return Ok(Some(contents)),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    let cause = format!("{file}: {error}");
                    return Err(Stop::Unreadable { file: name.clone(), cause });
                }
            }
        }
        Ok(None)
    }

    /// Whether either of its files has yet to be put away.
    pub(super) fn is_waiting(&self, name: &Name) -> bool {
        self.stamp(name) != Stamp([None; 2])
    }

    pub(super) fn is_flagged(&self) -> bool {
        stamp(&self.0.join(STOPPED)).is_some()
    }

    /// Writes or removes `STOPPED`. A full disk must not end the submitter, which can empty it.
    pub(super) fn flag(&self, stop: Option<&Stop>) {
        let path = self.0.join(STOPPED);
        let flagged = match stop {
            Some(stop) => (self.draft(format!("{stop}\n").as_bytes()))
                .and_then(|draft| Ok(draft.persist(&path).map(drop)?))
                .inspect_err(|_| {
                    // An empty file takes no block, and a second name for one takes no inode.
                    let _warned_of_below = (File::create(&path).map(drop))
                        .or_else(|_| fs::hard_link(self.0.join(LOCK), &path));
                }),
            None => if_present(fs::remove_file(&path)),
        };
        if let Err(error) = flagged {
            tracing::warn!(%error, "cannot update the spool's {STOPPED} file");
        }
    }
}

fn stamp(path: &Path) -> Option<(u64, u64, i64, i64)> {
    let about = fs::metadata(path).ok()?;
    Some((about.ino(), about.len(), about.ctime(), about.ctime_nsec()))
}

/// Durably, with any parent that is missing: a synced file is lost with a folder that is not.
fn make_folder(path: &Path) -> io::Result<()> {
    if rootbook_io::is_there(path)? {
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

pub(super) fn make_subfolder(path: &Path) -> io::Result<()> {
    // Writers look in it for their batches, and may be other users, whom the umask must not shut out.
    let share = |made: &File| {
        let parent = fs::metadata(path.with_file_name("."))?;
        made.set_permissions(Permissions::from_mode(parent.mode() & (FOLDER_MODE | SET_GROUP)))
    };
    let open = || {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        io::Result::Ok(File::from(rustix::fs::open(path, flags, Mode::empty())?))
    };
    let made = DirBuilder::new().mode(FOLDER_MODE).create(path);
    if made.is_ok() {
        let _not_every_disk_can = open().and_then(|made| share(&made));
    }
    match made {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => if_present(File::open(path).and_then(|made| inherit_owner(&made, path))),
    }
}

/// Whether there was room for it.
pub(super) fn if_room(result: io::Result<()>) -> io::Result<bool> {
    match result.as_ref().map_err(io::Error::kind) {
        Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Ok(false),
        _ => result.map(|()| true),
    }
}

pub(super) fn if_present(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    thread_local! {
        /// The batches that a power cut would leave.
        pub static SYNCED: RefCell<BTreeSet<Name>> = RefCell::default();
    }

    fn name(text: &str) -> Name {
        Name::parse(text).unwrap()
    }

    #[test]
    fn a_batch_that_was_replaced_under_another_name_is_durably_gone() {
        let folder = tempfile::tempdir().unwrap();
        let spool = Spool::open(&folder).unwrap();
        spool.add(&name("1.csv"), b"faulty").unwrap();
        spool.replace(&name("1.comma.csv"), b"mended").unwrap();
        assert_eq!(SYNCED.take(), [name("1.comma.csv")].into());
    }

    #[test]
    fn batches_are_put_away_while_saved_is_being_removed() {
        let folder = tempfile::tempdir().unwrap();
        let (spool, is_done) = (Spool::open(&folder).unwrap(), AtomicBool::new(false));
        let put_away = |id| {
            let name = name(&format!("{id}.csv"));
            name.files().iter().try_for_each(|file| fs::write(spool.0.join(file), ""))?;
            spool.put_away(&name, spool.stamp(&name), &spool.saved()).map(drop)
        };
        let moved = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    let _may_be_filled_again = fs::remove_dir_all(spool.saved());
                    std::thread::sleep(std::time::Duration::from_micros(200));
                }
            });
            let moved = (1..=2000).try_for_each(put_away);
            is_done.store(true, Relaxed);
            moved
        });
        moved.unwrap();
        assert_eq!(spool.list().unwrap().batches, [].into());
    }
}
