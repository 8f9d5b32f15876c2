//! The commands that read a dump of the books: `init`, `genesis` and `root`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use rootbook_admin::{Cluster, Commitment, read_secret};
use rootbook_books::{Dump, Loading};
use rootbook_control::{Founded, Plan};
use rootbook_node::stop_signal;
use serde_json::json;

use super::NotationFlag;
use super::past::ClosedAtFlag;
use crate::input::in_file;
use crate::logging::show_warnings;
use crate::output::{Output, counted, note};
use crate::paths::DataFlag;

#[derive(Args)]
pub struct Init {
    /// Where the cluster folder goes. It must be missing or empty
    #[arg(value_name = "DIR")]
    path: PathBuf,
    /// Every balance, as CSV or JSON Lines; - for standard input
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The ledger secret, as 64 hex digits [default: a new one]
    #[arg(long, value_name = "F")]
    secret_file: Option<PathBuf>,
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    closed_at: ClosedAtFlag,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Init {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        show_warnings();
        let secret = self.secret_file.as_deref().map(read_secret).transpose()?;
        let (needs_genesis, has_hosts) = (self.plan.no_data, !self.plan.hosts.is_empty());
        let is_split = self.plan.ledger_ranges > 1;
        let genesis_time_ms = self.closed_at.of_genesis()?;
        let (path, plan) = (self.path.clone(), Plan { secret, genesis_time_ms, ..self.plan });
        let input = self.notation.open(&self.genesis)?;
        let init =
            move |loading| rootbook_control::init_with(&path, &plan, Dump::File(input), loading);
        let Founded { batch, root, entries } =
            interruptibly(init).await.map_err(|error| in_file(error, &self.genesis))?;

        let cluster = Cluster::open(&self.path)?;
        let places = cluster.store_section()?.places();
        let goes_along = match has_hosts && !places.store.is_outside() {
            true => ", a folder, which must go to the ledger nodes' machine with them",
            false => "",
        };
        let urls = cluster.proof_urls()?.into_iter().map(|(_, url)| url);
        let (urls, path): (Vec<_>, _) = (urls.collect(), self.path.display());
        let next = if needs_genesis && is_split {
            format!(
                "Next, for each worker: rootbook genesis {path}/ledger-N-worker-M FILE \
                 --secret-file {path}/exchange/secret"
            )
        } else if needs_genesis {
            format!("Next, on each ledger node's machine: rootbook genesis {path}/ledger-N FILE")
        } else if has_hosts {
            format!(
                "Next, copy each node's folder to the `host` in its node.toml, and there: \
                 rootbook node {path}/NAME"
            )
        } else {
            format!("Start it with: rootbook up {path}")
        };
        let apart = places.anchor.as_ref().map(|it| it.under(&self.path));
        let anchor = apart.map(|place| format!("\n  anchor  {place}")).unwrap_or_default();
        let text = format!(
            "Wrote {path}, with {} as batch {batch}.\n  root    {root}\n  proofs  {}\n  \
             store   {}{goes_along}{anchor}\n  \
             limits  none, so any amount is signed: see rootbook limits --help\n{next}",
            counted(entries, "entry", "entries"),
            if urls.is_empty() { "no servers".to_owned() } else { urls.join(" ") },
            places.store.under(&self.path),
        );
        let warnings = cluster.layout_warnings();
        warnings.iter().for_each(note);
        let fields = json!({
            "batch": batch, "root": root, "entries": entries, "urls": urls, "warnings": warnings,
        });
        output.print(fields, text)
    }
}

#[derive(Args)]
pub struct Genesis {
    /// The folder of a ledger node, or of a worker if it is split
    #[arg(value_name = "DIR/NAME")]
    node: PathBuf,
    /// The books that `init` was given, in any order; - for standard input
    file: PathBuf,
    /// The ledger secret, for a worker, whose folder has none and is left with none
    #[arg(long, value_name = "F")]
    secret_file: Option<PathBuf>,
    #[command(flatten)]
    data: DataFlag,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Genesis {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let input = self.notation.open(&self.file)?;
        let secret = self.secret_file.as_deref().map(read_secret).transpose()?;
        if let Some(data) = self.data.path() {
            rootbook_admin::require_new_ledger(&self.node, data).await?;
        }
        let make = move |loading| {
            rootbook_admin::make_genesis(
                &self.node,
                self.data.path(),
                secret,
                Dump::File(input),
                loading,
            )
        };
        print(interruptibly(make).await.map_err(|error| in_file(error, &self.file))?, output)
    }
}

#[derive(Args)]
pub struct Root {
    /// Every balance, as CSV or JSON Lines; - for standard input
    file: PathBuf,
    /// The ledger secret, as 64 hex digits
    #[arg(long, value_name = "F")]
    secret_file: PathBuf,
    /// Where a large dump is sorted, at 56 bytes a row [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    #[command(flatten)]
    notation: NotationFlag,
}

impl Root {
    pub fn run(self, output: Output) -> Result<ExitCode> {
        let secret = read_secret(&self.secret_file)?;
        let mut loading = Loading { show_progress: true, ..Loading::default() };
        loading.scratch = self.scratch.unwrap_or(loading.scratch);
        let found =
            rootbook_admin::root(Dump::File(self.notation.open(&self.file)?), &secret, &loading);
        print(found.map_err(|error| in_file(error.into(), &self.file))?, output)
    }
}

fn print(Commitment { root, entries }: Commitment, output: Output) -> Result<ExitCode> {
    let text = format!("{root}  {}", counted(entries, "entry", "entries"));
    output.print(json!({ "root": root, "entries": entries }), text)
}

/// On Ctrl-C, gives a load the time to clear away its unfinished folder.
async fn interruptibly<T: Send + 'static>(
    load: impl FnOnce(Loading) -> Result<T> + Send + 'static,
) -> Result<T> {
    let loading = Loading { show_progress: true, ..Loading::default() };
    let (interrupt, signal) = (loading.interrupt.clone(), stop_signal()?);
    let mut job = tokio::task::spawn_blocking(move || load(loading));
    tokio::select! {
        ended = &mut job => return ended?,
        () = signal => interrupt.store(true, Ordering::Relaxed),
    }
    match tokio::time::timeout(Duration::from_secs(10), job).await {
        Ok(ended) => ended?,
        Err(_) => bail!("interrupted; a folder named .draft-* may be left, and can be removed"),
    }
}
