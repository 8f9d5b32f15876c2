//! Holds a batch that is staged against the limits in the log. One that breaks any is rejected, unless
//! just those rows have been approved under its id.

use rootbook_io::{Workers, reached};
use rootbook_protocol::{Asset, AssetList};
use rootbook_replica::Owing;
use rootbook_submit::{BatchLimits, Flow, Flows, Kind, Reason, RowsChunk};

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

/// `assets` is the list after the batch. Blocks.
pub fn breach(
    workers: &(dyn Workers + 'static),
    state: &State,
    (Submit { open, close }, chunks): (&Submit, &[RowsChunk]),
    assets: &AssetList,
    movement: &Movement,
) -> Option<Reason> {
    let limits = &state.rules.limits;
    let reason = unlisted_asset(workers, limits, assets, open.kind, chunks)
        .or_else(|| moved_too_far(limits, assets, movement, &close.flows))?;
    if state.approvals.cover(open.id, open.kind, chunks) {
        reached!("ledger: an approved batch passes a limit");
        return None;
    }
    reached!("ledger: a batch breaks a limit");
    Some(reason)
}

/// A transfer moves no total, so this goes by the rows. They are read again only while the ledger
/// has an asset that the limits lack.
fn unlisted_asset(
    workers: &(dyn Workers + 'static),
    limits: &BatchLimits,
    assets: &AssetList,
    kind: Kind,
    chunks: &[RowsChunk],
) -> Option<Reason> {
    if limits.others.is_some() {
        return None;
    }
    let mut unlisted = assets.names();
    unlisted.retain(|asset| limits.of(asset).is_none());
    unlisted.sort_unstable();
    if unlisted.is_empty() {
        return None;
    }
    let first_in = |chunk: &RowsChunk| {
        let mut scratch = Vec::new();
        let rows = chunk.read(kind, &mut scratch).expect("the tree has taken these rows");
        let mut numbered = (chunk.first_row..).zip(rows);
        let found = numbered.find(|(_, row)| unlisted.binary_search(&row.asset).is_ok());
        found.map(|(number, row)| Reason::AssetNotAllowed { row: number, asset: row.asset })
    };
    workers.map(chunks, first_in).into_iter().flatten().next()
}

fn moved_too_far(
    limits: &BatchLimits,
    assets: &AssetList,
    Movement { before, after }: &Movement,
    flows: &Flows,
) -> Option<Reason> {
    let check = |asset: Asset, index: Option<u16>, flow: Flow| {
        let [before, after] =
            [before, after].map(|it| index.map(|at| it.of(at)).unwrap_or_default());
        limits.of(&asset)?.check(asset, before, after, flow)
    };
    let indexes = (0..=u16::MAX).take(assets.count() as usize);
    let mut moved = indexes.filter(|&index| before.of(index) != after.of(index));
    let of_moved = moved.find_map(|index| {
        let asset = *assets.get(index).expect("it is in the list");
        check(asset, Some(index), flows.of(asset))
    });
    of_moved.or_else(|| {
        flows.iter().find_map(|(asset, flow)| check(asset, assets.index_of(&asset), flow))
    })
}
