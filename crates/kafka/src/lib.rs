//! Turns the events of a Kafka topic into batches, each event exactly once.
//!
//! The ledger is the only record of progress. Each batch is saved together with a [`Cut`], which says
//! where it ends in every partition, and only behind the batch whose cut it starts from. So a
//! connector may die at any instant, and two may run at once.
//!
//! | Module | Job |
//! |---|---|
//! | [`cutting`] | Decides what each batch holds, with no I/O and no clock |
//! | `topic` | Reads the topic into that |
//! | `kept_ids` | Keeps the ids of events that the topic may drop |
//! | `connector` | Takes its batches to the ledger, or stands by while another connector does |

mod connector;
pub mod cutting;
mod kept_ids;
mod shared;
mod start;
mod topic;

pub use connector::{Connector, Decided};
pub use cutting::{Cut, Places, Skip, Skips};
pub use start::Start;
pub use topic::{Remaker, Topic};
