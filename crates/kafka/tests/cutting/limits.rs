//! Batches that break a limit, and backlogs that could hide one.

use rootbook_client::submit::{AssetLimits, BatchLimits};
use rootbook_exchange::Amount;

use crate::events::{Partition, event, partition};
use crate::ledger::UNIT;
use crate::world::World;

#[test]
fn only_what_breaks_a_limit_waits_for_an_approval_and_a_backlog_is_cut_as_it_came() {
    let events = [
        (0, "a", 6),
        (600, "b", 6),
        (1200, "large", 11),
        (1210, "c", 1),
        (2000, "d", 6),
        (2100, "e", 6),
        (3000, "f", -1),
        (3000, "g", 4),
        (3000, "last straw", 2),
    ];
    let events = events.map(|(time_ms, id, amount)| (time_ms, event(id, &[("kim", amount)])));
    let mut world = World::new(0, vec![partition(events)], 100);
    (world.ledger.most_in, world.ledger.most_owed) = (Some(10), Some(40));
    let mut it = world.start().unwrap();
    (0..9).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!(world.waited, [&["large"][..], &["d", "e"], &["last straw"]]);
    assert_eq!(world.applied().len(), 9);
    world.check_remaking();
}

/// A batch that is narrowed must not leave the next one's period at the far event that ended it.
#[test]
fn no_later_event_of_a_backlog_shares_a_batch_with_a_wrong_deposit() {
    let change = |time_ms, id, amount| (time_ms, event(id, &[("kim", amount)]));
    let wrong = partition([change(0, "small", 1), change(499, "wrong", 50)]);
    for gap_ms in [500, 240_000] {
        let later = partition([change(499 + gap_ms, "withdrawal", -45)]);
        let mut world = World::new(0, vec![wrong.clone(), later], 100);
        world.ledger.most_in = Some(10);
        let mut it = world.start().unwrap();
        (0..3).for_each(|_| world.batch(&mut it).unwrap());
        assert_eq!(world.waited, [["wrong"]]);
        assert_eq!(world.applied().len(), 3);
    }
}

/// The ledger names only the other asset, and an approval for that once passed the run too.
#[test]
fn a_run_that_is_netted_away_waits_though_another_asset_breaks_a_limit() {
    let mut world = backlog(|_| 7, 1, &[6, 6, -6, -6]);
    (world.ledger.most_in, world.ledger.most_traced) = (Some(10), Some(3));
    drain(&mut world, 4, false);
    assert_eq!(world.waited, [["0", "1"]]);
}

/// Stamps the nth event, which came 5 s after the one before.
type Clock = fn(i64) -> i64;

const CLOCKS: [(&str, Clock); 7] = [
    ("right", |n| 5000 * n),
    ("one is fast", |n| if n == 0 { 300_000 } else { 5000 * n }),
    ("the first is right, and the rest slow", |n| 5000 * n + if n == 0 { 900_000 } else { 1 }),
    ("every other is slow", |n| 5000 * n + if n % 2 == 0 { 900_000 } else { 0 }),
    ("backwards", |n| 900_000 - 5000 * n),
    ("equal", |_| 7),
    ("missing", |_| -1),
];

/// A backlog of these changes to one account, dealt to the partitions in turn.
fn backlog(clock: Clock, partitions: usize, amounts: &[i128]) -> World {
    let mut topic = vec![Partition::new(); partitions];
    for (n, &amount) in amounts.iter().enumerate() {
        let text = event(&n.to_string(), &[("kim", amount)]);
        topic[n % partitions].push(Some((clock(n as i64), text)));
    }
    let mut world = World::new(0, topic, 1000);
    world.ledger.books.insert(("kim".into(), "BTC".into()), 100);
    world
}

/// Saves `count` events, with one connector or a new one for each batch.
fn drain(world: &mut World, count: usize, restarts: bool) {
    let mut it = world.start().unwrap();
    for _ in 0..2 * count {
        world.batch(&mut it).unwrap();
        if restarts {
            it = world.start().unwrap();
        }
    }
    assert_eq!(world.applied().len(), count);
    world.check_remaking();
}

