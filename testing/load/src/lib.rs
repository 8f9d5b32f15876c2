//! Seeded load against a cluster, with every answer checked.
//!
//! [`Books`] are made up from a seed, and [`found`] makes a cluster folder of them. A
//! [`Run`] closes its batches and asks for proofs on a fixed schedule, and holds every answer
//! against a model. [`Bench`] and [`Demo`] are the commands around that.

// The made-up exchange, and what its balances should be.
mod naming;
mod recipe;
mod recompute;

// Putting a cluster under load.
mod oracle;
mod report;
mod run;
mod tally;

// The commands.
mod bare;
mod bench;
mod demo;
mod floor;
mod local;
mod product;
mod stages;
mod table;
mod usage;

#[cfg(test)]
mod tests;

pub use bench::Bench;
pub use demo::Demo;
pub use local::found;
pub use naming::OpeningDump;
pub use product::product;
pub use report::{Backlog, Latency, Percentiles, Report, Second};
pub use rootbook_workload::{Accounts, Books, Spread, Traffic};
pub use run::{Form, Load, Run};
pub use tally::Counts;
