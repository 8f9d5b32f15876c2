//! Founding a cluster, and changing its members, keys and policy.
//!
//! [`init()`] writes the cluster folder, and [`Control`] has the commands that change it.

mod catching_up;
mod control;
mod desk;
mod exports;
mod founding;
mod history;
mod joining;
mod keys;
mod limits;
mod links;
mod max_rows;
mod members;
mod policy;
mod records;
mod refused;
mod serving;
mod signers;

use rootbook_client::folder::{files, member as folder, membership, x509};

pub use control::Control;
pub use desk::Desk;
pub use founding::follower_genesis::FollowerGenesis;
pub use founding::init::{Founded, init, init_on, init_with};
pub use founding::plan::Plan;
pub use history::Change;
pub use joining::join;
pub use keys::certificates::Rotated;
pub use keys::earlier_trust::earlier_trust_in;
pub use keys::key_place::KeyPlace;
pub use keys::signing::{Handover, NextKey, Retired};
pub use limits::Approver;
pub use max_rows::{Raised, Raising, copy_stored_limit};
pub use members::auditors::{Newcomer, Revoking, make_auditor};
pub use members::can_stop::lacks_a_worker;
pub use members::changes::Needs;
pub use members::new_server::NewServer;
pub use members::rosters::push;
pub use members::seats::last_crowded_batch;
pub use members::workers::{NewWorker, Split};
pub use refused::Refused;
pub use signers::{SignersEdit, make_signer, read_proposal};
