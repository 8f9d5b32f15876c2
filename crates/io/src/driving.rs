//! Running a future on a lane's threads, for work that hashes between its waits.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};

use crate::workers::{Lane, Workers};

#[derive(Default)]
struct Wakes(Notify);

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

struct Driven<T>(Arc<Mutex<Option<BoxFuture<'static, T>>>>);

impl<T> Drop for Driven<T> {
    /// A runtime that shuts down waits here for a poll under way, whose timers would else panic.
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

/// Makes each poll of `future` a job of `lane`. If the caller gives up, it is dropped after the poll
/// that is under way.
pub async fn drive<T: Send + 'static>(
    workers: Arc<dyn Workers>,
    lane: Lane,
    future: impl Future<Output = T> + Send + 'static,
) -> T {
    let (sender, receiver) = oneshot::channel();
    let driven = Driven(Arc::new(Mutex::new(Some(Box::pin(future)))));
    tokio::spawn(poll_in_jobs(workers, lane, driven, sender));
    match receiver.await {
        Ok(output) => output,
        Err(_the_runtime_is_shutting_down) => std::future::pending().await,
    }
}

async fn poll_in_jobs<T: Send + 'static>(
    workers: Arc<dyn Workers>,
    lane: Lane,
    driven: Driven<T>,
    mut sender: oneshot::Sender<T>,
) {
    let wakes = Arc::new(Wakes::default());
    loop {
        let runtime = Handle::current();
        let waker = Waker::from(wakes.clone());
        let future = driven.0.clone();
        let poll = move || {
            let _entered = runtime.enter();
            Some(future.lock().as_mut()?.as_mut().poll(&mut Context::from_waker(&waker)))
        };
        if let Some(Poll::Ready(output)) = workers.run(lane, poll).await {
            let _or_the_caller_gave_up = sender.send(output);
            return;
        }
        tokio::select! {
            biased;
            () = sender.closed() => return,
            () = wakes.0.notified() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::workers::Threads;

    #[tokio::test]
    async fn every_poll_is_on_the_lane_and_a_future_that_is_given_up_is_dropped() {
        let workers = Arc::new(Threads::new(1).unwrap());
        let name = drive(workers.clone(), Lane::History, async {
            tokio::time::sleep(Duration::from_millis(2)).await;
            std::thread::current().name().unwrap().to_owned()
        });
        assert!(name.await.starts_with("history"));

        let (sender, mut signs) = tokio::sync::mpsc::channel(1);
        let endless = drive(workers, Lane::History, async move {
            sender.send(()).await.unwrap();
            std::future::pending::<()>().await
        });
        tokio::select! {
            () = endless => unreachable!(),
            begun = signs.recv() => begun.unwrap(),
        }
        assert_eq!(signs.recv().await, None);
    }
}
