//! A task that is polled on a thread of its own, while its timers and sockets stay with the runtime.
//!
//! A runtime of its own would also take in the connections that it opens, and then stall whoever
//! else drew one of them from a shared pool.

use std::convert::Infallible;
use std::future::pending;
use std::thread::{Builder, JoinHandle};

use futures::future::{AbortHandle, BoxFuture, abortable};
use tokio::runtime::Handle;

use crate::scheduling;

pub type Endless = BoxFuture<'static, Infallible>;

struct Running(AbortHandle, Option<JoinHandle<()>>);

impl Drop for Running {
    /// It waits, since a task that touched a timer after its runtime's end would panic.
    fn drop(&mut self) {
        self.0.abort();
        self.1.take().map(JoinHandle::join);
    }
}

pub async fn on_own_thread(name: &'static str, task: Endless) -> Infallible {
    let (task, abort) = abortable(task);
    let runtime = Handle::current();
    let span = tracing::Span::current();
    let thread = Builder::new().name(name.into()).spawn(move || {
        scheduling::give_way();
        let _aborted = span.in_scope(|| runtime.block_on(task));
    });
    let _running = Running(abort, Some(thread.expect("the system has room for a thread")));
    pending().await
}
