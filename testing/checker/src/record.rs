//! The files of a record.
//!
//! ```text
//! trust.json     the cluster's trust file
//! events.jsonl   a `Line` for everything but proofs
//! proofs-N.bin   run N's `Fetch`es, each as a little-endian u32 length and then postcard
//! ```
//!
//! Times are microseconds since 1970 at the start of a run, and then follow a steady clock.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::books::Entry;
use crate::hashing::Hash;

pub const TRUST: &str = "trust.json";
pub const EVENTS: &str = "events.jsonl";

pub type Micros = u64;

#[derive(Serialize, Deserialize)]
pub struct Line {
    /// After an answer came, and before a request was sent.
    pub at: Micros,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// A run starts. A [`Fetch`] names its server by its place in `servers`.
    Began {
        servers: Vec<String>,
    },
    /// The faults and the load are over, and the cluster has this long to be whole.
    Calm {
        recovery_ms: u64,
    },
    /// `call` tells apart the calls of a record.
    Submit {
        call: u64,
        id: u64,
        after: u64,
        recipe: Recipe,
        digest: Hex,
    },
    /// The client library has taken the submit, or opened its batch.
    UnderWay {
        call: u64,
    },
    /// The batch is about to be closed. A whole one is closed by handing it over.
    Closing {
        call: u64,
    },
    Closed {
        call: u64,
    },
    AskOutcome {
        call: u64,
        id: u64,
    },
    Answer {
        call: u64,
        outcome: Outcome,
    },
    /// A signed header that had not been seen before.
    Header {
        node: String,
        signed: Hex,
    },
    /// A hub gave this many headers in a row from genesis on, when asked for all.
    Archive {
        node: String,
        headers: u64,
    },
    Attested {
        node: String,
        batch: u64,
        header: Hex,
        cosignatures: Vec<Hex>,
    },
    Status {
        asked_at: Micros,
        nodes: Vec<NodeStatus>,
    },
    /// It ends now.
    Fault {
        kind: String,
        nodes: Vec<String>,
        began_at: Micros,
    },
    /// A node's process is about to start.
    Start {
        node: String,
    },
    /// A node's process ended, and no fault ended it. `code` is missing after a signal.
    Exit {
        node: String,
        code: Option<i32>,
        log: String,
    },
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hex(#[serde(with = "hex")] pub Vec<u8>);

/// All that a batch's rows follow from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Recipe {
    pub seed: u64,
    pub rows: u32,
    pub overdraws: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Saved {
        batch: u64,
        #[serde(with = "hex")]
        root: Hash,
    },
    Rejected(Reason),
    Unknown {
        cause: String,
    },
}

/// As in `docs/ledger-api.md`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reason {
    pub code: String,
    pub row: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: String,
    pub state: String,
    pub batch: Option<u64>,
    pub root: Option<String>,
    pub leader: bool,
    pub detail: Option<String>,
}

impl NodeStatus {
    pub fn is_ready_at(&self, batch: u64) -> bool {
        self.state == "ready" && self.batch >= Some(batch)
    }
}

/// One request for a proof.
#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub asked_at: Micros,
    pub took: Micros,
    pub server: usize,
    pub batch: Option<u64>,
    pub entries: Vec<Entry>,
    pub reply: Reply,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The answer as it came. One that does not verify is always kept so.
    Raw(Vec<u8>),
    /// It was verified as it came, because at full rate the proofs would fill any disk.
    Verified(Proved),
    /// The HTTP status.
    Refused(u16),
    Silence,
}

/// What an answer that verifies has said.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Proved {
    pub batch: u64,
    pub root: Hash,
    pub stale: bool,
}

impl Fetch {
    pub fn write(&self, file: &mut impl Write) -> Result<()> {
        let bytes = postcard::to_stdvec(self)?;
        file.write_all(&(bytes.len() as u32).to_le_bytes())?;
        Ok(file.write_all(&bytes)?)
    }
}

pub fn proofs_file(folder: &Path, run: usize) -> PathBuf {
    folder.join(format!("proofs-{run}.bin"))
}

pub fn read_events(folder: &Path) -> Result<Vec<Line>> {
    let path = folder.join(EVENTS);
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |(line, number): (std::io::Result<String>, u64)| {
        serde_json::from_str(&line?).with_context(|| format!("{}: line {number}", path.display()))
    };
    BufReader::new(file).lines().zip(1..).map(parse).collect()
}

/// A recorder that was killed leaves part of a last fetch, which is passed over.
pub(crate) fn read_fetches(folder: &Path, run: usize, mut each: impl FnMut(Fetch)) -> Result<()> {
    let path = proofs_file(folder, run);
    let place = || format!("cannot read {}", path.display());
    let mut file = BufReader::with_capacity(1 << 20, fs::File::open(&path).with_context(place)?);
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    loop {
        let read = file.read_exact(&mut length).and_then(|()| {
            bytes.resize(u32::from_le_bytes(length) as usize, 0);
            file.read_exact(&mut bytes)
        });
        match read {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
            read => read.with_context(place)?,
        }
        each(postcard::from_bytes(&bytes).with_context(place)?);
    }
}
