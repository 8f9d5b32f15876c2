//! Sites: groups of machines that may be lost together, such as data centres.
//!
//! Only the operator's commands know of them. Nodes go by the round trips that they measure.

pub mod file;
pub mod losses;
