//! The history that a restore puts together: the store's, a backup's, and the batches that it adds.
//!
//! What it adds goes to a scratch folder, so a drill or a refusal leaves the store as it was.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use rootbook_admin::segments::Entries;
use rootbook_admin::store::if_founded;
use rootbook_client::folder::Platform;
use rootbook_client::submit::{LastNote, Note, SavedNote};
use rootbook_feed::{Batch, FeedClient, Sources};
use rootbook_io::Host;
use rootbook_ledger::KnownNotes;
use rootbook_migrate::Source;
use rootbook_objects::Objects;
use rootbook_protocol::{
    BatchId, BatchNumber, Form, Header, Keyring, Published, Secret, SignedHeader, Trust,
};
use rootbook_store::{
    BackupEditions, Command, Copier, History, HistoryError, Kept, Layer, Level, Life, Name, Policy,
};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::folder::Folder;
use crate::overlay::{Gives, Overlay};
use crate::place::{Held, found_from};
use crate::{Recovery, headers};

/// Each takes several round trips to a bucket.
pub const BATCHES_AT_ONCE: usize = 8;

pub struct Chain {
    /// Its disk is the scratch folder.
    pub host: Host,
    pub kept: Kept,
    /// From the anchor and old logs. No other source of a batch has its note.
    pub notes: KnownNotes,
    cluster: Recovery,
    store: History,
    overlay: Arc<Overlay>,
    editions: BackupEditions,
    /// The backup, if it is a copy of a store, or has been made one to fill the store's gaps.
    copy: Option<History>,
    keyring: Keyring,
    newest: Arc<Published>,
    /// The gap that it has recorded and the store has not, and where the batches after that are.
    gap: Option<(Command, History)>,
}

/// An empty store in the folder `path`.
pub async fn scratch(platform: &dyn Platform, path: &Path) -> Result<(Host, Arc<dyn Objects>)> {
    let host = platform.host(path, 0)?;
    let objects = empty_store(&host, "store").await?;
    Ok((host, objects))
}

async fn empty_store(host: &Host, folder: &str) -> Result<Arc<dyn Objects>> {
    let disk = host.disk.folder(folder)?;
    let objects = rootbook_objects::Folder::on(disk, host.workers.clone(), host.entropy.clone());
    objects.make().await?;
    Ok(Arc::new(objects))
}

async fn require_one_history(backup: &History, store: &History) -> Result<()> {
    let Some(stored) = if_founded(store).await? else { return Ok(()) };
    let copied = backup.current().await?;
    let shared = stored.last_batch().await?.min(copied.last_batch().await?);
    // If either has lost it, the links between the headers that are read must do.
    if let (Ok(one), Ok(other)) =
        (headers::header(&stored, shared).await, headers::header(&copied, shared).await)
    {
        ensure!(
            one.header == other.header,
            "the backup has another header for batch {shared} than the store. If it is from before an earlier restore, leave it out"
        );
    }
    Ok(())
}

/// The history in a data folder, if that has batches which the store has lost, and not let expire.
async fn as_copy_for_gaps(
    cluster: &Recovery,
    disk: (String, Folder),
    store: &History,
    scratch: &Host,
) -> Result<Option<History>> {
    let Some(Kept { policy, .. }) = if_founded(store).await? else { return Ok(None) };
    let expired = store.first_floor().await.unwrap_or(policy.floor())..policy.floor();
    let is_lost = |batch| policy.run_of(batch).is_none() && !expired.contains(&batch);
    if !Source::open(&disk.0, &disk.1.data())?.has_any(is_lost) {
        return Ok(None);
    }
    let trust = cluster.trust()?;
    let copy = History::new(empty_store(scratch, "old-backup").await?, trust.ledger);
    found_from(&**cluster.platform(), &[disk], copy.clone(), &trust, Some(cluster.secret()?))
        .await?;
    require_one_history(&copy, store).await?;
    // The default that it was founded with is nobody's wish.
    copy.change(&Command::Keep { ms: policy.keep_ms() }).await??;
    Ok(Some(copy))
}

