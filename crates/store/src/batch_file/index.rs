//! What memory holds of one slice of a [`BatchFile`](super::BatchFile).

use std::ops::Range;

use rootbook_io::File;
use rootbook_protocol::{DecodeError, Hash, Path, Reader, Subtree};

use super::layout::Region;
use crate::checksum::{self, ensure};
use crate::levels::Levels;
use crate::prefix::Prefix;

const PREAMBLE: [u8; 4] = *b"RBx\x01";

pub struct Index {
    branches: Levels,
    /// How many entries come before each twig, and then how many there are.
    starts: Vec<u32>,
}

impl Index {
    /// `None` unless the branches' hashes and the counts give what was signed.
    pub fn checked(region: &Region, hashes: &[Hash], starts: Vec<u32>) -> Option<Self> {
        let start = |branch: usize| u64::from(starts[branch << region.twig_siblings()]);
        let branch = |(at, &hash)| Subtree { hash, count: start(at + 1) - start(at) };
        let hashes = starts.is_sorted().then_some(hashes)?;
        let branches = Levels::over(&Vec::from_iter(hashes.iter().enumerate().map(branch)));
        (branches.at(Prefix::ROOT) == region.signed).then_some(Self { branches, starts })
    }

    /// Blocks.
    pub fn read(file: &dyn File, region: &Region) -> Option<Self> {
        let mut bytes = vec![0; region.index_bytes()];
        file.read_at(region.start, &mut bytes).ok()?;
        let (hashes, starts) = decode(region, &bytes).ok()?;
        Self::checked(region, &hashes, starts)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = PREAMBLE.to_vec();
        bytes.extend(self.branches.lowest().iter().flat_map(|branch| branch.hash.0));
        bytes.extend(self.starts[1..].iter().flat_map(|end| end.to_be_bytes()));
        checksum::close(&mut bytes, 0);
        bytes
    }

    /// Goes down to a twig, or to a node with one entry or none. Gives that node, and the number of the
    /// twig that has its entries. Only the `siblings` down to a branch are added.
    pub fn descend(
        &self,
        region: &Region,
        path: &Path,
        siblings: &mut Vec<Hash>,
    ) -> (Prefix, usize) {
        let first = region.slice.first_at(region.twig_depth).number();
        let (mut node, _) = self.branches.descend(path, siblings);
        loop {
            let twigs = node.numbers_at(region.twig_depth);
            let twigs = (twigs.start - first) as usize..(twigs.end - first) as usize;
            let before = self.starts[twigs.start];
            if twigs.len() == 1 || self.starts[twigs.end] - before <= 1 {
                let held = twigs.clone().find(|&twig| self.starts[twig + 1] > before);
                return (node, held.unwrap_or(twigs.start));
            }
            node = Prefix::of(path, node.depth() + 1);
        }
    }

    pub fn bytes_of(&self, region: &Region, twig: usize) -> Range<u64> {
        let offset = |twig: usize| region.offset_after(twig, self.starts[twig].into());
        offset(twig)..offset(twig + 1)
    }
}

fn decode(region: &Region, bytes: &[u8]) -> Result<(Vec<Hash>, Vec<u32>), DecodeError> {
    let mut reader = Reader::new(bytes);
    ensure(reader.array()? == PREAMBLE, "it is no index")?;
    let hashes = (0..region.branches()).map(|_| reader.array().map(Hash));
    let hashes = hashes.collect::<Result<_, _>>()?;
    let mut starts = Vec::with_capacity(region.twigs() + 1);
    starts.push(0);
    for _ in 0..region.twigs() {
        starts.push(reader.u32()?);
    }
    checksum::check(bytes, &mut reader)?;
    Ok((hashes, starts))
}
