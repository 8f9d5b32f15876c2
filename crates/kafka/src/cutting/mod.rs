//! Decides which events each batch holds. It is handed records, times and the ledger's answers.
//!
//! ```text
//!                       ┌── overdrawn ◀──┐
//! read ─▶ take, again and again ─▶ close ─▶ cut ─▶ saved
//!                                           └────▶ adopt, if another batch got the id
//! ```
//!
//! **Invariant.** With the last saved cut, each event below its partition's `to` is in exactly one saved
//! batch, or is held, or was left out as a repeat or by `--skip`. No event from `to` on is in any.
//! Nothing but [`Cutter::saved`] and [`Cutter::adopt`] changes that cut.

mod cover;
mod cut;
mod draft;
mod event;
mod held;
mod item;
mod limited;
mod merge;
mod netting;
mod note;
mod period;
mod places;
mod record;
mod skips;
mod stop;
mod trail;
mod window;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use rootbook_client::submit::BatchLimits;
use rootbook_exchange::{Bounds, Flows, Note, Reason, Row, Shortfall};

pub use cut::{Cut, PartitionCut, TopicId};
use draft::Draft;
pub use event::Event;
use held::{Held, Holds};
use item::{Fate, Item, Source};
use merge::Queue;
use netting::Keep;
pub use period::PERIOD;
use period::Period;
pub use places::{Offsets, Place, Places};
pub use record::Record;
pub use skips::{Loss, Skip, Skips};
pub use stop::Stop;
pub use trail::{Piece, Trail};
pub use window::KeptId;
use window::Window;

/// With [`MOST_REPEAT_RUNS`], this leaves a note room for over a thousand held events.
pub const MOST_PARTITIONS: usize = 256;
/// A batch with this many separate runs of repeats or lost offsets is full.
const MOST_REPEAT_RUNS: usize = 1000;
/// The rest of a note is kept for the offsets that a batch leaves out or releases.
const NOTE_BYTES_FOR_HOLDS: usize = Note::MAX_BYTES - (1 << 10);
/// Held events may wait for each other, so they are all tried together once in this many batches.
const TRIAL_PERIOD: u64 = 4;
/// The rows and events that all queues have together before the reader pauses.
const QUEUED_WEIGHT: usize = 400_000;

#[derive(Clone, Debug)]
pub struct Settings {
    pub topic_id: TopicId,
    pub writer: u32,
    /// An id is known while its event is among this many of a partition's last offsets.
    pub remembered: u64,
    /// An event that has been held for this many batches stops the connector.
    pub most_held_batches: u64,
    pub skipped: Skips,
}

/// What [`Cutter::take`] has come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Left,
    Full,
}

/// What is left of a batch that broke a limit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Limited {
    /// Fewer events, which may pass.
    Narrowed,
    /// The same rows, which only an approval lets pass. They may be those of one `event`.
    Awaits { event: Option<Skip> },
}

/// What a saved batch did.
#[derive(Debug, Default)]
pub struct Summary {
    /// Repeats whose rows were not those of the first event with their id.
    pub reused_ids: Vec<Place>,
}

/// The ledger's cut does not follow from what this has read, so start afresh from it.
#[derive(Debug)]
pub struct Unrelated;

pub struct Cutter {
    settings: Settings,
    /// That of the last saved batch.
    cut: Cut,
    queues: Vec<Queue>,
    /// For each partition, the offsets that `--skip` says may be missing.
    excused: Vec<Offsets>,
    window: Window,
    holds: Holds,
    /// Events that the last cut holds, and that `--skip` names.
    skipped_holds: BTreeSet<Place>,
    draft: Draft,
    period: Period,
    /// How many batches have been saved since held events were last tried together.
    untried_batches: u64,
    /// Whether any event has come since then.
    has_news: bool,
    /// Held events that may be at fault. Their credits are saved, and the next batch has nothing else.
    go_alone: BTreeSet<Place>,
    /// Partitions whose next events would be held, though the note is full.
    paused: BTreeSet<usize>,
}

