//! Slices of a delta, open and blind. A snapshot piece has the same encoding, and no deletes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::codec::{preamble, require};
use crate::numbers::BatchNumber;
use crate::{Amount, AssetIndex, AssetList, DecodeError, Encoded, Leaf, Path, Reader};
use crate::{Blinder, Tag, ValueHash, value_hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// Paths and value hashes.
    Blind,
    /// Tags, assets and amounts.
    Open,
}

impl Form {
    /// The length of a [`SliceHead`].
    pub const fn head_bytes(self) -> usize {
        match self {
            Self::Blind => 21,
            Self::Open => 53,
        }
    }

    pub const fn record_bytes(self) -> usize {
        match self {
            Self::Blind => 64,
            Self::Open => 50,
        }
    }

    const fn kind(self) -> u8 {
        match self {
            Self::Blind => b'B',
            Self::Open => b'O',
        }
    }
}

impl fmt::Display for Form {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Blind => "blind",
            Self::Open => "open",
        })
    }
}

impl FromStr for Form {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        match text {
            "blind" => Ok(Self::Blind),
            "open" => Ok(Self::Open),
            _ => Err(DecodeError::Invalid("a form is open or blind")),
        }
    }
}

/// An entry's new state in one of the two forms.
pub trait Record: Copy + Eq + fmt::Debug + Send + Sync + 'static {
    const FORM: Form;
    const BYTES: usize = Self::FORM.record_bytes();

    fn is_delete(&self) -> bool;
    fn write(&self, out: &mut Vec<u8>);
    /// Takes exactly [`Self::BYTES`] bytes, any of which make a record.
    fn read(bytes: &[u8]) -> Self;
}

/// An amount of zero deletes the entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OpenRecord {
    pub tag: Tag,
    pub asset: AssetIndex,
    pub amount: Amount,
}

/// A value hash of zeros deletes the entry.
pub type BlindRecord = Leaf;

impl OpenRecord {
    /// The blind form, or `None` if the asset is not in the list.
    pub fn blind(&self, assets: &AssetList) -> Option<BlindRecord> {
        let asset = assets.get(self.asset)?;
        let value_hash = match self.amount {
            Amount::ZERO => ValueHash::ZERO,
            amount => value_hash(&self.tag, amount, asset),
        };
        Some(BlindRecord { path: self.tag.path(), value_hash })
    }
}

#[inline]
fn field<const N: usize>(record: &[u8], offset: usize) -> [u8; N] {
    *record[offset..].first_chunk().expect("a whole record was passed")
}

impl Record for OpenRecord {
    const FORM: Form = Form::Open;

    #[inline]
    fn is_delete(&self) -> bool {
        self.amount == Amount::ZERO
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.tag.0);
        out.extend_from_slice(&self.asset.to_be_bytes());
        out.extend_from_slice(&self.amount.0.to_be_bytes());
    }

    #[inline]
    fn read(bytes: &[u8]) -> Self {
        Self {
            tag: Tag(field(bytes, 0)),
            asset: AssetIndex::from_be_bytes(field(bytes, 32)),
            amount: Amount(u128::from_be_bytes(field(bytes, 34))),
        }
    }
}

impl Record for BlindRecord {
    const FORM: Form = Form::Blind;

    #[inline]
    fn is_delete(&self) -> bool {
        self.value_hash == ValueHash::ZERO
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.path.0);
        out.extend_from_slice(&self.value_hash.0);
    }

    #[inline]
    fn read(bytes: &[u8]) -> Self {
        Self { path: Path(field(bytes, 0)), value_hash: ValueHash(field(bytes, 32)) }
    }
}

/// What comes before the records of a slice or a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceHead {
    pub batch: BatchNumber,
    pub slice: usize,
    pub count: u64,
    /// Present in the open form alone.
    pub blinder: Option<Blinder>,
}

impl SliceHead {
    pub fn form(&self) -> Form {
        if self.blinder.is_some() { Form::Open } else { Form::Blind }
    }
}

impl Encoded for SliceHead {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(preamble(self.form().kind()));
        out.extend(self.batch.to_be_bytes());
        out.push(u8::try_from(self.slice).expect("there are at most 256 slices"));
        out.extend(self.count.to_be_bytes());
        out.extend(self.blinder.iter().flat_map(|blinder| blinder.0));
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let is_open = reader.rest().get(2) == Some(&Form::Open.kind());
        reader.preamble(if is_open { Form::Open } else { Form::Blind }.kind())?;
        Ok(Self {
            batch: BatchNumber(reader.u64()?),
            slice: reader.u8()?.into(),
            count: reader.u64()?,
            blinder: if is_open { Some(Blinder(reader.array()?)) } else { None },
        })
    }
}

/// Encodes records that are in strictly rising path order. The blind form leaves `blinder` out.
pub fn encode_slice<R: Record>(
    batch: BatchNumber,
    slice: usize,
    blinder: Blinder,
    records: impl ExactSizeIterator<Item = R>,
) -> Vec<u8> {
    let mut out = Vec::with_capacity(R::FORM.head_bytes() + records.len() * R::BYTES);
    let blinder = (R::FORM == Form::Open).then_some(blinder);
    SliceHead { batch, slice, count: records.len() as u64, blinder }.write(&mut out);
    records.for_each(|record| record.write(&mut out));
    out
}

/// Checks the framing alone. Order and membership need the paths, so replay checks those.
pub fn decode_slice<R: Record>(
    bytes: &[u8],
) -> Result<(SliceHead, impl ExactSizeIterator<Item = R> + Clone), DecodeError> {
    let mut reader = Reader::new(bytes);
    let head = SliceHead::read(&mut reader)?;
    require(head.form() == R::FORM, "the slice is in the other form")?;
    let length = head.count.checked_mul(R::BYTES as u64);
    require(length == Some(reader.rest().len() as u64), "the slice's count and length disagree")?;
    Ok((head, reader.rest().chunks_exact(R::BYTES).map(R::read)))
}
