//! The file that `--out` names.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rootbook_client::folder::draft_file;
use tempfile::{NamedTempFile, TempPath};

/// Only its owner can read it, and it takes the path's place only once it is whole.
pub struct OutFile {
    file: File,
    /// None for a pipe, a device or an open descriptor, which must be written to and never replaced.
    draft: Option<TempPath>,
    target: PathBuf,
}

impl OutFile {
    /// Call it first, so that a bad path is reported before the long work.
    pub fn start(path: &Path) -> Result<Self> {
        // A rename would replace a link, and leave the file that it names as it was.
        let target = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let is_special = fs::metadata(&target).is_ok_and(|about| !about.is_file());
        let shared = |stream: BorrowedFd| Ok((File::from(stream.try_clone_to_owned()?), None));
        let opened = match (descriptor_named_by(path), target.parent().filter(|_| !is_special)) {
            // Opening these again would give a position of our own, which later output overwrites.
            (Some(1), _) => shared(io::stdout().as_fd()),
            (Some(2), _) => shared(io::stderr().as_fd()),
            (None, Some(folder)) => {
                draft_file::remove_abandoned(folder);
                let parts = draft_file::create(folder, 0o600).map(NamedTempFile::into_parts);
                parts.map(|(file, draft)| (file, Some(draft)))
            }
            _ => File::options().append(true).open(path).map(|file| (file, None)),
        };
        let (file, draft) = opened.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { file, draft, target })
    }

    pub fn writer(&self) -> Result<impl Write + Send + use<>> {
        Ok(self.file.try_clone()?)
    }

    /// Durably. Any buffer over a [`Self::writer`] must have been flushed.
    pub fn finish(self) -> Result<()> {
        let Some(draft) = self.draft else { return Ok(()) };
        let install = || -> io::Result<()> {
            self.file.sync_all()?;
            draft.persist(&self.target)?;
            File::open(self.target.parent().expect("the draft was in it"))?.sync_all()
        };
        install().with_context(|| format!("cannot write {}", self.target.display()))
    }
}

/// The number in `/dev/fd/N`, if `path` is that or leads to it, as `/dev/stdout` does.
fn descriptor_named_by(path: &Path) -> Option<u32> {
    const MOST_LINKS: usize = 40;
    let descriptors = fs::canonicalize("/dev/fd").ok()?;
    let follow = |link: &PathBuf| Some(link.parent()?.join(fs::read_link(link).ok()?));
    let mut hops = std::iter::successors(std::path::absolute(path).ok(), follow).take(MOST_LINKS);
    hops.find_map(|hop| {
        let is_descriptor = fs::canonicalize(hop.parent()?).ok()? == descriptors;
        hop.file_name().filter(|_| is_descriptor)?.to_str()?.parse().ok()
    })
}
