//! The frames of the feed's endless streams: a kind, a length, and that many bytes.

use crate::DecodeError;
use crate::codec::require;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum FrameKind {
    /// The newest batch number that the server has. It also shows that the server is alive.
    Head = 0,
    /// A [`Published`](crate::Published), which starts a batch.
    Published = 1,
    /// An [`AssetList`](crate::AssetList).
    Assets = 2,
    /// One slice of the batch's delta.
    Slice = 3,
    /// Any number of [`Cosignature`](crate::Cosignature)s, joined.
    Cosignatures = 4,
    /// Which records of the next batch make new entries. Sent only if asked for.
    Inserts = 5,
    /// A slice in its short form. Sent only if asked for.
    ShortSlice = 6,
}

impl FrameKind {
    pub const PREFIX_BYTES: usize = 5;
    /// Room for the largest batch, all in one blind slice.
    pub const MAX_PAYLOAD_BYTES: usize = 64 << 20;

    /// What goes before a payload of this kind.
    pub fn prefix(self, payload_bytes: usize) -> [u8; Self::PREFIX_BYTES] {
        assert!(payload_bytes <= Self::MAX_PAYLOAD_BYTES, "no batch makes a frame this long");
        let mut prefix = [self as u8; Self::PREFIX_BYTES];
        prefix[1..].copy_from_slice(&(payload_bytes as u32).to_be_bytes());
        prefix
    }

    /// The kind and length of the payload that follows.
    pub fn read_prefix(prefix: [u8; Self::PREFIX_BYTES]) -> Result<(Self, usize), DecodeError> {
        let [kind, length @ ..] = prefix;
        let length = u32::from_be_bytes(length) as usize;
        require(length <= Self::MAX_PAYLOAD_BYTES, "a frame is over 64 MiB")?;
        let kinds = [
            Self::Head,
            Self::Published,
            Self::Assets,
            Self::Slice,
            Self::Cosignatures,
            Self::Inserts,
            Self::ShortSlice,
        ];
        let kind = kinds.into_iter().find(|known| *known as u8 == kind);
        Ok((kind.ok_or(DecodeError::Invalid("a frame is of no known kind"))?, length))
    }
}
