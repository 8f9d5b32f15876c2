//! The allocator of the `rootbook` command, with its setting.

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings leave unnamed.
const PURGE_DELAY: mi_option_t = 15;

/// From now on freed memory is kept for five minutes, so that a batch after a rest does not wait
/// for fresh pages. Call it after loading, whose scratch memory a node would never have had.
pub fn keep_freed_memory() {
    // SAFETY: neither call takes a pointer, and the second stores one word.
    unsafe {
        mi_collect(true);
        mi_option_set(PURGE_DELAY, 300_000);
    }
}
