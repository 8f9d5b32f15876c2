//! The protocol's way from an account and an asset to a path, for many entries at once.

use rootbook_protocol::{Asset, Path, Secret, Tag};

use crate::Lanes;

impl Lanes {
    /// Each entry's [`Secret::tag`] and its path. About a thousand entries a call is best.
    pub fn locate(self, secret: &Secret, entries: &[(&str, Asset)]) -> Vec<(Tag, Path)> {
        let tags = self.tags(secret, entries);
        let paths = self.paths(&tags);
        tags.into_iter().zip(paths).collect()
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
