//! A batch comes to the same header, or the same refusal, however its rows are cut.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rootbook_io::Inline;
use rootbook_model::{Draft, Model, Write};
use rootbook_protocol::{Amount, Asset, BatchNumber, Digest, Form, Path, Slicing, Total};
use rootbook_replica::{Replica, RowsDigest, StageError, Staged, Tagger};
use rootbook_submit::{Kind, Malformed, Reason, Row, Sign};

use crate::ledger::{Node, found, lone_world};
use crate::support::{Chain, SECRET, World};

const MAX: u128 = u128::MAX;

fn path(row: &Row<'_>) -> Path {
    SECRET.tag(&row.account.parse().unwrap(), &row.asset).path()
}

fn balance(model: &Model, row: &Row<'_>) -> u128 {
    model.entries.get(&path(row)).map_or(0, |entry| entry.open.amount.0)
}

/// The rules as the manual gives them, on a whole batch. A refusal leaves the model as it was.
fn commit(model: &mut Model, kind: Kind, rows: &[Row<'_>]) -> Result<Draft, Reason> {
    let mut entries = BTreeMap::<_, Vec<_>>::new();
    rows.iter()
        .zip(0..)
        .for_each(|it| entries.entry((it.0.asset, it.0.account)).or_default().push(it));
    let (mut writes, mut refusals) = (Vec::new(), Vec::new());
    for ((asset, account), rows) in entries {
        let with = |sign| rows.iter().filter(move |(row, _)| row.sign == sign && row.amount != 0);
        let sum = |start: u128, sign| {
            let amounts = with(sign).map(|(row, _)| Total::from(Amount(row.amount)));
            amounts.fold(Amount(start).into(), Total::plus)
        };
        let first = |sign| with(sign).next().unwrap().1;
        let old = balance(model, rows[0].0);
        let credits = sum(if kind == Kind::Changes { old } else { 0 }, Sign::Plus);
        let debits = sum(0, Sign::Minus);
        let new = credits.minus(debits);
        if kind == Kind::Balances && rows.len() > 1 {
            refusals.push(Reason::Duplicate { row: rows[1].1, first_row: rows[0].1 });
        } else if credits < debits {
            refusals.push(Reason::Overdraft { row: first(Sign::Minus) });
        } else if new.high != 0 {
            refusals.push(Reason::Overflow { row: first(Sign::Plus) });
        } else if new.low != old {
            // In byte order of their assets, which is how the model then lists new ones.
            writes.push(Write::row(account, asset.as_str(), new.low));
        }
    }
    refusals.into_iter().min_by_key(Reason::row).map_or_else(|| Ok(model.commit(&writes)), Err)
}

fn rows_digest(slicing: Slicing, kind: Kind, rows: &[Row<'_>]) -> Digest {
    let is_debit = |row: &Row<'_>| row.sign == Sign::Minus && row.amount != 0;
    let mut sorted = Vec::from_iter(rows.iter().map(|row| (path(row), is_debit(row), row.amount)));
    sorted.sort();
    let mut slices = vec![Vec::new(); slicing.count()];
    for (path, is_debit, amount) in sorted {
        let bytes = [&path.0[..], &[is_debit.into()], &amount.to_be_bytes()].concat();
        slices[slicing.slice_of(&path)].extend(bytes);
    }
    let digests = slices.iter().flat_map(|bytes| Digest::of(bytes).0);
    Digest::of(&Vec::from_iter([kind as u8].into_iter().chain(digests)))
}

/// Few entries in many rows. Without `faults` every entry ends in range, whatever it passes
/// through.
fn draw<'a>(
    random: &mut StdRng,
    model: &Model,
    accounts: &'a [String],
    kind: Kind,
    faults: usize,
) -> Vec<Row<'a>> {
    let mut assets = model.assets.names();
    assets.extend((0..3).map(|_| format!("N{}", random.random::<u16>()).parse::<Asset>().unwrap()));
    let count = *[0, 1, 20, 300].choose(random).unwrap();
    let mut entry = || (&**accounts.choose(random).unwrap(), *assets.choose(random).unwrap());
    let entries = BTreeSet::from_iter((0..count).map(|_| entry()));
    let mut rows = Vec::new();
    for (account, asset) in entries {
        let row = |sign, amount| Row { account, asset, sign, amount };
        let old = balance(model, &row(Sign::Plus, 0));
        // Nobody comes to hold the last of the new assets, so it stays unlisted.
        let may_hold = Some(&asset) != assets.last();
        let new =
            *[0, old, old, 1, MAX, random.random()].choose(random).unwrap() * u128::from(may_hold);
        if kind == Kind::Balances {
            rows.push(row(Sign::Plus, new));
            continue;
        }
        rows.push(row(if new > old { Sign::Plus } else { Sign::Minus }, new.abs_diff(old)));
        let detours = if random.random_ratio(1, 100) { 100 } else { random.random_range(0..3) };
        for _ in 0..detours {
            let amount = *[1, MAX, random.random()].choose(random).unwrap();
            rows.extend([row(Sign::Plus, amount), row(Sign::Minus, amount)]);
        }
    }
    for _ in 0..faults.min(rows.len()) {
        let sign = if kind == Kind::Changes && random.random() { Sign::Minus } else { Sign::Plus };
        rows.push(Row { sign, amount: MAX, ..*rows.choose(random).unwrap() });
    }
    rows.shuffle(random);
    rows
}

