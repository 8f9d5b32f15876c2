//! The lines of an account's statement, and what a signature on them covers.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest as _, Sha256};

use crate::numbers::{BatchId, BatchNumber};
use crate::{Amount, Asset, AssetList, Digest, Header, Tag, sha256};

/// One entry's balance from one batch on. Zero means that it was emptied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub batch: BatchNumber,
    pub id: BatchId,
    pub time_ms: u64,
    pub asset: Asset,
    pub balance: Amount,
}

/// Why no ledger can have made these changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListError {
    #[error("the line for batch {0} is out of order")]
    Disordered(BatchNumber),
    #[error("a line for {0} leaves its balance as it was")]
    NoChange(Asset),
    #[error("the lines name more assets than a ledger can have")]
    TooManyAssets,
    #[error("the period's batches and times contradict each other")]
    Period,
    #[error("the line for batch {0} is outside the period")]
    Outside(BatchNumber),
}

/// When a batch was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Stamp {
    batch: BatchNumber,
    id: BatchId,
    time_ms: u64,
}

impl Stamp {
    fn of(&Header { batch, id, time_ms, .. }: &Header) -> Self {
        Self { batch, id, time_ms }
    }

    fn precedes(self, later: Self) -> bool {
        self.batch < later.batch && self.id < later.id && self.time_ms <= later.time_ms
    }

    fn is_or_precedes(self, other: Self) -> bool {
        self == other || self.precedes(other)
    }
}

/// All that a check needs of any number of lines. Its size depends only on how many assets they name.
#[derive(Clone, Debug, Default)]
pub struct ChangeList {
    digest: Sha256,
    count: u64,
    /// Of the first line and the last.
    stamps: Option<(Stamp, Stamp)>,
    last_asset: Option<Asset>,
    /// Of each asset's first line and its last.
    balances: BTreeMap<Asset, (Amount, Amount)>,
}

impl ChangeList {
    pub fn push(&mut self, change: &Change) -> Result<(), ListError> {
        let &Change { batch, id, time_ms, asset, balance } = change;
        let stamp = Stamp { batch, id, time_ms };
        if let Some(((_, last), last_asset)) = self.stamps.zip(self.last_asset)
            && !(last.precedes(stamp) || last == stamp && last_asset < asset)
        {
            return Err(ListError::Disordered(batch));
        }
        let is_full = self.balances.len() == AssetList::MAX_ASSETS;
        match self.balances.get_mut(&asset) {
            Some((_, last)) if *last == balance => return Err(ListError::NoChange(asset)),
            Some((_, last)) => *last = balance,
            None if is_full => return Err(ListError::TooManyAssets),
            None => _ = self.balances.insert(asset, (balance, balance)),
        }
        self.stamps.get_or_insert((stamp, stamp)).1 = stamp;
        self.last_asset = Some(asset);
        self.count += 1;
        self.digest.update(batch.to_be_bytes());
        self.digest.update(id.to_be_bytes());
        self.digest.update(time_ms.to_be_bytes());
        self.digest.update([asset.as_bytes().len() as u8]);
        self.digest.update(asset.as_bytes());
        self.digest.update(balance.0.to_be_bytes());
        Ok(())
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn names(&self, asset: &Asset) -> bool {
        self.balances.contains_key(asset)
    }

    pub(crate) fn assets(&self) -> impl Iterator<Item = &Asset> {
        self.balances.keys()
    }

    /// Where the lines take an asset's balance.
    pub(crate) fn closing(&self, asset: Asset, opening: Amount) -> Result<Amount, ListError> {
        match self.balances.get(&asset) {
            Some(&(first, _)) if first == opening => Err(ListError::NoChange(asset)),
            Some(&(_, last)) => Ok(last),
            None => Ok(opening),
        }
    }
}

/// From a list of [`Change`]s, none of which it keeps.
impl<'de> Deserialize<'de> for ChangeList {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Lines;

        impl<'de> Visitor<'de> for Lines {
            type Value = ChangeList;

            fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
                out.write_str("a list of changes")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut lines: A) -> Result<ChangeList, A::Error> {
                let mut list = ChangeList::default();
                while let Some(change) = lines.next_element()? {
                    list.push(&change).map_err(Error::custom)?;
                }
                Ok(list)
            }
        }

        from.deserialize_seq(Lines)
    }
}

/// The batches after `opening`, up to and with `closing`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub opening: Header,
    pub closing: Header,
    /// The moment before which `opening` was the last batch to close, if it was chosen so.
    pub from_ms: Option<u64>,
    /// Likewise for `closing`.
    pub to_ms: Option<u64>,
}

impl Period {
    /// What a signer says: the entries with these tags opened with these balances, and `list` has
    /// all their changes. It names no account, so a proof server need not know whose they are.
    pub fn subject(&self, scope: impl Iterator<Item = (Tag, Amount)>, list: &ChangeList) -> Digest {
        let add = |digest: Sha256, (tag, balance): (Tag, Amount)| {
            digest.chain_update(tag.0).chain_update(balance.0.to_be_bytes())
        };
        Digest(sha256(&[
            &self.opening.hash().0,
            &self.closing.hash().0,
            &self.from_ms.unwrap_or(0).to_be_bytes(),
            &self.to_ms.unwrap_or(0).to_be_bytes(),
            &scope.fold(Sha256::new(), add).finalize(),
            &list.digest.clone().finalize(),
        ]))
    }

    pub(crate) fn check(&self, list: &ChangeList) -> Result<(), ListError> {
        let opening = Stamp::of(&self.opening);
        let closing = Stamp::of(&self.closing);
        let is_sound = (self.opening == self.closing || opening.precedes(closing))
            && self.from_ms.is_none_or(|from| opening.time_ms < from)
            && self.to_ms.is_none_or(|to| closing.time_ms < to && self.from_ms <= Some(to));
        match list.stamps {
            _ if !is_sound => Err(ListError::Period),
            Some((first, _)) if !opening.precedes(first) || Some(first.time_ms) < self.from_ms => {
                Err(ListError::Outside(first.batch))
            }
            Some((_, last)) if !last.is_or_precedes(closing) => Err(ListError::Outside(last.batch)),
            _ => Ok(()),
        }
    }
}
