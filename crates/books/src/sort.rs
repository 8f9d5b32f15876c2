//! Sorts strings of bytes in bounded memory, through a nameless file once they pass it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use rayon::slice::ParallelSliceMut;

/// What a record costs beyond its bytes: its place in the list, and the allocator's rounding.
const RECORD_OVERHEAD: usize = 40;

pub struct Sorter {
    scratch: PathBuf,
    memory_bytes: usize,
    held: Vec<Vec<u8>>,
    held_bytes: usize,
    /// Every run lies in this one file, so a long input needs no more descriptors.
    file: Option<Arc<File>>,
    runs: Vec<Run>,
}

type Run = Box<dyn Iterator<Item = io::Result<Vec<u8>>> + Send>;

impl Sorter {
    pub fn new(scratch: PathBuf, memory_bytes: usize) -> Self {
        Self { scratch, memory_bytes, held: Vec::new(), held_bytes: 0, file: None, runs: vec![] }
    }

    pub fn push(&mut self, record: Vec<u8>) -> io::Result<()> {
        self.held_bytes += record.capacity() + RECORD_OVERHEAD;
        self.held.push(record);
        if self.held_bytes > self.memory_bytes { self.spill() } else { Ok(()) }
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = match &self.file {
            Some(file) => file.clone(),
            None => self.file.insert(Arc::new(tempfile::tempfile_in(&self.scratch)?)).clone(),
        };
        self.held.par_sort_unstable();
        let (count, mut writer) = (self.held.len(), BufWriter::new(&*file));
        let position = writer.stream_position()?;
        for record in self.held.drain(..) {
            writer.write_all(&(record.len() as u32).to_be_bytes())?;
            writer.write_all(&record)?;
        }
        writer.into_inner()?;
        let mut reader = BufReader::new(Tail { file, position });
        self.runs.push(Box::new((0..count).map(move |_| {
            let mut length = [0; 4];
            reader.read_exact(&mut length)?;
            let mut record = vec![0; u32::from_be_bytes(length) as usize];
            reader.read_exact(&mut record).map(|()| record)
        })));
        self.held_bytes = 0;
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Merged> {
        self.held.par_sort_unstable();
        self.runs.push(Box::new(self.held.into_iter().map(Ok)));
        let mut merged = Merged { runs: self.runs, heads: BinaryHeap::new() };
        (0..merged.runs.len()).try_for_each(|run| merged.advance(run))?;
        Ok(merged)
    }
}

/// Reads on from a position of its own.
struct Tail {
    file: Arc<File>,
    position: u64,
}

impl Read for Tail {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.position)?;
        self.position += length as u64;
        Ok(length)
    }
}

/// The records, least first.
pub struct Merged {
    runs: Vec<Run>,
    heads: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
}

impl Merged {
    pub fn next(&mut self) -> io::Result<Option<Vec<u8>>> {
        let Some(Reverse((record, run))) = self.heads.pop() else { return Ok(None) };
        self.advance(run).map(|()| Some(record))
    }

    fn advance(&mut self, run: usize) -> io::Result<()> {
        let next = self.runs[run].next().transpose()?;
        self.heads.extend(next.map(|record| Reverse((record, run))));
        Ok(())
    }
}
