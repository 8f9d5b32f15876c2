//! A bucket in memory that fails in every way that a real one may, for tests and simulations.
//!
//! It starts no thread or task, sleeps only on tokio's clock, and draws every choice from its seed. Its
//! slots are the code that runs on a real bucket, so faults strike each request of a claim.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_io::Entropy;
use tokio::time::{Instant, sleep};

use crate::error::{StoreError, StoreErrorKind};
use crate::linked::{LinkedSlots, Reply, Service, slot_name};
use crate::objects::{Creation, Objects, check_name, check_prefix, within};
use crate::slots::Slots;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reach {
    #[default]
    Answers,
    /// Every request does nothing, and fails after this long.
    Away(Duration),
}

/// The default is none. A chance is from 0 to 1, for each request.
#[derive(Clone, Debug, Default)]
pub struct Faults {
    pub reach: Reach,
    /// Of each request, which takes effect halfway through.
    pub delay: Duration,
    /// A random extra of up to this much.
    pub jitter: Duration,
    /// The chance that a request does nothing, and fails.
    pub fails: f64,
    /// The chance that a create or remove takes effect, and fails.
    pub fails_but_lands: f64,
    /// The chance that a create or remove fails, and takes effect `lateness` later.
    pub lands_late: f64,
    /// Drawn from this range, or by default from the next five seconds.
    pub lateness: Option<RangeInclusive<Duration>>,
    /// Listings leave out objects younger than this.
    pub listing_lag: Duration,
    /// A create writes over what is there, and reports success.
    pub ignores_conditions: bool,
    /// A slot's writer must ask for it to be synced, as on MinIO.
    pub wants_syncs: bool,
    /// A create or sync that meets a read of its name tries again after this long, as on a MinIO of several servers.
    pub retries_locks_after: Option<Duration>,
    /// A create is sent only after this long.
    pub create_delay: Duration,
    pub refuses_creates: Option<StoreErrorKind>,
    pub refuses_removes: Option<StoreErrorKind>,
}

impl Faults {
    fn and(&self, other: &Self) -> Self {
        Self {
            reach: if self.reach == Reach::Answers { other.reach } else { self.reach },
            delay: self.delay + other.delay,
            jitter: self.jitter + other.jitter,
            fails: self.fails.max(other.fails),
            fails_but_lands: self.fails_but_lands.max(other.fails_but_lands),
            lands_late: self.lands_late.max(other.lands_late),
            lateness: self.lateness.clone().or(other.lateness.clone()),
            listing_lag: self.listing_lag.max(other.listing_lag),
            ignores_conditions: self.ignores_conditions || other.ignores_conditions,
            wants_syncs: self.wants_syncs || other.wants_syncs,
            retries_locks_after: self.retries_locks_after.or(other.retries_locks_after),
            create_delay: self.create_delay + other.create_delay,
            refuses_creates: self.refuses_creates.or(other.refuses_creates),
            refuses_removes: self.refuses_removes.or(other.refuses_removes),
        }
    }
}

/// One way to a store. Clones share the way and its faults, and [`Self::handle`] makes another.
#[derive(Clone)]
pub struct MemoryStore {
    state: Arc<Mutex<State>>,
    own_faults: Arc<Mutex<Faults>>,
    clock: Arc<dyn Fn() -> Duration + Send + Sync>,
}

struct State {
    objects: BTreeMap<String, Object>,
    /// By when they land, and then by the order in which they were sent.
    late: Vec<(Duration, Write)>,
    faults: Faults,
    random: SmallRng,
    requests: u64,
    unreadable: BTreeSet<String>,
    /// Each read that is under way holds a clone of its name's entry.
    readers: BTreeMap<String, Weak<()>>,
}

struct Object {
    bytes: Bytes,
    made: Duration,
    /// Stands for the place and time that a service reports.
    origin: u64,
}

#[derive(Clone)]
enum Write {
    Create(String, Bytes),
    Overwrite(String, Bytes),
    Remove(String),
}

impl State {
    fn apply(&mut self, write: Write, made: Duration) -> Creation {
        match write {
            Write::Create(name, _) if self.objects.contains_key(&name) => return Creation::Taken,
            Write::Create(name, bytes) | Write::Overwrite(name, bytes) => {
                self.objects.insert(name, Object { bytes, made, origin: self.random.random() })
            }
            Write::Remove(name) => self.objects.remove(&name),
        };
        Creation::Created
    }

    fn apply_at(&mut self, write: Write, due: Duration) {
        let place = self.late.partition_point(|(other, _)| *other <= due);
        self.late.insert(place, (due, write));
    }
}

/// A write that has been sent, and arrives even if its sender stops waiting or dies.
struct InFlight<'a> {
    store: &'a MemoryStore,
    write: Option<Write>,
    due: Duration,
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        if let Some(write) = self.write.take() {
            self.store.state.lock().apply_at(write, self.due);
        }
    }
}

