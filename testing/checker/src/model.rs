//! The books as they should be, worked out from the rows that were sent.

use std::{collections::HashMap, mem};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rootbook_workload::{ASSET_NAMES, Batch, Books, Kind, Slot};

use crate::record::{Sample, Setup};
use crate::spec::{self, Claim, Hash, Header, Reader, SIGNED_HEADER_BYTES, sha256};
use crate::tree::{Leaf, Tree};

/// New balances, in the order of their slots. None is the balance that its slot already has.
pub type Writes = Vec<(Slot, u128)>;

/// Genesis is loaded a range of paths at a time, which bounds memory and hashes each bucket once.
const GENESIS_STEP_BITS: u8 = 7;

pub struct Model {
    books: Books,
    secret: Hash,
    slice_bits: u8,
    balances: Vec<u128>,
    /// By slice, then by asset.
    totals: Vec<Vec<u128>>,
    /// The last batch's changes, in path order.
    delta: Vec<Change>,
    pub tree: Tree,
}

struct Change {
    slot: Slot,
    old: u128,
    amount: u128,
    tag: Hash,
    claim: Claim,
}

impl Model {
    pub fn at_genesis(setup: &Setup, slice_bits: u8) -> Self {
        let Setup { books, secret, .. } = *setup;
        let slots = (0..books.slots()).into_par_iter();
        let mut model = Self {
            books,
            secret,
            slice_bits,
            balances: slots.clone().map(|slot| books.opening_balance(slot)).collect(),
            totals: vec![vec![0; ASSET_NAMES.len()]; 1 << slice_bits],
            delta: Vec::new(),
            tree: Tree::default(),
        };
        let step_of =
            |slot| sha256(&[&spec::tag_of(&books, &secret, slot)])[0] >> (8 - GENESIS_STEP_BITS);
        let steps: Vec<_> = slots.clone().map(step_of).collect();
        for step in 0..1 << GENESIS_STEP_BITS {
            let in_step = slots.clone().filter(|&slot| steps[slot as usize] == step);
            model.apply(in_step.map(|slot| (slot, 0, model.balances[slot as usize])).collect());
        }
        model
    }

    /// What the batch would write, or else the first row that debits an overdrawn entry.
    pub fn net(&self, batch: &Batch) -> Result<Writes, usize> {
        let held = |slot: Slot| self.balances[slot as usize];
        let mut balances = HashMap::with_capacity(batch.rows.len());
        for &(slot, amount) in &batch.rows {
            let old = || if batch.kind == Kind::Balances { 0 } else { held(slot) as i128 };
            *balances.entry(slot).or_insert_with(old) += amount;
        }
        let overdraws = |(slot, amount): &(Slot, i128)| *amount < 0 && balances[slot] < 0;
        if let Some(row) = batch.rows.iter().position(overdraws) {
            return Err(row);
        }
        let writes = balances.into_iter().map(|(slot, new)| (slot, new as u128));
        let mut writes: Writes = writes.filter(|&(slot, new)| new != held(slot)).collect();
        writes.sort_unstable();
        Ok(writes)
    }

    /// How far they would move the total of each asset.
    pub fn movement(&self, writes: &Writes) -> Vec<i128> {
        let mut moved = vec![0; ASSET_NAMES.len()];
        for &(slot, new) in writes {
            moved[self.books.asset_number(slot)] +=
                new as i128 - self.balances[slot as usize] as i128;
        }
        moved
    }

    /// Gives the writes that undo these.
    pub fn write(&mut self, writes: &Writes) -> Writes {
        let replace = |&(slot, amount): &(Slot, u128)| {
            (slot, mem::replace(&mut self.balances[slot as usize], amount), amount)
        };
        let moves: Vec<_> = writes.iter().map(replace).collect();
        let undo = moves.iter().map(|&(slot, old, _)| (slot, old)).collect();
        self.apply(moves);
        undo
    }

    /// Brings the delta, totals and tree into line with each slot's old and new balance.
    fn apply(&mut self, moves: Vec<(Slot, u128, u128)>) {
        self.delta = moves
            .into_par_iter()
            .filter(|(_, old, amount)| old != amount)
            .map(|(slot, old, amount)| {
                let tag = spec::tag_of(&self.books, &self.secret, slot);
                let claim = Claim::new(&tag, amount, self.books.asset(slot));
                Change { slot, old, amount, tag, claim }
            })
            .collect();
        self.delta.par_sort_unstable_by(|one, other| one.claim.path.cmp(&other.claim.path));
        for change in &self.delta {
            let slice = self.slice_of(change);
            let total = &mut self.totals[slice][self.books.asset_number(change.slot)];
            *total = *total - change.old + change.amount;
        }
        let leaves: Vec<_> = self.delta.par_iter().map(|change| Leaf::new(&change.claim)).collect();
        self.tree.apply(&leaves, 0);
    }

