//! Holding the process to its memory, by what the kernel says that it has.
//!
//! Segments that are pushed out of the page cache come back a fault at a time, and the node then never
//! catches up. Changes that wait for compaction are the one large part of the heap that can give way.
//! So they get what the rest of it leaves. `journal/real-memory.md` has the measurements.
//!
//! Beside leaves, only the runs that wait for their logs can give way: see `journal/flooded-auditors.md`.

use std::time::Duration;

use rootbook_engine::Backlog;
use rootbook_io::Process;
use tokio::time::Instant;

/// Of the node's share, the heap and the mapped segments may take so many 32nds. The rest is for the
/// kernel, the files that are being written, and bursts that come faster than compaction makes room.
const PARTS: u64 = 29;
/// Segments that are not mapped have a use for all the page cache that they can get.
const PARTS_WITH_NONE_MAPPED: u64 = 27;
/// Leaves need no page cache but for their merges.
const PARTS_WITH_LEAVES: u64 = 30;
/// Giving pages back splits huge ones, and beside a full page cache those are not to be had again. So it
/// is done only past the ceiling.
const GIVING_PAUSE: Duration = Duration::from_secs(2);
/// After a burst, its room goes back to the changes at this part of the share for each look. Packing comes
/// in bursts half a minute apart, and a cycle that grew in between would have to catch up each time.
const PARTS_TO_REGAIN: u64 = 1024;

#[derive(Default)]
pub struct MemoryWatch {
    /// For the changes that are ready to be compacted. `None` until the heap has passed its ceiling.
    room_bytes: Option<u64>,
    looked_at: Option<Instant>,
}

pub struct Outlook {
    pub ceiling_bytes: u64,
    pub room_bytes: Option<u64>,
    /// Whether the heap has used up a third of the slack above its ceiling.
    pub is_overfull: bool,
}

impl MemoryWatch {
    pub fn look(
        &mut self,
        process: &dyn Process,
        backlog: &Backlog,
        now: Instant,
    ) -> Option<Outlook> {
        self.weigh(process, (backlog.ready_bytes, backlog.mapped_bytes), now)
    }

    /// For a node that holds leaves: whether its heap is over the ceiling, even without what was freed.
    pub fn is_tight(&mut self, process: &dyn Process, now: Instant) -> bool {
        let ceiling_bytes = process.share_bytes() / 32 * PARTS_WITH_LEAVES;
        let is_over = || process.held_bytes().is_some_and(|held| held > ceiling_bytes);
        if is_over() && self.looked_at.is_none_or(|then| now >= then + GIVING_PAUSE) {
            self.looked_at = Some(now);
            process.give_back();
        }
        is_over()
    }

    fn weigh(
        &mut self,
        process: &dyn Process,
        (ready_bytes, mapped_bytes): (u64, u64),
        now: Instant,
    ) -> Option<Outlook> {
        let share = process.share_bytes();
        let parts = if mapped_bytes == 0 { PARTS_WITH_NONE_MAPPED } else { PARTS };
        let ceiling_bytes = (share / 32 * parts).saturating_sub(mapped_bytes);
        let mut held = process.held_bytes()?;
        let is_over_ceiling = held > ceiling_bytes;
        let is_due = self.looked_at.is_none_or(|then| now >= then + GIVING_PAUSE);
        if is_due {
            self.looked_at = Some(now);
            let mut in_reserve = 0;
            if is_over_ceiling {
                // Or what compaction has just freed would count as somebody else's.
                process.give_back();
                let before = std::mem::replace(&mut held, process.held_bytes()?);
                // Some of it will be taken again, which must not bring the next giving back.
                in_reserve = before.saturating_sub(held).min(share / 32);
            }
            let room = ceiling_bytes.saturating_sub(held.saturating_sub(ready_bytes) + in_reserve);
            self.room_bytes = match self.room_bytes {
                Some(before) if is_over_ceiling => Some(room.min(before + share / PARTS_TO_REGAIN)),
                Some(before) => Some(room.clamp(before, before + share / PARTS_TO_REGAIN)),
                None => is_over_ceiling.then_some(room),
            };
        }
        let is_overfull = held > ceiling_bytes + share / 32;
        Some(Outlook { ceiling_bytes, room_bytes: self.room_bytes, is_overfull })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    const MIB: u64 = 1 << 20;
    const MAPPED: u64 = 14_000 * MIB;

    #[derive(Default)]
    struct Fake {
        used: AtomicU64,
        freed: AtomicU64,
    }

    impl Process for Fake {
        fn share_bytes(&self) -> u64 {
            32_000 * MIB
        }

        fn held_bytes(&self) -> Option<u64> {
            Some(self.used.load(Relaxed) + self.freed.load(Relaxed))
        }

        fn give_back(&self) {
            self.freed.store(0, Relaxed);
        }
    }

    /// For each look's MiB that are ready, in other use and freed: the room, and what is still kept.
    fn rooms_mib(looks: &[[u64; 3]]) -> Vec<(Option<u64>, u64)> {
        let (process, mut watch) = (Fake::default(), MemoryWatch::default());
        let mut now = Instant::now();
        let look = |&[ready, other, freed]: &[u64; 3]| {
            process.used.store((ready + other) * MIB, Relaxed);
            process.freed.store(freed * MIB, Relaxed);
            now += GIVING_PAUSE;
            let outlook = watch.weigh(&process, (ready * MIB, MAPPED), now).unwrap();
            (outlook.room_bytes.map(|bytes| bytes / MIB), process.freed.load(Relaxed) / MIB)
        };
        looks.iter().map(look).collect()
    }

    #[test]
    fn under_the_ceiling_the_plan_holds_and_freed_memory_is_kept() {
        assert_eq!(rooms_mib(&[[3000, 11_000, 1000]]), [(None, 1000)]);
    }

    #[test]
    fn changes_get_what_the_rest_leaves_with_only_some_room_for_freed_memory() {
        assert_eq!(rooms_mib(&[[3000, 10_000, 2500]]), [(Some(4000), 0)]);
    }

    #[test]
    fn beside_leaves_freed_memory_is_given_back_only_over_the_ceiling() {
        let (process, mut watch) = (Fake::default(), MemoryWatch::default());
        let mut now = Instant::now();
        let looks = [[29_000, 900], [29_500, 900], [30_100, 900]].map(|[used, freed]| {
            process.used.store(used * MIB, Relaxed);
            process.freed.store(freed * MIB, Relaxed);
            now += GIVING_PAUSE;
            (watch.is_tight(&process, now), process.freed.load(Relaxed) / MIB)
        });
        assert_eq!(looks, [(false, 900), (false, 0), (true, 0)]);
    }

    #[test]
    fn a_burst_takes_its_room_at_once_and_gives_it_back_slowly() {
        let rooms = rooms_mib(&[[3000, 11_000, 1001], [3000, 13_000, 0], [2000, 9000, 0]]);
        assert_eq!(rooms, [(Some(3000), 0), (Some(2000), 0), (Some(2031), 0)]);
        let calm = [vec![[3000, 13_000, 0]], vec![[2000, 9000, 0]; 130]].concat();
        assert_eq!(rooms_mib(&calm).last(), Some(&(Some(6000), 0)));
    }
}
