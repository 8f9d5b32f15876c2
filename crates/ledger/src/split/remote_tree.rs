//! A head's tree while all of its workers are level: it deals the rows, and joins their answers.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{select_all, try_join_all};
use rootbook_feed::Inserts;
use rootbook_io::{Lane, reached};
use rootbook_protocol::{AssetList, BatchNumber, Header, LedgerId, Published, SliceRange, Slicing};
use rootbook_raft::LogId;
use rootbook_replica::{Part, PartitionedRows, Partitioner, RowKeys, StageError, Staged};
use rootbook_submit::{BadRows, Kind, RowsChunk};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_util::task::AbortOnDropHandle;

use super::link::{Link, out_of_turn};
use super::messages::{Order, Reply};
use crate::node::Node;
use crate::node::timings::Stage;
use crate::rules::execute::{Executed, Execution, reader};
use crate::rules::limits::Movement;
use crate::rules::quorum::Report;

pub struct Worker {
    pub name: String,
    pub range: SliceRange,
    pub link: Link<Order, Reply>,
    /// All that it has told of its newest batch, each time for each of its slices.
    pub writes: Vec<Vec<Bytes>>,
}

/// After an error it is of no more use.
pub struct RemoteTree {
    node: Arc<Node>,
    /// In the order of their slices.
    workers: Vec<Worker>,
    ledger: LedgerId,
    slicing: Slicing,
    /// The newest published batch and the staged ones, each with its list.
    batches: BTreeMap<BatchNumber, Arc<AssetList>>,
    /// Of the open batch.
    partitioner: Option<Partitioner>,
    keys: RowKeys,
    published: UnboundedSender<Arc<Published>>,
    _publishing: AbortOnDropHandle<()>,
}

type Listed = Result<Arc<AssetList>, StageError>;

/// How far a command has come when the head's own threads are done with it.
#[expect(clippy::large_enum_variant, reason = "it is matched at once, and never kept")]
enum Begun {
    Ended(Executed),
    /// With the batch's list, or why it fails whatever the workers say.
    Closing(Kind, Listed),
}

impl RemoteTree {
    pub(super) fn new(
        node: Arc<Node>,
        workers: Vec<Worker>,
        at: &Header,
        assets: AssetList,
    ) -> Self {
        let (published, mut unsent) = unbounded_channel::<Arc<Published>>();
        let outboxes = Vec::from_iter(workers.iter().map(|worker| worker.link.outbox.clone()));
        let archiver = node.clone();
        // If every head lost a batch in a crash, they must compute it again. So until then it stays
        // staged in the workers, who can undo nothing else.
        let publishing = async move {
            while let Some(published) = unsent.recv().await {
                archiver.history.until_durable(published.batch()).await;
                let order = Order::Publish(Box::new(Published::clone(&published)));
                outboxes.iter().for_each(|outbox| outbox.send(&order));
            }
        };
        Self {
            node,
            workers,
            ledger: at.ledger,
            slicing: at.slicing,
            batches: [(at.batch, Arc::new(assets))].into(),
            partitioner: None,
            keys: RowKeys::default(),
            published,
            _publishing: AbortOnDropHandle::new(tokio::spawn(publishing)),
        }
    }

    /// Adds rows to the open batch, or opens one with them. Blocks, but waits for no worker.
    pub fn apply(&mut self, kind: Kind, chunks: &[RowsChunk]) {
        // The close repeats any error.
        if let Ok(partitioned) = self.opened(kind).partition(chunks, reader(kind)) {
            self.send_rows(&[partitioned], Order::Rows);
        }
    }

