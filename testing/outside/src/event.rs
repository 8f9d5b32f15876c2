//! The record: a folder with the story of the run, and beside it the users' far more numerous asks.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Read, Write},
    iter,
    path::Path,
    sync::mpsc,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::books::Entry;

pub const STORY: &str = "story";
pub const ASKS: &str = "asks";

/// Microseconds since the run began, on the recorder's one monotonic clock.
pub type Time = u64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub began: Time,
    pub ended: Time,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    /// When the run began, in milliseconds since 1970. The recorder's clock must be right.
    pub began_ms: u64,
    pub entries: u32,
    /// Nothing was pinned, backed up or reconciled.
    pub no_copies: bool,
    pub secret: [u8; 32],
    pub trust: String,
}

/// The exchange's roster, at the start and whenever it changed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listing {
    pub at: Time,
    pub text: String,
    /// The keys in the exchange's `ca.pem`.
    pub authorities: Vec<[u8; 32]>,
    /// Every node that has a port.
    pub nodes: Vec<String>,
    pub ledgers: Vec<String>,
    pub relays: Vec<String>,
    pub provers: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Event {
    Setup(Setup),
    Submit(Submit),
    Outcome {
        id: u64,
        span: Span,
        answer: Answer,
    },
    Garbled(Garbled),
    Abandoned(Abandoned),
    Poll(Poll),
    /// As a proof server would ask that had missed every change of members.
    PollOfFirstRoster(Poll),
    Listing(Listing),
    /// The roster that a node passes on, when it changed.
    Roster {
        node: String,
        span: Span,
        text: String,
    },
    /// A hub's newest signed header, when it changed.
    Head {
        hub: String,
        at: Time,
        header: Vec<u8>,
    },
    Sample(Sample),
    /// A proof server's attested header, in JSON.
    Attested {
        prover: String,
        batch: u64,
        json: String,
    },
    Command(Command),
    /// The load has stopped, and so have the faults.
    Closing {
        at: Time,
    },
    /// Every signed header that a hub had at the end.
    History {
        hub: String,
        headers: Vec<u8>,
    },
    Kept(Kept),
}

/// What a hub had of one batch at the end.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    pub hub: String,
    pub batch: u64,
    /// It gave a slice of the delta.
    pub has_delta: bool,
    pub cosignatures: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub are_balances: bool,
    pub rows: Vec<(Entry, i128)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Submit {
    pub id: u64,
    pub after: u64,
    pub way: Way,
    /// Some attempt got as far as its close.
    pub is_closed: bool,
    /// It was pipelined behind a submit of `after` that was rejected, or `stream` had to stop at it.
    pub follows_rejected: bool,
    /// It breaks a rule on purpose.
    pub is_faulty: bool,
    pub rows: Rows,
    /// The close time that it stated, in milliseconds since 1970.
    pub closed_ms: u64,
    pub ticket: u64,
    /// That of the leader which gave the ticket.
    pub term: u64,
    /// That term is later than any that was known when it began.
    pub met_new_leader: bool,
    pub attempts: u32,
    /// The last term in which an attempt left out rows that the leader held.
    pub resumed_in: Option<u64>,
    pub span: Span,
    pub answer: Answer,
}

/// How a batch was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Saved { batch: u64, root: String, header: String },
    Rejected { code: String, row: Option<u64> },
    Unknown,
}

/// A request that went out with one bit flipped, and what came back.
#[derive(Clone, Serialize, Deserialize)]
pub struct Garbled {
    pub id: u64,
    /// The bit was in a chunk of rows, and not in the head or the table.
    pub is_in_rows: bool,
    pub status: u16,
    pub body: Vec<u8>,
}

/// What every ledger node of a roster said of itself, when all were asked at once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Poll {
    pub span: Span,
    pub nodes: Vec<Standing>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Standing {
    pub name: String,
    /// Its term, if it said that it led.
    pub leads_in: Option<u64>,
    /// Its term, if it said that it was `ready`.
    pub ready_in: Option<u64>,
    pub seal: Option<u64>,
}

/// A published batch, with its asset list and both forms of one slice of its delta.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    pub batch: u64,
    pub slice: u8,
    pub published: Vec<u8>,
    pub assets: Vec<u8>,
    pub open: Vec<u8>,
    pub blind: Vec<u8>,
}

/// One run of `rootbook --json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Command {
    pub purpose: Purpose,
    pub span: Span,
    pub exit: Option<i32>,
    pub output: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Status,
    Prove(Entry),
    ProvePinned(Entry, u64),
    /// Checks an early receipt with the trust file as it is at the end.
    VerifyReceipt(Entry),
    Drain {
        last_id: u64,
    },
    /// The batches after `after` up to `last_id` are sound and closed.
    Stream {
        after: u64,
        last_id: u64,
        /// The exit code that its input calls for, unless it is killed with its input still open.
        exit: Option<i32>,
    },
    Pin(u64),
    /// Pins for a day a batch that is already pinned for years.
    PinAgain(u64),
    RebuildAt {
        time_ms: u64,
    },
    Totals(u64),
    VerifyTotals(u64),
    Backup,
    VerifyBackup,
    Reconcile {
        id: u64,
        falsified: Entry,
    },
}

/// One request for a proof.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    pub prover: String,
    pub entries: Vec<Entry>,
    pub batch: Option<u64>,
    pub catch_up: bool,
    pub span: Span,
    /// The HTTP status, if an answer came.
    pub status: Option<u16>,
    pub body: Vec<u8>,
}

/// Writes each item behind its length, until every sender has gone.
pub fn write<T: Serialize>(path: &Path, items: mpsc::Receiver<T>) -> Result<()> {
    let mut file = BufWriter::with_capacity(1 << 20, File::create_new(path)?);
    for item in items {
        let bytes = postcard::to_stdvec(&item)?;
        file.write_all(&u32::try_from(bytes.len())?.to_be_bytes())?;
        file.write_all(&bytes)?;
    }
    Ok(file.flush()?)
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<impl Iterator<Item = Result<T>> + use<T>> {
    let file = File::open(path).with_context(|| path.display().to_string())?;
    let mut file = BufReader::with_capacity(1 << 20, file);
    let mut next = move || {
        if file.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut length = [0; 4];
        file.read_exact(&mut length)?;
        let mut bytes = vec![0; u32::from_be_bytes(length) as usize];
        file.read_exact(&mut bytes)?;
        Ok(Some(postcard::from_bytes(&bytes)?))
    };
    Ok(iter::from_fn(move || next().transpose()))
}

pub fn read_story(record: &Path) -> Result<Vec<Event>> {
    read(&record.join(STORY))?.collect()
}

pub fn read_asks(record: &Path) -> Result<impl Iterator<Item = Result<Ask>> + use<>> {
    read(&record.join(ASKS))
}
