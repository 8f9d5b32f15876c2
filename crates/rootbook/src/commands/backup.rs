//! `backup` and `restore`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use rootbook_admin::{Platform, RealPlatform, Way, read_trust_with_retired_keys};
use rootbook_books::read_batch;
use rootbook_exchange::spool;
use rootbook_node::stop_signal;
use rootbook_objects::Location;
use rootbook_protocol::{BatchId, Root};
use rootbook_recovery::{
    BackingUp, Depth, Recovery, Restored, RestoredAs, Restoring, SegmentsBy, Unconfirmed,
    verify_backup,
};
use rootbook_rpc::SignedRecord;
use rootbook_store::Unmended;
use tokio::time::{Instant, sleep};

use super::{ClusterFlag, NotationFlag};
use crate::input::{name_of, read_some_headers};
use crate::logging::show_warnings;
use crate::output::{Output, counted, time};
use crate::paths::FolderOrBucket;

const FOLLOW_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// How often `--follow` does all that a single run does.
const FULL_RUN_PERIOD: Duration = Duration::from_secs(3600);

#[derive(Args)]
struct PatienceFlag {
    /// How long to wait for nodes that do not answer, or do not get further
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    timeout: u32,
}

impl PatienceFlag {
    fn get(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }
}

#[derive(Args)]
pub struct Backup {
    /// A new or empty folder, a bucket such as s3://BUCKET/PREFIX, or an earlier backup to bring up
    /// to date
    #[arg(value_name = "BACKUP", value_parser = FolderOrBucket)]
    place: Location,
    /// The cluster folder
    #[arg(
        short,
        long,
        value_name = "DIR",
        env = "ROOTBOOK_CLUSTER",
        required_unless_present = "verify"
    )]
    cluster: Option<PathBuf>,
    /// Only check every byte of the backup, with no cluster
    #[arg(long, conflicts_with = "timeout")]
    verify: bool,
    /// The trust file to check it against [default: the cluster folder's, or else the backup's own]
    #[arg(long, value_name = "FILE", requires = "verify")]
    trust: Option<PathBuf>,
    /// Keep running, and copy each batch as it is stored
    #[arg(long, conflicts_with = "verify")]
    follow: bool,
    /// Also check every byte of the backup, and copy again what is damaged
    #[arg(long, conflicts_with_all = ["verify", "follow"])]
    mend: bool,
    /// After an `unpin` or a shorter `retention --keep`, remove for good what the store no longer keeps
    #[arg(long, conflicts_with_all = ["verify", "follow"])]
    drop_older: bool,
    /// Read the store itself, which needs its keys, and no node. A ledger node is only asked whether that
    /// store is still in use
    #[arg(long, conflicts_with = "verify")]
    offline: bool,
    /// While the ledger is stopped, the last id that the exchange was told is saved. The store must end with it
    #[arg(long, value_name = "N", requires = "offline", conflicts_with = "follow")]
    last_saved_id: Option<BatchId>,
    #[command(flatten)]
    patience: PatienceFlag,
}

