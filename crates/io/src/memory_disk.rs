//! A disk in memory that fails in every way that [`Disk`] allows, for tests and simulations.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Disk, File};

/// A power cut keeps or loses each sector of an unsynced write on its own.
const SECTOR_BYTES: usize = 512;

/// What an injected failure leaves behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aftermath {
    /// The call did nothing. A failed file sync drops its writes at the next power cut.
    Lost,
    /// The call took effect all the same.
    Landed,
    /// The first half of a write landed. Other calls are lost.
    Short,
}

#[derive(Clone, Copy, Debug)]
pub enum DiskFault {
    /// That one call fails.
    Error(ErrorKind, Aftermath),
    /// That call and all later ones fail and do nothing, until [`MemoryDisk::power_cut`].
    PowerOff,
}

/// Clones share the disk. A handle from before a power cut fails every call.
#[derive(Clone)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
    /// Empty, or ends in `/`.
    prefix: String,
    boot: u64,
}

/// A copy of a disk, to roll back to: each file by its path from the top folder.
#[derive(Clone, Default)]
pub struct DiskImage(pub BTreeMap<String, Vec<u8>>);

#[derive(Default)]
struct State {
    boot: u64,
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    /// Each is one call's changes to names, which land together or not at all.
    unsynced_names: Vec<Vec<(String, Option<Inode>)>>,
    calls: u64,
    fault: Option<(u64, DiskFault)>,
    capacity_bytes: Option<u64>,
    capacity_files: Option<usize>,
}

type Inode = Arc<Mutex<Contents>>;

#[derive(Default)]
struct Contents {
    current: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    unreadable: Option<std::ops::Range<u64>>,
    /// Whether it is from before the last boot, and so says that the page cache lacks it.
    is_cold: bool,
    /// Each open handle has a clone.
    handles: Arc<()>,
}

enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply(&self, to: &mut Vec<u8>, mut keeps_sector: impl FnMut() -> bool) {
        match self {
            Self::Resize(size) if keeps_sector() => to.resize(*size, 0),
            Self::Resize(_) => {}
            Self::Write { offset, bytes } => {
                let (first, rest) =
                    bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
                let mut start = *offset;
                for sector in [first].into_iter().chain(rest.chunks(SECTOR_BYTES)) {
                    let end = start + sector.len();
                    if keeps_sector() {
                        to.resize(to.len().max(end), 0);
                        to[start..end].copy_from_slice(sector);
                    }
                    start = end;
                }
            }
        }
    }
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::new()
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self { state: Arc::default(), prefix: String::new(), boot: 0 }
    }

    /// How many calls that change or sync something have been made.
    pub fn calls(&self) -> u64 {
        self.state.lock().calls
    }

    /// Lets `calls` more such calls through, and fails the next.
    pub fn fail_after(&self, calls: u64, fault: DiskFault) {
        let mut state = self.state.lock();
        state.fault = Some((state.calls + calls, fault));
    }

    /// Writes that would take the named files past this fail with `StorageFull`.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state.lock().capacity_bytes = bytes;
    }

    /// Making a file past this many fails with `StorageFull`, as when inodes run out.
    pub fn set_file_capacity(&self, files: Option<usize>) {
        self.state.lock().capacity_files = files;
    }

    pub fn used_bytes(&self) -> u64 {
        self.state.lock().used_bytes()
    }

    /// Keeps a part, chosen by `seed`, of all that is unsynced. Gives the top folder afterwards.
    #[must_use]
    pub fn power_cut(&self, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut state = self.state.lock();
        let survival = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        let mut names = state.durable_names.clone();
        for call in state.unsynced_names.iter().filter(|_| random.random_bool(survival)) {
            apply_names(call, &mut names);
        }
        let files = names.into_iter().map(|(name, inode)| {
            let contents = inode.lock();
            let mut bytes = contents.durable.clone();
            for change in &contents.unsynced {
                change.apply(&mut bytes, || random.random_bool(survival));
            }
            (name, bytes)
        });
        self.boot_from(&mut state, DiskImage(files.collect()))
    }

    /// Ends the process but not the machine: old handles die, and unsynced writes stay unsynced.
    #[must_use]
    pub fn kill(&self) -> Self {
        let mut state = self.state.lock();
        // Only a power cut brings the power back.
        let outage = state.fault.filter(|(_, fault)| matches!(fault, DiskFault::PowerOff));
        let disk = self.next_boot(&mut state);
        state.fault = outage;
        disk
    }

    pub fn image(&self) -> DiskImage {
        let state = self.state.lock();
        let files =
            state.names.iter().map(|(name, inode)| (name.clone(), inode.lock().current.clone()));
        DiskImage(files.collect())
    }

    /// Swaps in an old disk, or with the default image an empty one.
    #[must_use]
    pub fn restore(&self, image: DiskImage) -> Self {
        self.boot_from(&mut self.state.lock(), image)
    }

    /// Every file's path from the top folder, and its size.
    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.state.lock();
        let size = |inode: &Inode| inode.lock().current.len() as u64;
        state.names.iter().map(|(name, inode)| (name.clone(), size(inode))).collect()
    }

    /// Damages one of [`Self::files`]. A mapping made earlier keeps the old bytes.
    pub fn flip_bit(&self, path: &str, bit: u64) {
        let state = self.state.lock();
        let contents = &mut *state.names[path].lock();
        for bytes in [&mut contents.current, &mut contents.durable] {
            if let Some(byte) = bytes.get_mut(bit as usize / 8) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// Makes each [`File::read_at`] that covers this byte of a file fail, as a bad sector does.
    pub fn set_unreadable(&self, path: &str, byte: Option<u64>) {
        self.state.lock().names[path].lock().unreadable = byte.map(|byte| byte..byte + 1);
    }

    /// The same for every byte of it.
    pub fn set_all_unreadable(&self, path: &str) {
        self.state.lock().names[path].lock().unreadable = Some(0..u64::MAX);
    }

    fn boot_from(&self, state: &mut State, image: DiskImage) -> Self {
        let inode = |bytes: Vec<u8>| {
            Inode::new(Mutex::new(Contents {
                durable: bytes.clone(),
                current: bytes,
                is_cold: true,
                ..Contents::default()
            }))
        };
        state.names = image.0.into_iter().map(|(name, bytes)| (name, inode(bytes))).collect();
        state.durable_names = state.names.clone();
        state.unsynced_names.clear();
        self.next_boot(state)
    }

    fn next_boot(&self, state: &mut State) -> Self {
        state.boot += 1;
        state.fault = None;
        Self { state: self.state.clone(), prefix: String::new(), boot: state.boot }
    }

    fn powered(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        let is_off = matches!(state.fault, Some((at, DiskFault::PowerOff)) if state.calls > at);
        if is_off || state.boot != self.boot { Err(power_is_off()) } else { Ok(state) }
    }

    /// Makes one call that changes something, or fails it as planned.
    fn call<T>(&self, act: impl FnOnce(&mut State, Aftermath) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.powered()?;
        let fault = state.fault.filter(|(at, _)| *at == state.calls);
        state.calls += 1;
        match fault {
            None => act(&mut state, Aftermath::Landed),
            Some((_, DiskFault::PowerOff)) => Err(power_is_off()),
            Some((_, DiskFault::Error(kind, aftermath))) => {
                act(&mut state, aftermath).and(Err(io::Error::new(kind, "injected disk fault")))
            }
        }
    }

    fn change_names(
        &self,
        changes: impl FnOnce(&State) -> io::Result<Vec<(String, Option<Inode>)>>,
    ) -> io::Result<()> {
        self.call(|state, aftermath| {
            let changes = changes(state)?;
            if aftermath == Aftermath::Landed {
                apply_names(&changes, &mut state.names);
                state.unsynced_names.push(changes);
            }
            Ok(())
        })
    }

    fn open_file(&self, name: &str) -> io::Result<MemoryFile> {
        let inode = self.powered()?.inode(&self.path(name))?;
        let _handle = inode.lock().handles.clone();
        Ok(MemoryFile { disk: self.clone(), path: self.path(name), inode, _handle })
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn own_name<'a>(&self, path: &'a str) -> Option<&'a str> {
        path.strip_prefix(&self.prefix).filter(|name| !name.contains('/'))
    }
}

