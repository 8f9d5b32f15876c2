//! The half of making a batch that needs the secret and every row, but no tree.

use std::sync::Arc;

use rootbook_io::Workers;
use rootbook_protocol::{AssetList, Secret, SliceRange, Slicing};
use rootbook_submit::{Kind, Malformed};

use super::StageError;
use super::tagging::{Run, Tagger, Tagging};
use super::unlisted::Unlisted;
use crate::Settings;

/// Tags one batch's rows, and partitions them by slice.
pub struct Partitioner {
    kind: Kind,
    tagging: Tagging,
    assets: Arc<AssetList>,
    unlisted: Unlisted,
    /// After this it takes no more rows.
    malformed: Option<Malformed>,
    workers: Arc<dyn Workers>,
}

/// Tagged rows, for any slices.
#[derive(Default)]
pub struct PartitionedRows(pub(super) Vec<Run>);

impl PartitionedRows {
    /// Appends those of `range`, for [`Replica::take_rows`](crate::Replica::take_rows).
    pub fn encode(&self, range: SliceRange, out: &mut Vec<u8>) {
        self.0.iter().for_each(|run| run.encode(range, out));
    }
}

impl Partitioner {
    /// `assets` is the list of the batch before.
    pub fn new(
        workers: Arc<dyn Workers>,
        settings: &Settings,
        (secret, slicing): (&Secret, Slicing),
        kind: Kind,
        assets: Arc<AssetList>,
    ) -> Self {
        let tagging = Tagging { secret: *secret, slicing, lanes: settings.lanes(), count: 0 };
        Self { kind, tagging, assets, unlisted: Unlisted::default(), malformed: None, workers }
    }

    pub fn kind(&self) -> Kind {
        self.kind
    }

    pub fn rows(&self) -> u32 {
        self.tagging.count
    }

    /// Takes the next `chunks`. `read` decodes one, and runs on several at once.
    pub fn partition<C: Sync>(
        &mut self,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<PartitionedRows, StageError> {
        self.require_well_formed()?;
        let runs = self.tagging.tag(&*self.workers, Some(&self.assets), chunks, read);
        self.malformed = runs.as_ref().err().copied();
        let runs = runs.map_err(StageError::Malformed)?;
        runs.iter().for_each(|run| self.unlisted.take_from(run));
        Ok(PartitionedRows(runs))
    }

    /// The rows that waited for their asset's index, and the batch's list of assets.
    ///
    /// Nobody holds an asset that is not listed, so its rows alone say who will. No slice is asked.
    pub fn finish(mut self) -> Result<(PartitionedRows, Arc<AssetList>), StageError> {
        self.require_well_formed()?;
        let listed = self.unlisted.list(self.kind, self.tagging.slicing, &mut self.assets);
        Ok((PartitionedRows(vec![listed?]), self.assets))
    }

    fn require_well_formed(&self) -> Result<(), StageError> {
        self.malformed.map_or(Ok(()), |malformed| Err(StageError::Malformed(malformed)))
    }
}
