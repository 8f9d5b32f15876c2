//! Headers from elsewhere, held against what an auditor has on disk.

use rootbook_io::{Aftermath, Disk, DiskFault};
use rootbook_protocol::{BatchNumber, Encoded, Fault, Form, Header, SignedHeader};
use rootbook_replica::{AcceptedHeaders, Comparison, EVIDENCE_FILE};

use crate::Rig;
use crate::support::{host, keyring, ledger_key, settle};

fn held(rig: &Rig) -> AcceptedHeaders {
    AcceptedHeaders::read(&rig.disk).unwrap()
}

fn twin(signed: SignedHeader) -> SignedHeader {
    Header { time_ms: signed.header.time_ms + 1, ..signed.header }.sign(&ledger_key())
}

#[tokio::test(start_paused = true)]
async fn milestones_outlast_the_recent_headers_and_a_restart() {
    let mut rig = Rig::following(Form::Blind, 270).await;
    rig.cut_power(1).await;
    rig.start();
    rig.cosigns(rig.world.grow(1)).await;

    let (held, chain, feed) = (held(&rig), rig.world.chain(), rig.world.feed(&host(&rig.disk)));
    let compare = |signed| held.compare(&signed, &keyring()).unwrap();
    for batch in [0, 64, 128, 144, 271].map(BatchNumber) {
        assert_eq!(compare(chain.signed(batch)), Comparison::Same);
        assert!(matches!(compare(twin(chain.signed(batch))), Comparison::Contradicted(_)));
    }
    let between = chain.signed(BatchNumber(70));
    assert_eq!(compare(between), Comparison::NotHeld);
    assert_eq!(held.bridge(&between, &feed).await.unwrap(), Comparison::Same);
    let Ok(Comparison::Contradicted(evidence)) = held.bridge(&twin(between), &feed).await else {
        panic!("the twin of batch 70 was let through");
    };
    assert_eq!(evidence.check(&keyring()).unwrap().fault, Fault::Fork);
}

#[tokio::test(start_paused = true)]
async fn milestones_outlast_a_fault_that_fails_a_write_and_then_reads() {
    let rig = Rig::following(Form::Blind, 140).await;
    rig.disk.set_all_unreadable("accepted");
    rig.disk.fail_after(0, DiskFault::Error(std::io::ErrorKind::Other, Aftermath::Lost));
    let newest = rig.world.grow(1);
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    rig.disk.set_unreadable("accepted", None);
    rig.cosigns(newest).await;
    let genesis = rig.world.chain().signed(BatchNumber::GENESIS);
    assert_eq!(held(&rig).compare(&genesis, &keyring()).unwrap(), Comparison::Same);
}

#[tokio::test(start_paused = true)]
async fn a_running_auditor_halts_on_evidence_that_it_is_handed() {
    let rig = Rig::following(Form::Open, 3).await;
    let compared = held(&rig).compare(&twin(rig.world.chain().signed(BatchNumber(2))), &keyring());
    let Ok(Comparison::Contradicted(evidence)) = compared else { panic!("{compared:?}") };
    rig.disk.replace(EVIDENCE_FILE, &evidence.encode()).unwrap();
    assert_eq!(rig.halts().await.fault, Fault::Fork);
    rig.world.grow(2);
    settle().await;
    assert_eq!(rig.cosigned().last(), Some(&BatchNumber(3)));
}
