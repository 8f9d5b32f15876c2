//! A batch that is applied in several steps.

use rootbook_engine::{ApplyError, Error};
use rootbook_protocol::{BatchNumber, OpenRecord};

use crate::rig::*;

#[test]
fn only_the_net_of_a_batch_counts_however_it_is_cut() {
    let rng = &mut rng(1);
    let (keys, setup) = (keys(rng, 300), Setup::new(1, 4, 5));
    let genesis = updates::<OpenRecord>(rng, &keys, 300, 0.0);
    let (mut stepped, mut whole) = (Rig::new(&setup, genesis.clone()), Rig::new(&setup, genesis));
    for batch in 1..=12 {
        let updates = updates(rng, &keys[..25 * batch as usize], 400, 0.3);
        stepped.stage([]);
        for step in updates.chunks(batch as usize * 7) {
            stepped.amend(step.iter().copied());
        }
        stepped.assert_readable(BatchNumber(batch - 1), &keys[..20]);
        stepped.publish(BatchNumber(batch));
        stepped.compact_all();
        whole.commit(updates);
        whole.compact_all();
        assert_eq!(stepped.root(), whole.root());
        stepped.assert_readable(BatchNumber(batch.saturating_sub(4)), &keys[..20]);
        for (ours, theirs) in stepped.readers().iter().zip(whole.readers()) {
            assert_eq!(ours.piece().records(0, 999), theirs.piece().records(0, 999));
        }
    }
}

#[test]
fn a_step_that_fails_leaves_the_earlier_ones_and_discarding_undoes_them_all() {
    let rng = &mut rng(2);
    let keys = keys(rng, 2000);
    let mut rig = Rig::<OpenRecord>::new(&Setup::new(0, 4, 2), updates(rng, &keys, 4000, 0.0));
    rig.stage(updates(rng, &keys, 500, 0.3));
    rig.amend(updates(rng, &keys, 500, 0.3));

    let step = by_path(updates::<OpenRecord>(rng, &keys, 900, 0.3));
    let (paths, mut records): (Vec<_>, Vec<_>) = step.into_iter().unzip();
    let last = paths.len() - 1;
    let refuse_last = |at, _: Option<&_>| if at == last { Err(()) } else { Ok(Some(records[at])) };
    let refused = rig.slices[0].amend(&ASSETS, &paths, refuse_last);
    assert!(matches!(refused, Err(ApplyError::Refused { index, .. }) if index == last));
    records[last] = OpenRecord { asset: 9, ..OpenRecord::new(records[last].tag.0, 7) };
    let unlisted = rig.slices[0].amend(&ASSETS, &paths, |at, _| Ok::<_, ()>(Some(records[at])));
    assert!(matches!(unlisted, Err(ApplyError::Store(Error::UnknownAsset { index: 9 }))));

    rig.amend(updates(rng, &keys, 500, 0.3));
    rig.stage(updates(rng, &keys, 500, 0.3));
    rig.assert_readable(BatchNumber(0), &keys[..20]);
    rig.scrub().unwrap();
    rig.discard_after(BatchNumber(0));
    rig.scrub().unwrap();
    rig.commit(updates(rng, &keys, 500, 0.3));
    rig.assert_readable(BatchNumber(1), &keys[..20]);
}

/// A merged replay of this size takes three steps.
#[test]
fn a_long_merged_replay_shows_every_change_once_and_leaves_nothing_if_its_last_step_fails() {
    let (rng, setup) = (&mut rng(9), Setup::new(0, 4, 3));
    let keys = keys(rng, 20_000);
    let genesis = Vec::from_iter(keys.iter().map(|&key| OpenRecord::new(key, 9)));
    let [mut whole, mut merging] = [(); 2].map(|()| Rig::new(&setup, genesis.clone()));
    let mut records = updates::<OpenRecord>(rng, &keys, 80_000, 0.2);
    whole.commit(records.clone());
    let (slice, before) =
        (&mut merging.slices[0], whole.readers()[0].pin(BatchNumber(0)).unwrap().subtree());

    let last = *whole.model().values().next_back().unwrap();
    records.push(OpenRecord { asset: 77, ..last });
    let failed = slice.apply_merged(BatchNumber(9), &ASSETS, &records, |_| {});
    assert!(matches!(failed, Err(Error::UnknownAsset { .. })));
    assert_eq!((slice.batch(), slice.subtree()), (BatchNumber(0), before));

    let mut changed = Vec::new();
    let note =
        |changes: &[rootbook_engine::Change<_>]| changed.extend(changes.iter().map(|it| it.new));
    slice.apply_merged(BatchNumber(9), &ASSETS, &records[..80_000], note).unwrap();
    assert!(changed.iter().eq(by_path(records[..80_000].to_vec()).values()));
    assert_eq!((slice.batch(), slice.subtree()), (BatchNumber(9), whole.slices[0].subtree()));
}
