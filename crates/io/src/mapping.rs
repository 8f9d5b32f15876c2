//! Mapped files that survive a bad sector.
//!
//! When the disk cannot supply a mapped page, the kernel raises `SIGBUS`, which would end the
//! process. The handler here puts a page of zeros in its place, for good. The reader's checksum then
//! fails, and the damage is repaired like any other. Reads that succeed cost nothing more.
//!
//! Each such page splits the map, and a process may have only so many maps. So a file that has failed
//! [`MOST_FAULTS`] times turns to zeros as a whole.
//!
//! Safety: the handler only walks a list of atomics that is never freed and makes system calls, and
//! it replaces pages only inside a live [`Mapping`], which the faulting read is borrowing.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io, mem, ptr};

use parking_lot::Mutex;

/// With 256 slices, the pieces come to half of Linux's default limit.
const MOST_FAULTS: usize = 64;

/// The addresses of one mapping. A `start` of zero marks it free for the next.
struct Guard {
    start: AtomicUsize,
    end: AtomicUsize,
    faults: AtomicUsize,
    next: OnceLock<&'static Guard>,
}

impl Guard {
    const fn new() -> Self {
        let [start, end, faults] = [const { AtomicUsize::new(0) }; 3];
        Self { start, end, faults, next: OnceLock::new() }
    }

    fn covers(&self, address: usize) -> bool {
        let (start, end) = (self.start.load(SeqCst), self.end.load(SeqCst));
        // The second look is in case another mapping took the guard in between.
        start != 0 && (start..end).contains(&address) && self.start.load(SeqCst) == start
    }
}

static FIRST_GUARD: Guard = Guard::new();
static TAKING_A_GUARD: Mutex<()> = Mutex::new(());
/// Set once the handler is installed.
static PAGE_BYTES: OnceLock<usize> = OnceLock::new();

pub struct Mapping {
    map: memmap2::Mmap,
    guard: &'static Guard,
}

impl Mapping {
    pub fn new(file: &fs::File) -> io::Result<Self> {
        PAGE_BYTES.get_or_init(install_handler);
        // SAFETY: callers map only files that they have finished, and write one again only once
        // `open_unshared` finds no map of it. `create` never reuses a file, and the folder's lock
        // keeps other nodes out. Readers check what they take from it.
        let map = unsafe { memmap2::Mmap::map(file) }?;
        let (_alone, mut guard) = (TAKING_A_GUARD.lock(), &FIRST_GUARD);
        while guard.start.load(SeqCst) != 0 {
            guard = guard.next.get_or_init(|| Box::leak(Box::new(Guard::new())));
        }
        guard.faults.store(0, SeqCst);
        guard.end.store(map.as_ptr_range().end.addr(), SeqCst);
        guard.start.store(map.as_ptr().addr(), SeqCst);
        Ok(Self { map, guard })
    }
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.map
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        self.guard.start.store(0, SeqCst);
    }
}

/// Reads a whole file into the page cache, in huge pages where the file system has them. That takes a
/// twentieth of the processor time that small ones do. It needs Linux 5.14.
#[cfg(target_os = "linux")]
pub fn populate(file: &fs::File) -> io::Result<()> {
    // SAFETY: nothing is read through this map. A bad sector fails the call, and raises no signal.
    let map = unsafe { memmap2::Mmap::map(file) }?;
    // Without it the kernel reads only a little around each fault, and nothing ahead.
    map.advise(memmap2::Advice::HugePage)?;
    map.advise(memmap2::Advice::PopulateRead)
}

#[cfg(not(target_os = "linux"))]
pub fn populate(_file: &fs::File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns the size of a page, which the handler may not ask for.
fn install_handler() -> usize {
    // SAFETY: `sigaction` is plain data, and the handler has the signature that its flags promise.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut());
        libc::sysconf(libc::_SC_PAGESIZE) as usize
    }
}

/// On return, the read that faulted is made again.
extern "C" fn on_bus_error(_signal: c_int, cause: *mut libc::siginfo_t, _context: *mut c_void) {
    let Some(page_bytes) = PAGE_BYTES.get() else { return };
    let mut guards = std::iter::successors(Some(&FIRST_GUARD), |guard| guard.next.get().copied());
    // SAFETY: the kernel passes a valid `cause`. See the top of the file for the rest.
    unsafe {
        let (is_fault, address) = ((*cause).si_code > 0, (*cause).si_addr());
        if is_fault && let Some(guard) = guards.find(|guard| guard.covers(address.addr())) {
            let (start, bytes) = if guard.faults.fetch_add(1, SeqCst) < MOST_FAULTS {
                (address.addr() / page_bytes * page_bytes, *page_bytes)
            } else {
                let start = guard.start.load(SeqCst);
                (start, guard.end.load(SeqCst) - start)
            };
            let start = address.with_addr(start);
            let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            if libc::mmap(start, bytes, libc::PROT_READ, flags, -1, 0) == start {
                return;
            }
        }
        // Not ours. The runtime's own handler only tells of a stack overflow, which Linux reports as
        // `SIGSEGV`, and would let a signal that no read caused pass with this guard gone.
        libc::signal(libc::SIGBUS, libc::SIG_DFL);
        libc::raise(libc::SIGBUS);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use rustix::process::{Resource, Rlimit, setrlimit};

    use super::*;

    /// A whole number of pages on any system.
    const HALF: usize = 64 << 10;

    fn mapped_sevens() -> (fs::File, Mapping) {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&[7; 2 * HALF]).unwrap();
        let mapping = Mapping::new(&file).unwrap();
        (file, mapping)
    }

    /// Cutting a file short raises the same signal as a bad sector does.
    #[test]
    fn pages_that_cannot_be_read_turn_to_zeros_and_no_others_do() {
        // The later rounds take guards that the earlier ones gave back.
        for _ in 0..3 {
            let [(_, sound), (file, cut)] = [mapped_sevens(), mapped_sevens()];
            file.set_len(HALF as u64).unwrap();
            assert!(cut.as_ref() == [[7; HALF], [0; HALF]].concat());
            assert!(sound.as_ref() == [7; 2 * HALF]);
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn scattered_faults_split_a_map_only_so_often() {
        const FAULTS: usize = 1000;
        let file = tempfile::tempfile().unwrap();
        file.set_len((FAULTS * 2 * HALF) as u64).unwrap();
        let cut = Mapping::new(&file).unwrap();
        file.set_len(0).unwrap();
        assert!(cut.as_ref().iter().step_by(2 * HALF).all(|&byte| byte == 0));
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        let starts = maps.lines().map(|it| usize::from_str_radix(it.split('-').next()?, 16).ok());
        assert!(starts.flatten().filter(|&start| cut.guard.covers(start)).count() < FAULTS / 4);
    }

    /// Linux sends one like this to warn of bad memory. No read is made again after it, so the
    /// handler once stepped down and left the process running with no guard.
    #[test]
    fn a_signal_that_no_read_caused_ends_the_process() {
        const IS_CHILD: &str = "ROOTBOOK_TEST_RAISES_SIGBUS";
        if std::env::var_os(IS_CHILD).is_some() {
            let _guarded = mapped_sevens();
            let no_core = Rlimit { current: Some(0), maximum: Some(0) };
            setrlimit(Resource::Core, no_core).unwrap();
            // SAFETY: the call takes no pointer.
            unsafe { libc::raise(libc::SIGBUS) };
            return;
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let ended = child.arg("a_signal_that_no_read_caused").env(IS_CHILD, "").output().unwrap();
        assert_eq!(ended.status.signal(), Some(libc::SIGBUS));
    }
}
