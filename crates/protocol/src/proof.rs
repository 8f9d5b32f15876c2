//! Proofs of inclusion and absence, for one path or many.
//!
//! A proof is the part of the tree that its paths run through, node by node from the top, left
//! before right. The tree and the paths fix every byte of it.

use serde::{Deserialize, Serialize};

use crate::codec::{preamble, require};
use crate::tree::split;
use crate::{DecodeError, Hash, Leaf, Path, Reader, Root, Subtree, ValueHash};

pub(crate) const KIND: u8 = b'P';

/// One path's walk down a tree, as a store gives it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathProof {
    /// From the top down, empty ones included.
    pub siblings: Vec<Hash>,
    /// The leaf that the walk ends on, which may be another path's, or `None` for an empty subtree.
    pub end: Option<Leaf>,
}

impl PathProof {
    /// Walks `path` down leaves that are in path order, and whose top node is at `depth`.
    pub fn through(mut leaves: &[Leaf], path: &Path, mut depth: usize) -> Self {
        let mut siblings = Vec::new();
        while leaves.len() > 1 {
            let (left, right) = split(leaves, depth, |leaf| &leaf.path);
            let (taken, other) = if path.goes_right(depth) { (right, left) } else { (left, right) };
            (leaves, depth) = (taken, depth + 1);
            siblings.push(Subtree::of(other, depth).hash);
        }
        Self { siblings, end: leaves.first().copied() }
    }

    /// The hash that this walk gives its top node, which is at `depth`.
    pub fn hash(&self, path: &Path, depth: usize) -> Hash {
        let bottom = self.end.map_or(Hash::EMPTY, |leaf| leaf.hash());
        self.siblings.iter().zip(depth..Path::BITS).rev().fold(bottom, |hash, (sibling, depth)| {
            let (left, right) =
                if path.goes_right(depth) { (sibling, &hash) } else { (&hash, sibling) };
            Hash::inner(left, right)
        })
    }
}

/// One node of an encoded proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Node {
    Empty,
    /// A subtree, not empty, that no path enters.
    Hidden(Hash),
    Leaf(Leaf),
    /// Its left and right subtrees follow.
    Inner,
}

impl Node {
    fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Empty => out.push(0),
            Self::Hidden(hash) => {
                out.push(1);
                out.extend_from_slice(&hash.0);
            }
            Self::Leaf(leaf) => {
                out.push(2);
                out.extend_from_slice(&leaf.path.0);
                out.extend_from_slice(&leaf.value_hash.0);
            }
            Self::Inner => out.push(3),
        }
    }

    /// Reads the node at `depth` on the way to `below`.
    pub(crate) fn read(
        reader: &mut Reader<'_>,
        below: &Path,
        depth: usize,
    ) -> Result<Self, DecodeError> {
        match reader.u8()? {
            0 => Ok(Self::Empty),
            1 => {
                let hash = Hash(reader.array()?);
                require(hash != Hash::EMPTY, "an empty subtree is written as a hash")?;
                Ok(Self::Hidden(hash))
            }
            2 => {
                let (path, value_hash) = (Path(reader.array()?), ValueHash(reader.array()?));
                require(path.shared_bits(below) >= depth, "a leaf is off its own path")?;
                Ok(Self::Leaf(Leaf { path, value_hash }))
            }
            3 => require(depth < Path::BITS, "the proof is too deep").map(|()| Self::Inner),
            _ => Err(DecodeError::Invalid("a node is of no known kind")),
        }
    }

    /// Whether a parent of these two would be a lone leaf or empty, and so no inner node.
    pub(crate) fn are_lifted(left: Self, right: Self) -> bool {
        matches!(
            (left, right),
            (Self::Empty, Self::Empty | Self::Leaf(_)) | (Self::Leaf(_), Self::Empty)
        )
    }
}

/// An encoded proof, which nothing has checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof(
    #[serde(serialize_with = "crate::codec::serialize_hex", deserialize_with = "hex::deserialize")]
    pub Vec<u8>,
);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the proof is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the proof leads to another root")]
    OtherRoot,
}

impl Proof {
    /// Joins one or more walks from the same root, in any order, sharing their common nodes.
    pub fn join(walks: &[(Path, PathProof)]) -> Self {
        Self::join_below(walks, 0)
    }

