//! Keeping this auditor's bulletin on its own port, and in its own bucket.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use rootbook_io::Lane;
use rootbook_objects::{Objects, StoreError};
use rootbook_protocol::{BatchNumber, Encoded, Keyring, SignedHeader};
use rootbook_replica::{Phase, Progress};
use rootbook_rpc::{Method, PublicServer, Refusal, Request, header, reply};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::board::{EVERY, PATIENCE};
use super::bulletin::Bulletin;
use crate::auditor::outbox::Outbox;

/// The changes of key that it has accepted, joined. A relay could leave them out of its own list.
const HANDOVERS_FILE: &str = "accepted-handovers";

pub async fn publish(
    outbox: &Outbox,
    port: Option<PublicServer>,
    bucket: Option<Arc<dyn Objects>>,
) {
    if port.is_none() && bucket.is_none() {
        return;
    }
    // Until then its bulletin would say that it holds nothing.
    let may_speak = |now: &Progress| now.has_read_accepted_log || now.phase == Phase::Halted;
    let _or_it_has_stopped = outbox.progress.clone().wait_for(may_speak).await.map(drop);
    let handovers = watch::Sender::new(Vec::new());
    let newest = watch::Sender::new(bulletin(outbox, Vec::new()));
    let renewing = async {
        loop {
            let handovers = handovers.borrow().clone();
            newest.send_replace(bulletin(outbox, handovers));
            sleep(EVERY).await;
        }
    };
    tokio::join!(
        biased;
        keep_handovers(outbox, &handovers),
        renewing,
        OptionFuture::from(port.map(|port| serve(port, newest.subscribe()))),
        OptionFuture::from(bucket.map(|bucket| upload(bucket, newest.subscribe()))),
    );
}

fn bulletin(outbox: &Outbox, handovers: Vec<SignedHeader>) -> Bytes {
    let Progress { phase, accepted, evidence, .. } = outbox.progress.borrow().clone();
    let halt = (phase == Phase::Halted, evidence.as_deref());
    let time_ms = outbox.host.clock.unix_ms();
    Bulletin::new(accepted, handovers, halt, time_ms, &outbox.key).encode().into()
}

/// Apart from the bulletins, which must wait for no disk and no relay.
async fn keep_handovers(outbox: &Outbox, shown: &watch::Sender<Vec<SignedHeader>>) -> Infallible {
    let Outbox { host, recent, feed, .. } = outbox;
    let disk = host.disk.clone();
    let saved = host.workers.run(Lane::Background, move || disk.read(HANDOVERS_FILE)).await;
    let mut saved = saved.ok().flatten().unwrap_or_default();
    let by_batch = |signed: &SignedHeader| (signed.header.batch, *signed);
    let sound = sound_handovers(&saved, Keyring::clone(&feed.keyring()));
    let mut all = BTreeMap::<BatchNumber, _>::from_iter(sound.iter().map(by_batch));
    let mut has_asked = false;
    loop {
        let accepted = recent.borrow().clone().into_iter().map(|(accepted, _)| accepted.signed);
        all.extend(accepted.filter(|it| it.header.hands_over()).map(|it| by_batch(&it)));
        let now = Vec::from_iter(all.values().copied());
        shown.send_replace(now.clone());
        let bytes = Vec::from_iter(now.iter().flat_map(Encoded::encode));
        if bytes != saved {
            let (disk, written) = (host.disk.clone(), bytes.clone());
            let save = move || disk.replace(HANDOVERS_FILE, &written);
            if host.workers.run(Lane::Background, save).await.is_ok() {
                saved = bytes;
            }
        }
        // For those from before it had peers.
        if !has_asked && let Ok(Ok(earlier)) = timeout(PATIENCE, feed.handovers()).await {
            let keyring = feed.keyring();
            for signed in earlier.iter().filter(|it| keyring.check(it).is_ok()) {
                all.entry(signed.header.batch).or_insert(*signed);
            }
            has_asked = true;
        }
        sleep(EVERY).await;
    }
}

/// Peers would take a damaged one for a forgery. The relays give it again.
fn sound_handovers(file: &[u8], mut keyring: Keyring) -> Vec<SignedHeader> {
    let sound = |bytes| {
        let signed = SignedHeader::decode(bytes).ok().filter(|it| keyring.check(it).is_ok());
        match signed {
            Some(SignedHeader { header, .. }) => keyring.introduce(header.key_id, header.next_key),
            None => tracing::warn!("a header in data/{HANDOVERS_FILE} is damaged, and is dropped"),
        }
        signed
    };
    file.chunks(SignedHeader::BYTES).filter_map(sound).collect()
}

async fn serve(port: PublicServer, newest: watch::Receiver<Bytes>) {
    let answer = move |request: Request| {
        let name = request.uri().path().trim_start_matches('/');
        ready(match request.method() == Method::GET && Bulletin::NAMES.contains(&name) {
            true => Ok(reply::with_headers(
                [(header::CACHE_CONTROL, "no-store")],
                reply::typed(reply::JSON, newest.borrow().clone()),
            )),
            false => Err(Refusal::no_route()),
        })
    };
    port.serve(answer, CancellationToken::new()).await;
}

async fn upload(bucket: Arc<dyn Objects>, mut newest: watch::Receiver<Bytes>) {
    let mut turn = 0;
    let mut was_failing = false;
    loop {
        let bytes = newest.borrow_and_update().clone();
        let replace = async {
            bucket.remove(Bulletin::NAMES[turn]).await?;
            bucket.create(Bulletin::NAMES[turn], bytes).await.map(drop)
        };
        let done = timeout(PATIENCE, replace).await.map_err(|_| "no answer in time".to_owned());
        let done = done.and_then(|done| done.map_err(|error: StoreError| error.to_string()));
        match &done {
            // Only now, so that a failing bucket keeps the last that it took.
            Ok(()) => turn = 1 - turn,
            Err(error) if !was_failing => tracing::warn!(error, "cannot publish for its peers"),
            Err(_) => {}
        }
        was_failing = done.is_err();
        if newest.changed().await.is_err() {
            return;
        }
    }
}
