//! What a directory bucket of S3 Express One Zone needs that others do not.
//!
//! Its client opens a session, and after four minutes renews it inside a request while all others wait.
//! And it lists in no order, and from no given name.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::error::StoreError;

/// It leaves a minute for tries before the library would renew the session.
const REPLACE_AFTER: Duration = Duration::from_secs(180);
const PAUSE: Duration = Duration::from_secs(2);

/// Makes a client and has it open its session.
pub type Opening<C> = Box<dyn Fn() -> BoxFuture<'static, Option<Arc<C>>> + Send + Sync>;

/// The library has no way to renew a session early, so the whole client is replaced.
pub struct Replaced<C: ?Sized> {
    current: Arc<Mutex<(Arc<C>, Instant)>>,
    open: Option<Opening<C>>,
    turn: Arc<Semaphore>,
}

impl<C: ?Sized + Send + Sync + 'static> Replaced<C> {
    /// With no `open`, the first serves for good.
    pub fn new(first: Arc<C>, open: Option<Opening<C>>) -> Self {
        let current = Arc::new(Mutex::new((first, Instant::now())));
        Self { current, open, turn: Arc::new(Semaphore::new(1)) }
    }

    /// Never waits.
    pub fn current(&self) -> Arc<C> {
        let (client, made) = self.current.lock().clone();
        if let Some(open) = &self.open
            && made.elapsed() >= REPLACE_AFTER
            && let Ok(turn) = self.turn.clone().try_acquire_owned()
        {
            let began = Instant::now();
            let opening = open();
            let current = self.current.clone();
            tokio::spawn(async move {
                match opening.await {
                    Some(next) => *current.lock() = (next, began),
                    None => sleep(PAUSE).await,
                }
                drop(turn);
            });
        }
        client
    }
}

/// The first `limit` names after `after` under `prefix`, in order. `entries_of` gives all that lies
/// directly in a folder, in any order, with a `/` at the end of each folder.
pub async fn list_in_order<F: Future<Output = Result<Vec<String>, StoreError>>>(
    prefix: &str,
    after: &str,
    limit: usize,
    entries_of: impl Fn(String) -> F,
) -> Result<Vec<String>, StoreError> {
    let mut names = Vec::new();
    // The least is last.
    let mut pending = vec![prefix.to_owned()];
    while let Some(entry) = pending.pop().filter(|_| names.len() < limit) {
        let is_later = entry.as_str() > after;
        if !entry.ends_with('/') {
            names.extend(is_later.then_some(entry));
        } else if is_later || after.starts_with(&entry) {
            let mut entries = entries_of(entry).await?;
            entries.sort_by(|one, other| other.cmp(one));
            pending.extend(entries);
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_client_serves_until_its_session_is_due_though_openings_are_slow_or_fail() {
        let tries = AtomicU32::new(0);
        let open = move || {
            let fails = tries.fetch_add(1, Relaxed).is_multiple_of(2);
            let opening = async move {
                sleep(Duration::from_secs(4)).await;
                (!fails).then(|| Arc::new(Instant::now()))
            };
            opening.boxed()
        };
        let clients = Replaced::new(Arc::new(Instant::now()), Some(Box::new(open)));
        for _ in 0..1000 {
            assert!(clients.current().elapsed() < Duration::from_secs(240));
            sleep(Duration::from_secs(2)).await;
        }
    }
}
