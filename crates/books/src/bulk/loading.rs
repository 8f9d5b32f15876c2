//! What a bulk load reads, and how it runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rootbook_protocol::Asset;

use crate::{Error, Input};

/// Every balance in the books, each entry once.
pub enum Dump<'a> {
    File(Input),
    Generated(&'a dyn Generator),
}

/// Rows that are worked out instead of read.
pub trait Generator: Sync {
    /// How many parts there are. Tens of thousands of rows make a good part.
    fn parts(&self) -> u64;
    /// Emits a part's account, asset and count of units. Parts are asked for in parallel.
    fn rows(&self, part: u64, emit: &mut dyn FnMut(&str, Asset, u128));
    /// About how many rows there are in all.
    fn rows_hint(&self) -> u64;
}

/// How a bulk load runs. None of this affects its result.
#[derive(Clone)]
pub struct Loading {
    /// Where piles overflow to, at 56 bytes a row.
    pub scratch: PathBuf,
    /// The most rows that one thread sorts at once, at about 150 bytes each.
    pub run_rows: usize,
    /// About the most rows that [`Passes`](super::Passes) spill at once.
    pub pass_rows: u64,
    /// Draws a bar on standard error, if that is a terminal.
    pub show_progress: bool,
    /// Once set, the load soon ends with [`Error::Interrupted`].
    pub interrupt: Arc<AtomicBool>,
}

impl Default for Loading {
    fn default() -> Self {
        Self {
            scratch: std::env::temp_dir(),
            run_rows: 1 << 17,
            pass_rows: 300_000_000,
            show_progress: false,
            interrupt: Arc::default(),
        }
    }
}

impl Loading {
    pub(super) fn go_on(&self) -> Result<(), Error> {
        if self.interrupt.load(Ordering::Relaxed) { Err(Error::Interrupted) } else { Ok(()) }
    }
}

/// Whichever thread came first, the same file gets the same message.
pub(super) fn earliest_fault<T>(results: Vec<Result<T, Error>>) -> Result<Vec<T>, Error> {
    let (mut values, mut errors) = (Vec::new(), Vec::new());
    for result in results {
        match result {
            Ok(value) => values.push(value),
            Err(error) => errors.push(error),
        }
    }
    let line = |error: &Error| if let Error::Line { line, .. } = error { *line } else { 0 };
    errors.into_iter().min_by_key(line).map_or(Ok(values), Err)
}
