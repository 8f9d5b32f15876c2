//! Reading and durably writing the small files of a cluster folder.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rootbook_io::inherit_owner;
use tempfile::{Builder, TempDir};

use super::draft_file;

/// What an empty volume has at its top.
pub const LOST_AND_FOUND: &str = "lost+found";
const DRAFT: &str = ".draft-of-rootbook-";
/// A draft that is complete, while its contents are moved out into the folder that it is in.
const WHOLE_DRAFT: &str = ".draft-of-rootbook-whole";

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Readers {
    Owner,
    Anyone,
}

pub fn is_there(path: &Path) -> Result<bool> {
    rootbook_io::is_there(path).with_context(|| format!("cannot reach {}", path.display()))
}

/// Whether `path` is missing, an empty folder or an empty volume. An unfinished draft is nothing.
pub fn is_free(path: &Path) -> Result<bool> {
    is_free_but_for(path, LOST_AND_FOUND)
}

/// [`is_free`], whether or not it holds `file`.
pub fn is_free_but_for(path: &Path, file: &str) -> Result<bool> {
    if !is_there(path)? {
        return Ok(true);
    }
    let names = fs::read_dir(path).and_then(|all| all.map(|one| Ok(one?.file_name())).collect());
    match names {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(false),
        names => {
            let names: Vec<_> = names.with_context(|| format!("cannot list {}", path.display()))?;
            Ok(names.iter().all(|name| name == file || name == LOST_AND_FOUND || is_draft(name)))
        }
    }
}

/// Without the byte-order mark that some editors add.
pub fn read(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Reads a file and makes sense of it, naming the file in any error.
pub fn parse<T, E: Into<anyhow::Error>>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T> {
    parse(&read(path)?).map_err(Into::into).with_context(|| format!("in {}", path.display()))
}

/// Replaces a file in one step, so that a running node never reads half of it.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>, readers: Readers) -> Result<()> {
    let mode = match readers {
        Readers::Owner => 0o600,
        Readers::Anyone => 0o644,
    };
    let write = || -> std::io::Result<()> {
        draft_file::remove_abandoned(parent(path));
        let mut draft = draft_file::create(parent(path), mode)?;
        inherit_owner(draft.as_file(), draft.path())?;
        draft.write_all(contents.as_ref())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(parent(path))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn make_private_folder(path: &Path) -> Result<()> {
    let made = DirBuilder::new().mode(0o700).create(path);
    let made = made.and_then(|()| inherit_owner(&File::open(path)?, path));
    made.with_context(|| format!("cannot make {}", path.display()))
}

/// Copies a folder's contents, sharing nothing with the original that a fault could reach.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    copy_some(from, to, |_| true)
}

/// [`copy_folder`], of only those names in `from` that are wanted.
pub fn copy_some(from: &Path, to: &Path, is_wanted: impl Fn(&OsStr) -> bool) -> Result<()> {
    make_private_folder(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if !is_wanted(&entry.file_name()) {
            continue;
        } else if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &target)?;
        } else {
            copy_file(&entry.path(), &target)?;
        }
    }
    Ok(File::open(to)?.sync_all()?)
}

