//! The batches in this server's own tree, for a restore that finds them nowhere else.
//!
//! It answers in any state, since the ledger is lost by then, and the caller checks all that it gets.

use std::ops::RangeInclusive;

use rootbook_protocol::{BatchNumber, Encoded, OpenRecord, Record};
use rootbook_rpc::{Refusal, Response, reply};
use serde::{Deserialize, Serialize};

use crate::prover::server::Prover;

#[derive(Serialize, Deserialize)]
pub struct Held {
    pub batches: Option<RangeInclusive<BatchNumber>>,
    /// Its disk began empty, and has not been level with the ledger since.
    pub is_unconfirmed: bool,
}

#[derive(Clone, Copy)]
pub enum Records {
    Entries,
    Changes,
}

pub fn front(prover: &Prover, batch: BatchNumber) -> Result<Response, Refusal> {
    let pinned = prover.reader.pin(batch).map_err(Refusal::not_found)?;
    let mut bytes = pinned.published().encode();
    pinned.assets().write(&mut bytes);
    Ok(reply::bytes(bytes))
}

pub async fn records(
    prover: &Prover,
    which: Records,
    batch: BatchNumber,
    slice: usize,
) -> Result<Response, Refusal> {
    let reader = prover.reader.clone();
    let read = move || {
        let found = match which {
            Records::Entries => reader.entries(batch, slice),
            Records::Changes => reader.changes(batch, slice),
        };
        let found = found.ok_or_else(|| Refusal::not_found("this server lacks that slice"))?;
        let records = found.map_err(Refusal::unavailable)?;
        let mut bytes = Vec::with_capacity(records.len() * OpenRecord::BYTES);
        records.iter().for_each(|record| Record::write(record, &mut bytes));
        Ok(bytes)
    };
    prover.work(usize::MAX, read).await.map(reply::bytes)
}
