//! History in a store, against the plain model of a ledger.

mod copying;
mod faults;
mod formats;
mod ledger;
mod papers;
mod reading;
mod retention;
