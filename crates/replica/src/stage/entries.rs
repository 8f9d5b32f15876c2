//! From a request's rows to one update for each entry, in path order.
//!
//! First each chunk is parsed and tagged, in parallel. Then the thread that is about to update a
//! slice gathers that slice's rows from every chunk, sorts them and nets them, so its updates never
//! leave that core's cache.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use rootbook_client::submit::{Kind, Malformed, Reason, Row, Sign};
use rootbook_host::Workers;
use rootbook_lanes::Lanes;
use rootbook_protocol::{Amount, Asset, AssetIndex, AssetList, Digest, Path, Secret, Slicing};
use rootbook_protocol::{Tag, sha256};

use super::Update;
use super::net::{Net, OutOfRange};

/// A path, a sign and an amount.
const MARKED_ROW_BYTES: usize = 32 + 1 + 16;

struct TaggedRow {
    path: Path,
    tag: Tag,
    asset: Asset,
    /// `None` if the asset was not listed before this batch.
    listed_at: Option<AssetIndex>,
    sign: Sign,
    amount: u128,
    index: u32,
}

/// Each slice's rows lie together, since another core will read them.
pub struct TaggedChunk {
    rows: Vec<TaggedRow>,
    /// Where each slice's rows begin, and where the last one's end.
    starts: Vec<usize>,
    has_unlisted: bool,
}

/// Takes one chunk's rows as they are decoded.
pub struct Tagger<'a> {
    secret: &'a Secret,
    assets: &'a AssetList,
    rows: Vec<TaggedRow>,
}

impl Tagger<'_> {
    /// Takes the chunk's next rows.
    pub fn push(&mut self, rows: &[Row<'_>]) {
        let names: Vec<_> = rows.iter().map(|row| (row.account, row.asset)).collect();
        let located = Lanes::fastest().locate(self.secret, &names);
        for (&Row { asset, sign, amount, .. }, (tag, path)) in rows.iter().zip(located) {
            let (listed_at, index) = (self.assets.index_of(&asset), self.rows.len() as u32);
            self.rows.push(TaggedRow { path, tag, asset, listed_at, sign, amount, index });
        }
    }
}

/// The digest of a batch's rows, which needs no tree.
pub struct RowsDigest(Tagged);

impl RowsDigest {
    pub fn new(secret: &Secret, slicing: Slicing, kind: Kind) -> Self {
        Self(Tagged::new(secret, slicing, kind))
    }

