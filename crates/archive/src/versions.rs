//! Entries' amounts over time, with each tag written once.
//!
//! ```text
//! entry   = tag[32] ‖ u16 asset index ‖ varint count ‖ count × version
//! version = varint batches since the version before, or since the layer's first ‖ amount
//! amount  = u8 (17 × trailing decimal zeros + length) ‖ the other digits as a number of that length
//! ```
//!
//! A varint has seven bits to a byte, the lowest first, and the top bit set in all but its last.

use rootbook_hash::Lanes;
use rootbook_protocol::{Amount, BatchNumber, DecodeError, OpenRecord, Reader, Tag};

use crate::checksum::ensure;

/// From none to sixteen bytes.
const LENGTHS: u8 = 17;
const MOST_ZEROS: u8 = 14;
const HASHED_AT_ONCE: usize = 1024;

/// An entry's amount from one batch on. Zero is a delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    pub batch: BatchNumber,
    pub record: OpenRecord,
}

pub fn is_one_entry(one: &Version, other: &Version) -> bool {
    one.record.tag == other.record.tag && one.record.asset == other.record.asset
}

/// By path and then by batch.
pub fn sort(versions: &mut Vec<Version>) {
    // Each key is the start of a path, and then a place. Plain numbers sort fastest.
    let places = versions.len().next_power_of_two() as u64 - 1;
    let mut keys = Vec::with_capacity(versions.len());
    for chunk in versions.chunks(HASHED_AT_ONCE) {
        let tags = Vec::from_iter(chunk.iter().map(|version| version.record.tag));
        for path in Lanes::fastest().paths(&tags) {
            let start = u64::from_be_bytes(path.0.as_chunks().0[0]);
            keys.push(start & !places | keys.len() as u64);
        }
    }
    if !keys.is_sorted() {
        keys.sort_unstable();
        *versions = keys.iter().map(|key| versions[(key & places) as usize]).collect();
    }
    let mut rest = &mut versions[..];
    for alike in keys.chunk_by(|one, next| one & !places == next & !places) {
        let alike = rest.split_off_mut(..alike.len()).expect("each has a key");
        if alike.windows(2).all(|pair| pair[0].record.tag == pair[1].record.tag) {
            alike.sort_by_key(|version| version.batch);
        } else {
            alike.sort_by_cached_key(|version| (version.record.tag.path(), version.batch));
        }
    }
}

/// Each entry's versions are together, and their batches rise from `first`.
pub fn encode(versions: &[Version], first: BatchNumber, out: &mut Vec<u8>) {
    for entry in versions.chunk_by(is_one_entry) {
        out.extend(entry[0].record.tag.0);
        out.extend(entry[0].record.asset.to_be_bytes());
        write_varint(entry.len() as u64, out);
        let mut before = first;
        for version in entry {
            write_varint(version.batch.checked_since(before).expect("batches rise"), out);
            write_amount(version.record.amount, out);
            before = version.batch;
        }
    }
}

pub fn decode(
    bytes: &[u8],
    first: BatchNumber,
    is_wanted: impl Fn(&Tag) -> bool,
) -> Result<Vec<Version>, DecodeError> {
    let mut reader = Reader::new(bytes);
    let mut versions = Vec::new();
    while !reader.rest().is_empty() {
        decode_entry(&mut reader, first, &is_wanted, &mut versions)?;
    }
    Ok(versions)
}

#[inline]
pub fn decode_entry(
    reader: &mut Reader<'_>,
    first: BatchNumber,
    is_wanted: impl Fn(&Tag) -> bool,
    versions: &mut Vec<Version>,
) -> Result<(), DecodeError> {
    let tag = Tag(reader.array()?);
    let asset = reader.u16()?;
    let count = read_varint(reader)?;
    if !is_wanted(&tag) {
        return (0..count).try_for_each(|_| skip_version(reader));
    }
    let mut batch = first;
    for _ in 0..count {
        batch = batch.saturating_add(read_varint(reader)?);
        let record = OpenRecord { tag, asset, amount: read_amount(reader)? };
        versions.push(Version { batch, record });
    }
    Ok(())
}

fn skip_version(reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    while reader.u8()? >= 0x80 {}
    let shape = reader.u8()?;
    reader.take((shape % LENGTHS).into()).map(drop)
}

