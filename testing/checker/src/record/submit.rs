//! What the exchange sent to the ledger, and what it was told.

use std::borrow::Cow;
use std::ops::Deref;

use rootbook_workload::{Batch, Books, Kind, Purpose, Random};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Microseconds since the setup's `began_ms`, on the recorder's one steady clock.
pub type Time = u64;
pub const NEVER: Time = Time::MAX;

/// From before a request was sent until after its answer came.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub began: Time,
    pub ended: Time,
}

/// Bytes, which JSON holds as hex digits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hex(#[serde(with = "hex")] pub Vec<u8>);

impl Deref for Hex {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Submit {
    /// Numbers the submits and questions of a record. One may be written again as it goes on.
    pub call: u64,
    pub id: u64,
    pub after: Option<u64>,
    pub rows: Rows,
    pub way: Way,
    pub span: Span,
    /// A question about its id that begins after this must end it.
    pub under_way_at: Time,
    /// It was not closed before this.
    pub closed_at: Option<Time>,
    /// The close time that it stated lies between these, in milliseconds since 1970.
    pub earliest_ms: u64,
    pub latest_ms: u64,
    /// The newest batch whose header its sender showed the ledger.
    pub knew: u64,
    /// It was pipelined behind a submit of `after` that was rejected, or `stream` had to stop at it.
    pub follows_rejected: bool,
    /// It breaks a rule on purpose.
    pub is_faulty: bool,
    pub attempts: Attempts,
    pub answer: Answer,
}

impl Submit {
    /// One that begins `now` through the client library, and is still open.
    pub fn new(call: u64, id: u64, after: Option<u64>, rows: Rows, now: Time) -> Self {
        Self {
            call,
            id,
            after,
            rows,
            way: Way::Library,
            span: Span { began: now, ended: NEVER },
            under_way_at: now,
            closed_at: None,
            earliest_ms: 0,
            latest_ms: u64::MAX,
            knew: 0,
            follows_rejected: false,
            is_faulty: false,
            attempts: Attempts::default(),
            answer: Answer::Unknown,
        }
    }
}

/// How a batch was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    /// By the product's client library, beside other submits. In every other way the exchange waits
    /// for each id before it sends the next, so fewer answers can be true.
    Library,
    /// `POST /v1/submit`.
    Request,
    /// `POST /v1/batches`, all at once.
    Whole,
    /// The same, with the rows spread over time.
    Streamed,
    /// `PUT` of CSV, with a ticket.
    File,
    /// The same with none, so that any fence on the id stops it.
    BareFile,
    Spool,
    /// `rootbook stream`.
    Pipe,
}

/// Known only to a recorder that speaks to the ledger itself.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Attempts {
    pub count: u32,
    pub ticket: u64,
    /// That of the leader which gave the ticket.
    pub term: u64,
    /// It was given up, because the ticket said `fence_may_be_older`.
    pub met_undated_fence: bool,
    /// The last term in which an attempt left out rows that the leader held.
    pub resumed_in: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rows {
    Listed(Batch),
    /// The digest shows whether the recipe still gives the rows that were sent.
    Seeded {
        recipe: Recipe,
        digest: Hex,
    },
}

impl Rows {
    pub fn seeded(recipe: Recipe, batch: &Batch) -> Self {
        let mut hasher = Sha256::new_with_prefix([batch.kind as u8]);
        for (slot, amount) in &batch.rows {
            hasher.update(slot.to_be_bytes());
            hasher.update(amount.to_be_bytes());
        }
        Self::Seeded { recipe, digest: Hex(hasher.finalize().to_vec()) }
    }

    pub fn batch(&self, books: &Books) -> Cow<'_, Batch> {
        match self {
            Self::Listed(batch) => Cow::Borrowed(batch),
            Self::Seeded { recipe, .. } => Cow::Owned(recipe.batch(books)),
        }
    }

    pub(crate) fn are_as_sent(&self, books: &Books) -> bool {
        let Self::Seeded { recipe, .. } = *self else { return true };
        *self == Self::seeded(recipe, &recipe.batch(books))
    }
}

/// All that a batch's rows follow from, which keeps a long record small.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    pub seed: u64,
    pub rows: u32,
    pub overdraws: bool,
}

impl Recipe {
    pub fn batch(&self, books: &Books) -> Batch {
        let kind = self.overdraws.then_some(Kind::Changes);
        let mut batch = Batch::independent(books, self.seed, self.rows, kind);
        if self.overdraws {
            batch.overdraw(&mut Random::new(self.seed, Purpose::Batch, 1));
        }
        batch
    }
}

/// A call of `outcome`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub call: u64,
    pub id: u64,
    /// The call of the one submit that the asker was waiting on, if there was just one.
    pub about: Option<u64>,
    pub span: Span,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Saved { batch: u64, root: Hex },
    Rejected(Reason),
    Unknown,
}

impl Answer {
    pub fn is_saved(&self) -> bool {
        matches!(self, Self::Saved { .. })
    }

    pub fn reason(&self) -> Option<&Reason> {
        if let Self::Rejected(reason) = self { Some(reason) } else { None }
    }

    pub fn is_rejected(&self) -> bool {
        self.reason().is_some()
    }

    pub fn has_code(&self, code: &str) -> bool {
        self.reason().is_some_and(|reason| reason.code == code)
    }
}

/// A rejection's `reason`, as the ledger's JSON has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reason {
    pub code: String,
    pub row: Option<usize>,
    pub batch: Option<u64>,
    pub after: Option<u64>,
    pub last_id: Option<u64>,
    pub asset: Option<String>,
    pub amount: Option<String>,
    pub most: Option<String>,
}

impl Reason {
    /// Whether it is true or false by what a submit's rows would do to the books.
    pub(crate) fn goes_by_books(&self) -> bool {
        matches!(self.code.as_str(), "overdraft" | "too_much_in")
    }
}

/// A change of the limits, one at a time. A span that never ends was not confirmed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Limit {
    pub span: Span,
    /// For every asset. `None` removes the limits.
    pub most_in: Option<u64>,
}

/// A call of the approver's. A span that never ends was not confirmed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Approval {
    pub span: Span,
    pub id: u64,
    /// `None` withdraws the id's approvals.
    pub rows: Option<Batch>,
}

/// A batch that was never closed, and what came back.
#[derive(Clone, Serialize, Deserialize)]
pub struct Abandoned {
    pub id: u64,
    pub ending: Ending,
    pub span: Span,
    pub status: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Abort,
    /// The body ends where the close should be.
    NoClose,
    HangUp,
    /// A file that ends between two rows, with fewer than it stated.
    ShortFile,
    Silence,
    /// It is kept alive for longer than silence is borne, and then aborted.
    Linger,
    /// The input of `rootbook stream` ends inside it.
    EndOfPipe,
}

/// A request that went out with one bit flipped, and what came back.
#[derive(Clone, Serialize, Deserialize)]
pub struct Garbled {
    pub id: u64,
    pub at: Time,
    /// The bit was in a chunk of rows, and not in the head or the table.
    pub is_in_rows: bool,
    pub status: u16,
    pub body: String,
}
