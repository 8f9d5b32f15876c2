//! The list of assets, which lets a record name its asset in two bytes.

use std::collections::HashMap;
use std::sync::Arc;

use crate::codec::{preamble, require};
use crate::{Asset, DecodeError, Digest, Encoded, Reader};

const KIND: u8 = b'A';
/// A run this short is copied to grow it. So most ledgers' lists are one run, and one look-up.
const SHORT_RUN: usize = 256;

/// An asset's place in the list, from 0.
pub type AssetIndex = u16;

/// Every asset that the ledger has named, each once. It only ever grows at the end, so the newest
/// list reads every older record.
///
/// A node holds the lists of hundreds of batches, and one list may take megabytes. So a copy shares
/// its names with the original, and growing it copies only the last few.
#[derive(Clone, Debug, Default)]
pub struct AssetList {
    /// In order, each less than half as long as the one before, so there are never many. The last
    /// may go on past `count`.
    runs: Vec<Arc<Run>>,
    count: usize,
}

#[derive(Clone, Debug, Default)]
struct Run {
    first: usize,
    names: Vec<Asset>,
    /// Looked up for every row of a batch. Its order is never used.
    indexes: HashMap<Asset, AssetIndex>,
}

impl Run {
    fn end(&self) -> usize {
        self.first + self.names.len()
    }

    fn push(&mut self, asset: Asset) {
        self.indexes.insert(asset, self.end() as AssetIndex);
        self.names.push(asset);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a ledger holds at most {} assets", AssetList::MAX_ASSETS)]
pub struct AssetListError;

impl AssetList {
    pub const MAX_ASSETS: usize = 1 << AssetIndex::BITS;

    /// Roughly the most memory that a list does not share with the one that it grew from, apart
    /// from the rare merging of long runs.
    pub const UNSHARED_BYTES: usize = 4 * SHORT_RUN * size_of::<Asset>();

    /// The asset's index, after adding it at the end if it is new.
    pub fn insert(&mut self, asset: Asset) -> Result<AssetIndex, AssetListError> {
        if let Some(index) = self.index_of(&asset) {
            return Ok(index);
        }
        let index = AssetIndex::try_from(self.count).map_err(|_| AssetListError)?;
        self.push(asset);
        Ok(index)
    }

    fn push(&mut self, asset: Asset) {
        let mut last = match self.runs.pop() {
            Some(cut) if cut.end() > self.count => {
                let mut run = Run { first: cut.first, ..Run::default() };
                cut.names[..self.count - cut.first].iter().for_each(|&name| run.push(name));
                Arc::new(run)
            }
            Some(own) if Arc::strong_count(&own) == 1 => own,
            shared => {
                self.runs.extend(shared);
                Arc::new(Run { first: self.count, ..Run::default() })
            }
        };
        Arc::make_mut(&mut last).push(asset);
        while let Some(mut before) =
            self.runs.pop_if(|before| before.names.len() <= SHORT_RUN.max(2 * last.names.len()))
        {
            let merged = Arc::make_mut(&mut before);
            last.names.iter().for_each(|&name| merged.push(name));
            last = before;
        }
        self.runs.push(last);
        self.count += 1;
    }

    #[inline]
    pub fn get(&self, index: AssetIndex) -> Option<&Asset> {
        let index = Some(usize::from(index)).filter(|&index| index < self.count)?;
        self.runs.iter().find_map(|run| run.names.get(index - run.first))
    }

    pub fn index_of(&self, asset: &Asset) -> Option<AssetIndex> {
        let found = self.runs.iter().find_map(|run| run.indexes.get(asset).copied());
        found.filter(|&index| usize::from(index) < self.count)
    }

    pub fn names(&self) -> Vec<Asset> {
        self.iter().copied().collect()
    }

    fn iter(&self) -> impl Iterator<Item = &Asset> {
        self.runs.iter().flat_map(|run| &run.names).take(self.count)
    }

    pub fn count(&self) -> u32 {
        self.count as u32
    }

    /// The list as it was when it had `count` assets.
    pub fn prefix(&self, count: u32) -> Option<Self> {
        let count = Some(count as usize).filter(|&count| count <= self.count)?;
        let runs = self.runs.iter().take_while(|run| run.first < count).cloned().collect();
        Some(Self { runs, count })
    }

    pub fn extends(&self, earlier: &Self) -> bool {
        let pairs = self.runs.iter().zip(&earlier.runs);
        let shared = pairs.take_while(|(own, other)| Arc::ptr_eq(own, other)).last();
        let shared = shared.map_or(0, |(run, _)| run.end());
        self.count >= earlier.count
            && self.iter().skip(shared).zip(earlier.iter().skip(shared)).all(|(a, b)| a == b)
    }

    /// The same list, in the memory of `other` if one of the two extends the other.
    pub fn sharing(self, other: &Self) -> Self {
        if self.extends(other) {
            let mut grown = other.clone();
            self.iter().skip(other.count).for_each(|&name| grown.push(name));
            return grown;
        }
        other.prefix(self.count()).filter(|earlier| *earlier == self).unwrap_or(self)
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.encode())
    }

    /// That of the list of these names, in this order.
    pub fn digest_of(names: &[Asset]) -> Digest {
        let mut bytes = Vec::new();
        write_names(names.len() as u32, names.iter(), &mut bytes);
        Digest::of(&bytes)
    }
}

fn write_names<'a>(count: u32, names: impl Iterator<Item = &'a Asset>, out: &mut Vec<u8>) {
    out.extend(preamble(KIND));
    out.extend(count.to_be_bytes());
    for name in names {
        out.push(name.as_bytes().len() as u8);
        out.extend(name.as_bytes());
    }
}

