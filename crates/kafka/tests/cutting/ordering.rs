//! The order and dates of batches, and debits that come before their credits.

use rootbook_kafka::cutting::Stop;

use crate::events::{event, partition};
use crate::world::{World, advised, run_until_stopped};

#[test]
fn a_backlog_is_cut_in_the_order_of_its_times_and_so_is_never_rejected() {
    let leg = |n: i64| {
        let (from, to) = (format!("leg-{n}"), format!("leg-{}", n + 1));
        (n, event(&format!("e{n}"), &[(&*to, 1), (&*from, -1)][..if n == 0 { 1 } else { 2 }]))
    };
    let topic = (0..3).map(|first| partition((first..90).step_by(3).map(leg))).collect();
    let mut world = World::new(0, topic, 12);
    let mut it = world.start().unwrap();
    // One partition is read to its end before the others have given anything.
    world.read(&mut it, 2, u64::MAX).unwrap();
    world.take(&mut it).unwrap();
    (0..23).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!((world.applied().len(), world.ledger.rejections), (90, 0));
}

#[test]
fn a_debit_that_is_never_covered_holds_up_no_other_until_it_stops_the_connector() {
    let events = [("in", 10), ("small", -3), ("wrong", -1000), ("later", -4)];
    let events = events.map(|(id, amount)| (0, event(id, &[("kim", amount)])));
    let mut world = World::new(0, vec![partition(events)], 100);
    let mut it = world.start().unwrap();
    (0..50).for_each(|_| world.batch(&mut it).unwrap());
    assert_eq!(world.applied(), ["in", "later", "small"]);
    assert!(world.ledger.rejections <= 2, "an idle topic is not tried again");
    let stop = world.batch(&mut it).unwrap_err().to_string();
    assert!(stop.starts_with("partition 0, offset 2: ") && stop.contains("--skip 0:2"), "{stop}");

    world.settings.skipped = advised(&stop);
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!(world.ledger.last_cut().held().count(), 0);
    world.check_remaking();
}

#[test]
fn hundreds_of_early_debits_delay_no_batch_for_long_and_all_apply_once_their_credits_come() {
    let side = |name: &str, amount| {
        partition(
            (0..300).map(|n| (0, event(&format!("{name}-{n}"), &[(&format!("u{n}"), amount)]))),
        )
    };
    let mut world = World::new(0, vec![side("debit", -1), side("credit", 1)], 10_000);
    world.ends[1] = 0;
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!((world.ledger.last_cut().held().count(), world.ledger.rejections), (300, 1));
    (0..4).for_each(|_| world.batch(&mut it).unwrap());
    assert!(world.applied().is_empty());
    world.ends[1] = 300;
    world.batch(&mut it).unwrap();
    assert_eq!(world.applied().len(), 600);
}

/// The largest debit was held back, the true overdraft applied, and the stop named the good event.
#[test]
fn the_debit_that_overdraws_is_blamed_and_none_that_was_covered_in_its_turn() {
    for (amounts, wrong) in [([1000, -800, -300, 0], 2), ([0, -5, 10, -8], 1), ([9, -4, -6, -5], 2)]
    {
        let events =
            (0..).zip(amounts).map(|(n, it)| (9 - n, event(&n.to_string(), &[("kim", it)])));
        let mut world = World::new(0, vec![partition(events)], 100);
        let stop = run_until_stopped(&mut world);
        assert!(stop.starts_with(&format!("partition 0, offset {wrong}: ")), "{amounts:?}: {stop}");
        assert_eq!(world.applied().len(), 3);
    }
}

#[test]
fn a_long_chain_behind_one_missing_credit_holds_up_no_other_event_and_its_head_is_blamed() {
    let link = |n: i64| {
        (n, event(&format!("e{n}"), &[(&format!("u{n}"), -1), (&format!("u{}", n + 1), 1)]))
    };
    // The last of the chain has a coin of its own.
    let others = [(-1, event("own", &[("u19", 1)])), (999, event("deposit", &[("kim", 1)]))];
    let topic = vec![partition((1..20).map(link)), partition([link(0)]), partition(others)];
    let mut world = World::new(0, topic, 1000);
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert!(world.applied().contains(&"deposit") && world.ledger.rejections == 3);
    let stop = (0..60).find_map(|_| world.batch(&mut it).err()).unwrap().to_string();
    assert!(stop.starts_with("partition 1, offset 0: "), "{stop}");
    assert_eq!(world.applied(), ["deposit", "e19", "own"]);
}

/// A crashed producer's transaction hid a committed credit for as long as `--hold-for`.
#[test]
fn a_debit_is_not_blamed_while_an_open_transaction_may_hide_its_credit() {
    let debit = partition([(0, event("debit", &[("kim", -1)]))]);
    let mut world = World::new(0, vec![debit, vec![]], 100);
    let mut it = world.start().unwrap();
    it.cutter.set_blocked(1, true);
    (0..60).for_each(|_| world.batch(&mut it).unwrap());
    it.cutter.set_blocked(1, false);
    assert!((0..60).any(|_| world.batch(&mut it).is_err()));
}

/// Their offsets did not fit a note, and every start made the same batch.
#[test]
fn more_early_debits_than_a_note_holds_wait_in_their_partition_for_the_credits() {
    const EARLY: usize = 9000;
    let side = |name: &str, time_ms, amount| {
        let change = |n| (time_ms, event(&format!("{name}-{n}"), &[(&format!("u{n}"), amount)]));
        partition((0..EARLY).map(change)).into_iter().flat_map(|it| [it, None]).collect()
    };
    for credits_come in [true, false] {
        let mut world = World::new(0, vec![side("debit", 0, -1), side("credit", 1, 1)], 2 * EARLY);
        world.settings.most_held_batches = 3;
        world.ends[1] *= u64::from(credits_come);
        let mut it = world.start().unwrap();
        let stop = (0..20).find_map(|_| world.batch(&mut it).err());
        if credits_come {
            assert_eq!((stop, world.applied().len()), (None, 2 * EARLY));
            world.check_remaking();
        } else {
            assert!(matches!(stop, Some(Stop::NeverCovered { .. })), "{stop:?}");
        }
    }
}
