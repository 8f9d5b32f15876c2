//! Reaching the store's top folder.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rootbook_io::{Disk, Entropy, Lane, OsDisk, SystemEntropy, Workers};

use crate::error::{StoreError, StoreErrorKind};

/// Tells a store from the empty folder under a volume that is not mounted. No object has this name.
const MARKER: &str = "ROOTBOOK-STORE";

#[derive(Clone)]
pub struct Folder {
    root: Root,
    workers: Arc<dyn Workers>,
    entropy: Arc<dyn Entropy>,
    /// See [`Access::confirming`](crate::Access::confirming).
    pub(super) confirms: bool,
}

#[derive(Clone)]
enum Root {
    Path(PathBuf),
    /// It needs no marker.
    Downloaded(PathBuf),
    Disk(Arc<dyn Disk>),
}

impl Folder {
    /// Touches nothing. Calls fail until somebody has called [`Self::make`].
    pub fn at(path: PathBuf, workers: Arc<dyn Workers>) -> Self {
        Self { root: Root::Path(path), workers, entropy: Arc::new(SystemEntropy), confirms: true }
    }

    /// For reading the objects that a tool has fetched from a bucket, which has no marker.
    pub fn downloaded(path: PathBuf, workers: Arc<dyn Workers>) -> Self {
        Self { root: Root::Downloaded(path.clone()), ..Self::at(path, workers).confirming(false) }
    }

    pub fn on(disk: Arc<dyn Disk>, workers: Arc<dyn Workers>, entropy: Arc<dyn Entropy>) -> Self {
        Self { root: Root::Disk(disk), workers, entropy, confirms: true }
    }

    #[must_use]
    pub fn confirming(self, confirms: bool) -> Self {
        Self { confirms, ..self }
    }

    /// Whether [`Self::make`] was ever called there. Blocks.
    pub fn is_at(path: &Path) -> io::Result<bool> {
        rootbook_io::is_there(&path.join(MARKER))
    }

    /// Makes the folder a store, if it is not one already. Only founding a store may call this.
    pub async fn make(&self) -> Result<(), StoreError> {
        let root = self.root.clone();
        let made = self.workers.run(Lane::Disk, move || {
            let disk = match root {
                Root::Path(path) | Root::Downloaded(path) => {
                    make_folders(&std::path::absolute(path)?)?
                }
                Root::Disk(disk) => disk,
            };
            disk.append(MARKER, &[])?;
            disk.sync()
        });
        made.await.map_err(|error| self.explain(&error))
    }

    pub(super) fn is_on_a_real_disk(&self) -> bool {
        matches!(self.root, Root::Path(_))
    }

    pub(super) fn path(&self) -> Option<PathBuf> {
        if let Root::Path(path) = &self.root { Some(path.clone()) } else { None }
    }

    pub(super) fn random(&self) -> u64 {
        self.entropy.next_u64()
    }

    pub(super) async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(Arc<dyn Disk>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let root = self.root.clone();
        let done = self.workers.run(Lane::Disk, move || {
            let missing = || io::Error::other("no store is there. Is its volume mounted?");
            job(if_there(root.open())?.ok_or_else(missing)?)
        });
        done.await.map_err(|error| self.explain(&error))
    }

    fn explain(&self, error: &io::Error) -> StoreError {
        let (kind, advice) = match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => (
                StoreErrorKind::Denied,
                ". This user must be able to read, write and make hard links there",
            ),
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => (StoreErrorKind::Full, ""),
            ErrorKind::InvalidData => (StoreErrorKind::Damaged, ""),
            ErrorKind::Unsupported | ErrorKind::NotADirectory | ErrorKind::IsADirectory => {
                (StoreErrorKind::Misconfigured, "")
            }
            _ => (StoreErrorKind::Unreachable, ""),
        };
        match &self.root {
            Root::Path(path) | Root::Downloaded(path) => {
                StoreError::new(kind, format!("{}: {error}{advice}", path.display()))
            }
            Root::Disk(_) => StoreError::new(kind, format!("{error}{advice}")),
        }
    }
}

impl Root {
    fn open(self) -> io::Result<Arc<dyn Disk>> {
        let disk = match self {
            Self::Path(path) => Arc::new(OsDisk::shared(&path)?),
            Self::Downloaded(path) => return Ok(Arc::new(OsDisk::shared(&path)?)),
            Self::Disk(disk) => disk,
        };
        disk.open(MARKER)?;
        Ok(disk)
    }
}

/// One at a time, so that each is durable.
fn make_folders(path: &Path) -> io::Result<Arc<dyn Disk>> {
    match (OsDisk::shared(path), path.parent(), path.file_name().and_then(|name| name.to_str())) {
        (Err(error), Some(parent), Some(name)) if error.kind() == ErrorKind::NotFound => {
            make_folders(parent)?.folder(name)
        }
        (opened, ..) => Ok(Arc::new(opened?)),
    }
}

pub fn if_there<T>(answer: io::Result<T>) -> io::Result<Option<T>> {
    match answer {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        answer => answer.map(Some),
    }
}
