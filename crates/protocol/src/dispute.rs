//! Replaying one slice of one batch from a witness, as a third party does.

use crate::codec::write_sized;
use crate::{AssetList, BlindRecord, Blinder, DecodeError, Digest, Encoded, Form, OpenRecord};
use crate::{Proof, Published, Reader, Record, SliceWitness, Subtree, Totals, TrustError};
use crate::{ValueHash, decode_slice, encode_slice};

/// The first rule that a slice breaks, in the order in which they are checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SliceFault {
    #[error("its bytes are not a slice of this batch and number")]
    Malformed,
    #[error("a record names an asset that is not in the list")]
    UnknownAsset,
    #[error("its paths are not strictly rising within the slice")]
    Disordered,
    #[error("a record changes nothing")]
    NoOp,
    #[error("a record gives a known tag another asset")]
    OtherAsset,
    #[error("the blind form does not match the open form")]
    BlindDigest,
    #[error("replay gives the subtree {} with {} entries", computed.hash, computed.count)]
    Subtree { computed: Subtree },
    #[error("replay gives other totals")]
    Totals,
}

/// All that it takes to replay one slice of one batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SliceDispute {
    pub before: Published,
    pub after: Published,
    pub slice: usize,
    /// The slice's bytes, in the open form if there are `books`.
    pub delta: Vec<u8>,
    /// From [`SliceWitness::gather`].
    pub witness: Proof,
    pub books: Option<OpenBooks>,
}

/// What an open auditor knew of the slice before the batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenBooks {
    /// The list that the disputed batch names.
    pub assets: AssetList,
    /// The previous batch's blinder and totals.
    pub blinder: Blinder,
    pub totals: Totals,
    /// The records that the delta overwrites or deletes, in path order.
    pub replaced: Vec<OpenRecord>,
}

/// Replay ends early when either side is shown to be wrong.
enum Stop {
    Ledger(SliceFault),
    Accuser(Unfounded),
}

fn ledger_must(holds: bool, fault: SliceFault) -> Result<(), Stop> {
    if holds { Ok(()) } else { Err(Stop::Ledger(fault)) }
}

fn accuser_must(holds: bool, flaw: Unfounded) -> Result<(), Stop> {
    if holds { Ok(()) } else { Err(Stop::Accuser(flaw)) }
}

impl SliceDispute {
    pub fn form(&self) -> Form {
        if self.books.is_some() { Form::Open } else { Form::Blind }
    }

    /// Finds the ledger's fault, taking both headers' signatures as checked.
    ///
    /// An auditor runs this before it halts: an error means that its own state is damaged.
    pub fn replay(&self) -> Result<SliceFault, Unfounded> {
        match self.check_every_rule() {
            Ok(()) => Err(Unfounded::NoFault),
            Err(Stop::Accuser(flaw)) => Err(flaw),
            Err(Stop::Ledger(fault)) => Ok(fault),
        }
    }

    fn check_every_rule(&self) -> Result<(), Stop> {
        let header = self.after.header();
        let is_linked = header.check_follows(self.before.header()).is_ok();
        accuser_must(is_linked && self.slice < header.slicing.count(), Unfounded::Unrelated)?;
        let (before, after) = (&self.before.table[self.slice], &self.after.table[self.slice]);
        accuser_must(Digest::of(&self.delta) == after.digest(self.form()), Unfounded::Unrelated)?;

        let Some(books) = &self.books else {
            let (_, changes) = self.records::<BlindRecord>()?;
            let (witness, old_values) = self.look_up(&changes)?;
            return self.check_subtree(witness, &changes, &old_values);
        };
        accuser_must(books.assets.digest() == header.assets, Unfounded::Unrelated)?;
        let (blinder, records) = self.records::<OpenRecord>()?;
        let changes: Option<Vec<_>> = records.iter().map(|new| new.blind(&books.assets)).collect();
        let changes = changes.ok_or(Stop::Ledger(SliceFault::UnknownAsset))?;
        let (witness, old_values) = self.look_up(&changes)?;

        let is_committed =
            Totals::commitment(&books.totals.digest(), &books.blinder) == before.totals;
        accuser_must(is_committed, Unfounded::Witness)?;
        let totals = books.totals_after(&records, &old_values)?;
        let blind = encode_slice(header.batch, self.slice, blinder, changes.iter().copied());
        ledger_must(Digest::of(&blind) == after.blind, SliceFault::BlindDigest)?;
        self.check_subtree(witness, &changes, &old_values)?;
        ledger_must(
            Totals::commitment(&totals.digest(), &blinder) == after.totals,
            SliceFault::Totals,
        )
    }

    fn records<R: Record>(&self) -> Result<(Blinder, Vec<R>), Stop> {
        let (head, records) =
            decode_slice(&self.delta).map_err(|_| Stop::Ledger(SliceFault::Malformed))?;
        let is_this_one = (head.batch, head.slice) == (self.after.batch(), self.slice);
        ledger_must(is_this_one, SliceFault::Malformed)?;
        Ok((head.blinder.unwrap_or_default(), records.collect()))
    }