impl Cutter {
    pub fn new(settings: Settings, cut: Cut) -> Self {
        let mut cutter = Self {
            settings,
            cut,
            queues: Vec::new(),
            excused: Vec::new(),
            window: Window::default(),
            holds: Holds::new(),
            skipped_holds: BTreeSet::new(),
            draft: Draft::default(),
            period: Period::default(),
            untried_batches: 0,
            has_news: true,
            go_alone: BTreeSet::new(),
            paused: BTreeSet::new(),
        };
        cutter.add_partitions(cutter.cut.partitions.len());
        cutter
    }

    /// Makes it know of at least `count`.
    pub fn add_partitions(&mut self, count: usize) {
        let count = count.max(self.queues.len());
        self.queues.resize_with(count, Queue::default);
        self.cut.partitions.resize_with(count, PartitionCut::default);
        let Settings { topic_id, skipped, .. } = &self.settings;
        let new = self.excused.len()..count;
        self.excused.extend(new.map(|partition| skipped.lost(*topic_id, partition)));
    }

    pub fn last_cut(&self) -> &Cut {
        &self.cut
    }

    /// Gives where to start reading a partition that has the offsets from `first` to before `end`.
    pub fn begin(&mut self, partition: usize, first: u64, end: u64) -> Result<u64, Stop> {
        let cut = &self.cut.partitions[partition];
        if end < cut.to {
            return Err(Stop::Rewritten { partition, to: cut.to });
        }
        self.excuse(partition, 0..first)?;
        let remembered = cut.to.saturating_sub(self.settings.remembered);
        let start = cut.first_needed().min(cut.first_checked()).min(remembered).max(first);
        let queue = &mut self.queues[partition];
        (queue.read_to, queue.trail) = (start, Trail::starting_at(start));
        Ok(start)
    }

    /// Right after [`Self::begin`]: fills the part of the window that the partition no longer has.
    pub fn recall(&mut self, partition: usize, kept: impl FnOnce() -> Vec<KeptId>) {
        let (to, start) = (self.cut.partitions[partition].to, self.queues[partition].read_to);
        let expired = to.saturating_sub(self.settings.remembered)..start.min(to);
        if !expired.is_empty() {
            let ids = kept().into_iter().filter(|id| expired.contains(&id.offset));
            ids.for_each(|id| self.window.recall(partition, id));
        }
    }

    /// What [`Self::recall`] may need later, once the partition is read up to the last cut. A held event
    /// is in no batch, so if it is lost, it may be sent again.
    pub fn ids(&self, partition: usize) -> Option<Vec<KeptId>> {
        let cut = &self.cut.partitions[partition];
        let is_read = self.queues[partition].read_to >= cut.to && self.check_log(partition).is_ok();
        let ids = self.window.ids(partition).filter(|id| !cut.held.contains(id.offset));
        is_read.then(|| ids.collect())
    }

    /// Fails if a later batch needs any of the `missing` offsets.
    fn excuse(&self, partition: usize, missing: Range<u64>) -> Result<(), Stop> {
        let Settings { topic_id, skipped, .. } = &self.settings;
        let loss = skipped.loss(*topic_id, partition, &self.cut.partitions[partition], &[missing]);
        loss.map_or(Ok(()), |loss| Err(Stop::Lost(vec![loss])))
    }

    /// Takes what a partition has next.
    pub fn read(&mut self, partition: usize, piece: Piece) -> Result<(), Stop> {
        if let Piece::Missing(offsets) = &piece {
            self.excuse(partition, offsets.clone())?;
        }
        let queue = &mut self.queues[partition];
        queue.trail.note(&piece);
        if let Piece::Record(record) = piece {
            assert!(record.offset >= queue.read_to, "a partition is read in order");
            queue.read_to = record.offset + 1;
            queue.push(record);
            self.absorb(partition)?;
        }
        Ok(())
    }

