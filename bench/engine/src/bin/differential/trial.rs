//! One ledger's life, in the store and in the model.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rootbook_engine::{ApplyError, Settings, Slice, Store};
use rootbook_hash::Lanes;
use rootbook_io::{Disk, Workers};
use rootbook_protocol::{AssetList, BatchNumber, Path, Slicing};

use crate::model::{Drawn, Model, Undo, near};
use crate::onlookers::{History, Onlookers, Truth};

#[derive(Debug, Default)]
pub struct Counts {
    /// In batches that were published.
    pub changes: u64,
    batches: u64,
    steps: u64,
    refused_steps: u64,
    discarded_batches: u64,
    compacted_segments: u64,
    restarts: u64,
    proofs: u64,
    most_entries: usize,
}

impl Counts {
    pub fn add(&mut self, other: &Self) {
        self.changes += other.changes;
        self.batches += other.batches;
        self.steps += other.steps;
        self.refused_steps += other.refused_steps;
        self.discarded_batches += other.discarded_batches;
        self.compacted_segments += other.compacted_segments;
        self.restarts += other.restarts;
        self.proofs += other.proofs;
        self.most_entries = self.most_entries.max(other.most_entries);
    }
}

#[derive(Debug)]
pub struct Plan {
    pub is_blind: bool,
    seed: u64,
    slice_bits: u8,
    lanes: Lanes,
    settings: Settings,
    /// The ledger swings between nothing and this many entries.
    peak_entries: usize,
    batches: u64,
    /// Whether blind paths crowd round a few places, sharing up to 255 bits.
    is_crafted: bool,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut pick = |choices: &[u64]| *choices.choose(random).expect("there are choices");
        let peak_entries = pick(&[300, 20_000, 200_000, 200_000, 1_000_000]);
        let largest_batch = (peak_entries / pick(&[3, 10, 20])).min(100_000);
        let settings = Settings {
            cache_from_records: Settings::default().cache_from_records,
            cache_up_to_batch: Settings::default().cache_up_to_batch,
            row_depth: 0,
            retained_versions: pick(&[1, 2, 10, 100, 100]) as usize,
            memory_mib: pick(&[0, 0, 1, 64, 512, 2048]),
            largest_batch,
            serves_proofs: pick(&[0, 1, 1, 1]) == 1,
            usual_batch: largest_batch / pick(&[1, 1, 10]),
            bucket_capacity: pick(&[2, 4, 4, 4, 16, 200]) as usize,
            fold_cycle_batches: pick(&[3, 30, 600]),
            fold_cycle_changes: peak_entries / pick(&[1, 5]),
        };
        let (is_blind, slice_bits) = (pick(&[0, 1]) == 1, pick(&[0, 2, 4, 4, 6, 8]) as u8);
        Self {
            is_blind,
            seed,
            // The model rehashes a whole slice for each batch, on one thread.
            slice_bits: if peak_entries > 20_000 { slice_bits.max(3) } else { slice_bits },
            settings,
            peak_entries: peak_entries as usize,
            batches: pick(&[250, 400]),
            is_crafted: is_blind && peak_entries <= 200_000 && pick(&[0, 1]) == 1,
            lanes: Lanes::available().choose(random).expect("there is a back end"),
        }
    }
}

/// One slice, in both.
struct Pair<R> {
    slice: Slice<R>,
    model: Model<R>,
    /// For each staged batch.
    staged: VecDeque<Staged<R>>,
    /// The published deltas since the slice's segment, by batch.
    deltas: BTreeMap<BatchNumber, Vec<R>>,
}

struct Staged<R> {
    undo: Undo<R>,
    delta: BTreeMap<Path, R>,
    truth: Truth,
}

/// A slice's part of a step, in path order.
type Share<R> = BTreeMap<Path, R>;

pub struct Trial<'a, R> {
    plan: &'a Plan,
    slicing: Slicing,
    assets: &'a AssetList,
    history: &'a History,
    workers: Arc<dyn Workers>,
    random: StdRng,
    pairs: Vec<Pair<R>>,
    published: BatchNumber,
    /// The size that the ledger is heading for.
    goal: usize,
    crowded: [Path; 3],
    counts: Counts,
}

