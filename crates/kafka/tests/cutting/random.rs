//! Random histories, through kills, races and late partitions.
//!
//! A failure prints its seed. `SEED=N` runs only that one, and `SEEDS=N` that many.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rootbook_kafka::cutting::{Cut, Stop};

use crate::events::{Partition, event};
use crate::ledger::{Entry, TRACE};
use crate::world::World;

/// Trades that often spend all that an account has, each on any partition, and the books after them.
fn history(rng: &mut StdRng) -> (Vec<Partition>, BTreeMap<Entry, i128>) {
    let accounts = Vec::from_iter((0..rng.random_range(2..12)).map(|n| format!("user-{n}")));
    let mut topic = vec![Partition::new(); rng.random_range(1..=4)];
    let mut books = BTreeMap::<Entry, i128>::new();
    let mut sent = Vec::new();
    let jitter_ms = *[0, 0, 10, 1000].choose(rng).unwrap();
    for n in 0..rng.random_range(0..80) {
        let [payer, payee] = [(); 2].map(|()| accounts.choose(rng).unwrap().as_str());
        let has = books.get(&(payer.into(), "BTC".into())).copied().unwrap_or(0);
        let amount = if rng.random() { has } else { rng.random_range(0..=has) };
        let changes = match has {
            0 => vec![(payee, rng.random_range(1..100))],
            _ if rng.random_bool(0.1) => vec![(payer, -amount)],
            _ => vec![(payer, -amount), (payee, amount)],
        };
        let id = format!("event-{n}");
        sent.push(event(&id, &changes));
        books.insert((id, TRACE.into()), 1);
        for (account, amount) in changes {
            *books.entry((account.into(), "BTC".into())).or_default() += amount;
        }
        let repeat = sent.choose(rng).filter(|_| rng.random_bool(0.15));
        for text in sent.last().into_iter().chain(repeat) {
            let at = rng.random_range(0..topic.len());
            topic[at].push(Some((n + rng.random_range(0..=jitter_ms), text.clone())));
            topic[at].extend(rng.random_bool(0.1).then_some(None));
        }
    }
    (topic, books)
}

fn run(seed: u64) -> Result<World, Stop> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (topic, books) = history(&mut rng);
    let most_rows = *[60, 1000].choose(&mut rng).unwrap();
    let mut world = World::new(seed, topic, most_rows);
    world.ledger.lost_answers = *[0.0, 0.2].choose(&mut rng).unwrap();
    world.ledger.most_in = *[None, None, Some(80)].choose(&mut rng).unwrap();
    world.ledger.most_owed = *[None, None, Some(200)].choose(&mut rng).unwrap();
    let has_limits = world.ledger.most_in.or(world.ledger.most_owed).is_some();
    let whole = std::mem::replace(&mut world.ends, vec![0; world.topic.len()]);
    // Some partitions are far behind the others.
    let paces = Vec::from_iter(whole.iter().map(|_| rng.random_range(0.1..1.0)));
    let mut connectors = [world.start()?, world.start()?];
    for _ in 0..rng.random_range(0..1500) {
        let it = &mut connectors[usize::from(rng.random_bool(0.3))];
        let partition = rng.random_range(0..whole.len());
        match rng.random_range(0..100) {
            0..15 if rng.random_bool(paces[partition]) => {
                world.ends[partition] = whole[partition].min(world.ends[partition] + 1);
            }
            15..55 => world.read(it, partition, rng.random_range(0..20))?,
            55..75 => world.take(it)?,
            75..96 => drop(world.submit(it)?),
            // It has given up, or has not heard that its batch was saved.
            96..98 => world.adopt(it)?,
            98.. => *it = world.start()?,
            _ => {}
        }
    }
    world.ends = whole;
    connectors.shuffle(&mut rng);
    let [it, _] = &mut connectors;
    for _ in 0..if has_limits { 120 } else { 30 } {
        world.batch(it)?;
    }
    assert_eq!(world.ledger.books, books);
    assert_eq!(world.ledger.last_cut().held().count(), 0);
    world.check_remaking();
    Ok(world)
}

#[test]
fn every_event_applies_once_and_every_batch_can_be_made_again() {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let seeds = number("SEED").map_or(0..number("SEEDS").unwrap_or(600), |seed| seed..seed + 1);
    let mut seen = BTreeSet::new();
    for seed in seeds.clone() {
        let ran = std::panic::catch_unwind(|| run(seed).unwrap());
        let world = ran.unwrap_or_else(|_| panic!("SEED={seed}"));
        for cut in world.ledger.notes.iter().flat_map(|it| Cut::decode(it).unwrap().partitions) {
            let sets = [("held", cut.held), ("released", cut.released), ("repeat", cut.left_out)];
            seen.extend(
                sets.iter().filter(|(_, set)| !set.runs().is_empty()).map(|(name, _)| *name),
            );
        }
    }
    assert!(seen.len() == 3 || seeds.count() == 1, "{seen:?}");
}
