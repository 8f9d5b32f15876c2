//! Looks for damage in a stopped node's data.

mod other_files;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rootbook_admin::Cluster;
use rootbook_admin::config::Config;
use rootbook_admin::store::DEFAULT_FOLDER;
use rootbook_follower::auditor::{HISTORY_FOLDER, TOTALS_FILE, check_headers};
use rootbook_io::{Disk, Inline, ReadOnlyDisk, Retry};
use rootbook_objects::StoreErrorKind;
use rootbook_protocol::{BatchNumber, LedgerId, Opening, SignedHeader};
use rootbook_replica::{ACCEPTED_FILE, AcceptedHeaders, Holder};
use rootbook_rpc::Role;
use rootbook_store::{History, HistoryError, Verified};
use serde::Serialize;
use tokio::time::timeout;

use crate::folder::{self, Folder};
use crate::{files, verify_store};

const ANCHOR_PATIENCE: Duration = Duration::from_secs(15);
/// A batch is stored within a second, unless its ledger node has just failed.
const STORING_PATIENCE: Duration = Duration::from_secs(10);
const STORING_PAUSE: Duration = Duration::from_millis(200);

#[derive(Debug, Serialize)]
pub struct Damage {
    pub node: String,
    pub file: PathBuf,
    pub offset: u64,
    pub problem: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Checked {
    pub nodes: Vec<String>,
    /// The last batch of the store's history, if that was read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stored: Option<BatchNumber>,
    /// The anchor's last batch, if the store stays short of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved: Option<BatchNumber>,
    pub damage: Vec<Damage>,
    /// What no reader knows, and so may be damaged.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unchecked: Vec<PathBuf>,
    /// Why a history could not be read, which says nothing of its state.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unread: Vec<String>,
}

/// Reads all that one node could not do without, or each node in a cluster folder. It mends nothing.
/// Of a cluster's store in a folder, it reads the history and the anchor's end, without which no batch
/// is saved.
///
/// `data` is where that one node's data is, if not in its folder.
pub async fn check(path: &Path, data: Option<&Path>) -> Result<Checked> {
    let mut folders = vec![Folder::at(path.to_owned()).with_data(data)];
    let mut of_anchor = None;
    let mut has_history = false;
    if let Some(data) = data {
        ensure!(folders[0].has(folder::CONFIG)?, "--data goes with one node's folder");
        ensure!(files::is_there(data)?, "{} is missing", data.display());
    } else if !folders[0].has(folder::CONFIG)? {
        let cluster = Cluster::open(path)?;
        folders = cluster.nodes()?.iter().map(|name| cluster.folder(name)).collect();
        has_history = cluster.own_history_folder()?.is_some();
        of_anchor = cluster.harm_to_own_anchor()?.map(|(file, error)| Damage {
            node: DEFAULT_FOLDER.to_owned(),
            file,
            offset: 0,
            problem: error.with_advice(),
        });
    }
    let found: Vec<_> = folders.par_iter().map(check_node).collect::<Result<_>>()?;
    let (nodes, damage): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    let damage = Vec::from_iter(damage.into_iter().flatten().chain(of_anchor));
    let mut checked = Checked { damage, ..Checked::default() };
    for (folder, node) in folders.iter().zip(&nodes) {
        check_own_history(folder, node, &mut checked).await?;
        if files::is_there(&folder.data())? {
            checked.unchecked.extend(other_files::unclaimed(&folder.data())?);
        }
    }
    if has_history {
        read_store(path, &mut checked).await?;
    }
    Ok(Checked { nodes, ..checked })
}

/// Reads all of the history in a cluster's store, which may be in use. A bucket needs its keys.
pub async fn check_store(path: &Path) -> Result<Checked> {
    let cluster = Cluster::open(path)?;
    // First, so that a running ledger has had time to store it.
    let saved = last_anchored(&cluster).await;
    let mut checked = Checked::default();
    read_store(path, &mut checked).await?;
    if let Some(saved) = saved.filter(|&saved| checked.stored.is_some_and(|last| last < saved)) {
        checked.saved = (!comes_to_have(&cluster.history()?, saved).await).then_some(saved);
    }
    Ok(checked)
}

/// No object shows that the store's newest are lost. A reader's keys need not reach the anchor.
async fn last_anchored(cluster: &Cluster) -> Option<BatchNumber> {
    let read = async {
        let anchor = cluster.anchor()?;
        let last = timeout(ANCHOR_PATIENCE, anchor.last_past_gaps(0)).await??;
        anyhow::Ok(last.newest().map(|saved| saved.batch))
    };
    read.await.unwrap_or_else(|error| {
        tracing::warn!("without the anchor, a loss of the newest batches does not show: {error:#}");
        None
    })
}

async fn comes_to_have(history: &History, batch: BatchNumber) -> bool {
    let mut retry = Retry::every(STORING_PAUSE).within(STORING_PATIENCE);
    loop {
        let last = async { history.current().await?.last_batch().await };
        let has_it = last.await.is_ok_and(|last| last >= batch);
        if has_it || !retry.again().await {
            return has_it;
        }
    }
}

async fn read_store(path: &Path, checked: &mut Checked) -> Result<()> {
    let cluster = Cluster::open(path)?;
    let keyring = cluster.trust()?.keyring();
    let folder = cluster.own_history_folder()?.unwrap_or(DEFAULT_FOLDER.into());
    let verified = verify_store(&cluster.history()?, keyring).await;
    checked.stored = note(verified, DEFAULT_FOLDER, folder, checked);
    Ok(())
}

/// An open auditor's. It wrote only headers that it had accepted, so none is judged again.
async fn check_own_history(folder: &Folder, node: &str, checked: &mut Checked) -> Result<()> {
    let path = folder.data().join(HISTORY_FOLDER);
    if !files::is_there(&path)? {
        return Ok(());
    }
    let objects = rootbook_objects::Folder::at(path.clone(), Arc::new(Inline));
    let history = History::new(Arc::new(objects), folder.trust()?.ledger);
    if let Err(HistoryError::Unfounded) = history.current().await {
        return Ok(());
    }
    note(history.verify(&|_: &SignedHeader| true).await, node, path, checked);
    Ok(())
}

/// Gives the history's last batch too, if it could be read that far.
fn note(
    verified: Result<Verified, HistoryError>,
    node: &str,
    folder: PathBuf,
    checked: &mut Checked,
) -> Option<BatchNumber> {
    let spot = |file, error: HistoryError| Damage {
        node: node.to_owned(),
        file,
        offset: 0,
        problem: error.to_string(),
    };
    match verified {
        Ok(Verified { through, faults, .. }) => {
            let spots =
                faults.into_iter().map(|it| spot(folder.join(it.name.to_string()), it.error));
            checked.damage.extend(spots);
            return Some(through);
        }
        Err(HistoryError::Unknown(error)) if error.kind != StoreErrorKind::Damaged => {
            checked.unread.push(error.to_string())
        }
        Err(error) => checked.damage.push(spot(folder, error)),
    }
    None
}

fn check_node(folder: &Folder) -> Result<(String, Vec<Damage>)> {
    let Config { name, role, .. } = Config::read(folder)?;
    let data = folder.data();
    let spots =
        if files::is_there(&data)? { damaged_spots(folder, &name, role) } else { Ok(Vec::new()) };
    let damage = |rootbook_io::Damage { file, offset, problem }| Damage {
        node: name.clone(),
        file: data.join(file),
        offset,
        problem,
    };
    let damage =
        spots.with_context(|| format!("cannot check {name}"))?.into_iter().map(damage).collect();
    Ok((name, damage))
}

fn damaged_spots(folder: &Folder, name: &str, role: Role) -> Result<Vec<rootbook_io::Damage>> {
    let disk: Arc<dyn Disk> = Arc::new(ReadOnlyDisk::lock(&folder.data())?);
    let mut spots = foreign_parts(&*disk, folder.trust()?.ledger)?;
    spots.extend(other_files::damage(&disk, folder.trust()?.keyring())?);
    spots.extend(other_files::damaged_records(folder)?);
    if role == Role::Ledger {
        let is_unstarted = rootbook_ledger::is_unstarted(&*disk)?;
        spots.extend(if is_unstarted {
            rootbook_raft::check_files(&disk)?
        } else {
            rootbook_raft::check(&disk)?
        });
    }
    if !matches!(role, Role::BlindAuditor | Role::Worker | Role::Keeper) {
        spots.extend(rootbook_feed::check(&*disk)?);
    }
    if matches!(role, Role::Ledger | Role::Relay) {
        spots.extend(rootbook_feed::check_evidence(&*disk)?);
    }
    if !matches!(role, Role::Keeper | Role::Relay) {
        spots.extend(rootbook_replica::check(&*disk)?);
    }
    if role.is_auditor() {
        spots.extend(check_headers(&*disk, &folder.trust()?.keyring())?);
    }
    if role == Role::OpenAuditor {
        spots.extend(damaged_totals(&*disk));
    }
    let mut add = |mut lacking: Vec<rootbook_io::Damage>| {
        lacking.retain(|lack| spots.iter().all(|spot| spot.file != lack.file));
        spots.extend(lacking);
    };
    if let Some(holder) = holder(folder, name, role)? {
        add(rootbook_replica::check_complete(&*disk, holder)?);
    }
    if matches!(role, Role::Ledger | Role::Relay) {
        add(rootbook_feed::missing_deltas(&*disk, None)?);
    }
    Ok(spots)
}

/// The file has no checksum, since it opens what its header commits to.
fn damaged_totals(disk: &dyn Disk) -> Option<rootbook_io::Damage> {
    let check = || -> Result<()> {
        let Some(bytes) = disk.read(TOTALS_FILE)? else { return Ok(()) };
        let opening: Opening = serde_json::from_slice(&bytes)?;
        let signed = opening.published.signed;
        opening.sums(&signed.header)?;
        let accepted = AcceptedHeaders::read(disk).unwrap_or_default();
        let own = accepted.recent().iter().find(|it| it.header.batch == signed.header.batch);
        ensure!(own.is_none_or(|own| *own == signed), "its header is not the accepted one");
        Ok(())
    };
    Some(rootbook_io::Damage::in_whole(TOTALS_FILE, check().err()?))
}

/// `None` for a node that holds no tree.
fn holder(folder: &Folder, name: &str, role: Role) -> Result<Option<Holder>> {
    Ok(match role {
        Role::Ledger => {
            folder.roster()?.workers_of(name).next().is_none().then_some(Holder::Ledger)
        }
        Role::Worker => folder.roster()?.named(name).and_then(|it| it.slices()).map(Holder::Worker),
        Role::Prover | Role::OpenAuditor | Role::BlindAuditor => Some(Holder::Follower),
        Role::Keeper | Role::Relay | Role::Exchange => None,
    })
}

/// Checksums pass on another ledger's disk too.
fn foreign_parts(disk: &dyn Disk, ledger: LedgerId) -> Result<Vec<rootbook_io::Damage>> {
    let is_foreign = |headers: &[SignedHeader]| headers.iter().any(|it| it.header.ledger != ledger);
    // A file that cannot be read is reported by its own check.
    let accepted = AcceptedHeaders::read(disk).unwrap_or_default();
    let parts = [
        is_foreign(&rootbook_feed::newest_headers(disk)?).then(|| "archive".into()),
        is_foreign(accepted.recent()).then(|| ACCEPTED_FILE.into()),
    ];
    let problem = "it belongs to another ledger";
    let damage = |file| rootbook_io::Damage { file, offset: 0, problem: problem.into() };
    Ok(parts.into_iter().flatten().map(damage).collect())
}
