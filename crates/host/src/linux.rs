//! Hints and questions to the Linux kernel. Each is best effort, and elsewhere does nothing.
//!
//! Safety: no call keeps a pointer, and the only one passed is to a local of the size given with it.

pub use system::{ask_for_turns_of, is_open_only_here, keep_to_own_core, start_writeback};

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    use libc::{SYS_sched_getattr, SYS_sched_setattr, c_long, sched_attr, syscall};
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    const THIS_THREAD: c_long = 0;
    const NO_FLAGS: c_long = 0;

    pub fn start_writeback(file: &File, offset: u64, length: u64) {
        let (descriptor, flags) = (file.as_raw_fd(), libc::SYNC_FILE_RANGE_WRITE);
        // SAFETY: the call takes no pointer, and the descriptor is open. A failure shows at `sync`.
        unsafe { libc::sync_file_range(descriptor, offset as i64, length as i64, flags) };
    }

    /// The kernel grants a write lease only if no other descriptor or mapping has the file open.
    pub fn is_open_only_here(file: &File) -> bool {
        /// `libc` has it for few targets, though only PA-RISC gives it another number.
        const F_SETSIG: libc::c_int = 10;
        // SAFETY: these three commands take an integer, and the descriptor is open.
        let succeeds = |command, value: libc::c_int| unsafe {
            libc::fcntl(file.as_raw_fd(), command, value) == 0
        };
        // Whoever opens the file during the lease has us sent a signal. The usual one would end
        // the process, and this one is ignored.
        succeeds(F_SETSIG, libc::SIGURG)
            && succeeds(libc::F_SETLEASE, libc::F_WRLCK)
            && succeeds(libc::F_SETLEASE, libc::F_UNLCK)
    }

    pub fn keep_to_own_core(place: usize, threads: usize) {
        let Ok(allowed) = sched_getaffinity(None) else { return };
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        if cores.len() == threads {
            let mut own = CpuSet::new();
            own.set(cores[place]);
            let _best_effort = sched_setaffinity(None, &own);
        }
    }

    pub fn ask_for_turns_of(turn: Duration) {
        // Any other policy is the operator's choice.
        if let Some(own) = own_attributes()
            && own.sched_policy == libc::SCHED_OTHER as u32
        {
            let wanted = sched_attr { sched_runtime: turn.as_nanos() as u64, ..own };
            // SAFETY: the kernel reads as many bytes as it said, in `size`, that it wrote.
            unsafe { syscall(SYS_sched_setattr, THIS_THREAD, &raw const wanted, NO_FLAGS) };
        }
    }

    fn own_attributes() -> Option<sched_attr> {
        let size = size_of::<sched_attr>();
        // SAFETY: `sched_attr` is plain integers, and the kernel writes at most `size` bytes of it.
        unsafe {
            let mut own: sched_attr = std::mem::zeroed();
            let code = syscall(SYS_sched_getattr, THIS_THREAD, &raw mut own, size, NO_FLAGS);
            (code == 0).then_some(own)
        }
    }

    #[test]
    fn asking_for_short_turns_keeps_the_threads_priority() {
        let on_its_own_thread = || {
            let niceness = rustix::process::nice(1).unwrap();
            ask_for_turns_of(Duration::from_micros(200));
            let own = own_attributes().unwrap();
            assert_eq!(own.sched_nice, niceness);
            // Kernels before 6.12 report no length of turn.
            assert!([200_000, 0].contains(&own.sched_runtime), "{}", own.sched_runtime);
        };
        std::thread::spawn(on_its_own_thread).join().unwrap();
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn start_writeback(_file: &std::fs::File, _offset: u64, _length: u64) {}

    pub fn is_open_only_here(_file: &std::fs::File) -> bool {
        false
    }

    pub fn keep_to_own_core(_place: usize, _threads: usize) {}

    pub fn ask_for_turns_of(_turn: std::time::Duration) {}
}
