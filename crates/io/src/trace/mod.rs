//! When each batch reached each [`Stage`] on this node, and what the node spent meanwhile.
//!
//! A mark is a time and nothing else. Each [`Meter`] keeps a running total apart from the marks, and
//! the two meet only when somebody asks for a [`Note`]. Stages may come in any order, or not at all.
//! The crate `trace` puts the nodes' notes together.

mod clocks;
mod machine;
mod meters;
mod note;
mod time;
mod tracer;

pub use clocks::Reading;
pub use meters::Meter;
pub use note::{Mark, Note, Page, Stage};
pub use time::Micros;
pub use tracer::{Spending, Tracer};
