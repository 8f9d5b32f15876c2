//! Appending, and the one task that changes the archive's files: it writes behind, and prunes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rootbook_io::{Disk, Lane, reached};
use rootbook_protocol::{AssetList, BatchNumber, Published, SignedHeader};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::bounds::Free;
use super::state::State;
use super::{
    DeltaCache, FOLDER, WriteError, asset_file, batch_file, bundle, header_file, same_header,
};
use crate::Batch;

/// Small enough to have few files open.
const GROUP_BATCHES: usize = 32;
/// Others fill the disk too, and then no batch may come to wake the writer.
const IDLE_PRUNE_PERIOD: Duration = Duration::from_secs(5);
/// The exchange syncs a root as it hears of it, perhaps on this disk, and slower nodes still sync the seal.
const ROOTS_HEAD_START: Duration = Duration::from_millis(15);
/// A smaller write holds up no sync for long.
const LEAST_HELD_BYTES: u64 = 256 << 10;
/// With fewer free inodes than this, a node cannot count on making the files that it starts with.
const FEWEST_INODES: u64 = 8;

pub(super) struct Group {
    batches: Vec<Batch>,
    /// In rising order, and including the batches' own.
    headers: Vec<SignedHeader>,
    /// What the asset files hold once it is written.
    assets: AssetList,
    files_assets: bool,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    /// Every byte of the group is written afresh next time, so it is safe to try again.
    #[error(transparent)]
    Passing(#[from] io::Error),
    #[error(transparent)]
    Lasting(#[from] WriteError),
}

impl Failure {
    /// Some file systems find out only at the sync that they are full.
    fn of_sync(error: io::Error) -> Self {
        if is_full(&error) {
            return Self::Passing(error);
        }
        Self::Lasting(WriteError::Stopped(format!("a sync failed: {error}")))
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Group {
    pub(super) fn new(batches: Vec<Batch>, headers: Vec<SignedHeader>, state: &State) -> Self {
        let (mut assets, mut files_assets) = (&state.filed_assets, state.must_refile_assets);
        for list in batches.iter().map(|batch| &*batch.assets) {
            if list.count() > assets.count().max(asset_file::MOST_INLINE) && list.extends(assets) {
                (assets, files_assets) = (list, true);
            }
        }
        Self { assets: assets.clone(), files_assets, batches, headers }
    }

    /// Makes the group durable, and gives the last batch file's size. `earlier` gets each other one's, as
    /// soon as that batch is durable.
    pub(super) fn write(
        &self,
        disk: &dyn Disk,
        mut earlier: impl FnMut(u64),
    ) -> Result<Option<u64>, Failure> {
        for signed in &self.headers {
            let batch = signed.header.batch;
            if let Some(kept) = header_file::read(disk, batch..batch + 1)[0].header() {
                same_header(kept, signed)?;
            }
        }
        if self.files_assets {
            asset_file::write(disk, &self.assets)?;
            reached!("archive: filed a long asset list");
        }
        let write_draft = |batch| batch_file::write_draft(disk, batch, &self.assets);
        let drafts = self.batches.iter().map(write_draft);
        let drafts = drafts.collect::<io::Result<Vec<_>>>()?;

        // Headers go first, so that no batch file ever holds the only copy of its header.
        for file in header_file::write(disk, &self.headers)? {
            file.sync().map_err(Failure::of_sync)?;
        }
        disk.sync().map_err(Failure::of_sync)?;

        // One at a time: renames may be undone in any order, and a crash must not leave a gap.
        let mut written = None;
        for (batch, (draft, size)) in self.batches.iter().zip(&drafts) {
            written.into_iter().for_each(&mut earlier);
            let number = batch.number();
            draft.sync().map_err(Failure::of_sync)?;
            disk.rename(&batch_file::draft_name(number), &batch_file::name(number))?;
            disk.sync().map_err(Failure::of_sync)?;
            written = Some(*size);
        }
        Ok(written)
    }
}

impl DeltaCache {
    /// Durably starts the archive in a new node's data folder. Blocks.
    pub fn found(data: &dyn Disk, genesis: Published, assets: AssetList) -> io::Result<()> {
        let genesis = Batch::whole(Arc::new(genesis), Arc::new(assets), Vec::new());
        assert!(genesis.is_whole(), "only batch 0 has no delta");
        Self::write_stopped(data, vec![genesis.published.signed], vec![genesis])
    }

    /// Adds to the archive of a node that has not started. `headers` rise, and include those of
    /// `batches`, which are later than any that it has. Blocks.
    pub fn write_stopped(
        data: &dyn Disk,
        headers: Vec<SignedHeader>,
        batches: Vec<Batch>,
    ) -> io::Result<()> {
        let group = Group::new(batches, headers, &State::default());
        group.write(&*data.folder(FOLDER)?, drop).map(drop).map_err(io::Error::other)
    }

    /// Adds a [whole](Batch::whole) batch, which the caller has computed or checked.
    ///
    /// A new batch waits for nothing unless the backlog is full. One that is already here changes
    /// nothing.
    pub async fn append(&self, batch: Batch) -> Result<(), WriteError> {
        assert!(batch.is_whole(), "an archive takes every slice, in the open form");
        let (number, signed) = (batch.number(), batch.published.signed);
        if let Ok(kept) = self.header(number).await {
            same_header(&kept, &signed)?;
        }
        self.until(|state| {
            if let Some(cause) = &state.stopped {
                return Some(Err(WriteError::Stopped(cause.clone())));
            }
            let backlog = state.backlog_bytes;
            (backlog == 0 || backlog < self.0.settings.backlog_bytes).then(|| {
                state.hold(&batch, &self.0.workers)?;
                if state.enqueue(&batch) {
                    self.0.head.send_replace(Some(batch.published.clone()));
                }
                Ok(())
            })
        })
        .await?;
        self.0.changed.notify_waiters();
        self.0.to_write.notify_one();
        if self.0.state.lock().needs_repair() {
            self.0.to_repair.notify_one();
        }
        Ok(())
    }

    /// Shows streams the slices that have arrived of a batch that is appended later.
    pub(crate) fn preview(&self, partial: &Batch) -> Result<(), WriteError> {
        self.0.state.lock().hold(partial, &self.0.workers)?;
        self.0.changed.notify_waiters();
        Ok(())
    }

    /// Writes and prunes until `shutdown`, and then writes what is left, if the disk takes it.
    pub async fn run(&self, shutdown: CancellationToken) -> Result<(), WriteError> {
        let ended = self.write_behind(&shutdown).await;
        let cause = match &ended {
            Ok(()) => "the node is stopping".into(),
            Err(WriteError::Stopped(cause)) => cause.clone(),
            Err(fork) => fork.to_string(),
        };
        self.0.state.lock().stopped = Some(cause);
        self.0.changed.notify_waiters();
        ended
    }

    async fn write_behind(&self, shutdown: &CancellationToken) -> Result<(), WriteError> {
        loop {
            match self.write_group().await {
                Ok(wrote) => {
                    let free = self.on_disk(Lane::Disk, Free::on).await.unwrap_or(Free::PLENTY);
                    if self.prune(free).await || self.bundle(free).await || wrote {
                        continue;
                    }
                    self.count_inodes().await;
                    tokio::select! {
                        biased;
                        () = self.0.to_write.notified() => self.give_way_to_the_root().await,
                        () = sleep(IDLE_PRUNE_PERIOD) => {}
                        () = shutdown.cancelled() => return Ok(()),
                    }
                }
                Err(Failure::Lasting(error)) => return Err(error),
                Err(Failure::Passing(_)) if shutdown.is_cancelled() => return Ok(()),
                Err(Failure::Passing(error)) => self.recover_from(error).await,
            }
        }
    }

    /// A handover never waits, since nobody can sign it again once the old key is gone.
    async fn give_way_to_the_root(&self) {
        let head = self.head().map(|head| head.batch());
        let is_held = self.0.state.lock().unwritten.front().is_some_and(|batch| {
            Some(batch.number()) == head
                && batch.bytes() >= LEAST_HELD_BYTES
                && !batch.header().hands_over()
        });
        if is_held {
            sleep(ROOTS_HEAD_START).await;
        }
    }

    /// Says whether there was anything to write.
    async fn write_group(&self) -> Result<bool, Failure> {
        let group = {
            let mut state = self.0.state.lock();
            state.trim_cache(self.0.settings.cache_bytes);
            let batches = state.unwritten.iter().take(GROUP_BATCHES).cloned().collect();
            Group::new(batches, state.unwritten_headers.values().copied().collect(), &state)
        };
        if group.batches.is_empty() && group.headers.is_empty() && !group.files_assets {
            return Ok(false);
        }
        let cache = self.clone();
        let write = move |disk: &dyn Disk| {
            // A leader whose archive lags takes no batch, so it must not have to wait for a whole group.
            let last = group.write(disk, |size| cache.note_part_of(&group, size))?;
            Ok::<_, Failure>((group, last))
        };
        let (Group { headers, assets, files_assets, .. }, last) =
            self.on_disk(Lane::Disk, write).await?;

        let mut state = self.0.state.lock();
        state.filed_assets = assets;
        state.must_refile_assets &= !files_assets;
        for signed in headers {
            state.unwritten_headers.remove(&signed.header.batch);
        }
        let newest = last.map(|size| state.note_written(size));
        if state.trouble.take().is_some() {
            tracing::info!("the archive is being written again");
        }
        drop(state);
        self.announce_durable(newest);
        Ok(true)
    }

    /// The group's next batch is durable, in a file of this size.
    fn note_part_of(&self, group: &Group, size: u64) {
        let mut state = self.0.state.lock();
        // The batch may now be read from its file, which may name that list.
        if state.filed_assets.count() < group.assets.count() {
            state.filed_assets = group.assets.clone();
        }
        let batch = state.note_written(size);
        drop(state);
        self.announce_durable(Some(batch));
    }

    fn announce_durable(&self, batch: Option<BatchNumber>) {
        if batch > *self.0.durable.borrow() {
            self.0.durable.send_replace(batch);
        }
        self.0.changed.notify_waiters();
    }

    async fn recover_from(&self, error: io::Error) {
        let trouble = format!("cannot write the archive: {error}");
        let is_news = self.0.state.lock().trouble.replace(trouble).is_none();
        if is_news {
            tracing::error!(%error, "cannot write the archive; will keep trying");
        }
        if !(is_full(&error) && self.prune(Free::NOTHING).await) {
            self.count_inodes().await;
            sleep(Duration::from_millis(self.0.settings.retry_ms)).await;
        }
    }

    async fn count_inodes(&self) {
        let free = self.on_disk(Lane::Disk, |disk| disk.free_files()).await;
        self.0.state.lock().is_out_of_inodes = free.is_ok_and(|free| free < FEWEST_INODES);
    }

    /// Says whether there was a bundle to make.
    async fn bundle(&self, free: Free) -> bool {
        let durable = self.0.durable.borrow().unwrap_or_default();
        let Some(batches) = self.0.state.lock().next_bundle(durable, free) else { return false };
        self.0.state.lock().bundles.insert(batches.start);
        let made = self.on_disk(Lane::Disk, |disk| batch_file::bundle_up(disk, batches)).await;
        if let Err(error) = made {
            tracing::warn!(%error, "some deltas keep their own files, though inodes are short");
        }
        true
    }

    /// Removes some of the files that the cache has no use or room for. Says whether there were any.
    async fn prune(&self, free: Free) -> bool {
        let durable = *self.0.durable.borrow();
        let mut doomed = Vec::new();
        {
            // Forgotten before they are removed, so that no reader takes the loss for damage.
            let mut state = self.0.state.lock();
            state.free_bytes = Some(free.bytes);
            let Some(before) = state.floor.min(durable) else { return false };
            for batch in state.surplus(before, self.0.settings.keep_bytes, free) {
                doomed.extend(state.stored.contains_key(&batch).then(|| batch_file::name(batch)));
                state.forget(batch);
                let sharers = bundle::around(batch);
                if state.stored.range(sharers.clone()).next().is_none()
                    && state.bundles.remove(&sharers.start)
                {
                    doomed.push(bundle::name(batch));
                }
            }
        }
        if doomed.is_empty() {
            return false;
        }
        let remove = move |disk: &dyn Disk| {
            for name in doomed {
                // A batch that is in a bundle has no file.
                if let Err(error) = disk.remove(&name)
                    && error.kind() != io::ErrorKind::NotFound
                {
                    tracing::warn!(name, %error, "an old batch stays on disk until the next start");
                }
            }
        };
        self.on_disk(Lane::Disk, remove).await;
        true
    }
}
