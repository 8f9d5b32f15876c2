//! Plays the exchange and its users. It judges nothing: it only writes down what happens.

mod batch;
mod closing;
mod commands;
mod encoding;
mod exchange;
mod files;
mod history;
mod http;
mod ledger;
mod loiterer;
mod pipe;
mod roster;
mod roster_file;
mod run;
mod users;
mod watch;

use std::sync::atomic::Ordering;
use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result};
use rootbook_checker::record::{self, Calm, Event, NEVER};
use tokio::{runtime::Runtime, task::JoinSet};

pub use self::run::Options;
use self::{exchange::Exchange, ledger::Ledger, run::Run};
use crate::books;

pub fn run(options: Options) -> Result<()> {
    fs::create_dir(&options.record).context("cannot make the record's folder")?;
    let (events, events_to_write) = mpsc::channel();
    let (asks, asks_to_write) = mpsc::channel();
    let folder = options.record.clone();
    thread::scope(|scope| {
        let events_writer = scope
            .spawn(|| write(&folder.join(record::EVENTS), events_to_write, record::write_event));
        let asks_writer =
            scope.spawn(|| write(&record::asks_file(&folder, 0), asks_to_write, record::write_ask));
        let balances = books::genesis(&books::of(options.entries));
        let run = Arc::new(Run::new(options, events, asks)?);
        Runtime::new()?.block_on(play(run, balances))?;
        events_writer.join().expect("writing does not panic")?;
        asks_writer.join().expect("writing does not panic")
    })
}

/// Writes each item, until every sender has gone.
fn write<T>(
    path: &Path,
    items: mpsc::Receiver<T>,
    write: fn(&mut BufWriter<File>, &T) -> Result<()>,
) -> Result<()> {
    let mut file = BufWriter::with_capacity(1 << 20, File::create_new(path)?);
    items.iter().try_for_each(|item| write(&mut file, &item))?;
    Ok(file.flush()?)
}

async fn play(run: Arc<Run>, balances: Vec<u128>) -> Result<()> {
    let mut watchers = JoinSet::new();
    watchers.spawn(watch::polls_of_first_roster(run.clone(), run.members()));
    watchers.spawn(watch::rosters(run.clone()));
    watchers.spawn(watch::polls(run.clone()));
    watchers.spawn(watch::samples(run.clone()));
    watchers.spawn(watch::cosignatures(run.clone()));
    watchers.spawn(commands::statuses(run.clone()));
    watchers.spawn(commands::receipts(run.clone()));
    watchers.spawn(history::old_deltas(run.clone()));
    watchers.spawn(history::watch_store(run.clone()));
    if let Some(seconds) = run.options.keep_seconds {
        watchers.spawn(history::shorten_retention(run.clone(), seconds * 1000));
    }
    let users = tokio::spawn(users::load(run.clone()));
    let (mut keeper, mut latecomer) = (JoinSet::new(), JoinSet::new());
    if !run.options.no_copies {
        keeper.spawn(commands::pin_and_back_up(run.clone()));
        latecomer.spawn(commands::pin_late(run.clone()));
    }
    let ledger = Ledger::new(run.clone());
    let prober = tokio::spawn(exchange::probe_fences(run.clone(), ledger.clone()));
    let loiterer = tokio::spawn(loiterer::loiter(run.clone(), ledger.clone()));

    let mut exchange = Exchange::new(run.clone(), ledger, balances);
    exchange.trade().await?;
    users.await?;
    prober.await?;
    // Full disks may have cost that batch its deltas or its cosignatures, so it is not waited for.
    latecomer.shutdown().await;
    while run.options.is_operating.load(Ordering::Relaxed) && run.is_patient() {
        run::pause(100).await;
    }
    // Each thing is asked for until `recovery_seconds` are up, so what is late is simply missing.
    run.tell(Event::Calm(Calm { at: run.now(), saved_by: NEVER, whole_by: NEVER }));
    exchange.close().await;
    loiterer.await?;
    keeper.join_all().await;
    closing::inspect(&run, exchange).await?;
    run.tell(Event::Trust(fs::read_to_string(run.options.trust_file())?));
    run.tell(Event::Ended(run.now()));
    Ok(())
}
