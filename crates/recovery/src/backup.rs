//! Bringing a backup up to date, and checking one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::{join_all, select_ok};
use rootbook_admin::Way;
use rootbook_admin::segments::Entries;
use rootbook_admin::store::{Store, StoreSection};
use rootbook_client::folder::Platform;
use rootbook_feed::{FeedClient, ServedStore, Sources};
use rootbook_io::{Host, NoDisk};
use rootbook_objects::Location;
use rootbook_protocol::{BatchId, BatchNumber, Published, SignedHeader, Trust};
use rootbook_rpc::newest::newest;
use rootbook_rpc::{BACKUP, NodeStatus, Peer, Role, Route, State, Transport};
use rootbook_store::{
    BackupFaults, Copier, CopyRetention, Fault, History, HistoryError, Kept, is_sound,
};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::chain::scratch;
use crate::headers::Signers;
use crate::overlay::{Gives, Overlay};
use crate::place::{Held, Place, found_from};
use crate::{Backup, Recovery, headers};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
const OFFLINE_PATIENCE: Duration = Duration::from_secs(2);

/// How much of a backup is read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// What its newest root rests on.
    Newest,
    Everything,
}

/// An offline run has copied and checked all of a store that the ledger may have left.
#[derive(Debug, thiserror::Error)]
#[error(
    "the backup holds batch {batch} (id {id}), but no ledger node that is ready confirms that the ledger still uses this store. If they are stopped, add --last-saved-id with the last id that the exchange was told is saved",
    batch = .0.batch,
    id = .0.id
)]
pub struct Unconfirmed(Backup);

pub struct BackingUp<'a> {
    cluster: &'a Recovery,
    place: &'a Location,
    /// With the task that keeps its roster current. `None` if no node is asked.
    nodes: Option<(Transport, AbortOnDropHandle<()>)>,
    /// The store that is read, if no node is asked.
    section: Option<StoreSection>,
    copy: History,
    copier: Copier,
    last_saved_id: Option<BatchId>,
    is_spared: bool,
    unpinned: BTreeSet<BatchNumber>,
}

impl Recovery {
    /// `place` is unused, or has an earlier backup. A run that is cut short leaves that whole, and
    /// the next run keeps what it copied.
    pub async fn backing_up<'a>(&'a self, place: &'a Location, way: Way) -> Result<BackingUp<'a>> {
        let trust = self.trust()?;
        let section = matches!(way, Way::Offline).then(|| self.store_section()).transpose()?;
        let (source, nodes) = match &section {
            Some(section) => (self.history_of(section)?, None),
            None => {
                let transport = self.transport_of(BACKUP)?;
                let served = || ServedStore::new(transport.clone());
                // Nothing signs the policy, and a relay that forged one could have the copy swept.
                let objects = Overlay::new(vec![
                    (Arc::new(served()), Gives::NoPolicy),
                    (Arc::new(served().only_ledger_nodes()), Gives::OnlyPolicy),
                ]);
                let watching = tokio::spawn(self.keep_current(transport.clone()).map(drop));
                let nodes = (transport, AbortOnDropHandle::new(watching));
                (History::new(Arc::new(objects), trust.ledger), Some(nodes))
            }
        };
        let claimed = Place::new(&**self.platform(), place)?;
        let copy = claimed.claim(&trust).await?;
        if let Some(old) = claimed.with_data()? {
            tracing::warn!(
                "{} is an earlier release's backup, and stays as it is. Remove it once this run has succeeded",
                old.data().display()
            );
        }
        let mut copier = Copier::new(source, copy.clone());
        copier.keep_by(CopyRetention::Own);
        Ok(BackingUp {
            cluster: self,
            place,
            nodes,
            section,
            copy,
            copier,
            last_saved_id: None,
            is_spared: false,
            unpinned: BTreeSet::new(),
        })
    }
}

impl Recovery {
    /// Whether `place` has a backup that this store can never bring up to date, as after its loss.
    pub async fn has_parted_from(&self, place: &Location) -> Result<bool> {
        match Place::new(&**self.platform(), place)?.read(self.trust()?.ledger).await? {
            Held::Copy(copy) => Ok(!self.history()?.has_edition_of(&copy.current().await?).await?),
            Held::Data(_) => Ok(false),
        }
    }
}

