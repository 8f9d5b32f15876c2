//! Holds any verifier or auditor against the spec, over the line protocol that
//! `conformance/README.md` describes.
//!
//! Expected answers come from [`rootbook_model`], which rebuilds every root from a plain map,
//! or are stated outright beside each case. None comes from the engine.

mod case;
mod command;
mod delivery;
mod forgery;
mod live;
mod messages;
mod production;
mod random;
mod script;
mod shrink;
mod subject;
pub mod vectors;

pub use case::{Case, Disagreement, Expected, Step};
pub use command::Conform;
pub use messages::{Answer, Hex, Request};
pub use production::Production;
pub use subject::{Process, Subject};
