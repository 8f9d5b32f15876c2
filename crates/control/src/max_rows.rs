//! Raising the most rows that a running ledger takes in one batch.
//!
//! A node shares out its memory when it starts, for a window of the largest batches. So nodes are
//! told first, and the ledger's limit rises once they have restarted.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rootbook_admin::cluster::{EXCHANGE, TERMS, Terms};
use rootbook_client::status::status;
use rootbook_client::submit::MAX_ROWS;
use rootbook_rpc::{NodeStatus, Role};
use rootbook_store::History;
use serde::Serialize;
use tokio::time::timeout;
use toml_edit::{DocumentMut, Item, Table, TableLike, value};

use crate::files::{self, Readers};
use crate::{Control, folder};

/// Each raised limit names an object here, for a restore that has neither a log nor the anchor.
const STORED_LIMITS: &str = "forever/max-rows/";
const STORING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Raising {
    OnceNodesAreSized,
    /// A node that is sized for less stays right, but may spill to its disk and be slow.
    Now,
}

#[derive(Debug, Serialize)]
pub struct Raised {
    /// The limit in force.
    pub max_rows: u32,
    pub edited: Vec<PathBuf>,
    /// The servers that run, and are sized for fewer rows than were asked for.
    pub to_restart: Vec<String>,
}

impl Control {
    /// The ledger's limit, which this folder then has too.
    pub async fn learn_max_rows(&self) -> Result<u32> {
        let max_rows = self.submitter()?.max_rows().await;
        self.note_max_rows(max_rows.context("no ledger node leads, so the limit is unknown")?)
    }

    /// Safe to repeat.
    pub async fn raise_max_rows(&self, rows: u32, raising: Raising) -> Result<Raised> {
        ensure!(rows <= MAX_ROWS, "no ledger takes more than {MAX_ROWS} rows in a batch");
        let admin = self.admin_submitter()?;
        let mut max_rows = self.learn_max_rows().await?;
        ensure!(
            rows >= max_rows,
            "the limit is {max_rows} and cannot fall, since any saved batch may be sent again"
        );
        let edited = self.size_nodes(rows)?;
        let is_small = |node: &NodeStatus| node.largest_batch.is_some_and(|it| it < rows.into());
        let nodes = status(&self.transport()?).await.nodes;
        let to_restart = Vec::from_iter(nodes.into_iter().filter(is_small).map(|node| node.name));
        if rows > max_rows && (to_restart.is_empty() || raising == Raising::Now) {
            let raised = admin.raise_max_rows(rows).await;
            let raised = raised.context("the ledger has not confirmed it, so run this again")?;
            max_rows = self.note_max_rows(raised)?;
        }
        if max_rows == rows {
            // An outage of the store must not keep a large batch out.
            let storing = async { store_limit(&self.history()?, rows).await };
            if let Err(error) = async { timeout(STORING_PATIENCE, storing).await? }.await {
                tracing::warn!(
                    "cannot note the limit in the store, so run this again where that is in reach: {error:#}"
                );
            }
        }
        Ok(Raised { max_rows, edited, to_restart })
    }

    /// This folder may be a copy from before the limit rose, and is then put right, since the exchange's
    /// commands go by it. The caller holds its lock.
    pub async fn max_rows_to_restore(&self) -> Result<u32> {
        let stored = stored_limit(&self.history()?).await?;
        self.write_max_rows(self.max_rows()?.max(stored.unwrap_or(0)))
    }

    fn note_max_rows(&self, max_rows: u32) -> Result<u32> {
        let _alone = self.lock()?;
        self.write_max_rows(max_rows)
    }

    fn write_max_rows(&self, max_rows: u32) -> Result<u32> {
        let terms = self.terms()?;
        if terms.max_rows != max_rows {
            let text = toml::to_string(&Terms { max_rows, ..terms })?;
            self.folder(EXCHANGE).write(TERMS, text, Readers::Anyone)?;
        }
        Ok(max_rows)
    }

    /// Gives the files that it has changed.
    fn size_nodes(&self, rows: u32) -> Result<Vec<PathBuf>> {
        let _alone = self.lock()?;
        let roster = self.roster()?;
        let has_tree = |name: &String| {
            roster.named(name).is_some_and(|it| !matches!(it.role, Role::Keeper | Role::Relay))
        };
        let mut edited = Vec::new();
        for name in self.nodes()?.into_iter().filter(has_tree) {
            let path = self.folder(&name).file(folder::CONFIG);
            if let Some(text) = files::parse(&path, |text| sized_for(text, rows))? {
                files::replace(&path, text, Readers::Anyone)?;
                edited.push(path);
            }
        }
        Ok(edited)
    }
}

/// For a store that is moved.
pub async fn copy_stored_limit(from: &History, to: &History) -> Result<()> {
    match stored_limit(from).await? {
        Some(rows) => store_limit(to, rows).await,
        None => Ok(()),
    }
}

async fn store_limit(history: &History, rows: u32) -> Result<()> {
    let name = format!("{STORED_LIMITS}{rows}");
    let text = "A batch may have this many rows.\n".into();
    let _or_stored_before = history.patient().objects().create(&name, text).await?;
    Ok(())
}

async fn stored_limit(history: &History) -> Result<Option<u32>> {
    let names = history.patient().objects().list(STORED_LIMITS, None, usize::MAX).await;
    let names = names.context("cannot read the limit on rows in the store")?;
    let limits = names.iter().filter_map(|name| name.strip_prefix(STORED_LIMITS)?.parse().ok());
    Ok(limits.filter(|&rows: &u32| rows <= MAX_ROWS).max())
}

/// A `node.toml` with its comments kept. `None` if it is sized for that many rows already.
fn sized_for(config: &str, rows: u32) -> Result<Option<String>> {
    const SETTING: &str = "largest_batch";
    let mut document: DocumentMut = config.parse()?;
    let mut table: &mut dyn TableLike = document.as_table_mut();
    for name in ["settings", "replica", "store"] {
        let mut new = Table::new();
        new.set_implicit(true);
        if !table.contains_key(name) {
            table.insert(name, Item::Table(new));
        }
        let inner = table.get_mut(name).and_then(Item::as_table_like_mut);
        table = inner.with_context(|| format!("`{name}` is not a table"))?;
    }
    let usual = rootbook_engine::Settings::default().largest_batch as i64;
    if table.get(SETTING).and_then(Item::as_integer).unwrap_or(usual) >= rows.into() {
        return Ok(None);
    }
    table.insert(SETTING, value(i64::from(rows)));
    Ok(Some(document.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_setting_is_raised_however_the_file_spells_its_tables() {
        for settings in [
            "",
            "[settings.replica.store]\nlargest_batch = 7\n",
            "[settings]\nreplica.store.memory_mib = 7\n",
            "settings = { replica = {} }\n",
        ] {
            let config = format!("# Ours\nname = 'ledger-1'\n{settings}");
            let edited = sized_for(&config, 200_000).unwrap().unwrap();
            let read: toml::Table = edited.parse().unwrap();
            assert_eq!(read["settings"]["replica"]["store"]["largest_batch"], 200_000.into());
            assert!(edited.starts_with("# Ours\n"));
            assert_eq!(edited.contains("memory_mib = 7"), config.contains("memory_mib"));
            assert_eq!(sized_for(&edited, 150_000).unwrap(), None);
        }
    }
}
