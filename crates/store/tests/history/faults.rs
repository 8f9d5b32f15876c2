//! A store that fails, is damaged or is another ledger's, and a writer that is given wrong records.

use std::time::Duration;

use futures::future::join;
use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::Amount;
use rootbook_store::HistoryError::{Damaged, Mismatch, Missing, OtherHeader, Unknown};
use rootbook_store::{HistoryError, Level, Life, Name};

use crate::ledger::{BOUND, Ledger};

fn short(seed: u64) -> Ledger {
    Ledger::new(seed, 1, 40, BOUND - 20, BOUND + 2)
}

async fn until_done(step: impl AsyncFn() -> Result<(), HistoryError>) {
    while let Err(error) = step().await {
        assert!(matches!(error, Unknown(_)), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_writers_on_a_failing_store_leave_just_what_one_leaves_on_a_sound_one() {
    let ledger = short(0);
    let write = async |memory: MemoryStore| {
        let store = ledger.open(memory.objects());
        until_done(async || ledger.put_base(&store).await).await;
        for batch in (ledger.run.base + 1).through(ledger.last()) {
            until_done(async || ledger.put_batch(&store, batch).await).await;
        }
        for level in [Level::Small, Level::Medium, Level::Large] {
            until_done(async || ledger.pack(&store, level).await).await;
        }
        until_done(async || ledger.check_batch(&store, ledger.run, BOUND - 3).await).await;
    };
    let sound = MemoryStore::new(0);
    write(sound.clone()).await;
    for seed in 0..20 {
        let memory = MemoryStore::new(seed);
        let jitter = Duration::from_millis(50);
        memory.set_store_faults(Faults {
            jitter,
            fails: 0.01,
            fails_but_lands: 0.1,
            lands_late: 0.1,
            ..Faults::default()
        });
        join(write(memory.handle()), write(memory.handle())).await;
        assert!(memory.contents() == sound.contents(), "seed {seed}");
    }
}

#[tokio::test]
async fn harm_to_any_object_gives_no_wrong_answer_and_writing_again_mends_it_with_no_delete() {
    let ledger = short(0);
    let sound = MemoryStore::new(0);
    ledger.write_everything(&ledger.open(sound.objects())).await;
    let contents: Vec<_> = sound.contents().into_iter().collect();
    let is_merged = |name: &str| {
        name.starts_with("recent/") && Name::parse(name).unwrap().batch() <= Some(BOUND)
    };
    for (place, (name, bytes)) in contents.iter().enumerate() {
        for harm in 0..6 {
            let memory = sound.copy();
            match harm {
                0 => memory.lose(name),
                1 => memory.overwrite(name, bytes.slice(..bytes.len() / 2)),
                2 => memory.overwrite(name, vec![0; bytes.len()].into()),
                3 => memory.overwrite(name, contents[(place + 1) % contents.len()].1.clone()),
                _ => memory.damage(name),
            }
            let store = ledger.open(memory.objects());
            let answer = ledger.check(&store, ledger.run, 11).await;
            let has_a_second_source = is_merged(name)
                || name.starts_with("kept/blocks/")
                || name.starts_with("kept/fronts/")
                || name.starts_with("kept/cells/");
            let is_fair =
                matches!(answer, Err(Missing(_) | Damaged { .. })) && !has_a_second_source;
            assert!(answer.is_ok() || is_fair, "{name}, harm {harm}: {answer:?}");

            ledger.write_everything(&store).await;
            memory
                .contents()
                .keys()
                .filter(|name| is_merged(name))
                .for_each(|name| memory.lose(name));
            assert_eq!(ledger.check(&store, ledger.run, 11).await, Ok(()), "{name}, harm {harm}");
        }
    }
}

/// No hash checks a statement, so this rests on the checksums alone.
#[tokio::test]
async fn no_flipped_bit_of_a_block_changes_a_statement() {
    let ledger = short(0);
    let memory = MemoryStore::new(0);
    let store = ledger.open(memory.objects());
    ledger.write_everything(&store).await;
    memory
        .contents()
        .keys()
        .filter(|name| name.starts_with("recent/"))
        .for_each(|name| memory.lose(name));
    let tags: Vec<_> =
        ledger.batches[&BOUND].1.entries.values().step_by(3).map(|entry| entry.open.tag).collect();
    let statement = async || store.changes(ledger.run, BOUND - 19..=BOUND, &tags).await;
    let right = statement().await.unwrap();
    let mut noticed = 0;
    for (name, bytes) in
        memory.contents().into_iter().filter(|(name, _)| name.starts_with("kept/blocks/"))
    {
        for place in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[place] ^= 1 << (place % 7);
            memory.overwrite(&name, damaged.into());
            match statement().await {
                Err(Damaged { .. }) => noticed += 1,
                answer => assert_eq!(answer.as_ref(), Ok(&right)),
            }
        }
        memory.overwrite(&name, bytes);
    }
    assert!(right.len() > 5 && noticed > 35 * 5);
}

#[tokio::test]
async fn another_history_is_neither_written_over_nor_believed() {
    let [ours, theirs] = [short(0), short(1)];
    let memory = MemoryStore::new(0);
    let store = ours.open(memory.objects());
    theirs.write_everything(&store).await;
    let before = memory.contents();
    let other = Err(OtherHeader(Box::new(theirs.batches[&BOUND].0.sign().signed)));
    assert_eq!(
        store.put_batch(&ours.batches[&BOUND].0.sign(), &ours.delta(BOUND), None).await,
        other
    );
    assert_eq!(store.batch(ours.header(BOUND), "0-1".parse().unwrap()).await.map(drop), other);
    assert_eq!(store.front(ours.run, ours.header(BOUND)).await.map(drop), other);
    assert_eq!(store.deltas(ours.run, BOUND - 3, ours.header(BOUND), 0).await.map(drop), other);
    for level in [Level::Small, Level::Large] {
        assert_eq!(ours.pack(&store, level).await, other);
    }
    assert!(memory.contents() == before);
}

#[tokio::test]
async fn a_wrong_block_with_sound_checksums_is_never_merged_or_proved_from() {
    let [ours, theirs] = [short(0), short(1)];
    let [memory, elsewhere] = [MemoryStore::new(0), MemoryStore::new(0)];
    let store = ours.open(memory.objects());
    ours.upload(&store).await;
    ours.pack(&store, Level::Small).await.unwrap();
    theirs.write_everything(&theirs.open(elsewhere.objects())).await;
    let mut wrong = elsewhere.contents();
    wrong.retain(|name, _| name.starts_with("recent/small-blocks/"));
    wrong.iter().for_each(|(name, bytes)| memory.overwrite(name, bytes.clone()));

    assert!(matches!(ours.pack(&store, Level::Medium).await, Err(Mismatch(_))));
    assert!(matches!(ours.check_batch(&store, ours.run, BOUND).await, Err(Mismatch(_))));
    assert!(matches!(
        store.deltas(ours.run, BOUND - 9, ours.header(BOUND), 0).await,
        Err(Mismatch(_))
    ));
    // The wrong parts that were written keep their names, and the manifest leads past them.
    wrong.keys().for_each(|name| memory.lose(name));
    ours.pack(&store, Level::Medium).await.unwrap();
    ours.check(&store, ours.run, 1).await.unwrap();
}

#[tokio::test]
async fn wrong_input_never_counts_and_does_not_keep_the_right_one_out() {
    let ledger = short(0);
    let base = ledger.run.base;
    let store = ledger.open(MemoryStore::new(0).objects());
    let (draft, model) = &ledger.batches[&base];
    store.put_assets(ledger.header(base), &model.assets).await.unwrap();
    for flaw in ["an amount", "blinders", "a part"] {
        let blinders = ledger.blinders(if flaw == "blinders" { BOUND } else { base });
        let snapshot = store.begin_snapshot(Life::Lasting, draft.sign(), &blinders).await.unwrap();
        let mut parts = Vec::new();
        for prefix in snapshot.parts().skip((flaw == "a part").into()) {
            let mut records = ledger.records(base, prefix);
            if flaw == "an amount" {
                records[0].amount = Amount(7);
            }
            parts.push(snapshot.put_part(prefix, &records).await.unwrap());
        }
        assert!(matches!(snapshot.finish(parts).await, Err(Mismatch(_))), "{flaw}");
        assert!(matches!(ledger.check_batch(&store, ledger.run, base).await, Err(Missing(_))));
    }
    let published = ledger.batches[&BOUND].0.sign();
    for slices in [ledger.delta(BOUND - 1), ledger.delta(BOUND)[..1].to_vec()] {
        assert!(matches!(store.put_batch(&published, &slices, None).await, Err(Mismatch(_))));
    }
    ledger.upload(&store).await;
    ledger.check(&store, ledger.run, 1).await.unwrap();
}
