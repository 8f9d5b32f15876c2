//! The exchange: a full batch on every tick, and now and then something awkward beside it.

use std::{
    fs,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::Result;
use fastrand::Rng;
use rootbook_checker::record::{Answer, Ending, Event, Purpose, Submit, Way};
use rootbook_checker::spec::sha256;
use rootbook_workload::{Batch as Rows, Kind, Random, Spread};

use super::{
    batch::{Batch, out_of_turn},
    commands, files,
    ledger::{Ledger, PATIENCE_MS},
    loiterer,
    pipe::{self, Stop},
    run::{Run, pause, rfc3339},
};

const ROWS_IN_A_SMALL_BATCH: u32 = 50;
const BATCHES_IN_A_SPOOL: u32 = 10;
const BATCHES_IN_A_PIPE: u32 = 5;
/// A round has each awkward step at least once.
const TICKS_IN_A_ROUND: usize = 24;
/// A race is worth running only for about as long as a submit takes.
const RACE_MS: u64 = 100;
/// Far above any id that is saved.
const FIRST_PROBING_ID: u64 = 1 << 40;
/// The ways that take a ticket, and so can follow a rejection.
const WAYS: [Way; 4] = [Way::Request, Way::Whole, Way::Streamed, Way::File];

pub struct Exchange {
    run: Arc<Run>,
    ledger: Ledger,
    random: Rng,
    /// Draws the rows.
    row_random: Random,
    pub balances: Vec<u128>,
    pub last_id: u64,
}

#[derive(Clone, Copy)]
enum Manner {
    Patient,
    /// Hangs up early, and then finds out what happened.
    Hasty,
    /// Asks for the outcome while the submit is running.
    Doubting,
    /// Sends a damaged copy first, of which the ledger must keep nothing.
    Garbling,
    /// First leaves other rows unclosed under the same id.
    Fickle(Ending),
}

impl Exchange {
    pub fn new(run: Arc<Run>, ledger: Ledger, balances: Vec<u128>) -> Self {
        let random = Rng::with_seed(run.options.seed);
        let row_random = Random::new(run.options.seed, rootbook_workload::Purpose::Batch, 0);
        Self { run, ledger, random, row_random, balances, last_id: 0 }
    }

    /// Ticks that an outage held up are made good afterwards, as a backlog.
    pub async fn trade(&mut self) -> Result<()> {
        let period_ms = self.run.options.period_ms;
        let mut ticks = tokio::time::interval(Duration::from_millis(period_ms));
        for tick in 0.. {
            let late_ms = ticks.tick().await.elapsed().as_millis() as u64;
            if !self.run.is_loading() {
                break;
            }
            // The cycles share no factor, so every way meets every manner and both kinds of row.
            let endings = [Ending::Abort, Ending::NoClose, Ending::HangUp, Ending::ShortFile];
            let manner = match tick % 8 {
                1 => Manner::Hasty,
                3 => Manner::Garbling,
                5 => Manner::Doubting,
                7 => Manner::Fickle(endings[tick / 8 % 4]),
                _ => Manner::Patient,
            };
            let mut batch = self.draw(
                self.run.options.changes,
                if tick % 7 == 6 { Kind::Balances } else { Kind::Changes },
            );
            batch.way = match tick % 11 {
                0 | 6 => Way::Request,
                2 | 8 => Way::Whole,
                4 => Way::File,
                10 => Way::BareFile,
                _ => Way::Streamed,
            };
            if batch.way == Way::Streamed {
                batch.open_ms = (period_ms * 7 / 10).saturating_sub(late_ms).max(period_ms / 5);
                batch.is_interrupted = tick % 11 == 5;
            }
            let saved = self.save(batch, manner).await;
            match tick % TICKS_IN_A_ROUND {
                2 | 14 => self.overdraw().await,
                4 => self.repeat(saved).await,
                7 => self.skip_a_batch().await,
                0 | 8 | 15 => {
                    self.pipe(Stop::ALL[tick / TICKS_IN_A_ROUND % Stop::ALL.len()]).await?
                }
                10 | 22 => self.ask_about_the_past().await,
                12 => self.race_a_rival().await,
                16 => drop(self.save_new(0).await),
                19 => self.spool().await?,
                _ => {}
            }
            self.run.note_step(tick + 1 == TICKS_IN_A_ROUND);
        }
        Ok(())
    }

    pub async fn close(&mut self) {
        self.save_new(self.run.options.changes).await;
    }

    async fn save_new(&mut self, row_count: u32) -> Batch {
        let batch = self.draw(row_count, Kind::Changes);
        self.save(batch, Manner::Patient).await
    }

    /// Sends batches until one is saved. Each has new rows, so that a rejected one would show.
    async fn save(&mut self, mut batch: Batch, mut manner: Manner) -> Batch {
        let Rows { kind, ref rows } = batch.rows;
        // A batch of changes names its first entry twice.
        let row_count = (rows.len() as u32).saturating_sub((kind == Kind::Changes).into());
        loop {
            let mut answer = self.send(&batch, manner).await;
            while matches!(answer, Answer::Unknown) && self.run.is_patient() {
                batch.way = self.any_way();
                answer = if self.random.bool() {
                    self.ledger.outcome(batch.id).await
                } else {
                    self.ledger.submit(&batch, PATIENCE_MS).await.answer
                };
            }
            if answer.is_saved() {
                self.book(&batch);
                return batch;
            }
            if !self.run.is_patient() {
                return batch;
            }
            (batch, manner) = (self.draw(row_count, kind), Manner::Patient);
        }
    }

    async fn send(&mut self, batch: &Batch, manner: Manner) -> Answer {
        let delay_ms = self.random.u64(1..RACE_MS + batch.open_ms);
        match manner {
            Manner::Patient => {}
            Manner::Hasty => return self.ledger.submit(batch, delay_ms).await.answer,
            Manner::Garbling => {
                self.ledger.garble(batch, self.random.bool(), self.random.usize(..)).await;
            }
            Manner::Doubting => {
                let doubt = async {
                    pause(if batch.open_ms > 0 { delay_ms } else { delay_ms / 4 + 1 }).await;
                    self.ledger.outcome(batch.id).await
                };
                return tokio::join!(biased; self.ledger.submit(batch, PATIENCE_MS), doubt)
                    .0
                    .answer;
            }
            Manner::Fickle(ending) => {
                let other = Batch {
                    id: batch.id,
                    ..self.draw(self.run.options.changes / 5, Kind::Changes)
                };
                loiterer::abandon(&self.run, &self.ledger, &other, ending).await;
            }
        }
        self.ledger.submit(batch, PATIENCE_MS).await.answer
    }

    /// Overdraws, saves that id with other rows, and sends what had been pipelined behind the first.
    async fn overdraw(&mut self) {
        let batch = self.draw_overdraft();
        let Submit { answer, attempts, .. } = self.ledger.submit(&batch, PATIENCE_MS).await;
        let saved = self.save_new(ROWS_IN_A_SMALL_BATCH).await;
        if answer.is_rejected() && saved.id == batch.id {
            let orphan = self.draw(ROWS_IN_A_SMALL_BATCH, Kind::Changes);
            // A file cannot be pipelined.
            let way = if orphan.way == Way::File { Way::Request } else { orphan.way };
            let orphan = Batch { behind: Some(attempts.ticket), is_faulty: true, way, ..orphan };
            self.ledger.submit(&orphan, PATIENCE_MS).await;
        }
    }

    /// Sends a saved id again: with its rows in another order, and then with one more unit.
    async fn repeat(&mut self, mut batch: Batch) {
        batch.rows.rows.reverse();
        (batch.way, batch.open_ms) = (self.any_way(), 0);
        self.ledger.submit(&batch, PATIENCE_MS).await;
        batch.rows.rows[0].1 += 1;
        batch.is_faulty = true;
        self.ledger.submit(&batch, PATIENCE_MS).await;
    }

    /// Two writers stream other rows under one id at once, and each insists on an answer.
    async fn race_a_rival(&mut self) {
        let mut draw = || Batch {
            id: self.last_id + 1,
            way: Way::Streamed,
            open_ms: self.random.u64(..self.run.options.period_ms / 10),
            ..self.draw(self.run.options.changes / 10, Kind::Changes)
        };
        let (one, other) = (draw(), draw());
        let (first, second) = tokio::join!(self.insist(&one), self.insist(&other));
        if first || second {
            self.book(if first { &one } else { &other });
        }
    }

    /// Whether these very rows are saved.
    async fn insist(&self, batch: &Batch) -> bool {
        while self.run.is_patient() {
            match self.ledger.submit(batch, PATIENCE_MS).await.answer {
                Answer::Unknown => {}
                answer => return answer.is_saved(),
            }
        }
        false
    }

    async fn skip_a_batch(&mut self) {
        let Batch { id, rows, way, .. } = self.draw(ROWS_IN_A_SMALL_BATCH, Kind::Changes);
        self.ledger.submit(&out_of_turn(id + 1_000_000, rows, way), PATIENCE_MS).await;
    }

    async fn ask_about_the_past(&mut self) {
        self.ledger.outcome(self.random.u64(..=self.last_id)).await;
    }

    /// Spools a burst of batches, kills the submitter, and starts it again.
    async fn spool(&mut self) -> Result<()> {
        let spool = self.run.options.record.join("spool");
        fs::create_dir_all(&spool)?;
        for (batch, submit) in self.book_a_burst(BATCHES_IN_A_SPOOL, Way::Spool) {
            let name = format!("{}.after-{}.csv", batch.id, batch.after);
            let csv = files::csv(&self.run.books, &batch.rows);
            let digest = hex::encode(sha256(&[csv.as_bytes()]));
            fs::write(
                spool.join(format!("{name}.sha256")),
                format!("# closed-at {}\n{digest}\n", rfc3339(submit.latest_ms)),
            )?;
            fs::write(spool.join(name), csv)?;
        }
        let purpose = Purpose::Drain { last_id: self.last_id };
        commands::run_for(&self.run, purpose, self.random.u64(1..RACE_MS)).await;
        commands::run(&self.run, purpose).await;
        Ok(())
    }

    /// Pipes a burst of batches, kills the command, and pipes the rest with a fault behind them.
    async fn pipe(&mut self, stop: Stop) -> Result<()> {
        let (batches, submits): (Vec<_>, Vec<_>) =
            self.book_a_burst(BATCHES_IN_A_PIPE, Way::Pipe).into_iter().unzip();
        let faulty = match stop {
            Stop::Overdraft => self.draw_overdraft(),
            _ => self.draw(ROWS_IN_A_SMALL_BATCH, Kind::Changes),
        };
        // Balances are sound whatever comes before them.
        let last = self.draw(ROWS_IN_A_SMALL_BATCH, Kind::Balances);
        let last = Batch { id: faulty.id + 1, after: faulty.id, ..last };
        let saved = pipe::run(&self.run, &mut self.random, &submits, stop, [faulty, last]).await?;
        // They are booked, so the run could not go on without those that the command gave up on.
        for batch in batches.into_iter().skip(saved) {
            let batch = Batch { way: Way::Whole, ..batch };
            while !self.insist(&batch).await && self.run.is_patient() {}
        }
        Ok(())
    }

    /// Batches for one of the product's commands to send, of which the first has the full size.
    fn book_a_burst(&mut self, count: u32, way: Way) -> Vec<(Batch, Submit)> {
        let book = |place| {
            let row_count =
                if place == 0 { self.run.options.changes } else { ROWS_IN_A_SMALL_BATCH };
            let batch = Batch { way, ..self.draw(row_count, Kind::Changes) };
            let submit = Submit { closed_at: Some(self.run.now()), ..batch.begin(&self.run) };
            self.book(&batch);
            self.run.tell(Event::Submit(submit.clone()));
            (batch, submit)
        };
        (0..count).map(book).collect()
    }

    fn any_way(&mut self) -> Way {
        WAYS[self.random.usize(..WAYS.len())]
    }

    fn draw_overdraft(&mut self) -> Batch {
        let mut batch =
            Batch { is_faulty: true, ..self.draw(ROWS_IN_A_SMALL_BATCH, Kind::Changes) };
        batch.rows.overdraw(&mut self.row_random);
        batch
    }

    /// Updates, inserts and deletes that the books can bear, under an id that sometimes skips one.
    fn draw(&mut self, row_count: u32, kind: Kind) -> Batch {
        let is_skewed = self.run.options.skewed && kind == Kind::Changes;
        let hot_count = if is_skewed { row_count / 2 } else { 0 };
        let random = &mut self.row_random;
        let mut rows = Rows::affordable(&self.balances, row_count - hot_count, kind, random);
        // Credits, since any entry can bear those.
        let credit = |_| {
            let slot = Spread::Skewed.pick(self.run.books.slots(), random);
            (slot, i128::from(1 + random.below(1 << 50)))
        };
        rows.rows.extend((0..hot_count).map(credit));
        if !rows.rows.is_empty() {
            let touched = rows.rows.iter().rev().take(1000).map(|row| row.0).collect();
            *self.run.touched.lock().expect("no holder panics") = touched;
        }
        let id = self.last_id + if self.random.u8(..10) == 0 { 2 } else { 1 };
        self.run.drawn_id.store(id, Ordering::Relaxed);
        let batch = out_of_turn(id, rows, self.any_way());
        Batch { after: self.last_id, is_faulty: false, ..batch }
    }

    fn book(&mut self, batch: &Batch) {
        for &(slot, amount) in &batch.rows.rows {
            let balance = &mut self.balances[slot as usize];
            let old = if batch.rows.kind == Kind::Balances { 0 } else { *balance };
            *balance = old.wrapping_add_signed(amount);
        }
        self.last_id = batch.id;
    }
}

/// Asks for an outcome, waits, and submits that id, so that most changes of leader fall in between.
pub async fn probe_fences(run: Arc<Run>, ledger: Ledger) {
    let mut id = FIRST_PROBING_ID;
    while run.is_loading() {
        if matches!(ledger.outcome(id).await, Answer::Unknown) {
            id += 2;
            continue;
        }
        pause(200).await;
        let way = WAYS[fastrand::usize(..WAYS.len())];
        let batch = out_of_turn(id, Rows { kind: Kind::Changes, rows: Vec::new() }, way);
        let Submit { answer, attempts, .. } = ledger.submit(&batch, PATIENCE_MS).await;
        // A call that may yet arrive would excuse every later `fenced` for this id.
        if attempts.count > 1 || matches!(answer, Answer::Unknown) {
            id += 2;
        }
    }
}
