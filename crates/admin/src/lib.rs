//! A cluster as its operator sees it: a folder, and the processes that run from it.
//!
//! ```text
//! DIR/trust.json    the public keys that a user needs
//! DIR/exchange/     the exchange's own keys: submitting, the secret, the authority
//! DIR/monitor/      a key that can only ask how the nodes are
//! DIR/backup/       a key that can only read the feed
//! DIR/issuer/       the secret, and a key that can only certify users' proof keys
//! DIR/offline/      a spare of the keys that sign headers
//! DIR/NAME/         one node, with all that it needs and nothing else
//! ```
//!
//! [`init`] writes the folder, [`Cluster`] reads and changes it, [`Node`] runs one subfolder, and
//! [`Supervisor`] runs them all. `docs/files.md` lists every file.

// The folder's files.
mod addresses;
mod cluster;
mod config;
mod identity;

// Founding a cluster.
mod follower_genesis;
mod genesis;
mod init;
mod plan;
mod seat;

// Changing who is in it, and their keys.
mod certificates;
mod feed_servers;
mod issuing;
mod members;
mod newcomer;
mod old_copies;
mod pins;
mod provers;
mod rosters;
mod signing;
mod split_keys;
mod unlisted;
mod workers;

// Running one node.
mod node;
mod process;
mod reload;
mod retention;
mod roles;
mod service;
mod settings;
mod vitals;

// Running them all.
mod dismiss;
mod readiness;
mod spare;
mod supervisor;

// Working from a node's data.
mod backup;
mod check;
mod heads;
mod open_auditor;

pub mod monitor;
pub mod reconcile;

use rootbook_client::folder::{fields, files, member as folder, membership, x509};

pub use backup::{Backup, Restored, Restoring, verify_backup};
pub use certificates::Rotated;
pub use check::{Checked, Damage, check};
pub use cluster::Cluster;
pub use folder::{read_secret, read_trust};
pub use follower_genesis::FollowerGenesis;
pub use genesis::make_genesis;
pub use heads::{Compared, Heads};
pub use init::{Founded, init, init_on, init_with};
pub use members::{Revoking, make_auditor};
pub use node::Node;
pub use open_auditor::{OpenAuditor, SavedTotals};
pub use pins::{Pinned, Survey};
pub use plan::Plan;
pub use process::{raise_file_limit, stop_signal};
pub use rootbook_client::folder::{Platform, RealPlatform, SeenKeeper};
pub use supervisor::Supervisor;
pub use vitals::plain_port;
pub use workers::{NewWorker, Split};
