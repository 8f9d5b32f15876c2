//! In unit tests the types here stand in for those of [`sync`](crate::sync). Outside a model they
//! behave as those do. Inside one, loom holds the state, the marks of what undo records have saved,
//! and one hash. Only its first word ever reaches the reader anew, so any new value is
//! half-written.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering::{self, Acquire, Release};

use loom::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use parking_lot::Mutex;

pub struct Model {
    /// Fences of this ordering are left out.
    pub weakened: Option<Ordering>,
    /// By address.
    pub words: Vec<(usize, Arc<AtomicU64>)>,
}

thread_local! {
    /// All of loom's threads run on one real thread, and so share this.
    pub static MODEL: RefCell<Option<Model>> = const { RefCell::new(None) };
}

loom::thread_local!(pub static IS_READER: Cell<bool> = Cell::new(false));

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
pub struct Word(pub std::sync::atomic::AtomicU64);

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
