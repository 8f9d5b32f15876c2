//! Finding the batches that a store has lost.

use anyhow::{Context, Result, ensure};
use rootbook_admin::store::if_founded;
use rootbook_migrate::SHOWN;
use rootbook_store::{Layer, Level, Life, Name, Policy};

use crate::{Recovery, verify_store};

impl Recovery {
    /// Reads the whole store, which may be in use, and names each hole.
    ///
    /// No gap is committed for an old one. That would give up a whole large block for one damaged
    /// part, and the other parts still prove their accounts.
    pub async fn require_whole_history(&self) -> Result<()> {
        let history = self.history()?;
        if if_founded(&history).await?.is_none() {
            return Ok(());
        }
        let read = verify_store(&history, self.trust()?.keyring()).await;
        let faults = read.context("not all history was read: run `rootbook check --store`")?.faults;
        let policy = history.current().await?.policy;
        let holes = Vec::from_iter(faults.iter().filter(|it| is_hole(it.name, &policy)));
        ensure!(
            holes.is_empty(),
            "some kept batches may not be whole, since {} of the store's objects are lost or damaged:{}\nCopy them from a backup. `rootbook check --store` lists them all",
            holes.len(),
            String::from_iter(holes.iter().take(SHOWN).map(|hole| format!("\n  {}", hole.error)))
        );
        Ok(())
    }
}

/// Whether batches are lost with it. A keeper makes the others again, or they only save time.
fn is_hole(name: Name, policy: &Policy) -> bool {
    match name {
        Name::Manifest(Layer::Snapshot(Life::Lasting, _) | Layer::Block(Level::Large, _))
        | Name::Assets(_) => true,
        Name::Fronts(batch) | Name::Batch(batch) => batch <= policy.merged(),
        _ => false,
    }
}
