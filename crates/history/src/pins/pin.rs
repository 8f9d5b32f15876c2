//! One pinned batch on this server: some 20 KB in memory, and a file for each slice.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rootbook_io::{Counter, Disk};
use rootbook_protocol::{
    AssetList, BatchNumber, Cosignature, DecodeError, Encoded, Header, OpenRecord, TopTree,
};
use rootbook_protocol::{Path, PathProof, Published, Reader, SliceRange, Trust};
use rootbook_replica::ProveError;
use tokio::sync::Notify;

use super::slice_file::SliceFile;
use crate::rebuild::Stored;
use crate::{Front, Listed};

pub struct Pin {
    disk: Arc<dyn Disk>,
    published: Arc<Published>,
    assets: Arc<AssetList>,
    top_tree: TopTree,
    alarms: Arc<Alarms>,
    state: Mutex<State>,
}

/// Shared by all of a node's pins.
#[derive(Default)]
pub(super) struct Alarms {
    /// Wakes the writer.
    pub to_write: Notify,
    pub damaged: Counter,
}

#[derive(Default)]
pub(super) struct State {
    pub cosignatures: Vec<Cosignature>,
    /// The schedule's promise, which outlives a change of settings. 0 if it made none.
    pub promised_ms: u64,
    /// Whether those two are on disk as they are here.
    pub is_saved: bool,
    pub written: BTreeSet<usize>,
    /// Of the written slices. Each stays until it is replaced, since most of it still proves.
    pub damaged: BTreeSet<usize>,
    /// Of the damaged slices, those that only failed to be read, and may be sound.
    pub unread: BTreeSet<usize>,
    /// The live store's segments from when the batch was recent. Holding them costs no memory.
    pub segments: Vec<Arc<dyn Stored>>,
    pub trouble: Option<String>,
    /// Whether the last try found that nobody has anything to make it from.
    pub is_lost: bool,
}

impl Pin {
    pub(super) const SUFFIX: &str = ".front";

    pub(super) fn new(disk: Arc<dyn Disk>, alarms: Arc<Alarms>, front: Front) -> Self {
        let Front { published, assets, cosignatures } = front;
        let state = Mutex::new(State { cosignatures, ..State::default() });
        Self { disk, top_tree: published.top_tree(), published, assets, alarms, state }
    }

    pub fn published(&self) -> &Arc<Published> {
        &self.published
    }

    pub fn assets(&self) -> &Arc<AssetList> {
        &self.assets
    }

    /// All that it has, once it has taken `checked` ones of this header.
    pub fn cosignatures_with(&self, checked: Vec<Cosignature>) -> Vec<Cosignature> {
        self.add_cosignatures(checked);
        self.state().cosignatures.clone()
    }

    /// The slice that [`Self::prove`] reads.
    pub fn slice_to_prove(&self, path: &Path) -> usize {
        self.header().slicing.slice_of(&self.top_tree.path_to_prove(path))
    }

    /// Whether the slice is on disk, with no damage found.
    pub fn holds(&self, slice: usize) -> bool {
        let state = self.state();
        state.written.contains(&slice) && !state.damaged.contains(&slice)
    }

    /// The walk from the root, and the entry at `path` if there is one, both checked. Blocks.
    pub fn prove(&self, path: &Path) -> Result<(PathProof, Option<OpenRecord>), ProveError> {
        let (walked, slice) = (self.top_tree.path_to_prove(path), self.slice_to_prove(path));
        if !self.state().written.contains(&slice) {
            return Err(ProveError::NotHeld { slice });
        }
        let (depth, signed) = (self.header().slicing.bits(), self.published.table[slice].subtree);
        match self.file(slice).walk(&walked, &self.assets) {
            Ok((walk, entry)) if walk.hash(&walked, depth) == signed.hash => {
                return Ok((self.top_tree.extend(path, walk), entry.filter(|_| walked == *path)));
            }
            Ok(_) => self.found_damage(slice, &"a walk does not lead to the root"),
            Err(error) => self.failed_to_read(slice, &error),
        }
        Err(ProveError::Damaged { slice })
    }

    pub(super) fn header(&self) -> &Header {
        self.published.header()
    }

