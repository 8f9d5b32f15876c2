//! A batch's note is saved with it or not at all, and the newest can always be read back.

use std::time::Duration;

use rootbook_client::submit::api::Position;
use rootbook_client::submit::{Kind, LastNote, Note, Outcome, Reason, Row, SavedNote, Sign};
use rootbook_ledger::Past;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_store::History;

use crate::books::asset;
use crate::harness::{AnchorKind, Cluster, LEDGER};

fn note(text: &str) -> Note {
    Note::new(text.to_owned()).unwrap()
}

fn saved_note(batch: u64, text: &str) -> SavedNote {
    SavedNote { batch: BatchNumber(batch), id: BatchId(batch), note: note(text) }
}

async fn offer(cluster: &Cluster, id: u64, sign: Sign, text: &str) -> Outcome {
    let mut batch = cluster.submitter.open_batch(BatchId(id), None, Kind::Changes);
    batch.push(Row { account: "900000", asset: asset("BTC"), sign, amount: 1 << 40 }).unwrap();
    batch.set_note(note(text));
    batch.close().await
}

async fn save(cluster: &mut Cluster, id: u64, text: &str) {
    let outcome = offer(cluster, id, Sign::Plus, text).await;
    assert_eq!(outcome, cluster.book(BatchId(id), &[(900_000, "BTC", 1 << 40)]));
}

async fn expect(cluster: &Cluster, last_id: u64, note: LastNote) {
    let position = cluster.submitter.last_note().await.unwrap();
    assert_eq!(position, Position { last_id: BatchId(last_id), note });
}

#[tokio::test(start_paused = true)]
async fn the_newest_note_outlasts_rejections_later_batches_restarts_and_every_old_disk() {
    let mut cluster = Cluster::start(3).await;
    expect(&cluster, 0, LastNote::None).await;
    let overdraft = Outcome::Rejected(Reason::Overdraft { row: 0 });
    assert_eq!(offer(&cluster, 1, Sign::Minus, "rejected").await, overdraft);
    expect(&cluster, 0, LastNote::None).await;

    let longest = "n".repeat(Note::MAX_BYTES);
    save(&mut cluster, 1, "first").await;
    save(&mut cluster, 2, &longest).await;
    for id in 3..=42 {
        _ = cluster.save(BatchId(id), &[]).await;
    }
    let last = LastNote::Saved(saved_note(2, &longest));
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.machines[node].disk = Default::default();
        cluster.boot(node);
        cluster.expect_all_level().await;
        cluster.until(node, "ready", |it| it.node.state == rootbook_rpc::State::Ready).await;
        expect(&cluster, 42, last.clone()).await;
    }
    cluster.kill_all();
    cluster.start_all().await;
    expect(&cluster, 42, last.clone()).await;
    assert_eq!(cluster.anchor().last(0).await.unwrap().last_note(), last);
}

/// Two connectors may cut the same rows, such as none, at different offsets.
#[tokio::test(start_paused = true)]
async fn the_same_rows_are_a_repeat_only_with_the_same_note() {
    let mut cluster = Cluster::start(3).await;
    let denied = |batch| Outcome::Rejected(Reason::SavedWithOtherNote { batch });
    let empty = async |cluster: &Cluster, id, kind, text: Option<&str>| {
        let mut batch = cluster.submitter.open_batch(BatchId(id), None, kind);
        text.into_iter().for_each(|text| batch.set_note(note(text)));
        batch.close().await
    };
    let plain = cluster.save(BatchId(1), &[]).await;
    assert_eq!(empty(&cluster, 1, Kind::Changes, Some("late")).await, denied(1));
    assert_eq!(empty(&cluster, 1, Kind::Changes, None).await, plain);

    let noted = cluster.book(BatchId(2), &[]);
    assert_eq!(empty(&cluster, 2, Kind::Changes, Some("own")).await, noted);
    assert_eq!(empty(&cluster, 2, Kind::Changes, Some("rival")).await, denied(2));
    let rival = empty(&cluster, 2, Kind::Balances, Some("rival")).await;
    assert!(matches!(rival, Outcome::Rejected(_)), "{rival:?}");
    assert_eq!(empty(&cluster, 2, Kind::Changes, Some("own")).await, noted);
    assert_eq!(empty(&cluster, 2, Kind::Changes, None).await, noted);
    expect(&cluster, 2, LastNote::Saved(saved_note(2, "own"))).await;

    // The submit that saved it must never be told otherwise, though its note is forgotten.
    save(&mut cluster, 3, "next").await;
    assert_eq!(empty(&cluster, 2, Kind::Changes, Some("own")).await, noted);
}

#[tokio::test(start_paused = true)]
async fn the_anchor_and_the_store_have_each_batchs_own_note() {
    let mut cluster = Cluster::found(3);
    cluster.found_anchor(AnchorKind::Bucket, Past::Nothing);
    cluster.start_all().await;
    save(&mut cluster, 1, "one").await;
    save(&mut cluster, 2, "two").await;
    _ = cluster.save(BatchId(3), &[]).await;
    save(&mut cluster, 4, "").await;

    let anchor = cluster.anchor();
    let last = anchor.last(0).await.unwrap();
    let notes = anchor.notes_after(BatchNumber(1), &last).await.unwrap();
    assert_eq!(notes, [saved_note(2, "two"), saved_note(4, "")]);

    tokio::time::sleep(Duration::from_secs(3)).await;
    let store = History::new(cluster.store.objects(), LEDGER).current().await.unwrap().store;
    for (batch, expected) in (1..).zip([Some("one"), Some("two"), None, Some("")]) {
        let (front, _) = store.claimed_batch(BatchNumber(batch), 0..0).await.unwrap();
        let stored = store.note_of(front.header()).await.unwrap();
        assert_eq!(stored.as_deref(), expected.map(str::as_bytes));
    }
}