    /// Notes that every piece below `position` has been read, and when a fetch began that found no more.
    pub fn reach(
        &mut self,
        partition: usize,
        position: u64,
        was_at_end: Option<Duration>,
    ) -> Result<(), Stop> {
        let queue = &mut self.queues[partition];
        assert!(position >= queue.read_to, "a partition is read in order");
        queue.read_to = position;
        queue.was_at_end = queue.was_at_end.max(was_at_end);
        queue.was_heard = queue.was_heard.max(was_at_end);
        self.check_log(partition)
    }

    /// While an open transaction hides a partition's events, a credit may be among them.
    pub fn set_blocked(&mut self, partition: usize, is_blocked: bool) {
        self.queues[partition].is_blocked = is_blocked;
    }

    /// Fails if the last cut was made from another log than the one that has been read.
    fn check_log(&self, partition: usize) -> Result<(), Stop> {
        let (queue, cut) = (&self.queues[partition], &self.cut.partitions[partition]);
        match queue.read_to >= cut.to && queue.trail.contradicts(cut) {
            true => Err(Stop::Rewritten { partition, to: cut.to }),
            false => Ok(()),
        }
    }

    /// Whether reading the partition should wait. One with no record never does.
    pub fn is_backed_up(&self, partition: usize) -> bool {
        self.queues[partition].weight() > QUEUED_WEIGHT / self.queues.len()
    }

    /// A partition that is not asked cannot be silent. One batch may take all that it has queued.
    pub fn note_unasked(&mut self, partition: usize, now: Duration) {
        self.queues[partition].was_heard = Some(now);
    }

    /// A partition that keeps a batch from being made: it is not read up to the last cut, or it has
    /// no record to give and was not heard from since `since`.
    pub fn awaited(&self, since: Duration) -> Option<usize> {
        let is_ready = |(queue, cut): (&Queue, &PartitionCut)| {
            queue.read_to >= cut.to && (queue.front().is_some() || queue.was_heard >= Some(since))
        };
        self.queues.iter().zip(&self.cut.partitions).position(|it| !is_ready(it))
    }

    /// Moves the queued records that the last cut has passed into the window, and perhaps the holds.
    fn absorb(&mut self, partition: usize) -> Result<(), Stop> {
        let cut = &self.cut.partitions[partition];
        while let Some(record) = self.queues[partition].pop_below(cut.to) {
            self.queues[partition].trail.pass(&record);
            let place = Place { partition, offset: record.offset };
            if let Ok(event) = &record.event {
                self.window.remember(place, event);
            }
            if !cut.held.contains(place.offset) {
                continue;
            } else if self.settings.skipped.name(partition, &record) {
                self.skipped_holds.insert(place);
            } else if let Err(cause) = &record.event {
                // The connector that held it read events by other rules.
                let event = Skip::of_event(partition, &record);
                return Err(Stop::BadEvent { event, cause: cause.clone() });
            } else {
                self.holds.extend(Held::new(record, None).map(|held| (place, held)));
            }
        }
        let offset = cut.to.saturating_sub(self.settings.remembered);
        self.window.forget_below(Place { partition, offset });
        Ok(())
    }

    /// Adds the events that are ready to the batch, and hands over their rows.
    pub fn take(&mut self, bounds: Bounds, mut send: impl FnMut(Row)) -> Result<Room, Stop> {
        let most_rows = bounds.max_rows as usize;
        if self.queues.iter().zip(&self.cut.partitions).any(|(queue, cut)| queue.read_to < cut.to) {
            return Ok(Room::Left);
        }
        if !self.go_alone.is_empty() {
            return Ok(Room::Full);
        }
        let held_rows: usize = self.holds.values().map(|held| held.event().row_count()).sum();
        let room = most_rows - held_rows.min(most_rows / 2);
        while let Some((place, record)) =
            merge::next(&self.queues, &self.paused, self.draft.reached_ms)
        {
            let is_first = self.draft.items.is_empty();
            let fate = match self.judge(place, record, most_rows) {
                Ok(fate) => fate,
                Err(stop) if is_first => return Err(stop),
                // What came before it is saved first.
                Err(_) => return Ok(Room::Full),
            };
            let sent = record.event.as_ref().ok().filter(|_| fate == Fate::In);
            let is_full = self.draft.rows + sent.map_or(0, Event::row_count) > room
                || self.draft.repeat_runs >= MOST_REPEAT_RUNS
                || self.draft.items.len() >= QUEUED_WEIGHT;
            if is_full && !is_first {
                return Ok(Room::Full);
            }
            if bounds.has_limits && !self.period.admits(place.partition, record.time_ms) {
                return Ok(Room::Full);
            }
            sent.into_iter().flat_map(Event::rows).for_each(&mut send);
            let record = self.queues[place.partition].pop_below(u64::MAX).expect("it is the next");
            // Among lost offsets, each record begins another run of them in the note.
            self.draft.repeat_runs +=
                usize::from(self.excused[place.partition].contains(place.offset));
            self.draft.push(Item { place, record, source: Source::Queue, fate });
        }
        Ok(Room::Left)
    }

