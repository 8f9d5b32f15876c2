//! A record outside the voters' disks, with which a node can recover while others stay away.

use futures::future::BoxFuture;

use crate::{Checkpoint, Entry, LogId, Term};

/// What a marker gives to the node that goes on from it.
pub struct Marker {
    /// Above every term so far. Nobody leads it.
    pub term: Term,
    /// The entry after the committed one that the anchor names, if the anchor holds that too.
    pub entry: Option<Entry>,
}

/// The state machine writes every outcome there before anybody hears of it, with a committed entry
/// that covers it, and never from a term that a marker has ended. So an entry that is committed and
/// not yet anchored may be lost without harm, and a marker makes sure that it is never anchored.
///
/// A leader may add its next entry, which then counts as anchored once it is committed. A node that
/// goes on from a marker takes that from the anchor, as it might have from the leader.
///
/// An error says what to wait for.
pub trait Anchor: Send + Sync {
    /// From now on it is an error for the anchor to lack what this checkpoint says that it has.
    fn recall(&self, checkpoint: &Checkpoint);

    /// Whether a log that ends at `log_end` has all that anybody has heard of. False if the anchor is
    /// too new to know.
    fn vouches_for(&self, log_end: LogId) -> BoxFuture<'_, Result<bool, String>>;

    /// Whether it was found to have the next entry of such a log.
    fn holds_entry_after(&self, log_end: LogId) -> bool;

    /// Ends every term so far, `heard` among them, provided that such a log still has all that is anchored.
    fn mark(&self, log_end: LogId, heard: Term) -> BoxFuture<'_, Result<Marker, String>>;

    /// Ends once the anchor names this entry, or a later one of its term.
    fn record(&self, committed: LogId) -> BoxFuture<'_, ()>;
}
