//! Bad events, repeated ids and topics that have changed.

use std::time::Duration;

use rootbook_kafka::cutting::{Cutter, Piece, Record, Settings, Skips, Stop};

use crate::events::{event, partition};
use crate::ledger::LARGEST;
use crate::world::{World, advised, run_until_stopped};

#[test]
fn a_bad_event_stops_it_once_all_before_it_are_saved_and_can_be_skipped() {
    let deposit = |id: &str| (0, event(id, &[("kim", 1)]));
    let too_large = event("large", &[("kim", 1); 10]);
    for (bad, cause) in [("{", "not JSON"), (&too_large, "11 rows")] {
        let events = [deposit("before"), (0, bad.to_owned()), deposit("after")];
        let mut world = World::new(0, vec![vec![], partition(events)], 10);
        let mut it = world.start().unwrap();
        world.batch(&mut it).unwrap();
        let stop = world.batch(&mut it).unwrap_err().to_string();
        assert!(stop.starts_with("partition 1, offset 1: ") && stop.contains(cause), "{stop}");
        assert_eq!(world.applied(), ["before"]);

        world.settings.skipped = advised(&stop);
        let mut it = world.start().unwrap();
        world.batch(&mut it).unwrap();
        assert_eq!(world.applied(), ["after", "before"]);
        world.check_remaking();
    }
}

/// A rejection names the balance's first credit, whose event was blamed.
#[test]
fn only_the_event_that_overflows_is_blamed_wherever_it_is_in_a_batch() {
    for wrong in 1..9 {
        let amount = |n| if n == wrong { LARGEST } else { 1 };
        let events = (0..9).map(|n| (0, event(&n.to_string(), &[("kim", amount(n))])));
        let mut world = World::new(0, vec![partition(events)], 100);
        let stop = run_until_stopped(&mut world);
        assert!(stop.starts_with(&format!("partition 0, offset {wrong}: overflow")), "{stop}");
        assert_eq!(world.applied().len(), wrong);
    }
}

#[test]
fn a_held_event_that_overflows_is_blamed_though_others_keep_coming() {
    let early = partition([(0, event("early", &[("kim", -1), ("lee", LARGEST)]))]);
    let others = (0..99).map(|n| (1, event(&n.to_string(), &[("kim", 1), ("lee", 1)])));
    let mut world = World::new(0, vec![early, partition(others)], 100);
    let mut it = world.start().unwrap();
    let stop = (0..9).find_map(|batch| {
        world.ends[1] = 4 * batch;
        world.batch(&mut it).err()
    });
    assert!(stop.unwrap().to_string().starts_with("partition 0, offset 0: overflow"));
    assert_eq!(world.applied().len(), 4);
}

/// The flag stayed on the command line while the topic was made anew, and an event was dropped.
#[test]
fn a_skip_that_has_outlived_its_topic_leaves_out_nothing() {
    let topic = |events: [(&str, &str, i128); 3]| {
        vec![partition(events.map(|(id, account, amount)| (0, event(id, &[(account, amount)]))))]
    };
    let mut old = World::new(0, topic([("a", "kim", -1), ("b", "kim", -1), ("c", "max", 1)]), 100);
    let first = run_until_stopped(&mut old);
    old.settings.skipped = advised(&first);
    let second = run_until_stopped(&mut old);
    let flag = [first, second]
        .map(|stop| stop.split([' ', '`']).find(|it| it.contains('@')).unwrap().to_owned());
    assert!(flag[0].starts_with("0:0@") && flag[1].starts_with("0:1@"), "{flag:?}");

    let events = [("debit", "lee", -2), ("deposit", "kim", 5), ("credit", "lee", 2)];
    let mut world = World::new(0, topic(events), 100);
    world.settings.skipped = flag.join(",").parse().unwrap();
    world.ends = vec![2];
    for _restart in 0..2 {
        let mut it = world.start().unwrap();
        (0..3).for_each(|_| world.batch(&mut it).unwrap());
        assert_eq!(world.applied(), ["deposit"]);
    }
    world.ends = vec![3];
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    assert_eq!(world.applied(), ["credit", "debit", "deposit"]);
    world.check_remaking();
}

#[test]
fn an_id_is_known_for_just_its_window_whether_or_not_the_connector_is_new() {
    for (others, times) in [(4, 1), (5, 2)] {
        for is_new in [false, true] {
            let ids = ["x".to_owned()].into_iter().chain((0..others).map(|n| n.to_string()));
            let first = partition(ids.map(|id| (0, event(&id, &[]))));
            let mut world = World::new(0, vec![first, partition([(1, event("x", &[]))])], 100);
            world.settings.remembered = 5;
            world.ends[1] = 0;
            let mut it = world.start().unwrap();
            world.batch(&mut it).unwrap();
            world.ends[1] = 1;
            let mut it = if is_new { world.start().unwrap() } else { it };
            world.batch(&mut it).unwrap();
            assert_eq!(world.applied().iter().filter(|id| **id == "x").count(), times);
        }
    }
}

