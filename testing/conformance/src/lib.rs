//! Holds any verifier or auditor against the spec, over the line protocol that
//! `conformance/README.md` describes.
//!
//! Expected answers come from [`rootbook_model`], which rebuilds every root from a plain map,
//! or are stated outright beside each case. None comes from the engine.

mod case;
mod command;
mod forgery;
mod live;
mod production;
mod random;
mod script;
mod shrink;
mod subject;
pub mod vectors;

pub use case::{Answer, Case, Disagreement, Expected, Hex, Request, Step};
pub use command::Conform;
pub use production::Production;
pub use subject::{Process, Subject};
