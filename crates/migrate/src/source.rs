//! One data folder: a node's of any role and release, or an old backup's.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use rootbook_feed::DeltaCacheFiles;
use rootbook_io::{Disk, ReadOnlyDisk};
use rootbook_ledger::{KnownNotes, OldLog};
use rootbook_protocol::{BatchNumber, Cosignature, Digest, Encoded, Slicing};
use rootbook_replica::SEGMENTS_FOLDER;
use rootbook_store::{EvidenceFile, Promised};

use crate::checksum::without_checksum;
use crate::old_pins::OldPins;
pub(super) use rootbook_admin::data_folder::ARCHIVE;

/// A proof server's spare copies.
pub(super) const SPARE_DELTAS: &str = "deltas";
pub(super) const PINS: &str = "pins";
pub(super) const BOARD: &str = "board";
/// The newest cosignatures. Each 64 older batches have a file with this as its extension.
pub(super) const COSIGNATURES: &str = "cosignatures";
/// A folder on a feed server, and a file on a follower.
const EVIDENCE: &str = "evidence";

/// It is never written to. The caller holds any lock.
pub struct Source {
    pub(super) name: String,
    pub(super) data: Arc<dyn Disk>,
    pub(super) archives: [DeltaCacheFiles; 2],
    pub(super) pins: OldPins,
    pub(super) segments: Arc<dyn Disk>,
    /// The first batch of each file of older cosignatures.
    pub(super) cosigned: BTreeSet<BatchNumber>,
    /// Whether its files go afterwards, so that what the store does not keep is lost.
    pub(super) will_be_cleared: bool,
    notes: OnceLock<KnownNotes>,
}

impl Source {
    pub fn open(name: &str, data: &Path) -> Result<Self> {
        let opened = Self::on(name, Arc::new(ReadOnlyDisk::unlocked(data)));
        opened.with_context(|| format!("cannot read {}", data.display()))
    }

    fn on(name: &str, data: Arc<dyn Disk>) -> io::Result<Self> {
        let group = |file: String| file.strip_suffix(COSIGNATURES)?.strip_suffix('.')?.parse().ok();
        Ok(Self {
            name: name.to_owned(),
            archives: [
                DeltaCacheFiles::open(data.folder(ARCHIVE)?)?,
                DeltaCacheFiles::open(data.folder(SPARE_DELTAS)?)?,
            ],
            pins: OldPins::read(name, data.folder(PINS)?)?,
            segments: data.folder(SEGMENTS_FOLDER)?,
            cosigned: data.folder(BOARD)?.list()?.into_iter().filter_map(group).collect(),
            data,
            will_be_cleared: false,
            notes: OnceLock::new(),
        })
    }

    /// `None` if it has no sound delta, pin or segment.
    pub(super) fn slicing(&self) -> Option<Slicing> {
        let in_archive = |archive: &DeltaCacheFiles| {
            archive.batches.iter().find_map(|&it| Some(archive.front(it).ok()?.header().slicing))
        };
        let fits = |slicing: &Slicing| self.segment_pieces(*slicing).iter().any(Result::is_ok);
        (self.pins.fronts.values().next().map(|front| front.published.header().slicing))
            .or_else(|| self.archives.iter().find_map(in_archive))
            .or_else(|| (0..=u8::MAX).map_while(|bits| Slicing::new(bits).ok()).find(fits))
    }

    /// A ledger node's copy of the pins and the retention.
    pub(super) fn promised(&self) -> Option<Promised> {
        Promised::read(&*self.data).unwrap_or_else(|error| {
            tracing::warn!("cannot read {}'s copy of the pins: {error}", self.name);
            None
        })
    }

    /// What a ledger node's log has of the newest batches' notes.
    pub(super) fn notes(&self) -> &KnownNotes {
        self.notes.get_or_init(|| match OldLog::read(&*self.data, None) {
            Ok(log) => log.notes,
            Err(error) => {
                tracing::warn!("cannot read the batches' notes in {}'s log: {error}", self.name);
                KnownNotes::default()
            }
        })
    }

    /// Whether it has more than `init` writes.
    pub(super) fn has_run(&self) -> bool {
        self.batches().any(|batch| batch > 0) || !self.pins.fronts.is_empty()
    }

    /// By its deltas and pins.
    pub fn newest(&self) -> BatchNumber {
        self.batches().chain(self.pins.fronts.keys().copied()).max().unwrap_or_default()
    }

    /// Whether it has a delta or pin of such a batch.
    pub fn has_any(&self, is_wanted: impl Fn(BatchNumber) -> bool) -> bool {
        self.batches().chain(self.pins.fronts.keys().copied()).any(is_wanted)
    }

    /// Those that have a file. Genesis may be one, though it has no delta.
    pub(super) fn batches(&self) -> impl Iterator<Item = BatchNumber> {
        self.archives.iter().flat_map(|archive| &archive.batches).copied()
    }

    /// The sound ones of a group's file, or with `None` of the newest.
    pub(super) fn cosignatures(&self, group: Option<BatchNumber>) -> Result<Vec<Cosignature>> {
        let file = group.map_or(COSIGNATURES.into(), |first| format!("{first:012}.{COSIGNATURES}"));
        let read = self.data.folder(BOARD)?.read(&file);
        let bytes = read.with_context(|| format!("{}: cannot read {BOARD}/{file}", self.name))?;
        let decode = |record: &[u8]| Cosignature::decode(without_checksum(record)?).ok();
        Ok(bytes.unwrap_or_default().chunks(Cosignature::BYTES + 4).filter_map(decode).collect())
    }

    pub(super) fn evidence(&self) -> Vec<Result<EvidenceFile>> {
        let failure = |file: &str| format!("{}: cannot read {EVIDENCE}/{file}", self.name);
        let read = |folder: &dyn Disk, file: &str| {
            let encoded = folder.read(file).with_context(|| failure(file))?.unwrap_or_default();
            let name = match file {
                EVIDENCE => format!("{}.{:.16}.{EVIDENCE}", self.name, Digest::of(&encoded)),
                _ => file.to_owned(),
            };
            Ok(EvidenceFile { name, encoded: encoded.into() })
        };
        let all = || {
            if self.data.list()?.iter().any(|file| file == EVIDENCE) {
                return Ok(vec![read(&*self.data, EVIDENCE)]);
            }
            let folder = self.data.folder(EVIDENCE)?;
            let files = folder.list()?.into_iter().filter(|file| file.ends_with(EVIDENCE));
            io::Result::Ok(files.map(|file| read(&*folder, &file)).collect())
        };
        all().unwrap_or_else(|error| vec![Err(error).context(failure(""))])
    }
}
