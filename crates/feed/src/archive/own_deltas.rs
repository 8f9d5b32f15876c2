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
        let read = move || {
            let disk = folder.open().ok()?;
            let read = batch_file::read(&*disk, batch, wanted, &AssetList::default());
            if matches!(read, Err(Failed { is_unread: false, .. })) {
                let _there_may_be_none = disk.remove(&batch_file::name(batch));
            }
            read.ok()
        };
        self.workers.run(Lane::Disk, read).await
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

    /// Takes a whole batch, unless the disk would then have less than `leave_free_bytes`.
    pub async fn keep(&self, batch: Batch, leave_free_bytes: u64) -> io::Result<()> {
        assert!(batch.is_whole(), "a batch file has every slice, in the open form");
        let folder = self.folder.clone();
        let write = move || {
            let disk = folder.open()?;
            if disk.free_bytes()? < leave_free_bytes.saturating_add(batch.bytes()) {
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
