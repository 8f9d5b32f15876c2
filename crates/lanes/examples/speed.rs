//! Times each back end on one core: `cargo run --release -p rootbook-lanes --example speed`.

use std::hint::black_box;
use std::time::Instant;

use rootbook_lanes::Lanes;

const COUNT: usize = 1024;

/// The best of many short runs, since a shared machine only ever adds time.
fn nanoseconds_each(mut run: impl FnMut()) -> f64 {
    let timings = (0..2000).map(|_| {
        let start = Instant::now();
        run();
        start.elapsed()
    });
    timings.min().expect("there were runs").as_nanos() as f64 / COUNT as f64
}

fn main() {
    let pairs: Vec<_> = (0..COUNT).map(|i| [[(i * 89) as u8; 32]; 2]).collect();
    let mut digests = vec![[0; 32]; COUNT];
    for lanes in Lanes::available() {
        let node = nanoseconds_each(|| lanes.nodes(1, black_box(&pairs), &mut digests));
        let short = nanoseconds_each(|| {
            lanes.messages(&mut digests, |i, message| _ = message.push(&black_box(&pairs)[i][0]));
        });
        println!("{:8}  node {node:5.1} ns  32-byte message {short:5.1} ns", lanes.name());
    }
}
