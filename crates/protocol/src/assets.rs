//! The list of assets, which lets a record name its asset in two bytes.

use std::collections::HashMap;

use crate::codec::{preamble, require};
use crate::{Asset, DecodeError, Digest, Encoded, Reader};

const KIND: u8 = b'A';

/// An asset's place in the list, from 0.
pub type AssetIndex = u16;

/// Every asset that the ledger has named, each once. It only ever grows at the end, so the newest
/// list reads every older record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AssetList {
    names: Vec<Asset>,
    /// Looked up for every row of a batch, and never iterated.
    indexes: HashMap<Asset, AssetIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a ledger holds at most {} assets", AssetList::MAX_ASSETS)]
pub struct AssetListError;

impl AssetList {
    pub const MAX_ASSETS: usize = 1 << AssetIndex::BITS;

    /// The asset's index, after adding it at the end if it is new.
    pub fn insert(&mut self, asset: Asset) -> Result<AssetIndex, AssetListError> {
        if let Some(index) = self.index_of(&asset) {
            return Ok(index);
        }
        let index = AssetIndex::try_from(self.names.len()).map_err(|_| AssetListError)?;
        self.names.push(asset);
        self.indexes.insert(asset, index);
        Ok(index)
    }

    #[inline]
    pub fn get(&self, index: AssetIndex) -> Option<&Asset> {
        self.names.get(usize::from(index))
    }

    pub fn index_of(&self, asset: &Asset) -> Option<AssetIndex> {
        self.indexes.get(asset).copied()
    }

    pub fn names(&self) -> &[Asset] {
        &self.names
    }

    pub fn count(&self) -> u32 {
        self.names.len() as u32
    }

    /// The list as it was when it had `count` assets.
    pub fn prefix(&self, count: u32) -> Option<Self> {
        let names = self.names.get(..count as usize)?.to_vec();
        Some(Self { indexes: names.iter().copied().zip(0..=AssetIndex::MAX).collect(), names })
    }

    pub fn extends(&self, earlier: &Self) -> bool {
        self.names.starts_with(&earlier.names)
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.encode())
    }
}

impl Encoded for AssetList {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(preamble(KIND));
        out.extend(self.count().to_be_bytes());
        for name in &self.names {
            out.push(name.as_bytes().len() as u8);
            out.extend(name.as_bytes());
        }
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
