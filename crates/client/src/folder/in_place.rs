//! Replacing a small file with one write and one sync, where a rename takes two syncs.
//!
//! The rest is done beforehand: the file's name is made durable, and so is a copy of its bytes. A
//! power cut can tear the write at the end of a sector, and the copy then gives what was there before.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rootbook_io::inherit_owner;

const SECTOR_BYTES: usize = 512;
const HASH_DIGITS: usize = 64;

/// A file that may be overwritten once.
pub struct Overwrite {
    path: PathBuf,
    /// Held open, so that no other file gets its inode.
    file: File,
    copied: Vec<u8>,
}

impl Overwrite {
    /// `None` unless the file `is_whole`, since a torn one needs the copy that is there.
    pub fn prepare(
        path: PathBuf,
        copy: &Path,
        is_whole: impl FnOnce(&[u8]) -> bool,
    ) -> io::Result<Option<Self>> {
        let mut file = File::options().read(true).write(true).open(&path)?;
        let mut copied = Vec::new();
        file.read_to_end(&mut copied)?;
        if !is_whole(&copied) {
            return Ok(None);
        }
        let copy = open_unshared(copy)?;
        copy.write_all_at(&copied, 0)?;
        if copy.metadata()?.len() > copied.len() as u64 {
            copy.set_len(copied.len() as u64)?;
        }
        copy.sync_data()?;
        File::open(path.parent().expect("a file is in a folder"))?.sync_all()?;
        Ok(Some(Self { path, file, copied }))
    }

    /// Whether `bytes` are now durable there. It writes nothing if the file has changed meanwhile.
    pub fn finish(self, bytes: &[u8]) -> io::Result<bool> {
        let is_unchanged = is_only_name(&self.path, &self.file)?
            && bytes.len() == self.copied.len()
            && fs::read(&self.path)? == self.copied;
        if !is_unchanged {
            return Ok(false);
        }
        self.file.write_all_at(bytes, 0)?;
        self.file.sync_data().map(|()| true)
    }
}

/// Whether `damaged` has one of the two sectors of `copy`, and another header's beside it. Each
/// sector differs from one header to the next, so no later write can then have been synced.
pub fn is_torn_from(damaged: &[u8], copy: &[u8]) -> bool {
    let mut sectors = damaged.chunks(SECTOR_BYTES).zip(copy.chunks(SECTOR_BYTES)).take(2);
    damaged.len() == copy.len()
        && sectors.any(|(one, other)| one == other)
        && damaged.iter().zip(copy).filter(|(one, other)| one != other).count() > HASH_DIGITS
        && damaged.trim_ascii_end().iter().all(u8::is_ascii_hexdigit)
}

/// A snapshot that is made of links must not change with the file.
fn is_only_name(path: &Path, file: &File) -> io::Result<bool> {
    let own = file.metadata()?;
    let named = fs::symlink_metadata(path)?;
    Ok(own.dev() == named.dev() && own.ino() == named.ino() && own.nlink() == 1)
}

fn open_unshared(path: &Path) -> io::Result<File> {
    match File::options().write(true).open(path) {
        Ok(file) if is_only_name(path, &file)? => return Ok(file),
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        _ => fs::remove_file(path)?,
    }
    let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    inherit_owner(&file, path).map(|()| file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_very_file_that_was_copied_is_overwritten() {
        let changes: [fn(&Path); 4] = [
            |_| {},
            |path| fs::write(path, "mid").unwrap(),
            |path| fs::hard_link(path, path.with_extension("snapshot")).unwrap(),
            |path| fs::remove_file(path).and_then(|()| fs::write(path, "old")).unwrap(),
        ];
        for (case, change) in changes.into_iter().enumerate() {
            let folder = tempfile::tempdir().unwrap();
            let [path, copy] = ["file", "copy"].map(|name| folder.path().join(name));
            fs::write(&path, "old").unwrap();
            let overwrite = Overwrite::prepare(path.clone(), &copy, |_| true).unwrap().unwrap();
            change(&path);
            assert_eq!(overwrite.finish(b"new").unwrap(), case == 0);
            assert_eq!(fs::read(path).unwrap() == b"new", case == 0);
            assert_eq!(fs::read(copy).unwrap(), b"old");
        }
    }
}
