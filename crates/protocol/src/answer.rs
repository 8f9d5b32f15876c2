//! What a user asks a proof server, and what it answers.

use serde::{Deserialize, Serialize};

use crate::codec::{preamble, require, write_sized};
use crate::numbers::BatchNumber;
use crate::{
    Amount, Asset, Attested, DecodeError, Encoded, Hash, Proof, ProofError, Reader, Root, Tag,
    value_hash,
};

const REQUEST_KIND: u8 = b'Q';
const ANSWER_KIND: u8 = b'R';

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofRequest {
    /// `None` asks for the newest.
    #[serde(default)]
    pub batch: Option<BatchNumber>,
    pub tags: Vec<Tag>,
}

impl ProofRequest {
    pub const MAX_TAGS: usize = 1000;

    /// Decoding the binary form does this itself.
    pub fn validate(&self) -> Result<(), DecodeError> {
        require((1..=Self::MAX_TAGS).contains(&self.tags.len()), "a request has 1 to 1000 tags")
    }
}

impl Encoded for ProofRequest {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(preamble(REQUEST_KIND));
        out.push(self.batch.is_some().into());
        out.extend(self.batch.iter().flat_map(|batch| batch.to_be_bytes()));
        out.extend((self.tags.len() as u32).to_be_bytes());
        self.tags.iter().for_each(|tag| out.extend(tag.0));
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(REQUEST_KIND)?;
        let batch = if reader.flag()? { Some(BatchNumber(reader.u64()?)) } else { None };
        let tags = (0..reader.u32()?).map(|_| reader.array().map(Tag)).collect::<Result<_, _>>()?;
        let request = Self { batch, tags };
        request.validate().map(|()| request)
    }
}

/// A server's claims. Only [`Self::verify`] turns them into facts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofAnswer {
    pub batch: BatchNumber,
    pub root: Root,
    /// The server could not tell that it was within 2 batches of the ledger.
    pub stale: bool,
    /// One for each tag asked for, in that order; zero for an absent entry.
    pub balances: Vec<Amount>,
    pub proof: Proof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    Present(Amount),
    Absent,
}

impl Holding {
    pub fn balance(self) -> Option<Amount> {
        match self {
            Self::Present(amount) => Some(amount),
            Self::Absent => None,
        }
    }
}

impl From<Amount> for Holding {
    fn from(amount: Amount) -> Self {
        if amount.is_zero() { Self::Absent } else { Self::Present(amount) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnswerError {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the proof does not show the balance that is claimed")]
    OtherBalance,
}

impl ProofAnswer {
    /// What each entry holds under `root`, which must come from a trusted header.
    pub fn verify(
        &self,
        root: &Root,
        entries: &[(Tag, Asset)],
    ) -> Result<Vec<Holding>, AnswerError> {
        self.verify_using(root, entries, Hash::inner)
    }

    /// [`Self::verify`], for a caller with a faster way to what [`Hash::inner`] gives.
    pub fn verify_using(
        &self,
        root: &Root,
        entries: &[(Tag, Asset)],
        inner: impl FnMut(&Hash, &Hash) -> Hash,
    ) -> Result<Vec<Holding>, AnswerError> {
        if self.root != *root {
            return Err(ProofError::OtherRoot.into());
        }
        verify_balances(&self.proof, root, entries, &self.balances, inner)
    }
}

pub(crate) fn verify_balances(
    proof: &Proof,
    root: &Root,
    entries: &[(Tag, Asset)],
    balances: &[Amount],
    mut inner: impl FnMut(&Hash, &Hash) -> Hash,
) -> Result<Vec<Holding>, AnswerError> {
    let paths: Vec<_> = entries.iter().map(|(tag, _)| tag.path()).collect();
    let found = proof.read(root, &paths, None, &mut inner)?;
    let claimed = entries
        .iter()
        .zip(balances)
        .map(|((tag, asset), &amount)| (!amount.is_zero()).then(|| value_hash(tag, amount, asset)));
    if balances.len() != entries.len() || !claimed.eq(found) {
        return Err(AnswerError::OtherBalance);
    }
    Ok(balances.iter().map(|&amount| amount.into()).collect())
}

impl Encoded for ProofAnswer {
    fn write(&self, out: &mut Vec<u8>) {
        out.reserve(53 + 16 * self.balances.len() + self.proof.0.len());
        out.extend(preamble(ANSWER_KIND));
        out.extend(self.batch.to_be_bytes());
        out.extend(self.root.0);
        out.push(self.stale.into());
        out.extend((self.balances.len() as u32).to_be_bytes());
        self.balances.iter().for_each(|balance| out.extend(balance.0.to_be_bytes()));
        write_sized(out, &self.proof.0);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(ANSWER_KIND)?;
        Ok(Self {
            batch: BatchNumber(reader.u64()?),
            root: Root(reader.array()?),
            stale: reader.flag()?,
            balances: (0..reader.u32()?)
                .map(|_| reader.u128().map(Amount))
                .collect::<Result<_, _>>()?,
            proof: Proof(reader.sized()?.to_vec()),
        })
    }
}

/// An answer with the attested header of its batch: all that a receipt needs of a server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttestedAnswer {
    #[serde(flatten)]
    pub answer: ProofAnswer,
    #[serde(flatten)]
    pub attested: Attested,
}

impl Encoded for AttestedAnswer {
    fn write(&self, out: &mut Vec<u8>) {
        self.answer.write(out);
        self.attested.write(out);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { answer: ProofAnswer::read(reader)?, attested: Attested::read(reader)? })
    }
}
