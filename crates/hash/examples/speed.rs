//! Times each back end on one core: `cargo run --release -p rootbook-hash --example speed`.

use std::hint::black_box;
use std::time::Instant;

use rootbook_hash::Lanes;
use rootbook_protocol::{Asset, Secret, Tag};

const COUNT: usize = 1024;

/// The best of many short runs, since a shared machine only ever adds time.
fn nanoseconds_each<T>(count: usize, mut run: impl FnMut() -> T) -> f64 {
    let repeats = COUNT.div_ceil(count);
    let timings = (0..1000).map(|_| {
        let start = Instant::now();
        (0..repeats).for_each(|_| drop(black_box(run())));
        start.elapsed()
    });
    timings.min().expect("there were runs").as_nanos() as f64 / (count * repeats) as f64
}

fn main() {
    let tags = Vec::from_iter((0..2 * COUNT).map(|i| Tag([(i * 89 % 257) as u8; 32])));
    let pairs = Vec::from_iter(tags.chunks(2).map(|two| [two[0].0, two[1].0]));
    let mut digests = vec![[0; 32]; COUNT];
    let asset = Asset::new(b"USDT").expect("the name is valid");
    // The sizes of 48 slices' deltas in a batch of 50,000 changes.
    let deltas = Vec::from_iter((0..48).map(|i| vec![7; 9000 + i * 997 % 4000]));
    let deltas = Vec::from_iter(deltas.iter().map(Vec::as_slice));
    let delta_blocks = deltas.iter().map(|delta| delta.len() / 64).sum();

    for lanes in Lanes::available() {
        print!("{:8}  ns a node, by count:", lanes.name());
        for count in [1, 4, 8, 16, 24, 32, COUNT] {
            let run = || lanes.nodes(1, black_box(&pairs[..count]), &mut digests[..count]);
            print!(" {count}={:.1}", nanoseconds_each(count, run));
        }
        print!("  path {:.1}", nanoseconds_each(COUNT, || lanes.paths(&tags[..COUNT])));
        print!("  locate, by account bytes:");
        for length in [8, 36, 64] {
            let accounts = Vec::from_iter((0..COUNT).map(|i| format!("{i:0length$}")));
            let rows = Vec::from_iter(accounts.iter().map(|account| (&**account, asset)));
            let run = || lanes.locate(&Secret([7; 32]), &rows);
            print!(" {length}={:.1}", nanoseconds_each(COUNT, run));
        }
        let block = nanoseconds_each(delta_blocks, || lanes.long_messages(&deltas));
        println!("  block of a long message {block:.1}");
    }
}
