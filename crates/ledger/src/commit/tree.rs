//! A ledger node's tree, which is in its own process or with its workers, and the jobs that it does.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootbook_io::Lane;
use rootbook_protocol::{BatchId, BatchNumber, Published, SignedHeader};
use rootbook_raft::LogId;
use rootbook_replica::Replica;
use rootbook_submit::{Kind, RowsChunk};

use crate::halt::Halt;
use crate::node::Node;
use crate::node::timings::Stage;
use crate::rules::command::Command;
use crate::rules::execute::{Damaged, Executed, Execution, Executor};
use crate::split::{RemoteTree, gather};

pub enum Tree {
    /// The whole tree is in this process.
    Own(Box<Replica>),
    /// A split node's tree, which its workers hold.
    Remote(Box<RemoteTree>),
}

/// A job has the tree until it ends.
pub type Job = BoxFuture<'static, Worked>;

pub enum Worked {
    /// With `None` for rows.
    Done(Tree, Option<Box<Executed>>),
    Damaged(Box<Replica>, Damaged),
    /// A link to a worker has ended, and the others with it.
    Lost(std::io::Error),
    /// The workers are all at this published batch.
    Gathered(Result<(Tree, Box<SignedHeader>), Halt>),
}

impl Tree {
    /// `newest` is the node's newest published batch. The job follows its view from there.
    pub fn gather(node: Arc<Node>, newest: SignedHeader) -> Job {
        let remote = |(tree, signed)| (Self::Remote(Box::new(tree)), Box::new(signed));
        gather(node, newest).map(move |gathered| Worked::Gathered(gathered.map(remote))).boxed()
    }

    pub fn apply(self, node: Arc<Node>, kind: Kind, chunks: Vec<RowsChunk>) -> Job {
        match self {
            Self::Own(replica) => compute(node, replica, None, move |it| {
                it.apply(kind, &chunks);
                Ok(None)
            })
            .boxed(),
            Self::Remote(mut tree) => {
                let apply = move || {
                    tree.apply(kind, &chunks);
                    Worked::Done(Self::Remote(tree), None)
                };
                node.host.workers.run(Lane::Compute, apply).boxed()
            }
        }
    }

    /// If there is an id to `look_up`, the header that has it is found first.
    pub fn execute(
        self,
        node: Arc<Node>,
        position: LogId,
        mut execution: Box<Execution>,
        look_up: Option<BatchId>,
    ) -> Job {
        async move {
            if let Some(id) = look_up {
                let _waiting = node.log.waiting_for_disk("an old header to be read");
                execution.saved = node.history.header_with_id(id).await.map(|signed| signed.header);
            }
            let rows = match &execution.command {
                Command::Submit(submit) => Some((submit.open.id, submit.close.digest)),
                _ => None,
            };
            let mut worked = match self {
                Self::Own(replica) => {
                    let execute = move |it: &mut Executor<'_>| it.execute(&execution).map(Some);
                    compute(node.clone(), replica, Some(position), execute).await
                }
                Self::Remote(tree) => match tree.execute(position, execution).await {
                    Ok((tree, executed)) => Worked::Done(Self::Remote(tree), Some(executed.into())),
                    Err(error) => Worked::Lost(error),
                },
            };
            if let Worked::Done(_, Some(executed)) = &mut worked {
                node.shortfalls.add(position, std::mem::take(&mut executed.shortfalls));
                let breaches = std::mem::take(&mut executed.breaches);
                rows.inspect(|&rows| node.breaches.add(rows, breaches));
            }
            worked
        }
        .boxed()
    }

    pub fn discard_after(&mut self, batch: BatchNumber) {
        match self {
            Self::Own(replica) => replica.discard_after(batch),
            Self::Remote(tree) => tree.discard_after(batch),
        }
    }

    pub fn publish(&mut self, published: Arc<Published>) {
        match self {
            Self::Own(replica) => {
                replica
                    .publish_part(published)
                    .expect("the batch that was staged is the one sealed");
            }
            Self::Remote(tree) => tree.publish(published),
        }
    }

    /// Returns once the tree cannot take its next job as it is. Safe to cancel.
    pub async fn failed(&mut self) -> String {
        match self {
            Self::Own(replica) => {
                replica.reader().damaged().await;
                "a slice is damaged".into()
            }
            Self::Remote(tree) => tree.broken().await.to_string(),
        }
    }
}

/// Starts `work` on the compute threads. `position` is that of its command, if it has one.
fn compute(
    node: Arc<Node>,
    mut replica: Box<Replica>,
    position: Option<LogId>,
    work: impl FnOnce(&mut Executor<'_>) -> Result<Option<Executed>, Damaged> + Send + 'static,
) -> impl Future<Output = Worked> {
    node.host.workers.clone().run(Lane::Compute, move || {
        let (workers, secret) = (&*node.host.workers, &node.keys.secret);
        let on_applied =
            &|| position.into_iter().for_each(|it| node.timings.reach(it, Stage::Tagged));
        match work(&mut Executor { workers, secret, replica: &mut replica, on_applied }) {
            Ok(executed) => Worked::Done(Tree::Own(replica), executed.map(Box::new)),
            Err(damaged) => Worked::Damaged(replica, damaged),
        }
    })
}
