//! The checksum that ends most old files and records.

/// `None` unless they end in the CRC-32 of the rest.
pub(super) fn without_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (summed, sum) = bytes.split_last_chunk()?;
    (crc32fast::hash(summed).to_be_bytes() == *sum).then_some(summed)
}
