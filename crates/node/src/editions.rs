//! Has a ledger node put each roster and trust file in the store, where old receipts need them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use rootbook_admin::papers::{Copies, Paper};
use rootbook_admin::trust_names::{EARLIER_TRUST, is_earlier_trust, last_batch_in};
use rootbook_client::folder::Platform;
use rootbook_feed::LiveTrust;
use rootbook_io::{Host, Retry};
use rootbook_protocol::LedgerId;
use rootbook_rpc::Transport;
use rootbook_store::{Document, History};
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::folder::{self, Folder, read_trust};

/// Nothing announces a new file in `earlier-trust/`, or an edition with the same members.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
const COMPARE_EVERY: Duration = Duration::from_secs(30);

/// It never ends. `cluster` is the folder that holds the node's, and may have `earlier-trust/`.
pub async fn keep(
    platform: Arc<dyn Platform>,
    (cluster, folder): (PathBuf, Folder),
    (host, history): (Host, History),
    transport: Transport,
    mut trust: LiveTrust,
) {
    // Queued, so that one which is replaced while the store is away still gets there.
    let (queue, mut queued) = mpsc::unbounded_channel::<Paper>();
    let copies = Copies::new(host, history.clone());
    for paper in copies.waiting().await {
        let _the_writer_never_ends = queue.send(paper);
    }
    let looking = async {
        let mut roster = transport.watch_roster();
        let mut seen = BTreeMap::new();
        loop {
            let ledger = trust.borrow_and_update().ledger;
            let folders = (cluster.clone(), folder.clone());
            let found = platform.blocking(move || read(&folders.0, &folders.1, ledger)).await;
            for (name, paper) in found.unwrap_or_default() {
                if seen.insert(name, paper.clone()).as_ref() != Some(&paper) {
                    copies.add(&paper).await;
                    let _the_writer_never_ends = queue.send(paper);
                }
            }
            tokio::select! {
                biased;
                Ok(()) = roster.changed() => {}
                Ok(()) = trust.changed() => {}
                () = sleep(LOOK_EVERY) => {}
            }
        }
    };
    let writing = async {
        while let Some(paper) = queued.recv().await {
            let mut retry = Retry::doubling(Duration::from_secs(1), LONGEST_RETRY);
            while let Err(error) = paper.store(&history).and_then(|()| copies.file(&paper)).await {
                tracing::debug!(%error, kind = ?paper.kind, "cannot write a file to the store yet");
                sleep(retry.next_pause()).await;
            }
        }
    };
    let refilling = async {
        loop {
            if let Err(error) = copies.refill_store().await {
                tracing::debug!(%error, "cannot compare the store's files with this node's yet");
            }
            sleep(COMPARE_EVERY).await;
        }
    };
    tokio::join!(biased; looking, writing, refilling);
}

/// The files that are sound, by their names. Whoever takes them up reports the others.
fn read(cluster: &Path, folder: &Folder, ledger: LedgerId) -> BTreeMap<String, Paper> {
    let trust = |path: &Path| {
        let trust = read_trust(path).ok().filter(|trust| trust.ledger == ledger)?;
        Some(serde_json::to_string_pretty(&trust).ok()? + "\n")
    };
    let mut papers = BTreeMap::new();
    let mut add = |name: &str, kind, last_batch, text: Option<String>| {
        papers
            .extend(text.map(|it| (name.to_owned(), Paper { kind, last_batch, bytes: it.into() })));
    };
    add(folder::ROSTER, Document::Roster, None, folder.signed_roster().ok().map(|it| it.text));
    add(folder::TRUST, Document::Trust, None, trust(&folder.file(folder::TRUST)));
    for entry in fs::read_dir(cluster.join(EARLIER_TRUST)).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if is_earlier_trust(&name) {
            let last = last_batch_in(&name).unwrap_or_default();
            add(&name, Document::EarlierTrust, Some(last), trust(&entry.path()));
        }
    }
    papers
}
