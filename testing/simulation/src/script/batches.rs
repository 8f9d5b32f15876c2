//! What the exchange does. Each call is a command of its own, which knows only what `seen` holds.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::channel::oneshot::{self, Receiver, Sender};
use futures::future::join_all;
use rootbook_client::submit::Outcome;
use rootbook_workload::Batch;
use tokio::time::{interval, timeout};

use super::time::LONGEST;
use super::{Miss, Script, note_line};
use crate::books::credit;
use crate::exchange::{FOR_EVER, Session};
use crate::observer::answer_of;
use crate::process::Stage;

const AT_ONCE: u64 = 16;
const BETWEEN_CLOSES: Duration = Duration::from_millis(500);
const BEYOND_ANY_BALANCE: i128 = 1 << 120;

/// What the exchange is expected to be told.
#[derive(Clone, Copy, Debug)]
pub enum Told {
    Saved,
    /// With the reason's code, such as `fenced`.
    Rejected(&'static str),
    Unknown,
}

/// A call that is under way.
pub struct Call(Receiver<Result<Outcome>>);

/// A batch whose rows are sent, and whose close is not. Dropping it abandons the batch.
pub struct Open {
    close: Sender<()>,
    call: Call,
}

impl Script {
    /// An id always has the same rows, and no other id has them.
    #[track_caller]
    pub fn submit(&mut self, id: u64, expected: Told) -> Result<()> {
        self.submit_rows(id, credit(id.into()), expected)
    }

    #[track_caller]
    pub fn overdraw(&mut self, id: u64, expected: Told) -> Result<()> {
        let call = self.send_overdraft(id)?;
        self.answer(call, expected)
    }

    #[track_caller]
    pub fn send_overdraft(&mut self, id: u64) -> Result<Call> {
        self.send_rows(id, credit(-BEYOND_ANY_BALANCE), FOR_EVER)
    }

    #[track_caller]
    pub fn submit_rows(&mut self, id: u64, rows: Batch, expected: Told) -> Result<()> {
        let call = self.send_rows(id, rows, FOR_EVER)?;
        self.answer(call, expected)
    }

    /// Begins a submit, and does not wait for its [answer](Self::answer).
    #[track_caller]
    pub fn send(&mut self, id: u64) -> Result<Call> {
        self.send_rows(id, credit(id.into()), FOR_EVER)
    }

    /// Begins them all at once, each after the id before. The answer is the last one's.
    #[track_caller]
    pub fn pipeline(&mut self, ids: RangeInclusive<u64>) -> Result<Call> {
        self.call(FOR_EVER, async move |session| {
            let sent = ids.map(|id| session.submit(id, Some(id - 1), credit(id.into())).1);
            join_all(sent).await.pop().context("there are no ids")
        })
    }

    #[track_caller]
    pub fn submit_all(&mut self, ids: RangeInclusive<u64>) -> Result<()> {
        for first in ids.clone().step_by(AT_ONCE as usize) {
            let calls = self.pipeline(first..=(first + AT_ONCE - 1).min(*ids.end()))?;
            self.answer(calls, Told::Saved)?;
        }
        Ok(())
    }

    /// Begins one program that closes two batches a second. Each must be saved within `limit`.
    #[track_caller]
    pub fn pace(&mut self, ids: RangeInclusive<u64>, limit: Duration) -> Result<Call> {
        self.call(FOR_EVER, async move |session| {
            let mut closes = interval(BETWEEN_CLOSES);
            closes.tick().await;
            let mut last = None;
            for id in ids {
                let (place, open) = session.stall(id, &credit(id.into()));
                closes.tick().await;
                let outcome = timeout(limit, session.close(place, open)).await;
                ensure!(matches!(outcome, Ok(Outcome::Saved { .. })), "id {id}: {outcome:?}");
                last = outcome.ok();
            }
            last.context("there are no ids")
        })
    }

    #[track_caller]
    pub fn unanswered_for(&mut self, seconds: u64, call: &mut Call) -> Result<()> {
        self.wait(seconds)?;
        let answer = call.0.try_recv()?;
        ensure!(answer.is_none(), "expected no answer, got {answer:?}");
        Ok(())
    }

