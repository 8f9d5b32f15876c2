//! Whether a served pin fits beside the server's own tree, which comes first.

use crate::prover::settings::ServedSettings;

const MIB: u64 = 1 << 20;
const LEAST_SPARE_BYTES: u64 = 64 * MIB;

/// What one batch's copy takes.
#[derive(Clone, Copy)]
pub struct Need {
    pub disk_bytes: u64,
    /// Of those, what its file does not have yet.
    pub unwritten_bytes: u64,
    pub memory_bytes: u64,
}

/// What is left, once each copy that was let in is whole.
pub struct Room {
    settings: ServedSettings,
    disk_bytes: u64,
    memory_bytes: u64,
}

impl Room {
    pub fn new(settings: ServedSettings, free_bytes: u64) -> Self {
        let memory_bytes = settings.index_mib.saturating_mul(MIB);
        Self { settings, disk_bytes: free_bytes, memory_bytes }
    }

    /// A copy that `is_begun` stays until three quarters of the spare room have gone, so that none
    /// comes and goes with each compaction.
    pub fn take(&mut self, need: Need, is_begun: bool) -> Result<(), String> {
        let spare = need.disk_bytes.saturating_mul(self.settings.spare_percent.into()) / 100;
        let spare = spare.max(LEAST_SPARE_BYTES);
        let mib = |bytes: u64| bytes.div_ceil(MIB);
        if need.memory_bytes > self.memory_bytes {
            return Err(format!(
                "it needs {} MiB of memory, and `settings.served.index_mib` leaves {}",
                mib(need.memory_bytes),
                self.memory_bytes / MIB
            ));
        }
        if need.unwritten_bytes + if is_begun { spare / 4 } else { spare } > self.disk_bytes {
            return Err(format!(
                "it needs {} MiB of disk with {} more to spare, and {} are free",
                mib(need.disk_bytes),
                mib(spare),
                (self.disk_bytes + need.disk_bytes - need.unwritten_bytes) / MIB
            ));
        }
        self.disk_bytes -= need.unwritten_bytes;
        self.memory_bytes -= need.memory_bytes;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_share_the_room_and_one_that_is_begun_needs_less_to_spare() {
        let settings = ServedSettings { index_mib: 100, spare_percent: 50 };
        let new =
            Need { disk_bytes: 400 * MIB, unwritten_bytes: 400 * MIB, memory_bytes: 40 * MIB };
        let whole = Need { unwritten_bytes: 0, ..new };
        let mut room = Room::new(settings, 999 * MIB);
        room.take(new, false).unwrap();
        let refusal = room.take(new, false).unwrap_err();
        assert_eq!(refusal, "it needs 400 MiB of disk with 200 more to spare, and 599 are free");
        room.take(whole, true).unwrap();
        assert!(room.take(whole, true).unwrap_err().contains("40 MiB of memory"));

        Room::new(settings, 50 * MIB).take(whole, true).unwrap();
        Room::new(settings, 49 * MIB).take(whole, true).unwrap_err();
    }
}
