//! Where a batch's time went.
//!
//! Each node keeps its own notes, with `rootbook_io::trace`. [`gather()`] fetches them and puts them on
//! one clock. [`Trace::of`] follows the path that the batch waited for, and names its slowest phase
//! and machine. A [`Watcher`] does that for every batch, and an [`Exporter`] sends the results on as
//! spans. The command, the monitor and the benchmark's table all read these same notes.

mod gather;
mod otlp;
mod path;
mod step;
#[cfg(test)]
mod tests;
mod trace;
mod watch;

pub use gather::{Auditors, Gathered, Noted, Notes, gather};
pub use otlp::Exporter;
pub use step::{Phase, Step};
pub use trace::Trace;
pub use watch::{Look, Watcher};
