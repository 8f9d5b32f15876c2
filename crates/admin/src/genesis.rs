//! The first `data/` folder of a ledger node or a worker, made by `init` or later on its machine.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use rootbook_books::{Dump, Error, Loading, Sorted};
use rootbook_io::{Disk, OsDisk};
use rootbook_ledger::Genesis;
use rootbook_protocol::{
    AssetList, BatchId, BatchNumber, LedgerId, Root, Secret, SliceRange, SliceSummary, Slicing,
};
use rootbook_protocol::{Subtree, Totals};
use rootbook_replica::GenesisSlice;
use rootbook_rpc::{Member, NodeStatus, Peer, Role, Route, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::config::Config;
use crate::files::{self, DraftFolder, Readers};
use crate::folder::Folder;
use crate::summary::{Commitment, Summary, SummedSlice};
use crate::{RealPlatform, membership};

pub const PENDING: &str = "genesis.json";
/// In the data folder of a node that gave up its genesis, and cannot remove [`PENDING`].
const FORGONE: &str = "genesis-forgone";
/// Long enough that a service manager does not take the restarts for a crash loop, and give up.
const PEERS_PATIENCE: Duration = Duration::from_secs(12);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// With the node's keys and the books, all that the first header depends on.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisParameters {
    pub id: BatchId,
    pub time_ms: u64,
    pub slicing: Slicing,
    pub max_rows: u32,
    pub voters: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Pending {
    charter: GenesisParameters,
    /// For a worker, of the entries in its own range.
    root: Root,
}

/// Leaves the making of `data/` to [`make_genesis`].
pub fn defer(folder: &Folder, charter: &GenesisParameters, root: Root) -> Result<()> {
    let pending = Pending { charter: charter.clone(), root };
    folder.write(PENDING, serde_json::to_string_pretty(&pending)? + "\n", Readers::Anyone)
}

pub fn is_pending(folder: &Folder) -> Result<bool> {
    Ok(files::is_there(&folder.file(PENDING))? && files::is_free(&folder.data())?)
}

/// A folder that is still waiting for genesis may be a copy that replaces a lost machine. If the
/// other nodes have the ledger, it gives up its own genesis, and so starts empty and copies theirs.
///
/// That is as safe as any empty disk, and safer than genesis, which would be a very old one.
pub async fn forgo_if_founded(folder: &Folder, transport: &Transport) -> Result<()> {
    // Half of a genesis would pass for a disk that has lost the rest.
    if folder.has(PENDING)? && files::finish_killed_draft(&folder.data())? {
        return end_pending(folder);
    } else if !is_pending(folder)? {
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
        if folder.is_read_only() {
            Folder::at(folder.data()).made()?.write(FORGONE, "", Readers::Anyone)?;
        }
        end_pending(folder)?;
    }
    Ok(())
}

/// A read-only folder keeps the file, which means nothing once the data folder holds anything.
fn end_pending(folder: &Folder) -> Result<()> {
    if folder.is_read_only() {
        return Ok(());
    }
    folder.remove(PENDING)
}

/// Most disks of a new cluster must be made by genesis, or the nodes wait for an operator as they start.
async fn is_founded(transport: &Transport) -> bool {
    let peers = transport.peers(Role::Ledger);
    let batches = batches_of(&peers).await;
    batches.iter().any(|&batch| batch > 0) || batches.len() > peers.len().div_ceil(2)
}

/// The newest batch of each that answers, and has one.
async fn batches_of(peers: &[Peer]) -> Vec<BatchNumber> {
    let ask =
        |peer: &Peer| peer.get(Route::Status.path()).timeout(ANSWER_PATIENCE).json::<NodeStatus>();
    let answers = join_all(peers.iter().map(ask)).await;
    answers.into_iter().flatten().filter_map(|peer| peer.batch).collect()
}

/// Fails if any server in reach has a batch after genesis.
///
/// A read-only folder keeps its `genesis.json`, so [`make_genesis`] would work again on a new volume.
/// That makes a disk from before there were followers, and most such disks wait for none.
pub async fn require_new_ledger(node: &Path, data: &Path) -> Result<()> {
    let folder = Folder::at(node.to_owned()).with_data(Some(data));
    if !is_pending(&folder)? {
        return Ok(());
    }
    let transport = folder.transport(&RealPlatform, &Config::read(&folder)?.name)?;
    let newest = batches_of(&membership::servers(&transport)).await.into_iter().max();
    match newest.filter(|&batch| batch > 0) {
        Some(batch) => bail!(
            "the ledger already has batch {batch}: start this node on its empty volume, or run \
             `rootbook restore` if most ledger nodes have lost theirs"
        ),
        None => Ok(()),
    }
}

/// Makes the `data/` folder that `init --no-data` left out, from the same books. A worker gets
/// only its own slices, and must be lent the `secret`, which its folder never holds.
///
/// It works once. A node that later loses its disk must learn the history from its peers.
pub fn make_genesis(
    node: &Path,
    data: Option<&Path>,
    secret: Option<Secret>,
    dump: Dump,
    loading: Loading,
) -> Result<Commitment> {
    let folder = Folder::at(node.to_owned()).with_data(data);
    let (order, data) = (folder.file(PENDING), folder.data());
    ensure!(
        files::is_there(&order)?,
        "{} is not a ledger node or a worker that is waiting for genesis",
        node.display()
    );
    let Pending { charter, root } = files::parse(&order, |text| serde_json::from_str(text))?;
    let Config { name, role, .. } = Config::read(&folder)?;
    let secret = match secret {
        None if role == Role::Worker => bail!("a worker has no secret: give --secret-file"),
        None => folder.secret()?,
        Some(secret) => secret,
    };
    let range = folder.roster()?.named(&name).and_then(Member::slices);
    // If so, the books are read only to check them, and to say what they hold.
    let is_made = files::finish_killed_draft(&data)?;
    let draft = if is_made { DraftFolder::joining(&data)? } else { DraftFolder::of(&data)? };
    let homes = [(range.unwrap_or(charter.slicing.all()), draft.path().to_owned())];
    let loading = Loading { scratch: draft.path().to_owned(), ..loading };
    let sorted = Sorted::of_slices(dump, &secret, &loading, (charter.slicing, homes[0].0))?;
    let books = Books::write(&homes, folder.trust()?.ledger, &charter, &secret, sorted)?;
    let made = books.commitment(homes[0].0);
    ensure!(
        made.root == root,
        "these are not the books that init was given{}: their root is {}, not {root}",
        if role == Role::Worker { ", or not its secret" } else { "" },
        made.root,
    );
    if !is_made {
        if role == Role::Ledger {
            books.found(&folder, draft.path(), &charter)?;
        }
        draft.finish()?;
    }
    end_pending(&folder).map(|()| made)
}

/// The books at genesis, as the first header binds them.
pub struct Books {
    slicing: Slicing,
    assets: AssetList,
    table: Vec<SliceSummary>,
}

impl Books {
    /// Writes each slice in the data folder beside its range. The ranges follow one another, and
    /// slices outside them are left empty.
    pub fn write(
        homes: &[(SliceRange, PathBuf)],
        ledger: LedgerId,
        &GenesisParameters { slicing, .. }: &GenesisParameters,
        secret: &Secret,
        sorted: Sorted,
    ) -> Result<Self> {
        let assets = Arc::new(sorted.assets().clone());
        let disks = homes.iter().map(|(_, data)| OsDisk::lock(data));
        let disks = disks.collect::<Result<Vec<_>, _>>()?;
        let table = sorted.slices(slicing, |slice, runs| {
            let Some(home) = homes.iter().position(|(range, _)| range.contains(slice)) else {
                return Ok(SliceSummary::default());
            };
            let writer = GenesisSlice::create(&disks[home], slicing, slice, assets.clone());
            let mut writer = writer.map_err(Error::Write)?;
            for run in runs {
                writer.push(&run?).map_err(Error::Write)?;
            }
            writer
                .finish(&secret.blinder(&ledger, BatchNumber::GENESIS, slice))
                .map_err(Error::Write)
        })?;
        Ok(Self { slicing, assets: Arc::unwrap_or_clone(assets), table })
    }

    pub fn of_summary(
        summary: &Summary,
        ledger: LedgerId,
        &GenesisParameters { slicing, .. }: &GenesisParameters,
        secret: &Secret,
    ) -> Result<Self> {
        ensure!(summary.slices.len() == slicing.count(), "the summary is of another slicing");
        let mut assets = AssetList::default();
        summary.assets.iter().try_for_each(|&asset| assets.insert(asset).map(drop))?;
        let blinded = |(slice, summed): (usize, &SummedSlice)| SliceSummary {
            subtree: summed.subtree(),
            totals: Totals::commitment(
                &summed.totals,
                &secret.blinder(&ledger, BatchNumber::GENESIS, slice),
            ),
            ..SliceSummary::default()
        };
        let table = summary.slices.iter().enumerate().map(blinded).collect();
        Ok(Self { slicing, assets, table })
    }

    /// Of the tree that has only the entries in `range`.
    pub fn commitment(&self, range: SliceRange) -> Commitment {
        let subtree = |(slice, summary): (usize, &SliceSummary)| match range.contains(slice) {
            true => summary.subtree,
            false => Subtree::EMPTY,
        };
        Commitment::of(self.slicing, self.table.iter().enumerate().map(subtree))
    }

    pub fn genesis(&self, ledger: LedgerId, charter: &GenesisParameters) -> Genesis {
        let GenesisParameters { id, time_ms, slicing, max_rows, voters } = charter.clone();
        let (assets, table) = (self.assets.clone(), self.table.clone());
        Genesis { ledger, id, time_ms, slicing, assets, table, max_rows, voters }
    }

    /// Adds the first header and the log to a ledger node's `data`. The same inputs give the same
    /// header on any machine.
    pub fn found(&self, node: &Folder, data: &Path, charter: &GenesisParameters) -> Result<()> {
        let genesis = self.genesis(node.trust()?.ledger, charter);
        let key = node.signing_keys()?.swap_remove(0);
        let disk: Arc<dyn Disk> = Arc::new(OsDisk::lock(data)?);
        rootbook_ledger::found(&disk, genesis, &key).map_err(Error::Write)?;
        Ok(())
    }
}