    /// Takes rows as [`crate::Replica::apply`] does.
    pub fn add<C: Sync>(
        &mut self,
        workers: &(dyn Workers + 'static),
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), Malformed> {
        self.0.add(workers, &AssetList::default(), chunks, read)
    }

    pub fn finish(self, workers: &(dyn Workers + 'static)) -> Digest {
        self.0.rows_digest(workers)
    }
}

/// A batch's rows, each with its tag and path.
pub struct Tagged {
    pub secret: Secret,
    pub count: u32,
    slicing: Slicing,
    kind: Kind,
    chunks: Vec<TaggedChunk>,
    /// Each slice's part of the rows' digest, worked out while its rows are at hand.
    digests: Vec<OnceLock<[u8; 32]>>,
}

impl Tagged {
    pub fn new(secret: &Secret, slicing: Slicing, kind: Kind) -> Self {
        let digests = vec![OnceLock::new(); slicing.count()];
        Self { secret: *secret, count: 0, slicing, kind, chunks: Vec::new(), digests }
    }

    /// The error is that of the first chunk at fault.
    pub fn add<C: Sync>(
        &mut self,
        workers: &(dyn Workers + 'static),
        assets: &AssetList,
        chunks: &[C],
        read: impl Fn(&C, &mut Tagger<'_>) -> Result<(), Malformed> + Sync,
    ) -> Result<(), Malformed> {
        let tagged = workers.map(chunks, |chunk| {
            let mut tagger = Tagger { secret: &self.secret, assets, rows: Vec::new() };
            read(chunk, &mut tagger).map(|()| TaggedChunk::new(self.slicing, tagger.rows))
        });
        for chunk in tagged {
            let mut chunk = chunk?;
            chunk.rows.iter_mut().for_each(|row| row.index += self.count);
            self.count += chunk.rows.len() as u32;
            self.chunks.push(chunk);
        }
        Ok(())
    }

    /// Appends the new assets in byte order. Nobody holds an unlisted asset, and it is listed only
    /// if somebody comes to.
    pub fn list_new_assets(
        &self,
        workers: &(dyn Workers + 'static),
        mut assets: Arc<AssetList>,
    ) -> Result<Arc<AssetList>, Reason> {
        if !self.chunks.iter().any(|chunk| chunk.has_unlisted) {
            return Ok(assets);
        }
        let newcomers = workers.map(0..self.digests.len(), |slice| {
            let unlisted = sorted(self.in_slice(slice).filter(|row| row.listed_at.is_none()));
            let held = entries(self.kind, &unlisted)
                .filter(|(_, change)| change.resolve(Amount::ZERO) != Ok(Amount::ZERO));
            Vec::from_iter(held.map(|(row, change)| (row.asset, change.first_row())))
        });
        let mut first_rows = BTreeMap::new();
        for (asset, row) in newcomers.into_iter().flatten() {
            let first = first_rows.entry(asset).or_insert(row);
            *first = row.min(*first);
        }
        for (asset, row) in first_rows {
            let full = |_| Reason::TooManyAssets { row, limit: AssetList::MAX_ASSETS as u32 };
            Arc::make_mut(&mut assets).insert(asset).map_err(full)?;
        }
        Ok(assets)
    }

    /// One slice's updates. `assets` is what [`Self::list_new_assets`] gave.
    pub fn net(&self, slice: usize, assets: &AssetList) -> Vec<Update> {
        let rows = sorted(self.in_slice(slice));
        self.digests[slice].get_or_init(|| digest(&rows));
        let mut updates = Vec::with_capacity(rows.len());
        updates.extend(entries(self.kind, &rows).filter_map(|(row, change)| {
            let asset = row.listed_at.or_else(|| assets.index_of(&row.asset))?;
            Some(Update { path: row.path, tag: row.tag, asset, change })
        }));
        updates
    }

    /// The same for the same rows in any order. Saved headers depend on it, so it never changes.
    pub fn rows_digest(&self, workers: &(dyn Workers + 'static)) -> Digest {
        let of_slice = |slice: usize| {
            *self.digests[slice].get_or_init(|| digest(&sorted(self.in_slice(slice))))
        };
        let netted: Option<Vec<_>> = self.digests.iter().map(|one| one.get().copied()).collect();
        let digests = netted.unwrap_or_else(|| workers.map(0..self.digests.len(), of_slice));
        Digest(sha256(&[&[self.kind as u8], digests.as_flattened()]))
    }

    fn in_slice(&self, slice: usize) -> impl Iterator<Item = &TaggedRow> + Clone {
        let chunks = self.chunks.iter();
        chunks.flat_map(move |chunk| &chunk.rows[chunk.starts[slice]..chunk.starts[slice + 1]])
    }
}

impl TaggedChunk {
    fn new(slicing: Slicing, mut rows: Vec<TaggedRow>) -> Self {
        rows.sort_by_cached_key(|row| slicing.slice_of(&row.path));
        let start = |slice| rows.partition_point(|row| slicing.slice_of(&row.path) < slice);
        let starts = (0..=slicing.count()).map(start).collect();
        Self { has_unlisted: rows.iter().any(|row| row.listed_at.is_none()), rows, starts }
    }
}

/// In an order that does not depend on the request's.
fn sorted<'a>(rows: impl Iterator<Item = &'a TaggedRow> + Clone) -> Vec<&'a TaggedRow> {
    // The leading bytes settle nearly every comparison without a look at the row.
    let leading = |path: &Path| u64::from_be_bytes(*path.0.first_chunk().expect("8 of 32"));
    let mut keyed = Vec::with_capacity(rows.clone().count());
    rows.for_each(|row| keyed.push((leading(&row.path), row)));
    keyed.sort_unstable_by_key(|(key, _)| *key);
    for alike in keyed.chunk_by_mut(|(left, _), (right, _)| left == right) {
        alike.sort_unstable_by_key(|(_, row)| (row.path, row.sign, row.amount));
    }
    keyed.into_iter().map(|(_, row)| row).collect()
}

/// One row of each entry, and what all of its rows come to.
fn entries<'a>(
    kind: Kind,
    sorted: &'a [&'a TaggedRow],
) -> impl Iterator<Item = (&'a TaggedRow, Change)> {
    let by_entry = sorted.chunk_by(|left, right| left.path == right.path);
    by_entry.map(move |rows| (rows[0], Change::of(kind, rows)))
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

/// All that a batch does to one entry.
pub enum Change {
    Net {
        net: Net,
        kind: Kind,
        first_credit: u32,
        first_debit: u32,
    },
    /// A batch of balances names it more than once.
    Repeated {
        row: u32,
        first_row: u32,
    },
}

impl Change {
    fn of(kind: Kind, rows: &[&TaggedRow]) -> Self {
        if kind == Kind::Balances && rows.len() > 1 {
            let mut indexes: Vec<_> = rows.iter().map(|row| row.index).collect();
            indexes.sort_unstable();
            return Self::Repeated { row: indexes[1], first_row: indexes[0] };
        }
        let (mut net, mut first_credit, mut first_debit) = (Net::default(), u32::MAX, u32::MAX);
        for row in rows.iter().filter(|row| row.amount != 0) {
            net = net.add(row.sign, row.amount);
            let first = match row.sign {
                Sign::Plus => &mut first_credit,
                Sign::Minus => &mut first_debit,
            };
            *first = row.index.min(*first);
        }
        Self::Net { net, kind, first_credit, first_debit }
    }

    fn first_row(&self) -> u32 {
        match *self {
            Self::Net { first_credit, first_debit, .. } => first_credit.min(first_debit),
            Self::Repeated { first_row, .. } => first_row,
        }
    }

    pub fn resolve(&self, old: Amount) -> Result<Amount, Reason> {
        match *self {
            Self::Net { net, kind, first_credit, first_debit } => {
                let base = if kind == Kind::Changes { old.0 } else { 0 };
                net.applied_to(base).map(Amount).map_err(|out_of_range| match out_of_range {
                    OutOfRange::Overdraft => Reason::Overdraft { row: first_debit },
                    OutOfRange::Overflow => Reason::Overflow { row: first_credit },
                })
            }
            Self::Repeated { row, first_row } => Err(Reason::Duplicate { row, first_row }),
        }
    }
}
