//! Every decoder that Rootbook has, as fuzz targets. `README.md` says how to run them.

mod allocations;
mod chain;
mod chunks;
mod feed;
mod files;
mod messages;
mod protocol;
mod target;
mod text;

pub use target::Target;

pub const TARGETS: &[Target] = &[
    protocol::ENCODINGS,
    protocol::PROOFS,
    protocol::RECEIPTS,
    protocol::EVIDENCE,
    protocol::DISPUTES,
    messages::SUBMIT,
    chunks::CHUNKS,
    messages::LEDGER_RECORDS,
    messages::RAFT_FRAMES,
    files::RAFT_LOG,
    files::SEGMENTS,
    files::ARCHIVE,
    files::COSIGNATURE_STORE,
    files::ACCEPTED_LOG,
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
