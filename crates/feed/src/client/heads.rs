//! Hearing when other sources get each batch, which costs them a few bytes and no delta.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use rootbook_protocol::{BatchNumber, FrameKind};
use rootbook_rpc::{CallError, Peer, Route};
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::FeedClient;
use super::probe::StreamState;
use super::punctuality::Punctuality;
use crate::frames::{Frames, head_in};

const UNREAD_HEADS: usize = 16;

/// The newest batch of each source that is heard, by its own word.
pub(super) type Heads = BTreeMap<String, BatchNumber>;

/// A source, and its newest batch, or `None` if it is no longer heard.
type Word = (String, Option<BatchNumber>);

/// The source that would be read if the present one failed.
pub(super) fn next_best(client: &FeedClient, main: &StreamState) -> Option<Peer> {
    let order = client.order();
    let current = main.source().or_else(|| Some(order.first()?.name().into()))?;
    order.into_iter().find(|source| source.name() != current)
}

/// Keeps `heads` up to date for the [next best](next_best) source and the
/// [rivals](FeedClient::rivals), and, if it `finds_tardy`, tells the client which of those are.
pub(super) async fn listen(
    client: &FeedClient,
    main: &StreamState,
    heads: &watch::Sender<Heads>,
    finds_tardy: bool,
) -> Infallible {
    let (sender, mut words) = mpsc::channel::<Word>(UNREAD_HEADS);
    let mut listeners = BTreeMap::<String, _>::new();
    let mut rivals = Vec::new();
    let mut punctuality = Punctuality::default();
    let mut looks = interval(Duration::from_millis(client.0.settings.probe_ms.max(1)));
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let word = tokio::select! {
            biased;
            () = main.connected.notified() => None,
            _ = looks.tick() => None,
            word = words.recv() => word,
        };
        match word {
            Some((source, _)) if !listeners.contains_key(&source) => {}
            Some((source, Some(head))) => {
                if rivals.contains(&source) {
                    punctuality.note(&source, head, client.round_trip_to(&source));
                }
                heads.send_if_modified(|heads| heads.insert(source, head) != Some(head));
            }
            Some((source, None)) => {
                punctuality.retain(|name| name != source);
                heads.send_modify(|heads| _ = heads.remove(&source));
            }
            None => {
                rivals = client.rivals();
                let mut wanted = rivals.clone();
                wanted.extend(next_best(client, main).map(|source| source.name().to_owned()));
                listeners.retain(|name, _| wanted.contains(name));
                punctuality.retain(|name| rivals.iter().any(|rival| rival == name));
                heads.send_modify(|heads| heads.retain(|name, _| wanted.contains(name)));
                for name in wanted {
                    listeners.entry(name).or_insert_with_key(|name| {
                        let source = client.0.transport.peer(name);
                        let hearing = keep_hearing(client.clone(), source, sender.clone());
                        AbortOnDropHandle::new(tokio::spawn(hearing))
                    });
                }
            }
        }
        if finds_tardy {
            *client.0.tardy.lock() = punctuality.tardy();
        }
    }
}

async fn keep_hearing(client: FeedClient, source: Peer, words: mpsc::Sender<Word>) -> Infallible {
    let settings = client.0.settings;
    loop {
        let Err(error) = hear(&source, client.stall(), &words).await;
        let _the_listener_may_be_gone = words.send((source.name().into(), None)).await;
        // A feed server of release 0.3.0 has no such route.
        let pause_ms = if error.status().is_some() { settings.shun_ms } else { settings.retry_ms };
        sleep(Duration::from_millis(pause_ms.max(1))).await;
    }
}

async fn hear(
    source: &Peer,
    stall: Duration,
    words: &mpsc::Sender<Word>,
) -> Result<Infallible, CallError> {
    let reply = source.get(Route::Heads.path()).timeout(stall).send().await?;
    let mut frames = Frames::new(reply, stall);
    loop {
        if let (FrameKind::Head, payload) = frames.next().await? {
            let word = (source.name().into(), Some(head_in(&payload)?));
            let _the_listener_may_be_gone = words.send(word).await;
        }
    }
}
