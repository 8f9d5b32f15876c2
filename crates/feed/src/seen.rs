//! How members show the newest header that they have seen, so that a ledger node whose disk was
//! rolled back finds out before it signs a fork. A relay also shows the newest fence that it was told of.

use std::convert::Infallible;
use std::time::Duration;

use rootbook_io::{Damage, Disk, Host, Lane};
use rootbook_protocol::SignedHeader;
use rootbook_rpc::header::HeaderMap;
use rootbook_rpc::{CallError, Method, Peer, Request, Response, Role, Route, reply};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::calls::{UNCONFIRMED, joined};

/// The request header in which a caller shows the newest signed header that it has seen.
pub const SEEN: &str = "rootbook-seen";
/// In a call to [`Route::Seen`] and in a relay's answer: the log index of the newest fence known.
const FENCE: &str = "rootbook-newest-fence";
/// Holds that index and its complement, so that damage makes up none.
const FENCE_FILE: &str = "newest-fence";
/// Between two writes of that file.
const FENCE_PAUSE: Duration = Duration::from_millis(200);

/// What the caller shows in [`SEEN`], with its signature not yet checked.
pub fn seen_header(request: &Request) -> Option<SignedHeader> {
    request.headers().get(SEEN)?.to_str().ok()?.parse().ok()
}

/// A follower's answer, if `request` asks for the `newest` header that it knows of.
///
/// Genesis contradicts no history, so it is shown only if the follower `has_stored` a header. The
/// ledger takes one that had a header, and has none after a power cut, for one that lost its disk.
pub fn answer_rollback_check(
    request: &Request,
    has_stored: impl FnOnce() -> bool,
    is_unconfirmed: impl FnOnce() -> bool,
    newest: impl FnOnce() -> Option<SignedHeader>,
) -> Option<Response> {
    let is_asked = (request.method(), request.uri().path()) == (&Method::GET, Route::Seen.path());
    is_asked.then(|| {
        let has_stored = has_stored();
        let shown = newest().filter(|signed| signed.header.batch > 0 || has_stored);
        let mut answer = reply::bytes(joined(shown.as_slice()));
        if !has_stored || is_unconfirmed() {
            answer.headers_mut().insert(UNCONFIRMED, 1.into());
        }
        answer
    })
}

fn kept_fence(file: &[u8]) -> Option<u64> {
    let index = u64::from_be_bytes(*file.first_chunk()?);
    (*file == *encoded(index)).then_some(index)
}

/// Blocks.
pub(crate) fn check_fence(data: &dyn Disk) -> std::io::Result<Option<Damage>> {
    let damaged = data.read(FENCE_FILE)?.filter(|file| kept_fence(file).is_none());
    Ok(damaged.map(|_| Damage::in_whole(FENCE_FILE, "it fails its check")))
}

/// The newest fence that ledger nodes have told a relay of.
pub(crate) struct NewestFence(watch::Sender<u64>);

impl NewestFence {
    pub async fn read(host: &Host) -> Self {
        let disk = host.disk.clone();
        let read = move || kept_fence(&disk.read(FENCE_FILE).ok()??);
        Self(watch::Sender::new(host.workers.run(Lane::Disk, read).await.unwrap_or(0)))
    }

    /// Writes each newer one to the disk, since a relay may well restart together with the ledger.
    pub async fn keep(&self, host: &Host) -> Infallible {
        let mut newest = self.0.subscribe();
        let mut kept = *newest.borrow();
        loop {
            drop(newest.wait_for(|&index| index > kept).await);
            let (index, disk) = (*newest.borrow(), host.disk.clone());
            let write = move || disk.replace(FENCE_FILE, &encoded(index));
            if host.workers.run(Lane::Disk, write).await.is_ok() {
                kept = index;
            }
            sleep(FENCE_PAUSE).await;
        }
    }

    /// Takes any newer one from `request`, and adds the newest to its `answer`.
    pub fn swap(&self, caller: Role, request: &Request, mut answer: Response) -> Response {
        let told = if caller == Role::Ledger { fence_in(request.headers()) } else { 0 };
        self.0.send_modify(|newest| *newest = told.max(*newest));
        answer.headers_mut().insert(FENCE, (*self.0.borrow()).into());
        answer
    }
}

fn encoded(index: u64) -> Vec<u8> {
    [index, !index].map(u64::to_be_bytes).concat()
}

/// Tells `relay` of the fence at `index`, and gives the newest that it knows of. 0 means none.
pub async fn swap_newest_fence(
    relay: &Peer,
    index: u64,
    timeout: Duration,
) -> Result<u64, CallError> {
    let answer = relay.get(Route::Seen.path()).header(FENCE, index).timeout(timeout).send().await?;
    let newest = fence_in(answer.headers());
    answer.bytes(SignedHeader::BYTES).await.map(|_| newest)
}

fn fence_in(headers: &HeaderMap) -> u64 {
    headers.get(FENCE).and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0)
}
