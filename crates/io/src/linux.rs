//! Hints and questions to the Linux kernel. Each is best effort, and elsewhere does nothing.
//!
//! Safety: a pointer is to a local of the size given with it, or to memory that is never freed.

pub use system::{
    ask_for_turns_of, close_sockets_first_at_death, is_open_only_here, keep_to_own_core,
    start_writeback, writer_of,
};

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io;
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    use libc::{
        SYS_close_range, SYS_read, SYS_sched_getattr, SYS_sched_setattr, c_long, sched_attr,
        syscall,
    };
    use rustix::fs::{OFlags, fcntl_getfl, fstatfs};
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    use crate::Knowledge;

    const THIS_THREAD: c_long = 0;
    const NO_FLAGS: c_long = 0;

    pub fn start_writeback(file: &File, offset: u64, length: u64) {
        let (descriptor, flags) = (file.as_raw_fd(), libc::SYNC_FILE_RANGE_WRITE);
        // SAFETY: the call takes no pointer, and the descriptor is open. A failure shows at `sync`.
        unsafe { libc::sync_file_range(descriptor, offset as i64, length as i64, flags) };
    }

    /// The kernel grants a write lease only if no other descriptor or mapping has the file open.
    pub fn is_open_only_here(file: &File) -> bool {
        try_lease(file, libc::F_WRLCK).is_ok()
    }

    /// Whether any process has `file` open for writing, which is when the kernel denies a read lease.
    /// It tells only the file's owner, or a process with `CAP_LEASE`.
    pub fn writer_of(file: &File) -> Knowledge<()> {
        /// NFS and the two names of SMB, which also deny a lease when their server has given none.
        const REMOTE: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
        let is_local = || fstatfs(file).is_ok_and(|about| !REMOTE.contains(&(about.f_type as u32)));
        // An inherited descriptor may itself be the one that can write.
        let only_reads = || fcntl_getfl(file).is_ok_and(|mode| !mode.intersects(OFlags::ACCMODE));
        match try_lease(file, libc::F_RDLCK).map_err(|error| error.kind()) {
            Ok(()) => Knowledge::HasNone,
            Err(io::ErrorKind::WouldBlock) if is_local() && only_reads() => Knowledge::Has(()),
            Err(_) => Knowledge::Unknown,
        }
    }

    /// Takes a lease and gives it back.
    fn try_lease(file: &File, kind: libc::c_int) -> io::Result<()> {
        /// `libc` has it for few targets, though only PA-RISC gives it another number.
        const F_SETSIG: libc::c_int = 10;
        let run = |command, value: libc::c_int| {
            // SAFETY: these commands take an integer, and the descriptor is open.
            let code = unsafe { libc::fcntl(file.as_raw_fd(), command, value) };
            if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
        };
        // Whoever opens the file during the lease has us sent a signal. The usual one would end
        // the process, and this one is ignored.
        run(F_SETSIG, libc::SIGURG)?;
        run(libc::F_SETLEASE, kind)?;
        run(libc::F_SETLEASE, libc::F_UNLCK)
    }

    /// Linux frees a dead process's memory before it closes its sockets, and that can take seconds.
    /// So this starts a process that shares the memory, holds nothing else, and ends just after this
    /// one. The memory is then its to free. Call it before any signal handler is set.
    pub fn close_sockets_first_at_death() {
        const STACK_WORDS: usize = 4096;
        const LAST: c_long = u32::MAX as c_long;

        extern "C" fn outlive(pipe: *mut libc::c_void) -> libc::c_int {
            let mut byte = 0u8;
            // SAFETY: this shares its starter's thread-local storage, so it makes only bare system
            // calls, none of which can fail and set `errno`. Its descriptors are its own copies.
            unsafe {
                libc::prctl(libc::PR_SET_NAME, c"keep-memory".as_ptr());
                libc::dup2(pipe.addr() as libc::c_int, 0);
                syscall(SYS_close_range, 1 as c_long, LAST, NO_FLAGS);
                syscall(SYS_read, 0 as c_long, &raw mut byte, 1 as c_long);
            }
            0
        }

        // SAFETY: no descriptor has this number. Kernels before 5.9 lack the call.
        let can_close = unsafe { syscall(SYS_close_range, LAST, LAST, NO_FLAGS) } == 0;
        let (true, Ok((reader, writer))) = (can_close, io::pipe()) else { return };
        let stack = vec![0u128; STACK_WORDS].leak().as_mut_ptr_range().end;
        let pipe = std::ptr::without_provenance_mut(reader.as_raw_fd() as usize);
        // SAFETY: the stack is aligned and never freed, and `outlive` writes no other memory.
        unsafe { libc::clone(outlive, stack.cast(), libc::CLONE_VM, pipe) };
        // The pipe ends only when this process does.
        std::mem::forget(writer);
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

    pub fn writer_of(_file: &std::fs::File) -> crate::Knowledge<()> {
        crate::Knowledge::Unknown
    }

    pub fn close_sockets_first_at_death() {}

    pub fn keep_to_own_core(_place: usize, _threads: usize) {}

    pub fn ask_for_turns_of(_turn: std::time::Duration) {}
}
