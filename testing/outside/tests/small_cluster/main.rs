//! Records a small real cluster through kills, and changes of key and of members. The record must pass as it is,
//! and fail once it has been tampered with.

mod cluster;
mod tampering;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering;
use std::{thread, time::Duration};

use anyhow::Result;
use outside::record;
use rayon::prelude::*;
use rootbook_checker::record::{Record, read_asks};

use crate::{cluster::Cluster, tampering::Whole};

const ENTRIES: u32 = 5000;
const SECONDS: u64 = 30;
const REBUILDS: u64 = 20;

#[test]
fn a_true_record_passes_and_no_false_one_does() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut cluster = Cluster::found(folder.path(), ENTRIES)?;
    let record = folder.path().join("record");
    let is_operating = Arc::new(AtomicBool::new(true));
    let options = record::Options {
        cluster: cluster.folder.clone(),
        record: record.clone(),
        rootbook: cluster::rootbook(),
        entries: ENTRIES,
        seconds: SECONDS,
        takes_every_step: true,
        recovery_seconds: 120,
        changes: 200,
        period_ms: 50,
        proofs: 500,
        seed: 1,
        no_copies: false,
        skewed: true,
        keep_seconds: None,
        opens_store: true,
        most_rebuilds: REBUILDS,
        sent: None,
        is_operating: is_operating.clone(),
    };
    let recorder = thread::spawn(|| record::run(options));
    let pause = || thread::sleep(Duration::from_secs(1));
    pause();
    let certificates = ["certificates add", "certificates use", "certificates retire"];
    for step in ["signing-key use"].into_iter().chain(certificates).chain(["signing-key retire"]) {
        cluster.operate(step)?;
    }
    cluster.change_members()?;
    for name in ["ledger-1", "prover-1", "ledger-4", "relay-2", "auditor-1", "ledger-3"] {
        cluster.kill_and_start(name)?;
        pause();
    }
    is_operating.store(false, Ordering::Relaxed);
    recorder.join().expect("the recorder does not panic")?;
    drop(cluster);

    let events = Record::read(&record)?;
    let truth = Whole { events, asks: read_asks(&record, 1).collect::<Result<_>>()? };
    let report = truth.check()?;
    println!("{report}{:#?}", report.figures);
    assert_eq!(report.violations, 0);
    assert_eq!(report.figures["handovers"], 1);
    assert_eq!(report.figures["ledger nodes removed"], 1);
    assert!(report.figures["batches rebuilt"] >= REBUILDS);
    assert!(report.figures["receipts at past batches"] >= REBUILDS);
    assert!(report.figures["early receipts that still hold"] > 0);

    tampering::all().into_par_iter().enumerate().try_for_each(|(case, (rule, tamper))| {
        let mut record = truth.clone();
        assert!(tamper(&mut record).is_some(), "the record gives no chance to break {rule:?}");
        let report = record.check()?;
        assert!(report.finds(rule), "{rule:?}, case {case}, was missed: {report}");
        Ok(())
    })
}