    /// The same for walks that start from one node at depth `top`.
    pub(crate) fn join_below(walks: &[(Path, PathProof)], top: usize) -> Self {
        fn write(walks: &[&(Path, PathProof)], top: usize, depth: usize, out: &mut Vec<u8>) {
            let walk = &walks[0].1;
            let Some(&sibling) = walk.siblings.get(depth - top).filter(|_| depth < Path::BITS)
            else {
                return walk.end.map_or(Node::Empty, Node::Leaf).write(out);
            };
            Node::Inner.write(out);
            for side in <[_; 2]>::from(split(walks, depth, |walk| &walk.0)) {
                match (side, sibling) {
                    ([], Hash::EMPTY) => Node::Empty.write(out),
                    ([], hash) => Node::Hidden(hash).write(out),
                    _ => write(side, top, depth + 1, out),
                }
            }
        }
        let mut sorted: Vec<_> = walks.iter().collect();
        sorted.sort_unstable_by_key(|walk| walk.0);
        let mut out = Vec::with_capacity(sorted[0].1.siblings.len() * 34 + 69);
        out.extend(preamble(KIND));
        write(&sorted, top, top, &mut out);
        Self(out)
    }

    /// What the tree under `root` holds at each of `paths`.
    pub fn verify(
        &self,
        root: &Root,
        paths: &[Path],
    ) -> Result<Vec<Option<ValueHash>>, ProofError> {
        self.read(root, paths, None, &mut Hash::inner)
    }

    /// Undoes [`Self::join`]: the walk of each of `paths`, if the proof holds for them.
    pub fn split(&self, root: &Root, paths: &[Path]) -> Result<Vec<(Path, PathProof)>, ProofError> {
        let mut walks = vec![PathProof::default(); paths.len()];
        self.read(root, paths, Some(&mut walks), &mut Hash::inner)?;
        walks.iter_mut().for_each(|walk| walk.siblings.reverse());
        Ok(paths.iter().copied().zip(walks).collect())
    }

    pub(crate) fn read(
        &self,
        root: &Root,
        paths: &[Path],
        walks: Option<&mut [PathProof]>,
        inner: &mut impl FnMut(&Hash, &Hash) -> Hash,
    ) -> Result<Vec<Option<ValueHash>>, ProofError> {
        require(!paths.is_empty(), "a proof is for at least one path")?;
        let mut asked: Vec<_> = paths.iter().zip(0..).collect();
        asked.sort_unstable();
        let (reader, found) = (Reader::new(&self.0), vec![None; paths.len()]);
        let mut verifier = Verifier { reader, found, walks, inner };
        verifier.reader.preamble(KIND)?;
        let (_, hash) = verifier.subtree(&asked, &Path::ZERO, 0)?;
        verifier.reader.finish()?;
        if hash.0 == root.0 { Ok(verifier.found) } else { Err(ProofError::OtherRoot) }
    }
}

struct Verifier<'a, Inner> {
    reader: Reader<'a>,
    found: Vec<Option<ValueHash>>,
    /// If wanted, each path's walk, with its siblings from the bottom up.
    walks: Option<&'a mut [PathProof]>,
    /// Gives what [`Hash::inner`] does.
    inner: Inner,
}

impl<Inner: FnMut(&Hash, &Hash) -> Hash> Verifier<'_, Inner> {
    /// Reads a subtree. `asked` has the paths that enter it, each with its place in the answer.
    fn subtree(
        &mut self,
        asked: &[(&Path, usize)],
        nearby: &Path,
        depth: usize,
    ) -> Result<(Node, Hash), DecodeError> {
        let below = asked.first().map_or(nearby, |first| first.0);
        let node = Node::read(&mut self.reader, below, depth)?;
        let hash = match (node, asked.is_empty()) {
            (Node::Empty, _) => Hash::EMPTY,
            (Node::Hidden(hash), true) => hash,
            (Node::Leaf(leaf), false) => {
                for (_, place) in asked.iter().filter(|(path, _)| **path == leaf.path) {
                    self.found[*place] = Some(leaf.value_hash);
                }
                self.note(asked, |walk| walk.end = Some(leaf));
                leaf.hash()
            }
            (Node::Inner, false) => {
                let (going_left, going_right) = split(asked, depth, |asked| asked.0);
                let (left, left_hash) = self.subtree(going_left, below, depth + 1)?;
                let (right, right_hash) = self.subtree(going_right, below, depth + 1)?;
                require(!Node::are_lifted(left, right), "an inner node has under two entries")?;
                self.note(going_left, |walk| walk.siblings.push(right_hash));
                self.note(going_right, |walk| walk.siblings.push(left_hash));
                (self.inner)(&left_hash, &right_hash)
            }
            _ => return Err(DecodeError::Invalid("the proof is for other paths")),
        };
        Ok((node, hash))
    }

    fn note(&mut self, asked: &[(&Path, usize)], note: impl Fn(&mut PathProof)) {
        if let Some(walks) = &mut self.walks {
            asked.iter().for_each(|&(_, place)| note(&mut walks[place]));
        }
    }
}
