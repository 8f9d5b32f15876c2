//! The followers of a cluster that is all on this machine, and stopped. Their disks answer for them.
//!
//! `journal/restore-from-the-store.md` says what that assumes.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use futures::future::join_all;
use rootbook_io::{Disk, Knowledge, ReadOnlyDisk};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_rpc::{Member, Role};
use tokio::time::timeout;

use crate::addresses::is_this_machine;
use crate::cluster::EXCHANGE;
use crate::store::{store_hosts, store_users};
use crate::{Cluster, files, folder};

pub const CONNECT_PATIENCE: Duration = Duration::from_secs(3);
/// More than it takes to copy `exchange/`, and less than a new ledger listens before its first batch.
const COPYING_TIME: Duration = Duration::from_millis(900);

/// The newest header on each follower's disk here. There are none unless no server can be running
/// anywhere, and the store is no copy.
pub async fn stopped_followers(
    cluster: &Cluster,
) -> Result<Vec<(String, Knowledge<SignedHeader>)>> {
    let roster = cluster.roster()?;
    let is_closed = async |server: &Member| {
        let network = cluster.platform().network();
        let call = network.connect(server.address.as_deref().unwrap_or_default());
        let answer = timeout(CONNECT_PATIENCE, call).await;
        matches!(answer, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
    };
    let is_stopped = cluster.has_its_first_folder_store()?
        && store_hosts(&roster)?.into_iter().all(is_this_machine)
        && !join_all(store_users(&roster).map(is_closed)).await.contains(&false);
    let mut answers = Vec::new();
    for Member { name, role, .. } in roster.members().iter().filter(|_| is_stopped) {
        let is_follower = matches!(role, Role::Relay | Role::Prover) || role.is_auditor();
        let is_here = cluster.host_of(name).is_ok_and(|host| is_this_machine(&host))
            && cluster.folder(name).has(folder::KEY)?;
        if is_follower && is_here {
            answers.push((name.clone(), Knowledge::of(newest_on_disk(cluster, name, *role))));
        }
    }
    Ok(answers)
}

/// Whether `exchange/seen` shows that the ledger got no further than a store that ends at `newest`, so
/// that emptied disks need no word from the operator. No follower can show that: it may have stopped early.
pub fn seen_vouches_for(cluster: &Cluster, newest: BatchNumber) -> Result<bool> {
    let in_flight = rootbook_ledger::Settings::default().max_unsealed as u64;
    let is_level = cluster.seen()?.is_some_and(|seen| seen.header.batch + in_flight >= newest);
    let secret = cluster.folder(EXCHANGE).file(folder::SECRET);
    let is_own = was_written_here(&cluster.seen_path(), &secret).unwrap_or(false)
        && !cluster.was_seen_copied_over().unwrap_or(true);
    Ok(is_level && is_own)
}

/// A `seen` that came with a copy of its folder may have been put back together with the store. Such a
/// file is dated before it was made, or no later than its `neighbour`, which nothing rewrites.
fn was_written_here(seen: &Path, neighbour: &Path) -> io::Result<bool> {
    let seen = fs::metadata(seen)?;
    let written = seen.modified()?;
    let neighbour = fs::metadata(neighbour)?;
    let changed = Duration::new(neighbour.ctime() as u64, neighbour.ctime_nsec() as u32);
    let placed = neighbour.created().unwrap_or(UNIX_EPOCH + changed);
    Ok(written >= placed + COPYING_TIME && seen.created().ok().is_none_or(|made| made <= written))
}

fn newest_on_disk(cluster: &Cluster, name: &str, role: Role) -> Result<Option<SignedHeader>> {
    let data = cluster.folder(name).data();
    if !files::is_there(&data)? {
        return Ok(None);
    }
    let disk: Arc<dyn Disk> = match cluster.platform().lock_to_read(&data) {
        // One that still runs has nobody to learn more from.
        Err(_) if role.is_auditor() => Arc::new(ReadOnlyDisk::unlocked(&data)),
        locked => locked?,
    };
    Ok(match role {
        Role::Relay => rootbook_feed::newest_headers(&*disk)?.pop(),
        _ => rootbook_replica::newest_accepted(&*disk)?,
    })
}
