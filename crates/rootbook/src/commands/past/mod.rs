//! Questions about past batches, and the arguments that they share.

pub(super) mod calendar;
mod following;
mod moment;
mod owed;
mod pins;
mod rebuild;
mod receipt;
mod reserves;
mod statement;
mod totals;
mod trust_file;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use jiff::Timestamp;
use rootbook_admin::{Cluster, OpenAuditor, Way};
use rootbook_client::trust_files::TrustFiles;
use rootbook_control::{Desk, earlier_trust_in};
use rootbook_history::{Past, PastError, Rebuild as Rebuilding};
use rootbook_protocol::{Account, BatchId, BatchNumber, Credential, Header, Trust};
use tracing::Level;

pub use self::calendar::ClosedAtFlag;
pub use self::moment::prove_at;
pub use self::pins::{Pin, Pins, Retention, Unpin};
pub use self::rebuild::Rebuild;
pub use self::statement::{Statement, verify_account_statement};
pub use self::totals::{Totals, verify_statement};
pub use self::trust_file::TrustFile;
use super::earlier_trust::{published_by, trust_files_at};
use crate::output::{note_at, time};

#[derive(Args)]
struct AskerFlags {
    /// The cluster folder
    #[arg(short, long, value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    #[arg(required_unless_present_any = ["auditor", "desk"])]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    own: MemberFlags,
}

#[derive(Args)]
pub struct MemberFlags {
    /// Ask as the open auditor that has this node folder, and not as the exchange
    #[arg(long, value_name = "FOLDER")]
    auditor: Option<PathBuf>,
    /// That auditor's data folder, if it runs with `node --data`
    #[arg(long, value_name = "PATH", requires = "auditor")]
    data: Option<PathBuf>,
    /// Ask as the support desk that has this folder
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["auditor", "offline"])]
    desk: Option<PathBuf>,
    /// Ask no node. The exchange reads its store. An auditor reads its own folder, where all but
    /// the newest totals need `settings.history_days`
    #[arg(long)]
    pub offline: bool,
}

/// Who asks about the past, and its way there.
pub struct Asker {
    pub past: Past,
    trust: Trust,
    identity: Identity,
}

enum Identity {
    Exchange(Cluster),
    Desk(Box<Desk>),
    Auditor { own: Box<OpenAuditor>, is_offline: bool },
}

impl AskerFlags {
    async fn open(&self) -> Result<Asker> {
        self.own.asker(self.cluster.as_deref()).await
    }

    /// Those that are `named`, or else the member's own.
    fn trust_files(&self, named: Option<&Path>) -> Result<TrustFiles> {
        named.map_or_else(|| self.own.trust_files(self.cluster.as_deref()), trust_files_at)
    }
}

impl MemberFlags {
    pub fn is_plain(&self) -> bool {
        self.auditor.is_none() && self.desk.is_none() && !self.offline
    }

    pub fn open(&self) -> Result<Option<OpenAuditor>> {
        self.auditor
            .as_deref()
            .map(|path| OpenAuditor::open(path, self.data.as_deref()))
            .transpose()
    }

    pub fn open_desk(&self) -> Result<Option<Desk>> {
        self.desk.as_deref().map(Desk::open).transpose()
    }

    /// The published files, as whoever asks knows them.
    pub fn trust_files(&self, cluster: Option<&Path>) -> Result<TrustFiles> {
        let (folder, own) = match (&self.desk, &self.auditor) {
            (Some(desk), _) => (desk.as_path(), Desk::open(desk)?.trust),
            (_, Some(auditor)) => {
                (auditor.as_path(), OpenAuditor::open(auditor, self.data.as_deref())?.trust)
            }
            _ => return published_by(&Cluster::open(cluster.context("give -c DIR")?)?),
        };
        Ok(TrustFiles::of_member(own, earlier_trust_in(folder)?))
    }

    /// The auditor or the desk if these flags name one, or else the exchange.
    pub async fn asker(&self, cluster: Option<&Path>) -> Result<Asker> {
        if let Some(desk) = self.open_desk()? {
            let past = desk.past()?;
            let trust = desk.trust.clone();
            return Ok(Asker { past, trust, identity: Identity::Desk(Box::new(desk)) });
        }
        let way = if self.offline { Way::Offline } else { Way::ThroughNodes };
        let Some(own) = self.open()? else {
            return Asker::exchange(Cluster::open(cluster.context("give -c DIR")?)?, way).await;
        };
        let past = own.past_by(way).await?;
        let trust = own.trust.clone();
        let identity = Identity::Auditor { own: Box::new(own), is_offline: self.offline };
        Ok(Asker { past, trust, identity })
    }
}

