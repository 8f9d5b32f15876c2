//! An open auditor's own history, which it moves to its own store when it starts.

use std::fs;
use std::sync::Arc;

use anyhow::{Context, Result};
use rootbook_admin::data_folder::has_archive;
use rootbook_client::folder::Platform;
use rootbook_io::Host;
use rootbook_objects::{Access, Location};
use rootbook_store::History;

use crate::fill::NoBatch;
use crate::folder::Folder;
use crate::source::{ARCHIVE, BOARD, PINS};
use crate::{Accepts, Filling, Source, Whose, files, gate};

const STORE: &str = "history";
/// Old files that held more than the store could take.
const SET_ASIDE: &str = "old-history";

/// The caller has locked the data folder.
pub async fn move_own_history(
    platform: &Arc<dyn Platform>,
    folder: &Folder,
    host: &Host,
) -> Result<()> {
    let data = folder.data();
    if !has_archive(&data)? {
        return Ok(());
    }
    tracing::info!("moving this auditor's history to data/{STORE}");
    let access = Access::from_environment(&data, host.workers.clone());
    let place = Location::Folder(STORE.into());
    place.make(&access).await?;
    let trust = folder.trust()?;
    let history = History::new(platform.objects(&place, &access)?, trust.ledger);
    let now_ms = host.clock.unix_ms();
    let filling = Filling {
        history,
        trust,
        secret: None,
        now_ms,
        accepts: Accepts::Damage,
        whose: Whose::Auditors,
    };
    let losses = async {
        let mut source = Source::open("data", &data)?;
        source.will_be_cleared = true;
        match filling.fill(vec![source]).await {
            Err(error) if error.is::<NoBatch>() => {
                Ok(vec!["no batch of this auditor's history can be rebuilt".to_owned()])
            }
            filled => filled.map(|filled| filled.losses),
        }
    };
    let losses = losses.await.with_context(|| {
        format!(
            "cannot move this auditor's history. To start without it, move {ARCHIVE}/, {BOARD}/ and {PINS}/ out of {}",
            data.display()
        )
    })?;
    for loss in &losses {
        tracing::error!("{loss}. The old files are kept in data/{SET_ASIDE}");
    }
    // The archive last, since it is what tells a start that there is work left.
    for old in [PINS, BOARD, ARCHIVE] {
        if losses.is_empty() {
            gate::remove_folder(&data.join(old))?;
        } else if files::is_there(&data.join(old))? {
            let aside = Folder::at(data.join(SET_ASIDE)).made()?.file(old);
            let renamed = fs::rename(data.join(old), &aside);
            renamed.with_context(|| format!("cannot move data/{old} to {}", aside.display()))?;
        }
    }
    gate::clear(&data)
}
