//! From tags to an answer that has been checked as its user will check it.

use rootbook_lanes::Lanes;
use rootbook_protocol::{Amount, Asset, AssetList, Hash, Header, OpenRecord, Path, PathProof};
use rootbook_protocol::{Proof, ProofAnswer, Tag};
use rootbook_replica::{Pinned, ProveError, Reader};

use crate::climb::Climb;

/// An answer, and the entries that it is checked against.
pub struct Proved {
    pub answer: ProofAnswer,
    pub entries: Vec<(Tag, Asset)>,
}

/// The proof for `tags`, which are not empty. Memory and disks rot, so nothing leaves unchecked,
/// and a slice that gives a bad proof is reported to `reader` for repair. The answer is stale
/// until its caller knows better.
pub fn prove(reader: &Reader, pinned: &Pinned, tags: &[Tag]) -> Result<Proved, ProveError> {
    prove_by(reader, pinned, tags, |path| pinned.prove(path))
}

/// The same for a batch whose proofs are [slow](ProveError::Slow). It blocks for long.
pub fn prove_slowly(reader: &Reader, pinned: &Pinned, tags: &[Tag]) -> Result<Proved, ProveError> {
    prove_by(reader, pinned, tags, |path| pinned.prove_slowly(path))
}

fn prove_by(
    reader: &Reader,
    pinned: &Pinned,
    tags: &[Tag],
    walk: impl Fn(&Path) -> Result<(PathProof, Option<OpenRecord>), ProveError>,
) -> Result<Proved, ProveError> {
    let header = pinned.published().header();
    let attempt = |tags: &[Tag]| checked(header, pinned.assets(), tags, &walk);
    if let Some(answer) = attempt(tags)? {
        return Ok(answer);
    }
    let culprit = tags.iter().find(|&&tag| matches!(attempt(&[tag]), Ok(None)));
    let slice = pinned.slice_to_prove(&culprit.unwrap_or(&tags[0]).path());
    reader.report_damage(slice);
    Err(ProveError::Damaged { slice })
}

/// What [`prove`] gives for each, at less cost. Where that is `None`, it finds out why.
pub fn prove_together<'a>(wanted: &[(&'a Pinned, &[Tag])]) -> Vec<Option<ProofAnswer>> {
    let each = wanted.iter().flat_map(|&(at, tags)| tags.iter().map(move |tag| (at, tag.path())));
    let paths: Vec<_> = each.collect();
    let mut walks = paths.iter().zip(Pinned::prove_all(&paths));
    let draft = |&(pinned, tags): &(&'a Pinned, &[Tag])| {
        let mut draft = Some(Draft::new(pinned.published().header(), pinned.assets(), tags.len()));
        for (&tag, (&(_, path), walk)) in tags.iter().zip(&mut walks) {
            draft = draft.zip(walk.ok()).map(|(draft, walk)| draft.with(tag, path, walk));
        }
        draft
    };
    let drafts: Vec<_> = wanted.iter().map(draft).collect();
    let first_walks: Vec<_> = drafts.iter().flatten().map(|draft| &draft.walks[0]).collect();
    let mut climbs = Climb::all(Lanes::fastest(), &first_walks).into_iter();
    let check = |draft: Option<Draft>| {
        Some(draft?.check(climbs.next().expect("each draft has a climb").inner())?.answer)
    };
    drafts.into_iter().map(check).collect()
}

/// `None` if what `walk` gave for each tag's path does not verify.
pub fn checked(
    header: &Header,
    assets: &AssetList,
    tags: &[Tag],
    mut walk: impl FnMut(&Path) -> Result<(PathProof, Option<OpenRecord>), ProveError>,
) -> Result<Option<Proved>, ProveError> {
    let mut draft = Draft::new(header, assets, tags.len());
    for &tag in tags {
        let path = tag.path();
        draft = draft.with(tag, path, walk(&path)?);
    }
    Ok(draft.check(Hash::inner))
}

/// What the tree in memory says, which nothing has checked.
struct Draft<'a> {
    header: &'a Header,
    assets: &'a AssetList,
    walks: Vec<(Path, PathProof)>,
    entries: Vec<(Tag, Asset)>,
    balances: Vec<Amount>,
}

impl<'a> Draft<'a> {
    fn new(header: &'a Header, assets: &'a AssetList, tags: usize) -> Self {
        let (walks, entries) = (Vec::with_capacity(tags), Vec::with_capacity(tags));
        Self { header, assets, walks, entries, balances: Vec::with_capacity(tags) }
    }

    fn with(
        mut self,
        tag: Tag,
        path: Path,
        (walk, record): (PathProof, Option<OpenRecord>),
    ) -> Self {
        // An absence does not depend on the asset, and a balance under the wrong one fails.
        let unnamed = || Asset::new(b"-").expect("that is a valid name");
        let asset = record.and_then(|record| self.assets.get(record.asset).copied());
        self.walks.push((path, walk));
        self.entries.push((tag, asset.unwrap_or_else(unnamed)));
        self.balances.push(record.map_or(Amount::ZERO, |record| record.amount));
        self
    }

    fn check(self, inner: impl FnMut(&Hash, &Hash) -> Hash) -> Option<Proved> {
        let Self { header, walks, entries, balances, .. } = self;
        let (batch, root) = (header.batch, header.post_root);
        let answer = ProofAnswer { batch, root, stale: true, balances, proof: Proof::join(&walks) };
        answer.verify_using(&root, &entries, inner).is_ok().then_some(Proved { answer, entries })
    }
}
