//! Once the cluster is whole again, reads the past back from the store.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rootbook_admin::{Cluster, Way};
use rootbook_checker::record::{Command, Event, Hex, Purpose, Rebuilt};
use rootbook_checker::spec::Claim;
use rootbook_history::{Entry, Past};
use rootbook_protocol::BatchNumber;
use rootbook_recovery::check_store;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::shared::Clients;

/// Enough for every batch of a run with the defaults.
const MOST_ENTRIES_REBUILT: u64 = 30_000_000;
const MOST_BATCHES_REBUILT: u64 = 1500;
const AT_ONCE: usize = 4;
const PAUSE: Duration = Duration::from_millis(500);

impl Clients {
    /// Waits for the ledger nodes to mend the store.
    pub async fn check_store(&self, cluster: &Cluster, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        loop {
            let began = self.recorder.now();
            let (is_sound, output) = match check_store(cluster.path()).await {
                Ok(checked) => (checked.damage.is_empty(), serde_json::to_string(&checked)?),
                Err(failure) => (false, format!("{failure:#}")),
            };
            if is_sound || Instant::now() > deadline {
                return self.recorder.event(Event::Command(Command {
                    purpose: Purpose::CheckStore,
                    span: self.recorder.since(began),
                    exit: Some((!is_sound).into()),
                    output,
                }));
            }
            sleep(PAUSE).await;
        }
    }

    /// Rebuilds every batch through the nodes, or an even sample if there are too many.
    pub async fn rebuild_history(&self, cluster: &Cluster, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        let past = cluster.past_by(Way::ThroughNodes).await?;
        let affordable = MOST_ENTRIES_REBUILT / self.recorder.setup.books.entries.max(1);
        let count = affordable.min(MOST_BATCHES_REBUILT).min(self.head() + 1);
        eprintln!("rebuilding {count} batches from the store");
        let batches = (0..count).map(|place| self.head() - place * (self.head() + 1) / count);
        let rebuild = async |batch| loop {
            let began = self.recorder.now();
            let root = root_of_entries(&past, batch).await.map_err(|why| format!("{why:#}"));
            let is_rebuilt = root.is_ok();
            let span = self.recorder.since(began);
            self.recorder.event(Event::Rebuilt(Rebuilt { batch, span, root }))?;
            if is_rebuilt || Instant::now() > deadline {
                return anyhow::Ok(is_rebuilt);
            }
            sleep(PAUSE).await;
        };
        let mut rebuilds = stream::iter(batches).map(rebuild).buffer_unordered(AT_ONCE);
        // One lost batch fails the run, and each further one would cost a time-out.
        while rebuilds.try_next().await? == Some(true) {}
        Ok(())
    }
}

/// By the checker's own hashing.
async fn root_of_entries(past: &Past, batch: u64) -> Result<Hex> {
    let header = past.header(BatchNumber(batch)).await?.header;
    let rebuild = past.rebuild(&header).await?;
    let slices = rebuild.slices(header.slicing.all().slices().collect(), |_| Vec::<Entry>::new());
    let entries = slices.map_ok(|(_, entries)| entries).try_concat().await?;
    let assets = rebuild.assets().clone();
    let claim = move |(_, record): Entry| {
        let asset = assets.get(record.asset).context("an entry has an unknown asset")?;
        Ok(Claim::new(&record.tag.0, record.amount.0, asset.as_str()))
    };
    let hashing = spawn_blocking(move || {
        let claims = entries.into_iter().map(claim).collect::<Result<_>>()?;
        Ok(Hex(rootbook_checker::root_of(claims).into()))
    });
    hashing.await?
}
