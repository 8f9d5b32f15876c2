//! A folder of the real file system.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem, StorageFull};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::SetOnce;

use crate::mapping::{self, Mapping};
use crate::named::Named;
use crate::{Disk, File, inherit_owner, linux};

/// Every call fails once the folder's path leads elsewhere, and so does a file's sync.
pub struct OsDisk {
    folder: Named,
    /// The top folder's lock, which lasts as long as any subfolder is in use. A shared one has none.
    lock: Option<Arc<fs::File>>,
    /// Shared with the top folder and all its subfolders.
    removal: Arc<SetOnce<String>>,
}

impl OsDisk {
    /// Opens a folder, made if it is missing, and keeps other processes out of it.
    pub fn lock(path: &Path) -> io::Result<Self> {
        make_folder(path)?;
        // A relative path would follow the working folder under a mount. But a user may be allowed
        // into that folder and not into those above it.
        let folder =
            Named::open(std::path::absolute(path)?).or_else(|_| Named::open(path.into()))?;
        let lock = folder.handle.try_clone()?;
        lock.try_lock().map_err(|error| lock_failure(path, error))?;
        Ok(Self { folder, lock: Some(Arc::new(lock)), removal: Arc::default() })
    }

    /// Opens a folder that is there already, and that other processes may use at the same time.
    /// Files that this process may not write are opened for reading.
    pub fn shared(path: &Path) -> io::Result<Self> {
        Ok(Self { folder: Named::open(path.into())?, lock: None, removal: Arc::default() })
    }

    fn subfolder(&self, folder: Named) -> Arc<dyn Disk> {
        Arc::new(Self { folder, lock: self.lock.clone(), removal: self.removal.clone() })
    }

    fn path_of(&self, name: &str) -> io::Result<PathBuf> {
        self.check().map(|()| self.folder.path.join(name))
    }

    fn check(&self) -> io::Result<()> {
        self.folder.check().inspect_err(|_| {
            if self.folder.handle.metadata().is_ok_and(|own| own.nlink() == 0) {
                let reason = format!("{} was removed while in use", self.folder.path.display());
                let _first_only = self.removal.set(reason);
            }
        })
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> io::Result<Arc<OsFile>> {
        let path = self.path_of(name)?;
        let handle = options.read(true).write(true).mode(0o600).open(&path)?;
        Ok(Arc::new(OsFile(Named { handle, path })))
    }
}

fn make_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    // Also when it was there already: whoever made it may have died before this sync.
    fs::File::open(path.join(".."))?.sync_all()
}

pub fn lock_failure(path: &Path, error: TryLockError) -> io::Error {
    match error {
        TryLockError::WouldBlock => io::Error::new(
            io::ErrorKind::ResourceBusy,
            format!("{} is in use by another process", path.display()),
        ),
        TryLockError::Error(error) => error,
    }
}

pub fn file_names(path: &Path) -> io::Result<Vec<String>> {
    names(path, |kind| kind.is_file())
}

fn names(path: &Path, is_wanted: fn(fs::FileType) -> bool) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if is_wanted(entry.file_type()?) {
            names.extend(entry.file_name().into_string());
        }
    }
    names.sort();
    Ok(names)
}

