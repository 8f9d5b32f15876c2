//! The one thread that calls the HSM. A call that hangs holds up only that, and its caller gives up.

use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::token::Token;

const SERVERS_PATIENCE: Duration = Duration::from_secs(2);
/// Logging in to a far HSM, and making a key there, can take seconds.
const COMMANDS_PATIENCE: Duration = Duration::from_secs(30);
/// Only an HSM that hangs has this many waiting.
const MOST_WAITING: usize = 32;
/// A vendor's library expects what a main thread has.
const STACK_BYTES: usize = 8 << 20;
const SILENT: &str = "the HSM does not answer";

type Job = Box<dyn FnOnce(&mut Token) + Send>;

static JOBS: LazyLock<mpsc::SyncSender<Job>> = LazyLock::new(|| {
    let (sender, jobs) = mpsc::sync_channel::<Job>(MOST_WAITING);
    let work = move || {
        let mut token = Token::default();
        jobs.into_iter().for_each(|job| job(&mut token));
    };
    let builder = thread::Builder::new().name("hsm".into()).stack_size(STACK_BYTES);
    builder.spawn(work).expect("a process can start a thread");
    sender
});

fn start(job: impl FnOnce(&mut Token) + Send + 'static) -> Result<()> {
    JOBS.try_send(Box::new(job)).ok().context(SILENT)
}

pub async fn call<T: Send + 'static>(
    job: impl FnOnce(&mut Token) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, answer) = oneshot::channel();
    start(move |token| {
        if !sender.is_closed() {
            _ = sender.send(job(token));
        }
    })?;
    timeout(SERVERS_PATIENCE, answer).await.ok().and_then(Result::ok).context(SILENT)?
}

pub fn call_blocking<T: Send + 'static>(
    job: impl FnOnce(&mut Token) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, answer) = mpsc::channel();
    start(move |token| _ = sender.send(job(token)))?;
    answer.recv_timeout(COMMANDS_PATIENCE).ok().context(SILENT)?
}
