//! The real writer and the real reader on loom's threads, under every order of memory that Rust
//! allows and every order of threads with a few preemptions.

use std::sync::Arc;
use std::sync::atomic::Ordering::{self, Acquire, Relaxed, Release};

use loom::sync::atomic::AtomicU64;
use parking_lot::Mutex;
use rootbook_io::MemoryDisk;
use rootbook_protocol::{AssetList, BatchNumber, BlindRecord, Path, Slicing, ValueHash};

use crate::loom_types::{IS_READER, MODEL, Model};
use crate::{Settings, Slice, Store};

fn record(first_byte: u8, value: u8) -> BlindRecord {
    BlindRecord { path: Path([first_byte; 32]), value_hash: ValueHash([value; 32]) }
}

/// A slice with an entry in each of its four cells, of which the first has its hash in loom.
fn genesis(serves_proofs: bool) -> Slice<BlindRecord> {
    let (slicing, assets) = (Slicing::new(0).unwrap(), AssetList::default());
    let store = Store::new(
        Arc::new(MemoryDisk::new()),
        slicing,
        slicing.all(),
        Settings { serves_proofs, ..Settings::default() },
    );
    let mut loader = store.load(0, BatchNumber(0)).unwrap();
    loader.push(&[0x00, 0x40, 0x80, 0xc0].map(|path| record(path, 1))).unwrap();
    let mut slice = loader.finish(&assets).unwrap().keep().unwrap();
    if !serves_proofs {
        // Before the threads start, since loom orders none of this cell's words.
        slice.apply_records(BatchNumber(1), &assets, &[record(0xc0, 2)]).unwrap();
        slice.publish(BatchNumber(1)).unwrap();
    }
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
    holds_with(true, weakened, write)
}

fn holds_with(
    old_hashes: bool,
    weakened: Option<Ordering>,
    write: fn(&mut Slice<BlindRecord>),
) -> bool {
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
            let mut slice = genesis(old_hashes);
            let (pinned, wanted) = (slice.reader().pin(BatchNumber(0)).unwrap(), record(0x40, 1));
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
    slice.publish(BatchNumber(1)).unwrap();
    change(slice, 3);
}

fn undo_and_stage(slice: &mut Slice<BlindRecord>) {
    change(slice, 2);
    slice.discard_after(BatchNumber(0));
    change(slice, 3);
}

#[test]
fn an_old_proof_is_right_while_batches_are_published_and_undone() {
    assert!(always_holds(None, publish_and_stage));
    assert!(always_holds(None, undo_and_stage));
}

/// The proof then takes the sibling from the tree, if no step has changed it.
#[test]
fn it_is_right_without_old_hashes_too() {
    assert!(holds_with(false, None, |slice| {
        change(slice, 2);
        slice.publish(BatchNumber(2)).unwrap();
    }));
    assert!(holds_with(false, None, |slice| {
        change(slice, 2);
        slice.discard_after(BatchNumber(1));
    }));
}

#[test]
fn it_can_be_wrong_without_the_writers_fences_or_the_readers() {
    assert!(!always_holds(Some(Release), undo_and_stage));
    assert!(!always_holds(Some(Acquire), undo_and_stage));
}