fn read(rows: &&[Row<'_>], tagger: &mut Tagger<'_>) -> Result<(), Malformed> {
    tagger.push(rows);
    Ok(())
}

/// Applies the rows in chunks of up to `most`, a few chunks at a time.
fn apply(replica: &mut Replica, random: &mut StdRng, mut rows: &[Row<'_>], most: usize) {
    while !rows.is_empty() {
        let count = random.random_range(1..=3);
        let mut cut = |_| rows.split_off(..random.random_range(0..=most).min(rows.len())).unwrap();
        replica.apply(&Vec::from_iter((0..count).map(&mut cut)), read).unwrap();
    }
}

fn assert_is(staged: &Staged, draft: &Draft) {
    let header = draft.sign().signed.header;
    assert_eq!((staged.batch, staged.root), (header.batch, header.post_root));
    assert_eq!((&staged.table, staged.table_digest), (&draft.table, header.table));
    assert_eq!(staged.assets.digest(), header.assets);
    assert!(staged.open.iter().zip(0..).all(|(ours, n)| *ours == draft.slice_bytes(Form::Open, n)));
}

#[tokio::test(start_paused = true)]
async fn every_cut_gives_the_models_batch_or_its_refusal() {
    let accounts = Vec::from_iter((0..60).map(|number| number.to_string()));
    let mut met = BTreeSet::new();
    for (seed, slice_bits) in [0, 0, 1, 2, 2, 3, 6, 8].into_iter().enumerate() {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let chain = Chain::new(slice_bits, seed % 2 * 100);
        let mut model = chain.model(&chain.at(BatchNumber(0)).assets);
        let mut node = Node::start(&lone_world(&chain).await, &found(&chain), BatchNumber(0)).await;
        let (replica, mut unpublished) = (&mut node.replica, None);
        for _ in 0..16 {
            let kind = if random.random_ratio(1, 3) { Kind::Balances } else { Kind::Changes };
            let faults = *[0, 0, 0, 1, 5].choose(random).unwrap();
            let rows = draw(random, &model, &accounts, kind, faults);
            let (parent, digest) =
                (model.head.unwrap().batch, rows_digest(model.slicing, kind, &rows));
            let expected = commit(&mut model, kind, &rows);

            replica.open(&SECRET, kind);
            apply(replica, random, &rows[rows.len() / 3..], 50);
            replica.discard_open();
            for most in [1, 40, 100_000] {
                replica.discard_after(parent);
                replica.open(&SECRET, kind);
                let (early, late) = rows.split_at(rows.len() / 2);
                apply(replica, random, early, most);
                unpublished.take().map(|signed| replica.publish(signed));
                let (late, last) = late.split_at(random.random_range(0..=late.len()));
                if random.random_ratio(1, 4) {
                    replica.hurry().ask();
                }
                apply(replica, random, late, most);
                replica.apply_last(&[last], read).unwrap();
                assert_eq!(replica.open_rows(), Some(rows.len() as u32));
                match (replica.close(), &expected) {
                    (Ok(staged), Ok(draft)) => {
                        assert_is(&staged, draft);
                        assert_eq!(staged.rows_digest, digest);
                    }
                    (closed, _) => {
                        let Err(StageError::Refused(bad_rows)) = closed else {
                            panic!("{:?}", closed.err())
                        };
                        assert_eq!(Some(*bad_rows.first), expected.clone().err());
                    }
                }
            }
            let mut alone = RowsDigest::new(&SECRET, model.slicing, kind);
            rows.chunks(77).for_each(|rows| alone.add(&Inline, &[rows], read).unwrap());
            assert_eq!(alone.finish(&Inline), digest);

            met.insert(expected.as_ref().err().map(Reason::to_string));
            unpublished = expected.ok().map(|draft| draft.sign().signed);
        }
    }
    assert_eq!(met.len(), 4, "batches were saved, overdrawn, overflowed and repeated: {met:?}");
}

/// A debit of one unit from every entry at genesis.
fn debits(chain: &Chain) -> Vec<Row<'_>> {
    let genesis = chain.at(BatchNumber(0));
    let entries = genesis.entries.values().map(|entry| (&chain.accounts[&entry.tag], entry.asset));
    let asset = |index| *genesis.assets.get(index).unwrap();
    entries
        .map(|(account, index)| Row { account, asset: asset(index), sign: Sign::Minus, amount: 1 })
        .collect()
}

fn assert_stages_the_models_batch(replica: &mut Replica, chain: &Chain, rows: &[Row<'_>]) {
    replica.open(&SECRET, Kind::Changes);
    replica.apply(&[rows], read).unwrap();
    let draft =
        commit(&mut chain.model(&chain.at(BatchNumber(0)).assets), Kind::Changes, rows).unwrap();
    assert_is(&replica.close().unwrap(), &draft);
}

#[tokio::test(start_paused = true)]
async fn the_first_malformed_chunk_is_the_reason_whatever_came_before_or_after() {
    let chain = Chain::new(1, 200);
    let mut node = Node::start(&lone_world(&chain).await, &found(&chain), BatchNumber(0)).await;
    let (replica, rows) = (&mut node.replica, debits(&chain));
    let overdraft = Row { account: "nobody", ..rows[0] };
    let fail = |row: &u32, _: &mut Tagger<'_>| Err(Malformed::Asset { row: *row });
    let first = StageError::Malformed(Malformed::Asset { row: 201 });

    replica.open(&SECRET, Kind::Changes);
    replica.apply(&[&[overdraft][..], &rows], read).unwrap();
    assert_eq!(replica.apply(&[201, 300], fail), Err(first.clone()));
    assert_eq!(replica.apply(&[400], fail), Err(first.clone()));
    assert_eq!(replica.apply(&[&rows[..]], read), Err(first.clone()));
    assert_eq!((replica.close().err(), replica.open_rows()), (Some(first), None));
    assert_stages_the_models_batch(replica, &chain, &rows);
}

#[tokio::test(start_paused = true)]
async fn damage_met_in_a_step_is_no_verdict_and_the_batch_goes_in_after_the_repair() {
    let chain = Chain::new(1, 200);
    let world = World::new(chain.clone(), 1).await;
    let mut node = Node::start(&world, &found(&chain), BatchNumber(0)).await;
    let rows = debits(&chain);
    node.replica.reader().flip_bit(&path(rows.last().unwrap()), 256, 300);

    let damaged = StageError::Damaged { slice: 1 };
    let overdraft = Row { account: "nobody", ..rows[0] };
    // In a hurry the tree is left to the close, and only for that batch.
    node.replica.open(&SECRET, Kind::Changes);
    node.replica.hurry().ask();
    assert_eq!(node.replica.apply(&[&[overdraft][..], &rows], read), Ok(()));
    assert_eq!(node.replica.close().err(), Some(damaged.clone()));

    node.replica.open(&SECRET, Kind::Changes);
    assert_eq!(node.replica.apply(&[&[overdraft][..], &rows], read), Err(damaged.clone()));
    assert_eq!(node.replica.close().err(), Some(damaged));
    node.repair(&world).await;
    assert_stages_the_models_batch(&mut node.replica, &chain, &rows);
}

/// Damage shows when a step is taken.
#[tokio::test(start_paused = true)]
async fn after_a_large_batch_steps_wait_for_more_rows_and_lose_none() {
    let chain = Chain::new(0, 200);
    let mut node = Node::start(&lone_world(&chain).await, &found(&chain), BatchNumber(0)).await;
    let (replica, debits) = (&mut node.replica, debits(&chain));
    let credits = debits.iter().cycle().take(4800).map(|&row| Row { sign: Sign::Plus, ..row });
    let rows = Vec::from_iter(credits);
    let model = &mut chain.model(&chain.at(BatchNumber(0)).assets);
    for most in [10, 10, 60, 300] {
        replica.open(&SECRET, Kind::Changes);
        apply(replica, &mut StdRng::seed_from_u64(1), &rows, most);
        assert_is(&replica.close().unwrap(), &commit(model, Kind::Changes, &rows).unwrap());
    }

    replica.reader().flip_bit(&path(&rows[0]), 256, 300);
    replica.open(&SECRET, Kind::Changes);
    assert_eq!(replica.apply(&[&rows[..99]], read), Ok(()));
    assert_eq!(replica.apply(&[&rows[99..100]], read), Err(StageError::Damaged { slice: 0 }));
}
