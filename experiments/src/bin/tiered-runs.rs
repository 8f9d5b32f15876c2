//! Rewriting a whole slice against tiered runs, on real files.
//!
//! One slice of 64 gets its share of the benchmark's traffic for 300M entries. Changes wait in
//! memory and are flushed as a sorted run. Once there are enough runs, all merge into one. With a
//! limit of one run, every flush rewrites the slice, as the engine does.
//! Usage: `tiered-runs`, in a folder on the disk to test.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::Result;
use bench_harness::traffic::{Mix, Traffic, Update, genesis};

const SLICES: u64 = 64;
const ENTRIES: u64 = 300_000_000 / SLICES;
const CHANGES: u64 = 50_000 / SLICES;
/// The prefix of a bucket of about 18 entries, as under an 8 GiB cap.
const BUCKET_BITS: u32 = 18;
/// A key, an amount, and padding to the size of an open record.
type Record = [u8; 50];

fn record(update: &Update) -> Record {
    let mut record = [0; 50];
    record[..32].copy_from_slice(&update.key);
    record[32..40].copy_from_slice(&update.amount.to_le_bytes());
    record
}

fn bucket(key: &[u8]) -> usize {
    (u32::from_be_bytes(key.as_chunks().0[0]) >> (32 - BUCKET_BITS)) as usize
}

struct Run {
    file: File,
    /// Where each bucket starts, so a run that has nothing of a bucket costs no read.
    starts: Vec<u32>,
}

impl Run {
    fn write(records: &[Record], written: &mut u64) -> Result<Self> {
        let mut file = tempfile::tempfile_in(".")?;
        file.write_all(records.as_flattened())?;
        file.sync_data()?;
        *written += size_of_val(records) as u64;
        let start = |at| records.partition_point(|record| bucket(record) < at) as u32;
        Ok(Self { file, starts: (0..=1 << BUCKET_BITS).map(start).collect() })
    }

    fn read(&self, first_bucket: usize, end_bucket: usize) -> Result<Vec<Record>> {
        let (start, end) = (self.starts[first_bucket], self.starts[end_bucket]);
        let mut records = vec![[0; 50]; (end - start) as usize];
        self.file.read_exact_at(records.as_flattened_mut(), u64::from(start) * 50)?;
        Ok(records)
    }
}

/// The live records among these, which are given newest first.
fn merge(mut records: Vec<Record>) -> Vec<Record> {
    records.sort_by(|left, right| left[..32].cmp(&right[..32]));
    records.dedup_by(|older, newer| older[..32] == newer[..32]);
    records.retain(|record| record[32..40] != [0; 8]);
    records
}

fn trial(flush_batches: u64, max_runs: usize) -> Result<()> {
    let all = merge((0..ENTRIES).map(|entry| record(&genesis(entry))).collect());
    let mut runs = vec![Run::write(&all, &mut 0)?];
    let (mut traffic, mut waiting) = (Traffic::new(Mix::Uniform, ENTRIES), BTreeMap::new());
    let (mut written, mut reads, mut peak_records, mut reading) = (0, 0, 0, Duration::ZERO);
    let batches = 2 * flush_batches * max_runs as u64;
    for batch in 1..=batches {
        let updates = traffic.batch(CHANGES);
        let start = Instant::now();
        for at in updates.iter().map(|update| bucket(&update.key)).collect::<BTreeSet<_>>() {
            for run in runs.iter().filter(|run| run.starts[at] < run.starts[at + 1]) {
                std::hint::black_box(run.read(at, at + 1)?);
                reads += 1;
            }
        }
        reading += start.elapsed();
        waiting.extend(updates.iter().map(|update| (update.key, record(update))));
        if batch % flush_batches == 0 {
            let mut records: Vec<_> = std::mem::take(&mut waiting).into_values().collect();
            if runs.len() == max_runs {
                for run in runs.drain(..).rev() {
                    records.extend(run.read(0, 1 << BUCKET_BITS)?);
                }
                records = merge(records);
                assert_eq!(records.len() as u64, traffic.entries());
            }
            runs.push(Run::write(&records, &mut written)?);
            peak_records =
                peak_records.max(runs.iter().map(|run| run.starts[1 << BUCKET_BITS]).sum());
        }
    }
    println!(
        "flush every {flush_batches:3}, up to {max_runs} runs: {:5.1} MB a batch for 64 slices, \
         {:.2} reads a change ({:.1} us, cached), {:.1} bytes an entry at most",
        (written * SLICES / batches) as f64 / 1e6,
        reads as f64 / (batches * CHANGES) as f64,
        reading.as_secs_f64() * 1e6 / (batches * CHANGES) as f64,
        f64::from(peak_records) * 50.0 / ENTRIES as f64,
    );
    Ok(())
}

fn main() -> Result<()> {
    [(600, 1), (150, 1), (150, 4), (600, 2), (600, 4)]
        .into_iter()
        .try_for_each(|(flush, runs)| trial(flush, runs))
}
