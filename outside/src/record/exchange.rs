//! The exchange: a full batch on every tick, and now and then something awkward beside it.

use std::{
    fmt::Write,
    fs,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use fastrand::Rng;

use super::{
    Run, commands,
    ledger::{Batch, Ledger, PATIENCE_MS},
    pause, wall_clock_ms,
};
use crate::{
    books::{self, Entry},
    event::{Answer, Event, Purpose, Rows, Submit},
    spec::sha256,
};

const ROWS_IN_A_SMALL_BATCH: u32 = 50;
const BATCHES_IN_A_SPOOL: u32 = 10;
/// A race is worth running only for about as long as a submit takes.
const RACE_MS: u64 = 100;
/// Far above any id that is saved.
const FIRST_PROBING_ID: u64 = 1 << 40;

pub struct Exchange {
    run: Arc<Run>,
    ledger: Ledger,
    random: Rng,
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
}

impl Exchange {
    pub fn new(run: Arc<Run>, ledger: Ledger, balances: Vec<u128>) -> Self {
        let random = Rng::with_seed(run.options.seed);
        Self { run, ledger, random, balances, last_id: 0 }
    }

    /// Ticks that an outage held up are made good afterwards, as a backlog.
    pub async fn trade(&mut self) -> Result<()> {
        let mut ticks = tokio::time::interval(Duration::from_millis(self.run.options.period_ms));
        for tick in 0.. {
            ticks.tick().await;
            if !self.run.is_loading() {
                break;
            }
            let manner = match tick % 8 {
                1 => Manner::Hasty,
                3 => Manner::Garbling,
                5 => Manner::Doubting,
                _ => Manner::Patient,
            };
            let saved = self.save(self.run.options.changes, tick % 7 == 6, manner).await;
            match tick % 24 {
                2 | 14 => self.overdraw().await,
                4 => self.repeat(saved).await,
                7 => self.skip_a_batch().await,
                10 | 22 => self.ask_about_the_past().await,
                16 => drop(self.save(0, false, Manner::Patient).await),
                19 => self.spool().await?,
                _ => {}
            }
        }
        Ok(())
    }

    pub async fn close(&mut self) {
        self.save(self.run.options.changes, false, Manner::Patient).await;
    }

    /// Sends batches until one is saved. Each has new rows, so that a rejected one would show.
    async fn save(&mut self, row_count: u32, are_balances: bool, mut manner: Manner) -> Batch {
        loop {
            let batch = self.draw(row_count, are_balances);
            let delay_ms = self.random.u64(1..RACE_MS);
            let mut answer = match manner {
                Manner::Patient => self.ledger.submit(&batch, PATIENCE_MS).await.0,
                Manner::Hasty => self.ledger.submit(&batch, delay_ms).await.0,
                Manner::Garbling => {
                    self.ledger.garble(&batch, self.random.bool(), self.random.usize(..)).await;
                    self.ledger.submit(&batch, PATIENCE_MS).await.0
                }
                Manner::Doubting => {
                    let doubt = async {
                        pause(delay_ms / 4 + 1).await;
                        self.ledger.outcome(batch.id).await
                    };
                    tokio::join!(self.ledger.submit(&batch, PATIENCE_MS), doubt).0.0
                }
            };
            while matches!(answer, Answer::Unknown) && self.run.is_patient() {
                answer = if self.random.bool() {
                    self.ledger.outcome(batch.id).await
                } else {
                    self.ledger.submit(&batch, PATIENCE_MS).await.0
                };
            }
            if matches!(answer, Answer::Saved { .. }) {
                self.book(&batch);
                return batch;
            }
            if !self.run.is_patient() {
                return batch;
            }
            manner = Manner::Patient;
        }
    }

    /// Overdraws, saves that id with other rows, and sends what had been pipelined behind the first.
    async fn overdraw(&mut self) {
        let mut batch = Batch { is_faulty: true, ..self.draw(ROWS_IN_A_SMALL_BATCH, false) };
        let row = self.random.usize(..batch.rows.rows.len());
        let entry = batch.rows.rows[row].0;
        batch.rows.rows[row].1 -= self.balances[entry.index()] as i128 + (1 << 100);
        let (answer, effort) = self.ledger.submit(&batch, PATIENCE_MS).await;
        let saved = self.save(ROWS_IN_A_SMALL_BATCH, false, Manner::Patient).await;
        if matches!(answer, Answer::Rejected { .. }) && saved.id == batch.id {
            let orphan = self.draw(ROWS_IN_A_SMALL_BATCH, false);
            let orphan = Batch { behind: Some(effort.ticket), is_faulty: true, ..orphan };
            self.ledger.submit(&orphan, PATIENCE_MS).await;
        }
    }

    /// Sends a saved id again: with its rows in another order, and then with one more unit.
    async fn repeat(&mut self, mut batch: Batch) {
        batch.rows.rows.reverse();
        self.ledger.submit(&batch, PATIENCE_MS).await;
        batch.rows.rows[0].1 += 1;
        batch.is_faulty = true;
        self.ledger.submit(&batch, PATIENCE_MS).await;
    }

    async fn skip_a_batch(&mut self) {
        let batch = self.draw(ROWS_IN_A_SMALL_BATCH, false);
        self.ledger.submit(&out_of_turn(batch.id + 1_000_000, batch.rows), PATIENCE_MS).await;
    }

    async fn ask_about_the_past(&mut self) {
        self.ledger.outcome(self.random.u64(..=self.last_id)).await;
    }

    /// Spools a burst of batches, kills the submitter, and starts it again.
    async fn spool(&mut self) -> Result<()> {
        let spool = self.run.options.record.join("spool");
        fs::create_dir_all(&spool)?;
        for place in 0..BATCHES_IN_A_SPOOL {
            // One is of full size, since the product's own client uploads that while it waits for a ticket.
            let row_count =
                if place == 0 { self.run.options.changes } else { ROWS_IN_A_SMALL_BATCH };
            let batch = self.draw(row_count, false);
            let mut csv = String::from("account,asset,change\n");
            for (entry, change) in &batch.rows.rows {
                let sign = if *change < 0 { "-" } else { "" };
                let size = books::decimal(change.unsigned_abs());
                writeln!(csv, "{},{},{sign}{size}", entry.account(), entry.asset())?;
            }
            let name = format!("{}.after-{}.csv", batch.id, batch.after);
            let closed_ms = wall_clock_ms();
            let closed =
                humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(closed_ms));
            let digest = hex::encode(sha256(&[csv.as_bytes()]));
            fs::write(
                spool.join(format!("{name}.sha256")),
                format!("# closed-at {closed}\n{digest}\n"),
            )?;
            fs::write(spool.join(name), csv)?;
            self.book(&batch);
            self.run.tell(Event::Submit(Submit {
                id: batch.id,
                after: batch.after,
                follows_rejected: false,
                is_faulty: false,
                rows: batch.rows,
                closed_ms,
                ticket: 0,
                term: 0,
                met_new_leader: false,
                attempts: 0,
                span: self.run.since(self.run.now()),
                answer: Answer::Unknown,
            }));
        }
        let purpose = Purpose::Drain { last_id: self.last_id };
        commands::run_for(&self.run, purpose, self.random.u64(1..RACE_MS)).await;
        commands::run(&self.run, purpose).await;
        Ok(())
    }

    /// Updates, inserts and deletes that the books can bear, under an id that sometimes skips one.
    fn draw(&mut self, row_count: u32, are_balances: bool) -> Batch {
        let entry_count = self.run.entry_count;
        let first = self.random.u32(..entry_count);
        let step = self.random.u32(1..=entry_count / row_count.max(1));
        let entries = (0..row_count).map(|row| Entry((first + row * step) % entry_count));
        let mut rows: Vec<_> = entries
            .map(|entry| {
                let old = self.balances[entry.index()] as i128;
                let is_deleted = self.random.u8(..15) == 0;
                let new = if is_deleted { 0 } else { books::amount(&mut self.random) as i128 };
                (entry, if are_balances { new } else { new - old })
            })
            .collect();
        if let (false, Some(&(entry, _))) = (are_balances, rows.first()) {
            // Only the net change counts, so this debit is no overdraft.
            rows[0].1 -= 1 << 90;
            rows.push((entry, 1 << 90));
        }
        if !rows.is_empty() {
            let touched = rows.iter().take(1000).map(|row| row.0).collect();
            *self.run.touched.lock().expect("no holder panics") = touched;
        }
        let id = self.last_id + if self.random.u8(..10) == 0 { 2 } else { 1 };
        Batch {
            id,
            after: self.last_id,
            behind: None,
            is_faulty: false,
            rows: Rows { are_balances, rows },
        }
    }

    fn book(&mut self, batch: &Batch) {
        for &(entry, amount) in &batch.rows.rows {
            let balance = &mut self.balances[entry.index()];
            let old = if batch.rows.are_balances { 0 } else { *balance };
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
        let batch = out_of_turn(id, Rows { are_balances: false, rows: Vec::new() });
        let (answer, effort) = ledger.submit(&batch, PATIENCE_MS).await;
        // A call that may yet arrive would excuse every later `fenced` for this id.
        if effort.attempts > 1 || matches!(answer, Answer::Unknown) {
            id += 2;
        }
    }
}

/// A batch that must follow one which was never sent.
fn out_of_turn(id: u64, rows: Rows) -> Batch {
    Batch { id, after: id - 1, behind: None, is_faulty: true, rows }
}
