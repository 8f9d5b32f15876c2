//! What only the leader does: it takes the exchange's requests, and puts them in the log.
//!
//! [`requests`] and [`files`] read the formats. Each batch then goes through an [`upload`], into the
//! log of the [`term`] that [`leadership`] says this node leads.

pub mod approvals;
pub mod batch_rules;
pub mod fence_dating;
pub mod files;
pub mod leadership;
pub mod passing;
mod reading;
pub mod requests;
mod right_of_way;
pub mod term;
mod upload;
