//! The processes of a cluster: [`Node`] runs one node from its folder, and [`Supervisor`] runs all
//! those of a machine.

mod after_sync;
mod backup_age;
mod copied;
mod editions;
mod first_relay;
mod keys;
mod memory;
mod process;
mod records;
mod reload;
mod reserves;
mod roles;
mod run;
mod settings;
mod supervisor;
mod systemd;
mod vitals;

use rootbook_client::folder::{files, member as folder, membership, x509};

pub use process::{raise_file_limit, stop_signal};
pub use run::Node;
pub use supervisor::processes::Supervisor;
