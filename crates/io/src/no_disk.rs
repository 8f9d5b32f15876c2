//! The disk of a command that keeps no data folder.

use std::io;
use std::sync::Arc;

use crate::disk::{Disk, File};

/// Always empty. Every change fails, so that nothing can believe that it has stored something.
pub struct NoDisk;

fn refuse<T>() -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "this command has no data folder"))
}

impl Disk for NoDisk {
    fn create(&self, _name: &str) -> io::Result<Arc<dyn File>> {
        refuse()
    }

    fn open(&self, _name: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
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
        Ok(Arc::new(Self))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subfolder_reads_as_empty_and_takes_no_file() {
        let folder = NoDisk.folder("any").unwrap();
        assert_eq!(folder.read("file").unwrap(), None);
        assert_eq!(folder.replace("file", b"").unwrap_err().kind(), io::ErrorKind::Unsupported);
    }
}