    pub(super) fn batch(&self) -> BatchNumber {
        self.published.batch()
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub(super) fn file(&self, slice: usize) -> SliceFile {
        SliceFile::new(self.disk.clone(), &self.published, slice)
    }

    /// Of the slices that are written.
    pub(super) fn bytes(&self) -> u64 {
        self.state().written.iter().map(|&slice| self.file(slice).bytes()).sum()
    }

    pub(super) fn front(&self) -> Front {
        let (published, assets) = (self.published.clone(), self.assets.clone());
        Front { published, assets, cosignatures: self.state().cosignatures.clone() }
    }

    pub(super) fn found_damage(&self, slice: usize, cause: &dyn std::fmt::Display) {
        self.distrust(slice, cause, false);
    }

    pub(super) fn failed_to_read(&self, slice: usize, error: &io::Error) {
        self.distrust(slice, error, error.kind() != io::ErrorKind::InvalidData);
    }

    pub(super) fn found_sound(&self, slice: usize) {
        let mut state = self.state();
        state.written.insert(slice);
        state.damaged.remove(&slice);
        state.unread.remove(&slice);
    }

    fn distrust(&self, slice: usize, cause: &dyn std::fmt::Display, may_be_sound: bool) {
        let mut state = self.state();
        let is_news = state.damaged.insert(slice);
        if !may_be_sound {
            state.unread.remove(&slice);
        } else if is_news {
            state.unread.insert(slice);
        }
        drop(state);
        if is_news {
            let batch = self.batch();
            tracing::warn!(batch = batch.0, slice, %cause, "a pinned slice is damaged, and will be replaced");
            self.alarms.damaged.inc();
            self.alarms.to_write.notify_one();
        }
    }

    /// Of `range`, or of all the slices.
    pub(super) fn missing(&self, range: Option<SliceRange>) -> Vec<usize> {
        let range = range.unwrap_or(self.header().slicing.all());
        range.slices().take(self.published.table.len()).filter(|&it| !self.holds(it)).collect()
    }

    /// Takes cosignatures of this header that have been checked.
    pub(super) fn add_cosignatures(&self, offered: Vec<Cosignature>) {
        let claim = |one: &Cosignature| (one.auditor, one.form, one.slices);
        let mut state = self.state();
        for new in offered {
            if state.cosignatures.iter().all(|kept| claim(kept) != claim(&new)) {
                state.cosignatures.push(new);
                state.is_saved = false;
            }
        }
    }

    pub(super) fn promise(&self, until_ms: u64) {
        let mut state = self.state();
        if state.promised_ms < until_ms {
            (state.promised_ms, state.is_saved) = (until_ms, false);
        }
    }

    pub(super) fn listed(&self, trust: &Trust, ordered_ms: u64) -> Listed {
        let (header, bytes, state) = (self.header(), self.bytes(), self.state());
        let sound: Vec<_> = state.written.difference(&state.damaged).map(|&it| it as u8).collect();
        let run = |run: &[u8]| SliceRange::new(run[0], run[run.len() - 1]).expect("they rise");
        Listed {
            batch: header.batch,
            id: header.id,
            time_ms: header.time_ms,
            root: header.post_root,
            cosigners: trust.cosigners(header, &state.cosignatures),
            is_cosigned: state.is_saved
                && trust.count_cosigners(header, &state.cosignatures).is_ok(),
            until_ms: state.promised_ms.max(ordered_ms),
            promised_ms: state.promised_ms,
            slices: sound.chunk_by(|a, b| *a == b - 1).map(run).collect(),
            unread: state.unread.iter().copied().collect(),
            bytes,
            trouble: state.trouble.clone(),
        }
    }

    /// What the file `N.front` holds: the promise, then the front.
    pub(super) fn encode_front_file(&self) -> Vec<u8> {
        let mut out = self.state().promised_ms.to_be_bytes().to_vec();
        self.front().write(&mut out);
        out
    }

    pub(super) fn decode_front_file(bytes: &[u8]) -> Result<(u64, Front), DecodeError> {
        let mut reader = Reader::new(bytes);
        Ok((reader.u64()?, Front::decode(reader.rest())?))
    }
}
