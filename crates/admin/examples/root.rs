//! Times the root of a dump: `cargo run --release --example root -- FILE RUN_ROWS`.

use std::time::Instant;

use rootbook_admin::root;
use rootbook_books::{Dump, Input, Loading};
use rootbook_protocol::Secret;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, run_rows] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected FILE and RUN_ROWS".into());
    };
    let loading = Loading { run_rows: run_rows.parse()?, ..Loading::default() };
    let start = Instant::now();
    let found = root(Dump::File(Input::open(file.as_ref())?), &Secret::ZERO, &loading)?;
    let seconds = start.elapsed().as_secs_f64();
    println!(
        "{}: {:.1} million entries a second",
        found.root,
        found.entries as f64 / seconds / 1e6
    );
    Ok(())
}
