//! Reading a model's history: through mock nodes, and from the store alone.

#[allow(dead_code, reason = "the archive's own tests use the rest")]
#[path = "../../../store/tests/history/ledger.rs"]
mod ledger;
mod offline;
mod round_trips;
mod served;
mod statements;
mod vouching;