impl Backup {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        show_warnings();
        let Some(cluster) = self.cluster.as_ref().filter(|_| !self.verify) else {
            let trust = match (&self.trust, &self.cluster) {
                (Some(path), _) => Some(read_trust_with_retired_keys(path)?),
                (None, Some(cluster)) => Some(Recovery::open(cluster)?.trust()?),
                (None, None) => None,
            };
            let platform: Arc<dyn Platform> = Arc::new(RealPlatform);
            return self.print(verify_backup(&platform, &self.place, trust).await?, output);
        };
        let cluster = Recovery::open(cluster)?;
        let way = if self.offline { Way::Offline } else { Way::ThroughNodes };
        let mut backing_up = cluster.backing_up(&self.place, way).await?;
        if self.drop_older {
            backing_up.drop_older();
        }
        if let Some(id) = self.last_saved_id {
            backing_up.expect_last(id);
        }
        if !self.follow {
            let depth = if self.mend { Depth::Everything } else { Depth::Newest };
            return self.print(backing_up.finish(depth, self.patience.get()).await?, output);
        }
        let following = async {
            loop {
                if let Err(error) = self.follow_for_a_period(&mut backing_up, output).await {
                    tracing::warn!("the backup will try again: {error:#}");
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        };
        tokio::select! {
            () = stop_signal()? => Ok(ExitCode::SUCCESS),
            never = following => never,
        }
    }

    async fn follow_for_a_period(
        &self,
        backing_up: &mut BackingUp<'_>,
        output: Output,
    ) -> Result<()> {
        let end = Instant::now() + FULL_RUN_PERIOD;
        match backing_up.finish(Depth::Newest, self.patience.get()).await {
            // Trying again at once would read the whole backup every few seconds.
            Err(error) if error.is::<Unconfirmed>() => tracing::warn!("{error}"),
            finished => _ = self.print(finished?, output)?,
        }
        while Instant::now() < end {
            sleep(FOLLOW_PAUSE).await;
            backing_up.copy_more().await?;
        }
        Ok(())
    }

    fn print(&self, backup: rootbook_recovery::Backup, output: Output) -> Result<ExitCode> {
        let text = format!(
            "{} holds batch {} of {}: {}, root {}",
            self.place,
            backup.batch,
            time(backup.time_ms),
            counted(backup.entries, "entry", "entries"),
            backup.root
        );
        output.print(backup, text)
    }
}

#[derive(Args)]
#[command(mut_arg("decimal_mark", |flag| flag.requires("batch")))]
#[command(mut_arg("columns", |flag| flag.requires("batch")))]
pub struct Restore {
    #[command(flatten)]
    cluster: ClusterFlag,
    /// A backup, or a stopped ledger node's folder, for what the store has lost
    #[arg(value_name = "BACKUP", value_parser = FolderOrBucket)]
    backup: Option<Location>,
    /// Only show that a restore would reach the newest root. It changes nothing, and the ledger may
    /// be running
    #[arg(
        long,
        conflicts_with_all = ["no_data", "absent", "headers", "accept_damaged_log", "accept_gap", "last_saved_id"]
    )]
    drill: bool,
    /// Leave the entries out of the nodes' folders. Each reads its own from the store as it starts
    #[arg(long)]
    no_data: bool,
    /// Go on without an answer from these nodes. If a follower holds a later header, or a ledger
    /// node still runs, the history forks. An anchor in a bucket needs no such word. With
    /// `store`, surviving ledger nodes go on while the store is away
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    absent: Vec<String>,
    /// Signed headers that the history must include: a receipt, or an auditor's heads
    #[arg(long, value_name = "FILE")]
    headers: Vec<PathBuf>,
    /// The file that was submitted for a batch whose delta is lost. Repeat it, oldest first
    #[arg(long, value_name = "FILE")]
    batch: Vec<PathBuf>,
    /// Go on without what a surviving disk's log held past its damage. If a batch was published
    /// there, the history forks
    #[arg(long)]
    accept_damaged_log: bool,
    /// Take the entries from the proof servers, though the batches just before theirs are lost. Those
    /// can then never be proved again
    #[arg(long)]
    accept_gap: bool,
    /// The last id that the exchange was told is saved. Of the batches that only a surviving disk's
    /// log holds, those up to it are applied, and no others
    #[arg(long, value_name = "N")]
    last_saved_id: Option<BatchId>,
    /// The root that the exchange was told for that id. No batch is taken from a log alone without it
    #[arg(long, value_name = "HEX", requires = "last_saved_id")]
    last_saved_root: Option<Root>,
    #[command(flatten)]
    notation: NotationFlag,
    #[command(flatten)]
    patience: PatienceFlag,
}

