//! Which member is asked first.
//!
//! Every write passes through etcd's leader, so it is a round trip quicker there. That member also wins
//! most races of a read, but a busy machine loses one now and then.

use std::collections::VecDeque;

use parking_lot::Mutex;

const RACES_KEPT: usize = 7;

/// The members that have won the last races, oldest first.
#[derive(Default)]
pub struct Preference(Mutex<VecDeque<usize>>);

impl Preference {
    /// The one with the most wins, or of several the one with the latest.
    pub fn member(&self) -> usize {
        let winners = self.0.lock();
        let wins = |member: &&usize| winners.iter().filter(|winner| winner == member).count();
        winners.iter().max_by_key(wins).copied().unwrap_or_default()
    }

    pub fn note_winner(&self, member: usize) {
        let mut winners = self.0.lock();
        if winners.len() == RACES_KEPT {
            winners.pop_front();
        }
        winners.push_back(member);
    }

    /// It has answered where the preferred one failed or was silent.
    pub fn note_stand_in(&self, member: usize) {
        *self.0.lock() = [member].into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_is_left_after_most_races_or_one_failure() {
        let preference = Preference::default();
        let after = |winner| {
            preference.note_winner(winner);
            preference.member()
        };
        assert_eq!([1, 1, 2, 1, 0, 1, 1].map(after), [1; 7]);
        assert_eq!([2, 2, 2, 2].map(after), [1, 2, 2, 2], "the second makes a tie");
        preference.note_stand_in(0);
        assert_eq!(preference.member(), 0);
    }
}
