//! The words that scenarios are written in.
//!
//! A scenario is a plain function, and time passes only inside its calls. Every word has
//! `#[track_caller]` and reaches [`note_line`] outside any closure, so a failure names its line.

mod batches;
mod commands;
mod disks;
mod history;
mod links;
mod looks;
mod memory;
mod processes;
mod sites;
mod store;
mod time;

use std::fmt;
use std::panic::{self, Location};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use self::batches::{Call, Told};
pub use self::looks::Proof;
use crate::links::Links;
use crate::process::{OPERATOR, Process, USERS};
use crate::run::{Run, Tally};
use crate::shape::Shape;
use crate::site::Site;
use crate::world::World;

/// The scenario's line that is running. It is a static so that a node's panic can name it too.
static LINE: Mutex<Option<&Location<'_>>> = Mutex::new(None);

pub struct Scenario {
    pub name: &'static str,
    pub adjust: fn(&mut Shape),
    pub play: fn(&mut Script) -> Result<()>,
}

impl Scenario {
    /// Those that make this program run it.
    pub fn arguments(&self, seed: u64) -> Vec<String> {
        vec!["scenario".into(), self.name.into(), seed.to_string()]
    }

    pub fn run(&self, seed: u64) -> Result<Tally> {
        let mut random = SmallRng::seed_from_u64(seed);
        let shape = Shape::random(&mut random, seed).scripted(self.adjust);
        let run = Run::new(shape, random)?;
        let report_panic = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            eprintln!("{}:", place());
            report_panic(panic);
        }));
        let mut script = Script {
            world: run.world.clone(),
            run,
            links: Links::default(),
            site: Site::Main,
            arguments: self.arguments(seed),
        };
        let ended = script.play(self.play).with_context(place);
        script.run.judge(ended)
    }
}

pub struct Script {
    world: Arc<World>,
    run: Run,
    links: Links,
    /// Whose exchange is meant.
    site: Site,
    arguments: Vec<String>,
}

impl Script {
    /// Afterwards every fault is undone, and the cluster is held to a random seed's last checks.
    fn play(&mut self, scenario: fn(&mut Self) -> Result<()>) -> Result<()> {
        self.start("all")?;
        scenario(self)?;
        self.world.old_site.lock().iter().for_each(|process| process.kill_and_hold());
        self.world.store.end_troubles();
        self.mend_files("all")?;
        self.resume("all")?;
        self.heal()?;
        self.start("all operator")?;
        *LINE.lock() = None;
        self.world.errands.end();
        self.run.play_out()?;
        self.world.read_ledger_disks();
        self.require_promises_kept()
    }

    /// A random seed may leave nobody who could prevent a second header. A scenario has no excuse.
    fn require_promises_kept(&self) -> Result<()> {
        let observer = self.world.observer.lock();
        ensure!(observer.second_header.is_none(), "a second header was signed");
        ensure!(!observer.has_failed, "a promise was broken");
        Ok(())
    }

    /// Reads `who` from left to right. A word is a name, a plural such as `ledgers`, `nodes`, or
    /// `all` for those and the exchange. A word after a minus sign is taken away.
    #[track_caller]
    pub fn hosts(&self, who: &str) -> Result<Vec<String>> {
        note_line();
        let mut hosts = Vec::new();
        for signed in who.split_whitespace() {
            let word = signed.trim_start_matches('-');
            let mut meant = self.world.processes();
            meant.retain(|it| match word {
                "all" => it.name != OPERATOR,
                "nodes" => it.is_node(),
                _ => {
                    word == it.name
                        || it.is_node() && word.strip_suffix('s') == Some(it.role.kind())
                }
            });
            let mut meant = Vec::from_iter(meant.iter().map(|it| it.name.clone()));
            meant.extend((word == USERS).then(|| USERS.to_owned()));
            ensure!(!meant.is_empty(), "this cluster has no `{word}`");
            hosts.retain(|host| !meant.contains(host));
            if word == signed {
                hosts.extend(meant);
            }
        }
        ensure!(!hosts.is_empty(), "`{who}` leaves nobody");
        Ok(hosts)
    }

    #[track_caller]
    fn processes(&self, who: &str) -> Result<Vec<Arc<Process>>> {
        let all = self.world.processes();
        let find = |name: &String| all.iter().find(|it| it.name == *name).cloned();
        let found: Option<_> = self.hosts(who)?.iter().map(find).collect();
        found.context("the users can only be cut off")
    }
}

/// A failure that a scenario may wait out or ask for. Any other error ends it.
#[derive(Debug)]
enum Miss {
    Unexpected(String),
    Refused(String),
}

impl Miss {
    fn refused(error: anyhow::Error) -> anyhow::Error {
        Self::Refused(format!("{error:#}")).into()
    }
}

impl fmt::Display for Miss {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unexpected(what) => write!(to, "{what}"),
            Self::Refused(words) => write!(to, "the command failed: {words}"),
        }
    }
}

impl std::error::Error for Miss {}

#[track_caller]
fn note_line() {
    let line = Location::caller();
    if LINE.lock().replace(line) != Some(line) {
        tracing::warn!("LINE {line}");
    }
}

fn place() -> String {
    let line = LINE.lock().map(|line| format!("{}:{}", line.file(), line.line()));
    line.unwrap_or_else(|| "after the last line".into())
}
