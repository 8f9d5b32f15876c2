//! The kinds of fault, and what a run remembers between one fault and the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use turmoil::Sim;

use crate::folders::Tree;
use crate::store::StoreImage;
use crate::world::World;

/// No fault outlasts the storm by more.
pub const LONGEST: Duration = Duration::from_secs(3);
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    CleanStop,
    PowerCut,
    /// The power fails at one of the next few disk calls, which may be a part of recovery.
    PowerCutMidWrite,
    PowerCutEverywhere,
    Wipe,
    RollBack,
    FlipBit,
    DiskError,
    FullDisk,
    Slow,
    ClockJump,
    /// Packets are lost both ways, for good.
    Partition,
    OneWayPartition,
    /// Packets arrive, but only afterwards.
    Delay,
    /// Its packets and its jobs wait, though its timers run.
    Pause,
    DamageFile,
    KillExchange,
    /// One node is shown the newest header that was ever signed.
    ShowHeader,
    /// Any set of folders goes back or is emptied, while other processes are killed or paused.
    Disaster,
    /// The store is away, slow or refuses writes, or its writes fail and may land all the same.
    TroubleStore,
    /// The same while the anchor answers. Or it is full, refuses deletes, lists late or garbles.
    TroubleHistory,
    /// One object of the history is damaged or lost.
    WoundObject,
    /// The anchor is damaged, shortened, emptied or copied.
    HarmStore,
    /// The power fails everywhere, and some stay away from the start that follows.
    ColdStart,
}

pub type Action = Box<dyn FnOnce(&mut Sim<'_>) + Send>;

pub struct Faults {
    pub world: Arc<World>,
    pub random: SmallRng,
    /// Each run has only some kinds, so that rare pairs meet often in some run.
    pub kinds: Vec<Fault>,
    pub mean_gap_ms: u64,
    pub next_at: Duration,
    /// Faults that come on top of those at random gaps.
    pub extra: Vec<(Duration, Fault)>,
    /// By when they are due, then by when they were planned.
    pub planned: BTreeMap<(Duration, u64), Action>,
    pub actions: u64,
    pub snapshots: Vec<Snapshot>,
    pub next_snapshot_at: Duration,
    /// See [`crate::observer::Loss`].
    pub was_followed: bool,
    pub was_audited: bool,
    pub aim: Aim,
    /// Each named point that was reached, and how often a fault struck there.
    pub strikes: BTreeMap<String, u64>,
    pub trap: Trap,
    pub count: u64,
}

/// A scenario's wait for a named point, and perhaps its kill there.
#[derive(Clone)]
pub enum Trap {
    Unset,
    Set { point: String, kills: bool },
    Sprung { victim: String },
}

/// Which points a seed aims at.
pub struct Aim {
    pub salt: u64,
    pub one_in: u64,
}

/// Every folder at one instant.
pub struct Snapshot {
    /// By their processes' names.
    pub folders: BTreeMap<String, FolderCopy>,
    pub store: StoreImage,
}

#[derive(Clone, Default)]
pub struct FolderCopy {
    /// Keys and configuration.
    pub files: Tree,
    /// A node's `data/`, or the exchange's `seen`.
    pub state: Tree,
}
