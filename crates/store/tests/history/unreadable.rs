//! Objects and listings that fail with an error, as over a bad sector, in a store that answers.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use rootbook_model::LEDGER;
use rootbook_objects::{Creation, MemoryStore, Objects, StoreError};
use rootbook_protocol::BatchNumber;
use rootbook_store::{Command, Copier, Coverage, History, HistoryError, Name};
use tokio::time::sleep;

use crate::scrubbing::{faults, packed};
use crate::tended::{NO_SCRUB, QUICK_SCRUB, SECOND, Tended};

pub enum Request<'a> {
    Read(&'a str),
    List(&'a str, Option<&'a str>),
}

pub struct Failing<F>(pub MemoryStore, pub StoreError, pub F);

impl<F: Fn(Request<'_>) -> bool> Failing<F> {
    fn pass(&self, request: Request<'_>) -> Result<&MemoryStore, StoreError> {
        if self.2(request) { Err(self.1.clone()) } else { Ok(&self.0) }
    }
}

#[async_trait]
impl<F: Fn(Request<'_>) -> bool + Send + Sync> Objects for Failing<F> {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.0.create(name, bytes).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.pass(Request::Read(name))?.read(name).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        self.pass(Request::Read(name))?.read_range(name, range).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        self.pass(Request::List(prefix, after))?.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.0.remove(name).await
    }
}

