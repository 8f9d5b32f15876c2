//! The commitment: section 2 of the specification.

use sha2::{Digest, Sha256};

pub type Hash = [u8; 32];

pub const EMPTY: Hash = [0; 32];

pub fn hash(parts: &[&[u8]]) -> Hash {
    parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into()
}

fn hmac(key: &Hash, message: &[u8]) -> Hash {
    let padded =
        |pad: u8| -> [u8; 64] { std::array::from_fn(|at| key.get(at).unwrap_or(&0) ^ pad) };
    hash(&[&padded(0x5c), &hash(&[&padded(0x36), message])])
}

pub fn tag(secret: &Hash, account: &str, asset: &str) -> Hash {
    let (account, asset) = (account.as_bytes(), asset.as_bytes());
    let nonce = hash(&[&[2], &hmac(secret, account), asset, &[0; 20][asset.len()..]]);
    hash(&[&[3], &nonce, &[asset.len() as u8], asset, account])
}

pub fn path(tag: &Hash) -> Hash {
    hash(&[tag])
}

pub fn value_hash(tag: &Hash, amount: u128, asset: &str) -> Hash {
    hash(&[&tag[..16], &amount.to_be_bytes(), asset.as_bytes()])
}

pub fn leaf(path: &Hash, value_hash: &Hash) -> Hash {
    hash(&[&[0], path, value_hash])
}

pub fn inner(left: &Hash, right: &Hash) -> Hash {
    hash(&[&[1], left, right])
}

pub fn turns_right(path: &Hash, depth: usize) -> bool {
    path[depth / 8] >> (7 - depth % 8) & 1 == 1
}
