//! A batch whose rows go to the ledger as they happen, so that little is left to do at its close.

use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::time::SystemTime;

use rootbook_client::submit::{
    self, Breaches, CloseTime, Flows, Kind, Malformed, Note, Outcome, Row, Shortfalls, Sign,
};
use rootbook_protocol::{Account, Amount, Asset, BatchId};
use tokio::time::Instant;

use crate::{Balances, Changes, Exchange};

/// A batch that takes rows until it is closed. One that is dropped unclosed is never saved.
///
/// Adding a row never waits. A rejection names a row by the order of the calls, from 0.
#[must_use]
pub struct OpenBatch<K = Kind> {
    exchange: Exchange,
    batch: submit::OpenBatch,
    kind: PhantomData<K>,
}

impl Exchange {
    /// Opens batch `id` for credits and debits. It is saved only if `after` is then the last saved
    /// id. The batch before it need not be decided yet.
    pub fn open_changes(&self, id: u64, after: Option<u64>) -> OpenBatch<Changes> {
        OpenBatch::new(self, None, id, after, Kind::Changes)
    }

    /// Like [`Self::open_changes`], for new balances.
    pub fn open_balances(&self, id: u64, after: Option<u64>) -> OpenBatch<Balances> {
        OpenBatch::new(self, None, id, after, Kind::Balances)
    }

    /// Like [`Self::open_changes`], for rows of either kind that are still to be checked.
    pub fn open_batch(&self, id: u64, after: Option<u64>, kind: Kind) -> OpenBatch {
        OpenBatch::new(self, None, id, after, kind)
    }

    /// Like [`Self::open_batch`], for one that `began` earlier. An `outcome` since then has ended it.
    /// Open the exchange before `began`, or the outcome is unknown.
    pub fn open_batch_since(
        &self,
        began: Instant,
        id: u64,
        after: Option<u64>,
        kind: Kind,
    ) -> OpenBatch {
        OpenBatch::new(self, Some(began..=began), id, after, kind)
    }
}

impl<K> OpenBatch<K> {
    /// With no `began`, it begins now.
    pub(crate) fn new(
        exchange: &Exchange,
        began: Option<RangeInclusive<Instant>>,
        id: u64,
        after: Option<u64>,
        kind: Kind,
    ) -> Self {
        let (submitter, id, after) = (exchange.submitter(), BatchId(id), after.map(BatchId));
        let batch = match began {
            Some(began) => submitter.open_batch_between(began, id, after, kind),
            None => submitter.open_batch(id, after, kind),
        };
        Self { exchange: exchange.clone(), batch, kind: PhantomData }
    }

    /// The rows added so far.
    pub fn count(&self) -> u32 {
        self.batch.count()
    }

    /// Has `note` saved with the batch, for [`Exchange::last_note`] to give back.
    pub fn set_note(&mut self, note: Note) {
        self.batch.set_note(note);
    }

    /// States the batch's deposits less its withdrawals, in place of any that were set before.
    pub fn set_flows(&mut self, flows: Flows) {
        self.batch.set_flows(flows);
    }

    /// Keep this past the close, to learn every entry that the batch overdraws.
    pub fn shortfalls(&self) -> Shortfalls {
        self.batch.shortfalls()
    }

    /// Keep this past the close, to learn every limit that the batch breaks.
    pub fn breaches(&self) -> Breaches {
        self.batch.breaches()
    }

    /// Closes the batch now, whether or not its outcome is awaited at once.
    pub fn close(self) -> impl Future<Output = Outcome> + Send + use<K> {
        self.exchange.outliving(self.batch.close())
    }

    /// `time` goes in the header, unless it is before the previous header's or in the future.
    pub fn close_at(self, time: SystemTime) -> impl Future<Output = Outcome> + Send + use<K> {
        self.exchange.outliving(self.batch.close_at(time))
    }

    /// For a caller that may have read the clock itself, earlier.
    pub fn close_with(self, time: CloseTime) -> impl Future<Output = Outcome> + Send + use<K> {
        self.exchange.outliving(self.batch.close_with(time))
    }

    /// Gives the batch up, as dropping it does.
    pub fn abort(self) {}

    fn add(&mut self, account: &Account, asset: Asset, sign: Sign, amount: Amount) {
        let row = Row { account: account.as_str(), asset, sign, amount: amount.0 };
        self.batch.push(row).expect("an `Account` is valid, and no balance is given a minus");
    }
}

impl OpenBatch<Changes> {
    pub fn credit(&mut self, account: &Account, asset: Asset, amount: Amount) {
        self.add(account, asset, Sign::Plus, amount);
    }

    pub fn debit(&mut self, account: &Account, asset: Asset, amount: Amount) {
        self.add(account, asset, Sign::Minus, amount);
    }
}

impl OpenBatch<Balances> {
    /// Zero removes the entry.
    pub fn set(&mut self, account: &Account, asset: Asset, balance: Amount) {
        self.add(account, asset, Sign::Plus, balance);
    }
}

impl OpenBatch {
    /// A row that is refused is left out, and the batch stays open.
    pub fn push(&mut self, row: Row<'_>) -> Result<(), Malformed> {
        self.batch.push(row)
    }
}
