//! A ledger node's first `data/` folder, made by `init` or later on the node's own machine.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_books::{Commitment, Dump, Error, Loading, Sorted};
use rootbook_host::{Disk, OsDisk};
use rootbook_ledger::Genesis;
use rootbook_protocol::{Root, Slicing};
use rootbook_replica::GenesisSlice;
use rootbook_wire::{NodeStatus, Peer, Role, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::files::{self, Draft, Readers};
use crate::folder::{self, Folder};

const PENDING: &str = "genesis.json";
/// Long enough that a service manager does not take the restarts for a crash loop, and give up.
const PEERS_PATIENCE: Duration = Duration::from_secs(12);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// With the node's keys and the books, all that the first header depends on.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub id: u64,
    pub time_ms: u64,
    pub slicing: Slicing,
    pub max_rows: u32,
    pub voters: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Pending {
    charter: Charter,
    root: Root,
}

/// Leaves the making of `data/` to [`make_genesis`].
pub(crate) fn defer(folder: &Folder, charter: &Charter, root: Root) -> Result<()> {
    let pending = Pending { charter: charter.clone(), root };
    folder.write(PENDING, serde_json::to_string_pretty(&pending)? + "\n", Readers::Anyone)
}

pub(crate) fn is_pending(folder: &Folder) -> Result<bool> {
    Ok(files::is_there(&folder.file(PENDING))? && files::is_free(&folder.file(folder::DATA))?)
}

/// A folder that is still waiting for genesis may be a copy that replaces a lost machine. If the
/// other nodes have the ledger, it gives up its own genesis, and so starts empty and copies theirs.
///
/// That is as safe as any empty disk, and safer than genesis, which would be a very old one.
pub(crate) async fn forgo_if_founded(folder: &Folder, transport: &Transport) -> Result<()> {
    if !is_pending(folder)? {
        return Ok(());
    }
    tracing::warn!("this node has no data, and `rootbook genesis` has not run: asking its peers");
    let until_founded = async {
        while !is_founded(transport).await {
            sleep(ASK_AGAIN).await;
        }
    };
    if timeout(PEERS_PATIENCE, until_founded).await.is_ok() {
        tracing::info!("the other nodes have the ledger, so this one will copy it");
        let order = folder.file(PENDING);
        std::fs::remove_file(&order)
            .with_context(|| format!("cannot remove {}", order.display()))?;
    }
    Ok(())
}

/// Most disks of a new cluster must be made by genesis, or the roll call waits for an operator.
async fn is_founded(transport: &Transport) -> bool {
    let peers = transport.peers(Role::Ledger);
    let ask = |peer: &Peer| peer.get("/v1/status").timeout(ANSWER_PATIENCE).json::<NodeStatus>();
    let answers = join_all(peers.iter().map(ask)).await;
    let batches: Vec<_> = answers.into_iter().flatten().filter_map(|peer| peer.batch).collect();
    batches.iter().any(|&batch| batch > 0) || batches.len() > peers.len().div_ceil(2)
}

/// Makes the `data/` folder that `init --no-data` left out, from the same books.
///
/// It works once. A node that later loses its disk must learn the history from its peers.
pub fn make_genesis(node: &Path, dump: Dump, loading: Loading) -> Result<Commitment> {
    let folder = Folder(node.to_owned());
    let (order, data) = (folder.file(PENDING), folder.file(folder::DATA));
    ensure!(
        files::is_there(&order)?,
        "{} is not a ledger node that is waiting for genesis",
        node.display()
    );
    let pending: Pending = files::parse(&order, |text| serde_json::from_str(text))?;
    let draft = Draft::of(&data)?;
    let loading = Loading { scratch: node.to_owned(), ..loading };
    let made = write(&folder, draft.path(), &pending.charter, dump, &loading)?;
    ensure!(
        made.root == pending.root,
        "these are not the books that init was given: their root is {}, not {}",
        made.root,
        pending.root
    );
    draft.finish()?;
    std::fs::remove_file(&order).with_context(|| format!("cannot remove {}", order.display()))?;
    Ok(made)
}

/// The same inputs give the same first header on any machine.
pub(crate) fn write(
    node: &Folder,
    data: &Path,
    charter: &Charter,
    dump: Dump,
    loading: &Loading,
) -> Result<Commitment> {
    let (secret, key) = (node.secret()?, node.signing_keys()?.swap_remove(0));
    let (ledger, Charter { id, time_ms, slicing, max_rows, voters }) =
        (node.trust()?.ledger, charter.clone());
    let sorted = Sorted::new(dump, &secret, loading)?;
    let assets = Arc::new(sorted.assets().clone());
    let disk: Arc<dyn Disk> = Arc::new(OsDisk::lock(data)?);
    let table = sorted.slices(slicing, |slice, runs| {
        let writer = GenesisSlice::create(&*disk, slicing, slice, assets.clone());
        let mut writer = writer.map_err(Error::Write)?;
        for run in runs {
            writer.push(&run?).map_err(Error::Write)?;
        }
        writer.finish(&secret.blinder(&ledger, 0, slice)).map_err(Error::Write)
    })?;
    let assets = Arc::unwrap_or_clone(assets);
    let genesis = Genesis { ledger, id, time_ms, slicing, assets, table, max_rows, voters };
    let crown = rootbook_ledger::found(&disk, genesis, &key).map_err(Error::Write)?.crown();
    Ok(Commitment { root: crown.root(), entries: crown.entries() })
}
