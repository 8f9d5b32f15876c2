//! What a follower checks before Raft sees a leader's message.
//!
//! openraft takes it for granted that a leader holds every committed entry. Once most disks have
//! gone back one may not, and openraft would splice the two logs, or commit entries unasked.

use openraft::raft::AppendEntriesRequest;
use rootbook_io::reached;
use rootbook_rpc::Refusal;

use super::messages::{Append, Vote};
use crate::LogId;
use crate::adapter::{Types, convert};
use crate::log::{Logged, State};
use crate::node::Node;

impl Node {
    pub(super) fn admit(
        &self,
        mut append: Append,
        entries: Vec<Logged>,
    ) -> Result<AppendEntriesRequest<Types>, Refusal> {
        // A new leader repeats the last commit that it heard of, whether or not it got that entry.
        // Its own first commit is a round trip away, and covers all that it does hold.
        append.committed = append.committed.filter(|id| id.term == append.leader.term);
        let named = append.previous.into_iter().chain(append.committed);
        self.check_history(append.leader, named.chain(entries.iter().map(|entry| entry.id)))?;
        Ok(convert::append_request(append, entries))
    }

    /// Stops this node if `ids`, from the leader's log, rule out an entry that it knows to be
    /// committed. Its next start compares histories, as any start does.
    pub(super) fn check_history(
        &self,
        leader: Vote,
        ids: impl IntoIterator<Item = LogId>,
    ) -> Result<(), Refusal> {
        let lacked = self.log.look(|state| {
            let committed =
                state.committed.max(state.applied()).max(state.chain.settled_change())?;
            // A deposed leader may well differ, and Raft refuses it.
            let is_current = leader.term >= state.term.max(committed.term);
            let differs = ids.into_iter().any(|id| rules_out(state, id, committed));
            (is_current && differs).then_some(committed)
        });
        let Some(committed) = lacked else { return Ok(()) };
        reached!("log: the leader lacks a committed entry");
        let reason = format!(
            "the leader of term {} lacks entry {committed}, which was committed: most ledger disks may have been put back",
            leader.term
        );
        self.halt(&reason);
        Err(Refusal::unavailable(reason))
    }
}

/// Whether no log can hold both. Within one log, terms never fall.
fn rules_out(state: &State, id: LogId, committed: LogId) -> bool {
    let own = state.chain.id_at(id.index).filter(|_| state.chain.holds(committed));
    match own {
        _ if id.index > committed.index => id < committed,
        Some(own) => id != own,
        None => id > committed,
    }
}
