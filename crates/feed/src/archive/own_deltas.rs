//! `data/deltas/`: a proof server's own copies of the deltas that it restarts from, as
//! [batch files](super::batch_file). They are spares, so one that fails a check is just removed.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use rootbook_io::{Damage, Disk, Host, Lane, Workers};
use rootbook_protocol::{AssetList, BatchNumber, SliceRange};

use super::batch_file::{self, Failed, Wanted};
use crate::Batch;

const FOLDER: &str = "deltas";
/// A file takes whole blocks, and one that only just fits would have to make way again.
const SLACK_BYTES: u64 = 64 << 10;
/// Of the usual file systems.
const BLOCK_BYTES: u64 = 4096;

/// Cheap to clone.
#[derive(Clone)]
pub struct OwnDeltas {
    folder: Arc<Folder>,
    workers: Arc<dyn Workers>,
}

/// Made when it is first used, so that a full disk stops no start.
struct Folder {
    data: Arc<dyn Disk>,
    opened: OnceLock<Arc<dyn Disk>>,
}

impl Folder {
    /// Blocks.
    fn open(&self) -> io::Result<Arc<dyn Disk>> {
        let disk = self.opened.get().cloned().map_or_else(|| self.data.folder(FOLDER), Ok)?;
        Ok(self.opened.get_or_init(|| disk).clone())
    }

    /// Removes a damaged file. Blocks.
    fn read(&self, batch: BatchNumber, wanted: Wanted) -> Option<Batch> {
        let disk = self.open().ok()?;
        let read = batch_file::read(&*disk, batch, wanted, &AssetList::default());
        if matches!(read, Err(Failed { is_unread: false, .. })) {
            let _there_may_be_none = disk.remove(&batch_file::name(batch));
        }
        read.ok()
    }
}

impl OwnDeltas {
    pub fn new(host: &Host) -> Self {
        let folder = Arc::new(Folder { data: host.disk.clone(), opened: OnceLock::new() });
        Self { folder, workers: host.workers.clone() }
    }

    /// With no `range`, without its slices. The signature is not checked.
    pub(crate) async fn read(
        &self,
        batch: BatchNumber,
        range: Option<SliceRange>,
    ) -> Option<Batch> {
        let (folder, wanted) = (self.folder.clone(), range.map_or(Wanted::Front, Wanted::Range));
        self.workers.run(Lane::Disk, move || folder.read(batch, wanted)).await
    }

    /// Reads the whole of it.
    pub async fn is_sound(&self, batch: BatchNumber) -> bool {
        let folder = self.folder.clone();
        self.workers
            .run(Lane::Background, move || folder.read(batch, Wanted::Whole).is_some())
            .await
    }

    /// Removes all but those of `batches`, and gives the ones that are left.
    pub async fn keep_only(
        &self,
        batches: RangeInclusive<BatchNumber>,
    ) -> io::Result<BTreeSet<BatchNumber>> {
        let folder = self.folder.clone();
        let prune = move || {
            let disk = folder.open()?;
            let mut kept = BTreeSet::new();
            for name in disk.list()? {
                match batch_file::number(&name).filter(|batch| batches.contains(batch)) {
                    Some(batch) => _ = kept.insert(batch),
                    None => disk.remove(&name)?,
                }
            }
            Ok(kept)
        };
        self.workers.run(Lane::Background, prune).await
    }

    /// Removes them until the disk has `ample_bytes` free, and says how many. None goes unless all
    /// together would bring it to `needed_bytes`. The newest go first, since relays are likeliest to
    /// have those.
    pub async fn make_way(&self, needed_bytes: u64, ample_bytes: u64) -> io::Result<usize> {
        let folder = self.folder.clone();
        let remove = move || {
            let (disk, mut removed) = (folder.open()?, 0);
            let mut names = disk.list()?;
            names.retain(|name| batch_file::number(name).is_some());
            let sizes = names.iter().filter_map(|name| disk.open(name).ok()?.size().ok());
            let own_bytes: u64 = sizes.map(|size| size.next_multiple_of(BLOCK_BYTES)).sum();
            if disk.free_bytes()?.saturating_add(own_bytes) < needed_bytes {
                return Ok(0);
            }
            for name in names.iter().rev() {
                if disk.free_bytes()? >= ample_bytes {
                    break;
                }
                disk.remove(name)?;
                removed += 1;
            }
            Ok(removed)
        };
        self.workers.run(Lane::Background, remove).await
    }

    /// Takes a whole batch, unless the disk would then have less than `leave_free_bytes`.
    pub async fn keep(&self, batch: Batch, leave_free_bytes: u64) -> io::Result<()> {
        assert!(batch.is_whole(), "a batch file has every slice, in the open form");
        let folder = self.folder.clone();
        let write = move || {
            let disk = folder.open()?;
            if disk.free_bytes()? < leave_free_bytes.saturating_add(batch.bytes() + SLACK_BYTES) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            batch_file::write_draft(&*disk, &batch, &AssetList::default())?.0.sync()?;
            let number = batch.number();
            disk.rename(&batch_file::draft_name(number), &batch_file::name(number))?;
            disk.sync()
        };
        self.workers.run(Lane::Background, write).await
    }
}

pub(crate) fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let disk = data.folder(FOLDER)?;
    let damage = |name: &String| {
        let batch = batch_file::number(name)?;
        let failed = batch_file::read(&*disk, batch, Wanted::Whole, &AssetList::default()).err()?;
        Some(Damage::new(FOLDER, name, failed.damage.offset, failed.damage.problem))
    };
    Ok(disk.list()?.iter().filter_map(damage).collect())
}
