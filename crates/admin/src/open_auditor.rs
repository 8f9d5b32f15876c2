//! An open auditor's folder, as a way in for commands. Its node may be running or not.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rootbook_follower::auditor::{HISTORY_FOLDER, TOTALS_FILE};
use rootbook_history::Past;
use rootbook_io::{Disk, ReadOnlyDisk, Threads, is_there};
use rootbook_protocol::{BatchNumber, Header, Opening, Owed, SignedHeader, SigningKey, Trust};
use rootbook_replica::accepted_sums;
use rootbook_rpc::{Role, Transport};
use rootbook_store::{History, HistoryError};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::RealPlatform;
use crate::config::Config;
use crate::data_folder::has_archive;
use crate::folder::{self, Folder};
use crate::heads::Heads;
use crate::past::Way;

const NO_HISTORY: &str = "this auditor has kept no history, only its newest totals. To keep it from \
    now on, set `history_days` under [settings] in its node.toml, and restart it";
const NOT_MOVED: &str = "this auditor's history is still in an earlier release's files. Start the \
    auditor with this release, which moves them first, or ask with the earlier program";
/// For a running auditor to save the totals of a batch that it has just accepted.
const SAVING_PATIENCE: Duration = Duration::from_secs(3);
const SAVING_PAUSE: Duration = Duration::from_millis(50);

pub struct OpenAuditor {
    pub transport: Transport,
    pub trust: Trust,
    pub key: SigningKey,
    /// Its data folder, to read while the node may be writing.
    pub data: Arc<dyn Disk>,
    folder: Folder,
}

pub struct SavedTotals {
    pub header: Header,
    pub totals: Vec<Owed>,
    /// When it was asked. It is later than the header's batch only if the disk refused the sums.
    pub newest_accepted: BatchNumber,
}

impl OpenAuditor {
    pub fn open(path: &Path, data: Option<&Path>) -> Result<Self> {
        let folder = Folder::at(path.to_owned()).with_data(data);
        let Config { name, role, .. } = Config::read(&folder)?;
        ensure!(
            role == Role::OpenAuditor,
            "{name} has the role {role}, and is not an open auditor"
        );
        let key = SigningKey::from_seed(folder.key(folder::KEY)?.seed());
        let (transport, trust) = (folder.transport(&RealPlatform, &name)?, folder.trust()?);
        let data = Arc::new(ReadOnlyDisk::unlocked(&folder.data()));
        Ok(Self { transport, trust, key, data, folder })
    }

    pub async fn past_by(&self, way: Way) -> Result<Past> {
        let trust = watch::channel(Arc::new(self.trust.clone())).1;
        if way == Way::ThroughNodes {
            return Ok(Past::new(self.transport.clone(), trust));
        }
        let path = self.folder.data().join(HISTORY_FOLDER);
        let why_none = if has_archive(&self.folder.data())? { NOT_MOVED } else { NO_HISTORY };
        ensure!(is_there(&path)?, why_none);
        let objects = Arc::new(rootbook_objects::Folder::at(path, Arc::new(Threads::new(1)?)));
        match Past::offline(History::new(objects, self.trust.ledger), trust).await {
            Err(HistoryError::Unfounded) => bail!(why_none),
            opened => opened.context("cannot read the auditor's own history"),
        }
    }

    /// Fails unless a header from the feed is of the history that the auditor has accepted. A fork
    /// halts the auditor.
    pub async fn require_same_history(&self, shown: &SignedHeader) -> Result<()> {
        Heads::read(self.folder.clone())?.require_same_history(shown).await
    }

    /// The totals that the auditor saved last. They are checked against the signed header again,
    /// unless only their sums are on disk yet.
    pub async fn saved_totals(&self) -> Result<SavedTotals> {
        let heads = || Heads::open(&self.folder.path, Some(&self.folder.data()));
        let damaged =
            || format!("data/{TOTALS_FILE} is damaged: start the auditor to write it again");
        let read = || -> Result<Option<Opening>> {
            let bytes = self.data.read(TOTALS_FILE)?;
            bytes.map(|bytes| serde_json::from_slice(&bytes).with_context(damaged)).transpose()
        };
        let newest_accepted = heads()?.newest().batch;
        let deadline = Instant::now() + SAVING_PATIENCE;
        let is_current = |opening: &Opening| opening.published.batch() >= newest_accepted;
        let mut opening = read()?;
        while !opening.as_ref().is_some_and(is_current) && Instant::now() < deadline {
            let header = heads()?.newest();
            if let Some(totals) = accepted_sums(&*self.data, &header) {
                return Ok(SavedTotals { header, totals, newest_accepted });
            }
            sleep(SAVING_PAUSE).await;
            opening = read()?;
        }
        let opening = opening.context(
            "the auditor has saved no totals yet. It does once it has accepted a batch, if it holds every slice",
        )?;
        let signed = opening.published.signed;
        heads()?.require_own(&signed).with_context(damaged)?;
        let totals = opening.sums(&signed.header).with_context(damaged)?;
        Ok(SavedTotals { header: signed.header, totals, newest_accepted })
    }
}
