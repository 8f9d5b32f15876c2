//! A worker's process: a replica of one key range, which does as its head says.
//!
//! It keeps only segments, and has no key that signs. Whatever goes wrong, it ends the
//! link, and the next link begins with a restore. With no link it follows its head's archive, so a
//! node that is being split goes on computing until its new workers are level.

use std::future::{pending, ready};
use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rootbook_feed::{FeedClient, LiveTrust, Pieces as _, Sources};
use rootbook_io::{Host, Lane, reached};
use rootbook_protocol::{BatchNumber, Encoded, SignedHeader, SliceRange};
use rootbook_replica::{Hurry, Pieces, Pinned, Reader, Replica, RestoreError, StageError};
use rootbook_rpc::{
    Caller, Method, NodeStatus, PortKind, Refusal, Request, Response, Role, Route, State,
};
use rootbook_rpc::{Peer, Transport, parse, query, reply, upgrade};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::cells::serve_cells;
use super::link::{Link, Outbox, out_of_turn};
use super::messages::{Order, Reply};
use super::pieces::HeadsBlinders;
use super::states::NO_ROOM;
use crate::rollback::is_witness;
use crate::rules::limits::Movement;
use crate::status::Status;
use crate::{Error, Settings};

/// A few kB, which is all that is then left for the close. Fewer would only wake the head more
/// often.
const ROWS_PER_WRITES_REPLY: usize = 512;

/// A head that has lost a link calls again sooner than this.
const FOLLOWING_PAUSE: Duration = Duration::from_millis(250);

type Links = UnboundedReceiver<Link<Reply, Order>>;

struct Worker {
    host: Host,
    name: String,
    head: Peer,
    range: SliceRange,
    largest_batch: u64,
    feed: FeedClient,
    reader: Reader,
    hurry: Hurry,
    pieces: Pieces,
    links: UnboundedSender<Link<Reply, Order>>,
    state: Mutex<(State, Option<String>)>,
}

/// Runs until `shutdown`. Its head and its key range are those of its own entry in the roster. One
/// that halts keeps running, to say why.
pub async fn run_worker(
    host: Host,
    transport: Transport,
    trust: LiveTrust,
    mut settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    settings.replica.slices = Some(place(&transport)?.1);
    let replica = Replica::new(host.clone(), settings.of_tree());
    run_worker_on(replica, host, transport, trust, settings, shutdown).await
}

/// [`run_worker`], on a new replica of its key range that the caller has kept a reader of.
pub async fn run_worker_on(
    replica: Replica,
    host: Host,
    transport: Transport,
    trust: LiveTrust,
    settings: Settings,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let ((head, range), (links, new_links)) = (place(&transport)?, unbounded_channel());
    let feed =
        FeedClient::new(&host, transport.clone(), trust, Sources::Ledgers, settings.feed.client);
    let worker = Arc::new(Worker {
        name: transport.name().into(),
        range,
        largest_batch: settings.replica.store.largest_batch,
        feed,
        reader: replica.reader(),
        hurry: replica.hurry(),
        pieces: Pieces::new(&host, replica.reader(), HeadsBlinders(transport.peer(&head))),
        links,
        state: Mutex::new((State::Joining, Some(format!("waiting for {head}")))),
        head: transport.peer(&head),
        host,
    });
    let port = transport.listen().await?.with_kind(PortKind::Worker);
    let (watched, served) = (worker.clone(), worker.clone());
    let _answering = transport.vitals().answer_from(move || ready(watched.status()));
    let upkeep = replica.upkeep(None, shutdown.clone());
    let handler = move |caller, request| served.clone().answer(caller, request).boxed();
    tokio::join!(
        biased;
        shutdown.run_until_cancelled(worker.work(Box::new(replica), new_links)),
        port.serve(handler, shutdown.clone()),
        upkeep,
    );
    Ok(())
}

fn place(transport: &Transport) -> io::Result<(String, SliceRange)> {
    let roster = transport.roster();
    let place =
        roster.named(transport.name()).and_then(|it| Some((it.head()?.into(), it.slices()?)));
    place.ok_or_else(|| io::Error::other("the roster does not list it as a worker"))
}

impl Worker {
    async fn work(&self, mut replica: Box<Replica>, mut links: Links) {
        let mut next = None;
        let error = loop {
            let link = match next.take() {
                Some(link) => link,
                None => match self.follow_until_called(&mut replica, &mut links).await {
                    Ok(link) => link,
                    Err(error) => break error,
                },
            };
            match self.serve(replica, link, &mut links).await {
                Ok(ended) => (replica, next) = ended,
                Err(error) => break error,
            }
        };
        drop(links);
        tracing::error!("this worker has halted: {error}");
        *self.state.lock() = (State::Halted, Some(format!("it cannot restore its tree: {error}")));
        pending().await
    }

