//! What tracing costs a leader between a close and its root, and any node besides:
//! `cargo run --release -p rootbook-io --example trace_cost`.

use std::thread;
use std::time::{Duration, Instant};

use rootbook_io::trace::{Meter, Stage, Tracer};
use rustix::time::{ClockId, clock_gettime};

/// Reading the process's CPU time visits each thread, and a ledger node on 32 cores has about so many.
const THREADS: usize = 80;
const BATCHES: u64 = 1000;
/// Between two marks, so that each is made by a thread that has just woken.
const PAUSE: Duration = Duration::from_micros(300);
const IDLE: Duration = Duration::from_secs(10);
const MARKS: [Stage; 8] = [
    Stage::Logged,
    Stage::Started,
    Stage::Tagged,
    Stage::Computed,
    Stage::Agreed,
    Stage::Sealed,
    Stage::Anchored,
    Stage::Published,
];
const SPELLS: [Meter; 5] =
    [Meter::Sync, Meter::Majority, Meter::Sync, Meter::Anchor, Meter::AnchorWrite];

fn main() -> std::io::Result<()> {
    let tracer = Tracer::default();
    tracer.watch_process()?;
    for _ in 0..THREADS {
        thread::spawn(thread::park);
    }

    let mut times = Vec::from_iter((1..=BATCHES).map(|batch| one_root(&tracer, batch)));
    times.sort();
    let [median, tail] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    println!("a root's marks and meters: p50 {median:.1?}, p99 {tail:.1?}");

    let before = cpu_time();
    thread::sleep(IDLE);
    println!(
        "watching the process: {:.0?} of CPU a second",
        (cpu_time() - before) / IDLE.as_secs() as u32
    );
    Ok(())
}

fn one_root(tracer: &Tracer, batch: u64) -> Duration {
    let mut stamps = Vec::with_capacity(MARKS.len());
    let marking: Duration = MARKS.iter().map(|_| timed(|| stamps.push(tracer.stamp()))).sum();
    let metering: Duration = SPELLS.iter().map(|&meter| timed(|| drop(tracer.spend(meter)))).sum();
    let filing = timed(|| {
        tracer.closed(batch, 0, 0);
        MARKS.iter().zip(&stamps).for_each(|(&stage, &at)| tracer.reached_at(batch, stage, at));
    });
    marking + metering + filing
}

fn timed(work: impl FnOnce()) -> Duration {
    thread::sleep(PAUSE);
    let began = Instant::now();
    work();
    began.elapsed()
}

fn cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
