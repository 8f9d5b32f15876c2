//! Just enough of a slice's tree for somebody else to replay a delta on it. The spec calls it the
//! *witness*. It has nothing to do with the members that are witnesses in the ledger's rollback check.

use crate::codec::require;
use crate::proof::{KIND, Node};
use crate::tree::split;
use crate::{BlindRecord, DecodeError, Hash, Leaf, Path, PathProof, Proof, Reader, Record};
use crate::{Slicing, ValueHash};

/// A slice's tree with some subtrees hidden. It is encoded like a [`Proof`], from the slice's top
/// node, and may show more than it must.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SliceWitness {
    Empty,
    Hidden(Hash),
    Leaf(Leaf),
    Inner(Box<[SliceWitness; 2]>),
}

impl SliceWitness {
    /// Builds the witness for `changes` from the slice's walks before them, which `prove` gives.
    ///
    /// It is sound even if the changes are not. If the walks come from a damaged tree, the
    /// witness fails against the signed subtree, and so shows that the damage is the caller's.
    pub fn gather<E>(
        slicing: Slicing,
        slice: usize,
        changes: &[BlindRecord],
        mut prove: impl FnMut(&Path) -> Result<PathProof, E>,
    ) -> Result<Proof, E> {
        let mut changes = changes.to_vec();
        changes.retain(|change| slicing.slice_of(&change.path) == slice);
        changes.sort_unstable();
        changes.dedup_by_key(|change| change.path);
        let paths = changes.iter().map(|change| change.path).chain([slicing.first_path(slice)]);
        let mut walk = |path: Path| prove(&path).map(|proof| (path, proof));
        let mut walks = paths.map(&mut walk).collect::<Result<Vec<_>, E>>()?;

        // A delete may leave a hidden subtree alone under its parent. It is then lifted if it is
        // a leaf and not otherwise, so the witness must show which.
        let mut unshown = Vec::new();
        if let Ok(witness) =
            Self::decode(&Proof::join_below(&walks, slicing.bits()), slicing, slice)
        {
            witness.apply(&changes, slicing.bits(), &mut unshown);
        }
        for path in unshown {
            walks.push(walk(path)?);
        }
        Ok(Proof::join_below(&walks, slicing.bits()))
    }

    pub fn decode(proof: &Proof, slicing: Slicing, slice: usize) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(&proof.0);
        reader.preamble(KIND)?;
        let (_, witness) = Self::read(&mut reader, slicing.first_path(slice), slicing.bits())?;
        reader.finish().map(|()| witness)
    }

    fn read(
        reader: &mut Reader<'_>,
        first: Path,
        depth: usize,
    ) -> Result<(Node, Self), DecodeError> {
        let node = Node::read(reader, &first, depth)?;
        let witness = match node {
            Node::Empty => Self::Empty,
            Node::Hidden(hash) => Self::Hidden(hash),
            Node::Leaf(leaf) => Self::Leaf(leaf),
            Node::Inner => {
                let (left_node, left) = Self::read(reader, first, depth + 1)?;
                let (right_node, right) = Self::read(reader, first.turned(depth), depth + 1)?;
                let is_lifted = Node::are_lifted(left_node, right_node);
                require(!is_lifted, "an inner node has under two entries")?;
                Self::Inner(Box::new([left, right]))
            }
        };
        Ok((node, witness))
    }

    pub fn hash(&self) -> Hash {
        match self {
            Self::Empty => Hash::EMPTY,
            Self::Hidden(hash) => *hash,
            Self::Leaf(leaf) => leaf.hash(),
            Self::Inner(children) => Hash::inner(&children[0].hash(), &children[1].hash()),
        }
    }

    /// The value hash at `path`: zeros if there is no entry, and `None` if that is hidden.
    pub(crate) fn value_at(&self, path: &Path, depth: usize) -> Option<ValueHash> {
        match self {
            Self::Hidden(_) => None,
            Self::Leaf(leaf) if leaf.path == *path => Some(leaf.value_hash),
            Self::Empty | Self::Leaf(_) => Some(ValueHash::ZERO),
            Self::Inner(children) => {
                children[usize::from(path.goes_right(depth))].value_at(path, depth + 1)
            }
        }
    }

    /// Applies changes in strictly rising path order to the node at `depth`. The result is right
    /// only if `unshown` stays empty: it gets a path into each hidden subtree that mattered.
    pub(crate) fn apply(
        self,
        changes: &[BlindRecord],
        depth: usize,
        unshown: &mut Vec<Path>,
    ) -> Self {
        let Some(first) = changes.first() else { return self };
        let [left, right] = match self {
            Self::Hidden(_) => {
                unshown.push(first.path);
                return self;
            }
            Self::Empty if changes.len() == 1 => return Self::lone(first),
            Self::Leaf(leaf) if changes.len() == 1 && leaf.path == first.path => {
                return Self::lone(first);
            }
            Self::Empty => [Self::Empty, Self::Empty],
            Self::Leaf(leaf) if leaf.path.goes_right(depth) => [Self::Empty, self],
            Self::Leaf(_) => [self, Self::Empty],
            Self::Inner(children) => *children,
        };
        let (to_left, to_right) = split(changes, depth, |change| &change.path);
        match [left.apply(to_left, depth + 1, unshown), right.apply(to_right, depth + 1, unshown)] {
            [Self::Empty, lifted @ (Self::Empty | Self::Leaf(_))]
            | [lifted @ Self::Leaf(_), Self::Empty] => lifted,
            children => {
                if matches!(
                    children,
                    [Self::Empty, Self::Hidden(_)] | [Self::Hidden(_), Self::Empty]
                ) {
                    unshown.push(first.path.turned(depth));
                }
                Self::Inner(Box::new(children))
            }
        }
    }

    fn lone(change: &BlindRecord) -> Self {
        if change.is_delete() { Self::Empty } else { Self::Leaf(*change) }
    }
}
