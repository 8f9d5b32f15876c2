//! The hashes and encodings of `docs/spec.md`, sections 2, 3, 5 and 7.

use anyhow::{Context, Result, bail, ensure};
use ed25519_dalek::{Signature, VerifyingKey};
use hmac::{Hmac, Mac};
use rootbook_workload::{Books, NameBuffer, Slot};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub type Hash = [u8; 32];
pub const ZEROS: Hash = [0; 32];
pub const SIGNED_HEADER_BYTES: usize = 361;
/// How many of the newest roots are always provable.
pub const WINDOW: u64 = 100;
/// How far behind the ledger an answer may be without saying `stale`.
pub const MOST_LAG: u64 = 2;
/// The units in one coin.
const UNIT: u128 = 10u128.pow(18);

pub fn sha256(parts: &[&[u8]]) -> Hash {
    parts.iter().fold(Sha256::new(), Digest::chain_update).finalize().into()
}

pub fn proof_key(secret: &Hash, account: &str) -> Hash {
    let mac = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes a key of any length");
    mac.chain_update(account).finalize().into_bytes().into()
}

pub fn nonce(proof_key: &Hash, asset: &str) -> Hash {
    sha256(&[&[2], proof_key, asset.as_bytes(), &[0; 20][asset.len()..]])
}

pub fn tag(nonce: &Hash, asset: &str, account: &str) -> Hash {
    sha256(&[&[3], nonce, &[asset.len() as u8], asset.as_bytes(), account.as_bytes()])
}

pub fn tag_of(books: &Books, secret: &Hash, slot: Slot) -> Hash {
    let mut buffer = NameBuffer::default();
    let (account, asset) = (books.account_in(slot, &mut buffer), books.asset(slot));
    tag(&nonce(&proof_key(secret, account), asset), asset, account)
}

/// The shortest decimal text for an amount.
pub fn decimal(amount: u128) -> String {
    let text = format!("{}.{:018}", amount / UNIT, amount % UNIT);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

pub fn units(decimal: &str) -> Option<u128> {
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    format!("{whole}{fraction:0<18}").parse().ok()
}

/// Zeros stand for no entry, as they do in a blind slice.
pub fn value_hash(tag: &Hash, amount: u128, asset: &str) -> Hash {
    if amount == 0 { ZEROS } else { sha256(&[&tag[..16], &amount.to_be_bytes(), asset.as_bytes()]) }
}

pub fn leaf(path: &Hash, value_hash: &Hash) -> Hash {
    sha256(&[&[0], path, value_hash])
}

pub fn inner(left: &Hash, right: &Hash) -> Hash {
    sha256(&[&[1], left, right])
}

pub fn goes_left(path: &Hash, depth: usize) -> bool {
    path[depth / 8] >> (7 - depth % 8) & 1 == 0
}

pub fn key_id(key: &Hash) -> [u8; 8] {
    *sha256(&[key]).first_chunk().expect("a hash has 32 bytes")
}

/// Whether the last 64 bytes are `key`'s signature on the rest.
pub fn is_signed(bytes: &[u8], key: &Hash) -> bool {
    let Some((message, signature)) = bytes.split_last_chunk() else { return false };
    VerifyingKey::from_bytes(key)
        .is_ok_and(|key| key.verify_strict(message, &Signature::from_bytes(signature)).is_ok())
}

pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn of_kind(bytes: &'a [u8], kind: u8) -> Result<Self> {
        bytes.strip_prefix(&[b'R', b'B', kind, 1]).map(Self).context("wrong preamble")
    }

    pub fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).context("cut short")
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.bytes(N)?.try_into()?)
    }

    pub fn u8(&mut self) -> Result<u8> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn flag(&mut self) -> Result<bool> {
        let flag = self.u8()?;
        ensure!(flag <= 1, "a flag is {flag}");
        Ok(flag == 1)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_be_bytes)
    }
}

#[derive(Clone, PartialEq, Eq)]
pub struct Header {
    pub ledger: Hash,
    pub batch: u64,
    pub id: u64,
    pub time_ms: u64,
    pub previous: Hash,
    pub pre_root: Hash,
    pub post_root: Hash,
    pub slice_bits: u8,
    pub table: Hash,
    pub asset_count: u32,
    pub assets: Hash,
    _rows_mark: Hash,
    pub key_id: [u8; 8],
    pub next_key: Hash,
    pub hash: Hash,
    pub signed: Vec<u8>,
}

