//! A start takes its tree from the caches, and whatever has become of them costs only time.

use anyhow::{Result, ensure};

use crate::books::credit_all;
use crate::script::Proof::Fresh;
use crate::script::Told::Saved;
use crate::script::{Scenario, Script};
use crate::shape::Shape;

pub const ALL: &[Scenario] = &[
    scenario!(every_role_starts_from_its_caches, |shape| {
        cached(shape);
        shape.ledger_ranges = 2;
    }),
    scenario!(torn_and_damaged_caches_cost_only_time, |shape| shape.has_caches = true),
    scenario!(damaged_records_behind_a_sound_cache_are_repaired, cached),
    scenario!(torn_and_damaged_logs_cost_auditors_only_time, |shape| {
        shape.leaves_from_entries = 0;
        shape.fold_cycle_batches = 2;
    }),
];

const FROM_CACHE: &str = "replica: it takes a slice from its cache";
const DAMAGED: &str = "replica: a slice in use is damaged";

/// With two slices.
fn cached(shape: &mut Shape) {
    shape.has_caches = true;
    shape.leaves_from_entries = 1 << 20;
    shape.slice_bits = 1;
    shape.window = 10;
}

fn every_role_starts_from_its_caches(s: &mut Script) -> Result<()> {
    s.submit_all(1..=14)?;
    s.within(10, |s| s.ready_at("nodes", 14))?;
    s.wait(5)?;
    s.kill("nodes")?;
    s.start("nodes")?;
    s.saved_within(15, 15)?;
    s.within(10, |s| s.ready_at("nodes", 15))?;
    ensure!(s.times_passed(FROM_CACHE) == 12, "six trees have two slices each");
    s.within(5, |s| s.prove("provers", Some(6), Fresh))
}

fn torn_and_damaged_caches_cost_only_time(s: &mut Script) -> Result<()> {
    for last in [5, 10, 15, 20] {
        s.saved_within(15, last - 4)?;
        s.submit_all(last - 3..=last)?;
        s.wait(1)?;
        s.cut_power("nodes")?;
        if last > 5 {
            s.flip_bits("nodes", ".cache")?;
        }
        s.start("nodes")?;
        s.within(20, |s| s.ready_at("nodes", last))?;
        s.within(5, |s| s.prove("provers", Some(last - 1), Fresh))?;
    }
    s.submit_rows(21, credit_all(), Saved)?;
    ensure!(s.times_passed(DAMAGED) == 0, "a cache's damage got into a tree");
    s.within(10, |s| s.ready_at("nodes", 21))
}

fn damaged_records_behind_a_sound_cache_are_repaired(s: &mut Script) -> Result<()> {
    const VICTIMS: &str = "ledger-1 provers auditors";
    s.submit_all(1..=3)?;
    s.wait(5)?;
    s.stop(VICTIMS)?;
    s.flip_bits(VICTIMS, ".segment")?;
    s.start(VICTIMS)?;
    s.submit_rows(4, credit_all(), Saved)?;
    s.within(20, |s| s.ready_at("nodes", 4))?;
    ensure!(s.times_passed(DAMAGED) > 0, "no start overlooked the damage");
    s.within(5, |s| s.prove("provers", None, Fresh))
}

fn torn_and_damaged_logs_cost_auditors_only_time(s: &mut Script) -> Result<()> {
    for last in [20, 25, 30, 35] {
        s.submit_all(if last == 20 { 1 } else { last - 4 }..=last)?;
        s.within(10, |s| s.ready_at("nodes", last))?;
        s.wait(1)?;
        s.cut_power("auditors")?;
        if last > 20 {
            s.flip_bits("auditors", ".log")?;
        }
        s.start("auditors")?;
        s.within(20, |s| s.ready_at("nodes", last))?;
    }
    s.submit_rows(36, credit_all(), Saved)?;
    s.within(10, |s| s.ready_at("nodes", 36))?;
    ensure!(s.times_passed("store: a log is merged into its segment") > 0, "no log was merged");
    ensure!(s.times_passed(DAMAGED) == 0, "a log's damage got into a tree");
    s.within(5, |s| s.prove("provers", None, Fresh))
}
