//! Who carries the ledger on once most of its nodes are lost.

use std::collections::{BTreeMap, BTreeSet};

use rootbook_raft::{LogId, LogSummary, MemberState, Members, Term};

/// A ledger node that still answers.
pub struct Survivor {
    pub log: LogSummary,
    /// False for a head that has lost a worker.
    pub can_compute: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Survivors {
    /// The one with the newest log, of those that can compute.
    pub heir: String,
    pub log_end: LogId,
    /// The highest that any of them has heard of.
    pub term: Term,
    /// From now on. One that answers and cannot vote yet is a learner, and gets its vote back by itself.
    pub members: Members,
    /// Those that may have been members until now, and are given up.
    pub lost: Vec<String>,
    /// Whether, with the empty ones, they are enough to recover unaided through an anchor outside.
    pub can_refill: bool,
}

impl Survivors {
    /// `None` unless some voters are left, and too few to elect a leader.
    ///
    /// `ever` names each ledger node that a roster has had. The heir may have missed the joining of
    /// some, and the marker halts only those that it lists.
    pub fn among(answers: &BTreeMap<String, Survivor>, ever: &BTreeSet<&str>) -> Option<Self> {
        let is_member = |members: &Members, name: &str| members.polled().any(|it| it == name);
        let fit =
            answers.iter().filter(|(name, it)| it.can_compute && is_member(&it.log.members, name));
        let (log_end, heir) = fit.filter_map(|(name, it)| Some((it.log.last?, name))).max()?;
        let old = &answers[heir].log.members;
        let has_log = |name: &str| answers.get(name).is_some_and(|it| it.log.last.is_some());
        if old.is_majority(has_log) {
            return None;
        }
        let next = |name| match answers.get(name).filter(|_| is_member(old, name)) {
            None => MemberState::Removed,
            Some(it) if it.can_compute && has_log(name) => MemberState::Voter,
            Some(_) => MemberState::Learner,
        };
        // An empty disk does not count itself.
        let first_empty = old.voters().find(|name| answers.contains_key(*name) && !has_log(name));
        let unheard_of = ever.iter().copied().filter(|name| old.state_of(name).is_none());
        let all = old.iter().map(|(name, _)| name).chain(unheard_of.clone());
        let silent = old.polled().filter(|name| !answers.contains_key(*name));
        Some(Self {
            heir: heir.clone(),
            log_end,
            term: answers.values().map(|it| it.log.term).fold(log_end.term, Term::max),
            members: all.map(|name| (name, next(name))).collect(),
            lost: silent.chain(unheard_of).map(String::from).collect(),
            can_refill: old
                .is_majority(|name| answers.contains_key(name) && Some(name) != first_empty),
        })
    }

    pub fn include(&self, name: &str) -> bool {
        self.members.polled().any(|it| it == name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of the voters `a` to `e`, each that answers with the end of its log, and whether it can compute.
    fn among(answers: &[(&str, Option<u64>, bool)]) -> Option<Survivors> {
        among_with(answers, &[])
    }

    fn among_with(answers: &[(&str, Option<u64>, bool)], ever: &[&str]) -> Option<Survivors> {
        let five = Members::from(["a", "b", "c", "d", "e"].map(String::from).to_vec());
        let answer = |&(name, end, can_compute): &(&str, Option<u64>, bool)| {
            let last = end.map(|index| LogId { term: Term(1), index });
            let members = last.map(|_| five.clone()).unwrap_or_default();
            let log = LogSummary { boot: 0, term: Term(1), members, last, lost_up_to: None };
            (name.to_owned(), Survivor { log, can_compute })
        };
        Survivors::among(&answers.iter().map(answer).collect(), &ever.iter().copied().collect())
    }

    fn members(survivors: &Survivors) -> String {
        Vec::<String>::from(survivors.members.clone()).join(" ")
    }

    #[test]
    fn the_newest_log_of_a_minority_inherits_and_the_silent_are_removed() {
        let two = among(&[("a", Some(9), true), ("b", Some(7), true)]).unwrap();
        assert_eq!((&*two.heir, &*members(&two)), ("a", "a b !c !d !e"));
        assert_eq!(
            among(&[("a", Some(9), true), ("b", Some(7), true), ("c", Some(1), false)]),
            None
        );
        assert_eq!(among(&[("a", None, true)]), None);
    }

    #[test]
    fn nodes_that_the_heir_never_heard_of_are_removed_whether_or_not_they_answer() {
        let answers = [("a", Some(9), true), ("g", None, true)];
        let one = among_with(&answers, &["a", "b", "f", "g"]).unwrap();
        assert_eq!(members(&one), "a !b !c !d !e !f !g");
        assert_eq!(one.lost, ["b", "c", "d", "e", "f", "g"]);
    }

    #[test]
    fn a_node_with_no_log_or_no_worker_stays_without_a_vote() {
        let mut answers = vec![("a", Some(9), false), ("b", Some(7), true), ("c", None, true)];
        let three = among(&answers).unwrap();
        assert_eq!((&*three.heir, &*members(&three)), ("b", "+a b +c !d !e"));
        assert!(!three.can_refill);
        answers.push(("d", None, true));
        assert!(among(&answers).unwrap().can_refill);
    }
}
