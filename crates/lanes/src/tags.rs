//! The protocol's way from an account and an asset to a path, for many entries at once.

use rootbook_protocol::{Asset, Path, Secret, Tag};

use crate::{HmacKey, Lanes};

impl Lanes {
    /// Each entry's [`Secret::tag`] and its path. About a thousand entries a call is best.
    pub fn locate(self, secret: &Secret, entries: &[(&str, Asset)]) -> Vec<(Tag, Path)> {
        let [mut proof_keys, mut nonces, mut tags, mut paths] =
            std::array::from_fn(|_| vec![[0; 32]; entries.len()]);
        self.hmacs(&HmacKey::new(&secret.0), &mut proof_keys, |i, message| {
            message.push(entries[i].0.as_bytes());
        });
        self.messages(&mut nonces, |i, message| {
            message.push(&[0x02]).push(&proof_keys[i]).push(entries[i].1.padded());
        });
        self.messages(&mut tags, |i, message| {
            let (account, asset) = (entries[i].0.as_bytes(), entries[i].1.as_bytes());
            message.push(&[0x03]).push(&nonces[i]).push(&[asset.len() as u8]);
            message.push(asset).push(account);
        });
        self.messages(&mut paths, |i, message| _ = message.push(&tags[i]));
        tags.into_iter().map(Tag).zip(paths.into_iter().map(Path)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_the_protocol_at_every_length() {
        let secret = Secret([7; 32]);
        let accounts: Vec<_> = (1..=128).map(|length| "a".repeat(length)).collect();
        let asset = |length: usize| Asset::new(&[b'X'; 20][..=length % 20]).unwrap();
        let entries: Vec<_> = accounts.iter().map(|name| (&**name, asset(name.len()))).collect();
        let expected = |(account, asset): &(&str, Asset)| {
            let tag = secret.tag(&account.parse().unwrap(), asset);
            (tag, tag.path())
        };
        let expected: Vec<_> = entries.iter().map(expected).collect();
        for lanes in Lanes::available() {
            assert_eq!(lanes.locate(&secret, &entries), expected, "{}", lanes.name());
        }
    }
}
