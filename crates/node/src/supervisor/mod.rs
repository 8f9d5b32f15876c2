//! Runs all of a cluster's nodes that are on this machine.

pub(crate) mod processes;
pub(crate) mod readiness;
