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
use rootbook_protocol::{Amount, BatchNumber, DecodeError, OpenRecord, Path, Reader, Tag};

use crate::checksum::ensure;

/// From none to sixteen bytes.
const LENGTHS: u8 = 17;
const MOST_ZEROS: u8 = 14;
const HASHED_AT_ONCE: usize = 1024;
/// Of a tag and an asset index.
const NAME_BYTES: usize = 34;
const POWERS_OF_TEN: [u64; MOST_ZEROS as usize + 1] = {
    let mut powers = [1; MOST_ZEROS as usize + 1];
    let mut zeros = 1;
    while zeros < powers.len() {
        powers[zeros] = 10 * powers[zeros - 1];
        zeros += 1;
    }
    powers
};

/// An entry's amount from one batch on. Zero is a delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    pub batch: BatchNumber,
    pub record: OpenRecord,
}

/// An entry as it lies in a layer, with its amounts left as they are.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub name: &'a [u8; NAME_BYTES],
    /// Its versions, from the first one's amount on.
    amounts: &'a [u8],
    count: u64,
    pub first: BatchNumber,
    pub last: BatchNumber,
}

pub fn is_one_entry(one: &Version, other: &Version) -> bool {
    one.record.tag == other.record.tag && one.record.asset == other.record.asset
}

/// Its first 64 bits.
pub fn start_of(path: &Path) -> u64 {
    u64::from_be_bytes(path.0.as_chunks().0[0])
}

/// By path and then by batch, each once.
pub fn in_order(mut versions: Vec<Version>) -> Vec<Version> {
    sort(&mut versions);
    versions.dedup();
    versions
}

