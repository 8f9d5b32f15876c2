//! The store outside the ledger, which holds its anchor and its history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::Entropy;
use rootbook_objects::{Faults, MemoryStore, slot_name};
use rootbook_protocol::HeaderHash;

use crate::clock::now;
use crate::object_names::{BATCHES, first_copy, is_of_history};
use crate::wounds::Wounds;

/// `init` refuses a folder for ledger nodes on several hosts, so a folder has this name too.
pub const URL: &str = "s3://simulated/ledger";
/// No fault strikes what is under this.
pub const BACKUPS: &str = "s3://backups";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreKind {
    /// It may go back with the disks, so it stands in for nobody.
    Folder,
    Bucket,
}

/// What no store should do to what it holds.
#[derive(Clone, Copy, Debug)]
pub enum Harm {
    /// A bit flips in the slot this far before the last.
    Damaged {
        back: u64,
    },
    Shortened {
        by: u64,
    },
    Emptied,
    /// A copy takes its name.
    Copied,
}

/// All that the store held at one instant.
#[derive(Clone, Default)]
pub struct StoreImage(BTreeMap<String, MemoryStore>);

/// Which requests a trouble strikes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scope {
    All,
    Anchor,
    History,
    Folder(&'static str),
}

/// Requests meet these faults for a while. Where several apply, the latest counts.
#[derive(Debug)]
pub struct Trouble {
    pub machines: BTreeSet<String>,
    pub scope: Scope,
    pub faults: Faults,
    /// The first write of a batch fails, and lands damaged.
    pub garbles: bool,
    pub until: Duration,
}

pub struct Store {
    pub kind: StoreKind,
    /// A request takes from half of this to all of it.
    round_trip: Duration,
    /// By URL. Each generation of the anchor has its own.
    places: Mutex<StoreImage>,
    /// What was there before each harm or rollback.
    former: Mutex<Vec<MemoryStore>>,
    troubles: Mutex<Vec<Trouble>>,
    backups: Mutex<StoreImage>,
    wounds: Mutex<Wounds>,
    history_lost_at: Mutex<Option<Duration>>,
}

impl Trouble {
    pub fn new(machines: BTreeSet<String>, scope: Scope, faults: Faults, until: Duration) -> Self {
        Self { machines, scope, faults, garbles: false, until }
    }

    fn strikes(&self, name: &str, machine: &str) -> bool {
        let is_in_scope = match self.scope {
            Scope::All => true,
            Scope::Anchor => !is_of_history(name),
            Scope::History => is_of_history(name),
            Scope::Folder(folder) => name.starts_with(folder),
        };
        is_in_scope && now() < self.until && self.machines.contains(machine)
    }
}

impl StoreImage {
    fn copy(&self) -> Self {
        Self(self.0.iter().map(|(url, place)| (url.clone(), place.copy())).collect())
    }
}

impl Store {
    pub fn new(kind: StoreKind, round_trip: Duration) -> Self {
        Self {
            kind,
            round_trip,
            places: Mutex::default(),
            former: Mutex::default(),
            troubles: Mutex::default(),
            backups: Mutex::default(),
            wounds: Mutex::default(),
            history_lost_at: Mutex::default(),
        }
    }

    pub fn begin(&self, trouble: Trouble) {
        tracing::warn!("{trouble:?}");
        self.troubles.lock().push(trouble);
    }

    pub fn end_troubles(&self) {
        self.troubles.lock().clear();
    }

    /// Whether it was ever emptied or put back.
    pub fn has_lost_history(&self) -> bool {
        self.history_lost_at().is_some()
    }

    /// When it last was. It owes all that it has been given since.
    pub fn history_lost_at(&self) -> Option<Duration> {
        *self.history_lost_at.lock()
    }

    pub fn image(&self) -> StoreImage {
        let image = self.places.lock().copy();
        self.wounds.lock().undo_in(&image.0[URL]);
        image
    }

    /// `act` is also given the place that has the history.
    pub fn with_wounds<T>(&self, act: impl FnOnce(&mut Wounds, &MemoryStore) -> T) -> T {
        act(&mut self.wounds.lock(), &self.places.lock().0[URL])
    }

    pub fn sound_history(&self) -> BTreeMap<String, Bytes> {
        self.with_wounds(|wounds, place| wounds.sound_in(place))
    }

    pub fn former_histories(&self) -> Vec<BTreeMap<String, Bytes>> {
        self.former.lock().iter().map(|place| self.wounds.lock().sound_in(place)).collect()
    }

    pub fn note_history_lost(&self) {
        *self.history_lost_at.lock() = Some(now());
    }

    pub fn roll_back(&self, image: &StoreImage) {
        self.note_history_lost();
        self.wounds.lock().forget();
        let replaced = std::mem::replace(&mut *self.places.lock(), image.copy());
        self.former.lock().extend(replaced.0.into_values());
    }

    /// Strikes the anchor of every generation.
    pub fn harm(&self, harm: Harm) {
        if matches!(harm, Harm::Emptied) {
            self.note_history_lost();
            self.wounds.lock().forget();
        }
        for place in self.places.lock().0.values_mut() {
            // A write that is under way lands in the original.
            self.former.lock().extend([place.copy(), place.clone()]);
            let contents = place.contents();
            let count = (0..).take_while(|&slot| contents.contains_key(&slot_name(slot))).count();
            let before_end = |slots: u64| (count as u64).saturating_sub(slots);
            match harm {
                Harm::Damaged { back } => place.damage(&slot_name(before_end(back + 1))),
                Harm::Shortened { by } => place.cut_tail(before_end(by)),
                Harm::Emptied => place.empty(),
                Harm::Copied => *place = place.copy(),
            }
        }
    }

    /// Goes by the bytes, and asks the product nothing.
    pub fn has_ever_held(&self, header: HeaderHash) -> bool {
        let digits = hex::encode(header.0);
        let names_it = |bytes: &Bytes| memchr::memmem::find(bytes, digits.as_bytes()).is_some();
        let holds = |place: &MemoryStore| place.contents().values().rev().any(names_it);
        self.places.lock().0.values().any(holds) || self.former.lock().iter().any(holds)
    }

    /// What is at `url`, whatever its troubles.
    pub fn place(&self, url: &str, entropy: &dyn Entropy) -> MemoryStore {
        let empty = || MemoryStore::with_clock(entropy.next_u64(), now);
        let places = if url.starts_with(BACKUPS) { &self.backups } else { &self.places };
        places.lock().0.entry(url.to_owned()).or_insert_with(empty).clone()
    }

    pub fn garbles(&self, name: &str, machine: &str) -> bool {
        let troubles = self.troubles.lock();
        let trouble = troubles.iter().rfind(|it| it.strikes(name, machine));
        trouble.is_some_and(|it| it.garbles)
            && name.starts_with(BATCHES)
            && first_copy(name) == name
            && !self.places.lock().0[URL].contents().contains_key(name)
    }

    pub fn faults_of(&self, name: &str, machine: &str) -> Faults {
        let troubles = self.troubles.lock();
        let trouble = troubles.iter().rfind(|it| it.strikes(name, machine));
        let mut faults = trouble.map(|it| it.faults.clone()).unwrap_or_default();
        faults.delay += self.round_trip / 2;
        faults.jitter += self.round_trip / 2;
        faults
    }
}
