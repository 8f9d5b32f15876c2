//! Puts any number of differences in the dump's order, sorting one span of lines at a time.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use rootbook_protocol::Amount;

use super::spill::{LineEntry, SpillWriter};

/// A span in which every line differs takes 64 MiB to sort.
const LINES_IN_SPAN: u64 = 1 << 21;

pub struct ByLine {
    scratch: PathBuf,
    spans: BTreeMap<u64, SpillWriter>,
    /// The rest of the span that is being read, with its first line last.
    sorted: Vec<(u64, Amount)>,
}

impl ByLine {
    pub fn new(scratch: &Path) -> Self {
        Self { scratch: scratch.to_owned(), spans: BTreeMap::new(), sorted: Vec::new() }
    }

    /// Every push comes before the first [`Self::take`].
    pub fn push(&mut self, entry: LineEntry) -> io::Result<()> {
        let span = self.spans.entry(entry.line / LINES_IN_SPAN);
        span.or_insert_with(|| SpillWriter::new(&self.scratch)).push(entry)
    }

    /// The ledger's amount, if `line` differs. Lines must be asked for in order.
    pub fn take(&mut self, line: u64) -> io::Result<Option<Amount>> {
        if self.sorted.is_empty()
            && let Some((_, span)) = self.spans.pop_first()
        {
            let mut entries = span.finish().read();
            while let Some(LineEntry { record, line }) = entries.next()? {
                self.sorted.push((line, record.amount));
            }
            self.sorted.par_sort_unstable_by_key(|(line, _)| !line);
        }
        Ok(self.sorted.pop_if(|(first, _)| *first == line).map(|(_, amount)| amount))
    }

    pub fn is_empty(&self) -> bool {
        self.sorted.is_empty() && self.spans.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::OpenRecord;

    use super::*;

    #[test]
    fn lines_come_back_in_order_across_spans_with_and_without_differences() {
        let lines = [3 * LINES_IN_SPAN, 7, LINES_IN_SPAN, 1, LINES_IN_SPAN - 1];
        let mut by_line = ByLine::new(&std::env::temp_dir());
        for line in lines {
            let record = OpenRecord { amount: Amount(line.into()), ..OpenRecord::default() };
            by_line.push(LineEntry { record, line }).unwrap();
        }
        for line in 1..=3 * LINES_IN_SPAN {
            assert!(!by_line.is_empty());
            let expected = lines.contains(&line).then_some(Amount(line.into()));
            assert_eq!(by_line.take(line).unwrap(), expected);
        }
        assert!(by_line.is_empty());
    }
}
