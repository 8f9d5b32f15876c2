//! Data folders. At rest each is a real folder, which commands may copy and rename. While a process
//! has it locked it is a faulty disk in memory.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_io::{Disk, DiskImage, File, MemoryDisk, OsDisk};

use crate::folders::{self, Tree};

#[derive(Default)]
pub struct Volumes(Mutex<BTreeMap<PathBuf, Volume>>);

#[derive(Default)]
struct Volume {
    /// Kept between processes, since what a killed one left unsynced can still be lost.
    disk: MemoryDisk,
    /// What the disk and the real folder last had in common.
    settled: Tree,
    /// Who has it, and the real lock.
    holder: Option<(String, OsDisk)>,
    times_locked: u64,
}

impl Volume {
    fn load(&mut self, path: &Path) {
        let found = folders::read_tree(path);
        if found != self.settled {
            self.disk = self.disk.restore(DiskImage(found.clone()));
            self.settled = found;
        }
    }

    fn release(&mut self, path: &Path) {
        let DiskImage(files) = self.disk.image();
        for (name, contents) in folders::changes(&self.settled, &files) {
            folders::write(&path.join(name), contents);
        }
        (self.settled, self.holder) = (files, None);
    }
}

impl Volumes {
    pub fn lock(self: &Arc<Self>, path: &Path, holder: &str) -> io::Result<Arc<dyn Disk>> {
        let lock = OsDisk::lock(path).map_err(without_waiting)?;
        let mut volumes = self.0.lock();
        let volume = volumes.entry(path.to_owned()).or_default();
        volume.load(path);
        volume.holder = Some((holder.to_owned(), lock));
        volume.times_locked += 1;
        let lease = Lease { volumes: self.clone(), path: path.into(), number: volume.times_locked };
        Ok(Arc::new(Locked(Arc::new(volume.disk.clone()), Arc::new(lease))))
    }

    /// Looks at a folder's disk or changes it, whether or not it is in use.
    pub fn with<T>(&self, path: &Path, act: impl FnOnce(&mut MemoryDisk) -> T) -> T {
        let mut volumes = self.0.lock();
        let volume = volumes.entry(path.to_owned()).or_default();
        if volume.holder.is_some() {
            return act(&mut volume.disk);
        }
        volume.load(path);
        let result = act(&mut volume.disk);
        volume.release(path);
        result
    }

    /// Takes from a process all that it has locked. Its handles fail from now on.
    pub fn evict(&self, holder: &str) {
        for (path, volume) in &mut *self.0.lock() {
            if volume.holder.as_ref().is_some_and(|(name, _)| name == holder) {
                volume.disk = volume.disk.kill();
                volume.release(path);
            }
        }
    }
}

/// On `ResourceBusy` the product waits for the holder in real time, in which no other process runs.
pub fn without_waiting(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::ResourceBusy { io::Error::other(error) } else { error }
}

struct Lease {
    volumes: Arc<Volumes>,
    path: PathBuf,
    number: u64,
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut volumes = self.volumes.0.lock();
        let volume = volumes.get_mut(&self.path).expect("volumes are kept");
        if volume.times_locked == self.number && volume.holder.is_some() {
            volume.release(&self.path);
        }
    }
}

struct Locked(Arc<dyn Disk>, Arc<Lease>);

impl Disk for Locked {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(Self(self.0.folder(name)?, self.1.clone())))
    }

    fn existing_folder(&self, name: &str) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(self.0.existing_folder(name)?.map(|it| Arc::new(Self(it, self.1.clone())) as _))
    }

    fn list_folders(&self) -> io::Result<Vec<String>> {
        self.0.list_folders()
    }

    fn remove_folder(&self, name: &str) -> io::Result<()> {
        self.0.remove_folder(name)
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.append(name, bytes)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn open_unshared(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.0.open_unshared(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn link(&self, name: &str, second: &str) -> io::Result<()> {
        self.0.link(name, second)
    }

    fn swap(&self, one: &str, other: &str) -> io::Result<()> {
        self.0.swap(one, other)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}
