//! Every decoder that Rootbook has, as fuzz targets. `README.md` says how to run them.

mod allocations;
mod chain;
mod feed;
mod files;
mod messages;
mod protocol;
mod text;

// Private decoders are compiled from their own source, so that no crate exports them for us. Each
// sits at the path where the others look for it.
#[allow(dead_code)]
#[path = "../../crates/ledger/src/fences.rs"]
mod fences;
#[allow(dead_code)]
#[path = "../../crates/replica/src/follower/logbook.rs"]
mod logbook;
#[allow(dead_code)]
#[path = "../../crates/ledger/src/record.rs"]
mod record;
#[allow(dead_code)]
#[path = "../../crates/ledger/src/state.rs"]
mod state;
#[path = "../../crates/ledger/src/verdict.rs"]
mod verdict;

#[allow(dead_code)]
#[path = "../../crates/consensus/src"]
mod log {
    #[path = "rpc/frame.rs"]
    pub mod frame;
    #[path = "log/manifest.rs"]
    mod manifest;
    #[path = "rpc/messages.rs"]
    pub mod messages;
    #[path = "log/record.rs"]
    pub mod record;

    pub use manifest::Manifest;
    pub use record::{Kind, Logged};
}
use rootbook_consensus::{Checkpoint, Command, LogId};

pub struct Target {
    pub name: &'static str,
    /// Real encodings, made by the code under test.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Whether the input was accepted. It panics if a rule is broken.
    check: fn(&[u8]) -> bool,
}

pub const TARGETS: &[Target] = &[
    protocol::ENCODINGS,
    protocol::PROOFS,
    protocol::RECEIPTS,
    protocol::EVIDENCE,
    protocol::DISPUTES,
    messages::SUBMIT,
    messages::LEDGER_RECORDS,
    messages::RAFT_FRAMES,
    files::RAFT_LOG,
    files::SEGMENTS,
    files::ARCHIVE,
    files::BOARD,
    files::LOGBOOK,
    feed::FRAMES,
    feed::REQUESTS,
    text::VALUES,
    text::BOOKS,
    text::CONFIGURATION,
];

/// Room for fixed buffers, of which the largest is a table of 65,536 totals.
const FIXED_BYTES: usize = 16 << 20;
const BYTES_PER_INPUT_BYTE: usize = 256;

impl Target {
    pub fn named(name: &str) -> Option<&'static Self> {
        TARGETS.iter().find(|target| target.name == name)
    }

    /// Whether the input was accepted. Panics if it breaks a rule, or takes too much memory.
    pub fn run(&self, input: &[u8]) -> bool {
        let (accepted, peak) = allocations::peak_during(|| (self.check)(input));
        let allowed = self.fixed_bytes() + BYTES_PER_INPUT_BYTE * input.len();
        assert!(peak <= allowed, "{} bytes of input took {peak} bytes of memory", input.len());
        accepted
    }

    fn fixed_bytes(&self) -> usize {
        // A follower reserves a frame's declared length, and the store maps its slabs up front.
        let reserves = [feed::FRAMES.name, files::SEGMENTS.name].contains(&self.name);
        FIXED_BYTES + if reserves { rootbook_protocol::FrameKind::MAX_PAYLOAD_BYTES } else { 0 }
    }
}

/// An input whose first byte chooses what the rest is taken for.
fn tagged(choice: u8, rest: impl AsRef<[u8]>) -> Vec<u8> {
    [&[choice], rest.as_ref()].concat()
}

/// Runs with a clock that jumps to each time-out.
fn block_on<T>(work: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(work)
}