/// The copy is synced, but not its folder.
pub fn copy_file(from: &Path, to: &Path) -> Result<()> {
    let copied = fs::copy(from, to).and_then(|_| {
        // The original may be read-only, or readable by anyone.
        fs::set_permissions(to, Permissions::from_mode(0o600))?;
        let copy = File::open(to)?;
        inherit_owner(&copy, to).and_then(|()| copy.sync_all())
    });
    copied.with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Locks `folder`, and removes the drafts that killed runs have left in it.
fn take_over(folder: &Path) -> Result<File> {
    let lock = lock(folder)?;
    remove_drafts(folder).map(|()| lock)
}

fn lock(folder: &Path) -> Result<File> {
    let lock = File::open(folder)?;
    ensure!(
        !matches!(lock.try_lock(), Err(TryLockError::WouldBlock)),
        "another process is using it"
    );
    Ok(lock)
}

/// Moves the rest of a whole draft into `folder`, if a killed run began to, and says whether it did.
pub fn finish_killed_draft(folder: &Path) -> Result<bool> {
    let draft = folder.join(WHOLE_DRAFT);
    match fs::metadata(&draft).map_err(|error| (error.kind(), error)) {
        Ok(_) => {}
        Err((std::io::ErrorKind::NotFound | std::io::ErrorKind::NotADirectory, _)) => {
            return Ok(false);
        }
        Err((_, error)) => {
            return Err(error).with_context(|| format!("cannot read {}", folder.display()));
        }
    }
    let finish = || {
        let _alone = lock(folder)?;
        for entry in fs::read_dir(&draft)? {
            // Something else has used the folder since.
            if is_there(&folder.join(entry?.file_name()))? {
                return Ok(false);
            }
        }
        move_out(&draft, folder)?;
        anyhow::Ok(true)
    };
    Ok(!is_free(folder)?
        && finish().with_context(|| format!("cannot write {}", folder.display()))?)
}

fn move_out(draft: &Path, folder: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(draft)?.collect::<Result<Vec<_>, _>>()? {
        fs::rename(entry.path(), folder.join(entry.file_name()))?;
    }
    fs::remove_dir(draft)?;
    File::open(folder)?.sync_all()
}

/// The caller must know that no draft in `folder` is still being built.
pub fn remove_drafts(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()? {
        if is_draft(&entry.file_name()) {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

fn is_draft(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(DRAFT.as_bytes())
}

/// A folder that is built under another name, and either appears whole or not at all.
pub struct DraftFolder<'a> {
    target: &'a Path,
    folder: TempDir,
    /// Shows that the draft inside `target` is not one that a killed run has left.
    lock: Option<File>,
}

impl<'a> DraftFolder<'a> {
    /// `target` must be missing or empty.
    pub fn of(target: &'a Path) -> Result<Self> {
        finish_killed_draft(target)?;
        ensure!(is_free(target)?, "{} already exists and is not empty", target.display());
        let lock = is_there(target)?.then(|| take_over(target)).transpose();
        let lock = lock.with_context(|| format!("cannot write in {}", target.display()))?;
        Ok(Self { lock, ..Self::joining(target)? })
    }

    /// Its contents join whatever `target` holds, and must have other names.
    pub fn joining(target: &'a Path) -> Result<Self> {
        Self::with_prefix(target, DRAFT)
    }

    /// Like [`Self::joining`], for a caller that later looks for what a killed run has left.
    pub fn with_prefix(target: &'a Path, prefix: &str) -> Result<Self> {
        // An existing folder may be a mount point or somebody's working directory, which a rename
        // cannot replace. Then the draft is made inside it.
        let place = if is_there(target)? { target } else { parent(target) };
        let folder = fs::create_dir_all(place)
            .and_then(|()| Builder::new().prefix(prefix).tempdir_in(place));
        let folder = folder.and_then(|folder| {
            if place == target {
                inherit_owner(&File::open(folder.path())?, folder.path())?;
            }
            Ok(folder)
        });
        let folder = folder.with_context(|| format!("cannot write in {}", place.display()))?;
        Ok(Self { target, folder, lock: None })
    }

    /// For a member's folder, in which an operator may later put keys of their own.
    pub fn private(self) -> Result<Self> {
        fs::set_permissions(self.path(), Permissions::from_mode(0o700))?;
        Ok(self)
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn finish(self) -> Result<()> {
        let finish = || {
            File::open(self.path())?.sync_all()?;
            if !rootbook_io::is_there(self.target)? {
                fs::rename(self.path(), self.target)?;
                return File::open(parent(self.target))?.sync_all();
            }
            if self.lock.is_none() {
                return move_out(self.path(), self.target);
            }
            // No one rename fills the folder, so this one tells a later run to go on.
            let whole = self.target.join(WHOLE_DRAFT);
            fs::rename(self.path(), &whole)?;
            File::open(self.target)?.sync_all()?;
            move_out(&whole, self.target)
        };
        finish().with_context(|| format!("cannot write {}", self.target.display()))
    }
}