impl BackingUp<'_> {
    /// Has the backup take on the store's retention, even if that is shorter than its own.
    pub fn drop_older(&mut self) {
        self.copier.keep_by(CopyRetention::Sources);
    }

    /// The operator's word, which stands in for a ledger node's that the store is the one in use.
    pub fn expect_last(&mut self, id: BatchId) {
        self.last_saved_id = Some(id);
    }

    /// Copies what the store has by now, and reads none of it back.
    pub async fn copy_more(&mut self) -> Result<Arc<Published>> {
        let place = self.place;
        self.follow_the_store().await?;
        let copied = self.copier.pass().await;
        // The operator's word does not cover what the store lets go later.
        self.copier.keep_by(CopyRetention::Own);
        let copied = match copied {
            Err(error @ (HistoryError::Behind(_) | HistoryError::OtherHeader(_))) => bail!(
                "{place} is left as it is, since {error}. Keep it, and take a new backup in an empty place"
            ),
            copied => copied.with_context(|| format!("cannot bring {place} up to date"))?,
        };
        for damage in &copied.passed_over {
            tracing::warn!("the backup goes on without an object, since {damage}");
        }
        if copied.is_spared && !self.is_spared {
            tracing::warn!(
                "the store's retention was shortened, or a batch was unpinned as it expired, so {place} removes nothing. If that was meant, run `backup --drop-older` once. If not, set it back: `restore` from this backup returns what has gone"
            );
        }
        self.is_spared = copied.is_spared;
        for batch in copied.unpinned.difference(&self.unpinned) {
            tracing::warn!(
                "batch {batch} was unpinned, but {place} keeps it. If that was meant, run `backup --drop-older` once. If not, `restore` from this backup returns it"
            );
        }
        self.unpinned = copied.unpinned;
        Ok(Arc::new(copied.newest))
    }

    /// With no node to ask, only the cluster folder and the store itself can tell of a move.
    async fn follow_the_store(&mut self) -> Result<()> {
        let Some(section) = &self.section else { return Ok(()) };
        let named = self.cluster.store_section()?;
        if named != *section {
            self.copier = Copier::new(self.cluster.history_of(&named)?, self.copy.clone());
            self.copier.keep_by(CopyRetention::Own);
            self.section = Some(named.clone());
        }
        self.store_of(&named)?.require_not_left(named.anchor_id().generation).await
    }

    fn store_of(&self, section: &StoreSection) -> Result<Store> {
        self.cluster.store_at(&section.base(self.cluster.path()), section.places())
    }

    /// Copies up to the ledger's newest batch, reads the copy back and mends it, and tells the ledger.
    pub async fn finish(&mut self, depth: Depth, patience: Duration) -> Result<Backup> {
        let goal = self.newest_header(patience).await?;
        let nodes = self.ask_ledger_nodes().await;
        let stored = nodes.iter().filter_map(|node| node.stored).max();
        self.copier.look_back();
        let mut reached = self.copy_more().await?;
        if let Some(section) = &self.section {
            let generation = section.anchor_id().generation;
            self.store_of(section)?.require_no_other_successor(generation).await?;
            if let Some(stored) = stored.filter(|&stored| stored > reached.batch()) {
                bail!(
                    "the ledger has stored batch {stored}, but `{}` ends at batch {}. If the store has been replaced, copy exchange/store.toml again from the folder where `rootbook anchor found` was run",
                    section.places().store,
                    reached.batch()
                );
            }
        }
        let mut advanced = Instant::now();
        while let Some(goal) = goal.filter(|goal| reached.batch() < goal.header.batch) {
            sleep(RETRY_PAUSE).await;
            // A pass shows only where the store was when it began.
            let (before, waited) = (reached.batch(), advanced.elapsed());
            reached = self.copy_more().await?;
            if reached.batch() > before {
                advanced = Instant::now();
            } else {
                ensure!(
                    waited < patience,
                    "the ledger is at batch {}, but its store and so the backup end at batch {}",
                    goal.header.batch,
                    reached.batch()
                );
            }
        }
        let place = self.place;
        self.check_and_mend(&reached, depth)
            .await
            .with_context(|| format!("{place} cannot be used"))?;
        if let Some(SignedHeader { header, .. }) = goal {
            let own = headers::header(&self.copy.current().await?, header.batch).await?;
            ensure!(
                own.header == header,
                "the ledger has signed two headers for batch {}",
                header.batch
            );
        }
        let backup = Backup::at(&reached);
        if self.section.is_some() {
            self.require_confirmed(backup, &nodes)?;
        }
        self.tell_ledger().await;
        Ok(backup)
    }

    /// A store that was given up while it was away looks like an idle ledger's. The id must be the
    /// store's last, so that no timer can carry one for ever.
    fn require_confirmed(&self, backup: Backup, nodes: &[NodeStatus]) -> Result<()> {
        // Any other may have stayed behind with that store.
        let confirms = |node: &NodeStatus| node.state == State::Ready && node.stored.is_some();
        match self.last_saved_id {
            Some(id) => ensure!(
                id == backup.id,
                "the store, and so the backup, ends at id {}, and not at id {id}. If the store has been replaced, copy exchange/store.toml again from the folder where `rootbook anchor found` was run",
                backup.id
            ),
            None => ensure!(nodes.iter().any(confirms), Unconfirmed(backup)),
        }
        Ok(())
    }

    /// Those that answer, for an offline run.
    async fn ask_ledger_nodes(&self) -> Vec<NodeStatus> {
        let (Some(_), Ok(transport)) = (&self.section, self.cluster.transport_of(BACKUP)) else {
            return Vec::new();
        };
        let nodes = transport.peers(Role::Ledger);
        let ask = async |node: &Peer| {
            let status = node.get(Route::Status.path()).timeout(OFFLINE_PATIENCE);
            status.json::<NodeStatus>().await.ok()
        };
        join_all(nodes.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// A relay that is cut off would let the backup age with no error, so a ledger node is asked.
    async fn newest_header(&self, patience: Duration) -> Result<Option<SignedHeader>> {
        let Some((transport, _)) = &self.nodes else { return Ok(None) };
        let batch = newest(transport, patience).await?;
        let platform = self.cluster.platform();
        let host = Host {
            disk: Arc::new(NoDisk),
            network: platform.network(),
            clock: platform.clock(),
            workers: Arc::new(rootbook_io::Inline),
            entropy: platform.entropy(),
            metrics: Default::default(),
        };
        let trust = watch::channel(Arc::new(self.cluster.trust()?)).1;
        let feed =
            FeedClient::new(&host, transport.clone(), trust, Sources::Ledgers, Default::default());
        Ok(Some(feed.headers(batch, 1).await?[0]))
    }

    async fn check_and_mend(&self, newest: &Arc<Published>, depth: Depth) -> Result<()> {
        let kept = self.copy.current().await?;
        let signers = Signers::of(&kept, self.cluster.trust()?.keyring(), &newest.signed).await?;
        if depth == Depth::Everything {
            let found = self.copy.verify_backup(&signers.as_owner()).await?;
            for Fault { name, error } in found.all() {
                tracing::warn!("{name} is copied again, since {error}");
                // The store may have let it go, or lost it too.
                if let Err(failure) = self.copier.mend(*name).await {
                    is_sound::<()>(Err(failure.clone()))?;
                    tracing::warn!("{failure}");
                }
            }
            if found.all().next().is_some() {
                require_no_faults(self.copy.verify_backup(&signers.as_owner()).await?)?;
            }
        }
        let mut mended = Vec::new();
        loop {
            let entries = Entries::at(self.cluster.platform(), &kept, newest.clone());
            let Err(error) = async { entries.await?.check().await }.await else { return Ok(()) };
            match error.downcast_ref() {
                Some(&(HistoryError::Missing(name) | HistoryError::Damaged { name, .. }))
                    if !mended.contains(&name) =>
                {
                    tracing::warn!("{name} is copied again, since {error}");
                    self.copier.mend(name).await?;
                    mended.push(name);
                }
                _ => return Err(error),
            }
        }
    }

    /// The backup is good either way, and an alert that stays on says the rest.
    async fn tell_ledger(&self) {
        let transport = match &self.nodes {
            Some((transport, _)) => transport.clone(),
            None if self.last_saved_id.is_none()
                && let Ok(transport) = self.cluster.transport_of(BACKUP) =>
            {
                transport
            }
            None => return,
        };
        let tell = |node: Peer| node.post(Route::BackedUp.path(), "").send().boxed();
        if let Err(error) = select_ok(transport.peers(Role::Ledger).into_iter().map(tell)).await {
            tracing::warn!("no ledger node has noted this backup, so its alert may fire: {error}");
        }
    }
}

/// Gives the objects that the store could not give.
fn require_no_faults(BackupFaults { faults, owed, redundant }: BackupFaults) -> Result<Vec<Fault>> {
    if let Some(first) = faults.first() {
        bail!(
            "{} of its objects are missing or damaged, which `backup --mend` copies again if the store has them. First, {}",
            faults.len(),
            first.error
        );
    } else if let Some(first) = redundant.first() {
        tracing::warn!(
            "the backup lacks {} of its objects, such as {}, but has the same history in others. A run that is cut short leaves it so, and the next one or `backup --mend` copies them",
            redundant.len(),
            first.name
        );
    }
    Ok(owed)
}

/// A backup that is open for reading, and whose newest header the ledger signed.
struct Opened {
    history: History,
    kept: Kept,
    signers: Signers,
    newest: Arc<Published>,
    _scratch: Option<TempDir>,
}

impl Opened {
    async fn at(platform: &dyn Platform, place: &Location, trust: &Trust) -> Result<Self> {
        let held = Place::new(platform, place)?.read(trust.ledger).await?;
        let (history, scratch) = match &held {
            Held::Copy(history) => (history.clone(), None),
            Held::Data(folder) => {
                let disk = folder.claim_data(|data| platform.lock_to_read(data))?;
                let damage = [rootbook_feed::check(&*disk)?, rootbook_replica::check(&*disk)?];
                if let Some(first) = damage.concat().first() {
                    bail!("data/{} at byte {}: {}", first.file, first.offset, first.problem);
                }
                let folder = tempfile::tempdir()?;
                let history = History::new(scratch(platform, folder.path()).await?.1, trust.ledger);
                found_from(platform, held.as_disk().as_slice(), history.clone(), trust, None)
                    .await?;
                (history, Some(folder))
            }
        };
        let kept = history.current().await?;
        let newest = Arc::new(kept.claimed_published(kept.last_copied().await?).await?);
        let signers = Signers::of(&kept, trust.keyring(), &newest.signed).await?;
        Ok(Self { history, kept, signers, newest, _scratch: scratch })
    }

    async fn check_newest(&self, platform: &Arc<dyn Platform>) -> Result<Backup> {
        Entries::at(platform, &self.kept, self.newest.clone()).await?.check().await?;
        Ok(Backup::at(&self.newest))
    }
}

/// Rebuilds a backup's newest root from it alone, and reads the batches that it keeps beyond its store.
pub async fn check_for_restore(
    platform: &Arc<dyn Platform>,
    place: &Location,
    trust: &Trust,
) -> Result<Backup> {
    let opened = Opened::at(&**platform, place, trust).await?;
    require_no_faults(opened.history.verify_spared(&opened.signers.as_owner()).await?)?;
    opened.check_newest(platform).await
}

/// Checks every byte of a backup with no cluster, against `trust` or else its own trust file. It
/// writes nothing there.
pub async fn verify_backup(
    platform: &Arc<dyn Platform>,
    place: &Location,
    trust: Option<Trust>,
) -> Result<Backup> {
    let trust = match trust {
        Some(trust) => trust,
        None => Place::new(&**platform, place)?.trust().await?,
    };
    let verified = async {
        let opened = Opened::at(&**platform, place, &trust).await?;
        let found = opened.history.verify_backup(&opened.signers.as_owner()).await?;
        let owed = require_no_faults(found)?;
        anyhow::Ok((opened.check_newest(platform).await?, owed))
    };
    let (backup, owed) = verified.await.with_context(|| format!("{place} cannot be used"))?;
    match owed.first() {
        None => Ok(backup),
        Some(first) => bail!(
            "{place} can restore batch {}, but lacks {} of the objects that nothing else can give, since the store had no sound copy. Mend the store, and run `backup` again. The first is {}",
            backup.batch,
            owed.len(),
            first.name
        ),
    }
}
