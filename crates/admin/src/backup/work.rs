//! A restore's scratch folder, and the exchange's keys, which it keeps between runs.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};

use crate::folder::Folder;
use crate::{Cluster, files};

const NAME: &str = ".restoring";

pub struct WorkFolder(Folder);

impl WorkFolder {
    pub fn of(cluster: &Cluster) -> Self {
        Self(cluster.folder(NAME))
    }

    pub fn make(&self) -> Result<()> {
        self.0.clone().made().map(drop)
    }

    pub fn keys(&self) -> Folder {
        Folder::at(self.0.file("keys"))
    }

    /// Where one run gathers its batches. No other run reads it, since it may hold any history.
    pub fn copy(&self) -> Folder {
        Folder::at(self.0.file("copy"))
    }

    pub fn discard(&self) -> Result<()> {
        discard(&self.0.path)
    }
}

/// Removes a folder so that no kill or power cut leaves a part of it under its name.
pub fn discard(path: &Path) -> Result<()> {
    let aside = path.with_added_extension("discarded");
    let remove = || {
        if files::is_there(&aside)? {
            fs::remove_dir_all(&aside)?;
        }
        if files::is_there(path)? {
            fs::rename(path, &aside)?;
            File::open(aside.join(".."))?.sync_all()?;
            fs::remove_dir_all(&aside)?;
        }
        anyhow::Ok(())
    };
    remove().with_context(|| format!("cannot remove {}", path.display()))
}
