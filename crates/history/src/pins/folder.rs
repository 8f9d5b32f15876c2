//! The folder `data/pins/` as a whole: reading it at the start, sweeping it, and checking it.
//!
//! - `N.SSS.slice` is a [slice](super::slice_file) of batch N.
//! - `N.front` is a [small file](super::small_file) with a `u64`, the time that the schedule promised,
//!   then the published batch, its asset list, a `u32` count and the cosignatures.
//! - `N.whole-FIRST-LAST` is empty, and says that those slices were all written. So a check can tell
//!   a lost slice from one that is still to come.
//! - `orders` is a small file with a JSON list of orders. If it is lost, every pin is kept.
//!
//! A name that ends in `.writing` or `.draft` is unfinished, and nothing reads it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use rootbook_feed::Damage;
use rootbook_io::Disk;
use rootbook_protocol::{BatchNumber, LedgerId, SignedHeader, SliceRange};

use super::pin::{Alarms, Pin};
use super::slice_file::{Check, SliceFile, SliceWriter};
use super::small_file::{self, Found};
use crate::{Order, Orders};

pub const FOLDER: &str = "pins";
const ORDERS: &str = "orders";
const WHOLE: &str = ".whole-";

fn batch_of(file: &str) -> Option<BatchNumber> {
    file.split_once('.')?.0.parse().ok()
}

fn front_name(batch: BatchNumber) -> String {
    format!("{batch}{}", Pin::SUFFIX)
}

pub fn save_front(disk: &dyn Disk, batch: BatchNumber, contents: &[u8]) -> io::Result<()> {
    small_file::write(disk, &front_name(batch), contents)
}

pub fn mark_whole(disk: &dyn Disk, batch: BatchNumber, slices: SliceRange) -> io::Result<()> {
    disk.create(&format!("{batch}{WHOLE}{slices}")).map(drop)
}

/// The slices that a pin had, and that are not among the folder's `names`.
fn lost_slices(names: &[String]) -> BTreeSet<String> {
    let marked = |name: &String| {
        let (batch, slices) = name.split_once(WHOLE)?;
        let (batch, slices): (_, SliceRange) = (batch.parse().ok()?, slices.parse().ok()?);
        let files = slices.slices().map(move |slice| SliceFile::name_of(batch, slice));
        names.contains(&front_name(batch)).then_some(files)
    };
    let mut lost = BTreeSet::from_iter(names.iter().filter_map(marked).flatten());
    names.iter().for_each(|name| _ = lost.remove(name));
    lost
}

pub fn save_orders(disk: &dyn Disk, orders: &Orders) -> io::Result<()> {
    small_file::write(disk, ORDERS, &serde_json::to_vec(orders.all())?)
}

/// It reads only the small files, so a start takes no longer for large pins.
pub fn recover(
    disk: &Arc<dyn Disk>,
    alarms: &Arc<Alarms>,
) -> io::Result<(BTreeMap<BatchNumber, Arc<Pin>>, Orders)> {
    match remove_drafts(&**disk) {
        Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {}
        removed => removed?,
    }
    let mut pins = BTreeMap::new();
    for batch in batches(&**disk)? {
        // Without its front, a pin's slices wait to be found again when the front is fetched.
        if let Found::Sound { contents, is_twice } = small_file::read(&**disk, &front_name(batch))?
            && let Ok((promised_ms, front)) = Pin::decode_front_file(&contents)
        {
            let pin = Pin::new(disk.clone(), alarms.clone(), front);
            pin.promise(promised_ms);
            pin.state().is_saved = is_twice;
            find_slices(&**disk, &pin);
            pins.insert(batch, Arc::new(pin));
        }
    }
    let (orders, is_twice) = read_orders(&**disk)?;
    if !is_twice && let Err(error) = save_orders(&**disk, &orders) {
        tracing::warn!(%error, "cannot mend the orders to pin");
    }
    Ok((pins, orders))
}

fn batches(disk: &dyn Disk) -> io::Result<BTreeSet<BatchNumber>> {
    Ok(disk.list()?.iter().filter_map(|name| batch_of(name)).collect())
}

/// The header of each of a data folder's pins that has its front. Blocks.
pub fn pinned_headers(data: &dyn Disk) -> io::Result<Vec<SignedHeader>> {
    let (disk, mut headers) = (data.folder(FOLDER)?, Vec::new());
    for batch in batches(&*disk)? {
        if let Found::Sound { contents, .. } = small_file::read(&*disk, &front_name(batch))?
            && let Ok((_, front)) = Pin::decode_front_file(&contents)
        {
            headers.push(front.published.signed);
        }
    }
    Ok(headers)
}