impl<R: Drawn> Trial<'_, R> {
    pub fn run(plan: Plan, disk: Arc<dyn Disk>, workers: Arc<dyn Workers>) -> Result<Counts> {
        let (mut assets, history) = (AssetList::default(), History::default());
        for length in 1..=20 {
            assets.insert("A".repeat(length).parse()?)?;
        }
        let slicing = Slicing::new(plan.slice_bits).context("too many slices")?;
        let store = || {
            Store::new(disk.clone(), slicing, slicing.all(), plan.settings.clone())
                .with_lanes(plan.lanes)
        };
        let mut random = StdRng::seed_from_u64(!plan.seed);
        let mut trial = Trial::<R> {
            plan: &plan,
            slicing,
            assets: &assets,
            history: &history,
            workers,
            crowded: [(); 3].map(|()| Path(random.random())),
            random,
            pairs: Vec::new(),
            published: BatchNumber::GENESIS,
            goal: plan.peak_entries,
            counts: Counts::default(),
        };
        trial.found(&store())?;
        while trial.published < plan.batches {
            let until = trial.published + trial.random.random_range(1..plan.batches);
            trial.watched(until.min(BatchNumber(plan.batches)))?;
            trial.restart(&store()).context("in a restart")?;
        }
        Ok(trial.counts)
    }

    fn found(&mut self, store: &Store) -> Result<()> {
        let count = [0, 1, self.plan.peak_entries / 10, self.plan.peak_entries];
        let count = *count.choose(&mut self.random).expect("there are choices");
        let mut shares = vec![Share::new(); self.slicing.count()];
        (0..count).for_each(|_| self.draw_insert(&mut shares));
        let assets = self.assets;
        let pairs = self.workers.map(shares.into_iter().enumerate(), |(slice, share)| {
            let (mut loader, mut model) = (store.load(slice, BatchNumber::GENESIS)?, Model::new());
            loader.push(&Vec::from_iter(share.values().copied()))?;
            share.into_iter().for_each(|it| _ = model.set(it.0, it.1, assets, &mut Vec::new()));
            let (staged, deltas) = Default::default();
            Ok(Pair { slice: loader.finish(assets)?.keep()?, model, staged, deltas })
        });
        self.pairs = pairs.into_iter().collect::<Result<_>>()?;
        let truths = self.each(|pair, _, depth| pair.truth(depth, Vec::new()))?;
        self.history.write().unwrap().insert(BatchNumber::GENESIS, truths);
        Ok(())
    }

    /// Goes on to batch `until`, with the onlookers at work.
    fn watched(&mut self, until: BatchNumber) -> Result<()> {
        let onlookers = &Onlookers {
            readers: self.pairs.iter().map(|pair| pair.slice.reader()).collect(),
            slicing: self.slicing,
            assets: self.assets,
            history: self.history,
            is_done: false.into(),
        };
        let seed = self.random.random();
        std::thread::scope(|scope| {
            let upkeep = scope.spawn(|| onlookers.compact_and_scrub());
            let prover = scope.spawn(|| onlookers.prove(seed));
            let mut outcome = Ok(());
            while self.published < until && outcome.is_ok() {
                outcome = self.advance().with_context(|| format!("after batch {}", self.published));
            }
            onlookers.is_done.store(true, Relaxed);
            self.counts.compacted_segments += upkeep.join().expect("a panic ends the process")?;
            self.counts.proofs += prover.join().expect("a panic ends the process")?;
            outcome
        })
    }

    /// Stages a few batches, discards some, and publishes some. Any may stay staged.
    fn advance(&mut self) -> Result<()> {
        for _ in 0..*[1, 1, 1, 2, 3].choose(&mut self.random).expect("there are choices") {
            self.stage()?;
        }
        if self.random.random_ratio(1, 8) {
            let kept = self.random.random_range(0..self.pairs[0].staged.len());
            self.discard_all_but(kept)?;
        }
        let staged = self.pairs[0].staged.len();
        let held_back = usize::from(self.random.random_ratio(1, 4));
        (held_back..staged).try_for_each(|_| self.publish())
    }

    fn stage(&mut self) -> Result<()> {
        let entries: usize = self.pairs.iter().map(|pair| pair.model.len()).sum();
        self.counts.most_entries = self.counts.most_entries.max(entries);
        let largest = self.plan.settings.largest_batch as usize;
        if entries.abs_diff(self.goal) <= self.goal / 10 && self.random.random_ratio(1, 10) {
            let goals = [0, 2, 50, self.plan.peak_entries / 5, self.plan.peak_entries];
            self.goal = *goals.choose_weighted(&mut self.random, |goal| 1 + goal.min(&200))?;
        }
        let size = match self.random.random_range(0..10) {
            0 => 0,
            1 => self.random.random_range(1..20),
            2..5 => largest,
            _ => self.random.random_range(0..=largest),
        };
        let steps = *[1, 1, 1, 2, 5, 25].choose(&mut self.random).expect("there are choices");
        for step in 0..steps {
            let shares = self.draw_step(size / steps);
            let refusal = self.random.random_ratio(1, 20).then(|| self.random.random::<u32>());
            self.counts.steps += 1;
            self.counts.refused_steps += u64::from(refusal.is_some());
            let assets = self.assets;
            self.each(|pair, slice, _| pair.step(step == 0, &shares[slice], refusal, assets))?;
        }
        self.each(|pair, _, depth| {
            let newest = pair.staged.back().expect("a batch is staged");
            let touched = newest.delta.keys().step_by(newest.delta.len() / 16 + 1).copied();
            let truth = pair.truth(depth, touched.collect())?;
            pair.staged.back_mut().expect("a batch is staged").truth = truth;
            Ok(())
        })
        .map(drop)
    }

    fn draw_step(&mut self, size: usize) -> Vec<Share<R>> {
        let mut shares = vec![Share::new(); self.slicing.count()];
        let entries: usize = self.pairs.iter().map(|pair| pair.model.len()).sum();
        let (inserts, deletes) = match entries {
            _ if entries > self.goal + self.goal / 10 => (0, 90),
            _ if entries < self.goal - self.goal / 10 => (80, 5),
            _ => (5, 5),
        };
        for _ in 0..size {
            let (dice, from) = (self.random.random_range(0..100), self.draw_path());
            let slice = self.slicing.slice_of(&from);
            let pair = &self.pairs[slice];
            // Later steps come back to what earlier ones changed, deletes included.
            let again = pair.staged.back().filter(|_| self.random.random_ratio(1, 10));
            let again = again.and_then(|it| it.delta.range(from..).next()).map(|it| (*it.0, *it.1));
            match again.or_else(|| pair.model.next_from(&from)) {
                _ if dice < inserts => self.draw_insert(&mut shares),
                Some((path, old)) => {
                    let new = match dice {
                        _ if dice < inserts + deletes => old.deleted(),
                        99 => old,
                        _ => old.with_new_value(&mut self.random),
                    };
                    shares[slice].insert(path, new);
                }
                None => {}
            }
        }
        shares
    }

    fn draw_path(&mut self) -> Path {
        let random = &mut self.random;
        if !(self.plan.is_crafted && random.random_ratio(1, 3)) {
            return Path(random.random());
        }
        let bits =
            *[12, 40, 63, 64, 65, 128, 240, 250, 255].choose(random).expect("there are some");
        near(*self.crowded.choose(random).expect("there are some"), bits, random)
    }

    fn draw_insert(&mut self, shares: &mut [Share<R>]) {
        let near = self.plan.is_crafted.then(|| self.draw_path());
        let record = R::draw(&mut self.random, self.assets, near);
        let path = record.leaf(self.assets).path;
        shares[self.slicing.slice_of(&path)].insert(path, record);
    }

    fn discard_all_but(&mut self, kept: usize) -> Result<()> {
        let batch = self.published + kept as u64;
        self.counts.discarded_batches += (self.pairs[0].staged.len() - kept) as u64;
        self.each(|pair, _, depth| {
            pair.slice.discard_after(batch);
            pair.staged.drain(kept..).rev().for_each(|staged| pair.model.undo(staged.undo));
            ensure!(pair.slice.batch() == batch, "a discard ended at another batch");
            pair.truth(depth, Vec::new()).context("after a discard").map(drop)
        })
        .map(drop)
    }

    fn publish(&mut self) -> Result<()> {
        let batch = self.published + 1;
        let truths = self.pairs.iter().map(|pair| pair.staged[0].truth.clone());
        self.history.write().unwrap().insert(batch, truths.collect());
        let window = self.plan.settings.retained_versions as u64;
        for pair in &mut self.pairs {
            let (reader, staged) =
                (pair.slice.reader(), pair.staged.pop_front().expect("it is staged"));
            let oldest = (*reader.retained().start()).max((batch + 1).saturating_sub(window));
            pair.slice.publish(batch)?;
            ensure!(reader.retained() == (oldest..=batch), "the window is {:?}", reader.retained());
            self.counts.changes += staged.delta.len() as u64;
            pair.deltas.insert(batch, staged.delta.into_values().collect());
            pair.deltas = pair.deltas.split_off(&(reader.segment_batch() + 1));
        }
        self.published = batch;
        self.counts.batches += 1;
        Ok(())
    }

    /// Opens the segments afresh, and replays the deltas after each, some of them in one merged
    /// replay.
    fn restart(&mut self, store: &Store) -> Result<()> {
        self.discard_all_but(0)?;
        self.counts.restarts += 1;
        let (assets, history, newest) = (self.assets, self.history, self.published);
        let landing = newest.saturating_sub(self.random.random_range(0..120));
        self.each(|pair, number, _| {
            pair.slice = store.open(number, assets, |_| {})?;
            let slice = &mut pair.slice;
            loop {
                let (batch, truth) = (slice.batch(), &history.read().unwrap()[&slice.batch()]);
                ensure!(slice.subtree() == truth[number].subtree, "batch {batch} is not as it was");
                if batch == newest {
                    break;
                } else if batch + 1 < landing {
                    let records = pair.deltas.range(batch + 1..=landing).flat_map(|it| it.1);
                    slice.apply_merged(
                        landing,
                        assets,
                        &Vec::from_iter(records.copied()),
                        |_| {},
                    )?;
                } else {
                    slice.apply_records(batch + 1, assets, &pair.deltas[&(batch + 1)])?;
                }
                slice.publish(slice.batch())?;
            }
            let records = slice.reader().pin_newest().records().collect::<Result<Vec<_>, _>>()?;
            ensure!(records.into_iter().flatten().eq(pair.model.records()), "the records differ");
            Ok(())
        })
        .map(drop)
    }

    /// Gives `work` each slice, its number and its depth, in parallel.
    fn each<T: Send>(
        &mut self,
        work: impl Fn(&mut Pair<R>, usize, usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let depth = self.slicing.bits();
        let outcomes = self.workers.map(self.pairs.iter_mut().enumerate(), |(slice, pair)| {
            work(pair, slice, depth).with_context(|| format!("in slice {slice}"))
        });
        outcomes.into_iter().collect()
    }
}

