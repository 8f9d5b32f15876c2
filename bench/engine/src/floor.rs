//! The hashes that any engine must compute for a batch, and how long they alone take here.

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::Result;
use rootbook_hash::Lanes;
use rootbook_io::Workers;
use rootbook_protocol::{BlindRecord, OpenRecord, Record};

use crate::{Args, Layer};

/// A row's share of the digest of the rows: its tag, sign and amount.
const DIGESTED_ROW_BYTES: usize = 49;

/// For a whole batch of uniform changes, with every other hash kept, on cached data.
pub struct Floor {
    pub blocks_a_change: f64,
    /// From names or keys to paths.
    pub keys: Duration,
    /// Value hashes, leaves and inner nodes.
    pub tree: Duration,
    /// Of both forms of the delta, and of the rows.
    pub digests: Duration,
}

impl Floor {
    pub fn new(args: &Args, entries: u64, workers: &(dyn Workers + 'static)) -> Result<Self> {
        let changes = args.changes.max(1) as f64;
        let nodes = 1.0 + inner_nodes(entries as f64, changes) / changes;
        let digested = (OpenRecord::BYTES + BlindRecord::BYTES + DIGESTED_ROW_BYTES) as f64 / 64.0;
        let (key_blocks, value_blocks, digest_blocks) = match (args.layer, args.blind) {
            (Layer::Tree, true) => (0.0, 0.0, 0.0),
            (Layer::Tree, false) => (1.0, 1.0, 0.0),
            (Layer::Ledger, _) => (5.0, 1.0, digested),
        };
        let (node, block) = time_kernels(args.lanes()?, workers);
        let for_batch = |seconds_a_change: f64| Duration::from_secs_f64(seconds_a_change * changes);
        Ok(Self {
            blocks_a_change: key_blocks + value_blocks + 2.0 * nodes + digest_blocks,
            keys: for_batch(key_blocks * block),
            tree: for_batch(value_blocks * block + nodes * node),
            digests: for_batch(digest_blocks * block),
        })
    }
}

/// How many inner nodes a batch is expected to change: those at each depth that a change passes
/// through, and that have another entry beneath them too.
fn inner_nodes(entries: f64, changes: f64) -> f64 {
    let share_hit = |throws: f64, places: f64| -(-throws / places).exp_m1();
    let at_depth = |places: f64| places * share_hit(changes, places) * share_hit(entries, places);
    (0..64).map(|depth| at_depth(2f64.powi(depth))).sum()
}

/// Seconds for a node and for one block of a long message, with all the threads hashing at once.
fn time_kernels(lanes: Lanes, workers: &(dyn Workers + 'static)) -> (f64, f64) {
    const COUNT: usize = 256;
    const REPEATS: usize = 16;
    let jobs = 16 * workers.compute_threads();
    let pairs = Vec::from_iter((0..COUNT).map(|i| [[i as u8; 32]; 2]));
    let messages = [pairs.as_flattened().as_flattened(); REPEATS * 2];
    let median_each = |count: usize, job: &(dyn Fn(usize) + Sync)| {
        let (mut times, first) = (Vec::new(), Instant::now());
        while first.elapsed() < Duration::from_millis(100) {
            let start = Instant::now();
            workers.for_each(jobs, job);
            times.push(start.elapsed());
        }
        times.sort();
        times[times.len() / 2].as_secs_f64() / (jobs * count) as f64
    };
    let node = median_each(COUNT * REPEATS, &|_| {
        let mut digests = [[0; 32]; COUNT];
        (0..REPEATS).for_each(|_| lanes.inner_nodes(black_box(&pairs), black_box(&mut digests)));
    });
    let block = median_each(COUNT * messages.len(), &|_| {
        black_box(lanes.long_messages(&messages));
    });
    (node, block)
}

/// `None` unless built with the feature `counting`.
pub fn blocks_hashed() -> Option<u64> {
    #[cfg(feature = "counting")]
    return Some(rootbook_hash::BLOCKS_HASHED.load(std::sync::atomic::Ordering::Relaxed));
    #[cfg(not(feature = "counting"))]
    None
}