fn through(
    tended: &Tended,
    memory: &MemoryStore,
    fails: impl Fn(Request<'_>) -> bool + Send + Sync + 'static,
) -> Tended {
    let mut harmed = tended.clone();
    harmed.history = History::new(
        Arc::new(Failing(memory.clone(), StoreError::unreachable("503"), fails)),
        LEDGER,
    );
    harmed
}

fn unable_to_read(tended: &Tended, memory: &MemoryStore, name: &str) -> Tended {
    let name = name.to_owned();
    through(tended, memory, move |request| matches!(request, Request::Read(it) if it == name))
}

async fn pinned() -> (MemoryStore, Tended) {
    let (memory, tended) = packed(BatchNumber(60), BatchNumber(64)).await;
    tended.change(Command::Hold { batch: BatchNumber(62), term: None }).await;
    (memory, tended)
}

fn has_no_other_source(name: &str) -> bool {
    name.starts_with("kept/snapshots/") || name.starts_with("forever/assets/")
}

#[tokio::test(start_paused = true)]
async fn a_flipped_lost_or_unreadable_object_that_another_can_give_harms_no_proof_or_backup() {
    let (sound, tended) = pinned().await;
    for name in sound.contents().into_keys().filter(|name| !has_no_other_source(name)) {
        for harm in
            [Some(MemoryStore::damage as fn(&MemoryStore, &str)), Some(MemoryStore::lose), None]
        {
            let memory = sound.copy();
            harm.inspect(|harm| harm(&memory, &name));
            let harmed = unable_to_read(&tended, &memory, if harm.is_none() { &name } else { "" });
            harmed.check_ends().await;
            let keeper = harmed.start(harmed.history.objects().clone(), 0, QUICK_SCRUB);
            sleep(60 * SECOND).await;
            assert_eq!(keeper.metric("store_faults"), 0.0, "{name}");
            harmed.check_all().await;

            let backup = through(&tended, &MemoryStore::new(1), |_| false);
            Copier::new(harmed.history.clone(), backup.history.clone()).pass().await.unwrap();
            backup.check_all().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_object_that_no_other_can_give_is_named_and_never_called_lost() {
    let (memory, tended) = pinned().await;
    for name in memory.contents().into_keys().filter(|name| has_no_other_source(name)) {
        let harmed = unable_to_read(&tended, &memory, &name);
        let folder = Name::parse(&name).unwrap().folder();
        assert!(faults(&harmed).await.iter().any(|it| it.folder() == folder), "{name}");
        let (store, ledger) = (harmed.kept().await.store, &tended.ledger);
        let proof = ledger.check_batch(&store, ledger.run, ledger.last()).await;
        assert!(matches!(proof, Err(HistoryError::Unknown(_))), "{name}: {proof:?}");
    }
}

/// A keeper has its owner write again the objects that a pass names.
#[tokio::test(start_paused = true)]
async fn an_unreadable_batch_that_is_not_packed_is_the_object_that_is_named() {
    let (memory, tended) = packed(BatchNumber(0), BatchNumber(5)).await;
    let batch = Name::Batch(BatchNumber(3));
    memory.make_unreadable(&batch.to_string());
    assert_eq!(faults(&tended).await, [batch]);
}

#[tokio::test(start_paused = true)]
async fn no_run_of_failed_reads_removes_or_replaces_anything_or_leaves_it_out_of_a_backup() {
    let (sound, tended) = pinned().await;
    for (first, count) in (0..150).flat_map(|first| [1, 40].map(|count| (first, count))) {
        let (memory, contents, reads) = (sound.copy(), sound.contents(), AtomicUsize::new(0));
        // Only objects that exist fail, as in a MinIO that has too few of its disks.
        let harmed = through(&tended, &memory, move |request| {
            matches!(request, Request::Read(name) if contents.contains_key(name))
                && (first..first + count).contains(&reads.fetch_add(1, Relaxed))
        });
        let backup = through(&tended, &MemoryStore::new(1), |_| false);
        assert_ne!(harmed.history.mend_policy(None).await, Ok(true));
        drop(harmed.history.release_lost_holds().await);
        if Copier::new(harmed.history, backup.history.clone()).pass().await.is_ok() {
            backup.check_ends().await;
        }
        assert!(memory.contents() == sound.contents(), "{count} from read {first}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_summary_of_cosignatures_is_dropped() {
    let (memory, tended) = pinned().await;
    tended.kept().await.store.put_coverage(BatchNumber(64), &Coverage::default()).await.unwrap();
    memory.damage(&tended.names("kept/cosigned/").await[0]);
    let keeper = tended.start(memory.objects(), 0, QUICK_SCRUB);
    sleep(60 * SECOND).await;
    assert_eq!((faults(&tended).await, keeper.metric("store_faults")), (vec![], 0.0));
}

/// As in a bucket with versions, which walks a marker for each name that was removed.
#[tokio::test(start_paused = true)]
async fn a_folder_whose_start_cannot_be_listed_is_swept_and_so_are_the_others() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(300)).await;
    (1..=40).for_each(|batch| memory.lose(&Name::Batch(BatchNumber(batch)).to_string()));
    let harmed = through(
        &tended,
        &memory,
        |request| matches!(request, Request::List("recent/batches/", after) if after < Some("recent/batches/000000/000/020")),
    );
    tended.change(Command::Keep { ms: 0 }).await;
    let _keeper = tended.start(harmed.history.objects().clone(), 0, NO_SCRUB);
    tended.until_swept_to(BatchNumber(200)).await;
    tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_a_kept_batch_outlasts_a_rise_of_the_floor() {
    let (memory, tended) = packed(BatchNumber::GENESIS, BatchNumber(300)).await;
    let (store, ledger) = (tended.kept().await.store, &tended.ledger);
    let mut readers = Vec::new();
    for batch in [30, 250].map(BatchNumber) {
        readers.push(store.past_batch(ledger.run, ledger.header(batch)).await.unwrap());
    }
    tended.change(Command::Hold { batch: BatchNumber(30), term: None }).await;
    tended.change(Command::Keep { ms: 0 }).await;
    let _keeper = tended.start(memory.objects(), 0, NO_SCRUB);
    tended.until_swept_to(BatchNumber(200)).await;
    for reader in readers {
        let all = rootbook_store::Prefix::ROOT;
        let expected = ledger.records(reader.front().header().batch, all);
        assert_eq!(reader.claimed_cell(all).await.unwrap().records, expected);
    }
}
