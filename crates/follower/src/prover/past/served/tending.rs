//! Makes, mends and removes the copies of served pins, in rounds.
//!
//! A round reads the policy, and writes at most one slice of each copy. A restart loses only the
//! slice that was under way.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rootbook_io::{Disk, Gauge, Host, Lane, Retry, drive};
use rootbook_protocol::{BatchNumber, Header};
use rootbook_rpc::Refusal;
use rootbook_store::{BatchFile, FillError, HistoryStore, Kept, Layout, Pace, PastBatch};
use tokio::time::{Instant, timeout};

use super::failures::Failures;
use super::room::{Need, Room};
use super::{ServedPin, Serving, States};
use crate::prover::past::{Cosigned, Past, run_of};
use crate::prover::settings::ServedSettings;

const FILE_PREFIX: &str = "served-";
/// With no pin to serve. `pin --serve` has a server look at once.
const IDLE_PAUSE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(2);
const FIRST_PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Once there are enough for a receipt.
const COSIGNATURES_RECHECK: Duration = Duration::from_secs(20);
/// One of the lane's threads stays free for other past batches, on a server of 8 cores.
const PIECES_AT_ONCE: usize = 3;

struct Tender {
    past: Arc<Past>,
    disk: Arc<dyn Disk>,
    settings: ServedSettings,
    copies: BTreeMap<BatchNumber, Copy>,
    /// The batches that had files in the last round. `None` until the disk has been listed.
    listed: Option<BTreeSet<BatchNumber>>,
    unserved: Gauge,
}

/// A batch that is to be served.
struct Copy {
    layout: Layout,
    header: Header,
    /// Only while there is something to write.
    source: Option<PastBatch>,
    /// So that a slice which the store cannot give holds up no other.
    next_slice: usize,
    failures: Failures,
    cosignatures_read: Instant,
}

fn file_name(batch: BatchNumber) -> String {
    format!("{FILE_PREFIX}{batch}")
}

fn failing(cause: impl ToString) -> Serving {
    Serving::Failing { reason: cause.to_string() }
}

fn refused(refusal: Refusal) -> Serving {
    failing(refusal.message)
}

pub async fn tend(host: &Host, past: Arc<Past>, settings: ServedSettings) -> ! {
    let help = "Pins that are to be served, and whose local copy is not whole";
    let mut tender = Tender {
        past: past.clone(),
        disk: host.disk.clone(),
        settings,
        copies: BTreeMap::new(),
        listed: None,
        unserved: host.metrics.gauge("unserved_pins", help),
    };
    let _ = past.reader.subscribe().wait_for(Option::is_some).await;
    let mut retry = Retry::doubling(FIRST_PAUSE_AFTER_FAILURE, PAUSE);
    let mut unread = Retry::doubling(FIRST_PAUSE_AFTER_FAILURE, IDLE_PAUSE);
    loop {
        let began = Instant::now();
        // While the store is silent, what is served stays so.
        let Ok(kept) = past.policy.current().await else {
            tokio::select! {
                biased;
                () = past.served.wanted.notified() => {}
                () = unread.pause() => {}
            }
            continue;
        };
        unread.reset();
        if past.served.is_awaited.swap(false, Relaxed) {
            // Whoever asks may have just mended the store.
            tender.copies.values_mut().for_each(|copy| copy.failures = Failures::default());
        }
        let batches = tender.round(&kept).await;
        let any = |is: fn(&Serving) -> bool| batches.values().any(is);
        let is_failing = any(|state| matches!(state, Serving::Failing { .. }));
        let is_copying = any(|state| matches!(state, Serving::Copying { .. }));
        let pause = if any(|state| *state != Serving::Declined) { PAUSE } else { IDLE_PAUSE };
        tender.report(States { as_of: Some(began), batches });
        if is_failing && !is_copying {
            retry.pause().await;
        } else if !is_copying {
            retry.reset();
            let _either = timeout(pause, past.served.wanted.notified()).await;
        }
    }
}

