//! A folder of numbered statements, with an index of whose they are.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rootbook_protocol::Account;

use super::writer::Format;
use crate::listing::{Cell, Listing, ListingFlags, Row};

pub const INDEX: &str = "index.csv";
const INDEX_COLUMNS: [&str; 3] = ["account", "file", "changes"];
/// Each further million go in a subfolder, since ext4 refuses a folder's names after about ten.
const FOLDER_FILES: u64 = 1_000_000;

pub struct Folder<'a> {
    path: &'a Path,
    format: Format,
    index: Listing,
    count: u64,
}

/// It is open only while it is written to, since there are more of them than descriptors.
#[derive(Clone)]
pub struct Unfinished(PathBuf);

impl Write for Unfinished {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        File::options().append(true).create(true).mode(0o600).open(&self.0)?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// One call for the whole file system, where a sync of each file would take as long as making it.
#[cfg(target_os = "linux")]
fn sync_all_in(folder: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(folder)?)?)
}

#[cfg(not(target_os = "linux"))]
fn sync_all_in(_: &Path) -> io::Result<()> {
    rustix::fs::sync();
    Ok(())
}

fn make_folder(path: &Path) -> Result<()> {
    let made = DirBuilder::new().mode(0o700).create(path);
    made.with_context(|| format!("cannot make the folder {}", path.display()))
}

fn subfolder_of(number: u64) -> String {
    match number / FOLDER_FILES {
        0 => String::new(),
        millions => format!("{millions:02}/"),
    }
}

impl<'a> Folder<'a> {
    pub fn make(path: &'a Path, format: Format) -> Result<Self> {
        make_folder(path)?;
        let index = ListingFlags::to(path.join(INDEX)).start(&INDEX_COLUMNS)?;
        Ok(Self { path, format, index, count: 0 })
    }

    /// An account may be any text, so it makes no file name.
    fn name(&self, number: u64) -> String {
        format!("{}{number:08}.{}", subfolder_of(number), self.format.extension())
    }

    fn unfinished(&self, number: u64) -> PathBuf {
        self.path.join(self.name(number) + ".unfinished")
    }

    /// To be written, and then [added](Self::add).
    pub fn next_files(&self, count: usize) -> Result<Vec<Unfinished>> {
        let file = |number: u64| {
            if number.is_multiple_of(FOLDER_FILES) {
                make_folder(&self.path.join(subfolder_of(number)))?;
            }
            Ok(Unfinished(self.unfinished(number)))
        };
        (self.count + 1..).take(count).map(file).collect()
    }

    /// Takes each one's account and number of changes.
    pub fn add<'b>(&mut self, written: impl Iterator<Item = (&'b Account, u64)>) -> Result<()> {
        sync_all_in(self.path).context("cannot write the statements")?;
        for (account, changes) in written {
            self.count += 1;
            let name = self.name(self.count);
            let renamed = fs::rename(self.unfinished(self.count), self.path.join(&name));
            renamed.context("cannot write the statement")?;
            let cells = [Cell::Text(account.as_str()), Cell::Ours(name), Cell::Count(changes)];
            self.index.write_row(Row { columns: &INDEX_COLUMNS, cells: &cells })?;
        }
        Ok(())
    }

    /// Gives the number of statements.
    pub fn finish(self) -> Result<u64> {
        self.index.finish()?;
        Ok(self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_millionth_statement_begins_a_subfolder() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("out");
        let mut folder = Folder { count: 999_998, ..Folder::make(&path, Format::Json).unwrap() };
        folder.next_files(2).unwrap().iter_mut().for_each(|file| file.write_all(b"{}").unwrap());
        let account = "kim".parse().unwrap();
        folder.add([(&account, 0); 2].into_iter()).unwrap();
        folder.finish().unwrap();
        for name in ["00999999.json", "01/01000000.json"] {
            assert!(path.join(name).exists());
            assert!(fs::read_to_string(path.join(INDEX)).unwrap().contains(&format!(",{name},")));
        }
    }
}
