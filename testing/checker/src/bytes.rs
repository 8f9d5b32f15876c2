//! Reads big-endian fields.

use anyhow::{Context, Result, ensure};

pub struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    /// Reads past the preamble, which must be of this kind.
    pub fn of_kind(kind: u8, bytes: &'a [u8]) -> Result<Self> {
        let mut fields = Self(bytes);
        ensure!(fields.array()? == [b'R', b'B', kind, 1], "it is not of kind {}", kind as char);
        Ok(fields)
    }

    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0.split_off(..count).context("it is cut short")
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.bytes(N)?.try_into()?)
    }

    pub fn u8(&mut self) -> Result<u8> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_be_bytes)
    }

    pub fn flag(&mut self) -> Result<bool> {
        let flag = self.u8()?;
        ensure!(flag <= 1, "a flag is {flag}");
        Ok(flag == 1)
    }

    pub fn end(self) -> Result<()> {
        ensure!(self.0.is_empty(), "it has bytes after its end");
        Ok(())
    }
}
