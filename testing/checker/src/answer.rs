//! Proof requests and answers: section 7 of the specification.

use anyhow::{Context, Result, bail, ensure};

use crate::books::{Entry, Inputs};
use crate::bytes::Fields;
use crate::hashing::{self, EMPTY, Hash, turns_right};
use crate::record::Proved;

/// The entries that one request asks about.
pub struct Query<'a>(Vec<(Hash, &'a str)>);

impl<'a> Query<'a> {
    pub fn new(inputs: &'a impl Inputs, entries: &[Entry]) -> Self {
        Self(entries.iter().map(|&entry| (inputs.tag(entry), inputs.asset(entry))).collect())
    }

    pub fn encode(&self, batch: Option<u64>) -> Vec<u8> {
        let mut request = vec![b'R', b'B', b'Q', 1, batch.is_some().into()];
        request.extend(batch.iter().flat_map(|batch| batch.to_be_bytes()));
        request.extend((self.0.len() as u32).to_be_bytes());
        request.extend(self.0.iter().flat_map(|(tag, _)| tag));
        request
    }
}

/// Succeeds only if the proof shows, under the root that the answer names, every balance that it
/// states. So the balances are right if that root is, and need not be kept.
pub fn verify_answer(query: &Query, answer: &[u8]) -> Result<Proved> {
    let mut fields = Fields::of_kind(b'R', answer)?;
    let proved = Proved { batch: fields.u64()?, root: fields.array()?, stale: fields.flag()? };
    ensure!(fields.u32()? as usize == query.0.len(), "it has another number of balances");
    let mut claims = Vec::new();
    for (tag, asset) in &query.0 {
        let amount = u128::from_be_bytes(fields.array()?);
        let value_hash = (amount > 0).then(|| hashing::value_hash(tag, amount, asset));
        claims.push(Claim { path: hashing::path(tag), value_hash });
    }
    claims.sort_unstable_by_key(|claim| claim.path);
    let length = fields.u32()? as usize;
    let mut proof = Fields::of_kind(b'P', fields.bytes(length)?)?;
    let top = read_node(&mut proof, &claims, 0)?;
    proof.end().and(fields.end())?;
    ensure!(top.hash() == proved.root, "the proof does not lead to the root that it names");
    Ok(proved)
}

struct Claim {
    path: Hash,
    value_hash: Option<Hash>,
}

enum Node {
    Empty,
    Leaf(Hash),
    HiddenOrInner(Hash),
}

impl Node {
    fn hash(&self) -> Hash {
        match self {
            Self::Empty => EMPTY,
            Self::Leaf(hash) | Self::HiddenOrInner(hash) => *hash,
        }
    }
}

/// `claims` are those whose paths enter the node, in order.
fn read_node(proof: &mut Fields, claims: &[Claim], depth: usize) -> Result<Node> {
    Ok(match proof.u8()? {
        0 => {
            ensure!(claims.iter().all(|it| it.value_hash.is_none()), "a balance has no leaf");
            Node::Empty
        }
        1 => {
            let hash = proof.array()?;
            ensure!(claims.is_empty() && hash != EMPTY, "a node is hidden that may not be");
            Node::HiddenOrInner(hash)
        }
        2 => {
            let (path, value_hash): (Hash, Hash) = (proof.array()?, proof.array()?);
            let way = &claims.first().context("a leaf is shown that nobody asked for")?.path;
            let is_in_place = (0..depth).all(|at| turns_right(&path, at) == turns_right(way, at));
            ensure!(is_in_place, "a leaf is out of place");
            let holds = |it: &Claim| it.value_hash == (it.path == path).then_some(value_hash);
            ensure!(claims.iter().all(holds), "a balance is not the one in the proof");
            Node::Leaf(hashing::leaf(&path, &value_hash))
        }
        3 => {
            ensure!(!claims.is_empty() && depth < 256, "an inner node is out of place");
            let (left, right) =
                claims.split_at(claims.partition_point(|it| !turns_right(&it.path, depth)));
            match (read_node(proof, left, depth + 1)?, read_node(proof, right, depth + 1)?) {
                (Node::Empty, Node::Empty | Node::Leaf(_)) | (Node::Leaf(_), Node::Empty) => {
                    bail!("an inner node has fewer than two entries")
                }
                (left, right) => Node::HiddenOrInner(hashing::inner(&left.hash(), &right.hash())),
            }
        }
        kind => bail!("a node is of kind {kind}"),
    })
}
