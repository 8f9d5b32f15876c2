//! Questions about past batches, and the arguments that they share. `docs/regulators.md` is the guide.

mod calendar;
mod pins;
mod rebuild;
mod receipt;
mod totals;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use jiff::Timestamp;
use rootbook_admin::{Cluster, OpenAuditor};
use rootbook_history::{Past, Rebuild as Rebuilding};
use rootbook_io::Threads;
use rootbook_protocol::{BatchId, BatchNumber, Header, SigningKey, Trust};
use rootbook_rpc::Transport;
use tokio::sync::watch;

pub use self::calendar::ClosedAtFlag;
use self::calendar::unix_ms;
pub use self::pins::{Pin, Pins, Unpin};
pub use self::rebuild::Rebuild;
pub use self::totals::{Totals, verify_statement};
use crate::output::{note, time};

#[derive(Args)]
struct AskerFlags {
    /// The cluster folder
    #[arg(short, long, value_name = "DIR", env = "ROOTBOOK_CLUSTER")]
    #[arg(required_unless_present = "auditor")]
    cluster: Option<PathBuf>,
    /// Ask as the open auditor that has this node folder, and not as the exchange
    #[arg(long, value_name = "FOLDER")]
    auditor: Option<PathBuf>,
}

struct Asker {
    past: Past,
    transport: Transport,
    trust: Trust,
    standing: Standing,
}

enum Standing {
    Exchange(Cluster),
    Auditor(Box<SigningKey>),
}

impl AskerFlags {
    fn open(&self) -> Result<Asker> {
        let Some(folder) = &self.auditor else {
            return Asker::exchange(Cluster::open(
                self.cluster.as_deref().context("give -c DIR")?,
            )?);
        };
        let OpenAuditor { transport, trust, key } = OpenAuditor::open(folder)?;
        Asker::new(transport, trust, Standing::Auditor(Box::new(key)))
    }
}

impl Asker {
    fn exchange(cluster: Cluster) -> Result<Self> {
        Self::new(cluster.transport()?, cluster.trust()?, Standing::Exchange(cluster))
    }

    fn new(transport: Transport, trust: Trust, standing: Standing) -> Result<Self> {
        let live_trust = watch::channel(Arc::new(trust.clone())).1;
        let past = Past::new(Arc::new(Threads::new(0)?), transport.clone(), live_trust);
        Ok(Self { past, transport, trust, standing })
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
    at: Option<Timestamp>,
}

impl BatchFlags {
    pub fn needs_a_search(&self) -> bool {
        self.id.is_some() || self.at.is_some()
    }

    async fn find(&self, past: &Past) -> Result<Header> {
        Ok(match (self.batch, self.id, &self.at) {
            (Some(batch), ..) => past.header(batch).await?.header,
            (_, Some(id), _) => past.with_id(id).await?,
            (.., Some(at)) => {
                let now = Timestamp::now();
                ensure!(*at <= now, "--at: {at} is still to come");
                let (found, is_final) = past.before(unix_ms(*at), unix_ms(now)).await?;
                if !is_final {
                    note(
                        "no later batch is published yet, so one that is still in a spool may have closed before that time too",
                    );
                }
                found
            }
            _ => past.newest().await?,
        })
    }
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
