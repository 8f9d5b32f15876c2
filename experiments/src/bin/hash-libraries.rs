//! Our kernels against the libraries that also hash many messages at once. One core.

use std::hint::black_box;
use std::time::Instant;

use commonware_cryptography::Hasher;
use rootbook_hash::Lanes;
use rootbook_protocol::Tag;
use sha2::Digest;

const COUNT: usize = 1024;

fn report(name: &str, expected: &[[u8; 32]], mut run: impl FnMut(&mut [[u8; 32]])) {
    let mut digests = vec![[0; 32]; COUNT];
    let timings = (0..2000).map(|_| {
        let start = Instant::now();
        run(black_box(&mut digests));
        start.elapsed()
    });
    let best = timings.min().unwrap_or_default().as_nanos() as f64 / COUNT as f64;
    assert_eq!(digests, expected, "{name}");
    println!("  {name:24} {best:6.1} ns");
}

fn main() {
    for length in [65, 32] {
        println!("{length} bytes");
        let message = |_| [1].into_iter().chain((1..length).map(|_| rand::random())).collect();
        let owned: Vec<Vec<u8>> = (0..COUNT).map(message).collect();
        let messages: Vec<&[u8]> = owned.iter().map(Vec::as_slice).collect();
        let expected: Vec<[u8; 32]> =
            messages.iter().map(|m| sha2::Sha256::digest(m).into()).collect();

        report("sha2", &expected, |out| {
            out.iter_mut()
                .zip(&messages)
                .for_each(|(out, m)| *out = sha2::Sha256::digest(m).into());
        });
        report("tape-sha256 hash_many", &expected, |out| tape_sha256::hash_many(&messages, out));
        report("commonware hash_many", &expected, |out| {
            let digests = commonware_cryptography::Sha256::hash_many(
                &messages,
                &commonware_parallel::Sequential,
            );
            out.iter_mut().zip(digests).for_each(|(out, digest)| *out = digest.0);
        });
        if length == 32 {
            for lanes in Lanes::available() {
                let tags = Vec::from_iter(messages.iter().map(|m| Tag(m.as_chunks().0[0])));
                report(lanes.name(), &expected, |out| {
                    out.iter_mut().zip(lanes.paths(&tags)).for_each(|(out, path)| *out = path.0);
                });
            }
            continue;
        }
        let (left, right): (Vec<_>, Vec<_>) = messages.iter().map(|m| m[1..].split_at(32)).unzip();
        report("tape-sha256 hash_pairs", &expected, |out| {
            tape_sha256::hash_pairs(&[1], &left, &right, out)
        });
        let pairs: Vec<_> =
            messages.iter().map(|m| m[1..].as_chunks().0.try_into().unwrap()).collect();
        for lanes in Lanes::available() {
            report(lanes.name(), &expected, |out| lanes.inner_nodes(&pairs, out));
        }
    }
}
