//! The exchange's clock is behind the ledger's for a while, and nobody touches the submitter.

use std::io::{Write, pipe};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_client::folder::{ClusterFolder, Platform};
use rootbook_client::submit::{CloseTime, Kind, Outcome, SubmitterSettings};
use rootbook_control::Control;
use rootbook_exchange::Exchange;
use rootbook_exchange::spool::{Adding, Drain, Event, Format, Name, Spool, Until};
use rootbook_exchange::stream::{End, Stream};
use rootbook_io::{Clock, SystemClock, Uptime};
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
        SystemClock.unix_ms().wrapping_sub(self.behind_ms.load(Relaxed))
    }

    fn uptime(&self) -> Option<Uptime> {
        SystemClock.uptime()
    }

    fn steady_ms(&self) -> Option<u64> {
        SystemClock.steady_ms()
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

/// The ledger's clocks once decided alone up to when links had ended, though they may be the wrong ones.
#[test]
fn links_last_no_longer_while_this_clock_and_the_ledgers_differ() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    shell.run("links -c c --last 1second").succeeds();
    let (machine, _) = SlowMachine::with_folder_of(&shell);
    let control = Control::from(Cluster::open(&shell.path("c")).unwrap().on(Arc::new(machine)));
    let longer = control.set_links_last_ms(Some(HOUR_MS), false);
    let refusal = Runtime::new().unwrap().block_on(longer).unwrap_err();
    assert!(refusal.to_string().contains("differ by"), "{refusal:#}");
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
    let stream = Stream {
        cluster,
        after: 0,
        spill_folders: vec![shell.path("")],
        tells_stored: false,
        columns: Default::default(),
    };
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

const LONG_AGO: &str = "--closed-at 2020-01-01T00:00:00Z";

#[test]
fn a_true_stated_time_stands_though_a_slow_clock_spools_and_sends_it() {
    let shell = Shell::with_cluster(&format!("{SMALL} {LONG_AGO}"));
    let _up = shell.up();
    let (machine, cluster) = SlowMachine::with_folder_of(&shell);
    let spool = Spool::create(shell.path("s")).unwrap();
    let stated = jiff::Timestamp::from_millisecond(SystemClock.unix_ms() as i64).unwrap();
    let add = |id| fill(&shell, BatchId(id), &format!("# closed-at {stated}\n"), machine.now());
    add(1);
    shell.run("spool drain -c c s").succeeds();
    assert_eq!(time_of(&shell, BatchId(1)), stated);
    add(2);
    let drain = Drain { cluster, spool, until: Until::Empty, delete: false };
    assert_eq!(Runtime::new().unwrap().block_on(drain.run(|_| {})).unwrap(), None);
}

#[test]
fn a_batch_that_was_spooled_before_the_clock_was_set_is_dated_truly() {
    let shell = Shell::with_cluster(&format!("{SMALL} {LONG_AGO}"));
    let _up = shell.up();
    let true_ms = SystemClock.unix_ms();
    shell.pipe("account,asset,change\n", "spool add s - --id 1").succeeds();
    let slow = format!("# spooled-at {}", SlowMachine::with_folder_of(&shell).0.now());
    let checksum = shell.read("s/1.csv.sha256");
    let line = checksum.lines().find(|line| line.contains("spooled-at")).unwrap();
    shell.write("s/1.csv.sha256", checksum.replace(line, &slow));
    shell.run("spool drain -c c s").succeeds();
    assert_dated_truly(&shell, 1, true_ms);
}

/// `spool add` waits to see that another user's file stays as it is.
#[test]
fn a_batch_whose_clock_is_set_between_its_coming_and_its_spooling_is_dated_truly() {
    let shell = Shell::with_cluster(&format!("{SMALL} {LONG_AGO}"));
    let _up = shell.up();
    let true_ms = SystemClock.unix_ms();
    let got = CloseTime::now(&SlowMachine::with_folder_of(&shell).0);
    let spool = Spool::create(shell.path("s")).unwrap();
    let name = Name::new(1, 0, Format::Csv).unwrap();
    spool.add_as_of(&name, b"account,asset,change\n", Adding::default(), got).unwrap();
    shell.run("spool drain -c c s").succeeds();
    assert_dated_truly(&shell, 1, true_ms);
}

#[test]
fn setting_a_clock_that_had_fallen_back_moves_no_earlier_batch() {
    let shell = Shell::with_cluster(&format!("{SMALL} {LONG_AGO}"));
    let _up = shell.up();
    let (machine, cluster) = SlowMachine::with_folder_of(&shell);
    let spool = Spool::create(shell.path("s")).unwrap();
    // The slow clock is about to show this time again.
    let spooled = machine.now() + Duration::from_secs(20);
    fill(&shell, BatchId(1), "", spooled);
    let runtime = Runtime::new().unwrap();
    runtime.spawn(Drain { cluster, spool, until: Until::Forever, delete: false }.run(|_| {}));
    eventually("it has shown it", || machine.now() > spooled + Duration::from_secs(6));
    machine.behind_ms.store(0, Relaxed);
    eventually("it is saved", || shell.path("s/saved/1.csv").exists());
    assert_eq!(time_of(&shell, BatchId(1)), spooled);
}

#[test]
fn a_clock_that_falls_back_while_a_batch_is_open_and_is_then_slewed_misdates_nothing() {
    const SLOW_MS: u64 = 12_000;
    let shell = Shell::with_cluster(&format!("{SMALL} {LONG_AGO}"));
    let _up = shell.up();
    let (machine, cluster) = SlowMachine::with_folder_of(&shell);
    machine.behind_ms.store(0, Relaxed);
    let (patience, waits_for_clocks) = (Duration::MAX, true);
    let settings = SubmitterSettings { patience, waits_for_clocks, ..Default::default() };
    let exchange = Exchange::of(cluster, settings).unwrap();
    let true_ms = Runtime::new().unwrap().block_on(async {
        exchange.last_id().await.unwrap();
        let batch = exchange.open_batch(1, None, Kind::Changes);
        // By now it has its ticket. If not, only the slewing is tested.
        tokio::time::sleep(Duration::from_secs(1)).await;
        machine.behind_ms.store(SLOW_MS, Relaxed);
        let (true_ms, outcome) = (SystemClock.unix_ms(), batch.close());
        for behind_ms in (0..SLOW_MS as usize).step_by(40).rev() {
            tokio::time::sleep(Duration::from_millis(if behind_ms > 4000 { 100 } else { 0 })).await;
            machine.behind_ms.store(behind_ms as u64, Relaxed);
        }
        assert!(matches!(outcome.await, Outcome::Saved { .. }));
        true_ms
    });
    let early_ms = true_ms as i64 - time_of(&shell, BatchId(1)).as_millisecond();
    assert!(early_ms < 8000, "it is dated {early_ms} ms early");
}

#[test]
fn a_clock_that_jumps_ahead_gives_no_waiting_batch_a_later_ones_time() {
    let shell = Shell::with_cluster(&format!("{SMALL} {LONG_AGO}"));
    let _up = shell.up();
    shell.pipe("account,asset,change\n", "spool add s - --id 1").succeeds();
    let later = jiff::Timestamp::now() + Duration::from_secs(2);
    fill(&shell, BatchId(2), &format!("# closed-at {later}\n"), later);
    let (machine, cluster) = SlowMachine::with_folder_of(&shell);
    machine.behind_ms.store(HOUR_MS.wrapping_neg(), Relaxed);
    let spool = Spool::create(shell.path("s")).unwrap();
    let drain = Drain { cluster, spool, until: Until::Empty, delete: false };
    assert_eq!(Runtime::new().unwrap().block_on(drain.run(|_| {})).unwrap(), None);
    assert!(time_of(&shell, BatchId(1)) < later - Duration::from_secs(1));
}

#[test]
fn a_spool_watches_its_clock_while_the_ledger_is_away() {
    let shell = Shell::with_cluster(&format!("{SMALL} {LONG_AGO}"));
    let (machine, cluster) = SlowMachine::with_folder_of(&shell);
    let spool = Spool::create(shell.path("s")).unwrap();
    let (tell, strays) = std::sync::mpsc::channel();
    let note =
        move |event: Event| _ = matches!(event, Event::Ignored { .. }).then(|| tell.send(()));
    let add = |id| {
        fill(&shell, BatchId(id), "", machine.now());
        shell.write(&format!("s/stray-{id}"), "");
        strays.recv_timeout(Duration::from_secs(60)).expect("the folder is listed");
    };
    let runtime = Runtime::new().unwrap();
    runtime.spawn(Drain { cluster, spool, until: Until::Forever, delete: false }.run(note));
    // It waits first for any leader, and then for an outcome.
    for ids in [1..=3, 4..=6] {
        machine.behind_ms.store(HOUR_MS, Relaxed);
        let true_ms = SystemClock.unix_ms();
        ids.clone().for_each(add);
        machine.behind_ms.store(0, Relaxed);
        let up = shell.up();
        eventually("all are saved", || shell.path(&format!("s/saved/{}.csv", ids.end())).exists());
        assert_dated_truly(&shell, *ids.end(), true_ms);
        up.stop(rustix::process::Signal::TERM);
    }
}
