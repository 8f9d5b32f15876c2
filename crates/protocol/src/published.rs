//! The slice table, which a header binds, and the top of the tree that it makes.

use crate::codec::{preamble, require};
use crate::numbers::BatchNumber;
use crate::{DecodeError, Digest, Encoded, Form, Hash, Header, Path, PathProof, Reader, Root};
use crate::{SignedHeader, Slicing, Subtree};

const KIND: u8 = b'S';

/// One slice after one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SliceSummary {
    /// The digest of the delta's open form. Genesis has no delta, and both digests are zeros.
    pub open: Digest,
    pub blind: Digest,
    pub subtree: Subtree,
    /// See [`Totals::commitment`](crate::Totals::commitment).
    pub totals: Digest,
}

impl SliceSummary {
    pub const BYTES: usize = 136;

    pub fn digest(&self, form: Form) -> Digest {
        match form {
            Form::Blind => self.blind,
            Form::Open => self.open,
        }
    }

    /// What [`Header::table`] holds.
    pub fn table_digest(table: &[Self]) -> Digest {
        let mut encoded = Vec::new();
        write_table(table, &mut encoded);
        Digest::of(&encoded)
    }
}

fn write_table(table: &[SliceSummary], out: &mut Vec<u8>) {
    out.reserve(4 + table.len() * SliceSummary::BYTES);
    out.extend(preamble(KIND));
    for summary in table {
        out.extend(summary.open.0);
        out.extend(summary.blind.0);
        out.extend(summary.subtree.hash.0);
        out.extend(summary.subtree.count.to_be_bytes());
        out.extend(summary.totals.0);
    }
}

/// A signed header with its slice table. Decoding checks that they belong together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Published {
    pub signed: SignedHeader,
    pub table: Vec<SliceSummary>,
}

impl Published {
    pub fn header(&self) -> &Header {
        &self.signed.header
    }

    pub fn batch(&self) -> BatchNumber {
        self.header().batch
    }

    pub fn top_tree(&self) -> TopTree {
        TopTree::new(self.header().slicing, self.table.iter().map(|summary| summary.subtree))
    }

    /// Whether the slices make the post-root. If not, the ledger signed a contradiction.
    #[must_use]
    pub fn is_coherent(&self) -> bool {
        let is_sound = |subtree: Subtree| (subtree.count == 0) == (subtree.hash == Hash::EMPTY);
        self.table.iter().all(|summary| is_sound(summary.subtree))
            && self.top_tree().root() == self.header().post_root
    }
}

impl Encoded for Published {
    fn write(&self, out: &mut Vec<u8>) {
        self.signed.write(out);
        write_table(&self.table, out);
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let signed = SignedHeader::read(reader)?;
        reader.preamble(KIND)?;
        let read_summary = |_| {
            Ok(SliceSummary {
                open: Digest(reader.array()?),
                blind: Digest(reader.array()?),
                subtree: Subtree { hash: Hash(reader.array()?), count: reader.u64()? },
                totals: Digest(reader.array()?),
            })
        };
        let table: Vec<_> =
            (0..signed.header.slicing.count()).map(read_summary).collect::<Result<_, _>>()?;
        let is_bound = SliceSummary::table_digest(&table) == signed.header.table;
        require(is_bound, "the slice table is not the one that the header names")?;
        Ok(Self { signed, table })
    }
}

/// The tree from the root down to the slices.
#[derive(Clone, Debug)]
pub struct TopTree {
    slicing: Slicing,
    /// The root is at 1, and the children of `n` are at `2n` and `2n + 1`.
    nodes: Vec<Subtree>,
}

impl TopTree {
    pub fn new(slicing: Slicing, slices: impl IntoIterator<Item = Subtree>) -> Self {
        let mut nodes = vec![Subtree::EMPTY; slicing.count()];
        nodes.extend(slices);
        assert_eq!(nodes.len(), 2 * slicing.count(), "there is one subtree for each slice");
        for parent in (1..slicing.count()).rev() {
            nodes[parent] = Subtree::join(nodes[2 * parent], nodes[2 * parent + 1]);
        }
        Self { slicing, nodes }
    }

    pub fn root(&self) -> Root {
        self.nodes[1].root()
    }

    pub fn entries(&self) -> u64 {
        self.nodes[1].count
    }

    /// The path to prove within its slice before calling [`Self::extend`] for `path`.
    ///
    /// That is `path` itself, except in a tiny tree, where its walk may end on a leaf that was
    /// lifted out of another slice.
    pub fn path_to_prove(&self, path: &Path) -> Path {
        let mut node = self.walk(path).last().unwrap_or(1);
        if self.nodes[node].count != 1 {
            return *path;
        }
        while node < self.slicing.count() {
            node = 2 * node + usize::from(self.nodes[2 * node].count == 0);
        }
        let slice = node - self.slicing.count();
        if slice == self.slicing.slice_of(path) { *path } else { self.slicing.first_path(slice) }
    }

    /// Turns the proof of [`Self::path_to_prove`] within its slice into `path`'s from the root.
    pub fn extend(&self, path: &Path, mut proof: PathProof) -> PathProof {
        proof.siblings.splice(..0, self.walk(path).map(|node| self.nodes[node ^ 1].hash));
        proof
    }

    /// The nodes below the root on `path`, as far as a slice, a leaf or an empty subtree.
    fn walk(&self, path: &Path) -> impl Iterator<Item = usize> {
        (0..self.slicing.bits()).scan(1, move |node, depth| {
            (self.nodes[*node].count > 1).then(|| {
                *node = 2 * *node + usize::from(path.goes_right(depth));
                *node
            })
        })
    }
}
