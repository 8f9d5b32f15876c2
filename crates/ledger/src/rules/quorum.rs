//! The results that the voters have reported, and whether a majority shares one.

use std::collections::BTreeMap;

use rootbook_raft::LogId;
use serde::{Deserialize, Serialize};

use crate::rules::result::CommandResult;

/// At least twice as many as a node works ahead of the seals.
pub const KEPT_REPORTS: usize = 64;

/// One node's result of one command. A log id fixes all that precedes it, so it holds in any term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub position: LogId,
    pub result: CommandResult,
}

/// The newest reports of each voter, this node among them.
#[derive(Default)]
pub struct Quorum(BTreeMap<usize, BTreeMap<LogId, CommandResult>>);

impl Quorum {
    /// From now on only these count, and a majority is of these.
    pub fn set_voters(&mut self, voters: &[usize]) {
        self.0 = voters.iter().map(|it| (*it, self.0.remove(it).unwrap_or_default())).collect();
    }

    /// A repair can change a result, so the later report counts.
    pub fn hear(&mut self, voter: usize, Report { position, result }: Report) {
        let Some(reports) = self.0.get_mut(&voter) else { return };
        reports.insert(position, result);
        if reports.len() > KEPT_REPORTS {
            reports.pop_first();
        }
    }

    pub fn forget(&mut self, voter: usize) {
        self.0.entry(voter).and_modify(BTreeMap::clear);
    }

    /// The result of more than half of all voters, heard or not.
    pub fn agreed(&self, position: LogId) -> Option<CommandResult> {
        let results = || self.0.values().filter_map(|reports| reports.get(&position)).copied();
        results().find(|result| results().filter(|it| it == result).count() > self.0.len() / 2)
    }

    /// Whether the results so far differ, so that more are awaited.
    pub fn results_differ(&self, position: LogId) -> bool {
        let heard = self.0.values().filter(|reports| reports.contains_key(&position)).count();
        heard > self.0.len() / 2 && self.agreed(position).is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rootbook_protocol::BatchNumber;

    fn majority(results: &[Option<CommandResult>]) -> Option<CommandResult> {
        let (mut quorum, position) = (Quorum::default(), LogId::GENESIS);
        quorum.set_voters(&Vec::from_iter(0..results.len()));
        for (voter, result) in results.iter().enumerate() {
            result.iter().for_each(|&result| quorum.hear(voter, Report { position, result }));
        }
        quorum.agreed(position)
    }

    #[test]
    fn a_majority_is_of_all_voters_not_of_those_heard() {
        let [a, b] =
            [1, 2].map(|batch| Some(CommandResult::AlreadySaved { batch: BatchNumber(batch) }));
        assert_eq!(majority(&[a]), a);
        assert_eq!(majority(&[a, b, None]), None);
        assert_eq!(majority(&[a, b, b]), b);
        assert_eq!(majority(&[a, a, b, None, None]), None);
        assert_eq!(majority(&[a, a, b, b, a]), a);
    }

    #[test]
    fn a_majority_is_of_the_voters_of_the_moment() {
        let (position, result) =
            (LogId::GENESIS, CommandResult::AlreadySaved { batch: BatchNumber(1) });
        let mut quorum = Quorum::default();
        quorum.set_voters(&[0, 1, 2]);
        [0, 1, 3].into_iter().for_each(|voter| quorum.hear(voter, Report { position, result }));
        for (voters, agreed) in
            [(&[0, 1, 2, 3][..], None), (&[0, 1, 3], Some(result)), (&[0, 3], None)]
        {
            quorum.set_voters(voters);
            assert_eq!(quorum.agreed(position), agreed);
        }
    }
}
