//! The exchange's clock is behind the ledger's for a while, and nobody touches the submitter.

use std::io::{Write, pipe};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use rootbook_client::folder::{ClusterFolder, Platform};
use rootbook_exchange::spool::{Drain, Spool, Until};
use rootbook_exchange::stream::{End, Stream};
use rootbook_io::{Clock, SystemClock};
use rootbook_protocol::BatchId;
use tokio::runtime::Runtime;

use crate::close_times::{SMALL, fill, time_of};
use crate::refused_batches::reason;
use crate::shell::{Shell, eventually};

const HOUR_MS: u64 = 3_600_000;

#[derive(Clone)]
struct SlowMachine {
    behind_ms: Arc<AtomicU64>,
}

impl Clock for SlowMachine {
    fn unix_ms(&self) -> u64 {
        SystemClock.unix_ms() - self.behind_ms.load(Relaxed)
    }
}

impl Platform for SlowMachine {
    fn clock(&self) -> Arc<dyn Clock> {
        Arc::new(self.clone())
    }
}

impl SlowMachine {
    fn with_folder_of(shell: &Shell) -> (Self, ClusterFolder) {
        let machine = Self { behind_ms: Arc::new(HOUR_MS.into()) };
        let cluster = ClusterFolder::open(&shell.path("c")).unwrap();
        (machine.clone(), cluster.on(Arc::new(machine)))
    }

    fn now(&self) -> jiff::Timestamp {
        jiff::Timestamp::from_millisecond(self.unix_ms() as i64).unwrap()
    }
}

#[track_caller]
fn assert_dated_truly(shell: &Shell, id: u64, true_ms: u64) {
    let error_ms = time_of(shell, BatchId(id)).as_millisecond() - true_ms as i64;
    assert!(error_ms.unsigned_abs() < HOUR_MS / 10, "id {id} is dated {error_ms} ms off");
}

#[test]
fn a_stream_waits_for_the_clock_to_be_set_and_goes_on() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    let (machine, cluster) = SlowMachine::with_folder_of(&shell);
    let (input, mut writer) = pipe().unwrap();
    let true_ms = SystemClock.unix_ms();
    // More than a pipeline holds.
    for id in 1..=10 {
        writeln!(writer, "{{\"open\": {id}}}\n{{\"close\": {id}, \"rows\": 0}}").unwrap();
    }
    drop(writer);
    let stream =
        Stream { cluster, after: 0, spill_folders: vec![shell.path("")], tells_stored: false };
    let running: JoinHandle<End> =
        thread::spawn(|| Runtime::new().unwrap().block_on(stream.run(input, |_| {})).unwrap());
    eventually("the status says why", || {
        assert!(!running.is_finished(), "the stream gave up");
        reason(&shell).contains("behind the ledger's")
    });
    assert_eq!(shell.run("status -c c --json").json(0)["id"], 0);

    machine.behind_ms.store(0, Relaxed);
    eventually("the stream ends", || running.is_finished());
    assert!(matches!(running.join().unwrap(), End::AllSaved));
    assert_eq!(reason(&shell), "");
    assert_dated_truly(&shell, 1, true_ms);
}

#[test]
fn a_spool_goes_on_once_the_clock_is_set_and_dates_what_waited_by_that() {
    let shell = Shell::with_cluster(&format!("{SMALL} --closed-at 2020-01-01T00:00:00Z"));
    let _up = shell.up();
    let (machine, cluster) = SlowMachine::with_folder_of(&shell);
    let spool = Spool::create(shell.path("s")).unwrap();
    let runtime = Runtime::new().unwrap();
    runtime.spawn(Drain { cluster, spool, until: Until::Forever, delete: false }.run(|_| {}));
    let long_ago = "2021-01-01T00:00:00Z".parse().unwrap();
    fill(&shell, BatchId(1), "", long_ago);
    eventually("the status says why", || reason(&shell).contains("behind the ledger's"));
    let true_ms = SystemClock.unix_ms();
    fill(&shell, BatchId(2), "", machine.now());
    std::fs::remove_file(shell.path("s/STOPPED")).unwrap();
    eventually("it has tried again", || shell.path("s/STOPPED").exists());

    machine.behind_ms.store(0, Relaxed);
    eventually("both are saved", || shell.path("s/saved/2.csv").exists());
    assert_eq!(time_of(&shell, BatchId(1)), long_ago, "the clock may have been right then");
    assert_dated_truly(&shell, 2, true_ms);
}
