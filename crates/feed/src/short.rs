//! The short form of a slice, for a follower that holds the tree.
//!
//! Such a follower already has the path, tag and asset of every entry but the new ones, so the
//! first 64 bits of the path do for all three. A feed server holds no tree, and learns which
//! records are new from the ledger's [`Inserts`]. Nothing here is signed: a follower believes a
//! short slice only once the plain one that it makes of it has the header's digest. `docs/spec.md`
//! has the bytes.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use rootbook_hash::{Hashable, Lanes};
use rootbook_protocol::{
    BatchNumber, Encoded, Form, Path, Reader, Record, SliceHead, decode_slice,
};

/// A larger slice goes plain. A follower holds short ones before it can check them, so this bounds
/// the memory that a lying source can claim.
pub(crate) const MAX_SHORT_BYTES: usize = 1 << 20;
/// About 4,000 batches of 50,000 changes.
const REMEMBERED_BYTES: usize = 32 << 20;
const PREFIX_BYTES: usize = 8;
/// In place of a value's length, before a record that is given whole.
const WHOLE: u8 = 255;

/// Which records of one slice make a new entry: a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inserts(Bytes);

impl Inserts {
    pub fn of(is_insert: impl ExactSizeIterator<Item = bool>) -> Self {
        let mut bits = vec![0; is_insert.len().div_ceil(8)];
        is_insert.enumerate().for_each(|(at, is)| bits[at / 8] |= u8::from(is) << (7 - at % 8));
        Self(bits.into())
    }

    /// A record that it says nothing of is taken to be new, which only costs bytes.
    fn has(&self, record: usize) -> bool {
        self.0.get(record / 8).is_none_or(|bits| bits >> (7 - record % 8) & 1 == 1)
    }

    pub fn join(slices: &[Self]) -> Vec<u8> {
        let mut joined = Vec::new();
        for Self(bits) in slices {
            joined.extend((bits.len() as u32).to_be_bytes());
            joined.extend_from_slice(bits);
        }
        joined
    }

    /// `None` unless `joined` is of exactly that many slices.
    pub fn split(mut joined: Bytes, slices: usize) -> Option<Vec<Self>> {
        let next = |_| {
            let length = joined.try_get_u32().ok()? as usize;
            (length <= joined.len()).then(|| Self(joined.split_to(length)))
        };
        (0..slices).map(next).collect::<Option<_>>().filter(|_| joined.is_empty())
    }
}

/// The newest batches' inserts. They outlast the batches in a feed server's memory, so that an
/// auditor that has fallen behind gets short slices too.
#[derive(Default)]
pub(crate) struct RecentInserts {
    batches: BTreeMap<BatchNumber, Vec<Inserts>>,
    bytes: usize,
}

impl RecentInserts {
    pub(crate) fn add(&mut self, batch: BatchNumber, slices: &[Inserts]) {
        let bytes = |slices: &[Inserts]| {
            size_of_val(slices) + slices.iter().map(|bits| bits.0.len()).sum::<usize>()
        };
        if !slices.is_empty() && !self.batches.contains_key(&batch) {
            self.bytes += bytes(slices);
            self.batches.insert(batch, slices.to_vec());
        }
        while self.bytes > REMEMBERED_BYTES
            && let Some((_, oldest)) = self.batches.pop_first()
        {
            self.bytes -= bytes(&oldest);
        }
    }

    pub(crate) fn of(&self, batch: BatchNumber) -> Vec<Inserts> {
        self.batches.get(&batch).cloned().unwrap_or_default()
    }
}

/// The amount or the value hash, with which a record ends.
const fn value_bytes(form: Form) -> usize {
    match form {
        Form::Open => 16,
        Form::Blind => 32,
    }
}

/// `None` if `plain` is malformed.
pub fn shorten<R: Hashable>(plain: &[u8], inserts: &Inserts) -> Option<Vec<u8>> {
    let (head, records) = decode_slice::<R>(plain).ok()?;
    let paths = R::paths(Lanes::fastest(), &Vec::from_iter(records));
    let mut short = head.encode();
    let records = plain[short.len()..].chunks_exact(R::BYTES);
    short.reserve(plain.len() * 2 / 3);
    for (at, (record, path)) in records.zip(&paths).enumerate() {
        if inserts.has(at) {
            short.push(WHOLE);
            short.extend_from_slice(record);
        } else {
            let value = &record[R::BYTES - value_bytes(R::FORM)..];
            let value = &value[value.iter().take_while(|&&byte| byte == 0).count()..];
            short.push(value.len() as u8);
            short.extend_from_slice(&path.0[..PREFIX_BYTES]);
            short.extend_from_slice(value);
        }
    }
    Some(short)
}

/// A short slice, decoded and not checked.
pub struct ShortSlice<'a> {
    pub head: SliceHead,
    /// One for each record. Those that are abridged end in zeros.
    pub paths: Vec<Path>,
    pub abridged: Vec<bool>,
    /// Each record's value if it is abridged, and otherwise all of it.
    given: Vec<&'a [u8]>,
}

