//! From tags to an answer that has been checked as its user will check it.

use rootbook_hash::Lanes;
use rootbook_protocol::{Amount, Asset, AssetList, Hash, Header, OpenRecord, Path, PathProof};
use rootbook_protocol::{Proof, ProofAnswer, Root, Tag};
use rootbook_replica::{Pinned, ProveError};

/// The way from the root towards a path, and the entry there if there is one.
pub type Walk = (PathProof, Option<OpenRecord>);

/// An answer, and the entries that it is checked against.
pub struct Proved {
    pub answer: ProofAnswer,
    pub entries: Vec<(Tag, Asset)>,
}

impl Proved {
    /// Runs the user's verifier on the encoded proof.
    pub fn holds_under(&self, root: &Root) -> bool {
        let lanes = Lanes::fastest();
        let inner = |left: &Hash, right: &Hash| {
            let mut parent = [[0; 32]];
            lanes.inner_nodes(&[[left.0, right.0]], &mut parent);
            Hash(parent[0])
        };
        self.answer.verify_using(root, &self.entries, inner).is_ok()
    }
}

/// The proof for `tags`, which are not empty. Memory and disks rot, so nothing leaves unchecked,
/// and a slice that gives a bad proof is reported for repair. The answer is stale until its caller
/// knows better.
pub fn prove(pinned: &Pinned, tags: &[Tag]) -> Result<Proved, ProveError> {
    prove_by(pinned, tags, Pinned::prove_all)
}

/// The same for a batch whose proofs are [slow](ProveError::Slow). It blocks for long.
pub fn prove_slowly(pinned: &Pinned, tags: &[Tag]) -> Result<Proved, ProveError> {
    prove_by(pinned, tags, |pinned, paths| paths.iter().map(|it| pinned.prove_slowly(it)).collect())
}

fn prove_by(
    pinned: &Pinned,
    tags: &[Tag],
    walk: impl Fn(&Pinned, &[Path]) -> Result<Vec<Walk>, ProveError>,
) -> Result<Proved, ProveError> {
    let attempt = |tags: &[Tag]| {
        let paths = Vec::from_iter(tags.iter().map(Tag::path));
        let walks = paths.iter().copied().zip(walk(pinned, &paths)?);
        Ok(checked(pinned.published().header(), pinned.assets(), tags, walks))
    };
    if let Some(answer) = attempt(tags)? {
        return Ok(answer);
    }
    let culprit = tags.iter().find(|&&tag| matches!(attempt(&[tag]), Ok(None)));
    Err(pinned.report_damage(&culprit.unwrap_or(&tags[0]).path()))
}

/// `None` if the walks to the tags' paths do not verify.
pub fn checked(
    header: &Header,
    assets: &AssetList,
    tags: &[Tag],
    walks: impl IntoIterator<Item = (Path, Walk)>,
) -> Option<Proved> {
    let entry = |(&tag, (path, (walk, record))): (&Tag, (Path, Walk))| {
        // An absence does not depend on the asset, and a balance under the wrong one fails.
        let unnamed = || Asset::new(b"-").expect("that is a valid name");
        let asset = record.and_then(|record| assets.get(record.asset).copied());
        let balance = record.map_or(Amount::ZERO, |record| record.amount);
        ((path, walk), (tag, asset.unwrap_or_else(unnamed)), balance)
    };
    let (walks, entries, balances): (Vec<_>, _, _) = tags.iter().zip(walks).map(entry).collect();
    let (batch, root) = (header.batch, header.post_root);
    let answer = ProofAnswer { batch, root, stale: true, balances, proof: Proof::join(&walks) };
    Some(Proved { answer, entries }).filter(|proved| proved.holds_under(&root))
}
