//! A past proof, made from the cells of the tree that its tags are in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rootbook_protocol::{Header, Path, ProofAnswer, Tag};
use rootbook_rpc::{Refusal, StatusCode};
use rootbook_store::{Cell, HistoryError, Kept, PastBatch, Run};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::rebuilds::{Job, Line, Served, Wanted};
use super::{Past, late, run_of};
use crate::prover::proving::{Walk, checked};

/// A proof of more cells is a portfolio. A usual account has eight assets.
const SHORT_PROOF_CELLS: usize = 16;

impl Past {
    /// `header` is from [`Self::header`], and `tags` are not empty.
    pub async fn prove(
        self: &Arc<Self>,
        header: Header,
        tags: Vec<Tag>,
    ) -> Result<ProofAnswer, Refusal> {
        let _waiting = self.waiting.enter()?;
        let planned = self.in_turn(|past| async move {
            past.plan(&header, &tags).await.map(|(batch, cells)| (batch, cells, tags))
        });
        let (batch, cells, tags) = planned.await?;
        let is_short = cells.iter().map(Wanted::cost).sum::<usize>() <= SHORT_PROOF_CELLS;
        let line = if is_short { &self.short_line } else { &self.long_line };
        let walks = self.walk_all(line, &batch, cells).await?;
        self.take_turn(|past| async move {
            let walks = tags.iter().map(Tag::path).map(|path| (path, walks[&path].clone()));
            let proved = checked(&header, batch.assets(), &tags, walks);
            let wrong =
                || past.unreadable(format!("a proof under batch {} does not verify", header.batch));
            Ok(proved.ok_or_else(wrong)?.answer)
        })
        .await
    }

    /// A held batch takes as many tags as a recent one, since its operator has invited checks of it.
    async fn plan(
        &self,
        header: &Header,
        tags: &[Tag],
    ) -> Result<(PastBatch, Vec<Wanted>), Refusal> {
        let kept = self.kept().await?;
        let batch = match self.open(&kept, run_of(&kept, header.batch)?, header).await {
            Ok(batch) => batch,
            Err(error) => return Err(self.explain(header.batch, error).await),
        };
        let mut cells = Vec::<Wanted>::new();
        for path in BTreeSet::from_iter(tags.iter().map(Tag::path)) {
            let (prefix, signed) = batch.cell_of(&path);
            match cells.last_mut().filter(|last| last.prefix == prefix) {
                Some(last) => last.paths.push(path),
                None => cells.push(Wanted { prefix, entries: signed.count, paths: vec![path] }),
            }
        }
        let most = self.settings.cells_per_request.get();
        if cells.len() <= most || kept.policy.holds().any(|(held, _)| held == header.batch) {
            return Ok((batch.for_reading(cells.len()), cells));
        }
        let message = format!("ask about at most {most} tags at a time of a batch this old");
        Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, message))
    }

    async fn walk_all(
        self: &Arc<Self>,
        line: &Arc<Line>,
        batch: &PastBatch,
        cells: Vec<Wanted>,
    ) -> Result<BTreeMap<Path, Walk>, Refusal> {
        let (sender, mut answers) = mpsc::unbounded_channel();
        let mut walks = BTreeMap::new();
        let mut cells = cells.into_iter().peekable();
        while cells.peek().is_some() {
            let mut cost = 0;
            let mut fits = |next: &Wanted| {
                let is_first = cost == 0;
                cost += next.cost();
                is_first || cost <= line.largest_round()
            };
            let round = Vec::from_iter(std::iter::from_fn(|| cells.next_if(&mut fits)));
            let count = round.len();
            let _in_line = line.join(batch, round, &sender, |job| self.clone().rebuild(job))?;
            for _ in 0..count {
                let walked = timeout(self.patience(), answers.recv()).await;
                walks.extend(walked.ok().flatten().ok_or_else(late)??);
            }
        }
        Ok(walks)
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

    async fn rebuild(self: Arc<Self>, job: Job) -> Result<Served, Refusal> {
        self.take_turn(|past| async move { past.cell(&job).await.map(|cell| job.serve(&cell)) })
            .await
    }

    /// A large one takes much memory, so those are rebuilt one at a time.
    async fn cell(&self, job: &Job) -> Result<Arc<Cell>, Refusal> {
        let &Job { ref batch, prefix, key, cost, .. } = job;
        let _alone = match cost > 1 {
            true => Some(self.large_cells.acquire().await),
            false => None,
        };
        if let Some(cell) = self.cells.get(key) {
            return Ok(cell);
        }
        let cell = match batch.cell(prefix).await {
            Ok(cell) => Arc::new(cell),
            Err(error) => return Err(self.explain(batch.front().header().batch, error).await),
        };
        self.rebuilt_cells.inc();
        job.allowance.spend(cell.records.len() as u64);
        // The least weight keeps their number low on a small ledger.
        let bytes = size_of_val(&*cell.records) + size_of_val(&*cell.leaves);
        self.cells.put(key, cell.clone(), bytes.max(16 << 10));
        Ok(cell)
    }
}
