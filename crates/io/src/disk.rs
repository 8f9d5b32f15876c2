//! Files, and exactly what a power cut may do to them.
//!
//! Until [`File::sync`] returns, any part of a write may be lost. Until [`Disk::sync`] returns, a
//! create, rename, swap or remove may be undone. A call that fails may have taken effect all the same.
//! Every call blocks, so async code makes it through [`Workers`](crate::Workers).

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, pending};

/// One folder. Names hold no `/`.
pub trait Disk: Send + Sync {
    /// Makes an empty file, in place of any other of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens a file to read and write. It stays readable after it is removed or replaced.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the folder's names durable.
    fn sync(&self) -> io::Result<()>;
    /// A subfolder, durably made if it is missing.
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>>;
    fn free_bytes(&self) -> io::Result<u64>;

    /// How many more files can be made: the free inodes, where those can run out.
    fn free_files(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    /// Ends, with the reason, once a call has found that this folder or a subfolder was removed.
    /// One that was renamed or mounted over may come back, but no call on a removed one can succeed again.
    fn removal(&self) -> BoxFuture<'static, String> {
        Box::pin(pending())
    }

    /// Gives each of two files the other's name, in one step. Fails with `Unsupported`, and does
    /// nothing, where that cannot be done.
    fn swap(&self, _one: &str, _other: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Gives a file a second name, which must be new. Fails where that cannot be done.
    fn link(&self, _name: &str, _second: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Adds to the end of a file, which is made if it is missing. Appends by several processes do not
    /// mix, and each is over before the next begins. After an error, a first part may have landed.
    fn append(&self, _name: &str, _bytes: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// A subfolder, if it is there. One with no file under it may pass for none.
    fn existing_folder(&self, _name: &str) -> io::Result<Option<Arc<dyn Disk>>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// The names of the subfolders, sorted. Those with no file under them may be left out.
    fn list_folders(&self) -> io::Result<Vec<String>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Fails unless the subfolder is empty.
    fn remove_folder(&self, _name: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Opens a file only if it is certain that writing over it would surprise nobody: it has no
    /// other name, and no process has it open or mapped, this one included.
    fn open_unshared(&self, _name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(None)
    }

    /// The whole of a small file, or `None` if there is no such file.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut contents = vec![0; file.size()? as usize];
        file.read_at(0, &mut contents)?;
        Ok(Some(contents))
    }

    /// Durably replaces a small file. A crash leaves the old contents or the new.
    fn replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let draft_name = format!("{name}.draft");
        let draft = self.create(&draft_name)?;
        if let Err(error) = draft.write_at(0, contents).and_then(|()| draft.sync()) {
            // On a full disk, it would keep the last free bytes.
            let _the_next_draft_replaces_it = self.remove(&draft_name);
            return Err(error);
        }
        self.rename(&draft_name, name)?;
        self.sync()
    }
}

pub trait File: Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Fills `buffer` with the (offset, length) `ranges`, one after another. A real disk is asked
    /// for them all before any is waited for.
    fn read_many(&self, ranges: &[(u64, usize)], buffer: &mut [u8]) -> io::Result<()> {
        ranges.iter().for_each(|&(offset, length)| self.start_reading(offset, length as u64));
        ranges.iter().try_fold(0, |filled, &(offset, length)| {
            self.read_at(offset, &mut buffer[filled..filled + length]).map(|()| filled + length)
        })?;
        Ok(())
    }
    /// Starts to bring a range into the page cache, without waiting.
    fn start_reading(&self, _offset: u64, _length: u64) {}
    /// Lets the page cache drop a range that has been read or synced, and will not be wanted soon.
    fn stop_caching(&self, _offset: u64, _length: u64) {}
    /// Brings the whole file into the page cache, in as few reads as the disk allows.
    fn read_into_cache(&self) {}
    /// False if reading the byte at `offset` is known to have to wait for the disk.
    fn is_cached(&self, _offset: u64) -> bool {
        true
    }
    /// Writes all of `bytes`. After an error, any part of them may have landed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    /// Whether a [link](Disk::link) has given it more than one name.
    fn is_linked(&self) -> io::Result<bool>;
    /// Cuts the file, or extends it with zeros.
    fn resize(&self, size: u64) -> io::Result<()>;
    /// After an error, earlier writes may be gone for good even if a later sync succeeds. It is an
    /// error if the name that the file was opened by no longer leads to it.
    fn sync(&self) -> io::Result<()>;
    /// The contents of a file that will not change while they are held, without copying them. A page
    /// that the disk cannot read turns to zeros, even after it was first read, so copy first and
    /// then check.
    fn map(&self) -> io::Result<Bytes>;
    /// Starts writing a range out without waiting, so that a later sync has little left to do and
    /// does not hold up the log's.
    fn start_writeback(&self, _offset: u64, _length: u64) {}
}