impl Chain {
    /// It begins from `disks` only if neither the store nor the backup has a history.
    pub async fn open(
        cluster: &Recovery,
        backup: Option<&Held>,
        disks: &[(String, Folder)],
        scratch_folder: &Path,
    ) -> Result<Self> {
        let trust = cluster.trust()?;
        let (host, scratch) = scratch(&**cluster.platform(), scratch_folder).await?;
        let store = cluster.history()?.patient();
        let mut layers = vec![(scratch, Gives::All), (store.objects().clone(), Gives::All)];
        let mut copy = None;
        let mut editions = BackupEditions::Ignored;
        if let Some(Held::Copy(backup)) = backup {
            let backup = copy.insert(backup.patient());
            require_one_history(backup, &store).await?;
            editions = Copier::new(backup.clone(), store.clone()).use_of_editions().await?;
            let gives =
                if editions == BackupEditions::Ignored { Gives::NoPolicy } else { Gives::All };
            if editions == BackupEditions::OnlyRead {
                layers[1].1 = Gives::NoPolicy;
            }
            layers.push((backup.objects().clone(), gives));
        } else if let Some(disk) = backup.and_then(Held::as_disk) {
            let name = disk.0.clone();
            match as_copy_for_gaps(cluster, disk, &store, &host).await {
                Ok(made) => copy = made,
                Err(error) => {
                    tracing::warn!("cannot take back the older batches in {name}: {error:#}")
                }
            }
        }
        let overlay = Arc::new(Overlay::new(layers));
        let history = History::new(overlay.clone(), trust.ledger);
        let kept = match if_founded(&history).await? {
            Some(kept) => kept,
            None if disks.is_empty() => bail!(
                "the store has no history, so it is the wrong one, or new. Name a backup to fill it from"
            ),
            None => {
                found_from(&**cluster.platform(), disks, history, &trust, Some(cluster.secret()?))
                    .await?
            }
        };
        let newest = Arc::new(kept.claimed_published(kept.last_packed().await?).await?);
        let keyring =
            headers::keys_up_to(&kept, own_keys(cluster, &trust)?, &newest.signed).await?;
        let cluster = cluster.clone();
        let mut chain = Self {
            host,
            kept,
            notes: KnownNotes::default(),
            cluster,
            store,
            overlay,
            editions,
            copy,
            keyring,
            newest,
            gap: None,
        };
        chain.read_on().await?;
        Ok(chain)
    }

    /// Every kept batch up to this one is at hand.
    pub fn newest(&self) -> Arc<Published> {
        self.newest.clone()
    }

    /// The newest batch may be under a stolen key. The exchange was told its header by the ledger.
    pub fn feed(&self) -> Result<FeedClient> {
        let trust = watch::channel(Arc::new(self.cluster.trust()?)).1;
        let transport = self.cluster.transport()?;
        let sources = Sources::RelaysThenLedgers;
        let feed = FeedClient::new(&self.host, transport, trust, sources, Default::default());
        self.cluster.seen()?.into_iter().for_each(|seen| feed.vouch_for(seen));
        Ok(feed)
    }

    /// Goes on through the batches that are stored, up to one that is lost or damaged.
    pub async fn read_on(&mut self) -> Result<()> {
        let store = self.kept.store.clone();
        let slices = self.newest.table.len();
        let mut batches = stream::iter((self.newest.batch().0 + 1..).map(BatchNumber))
            .map(|batch| store.claimed_batch(batch, 0..slices))
            .buffered(BATCHES_AT_ONCE);
        while let Some(found) = batches.next().await {
            let next = match found {
                Err(failure) if failure.calls_for_another_copy() => break,
                found => found?.0.published,
            };
            self.admit(&next.signed).context("the store has a batch of another history")?;
            self.newest = Arc::new(next);
        }
        Ok(())
    }

    /// Uploads overlap, so this may lie past a gap.
    pub async fn last_listed(&self) -> Result<BatchNumber> {
        let own = Name::Batch(self.newest.batch());
        let later = self.overlay.list(own.folder(), Some(&own.to_string()), usize::MAX).await?;
        let last = later.iter().rev().find_map(|text| Name::parse(text)?.batch());
        Ok(last.unwrap_or(self.newest.batch()))
    }

