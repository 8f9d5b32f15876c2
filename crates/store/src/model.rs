//! The real writer and the real reader on loom's threads, under every order of memory that Rust
//! allows and every order of threads with a few preemptions.
//!
//! In unit tests the types here stand in for those of [`sync`](crate::sync). Outside a model they
//! behave as those do. Inside one, loom holds the state, the marks of what undo records have saved,
//! and one hash. Only its first word ever reaches the reader anew, so any new value is half-written.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering::{self, Acquire, Relaxed, Release};

use loom::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use parking_lot::Mutex;
use rootbook_io::MemoryDisk;
use rootbook_protocol::{AssetList, BlindRecord, Path, Slicing, ValueHash};

use crate::{Settings, Slice, Store};

struct Model {
    /// Fences of this ordering are left out.
    weakened: Option<Ordering>,
    /// By address.
    words: Vec<(usize, Arc<AtomicU64>)>,
}

thread_local! {
    /// All of loom's threads run on one real thread, and so share this.
    static MODEL: RefCell<Option<Model>> = const { RefCell::new(None) };
}

loom::thread_local!(static IS_READER: Cell<bool> = Cell::new(false));

/// Loom's side of a value, for the reader. The writer sees its own stores anyway, and loom would
/// miss the race between a read and a store if the writer's load came between them.
fn for_reader<T>(modelled: &Option<T>) -> Option<&T> {
    modelled.as_ref().filter(|_| IS_READER.with(Cell::get))
}

fn in_model<T>(make: impl FnOnce() -> T) -> Option<T> {
    MODEL.with_borrow(Option::is_some).then(make)
}

pub fn fence(order: Ordering) {
    match MODEL.with_borrow(|model| model.as_ref().map(|model| model.weakened)) {
        None => std::sync::atomic::fence(order),
        Some(weakened) if weakened == Some(order) => {}
        Some(_) => loom::sync::atomic::fence(order),
    }
}

#[repr(transparent)]
pub struct Word(std::sync::atomic::AtomicU64);

impl Word {
    fn modelled(&self) -> Option<Arc<AtomicU64>> {
        let is_own = |(address, _): &&(usize, _)| *address == self.0.as_ptr().addr();
        MODEL.with_borrow(|model| Some(model.as_ref()?.words.iter().find(is_own)?.1.clone()))
    }

    pub fn load(&self, order: Ordering) -> u64 {
        for_reader(&self.modelled()).map_or_else(|| self.0.load(order), |word| word.load(order))
    }

    pub fn store(&self, value: u64, order: Ordering) {
        let is_first = self.0.as_ptr().addr().is_multiple_of(32);
        self.modelled().filter(|_| is_first).iter().for_each(|word| word.store(value, order));
        self.0.store(value, order);
    }

    pub fn fetch_xor(&self, bits: u64, order: Ordering) -> u64 {
        self.0.fetch_xor(bits, order)
    }
}

pub struct OnceLock<T>(std::sync::OnceLock<T>, Option<AtomicBool>);

impl<T> OnceLock<T> {
    pub fn new() -> Self {
        Self(std::sync::OnceLock::new(), in_model(AtomicBool::default))
    }

    pub fn get(&self) -> Option<&T> {
        for_reader(&self.1).is_none_or(|is_set| is_set.load(Acquire)).then(|| self.0.get())?
    }

    pub fn set(&self, value: T) -> Result<(), T> {
        self.0.set(value).map(|()| self.1.iter().for_each(|is_set| is_set.store(true, Release)))
    }
}

pub type Guard<T> = T;

/// Every value so far, and the place of the newest, of which a reader may see an older one.
pub struct ArcSwap<T>(Mutex<Vec<Arc<T>>>, Option<AtomicUsize>);

impl<T> ArcSwap<T> {
    pub fn from_pointee(value: T) -> Self {
        Self(Mutex::new(vec![Arc::new(value)]), in_model(AtomicUsize::default))
    }