fn sort(versions: &mut Vec<Version>) {
    // Each key is the start of a path, and then a place. Plain numbers sort fastest.
    let places = versions.len().next_power_of_two() as u64 - 1;
    let mut keys = Vec::with_capacity(versions.len());
    for chunk in versions.chunks(HASHED_AT_ONCE) {
        let tags = Vec::from_iter(chunk.iter().map(|version| version.record.tag));
        for path in Lanes::fastest().paths(&tags) {
            keys.push(start_of(&path) & !places | keys.len() as u64);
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
    versions.chunk_by(is_one_entry).for_each(|entry| encode_entry(entry, first, out));
}

#[inline]
pub fn encode_entry(entry: &[Version], first: BatchNumber, out: &mut Vec<u8>) {
    out.extend_from_slice(&entry[0].record.tag.0);
    out.extend_from_slice(&entry[0].record.asset.to_be_bytes());
    write_varint(entry.len() as u64, out);
    let mut before = first;
    for version in entry {
        write_varint(version.batch.checked_since(before).expect("batches rise"), out);
        write_amount(version.record.amount, out);
        before = version.batch;
    }
}

/// Makes one entry of `pieces`, which have one name, and whose batches rise from `first`.
#[inline]
pub fn join<'a>(
    pieces: impl Iterator<Item = &'a Entry<'a>> + Clone,
    first: BatchNumber,
    out: &mut Vec<u8>,
) {
    out.extend_from_slice(pieces.clone().next().expect("there is a piece").name);
    write_varint(pieces.clone().map(|piece| piece.count).sum(), out);
    let mut before = first;
    for piece in pieces {
        write_varint(piece.first.checked_since(before).expect("batches rise"), out);
        out.extend_from_slice(piece.amounts);
        before = piece.last;
    }
}

/// Shows `look` each version of the wanted entries in `bytes`, whose layer begins with `first`.
#[inline]
pub fn visit(
    bytes: &[u8],
    first: BatchNumber,
    is_wanted: impl Fn(&Tag) -> bool,
    mut look: impl FnMut(Version),
) -> Result<(), DecodeError> {
    let mut reader = Reader::new(bytes);
    while !reader.rest().is_empty() {
        let entry = Entry::read(&mut reader, first)?;
        if is_wanted(&entry.tag()) {
            entry.visit(&mut look)?;
        }
    }
    Ok(())
}

/// The same for only each entry's last version up to batch `until`. No other amount is decoded.
#[inline]
pub fn visit_last(
    bytes: &[u8],
    (first, until): (BatchNumber, BatchNumber),
    is_wanted: impl Fn(&Tag) -> bool,
    mut look: impl FnMut(Version),
) -> Result<(), DecodeError> {
    let mut reader = Reader::new(bytes);
    while !reader.rest().is_empty() {
        let tag = Tag(reader.array()?);
        let asset = u16::from_be_bytes(reader.array()?);
        let count = read_varint(&mut reader)?;
        ensure(count > 0, "an entry has no version")?;
        let mut batch = first;
        let mut last = None;
        for _ in 0..count {
            batch = batch.saturating_add(read_varint(&mut reader)?);
            last = if batch <= until { Some((batch, reader.rest())) } else { last };
            skip_amount(&mut reader)?;
        }
        if let Some((batch, amount)) = last.filter(|_| is_wanted(&tag)) {
            let amount = read_amount(&mut Reader::new(amount))?;
            look(Version { batch, record: OpenRecord { tag, asset, amount } });
        }
    }
    Ok(())
}

impl<'a> Entry<'a> {
    /// Of a layer that begins with `layer_first`.
    #[inline]
    pub fn read(reader: &mut Reader<'a>, layer_first: BatchNumber) -> Result<Self, DecodeError> {
        let name = reader.take(NAME_BYTES)?.try_into().expect("it took that many");
        let count = read_varint(reader)?;
        ensure(count > 0, "an entry has no version")?;
        let first = layer_first.saturating_add(read_varint(reader)?);
        let start = reader.rest();
        let mut last = first;
        skip_amount(reader)?;
        for _ in 1..count {
            last = last.saturating_add(read_varint(reader)?);
            skip_amount(reader)?;
        }
        let amounts = &start[..start.len() - reader.rest().len()];
        Ok(Self { name, amounts, count, first, last })
    }

    #[inline]
    pub fn tag(&self) -> Tag {
        Tag(*self.name.first_chunk().expect("a name begins with its tag"))
    }

    #[inline]
    pub fn visit(&self, mut look: impl FnMut(Version)) -> Result<(), DecodeError> {
        let tag = self.tag();
        let asset = u16::from_be_bytes(*self.name.last_chunk().expect("it ends with its asset"));
        let mut reader = Reader::new(self.amounts);
        let mut batch = self.first;
        loop {
            let record = OpenRecord { tag, asset, amount: read_amount(&mut reader)? };
            look(Version { batch, record });
            if reader.rest().is_empty() {
                return Ok(());
            }
            batch = batch.saturating_add(read_varint(&mut reader)?);
        }
    }
}

#[inline]
fn skip_amount(reader: &mut Reader<'_>) -> Result<(), DecodeError> {
    let shape = reader.u8()?;
    reader.take((shape % LENGTHS).into()).map(drop)
}

#[inline]
fn write_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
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

/// `number` over `10^ZEROS`, if that leaves nothing. A division of 128 bits would be a call.
///
/// Multiplying by an odd number's inverse takes each of its multiples to the quotient. It is one to one,
/// so every other number goes to something larger than any quotient.
#[inline]
fn without_zeros<const ZEROS: u32>(number: u128) -> Option<u128> {
    let (inverse, largest) = const {
        let odd = 5u128.pow(ZEROS);
        // Each of Newton's steps doubles the bits that are right.
        let mut inverse = odd;
        while odd.wrapping_mul(inverse) != 1 {
            inverse = inverse.wrapping_mul(2u128.wrapping_sub(odd.wrapping_mul(inverse)));
        }
        (inverse, u128::MAX / odd)
    };
    let quotient = (number >> ZEROS).wrapping_mul(inverse);
    (number.trailing_zeros() >= ZEROS && quotient <= largest).then_some(quotient)
}

#[inline]
fn write_amount(Amount(mut digits): Amount, out: &mut Vec<u8>) {
    let mut zeros = 0;
    let mut strip = |step: u8, without: fn(u128) -> Option<u128>| {
        if let Some(fewer) = without(digits).filter(|_| zeros + step <= MOST_ZEROS) {
            digits = fewer;
            zeros += step;
        }
    };
    strip(8, without_zeros::<8>);
    strip(4, without_zeros::<4>);
    strip(2, without_zeros::<2>);
    strip(1, without_zeros::<1>);
    let unused = digits.leading_zeros() / 8;
    out.push(zeros * LENGTHS + (16 - unused as u8));
    // A copy of fixed size is far cheaper.
    out.extend_from_slice(&digits.unbounded_shl(8 * unused).to_be_bytes());
    out.truncate(out.len() - unused as usize);
}

#[inline]
fn read_amount(reader: &mut Reader<'_>) -> Result<Amount, DecodeError> {
    let shape = reader.u8()?;
    let power = POWERS_OF_TEN.get(usize::from(shape / LENGTHS));
    let power = *power.ok_or(DecodeError::Invalid("an amount has an unknown form"))?;
    let bytes = reader.take((shape % LENGTHS).into())?;
    let digits = bytes.iter().fold(0, |digits, &byte| digits << 8 | u128::from(byte));
    let amount = digits.checked_mul(power.into());
    amount.map(Amount).ok_or(DecodeError::Invalid("an amount is too large"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(bytes: &[u8], first: BatchNumber) -> Result<Vec<Version>, DecodeError> {
        let mut versions = Vec::new();
        visit(bytes, first, |_| true, |version| versions.push(version)).map(|()| versions)
    }

    #[test]
    fn zeros_come_off_just_as_by_division() {
        let powers = (0..39).map(|zeros| 10u128.pow(zeros)).chain((0..55).map(|it| 5u128.pow(it)));
        for power in powers {
            for number in [0, power - 1, power, power << 1, power << 8, u128::MAX / power * power] {
                let divided = |by: u128| (number % by == 0).then_some(number / by);
                assert_eq!(without_zeros::<1>(number), divided(10));
                assert_eq!(without_zeros::<2>(number), divided(100));
                assert_eq!(without_zeros::<4>(number), divided(10_000));
                assert_eq!(without_zeros::<8>(number), divided(100_000_000));
            }
        }
    }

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
        assert_eq!(decode(&bytes, BatchNumber(7)).as_ref(), Ok(&versions));
        for until in [6, 7, 8, 1000, 8_000_006, 8_000_007, u64::MAX].map(BatchNumber) {
            let mut lasts = Vec::new();
            visit_last(&bytes, (BatchNumber(7), until), |_| true, |it| lasts.push(it)).unwrap();
            let entries = versions.chunk_by(is_one_entry);
            let expected = entries.filter_map(|entry| entry.iter().rfind(|it| it.batch <= until));
            assert!(lasts.iter().eq(expected), "{until}");
        }
        for place in (0..bytes.len()).filter(|&place| bytes[place] != 0xff) {
            let mut damaged = bytes.clone();
            damaged[place] = 0xff;
            assert_ne!(decode(&damaged, BatchNumber(7)).as_ref(), Ok(&versions));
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
        let count = |_| decode(std::hint::black_box(&chunk), BatchNumber(0)).unwrap().len();
        let decoded: usize = (0..100_000).map(count).sum();
        assert_eq!(decoded, 39_600_000);
        println!("{:.0} million a second", decoded as f64 / 1e6 / began.elapsed().as_secs_f64());
    }
}
