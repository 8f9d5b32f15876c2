//! `/v1/roster`, by which signed rosters pass from member to member. Every port answers it.
//!
//! `GET ?after=EDITION` gives a later roster, or 204. `POST` offers one, and is answered once that
//! or a later one is saved and in force.
//!
//! A roster is only text here. Whoever keeps the member's folder checks and saves it.

use std::sync::Arc;

use bytes::Bytes;
use http::Method;
use parking_lot::Mutex;
use rootbook_protocol::Trust;
use tokio::sync::{mpsc, oneshot};

use crate::{Refusal, Request, Response, query, read_body, reply};

/// Room for some 5,000 members, and the trust file that lists them.
pub const MAX_ROSTER_BYTES: usize = 2 << 20;

/// A roster that was posted, and where to say why it is refused.
pub type RosterOffer = (Bytes, oneshot::Sender<Result<(), String>>);

/// The signed roster that this member hands out, and the queue of those that it is offered.
#[derive(Default)]
pub struct RosterSync {
    shown: Mutex<(u64, Option<Bytes>)>,
    announced: Mutex<Option<Arc<Trust>>>,
    offers: Mutex<Option<mpsc::Sender<RosterOffer>>>,
}

impl RosterSync {
    /// Notes the edition in force, and gives `text` to whoever has an earlier one.
    pub fn show(&self, edition: u64, text: Option<Bytes>) {
        *self.shown.lock() = (edition, text);
    }

    pub fn edition(&self) -> u64 {
        self.shown.lock().0
    }

    pub fn text(&self) -> Option<Bytes> {
        self.shown.lock().1.clone()
    }

    pub fn announce(&self, trust: Option<Trust>) {
        *self.announced.lock() = trust.map(Arc::new);
    }

    /// The trust file that goes with the edition in force. Nothing may be believed on its word.
    pub fn announced(&self) -> Option<Arc<Trust>> {
        self.announced.lock().clone()
    }

    pub fn offers(&self) -> mpsc::Receiver<RosterOffer> {
        let (sender, receiver) = mpsc::channel(1);
        *self.offers.lock() = Some(sender);
        receiver
    }

    pub(crate) async fn answer(&self, request: Request) -> Result<Response, Refusal> {
        if request.method() == Method::GET {
            let after = query(request.uri(), "after")?.unwrap_or(0);
            let (edition, text) = self.shown.lock().clone();
            return Ok(text.filter(|_| edition > after).map_or_else(reply::empty, reply::bytes));
        }
        if request.method() != Method::POST {
            return Err(Refusal::no_route());
        }
        self.offer(read_body(request, MAX_ROSTER_BYTES).await?).await?;
        Ok(reply::empty())
    }

    /// Returns once this roster or a later one is in force here, or it is refused.
    pub async fn offer(&self, text: Bytes) -> Result<(), Refusal> {
        let offers = self.offers.lock().clone().ok_or_else(Refusal::no_route)?;
        let (sender, outcome) = oneshot::channel();
        offers.send((text, sender)).await.map_err(Refusal::unavailable)?;
        outcome.await.map_err(Refusal::unavailable)?.map_err(Refusal::bad_request)
    }
}