impl MemoryStore {
    pub fn new(seed: u64) -> Self {
        let start = Instant::now();
        Self::with_clock(seed, move || start.elapsed())
    }

    /// For a simulation whose machines each have a tokio clock of their own. `clock` is the time
    /// that they share, by which late writes land and listings lag.
    pub fn with_clock(seed: u64, clock: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        let state = State {
            objects: BTreeMap::new(),
            late: Vec::new(),
            faults: Faults::default(),
            random: SmallRng::seed_from_u64(seed),
            requests: 0,
            unreadable: BTreeSet::new(),
            readers: BTreeMap::new(),
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            own_faults: Arc::default(),
            clock: Arc::new(clock),
        }
    }

    /// Another way to the same store, as for another machine, with no faults of its own yet.
    pub fn handle(&self) -> Self {
        Self { own_faults: Arc::default(), ..self.clone() }
    }

    pub fn objects(&self) -> Arc<dyn Objects> {
        Arc::new(self.clone())
    }

    /// The anchor as a process that has just started sees it.
    pub fn slots(&self) -> Arc<dyn Slots> {
        Arc::new(LinkedSlots::new(Arc::new(self.clone()), Arc::new(self.clone())))
    }

    /// Replaces this handle's faults, which come on top of the store's.
    pub fn set_faults(&self, faults: Faults) {
        *self.own_faults.lock() = faults;
    }

    /// Replaces the faults that every handle meets.
    pub fn set_store_faults(&self, faults: Faults) {
        self.now().faults = faults;
    }

    /// How many requests all handles have sent.
    pub fn requests(&self) -> u64 {
        self.now().requests
    }

    /// All that the store holds, whatever its faults.
    pub fn contents(&self) -> BTreeMap<String, Bytes> {
        let state = self.now();
        state.objects.iter().map(|(name, object)| (name.clone(), object.bytes.clone())).collect()
    }

    /// Puts bytes under a name, whatever is there.
    pub fn overwrite(&self, name: &str, bytes: Bytes) {
        let _always_made = self.now().apply(Write::Overwrite(name.into(), bytes), (self.clock)());
    }

    /// Flips a random bit of an object, if it has one. [`slot_name`] gives a slot's name.
    pub fn damage(&self, name: &str) {
        let state = &mut *self.now();
        if let Some(object) = state.objects.get_mut(name).filter(|found| !found.bytes.is_empty()) {
            let mut bytes = object.bytes.to_vec();
            let bit = state.random.random_range(0..bytes.len() * 8);
            bytes[bit / 8] ^= 1 << (bit % 8);
            object.bytes = bytes.into();
        }
    }

    /// Its reads fail as in an outage, which is how a disk or MinIO reports a flipped bit.
    pub fn make_unreadable(&self, name: &str) {
        self.now().unreadable.insert(name.into());
    }

    pub fn lose(&self, name: &str) {
        self.now().objects.remove(name);
    }

    pub fn empty(&self) {
        self.now().objects.clear();
    }

    /// Loses the slot `first_lost` and all after it.
    pub fn cut_tail(&self, first_lost: u64) {
        let first_lost = slot_name(first_lost);
        self.now().objects.retain(|name, _| !name.starts_with("anchor/") || *name < first_lost);
    }

    /// Another store with the same objects, no faults, and a place of its own.
    pub fn copy(&self) -> Self {
        let copy = Self { clock: self.clock.clone(), ..Self::new(self.next_u64()) };
        for (name, bytes) in self.contents() {
            copy.overwrite(&name, bytes);
        }
        copy
    }

    /// The state, once the late writes that are due have landed.
    fn now(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        while state.late.first().is_some_and(|(due, _)| *due <= (self.clock)()) {
            let (due, write) = state.late.remove(0);
            let _nobody_waits = state.apply(write, due);
        }
        state
    }

    fn lock_for_reading(&self, name: &str) -> Arc<()> {
        let readers = &mut self.state.lock().readers;
        readers.retain(|_, lock| lock.strong_count() > 0);
        let lock = readers.get(name).and_then(Weak::upgrade).unwrap_or_default();
        readers.insert(name.into(), Arc::downgrade(&lock));
        lock
    }

    async fn lock_for_writing(&self, name: &str) {
        let retry = self.own_faults.lock().and(&self.state.lock().faults).retries_locks_after;
        while let Some(retry) = retry.filter(|_| self.is_being_read(name)) {
            sleep(retry).await;
        }
    }

    fn is_being_read(&self, name: &str) -> bool {
        self.state.lock().readers.get(name).is_some_and(|lock| lock.strong_count() > 0)
    }

    fn happens(&self, chance: f64) -> bool {
        chance > 0.0 && self.state.lock().random.random_bool(chance)
    }