/// One event from a fast clock made the rest of its partition one period.
#[test]
fn no_clock_lets_a_backlog_hide_a_deposit() {
    let withdrawals = [-7; 7];
    let deposit_first = [&[1, 50][..], &withdrawals].concat();
    let deposit_last = [&[1][..], &withdrawals, &[50]].concat();
    for (name, clock) in CLOCKS {
        for (amounts, wrong) in [(&deposit_first, "1"), (&deposit_last, "8")] {
            for (partitions, restarts) in [(1, false), (1, true), (2, false), (3, true)] {
                let mut world = backlog(clock, partitions, amounts);
                world.ledger.most_in = Some(10);
                drain(&mut world, amounts.len(), restarts);
                assert_eq!(world.waited, [[wrong]], "{name}, {partitions} partitions");
            }
        }
    }
}

#[test]
fn small_deposits_that_may_have_come_together_wait_together_whatever_follows() {
    for (name, clock) in &CLOCKS[4..] {
        for restarts in [false, true] {
            let mut world = backlog(*clock, 1, &[-1, 6, -1, 6, -5, -5]);
            world.ledger.most_in = Some(10);
            drain(&mut world, 6, restarts);
            assert_eq!(world.waited, [["1", "2", "3"]], "{name}");
        }
    }
}

#[test]
fn deposits_on_several_partitions_wait_together_if_no_clock_tells_them_apart() {
    for (name, clock) in &CLOCKS[5..] {
        for restarts in [false, true] {
            let mut world = backlog(*clock, 2, &[-1, -1, 6, 6, -6, -6]);
            // It counts in place of its first copy, which is given back.
            let repeat = world.topic[0][2].clone();
            world.topic[1].insert(0, repeat);
            world.ends[1] += 1;
            world.ledger.most_in = Some(10);
            drain(&mut world, 6, restarts);
            assert_eq!(world.waited, [["2", "3"]], "{name}");
        }
    }
}

#[test]
fn no_clock_lets_a_backlog_hide_that_too_much_was_owed() {
    for (name, clock) in CLOCKS {
        let mut world = backlog(clock, 1, &[1, 4, 6, -5, -5]);
        world.ledger.most_owed = Some(110);
        drain(&mut world, 5, false);
        assert_eq!(world.waited, [["2"]], "{name}");
    }
}

#[test]
fn a_batch_ends_at_a_withdrawal_or_one_side_of_a_trade_that_a_later_event_would_offset() {
    let most_out = AssetLimits { most_out: Some(Amount(10 * UNIT)), ..AssetLimits::default() };
    let balanced = AssetLimits { balanced: true, ..AssetLimits::default() };
    for (limits, amount, kept) in [(most_out, 11, 1), (most_out, 10, 2), (balanced, 1, 1)] {
        let mut world = backlog(|_| 0, 1, &[-amount, amount]);
        let mut it = world.start().unwrap();
        (0..3).for_each(|_| world.read(&mut it, 0, u64::MAX).unwrap());
        world.take(&mut it).unwrap();
        it.cutter.close(1000, |_| {});
        let mut all = world.ledger.limits();
        all.listed.values_mut().for_each(|btc| *btc = limits);
        while it.cutter.undo_netting(&all) {}
        assert_eq!(it.cutter.cut().unwrap().0.partitions[0].to, kept, "{limits:?}");
    }
}

#[test]
fn a_held_event_that_breaks_a_limit_does_not_keep_out_the_held_credit_that_it_needs() {
    let events = [
        event("wrong", &[("lee", -1), ("max", 50)]),
        event("credit", &[("kim", -50), ("lee", 1)]),
        event("trade", &[("ned", -50), ("kim", 50)]),
    ];
    let mut world = World::new(0, vec![partition(events.map(|text| (0, text)))], 100);
    world.ledger.books.insert(("ned".into(), "BTC".into()), 50);
    world.ends = vec![2];
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!(world.ledger.last_cut().held().count(), 2);
    world.ledger.most_in = Some(10);
    world.ends = vec![3];
    (0..8).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!(world.waited, [["wrong"]]);
    assert_eq!(world.applied().len(), 3);
}

