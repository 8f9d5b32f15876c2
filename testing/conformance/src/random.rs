//! Seeded random chains.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rootbook_model::Write;
use rootbook_protocol::{Form, Path};

use crate::forgery::FORGERIES;
use crate::script::Script;

const ASSETS: [&str; 6] = ["BTC", "ETH", "X", "USD.E", "1000SATS", "A_VERY-LONG.NAME_020"];

/// The same seed and scale give the same script on every machine.
pub fn script(seed: u64, scale: usize) -> Script {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let is_crafted = random.random_bool(0.4);
    let form = if is_crafted || random.random_bool(0.3) { Form::Blind } else { Form::Open };
    // Few keys, so that batches keep meeting the same entries. Crafted ones cost 256 hashes each.
    let sizes: &[usize] = if is_crafted { &[2, 3, 6, 20, 60] } else { &[2, 3, 8, 40, 300, 3000] };
    let key_count = *pick(sizes, random) * if is_crafted { 1 } else { scale };
    let paths = crafted_paths(if is_crafted { key_count } else { 0 }, random);
    let first_account = u64::from(random.random::<u32>());

    let write = |key: usize, is_delete: bool, random: &mut ChaCha8Rng| match paths.get(key) {
        Some(&path) => Write::crafted(path, if is_delete { 0 } else { random.random_range(1..4) }),
        None => {
            let units = [
                1,
                2,
                1 << 64,
                u128::MAX,
                random.random::<u128>() >> random.random_range(0..127u32),
            ];
            let units = if is_delete { 0 } else { *pick(&units, random) };
            Write::row(
                first_account + key as u64 / 3,
                ASSETS[key * key / 7 % 2 * 3 + key % 3],
                units,
            )
        }
    };
    let batches: Vec<Vec<_>> = (0..random.random_range(2..16u32))
        .map(|_| {
            let touched = *pick(&[0.0, 0.05, 0.5, 0.5, 1.0], random);
            let deleted = *pick(&[0.0, 0.1, 0.5, 0.5, 1.0], random);
            let maybe_write = |key| {
                random.random_bool(touched).then(|| write(key, random.random_bool(deleted), random))
            };
            (0..key_count).filter_map(maybe_write).collect()
        })
        .collect();
    Script {
        form,
        slice_bits: *pick(&[0, 0, 1, 1, 2, 2, 3, 4, 6, 8], random),
        handover: random
            .random_bool(0.2)
            .then(|| random.random_range(0..batches.len() as u32) as usize),
        forgery: random.random_bool(0.4).then(|| *pick(FORGERIES, random)),
        batches,
    }
    .without_unprovable_faults()
}

impl Script {
    /// The runner checks evidence with the trust file alone, which lacks a key handed over to.
    fn without_unprovable_faults(self) -> Self {
        Self { handover: self.handover.filter(|_| self.forgery.is_none()), ..self }
    }
}

fn pick<'a, T>(choices: &'a [T], random: &mut ChaCha8Rng) -> &'a T {
    choices.choose(random).expect("there is a choice")
}

/// Each path shares exactly 0 to 255 leading bits with an earlier one.
fn crafted_paths(count: usize, random: &mut ChaCha8Rng) -> Vec<Path> {
    let mut paths: Vec<Path> = Vec::new();
    while paths.len() < count {
        let fresh = Path(random.random());
        let near = *paths.choose(random).unwrap_or(&fresh);
        let ceiling = *pick(&[10u32, 40, 256, 256], random);
        let shared = random.random_range(0..ceiling) as usize;
        let differing = (shared + 1..Path::BITS).filter(|&bit| fresh.goes_right(bit));
        paths.push(differing.fold(near.turned(shared), Path::turned));
    }
    paths
}