    /// Checks the changes' order and that each changes something. Gives what each replaces.
    fn look_up(&self, changes: &[BlindRecord]) -> Result<(SliceWitness, Vec<ValueHash>), Stop> {
        let slicing = self.after.header().slicing;
        let is_ordered = changes.is_sorted_by(|first, second| first.path < second.path)
            && changes.iter().all(|change| slicing.slice_of(&change.path) == self.slice);
        ledger_must(is_ordered, SliceFault::Disordered)?;

        let witness = SliceWitness::decode(&self.witness, slicing, self.slice)
            .ok()
            .filter(|witness| witness.hash() == self.before.table[self.slice].subtree.hash)
            .ok_or(Stop::Accuser(Unfounded::Witness))?;
        let old_values: Option<Vec<_>> =
            changes.iter().map(|change| witness.value_at(&change.path, slicing.bits())).collect();
        let old_values = old_values.ok_or(Stop::Accuser(Unfounded::Witness))?;
        let all_change = changes.iter().zip(&old_values).all(|(new, old)| new.value_hash != *old);
        ledger_must(all_change, SliceFault::NoOp)?;
        Ok((witness, old_values))
    }

    fn check_subtree(
        &self,
        witness: SliceWitness,
        changes: &[BlindRecord],
        old_values: &[ValueHash],
    ) -> Result<(), Stop> {
        let mut unshown = Vec::new();
        let hash = witness.apply(changes, self.after.header().slicing.bits(), &mut unshown).hash();
        accuser_must(unshown.is_empty(), Unfounded::Witness)?;
        let inserts = old_values.iter().filter(|old| **old == ValueHash::ZERO).count() as u64;
        let deletes = changes.iter().filter(|change| change.is_delete()).count() as u64;
        let count = self.before.table[self.slice].subtree.count;
        let computed = Subtree { hash, count: count.wrapping_add(inserts).wrapping_sub(deletes) };
        ledger_must(
            computed == self.after.table[self.slice].subtree,
            SliceFault::Subtree { computed },
        )
    }
}

impl OpenBooks {
    fn totals_after(
        &self,
        records: &[OpenRecord],
        old_values: &[ValueHash],
    ) -> Result<Totals, Stop> {
        let overwrites: Vec<_> =
            records.iter().zip(old_values).filter(|(_, old)| **old != ValueHash::ZERO).collect();
        let pairs = || overwrites.iter().zip(&self.replaced);
        let are_shown = overwrites.len() == self.replaced.len()
            && pairs().all(|((new, old_value), old)| {
                let shown = old.blind(&self.assets).map(|blind| blind.value_hash);
                old.tag == new.tag && shown == Some(**old_value)
            });
        accuser_must(are_shown, Unfounded::Witness)?;
        ledger_must(pairs().all(|((new, _), old)| new.asset == old.asset), SliceFault::OtherAsset)?;

        let mut totals = self.totals.clone();
        self.replaced.iter().for_each(|old| totals.remove(old));
        records.iter().for_each(|new| totals.add(new));
        Ok(totals)
    }
}

impl Encoded for SliceDispute {
    fn write(&self, out: &mut Vec<u8>) {
        self.before.write(out);
        self.after.write(out);
        out.push(self.slice as u8);
        write_sized(out, &self.delta);
        write_sized(out, &self.witness.0);
        out.push(self.books.is_some().into());
        if let Some(books) = &self.books {
            books.assets.write(out);
            out.extend(books.blinder.0);
            books.totals.write(out);
            out.extend((books.replaced.len() as u32).to_be_bytes());
            books.replaced.iter().for_each(|record| record.write(out));
        }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let read_books = |reader: &mut Reader<'_>| {
            Ok(OpenBooks {
                assets: AssetList::read(reader)?,
                blinder: Blinder(reader.array()?),
                totals: Totals::read(reader)?,
                replaced: (0..reader.u32()?)
                    .map(|_| reader.take(OpenRecord::BYTES).map(OpenRecord::read))
                    .collect::<Result<_, _>>()?,
            })
        };
        Ok(Self {
            before: Published::read(reader)?,
            after: Published::read(reader)?,
            slice: reader.u8()?.into(),
            delta: reader.sized()?.to_vec(),
            witness: Proof(reader.sized()?.to_vec()),
            books: if reader.flag()? { Some(read_books(reader)?) } else { None },
        })
    }
}

/// Why some evidence shows nothing against the ledger.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfounded {
    #[error(transparent)]
    Untrusted(#[from] TrustError),
    #[error("a certificate is not signed by a trusted ledger key")]
    Uncertified,
    #[error("its parts do not belong together")]
    Unrelated,
    #[error("the accuser's earlier state is not the one that the ledger signed")]
    Witness,
    #[error("everything in it keeps the rules")]
    NoFault,
}
