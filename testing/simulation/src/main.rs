//! Runs the whole product on one thread, over a simulated network, disk and clock, under faults.
//! A seed decides everything, so it replays its run.

mod absentees;
mod books;
mod chronicle;
mod clock;
mod errands;
mod exchange;
mod faults;
mod folders;
mod forks;
mod levels;
mod limits;
mod links;
mod machine;
mod notebook;
mod object_names;
mod observer;
mod operator;
mod past;
mod platform;
mod points;
mod process;
mod proofs;
mod run;
mod scenarios;
mod script;
mod search;
mod shape;
mod site;
mod spool;
mod store;
mod store_way;
mod supervisor;
mod users;
mod volumes;
mod world;
mod wounds;

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Result, ensure};
use clap::Parser;
use tempfile::TempDir;

use crate::run::Tally;
use crate::search::{Trial, scratch, search};
use crate::shape::{Mode, Theme};

#[derive(Parser)]
#[command(about)]
enum Arguments {
    /// Run many seeds, and name those that fail
    Search {
        count: usize,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// By default, one for each core
        #[arg(long)]
        jobs: Option<NonZero<usize>>,
        /// Take only the seeds with this theme
        #[arg(long)]
        only: Option<Theme>,
        /// Start no more seeds once one has failed
        #[arg(long)]
        fail_fast: bool,
        #[command(flatten)]
        mode: Mode,
    },
    /// Run one seed. RUST_LOG=info shows the faults and every node's log
    Replay {
        seed: u64,
        /// Leave the cluster folder and the record in this folder
        #[arg(long, value_name = "DIR")]
        keep: Option<PathBuf>,
        #[command(flatten)]
        mode: Mode,
    },
    /// Run the scripted scenarios, each over several seeds
    Scenarios {
        /// Take only those whose names contain this
        #[arg(default_value = "")]
        filter: String,
        #[arg(long, default_value = "8")]
        seeds: NonZero<u64>,
        /// By default, one for each core
        #[arg(long)]
        jobs: Option<NonZero<usize>>,
    },
    /// Run one scenario with one seed. RUST_LOG=info shows its lines and every node's log
    Scenario {
        name: String,
        seed: u64,
        /// Leave the cluster folder and the record in this folder
        #[arg(long, value_name = "DIR")]
        keep: Option<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Search { count, first, jobs, only, fail_fast, mode } => {
            let seeds = (first..).filter(|&seed| only.is_none_or(|only| Theme::of(seed) == only));
            let trials = seeds.take(count).map(|seed| {
                let arguments = ["replay".into(), seed.to_string()].into_iter().chain(mode.flags());
                Trial { seed, title: format!("seed {seed}"), arguments: arguments.collect() }
            });
            let totals = search(trials, jobs, fail_fast)?;
            points::report(&totals.points);
            Ok(totals.report())
        }
        Arguments::Replay { seed, keep, mode } => run_in(keep, || run::run(seed, mode)),
        Arguments::Scenarios { filter, seeds, jobs } => {
            let mut trials = Vec::new();
            for scenario in scenarios::all().filter(|it| it.name.contains(&filter)) {
                trials.extend((0..seeds.get()).map(|seed| {
                    let arguments = scenario.arguments(seed);
                    Trial { seed, title: arguments.join(" "), arguments }
                }));
            }
            ensure!(!trials.is_empty(), "no scenario has `{filter}` in its name");
            Ok(search(trials.into_iter(), jobs, false)?.report())
        }
        Arguments::Scenario { name, seed, keep } => {
            let named = Vec::from_iter(scenarios::all().filter(|it| it.name == name));
            ensure!(named.len() == 1, "{} scenarios are called `{name}`", named.len());
            run_in(keep, || named[0].run(seed))
        }
    }
}

fn run_in(keep: Option<PathBuf>, run: impl FnOnce() -> Result<Tally>) -> Result<ExitCode> {
    let scratch = keep.is_none().then(scratch).transpose()?;
    for folder in keep.as_deref().into_iter().chain(scratch.as_ref().map(TempDir::path)) {
        fs::create_dir_all(folder)?;
        env::set_current_dir(folder)?;
    }
    run()?.print();
    Ok(ExitCode::SUCCESS)
}