#[test]
fn a_topic_that_has_lost_or_replaced_events_stops_it() {
    let events = |name: &str| partition((0..5).map(|n| (0, event(&format!("{name}{n}"), &[]))));
    let mut world = World::new(0, vec![events("old")], 100);
    world.ends = vec![3];
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    let begin = |skipped: &Skips, first, end| {
        let settings = Settings { skipped: skipped.clone(), ..world.settings.clone() };
        Cutter::new(settings, world.ledger.last_cut()).begin(0, first, end)
    };
    let none = &Skips::default();
    assert_eq!(begin(none, 3, 5), Ok(3));
    let one_lost = &advised(&begin(none, 4, 5).unwrap_err().to_string());
    assert_eq!(begin(one_lost, 4, 5), Ok(4));
    let stop = begin(one_lost, 5, 5).unwrap_err().to_string();
    assert!(stop.contains("lost offsets 3 to 4"), "{stop}");
    assert_eq!(begin(&advised(&stop), 5, 5), Ok(5));
    assert!(begin(&"0:3-4@0".parse().unwrap(), 5, 5).is_err());
    assert_eq!(begin(none, 0, 2), Err(Stop::Rewritten { partition: 0, to: 3 }));

    world.topic = vec![events("new")];
    world.ends = vec![5];
    let mut it = world.start().unwrap();
    assert_eq!(world.batch(&mut it), Err(Stop::Rewritten { partition: 0, to: 3 }));
}

#[test]
fn an_event_that_is_read_by_other_rules_than_before_is_not_taken_for_another() {
    let spare = event("1", &[]).replace(r#""asset""#, r#""user_id":"7","asset""#);
    let mut world = World::new(0, vec![partition([(0, spare), (0, event("2", &[]))])], 100);
    world.columns = "change=change".parse().unwrap();
    for end in 1..=2 {
        world.ends = vec![end];
        let mut it = world.start().unwrap();
        world.batch(&mut it).unwrap();
        world.columns = Default::default();
    }
    assert_eq!(world.applied(), ["1", "2"]);
}

/// Only a record at that offset was compared with the cut's last.
#[test]
fn a_marker_in_place_of_the_last_event_stops_it() {
    let events = partition((0..4).map(|n| (0, event(&n.to_string(), &[]))));
    let mut world = World::new(0, vec![events], 100);
    world.ends = vec![3];
    let mut it = world.start().unwrap();
    world.batch(&mut it).unwrap();
    (world.topic[0][2], world.ends) = (None, vec![4]);
    let mut it = world.start().unwrap();
    assert_eq!(world.batch(&mut it), Err(Stop::Rewritten { partition: 0, to: 3 }));
    // The reader has ended, and the maker of batches has not heard of it yet.
    assert!(it.cutter.cut().is_err());
}

/// The events at the offsets of the last cut's markers were passed over.
#[test]
fn another_leaders_records_behind_the_last_event_stop_it_and_its_standby() {
    let world = World::new(0, vec![], 100);
    let read = |cut, second_epoch| {
        let mut cutter = Cutter::new(world.settings.clone(), cut);
        cutter.add_partitions(1);
        cutter.begin(0, 0, 2).unwrap();
        cutter.read(0, Piece::Epoch { from: 0, epoch: Some(4) }).unwrap();
        cutter.read(0, Piece::Epoch { from: 1, epoch: Some(second_epoch) }).unwrap();
        cutter.reach(0, 2, None).map(|()| cutter)
    };
    let start = || world.ledger.last_cut();
    let (cut, _) = read(start(), 4).unwrap().cut().unwrap();
    let rewritten = Stop::Rewritten { partition: 0, to: 2 };
    assert!(read(cut.clone(), 4).is_ok());
    assert_eq!(read(cut.clone(), 5).err(), Some(rewritten.clone()));
    assert_eq!(read(start(), 5).unwrap().adopt(cut).err(), Some(rewritten));
}

#[test]
fn any_number_of_gaps_that_are_skipped_fit_the_notes_and_no_other_gap_is_passed() {
    const END: u64 = 40_000;
    let mut world = World::new(0, vec![vec![]], 100_000);
    let mut cut = world.ledger.last_cut();
    cut.partitions.resize_with(1, Default::default);
    let gaps = Vec::from_iter((0..END).step_by(2).map(|offset| offset..offset + 1));
    let loss = Skips::default().loss(world.settings.topic_id, 0, &cut.partitions[0], &gaps);
    let stop = Stop::Lost(vec![loss.unwrap()]).to_string();
    assert!(stop.contains("lost 20000 of the offsets 0 to 39998"), "{stop}");
    assert!(world.start().unwrap().cutter.read(0, Piece::Missing(0..1)).is_err());

    world.settings.skipped = advised(&stop);
    let mut it = world.start().unwrap();
    for gap in gaps {
        let text = event(&gap.end.to_string(), &[]);
        let record = Record::new(gap.end, 0, 0, Duration::ZERO, (text.as_bytes(), &world.columns));
        it.cutter.read(0, Piece::Missing(gap)).unwrap();
        it.cutter.read(0, Piece::Record(record)).unwrap();
    }
    it.cutter.reach(0, END, Some(Duration::ZERO)).unwrap();
    for _ in 0..50 {
        world.take(&mut it).unwrap();
        world.submit(&mut it).unwrap();
    }
    assert_eq!(world.applied().len() as u64, END / 2);
    assert!(it.cutter.read(0, Piece::Missing(END..END + 1)).is_err());
}
