//! Pins: one that was granted stays provable with its cosigners, and a batch that had receipts can
//! still get them for as long as it is kept.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IteratorRandom;
use rootbook_archive::{Command, Term};
use rootbook_client::prove::ProofServer;
use rootbook_io::Clock;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Role;

use super::shell::Operator;
use crate::books::SLOTS;
use crate::users::prove;

impl Operator<'_> {
    /// Some pins are first ordered for a moment, and extended afterwards.
    pub(super) async fn pin(&mut self) -> Result<()> {
        let head = self.world.observer.lock().head();
        let batch = head.saturating_sub(self.random.random_range(0..30));
        self.note_if_cosigned(head.saturating_sub(1)).await?;
        if self.random.random_bool(0.5) {
            let now_ms = self.shell.machine.unix_ms();
            let term = Term::between(now_ms, now_ms + self.random.random_range(500..4000));
            self.hold(batch, Some(term)).await?;
            self.pause(0..1500).await;
        }
        self.hold(batch, None).await?;
        self.notebook().pinned.insert(batch);
        Ok(())
    }

    async fn hold(&self, batch: u64, term: Option<Term>) -> Result<()> {
        self.cluster
            .change_policy(&Command::Hold { batch: BatchNumber(batch), term })
            .await
            .map(drop)
    }

    pub(super) async fn unpin(&mut self) -> Result<()> {
        let pinned = self.notebook().pinned.clone();
        let Some(batch) = pinned.into_iter().choose(&mut self.random) else { return Ok(()) };
        self.notebook().pinned.remove(&batch);
        self.cluster.change_policy(&Command::Release(BatchNumber(batch))).await.map(drop)
    }

    pub(super) async fn note_if_cosigned(&mut self, batch: u64) -> Result<()> {
        let servers = self.cluster.proof_servers()?;
        let (_, server) = servers.iter().choose(&mut self.random).context("there is no server")?;
        if self.require_cosigned(server, batch).await.is_ok() {
            self.notebook().cosigned.insert(batch);
        }
        Ok(())
    }

    pub(super) async fn check_pins(&mut self) -> Result<()> {
        if self.world.store.has_lost_history() {
            return Ok(());
        }
        let oldest = self.notebook().cosigned.first().copied();
        if let Some(batch) = oldest.filter(|_| !self.was_harmed(Role::Relay)) {
            let pinned = self.hold(batch, None).await;
            pinned.with_context(|| format!("batch {batch} had receipts, and cannot be pinned"))?;
            self.notebook().pinned.insert(batch);
        }
        let pinned = self.notebook().pinned.clone();
        for (name, server) in &self.cluster.proof_servers()? {
            for &batch in &pinned {
                let lost = || format!("{name} gives no receipt at pinned batch {batch}");
                prove(self.world, name, server, Some(batch), (0..SLOTS).collect())
                    .await
                    .with_context(lost)?;
                self.require_cosigned(server, batch).await.with_context(lost)?;
            }
        }
        Ok(())
    }

    async fn require_cosigned(&self, server: &ProofServer, batch: u64) -> Result<()> {
        let attested = server.root(Some(BatchNumber(batch)), 0, Duration::ZERO).await?;
        Ok(self.cluster.trust()?.check(&attested).map(drop)?)
    }
}
