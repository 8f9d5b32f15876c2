//! Pins that are served from a copy on the server's own disk.

use rootbook_io::Disk;
use rootbook_objects::{Faults, Reach};
use rootbook_rpc::Route;
use rootbook_store::Command;

use super::*;

const PINNED: BatchNumber = BatchNumber(5);
const FILE: &str = "served-5";

async fn ledger_with_a_served_pin() -> Ledger {
    let mut ledger = Ledger::start().await;
    ledger.publish(110).await;
    let cosign =
        |header| Cosignature::new(header, Form::Open, slicing().all(), BatchNumber(0), &key(100));
    let cosignatures = Vec::from_iter(ledger.headers[5..=6].iter().map(cosign));
    ledger.history.unfounded(slicing()).put_cosignatures(&cosignatures).await.unwrap();
    ledger.command(Command::Hold { batch: PINNED, term: None }).await;
    ledger.command(Command::Serve(PINNED)).await;
    ledger
}

async fn state(ledger: &Ledger) -> Option<Serving> {
    let server = transport(&ledger.network, "exchange-1").peer("prover-1");
    server.get(&Route::Served.with(&[&PINNED])).timeout(PATIENCE).json().await.ok()
}

async fn until_state(ledger: &Ledger, wanted: impl Fn(&Serving) -> bool) -> Serving {
    eventually(async || state(ledger).await.filter(&wanted)).await
}

async fn serving(ledger: &Ledger, disk: &MemoryDisk) -> Running {
    let running = Running::spawn(ledger, disk.clone(), patient());
    eventually(async || running.server.ready().await.ok()).await;
    until_state(ledger, |state| *state == Serving::Ready).await;
    running
}

async fn assert_whole_check(ledger: &Ledger, running: &Running) {
    let call = running.raw.post("/v1/checks", request(Some(PINNED), 0..ACCOUNTS + 50).encode());
    let bytes = call.timeout(PATIENCE).bytes(1 << 20).await.unwrap();
    let AttestedAnswer { answer, attested } = AttestedAnswer::decode(&bytes).unwrap();
    check(ledger, &answer, 0..ACCOUNTS + 50);
    assert_eq!(ledger.trust.borrow().check(&attested).unwrap().header, ledger.headers[5]);
}

fn has_copy(disk: &MemoryDisk) -> bool {
    disk.open(FILE).is_ok()
}

fn without_store(ledger: &Ledger) {
    ledger
        .store
        .set_store_faults(Faults { reach: Reach::Away(10 * PATIENCE), ..Faults::default() });
}

#[tokio::test]
async fn a_served_pin_needs_no_store_and_outlasts_a_restart_and_the_retention() {
    let ledger = ledger_with_a_served_pin().await;
    let disk = MemoryDisk::new();
    serving(&ledger, &disk).await.stop().await;
    ledger.keep_from(8).await;
    // A copy that had to be made again could not be.
    let parts = ledger.store.contents().into_keys().filter(|name| name.contains("/005/part-"));
    assert!(parts.map(|name| ledger.store.overwrite(&name, "rot".into())).count() > 0);

    let running = serving(&ledger, &disk.power_cut(1)).await;
    without_store(&ledger);
    // Longer than any answer of the store is remembered.
    sleep(Duration::from_millis(1100)).await;
    assert_whole_check(&ledger, &running).await;
    let root = running.server.root(Some(PINNED), 1, Duration::ZERO).await.unwrap();
    assert_eq!(root.cosignatures.len(), 1);
}

#[tokio::test]
async fn a_damaged_copy_gives_no_wrong_answer_and_is_mended() {
    let ledger = ledger_with_a_served_pin().await;
    let disk = MemoryDisk::new();
    let running = serving(&ledger, &disk).await;
    let sound = disk.read(FILE).unwrap().unwrap();
    let size = sound.len() as u64;
    let harms: [&dyn Fn(); 4] = [
        &|| disk.flip_bit(FILE, 8 * size - 1),
        &|| disk.flip_bit(FILE, 2 * size),
        &|| disk.open(FILE).unwrap().resize(size / 3).unwrap(),
        &|| disk.remove(FILE).unwrap(),
    ];
    for harm in harms {
        harm();
        eventually(async || {
            assert_whole_check(&ledger, &running).await;
            let is_ready = state(&ledger).await == Some(Serving::Ready);
            disk.read(FILE).unwrap().filter(|now| is_ready && *now == sound)
        })
        .await;
    }
    without_store(&ledger);
    assert_whole_check(&ledger, &running).await;
}

