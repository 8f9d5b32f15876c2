//! All of a batch but its records.
//!
//! ```text
//! "RBf" 0x01 ‖ published batch ‖ for each slice: blinder[32] ‖ u32 changes ‖ CRC-32 of all before
//! ```

use bytes::Bytes;
use rootbook_hash::Lanes;
use rootbook_protocol::{
    Blinder, DecodeError, Digest, Encoded, Form, Header, HeaderHash, OpenRecord, Published, Reader,
    SignedHeader, SliceHead, SliceSummary, Slicing, decode_slice,
};

use crate::checksum::{self, ensure};
use crate::error::{HistoryError, require};

const PREAMBLE: [u8; 4] = *b"RBf\x01";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Front {
    pub published: Published,
    pub slices: Vec<SliceNote>,
}

/// The header binds these only together with the slice's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceNote {
    pub blinder: Blinder,
    /// Zero in a snapshot's front, whose writer may not have had the delta.
    pub changes: u32,
}

pub fn digests(slices: &[Bytes]) -> Vec<Digest> {
    let slices = Vec::from_iter(slices.iter().map(|slice| &slice[..]));
    Lanes::fastest().long_messages(&slices).into_iter().map(Digest).collect()
}

impl Front {
    /// Every front of a ledger has this length.
    pub(crate) fn bytes(slicing: Slicing) -> u64 {
        let published = SignedHeader::BYTES + 4 + slicing.count() * SliceSummary::BYTES;
        (PREAMBLE.len() + published + slicing.count() * (32 + 4) + 4) as u64
    }

    /// Checks that `slices` are the batch's open delta. Genesis has none.
    pub(crate) fn of_delta(published: &Published, slices: &[Bytes]) -> Result<Self, HistoryError> {
        let note = |((bytes, digest), summary): ((&Bytes, Digest), &SliceSummary)| {
            let (head, _) = decode_slice::<OpenRecord>(bytes).ok()?;
            let note = SliceNote { blinder: head.blinder?, changes: head.count.try_into().ok()? };
            (digest == summary.open).then_some(note)
        };
        let hashed = slices.iter().zip(digests(slices));
        let mut notes: Vec<_> = hashed.zip(&published.table).map_while(note).collect();
        let are_signed = notes.len() == slices.len();
        if published.batch() == 0 {
            notes = vec![SliceNote { blinder: Blinder::ZERO, changes: 0 }; published.table.len()];
        }
        let is_bound = are_signed
            && notes.len() == published.table.len()
            && SliceSummary::table_digest(&published.table) == published.header().table;
        require(is_bound, || format!("the delta of batch {}", published.batch()))?;
        Ok(Self { published: published.clone(), slices: notes })
    }

    pub fn header(&self) -> &Header {
        self.published.header()
    }

    pub(crate) fn expect(&self, header: &Header) -> Result<(), HistoryError> {
        if self.header() == header { Ok(()) } else { Err(self.as_other()) }
    }

    pub(crate) fn as_other(&self) -> HistoryError {
        HistoryError::OtherHeader(Box::new(self.published.signed))
    }

    pub(crate) fn slice_head(&self, slice: usize) -> SliceHead {
        let SliceNote { blinder, changes } = self.slices[slice];
        SliceHead {
            batch: self.published.batch(),
            slice,
            count: changes.into(),
            blinder: Some(blinder),
        }
    }

    pub(crate) fn slice_bytes(&self, slice: usize) -> usize {
        Form::Open.head_bytes() + self.slices[slice].changes as usize * Form::Open.record_bytes()
    }

    pub(crate) fn changes(&self) -> u64 {
        self.slices.iter().map(|note| u64::from(note.changes)).sum()
    }
}

impl Encoded for Front {
    fn write(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend(PREAMBLE);
        self.published.write(out);
        for note in &self.slices {
            out.extend(note.blinder.0);
            out.extend(note.changes.to_be_bytes());
        }
        checksum::close(out, start);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let start = reader.rest();
        ensure(reader.array()? == PREAMBLE, "it is not a batch's front that this release reads")?;
        let published = Published::read(reader)?;
        let mut slices = Vec::new();
        for _ in &published.table {
            slices.push(SliceNote { blinder: Blinder(reader.array()?), changes: reader.u32()? });
        }
        checksum::check(start, reader)?;
        Ok(Self { published, slices })
    }
}

/// Checks that `fronts` lead up to the header whose hash is `last`, and gives the hash before them.
pub fn check_chain(fronts: &[Front], last: HeaderHash) -> Result<HeaderHash, HistoryError> {
    fronts.iter().rev().try_fold(last, |expected, front| {
        if front.header().hash() == expected {
            Ok(front.header().previous)
        } else {
            Err(front.as_other())
        }
    })
}