    fn judge(&self, place: Place, record: &Record, most: usize) -> Result<Fate, Stop> {
        if self.settings.skipped.name(place.partition, record) {
            return Ok(Fate::Skipped);
        }
        let skip = || Skip::of_event(place.partition, record);
        let event = record.event.as_ref();
        let event =
            event.map_err(|cause| Stop::BadEvent { event: skip(), cause: cause.clone() })?;
        let first = self.window.checksum_of(event.id);
        match first.or_else(|| self.draft.ids.get(&event.id).copied()) {
            Some(first) => Ok(Fate::Repeat { has_other_rows: first != event.checksum }),
            None if event.row_count() > most => {
                Err(Stop::TooLarge { event: skip(), rows: event.row_count(), most })
            }
            None => Ok(Fate::In),
        }
    }

    /// Ends the taking. It adds the held events that may now be covered, and hands over their rows.
    pub fn close(&mut self, most_rows: usize, mut send: impl FnMut(Row)) {
        held::note_credits(&mut self.holds, self.draft.items.iter().filter_map(Item::sent));
        self.has_news |= self.draft.rows > 0;
        let is_trial = self.has_news && self.untried_batches + 1 >= TRIAL_PERIOD;
        if is_trial {
            self.has_news = false;
            self.untried_batches = 0;
        }
        let mut due = Vec::from_iter(self.holds.iter().filter(|(_, it)| it.waits_for.is_none()));
        // A batch that is narrowed keeps the first, which may need the credit of a later one.
        due.sort_by_key(|(_, held)| held.tries);
        let on_trial = self.holds.iter().filter(|(_, held)| is_trial && held.waits_for.is_some());
        let alone = mem::take(&mut self.go_alone);
        let may_go = |(place, _): &(&Place, _)| alone.is_empty() || alone.contains(place);
        for (&place, held) in due.into_iter().chain(on_trial).filter(may_go) {
            if self.draft.rows + held.event().row_count() <= most_rows {
                held.event().rows().for_each(&mut send);
                let record = held.record().clone();
                let source = Source::Holds(held.waits_for.clone());
                self.draft.push(Item { place, record, source, fate: Fate::In });
            } else {
                self.has_news = true;
            }
        }
    }