    /// Adds the batches up to `last`. After a failure it keeps those that came.
    pub async fn fetch(
        &mut self,
        feed: &FeedClient,
        last: BatchNumber,
        patience: Duration,
    ) -> Result<()> {
        let mut deltas = feed.follow(self.newest.signed, Form::Open, None);
        while self.newest.batch() < last {
            let next = timeout(patience, deltas.next()).await;
            self.append(next.context("the next delta did not come in time")??).await?;
        }
        Ok(())
    }

    pub async fn append(&mut self, batch: Batch) -> Result<()> {
        self.admit(&batch.published.signed)?;
        if batch.header().assets != self.newest.header().assets {
            self.kept.store.put_assets(batch.header(), &batch.assets).await?;
        }
        let note = self.notes.of(batch.header()).map(Note::as_bytes);
        self.kept.store.put_batch(&batch.published, &batch.slices, note).await?;
        self.newest = batch.published;
        Ok(())
    }

    /// Goes on at `base`, whose snapshot is written. Of the batches `between`, only the headers are kept.
    pub async fn start_run(
        &mut self,
        mut between: Vec<SignedHeader>,
        base: Arc<Published>,
    ) -> Result<()> {
        ensure!(self.gap.is_none(), "the proof servers have gone on meanwhile: run this again");
        let mut previous = *self.newest.header();
        between.push(base.signed);
        for next in &between {
            self.admit_after(&previous, next)?;
            previous = next.header;
        }
        self.kept.store.put_headers(&between).await?;
        let gap = Command::NewRun { last: self.newest.batch(), base: base.batch() };
        let mut policy = Policy::clone(&self.kept.policy);
        policy.apply(&gap)?;
        // Apart from the rest, which is copied to the store as a history that ends before the gap.
        let later = empty_store(&self.host, "after-the-gap").await?;
        let layers = vec![(later, Gives::All), (self.overlay.clone() as _, Gives::All)];
        let whole = History::new(Arc::new(Overlay::new(layers)), previous.ledger);
        self.kept.store = Arc::new(whole.unfounded(previous.slicing));
        self.kept.policy = Arc::new(policy);
        self.gap = Some((gap, whole));
        self.newest = base;
        Ok(())
    }

    /// Whether [`Self::append`] would take this header.
    pub fn check_next(&self, next: &SignedHeader) -> Result<()> {
        check_link(&mut self.keyring.clone(), self.newest.header(), next)
    }

    fn admit(&mut self, next: &SignedHeader) -> Result<()> {
        self.admit_after(self.newest().header(), next)
    }

    fn admit_after(&mut self, newest: &Header, next: &SignedHeader) -> Result<()> {
        check_link(&mut self.keyring, newest, next)
    }

    pub async fn header(&self, batch: BatchNumber) -> Result<SignedHeader> {
        ensure!(batch <= self.newest.batch(), "batch {batch} is not at hand");
        if batch == self.newest.batch() {
            return Ok(self.newest.signed);
        }
        headers::header(&self.kept, batch).await
    }

    /// Side by side, since each takes several requests and there may be one for every witness.
    pub async fn headers(&self, batches: Vec<BatchNumber>) -> Vec<Result<SignedHeader>> {
        stream::iter(batches)
            .map(|batch| self.header(batch))
            .buffered(BATCHES_AT_ONCE)
            .collect()
            .await
    }

    pub async fn header_by_id(&self, id: BatchId) -> Result<Option<SignedHeader>> {
        let found = headers::first_where(&self.kept, self.newest.signed, |it| it.id >= id).await?;
        Ok((found.header.id == id).then_some(found))
    }

    /// As of the newest batch.
    pub async fn last_note(&self) -> Result<LastNote> {
        let header @ &Header { batch, id, .. } = self.newest.header();
        Ok(match self.notes.last_at(header) {
            LastNote::Lost if let Some(note) = self.kept.store.note_of(header).await? => {
                LastNote::Saved(SavedNote { batch, id, note: Note::new(note)? })
            }
            known => known,
        })
    }

    /// With another secret, the next batch would credit accounts that nobody has.
    pub async fn require_secret(&self, secret: &Secret) -> Result<()> {
        let header = self.newest.header();
        let front = self.kept.store.front(self.kept.policy.newest_run(), header).await?;
        let is_ours = front.slices[0].blinder == secret.blinder(&header.ledger, header.batch, 0);
        ensure!(is_ours, "exchange/secret is not this ledger's secret: find a sound copy");
        Ok(())
    }

