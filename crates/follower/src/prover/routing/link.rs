//! One stream to a holder, which carries many questions at once.
//!
//! The questions that a freshness round lets go leave in one write, and come back in one read.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use rootbook_rpc::{Peer, Refusal, Route};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::share::{Question, frames, split_id};

/// How many fit in the time that a holder may be silent.
const HEARTBEATS: u32 = 4;

/// More than the requests that a server admits. Only a holder that talks and does not answer or read
/// comes near it.
const MOST_KEPT: usize = 32_768;

/// It connects when it is first needed, and again after a failure.
pub struct Link {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_unsent: Notify,
}

#[derive(Default)]
struct State {
    last_id: u64,
    unsent: Vec<Bytes>,
    unanswered: BTreeMap<u64, oneshot::Sender<Result<Bytes, Refusal>>>,
    /// Since when the holder has owed a word, if it does.
    silent_since: Option<Instant>,
}

impl Link {
    pub fn new(peer: Peer, silence: Duration) -> Self {
        let shared = Arc::new(Shared::default());
        let task = shared.clone();
        let _task = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                task.until_unsent().await;
                let Err(cause) = task.converse(&peer, silence).await;
                task.fail(&cause);
            }
        }));
        Self { shared, _task }
    }

    /// Gives the answer after its id.
    pub async fn ask(&self, question: &Question, may_wait: bool) -> Result<Bytes, Refusal> {
        self.queue(question, may_wait)?.await.map_err(Refusal::unavailable)?
    }

    fn queue(
        &self,
        question: &Question,
        may_wait: bool,
    ) -> Result<oneshot::Receiver<Result<Bytes, Refusal>>, Refusal> {
        let (sender, answer) = oneshot::channel();
        let mut state = self.shared.state.lock();
        if state.unanswered.len().max(state.unsent.len()) >= MOST_KEPT {
            return Err(Refusal::unavailable("it leaves too many questions unanswered"));
        }
        state.last_id += 1;
        let id = state.last_id;
        state.unanswered.insert(id, sender);
        state.silent_since.get_or_insert_with(Instant::now);
        self.shared.send(&mut state, question.encode(id, may_wait));
        Ok(answer)
    }
}

impl Shared {
    fn send(&self, state: &mut State, message: Bytes) {
        if state.unsent.is_empty() {
            self.has_unsent.notify_one();
        }
        state.unsent.push(message);
    }

    async fn until_unsent(&self) {
        while self.state.lock().unsent.is_empty() {
            self.has_unsent.notified().await;
        }
    }

    async fn converse(&self, peer: &Peer, silence: Duration) -> Result<Infallible, Refusal> {
        let path =
            format!("{}?heartbeat_ms={}", Route::Shares.path(), (silence / HEARTBEATS).as_millis());
        let stream = peer.upgrade(&path, silence).await.map_err(Refusal::unavailable)?;
        // Reading goes on while a write waits, or both sides could wait on full buffers.
        let (mut questions, mut answers) = frames(stream).split();
        let write = async {
            loop {
                self.until_unsent().await;
                let unsent = std::mem::take(&mut self.state.lock().unsent);
                for message in unsent {
                    questions.feed(message).await.map_err(Refusal::unavailable)?;
                }
                questions.flush().await.map_err(Refusal::unavailable)?;
            }
        };
        let read = async {
            while let Some(message) = answers.next().await {
                self.hear(message.map_err(Refusal::unavailable)?.freeze());
            }
            Err(Refusal::unavailable("it closed the connection"))
        };
        let watch = async {
            loop {
                let since = self.state.lock().silent_since.unwrap_or_else(Instant::now);
                if since.elapsed() >= silence {
                    return Err(Refusal::unavailable("it has fallen silent"));
                }
                sleep_until(since + silence).await;
            }
        };
        tokio::select! {
            biased;
            failed = read => failed,
            failed = write => failed,
            failed = watch => failed,
        }
    }

    fn hear(&self, message: Bytes) {
        let mut state = self.state.lock();
        match split_id(message) {
            Some((id, answer)) => {
                let _unless_it_left = state.unanswered.remove(&id).map(|it| it.send(Ok(answer)));
            }
            // A heartbeat. The holder should drop work that nobody waits for any more.
            None => {
                let left = state.unanswered.extract_if(.., |_, asker| asker.is_closed());
                for id in Vec::from_iter(left.map(|(id, _)| id)) {
                    self.send(&mut state, Bytes::copy_from_slice(&id.to_be_bytes()));
                }
            }
        }
        state.silent_since = (!state.unanswered.is_empty()).then(Instant::now);
    }

    fn fail(&self, cause: &Refusal) {
        let State { unanswered, .. } = std::mem::take(&mut *self.state.lock());
        unanswered.into_values().for_each(|asker| _ = asker.send(Err(cause.clone())));
    }
}

#[cfg(test)]
mod tests {
    use rootbook_io::Pipes;
    use rootbook_protocol::BatchNumber;

    use super::*;

    #[tokio::test]
    async fn a_link_keeps_only_so_many_questions_even_if_their_askers_leave() {
        let holder = Peer::public(Arc::new(Pipes::default()), "http://holder", None).unwrap();
        let link = Link::new(holder, Duration::from_secs(60));
        let question =
            Question { batch: BatchNumber(0), at_least: BatchNumber(0), tags: Vec::new() };
        let kept = (0..2 * MOST_KEPT).filter(|_| link.queue(&question, false).is_ok());
        assert_eq!(kept.count(), MOST_KEPT);
    }
}
