//! `data/sums.0` and `data/sums.1`: what an open auditor found to be owed at the batches that it
//! accepted last. They are synced before those headers, so it can state the totals of what it cosigns.
//!
//! Each group of batches is written in place, over the file that lacks the newest accepted batch. So
//! it takes one sync, a crash spares the other file, and a disk that has filled still takes it.
//!
//! ```text
//! file  = "RBs" 2 ‖ u32 length of the file ‖ u32 of the batches ‖ their SHA-256 ‖ batch… ‖ anything
//! batch = header hash ‖ u32 count ‖ count × (u8 length ‖ asset ‖ u256 total)
//! ```

use std::io;
use std::sync::Arc;

use rootbook_io::{Damage, Disk, InPlace};
use rootbook_protocol::{Asset, Header, Owed, SliceRange, Total, Totals, sha256};

use super::accepted_log::MAX_GROUP;
use crate::batch_info::BatchInfo;

const NAMES: [&str; 2] = ["sums.0", "sums.1"];
const FILE: InPlace =
    InPlace { preamble: b"RBs\x02", earlier_preamble: b"RBs\x01", room: MAX_GROUP };

/// The totals at a batch over the slices that a follower holds. In the blind form they are empty.
#[derive(Clone)]
pub struct BatchTotals {
    pub(super) info: Arc<BatchInfo>,
    pub range: SliceRange,
    /// How many of the range's slices are in the sum.
    pub(super) slices: usize,
    pub(super) sum: Totals,
}

impl BatchTotals {
    pub fn header(&self) -> &Header {
        self.info.header()
    }

    pub fn sums(&self) -> Vec<Owed> {
        let sums = Owed::sum([&self.sum], &self.info.assets);
        sums.expect("replay takes only records of listed assets")
    }

    fn write(&self, out: &mut Vec<u8>) {
        let sums = self.sums();
        out.extend(self.info.header().hash().0);
        out.extend((sums.len() as u32).to_be_bytes());
        for Owed { asset, total } in sums {
            out.push(asset.as_bytes().len() as u8);
            out.extend(asset.as_bytes());
            out.extend(total.high.to_be_bytes());
            out.extend(total.low.to_be_bytes());
        }
    }
}

/// What is owed at `header`, if that is among the last that the auditor accepted. Blocks.
pub fn accepted_sums(data: &dyn Disk, header: &Header) -> Option<Vec<Owed>> {
    NAMES.iter().find_map(|name| read(data, name, header))
}

/// Leaves the sums of the `newest` accepted header as they are. Blocks.
pub(super) fn save(
    data: &dyn Disk,
    newest: Option<Header>,
    group: &[BatchTotals],
) -> io::Result<()> {
    let mut batches = Vec::new();
    group.iter().for_each(|totals| totals.write(&mut batches));
    let length = (batches.len() as u32).to_be_bytes();
    let contents = [&length[..], &sha256(&[&batches]), &batches].concat();

    let is_first_needed = newest.is_some_and(|header| read(data, NAMES[0], &header).is_some());
    FILE.write_and_sync(data, NAMES[usize::from(is_first_needed)], &contents)
}

/// `newest` is the last accepted header. Blocks.
pub fn check_sums(data: &dyn Disk, newest: Option<&Header>) -> Vec<Damage> {
    // A crash may tear the file that lacks the newest batch.
    let may_be_torn = newest.is_none_or(|header| accepted_sums(data, header).is_some());
    let check = |name: &str| {
        let problem = match data.read(name).transpose()? {
            Ok(file) if batches_in(&file).is_some() => return None,
            Ok(file) if may_be_torn && FILE.contents(&file).is_some() => return None,
            Ok(_) => "it is cut short or damaged".to_owned(),
            Err(error) => error.to_string(),
        };
        Some(Damage { file: name.into(), offset: 0, problem })
    };
    NAMES.into_iter().filter_map(check).collect()
}

fn batches_in(file: &[u8]) -> Option<&[u8]> {
    let mut rest = FILE.contents(file)?;
    let length = u32::from_be_bytes(take(&mut rest)?);
    let checksum = take(&mut rest)?;
    rest.get(..length as usize).filter(|it| sha256(&[it]) == checksum)
}

fn read(data: &dyn Disk, name: &str, header: &Header) -> Option<Vec<Owed>> {
    let file = data.read(name).ok()??;
    let mut batches = batches_in(&file)?;
    loop {
        let hash = take(&mut batches)?;
        let count = u32::from_be_bytes(take(&mut batches)?);
        let sums = (0..count).map(|_| take_owed(&mut batches)).collect::<Option<_>>()?;
        if hash == header.hash().0 {
            return Some(sums);
        }
    }
}

fn take_owed(bytes: &mut &[u8]) -> Option<Owed> {
    let [length] = take(bytes)?;
    let asset = Asset::new(bytes.split_off(..usize::from(length))?).ok()?;
    let high = u128::from_be_bytes(take(bytes)?);
    let low = u128::from_be_bytes(take(bytes)?);
    Some(Owed { asset, total: Total { high, low } })
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
