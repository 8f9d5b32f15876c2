//! Batch 0.

use std::io;
use std::sync::Arc;

use rootbook_feed::DeltaCache;
use rootbook_io::Disk;
use rootbook_protocol::{
    AssetList, BatchId, BatchNumber, Digest, Header, HeaderHash, LedgerId, Published, TopTree,
};
use rootbook_protocol::{Root, SliceSummary, Slicing};
use rootbook_signer::Signer;
use rootbook_submit::MAX_ROWS;

use crate::rules::command::highest_id_after;
use crate::rules::state::State;

/// All that is fixed when a ledger begins.
pub struct Genesis {
    pub ledger: LedgerId,
    /// The exchange's id for batch 0.
    pub id: BatchId,
    pub time_ms: u64,
    pub slicing: Slicing,
    pub assets: AssetList,
    /// What [`rootbook_replica::GenesisSlice::finish`] gave for each slice.
    pub table: Vec<SliceSummary>,
    pub max_rows: u32,
    /// The ledger nodes' roster names.
    pub voters: Vec<String>,
}

impl Genesis {
    /// The same for the same key, on any machine.
    pub fn sign(&self, key: &Signer) -> io::Result<Published> {
        let Self { ledger, id, time_ms, slicing, ref assets, ref table, .. } = *self;
        let header = Header {
            ledger,
            batch: BatchNumber::GENESIS,
            id,
            time_ms,
            previous: HeaderHash::ZERO,
            pre_root: Root::ZERO,
            post_root: TopTree::new(slicing, table.iter().map(|summary| summary.subtree)).root(),
            slicing,
            table: SliceSummary::table_digest(table),
            asset_count: assets.count(),
            assets: assets.digest(),
            rows_mark: Digest::ZERO,
            key_id: key.public().id(),
            next_key: key.public(),
        };
        let signed = key.sign_header_blocking(header);
        let signed = signed.map_err(|error| io::Error::other(format!("{error:#}")))?;
        Ok(Published { signed, table: table.clone() })
    }
}

/// Signs header 0 and completes a data folder whose slices are written. Blocks.
///
/// The folder depends on the arguments alone, and serves for any of the voters.
pub fn found(data: &Arc<dyn Disk>, genesis: Genesis, key: &Signer) -> io::Result<Published> {
    let Genesis { id, max_rows, .. } = genesis;
    if !(1..=MAX_ROWS).contains(&max_rows) {
        let message = format!("the most rows in a batch must be from 1 to {MAX_ROWS}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let highest_id = highest_id_after(BatchId(0));
    if id > highest_id {
        let message =
            format!("the genesis id must leave room for later ids: use at most {highest_id}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let published = genesis.sign(key)?;
    DeltaCache::found(&**data, published.clone(), genesis.assets)?;
    let state = State::at(published.header(), max_rows);
    // Last, since a folder with no log never starts a cluster.
    rootbook_raft::bootstrap(data, &genesis.voters, &state.encode())?;
    Ok(published)
}

#[cfg(test)]
mod tests {
    use rootbook_io::MemoryDisk;
    use rootbook_protocol::SigningKey;

    use super::*;

    #[test]
    fn a_genesis_id_that_would_leave_too_few_to_follow_is_refused() {
        for id in [1 << 63, u64::MAX - 1, u64::MAX] {
            let genesis = Genesis {
                ledger: LedgerId([1; 32]),
                id: BatchId(id),
                time_ms: 0,
                slicing: Slicing::new(2).unwrap(),
                assets: AssetList::default(),
                table: Vec::new(),
                max_rows: 1,
                voters: vec!["only".into()],
            };
            let data: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
            let error = found(&data, genesis, &SigningKey::from_seed([1; 32]).into()).unwrap_err();
            assert!(error.to_string().ends_with("at most 9223372036854775807"), "{error}");
            assert!(data.list().unwrap().is_empty());
        }
    }
}
