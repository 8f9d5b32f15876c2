//! `statement --accounts`: statements for many accounts, which share their reads of the history.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use rootbook_books::{Accounts, Columns, Input};
use rootbook_history::StatementOrder;
use rootbook_protocol::Account;
use serde_json::json;

use super::folder::{Folder, INDEX};
use super::lines::Lines;
use super::writer::{Format, Writer};
use crate::commands::past::Asker;
use crate::input::{in_file, name_of};
use crate::output::{Output, counted, note};

/// With 200 assets that is 40,000 accounts.
const TAGS_AT_ONCE: u32 = 8_000_000;
/// However few assets there are, an account's lines and proofs take as much room as this many tags.
const FEWEST_TAGS: u32 = 200;
const SORTING_BYTES: usize = 256 << 20;
/// From a local copy, whose statements take memory only while each is made.
const COPIED_AT_ONCE: usize = 1 << 16;
/// A shorter statement from a local copy is written in one piece.
const HELD_BYTES: usize = 1 << 20;

pub struct Job<'a> {
    pub accounts: &'a Path,
    pub columns: Columns,
    /// A new folder, or `-`.
    pub out: &'a Path,
    pub format: Format,
    pub at_once: Option<u32>,
    pub scratch: Option<&'a Path>,
}

/// The accounts, each once.
struct Groups<I> {
    rest: I,
    waiting: Vec<Account>,
}

impl<I: Iterator<Item = Result<Vec<Account>>>> Groups<I> {
    fn has_over(&mut self, count: usize) -> Result<bool> {
        while self.waiting.len() <= count
            && let Some(more) = self.rest.next()
        {
            self.waiting.extend(more?);
        }
        Ok(self.waiting.len() > count)
    }

    fn next(&mut self, most: usize) -> Result<Option<Vec<Account>>> {
        let count = if self.has_over(most)? { most } else { self.waiting.len() };
        Ok((count > 0).then(|| self.waiting.drain(..count).collect()))
    }
}

impl Job<'_> {
    pub async fn run(
        &self,
        asker: &Asker,
        order: &StatementOrder<'_>,
        output: Output,
    ) -> Result<ExitCode> {
        let is_printed = self.out == Path::new("-");
        ensure!(
            !is_printed || (self.format == Format::Json && self.at_once.is_none()),
            "`--out -` prints JSON Lines from one pass, so it takes neither CSV nor --at-once"
        );
        let scratch = &self.scratch.map_or_else(std::env::temp_dir, PathBuf::from);
        let blame = |error: rootbook_books::Error| in_file(error.into(), self.accounts);
        let input = Input::open(self.accounts).with_context(|| name_of(self.accounts))?;
        let holders = Accounts::read(input.with_columns(self.columns.clone()))
            .and_then(|all| all.gather(0, scratch, SORTING_BYTES))
            .map_err(blame)?;
        let rest =
            holders.map(|some| Ok(some.map_err(blame)?.into_iter().map(|it| it.account).collect()));
        let mut groups = Groups { rest, waiting: Vec::new() };
        let closing = &order.period.closing;

        if is_printed {
            let copy = asker.past.copy_period(order, scratch).await?;
            let lines = Lines::to(std::io::stdout())?;
            let writer = |_| Writer::new(Format::Json, lines.line(), HELD_BYTES).on_one_line(true);
            let printing = async {
                let mut count = 0;
                while let Some(accounts) = groups.next(COPIED_AT_ONCE)? {
                    let credentials = asker.credentials(&accounts, closing).await?;
                    count += copy.statements(&credentials, writer).await?.len() as u64;
                }
                anyhow::Ok(count)
            };
            let count = printing.await;
            lines.finish().context("cannot write the statements")?;
            let count = count?;
            note(format_args!("Printed {}.", counted(count, "statement", "statements")));
            return Ok(ExitCode::SUCCESS);
        }

        let mut folder = Folder::make(self.out, self.format)?;
        let fitting = TAGS_AT_ONCE / closing.asset_count.max(FEWEST_TAGS);
        let at_once = self.at_once.unwrap_or(fitting) as usize;
        let is_copied =
            self.at_once.is_none() && (self.scratch.is_some() || groups.has_over(at_once)?);
        let copy = match is_copied {
            true => Some(asker.past.copy_period(order, scratch).await?),
            false => None,
        };
        while let Some(accounts) = groups.next(if is_copied { COPIED_AT_ONCE } else { at_once })? {
            let credentials = asker.credentials(&accounts, closing).await?;
            let files = folder.next_files(accounts.len())?;
            let writer = |place: usize, held| Writer::new(self.format, files[place].clone(), held);
            let counts = match &copy {
                Some(copy) => copy.statements(&credentials, |it| writer(it, HELD_BYTES)).await?,
                None => {
                    let writers = &mut Vec::from_iter((0..files.len()).map(|it| writer(it, 0)));
                    asker.past.statements(order, &credentials, writers).await?
                }
            };
            folder.add(accounts.iter().zip(counts))?;
        }
        let count = folder.finish()?;
        let text = format!(
            "Wrote {} to {}. {INDEX} says whose each is.",
            counted(count, "statement", "statements"),
            self.out.display()
        );
        output.print(json!({ "out": self.out.to_string_lossy(), "statements": count }), text)
    }
}
