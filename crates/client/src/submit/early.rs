//! Uploading a request while its ticket is still being asked for.
//!
//! The ticket is at the front of a request, but it is nearly always the one that the last answer
//! foretold. So all but the last byte goes out on that guess. A leader does nothing with a request
//! that is cut short, and the last byte follows only if the request turns out to be the very one
//! that would have been sent anyway. A wrong guess therefore costs a connection and nothing else.

use std::io;

use bytes::Bytes;
use futures::{StreamExt, stream};
use rootbook_wire::header::CONTENT_LENGTH;
use rootbook_wire::{Body, Call, CallError, Peer, Reply};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::api::NEXT_TICKET_HEADER;
use super::request::{Attempt, Request};

/// The leader, term and ticket that the next submit will get if nothing else happens meanwhile.
pub(super) struct Forecast {
    pub peer: Peer,
    pub attempt: Attempt,
}

impl Forecast {
    /// From the reply to a submit in `term`. It holds once that submit is decided.
    pub fn read(peer: &Peer, term: u64, reply: &Reply) -> Option<Self> {
        let ticket = reply.headers().get(NEXT_TICKET_HEADER)?.to_str().ok()?.parse().ok()?;
        Some(Self { peer: peer.clone(), attempt: Attempt { ticket, term } })
    }
}

/// A request that lacks its last byte. Dropping it breaks it off.
pub(super) struct EarlyUpload {
    leader: Peer,
    /// It covers the rows too, through their digest.
    preamble: Bytes,
    release: oneshot::Sender<()>,
    reply: AbortOnDropHandle<Result<Reply, CallError>>,
}

impl EarlyUpload {
    pub fn start(leader: &Peer, request: &Request, call: impl FnOnce(Body) -> Call) -> Self {
        let [preamble, mut rows] = request.encode();
        let length = preamble.len() + rows.len();
        let last_byte = rows.split_off(rows.len() - 1);
        let (release, released) = oneshot::channel();
        let held = async move { released.await.map(|()| last_byte).map_err(io::Error::other) };
        let body = stream::iter([preamble.clone(), rows]).map(Ok).chain(stream::once(held));
        let call = call(Body::stream(body)).header(CONTENT_LENGTH, length);
        let reply = AbortOnDropHandle::new(tokio::spawn(call.send()));
        Self { leader: leader.clone(), preamble, release, reply }
    }

    /// Finishes the upload if it is of `request` to `leader`, and has not failed already.
    pub fn finish(
        self,
        leader: &Peer,
        request: &Request,
    ) -> Option<impl Future<Output = Result<Reply, CallError>> + use<>> {
        let is_same = self.leader.name() == leader.name() && self.preamble == request.encode()[0];
        if !is_same || self.reply.is_finished() {
            return None;
        }
        self.release.send(()).ok()?;
        Some(async { self.reply.await.map_err(|error| CallError::Broken(error.to_string()))? })
    }
}