impl Header {
    /// Reads the signed header with which a published batch starts.
    pub fn at_start_of(published: &[u8]) -> Result<Self> {
        Self::read(Reader(published).bytes(SIGNED_HEADER_BYTES)?)
    }

    /// Leaves the signature unchecked.
    pub fn read(signed: &[u8]) -> Result<Self> {
        ensure!(signed.len() == SIGNED_HEADER_BYTES, "a header of {} bytes", signed.len());
        let mut reader = Reader::of_kind(signed, b'H')?;
        Ok(Self {
            ledger: reader.array()?,
            batch: reader.u64()?,
            id: reader.u64()?,
            time_ms: reader.u64()?,
            previous: reader.array()?,
            pre_root: reader.array()?,
            post_root: reader.array()?,
            slice_bits: reader.u8()?,
            table: reader.array()?,
            asset_count: reader.u32()?,
            assets: reader.array()?,
            _rows_mark: reader.array()?,
            key_id: reader.array()?,
            next_key: reader.array()?,
            hash: sha256(&[&signed[..SIGNED_HEADER_BYTES - 64]]),
            signed: signed.to_vec(),
        })
    }

    pub fn is_handover(&self) -> bool {
        key_id(&self.next_key) != self.key_id
    }

    pub fn check_follows(&self, last: &Self) -> Result<()> {
        ensure!(self.batch == last.batch + 1, "it is not the next batch");
        ensure!(self.previous == last.hash, "it names another previous header");
        ensure!(self.pre_root == last.post_root, "its pre-root is not the previous post-root");
        ensure!(self.key_id == key_id(&last.next_key), "it has another key");
        ensure!(self.slice_bits == last.slice_bits, "it has another slicing");
        ensure!(self.id > last.id, "its id does not rise");
        ensure!(self.time_ms >= last.time_ms, "its time goes back");
        let is_unchanged = (self.asset_count, self.assets) == (last.asset_count, last.assets);
        ensure!(is_unchanged || self.asset_count > last.asset_count, "its assets are rewritten");
        Ok(())
    }
}

