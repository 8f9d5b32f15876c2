//! Submits batches to the ledger.
