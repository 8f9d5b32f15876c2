//! A folder of the real file system that is never written to, and so may be on read-only media.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::named::Named;
use crate::os_disk::{OsFile, file_names, lock_failure};
use crate::{Disk, File};

/// Every change fails with `ReadOnlyFilesystem`, and a missing subfolder is an empty one.
pub struct ReadOnlyDisk {
    path: PathBuf,
    lock: Option<Arc<fs::File>>,
}

impl ReadOnlyDisk {
    /// Keeps writers out of the folder, but not other readers.
    pub fn lock(path: &Path) -> io::Result<Self> {
        let lock = fs::File::open(path)?;
        lock.try_lock_shared().map_err(|error| lock_failure(path, error))?;
        Ok(Self { path: path.to_owned(), lock: Some(Arc::new(lock)) })
    }

    /// For a folder whose node may be running, so that files come and go while it is read.
    pub fn unlocked(path: &Path) -> Self {
        Self { path: path.to_owned(), lock: None }
    }
}

fn refused<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for ReadOnlyDisk {
    fn create(&self, _name: &str) -> io::Result<Arc<dyn File>> {
        refused()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OsFile(Named::open(self.path.join(name))?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        if crate::is_there(&self.path)? { file_names(&self.path) } else { Ok(Vec::new()) }
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        refused()
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        refused()
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(Self { path: self.path.join(name), lock: self.lock.clone() }))
    }

    fn existing_folder(&self, name: &str) -> io::Result<Option<Arc<dyn Disk>>> {
        crate::is_there(&self.path.join(name))?.then(|| self.folder(name)).transpose()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }
}
