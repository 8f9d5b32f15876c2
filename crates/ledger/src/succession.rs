//! The heir's side of a restore after a lost majority. `journal/lost-majority.md` has the argument.

use std::time::Duration;

use futures::future::join_all;
use rootbook_feed::Batch;
use rootbook_io::{Lane, drive};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_raft::{Basis, Marker, Succession};
use rootbook_rpc::Refusal;
use rootbook_store::{History, HistoryError, Kept, Name, Unpacked};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::offline::restore::{Inherited, first_checkpoint};
use crate::rules::record::Seal;
use crate::rules::slot::Content;

const BATCHES_AT_ONCE: usize = 8;
/// The most deltas that one pass over a block gives, since they are in memory beside the tree.
const UNPACK_BYTES: u64 = 256 << 20;

/// What `restore` sends to the heir, once it has marked the anchor.
#[derive(Serialize, Deserialize)]
pub struct SuccessionOrder {
    /// The marker's number.
    pub slot: u64,
    /// `None` if the heir's own log has all that is anchored.
    pub new_log: Option<NewLog>,
}

#[derive(Serialize, Deserialize)]
pub struct NewLog {
    /// The store has every batch up to this one.
    pub newest: SignedHeader,
    pub max_rows: u32,
    /// The number of the roster that has shut out the lost nodes.
    pub edition: u64,
}

impl SuccessionOrder {
    pub(crate) const MAX_BYTES: usize = 64 << 10;
    /// An heir that is far behind reads the store meanwhile, and a repeat goes on where it had got to.
    pub const PATIENCE: Duration = Duration::from_secs(120);

    pub(crate) async fn obey(self, node: &Node, store: &History) -> Result<(), Refusal> {
        // The exchange's key alone must not be enough to take votes away.
        let marker = node.anchor.read(self.slot).await.map_err(Refusal::unavailable)?;
        let members = match &marker.content {
            Content::Succession { heir, members } if heir == node.transport.name() => {
                members.clone()
            }
            _ => return Err(Refusal::bad_request("that slot does not name this node as the heir")),
        };
        let basis = match self.new_log {
            None => Basis::OwnLog {
                anchored: marker.committed,
                marker: Marker { term: marker.epoch, entry: Seal::early_entry(&marker) },
            },
            Some(NewLog { newest, max_rows, edition }) => {
                let signing_keys = &node.keys.public();
                // `restore` takes this way only if the anchor knows all, and so has the note.
                let record = node.transport.record_sync().newest();
                let inherited = Inherited {
                    newest: &newest.header,
                    max_rows,
                    signing_keys,
                    last_note: &rootbook_submit::LastNote::Lost,
                    record: record.as_ref(),
                };
                let checkpoint = first_checkpoint(inherited, edition, &marker);
                let checkpoint = checkpoint.map_err(Refusal::bad_request)?;
                archive_up_to(node, store, newest).await?;
                Basis::Checkpoint(checkpoint)
            }
        };
        node.log.succeed(Succession { members, basis }).await
    }
}

/// The tree then replays them from the archive, as after a restart, and so do the other survivors'.
async fn archive_up_to(node: &Node, store: &History, newest: SignedHeader) -> Result<(), Refusal> {
    let archive = &node.history.archive;
    let kept = store.current().await.map_err(Refusal::unavailable)?;
    let head = archive.head().ok_or_else(|| Refusal::unavailable("this node has no batch"))?;
    let mut previous = *head.header();
    let mut keyring = node.keyring();
    while previous.batch < newest.header.batch {
        let batches = stored_batches(node, &kept, previous.batch + 1, newest.header.batch).await;
        for batch in batches.map_err(Refusal::unavailable)? {
            batch.header().check_follows(&previous).map_err(Refusal::unavailable)?;
            keyring.introduce(previous.key_id, previous.next_key);
            keyring.check(&batch.published.signed).map_err(Refusal::unavailable)?;
            previous = *batch.header();
            archive.append(batch).await.map_err(Refusal::unavailable)?;
        }
    }
    if previous != newest.header {
        return Err(Refusal::bad_request("this node's history does not end at that header"));
    }
    node.history.until_durable(previous.batch).await;
    Ok(())
}

/// `first`, and some of those up to `last`. Each delta is held against its header, which the caller
/// must check.
async fn stored_batches(
    node: &Node,
    kept: &Kept,
    first: BatchNumber,
    last: BatchNumber,
) -> Result<Vec<Batch>, HistoryError> {
    let read = async |number| {
        let claimed = *kept.claimed_published(number).await?.header();
        let (front, slices) = kept.store.batch(&claimed, claimed.slicing.all()).await?;
        Ok::<_, HistoryError>(Unpacked { published: front.published, slices })
    };
    let mut read = join_all(first.through(last).take(BATCHES_AT_ONCE).map(read)).await.into_iter();
    let deltas = match (read.next().expect("`first` is not past `last`"), kept.policy.run_of(first))
    {
        (Ok(delta), _) => [delta].into_iter().chain(read.map_while(Result::ok)).collect(),
        // A batch's own object is swept long before its block.
        (Err(failure), Some(run)) if failure.calls_for_another_copy() => {
            let apart = |read| drive(node.host.workers.clone(), Lane::History, read);
            match kept.store.unpack(run, first, UNPACK_BYTES, apart).await {
                Err(HistoryError::Missing(Name::Fronts(_))) => return Err(failure),
                unpacked => unpacked?,
            }
        }
        (Err(failure), _) => return Err(failure),
    };
    let mut batches = Vec::<Batch>::new();
    for Unpacked { published, slices } in
        deltas.into_iter().filter(|it| it.published.batch() <= last)
    {
        let assets = match batches.last() {
            Some(before) if before.header().assets == published.header().assets => {
                before.assets.clone()
            }
            _ => kept.store.assets(published.header()).await?.into(),
        };
        batches.push(Batch::whole(published.into(), assets, slices));
    }
    Ok(batches)
}
