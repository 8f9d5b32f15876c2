//! Holding the cluster folder against the rosters in the store, since no server may be left to ask.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::store::{stored_records, stored_shut_outs};
use rootbook_client::folder::SignedRoster;
use rootbook_ledger::STORE;
use rootbook_store::{Document, History, Name};
use tokio::time::timeout;

use super::fit_folder;
use crate::Recovery;
use crate::folder::ROSTER;
use crate::place::Held;

const STORE_PATIENCE: Duration = Duration::from_secs(20);

/// Whether the store answers. Without the operator's word that it `is_absent`, it must.
///
/// No other witness can stand in: an anchor that was rebuilt from a member that lagged looks sound, and
/// the survivors and their followers may have lagged with it.
pub async fn is_store_there(
    cluster: &Recovery,
    is_absent: bool,
    patience: Duration,
) -> Result<bool> {
    let history = if is_absent { cluster.history()? } else { cluster.history()?.patient() };
    let first = history.objects().list(Name::Policy(0).folder(), None, 1);
    let cause = match timeout(patience.clamp(STORE_PATIENCE / 4, STORE_PATIENCE), first).await {
        Ok(Ok(_)) => return Ok(true),
        _ if is_absent => return Ok(false),
        Ok(Err(failure)) => failure.to_string(),
        Err(_) => "the store does not answer".to_owned(),
    };
    bail!(
        "{cause}. Only the store can show that neither this folder nor the anchor is out of date. Surviving ledger nodes can go on without it by --absent {STORE}, which is your word that the `id` in `rootbook status` is the last that was saved"
    )
}

/// Gives the folder any later one that `history` has. An edition that was signed on the old one
/// would admit every key that has been shut out since.
pub async fn take_newest(cluster: &Recovery, history: &History) -> Result<()> {
    cluster.take_stored_records(history).await?;
    cluster.mend_exports()?;
    let Some(newest) = later_edition(cluster, history).await? else { return Ok(()) };
    tracing::warn!("this copy of the cluster folder was out of date, and takes the store's roster");
    cluster.folder(EXCHANGE).write_roster(&newest)
}

/// Refuses a folder that a restore would refuse, and changes nothing.
pub async fn require_fit_folder(cluster: &Recovery, backup: Option<&Held>) -> Result<()> {
    let mut histories = vec![cluster.history()?.patient()];
    if let Some(Held::Copy(copy)) = backup {
        histories.push(copy.patient());
    }
    let due = cluster.records().due()?;
    let mut records = cluster.anchored_records()?.patient().from(due).await?;
    let mut later = Vec::new();
    for history in &histories {
        later.extend(later_edition(cluster, history).await?);
        let store = history.unfounded(cluster.slicing()?);
        records.extend(stored_records(&store, due).await?);
        records.extend(stored_shut_outs(&store).await?);
    }
    let edition = match later.into_iter().max_by_key(|it| it.number) {
        Some(later) => later,
        None => cluster.folder(EXCHANGE).signed_roster()?,
    };
    fit_folder::require(cluster, &edition, &records)
}

/// The newest roster in `history` that follows the folder's.
async fn later_edition(cluster: &Recovery, history: &History) -> Result<Option<SignedRoster>> {
    if !cluster.takes_rosters_alone()? {
        return Ok(None);
    }
    let (store, folder) = (history.unfounded(cluster.slicing()?), cluster.folder(EXCHANGE));
    let own = folder.signed_roster()?;
    let mut later = Vec::new();
    let names = timeout(STORE_PATIENCE, store.document_names(Document::Roster, None)).await;
    let names = names.context("the stored rosters were not listed in time")??;
    let reads = Vec::from_iter(names.iter().map(|&it| timeout(STORE_PATIENCE, store.document(it))));
    for (name, text) in names.into_iter().zip(join_all(reads).await) {
        // The store answers, so this one is damaged. That must not keep the ledger down.
        let text = text.ok().and_then(Result::ok).unwrap_or_default();
        match SignedRoster::read(&String::from_utf8_lossy(&text)) {
            Ok(edition) if edition.follows(&own) && !own.follows(&edition) => {
                later.push((name, edition));
            }
            Ok(_) => {}
            Err(_) => {
                tracing::warn!("cannot tell whether {name} is later than this folder's roster")
            }
        }
    }
    let Some((name, newest)) = later.into_iter().max_by_key(|(_, it)| it.number) else {
        return Ok(None);
    };
    ensure!(
        newest.is_signed_by(&folder.authorities()?),
        "the store's {name} is a later roster, from an authority that this copy of the cluster folder \
         does not know. Use the newest copy. If there is none, check that file's members, and put it \
         over {EXCHANGE}/{ROSTER}"
    );
    Ok(Some(newest))
}
