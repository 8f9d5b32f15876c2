//! A holder's side of the stream of shares. It answers from its own slices, and never asks another.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, Abortable, FutureExt};
use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt, poll};
use rootbook_io::reached;
use rootbook_rpc::{Refusal, Request, Response, query, upgrade};
use tokio::time::{Instant, sleep_until};

use super::share::{Frames, Question, Share, frames, split_id};
use crate::prover::server::Prover;

pub fn serve(prover: Arc<Prover>, request: Request) -> Result<Response, Refusal> {
    let heartbeat_ms: Option<u32> = query(request.uri(), "heartbeat_ms")?;
    let heartbeat_ms = heartbeat_ms.ok_or_else(|| Refusal::bad_request("give heartbeat_ms"))?;
    let heartbeat = Duration::from_millis(heartbeat_ms.max(1).into());
    upgrade(request, async move |stream| {
        let _the_asker_will_connect_again = answer_all(&prover, frames(stream), heartbeat).await;
    })
}

async fn answer_all(prover: &Prover, mut frames: Frames, heartbeat: Duration) -> io::Result<()> {
    // Questions that wait for a batch or for the disk, so that they hold up no other.
    let (mut slow, mut handles) = (FuturesUnordered::new(), BTreeMap::<u64, AbortHandle>::new());
    let mut beat_at = Instant::now();
    loop {
        tokio::select! {
            biased;
            Some((id, answer)) = slow.next() => {
                handles.remove(&id);
                if let Ok(answer) = answer {
                    frames.feed(Share::encode(id, &answer)).await?;
                }
            }
            () = async { sleep_until(beat_at).await }, if !handles.is_empty() => {
                reached!("prover: a share takes long");
                beat_at = Instant::now() + heartbeat;
                frames.feed(Bytes::new()).await?;
            }
            message = next_or_flush(&mut frames) => {
                let Some((id, question)) = message?.and_then(split_id) else { return Ok(()) };
                if question.is_empty() {
                    handles.get(&id).into_iter().for_each(AbortHandle::abort);
                    continue;
                }
                let mut work = own_share(prover, question).boxed();
                match poll!(&mut work) {
                    Poll::Ready(answer) => frames.feed(Share::encode(id, &answer)).await?,
                    Poll::Pending => {
                        if handles.is_empty() {
                            beat_at = Instant::now() + heartbeat;
                        }
                        let (handle, registration) = AbortHandle::new_pair();
                        handles.insert(id, handle);
                        slow.push(Abortable::new(work, registration).map(move |it| (id, it)));
                    }
                }
            }
        }
    }
}

/// Answers leave together, once there is no question left to read.
async fn next_or_flush(frames: &mut Frames) -> io::Result<Option<Bytes>> {
    let next = match poll!(frames.next()) {
        Poll::Ready(next) => next,
        Poll::Pending => {
            SinkExt::<Bytes>::flush(frames).await?;
            frames.next().await
        }
    };
    Ok(next.transpose()?.map(Bytes::from))
}

async fn own_share(prover: &Prover, question: Bytes) -> Result<Share, Refusal> {
    prover.require_caught_up()?;
    let _under_way = prover.requests.enter()?;
    let Question { batch, at_least, tags } = Question::decode(&question)?;
    if let Ok(pinned) = prover.reader.pin(batch) {
        return prover.prove(pinned, tags).await.map(Share::Proved);
    }
    Box::pin(async {
        prover.wait_if_just_ahead(at_least, Instant::now() + prover.batch_wait).await;
        let newest = prover.newest()?.published().batch();
        if newest < batch {
            return Ok(Share::Behind { newest });
        }
        prover.prove(prover.recent(batch)?, tags).await.map(Share::Proved)
    })
    .await
}