impl Tender {
    fn report(&self, states: States) {
        let is_unserved = |state: &&Serving| !matches!(state, Serving::Ready | Serving::Declined);
        self.unserved.set(states.batches.values().filter(is_unserved).count() as _);
        let before = self.past.served.states.send_replace(states).batches;
        for (batch, state) in &self.past.served.states.borrow().batches {
            if before.get(batch).map(std::mem::discriminant) == Some(std::mem::discriminant(state))
            {
                continue;
            }
            match state {
                Serving::Ready => tracing::info!(%batch, "serving a pin"),
                Serving::NoRoom { reason } | Serving::Failing { reason } => {
                    tracing::warn!(%batch, "cannot serve a pin: {reason}");
                }
                _ => {}
            }
        }
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Serving> {
        let disk = self.disk.clone();
        self.past.workers.run(Lane::History, move || job(&*disk)).await.map_err(failing)
    }

    async fn round(&mut self, kept: &Kept) -> BTreeMap<BatchNumber, Serving> {
        let asked = kept.policy.served();
        let all = |state: Serving| asked.iter().map(|&batch| (batch, state.clone())).collect();
        if self.settings.index_mib == 0 {
            return all(self.keep_only(BTreeSet::new()).await.err().unwrap_or(Serving::Declined));
        }
        let free_bytes = match self.keep_only(asked.clone()).await {
            Ok(()) if asked.is_empty() => return BTreeMap::new(),
            Ok(()) => self.on_disk(|disk| disk.free_bytes()).await,
            Err(failure) => Err(failure),
        };
        let mut room = match free_bytes {
            Ok(free_bytes) => Room::new(self.settings, free_bytes),
            Err(failure) => return all(failure),
        };
        // Those that are served keep their room, and then the latest come first.
        let mut in_order = Vec::from_iter(asked.iter().rev().copied());
        in_order.sort_by_key(|&batch| self.past.served.pin(batch).is_none());
        let mut states = BTreeMap::new();
        for batch in in_order {
            let (Ok(state) | Err(state)) = self.advance(kept, batch, &mut room).await;
            states.insert(batch, state);
        }
        states
    }

    async fn keep_only(&mut self, batches: BTreeSet<BatchNumber>) -> Result<(), Serving> {
        if self.listed.as_ref() == Some(&batches) {
            return Ok(());
        }
        self.past.served.pins.write().retain(|batch, _| batches.contains(batch));
        self.copies.retain(|batch, _| batches.contains(batch));
        let names = Vec::from_iter(batches.iter().copied().map(file_name));
        self.on_disk(move |disk| {
            let is_ended = |name: &&String| name.starts_with(FILE_PREFIX) && !names.contains(name);
            disk.list()?.iter().filter(is_ended).try_for_each(|name| disk.remove(name))
        })
        .await?;
        self.listed = Some(batches);
        Ok(())
    }

    async fn advance(
        &mut self,
        kept: &Kept,
        batch: BatchNumber,
        room: &mut Room,
    ) -> Result<Serving, Serving> {
        let mut copy = match self.copies.remove(&batch) {
            Some(copy) => copy,
            None => self.describe(kept, batch).await?,
        };
        let state = self.advance_copy(kept, &mut copy, room).await;
        if !matches!(state, Ok(Serving::Copying { .. })) {
            copy.source = None;
        }
        self.copies.insert(batch, copy);
        state
    }

    async fn describe(&self, kept: &Kept, batch: BatchNumber) -> Result<Copy, Serving> {
        if self.past.reader.window().is_none_or(|window| *window.end() < batch) {
            return Err(failing("this server has not reached that batch"));
        }
        let header = self.past.header_in(kept, batch).await.map_err(refused)?.header;
        let source = self.source(kept, &header).await?;
        Ok(Copy {
            layout: Layout::of(&source.front().published),
            header,
            source: Some(source),
            next_slice: 0,
            failures: Failures::default(),
            cosignatures_read: Instant::now(),
        })
    }

    /// Gently, since it is all of a batch, and roots may wait for the same store.
    async fn source(&self, kept: &Kept, header: &Header) -> Result<PastBatch, Serving> {
        let objects = self.past.policy.history().objects().clone();
        let store = HistoryStore::at_pace(objects, header.ledger, header.slicing, Pace::Gentle);
        let run = run_of(kept, header.batch).map_err(refused)?;
        let header = *header;
        let opening = async move { store.past_batch(run, &header).await };
        drive(self.past.workers.clone(), Lane::History, opening).await.map_err(failing)
    }

    async fn source_of(&self, kept: &Kept, copy: &mut Copy) -> Result<PastBatch, Serving> {
        match &copy.source {
            Some(source) => Ok(source.clone()),
            None => Ok(copy.source.insert(self.source(kept, &copy.header).await?).clone()),
        }
    }

    async fn advance_copy(
        &self,
        kept: &Kept,
        copy: &mut Copy,
        room: &mut Room,
    ) -> Result<Serving, Serving> {
        let batch = copy.header.batch;
        self.make_room(copy, room).await?;
        let pin = match self.past.served.pin(batch) {
            Some(pin) => pin,
            None => self.open(kept, copy).await?,
        };
        if self.are_cosignatures_due(copy, &pin) {
            self.read_cosignatures(kept, copy, &pin).await;
        }
        let next = copy.failures.next(&pin.file.lacking(), copy.next_slice).map_err(failing)?;
        let Some(slice) = next else { return Ok(Serving::Ready) };
        copy.next_slice = slice + 1;
        let source = self.source_of(kept, copy).await?;
        let threads = (&self.past.workers, Lane::History);
        if let Err(failure) = pin.file.fill(&source, slice, threads, PIECES_AT_ONCE).await {
            if let FillError::Disk(_) = failure {
                // The file may have been removed, and is then made again.
                self.past.served.pins.write().remove(&batch);
            }
            copy.failures.note(slice, failure.to_string());
            return Err(failing(failure));
        }
        copy.failures.forget(slice);
        let slices = copy.layout.slices();
        Ok(match pin.file.lacking().len() {
            0 => Serving::Ready,
            left => Serving::Copying { percent: (100 * (slices - left) / slices) as u8 },
        })
    }

    async fn make_room(&self, copy: &Copy, room: &mut Room) -> Result<(), Serving> {
        let batch = copy.header.batch;
        let size = self.on_disk(move |disk| match disk.open(&file_name(batch)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file?.size().map(Some),
        });
        let size = size.await?;
        if size.is_none() {
            // An open file that was removed would keep its room unseen.
            self.past.served.pins.write().remove(&batch);
        }
        let disk_bytes = copy.layout.disk_bytes();
        let need = Need {
            disk_bytes,
            unwritten_bytes: disk_bytes.saturating_sub(size.unwrap_or(0)),
            memory_bytes: copy.layout.memory_bytes(),
        };
        let Err(reason) = room.take(need, size.is_some()) else { return Ok(()) };
        self.past.served.pins.write().remove(&batch);
        if size.is_some() {
            self.on_disk(move |disk| disk.remove(&file_name(batch))).await?;
        }
        Err(Serving::NoRoom { reason })
    }

    async fn open(&self, kept: &Kept, copy: &mut Copy) -> Result<Arc<ServedPin>, Serving> {
        let batch = copy.header.batch;
        let signed = self.past.header_in(kept, batch).await.map_err(refused)?;
        let source = self.source_of(kept, copy).await?;
        let layout = copy.layout.clone();
        let file = self.on_disk(move |disk| {
            let file = match disk.open(&file_name(batch)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    disk.create(&file_name(batch)).and_then(|file| disk.sync().map(|()| file))?
                }
                file => file?,
            };
            Ok(BatchFile::open(file, &source, layout))
        });
        let file = file.await?;
        let pin = Arc::new(ServedPin { signed, file, cosigned: Mutex::default() });
        self.read_cosignatures(kept, copy, &pin).await;
        self.past.served.pins.write().insert(batch, pin.clone());
        Ok(pin)
    }

