//! Every back end against the `sha2` and `hmac` crates.

use hmac::{Hmac, Mac};
use rootbook_lanes::{Digest, HmacKey, Lanes, Message};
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
fn messages_and_hmacs_match_at_every_length_alone_and_mixed() {
    let lengths = 0..=Message::MAX_BYTES;
    let mixed = (0..1000).map(|i| noise(i, i * 37 % (Message::MAX_BYTES + 1))).collect();
    let alike = lengths.map(|length| (0..length % 41).map(|i| noise(i, length)).collect());
    let key = [7; 32];
    for messages in alike.chain([mixed]) {
        let messages: Vec<Vec<u8>> = messages;
        for lanes in Lanes::available() {
            let write = |i: usize, message: &mut Message| {
                let (front, back) = messages[i].split_at(messages[i].len() / 3);
                message.push(front).push(back);
            };
            let mut digests = vec![[0; 32]; messages.len()];
            let mut hmacs = digests.clone();
            lanes.messages(&mut digests, write);
            lanes.hmacs(&HmacKey::new(&key), &mut hmacs, write);
            for (i, message) in messages.iter().enumerate() {
                let case = format!("{} with {} bytes", lanes.name(), message.len());
                assert_eq!(digests[i][..], Sha256::digest(message)[..], "{case}");
                let expected = Hmac::<Sha256>::new_from_slice(&key).unwrap().chain_update(message);
                assert_eq!(hmacs[i][..], expected.finalize().into_bytes()[..], "{case}");
            }
        }
    }
}