    /// Gives the faults that a request meets, and the time that it takes each way.
    async fn send(&self) -> Result<(Faults, Duration), StoreError> {
        let faults = self.own_faults.lock().and(&self.state.lock().faults);
        self.state.lock().requests += 1;
        if let Reach::Away(silence) = faults.reach {
            pause(silence).await;
            return Err(StoreError::unreachable("it is away"));
        }
        let jitter = self.state.lock().random.random_range(Duration::ZERO..=faults.jitter);
        let round_trip = faults.delay + jitter;
        if self.happens(faults.fails) {
            pause(round_trip).await;
            return Err(no_answer());
        }
        Ok((faults, round_trip / 2))
    }

    async fn look<T>(&self, look: impl FnOnce(&State, &Faults) -> T) -> Result<T, StoreError> {
        let (faults, one_way) = self.send().await?;
        pause(one_way).await;
        let found = look(&self.now(), &faults);
        pause(one_way).await;
        Ok(found)
    }

    async fn write(
        &self,
        write: Write,
        faults: Faults,
        one_way: Duration,
    ) -> Result<Creation, StoreError> {
        let due = (self.clock)() + one_way;
        let mut in_flight = InFlight { store: self, write: Some(write), due };
        pause(one_way).await;
        let write = in_flight.write.take().expect("only a drop takes it otherwise");
        let answer = if self.happens(faults.lands_late) {
            let mut state = self.now();
            let lateness = faults.lateness.unwrap_or(Duration::ZERO..=Duration::from_secs(5));
            let lateness = state.random.random_range(lateness);
            state.apply_at(write, due + one_way + lateness);
            Err(no_answer())
        } else {
            let creation = self.now().apply(write, (self.clock)());
            if self.happens(faults.fails_but_lands) { Err(no_answer()) } else { Ok(creation) }
        };
        pause(one_way).await;
        answer
    }
}

/// A timer of no length would still wait for the clock's next millisecond.
async fn pause(duration: Duration) {
    if !duration.is_zero() {
        sleep(duration).await;
    }
}

fn no_answer() -> StoreError {
    StoreError::unreachable("a request timed out")
}

fn refuse(kind: Option<StoreErrorKind>) -> Result<(), StoreError> {
    kind.map_or(Ok(()), |kind| Err(StoreError::new(kind, "injected refusal")))
}

#[async_trait]
impl Objects for MemoryStore {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        Ok(self.create_slot(name, bytes).await?.value)
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        check_name(name)?;
        let _lock = self.lock_for_reading(name);
        let read = |state: &State, _: &Faults| match state.objects.get(name) {
            Some(_) if state.unreadable.contains(name) => Err(StoreError::unreachable("503")),
            found => Ok(found.map(|object| object.bytes.clone())),
        };
        self.look(read).await?
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        Ok(self.read(name).await?.map(|bytes| bytes.slice(within(&range, bytes.len() as u64))))
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        check_prefix(prefix)?;
        let start = prefix.max(after.unwrap_or_default()).to_owned();
        self.look(|state, faults| {
            (state.objects.range(start..))
                .take_while(|(name, _)| name.starts_with(prefix))
                .filter(|(name, _)| Some(name.as_str()) != after)
                .filter(|(_, object)| {
                    (self.clock)().saturating_sub(object.made) >= faults.listing_lag
                })
                .map(|(name, _)| name.clone())
                .take(limit)
                .collect()
        })
        .await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        check_name(name)?;
        let (faults, one_way) = self.send().await?;
        refuse(faults.refuses_removes)?;
        self.write(Write::Remove(name.into()), faults, one_way).await.map(drop)
    }
}

#[async_trait]
impl Service for MemoryStore {
    async fn create_slot(&self, name: &str, bytes: Bytes) -> Result<Reply<Creation>, StoreError> {
        check_name(name)?;
        let (faults, one_way) = self.send().await?;
        refuse(faults.refuses_creates)?;
        pause(faults.create_delay).await;
        self.lock_for_writing(name).await;
        let write = if faults.ignores_conditions { Write::Overwrite } else { Write::Create };
        let is_synced = !faults.wants_syncs;
        let value = self.write(write(name.into(), bytes), faults, one_way).await?;
        Ok(Reply { value, is_synced })
    }

    fn locks_names(&self) -> bool {
        self.own_faults.lock().and(&self.state.lock().faults).retries_locks_after.is_some()
    }

    async fn sync(&self, name: &str) -> Result<(), StoreError> {
        self.lock_for_writing(name).await;
        self.look(|_, _| ()).await
    }

    async fn origin(&self, name: &str) -> Result<Option<String>, StoreError> {
        let describe = |object: &Object| format!("memory {:016x}", object.origin);
        self.look(|state, _| state.objects.get(name).map(describe)).await
    }
}

impl Entropy for MemoryStore {
    fn next_u64(&self) -> u64 {
        self.state.lock().random.random()
    }
}
