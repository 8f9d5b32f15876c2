//! Every state of a small ledger that takes a batch's rows before its close.
//!
//! The nodes do not run this protocol yet: `journal/open-batches.md` says what the models decided.
//! Both take Raft and recovery as given, which `crates/raft/tests/model.rs` checks. So there
//! is one log, a change of leader may cut off what is not committed, and a node that restarts, on
//! whatever disk, gets back all that is.

mod agreement;
mod anchor;
mod chain;
mod early_slot;
mod echo;
mod freshness;
mod new_anchor;
mod requests;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Every `always` holds in every state, and every `sometimes` in one.
fn assert_keeps_every_promise<M>(model: M)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        > + Debug
        + Send
        + Sync
        + 'static,
{
    let checked = model.checker().spawn_dfs().join();
    println!("{:?}: {} states", checked.model(), checked.unique_state_count());
    checked.assert_properties();
}

/// Prints a short run that does.
fn assert_breaks<M>(model: M, promise: &'static str)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        > + Debug
        + Send
        + Sync
        + 'static,
{
    let found = HasDiscoveries::AnyOf(BTreeSet::from([promise]));
    let checked = model.checker().finish_when(found).spawn_bfs().join();
    let run = checked.discovery(promise).map(|run| run.into_actions());
    println!("{:?}: {run:?}", checked.model());
    assert!(run.is_some(), "{:?} keeps \"{promise}\"", checked.model());
}