impl PartialEq for AssetList {
    fn eq(&self, other: &Self) -> bool {
        self.count == other.count && self.extends(other)
    }
}

impl Eq for AssetList {}

impl Encoded for AssetList {
    fn write(&self, out: &mut Vec<u8>) {
        write_names(self.count(), self.iter(), out);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.preamble(KIND)?;
        let mut list = Self::default();
        for position in 0..reader.u32()? {
            let length = reader.u8()?;
            let name = Asset::new(reader.take(length.into())?)
                .map_err(|_| DecodeError::Invalid("a name in the asset list is not an asset"))?;
            let is_new = list.insert(name).map(u32::from) == Ok(position);
            require(is_new, "the asset list repeats a name or is too long")?;
        }
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn name(number: usize) -> Asset {
        format!("A{number}").parse().unwrap()
    }

    fn plain(names: impl Iterator<Item = Asset>) -> AssetList {
        let mut list = AssetList::default();
        names.for_each(|name| _ = list.insert(name).unwrap());
        list
    }

    #[test]
    fn versions_that_grow_are_cut_and_branch_read_as_plain_lists() {
        let mut versions = vec![(AssetList::default(), Vec::new())];
        for step in 1..400_usize {
            let (mut list, mut names) = versions[step - 1 - step % 3 % step].clone();
            if step % 7 == 0 {
                names.truncate(names.len() - names.len().min(step % 90));
                list = list.prefix(names.len() as u32).unwrap();
            }
            for added in 0..[1, 1, 40, 2, 300][step % 5] {
                names.push(name(1000 * step + added));
                assert_eq!(list.insert(names[names.len() - 1]), Ok(names.len() as u16 - 1));
            }
            versions.push((list, names));
        }
        let (newest, all) = versions[versions.len() - 1].clone();
        for (list, names) in versions.iter().step_by(5) {
            assert_eq!(list.names(), *names);
            assert_eq!(AssetList::decode(&list.encode()).unwrap().sharing(&newest).names(), *names);
            assert_eq!(newest.clone().sharing(list).names(), all);
            assert_eq!(newest.extends(list), all.starts_with(names));
            let places = BTreeMap::from_iter(names.iter().zip(0..));
            assert!(all.iter().all(|name| list.index_of(name) == places.get(name).copied()));
            assert!((0..=all.len()).all(|index| list.get(index as u16) == names.get(index)));
        }
    }

    #[test]
    fn a_thousand_versions_of_a_long_list_take_little_more_than_one() {
        for step in [1, 40] {
            let mut versions = vec![plain((0..20_000).map(name))];
            for _ in 0..1000 {
                let earlier = &versions[versions.len() - 1];
                let mut next = earlier.clone();
                (0..step).for_each(|_| _ = next.insert(name(next.count)).unwrap());
                versions.push(next);
            }
            let runs = versions.iter().flat_map(|list| &list.runs);
            let held = BTreeMap::from_iter(runs.map(|run| (Arc::as_ptr(run), run.names.len())));
            assert!(held.values().sum::<usize>() < 1000 * 2 * SHORT_RUN);
            assert!(versions.iter().all(|list| list.runs.len() <= 9));
        }
    }
}
