//! Holds the whole topic against the ledger's last cut, once a reader has met a gap or another history.
//!
//! What it finds rests on those two alone. One fault of the brokers often strikes many partitions, and
//! the way on must cover them all.

use std::time::Duration;

use anyhow::Result;

use super::account::{Cursor, Stored};
use super::brokers::{Brokers, Changed, Reply};
use super::layout::Layout;
use crate::cutting::{Cut, Loss, Offsets, PartitionCut, Piece, Skips, TopicId, Trail};

pub(crate) enum Finding {
    /// For each partition, the offset up to which it has what the ledger took, if that is known.
    Rewritten(Vec<Option<u64>>),
    Lost(Vec<Loss>),
}

/// `None` if it is worth starting afresh. Gaps above a partition's start show only if all of it is read,
/// which is done if one `has_gaps`.
pub(crate) async fn survey(
    brokers: &Brokers,
    layout: &Layout,
    cut: &Cut,
    skipped: &Skips,
    has_gaps: bool,
) -> Result<Option<Finding>> {
    match find(brokers, layout, cut, skipped, has_gaps).await {
        Err(error) if error.is::<Changed>() => Ok(None),
        found => found,
    }
}

async fn find(
    brokers: &Brokers,
    layout: &Layout,
    cut: &Cut,
    skipped: &Skips,
    has_gaps: bool,
) -> Result<Option<Finding>> {
    let (id, count) = (layout.id, layout.leaders.len());
    if !cut.may_be_of(id, count) {
        return Ok(None);
    }
    let mut cuts = cut.partitions.clone();
    cuts.resize_with(count.max(cuts.len()), PartitionCut::default);
    let mut intact = Vec::new();
    for (partition, cut) in cuts.iter().enumerate() {
        intact.push(intact_to(brokers, id, partition, cut).await?);
    }
    if cuts.iter().zip(&intact).any(|(cut, intact)| *intact != Some(cut.to)) {
        return Ok(Some(Finding::Rewritten(intact)));
    }
    for scans in [false].into_iter().chain(has_gaps.then_some(true)) {
        let mut losses = Vec::new();
        for (partition, cut) in cuts.iter().enumerate() {
            let offsets = brokers.offsets(id, partition).await?;
            let mut missing = Offsets::default();
            missing.insert(0..offsets.start);
            let note = |piece: Piece<Stored>| {
                if let Piece::Missing(offsets) = piece {
                    missing.insert(offsets);
                }
            };
            if scans {
                let needed = cut.first_needed().max(offsets.start)..offsets.end;
                brokers.scan(id, partition, needed, note).await?;
            }
            losses.extend(skipped.loss(id, partition, cut, missing.runs()));
        }
        if !losses.is_empty() {
            return Ok(Some(Finding::Lost(losses)));
        }
    }
    Ok(None)
}

async fn intact_to(
    brokers: &Brokers,
    id: TopicId,
    partition: usize,
    cut: &PartitionCut,
) -> Result<Option<u64>> {
    let offsets = brokers.offsets(id, partition).await?;
    if cut.to < offsets.start {
        return Ok(Some(cut.to));
    }
    let at = Cursor { offset: cut.to, epoch: cut.epoch };
    if let Reply::Differs { from } = brokers.fetch(id, partition, at).await? {
        let has_expired = brokers.offsets(id, partition).await?.start > cut.to;
        return Ok(if has_expired { Some(cut.to) } else { from });
    }
    if offsets.end < cut.to {
        return Ok(None);
    }
    let start = cut.first_checked().max(offsets.start);
    let mut trail = Trail::starting_at(start);
    let follow = |piece: Piece<Stored>| match piece {
        Piece::Record(stored) if stored.offset < cut.to => {
            trail.pass(&stored.parse(&brokers.columns, i64::MAX, Duration::ZERO));
        }
        piece => trail.note(&piece),
    };
    brokers.scan(id, partition, start..cut.to, follow).await?;
    Ok((!trail.contradicts(cut)).then_some(cut.to))
}
