//! A past proof, made one cell of the tree at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rootbook_archive::{Cell, HistoryError, Kept, PastBatch, Proven, Run};
use rootbook_protocol::{Header, Path, ProofAnswer, Tag};
use rootbook_rpc::{Refusal, StatusCode};

use super::{Past, run_of};
use crate::prover::proving::{Walk, checked};

/// Twice what a cell has in a ledger of 300 million entries.
const LARGE_CELL_ENTRIES: u64 = 150_000;

struct Unfinished {
    header: Header,
    tags: Vec<Tag>,
    /// In order, so that those of one cell are together.
    paths_left: BTreeSet<Path>,
    walks: BTreeMap<Path, Walk>,
}

enum Progress {
    Unfinished(Box<Unfinished>),
    Proved(ProofAnswer),
}

impl Past {
    /// `header` is from [`Self::header`], and `tags` are not empty.
    pub async fn prove(
        self: &Arc<Self>,
        header: Header,
        tags: Vec<Tag>,
    ) -> Result<ProofAnswer, Refusal> {
        let paths_left = tags.iter().map(Tag::path).collect();
        let mut proof = Box::new(Unfinished { header, tags, paths_left, walks: BTreeMap::new() });
        loop {
            match self.in_turn(|past| async move { past.step(proof).await }).await? {
                Progress::Unfinished(rest) => proof = rest,
                Progress::Proved(answer) => return Ok(answer),
            }
        }
    }

    async fn step(&self, mut proof: Box<Unfinished>) -> Result<Progress, Refusal> {
        let number = proof.header.batch;
        let kept = self.kept().await?;
        let batch = match self.open(&kept, run_of(&kept, number)?, &proof.header).await {
            Ok(batch) => batch,
            Err(error) => return Err(self.explain(number, error).await),
        };
        if proof.walks.is_empty() {
            self.require_few_cells(&kept, &batch, &proof)?;
        }
        let first = proof.paths_left.first().expect("a proof with every walk is finished");
        let cell = match self.cell(&batch, first).await {
            Ok(cell) => cell,
            Err(error) => return Err(self.explain(number, error).await),
        };
        for path in proof.paths_left.extract_if(.., |path| cell.prefix.contains(path)) {
            let Proven { walk, record } = batch.walk(&cell, &path);
            proof.walks.insert(path, (walk, record));
        }
        if !proof.paths_left.is_empty() {
            return Ok(Progress::Unfinished(proof));
        }
        let walks = proof.tags.iter().map(Tag::path).map(|path| (path, proof.walks[&path].clone()));
        let proved = checked(&proof.header, batch.assets(), &proof.tags, walks);
        let wrong = || self.unreadable(format!("a proof under batch {number} does not verify"));
        Ok(Progress::Proved(proved.ok_or_else(wrong)?.answer))
    }

    /// A held batch takes as many tags as a recent one, since its operator has invited checks of it.
    fn require_few_cells(
        &self,
        kept: &Kept,
        batch: &PastBatch,
        proof: &Unfinished,
    ) -> Result<(), Refusal> {
        let most = self.settings.cells_per_request.get();
        let mut cells = Vec::from_iter(proof.paths_left.iter().map(|path| batch.cell_of(path).0));
        cells.dedup();
        if cells.len() <= most || kept.policy.holds().any(|(held, _)| held == proof.header.batch) {
            return Ok(());
        }
        let message = format!("ask about at most {most} tags at a time of a batch this old");
        Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, message))
    }

    async fn open(
        &self,
        kept: &Kept,
        run: Run,
        header: &Header,
    ) -> Result<PastBatch, HistoryError> {
        if let Some((_, batch)) = self.batches.get(header.batch).filter(|(then, _)| *then == run) {
            return Ok(batch);
        }
        let batch = kept.store.past_batch(run, header).await?;
        self.batches.put(header.batch, (run, batch.clone()), 1);
        Ok(batch)
    }

    async fn cell(&self, batch: &PastBatch, path: &Path) -> Result<Arc<Cell>, HistoryError> {
        let (prefix, signed) = batch.cell_of(path);
        let _alone = match signed.count > LARGE_CELL_ENTRIES {
            true => Some(self.large_cells.acquire().await),
            false => None,
        };
        let key = (batch.front().header().batch, prefix.depth(), prefix.number());
        if let Some(cell) = self.cells.get(key) {
            return Ok(cell);
        }
        let cell = Arc::new(batch.cell(prefix).await?);
        self.rebuilt_cells.inc();
        // The least weight keeps their number low on a small ledger.
        let bytes = size_of_val(&*cell.records) + size_of_val(&*cell.leaves);
        self.cells.put(key, cell.clone(), bytes.max(16 << 10));
        Ok(cell)
    }
}