    fn slice_of(&self, change: &Change) -> usize {
        usize::from(change.claim.path[0]) >> (8 - self.slice_bits)
    }

    pub fn totals_by_asset(&self) -> Vec<u128> {
        (0..ASSET_NAMES.len()).map(|asset| self.totals.iter().map(|it| it[asset]).sum()).collect()
    }

    /// Holds what the feed gave for the last batch against what the spec says it must be.
    pub fn compare(&self, sample: &Sample, header: &Header) -> Result<()> {
        let table = &sample.published[SIGNED_HEADER_BYTES..];
        ensure!(sha256(&[table]) == header.table, "the slice table is not the header's");
        ensure!(sha256(&[&sample.assets]) == header.assets, "the asset list is not the header's");
        let mut table = Reader::of_kind(table, b'S')?;
        for slice in 0..1 << self.slice_bits {
            let (open, blind, hash): (Hash, Hash, Hash) =
                (table.array()?, table.array()?, table.array()?);
            let (count, totals): (u64, Hash) = (table.u64()?, table.array()?);
            let mut path = spec::ZEROS;
            path[0] = (slice << (8 - self.slice_bits)) as u8;
            let subtree = self.tree.under(&path, self.slice_bits.into());
            ensure!((hash, count) == (subtree.hash, subtree.count), "slice {slice}'s subtree");

            let end_of =
                |slices| self.delta.partition_point(|change| self.slice_of(change) < slices);
            let changes = &self.delta[end_of(slice)..end_of(slice + 1)];
            let front = |kind| {
                let count = (changes.len() as u64).to_be_bytes();
                [&[b'R', b'B', kind, 1][..], &header.batch.to_be_bytes(), &[slice as u8], &count]
                    .concat()
            };
            let mut expected = front(b'B');
            for Change { claim, .. } in changes {
                expected.extend([claim.path, claim.value_hash].as_flattened());
            }
            ensure!(blind == sha256(&[&expected]), "slice {slice}'s blind digest");
            if slice == usize::from(sample.slice) {
                ensure!(*sample.blind == expected, "slice {slice}'s blind form");
                ensure!(open == sha256(&[&sample.open]), "slice {slice}'s open digest");
                let open =
                    sample.open.strip_prefix(&*front(b'O')).context("an open slice's front")?;
                self.compare_open(sample, Reader(open), changes, &totals)?;
            }
        }
        Ok(())
    }

    fn compare_open(
        &self,
        sample: &Sample,
        mut open: Reader,
        changes: &[Change],
        commitment: &Hash,
    ) -> Result<()> {
        let assets = asset_numbers(&sample.assets)?;
        let blinder: Hash = open.array()?;
        for change in changes {
            let (tag, index, amount) = (open.array()?, open.array()?, open.array()?);
            let asset = assets.get(usize::from(u16::from_be_bytes(index))).copied();
            let expected = (change.tag, Some(self.books.asset_number(change.slot)), change.amount);
            ensure!((tag, asset, u128::from_be_bytes(amount)) == expected, "an open record");
        }
        ensure!(open.0.is_empty(), "bytes follow an open slice");

        let totals = assets.iter().map(|&asset| self.totals[usize::from(sample.slice)][asset]);
        let totals: Vec<_> = (0u16..)
            .zip(totals)
            .filter(|(_, total)| *total > 0)
            .map(|(index, total)| {
                [&index.to_be_bytes()[..], &[0; 16], &total.to_be_bytes()].concat()
            })
            .collect();
        let digest = sha256(&[b"RBN\x01", &(totals.len() as u32).to_be_bytes(), &totals.concat()]);
        ensure!(sha256(&[&[4], &blinder, &digest]) == *commitment, "the commitment to totals");
        Ok(())
    }
}

/// Our number for each asset in the ledger's list.
fn asset_numbers(list: &[u8]) -> Result<Vec<usize>> {
    let mut reader = Reader::of_kind(list, b'A')?;
    (0..reader.u32()?)
        .map(|_| {
            let length = reader.u8()?.into();
            let name = reader.bytes(length)?;
            ASSET_NAMES
                .iter()
                .position(|ours| ours.as_bytes() == name)
                .context("an asset nobody holds")
        })
        .collect()
}
