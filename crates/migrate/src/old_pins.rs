//! The folder `data/pins/` of earlier releases.
//!
//! ```text
//! N.SSS.slice = a slice of batch N: see `pieces`
//! N.front     = "RBn" 0x01 ‖ u64 end that the schedule promised ‖ published batch ‖ asset list
//!               ‖ u32 count ‖ cosignatures ‖ CRC-32
//! orders      = "RBn" 0x01 ‖ a JSON list ‖ CRC-32
//! ```
//!
//! The last two have a second copy, with `.copy` after the name.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use rootbook_io::Disk;
use rootbook_protocol::{
    AssetList, BatchNumber, Cosignature, DecodeError, Encoded, Published, Reader,
};
use serde::{Deserialize, Serialize};

use crate::checksum::without_checksum;
use crate::losses::{Loss, Lost};

const PREAMBLE: &[u8] = b"RBn\x01";
/// The end of the year 9999.
pub const FOR_EVER_MS: u64 = 253_402_300_800_000;

pub struct OldPins {
    pub folder: Arc<dyn Disk>,
    pub fronts: BTreeMap<BatchNumber, PinFront>,
    pub slices: BTreeSet<(BatchNumber, usize)>,
    pub orders: Vec<Order>,
    pub losses: Vec<Loss>,
}

pub struct PinFront {
    promised_ms: u64,
    pub published: Published,
    pub assets: AssetList,
    pub cosignatures: Vec<Cosignature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Order {
    batch: BatchNumber,
    /// Counts up with each of the exchange's orders for the batch. A node's own have 0.
    revision: u64,
    /// 0 withdraws the exchange's earlier orders.
    until_ms: u64,
}

impl PinFront {
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        Ok(Self {
            promised_ms: reader.u64()?,
            published: Published::read(reader)?,
            assets: AssetList::read(reader)?,
            cosignatures: reader.u32().and_then(|_| Cosignature::decode_joined(reader.rest()))?,
        })
    }
}

impl OldPins {
    pub fn read(disk: &str, folder: Arc<dyn Disk>) -> io::Result<Self> {
        let files = folder.list()?;
        let slice_of = |file: &String| {
            let (batch, slice) = file.strip_suffix(".slice")?.split_once('.')?;
            batch.parse().ok().zip(slice.parse().ok())
        };
        let batches: BTreeSet<BatchNumber> =
            files.iter().filter_map(|file| file.split_once('.')?.0.parse().ok()).collect();
        let mut losses = Vec::new();
        let mut read = |of, file: &str| {
            either_copy(&*folder, file).unwrap_or_else(|error| {
                losses.push(Loss::unread(of, format!("{disk}: cannot read pins/{file}: {error}")));
                None
            })
        };

        let given = read(Lost::Other, "orders").and_then(|it| serde_json::from_slice(&it).ok());
        let in_place_of_lost = |&batch| Order { batch, revision: 0, until_ms: FOR_EVER_MS };
        let mut orders: Vec<Order> =
            given.unwrap_or_else(|| batches.iter().map(in_place_of_lost).collect());
        let mut fronts = BTreeMap::new();
        for batch in batches {
            let front = read(Lost::Pin(batch), &format!("{batch}.front"));
            let front = front.and_then(|bytes| PinFront::decode(&bytes).ok());
            if let Some(front) = front.filter(|front| front.published.batch() == batch) {
                let until_ms = front.promised_ms.min(FOR_EVER_MS - 1);
                orders.push(Order { batch, revision: 0, until_ms });
                fronts.insert(batch, front);
            }
        }
        let slices = files.iter().filter_map(slice_of).collect();
        Ok(Self { folder, fronts, slices, orders, losses })
    }
}

fn either_copy(folder: &dyn Disk, file: &str) -> io::Result<Option<Vec<u8>>> {
    let contents = |bytes: Vec<u8>| Some(without_checksum(&bytes)?.strip_prefix(PREAMBLE)?.into());
    match [file, &format!("{file}.copy")].map(|file| Ok(folder.read(file)?.and_then(contents))) {
        [Ok(Some(sound)), _] | [_, Ok(Some(sound))] => Ok(Some(sound)),
        [Err(error), _] | [_, Err(error)] => Err(error),
        [Ok(None), Ok(None)] => Ok(None),
    }
}

pub fn withdrawals(orders: &BTreeSet<Order>) -> BTreeSet<Order> {
    orders.iter().copied().filter(|it| it.revision > 0 && it.until_ms == 0).collect()
}

/// When each pin ends, by the orders of all disks together.
pub fn ends_ms(orders: &BTreeSet<Order>) -> BTreeMap<BatchNumber, u64> {
    let end = |given: &[&Order]| {
        let (own, exchanges) = given.split_at(given.partition_point(|it| it.revision == 0));
        // One that stands in for lost orders gives way to any that another disk remembers.
        let own = own.iter().filter(|it| it.until_ms < FOR_EVER_MS || exchanges.is_empty());
        let standing = exchanges.iter().rev().take_while(|it| it.until_ms > 0);
        (given[0].batch, own.chain(standing).map(|it| it.until_ms).max().unwrap_or(0))
    };
    Vec::from_iter(orders).chunk_by(|one, next| one.batch == next.batch).map(end).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_withdrawal_shortens_a_pin_and_it_spares_what_a_node_promised() {
        let batch = BatchNumber(7);
        let end = |given: &[(u64, u64)]| {
            let order = |&(revision, until_ms)| Order { batch, revision, until_ms };
            ends_ms(&given.iter().map(order).collect())[&batch]
        };
        assert_eq!(end(&[(1, 90), (2, 20)]), 90);
        assert_eq!(end(&[(1, 90), (2, 0), (3, 20)]), 20);
        assert_eq!(end(&[(0, 50), (1, 90), (2, 0)]), 50);
        assert_eq!(end(&[(0, FOR_EVER_MS)]), FOR_EVER_MS);
        assert_eq!(end(&[(0, FOR_EVER_MS), (1, 90)]), 90);
    }
}