#[tokio::test]
async fn the_copy_ends_with_the_pin_even_on_a_server_that_was_down() {
    let ledger = ledger_with_a_served_pin().await;
    let disk = MemoryDisk::new();
    let running = serving(&ledger, &disk).await;
    ledger.command(Command::StopServing(PINNED)).await;
    until_state(&ledger, |state| *state == Serving::Unasked).await;
    assert!(!has_copy(&disk));
    assert_whole_check(&ledger, &running).await;

    ledger.command(Command::Serve(PINNED)).await;
    until_state(&ledger, |state| *state == Serving::Ready).await;
    running.stop().await;
    ledger.command(Command::Release(PINNED)).await;
    ledger.keep_from(8).await;
    let disk = disk.power_cut(1);
    assert!(has_copy(&disk));
    let running = Running::spawn(&ledger, disk.clone(), patient());
    eventually(async || running.server.ready().await.ok().filter(|()| !has_copy(&disk))).await;
    let answer = running.server.fetch(&request(Some(PINNED), [1])).await;
    assert!(matches!(answer, Err(FetchError::TooOld(_))));
}

#[tokio::test]
async fn a_copy_gives_way_to_the_servers_own_tree_and_says_why() {
    let ledger = ledger_with_a_served_pin().await;
    let disk = MemoryDisk::new();
    let running = serving(&ledger, &disk).await;
    disk.set_capacity(Some(disk.used_bytes() + (10 << 20)));
    let state = until_state(&ledger, |state| *state != Serving::Ready).await;
    let reason = "it needs 1 MiB of disk with 64 more to spare, and 10 are free".to_owned();
    assert_eq!(state, Serving::NoRoom { reason: reason.clone() });
    assert!(!has_copy(&disk));
    let operator = transport(&ledger.network, "exchange-1").peer("prover-1");
    let status: NodeStatus = operator.get("/v1/status").json().await.unwrap();
    assert_eq!(status.state, State::Ready);
    assert!(status.detail.unwrap().ends_with(&reason));
    assert_whole_check(&ledger, &running).await;

    disk.set_capacity(None);
    until_state(&ledger, |state| *state == Serving::Ready).await;
    running.stop().await;
    let mut settings = patient();
    settings.served.index_mib = 0;
    let _running = Running::spawn(&ledger, disk.clone(), settings);
    until_state(&ledger, |state| *state == Serving::Declined).await;
    assert!(!has_copy(&disk));
}

#[tokio::test]
async fn a_check_goes_back_to_a_served_pin_only_while_no_recent_root_is_cosigned() {
    let ledger = ledger_with_a_served_pin().await;
    let Running { server, .. } = serving(&ledger, &MemoryDisk::new()).await;
    without_store(&ledger);
    let newest = request(None, 0..4);
    let found = server.fetch_cosigned(&newest, None).await.unwrap();
    let AttestedAnswer { answer, attested } = &found.checked;
    assert_eq!((answer.batch, answer.stale, found.behind), (PINNED, true, 105));
    check(&ledger, answer, 0..4);
    assert_eq!(ledger.trust.borrow().check(attested).unwrap().header, ledger.headers[5]);
    // The pin has too few cosigners for this caller.
    assert_eq!(server.fetch_cosigned(&newest, Some(2)).await.unwrap().behind, 0);

    ledger.cosign(60).await;
    server.root(Some(BatchNumber(60)), 1, PATIENCE).await.unwrap();
    assert_eq!(server.fetch_cosigned(&newest, None).await.unwrap().behind, 50);
}
