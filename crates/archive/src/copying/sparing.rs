//! A backup's own retention, which a shorter one in its source does not replace.
//!
//! The backup still copies every edition, but it notes the last one under the longer retention, and
//! removes nothing while that note stands. Objects are written once, so all that it had stays whole.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use rootbook_protocol::BatchNumber;

use crate::error::HistoryError;
use crate::history::{History, Kept};
use crate::names::{Layer, Life, Name};
use crate::retention::{Command, Policy};

const NOTES: &str = "spared/";
const PAGE_NAMES: usize = 1000;

/// The name of a note says all: its edition, and how far blocks reached then.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Note {
    edition: u64,
    packed: BatchNumber,
}

/// All that a backup can give back.
pub(super) struct Holdings {
    pub kept: Kept,
    /// Batches after this have their own objects.
    pub packed: BatchNumber,
    pub last: BatchNumber,
    pub has_own_retention: bool,
}

impl Note {
    async fn oldest_in(backup: &History) -> Result<Option<Self>, HistoryError> {
        let names = backup.objects().list(NOTES, None, PAGE_NAMES).await?;
        let parse = |name: &String| {
            let (edition, packed) = name.strip_prefix(NOTES)?.split_once('-')?;
            Some(Self { edition: edition.parse().ok()?, packed: packed.parse().ok()? })
        };
        Ok(names.iter().filter_map(parse).min())
    }
}

/// To be called before `backup`, which keeps `copy`, gets the policy `source`. False if it may be
/// swept by that.
pub(super) async fn spare(
    backup: &History,
    copy: &Kept,
    source: &Policy,
) -> Result<bool, HistoryError> {
    if let Some(note) = Note::oldest_in(backup).await? {
        let own = backup.policy_of(note.edition).await?;
        let was_set_back_in_time =
            source.keep_ms() >= own.keep_ms() && source.floor() <= own.aged(own.keep_ms(), source);
        return Ok(!was_set_back_in_time);
    }
    let keep_ms = copy.policy.keep_ms();
    // The source may have been set back since, but too late.
    if source.keep_ms() >= keep_ms && !copy.policy.has_young_batches_lost_to(source, keep_ms) {
        return Ok(false);
    }
    let name = format!("{NOTES}{}-{}", copy.edition, copy.last_packed().await?);
    let text = Bytes::from_static(b"This backup keeps more than its store.\n");
    let _or_by_another_run = backup.objects().create(&name, text).await?;
    Ok(true)
}

pub(super) async fn stop_sparing(backup: &History) -> Result<(), HistoryError> {
    for name in backup.objects().list(NOTES, None, PAGE_NAMES).await? {
        backup.objects().remove(&name).await?;
    }
    Ok(())
}

impl Holdings {
    pub async fn of(backup: &History) -> Result<Self, HistoryError> {
        let kept = backup.current().await?;
        let Some(Note { edition, packed }) = Note::oldest_in(backup).await? else {
            let packed = kept.last_packed().await?;
            let last = kept.last_batch().await?;
            return Ok(Self { kept, packed, last, has_own_retention: false });
        };
        let mut snapshots = BTreeSet::new();
        for_each_after(backup, Name::Manifest(Layer::Snapshot(Life::Lasting, packed)), |name| {
            if let Name::Manifest(Layer::Snapshot(_, batch)) = name {
                snapshots.insert(batch);
            }
        })
        .await?;

        // Batches that came and went between two passes leave gaps. Each pass took a floor's snapshot.
        let mut policy = backup.policy_of(edition).await?;
        let mut last = packed;
        for batches in own_objects_after(backup, packed).await? {
            let (first, end) = batches.into_inner();
            let is_taken = first == last + 1
                || (snapshots.range(first - 1..=end).next())
                    .is_some_and(|&base| policy.apply(&Command::NewRun { last, base }).is_ok());
            if is_taken {
                last = end;
            }
        }
        let kept = Kept { policy: policy.into(), edition, ..kept };
        Ok(Self { kept, packed, last, has_own_retention: true })
    }
}

async fn own_objects_after(
    backup: &History,
    packed: BatchNumber,
) -> Result<Vec<RangeInclusive<BatchNumber>>, HistoryError> {
    let mut stretches = Vec::<RangeInclusive<BatchNumber>>::new();
    for_each_after(backup, Name::Batch(packed), |name| {
        let Some(batch) = name.batch().filter(|&batch| batch > packed) else { return };
        let joined = stretches.pop_if(|stretch| batch <= *stretch.end() + 1);
        stretches.push(joined.map_or(batch, |stretch| *stretch.start())..=batch);
    })
    .await?;
    Ok(stretches)
}

/// Goes through the rest of the folder of `start`, in order.
async fn for_each_after(
    backup: &History,
    start: Name,
    mut visit: impl FnMut(Name),
) -> Result<(), HistoryError> {
    let mut after = Some(start.to_string());
    while after.is_some() {
        let mut page = backup.objects().list(start.folder(), after.as_deref(), PAGE_NAMES).await?;
        page.iter().filter_map(|text| Name::parse(text)).for_each(&mut visit);
        after = page.pop();
    }
    Ok(())
}