impl Restore {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        show_warnings();
        let cluster = Recovery::open(&self.cluster.path)?;
        let mut restoring = Restoring {
            backup: self.backup.clone(),
            segments_by: if self.no_data { SegmentsBy::EachNode } else { SegmentsBy::Restore },
            absent: self.absent.into_iter().collect(),
            headers: Vec::new(),
            lost_batches: Vec::new(),
            accepts_damaged_log: self.accept_damaged_log,
            accepts_gap: self.accept_gap,
            last_saved_id: self.last_saved_id,
            last_saved_root: self.last_saved_root,
            patience: self.patience.get(),
        };
        for path in &self.headers {
            restoring.headers.extend(read_some_headers(path)?);
        }
        for path in &self.batch {
            let spooled = path.file_name().and_then(|name| spool::Name::parse(name.to_str()?));
            let mark = spooled.and_then(|name| name.decimal_mark()).or(self.notation.mark());
            let file =
                read_batch(self.notation.open(path)?.with_decimal_mark(mark), cluster.max_rows()?);
            restoring.lost_batches.push(file.with_context(|| name_of(path))?.rows);
        }
        if self.drill {
            let has_backup = restoring.backup.is_some();
            let drilled = cluster.drill(restoring).await?;
            let rootbook_recovery::Backup { batch, id, root, entries, .. } = drilled.at;
            let entries = counted(entries, "entry", "entries");
            let of_backup = match has_backup {
                true => format!(" The backup alone reaches batch {}.", drilled.backup_batch),
                false => String::new(),
            };
            let text = format!(
                "A restore would reach batch {batch} (id {id}, root {root}) with {entries}.{of_backup} Nothing was changed."
            );
            return output.print(drilled, text);
        }
        let source = if restoring.backup.is_some() { "a backup" } else { "a store" };
        let absent = Vec::from_iter(restoring.absent.iter().cloned()).join(",");
        let restored = cluster.restore(restoring).await?;
        let section = cluster.store_section()?;
        let base = section.base(cluster.path());
        let mut text = next_steps(&restored, source);
        if !absent.is_empty() && restored.way == RestoredAs::NewNodes {
            text += &format!(
                "\nIf the ledger nodes then wait for witnesses, run: rootbook dismiss -c {} {absent}",
                self.cluster.path.display()
            );
        }
        let has_limits = |it: SignedRecord| it.rules().is_some_and(|it| !it.limits.is_empty());
        if restored.way != RestoredAs::SameLog
            && cluster.records().newest()?.is_some_and(has_limits)
        {
            text +=
                "\nEvery approval has ended. Have any batch that still needs one approved again.";
        }
        if !restored.ids_only_in_log.is_empty() {
            let ids = Vec::from_iter(restored.ids_only_in_log.iter().map(BatchId::to_string));
            text += &format!(
                "\nOnly an old disk's log held these ids, which lead to the root that you gave: {}.",
                ids.join(", ")
            );
        }
        if let Some(given) = self.last_saved_id.filter(|&given| given < restored.at.id) {
            text += &format!(
                "\nBatches after id {given} were saved too, up to id {}. Do not send their rows under new ids.",
                restored.at.id
            );
        }
        if base != cluster.path() {
            text += &format!(
                "\nKeep `{}`: the ledger goes on using that store, since {} has none.",
                section.places().store.under(&base),
                self.cluster.path.display()
            );
        }
        let Some(backup) = &self.backup else { return output.print(restored, text) };
        if cluster.has_parted_from(backup).await.unwrap_or(false) {
            text += &format!(
                "\nKeep {backup}, but take later backups in an empty place, and change any timer: this store cannot bring it up to date."
            );
        }
        text += "\nDo not wait for this command, which now reads the whole store and mends it from the backup.";
        let code = output.print(restored, text)?;
        // Last, so that no ledger stays stopped while years of history are read.
        mend_store(&cluster, backup).await;
        Ok(code)
    }
}

/// The ledger is restored, so what is wrong with its past only warns.
async fn mend_store(cluster: &Recovery, backup: &Location) {
    const ADVICE: &str = "Keep the backup, and run `rootbook check --store`";
    let unread = match cluster.mend_store_from(backup).await {
        Ok(Unmended { faults, unread }) => {
            if let Some(first) = faults.first() {
                tracing::warn!(
                    "the backup cannot mend {} of the store's objects. First, {}. {ADVICE}",
                    faults.len(),
                    first.error
                );
            }
            unread.into_iter().next().map(anyhow::Error::from)
        }
        Err(error) => Some(error),
    };
    if let Some(error) = unread {
        tracing::warn!("not all of the store was read: {error:#}. {ADVICE}");
    }
}

fn next_steps(restored: &Restored, source: &str) -> String {
    const NEW_KEYS: &str = "copy exchange/, monitor/ and backup/ to wherever they are used, and destroy the old copies.\n\
        From now on a PUT, as from curl, needs a new ticket. The first is fenced: add the \
        ticket= from its answer to every later call. The commands and libraries need nothing.";
    let rootbook_recovery::Backup { batch, id, root, .. } = restored.at;
    let reached = format!("Restored to batch {batch} (id {id}, root {root})");
    let ledgers = restored.ledgers.join(", ");
    let mut going_on = format!("{reached}.\nThe ledger takes batches again, on {ledgers}.");
    if !restored.given_up.is_empty() {
        going_on += &format!(
            "\nGiven up for good: {}. Add others soon, with `rootbook ledger add`.",
            restored.given_up.join(", ")
        );
    }
    match restored.way {
        RestoredAs::SameLog => going_on,
        RestoredAs::NewLog => format!(
            "{going_on}\nThe survivors have begun a new log, and the exchange has a new key. So {NEW_KEYS}"
        ),
        RestoredAs::NewNodes => format!(
            "{reached} from {source} of batch {}.\nStart {ledgers}, after copying each folder to its \
             machine. They and the exchange have new keys, so {NEW_KEYS}",
            restored.backup_batch
        ),
    }
}
