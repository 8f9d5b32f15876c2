//! What a long-running process needs from the operating system.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::supervisor::processes::SUPERVISED;

/// Room for a full port of connections, and the node's files.
const DESCRIPTORS_RESERVED: u64 = 32_768;

/// Far longer than any orderly stop takes.
const STOP_PATIENCE: Duration = Duration::from_secs(60);

/// Ends at the first Ctrl-C or SIGTERM after this call. Whatever the process is stuck on, such as a
/// hung disk or a full pipe, it exits a minute after that, as if it had crashed.
pub fn stop_signal() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    static IS_WATCHED: AtomicBool = AtomicBool::new(false);
    let signal = next_signal()?;
    if !IS_WATCHED.swap(true, Ordering::Relaxed) {
        let own_runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let also_here = own_runtime.enter();
        let signal = next_signal()?;
        drop(also_here);
        std::thread::Builder::new().name("signals".into()).spawn(move || {
            own_runtime.block_on(signal);
            std::thread::sleep(STOP_PATIENCE);
            std::process::exit(1);
        })?;
    }
    Ok(signal)
}

fn next_signal() -> io::Result<impl Future<Output = ()> + Send + use<>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Never ends in a process that has no supervisor.
pub(crate) async fn supervisor_gone() {
    if std::env::var_os(SUPERVISED).is_none() {
        return std::future::pending().await;
    }
    let (held, released) = oneshot::channel::<()>();
    std::thread::spawn(move || {
        let _closed_or_broken = io::copy(&mut io::stdin(), &mut io::sink());
        drop(held);
    });
    let _always_dropped = released.await;
}

/// The usual soft limit of 1,024 files is too few for a proof server's users. Call this before
/// starting any thread.
pub fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // Some systems report no hard limit, yet refuse to lift the soft one that far.
    let current = maximum.or(Some(10_240));
    let _best_effort = setrlimit(Resource::Nofile, Rlimit { current, maximum });

    // Linux doubles the table of descriptors as it fills, and in a process with threads each
    // doubling stalls whoever opens one for tens of milliseconds. So grow it now, when that is free.
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = allowed.min(DESCRIPTORS_RESERVED).saturating_sub(1);
    let _closed_at_once = fcntl_dupfd_cloexec(io::stderr(), highest as i32);
}