    pub fn load(&self) -> Arc<T> {
        let (seen, all) = (for_reader(&self.1).map(|newest| newest.load(Acquire)), self.0.lock());
        all[seen.unwrap_or(all.len() - 1)].clone()
    }

    pub fn swap(&self, value: Arc<T>) -> Arc<T> {
        let (old, place) = (self.load(), self.0.lock().len());
        self.0.lock().push(value);
        self.1.iter().for_each(|newest| newest.store(place, Release));
        old
    }
}

fn record(first_byte: u8, value: u8) -> BlindRecord {
    BlindRecord { path: Path([first_byte; 32]), value_hash: ValueHash([value; 32]) }
}

/// A slice with an entry in each of its four cells, of which the first has its hash in loom.
fn genesis() -> Slice<BlindRecord> {
    let (slicing, assets) = (Slicing::new(0).unwrap(), AssetList::default());
    let store =
        Store::new(Arc::new(MemoryDisk::new()), slicing, slicing.all(), Settings::default());
    let mut loader = store.load(0, 0).unwrap();
    loader.push(&[0x00, 0x40, 0x80, 0xc0].map(|path| record(path, 1))).unwrap();
    let slice = loader.finish(&assets).unwrap().keep().unwrap();
    let tree = slice.shared.state().tree.clone();
    assert_eq!(tree.grid.levels, 2);
    let words = tree
        .words(2, 0)
        .each_ref()
        .map(|word| (word.0.as_ptr().addr(), Arc::new(AtomicU64::new(word.0.load(Relaxed)))));
    MODEL.with_borrow_mut(|model| model.as_mut().unwrap().words = words.into());
    slice
}

/// Whether a proof at batch 0 is always right, while `write` overwrites a sibling on its way.
fn always_holds(weakened: Option<Ordering>, write: fn(&mut Slice<BlindRecord>)) -> bool {
    fn spawn<T: 'static + Send>(
        run: impl FnOnce() -> T + 'static + Send,
    ) -> loom::thread::JoinHandle<T> {
        loom::thread::Builder::new().stack_size(1 << 16).spawn(run).unwrap()
    }
    let holds = Arc::new(Mutex::new(true));
    let (so_far, mut model) = (holds.clone(), loom::model::Builder::new());
    model.preemption_bound = Some(2);
    model.check(move || {
        MODEL.set(Some(Model { weakened, words: Vec::new() }));
        let is_right = spawn(move || {
            let mut slice = genesis();
            let (pinned, wanted) = (slice.reader().pin(0).unwrap(), record(0x40, 1));
            let writer = spawn(move || write(&mut slice));
            IS_READER.with(|is_reader| is_reader.set(true));
            let (proof, found) = pinned.prove(&wanted.path, &AssetList::default()).unwrap();
            writer.join().unwrap();
            found == Some(wanted) && proof.hash(&wanted.path, 0) == pinned.subtree().hash
        });
        let is_right = is_right.join().unwrap();
        *so_far.lock() &= is_right;
        MODEL.set(None);
    });
    *holds.lock()
}

fn change(slice: &mut Slice<BlindRecord>, value: u8) {
    slice.apply_records(slice.batch() + 1, &AssetList::default(), &[record(0, value)]).unwrap();
}

fn publish_and_stage(slice: &mut Slice<BlindRecord>) {
    change(slice, 2);
    slice.publish(1).unwrap();
    change(slice, 3);
}

fn undo_and_stage(slice: &mut Slice<BlindRecord>) {
    change(slice, 2);
    slice.discard_after(0);
    change(slice, 3);
}

#[test]
fn an_old_proof_is_right_while_batches_are_published_and_undone() {
    assert!(always_holds(None, publish_and_stage));
    assert!(always_holds(None, undo_and_stage));
}

#[test]
fn it_can_be_wrong_without_the_writers_fences_or_the_readers() {
    assert!(!always_holds(Some(Release), undo_and_stage));
    assert!(!always_holds(Some(Acquire), undo_and_stage));
}
