//! Holds a batch that is staged against the limits in the log. One that breaks any is rejected, unless
//! just those rows have been approved under its id.

use std::collections::BTreeSet;

use rootbook_io::{Workers, reached};
use rootbook_protocol::AssetList;
use rootbook_replica::Owing;
use rootbook_submit::{BatchLimits, Flows, Kind, Reason, RowsChunk};

use crate::rules::command::Submit;
use crate::rules::state::State;

/// What was owed before a batch, and would be after it.
#[derive(Default)]
pub struct Movement {
    pub before: Owing,
    pub after: Owing,
}

impl Movement {
    /// Of all the key ranges.
    pub fn sum<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.before.merge(&part.before);
            sum.after.merge(&part.after);
        }
        sum
    }
}

/// Every limit that an unapproved batch breaks. The first is its sealed result. `assets` is the list after
/// the batch. Blocks.
pub fn breaches(
    workers: &(dyn Workers + 'static),
    state: &State,
    (Submit { open, close }, chunks): (&Submit, &[RowsChunk]),
    assets: &AssetList,
    movement: &Movement,
) -> Vec<Reason> {
    let limits = &state.rules.limits;
    let all = unlisted_assets(workers, limits, assets, open.kind, chunks)
        .into_iter()
        .chain(moved_too_far(limits, assets, movement, &close.flows));
    let breaches = Vec::from_iter(all.take(Reason::MAX_BREACHES));
    if breaches.is_empty() {
        return breaches;
    }
    if state.approvals.cover(open.id, open.kind, chunks) {
        reached!("ledger: an approved batch passes a limit");
        return Vec::new();
    }
    reached!("ledger: a batch breaks a limit");
    breaches
}

/// A transfer moves no total, so this goes by the rows. They are read again only while the ledger
/// has an asset that the limits lack.
fn unlisted_assets(
    workers: &(dyn Workers + 'static),
    limits: &BatchLimits,
    assets: &AssetList,
    kind: Kind,
    chunks: &[RowsChunk],
) -> Vec<Reason> {
    if limits.others.is_some() {
        return Vec::new();
    }
    let mut unlisted = assets.names();
    unlisted.retain(|asset| limits.of(asset).is_none());
    unlisted.sort_unstable();
    if unlisted.is_empty() {
        return Vec::new();
    }
    let rows_in = |chunk: &RowsChunk| {
        let mut scratch = Vec::new();
        let rows = chunk.read(kind, &mut scratch).expect("the tree has taken these rows");
        let numbered = (chunk.first_row..).zip(rows.into_iter().map(|row| row.asset));
        Vec::from_iter(numbered.filter(|(_, asset)| unlisted.binary_search(asset).is_ok()))
    };
    let mut named = BTreeSet::new();
    let rows = workers.map(chunks, rows_in).into_iter().flatten();
    let firsts = rows.filter(|(_, asset)| named.insert(*asset));
    firsts.map(|(row, asset)| Reason::AssetNotAllowed { row, asset }).collect()
}

fn moved_too_far(
    limits: &BatchLimits,
    assets: &AssetList,
    Movement { before, after }: &Movement,
    flows: &Flows,
) -> impl Iterator<Item = Reason> {
    let has_moved = |index: &u16| before.of(*index) != after.of(*index);
    let indexes = (0..=u16::MAX).take(assets.count() as usize);
    let moved = indexes.filter(has_moved).map(|index| {
        let asset = *assets.get(index).expect("it is in the list");
        (asset, Some(index))
    });
    let stated = flows.iter().map(|(asset, _)| (asset, assets.index_of(&asset)));
    let only_stated = stated.filter(move |(_, index)| !index.as_ref().is_some_and(has_moved));
    moved.chain(only_stated).flat_map(move |(asset, index)| {
        let [before, after] =
            [before, after].map(|it| index.map(|at| it.of(at)).unwrap_or_default());
        let own = limits.of(&asset).into_iter();
        own.flat_map(move |own| own.breaches(asset, before, after, flows.of(asset)))
    })
}
