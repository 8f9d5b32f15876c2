//! Mapped files against explicit reads, with the file in the page cache and out of it.
//!
//! Each round is a batch's reads: 50,000 buckets, in 64 sorted groups, on 8 threads.
//! Usage: `reads [GIB]`, in a folder on the disk to test.

use std::fs::{File, OpenOptions};
use std::hint::black_box;
use std::io::Write;
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Instant;

use anyhow::Result;
use bench_harness::measure::{Cost, megabytes, milliseconds, percentile};
use io_uring::{IoUring, opcode, types};
use memmap2::{Mmap, MmapMut};
use rustix::fs::{Advice, OFlags, fadvise};

const THREADS: usize = 8;
const GROUPS: usize = 64;
const GROUP_READS: usize = 50_000 / GROUPS;
/// 18 open records: a bucket at 300M entries under an 8 GiB cap.
const BUCKET_BYTES: usize = 900;
const PAGE: usize = 4096;
const ROUNDS: u32 = 5;

struct Source {
    file: File,
    direct: File,
    map: Mmap,
}

type Method = fn(&Source, &[usize], &mut [u8]);

fn mapped(source: &Source, offsets: &[usize], out: &mut [u8]) {
    for (&offset, out) in offsets.iter().zip(out.chunks_mut(BUCKET_BYTES)) {
        out.copy_from_slice(&source.map[offset..][..BUCKET_BYTES]);
    }
}

fn pread(source: &Source, offsets: &[usize], out: &mut [u8]) {
    for (&offset, out) in offsets.iter().zip(out.chunks_mut(BUCKET_BYTES)) {
        source.file.read_exact_at(out, offset as u64).unwrap();
    }
}

fn advise(source: &Source, offsets: &[usize]) {
    let length = NonZeroU64::new(BUCKET_BYTES as u64);
    offsets
        .iter()
        .for_each(|&at| fadvise(&source.file, at as u64, length, Advice::WillNeed).unwrap());
}

fn ring(file: &File, align: usize, offsets: &[usize], out: &mut [u8]) {
    let mut ring = IoUring::new(1024).unwrap();
    let room = (BUCKET_BYTES + 2 * align).next_multiple_of(align);
    let mut buffer = MmapMut::map_anon(offsets.len() * room).unwrap();
    for (&offset, place) in offsets.iter().zip(buffer.chunks_mut(room)) {
        let (start, end) =
            (offset / align * align, (offset + BUCKET_BYTES).next_multiple_of(align));
        let read = opcode::Read::new(
            types::Fd(file.as_raw_fd()),
            place.as_mut_ptr(),
            (end - start) as u32,
        );
        // SAFETY: the buffer outlives the wait for every read.
        unsafe { ring.submission().push(&read.offset(start as u64).build()) }.unwrap();
    }
    ring.submit_and_wait(offsets.len()).unwrap();
    assert_eq!(
        ring.completion().filter(|done| done.result() >= BUCKET_BYTES as i32).count(),
        offsets.len()
    );
    for ((&offset, place), out) in
        offsets.iter().zip(buffer.chunks(room)).zip(out.chunks_mut(BUCKET_BYTES))
    {
        out.copy_from_slice(&place[offset % align..][..BUCKET_BYTES]);
    }
}

const METHODS: [(&str, Method); 7] = [
    ("mapped", mapped),
    ("pread", pread),
    ("fadvise, then mapped", |source, at, out| (advise(source, at), mapped(source, at, out)).1),
    ("fadvise, then pread", |source, at, out| (advise(source, at), pread(source, at, out)).1),
    ("io_uring", |source, at, out| ring(&source.file, 1, at, out)),
    ("io_uring, direct, 4096", |source, at, out| ring(&source.direct, PAGE, at, out)),
    ("io_uring, direct, 512", |source, at, out| ring(&source.direct, 512, at, out)),
];

fn main() -> Result<()> {
    let size = std::env::args().nth(1).map_or(Ok(4), |gib| gib.parse::<usize>())? << 30;
    let mut named = tempfile::NamedTempFile::new_in(".")?;
    let block: Vec<u8> = (0..2 << 20).map(|_| rand::random()).collect();
    (0..size / block.len()).try_for_each(|_| named.write_all(&block))?;
    named.as_file().sync_all()?;
    let open = || -> Result<Source> {
        let (file, flags) = (File::open(&named)?, OFlags::DIRECT.bits() as i32);
        // SAFETY: nothing writes the file any more.
        let map = unsafe { Mmap::map(&file) }?;
        map.advise(memmap2::Advice::Random)?;
        fadvise(&file, 0, None, Advice::Random)?;
        Ok(Source {
            file,
            map,
            direct: OpenOptions::new().read(true).custom_flags(flags).open(&named)?,
        })
    };

    for is_cached in [true, false] {
        for (name, method) in METHODS {
            let (mut source, mut times, mut cost) = (open()?, Vec::new(), Cost::default());
            if is_cached {
                black_box(source.map.iter().step_by(PAGE).max());
            }
            for _ in 0..ROUNDS {
                if !is_cached {
                    source = open()?;
                    fadvise(&source.file, 0, None, Advice::DontNeed)?;
                }
                let (before, start) = (Cost::so_far(), Instant::now());
                round(&source, method, &block);
                times.push(start.elapsed());
                cost.add_since(before);
            }
            println!(
                "{:6} {name:24} {:7.1} ms, CPU {:7.1} ms, read {:6.1} MB",
                if is_cached { "cached" } else { "cold" },
                percentile(times, 50).unwrap_or_default(),
                milliseconds(cost.cpu / ROUNDS),
                megabytes(cost.read_bytes / u64::from(ROUNDS)),
            );
        }
    }
    Ok(())
}

fn round(source: &Source, method: Method, block: &[u8]) {
    let share = source.map.len() / GROUPS;
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || {
                let mut out = vec![0; GROUP_READS * BUCKET_BYTES];
                for first in (thread..GROUPS).step_by(THREADS).map(|group| group * share) {
                    let any = |_| first + rand::random_range(0..share - BUCKET_BYTES);
                    let mut offsets: Vec<_> = (0..GROUP_READS).map(any).collect();
                    offsets.sort_unstable();
                    method(source, &offsets, &mut out);
                    assert_eq!(out[0], block[offsets[0] % block.len()]);
                }
            });
        }
    });
}
