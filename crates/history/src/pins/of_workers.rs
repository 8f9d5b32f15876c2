//! A split ledger node's pins. Its workers keep them, and its head answers for them all, so nobody
//! else need know that it is split.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{CallError, Peer, Refusal, Request, Response, Route, Transport};
use rootbook_rpc::{parse, read_json, reply};

use super::serve::ORDER_LIMIT_BYTES;
use crate::{Catalog, Listed, Order, Orders};

/// Less than the head's own callers wait.
const TIMEOUT: Duration = Duration::from_secs(2);
const SILENCE: Duration = Duration::from_secs(10);

/// [`Pins::handle`](super::Pins::handle), for the head that has `transport` and started with the
/// workers `in_use`.
pub async fn answer_for_workers(
    transport: &Transport,
    in_use: &[String],
    request: Request,
) -> Result<Response, Refusal> {
    let (method, uri, roster) =
        (request.method().clone(), request.uri().clone(), transport.roster());
    let workers = roster.workers_of(transport.name()).map(|worker| transport.peer(&worker.name));
    let mut workers = Vec::from_iter(workers);
    // Earlier workers may still have pins. Later ones have none yet, and need not be running.
    if let Some(last) = workers.iter().rposition(|it| in_use.iter().any(|name| name == it.name())) {
        workers.truncate(last + 1);
    }
    let holder = match Route::find(&method, uri.path())? {
        _ if workers.is_empty() => return Err(Refusal::unavailable("the roster lists no workers")),
        (Route::Pins, _) => return Ok(reply::json(&join(catalogs(&workers).await?))),
        (Route::OrderPin, _) => {
            let order: Order = read_json(request, ORDER_LIMIT_BYTES).await?;
            let give = async |worker| order.give(worker).await.map_err(failed(worker));
            return try_join_all(workers.iter().map(give)).await.map(|_| reply::empty());
        }
        (Route::Pin, [batch, ..]) => {
            let (batch, catalogs) = (parse(batch, "the batch")?, catalogs(&workers).await?);
            let holders =
                workers.iter().zip(&catalogs).filter_map(|(it, has)| Some((it, has.pin(batch)?)));
            holders.max_by_key(|(_, pin)| cosigning(pin)).map(|(worker, _)| worker.clone())
        }
        (Route::PinSlice, [_, slice, _]) => {
            let worker = roster.worker_holding(transport.name(), parse(slice, "the slice")?);
            worker.map(|worker| transport.peer(&worker.name))
        }
        _ => return Err(Refusal::no_route()),
    };
    let holder = holder.ok_or_else(|| Refusal::not_found("that is not pinned here"))?;
    let answer = holder.get(uri.path()).timeout(TIMEOUT).send().await.map_err(failed(&holder))?;
    Ok(reply::stream(answer.into_stream(SILENCE)))
}

/// A worker that is silent may have anything, so the head then says nothing.
async fn catalogs(workers: &[Peer]) -> Result<Vec<Catalog>, Refusal> {
    let ask = async |worker: &Peer| {
        worker.get(Route::Pins.path()).timeout(TIMEOUT).json().await.map_err(failed(worker))
    };
    try_join_all(workers.iter().map(ask)).await
}

fn failed(worker: &Peer) -> impl FnOnce(CallError) -> Refusal {
    move |error| Refusal::unavailable(format!("{}: {error}", worker.name()))
}

fn cosigning(pin: &Listed) -> (bool, usize) {
    (pin.is_cosigned, pin.cosigners)
}

fn join(catalogs: Vec<Catalog>) -> Catalog {
    let times = catalogs.iter().map(|catalog| catalog.schedule).collect::<Option<Vec<_>>>();
    let schedule = times.and_then(|times| times.into_iter().min_by_key(|time| time.now_ms));
    let orders = Orders::from_iter(catalogs.iter().flat_map(|it| it.orders.iter().copied()));
    let mut pins = BTreeMap::<BatchNumber, Listed>::new();
    let (mut genesis, mut awaited) = (Vec::new(), Vec::new());
    for catalog in catalogs {
        genesis.extend(catalog.genesis);
        awaited.extend(catalog.awaited);
        for mut pin in catalog.pins {
            if let Some(other) = pins.remove(&pin.batch) {
                (pin.is_cosigned, pin.cosigners) = cosigning(&pin).max(cosigning(&other));
                pin.until_ms = pin.until_ms.min(other.until_ms);
                pin.promised_ms = pin.promised_ms.min(other.promised_ms);
                pin.slices.extend(other.slices);
                pin.slices.sort();
                pin.unread.extend(other.unread);
                pin.unread.sort();
                pin.bytes += other.bytes;
                pin.trouble = pin.trouble.or(other.trouble);
            }
            pins.insert(pin.batch, pin);
        }
    }
    Catalog {
        pins: pins.into_values().collect(),
        orders: orders.all().to_vec(),
        genesis,
        awaited,
        schedule,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_lists_the_unread_slices_of_all_its_workers() {
        let of_worker = |slice| Catalog {
            pins: vec![Listed::example(BatchNumber(1), Vec::new(), vec![slice])],
            ..Catalog::default()
        };
        let joined = join(vec![of_worker(0), of_worker(1)]);
        assert_eq!(joined.pins[0].unread, [0, 1]);
    }
}
