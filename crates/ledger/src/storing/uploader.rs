//! Makes sure that the store has each batch, by reading it back or by writing it.
//!
//! A node takes no peer's word and keeps no mark, so any one node suffices, and a restart or a
//! failure only begins again with a survey of the store.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use rootbook_feed::FeedError;
use rootbook_io::trace::Stage;
use rootbook_io::{Counter, Histogram, Lane, drive, reached};
use rootbook_objects::{Creation, StoreErrorKind};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_store::{BatchObject, History, HistoryError, Kept, Name};
use rootbook_submit::{LastNote, Note};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::turns::{Turns, time_to_send};
use crate::node::Node;
use crate::rollback::{contradicts, examine};

/// A node leaves a batch for this long to each of the first two whose turn comes before its own.
const TURN: Duration = Duration::from_millis(250);
/// The root's own syncs go first. It also keeps the last turn off the next close, at two batches a second.
const HOLD: Duration = Duration::from_millis(40);
const BATCHES_AT_ONCE: usize = rootbook_store::UPLOADS_AT_ONCE as usize;
/// Of batches in hand: at least this, or one of so many parts of the node's memory. Each is in hand for as
/// long as its upload takes, which is seconds at a million changes a second.
const LEAST_BYTES_AT_ONCE: u64 = 128 << 20;
const PARTS_OF_MEMORY: u64 = 64;
const RETRY: Duration = Duration::from_millis(500);
/// With no batch to store, it still looks this often for the newest.
const IDLE_CHECK: Duration = Duration::from_secs(2);
const SURVEY_PERIOD: Duration = Duration::from_secs(30);
/// A survey looks for this many batches after the last block. No later one holds up the next block.
const SURVEYED_BATCHES: usize = 128;

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Store(#[from] HistoryError),
    #[error("the store has lost objects that it had, so it was emptied or put back")]
    PutBack,
    #[error("the store lacks batch {0}, and no ledger node can give it: {1}")]
    NoDelta(BatchNumber, Box<FeedError>),
}

struct Uploader<'a> {
    node: &'a Arc<Node>,
    history: History,
    /// Each batch up to this one was sound in the store when this node looked.
    seen: watch::Sender<BatchNumber>,
    /// From the last survey. Any task may be the one that finds an edition lost.
    surveyed: Mutex<Option<Kept>>,
    written: Counter,
    write_times: Histogram,
}

pub async fn run(node: &Arc<Node>, history: &History) -> Infallible {
    let metrics = &node.host.metrics;
    let uploader = Uploader {
        node,
        history: history.clone(),
        seen: watch::Sender::new(BatchNumber::GENESIS),
        surveyed: Mutex::default(),
        written: metrics.counter("store_written_batches", "Batches that this node has uploaded"),
        write_times: metrics.histogram("store_write_seconds", "What a batch's upload took"),
    };
    let losses = metrics.counter("store_losses", "Times that the store had lost stored batches");
    node.history.until_published(BatchNumber::GENESIS).await;
    loop {
        let Err(failure) = uploader.follow().await else { continue };
        node.stored.set_trouble(Some(failure.to_string()));
        match failure {
            Failure::Store(HistoryError::OtherHeader(other)) => {
                reached!("store: it has another header");
                let _halts_on_a_contradiction = examine(node, *other).await;
            }
            // The second is an edition of the policy. Batches are still worth storing without it.
            Failure::PutBack
            | Failure::Store(
                HistoryError::Missing(Name::Policy(_))
                | HistoryError::Unfounded
                | HistoryError::OtherLedger,
            ) => {
                reached!("store: it has lost what it had");
                losses.inc_by(node.stored.batch().is_some().into());
                node.stored.set(None);
                uploader.seen.send_replace(BatchNumber::GENESIS);
                uploader.surveyed.lock().take();
                history.forget();
            }
            Failure::Store(_) | Failure::NoDelta(..) => {}
        }
        sleep(RETRY).await;
    }
}

/// For a batch that was stored, and whose object has since been lost or damaged.
pub(super) async fn write_again(
    node: &Arc<Node>,
    history: &History,
    batch: BatchNumber,
) -> Result<(), Failure> {
    upload(node, &history.current().await?, batch).await.map(drop)
}

