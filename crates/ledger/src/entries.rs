//! From a request's rows to one update for each entry, in path order.
//!
//! Two parallel passes, and no row is moved between them: each chunk is parsed and tagged, then
//! each slice gathers its rows from every chunk, sorts them and nets them.

use std::collections::BTreeMap;
use std::sync::Arc;

use rootbook_client::submit::{Chunk, Kind, Malformed, Reason, Row, Rows, Sign};
use rootbook_host::Workers;
use rootbook_lanes::Lanes;
use rootbook_protocol::{Amount, Asset, AssetList, Digest, Path, Secret, Slicing, Tag, sha256};
use rootbook_replica::Update;

use crate::net::{Net, OutOfRange};

/// A path, a sign and an amount.
const MARKED_ROW_BYTES: usize = 32 + 1 + 16;

struct TaggedRow {
    path: Path,
    tag: Tag,
    asset: Asset,
    sign: Sign,
    amount: u128,
    index: u32,
}

/// Each slice's rows lie together, since another core will read them.
struct TaggedChunk {
    rows: Vec<TaggedRow>,
    /// Where each slice's rows begin, and where the last one's end.
    starts: Vec<usize>,
}

/// A batch's rows, each with its tag and path.
pub struct Tagged {
    kind: Kind,
    slicing: Slicing,
    chunks: Vec<TaggedChunk>,
}

