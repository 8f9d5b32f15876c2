//! A cluster as its operator sees it: a folder, and the processes that run from it.
//!
//! ```text
//! DIR/trust.json    the public keys that a user needs
//! DIR/exchange/     the exchange's own keys: submitting, the secret, signing, the authority
//! DIR/NAME/         one node, with all that it needs and nothing else
//! ```
//!
//! [`init`] writes the folder, [`Cluster`] reads and changes it, [`Node`] runs one subfolder, and
//! [`Supervisor`] runs them all. `docs/files.md` lists every file.

mod backup;
mod certificates;
mod check;
mod cluster;
mod config;
mod fields;
mod files;
mod folder;
mod genesis;
mod heads;
mod init;
mod members;
mod node;
mod open_auditor;
mod plan;
mod process;
mod provers;
mod readiness;
mod reload;
mod roles;
mod seat;
mod service;
mod signing;
mod spare;
mod supervisor;
mod vitals;

pub use backup::{Backup, Restored, Restoring, verify_backup};
pub use certificates::Rotated;
pub use check::{Checked, Damage, check};
pub use cluster::Cluster;
pub use folder::{read_secret, read_trust};
pub use genesis::make_genesis;
pub use heads::{Compared, Heads};
pub use init::{Founded, init, init_with};
pub use members::make_auditor;
pub use node::Node;
pub use open_auditor::OpenAuditor;
pub use plan::Plan;
pub use process::{raise_file_limit, stop_signal};
pub use supervisor::Supervisor;
pub use vitals::plain_port;
