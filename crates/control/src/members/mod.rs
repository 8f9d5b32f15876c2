//! Adds, moves and removes the members of a running cluster.

pub(crate) mod auditors;
pub(crate) mod can_stop;
pub(crate) mod changes;
pub(crate) mod dismiss;
pub(crate) mod feed_servers;
pub(crate) mod moving;
pub(crate) mod new_server;
pub(crate) mod old_copies;
pub(crate) mod provers;
pub(crate) mod rosters;
pub(crate) mod seats;
mod taking_over;
mod terms;
pub(crate) mod unlisted;
mod unstored;
pub(crate) mod workers;