impl<R: Drawn> Pair<R> {
    /// With a `refusal`, the step is first tried with one update refused, which must change
    /// nothing.
    fn step(
        &mut self,
        is_first: bool,
        share: &Share<R>,
        refusal: Option<u32>,
        assets: &AssetList,
    ) -> Result<()> {
        let (paths, records): (Vec<Path>, Vec<R>) = share.iter().unzip();
        let Self { slice, model, staged, .. } = self;
        let mut try_step = |refused: Option<usize>| {
            let resolver = |index: usize, old: Option<&R>| match old.copied() {
                old if old != model.get(&paths[index]) => Err("the old record is not the model's"),
                _ if refused == Some(index) => Err("refused"),
                _ => Ok(Some(records[index])),
            };
            let before = (slice.batch(), slice.subtree());
            let outcome = match is_first {
                true => slice.apply(slice.batch() + 1, assets, &paths, resolver),
                false => slice.amend(assets, &paths, resolver),
            };
            (outcome, before == (slice.batch(), slice.subtree()))
        };
        if let Some(refused) = refusal.and_then(|it| (it as usize).checked_rem(paths.len())) {
            match try_step(Some(refused)) {
                (Err(ApplyError::Refused { cause: "refused", .. }), true) => {}
                (outcome, _) => bail!("a refusal changed the slice, or gave {:?}", outcome.err()),
            }
        }
        let applied = try_step(None).0.map_err(|error| anyhow::anyhow!("{error}"))?;

        if is_first {
            let (undo, delta, truth) = Default::default();
            staged.push_back(Staged { undo, delta, truth });
        }
        let Staged { undo, delta, .. } = staged.back_mut().expect("a batch is staged");
        let mut changes = applied.changes.iter();
        for (&path, &new) in share {
            let old = model.get(&path);
            if model.set(path, new, assets, undo) {
                let change = changes.next().context("a change is not reported")?;
                ensure!(
                    (change.path, change.old, change.new) == (path, old, new),
                    "a wrong change"
                );
                delta.insert(path, new);
            }
        }
        ensure!(changes.next().is_none(), "something that changed nothing is reported");
        ensure!(applied.subtree.count == model.len() as u64, "the count is not the model's");
        Ok(())
    }

    /// The model's newest version, which the store must match.
    fn truth(&self, depth: usize, touched: Vec<Path>) -> Result<Truth> {
        let subtree = self.model.subtree(depth);
        ensure!(self.slice.subtree() == subtree, "the subtree is not the model's");
        Ok(Truth { subtree, touched })
    }
}