impl Asker {
    async fn exchange(cluster: Cluster, way: Way) -> Result<Self> {
        if !matches!(way, Way::Offline) {
            cluster.follow().await?;
        }
        let past = cluster.past_by(way).await?;
        Ok(Self { past, trust: cluster.trust()?, identity: Identity::Exchange(cluster) })
    }

    /// For evidence that ends with `header`.
    pub async fn credentials(
        &self,
        accounts: &[Account],
        header: &Header,
    ) -> Result<Vec<Credential>> {
        let (secret, key) = match &self.identity {
            Identity::Exchange(cluster) => cluster.issuing_keys()?,
            Identity::Desk(desk) => return desk.credentials(accounts, header).await,
            Identity::Auditor { .. } => bail!("--auditor takes the account's --proof-key"),
        };
        let ledger = self.trust.ledger;
        let issue = |account| Ok(Credential::issue(ledger, &secret, account, &key));
        rootbook_history::try_map_on_every_core(accounts.iter().cloned(), issue)
    }

    /// An auditor answers only from the history that it has accepted, whatever the relays now serve.
    async fn require_own(&self, header: &Header) -> Result<()> {
        let Identity::Auditor { own, is_offline: false } = &self.identity else { return Ok(()) };
        let signed = self.past.header(header.batch).await?;
        ensure!(signed.header == *header, PastError::Contradicted);
        own.require_same_history(&signed).await
    }

    async fn rebuild(&self, header: &Header) -> Result<Rebuilding> {
        self.require_own(header).await?;
        Ok(self.past.rebuild(header).await?)
    }
}

#[derive(Args)]
#[group(multiple = false)]
pub struct BatchFlags {
    /// The batch [default: the newest]
    #[arg(long, value_name = "N")]
    pub batch: Option<BatchNumber>,
    /// The batch with this id of the exchange's
    #[arg(long, value_name = "ID")]
    id: Option<BatchId>,
    /// The last batch that closed before this time, such as 2027-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", value_parser = calendar::parse_time)]
    pub at: Option<Timestamp>,
}

impl BatchFlags {
    pub fn naming(batch: BatchNumber) -> Self {
        Self { batch: Some(batch), id: None, at: None }
    }

    fn wants_newest(&self) -> bool {
        self.batch.is_none() && !self.needs_a_search()
    }

    pub fn needs_a_search(&self) -> bool {
        self.id.is_some() || self.at.is_some()
    }

    pub async fn find(&self, past: &Past) -> Result<Header> {
        Ok(match (self.batch, self.id, &self.at) {
            (Some(batch), ..) => past.header(batch).await?.header,
            (_, Some(id), _) => past.with_id(id).await?,
            (.., Some(at)) => moment::AT.last_before(past, *at).await?,
            _ => newest(past).await?,
        })
    }
}

/// A history lags while its disk or bucket takes no writes, and nothing in it shows that.
async fn newest(past: &Past) -> Result<Header> {
    let header = past.newest().await?;
    if past.is_offline() {
        let text = format!(
            "This history ends at batch {}, closed {}. Any later batch of the ledger is left out.",
            header.batch,
            time(header.time_ms)
        );
        note_at(Level::WARN, text);
    }
    Ok(header)
}

fn every_slice(rebuild: &Rebuilding) -> Vec<usize> {
    rebuild.published().header().slicing.all().slices().collect()
}

/// Shown only on a terminal.
fn progress(slices: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("rebuilding slice {pos} of {len} {wide_bar} {eta}");
    let bar = ProgressBar::new(slices as u64).with_style(style.expect("the template is valid"));
    bar.with_finish(indicatif::ProgressFinish::AndClear)
}

fn describe(header: &Header) -> String {
    let Header { batch, id, time_ms, post_root, .. } = header;
    format!("  batch     {batch} (id {id}), closed {}\n  root      {post_root}", time(*time_ms))
}