    async fn follow_until_called(
        &self,
        replica: &mut Replica,
        links: &mut Links,
    ) -> Result<Link<Reply, Order>, RestoreError> {
        let mut reached = None;
        loop {
            let goal = tokio::select! {
                biased;
                Some(link) = links.recv() => return Ok(link),
                goal = self.synced_after(reached) => goal,
            };
            reached!("worker: it follows its head with no link");
            self.restore(replica, goal).await?;
            reached = Some(goal.header.batch);
            let detail = format!("level, and waiting for {} to call", self.head.name());
            *self.state.lock() = (State::Joining, Some(detail));
        }
    }

    /// Waits until the head's archive has synced another batch. No crash can take that from it.
    async fn synced_after(&self, reached: Option<BatchNumber>) -> SignedHeader {
        loop {
            sleep(FOLLOWING_PAUSE).await;
            let status = self.head.get(Route::Status.path()).json::<Status>().await;
            if let Some(batch) =
                status.ok().and_then(|it| it.archived).filter(|&it| Some(it) != reached)
                && let Ok(headers) = self.feed.headers(batch, 1).await
            {
                return headers[0];
            }
        }
    }

    /// Does as the head says until `link` ends. Gives any newer link that ended it.
    async fn serve(
        &self,
        mut replica: Box<Replica>,
        mut link: Link<Reply, Order>,
        links: &mut Links,
    ) -> Result<(Box<Replica>, Option<Link<Reply, Order>>), RestoreError> {
        let (mut is_level, mut next) = (false, None);
        let error = loop {
            let order = tokio::select! {
                biased;
                // The head has given up on the old one, or has restarted.
                Some(newer) = links.recv() => {
                    next = Some(newer);
                    break io::Error::other("its head has called again");
                }
                () = self.reader.damaged(), if is_level => break io::Error::other("a slice is damaged"),
                () = self.reader.out_of_room(), if is_level => break io::Error::other(NO_ROOM),
                order = link.next() => order,
            };
            match order {
                Ok(Order::Level(goal)) => {
                    let newest = self.restore(&mut replica, *goal).await?;
                    reached!("worker: it is level");
                    (is_level, *self.state.lock()) = (true, (State::Ready, None));
                    tell_oldest_segment(&replica, &link.outbox);
                    let (signed, assets) = (newest.published().signed, newest.assets().encode());
                    link.outbox
                        .send(&Reply::Level { signed: Box::new(signed), assets: assets.into() });
                }
                Ok(first) if is_level => {
                    // All that has come since the last job makes one step.
                    let waiting = std::iter::from_fn(|| link.waiting());
                    let orders = Vec::from_iter([Ok(first)].into_iter().chain(waiting));
                    let (outbox, range) = (link.outbox.clone(), self.range);
                    let job = move || (obey(&mut replica, range, orders, &outbox), replica);
                    let obeyed;
                    (obeyed, replica) = self.host.workers.run(Lane::Compute, job).await;
                    if let Err(error) = obeyed {
                        break error;
                    }
                }
                Ok(_) => break out_of_turn(),
                Err(error) => break error,
            }
        };
        tracing::info!(%error, "the link to the head has ended");
        let detail = format!("waiting for {}: {error}", self.head.name());
        *self.state.lock() = (State::Joining, Some(detail));
        Ok((replica, next))
    }

    async fn restore(
        &self,
        replica: &mut Replica,
        goal: SignedHeader,
    ) -> Result<Pinned, RestoreError> {
        reached!("worker: it begins a restore");
        let tell = |detail| *self.state.lock() = (State::Joining, Some(detail));
        // Its node is better left behind than killed for memory.
        loop {
            tokio::select! {
                biased;
                () = self.reader.out_of_room() => tell(NO_ROOM.into()),
                restored = replica.restore_from(&self.feed, goal, &tell) => return restored,
            }
            self.reader.room().await;
        }
    }

    fn status(&self) -> NodeStatus {
        let header = self.reader.newest().map(|newest| *newest.published().header());
        let (state, detail) = self.state.lock().clone();
        NodeStatus {
            batch: header.map(|header| header.batch),
            root: header.map(|header| header.post_root.to_hex()),
            id: header.map(|header| header.id),
            time_ms: header.map(|header| header.time_ms),
            detail,
            largest_batch: Some(self.largest_batch),
            ..NodeStatus::new(&self.name, Role::Worker, state)
        }
    }