#[test]
fn with_limits_a_producers_slow_clock_holds_back_no_other_and_its_backlog_is_still_cut() {
    let events = |name: &str, first_ms: i64| {
        partition((0..9).map(|n| (first_ms + 600 * n, event(&format!("{name}{n}"), &[]))))
    };
    let mut world = World::new(0, vec![events("slow", 0), events("right", 60_000)], 100);
    world.ledger.most_in = Some(10);
    let mut it = world.start().unwrap();
    for end in 1..=5 {
        world.ends = vec![end; 2];
        (0..2).for_each(|_| world.batch(&mut it).unwrap());
        assert_eq!(world.applied().len() as u64, 2 * end);
    }
    // Whenever a batch begins, the slow partition has something new.
    for end in 6..=7 {
        world.ends = vec![end, 6];
        world.batch(&mut it).unwrap();
    }
    assert!(world.applied().contains(&"right5"));
    world.ends = vec![9, 6];
    world.batch(&mut it).unwrap();
    assert!(world.applied().contains(&"slow7") && !world.applied().contains(&"slow8"));
}

#[test]
fn a_held_event_that_breaks_a_limit_goes_alone_once_its_credit_is_saved() {
    let early = partition([(1, event("early", &[("kim", -1), ("lee", 50)]))]);
    let others = (0..9).map(|n| (2 + n, event(&n.to_string(), &[("kim", 1)])));
    let mut world = World::new(0, vec![early, partition(others)], 100);
    world.ledger.most_in = Some(10);
    let mut it = world.start().unwrap();
    for end in 0..4 {
        world.ends[1] = end;
        world.batch(&mut it).unwrap();
    }
    assert_eq!(world.waited, [["early"]]);
    assert_eq!(world.applied(), ["0", "1", "2", "early"]);
    world.check_remaking();
}

/// The offset at which the first batch of these events ends, under a `most_in` of 10 for BTC and ETH.
fn first_batch_end(events: &[&str]) -> u64 {
    let events = (0..).zip(events).map(|(n, it)| (0, format!(r#"{{"id": "{n}", {it}}}"#)));
    let mut world = World::new(0, vec![partition(events)], 100);
    let mut it = world.start().unwrap();
    world.read(&mut it, 0, u64::MAX).unwrap();
    world.take(&mut it).unwrap();
    it.cutter.close(100, |_| {});
    let most_in = AssetLimits { most_in: Some(Amount(10 * UNIT)), ..AssetLimits::default() };
    let listed = ["BTC", "ETH"].map(|asset| (asset.parse().unwrap(), most_in));
    while it.cutter.undo_netting(&BatchLimits { listed: listed.into(), others: None }) {}
    it.cutter.cut().unwrap().0.partitions[0].to
}

/// Two sound deposits broke a limit together, and their approval passed a third in the wrong unit.
#[test]
fn an_event_that_breaks_a_limit_or_names_an_unlisted_asset_shares_no_batch() {
    let row = |asset, change| {
        format!(r#"{{"account": "kim", "asset": "{asset}", "change": "{change}"}}"#)
    };
    let sound = &format!(r#""rows": [{}]"#, row("BTC", 6));
    for odd in [
        &format!(r#""rows": [{}]"#, row("ETH", 11)),
        &format!(r#""rows": [{}, {}]"#, row("BTX", 1), row("BTX", -1)),
        r#""rows": [], "flows": {"EUR": "5"}"#,
    ] {
        assert_eq!(first_batch_end(&[sound, sound, odd, sound]), 2, "{odd}");
        assert_eq!(first_batch_end(&[odd, sound, sound]), 1, "{odd}");
    }
    assert_eq!(first_batch_end(&[sound, sound, sound]), 3);
}
