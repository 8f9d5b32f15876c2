//! Every back end against the `sha2` crate.

use rootbook_hash::{Digest, Lanes};
use sha2::{Digest as _, Sha256};

fn noise(seed: usize, length: usize) -> Vec<u8> {
    (0..).flat_map(|i: u32| Sha256::digest(format!("{seed} {i}"))).take(length).collect()
}

#[test]
fn nodes_match_at_every_count_around_the_lane_width() {
    for lanes in Lanes::available() {
        for count in 0..70 {
            let bytes = noise(count, 64 * count);
            let pairs: &[[Digest; 2]] = bytes.as_chunks().0.as_chunks().0;
            for prefix in [0, 1, 0xff] {
                let mut digests = vec![[0; 32]; count];
                lanes.nodes(prefix, pairs, &mut digests);
                for (pair, digest) in pairs.iter().zip(digests) {
                    let expected = Sha256::digest([&[prefix], pair.as_flattened()].concat());
                    assert_eq!(digest[..], expected[..], "{} with {count}", lanes.name());
                }
            }
        }
    }
}

#[test]
fn nodes_match_for_every_last_byte() {
    let pairs = Vec::from_iter((0..=255).map(|byte| [[7; 32], [byte; 32]]));
    let hash = |pair: &[Digest; 2]| Sha256::digest([&[1], pair.as_flattened()].concat()).into();
    let expected: Vec<Digest> = pairs.iter().map(hash).collect();
    for lanes in Lanes::available() {
        let mut digests = vec![[0; 32]; pairs.len()];
        lanes.nodes(1, &pairs, &mut digests);
        assert_eq!(digests, expected, "{}", lanes.name());
    }
}

#[test]
fn messages_match_at_every_length_alone_and_mixed() {
    let bytes = noise(0, 1 << 16);
    let alike = (0..300).map(|length| vec![length; length % 71]);
    let mixed = (0..140).map(|count| Vec::from_iter((0..count).map(|i| i * i * 37 % 701)));
    let one_far_longer = [vec![3, 60_000, 0, 64, 5000]];
    for lengths in alike.chain(mixed).chain(one_far_longer) {
        let message = |(start, length): (usize, &usize)| &bytes[start..][..*length];
        let messages = Vec::from_iter(lengths.iter().enumerate().map(message));
        let expected: Vec<Digest> = messages.iter().map(|it| Sha256::digest(it).into()).collect();
        for lanes in Lanes::available() {
            assert_eq!(lanes.long_messages(&messages), expected, "{} {lengths:?}", lanes.name());
        }
    }
}
