//! A disk on which the archive alone can be kept from writing.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rootbook_io::{Disk, File};

pub struct StuckDisk {
    inner: Arc<dyn Disk>,
    is_archive: bool,
    is_stuck: Arc<AtomicBool>,
}

impl StuckDisk {
    pub fn new(inner: impl Disk + 'static, is_stuck: Arc<AtomicBool>) -> Self {
        Self { inner: Arc::new(inner), is_archive: false, is_stuck }
    }
}

impl Disk for StuckDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.is_archive && self.is_stuck.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.create(name)
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        let (inner, is_stuck) = (self.inner.folder(name)?, self.is_stuck.clone());
        Ok(Arc::new(Self { inner, is_archive: name == "archive", is_stuck }))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }

    fn free_files(&self) -> io::Result<u64> {
        self.inner.free_files()
    }
}
