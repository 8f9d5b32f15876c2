//! Standard output for many threads, whose lines may be too long to hold.
//!
//! One thread prints them all. When each took a lock in turn, the lock stood idle for as long as the
//! next in line took to wake, and most cores waited.

use std::io::{self, BufWriter, Write};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

/// A usual one has 25 KB, and none waits with much over a megabyte.
const WAITING_LINES: usize = 256;
const BUFFER_BYTES: usize = 1 << 20;

type Pieces = Receiver<Vec<u8>>;

pub struct Lines {
    queue: SyncSender<Pieces>,
    printer: JoinHandle<io::Result<()>>,
}

/// From its first byte until it is dropped, no later line gets one out.
pub struct Line<'a> {
    queue: &'a SyncSender<Pieces>,
    pieces: Option<SyncSender<Vec<u8>>>,
}

impl Lines {
    pub fn to(target: impl Write + Send + 'static) -> io::Result<Self> {
        let (queue, lines) = sync_channel::<Pieces>(WAITING_LINES);
        let print = move || {
            let mut target = BufWriter::with_capacity(BUFFER_BYTES, target);
            lines.into_iter().flatten().try_for_each(|piece| target.write_all(&piece))?;
            target.flush()
        };
        Ok(Self { queue, printer: thread::Builder::new().name("printer".into()).spawn(print)? })
    }

    pub fn line(&self) -> Line<'_> {
        Line { queue: &self.queue, pieces: None }
    }

    /// Waits until all is out. If a line has failed, this says why.
    pub fn finish(self) -> io::Result<()> {
        drop(self.queue);
        self.printer.join().expect("printing does not panic")
    }
}

impl Write for Line<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let is_sent = match &self.pieces {
            Some(pieces) => pieces.send(bytes.to_vec()).is_ok(),
            None => {
                let (sender, pieces) = sync_channel(1);
                let is_held = self.pieces.insert(sender).send(bytes.to_vec()).is_ok();
                is_held && self.queue.send(pieces).is_ok()
            }
        };
        if is_sent { Ok(bytes.len()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_in_many_pieces_come_out_whole() {
        let (reader, writer) = io::pipe().unwrap();
        let lines = Lines::to(writer).unwrap();
        let read = thread::spawn(|| BufReader::new(reader).lines().map(Result::unwrap).collect());
        thread::scope(|scope| {
            for letter in b'a'..=b'h' {
                let lines = &lines;
                scope.spawn(move || {
                    for pieces in 0..500 {
                        let mut line = lines.line();
                        (0..=pieces % 5).for_each(|_| line.write_all(&[letter; 9]).unwrap());
                        line.write_all(b"\n").unwrap();
                    }
                });
            }
        });
        lines.finish().unwrap();
        let read: Vec<String> = read.join().unwrap();
        assert_eq!(read.iter().map(String::len).sum::<usize>(), 8 * 500 * 3 * 9);
        assert_eq!(read.len(), 8 * 500);
        assert!(read.iter().all(|line| line.bytes().all(|it| it == line.as_bytes()[0])));
    }

    #[test]
    fn a_reader_who_leaves_stops_the_writers() {
        let lines = Lines::to(io::pipe().unwrap().1).unwrap();
        while lines.line().write_all(&[0; 4096]).is_ok() {}
        assert_eq!(lines.finish().unwrap_err().kind(), io::ErrorKind::BrokenPipe);
    }
}