    #[track_caller]
    pub fn answer(&mut self, call: Call, expected: Told) -> Result<()> {
        self.answer_within(call, expected, LONGEST)
    }

    #[track_caller]
    pub fn open(&mut self, id: u64) -> Result<Open> {
        self.open_rows(id, credit(id.into()))
    }

    #[track_caller]
    pub fn open_rows(&mut self, id: u64, rows: Batch) -> Result<Open> {
        let (close, closed) = oneshot::channel();
        let call = self.call(FOR_EVER, async move |session| {
            let (place, open) = session.stall(id, &rows);
            closed.await?;
            Ok(session.close(place, open).await)
        })?;
        Ok(Open { close, call })
    }

    #[track_caller]
    pub fn close(&mut self, open: Open, expected: Told) -> Result<()> {
        let call = self.send_close(open);
        self.answer(call, expected)
    }

    #[track_caller]
    pub fn close_within(&mut self, seconds: u64, open: Open) -> Result<()> {
        let call = self.send_close(open);
        self.answer_within(call, Told::Saved, Duration::from_secs(seconds))
    }

    pub fn send_close(&mut self, open: Open) -> Call {
        let _answer_tells_of_a_kill = open.close.send(());
        open.call
    }

    /// Asks about the last submit of that id.
    #[track_caller]
    pub fn outcome(&mut self, id: u64, expected: Told) -> Result<()> {
        let call = self.ask(id)?;
        self.answer(call, expected)
    }

    /// Begins [`Self::outcome`], and does not wait.
    #[track_caller]
    pub fn ask(&mut self, id: u64) -> Result<Call> {
        note_line();
        let place = self.world.observer.lock().submits.iter().rposition(|it| it.id == id);
        let place = place.context("that id was never submitted")?;
        self.call(FOR_EVER, async move |session| Ok(session.ask(place).await))
    }

    #[track_caller]
    pub fn saved_within(&mut self, seconds: u64, id: u64) -> Result<()> {
        let call = self.send(id)?;
        self.answer_within(call, Told::Saved, Duration::from_secs(seconds))
    }

    /// Offers `id` all that time. It must get no answer, and no new header may be sent by anybody.
    /// The batch may still be saved afterwards.
    #[track_caller]
    pub fn nothing_saved_for(&mut self, seconds: u64, id: u64) -> Result<()> {
        let head = self.world.observer.lock().head();
        let patience = Duration::from_secs(seconds);
        self.throughout(seconds, |script| {
            let call = script.send_rows(id, credit(id.into()), patience)?;
            script.answer_within(call, Told::Unknown, patience + LONGEST)?;
            let newest = script.world.observer.lock().head();
            ensure!(newest == head, "batch {newest} was signed");
            Ok(())
        })
    }

    #[track_caller]
    fn send_rows(&mut self, id: u64, rows: Batch, patience: Duration) -> Result<Call> {
        self.call(patience, async move |session| Ok(session.submit(id, None, rows).1.await))
    }

    #[track_caller]
    fn call(
        &mut self,
        patience: Duration,
        call: impl AsyncFnOnce(&Session<'_>) -> Result<Outcome> + Send + 'static,
    ) -> Result<Call> {
        note_line();
        let world = self.world.clone();
        let exchange = self.exchange()?;
        let host = exchange.name.clone();
        ensure!(exchange.life.lock().stage == Stage::Running, "start the exchange first");
        let errand = async move || {
            let session = Session::open(&world, &exchange, patience).map_err(Miss::refused)?;
            call(&session).await
        };
        let call = Call(self.world.errands.give(&host, errand));
        self.tick()?;
        Ok(call)
    }

    #[track_caller]
    fn answer_within(&mut self, call: Call, expected: Told, limit: Duration) -> Result<()> {
        let outcome = self.result_of(call.0, limit)??;
        let is_expected = match expected {
            Told::Saved => matches!(outcome, Outcome::Saved { .. }),
            Told::Rejected(code) => answer_of(&outcome).has_code(code),
            Told::Unknown => matches!(outcome, Outcome::Unknown { .. }),
        };
        ensure!(is_expected, Miss::Unexpected(format!("expected {expected:?}, got {outcome:?}")));
        Ok(())
    }
}
