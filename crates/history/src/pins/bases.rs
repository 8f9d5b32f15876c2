//! Which scheduled pins a ledger node keeps, as bases for the batches in the archive.
//!
//! The oldest whose deltas are left serves for every later batch, and the next must be ready when
//! those deltas go. Proof servers normally have both, and then a ledger node writes nothing.

use rootbook_io::Knowledge;

use crate::catalog::SAFE_COPIES;

/// One to replay from, and its successor.
const BASES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Whatever is here may go.
    Spare,
    /// Nothing is begun, and nothing goes.
    Wait,
    Write,
}

/// What is known of one scheduled batch.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    /// All of them as far as the next mark, each at some feed server.
    pub deltas: Knowledge<()>,
    /// How many proof servers have said that they hold the slice that fewest hold.
    pub copies: usize,
    /// Whether they have had too few for longer than they should need, or are too few themselves.
    pub is_overdue: bool,
    pub here: Here,
    /// Whether it is the oldest that stays once the schedule's clock catches up with the headers.
    pub is_first_to_stay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Here {
    Whole,
    Unwritten,
    /// The last try to write it failed.
    Stuck,
}

/// `marks` come oldest first.
pub fn decide(marks: &[Mark]) -> Vec<Need> {
    // Of the marks so far from which a replay leads here: those that are safe, those that may yet
    // be, and whether a proof server has any.
    let (mut safe, mut hoped_for, mut is_in_reach) = (0, 0, false);
    let need = |mark: &Mark| {
        let replays = mark.deltas == Knowledge::Has(());
        if !replays {
            (safe, hoped_for, is_in_reach) = (0, 0, false);
        }
        if mark.is_first_to_stay {
            // The earlier ones may all go at once, and their deltas with them.
            (safe, hoped_for) = (0, 0);
        }
        is_in_reach |= replays && mark.copies > 0;
        // Without its deltas it is no base, and only its last copy is worth keeping.
        let enough = if mark.deltas == Knowledge::HasNone { 1 } else { SAFE_COPIES };
        let is_copied = mark.copies >= enough;
        let need = if is_copied || safe >= BASES {
            Need::Spare
        } else if hoped_for >= BASES || (is_in_reach && !mark.is_overdue) {
            Need::Wait
        } else {
            Need::Write
        };
        safe += usize::from(replays && (is_copied || mark.here == Here::Whole));
        hoped_for += usize::from(replays && (is_copied || mark.here != Here::Stuck));
        need
    };
    marks.iter().map(need).collect()
}

#[cfg(test)]
mod tests {
    use super::Here::*;
    use super::Need::*;
    use super::*;

    fn mark(copies: usize, here: Here) -> Mark {
        Mark {
            deltas: Knowledge::Has(()),
            copies,
            is_overdue: false,
            here,
            is_first_to_stay: false,
        }
    }

    #[test]
    fn proof_servers_that_are_writing_or_restarting_cost_a_ledger_node_nothing() {
        for copies in [[2, 2, 2], [2, 2, 0], [2, 0, 0], [1, 1, 0]] {
            assert!(!decide(&copies.map(|copies| mark(copies, Unwritten))).contains(&Write));
        }
        assert_eq!(decide(&[mark(2, Whole); 3]), [Spare; 3]);
    }

    #[test]
    fn it_keeps_the_two_oldest_bases_that_can_be_had() {
        let decide = |here: [Here; 4]| decide(&here.map(|here| mark(0, here)));
        assert_eq!(decide([Unwritten; 4]), [Write, Write, Wait, Wait]);
        assert_eq!(decide([Whole; 4]), [Write, Write, Spare, Spare]);
        assert_eq!(decide([Stuck, Stuck, Stuck, Unwritten]), [Write; 4]);
        assert_eq!(decide([Unwritten, Unwritten, Unwritten, Whole]), [Write, Write, Wait, Wait]);
    }

    #[test]
    fn a_base_that_one_proof_server_alone_keeps_is_copied_in_the_end() {
        let alone = Mark { is_overdue: true, ..mark(1, Unwritten) };
        assert_eq!(decide(&[alone; 3]), [Write, Write, Wait]);
    }

    #[test]
    fn a_base_whose_deltas_have_gone_stands_in_for_no_other() {
        let gone = |copies| Mark { deltas: Knowledge::HasNone, ..mark(copies, Whole) };
        let later = mark(0, Unwritten);
        assert_eq!(decide(&[gone(1), gone(0), later, later]), [Spare, Write, Write, Write]);
    }

    #[test]
    fn silence_never_lets_a_base_go() {
        let mut each = Vec::new();
        for deltas in [Knowledge::Has(()), Knowledge::HasNone, Knowledge::Unknown] {
            for (copies, here) in (0..3).flat_map(|it| [(it, Whole), (it, Unwritten), (it, Stuck)])
            {
                each.push(Mark { deltas, ..mark(copies, here) });
            }
        }
        let count = each.len();
        for at in 0..count.pow(3) {
            let marks = [1, count, count * count].map(|step| each[at / step % count]);
            let heard = decide(&marks);
            for place in 0..marks.len() {
                let (mut silent_feed_server, mut silent_server) = (marks, marks);
                silent_feed_server[place].deltas = Knowledge::Unknown;
                silent_server[place].copies = marks[place].copies.saturating_sub(1);
                for unheard in [silent_feed_server, silent_server] {
                    let mut needs = decide(&unheard).into_iter().zip(&heard);
                    assert!(needs.all(|(now, &was)| now != Spare || was == Spare), "{unheard:?}");
                }
            }
        }
    }
}
