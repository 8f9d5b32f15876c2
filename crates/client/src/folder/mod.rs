//! The files that give a program its keys and its way into a cluster.
//!
//! A [`ClusterFolder`] has one [`member::Folder`] for each member. This is the part that the
//! exchange's programs and the nodes share. Commands that change a cluster are in `rootbook_admin`.

mod cluster;
pub mod draft_file;
mod fence_notes;
pub mod fields;
pub mod files;
pub mod following;
mod in_place;
pub mod member;
pub mod membership;
pub mod old_machines;
mod platform;
pub mod polling;
mod records;
mod retired_keys;
mod seen;
mod shut_outs;
mod signed_roster;
pub mod signer_file;
pub mod x509;

pub use cluster::{ClusterFolder, ISSUER, TERMS, Terms};
pub use member::{EXCHANGE, read_trust_with_retired_keys};
pub use platform::{Platform, RealPlatform};
pub use records::{Records, require_chain};
pub use seen::SeenKeeper;
pub use signed_roster::SignedRoster;
