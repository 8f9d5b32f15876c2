//! Standard output for many threads, whose lines may be too long to hold.

use std::io::{self, Write};
use std::sync::Arc;

use futures::executor::block_on;
use futures::lock::{Mutex, OwnedMutexGuard};

#[derive(Default)]
pub struct Lines(Arc<Mutex<()>>);

/// From its first byte until it is dropped, no other line gets one out.
pub struct Line {
    turns: Arc<Mutex<()>>,
    turn: Option<OwnedMutexGuard<()>>,
}

impl Lines {
    pub fn line(&self) -> Line {
        Line { turns: self.0.clone(), turn: None }
    }
}

impl Write for Line {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.turn.get_or_insert_with(|| block_on(self.turns.clone().lock_owned()));
        io::stdout().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}
