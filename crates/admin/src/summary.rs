//! What the first header says of a dump, worked out with no store and no tree.

use rootbook_books::{Dump, Error, Loading, Passes, finest_slicing};
use rootbook_engine::SubtreeHasher;
use rootbook_protocol::{Asset, Digest, Hash, Root, Secret, Slicing, Subtree, TopTree, Totals};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commitment {
    pub root: Root,
    pub entries: u64,
}

impl Commitment {
    pub fn of(slicing: Slicing, slices: impl IntoIterator<Item = Subtree>) -> Self {
        let top_tree = TopTree::new(slicing, slices);
        Self { root: top_tree.root(), entries: top_tree.entries() }
    }
}

/// It depends on the dump, the secret and the slicing alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    /// Those with a balance, in byte order.
    pub assets: Vec<Asset>,
    pub slices: Vec<SummedSlice>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SummedSlice {
    hash: Hash,
    count: u64,
    /// The digest of its totals, not yet blinded.
    pub totals: Digest,
}

impl SummedSlice {
    pub fn subtree(&self) -> Subtree {
        Subtree { hash: self.hash, count: self.count }
    }
}

/// The root of a dump.
pub fn root(dump: Dump, secret: &Secret, loading: &Loading) -> Result<Commitment, Error> {
    let summary = summarize(dump, secret, Slicing::DEFAULT, loading)?;
    Ok(Commitment::of(Slicing::DEFAULT, summary.slices.iter().map(SummedSlice::subtree)))
}

pub fn summarize(
    dump: Dump,
    secret: &Secret,
    slicing: Slicing,
    loading: &Loading,
) -> Result<Summary, Error> {
    summary_of(&Passes::new(dump, secret, loading)?, slicing)
}

pub fn summary_of(passes: &Passes, slicing: Slicing) -> Result<Summary, Error> {
    let finest = finest_slicing();
    let (mut assets, mut piles) = (Vec::new(), Vec::new());
    passes.each(finest, |range, sorted| {
        let list = sorted.assets().clone();
        let summed = sorted.slices(finest, |pile, runs| {
            let (mut hasher, mut totals) = (SubtreeHasher::new(finest, pile), Totals::default());
            for run in runs {
                let records: Vec<_> = run?.into_iter().map(|(_, record)| record).collect();
                records.iter().for_each(|record| totals.add(record));
                hasher.push(&records, &list).expect("runs rise, and their assets are listed");
            }
            Ok((hasher.finish(), totals))
        })?;
        piles.extend_from_slice(&summed[range.slices()]);
        assets = list.names();
        Ok::<_, Error>(())
    })?;
    while piles.len() > slicing.count() {
        let join = |[(left, totals), (right, more)]: &[(Subtree, Totals); 2]| {
            let mut totals = totals.clone();
            totals.merge(more);
            (Subtree::join(*left, *right), totals)
        };
        piles = piles.as_chunks().0.iter().map(join).collect();
    }
    let slice = |(Subtree { hash, count }, totals): (Subtree, Totals)| SummedSlice {
        hash,
        count,
        totals: totals.digest(),
    };
    Ok(Summary { assets, slices: piles.into_iter().map(slice).collect() })
}
