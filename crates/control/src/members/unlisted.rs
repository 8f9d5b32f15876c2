//! Folders that a command wrote for new members, and was killed before it could list them.
//!
//! A member's folder appears whole, but with no roster: it gets one only after the exchange's own
//! roster lists it. So a folder with no roster and no data, that the exchange does not list, holds a
//! key that nobody knows. The next run takes its name and replaces it.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rootbook_rpc::Roster;

use crate::files::{self, DraftFolder};
use crate::{Control, folder};

/// Begins the name of a member's folder while it is being written or deleted.
const UNFINISHED: &str = ".unfinished-";

impl Control {
    pub(crate) fn is_name_free(&self, name: &str, roster: &Roster) -> Result<bool> {
        let folder = self.folder(name);
        Ok(roster.named(name).is_none()
            && (!folder.is_there()?
                || !folder.has(folder::ROSTER)?
                    && folder.has(folder::CONFIG)?
                    && files::is_free(&folder.data())?))
    }

    /// `path` is the folder of a [free name](Self::is_name_free), and the cluster folder is locked.
    pub(crate) fn draft_of_member<'a>(&self, path: &'a Path) -> Result<DraftFolder<'a>> {
        let discard = || {
            for entry in fs::read_dir(self.path())? {
                let entry = entry?;
                if entry.file_name().as_encoded_bytes().starts_with(UNFINISHED.as_bytes()) {
                    fs::remove_dir_all(entry.path())?;
                }
            }
            if files::is_there(path)? {
                // Renamed first, so that no folder is ever half there under a member's name.
                let old = self.path().join(format!("{UNFINISHED}old"));
                fs::rename(path, &old).and_then(|()| fs::remove_dir_all(&old))?;
            }
            anyhow::Ok(())
        };
        discard().with_context(|| format!("cannot replace {}", path.display()))?;
        DraftFolder::with_prefix(path, UNFINISHED)?.private()
    }
}
