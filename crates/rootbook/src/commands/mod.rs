//! One module for each family of subcommands, and the arguments that they share.

mod anchor;
mod auditor;
mod backup;
mod books;
mod can_stop;
mod certificates;
mod check;
mod control;
mod desk;
mod dismiss;
mod earlier_trust;
mod explain;
mod feed_servers;
mod flows;
mod heads;
mod issue;
mod join;
mod jump;
mod kafka;
mod keepers;
mod ledger;
mod limits;
mod link_service;
mod links;
mod max_rows;
mod monitor;
mod past;
mod prove;
mod prover;
mod reconcile;
mod run;
mod signing_key;
mod sites;
mod split;
mod split_keys;
mod spool;
mod status;
mod stream;
mod submit;
mod table;
mod threads;
mod trace;
mod upgrade;
mod verify;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use rootbook_admin::{Cluster, Site};
use rootbook_books::{Columns, DecimalMark, Input};
use rootbook_control::{Control, Needs};

pub use self::run::Node;
pub use self::table::Command;
pub use self::threads::on_every_core;
use crate::input::name_of;
use crate::output::note;

#[derive(Args)]
struct ClusterFlag {
    /// The cluster folder
    #[arg(short = 'c', long = "cluster", value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    path: PathBuf,
}

impl ClusterFlag {
    fn open(&self) -> Result<Cluster> {
        Cluster::open(&self.path)
    }

    fn control(&self) -> Result<Control> {
        Control::open(&self.path)
    }

    /// Makes a change of members, and says on standard error who has yet to hear of it.
    async fn change<T>(&self, change: impl AsyncFnOnce(&Control) -> Result<T>) -> Result<T> {
        self.change_if(Needs::Anchor, change).await
    }

    /// For a change that shuts nobody out.
    async fn admit<T>(&self, change: impl AsyncFnOnce(&Control) -> Result<T>) -> Result<T> {
        self.change_if(Needs::AnchorOnceStarted, change).await
    }

    async fn change_if<T>(
        &self,
        needs: Needs<'_>,
        change: impl AsyncFnOnce(&Control) -> Result<T>,
    ) -> Result<T> {
        crate::logging::show_warnings();
        let cluster = self.control()?;
        let warned = cluster.layout_warnings();
        let (changed, unreached) = cluster.change_if(needs, change).await?;
        cluster.layout_warnings().iter().filter(|it| !warned.contains(it)).for_each(note);
        if !unreached.is_empty() {
            let names = unreached.join(", ");
            note(format_args!(
                "The change has not reached {names}. A node fetches it once it runs."
            ));
        }
        Ok(changed)
    }
}

#[derive(Args)]
struct StolenDelegateFlag {
    /// Its key has leaked: void every statement that it signed
    #[arg(long)]
    stolen: bool,
}

impl StolenDelegateFlag {
    fn advice(&self) -> &'static str {
        if self.stolen { " Publish trust.json and earlier-trust/ again." } else { "" }
    }
}

#[derive(Args)]
struct SiteFlag {
    /// The site that its machine is in, unless that is known already
    #[arg(long, value_name = "SITE")]
    site: Option<Site>,
}

impl SiteFlag {
    async fn place<T>(
        &self,
        cluster: &Control,
        at: &str,
        put: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        cluster.in_site(self.site.as_ref(), at, put).await
    }
}

#[derive(Args)]
struct NotationFlag {
    /// Settles amounts such as 1,234 [default: what the file's other amounts use]
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<Mark>,
    #[command(flatten)]
    columns: ColumnsFlag,
}

#[derive(Args)]
struct ColumnsFlag {
    /// Which column is which: account=NAME,asset=NAME, and change=NAME or balance=NAME. The others are
    /// then ignored
    #[arg(long, value_name = "ROLE=NAME,...")]
    columns: Option<Columns>,
}

impl ColumnsFlag {
    fn get(&self) -> Columns {
        self.columns.clone().unwrap_or_default()
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum Mark {
    Point,
    Comma,
}

/// No list of names is whole, so a person sees what was dropped.
fn note_ignored(names: &[String]) {
    crate::output::note(format_args!("ignored columns: `{}`", names.join("`, `")));
}

impl NotationFlag {
    fn mark(&self) -> Option<DecimalMark> {
        self.decimal_mark.map(|mark| match mark {
            Mark::Point => DecimalMark::Point,
            Mark::Comma => DecimalMark::Comma,
        })
    }

    fn open(&self, path: &Path) -> Result<Input> {
        let input = Input::open(path).with_context(|| name_of(path))?;
        Ok(self.apply(input).telling_ignored(note_ignored))
    }

    fn apply(&self, input: Input) -> Input {
        input.with_decimal_mark(self.mark()).with_columns(self.columns.get())
    }
}
