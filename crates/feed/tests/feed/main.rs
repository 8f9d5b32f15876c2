//! The feed on a disk and a network in memory, under a paused clock, so every run is the same.

mod short_answers;
mod support;

mod accusations;
mod archive;
mod asset_lists;
mod cosignature_store;
mod disks;
mod doubts;
mod following;
mod late_sources;
mod old_cosignatures;
mod past;
mod racing;
mod relaying;
mod serving;
