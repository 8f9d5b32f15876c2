use std::thread;

use rootbook_workload::{BalanceModel, Books};

/// A generator that was catching up checked a sound proof against a batch that was half applied,
/// and called it wrong.
#[test]
fn a_batch_can_be_read_only_once_all_its_writes_are_in() {
    const BATCHES: u64 = 20;
    let books = Books::new(50_000, 1);
    let model = BalanceModel::new(books);
    let is_present = |batch| batch % 2 == 0;
    let outcomes = |batch| Vec::from_iter((0..books.slots()).map(|slot| (slot, is_present(batch))));
    let last_written = books.slots() - 1;
    thread::scope(|scope| {
        scope.spawn(|| (1..=BATCHES).for_each(|batch| model.apply(&outcomes(batch))));
        for batch in 1..=BATCHES {
            let view = loop {
                match model.at(batch) {
                    Some(view) => break view,
                    None => thread::yield_now(),
                }
            };
            assert_eq!(view.balance(last_written) > 0, is_present(batch), "batch {batch}");
        }
    });
}
