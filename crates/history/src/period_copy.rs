//! Statements for very many accounts, from a local copy that one pass over the store makes.
//! `journal/statements-for-all.md` has the arithmetic.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rootbook_hash::Lanes;
use rootbook_io::{Inline, Lane, Workers};
use rootbook_protocol::{Amount, Change, Credential};
use rootbook_store::{BatchFile, FillError, Layout, PastBatch, PeriodFile, PeriodOrder};

use crate::error::PastError;
use crate::every_core::{cores, try_map_on_every_core};
use crate::past::Past;
use crate::scratch_file::scratch_file;
use crate::statement::{Draft, Setting, StatementOrder, StatementSink};

/// About a million lines. An account with more is read from the store by itself, in rounds.
const MOST_ACCOUNT_BYTES: u64 = 8 << 20;
const MOST_PIECES_AT_ONCE: usize = 32;
const SLICES_AT_ONCE: usize = 4;

pub struct PeriodCopy<'a> {
    past: &'a Past,
    setting: Setting<'a>,
    /// The places of the setting's assets, in order of name.
    by_name: Vec<usize>,
    ends: [BatchFile; 2],
    entries: PeriodFile,
    most_account_bytes: u64,
}

async fn copy_batch(batch: &PastBatch, scratch: &Path) -> Result<BatchFile, FillError> {
    let file = BatchFile::open(scratch_file(scratch)?, batch, Layout::of(&batch.front().published));
    let workers: Arc<dyn Workers> = Arc::new(Inline);
    let at_once = cores().min(MOST_PIECES_AT_ONCE);
    let slices = file.lacking().into_iter();
    let fills = slices.map(|slice| file.fill(batch, slice, (&workers, Lane::History), at_once));
    // A small slice is one piece, so it takes many to keep the cores busy.
    let is_small = file.layout().disk_bytes() < 1 << 30;
    let slices_at_once = if is_small { at_once } else { SLICES_AT_ONCE };
    let fills = stream::iter(Vec::from_iter(fills)).buffer_unordered(slices_at_once);
    fills.try_collect::<()>().await?;
    Ok(file)
}

impl Past {
    /// Takes about 150 bytes an entry and 8 a change in the folder `scratch`, and 8 an entry of memory.
    pub async fn copy_period<'a>(
        &'a self,
        order: &'a StatementOrder<'a>,
        scratch: &Path,
    ) -> Result<PeriodCopy<'a>, PastError> {
        let period = &order.period;
        let (kept, run) = self.run_through(period.opening.batch, period.closing.batch).await?;
        let setting = self.setting(order).await?;
        let keyring = &self.keyring_at(&period.closing).await?;
        let [opening, closing] = setting.batches();
        let copied = async {
            let ends = [copy_batch(opening, scratch).await?, copy_batch(closing, scratch).await?];
            let store = kept.store.clone();
            let at_once = cores().min(MOST_PIECES_AT_ONCE);
            let most_versions = None;
            let order =
                PeriodOrder { store, run, period, opening, keyring, at_once, most_versions };
            Ok((ends, PeriodFile::write(scratch_file(scratch)?, order).await?))
        };
        let (ends, entries) = match copied.await {
            Ok(copied) => copied,
            Err(FillError::History(it)) => {
                return Err(self.explain(period.opening.batch, it).await);
            }
            Err(FillError::Disk(error)) => {
                let text = format!("cannot copy the period to {}: {error}", scratch.display());
                return Err(io::Error::new(error.kind(), text).into());
            }
        };
        let mut by_name = Vec::from_iter(0..setting.assets.len());
        by_name.sort_by_key(|&place| setting.assets[place]);
        let most_account_bytes = MOST_ACCOUNT_BYTES;
        Ok(PeriodCopy { past: self, setting, by_name, ends, entries, most_account_bytes })
    }
}

impl PeriodCopy<'_> {
    /// For a test that needs an account to be too busy for memory.
    #[must_use]
    pub fn with_accounts_of(self, most_account_bytes: u64) -> Self {
        Self { most_account_bytes, ..self }
    }

    /// What [`Past::statements`] gives, each to the sink for its place among `credentials`. They are
    /// made on every core, in any order. Gives each one's number of changes.
    pub async fn statements<S: StatementSink>(
        &self,
        credentials: &[Credential],
        sink_for: impl Fn(usize) -> S + Sync,
    ) -> Result<Vec<u64>, PastError> {
        let make = |(place, credential)| self.statement(credential, || sink_for(place));
        let made = try_map_on_every_core(credentials.iter().enumerate(), make)?;
        let mut counts = Vec::with_capacity(made.len());
        for (place, count) in made.into_iter().enumerate() {
            match count {
                Some(count) => counts.push(count),
                None => {
                    let alone = &credentials[place..=place];
                    let sinks = &mut [sink_for(place)];
                    counts.extend(self.past.statements(self.setting.order, alone, sinks).await?);
                }
            }
        }
        Ok(counts)
    }

    /// `None` if the account is too busy. Blocks.
    fn statement<S: StatementSink>(
        &self,
        credential: &Credential,
        sink: impl FnOnce() -> S,
    ) -> Result<Option<u64>, PastError> {
        let assets = &self.setting.assets;
        let tags = Vec::from_iter(assets.iter().map(|asset| credential.tag(asset)));
        let paths = Lanes::fastest().paths(&tags);
        let places = Vec::from_iter(paths.iter().map(|path| self.entries.place_of(path)));
        if places.iter().map(|it| it.end - it.start).sum::<u64>() > self.most_account_bytes {
            return Ok(None);
        }
        let opening = self.setting.order.period.opening.batch;
        let mut balances = vec![Amount::ZERO; assets.len()];
        let mut changes = Vec::new();
        for &at in self.by_name.iter().filter(|&&at| !places[at].is_empty()) {
            for version in self.entries.versions(&tags[at], places[at].clone())? {
                if version.batch == opening {
                    balances[at] = version.record.amount;
                } else {
                    changes.push((version.batch, at, version.record.amount));
                }
            }
        }
        // Within a batch they stay in order of name.
        changes.sort_by_key(|&(batch, ..)| batch);
        let line = |(batch, at, balance): (_, usize, _)| {
            let (id, time_ms) = self.entries.date_of(batch);
            Change { batch, id, time_ms, asset: assets[at], balance }
        };
        let changes = Vec::from_iter(changes.into_iter().map(line));

        let sink = &mut sink();
        let mut draft = Draft::open(&self.setting, credential, &tags, &balances, sink)?;
        draft.extend(&changes, sink)?;
        let walks = |end: usize, paths: &[_]| {
            let damaged = || io::Error::other("the local copy of the period is damaged").into();
            self.ends[end].claimed_walks(paths).ok_or_else(damaged)
        };
        draft.close(&self.setting, walks, sink).map(Some)
    }
}
