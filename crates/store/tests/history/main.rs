//! History in a store, against the plain model of a ledger.

mod batch_file;
mod busy_account;
mod copying;
mod editions;
mod faults;
mod formats;
mod full_bucket;
mod gone_back;
mod holdings;
mod keeping;
mod ledger;
mod mending;
mod pacing;
mod papers;
mod period_file;
mod power_cuts;
mod reading;
mod regaining;
mod retention;
mod scrubbing;
mod sparing;
mod stand_ins;
mod sweeps_undone;
mod tended;
mod traces;
mod unreadable;