    pub fn require_signing_key(&self) -> Result<()> {
        let next_key = self.newest.header().next_key;
        let has_key = self.cluster.signing_keys()?.values().any(|key| key.public() == next_key);
        ensure!(has_key, "offline/ lacks the signing key {next_key}");
        Ok(())
    }

    /// `published` is of this chain.
    pub async fn entries(&self, published: Arc<Published>) -> Result<Entries> {
        // Each stretch of entries would otherwise read every batch that has no block.
        let unpacked = self.kept.last_packed().await? + 1;
        let last = published.batch().round_down(Level::Small.batches());
        for span in self.kept.policy.newest_run().spans(Level::Small, unpacked..=last) {
            self.kept.store.pack(span, &self.header(span.last).await?.header).await?;
        }
        Entries::at(self.cluster.platform(), &self.kept, published).await
    }

    /// Gives the store all that it lacks of this history.
    pub async fn store(&self) -> Result<()> {
        self.store_up_to_gap().await?;
        let Some((gap, whole)) = &self.gap else { return Ok(()) };
        let copier = Copier::new(whole.clone(), self.store.clone());
        let base = self.kept.policy.newest_run().base;
        if !self.store.current().await?.store.has_sound_snapshot(base).await? {
            copier.mend(Name::Manifest(Layer::Snapshot(Life::Lasting, base))).await?;
        }
        self.store.change(gap).await??;
        for batch in (base + 1).through(self.newest.batch()) {
            copier.mend(Name::Batch(batch)).await?;
        }
        Ok(())
    }

    async fn store_up_to_gap(&self) -> Result<()> {
        let whole = History::new(self.overlay.clone(), self.newest.header().ledger);
        let mut copier = Copier::new(whole, self.store.clone());
        if if_founded(&self.store).await?.is_none() {
            copy_what_is_sound(&mut copier).await?;
            return self.regain().await;
        }
        let mut names = self.overlay.used_beside(self.store.objects());
        names.retain(|&name| self.kept.policy.keeps(name));
        // A pass reads the store's newest batch, and takes a damaged object for a sound one.
        for name in names.extract_if(.., |name| matches!(name, Name::Batch(_))).collect::<Vec<_>>()
        {
            copier.mend(name).await?;
        }
        if self.editions == BackupEditions::Copied {
            copy_what_is_sound(&mut copier).await?;
        }
        for name in names {
            match copier.mend(name).await {
                // Some other object has stood in for it.
                Err(failure) if failure.calls_for_another_copy() => {}
                answer => answer?,
            }
        }
        self.regain().await
    }

    /// Takes back what the backup has beyond the store's policy, which may be a copy of its own.
    async fn regain(&self) -> Result<()> {
        let Some(copy) = self.copy.clone() else { return Ok(()) };
        let regained = Copier::new(copy, self.store.clone()).regain().await.context(
            "cannot take back the backup's holds and older batches. To go on without them, leave it out",
        )??;
        for batches in regained {
            let (first, last) = batches.into_inner();
            tracing::warn!(
                "cannot take back batches {first} to {last}, since an object that they need is lost or damaged. Keep the backup"
            );
        }
        Ok(())
    }
}

fn check_link(keyring: &mut Keyring, newest: &Header, next: &SignedHeader) -> Result<()> {
    let link = next.header.check_follows(newest);
    link.with_context(|| format!("at batch {}", next.header.batch))?;
    keyring.introduce(newest.key_id, newest.next_key);
    Ok(keyring.check(next).map(drop)?)
}

/// The newest entries have been checked, so what is lost of the past must not keep the ledger down.
async fn copy_what_is_sound(copier: &mut Copier) -> Result<()> {
    match copier.pass().await {
        Err(loss @ HistoryError::CopiedAllBut { .. }) => tracing::warn!("{loss}"),
        copied => copied?.passed_over.iter().for_each(|damage| {
            tracing::warn!("the store goes on without an object, since {damage}")
        }),
    }
    Ok(())
}

pub fn own_keys(cluster: &Recovery, trust: &Trust) -> Result<Keyring> {
    let mut keyring = trust.keyring();
    cluster.signing_keys()?.values().for_each(|key| keyring.learn(key.public()));
    Ok(keyring)
}
