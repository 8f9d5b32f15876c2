//! The followers of a cluster that is all on this machine, and stopped. Their disks answer for them.
//!
//! `journal/restore-from-the-store.md` says what that assumes.

use std::sync::Arc;

use anyhow::Result;
use rootbook_admin::addresses::{is_stopped_here, is_this_machine};
use rootbook_admin::store::{store_hosts, store_users};
use rootbook_io::{Disk, Knowledge, ReadOnlyDisk};
use rootbook_protocol::SignedHeader;
use rootbook_rpc::{Member, Role};

use crate::{Recovery, files, folder};

/// The newest header on each follower's disk here. There are none unless no server can be running
/// anywhere, and the store is no copy.
pub async fn stopped_followers(
    cluster: &Recovery,
) -> Result<Vec<(String, Knowledge<SignedHeader>)>> {
    let roster = cluster.roster()?;
    let is_stopped = cluster.has_its_first_folder_store()?
        && store_hosts(&roster)?.into_iter().all(is_this_machine)
        && store_users(&roster).all(is_stopped_here);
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

fn newest_on_disk(cluster: &Recovery, name: &str, role: Role) -> Result<Option<SignedHeader>> {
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