fn write_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn read_varint(reader: &mut Reader<'_>) -> Result<u64, DecodeError> {
    let mut number = 0;
    for shift in (0..63).step_by(7) {
        let byte = reader.u8()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(DecodeError::Invalid("a number is too long"))
}

fn write_amount(Amount(mut digits): Amount, out: &mut Vec<u8>) {
    let mut zeros = 0;
    for (step, power) in [(8, 100_000_000), (4, 10_000), (2, 100), (1, 10)] {
        // A multiple of 10^n is one of 2^n, which is quicker to see.
        let may_divide = zeros + step <= MOST_ZEROS && digits.trailing_zeros() >= step.into();
        if may_divide && digits % power == 0 {
            digits /= power;
            zeros += step;
        }
    }
    let bytes = digits.to_be_bytes();
    let bytes = &bytes[digits.leading_zeros() as usize / 8..];
    out.push(zeros * LENGTHS + bytes.len() as u8);
    out.extend(bytes);
}

fn read_amount(reader: &mut Reader<'_>) -> Result<Amount, DecodeError> {
    let shape = reader.u8()?;
    ensure(shape / LENGTHS <= MOST_ZEROS, "an amount has an unknown form")?;
    let bytes = reader.take((shape % LENGTHS).into())?;
    let digits = bytes.iter().fold(0, |digits, &byte| digits << 8 | u128::from(byte));
    let amount = 10u128.pow((shape / LENGTHS).into()).checked_mul(digits);
    amount.map(Amount).ok_or(DecodeError::Invalid("an amount is too large"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_of_every_length_and_roundness_come_back_and_no_bytes_panic() {
        let near = |power: u128| [power - 1, power, u128::MAX / power * power];
        let powers = (0..128).map(|bits| 1 << bits).chain((0..39).map(|zeros| 10u128.pow(zeros)));
        let version = |(amount, place): (u128, u64)| Version {
            batch: BatchNumber(7 + place.pow(3)),
            record: OpenRecord {
                tag: Tag([(place / 200) as u8; 32]),
                asset: 300,
                amount: Amount(amount),
            },
        };
        let versions: Vec<_> = powers.flat_map(near).zip(0..).map(version).collect();
        let mut bytes = Vec::new();
        encode(&versions, BatchNumber(7), &mut bytes);
        assert_eq!(decode(&bytes, BatchNumber(7), |_| true).as_ref(), Ok(&versions));
        for place in (0..bytes.len()).filter(|&place| bytes[place] != 0xff) {
            let mut damaged = bytes.clone();
            damaged[place] = 0xff;
            assert_ne!(decode(&damaged, BatchNumber(7), |_| true).as_ref(), Ok(&versions));
        }
    }

    #[test]
    fn versions_sort_by_path_and_batch() {
        let version = |place: u64| {
            let mut tag = Tag([0; 32]);
            tag.0[..8].copy_from_slice(&(place % 700).to_be_bytes());
            let record = OpenRecord { tag, asset: 1, amount: Amount(place.into()) };
            Version { batch: BatchNumber(place * 7919 % 101), record }
        };
        for count in [0, 1, 2, 1024, 3000] {
            let mut versions = Vec::from_iter((0..count).map(version));
            let mut expected = versions.clone();
            expected.sort_by_key(|version| (version.record.tag.path(), version.batch));
            for _ in 0..2 {
                sort(&mut versions);
                assert_eq!(versions, expected);
            }
        }
    }

    /// A large block of the full ledger has 22 versions of each entry.
    #[test]
    #[ignore = "it measures, for journal/delta-cache.md"]
    fn speed_of_decoding() {
        let version = |place: u64| Version {
            batch: BatchNumber(place % 22 * 5000),
            record: OpenRecord {
                tag: Tag([(place / 22) as u8; 32]),
                asset: 1,
                amount: Amount((place.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20).into()),
            },
        };
        let mut chunk = Vec::new();
        encode(&Vec::from_iter((0..396).map(version)), BatchNumber(0), &mut chunk);
        let began = std::time::Instant::now();
        let count =
            |_| decode(std::hint::black_box(&chunk), BatchNumber(0), |_| true).unwrap().len();
        let decoded: usize = (0..100_000).map(count).sum();
        assert_eq!(decoded, 39_600_000);
        println!("{:.0} million a second", decoded as f64 / 1e6 / began.elapsed().as_secs_f64());
    }
}