/// The tag and asset of each entry that one request for a proof asks about.
pub struct Query(pub Vec<(Hash, &'static str)>);

/// Where in the history an answer says that it stands. No hash covers `batch` or `stale`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Position {
    pub batch: u64,
    pub root: Hash,
    pub stale: bool,
}

impl Position {
    pub fn of_answer(answer: &[u8]) -> Result<Self> {
        Self::read(&mut Reader::of_kind(answer, b'R')?)
    }

    fn read(reader: &mut Reader) -> Result<Self> {
        Ok(Self { batch: reader.u64()?, root: reader.array()?, stale: reader.flag()? })
    }
}

impl Query {
    pub fn new(books: &Books, secret: &Hash, slots: &[Slot]) -> Self {
        Self(slots.iter().map(|&slot| (tag_of(books, secret, slot), books.asset(slot))).collect())
    }

    pub fn encode(&self, batch: Option<u64>) -> Vec<u8> {
        let mut request = vec![b'R', b'B', b'Q', 1, batch.is_some().into()];
        request.extend(batch.into_iter().flat_map(u64::to_be_bytes));
        request.extend((self.0.len() as u32).to_be_bytes());
        request.extend(self.0.iter().flat_map(|(tag, _)| tag));
        request
    }

    /// Gives an answer's balances, if its proof shows them under the root that it names. They are
    /// right if that root is.
    pub fn verify(&self, answer: &[u8]) -> Result<(Position, Vec<u128>)> {
        let mut reader = Reader::of_kind(answer, b'R')?;
        let position = Position::read(&mut reader)?;
        ensure!(reader.u32()? as usize == self.0.len(), "too few or too many balances");
        let balances = self.0.iter().map(|_| reader.array().map(u128::from_be_bytes));
        let balances: Vec<_> = balances.collect::<Result<_>>()?;
        ensure!(reader.u32()? as usize == reader.0.len(), "the proof has another length");
        let claims = self.0.iter().zip(&balances);
        let claims = claims.map(|((tag, asset), &balance)| Claim::new(tag, balance, asset));
        verify(reader.0, &position.root, claims.collect())?;
        Ok((position, balances))
    }
}

/// That a path has this value hash, or with zeros, that it is absent.
#[derive(Clone, Copy)]
pub struct Claim {
    pub path: Hash,
    pub value_hash: Hash,
}

impl Claim {
    pub fn new(tag: &Hash, amount: u128, asset: &str) -> Self {
        Self { path: sha256(&[tag]), value_hash: value_hash(tag, amount, asset) }
    }
}

pub fn verify(proof: &[u8], root: &Hash, mut claims: Vec<Claim>) -> Result<()> {
    claims.sort_by_key(|claim| claim.path);
    let mut reader = Reader::of_kind(proof, b'P')?;
    let (_, hash) = proof_node(&mut reader, &claims, 0)?;
    ensure!(reader.0.is_empty(), "bytes follow the proof");
    ensure!(hash == *root, "the proof gives another root");
    Ok(())
}

const EMPTY: u8 = 0;
const HIDDEN: u8 = 1;
const LEAF: u8 = 2;
const INNER: u8 = 3;

/// The kind and hash of the next node, which the sorted `claims` enter.
fn proof_node(reader: &mut Reader, claims: &[Claim], depth: usize) -> Result<(u8, Hash)> {
    let kind = reader.u8()?;
    let hash = match (kind, claims.first()) {
        (EMPTY, _) => {
            ensure!(claims.iter().all(|claim| claim.value_hash == ZEROS), "an entry is absent");
            ZEROS
        }
        (HIDDEN, None) => {
            Some(reader.array()?).filter(|hash| *hash != ZEROS).context("hidden zeros")?
        }
        (LEAF, Some(first)) => {
            let (path, value_hash) = (reader.array()?, reader.array()?);
            let turns_agree = |turn| goes_left(&path, turn) == goes_left(&first.path, turn);
            ensure!((0..depth).all(turns_agree), "a leaf is out of place");
            let shown = |claim: &Claim| if claim.path == path { value_hash } else { ZEROS };
            ensure!(claims.iter().all(|claim| claim.value_hash == shown(claim)), "another balance");
            leaf(&path, &value_hash)
        }
        (INNER, Some(_)) if depth < 256 => {
            let middle = claims.partition_point(|claim| goes_left(&claim.path, depth));
            let left = proof_node(reader, &claims[..middle], depth + 1)?;
            let right = proof_node(reader, &claims[middle..], depth + 1)?;
            let is_liftable = matches!((left.0, right.0), (EMPTY, EMPTY | LEAF) | (LEAF, EMPTY));
            ensure!(!is_liftable, "a leaf was not lifted");
            inner(&left.1, &right.1)
        }
        _ => bail!("a node of kind {kind} cannot be here"),
    };
    Ok((kind, hash))
}

pub const COSIGNATURE_BYTES: usize = 151;

pub struct Cosignature {
    pub batch: u64,
    pub header_hash: Hash,
    pub is_open: bool,
    pub slices: (u8, u8),
    /// The auditor has replayed every batch from this one on.
    pub since: u64,
    pub key: Hash,
}

impl Cosignature {
    /// Leaves the signature unchecked.
    pub fn read(bytes: &[u8]) -> Result<Self> {
        ensure!(bytes.len() == COSIGNATURE_BYTES, "a cosignature of {} bytes", bytes.len());
        let mut reader = Reader::of_kind(bytes, b'C')?;
        Ok(Self {
            batch: reader.u64()?,
            header_hash: reader.array()?,
            is_open: reader.flag()?,
            slices: (reader.u8()?, reader.u8()?),
            since: reader.u64()?,
            key: reader.array()?,
        })
    }

    pub fn all_in(joined: &[u8]) -> impl Iterator<Item = Self> {
        joined.chunks(COSIGNATURE_BYTES).filter_map(|bytes| Self::read(bytes).ok())
    }

    /// The auditors that replayed `batch`, by their `latest` cosignatures, and are not among its `kept` ones.
    pub fn missing(batch: u64, kept: &[u8], latest: &[u8]) -> Vec<Hash> {
        let signers: Vec<_> = Self::all_in(kept).map(|cosignature| cosignature.key).collect();
        let replayers = Self::all_in(latest).filter(|cosignature| cosignature.since <= batch);
        replayers.map(|cosignature| cosignature.key).filter(|key| !signers.contains(key)).collect()
    }
}
