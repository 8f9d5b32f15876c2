//! An account that changes in every batch.

use std::time::Duration;

use futures::TryStreamExt;
use rootbook_model::trust;
use rootbook_protocol::Tag;
use rootbook_store::Run;

#[path = "../../examples/full_quarter/made_up.rs"]
mod made_up;

use self::made_up::{BLOCK, MadeUp};

#[tokio::test(start_paused = true)]
async fn a_block_with_more_changes_than_a_round_holds_gives_each_once_and_in_order() {
    let tags = [1, 2, 3, 4, 5].map(|byte| Tag([byte; 32]));
    let store = MadeUp::new(&tags, BLOCK, || Duration::ZERO);
    let mut rounds =
        store.kept().listed_changes(Run::FROM_GENESIS, &store.period(1), &tags, &trust().keyring());
    let mut expected = (1..=BLOCK).flat_map(|batch| (0..5).map(move |place| (batch, place)));
    while let Some(lines) = rounds.try_next().await.unwrap() {
        assert!(lines.len() as u64 <= 4 * BLOCK);
        for (place, line) in lines {
            assert_eq!(Some((line.batch.0, place)), expected.next());
            assert_eq!((line.id.0, line.balance.0), (2 * line.batch.0, line.batch.0.into()));
        }
    }
    assert_eq!(expected.next(), None);
}