fn power_is_off() -> io::Error {
    io::Error::other("the power is off")
}

fn apply_names(changes: &[(String, Option<Inode>)], names: &mut BTreeMap<String, Inode>) {
    for (path, inode) in changes {
        match inode {
            Some(inode) => names.insert(path.clone(), inode.clone()),
            None => names.remove(path),
        };
    }
}

impl State {
    fn inode(&self, path: &str) -> io::Result<Inode> {
        self.names.get(path).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn count_names(&self, inode: &Inode) -> usize {
        self.names.values().filter(|other| Arc::ptr_eq(other, inode)).count()
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().current.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(1 << 50, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn free_files(&self) -> u64 {
        self.capacity_files.map_or(u64::MAX, |most| most.saturating_sub(self.names.len()) as u64)
    }
}

impl Disk for MemoryDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.change_names(|state| {
            if state.free_files() == 0 && !state.names.contains_key(&self.path(name)) {
                return Err(ErrorKind::StorageFull.into());
            }
            Ok(vec![(self.path(name), Some(Inode::default()))])
        })?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.open_file(name)?))
    }

    fn open_unshared(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let state = self.powered()?;
        let inode = state.inode(&self.path(name))?;
        let names = state.count_names(&inode);
        drop(state);
        let is_unshared = names == 1 && Arc::strong_count(&inode.lock().handles) == 1;
        is_unshared.then(|| self.open(name)).transpose()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let state = self.powered()?;
        Ok(state.names.keys().filter_map(|path| self.own_name(path)).map(str::to_owned).collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change_names(|state| {
            let inode = state.inode(&self.path(from))?;
            Ok(vec![(self.path(from), None), (self.path(to), Some(inode))])
        })
    }

    fn link(&self, name: &str, second: &str) -> io::Result<()> {
        self.change_names(|state| {
            if state.names.contains_key(&self.path(second)) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            Ok(vec![(self.path(second), Some(state.inode(&self.path(name))?))])
        })
    }

    fn swap(&self, one: &str, other: &str) -> io::Result<()> {
        self.change_names(|state| {
            let (one, other) = (self.path(one), self.path(other));
            let inodes = (state.inode(&one)?, state.inode(&other)?);
            Ok(vec![(one, Some(inodes.1)), (other, Some(inodes.0))])
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change_names(|state| {
            state.inode(&self.path(name)).map(|_| vec![(self.path(name), None)])
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.call(|state, aftermath| {
            if aftermath == Aftermath::Landed {
                let is_own = |call: &mut Vec<(String, _)>| self.own_name(&call[0].0).is_some();
                for call in state.unsynced_names.extract_if(.., is_own) {
                    apply_names(&call, &mut state.durable_names);
                }
            }
            Ok(())
        })
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        drop(self.powered()?);
        Ok(Arc::new(Self { prefix: self.path(name) + "/", ..self.clone() }))
    }

    fn existing_folder(&self, name: &str) -> io::Result<Option<Arc<dyn Disk>>> {
        let prefix = self.path(name) + "/";
        let next = self.powered()?.names.range(prefix.clone()..).next().map(|file| file.0.clone());
        next.filter(|path| path.starts_with(&prefix)).map(|_| self.folder(name)).transpose()
    }

    fn list_folders(&self) -> io::Result<Vec<String>> {
        let state = self.powered()?;
        let inside = state.names.keys().filter_map(|path| path.strip_prefix(&self.prefix));
        let folders: BTreeSet<_> =
            inside.filter_map(|path| Some(path.split_once('/')?.0)).collect();
        Ok(folders.into_iter().map(str::to_owned).collect())
    }

    fn remove_folder(&self, name: &str) -> io::Result<()> {
        self.existing_folder(name)?.map_or(Ok(()), |_| Err(ErrorKind::DirectoryNotEmpty.into()))
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.path(name);
        if !self.powered()?.names.contains_key(&path) {
            self.change_names(|state| match state.names.get(&path) {
                None if state.free_files() == 0 => Err(ErrorKind::StorageFull.into()),
                made => Ok(vec![(path.clone(), Some(made.cloned().unwrap_or_default()))]),
            })?;
        }
        self.open_file(name)?.write(None, bytes)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.powered()?.free_bytes())
    }

    fn free_files(&self) -> io::Result<u64> {
        Ok(self.powered()?.free_files())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    path: String,
    inode: Inode,
    _handle: Arc<()>,
}

impl MemoryFile {
    fn change(&self, change: Change) {
        let mut contents = self.inode.lock();
        change.apply(&mut contents.current, || true);
        contents.unsynced.push(change);
    }

    /// With no offset, at the end.
    fn write(&self, offset: Option<u64>, bytes: &[u8]) -> io::Result<()> {
        self.disk.call(|state, aftermath| {
            let size = self.inode.lock().current.len() as u64;
            let offset = offset.unwrap_or(size);
            let room = (size + state.free_bytes()).saturating_sub(offset) as usize;
            let length = match aftermath {
                Aftermath::Lost => 0,
                Aftermath::Short => bytes.len() / 2,
                Aftermath::Landed => bytes.len(),
            };
            let landed = &bytes[..length.min(room)];
            if !landed.is_empty() {
                self.change(Change::Write { offset: offset as usize, bytes: landed.to_vec() });
            }
            if length > room { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn inspect<T>(&self, look: impl FnOnce(&[u8]) -> T) -> io::Result<T> {
        let _state = self.disk.powered()?;
        Ok(look(&self.inode.lock().current))
    }
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let wanted = offset..offset + buffer.len() as u64;
        let bad = self.inode.lock().unreadable.clone();
        if bad.is_some_and(|bad| bad.start.max(wanted.start) < bad.end.min(wanted.end)) {
            return Err(io::Error::other("a sector cannot be read"));
        }
        self.inspect(|bytes| {
            let found = bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
            found.map(|found| buffer.copy_from_slice(found)).ok_or(ErrorKind::UnexpectedEof.into())
        })?
    }

    fn read_into_cache(&self) {
        self.inode.lock().is_cold = false;
    }

    fn is_cached(&self, _offset: u64) -> bool {
        !self.inode.lock().is_cold
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(Some(offset), bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.inspect(|bytes| bytes.len() as u64)
    }

    fn is_linked(&self) -> io::Result<bool> {
        Ok(self.disk.powered()?.count_names(&self.inode) > 1)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.disk.call(|_, aftermath| {
            if aftermath == Aftermath::Landed {
                self.change(Change::Resize(size as usize));
            }
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.call(|state, aftermath| {
            if !state.names.get(&self.path).is_some_and(|named| Arc::ptr_eq(named, &self.inode)) {
                return Err(io::Error::other(format!("{} can no longer be found", self.path)));
            }
            // Like Linux, a failed sync marks the pages clean: they read back, and are never saved.
            let contents = &mut *self.inode.lock();
            for change in contents.unsynced.drain(..) {
                change.apply(&mut contents.durable, || aftermath == Aftermath::Landed);
            }
            Ok(())
        })
    }

    fn map(&self) -> io::Result<Bytes> {
        self.inspect(Bytes::copy_from_slice)
    }
}