impl<'a> ShortSlice<'a> {
    pub fn decode<R: Hashable>(lanes: Lanes, short: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(short);
        let head = SliceHead::read(&mut reader).ok().filter(|head| head.form() == R::FORM)?;
        let mut rest = reader.rest();
        let most = head.count.min((rest.len() / (1 + PREFIX_BYTES)) as u64) as usize;
        let (mut paths, mut given) = (Vec::with_capacity(most), Vec::with_capacity(most));
        let (mut abridged, mut whole) = (Vec::with_capacity(most), Vec::new());
        while let Some(&length) = rest.split_off_first() {
            let mut path = Path([0; 32]);
            if length == WHOLE {
                given.push(rest.split_off(..R::BYTES)?);
                whole.push(R::read(given[paths.len()]));
            } else {
                path.0[..PREFIX_BYTES].copy_from_slice(rest.split_off(..PREFIX_BYTES)?);
                let value = rest.split_off(..usize::from(length));
                given.push(value.filter(|value| value.len() <= value_bytes(R::FORM))?);
            }
            abridged.push(length != WHOLE);
            paths.push(path);
        }
        let places = paths.iter_mut().zip(&abridged).filter(|(_, is_abridged)| !**is_abridged);
        places.zip(R::paths(lanes, &whole)).for_each(|((place, _), path)| *place = path);
        (paths.len() as u64 == head.count).then_some(Self { head, paths, abridged, given })
    }

    /// Record `index` in full, given the entry that its path names. `scratch` saves allocating.
    pub fn expand<R: Record>(
        &self,
        index: usize,
        held: Option<&R>,
        scratch: &mut Vec<u8>,
    ) -> Option<R> {
        let given = self.given[index];
        if !self.abridged[index] {
            return Some(R::read(given));
        }
        scratch.clear();
        held?.write(scratch);
        scratch[R::BYTES - value_bytes(R::FORM)..].fill(0);
        scratch[R::BYTES - given.len()..].copy_from_slice(given);
        Some(R::read(scratch))
    }
}

#[cfg(test)]
mod tests {
    use rootbook_protocol::{Amount, Blinder, OpenRecord, Tag, encode_slice};

    use super::*;

    fn record(number: u8, amount: u128) -> OpenRecord {
        OpenRecord { tag: Tag([number; 32]), asset: number.into(), amount: Amount(amount) }
    }

    #[test]
    fn a_short_slice_expands_to_its_records_and_no_part_of_it_decodes() {
        let records = [record(1, 0), record(2, 7), record(3, 1 << 70), record(4, u128::MAX)];
        let plain = encode_slice(BatchNumber(5), 1, Blinder([9; 32]), records.into_iter());
        let inserts = Inserts::of([false, true, false, false].into_iter());
        let short = shorten::<OpenRecord>(&plain, &inserts).unwrap();
        assert_eq!(short.len(), plain.len() - 4 * 50 + 9 + 51 + 18 + 25);

        let decode = |bytes| ShortSlice::decode::<OpenRecord>(Lanes::fastest(), bytes);
        let decoded = decode(&short).unwrap();
        for (index, new) in records.iter().enumerate() {
            let (path, known) = (new.tag.path().0, if index == 1 { 32 } else { PREFIX_BYTES });
            assert_eq!(decoded.paths[index].0[..known], path[..known]);
            let old = OpenRecord { amount: Amount(u128::MAX - 1), ..*new };
            assert_eq!(decoded.expand(index, Some(&old), &mut Vec::new()), Some(*new));
            let without = decoded.expand::<OpenRecord>(index, None, &mut Vec::new());
            assert_eq!(without, (index == 1).then_some(*new));
        }
        assert!((0..short.len()).all(|end| decode(&short[..end]).is_none()));
    }

    #[test]
    fn the_oldest_inserts_are_forgotten_first() {
        let (mut recent, slices) = (RecentInserts::default(), [Inserts(vec![0; 10 << 20].into())]);
        [1, 2, 2, 3, 4].into_iter().for_each(|batch| recent.add(BatchNumber(batch), &slices));
        assert_eq!([1, 2, 3, 4].map(|batch| recent.of(BatchNumber(batch)).len()), [0, 1, 1, 1]);
    }

    #[test]
    fn inserts_split_only_into_as_many_slices_as_were_joined() {
        let slices = [0, 9, 3].map(|count| Inserts::of((0..count).map(|at| at % 2 == 0)));
        let joined = Bytes::from(Inserts::join(&slices));
        assert_eq!(Inserts::split(joined.clone(), 3).unwrap(), slices);
        assert!([2, 4].iter().all(|&count| Inserts::split(joined.clone(), count).is_none()));
        assert_eq!(Inserts::split(joined.slice(..joined.len() - 1), 3), None);
    }
}
