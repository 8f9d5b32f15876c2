//! An auditor's word that it reproduced a batch.

use crate::codec::{preamble, require, text_as_hex};
use crate::numbers::BatchNumber;
use crate::{DecodeError, Encoded, Form, Header, HeaderHash, PublicKey, Reader, Signature};
use crate::{SigningKey, SliceRange};

const KIND: u8 = b'C';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cosignature {
    pub batch: BatchNumber,
    pub header: HeaderHash,
    pub form: Form,
    pub slices: SliceRange,
    /// Where replay began: the auditor held these slices at that batch, and replayed each since.
    pub since: BatchNumber,
    pub auditor: PublicKey,
    pub signature: Signature,
}

impl Cosignature {
    pub const BYTES: usize = 151;

    pub fn new(
        header: &Header,
        form: Form,
        slices: SliceRange,
        since: BatchNumber,
        key: &SigningKey,
    ) -> Self {
        assert!(since <= header.batch, "an auditor cosigns only what it has replayed");
        let (batch, header, auditor) = (header.batch, header.hash(), key.public());
        let unsigned =
            Self { batch, header, form, slices, since, auditor, signature: Signature::ZERO };
        Self { signature: key.sign(&unsigned.message()), ..unsigned }
    }

    /// Whether the key inside signed it. Whose key that is, is for a [`Trust`](crate::Trust) to say.
    #[must_use]
    pub fn is_signed(&self) -> bool {
        self.auditor.verifies(&self.message(), &self.signature)
    }

    #[must_use]
    pub fn is_about(&self, header: &Header) -> bool {
        self.batch == header.batch
            && self.header == header.hash()
            && self.slices.fits(header.slicing)
    }

    fn message(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(Self::BYTES);
        out.extend(preamble(KIND));
        out.extend(self.batch.to_be_bytes());
        out.extend(self.header.0);
        out.push((self.form == Form::Open).into());
        out.extend([self.slices.first() as u8, self.slices.last() as u8]);
        out.extend(self.since.to_be_bytes());
        out.extend(self.auditor.0);
        out
    }
}

impl Encoded for Cosignature {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.message());
        out.extend(self.signature.0);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(KIND)?;
        let cosignature = Self {
            batch: BatchNumber(reader.u64()?),
            header: HeaderHash(reader.array()?),
            form: if reader.flag()? { Form::Open } else { Form::Blind },
            slices: SliceRange::new(reader.u8()?, reader.u8()?)?,
            since: BatchNumber(reader.u64()?),
            auditor: PublicKey(reader.array()?),
            signature: Signature(reader.array()?),
        };
        require(cosignature.since <= cosignature.batch, "replay began after the cosigned batch")?;
        Ok(cosignature)
    }
}

text_as_hex!(Cosignature);
