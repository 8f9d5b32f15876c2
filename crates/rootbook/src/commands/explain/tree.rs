//! One slice of somebody's tree, from a snapshot piece or a dump of the books.

use std::fs::File;
use std::io::Read;
use std::path::{Path as FilePath, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rootbook_books::{Dump, Input, Loading, Sorted, account_on_line};
use rootbook_protocol::{Account, Amount, Asset, AssetList, BlindRecord, Leaf, OpenRecord, Path};
use rootbook_protocol::{Record, Secret, Slicing, Subtree, decode_slice};

use crate::input::read_whole;

use crate::commands::NotationFlag;

const MOST_PIECE_MIB: u64 = 16 << 10;
const LEAVES_IN_TASK: usize = 64;

/// Which slice, and what it takes to read it.
pub struct Wanted<'a> {
    pub slicing: Slicing,
    pub slice: usize,
    /// For an open piece.
    pub assets: Option<&'a AssetList>,
    /// For a dump.
    pub secret: Option<Secret>,
    pub(super) notation: &'a NotationFlag,
}

pub struct Tree {
    /// In path order.
    pub leaves: Vec<Leaf>,
    pub subtree: Subtree,
    /// Beside each leaf, unless the tree is blind.
    holdings: Vec<(Asset, Amount)>,
    /// The file, and the line of each leaf.
    dump: Option<(PathBuf, Vec<u64>)>,
}

impl Tree {
    pub fn read(file: &FilePath, wanted: &Wanted) -> Result<Self> {
        let read = || {
            let mut start = Vec::new();
            File::open(file)?.take(4).read_to_end(&mut start)?;
            let mut tree = match &start[..] {
                b"RBB\x01" => Self::blind(piece::<BlindRecord>(file, wanted)?),
                b"RBO\x01" => {
                    let assets = wanted.assets.context("blind evidence needs a blind piece")?;
                    Self::open(&piece(file, wanted)?, assets)?
                }
                _ => Self::from_dump(file, wanted)?,
            };
            let Wanted { slicing, slice, .. } = *wanted;
            ensure!(
                tree.leaves.is_sorted_by(|a, b| a.path < b.path)
                    && tree.leaves.iter().all(|leaf| slicing.slice_of(&leaf.path) == slice),
                "its paths do not rise within the slice"
            );
            tree.subtree = subtree_on_every_core(&tree.leaves, slicing.bits());
            Ok(tree)
        };
        read().with_context(|| format!("cannot use {}", file.display()))
    }

    fn blind(leaves: Vec<Leaf>) -> Self {
        Self { leaves, subtree: Subtree::EMPTY, holdings: Vec::new(), dump: None }
    }

    fn open(records: &[OpenRecord], assets: &AssetList) -> Result<Self> {
        let both = |record: &OpenRecord| {
            Some((record.blind(assets)?, (*assets.get(record.asset)?, record.amount)))
        };
        let both: Option<(_, _)> = records.par_iter().map(both).collect();
        let (leaves, holdings) = both.context("it names an asset that the batch does not list")?;
        Ok(Self { holdings, ..Self::blind(leaves) })
    }

    fn from_dump(file: &FilePath, wanted: &Wanted) -> Result<Self> {
        let secret = wanted.secret.context("it is not a piece, and a dump needs --secret-file")?;
        let loading = Loading { show_progress: true, ..Loading::default() };
        let (dump, slice) =
            (Dump::File(wanted.notation.apply(Input::open(file)?)), (wanted.slicing, wanted.slice));
        let (assets, entries) = Sorted::slice_with_lines(dump, &secret, &loading, slice)?;
        let (records, lines): (Vec<_>, _) = entries.into_iter().unzip();
        Ok(Self { dump: Some((file.to_owned(), lines)), ..Self::open(&records, &assets)? })
    }

    pub fn holding(&self, path: &Path) -> Option<(Asset, Amount)> {
        self.holdings.get(self.place(path)?).copied()
    }

    /// The line and account with this path, if the tree is a dump that has one.
    pub(super) fn row(
        &self,
        path: &Path,
        notation: &NotationFlag,
    ) -> Result<Option<(u64, Account)>> {
        let (Some((file, lines)), Some(place)) = (&self.dump, self.place(path)) else {
            return Ok(None);
        };
        let account = account_on_line(notation.apply(Input::open(file)?), lines[place])?;
        let changed = || format!("{} changed as it was read", file.display());
        Ok(Some((lines[place], account.with_context(changed)?)))
    }

    fn place(&self, path: &Path) -> Option<usize> {
        self.leaves.binary_search_by_key(path, |leaf| leaf.path).ok()
    }
}

fn subtree_on_every_core(leaves: &[Leaf], depth: usize) -> Subtree {
    if leaves.len() <= LEAVES_IN_TASK {
        return Subtree::of(leaves, depth);
    }
    let (left, right) = leaves.split_at(leaves.partition_point(|it| !it.path.goes_right(depth)));
    let (left, right) = rayon::join(
        || subtree_on_every_core(left, depth + 1),
        || subtree_on_every_core(right, depth + 1),
    );
    Subtree::join(left, right)
}

fn piece<R: Record>(file: &FilePath, wanted: &Wanted) -> Result<Vec<R>> {
    let bytes = read_whole(file, MOST_PIECE_MIB)?;
    let (head, records) = decode_slice::<R>(&bytes)?;
    ensure!(head.slice == wanted.slice, "it is slice {}, not {}", head.slice, wanted.slice);
    ensure!(!records.clone().any(|record| record.is_delete()), "it is a delta, not a piece");
    Ok(records.collect())
}
