//! A file that is written under a hidden name, and renamed once it is whole.
//!
//! A kill or a power cut leaves it behind, perhaps with a key or accounts in it. Its writer holds a
//! lock on it, so a later run can tell such a one from one that is being written.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use tempfile::{Builder, NamedTempFile};

const PREFIX: &str = ".rootbook-draft-";

pub fn create(folder: &Path, mode: u32) -> io::Result<NamedTempFile> {
    let mut builder = Builder::new();
    builder.prefix(PREFIX).permissions(Permissions::from_mode(mode));
    loop {
        let draft = builder.tempfile_in(folder)?;
        let _without_locks_none_is_removed = draft.as_file().lock();
        // Until it was locked, it looked abandoned.
        if draft.as_file().metadata()?.nlink() > 0 {
            return Ok(draft);
        }
    }
}

/// Any that cannot be removed, such as another user's, stays for a run that can.
pub fn remove_abandoned(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let is_draft = entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
            && entry.file_type().is_ok_and(|kind| kind.is_file());
        // NFS locks only a file that is open for writing.
        if is_draft
            && let Ok(file) = File::options().write(true).open(entry.path())
            && file.try_lock().is_ok()
        {
            let _left_for_a_later_run = fs::remove_file(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_that_is_being_written_stays_and_so_does_any_other_file() {
        let folder = tempfile::tempdir().unwrap();
        let (draft, other) = (create(folder.path(), 0o600).unwrap(), folder.path().join(".tmp1"));
        fs::write(&other, "").unwrap();
        remove_abandoned(folder.path());
        assert!(draft.path().exists() && other.exists());
    }
}
