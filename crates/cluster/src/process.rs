//! What a long-running process needs from the operating system.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::supervisor::SUPERVISED;

/// Ends at the first Ctrl-C or SIGTERM after this call.
pub fn stop_signal() -> io::Result<impl Future<Output = ()> + Send + use<>> {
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

/// The usual soft limit of 1,024 files is too few for a proof server's users.
pub fn raise_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // Some systems report no hard limit, yet refuse to lift the soft one that far.
    let current = maximum.or(Some(10_240));
    let _best_effort = setrlimit(Resource::Nofile, Rlimit { current, maximum });
}
