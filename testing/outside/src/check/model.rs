//! The books as they should be, worked out from the rows that were sent.

use std::{collections::HashMap, mem};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::tree::{Leaf, Tree};
use crate::{
    books::{self, ASSETS, Entry},
    event::{Rows, Sample, Setup},
    spec::{self, Claim, Hash, Header, Reader, SIGNED_HEADER_BYTES, sha256},
};

/// Genesis is loaded a range of paths at a time, which bounds memory and hashes each bucket once.
const GENESIS_STEP_BITS: u8 = 7;

pub struct Model {
    secret: Hash,
    slice_bits: u8,
    balances: Vec<u128>,
    /// By slice, then by asset.
    totals: Vec<[u128; ASSETS]>,
    /// The last batch's changes, in path order.
    delta: Vec<Change>,
    pub tree: Tree,
}

struct Change {
    entry: Entry,
    old: u128,
    amount: u128,
    tag: Hash,
    claim: Claim,
}

impl Model {
    pub fn at_genesis(setup: &Setup, slice_bits: u8) -> Self {
        let mut model = Self {
            secret: setup.secret,
            slice_bits,
            balances: books::genesis(setup.entries),
            totals: vec![[0; ASSETS]; 1 << slice_bits],
            delta: Vec::new(),
            tree: Tree::default(),
        };
        let entries = (0..model.balances.len() as u32).into_par_iter().map(Entry);
        let step_of =
            |entry: Entry| sha256(&[&entry.tag(&setup.secret)])[0] >> (8 - GENESIS_STEP_BITS);
        let steps: Vec<_> = entries.clone().map(step_of).collect();
        for step in 0..1 << GENESIS_STEP_BITS {
            let in_step = entries.clone().filter(|entry| steps[entry.index()] == step);
            model.apply(in_step.map(|entry| (entry, 0, model.balances[entry.index()])).collect());
        }
        model
    }

    /// Each entry's new balance, or else the first debit of the earliest overdrawn entry.
    pub fn net(&self, rows: &Rows) -> Result<Vec<(Entry, u128)>, usize> {
        let mut balances = HashMap::with_capacity(rows.rows.len());
        for &(entry, amount) in &rows.rows {
            let old = || if rows.are_balances { 0 } else { self.balances[entry.index()] as i128 };
            *balances.entry(entry).or_insert_with(old) += amount;
        }
        match rows.rows.iter().position(|(entry, amount)| *amount < 0 && balances[entry] < 0) {
            Some(row) => Err(row),
            None => Ok(balances.into_iter().map(|(entry, new)| (entry, new as u128)).collect()),
        }
    }

    pub fn set(&mut self, balances: Vec<(Entry, u128)>) {
        let replace = |(entry, amount): (Entry, u128)| {
            (entry, mem::replace(&mut self.balances[entry.index()], amount), amount)
        };
        let moves = balances.into_iter().map(replace).collect();
        self.apply(moves);
    }

    /// Brings the delta, totals and tree into line with each entry's old and new balance.
    fn apply(&mut self, moves: Vec<(Entry, u128, u128)>) {
        self.delta = moves
            .into_par_iter()
            .filter(|(_, old, amount)| old != amount)
            .map(|(entry, old, amount)| {
                let tag = entry.tag(&self.secret);
                Change { entry, old, amount, tag, claim: Claim::new(&tag, amount, &entry.asset()) }
            })
            .collect();
        self.delta.par_sort_unstable_by(|one, other| one.claim.path.cmp(&other.claim.path));
        for change in &self.delta {
            let slice = self.slice_of(change);
            let total = &mut self.totals[slice][change.entry.asset_number()];
            *total = *total - change.old + change.amount;
        }
        let leaves: Vec<_> = self.delta.par_iter().map(|change| Leaf::new(&change.claim)).collect();
        self.tree.apply(&leaves, 0);
    }

    fn slice_of(&self, change: &Change) -> usize {
        usize::from(change.claim.path[0]) >> (8 - self.slice_bits)
    }

    pub fn totals_by_asset(&self) -> [u128; ASSETS] {
        std::array::from_fn(|asset| self.totals.iter().map(|slice| slice[asset]).sum())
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
                ensure!(sample.blind == expected, "slice {slice}'s blind form");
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
            let expected = (change.tag, Some(change.entry.asset_number()), change.amount);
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
    let names: Vec<_> = (0..ASSETS).map(books::asset_name).collect();
    (0..reader.u32()?)
        .map(|_| {
            let length = reader.u8()?.into();
            let name = reader.bytes(length)?;
            names.iter().position(|ours| ours.as_bytes() == name).context("an asset nobody holds")
        })
        .collect()
}