/// Gives the size of its delta, and whether it was there already.
async fn upload(
    node: &Arc<Node>,
    kept: &Kept,
    batch: BatchNumber,
) -> Result<(usize, Creation), Failure> {
    let delta = node.history.delta(batch).await;
    let delta = delta.map_err(|error| Failure::NoDelta(batch, Box::new(error)))?;
    let bytes = delta.bytes() as usize;
    let note = node.notes.of(batch).or_else(|| match &node.view()?.state.last_note {
        LastNote::Saved(last) if last.batch == batch => Some(last.note.clone()),
        _ => None,
    });
    let (store, own) = (kept.store.clone(), node.clone());
    // A bucket's client hashes the object once more, which would hold up a thread that serves sockets.
    let put = async move {
        let note = note.as_ref().map(Note::as_bytes);
        let object = BatchObject::new(&delta.published, &delta.slices, note)?;
        drop(delta);
        store.put_batch_object(object, |other| contradicts(&own, other)).await
    };
    Ok((bytes, drive(node.host.workers.clone(), Lane::Background, put).await?))
}

impl Uploader<'_> {
    /// Ends well if blocks have overtaken it, so that it can skip ahead.
    async fn follow(&self) -> Result<(), Failure> {
        let (kept, packed) = self.survey().await?;
        self.seen.send_modify(|seen| *seen = packed.max(*seen));
        self.raise_stored(self.seen()).await;
        tokio::select! {
            biased;
            failure = self.store_each(&kept) => Err(failure),
            ended = self.confirm(&kept, packed) => ended,
        }
    }

    fn seen(&self) -> BatchNumber {
        *self.seen.borrow()
    }

    /// With the newest of this node's batches that is in a block.
    async fn packed(&self) -> Result<(Kept, BatchNumber), Failure> {
        let kept = self.history.current().await?;
        let before = self.surveyed.lock().replace(kept.clone());
        if before.is_some_and(|before| !before.is_of_one_chain_with(&kept)) {
            return Err(Failure::PutBack);
        }
        let packed = kept.last_packed().await?.min(self.node.history.newest());
        Ok((kept, packed))
    }

    /// The same, but it fails unless the store still has what was seen in it.
    async fn survey(&self) -> Result<(Kept, BatchNumber), Failure> {
        let seen = self.seen();
        let (kept, packed) = self.packed().await?;
        let mut expected = BTreeSet::from_iter((packed + 1).through(seen).take(SURVEYED_BATCHES));
        expected
            .extend([seen].into_iter().chain(self.node.stored.batch()).filter(|&it| it > packed));
        let are_there =
            try_join_all(expected.iter().map(|&it| kept.store.has(Name::Batch(it)))).await?;
        // It may just have been packed and swept.
        if let Some((&lost, _)) = expected.iter().zip(are_there).rfind(|(_, is_there)| !is_there)
            && lost > self.packed().await?.1
        {
            return Err(Failure::PutBack);
        }
        if packed > seen
            && let Some(claimed) = kept.claimed_header(packed).await?
            && claimed.header != self.node.history.header(packed).await.header
        {
            return Err(HistoryError::OtherHeader(Box::new(claimed)).into());
        }
        Ok((kept, packed))
    }

    /// A store that was put back takes new batches as well as ever. So those count only once the
    /// batch that was stored before them is found to be still there.
    async fn confirm(&self, kept: &Kept, mut packed: BatchNumber) -> Result<(), Failure> {
        let mut changes = self.seen.subscribe();
        let mut surveyed_at = Instant::now();
        loop {
            let stored = self.node.stored.batch().unwrap_or(packed);
            drop(timeout(IDLE_CHECK, changes.wait_for(|&seen| seen > stored)).await);
            let seen = self.seen();
            // A packed batch's own object may be swept, so its absence only calls for a survey.
            let is_there = kept.store.has(Name::Batch(stored)).await?;
            if !is_there || surveyed_at.elapsed() >= SURVEY_PERIOD {
                (_, packed) = self.survey().await?;
                surveyed_at = Instant::now();
                if packed > self.seen() + BATCHES_AT_ONCE as u64 {
                    return Ok(());
                }
            }
            self.raise_stored(seen).await;
            if seen > stored || seen == self.node.history.newest() {
                self.node.stored.set_trouble(None);
            }
        }
    }

    async fn raise_stored(&self, batch: BatchNumber) {
        self.node.stored.set(Some(&self.node.history.header(batch).await.header));
        self.node.host.metrics.tracer().reach_up_to(batch.0, Stage::Stored);
    }

    /// It begins with one at a time, since on a thin line many at once might all time out.
    async fn store_each(&self, kept: &Kept) -> Failure {
        let history = &self.node.history;
        let turns = Mutex::new(Turns::new(BATCHES_AT_ONCE as u64));
        let mut uploads = FuturesOrdered::new();
        let memory_bytes = self.node.settings.replica.store.memory_mib << 20;
        let bytes_at_once = LEAST_BYTES_AT_ONCE.max(memory_bytes / PARTS_OF_MEMORY) as usize;
        let mut at_once = 1;
        let mut next = self.seen() + 1;
        loop {
            tokio::select! {
                biased;
                Some(ended) = uploads.next() => match ended {
                    Ok(bytes) => {
                        self.seen.send_modify(|seen| *seen += 1);
                        at_once = (bytes_at_once / usize::max(bytes, 1)).clamp(1, BATCHES_AT_ONCE.min(2 * at_once));
                    }
                    Err(failure) => return failure,
                },
                () = history.until_published(next), if uploads.len() < at_once => {
                    uploads.push_back(self.store(kept, &turns, next));
                    next += 1;
                }
            }
        }
    }

    /// Gives the size of its object.
    async fn store(
        &self,
        kept: &Kept,
        turns: &Mutex<Turns>,
        batch: BatchNumber,
    ) -> Result<usize, Failure> {
        let history = &self.node.history;
        if batch <= kept.policy.newest_run().base {
            return Ok(0);
        }
        let turn = self.node.turn();
        let mut is_first_to_try = turn == 0 && batch == history.newest();
        let hold = if batch == history.newest() { HOLD } else { Duration::ZERO };
        // Or it would send every large batch again, while another's upload is still under way.
        let sending = time_to_send(history.archive.bytes_in(batch..batch + 1));
        let own_turn = Instant::now() + sending * turn.min(2) as u32;
        sleep(hold + TURN * turn.min(2) as u32).await;
        let signed = history.header(batch).await;
        // The list goes first, so whoever finds the batch in the store can count on its list.
        if history.header(batch - 1).await.header.assets != signed.header.assets {
            let list = history.archive.assets().and_then(|it| it.prefix(signed.header.asset_count));
            let list = list.expect("the head's list begins with every older one");
            kept.store.put_assets(&signed.header, &list).await?;
        }
        let has_room = |seen: &BatchNumber| batch <= *seen + turns.lock().at_once();
        loop {
            if !is_first_to_try && let Some(bytes) = self.read_back(kept, signed).await? {
                turns.lock().found();
                return Ok(bytes);
            }
            is_first_to_try = false;
            let gives_way = Instant::now() < own_turn || turns.lock().gives_way(turn);
            if !has_room(&self.seen()) {
                drop(self.seen.subscribe().wait_for(has_room).await);
            } else if gives_way {
                sleep(TURN).await;
            } else if let Some(bytes) = self.write(kept, turns, batch).await? {
                return Ok(bytes);
            } else {
                sleep(RETRY).await;
            }
        }
    }

    /// `None` unless it is there and sound.
    async fn read_back(&self, kept: &Kept, signed: SignedHeader) -> Result<Option<usize>, Failure> {
        let Some(found) = kept.store.unchecked_batch(signed.header.batch).await? else {
            return Ok(None);
        };
        let check = move || BatchObject::is_sound(&found, &signed).then_some(found.len());
        Ok(self.node.host.workers.run(Lane::Background, check).await)
    }

    /// `None` if the store gave no answer, which must not end the uploads beside this one.
    async fn write(
        &self,
        kept: &Kept,
        turns: &Mutex<Turns>,
        batch: BatchNumber,
    ) -> Result<Option<usize>, Failure> {
        let own = turns.lock().begin();
        let (bytes, creation) = match upload(self.node, kept, batch).await {
            Err(Failure::Store(HistoryError::Unknown(error)))
                if error.kind == StoreErrorKind::Unreachable =>
            {
                turns.lock().failed();
                self.node.stored.set_trouble(Some(error.to_string()));
                return Ok(None);
            }
            written => written?,
        };
        reached!("store: a batch is written");
        turns.lock().wrote(&own, bytes as u64, creation);
        self.written.inc();
        self.write_times.observe(own.began.elapsed().as_secs_f64());
        Ok(Some(bytes))
    }
}
