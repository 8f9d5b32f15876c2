//! The second pass: sort each pile, and find duplicates.

use indicatif::ProgressBar;
use rootbook_hash::Lanes;
use rootbook_protocol::{Amount, AssetIndex, OpenRecord, Path, Tag};

use super::Loading;
use super::spill::{Pile, Spilled};
use crate::{Cause, Error};

/// How many more bits of path a pile that is too large is split by.
const SPLIT_BITS: usize = 4;

/// Entries in rising path order.
pub type Run = Vec<(Path, OpenRecord)>;

/// One slice's runs, from left to right. Some may be empty.
pub struct Runs<'a> {
    /// With their depths, and the leftmost last.
    piles: Vec<(usize, Pile)>,
    asset_indexes: &'a [AssetIndex],
    loading: &'a Loading,
    bar: &'a ProgressBar,
}

impl<'a> Runs<'a> {
    pub(super) fn new(
        piles: Vec<Pile>,
        asset_indexes: &'a [AssetIndex],
        loading: &'a Loading,
        bar: &'a ProgressBar,
    ) -> Self {
        Self {
            piles: piles.into_iter().rev().map(|pile| (8, pile)).collect(),
            asset_indexes,
            loading,
            bar,
        }
    }

    /// The same runs, each with the line of the file that each of its entries is on.
    pub fn with_lines(mut self) -> impl Iterator<Item = Result<(Run, Vec<u64>), Error>> + use<'a> {
        std::iter::from_fn(move || {
            let mut lines = Vec::new();
            let run = self.next_run(|line| lines.push(line)).transpose()?;
            Some(run.map(|run| (run, lines)))
        })
    }

    fn next_run(&mut self, note_line: impl FnMut(u64)) -> Result<Option<Run>, Error> {
        while let Some((depth, pile)) = self.piles.pop() {
            self.loading.go_on()?;
            if pile.rows() <= self.run_rows() as u64 {
                self.bar.inc(pile.rows());
                return self.sort(pile, note_line).map(Some);
            }
            self.split(depth, &pile)?;
        }
        Ok(None)
    }

    fn run_rows(&self) -> usize {
        self.loading.run_rows.max(2)
    }

    fn sort(&self, pile: Pile, mut note_line: impl FnMut(u64)) -> Result<Run, Error> {
        let (rows, paths) = self.read(&pile, 0)?;
        drop(pile);
        let held = path_order(&rows, &paths)?.filter(|&index| rows[index].amount() != 0);
        let mut run = Vec::with_capacity(rows.len());
        run.extend(held.map(|index| {
            let (tag, amount) = (Tag(rows[index].tag()), Amount(rows[index].amount()));
            let asset = self.asset_indexes[usize::from(rows[index].asset_id())];
            note_line(rows[index].line());
            (Path(paths[index]), OpenRecord { tag, asset, amount })
        }));
        Ok(run)
    }

    fn split(&mut self, depth: usize, pile: &Pile) -> Result<(), Error> {
        let mut parts: [Pile; 1 << SPLIT_BITS] = Default::default();
        for first in (0..pile.rows()).step_by(self.run_rows()) {
            let (rows, paths) = self.read(pile, first)?;
            // Copies of one row never come apart, so they must be caught before the next split.
            if first == 0 {
                drop(path_order(&rows, &paths)?);
            }
            for (row, path) in rows.iter().zip(paths) {
                let part = usize::from(path[depth / 8] << (depth % 8) >> (8 - SPLIT_BITS));
                parts[part].extend([row], &self.loading.scratch).map_err(Error::Write)?;
            }
        }
        self.piles.extend(parts.into_iter().rev().map(|part| (depth + SPLIT_BITS, part)));
        Ok(())
    }

    fn read(&self, pile: &Pile, first: u64) -> Result<(Vec<Spilled>, Vec<[u8; 32]>), Error> {
        let rows = pile.read(first, self.run_rows()).map_err(Error::Write)?;
        let paths = Lanes::fastest().paths(&Vec::from_iter(rows.iter().map(|row| Tag(row.tag()))));
        Ok((rows, paths.into_iter().map(|path| path.0).collect()))
    }
}

impl Iterator for Runs<'_> {
    type Item = Result<Run, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_run(drop).transpose()
    }
}

/// The rows' indexes in path order, unless two rows have one path.
fn path_order(
    rows: &[Spilled],
    paths: &[[u8; 32]],
) -> Result<impl Iterator<Item = usize> + use<>, Error> {
    // One integer holds the start of a path above its row's index, so the sort moves little and
    // never looks at a row. The rare ties are then settled by the whole path.
    let index_bits = usize::BITS - rows.len().leading_zeros();
    let index_of = move |key: u64| (key & ((1 << index_bits) - 1)) as usize;
    let start = |path: &[u8; 32]| u64::from_be_bytes(*path.first_chunk().expect("8 of 32 bytes"));
    let key = |(path, index)| start(path) >> index_bits << index_bits | index;
    let mut keys: Vec<u64> = paths.iter().zip(0u64..).map(key).collect();
    keys.sort_unstable();

    let mut duplicate: Option<(u64, u64)> = None;
    let ties = keys.chunk_by_mut(|left, right| left >> index_bits == right >> index_bits);
    for tie in ties.filter(|tie| tie.len() > 1) {
        tie.sort_unstable_by_key(|&key| (paths[index_of(key)], rows[index_of(key)].line()));
        for pair in tie.windows(2) {
            let [first, second] = [index_of(pair[0]), index_of(pair[1])];
            if paths[first] == paths[second] {
                let lines = (rows[second].line(), rows[first].line());
                duplicate = Some(duplicate.map_or(lines, |earlier| earlier.min(lines)));
            }
        }
    }
    match duplicate {
        Some((line, first_line)) => Err(Cause::Duplicate { first_line }.at(line)),
        None => Ok(keys.into_iter().map(index_of)),
    }
}