    /// Emptied followers that learnt an old disk's history from here would then vouch for it. So
    /// they get nothing that the head would refuse them.
    async fn require_vouched_head(&self) -> Result<(), Refusal> {
        let status = self.head.get(Route::Status.path()).json::<Status>().await;
        match status {
            Ok(status) if status.witnessed && status.node.state != State::Halted => Ok(()),
            _ => Err(Refusal::unavailable(format!("{} is not vouched for", self.head.name()))),
        }
    }

    async fn answer(
        self: Arc<Self>,
        caller: Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        let (uri, status) = (request.uri().clone(), self.status());
        match Route::find(request.method(), uri.path())? {
            (Route::Status, _) => Ok(reply::json(&status)),
            _ if status.state == State::Halted => status.readiness(),
            (Route::Piece, [form, slice, _]) => {
                if is_witness(caller.role, &Method::GET) {
                    self.require_vouched_head().await?;
                }
                let piece = self.pieces.piece(parse(form, "the form")?, parse(slice, "the slice")?);
                Ok(reply::stream(piece.await?))
            }
            (Route::Cells, [batch, ..]) => serve_cells(&self.reader, batch).await,
            (Route::Work, _) => {
                if (caller.role, &*caller.name) != (Role::Ledger, self.head.name()) {
                    return Err(Refusal::forbidden(format!(
                        "this worker works for {}",
                        self.head.name()
                    )));
                } else if query(&uri, "slices")? != Some(self.range) {
                    return Err(Refusal::unavailable(format!("it holds slices {}", self.range)));
                } else if query(&uri, "rebuild")? == Some(true) {
                    self.reader.distrust(self.range.slices(), "its head's result was wrong");
                    return Ok(reply::empty());
                }
                upgrade(request, move |stream| {
                    let hurry = self.hurry.clone();
                    let (link, carry) = Link::over(stream, move |order| {
                        if let Order::Close { .. } = order {
                            hurry.ask();
                        }
                        true
                    });
                    _ = self.links.send(link);
                    carry.boxed()
                })
            }
            _ => Err(Refusal::no_route()),
        }
    }
}

/// Blocks, on all the compute threads.
fn obey(
    replica: &mut Replica,
    range: SliceRange,
    orders: Vec<io::Result<Order>>,
    outbox: &Outbox<Reply>,
) -> io::Result<()> {
    let mut rows = Vec::<Bytes>::new();
    for order in orders {
        match (order?, replica.open_rows().is_some()) {
            (Order::Open { kind, blinders }, false) if blinders.len() == range.slices().count() => {
                replica.open_part(kind, &blinders);
                outbox.send(&Reply::Opened);
            }
            (Order::Rows(more), true) => rows.push(more),
            (Order::Close { rows: last, wants_movement, assets }, true) => {
                rows.push(last);
                replica.take_rows(&take(&mut rows)).map_err(io::Error::other)?;
                reached!("worker: it has a batch's last rows");
                let assets = assets.map(|list| Arc::new(list.sharing(replica.staged_assets())));
                let before = wants_movement.then(|| replica.owing());
                match replica.close_part(assets) {
                    Ok(mut part) => {
                        if let Some(before) = before {
                            outbox.send(&Reply::Moved(Movement { before, after: replica.owing() }));
                        }
                        let (table, rows_digests) =
                            (take(&mut part.table), take(&mut part.rows_digests));
                        outbox.send(&Reply::Closed { table, rows_digests });
                        reached!("worker: it has sent its summaries");
                        outbox.send(&Reply::Deltas(part.unreported, part.inserts));
                    }
                    Err(StageError::Refused(bad_rows)) => outbox.send(&Reply::Refused(bad_rows)),
                    Err(damage) => return Err(io::Error::other(damage)),
                }
            }
            (Order::Discard { after }, _) => {
                rows.clear();
                replica.discard_after(after);
            }
            (Order::Publish(published), _) => {
                let other = || io::Error::other("a published batch is not the one that it staged");
                replica.publish_part(published.into()).ok_or_else(other)?;
                reached!("worker: it has published a batch");
                tell_oldest_segment(replica, outbox);
            }
            _ => return Err(out_of_turn()),
        }
    }
    if !rows.is_empty() {
        reached!("worker: a step begins");
        replica.take_rows(&rows).map_err(io::Error::other)?;
        replica.step().map_err(io::Error::other)?;
        if let Some(writes) = replica.report_writes(ROWS_PER_WRITES_REPLY) {
            outbox.send(&Reply::Writes(writes));
        }
    }
    Ok(())
}

fn tell_oldest_segment(replica: &Replica, outbox: &Outbox<Reply>) {
    if let Some(batch) = replica.reader().oldest_segment() {
        outbox.send(&Reply::OldestSegment(batch));
    }
}
