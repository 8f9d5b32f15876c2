//! Objects as files. A draft is synced, and then given its name by a link, which fails if the name
//! is taken.
//!
//! The draft keeps its own name until the new one is synced. So whoever meets an object with two names
//! syncs it for a writer that is slow or dead, and nobody is shown what a power cut could take.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use rootbook_io::Disk;

use super::reserve;
use super::root::{Folder, if_there};
use crate::error::StoreError;
use crate::objects::{Creation, Objects, Room, check_name, check_prefix, within};

#[async_trait]
impl Objects for Folder {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        check_name(name)?;
        let name = name.to_owned();
        let mark = self.random();
        let left = reserve::left_by(&name).filter(|_| self.is_on_a_real_disk());
        self.run(move |root| {
            let (parents, file) = split(&name);
            let write = || {
                let folder =
                    parents.iter().try_fold(root.clone(), |folder, part| folder.folder(part))?;
                create(&*folder, file, mark, &bytes)
            };
            match left {
                Some(left) => reserve::spend_on(&*root, (bytes.len(), left), write),
                None => write(),
            }
        })
        .await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.read_range(name, 0..u64::MAX).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        check_name(name)?;
        let (name, confirms) = (name.to_owned(), self.confirms);
        self.run_past_removals(move |root| {
            let (parents, file) = split(&name);
            let Some(folders) = descend(root, &parents)? else { return Ok(None) };
            let Some(file) = if_there(folders[parents.len()].open(file))? else { return Ok(None) };
            if file.is_linked()? {
                sync_for_a_writer(&*folders[parents.len()], confirms)?;
            }
            let range = within(&range, file.size()?);
            let mut bytes = vec![0; range.len()];
            file.read_at(range.start as u64, &mut bytes)?;
            Ok(Some(bytes.into()))
        })
        .await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        check_prefix(prefix)?;
        let prefix = prefix.to_owned();
        let (after, confirms) = (after.unwrap_or_default().to_owned(), self.confirms);
        self.run_past_removals(move |root| {
            let mut listing = Listing { after: after.clone(), limit, confirms, names: Vec::new() };
            let (parents, _) = split(&prefix);
            if let Some(folders) = descend(root, &parents)? {
                listing.walk(&*folders[parents.len()], &prefix)?;
            }
            Ok(listing.names)
        })
        .await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        check_name(name)?;
        let name = name.to_owned();
        self.run_past_removals(move |root| {
            let (parents, file) = split(&name);
            let Some(folders) = descend(root, &parents)? else { return Ok(()) };
            if_there(folders[parents.len()].remove(file))?;
            remove_drafts(&*folders[parents.len()], file)?;
            folders[parents.len()].sync()?;
            let _stops_at_a_folder_in_use = remove_empty_folders(&folders, &parents);
            Ok(())
        })
        .await
    }

    async fn room(&self) -> Result<Room, StoreError> {
        if !self.is_on_a_real_disk() {
            return Ok(Room::Endless);
        }
        let bytes = self.run(|root| root.free_bytes()).await?;
        Ok(Room::Free { bytes, held_back: reserve::MOST_BYTES })
    }
}

impl Folder {
    /// A job fails if a removal takes away an emptied folder that it has open. The next try finds
    /// that folder absent, but may meet the same in the one above.
    async fn run_past_removals<T: Send + 'static>(
        &self,
        job: impl Fn(Arc<dyn Disk>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        const RETRIES: usize = 8;
        self.run(move |root| {
            (0..RETRIES).fold(job(root.clone()), |answer, _| match answer {
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::Other | io::ErrorKind::NotFound) =>
                {
                    job(root.clone())
                }
                answer => answer,
            })
        })
        .await
    }
}

fn split(name: &str) -> (Vec<&str>, &str) {
    match name.rsplit_once('/') {
        Some((parents, file)) => (parents.split('/').collect(), file),
        None => (Vec::new(), name),
    }
}

/// `root` and each folder on the way down, if all are there.
fn descend(root: Arc<dyn Disk>, parts: &[&str]) -> io::Result<Option<Vec<Arc<dyn Disk>>>> {
    let mut folders = vec![root];
    for (depth, part) in parts.iter().enumerate() {
        let Some(next) = folders[depth].existing_folder(part)? else { return Ok(None) };
        folders.push(next);
    }
    Ok(Some(folders))
}

/// The name that a draft is meant to have.
fn target_of(draft: &str) -> Option<&str> {
    Some(draft.strip_prefix(".draft-")?.split_once('-')?.1)
}

fn create(folder: &dyn Disk, name: &str, mark: u64, bytes: &[u8]) -> io::Result<Creation> {
    let is_taken = || if_there(folder.open(name)).map(|file| file.is_some());
    let draft = format!(".draft-{mark:016x}-{name}");
    let creation = if is_taken()? {
        Creation::Taken
    } else if let Err(error) = write_and_link(folder, &draft, name, bytes) {
        // A winner removes the other drafts, so a race can be lost at any step.
        if !is_taken()? {
            // On a full disk, it would keep the last free bytes.
            let _best_effort = folder.remove(&draft);
            return Err(error);
        }
        Creation::Taken
    } else {
        Creation::Created
    };
    // Also for a name that was taken, since its writer may have died before this step.
    folder.sync()?;
    remove_drafts(folder, name).map(|()| creation)
}

fn remove_drafts(folder: &dyn Disk, name: &str) -> io::Result<()> {
    for draft in folder.list()?.iter().filter(|file| target_of(file) == Some(name)) {
        if_there(folder.remove(draft))?;
    }
    Ok(())
}

fn sync_for_a_writer(folder: &dyn Disk, confirms: bool) -> io::Result<()> {
    match folder.sync() {
        // A file system that takes no writes may take no syncs either.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem && !confirms => Ok(()),
        synced => synced,
    }
}

fn write_and_link(folder: &dyn Disk, draft: &str, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = folder.create(draft)?;
    file.write_at(0, bytes)?;
    file.sync()?;
    folder.link(draft, name)
}

/// Drafts that nobody finished go with their folder's last object. A create that is under way in
/// that folder then fails, and is safe to repeat.
fn remove_empty_folders(folders: &[Arc<dyn Disk>], parts: &[&str]) -> io::Result<()> {
    let deepest = &folders[parts.len()];
    let files = deepest.list()?;
    if files.iter().all(|file| target_of(file).is_some()) {
        files.iter().try_for_each(|draft| deepest.remove(draft))?;
    }
    folders.iter().zip(parts).rev().try_for_each(|(parent, part)| parent.remove_folder(part))
}

struct Listing {
    after: String,
    limit: usize,
    confirms: bool,
    names: Vec<String>,
}

impl Listing {
    /// Opens only the folders that can hold the names that are wanted.
    fn walk(&mut self, folder: &dyn Disk, prefix: &str) -> io::Result<()> {
        let mut entries = folder.list()?;
        if entries.iter().any(|file| target_of(file).is_some()) {
            sync_for_a_writer(folder, self.confirms)?;
        }
        entries.extend(folder.list_folders()?.into_iter().map(|name| name + "/"));
        entries.retain(|entry| check_name(entry.trim_end_matches('/')).is_ok());
        entries.sort();
        for entry in entries {
            if self.names.len() == self.limit {
                break;
            }
            let name = format!("{prefix}{entry}");
            match entry.strip_suffix('/') {
                None if name > self.after => self.names.push(name),
                Some(part) if name > self.after || self.after.starts_with(&name) => {
                    if let Some(inner) = folder.existing_folder(part)? {
                        self.walk(&*inner, &name)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
