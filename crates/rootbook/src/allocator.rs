//! The process's allocator, and how soon it gives memory back.

use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings leave unnamed.
const PURGE_DELAY: mi_option_t = 15;
/// One batch in 600 then meets fresh pages, which is outside the 99th percentile.
const KEEP_FREED_MS: c_long = 300_000;
const KEEP_BRIEFLY_MS: c_long = 15_000;

/// By default, all free memory goes back to the system every second, and the next batch waits for
/// it to be mapped and zeroed again. `MIMALLOC_PURGE_DELAY` overrides this. Call it before
/// starting any thread.
pub fn keep_freed_memory() {
    set_purge_delay(KEEP_FREED_MS);
}

/// For a node whose page cache has a use for what a burst has freed. Call it before starting any thread.
pub fn keep_freed_memory_briefly() {
    set_purge_delay(KEEP_BRIEFLY_MS);
}

/// For a node with little memory. It saves about 200 MiB, and each batch waits for fresh pages. Call it
/// before starting any thread.
pub fn spare_memory() {
    set_purge_delay(0);
    use_small_pages();
}

/// Returns the whole process's free pages to the system now, however long they were to be kept.
#[allow(unsafe_code)]
pub fn give_back() {
    // SAFETY: any thread may call it at any time, and it touches no block that is in use.
    unsafe { mi_collect(true) }
}

#[allow(unsafe_code)]
fn set_purge_delay(delay_ms: c_long) {
    // SAFETY: it sets one entry of a table, after checking the index, and no other thread reads it.
    unsafe { mi_option_set_default(PURGE_DELAY, delay_ms) }
}

/// For a command that is over in a tenth of a second. Each of its threads would wait for 2 MiB to be
/// zeroed, and use little of it.
pub fn use_small_pages() {
    #[cfg(target_os = "linux")]
    let _best_effort = rustix::thread::disable_transparent_huge_pages(true);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only that option starts at 1,000, so this fails if a new release renumbers it.
    #[test]
    #[allow(unsafe_code)]
    fn the_option_is_the_purge_delay() {
        // SAFETY: it reads one entry of a table that no test writes.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) }, 1_000);
    }
}