    /// Leaves no batch open. It reports a new header as soon as it has one, ahead of the deltas.
    pub async fn execute(
        mut self: Box<Self>,
        position: LogId,
        execution: Box<Execution>,
    ) -> io::Result<(Box<Self>, Executed)> {
        let node = self.node.clone();
        let begin = move || (self.begin(&execution), self, execution);
        let (begun, mut tree, execution) = node.host.workers.run(Lane::Compute, begin).await;
        let (kind, listed) = match begun {
            Begun::Ended(executed) => return Ok((tree, executed)),
            Begun::Closing(kind, listed) => (kind, listed),
        };
        node.timings.reach(position, Stage::Tagged);
        reached!("head: it has sent a close to its workers");

        let has_limits = execution.has_limits() && listed.is_ok();
        let closed = try_join_all(tree.workers.iter_mut().map(|it| it.closed(has_limits))).await?;
        let refusal = BadRows::join(closed.iter().filter_map(|part| part.as_ref().err().cloned()));
        let batch = tree.newest_staged().0 + 1;
        let assets = match (listed, refusal) {
            (Ok(assets), None) => Ok(assets),
            (Ok(_), Some(bad_rows)) => Err(StageError::Refused(bad_rows)),
            (Err(full), refusal) => Err(full.or_earlier(refusal)),
        };
        let (assets, execution) = match assets {
            Ok(assets) if has_limits => {
                let parts = closed.iter().flatten().map(|(_, movement)| movement);
                within_limits(&node, execution, assets, Movement::sum(parts)).await
            }
            assets => (assets.map_err(|error| failed(&execution, error)), execution),
        };
        let assets = match assets {
            Ok(assets) => assets,
            Err(rejected) => {
                reached!("head: a worker refuses a batch");
                let staging = tree.workers.iter_mut().zip(closed).filter(|(_, part)| part.is_ok());
                try_join_all(staging.map(|(worker, _)| worker.deltas()).collect::<Vec<_>>())
                    .await?;
                tree.discard_after(batch - 1);
                return Ok((tree, rejected));
            }
        };
        let parts = closed.into_iter().flatten().map(|(part, _)| part);
        let staged = Staged::join((batch, tree.slicing), kind, assets.clone(), parts);
        let mut executed = execution.conclude(&node.keys.secret, staged);
        node.report(Report { position, result: executed.result });
        reached!("head: it has a result, and no deltas yet");

        let deltas = try_join_all(tree.workers.iter_mut().map(Worker::deltas)).await?;
        let (writes, inserts): (Vec<_>, Vec<_>) = deltas.into_iter().unzip();
        let ranges = Vec::from_iter(tree.workers.iter().map(|worker| worker.range));
        let (keys, head, ledger) = (take(&mut tree.keys), node.clone(), tree.ledger);
        let expand = move || {
            let staged = &mut executed.candidate.as_mut().expect("the batch was staged").staged;
            let slices = ranges.iter().zip(&writes).flat_map(|(range, writes)| {
                range.slices().enumerate().map(move |(nth, slice)| (slice, nth, writes))
            });
            let open = head.host.workers.map(slices, |(slice, nth, writes)| {
                let place = (batch, slice, head.keys.secret.blinder(&ledger, batch, slice));
                keys.delta(place, writes.iter().map(|told| &told[nth][..]), &staged.table[slice])
            });
            staged.open = open.into_iter().collect::<Result<_, _>>().map_err(io::Error::other)?;
            staged.inserts = inserts.concat();
            io::Result::Ok(executed)
        };
        let executed = node.host.workers.run(Lane::Compute, expand).await?;
        tree.batches.insert(batch, assets);
        Ok((tree, executed))
    }

    fn begin(&mut self, execution: &Execution) -> Begun {
        let node = self.node.clone();
        let executed = match execution.without_tree(&*node.host.workers, &node.keys.secret) {
            Ok(result) => result.into(),
            Err(kind) => match self.close(kind, execution) {
                Ok(listed) => return Begun::Closing(kind, listed),
                Err(error) => failed(execution, error),
            },
        };
        self.discard_after(self.newest_staged().0);
        Begun::Ended(executed)
    }

    fn close(&mut self, kind: Kind, execution: &Execution) -> Result<Listed, StageError> {
        let last = self.opened(kind).partition(execution.unapplied(), reader(kind))?;
        let (listed, assets) = match self.partitioner.take().expect("it is open").finish() {
            Err(full) if full.awaits_slices() => {
                self.send_rows(&[last], |rows| Order::Close {
                    rows,
                    wants_movement: false,
                    assets: None,
                });
                return Ok(Err(full));
            }
            finished => finished?,
        };
        let longer = (assets.count() > self.newest_staged().1.count()).then_some(&*assets);
        self.send_rows(&[last, listed], |rows| Order::Close {
            rows,
            wants_movement: execution.has_limits(),
            assets: longer.cloned(),
        });
        Ok(Ok(assets))
    }

    fn opened(&mut self, kind: Kind) -> &mut Partitioner {
        let partitioner = self.partitioner.take().unwrap_or_else(|| {
            let (Node { host, keys, settings, .. }, (newest, assets)) =
                (&*self.node, self.newest_staged());
            for Worker { range, link, .. } in &self.workers {
                let blinder = |slice| keys.secret.blinder(&self.ledger, newest + 1, slice);
                link.outbox
                    .send(&Order::Open { kind, blinders: range.slices().map(blinder).collect() });
            }
            let tagging = (&keys.secret, self.slicing);
            Partitioner::new(host.workers.clone(), &settings.replica, tagging, kind, assets.clone())
        });
        self.partitioner.insert(partitioner)
    }

