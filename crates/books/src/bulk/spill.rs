//! A pile of fixed-width rows that moves to a nameless file once it outgrows a small buffer.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

/// A tagged row. Its path is not kept: hashing the tag again is cheaper than 32 bytes of I/O.
#[derive(Clone, Copy)]
pub struct Spilled(pub [u8; Spilled::BYTES]);

impl Spilled {
    pub const BYTES: usize = 56;

    pub fn new(tag: &[u8; 32], amount: u128, asset_id: u16, line: u64) -> Self {
        let mut bytes = [0; Self::BYTES];
        bytes[..32].copy_from_slice(tag);
        bytes[32..48].copy_from_slice(&amount.to_le_bytes());
        bytes[48..].copy_from_slice(&(line << 16 | u64::from(asset_id)).to_le_bytes());
        Self(bytes)
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.0[at..].first_chunk().expect("every field lies within the row")
    }

    pub fn tag(&self) -> [u8; 32] {
        self.field(0)
    }

    pub fn amount(&self) -> u128 {
        u128::from_le_bytes(self.field(32))
    }

    pub fn asset_id(&self) -> u16 {
        u16::from_le_bytes(self.field(48))
    }

    pub fn line(&self) -> u64 {
        u64::from_le_bytes(self.field(48)) >> 16
    }
}

const BUFFER_BYTES: usize = 256 << 10;

/// Clones share their file, so none of them may be extended.
#[derive(Clone, Default)]
pub struct Pile {
    /// Has no name, so its space comes back however the process ends.
    file: Option<Arc<File>>,
    file_bytes: u64,
    buffer: Vec<u8>,
}

impl Pile {
    pub fn rows(&self) -> u64 {
        (self.file_bytes + self.buffer.len() as u64) / Spilled::BYTES as u64
    }

    pub fn extend<'a>(
        &mut self,
        rows: impl IntoIterator<Item = &'a Spilled>,
        scratch: &Path,
    ) -> io::Result<()> {
        for row in rows {
            if self.buffer.len() + Spilled::BYTES > BUFFER_BYTES {
                self.flush(scratch)?;
            }
            self.buffer.extend_from_slice(&row.0);
        }
        Ok(())
    }

    fn flush(&mut self, scratch: &Path) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(scratch)?.into()),
        };
        file.write_all(&self.buffer)?;
        self.file_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    /// Up to `count` rows, starting with the one at `first`.
    pub fn read(&self, first: u64, count: usize) -> io::Result<Vec<Spilled>> {
        const PIECE_BYTES: u64 = 4096 * Spilled::BYTES as u64;
        let mut rows = Vec::with_capacity(count.min((self.rows() - first) as usize));
        let mut take = |bytes: &[u8]| rows.extend(bytes.as_chunks().0.iter().copied().map(Spilled));
        let mut at = first * Spilled::BYTES as u64;
        let end = self.rows().min(first + count as u64) * Spilled::BYTES as u64;
        if let Some(file) = &self.file {
            let mut piece = Vec::new();
            while at < end.min(self.file_bytes) {
                piece.resize((end.min(self.file_bytes) - at).min(PIECE_BYTES) as usize, 0);
                file.read_exact_at(&mut piece, at)?;
                take(&piece);
                at += piece.len() as u64;
            }
        }
        if at < end {
            take(&self.buffer[(at - self.file_bytes) as usize..(end - self.file_bytes) as usize]);
        }
        Ok(rows)
    }
}
