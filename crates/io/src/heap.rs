//! The memory that a node's process holds, as the kernel counts it.
//!
//! No sum of a node's own gives this: the allocator rounds sizes up, and keeps what was freed.

use std::sync::OnceLock;

/// Knows nothing until it is [watched](Self::watch), which a node that shares its process never is.
#[derive(Default)]
pub struct Heap(OnceLock<Box<dyn Process>>);

pub trait Process: Send + Sync {
    /// What it may take, with the page cache of its files.
    fn share_bytes(&self) -> u64;
    /// What it has in memory that no file backs.
    fn held_bytes(&self) -> Option<u64>;
    /// Has the allocator return what it keeps in reserve. Blocks for up to some tens of milliseconds.
    fn give_back(&self);
}

impl Heap {
    pub fn watch(&self, process: impl Process + 'static) {
        let _first_only = self.0.set(Box::new(process));
    }

    pub fn process(&self) -> Option<&dyn Process> {
        self.0.get().map(|process| &**process)
    }
}

pub struct ThisProcess {
    pub share_bytes: u64,
    pub give_back: fn(),
}

impl Process for ThisProcess {
    fn share_bytes(&self) -> u64 {
        self.share_bytes
    }

    fn held_bytes(&self) -> Option<u64> {
        heap_bytes()
    }

    fn give_back(&self) {
        (self.give_back)();
    }
}

/// `None` on a system that does not say.
pub fn heap_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

#[cfg(target_os = "linux")]
#[test]
fn memory_counts_once_it_is_written() {
    let written = std::hint::black_box(vec![1u8; 64 << 20]);
    assert!(heap_bytes().unwrap() >= written.len() as u64);
}
