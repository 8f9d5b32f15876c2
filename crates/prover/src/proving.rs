//! From tags to an answer that has been checked as its user will check it.

use rootbook_protocol::{Amount, Asset, AssetList, Header, OpenRecord, Path, PathProof};
use rootbook_protocol::{Proof, ProofAnswer, Tag};
use rootbook_replica::{Pinned, ProveError, Reader};

/// An answer, and the entries that it is checked against.
pub struct Proved {
    pub answer: ProofAnswer,
    pub entries: Vec<(Tag, Asset)>,
}

/// The proof for `tags`, which are not empty. Memory and disks rot, so nothing leaves unchecked,
/// and a slice that gives a bad proof is reported to `reader` for repair. The answer is stale
/// until its caller knows better.
pub fn prove(reader: &Reader, pinned: &Pinned, tags: &[Tag]) -> Result<Proved, ProveError> {
    let header = pinned.published().header();
    let attempt = |tags: &[Tag]| checked(header, pinned.assets(), tags, |path| pinned.prove(path));
    if let Some(answer) = attempt(tags)? {
        return Ok(answer);
    }
    let culprit = tags.iter().find(|&&tag| matches!(attempt(&[tag]), Ok(None)));
    let slice = pinned.slice_to_prove(&culprit.unwrap_or(&tags[0]).path());
    reader.report_damage(slice);
    Err(ProveError::Damaged { slice })
}

/// `None` if what `walk` gave for each tag's path does not verify.
pub fn checked(
    header: &Header,
    assets: &AssetList,
    tags: &[Tag],
    mut walk: impl FnMut(&Path) -> Result<(PathProof, Option<OpenRecord>), ProveError>,
) -> Result<Option<Proved>, ProveError> {
    let unnamed = Asset::new(b"-").expect("that is a valid name");
    let mut walks = Vec::with_capacity(tags.len());
    let mut entries = Vec::with_capacity(tags.len());
    let mut balances = Vec::with_capacity(tags.len());
    for &tag in tags {
        let path = tag.path();
        let (walk, record) = walk(&path)?;
        // An absence does not depend on the asset, and a balance under the wrong one fails below.
        let asset = record.and_then(|record| assets.get(record.asset).copied());
        walks.push((path, walk));
        entries.push((tag, asset.unwrap_or(unnamed)));
        balances.push(record.map_or(Amount::ZERO, |record| record.amount));
    }
    let (batch, root) = (header.batch, header.post_root);
    let answer = ProofAnswer { batch, root, stale: true, balances, proof: Proof::join(&walks) };
    Ok(answer.verify(&root, &entries).is_ok().then_some(Proved { answer, entries }))
}
