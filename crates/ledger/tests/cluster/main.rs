//! Whole ledgers in one process, on disks and a network in memory, with time that skips ahead.

mod books;
mod forgetful_store;
mod freshness;
mod freshness_load;
mod harness;
mod mixed_disks;
mod network;
mod slow_workers;
mod stuck_disk;

mod after_any;
mod anchor;
mod clocks;
mod disks;
mod failover;
mod fences;
mod hindered;
mod inodes;
mod limits;
mod new_anchors;
mod notes;
mod open_batches;
mod pipelines;
mod reasons;
mod retaken_slots;
mod rollback;
mod rules;
mod short_disks;
mod slow_anchor;
mod slow_disks;
mod split;
mod storing;
mod submitter;
mod uploads;
mod wrong_nodes;