    fn send_rows(&mut self, partitioned: &[PartitionedRows], order: impl Fn(Bytes) -> Order) {
        for Worker { range, link, .. } in &self.workers {
            let mut rows = Vec::new();
            partitioned.iter().for_each(|partitioned| partitioned.encode(*range, &mut rows));
            link.outbox.send(&order(rows.into()));
        }
        partitioned.iter().for_each(|partitioned| self.keys.note(partitioned));
    }

    fn newest_staged(&self) -> (BatchNumber, &Arc<AssetList>) {
        let (batch, assets) = self.batches.last_key_value().expect("the published one stays");
        (*batch, assets)
    }

    /// Drops the staged batches after `batch`, and the open one.
    pub fn discard_after(&mut self, batch: BatchNumber) {
        (self.partitioner, self.keys) = (None, RowKeys::default());
        self.batches.split_off(&(batch + 1));
        self.workers.iter().for_each(|it| it.link.outbox.send(&Order::Discard { after: batch }));
    }

    pub fn publish(&mut self, published: Arc<Published>) {
        self.batches = self.batches.split_off(&published.batch());
        _ = self.published.send(published);
    }

    /// Returns once a link has ended between commands. Safe to cancel.
    pub async fn broken(&mut self) -> io::Error {
        let ended = self.workers.iter_mut().map(|worker| {
            async { worker.next(|_| None::<()>).await.expect_err("no reply is expected") }.boxed()
        });
        select_all(ended).await.0
    }
}

async fn within_limits(
    node: &Arc<Node>,
    execution: Box<Execution>,
    assets: Arc<AssetList>,
    movement: Movement,
) -> (Result<Arc<AssetList>, Executed>, Box<Execution>) {
    let workers = node.host.workers.clone();
    let check = move || match execution.breach(&*workers, &assets, &movement) {
        Some(rejected) => (Err(rejected), execution),
        None => (Ok(assets), execution),
    };
    node.host.workers.run(Lane::Compute, check).await
}

fn failed(execution: &Execution, error: StageError) -> Executed {
    execution.fail(error).ok().expect("a head has no tree to damage")
}

impl Worker {
    /// With no limits, the movement is empty.
    async fn closed(&mut self, has_limits: bool) -> io::Result<Result<(Part, Movement), BadRows>> {
        let moved = |reply| match reply {
            Reply::Moved(movement) => Some(Ok(movement)),
            Reply::Refused(bad_rows) => Some(Err(bad_rows)),
            _ => None,
        };
        let movement = if has_limits { self.next(moved).await? } else { Ok(Movement::default()) };
        Ok(match movement {
            Ok(movement) => self.part().await?.map(|part| (part, movement)),
            Err(bad_rows) => Err(bad_rows),
        })
    }

    async fn part(&mut self) -> io::Result<Result<Part, BadRows>> {
        let slices = self.range.slices().count();
        self.next(|reply| match reply {
            Reply::Closed { table, rows_digests } if table.len() == slices => {
                Some(Ok(Part { table, rows_digests, ..Part::default() }))
            }
            Reply::Refused(bad_rows) => Some(Err(bad_rows)),
            _ => None,
        })
        .await
    }

    /// All of the batch's writes.
    async fn deltas(&mut self) -> io::Result<(Vec<Vec<Bytes>>, Vec<Inserts>)> {
        let slices = self.range.slices().count();
        let expected = |reply| match reply {
            Reply::Deltas(last, inserts) if last.len() == slices => Some((last, inserts)),
            _ => None,
        };
        let (last, inserts) = self.next(expected).await?;
        self.writes.push(last);
        Ok((take(&mut self.writes), inserts))
    }

    /// The next reply but for writes, which must be what `expected` takes. Safe to cancel.
    async fn next<T>(&mut self, expected: impl Fn(Reply) -> Option<T>) -> io::Result<T> {
        let reply = loop {
            match self.link.next().await {
                Ok(Reply::Opened) => self.writes.clear(),
                Ok(Reply::Writes(told)) if told.len() == self.range.slices().count() => {
                    self.writes.push(told)
                }
                other => break other.and_then(|reply| expected(reply).ok_or_else(out_of_turn)),
            }
        };
        reply.map_err(|error| io::Error::other(format!("{}: {error}", self.name)))
    }
}
