//! The most that a disk gives, to hold a run's reads against.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::fs::OFlags;

use crate::traffic::scramble;

const PAGE_BYTES: usize = 4096;
const READERS: u64 = 64;
const READING: Duration = Duration::from_secs(2);

#[repr(align(4096))]
struct Page([u8; PAGE_BYTES]);

/// Random pages of `files`, past the page cache and with the disk's queue kept full.
pub fn random_reads_per_s(files: &[PathBuf]) -> io::Result<u64> {
    let open = |path| {
        let file =
            OpenOptions::new().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
        let pages = file.metadata()?.len() / PAGE_BYTES as u64;
        Ok((file, pages))
    };
    let files: Vec<(File, u64)> = files.iter().map(open).collect::<io::Result<_>>()?;
    let began = Instant::now();
    let read = |reader: u64| {
        let mut page = Page([0; PAGE_BYTES]);
        let mut reads = 0;
        while began.elapsed() < READING {
            let draw = scramble(reader << 32 | reads);
            let (file, pages) = &files[draw as usize % files.len()];
            file.read_exact_at(&mut page.0, scramble(draw) % pages * PAGE_BYTES as u64)?;
            reads += 1;
        }
        Ok(reads)
    };
    let reads = std::thread::scope(|scope| {
        let readers = Vec::from_iter((0..READERS).map(|reader| scope.spawn(move || read(reader))));
        readers.into_iter().map(|it| it.join().expect("a panic aborts")).sum::<io::Result<u64>>()
    })?;
    Ok((reads as f64 / began.elapsed().as_secs_f64()) as u64)
}
