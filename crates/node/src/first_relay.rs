//! Remembers across a restart that a follower has yet to reach the cluster's first relay.
//!
//! The roster cannot say that a relay has never run. To fall back at every start instead would send
//! the auditors to the ledger nodes whenever the relays are down.

use std::time::Duration;

use rootbook_io::{Host, Lane};
use rootbook_rpc::{Role, Transport};
use tokio::time::sleep;

use crate::files;
use crate::folder::Folder;

/// Under `data/`, and empty.
const NOTE: &str = "no-relay-yet";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The transport that a node starts with, given what an earlier run has noted.
pub(crate) fn recall(folder: &Folder, transport: Transport) -> Transport {
    match files::is_there(&folder.data().join(NOTE)) {
        Ok(true) => transport.with_roster(transport.roster().awaiting_first_relay()),
        Ok(false) | Err(_) => transport,
    }
}

/// Keeps the note for as long as the ledger nodes are feed servers. It never ends.
pub(crate) async fn keep_note(host: Host, transport: Transport) {
    let disk = host.disk.clone();
    let mut is_noted = host.workers.run(Lane::Disk, move || disk.open(NOTE).is_ok()).await;
    let mut roster = transport.watch_roster();
    loop {
        let is_due = roster.borrow_and_update().feed_servers().any(|it| it.role == Role::Ledger);
        if is_due == is_noted {
            roster.changed().await.expect("this task holds the transport");
            continue;
        }
        let disk = host.disk.clone();
        let change = move || if is_due { disk.replace(NOTE, &[]) } else { disk.remove(NOTE) };
        match host.workers.run(Lane::Disk, change).await {
            Ok(()) => is_noted = is_due,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
