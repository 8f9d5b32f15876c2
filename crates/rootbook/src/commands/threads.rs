//! The threads that a command runs on.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Builder;

/// A name lookup that timed out may still be running, and must not hold up the exit for longer.
const LAST_THREADS_LIMIT: Duration = Duration::from_millis(500);

pub fn on_this_thread<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    block_on(Builder::new_current_thread(), command)
}

/// For a command that parses rows on this thread, while others pack and send them.
pub fn on_few_threads<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = Builder::new_multi_thread();
    // Packing a chunk is a long task, and a handshake must not wait behind dozens.
    builder.worker_threads(4).event_interval(4);
    block_on(builder, command)
}

pub fn on_every_core(command: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    block_on(Builder::new_multi_thread(), command)
}

fn block_on<T>(mut builder: Builder, command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().build()?;
    let ended = runtime.block_on(command);
    // The TLS library's generator is destroyed at the exit, and aborts the process if a task then uses it.
    runtime.shutdown_timeout(LAST_THREADS_LIMIT);
    ended
}
