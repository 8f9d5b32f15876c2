//! The routes in [`crate::catalog`], on the members' port.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::ready;
use futures::{StreamExt, TryFutureExt, stream};
use rootbook_protocol::{Blinder, Encoded, SliceHead};
use rootbook_rpc::{Caller, Refusal, Request, Response, Route};
use rootbook_rpc::{parse, read_json, reply};

use super::{Pin, Pins};
use crate::Order;
use crate::rebuild::{STRETCH_RECORDS, Stored};

pub(super) const ORDER_LIMIT_BYTES: usize = 1024;

impl Pins {
    /// Whether `path` is one of these routes.
    pub fn serves(path: &str) -> bool {
        path.strip_prefix(Route::Pins.path())
            .is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    /// Answers any request, with 404 for a path that is not about pins. So mount it last.
    pub async fn handle(&self, _: Caller, request: Request) -> Result<Response, Refusal> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let pin = |batch| {
            let pin = self.get(parse(batch, "the batch")?);
            pin.ok_or_else(|| Refusal::not_found("that batch is not pinned here"))
        };
        match Route::find(&method, uri.path())? {
            (Route::Pins, _) => Ok(reply::json(&self.catalog())),
            (Route::OrderPin, _) => {
                let order: Order = read_json(request, ORDER_LIMIT_BYTES).await?;
                let unsaved = |error| Refusal::unavailable(format!("cannot save it: {error}"));
                self.take_orders(vec![order]).await.map(|()| reply::empty()).map_err(unsaved)
            }
            (Route::Pin, [batch, ..]) => Ok(reply::bytes(pin(batch)?.front().encode())),
            (Route::PinSlice, [batch, slice, _]) => {
                self.piece(pin(batch)?, parse(slice, "the slice")?)
            }
            _ => Err(Refusal::no_route()),
        }
    }

    /// Unchecked, since whoever asks rehashes it.
    fn piece(&self, pin: Arc<Pin>, slice: usize) -> Result<Response, Refusal> {
        if !pin.holds(slice) {
            return Err(Refusal::not_found("that slice of the batch is not here"));
        }
        let (pins, file) = (self.clone(), pin.file(slice));
        let (batch, count) = (pin.batch(), file.count());
        let head = SliceHead { batch, slice, count, blinder: Some(Blinder::ZERO) };
        let chunks = stream::iter((0..count).step_by(STRETCH_RECORDS)).map(move |first| {
            let (file, pin, still_pinned) = (file.clone(), pin.clone(), pins.clone());
            let read = pins.in_background(move |_| file.encoded(first, STRETCH_RECORDS));
            read.map_ok(Bytes::from).inspect_err(move |error| {
                if still_pinned.get(batch).is_some() {
                    pin.failed_to_read(slice, error);
                }
            })
        });
        Ok(reply::stream(stream::once(ready(Ok(head.encode().into()))).chain(chunks.buffered(2))))
    }
}
