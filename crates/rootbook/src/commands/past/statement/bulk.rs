//! `statement --accounts`: a folder of statements, from few passes over the history.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use rootbook_books::{Accounts, Columns, Input};
use rootbook_history::StatementOrder;
use serde_json::json;

use super::writer::{Format, Writer};
use crate::commands::past::Asker;
use crate::input::{in_file, name_of};
use crate::listing::{Cell, ListingFlags, Row};
use crate::output::{Output, counted};

/// With 200 assets that is 40,000 accounts.
const TAGS_AT_ONCE: u32 = 8_000_000;
/// However few assets there are, an account's lines and proofs take as much room as this many tags.
const FEWEST_TAGS: u32 = 200;
const SORTING_BYTES: usize = 256 << 20;
const INDEX: &str = "index.csv";
const INDEX_COLUMNS: [&str; 3] = ["account", "file", "changes"];

pub struct Job<'a> {
    pub accounts: &'a Path,
    pub columns: Columns,
    pub folder: &'a Path,
    pub format: Format,
    pub at_once: Option<u32>,
}

/// It is open only while it is written to, since there are more of them than descriptors.
struct Unfinished(PathBuf);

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

impl Job<'_> {
    pub async fn run(
        &self,
        asker: &Asker,
        order: &StatementOrder<'_>,
        output: Output,
    ) -> Result<ExitCode> {
        let blame = |error: rootbook_books::Error| in_file(error.into(), self.accounts);
        let input = Input::open(self.accounts).with_context(|| name_of(self.accounts))?;
        let gather = |all: Accounts| all.gather(0, &std::env::temp_dir(), SORTING_BYTES);
        let mut holders = Accounts::read(input.with_columns(self.columns.clone()))
            .and_then(gather)
            .map_err(blame)?;
        let made = DirBuilder::new().mode(0o700).create(self.folder);
        made.with_context(|| format!("cannot make the folder {}", self.folder.display()))?;
        let mut index = ListingFlags::to(self.folder.join(INDEX)).start(&INDEX_COLUMNS)?;

        let fitting = TAGS_AT_ONCE / order.period.closing.asset_count.max(FEWEST_TAGS);
        let at_once = self.at_once.unwrap_or(fitting) as usize;
        // An account may be any text, so it makes no file name.
        let name = |number: u64| format!("{number:08}.{}", self.format.extension());
        let unfinished = |number| self.folder.join(name(number) + ".unfinished");
        let mut waiting = Vec::new();
        let mut count = 0;
        loop {
            while waiting.len() < at_once
                && let Some(more) = holders.next()
            {
                waiting.extend(more.map_err(blame)?.into_iter().map(|holder| holder.account));
            }
            if waiting.is_empty() {
                break;
            }
            let accounts = Vec::from_iter(waiting.drain(..at_once.min(waiting.len())));
            let credentials = asker.credentials(&accounts, &order.period.closing).await?;
            let writer = |number| Writer::new(self.format, Unfinished(unfinished(number)), 0);
            let mut writers = Vec::from_iter((count + 1..).take(credentials.len()).map(writer));
            asker.past.statements(order, &credentials, &mut writers).await?;
            sync_all_in(self.folder).context("cannot write the statements")?;
            for (credential, writer) in credentials.iter().zip(writers) {
                count += 1;
                let renamed = fs::rename(unfinished(count), self.folder.join(name(count)));
                renamed.context("cannot write the statement")?;
                let account = Cell::Text(credential.account().as_str());
                let cells = [account, Cell::Ours(name(count)), Cell::Count(writer.changes())];
                index.write_row(Row { columns: &INDEX_COLUMNS, cells: &cells })?;
            }
        }
        index.finish()?;
        let text = format!(
            "Wrote {} to {}. {INDEX} says whose each is.",
            counted(count, "statement", "statements"),
            self.folder.display()
        );
        output.print(json!({ "out": self.folder.to_string_lossy(), "statements": count }), text)
    }
}
