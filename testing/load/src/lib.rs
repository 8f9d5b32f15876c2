//! Seeded load against a cluster, with every answer checked.
//!
//! An [`Exchange`] is made up from a seed, and [`found`] makes a cluster folder of its books. A
//! [`Run`] closes its batches and asks for proofs on a fixed schedule, and holds every answer
//! against a model. [`Bench`] and [`Demo`] are the commands around that.

// The made-up exchange, and what its balances should be.
mod accounts;
mod arrivals;
mod exchange;
mod model;
mod random;
mod recipe;
mod recompute;
mod traffic;

// Putting a cluster under load.
mod judge;
mod report;
mod run;
mod tally;

// The commands.
mod bare;
mod bench;
mod demo;
mod floor;
mod local;
mod stages;
mod usage;

#[cfg(test)]
mod tests;

pub use accounts::Accounts;
pub use bench::Bench;
pub use demo::Demo;
pub use exchange::Exchange;
pub use local::found;
pub use report::{Backlog, Latency, Percentiles, Report, Second};
pub use run::{Form, Load, Run};
pub use tally::Counts;
pub use traffic::{Spread, Traffic};
