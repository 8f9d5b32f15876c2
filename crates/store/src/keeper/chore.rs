//! The kinds of work that a keeper does.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Chore {
    SmallBlocks,
    MediumBlocks,
    LargeBlocks,
    Snapshots,
    Floor,
    Ticks,
    Sweep,
}

impl Chore {
    pub(super) const LABELS: [&str; 7] =
        ["small_blocks", "medium_blocks", "large_blocks", "snapshots", "floor", "ticks", "sweep"];
}
