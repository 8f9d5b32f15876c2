//! The protocol's checks against a ledger that is simple enough to be obviously right.

mod amounts;
mod evidence;
mod ledger;
mod proofs;
mod receipts;
mod spec;
mod totals;