/// A front in a data folder's pins that is another ledger's. Blocks.
pub fn foreign_pin(data: &dyn Disk, ledger: LedgerId) -> io::Result<Option<String>> {
    let foreign = pinned_headers(data)?.into_iter().find(|it| it.header.ledger != ledger);
    Ok(foreign.map(|it| format!("{FOLDER}/{}", front_name(it.header.batch))))
}

/// Adds the orders of one stopped node's data folder to those of another. Blocks.
pub fn merge_orders(from: &dyn Disk, to: &dyn Disk) -> io::Result<()> {
    let (from, to) = (from.folder(FOLDER)?, to.folder(FOLDER)?);
    let ((theirs, _), (own, _)) = (read_orders(&*from)?, read_orders(&*to)?);
    save_orders(&*to, &theirs.all().iter().chain(own.all()).copied().collect())
}

/// With whether both copies are sound.
fn read_orders(disk: &dyn Disk) -> io::Result<(Orders, bool)> {
    let on_disk = batches(disk)?;
    let (read, is_twice) = match small_file::read(disk, ORDERS)? {
        // The first start saves an empty list, so that later a missing one is known to be lost.
        Found::Missing if on_disk.is_empty() => (Some(Vec::new()), false),
        Found::Sound { contents, is_twice } => (serde_json::from_slice(&contents).ok(), is_twice),
        Found::Missing | Found::Damaged => (None, false),
    };
    let orders: Vec<Order> = read.unwrap_or_else(|| {
        tracing::error!("the orders to pin are lost, so every pin is kept until it is unpinned");
        // Any real order that another server remembers outranks these.
        on_disk
            .into_iter()
            .map(|batch| Order { batch, revision: 0, until_ms: Order::FOR_EVER })
            .collect()
    });
    Ok((Orders::from_iter(orders), is_twice))
}

pub fn find_slices(disk: &dyn Disk, pin: &Pin) {
    // An open can fail before it finds that there is no such file.
    let ever_written = LazyCell::new(|| {
        let names = disk.list().ok()?;
        Some(BTreeSet::from_iter(lost_slices(&names).into_iter().chain(names)))
    });
    for slice in 0..pin.published().table.len() {
        let file = pin.file(slice);
        match disk.open(&file.name()).and_then(|found| found.size()) {
            Ok(size) if size == file.bytes() => {}
            Ok(_) => pin.found_damage(slice, &"it has the wrong length"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            Err(_) if ever_written.as_ref().is_some_and(|it| !it.contains(&file.name())) => {
                continue;
            }
            Err(error) => pin.failed_to_read(slice, &error),
        }
        pin.state().written.insert(slice);
    }
}

/// No draft may be under way.
pub fn remove_drafts(disk: &dyn Disk) -> io::Result<()> {
    remove_where(disk, |name| name.ends_with(SliceWriter::SUFFIX))
}

/// Removes the files of each stray batch that has ended. Says whether that left no stray.
pub fn sweep(
    disk: &dyn Disk,
    is_stray: impl Fn(BatchNumber) -> bool,
    has_ended: impl Fn(BatchNumber) -> bool,
) -> io::Result<bool> {
    remove_where(disk, |name| batch_of(name).is_some_and(|it| is_stray(it) && has_ended(it)))?;
    Ok(!disk.list()?.iter().filter_map(|name| batch_of(name)).any(is_stray))
}

/// A removal that a crash undoes is simply made again, so none is synced.
fn remove_where(disk: &dyn Disk, goes: impl Fn(&str) -> bool) -> io::Result<()> {
    disk.list()?.iter().filter(|name| goes(name)).try_for_each(|name| disk.remove(name))
}

/// Reads every byte of the pins in a stopped node's data folder.
pub fn check(data: &dyn Disk) -> io::Result<Vec<Damage>> {
    let disk = data.folder(FOLDER)?;
    let check_file = |name: &str| {
        if name.ends_with(SliceFile::SUFFIX) {
            let mut check = Some(Check::start(&*disk, name)?);
            while let Some(unfinished) = check {
                check = unfinished.step()?;
            }
        } else if small_file::name_of(name) == ORDERS
            || small_file::name_of(name).ends_with(Pin::SUFFIX)
        {
            let bytes = disk.read(name)?.unwrap_or_default();
            small_file::contents(&bytes).ok_or(io::Error::other("it fails its checksum"))?;
        }
        io::Result::Ok(())
    };
    let damage =
        |name: &str, problem| Damage { file: format!("{FOLDER}/{name}"), offset: 0, problem };
    let names = disk.list()?;
    let damaged =
        names.iter().filter_map(|name| Some(damage(name, check_file(name).err()?.to_string())));
    let lost =
        lost_slices(&names).into_iter().map(|name| damage(&name, "the file is missing".into()));
    Ok(damaged.chain(lost).collect())
}
