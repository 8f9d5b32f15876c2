//! A stream with a thread of its own, so that a reader who stops reading holds up nobody else.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread;
use std::time::Duration;

/// Set by `Output::never_wait`.
pub static OUTLETS: OnceLock<Outlets> = OnceLock::new();

pub struct Outlets {
    pub results: Outlet,
    pub log: Outlet,
}

/// Hours of a healthy node's log, or of a spool's results.
const QUEUE_BYTES: usize = 4 << 20;
const FULL_PAUSE: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub struct Outlet(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    /// The first stays until it has been written.
    queue: VecDeque<Arc<[u8]>>,
    bytes: usize,
    lost: u64,
    /// How many of `lost` the reader has been told of.
    told: u64,
}

impl Outlet {
    /// Where lines were dropped, the reader finds `notice` of how many.
    pub fn start(
        mut stream: impl Write + Send + 'static,
        notice: impl Fn(u64) -> Vec<u8> + Send + 'static,
    ) -> io::Result<Self> {
        let outlet = Self::default();
        let writing = outlet.clone();
        thread::Builder::new().name("output".into()).spawn(move || {
            loop {
                let line = writing.next();
                let is_written = write_line(&mut stream, &line).is_ok();
                let mut state = writing.lock();
                state.queue.pop_front();
                state.bytes -= line.len();
                state.lost += u64::from(!is_written);
                if is_written && state.queue.is_empty() && state.told < state.lost {
                    let notice = notice(state.lost - state.told);
                    state.told = state.lost;
                    state.push(&notice);
                }
                writing.0.1.notify_all();
            }
        })?;
        Ok(outlet)
    }

    /// Never waits. Once the queue is full, lines are dropped until the reader has emptied it.
    pub fn send(&self, line: &[u8]) {
        let mut state = self.lock();
        if state.queue.is_empty() || (state.told == state.lost && state.bytes < QUEUE_BYTES) {
            state.push(line);
            self.0.1.notify_all();
        } else {
            state.lost += 1;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lock().queue.is_empty()
    }

    /// Waits for the reader, but no longer than `patience`. Says how many lines it has not had.
    pub fn flush(&self, patience: Duration) -> u64 {
        let waited = self.0.1.wait_timeout_while(self.lock(), patience, |it| !it.queue.is_empty());
        let (state, _) = waited.unwrap_or_else(PoisonError::into_inner);
        state.lost + state.queue.len() as u64
    }

    fn next(&self) -> Arc<[u8]> {
        let waited = self.0.1.wait_while(self.lock(), |state| state.queue.is_empty());
        waited.unwrap_or_else(PoisonError::into_inner).queue[0].clone()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Some runtimes hand a child a pipe that does not block. Its reader is awaited all the same.
fn write_line(stream: &mut impl Write, mut rest: &[u8]) -> io::Result<()> {
    loop {
        let written = if rest.is_empty() { stream.flush().map(|()| 0) } else { stream.write(rest) };
        match written {
            Ok(_) if rest.is_empty() => return Ok(()),
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(count) => rest = &rest[count..],
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                thread::sleep(FULL_PAUSE);
            }
            Err(error) => return Err(error),
        }
    }
}

impl State {
    fn push(&mut self, line: &[u8]) {
        self.bytes += line.len();
        self.queue.push_back(line.into());
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_reader_that_comes_back_finds_every_line_or_a_count_in_its_place() {
        const LINES: u64 = 10_000;
        let (reader, writer) = io::pipe().unwrap();
        let outlet = Outlet::start(writer, |count| format!("{count} dropped\n").into()).unwrap();
        (0..LINES).for_each(|number| outlet.send(format!("{number:999}\n").as_bytes()));
        assert!(outlet.flush(Duration::ZERO) > LINES / 2);

        let (mut lines, mut read) = (BufReader::new(reader).lines().map(Result::unwrap), 0);
        let notice = lines.find(|line| {
            line.trim().parse() != Ok(read) || {
                read += 1;
                false
            }
        });
        assert_eq!(notice, Some(format!("{} dropped", LINES - read)));
        outlet.send(b"later\n");
        assert_eq!(lines.next().unwrap(), "later");
        assert_eq!(outlet.flush(Duration::from_secs(60)), LINES - read);
    }

    #[test]
    fn lines_for_a_reader_that_has_gone_count_as_lost() {
        let outlet = Outlet::start(io::pipe().unwrap().1, |_| Vec::new()).unwrap();
        outlet.send(b"one\n");
        outlet.send(b"two\n");
        assert_eq!(outlet.flush(Duration::from_secs(60)), 2);
    }
}
