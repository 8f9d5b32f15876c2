//! A pin's files against the definition of the tree, through damage and power cuts.

use std::io;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rootbook_io::{Aftermath, Disk, DiskFault, File, MemoryDisk};
use rootbook_protocol::*;
use rootbook_protocol::{BatchId, BatchNumber};

use super::{Pin, check, folder};
use crate::{Entry, Front, Order, Sink};

struct Books {
    entries: Vec<Entry>,
    leaves: Vec<Leaf>,
    front: Front,
}

impl Books {
    fn random(count: usize, slice_bits: u8) -> Self {
        let (mut random, mut assets) = (StdRng::seed_from_u64(count as u64), AssetList::default());
        let asset = assets.insert("BTC".parse().unwrap()).unwrap();
        let entry = |_| {
            let (tag, amount) = (Tag(random.random()), Amount(random.random_range(1..u128::MAX)));
            (tag.path(), OpenRecord { tag, asset, amount })
        };
        let mut entries: Vec<_> = (0..count).map(entry).collect();
        entries.sort_by_key(|(path, _)| *path);
        let leaves: Vec<_> = entries.iter().map(|(_, it)| it.blind(&assets).unwrap()).collect();

        let (slicing, key) = (Slicing::new(slice_bits).unwrap(), SigningKey::from_seed([1; 32]));
        let summary = |slice| {
            let inside = leaves.iter().filter(|leaf| slicing.slice_of(&leaf.path) == slice);
            let subtree = Subtree::of(&Vec::from_iter(inside.copied()), slicing.bits());
            SliceSummary { subtree, ..Default::default() }
        };
        let table: Vec<_> = slicing.all().slices().map(summary).collect();
        let header = Header {
            ledger: LedgerId::ZERO,
            batch: BatchNumber(7),
            id: BatchId(7),
            time_ms: 0,
            previous: HeaderHash::ZERO,
            pre_root: Root::ZERO,
            post_root: Subtree::of(&leaves, 0).root(),
            slicing,
            table: SliceSummary::table_digest(&table),
            asset_count: 1,
            assets: assets.digest(),
            rows_mark: Digest::ZERO,
            key_id: key.public().id(),
            next_key: key.public(),
        };
        let published = Arc::new(Published { signed: header.sign(&key), table });
        Self {
            entries,
            leaves,
            front: Front { published, assets: Arc::new(assets), cosignatures: vec![] },
        }
    }

    fn write(&self, data: &dyn Disk) -> io::Result<()> {
        let disk = data.folder(folder::FOLDER)?;
        let pin = Pin::new(disk.clone(), Arc::default(), self.front.clone());
        folder::save_front(&*disk, BatchNumber(7), &pin.encode_front_file())?;
        for (slice, summary) in pin.published().table.iter().enumerate() {
            let inside =
                self.entries.iter().filter(|it| pin.header().slicing.slice_of(&it.0) == slice);
            let mut draft = pin.file(slice).draft(pin.assets().clone());
            Vec::from_iter(inside.copied()).chunks(100).try_for_each(|some| draft.push(some))?;
            draft.install(summary.subtree)?;
        }
        Ok(())
    }

    /// A sample of held paths, each with a neighbour that is absent, and one in every corner.
    fn answers(&self) -> Vec<(Path, (PathProof, Option<OpenRecord>))> {
        let sample = self.entries.iter().step_by(1 + self.entries.len() / 40);
        let held =
            sample.flat_map(|(path, record)| [(*path, Some(*record)), (path.turned(40), None)]);
        let corners = (0..=255).step_by(17).map(|byte| (Path([byte; 32]), None));
        let answer = |(path, record)| (path, (PathProof::through(&self.leaves, &path, 0), record));
        held.chain(corners).map(answer).collect()
    }
}

fn reopen(data: &dyn Disk) -> Option<Arc<Pin>> {
    folder::recover(&data.folder(folder::FOLDER).unwrap(), &Arc::default())
        .unwrap()
        .0
        .remove(&BatchNumber(7))
}

#[test]
fn a_pin_gives_the_walks_of_the_whole_tree() {
    for (count, slice_bits) in
        [(0, 2), (1, 6), (2, 6), (3, 0), (64, 0), (65, 0), (700, 1), (3000, 3)]
    {
        let (books, data) = (Books::random(count, slice_bits), MemoryDisk::default());
        books.write(&data).unwrap();
        let pin = reopen(&data).unwrap();
        for (path, answer) in books.answers() {
            assert_eq!(pin.prove(&path), Ok(answer), "{count} entries");
        }
        assert_eq!(check(&data).unwrap(), []);
    }
}