impl Tagged {
    /// The error is that of the first row at fault.
    pub fn new(
        workers: &(dyn Workers + 'static),
        secret: &Secret,
        slicing: Slicing,
        rows: &Rows,
    ) -> Result<Self, Malformed> {
        let chunks = workers.map(rows.chunks(), |chunk| TaggedChunk::new(secret, slicing, &chunk));
        Ok(Self {
            kind: rows.kind(),
            slicing,
            chunks: chunks.into_iter().collect::<Result<_, _>>()?,
        })
    }

    pub fn net(&self, workers: &(dyn Workers + 'static), assets: &AssetList) -> Entries {
        let net_slice = |slice| SliceEntries::new(self.kind, &self.sorted(slice), assets);
        Entries { kind: self.kind, slices: workers.map(0..self.slicing.count(), net_slice) }
    }

    /// One slice's rows, in an order that does not depend on the request's.
    fn sorted(&self, slice: usize) -> Vec<&TaggedRow> {
        // The leading bytes settle nearly every comparison without a look at the row.
        let leading = |path: &Path| u64::from_be_bytes(*path.0.first_chunk().expect("8 of 32"));
        let rows = self.chunks.iter().flat_map(|chunk| chunk.in_slice(slice));
        let mut keyed = Vec::with_capacity(rows.clone().count());
        rows.for_each(|row| keyed.push((leading(&row.path), row)));
        keyed.sort_unstable_by(|(left_key, left), (right_key, right)| {
            let whole = |row: &TaggedRow| (row.path, row.sign, row.amount);
            left_key.cmp(right_key).then_with(|| whole(left).cmp(&whole(right)))
        });
        keyed.into_iter().map(|(_, row)| row).collect()
    }
}

impl TaggedChunk {
    fn new(secret: &Secret, slicing: Slicing, chunk: &Chunk<'_>) -> Result<Self, Malformed> {
        let rows = chunk.read()?;
        let names: Vec<_> = rows.iter().map(|row| (row.account, row.asset)).collect();
        let located = Lanes::fastest().locate(secret, &names);
        let mut order: Vec<_> =
            located.iter().map(|(_, path)| slicing.slice_of(path) as u16).zip(0u16..).collect();
        order.sort_unstable_by_key(|&(slice, _)| slice);
        let start_of = |slice| order.partition_point(|&(other, _)| usize::from(other) < slice);
        let tagged = |&(_, place): &(u16, u16)| {
            let (Row { asset, sign, amount, .. }, (tag, path)) =
                (rows[usize::from(place)], located[usize::from(place)]);
            TaggedRow {
                path,
                tag,
                asset,
                sign,
                amount,
                index: chunk.first_row() + u32::from(place),
            }
        };
        Ok(Self {
            rows: order.iter().map(tagged).collect(),
            starts: (0..=slicing.count()).map(start_of).collect(),
        })
    }

    fn in_slice(&self, slice: usize) -> &[TaggedRow] {
        &self.rows[self.starts[slice]..self.starts[slice + 1]]
    }
}

/// All that a batch does to one entry.
pub struct Change {
    net: Net,
    kind: Kind,
    first_credit: u32,
    first_debit: u32,
}

impl Change {
    fn of(kind: Kind, rows: &[&TaggedRow]) -> Self {
        let mut change =
            Self { net: Net::default(), kind, first_credit: u32::MAX, first_debit: u32::MAX };
        for row in rows.iter().filter(|row| row.amount != 0) {
            change.net = change.net.add(row.sign, row.amount);
            let first = match row.sign {
                Sign::Plus => &mut change.first_credit,
                Sign::Minus => &mut change.first_debit,
            };
            *first = row.index.min(*first);
        }
        change
    }

    pub fn resolve(&self, old: Amount) -> Result<Amount, Reason> {
        let base = if self.kind == Kind::Changes { old.0 } else { 0 };
        self.net.applied_to(base).map(Amount).map_err(|out_of_range| match out_of_range {
            OutOfRange::Overdraft => Reason::Overdraft { row: self.first_debit },
            OutOfRange::Overflow => Reason::Overflow { row: self.first_credit },
        })
    }
}

/// A batch's netted entries, a slice at a time.
pub struct Entries {
    kind: Kind,
    slices: Vec<SliceEntries>,
}

struct SliceEntries {
    rows_digest: [u8; 32],
    updates: Vec<Update<Change>>,
    /// The updates whose asset has no index yet.
    newcomers: Vec<Newcomer>,
    /// The lowest row that repeats an entry, and that entry's first row.
    duplicate: Option<(u32, u32)>,
}

struct Newcomer {
    update: usize,
    asset: Asset,
    row: u32,
}

impl SliceEntries {
    fn new(kind: Kind, sorted: &[&TaggedRow], assets: &AssetList) -> Self {
        let mut updates = Vec::with_capacity(sorted.len());
        let (mut newcomers, mut duplicate) = (Vec::new(), None);
        for rows in sorted.chunk_by(|left, right| left.path == right.path) {
            if kind == Kind::Balances && rows.len() > 1 {
                let mut indexes: Vec<_> = rows.iter().map(|row| row.index).collect();
                indexes.sort_unstable();
                duplicate = duplicate.into_iter().chain([(indexes[1], indexes[0])]).min();
            }
            let (TaggedRow { path, tag, asset, .. }, change) = (rows[0], Change::of(kind, rows));
            let index = assets.index_of(asset);
            if index.is_none() {
                // Nobody holds an unlisted asset, and it is listed only if somebody comes to.
                if change.resolve(Amount::ZERO) == Ok(Amount::ZERO) {
                    continue;
                }
                let row = change.first_credit.min(change.first_debit);
                newcomers.push(Newcomer { update: updates.len(), asset: *asset, row });
            }
            updates.push(Update { path: *path, tag: *tag, asset: index.unwrap_or(0), change });
        }
        Self { rows_digest: digest(sorted), updates, newcomers, duplicate }
    }
}

fn digest(sorted: &[&TaggedRow]) -> [u8; 32] {
    let mut joined = Vec::with_capacity(sorted.len() * MARKED_ROW_BYTES);
    for row in sorted {
        joined.extend_from_slice(&row.path.0);
        joined.push(u8::from(row.sign == Sign::Minus));
        joined.extend_from_slice(&row.amount.to_be_bytes());
    }
    sha256(&[&joined])
}

/// Updates that are ready for the tree, and the asset list that they index.
pub struct Updates {
    pub assets: Arc<AssetList>,
    pub by_slice: Vec<Vec<Update<Change>>>,
}

impl Entries {
    /// The same for the same rows in any order. Saved headers depend on it, so it never changes.
    pub fn rows_digest(&self) -> Digest {
        let digests: Vec<_> = self.slices.iter().map(|slice| slice.rows_digest).collect();
        Digest(sha256(&[&[self.kind as u8], digests.as_flattened()]))
    }

    /// Applies the rules that need no balance, and appends the new assets in byte order.
    pub fn into_updates(mut self, mut assets: Arc<AssetList>) -> Result<Updates, Reason> {
        if let Some((row, first_row)) = self.slices.iter().filter_map(|slice| slice.duplicate).min()
        {
            return Err(Reason::Duplicate { row, first_row });
        }
        let mut first_rows = BTreeMap::new();
        for Newcomer { asset, row, .. } in self.slices.iter().flat_map(|slice| &slice.newcomers) {
            let first = first_rows.entry(*asset).or_insert(*row);
            *first = *row.min(first);
        }
        for (asset, row) in first_rows {
            let full = |_| Reason::TooManyAssets { row, limit: AssetList::MAX_ASSETS as u32 };
            Arc::make_mut(&mut assets).insert(asset).map_err(full)?;
        }
        for SliceEntries { updates, newcomers, .. } in &mut self.slices {
            for Newcomer { update, asset, .. } in newcomers {
                updates[*update].asset = assets.index_of(asset).expect("it was just listed");
            }
        }
        Ok(Updates {
            assets,
            by_slice: self.slices.into_iter().map(|slice| slice.updates).collect(),
        })
    }
}
