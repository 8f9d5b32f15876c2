//! A file with no name, so that no balance stays on the disk however the command ends.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use rootbook_io::File;

struct ScratchFile(fs::File);

pub fn scratch_file(folder: &Path) -> io::Result<Arc<dyn File>> {
    Ok(Arc::new(ScratchFile(tempfile::tempfile_in(folder)?)))
}

impl File for ScratchFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn is_linked(&self) -> io::Result<bool> {
        Ok(false)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.set_len(size)
    }

    /// Nothing could open it after a power cut.
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn map(&self) -> io::Result<Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
