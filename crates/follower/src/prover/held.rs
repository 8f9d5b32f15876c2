//! The batches in this server's own tree, for a restore that finds them nowhere else.
//!
//! It answers in any state, since the ledger is lost by then, and the caller checks all that it gets.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rootbook_protocol::{BatchNumber, OpenRecord, Record};
use rootbook_rpc::{Refusal, Response, reply};
use serde::{Deserialize, Serialize};

use crate::last_batches::encode_front;
use crate::prover::server::Prover;

#[derive(Serialize, Deserialize)]
pub struct Held {
    pub batches: Option<RangeInclusive<BatchNumber>>,
    /// Those whose deltas it has on disk, with no entries.
    #[serde(default)]
    pub saved: BTreeSet<BatchNumber>,
}

#[derive(Clone, Copy)]
pub enum Records {
    Entries,
    Changes,
}

pub async fn saved_batches(prover: &Prover) -> BTreeSet<BatchNumber> {
    let saved = prover.saved_deltas.clone();
    prover.work(usize::MAX, move || saved.batches().unwrap_or_default()).await
}

pub async fn front(prover: &Prover, batch: BatchNumber) -> Result<Response, Refusal> {
    let (reader, saved) = (prover.reader.clone(), prover.saved_deltas.clone());
    let read = move || match reader.pin(batch) {
        Ok(pinned) => Ok(encode_front(pinned.published(), pinned.assets())),
        Err(error) => saved.front(batch).map_err(|_| Refusal::not_found(error)),
    };
    prover.work(usize::MAX, read).await.map(reply::bytes)
}

pub async fn records(
    prover: &Prover,
    which: Records,
    batch: BatchNumber,
    slice: usize,
) -> Result<Response, Refusal> {
    let (reader, saved) = (prover.reader.clone(), prover.saved_deltas.clone());
    let read = move || {
        let found = match which {
            Records::Entries => reader.entries(batch, slice),
            Records::Changes => match reader.changes(batch, slice) {
                None | Some(Err(_)) if let Ok(bytes) = saved.changes(batch, slice) => {
                    return Ok(bytes);
                }
                found => found,
            },
        };
        let found = found.ok_or_else(|| Refusal::not_found("this server lacks that slice"))?;
        Ok(encode_records(&found.map_err(Refusal::unavailable)?))
    };
    prover.work(usize::MAX, read).await.map(reply::bytes)
}

fn encode_records(records: &[OpenRecord]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(records.len() * OpenRecord::BYTES);
    records.iter().for_each(|record| Record::write(record, &mut bytes));
    bytes
}
