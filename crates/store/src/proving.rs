//! Walks down a past batch's tree.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_engine::walk_among;
use rootbook_hash::Lanes;
use rootbook_protocol::{
    Amount, Hash, Header, Leaf, OpenRecord, Path, PathProof, Proof, ProofAnswer, Subtree, Tag,
};

use crate::error::HistoryError;
use crate::levels::Levels;
use crate::past_batch::{Cell, PastBatch, places_under};
use crate::prefix::Prefix;
use crate::spans::Run;
use crate::store::HistoryStore;

/// One takes about 30 MB at full load, and up to five times that where a batch has no cells.
const PIECES_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Proven {
    /// From the root.
    pub walk: PathProof,
    /// `None` if the entry was absent.
    pub record: Option<OpenRecord>,
}

/// Goes on from the node that `siblings` lead to from the root, whose `leaves` these are.
fn walk_leaves(leaves: &[Leaf], path: &Path, mut siblings: Vec<Hash>) -> PathProof {
    let (paths, value_hashes): (Vec<_>, Vec<_>) =
        leaves.iter().map(|leaf| (leaf.path, leaf.value_hash)).unzip();
    let depth = siblings.len() as u32;
    let end = walk_among(Lanes::fastest(), (&paths, &value_hashes), path, depth, &mut siblings);
    PathProof { siblings, end: end.map(|at| leaves[at]) }
}

impl Cell {
    /// Its walk starts at the cell's top.
    fn walk(&self, path: &Path) -> Proven {
        let mut siblings = vec![Hash::EMPTY; self.prefix.depth()];
        let (twig, _) = self.twigs.descend(path, &mut siblings);
        let leaves = &self.leaves[places_under(&self.leaves, twig)];
        let mut walk = walk_leaves(leaves, path, siblings);
        walk.siblings.drain(..self.prefix.depth());
        let place = self.leaves.binary_search_by_key(path, |leaf| leaf.path);
        Proven { walk, record: place.ok().map(|place| self.records[place]) }
    }
}

impl HistoryStore {
    pub async fn prove(
        &self,
        run: Run,
        header: &Header,
        path: &Path,
    ) -> Result<Proven, HistoryError> {
        Ok(self.past_batch(run, header).await?.prove(&[*path]).await?.remove(0))
    }
}

impl PastBatch {
    /// What must be read to prove `path`.
    pub fn cell_of(&self, path: &Path) -> (Prefix, Subtree) {
        self.top().descend(path, &mut Vec::new())
    }

    /// One that [`Self::cell_of`] named, checked, and all in memory.
    pub async fn cell(&self, prefix: Prefix) -> Result<Cell, HistoryError> {
        let signed = self.top().at(prefix);
        let cell = self.clone().claimed_cell(prefix).await?;
        self.require_signed(cell.subtree(), signed).map(|()| cell)
    }

    pub fn walk(&self, cell: &Cell, path: &Path) -> Proven {
        let mut siblings = Vec::new();
        assert_eq!(self.top().descend(path, &mut siblings).0, cell.prefix);
        let mut proven = cell.walk(path);
        proven.walk.siblings.splice(..0, siblings);
        proven
    }

    /// What a proof server would answer for `tags`, which are not empty.
    pub async fn answer(&self, tags: &[Tag]) -> Result<ProofAnswer, HistoryError> {
        let paths = Vec::from_iter(tags.iter().map(Tag::path));
        let proven = self.prove(&paths).await?;
        Ok(self.answer_from(paths.into_iter().zip(proven).collect()))
    }

    /// The same, for paths that [`Self::prove`] has walked.
    pub fn answer_from(&self, proven: Vec<(Path, Proven)>) -> ProofAnswer {
        let balance =
            |(_, one): &(_, Proven)| one.record.map_or(Amount::ZERO, |record| record.amount);
        let balances = proven.iter().map(balance).collect();
        let walks = Vec::from_iter(proven.into_iter().map(|(path, one)| (path, one.walk)));
        let Header { batch, post_root: root, .. } = *self.front().header();
        ProofAnswer { batch, root, stale: false, balances, proof: Proof::join(&walks) }
    }

    /// One for each path. Each cell is read once, and its memory does not grow with the ledger.
    pub async fn prove(&self, paths: &[Path]) -> Result<Vec<Proven>, HistoryError> {
        let depth = self.cells().len().ilog2() as usize;
        let mut by_cell = BTreeMap::<u64, Vec<Path>>::new();
        for path in paths {
            by_cell.entry(Prefix::of(path, depth).number()).or_default().push(*path);
        }
        let pieces_each = (PIECES_AT_ONCE / by_cell.len().max(2)).max(1);
        let batch = self.for_reading(by_cell.len());
        let cells = by_cell.into_values().map(|paths| batch.prove_in_cell(paths, pieces_each));
        let cells = stream::iter(Vec::from_iter(cells)).buffer_unordered(PIECES_AT_ONCE);
        let proven = BTreeMap::from_iter(cells.try_concat().await?);
        Ok(paths.iter().map(|path| proven[path].clone()).collect())
    }

    async fn prove_in_cell(
        &self,
        paths: Vec<Path>,
        pieces_at_once: usize,
    ) -> Result<Vec<(Path, Proven)>, HistoryError> {
        let mut above = Vec::new();
        let (prefix, signed) = self.top().descend(&paths[0], &mut above);
        let mut pieces = self.pieces(prefix, signed, pieces_at_once);
        let mut hashes = Vec::new();
        let mut first_leaves = Vec::new();
        let mut found = Vec::new();
        while let Some(piece) = pieces.try_next().await? {
            hashes.push(piece.subtree());
            first_leaves.extend(piece.leaves.first().copied());
            let inside = paths.iter().filter(|path| piece.prefix.contains(path));
            found.extend(inside.map(|path| (*path, piece.walk(path))));
        }
        let hashes = Levels::over(&hashes);
        for (path, Proven { walk, .. }) in &mut found {
            let mut siblings = above.clone();
            let (reached, under) = hashes.descend(path, &mut siblings);
            if under.count == 1 {
                walk.end = first_leaves.iter().find(|leaf| reached.contains(&leaf.path)).copied();
            }
            walk.siblings.splice(..0, siblings);
        }
        Ok(found)
    }
}
