//! How a node's `memory_mib` is shared between its tree and the rest of the process.
//!
//! The tree takes up to seven eighths of what it is given. Only on a large node is the last eighth
//! enough for the rest. `journal/bugs/small-node-passes-its-memory.md` has the measurements.

/// For threads, buffers, huge pages and the freed memory that the allocator keeps.
const OVERHEAD_MIB: u64 = 512;
/// Half of less would not hold the rest even of a [small](Memory::is_small) node.
pub const LEAST_MIB: u64 = 128;

/// What a node may take, in MiB. 0 means no limit.
#[derive(Clone, Copy)]
pub struct Memory(pub u64);

impl Memory {
    /// Such a node must do without huge pages, and give freed memory back at once.
    pub fn is_small(self) -> bool {
        (1..2 * OVERHEAD_MIB).contains(&self.0)
    }

    pub fn is_too_small(self) -> bool {
        (1..LEAST_MIB).contains(&self.0)
    }

    pub fn tree_mib(self) -> u64 {
        if self.is_small() {
            return self.0.div_ceil(2);
        }
        self.0.min(self.0.saturating_sub(OVERHEAD_MIB).saturating_mul(8) / 7)
    }
}
