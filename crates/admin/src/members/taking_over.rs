//! Asks the feed servers how far an auditor has cosigned, so that no batch falls between it and the next.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_client::folder::polling;
use rootbook_feed::calls::{Cosigner, cosignatures_of, uncosigned_from};
use rootbook_io::Retry;
use rootbook_protocol::{Auditor, BatchNumber, PublicKey, Trust};
use rootbook_rpc::{Member, Peer, Roster};

use super::seats;
use crate::Cluster;

pub(super) const COSIGNING_PATIENCE: Duration = Duration::from_secs(5);

impl Cluster {
    /// The last batch that those whom `trust` ends at `newest` have cosigned, if another auditor takes
    /// over from them. Later ones closed while they were shut out, and only the successor can cosign those.
    ///
    /// It is never before `least`, the newest when they were still admitted. Up to there they may have
    /// cosigned another history, which the exchange's servers would not show.
    pub(super) async fn last_delivered(
        &self,
        trust: &Trust,
        names: &Roster,
        least: BatchNumber,
        newest: BatchNumber,
    ) -> Result<Option<BatchNumber>> {
        if trust.auditors.iter().all(|it| it.first_batch() != Some(seats::next(newest))) {
            return Ok(Some(newest));
        }
        let node_of = |key: PublicKey| names.admit(&key.0).map(|node| node.name);
        let going = Vec::from_iter(ending_at(trust, newest).filter_map(|it| node_of(it.key)));
        let mut servers = self.feed_peers()?;
        for batch in (least.0..=newest.0).rev().map(BatchNumber) {
            let held = join_all(servers.iter().map(|server| cosignatures_of(server, batch))).await;
            let mut answered = held.iter().map(Result::is_ok);
            // One that is silent would cost its time-out for each batch.
            servers.retain(|_| answered.next() == Some(true));
            let cosigners =
                held.into_iter().flatten().flatten().filter_map(|one| node_of(one.auditor));
            let cosigners = Vec::from_iter(cosigners);
            if going.iter().all(|node| cosigners.contains(node)) {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// The last batch that those whom `trust` ends at `end` have cosigned, if that is an earlier one,
    /// and the batches between could never get a receipt.
    pub(super) async fn stopped_short(
        &self,
        trust: &Trust,
        names: &Roster,
        end: BatchNumber,
    ) -> Result<Option<BatchNumber>> {
        if self.last_delivered(trust, names, end, end).await?.is_some() {
            return Ok(None);
        }
        let going = Vec::from_iter(ending_at(trust, end));
        let is_other = |auditor: &Auditor| going.iter().all(|it| it.name != auditor.name);
        let servers = self.feed_peers()?;
        let cosigners = cosigners_of(&servers, end).await;
        let has_cosigned = |it: &Auditor| is_other(it) && cosigners.contains(&it.key);
        if trust.can_be_met_by(|it| is_other(it) && it.last_batch.is_none() && it.counts_at(end))
            || self.trust()?.can_be_met_by(|it| has_cosigned(it) && it.counts_at(end))
        {
            return Ok(None);
        }
        let mut next_by_node = BTreeMap::new();
        for &Auditor { key, form, .. } in going {
            let Some(node) = names.admit(&key.0) else { continue };
            let slices = node.slices().unwrap_or(self.slicing()?.all());
            let cosigner = Cosigner { auditor: key, form, slices };
            let ask = |server| uncosigned_from(server, cosigner, BatchNumber::GENESIS..=end);
            let answers = join_all(servers.iter().map(ask)).await;
            // A server that has yet to see that batch knows of no gap there.
            let next = answers.into_iter().flatten().filter(|next| *next <= end).max();
            let of_node = next_by_node.entry(node.name).or_default();
            *of_node = next.max(*of_node);
        }
        let next = next_by_node.into_values().min().flatten();
        let next =
            next.context("no feed server says how far it has cosigned: give --last-batch")?;
        Ok(Some(next.saturating_sub(1)).filter(|last| *last < end))
    }

    /// `status` has one row for both of an auditor's keys, and the one that stays cosigns no batch from
    /// before it joined.
    pub(super) async fn until_other_key_cosigns(
        &self,
        going: Option<PublicKey>,
        batch: BatchNumber,
    ) -> Result<()> {
        let roster = self.roster()?;
        let Some(Member { name, key, .. }) = going.and_then(|key| roster.admit(&key.0)) else {
            return Ok(());
        };
        let Some(staying) = roster.without_keys(&[key]).named(&name).map(|it| PublicKey(it.key))
        else {
            return Ok(());
        };
        let servers = self.feed_peers()?;
        let mut retry = Retry::every(polling::PERIOD).within(COSIGNING_PATIENCE);
        loop {
            if cosigners_of(&servers, batch).await.contains(&staying) {
                return Ok(());
            }
            ensure!(
                retry.again().await,
                "the other key of {name} has not cosigned batch {batch}: start its node, and run this \
                 again once that has caught up. If this key has leaked, give --stolen --last-batch"
            );
        }
    }

    fn feed_peers(&self) -> Result<Vec<Peer>> {
        let transport = self.transport()?;
        Ok(transport.roster().feed_servers().map(|it| transport.peer(&it.name)).collect())
    }
}

fn ending_at(trust: &Trust, end: BatchNumber) -> impl Iterator<Item = &Auditor> {
    trust.auditors.iter().filter(move |it| it.last_batch == Some(end) && it.counts_at(end))
}

async fn cosigners_of(servers: &[Peer], batch: BatchNumber) -> Vec<PublicKey> {
    let held = join_all(servers.iter().map(|server| cosignatures_of(server, batch))).await;
    held.into_iter().flatten().flatten().map(|one| one.auditor).collect()
}