#[test]
fn no_flipped_bit_gives_a_wrong_proof_or_escapes_the_check() {
    let (books, data) = (Books::random(130, 0), MemoryDisk::default());
    books.write(&data).unwrap();
    let (disk, answers) = (data.folder(folder::FOLDER).unwrap(), books.answers());
    let mut refusals = 0;
    for name in disk.list().unwrap() {
        let (file, sound) = (disk.open(&name).unwrap(), disk.read(&name).unwrap().unwrap());
        // Every byte of the nodes, and a sample of the records.
        for at in (0..sound.len()).filter(|at| at % 23 == 0 || at + 300 > sound.len()) {
            file.write_at(at as u64, &[sound[at] ^ (1 << (at % 8))]).unwrap();
            let pin = reopen(&data).expect("the front has a second copy");
            for (path, answer) in answers.iter().step_by(9) {
                match pin.prove(path) {
                    Ok(given) => assert_eq!(given, *answer),
                    Err(_) => refusals += usize::from(!pin.holds(0)),
                }
            }
            assert_eq!(check(&data).unwrap().len(), 1, "{name} at {at}");
            file.write_at(at as u64, &[sound[at]]).unwrap();
        }
    }
    assert!(refusals > 0);
}

#[test]
fn a_power_cut_or_failed_call_at_any_step_leaves_whole_slices_or_none() {
    let (books, unharmed) = (Books::random(300, 1), MemoryDisk::default());
    books.write(&unharmed).unwrap();
    let aftermaths = [Aftermath::Lost, Aftermath::Landed, Aftermath::Short];
    let errors = aftermaths.map(|it| DiskFault::Error(io::ErrorKind::StorageFull, it));
    for fault in errors.into_iter().chain([DiskFault::PowerOff]) {
        for (calls, seed) in
            (0..unharmed.calls()).flat_map(|calls| (0..3).map(move |seed| (calls, seed)))
        {
            let data = MemoryDisk::default();
            data.fail_after(calls, fault);
            assert!(books.write(&data).is_err());
            let data = data.power_cut(seed);
            let pin = reopen(&data);
            assert_eq!(check(&data).unwrap(), []);
            for (pin, (path, answer)) in pin
                .iter()
                .flat_map(|pin| books.answers().into_iter().step_by(20).map(move |it| (pin, it)))
            {
                let is_held = pin.holds(pin.slice_to_prove(&path));
                assert_eq!(pin.prove(&path).ok(), is_held.then_some(answer));
            }
        }
    }
    let pin = reopen(&unharmed.power_cut(0)).unwrap();
    assert!(pin.missing(None).is_empty());
}

#[test]
fn losing_both_copies_of_the_orders_loses_no_pin() {
    let data = MemoryDisk::default();
    Books::random(3, 0).write(&data).unwrap();
    let (disk, order) = (
        data.folder(folder::FOLDER).unwrap(),
        Order { batch: BatchNumber(7), revision: 5, until_ms: 9 },
    );
    folder::save_orders(&*disk, &[order].into_iter().collect()).unwrap();
    let recovered = || folder::recover(&disk, &Arc::default()).unwrap().1.all()[0];
    for copy in ["pins/orders", "pins/orders.copy"] {
        data.flip_bit(copy, 50);
        assert_eq!(recovered(), order);
    }
    ["pins/orders", "pins/orders.copy"].into_iter().for_each(|copy| data.flip_bit(copy, 50));
    assert_eq!(
        recovered(),
        Order { batch: BatchNumber(7), revision: 0, until_ms: Order::FOR_EVER }
    );
}

/// The pin was once made again without its cosignatures, and saved over them.
#[test]
fn a_front_that_cannot_be_read_is_not_taken_for_none() {
    let data = MemoryDisk::default();
    Books::random(3, 0).write(&data).unwrap();
    let disk = data.folder(folder::FOLDER).unwrap();
    data.set_unreadable("pins/7.front", Some(0));
    assert!(reopen(&data).is_some());
    data.set_unreadable("pins/7.front.copy", Some(0));
    assert!(folder::recover(&disk, &Arc::default()).is_err());
}

/// Every open fails, whether or not there is such a file.
struct Unopenable(Arc<dyn Disk>);

impl Disk for Unopenable {
    fn open(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(io::Error::other("the disk fails"))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        self.0.folder(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

/// A server once went on claiming the slices of other ranges, which no writer looks at.
#[test]
fn a_failed_open_claims_only_a_slice_that_was_written() {
    let (books, data) = (Books::random(30, 1), MemoryDisk::default());
    books.write(&data).unwrap();
    let disk = data.folder(folder::FOLDER).unwrap();
    disk.remove("7.001.slice").unwrap();
    let pin = Pin::new(disk.clone(), Arc::default(), books.front);
    folder::find_slices(&Unopenable(disk), &pin);
    let state = pin.state();
    assert_eq!([&state.written, &state.unread], [&[0].into(); 2]);
}
