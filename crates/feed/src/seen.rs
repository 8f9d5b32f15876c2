//! How members show the newest header that they have seen, so that a ledger node whose disk was
//! rolled back finds out before it signs a fork. A relay also shows the newest fence that it was told of.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rootbook_protocol::SignedHeader;
use rootbook_rpc::header::HeaderMap;
use rootbook_rpc::{CallError, Method, Peer, Request, Response, Role, Route, reply};

use crate::calls::joined;

/// The request header in which a caller shows the newest signed header that it has seen.
pub const SEEN: &str = "rootbook-seen";
/// In a call to [`Route::Seen`] and in a relay's answer: the log index of the newest fence known.
const FENCE: &str = "rootbook-newest-fence";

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
    newest: impl FnOnce() -> Option<SignedHeader>,
) -> Option<Response> {
    let is_asked = (request.method(), request.uri().path()) == (&Method::GET, Route::Seen.path());
    let shown = || newest().filter(|signed| signed.header.batch > 0 || has_stored());
    is_asked.then(|| reply::bytes(joined(shown().as_slice())))
}

/// The newest fence that ledger nodes have told a relay of since it started.
#[derive(Default)]
pub(crate) struct NewestFence(AtomicU64);

impl NewestFence {
    /// Takes any newer one from `request`, and adds the newest to its `answer`.
    pub fn swap(&self, caller: Role, request: &Request, mut answer: Response) -> Response {
        let told = if caller == Role::Ledger { fence_in(request.headers()) } else { 0 };
        answer.headers_mut().insert(FENCE, self.0.fetch_max(told, Relaxed).max(told).into());
        answer
    }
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