    fn are_cosignatures_due(&self, copy: &Copy, pin: &ServedPin) -> bool {
        let trust = self.past.trust.borrow().clone();
        let known = pin.cosigned.lock();
        let are_enough = |(header, cosigned): &(Header, Cosigned)| {
            trust.count_cosigners(header, &cosigned.checked).is_ok()
        };
        let is_settled = known.len() == 2 && known.iter().all(are_enough);
        copy.cosignatures_read.elapsed() >= if is_settled { COSIGNATURES_RECHECK } else { PAUSE }
    }

    /// Those that it has stay, whatever becomes of the store.
    async fn read_cosignatures(&self, kept: &Kept, copy: &mut Copy, pin: &Arc<ServedPin>) {
        copy.cosignatures_read = Instant::now();
        let past = self.past.clone();
        let kept = kept.clone();
        let pin = pin.clone();
        let reading = async move {
            let mut next = pin.cosigned.lock().get(1).map(|(known, _)| *known);
            if next.is_none() {
                next = past.header_after(&kept, &pin.signed.header).await;
            }
            let mut all = Vec::new();
            for header in [Some(pin.signed.header), next].into_iter().flatten() {
                let mut cosigned = past.read_cosignatures(&header).await;
                let known = pin.cosigned(&header).map_or(Vec::new(), |known| known.checked);
                cosigned.checked.retain(|one| !known.contains(one));
                cosigned.checked.extend(known);
                all.push((header, cosigned));
            }
            *pin.cosigned.lock() = all;
        };
        drive(self.past.workers.clone(), Lane::History, reading).await;
    }
}
