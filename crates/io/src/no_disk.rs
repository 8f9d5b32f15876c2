//! The disk of a command that keeps no data folder.

use std::io;
use std::sync::Arc;

use crate::disk::{Disk, File};

/// Fails every call, so that nothing can believe that it has stored something.
pub struct NoDisk;

fn refuse<T>() -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "this command has no data folder"))
}

impl Disk for NoDisk {
    fn create(&self, _name: &str) -> io::Result<Arc<dyn File>> {
        refuse()
    }

    fn open(&self, _name: &str) -> io::Result<Arc<dyn File>> {
        refuse()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        refuse()
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        refuse()
    }

    fn folder(&self, _name: &str) -> io::Result<Arc<dyn Disk>> {
        refuse()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        refuse()
    }
}
