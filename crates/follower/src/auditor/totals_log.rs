//! `data/totals.log`: an open auditor's sums at its latest batches, for `totals --follow`.
//!
//! ```text
//! line = hex SHA-256 of the JSON ‖ space ‖ JSON of one batch's sums ‖ line feed
//! ```
//!
//! It is only a way to another process. So it is never synced, and each start begins it again.

use std::io;
use std::sync::Arc;

use rootbook_io::{Disk, File};
use rootbook_protocol::{BatchNumber, Digest};

use crate::recent_totals::{RecentTotals, Sums};

const NAME: &str = "totals.log";
/// Then it is begun again with the recent batches, which take up to half of this.
const MOST_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(super) struct TotalsLog {
    recent: RecentTotals,
    /// With its length. `None` until it is begun, and after a failure.
    file: Option<(Arc<dyn File>, u64)>,
}

fn line_of(sums: &Arc<Sums>) -> String {
    let json = serde_json::to_string(&**sums).expect("sums have string keys");
    format!("{} {json}\n", Digest::of(json.as_bytes()))
}

fn sums_in(line: &[u8]) -> Option<Sums> {
    let (digest, json) = str::from_utf8(line).ok()?.split_once(' ')?;
    let is_whole = digest == Digest::of(json.as_bytes()).to_string();
    serde_json::from_str(json).ok().filter(|_| is_whole)
}

impl TotalsLog {
    /// Blocks.
    pub fn add(&mut self, data: &dyn Disk, sums: Arc<Sums>) -> io::Result<()> {
        self.recent.push(sums);
        self.write(data).inspect_err(|_| {
            // On a full disk it would keep the last free bytes, and ask for more at each batch.
            self.recent = RecentTotals::default();
            let _the_next_batch_replaces_it = data.remove(NAME);
        })
    }

    fn write(&mut self, data: &dyn Disk) -> io::Result<()> {
        let (file, length, first) = match self.file.take() {
            Some((file, length)) if length < MOST_BYTES => (file, length, None),
            _ => (data.create(NAME)?, 0, Some(BatchNumber::GENESIS)),
        };
        let lines = String::from_iter(self.recent.since(first).iter().map(line_of));
        file.write_at(length, lines.as_bytes())?;
        self.file = Some((file, length + lines.len() as u64));
        Ok(())
    }
}

/// Reads the log as it grows, from another process.
#[derive(Default)]
pub struct TotalsLogReader {
    /// The first line's digest, which tells when the file has been begun again.
    start: Vec<u8>,
    done: u64,
}

impl TotalsLogReader {
    /// The lines since the last call. Batches come a second time when the log is begun again.
    pub fn more(&mut self, data: &dyn Disk) -> io::Result<Vec<Sums>> {
        match self.read(data) {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
                ) =>
            {
                Ok(Vec::new())
            }
            read => read,
        }
    }

    fn read(&mut self, data: &dyn Disk) -> io::Result<Vec<Sums>> {
        let file = data.open(NAME)?;
        let size = file.size()?;
        let mut start = vec![0; 64];
        file.read_at(0, &mut start)?;
        if start != self.start || size < self.done {
            *self = Self { start, done: 0 };
        }
        let mut bytes = vec![0; (size - self.done) as usize];
        file.read_at(self.done, &mut bytes)?;
        let Some(end) = bytes.iter().rposition(|&byte| byte == b'\n') else {
            return Ok(Vec::new());
        };
        self.done += end as u64 + 1;
        Ok(bytes[..end].split(|&byte| byte == b'\n').filter_map(sums_in).collect())
    }
}