    /// The closed batch's rows, in the order in which a rejection numbers them.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.draft.items.iter().filter_map(Item::sent).flat_map(Event::rows)
    }

    /// Their flows. `None` if those are too many or too large for a batch, which then has been halved.
    pub fn flows(&mut self) -> Option<Flows> {
        let mut sum = Flows::default();
        let events = self.draft.items.iter().filter_map(Item::sent);
        let mut flows = events.filter_map(|event| event.flows.as_ref()).flat_map(Flows::iter);
        let fits = flows.try_for_each(|(asset, flow)| sum.add(asset, flow)).is_ok();
        drop(flows);
        if !fits {
            self.give_back(self.draft.items.len() / 2);
        }
        fits.then_some(sum)
    }

    /// The cut of the closed batch.
    pub fn cut(&self) -> Result<(Cut, Note), Stop> {
        let mut partitions = Vec::with_capacity(self.queues.len());
        for (partition, (queue, last)) in self.queues.iter().zip(&self.cut.partitions).enumerate() {
            self.check_log(partition)?;
            let (from, to) = (last.to, queue.taken_to());
            let epoch = queue.trail.epoch_before(to).or(last.epoch.filter(|_| from == to));
            let mut cut = PartitionCut { from, to, last: last.last, epoch, ..Default::default() };
            assert!(cut.from <= cut.to, "a batch closes only once the last cut is reached");
            for run in self.excused[partition].runs().iter().filter(|run| run.end > from) {
                let mut rest = run.start.max(from)..run.end.min(to);
                for offset in self.draft.taken(partition) {
                    if rest.contains(&offset) {
                        cut.left_out.insert(rest.start..offset);
                        rest.start = offset + 1;
                    }
                }
                cut.left_out.insert(rest);
            }
            partitions.push(cut);
        }
        for item in &self.draft.items {
            let cut = &mut partitions[item.place.partition];
            if item.source == Source::Queue {
                cut.last = Some(item.record.fingerprint());
            }
            match (&item.source, &item.fate) {
                (Source::Queue, Fate::Held(_)) => cut.held.insert_one(item.place.offset),
                (_, Fate::Repeat { .. } | Fate::Skipped) => {
                    cut.left_out.insert_one(item.place.offset)
                }
                (Source::Holds(_), Fate::In) => {
                    cut.released.insert_one(item.place.offset);
                }
                _ => {}
            }
        }
        for (partition, (cut, last)) in partitions.iter_mut().zip(&self.cut.partitions).enumerate()
        {
            // By the last cut, and not by the holds, so that an event that was not found is not dropped.
            for offset in last.held.iter().filter(|&offset| !cut.released.contains(offset)) {
                let place = Place { partition, offset };
                if self.holds.contains_key(&place) {
                    cut.held.insert_one(offset);
                } else if !self.skipped_holds.contains(&place) {
                    self.excuse(partition, offset..offset + 1)?;
                }
            }
        }
        let Settings { topic_id, writer, .. } = self.settings;
        let cut =
            Cut { topic: self.cut.topic.clone(), topic_id: Some(topic_id), writer, partitions };
        let note = cut.encode();
        let is_too_long = note.len() > NOTE_BYTES_FOR_HOLDS && self.new_holds().next().is_some();
        Ok((cut, Note::new(note).ok().filter(|_| !is_too_long).ok_or(Stop::NoteFull)?))
    }

    /// The indices of the closed batch's items that it is the first to hold.
    fn new_holds(&self) -> impl Iterator<Item = usize> {
        let is_new =
            |item: &Item| item.source == Source::Queue && matches!(item.fate, Fate::Held(_));
        self.draft.items.iter().enumerate().filter(move |(_, item)| is_new(item)).map(|(at, _)| at)
    }

    /// Takes some of what the note lists out of the closed batch, unless that is empty. Gives whether
    /// that leaves a backlog. Partitions that would add holds wait, while the others bring the credits.
    pub fn shorten_note(&mut self) -> Option<Room> {
        let holds = Vec::from_iter(self.new_holds());
        let items = &self.draft.items;
        let queued = items.partition_point(|item| item.source == Source::Queue);
        let (kept, room) = match &holds[holds.len() / 2..] {
            later @ [first, ..] => {
                self.paused.extend(later.iter().map(|&at| items[at].place.partition));
                (*first, Room::Full)
            }
            [] if queued < items.len() => (queued.midpoint(items.len()), Room::Left),
            [] if queued > 0 => (queued / 2, Room::Full),
            [] => return None,
        };
        self.give_back(kept);
        Some(room)
    }

    /// Takes the events that are not covered out of the closed batch.
    pub fn overdrawn(&mut self, shortfalls: &[Shortfall]) {
        self.draft.openings.hold_uncovered(&mut self.draft.items, shortfalls);
    }

    /// Takes out of the closed batch what would net away a breach of `limits`, and says whether there
    /// was any. What is left must be looked at again.
    pub fn undo_netting(&mut self, limits: &BatchLimits) -> bool {
        let items = &self.draft.items;
        let Some(keep) = netting::find(items, limits) else { return false };
        // Every connector has the first period, and so comes to the same rows from there.
        let period = limited::first_period(items);
        match keep {
            Keep::Apart(at) => self.set_apart(at),
            _ if period < items.len() => self.give_back(period),
            Keep::First(kept) => self.give_back(kept),
            Keep::Partitions(ends) => self.keep_partitions(&ends),
        }
        true
    }

    /// Each item is judged again, since a repeat's first copy may be in a partition that is given back.
    fn keep_partitions(&mut self, ends: &BTreeMap<usize, usize>) {
        let taken = self.draft.items.iter().enumerate().filter(|(at, item)| {
            item.source == Source::Queue && Some(at) < ends.get(&item.place.partition)
        });
        let places = Vec::from_iter(taken.map(|(_, item)| item.place));
        self.give_back(0);
        let Draft { rows: room, openings, .. } = mem::take(&mut self.draft);
        self.draft.openings = openings;
        for place in places {
            let record = self.queues[place.partition].front().expect("it was just given back");
            let fate = self.judge(place, record, usize::MAX).expect("it has been judged before");
            let sent = record.event.as_ref().ok().filter(|_| fate == Fate::In);
            if self.draft.rows > 0 && self.draft.rows + sent.map_or(0, Event::row_count) > room {
                break;
            }
            let record = self.queues[place.partition].pop_below(u64::MAX).expect("it is the next");
            self.draft.push(Item { place, record, source: Source::Queue, fate });
        }
    }

    /// Takes out of the closed batch what need not wait with the events that break a limit.
    pub fn limited<'a>(&mut self, breaches: impl IntoIterator<Item = &'a Reason>) -> Limited {
        let items = &self.draft.items;
        let sent = Vec::from_iter(items.iter().filter(|item| item.sent().is_some()));
        if let [only] = sent[..] {
            return Limited::Awaits { event: Some(only.skip()) };
        }
        let culprit =
            breaches.into_iter().filter_map(|breach| limited::culprit(items, *breach)).min();
        match (culprit, limited::first_period(items)) {
            (Some(at), _) => self.set_apart(at),
            (None, period) if period < items.len() => self.give_back(period),
            (None, _) => return Limited::Awaits { event: None },
        }
        Limited::Narrowed
    }

    /// Leaves one of several events that are sent to a batch of its own: this one, or the next.
    fn set_apart(&mut self, at: usize) {
        let items = &mut self.draft.items;
        if items[..at].iter().all(|item| item.sent().is_none()) {
            self.give_back(at + 1);
        } else if items[at].source == Source::Queue {
            self.give_back(at);
        } else {
            // A held event would be last in every batch.
            self.go_alone = [items[at].place].into();
            items[at].fate = Fate::Held(None);
        }
    }

    /// Halves a closed batch that the ledger has rejected for one of its rows. Gives the event at fault
    /// once that was sent alone, since the row that a rejection names may be a sound event's.
    pub fn blame(&mut self) -> Option<Skip> {
        let items = &self.draft.items;
        let sent = Vec::from_iter((0..items.len()).filter(|&at| items[at].sent().is_some()));
        if let [only] = sent[..] {
            return Some(items[only].skip());
        }
        let queued = sent.partition_point(|&at| items[at].source == Source::Queue);
        let kept = if (1..sent.len()).contains(&queued) {
            // Held events come last, so on a busy topic they would be left out of every batch.
            self.go_alone = sent[queued..].iter().map(|&at| items[at].place).collect();
            queued
        } else {
            sent.len() / 2
        };
        self.give_back(sent[kept]);
        None
    }

    /// Takes all but the first `kept` items out of the closed batch.
    fn give_back(&mut self, kept: usize) {
        self.period = Period::default();
        for Item { place, record, source, .. } in self.draft.items.drain(kept..).rev() {
            if source == Source::Queue {
                self.queues[place.partition].put_back(record);
            }
        }
        let taken = self.draft.items.iter().filter(|item| item.source == Source::Queue);
        self.draft.reached_ms = taken.map(|item| item.record.time_ms).max();
    }

    /// The closed batch was saved with `cut`.
    pub fn saved(&mut self, cut: Cut, room: Room) -> Summary {
        let mut summary = Summary::default();
        // Once the others have nothing more, the credits may lie behind the debits.
        if room == Room::Left || cut.partitions.iter().any(|it| !it.released.runs().is_empty()) {
            self.paused.clear();
        }
        for Item { place, record, source, fate } in mem::take(&mut self.draft).items {
            if let (Source::Queue, Ok(event)) = (&source, &record.event) {
                self.window.remember(place, event);
            }
            match (source, fate) {
                (Source::Queue, Fate::Repeat { has_other_rows: true }) => {
                    summary.reused_ids.push(place);
                }
                (Source::Queue, Fate::Held(entry)) => {
                    self.holds.extend(Held::new(record, entry).map(|held| (place, held)));
                }
                (Source::Queue, _) => {}
                (Source::Holds(_), Fate::Held(entry)) => {
                    self.holds.entry(place).and_modify(|held| {
                        held.waits_for = entry;
                        held.tries += 1;
                    });
                }
                (Source::Holds(_), _) => drop(self.holds.remove(&place)),
            }
        }
        let had_all = room == Room::Left && !self.queues.iter().any(|queue| queue.is_blocked);
        for held in self.holds.values_mut().filter(|held| held.waits_for.is_some()) {
            held.batches += u64::from(had_all);
        }
        for (queue, cut) in self.queues.iter_mut().zip(&cut.partitions) {
            queue.trail.pass_up_to(cut);
        }
        self.untried_batches += 1;
        self.period = self.period.next();
        self.go_on_from(cut).expect("no queued record is below the cut that was made from them");
        summary
    }

    /// Gives up the batch that is being made, and goes on from the ledger's last cut.
    pub fn adopt(&mut self, cut: Cut) -> Result<Result<(), Unrelated>, Stop> {
        self.give_back(0);
        self.draft = Draft::default();
        self.go_alone.clear();
        self.paused.clear();
        let earlier = |partition| self.cut.partitions.get(partition);
        let was_passed = |place: Place| {
            earlier(place.partition)
                .is_some_and(|it| place.offset < it.to && !it.held.contains(place.offset))
        };
        let goes_back = |(partition, last): (usize, &PartitionCut)| {
            cut.partitions.get(partition).map_or(0, |it| it.to) < last.to
        };
        if cut.topic_id.is_some_and(|id| id != self.settings.topic_id)
            || cut.held().any(was_passed)
            || self.cut.partitions.iter().enumerate().any(goes_back)
        {
            return Ok(Err(Unrelated));
        }
        self.holds.retain(|place, held| {
            // Another writer's rows may have covered it.
            held.waits_for = None;
            cut.partitions.get(place.partition).is_some_and(|it| it.held.contains(place.offset))
        });
        self.go_on_from(cut)?;
        (0..self.queues.len()).try_for_each(|partition| self.check_log(partition)).map(Ok)
    }

    fn go_on_from(&mut self, cut: Cut) -> Result<(), Stop> {
        self.cut = cut;
        self.add_partitions(self.cut.partitions.len());
        (0..self.queues.len()).try_for_each(|partition| self.absorb(partition))
    }

    /// The event that has been held for the most batches, and how many those are. Of several it is the
    /// oldest, since the others may wait only for its credits.
    pub fn longest_held(&self) -> Option<(Skip, u64)> {
        let (place, held) = (self.holds.iter())
            .min_by_key(|(_, held)| (Reverse(held.batches), held.record().time_ms))?;
        Some((Skip::of_event(place.partition, held.record()), held.batches))
    }

    pub fn held_count(&self) -> usize {
        self.holds.len()
    }

    /// Fails once an event has been held for too long.
    pub fn check_holds(&self) -> Result<(), Stop> {
        match self.longest_held() {
            Some((event, batches)) if batches > self.settings.most_held_batches => {
                Err(Stop::NeverCovered { event })
            }
            _ => Ok(()),
        }
    }
}