impl Disk for OsDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Truncating in place would pull the pages from under anyone who has the old file mapped.
        match self.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let file = match self.open_with(name, OpenOptions::new().create_new(true)) {
            // The system says only that there is no space, while `df` shows plenty.
            Err(error) if error.kind() == StorageFull && matches!(self.free_files(), Ok(0)) => {
                return Err(io::Error::new(StorageFull, "the disk has no inodes left"));
            }
            opened => opened?,
        };
        inherit_owner(&file.0.handle, &file.0.path)?;
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let is_denial = |kind| matches!(kind, PermissionDenied | ReadOnlyFilesystem);
        match self.open_with(name, &mut OpenOptions::new()) {
            Err(error) if self.lock.is_none() && is_denial(error.kind()) => {
                Ok(Arc::new(OsFile(Named::open(self.path_of(name)?)?)))
            }
            opened => Ok(opened?),
        }
    }

    fn open_unshared(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        // A symbolic link is another name too.
        if !fs::symlink_metadata(self.path_of(name)?)?.is_file() {
            return Ok(None);
        }
        let file = self.open_with(name, &mut OpenOptions::new())?;
        let handle = &file.0.handle;
        let is_unshared = linux::is_open_only_here(handle) && handle.metadata()?.nlink() == 1;
        Ok(is_unshared.then_some(file))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        file_names(&self.path_of(".")?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path_of(from)?, self.path_of(to)?)
    }

    fn link(&self, name: &str, second: &str) -> io::Result<()> {
        fs::hard_link(self.path_of(name)?, self.path_of(second)?)
    }

    #[cfg(target_os = "linux")]
    fn swap(&self, one: &str, other: &str) -> io::Result<()> {
        use rustix::fs::{CWD, RenameFlags, renameat_with};
        let (one, other) = (self.path_of(one)?, self.path_of(other)?);
        match renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE) {
            // This is how a file system says that it cannot.
            Err(rustix::io::Errno::INVAL) => Err(io::ErrorKind::Unsupported.into()),
            swapped => Ok(swapped?),
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path_of(name)?)
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.handle.sync_all()?;
        self.check()
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        let path = self.path_of(name)?;
        make_folder(&path)?;
        let folder = Named::open(path)?;
        inherit_owner(&folder.handle, &folder.path)?;
        Ok(self.subfolder(folder))
    }

    fn existing_folder(&self, name: &str) -> io::Result<Option<Arc<dyn Disk>>> {
        let path = self.path_of(name)?;
        crate::is_there(&path)?.then(|| Ok(self.subfolder(Named::open(path)?))).transpose()
    }

    fn list_folders(&self) -> io::Result<Vec<String>> {
        // A link may lead to another volume. One that leads nowhere fails when it is opened.
        names(&self.path_of(".")?, |kind| kind.is_dir() || kind.is_symlink())
    }

    fn remove_folder(&self, name: &str) -> io::Result<()> {
        fs::remove_dir(self.path_of(name)?)
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let file = self.open_with(name, OpenOptions::new().append(true).create(true))?;
        inherit_owner(&file.0.handle, &file.0.path)?;
        // A second write of the rest could land after another process's.
        if (&file.0.handle).write(bytes)? < bytes.len() {
            return Err(io::Error::new(StorageFull, "the disk took only a part of a write"));
        }
        Ok(())
    }

    fn removal(&self) -> BoxFuture<'static, String> {
        let removal = self.removal.clone();
        Box::pin(async move { removal.wait().await.clone() })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder.handle)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    fn free_files(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder.handle)?;
        // A file system that makes inodes as it needs them counts none.
        Ok(if stats.f_files == 0 { u64::MAX } else { stats.f_favail })
    }
}

pub struct OsFile(pub Named);

#[cfg(target_os = "linux")]
impl OsFile {
    fn advise(&self, offset: u64, length: u64, advice: rustix::fs::Advice) {
        // A length of zero would mean the whole rest of the file.
        if let Some(length) = std::num::NonZero::new(length) {
            let _best_effort = rustix::fs::fadvise(&self.0.handle, offset, Some(length), advice);
        }
    }
}

impl File for OsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.handle.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn start_reading(&self, offset: u64, length: u64) {
        self.advise(offset, length, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn stop_caching(&self, offset: u64, length: u64) {
        self.advise(offset, length, rustix::fs::Advice::DontNeed);
    }

    fn read_into_cache(&self) {
        if mapping::populate(&self.0.handle).is_err() {
            let mut buffer = vec![0; 1 << 20];
            let mut offset = 0;
            while let Ok(read @ 1..) = self.0.handle.read_at(&mut buffer, offset) {
                offset += read as u64;
            }
        }
    }

    #[cfg(target_os = "linux")]
    fn is_cached(&self, offset: u64) -> bool {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let mut byte = [0];
        let buffers = &mut [io::IoSliceMut::new(&mut byte)];
        preadv2(&self.0.handle, buffers, offset, ReadWriteFlags::NOWAIT) != Err(Errno::AGAIN)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.handle.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.handle.metadata()?.len())
    }

    fn is_linked(&self) -> io::Result<bool> {
        Ok(std::os::unix::fs::MetadataExt::nlink(&self.0.handle.metadata()?) > 1)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.handle.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.handle.sync_data()?;
        // Afterwards, so that a loss during the sync shows too.
        self.0.check()
    }

    fn map(&self) -> io::Result<Bytes> {
        Ok(Bytes::from_owner(Mapping::new(&self.0.handle)?))
    }

    fn start_writeback(&self, offset: u64, length: u64) {
        linux::start_writeback(&self.0.handle, offset, length);
    }
}
