//! Taking batches from the followers, when nothing else has their deltas.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rootbook_feed::MAX_HEADERS;
use rootbook_follower::auditor::kept_header;
use rootbook_io::ReadOnlyDisk;
use rootbook_protocol::{BatchNumber, Header, SignedHeader};
use rootbook_store::Life;

use super::Restore;
use crate::chain::{Chain, own_keys};
use crate::trees::{Front, Trees};
use crate::witnesses::Witnesses;

const COPY_A_FOLDER: &str = ". An open auditor or a stopped proof server may have it: copy its data/last-batches to the same place in its folder here";

impl Restore<'_> {
    /// Brings `chain` as near to `last` as the trees reach. If a gap lies before them that the operator
    /// has not accepted, it gives advice.
    pub(super) async fn take_from_trees(
        &self,
        chain: &mut Chain,
        last: BatchNumber,
        witnesses: &Witnesses,
    ) -> Result<Option<String>> {
        let own = chain.newest().batch();
        if own >= last {
            return Ok(None);
        }
        let trees = Trees::find(self.cluster).await?;
        let Some(base) = trees.first_delta(own + 1).map(|first| first - 1) else {
            return Ok(Some(COPY_A_FOLDER.to_owned()));
        };
        if base > own && !self.restoring.accepts_gap {
            return Ok(Some(advice(own, base)));
        } else if base > own {
            self.cross_gap(chain, &trees, base, witnesses).await?;
        }
        let check = |header: &Header| self.require_no_rival(header, witnesses);
        trees.lengthen(chain, last, &self.cluster.secret()?, check).await;
        Ok(None)
    }

    /// A follower may have followed a thief. The chain must later reach whatever vouches here.
    fn require_no_rival(&self, header: &Header, witnesses: &Witnesses) -> Result<()> {
        let anchored = witnesses.anchored.get(header.batch);
        ensure!(
            anchored.is_none_or(|anchored| anchored.header == header.hash()),
            "the anchor has another header for batch {}",
            header.batch
        );
        let seen = self.cluster.seen()?.map(|seen| seen.header.batch);
        ensure!(
            Some(header.batch) <= seen.max(witnesses.anchored.newest())
                || !self.cluster.trust()?.keyring().is_stolen(header.key_id),
            "a stolen key signed batch {}, and neither the anchor nor the exchange knows of it",
            header.batch
        );
        Ok(())
    }

    async fn cross_gap(
        &self,
        chain: &mut Chain,
        trees: &Trees,
        base: BatchNumber,
        witnesses: &Witnesses,
    ) -> Result<()> {
        ensure!(
            self.survivors.is_none(),
            "the surviving ledger nodes cannot replay across a gap: stop them, and run this again"
        );
        let check = |signed: &SignedHeader| self.require_no_rival(&signed.header, witnesses);
        let front = trees.front(base, check).await?;
        let between = self.headers_before(base, chain, witnesses).await?;
        self.write_snapshot(chain, trees, &front).await?;
        chain.start_run(between, front.published).await
    }

    /// The ledger cannot do without them: they say which ids were saved, and lead auditors on.
    async fn headers_before(
        &self,
        base: BatchNumber,
        chain: &Chain,
        witnesses: &Witnesses,
    ) -> Result<Vec<SignedHeader>> {
        let feed = chain.feed()?;
        let mut keyring = own_keys(self.cluster, &self.cluster.trust()?)?;
        let roster = self.cluster.roster()?;
        let auditors = roster.members().iter().filter(|member| member.role.is_auditor());
        let disks =
            auditors.map(|it| ReadOnlyDisk::unlocked(&self.cluster.folder(&it.name).data()));
        let disks = Vec::from_iter(disks);
        let by_batch = |signed: SignedHeader| (signed.header.batch, signed);
        let mut shown = BTreeMap::from_iter(witnesses.headers.iter().map(|(_, it)| by_batch(*it)));
        let mut previous = *chain.newest().header();
        let mut headers = Vec::new();
        for batch in BatchNumber::each(previous.batch + 1..base) {
            keyring.introduce(previous.key_id, previous.next_key);
            let on_disk = || disks.iter().find_map(|disk| kept_header(disk, batch, &keyring));
            let mut found = shown.remove(&batch).or_else(on_disk);
            if found.is_none() {
                let relayed = feed.headers(batch, MAX_HEADERS).await.unwrap_or_default();
                shown.extend(relayed.into_iter().map(by_batch));
                found = shown.remove(&batch);
            }
            let signed = found.with_context(|| {
                format!("nobody shows the header of batch {batch}. Copy an auditor's data/headers to the same place in its folder here")
            })?;
            previous = signed.header;
            headers.push(signed);
        }
        Ok(headers)
    }

    /// It holds one slice and one part at a time.
    async fn write_snapshot(&self, chain: &Chain, trees: &Trees, front: &Front) -> Result<()> {
        let header = front.published.header();
        let secret = self.cluster.secret()?;
        let blinder = |slice| secret.blinder(&header.ledger, header.batch, slice);
        let blinders = Vec::from_iter(header.slicing.all().slices().map(blinder));
        let store = &chain.kept.store;
        store.put_assets(header, &front.assets).await?;
        let published = (*front.published).clone();
        let snapshot = store.begin_snapshot(Life::Lasting, published, &blinders).await?;
        let mut unwritten = Vec::new();
        let mut next_slice = 0;
        let mut parts = Vec::new();
        for prefix in snapshot.parts() {
            for slice in prefix.at(header.slicing.bits()) {
                if slice.number() as usize == next_slice {
                    unwritten.extend(trees.entries(front, next_slice).await?);
                    next_slice += 1;
                }
            }
            let count = unwritten.partition_point(|record| prefix.contains(&record.tag.path()));
            parts.push(snapshot.put_part(prefix, &unwritten[..count]).await?);
            unwritten.drain(..count);
        }
        Ok(snapshot.finish(parts).await?)
    }
}

/// Ends a refusal, if all else stops at batch `own` and the trees begin at `base`.
fn advice(own: BatchNumber, base: BatchNumber) -> String {
    let lost = match base - own {
        1 => format!("the delta of batch {base}"),
        _ => format!("the history of batches {} to {}", own + 1, base - 1),
    };
    format!(
        "{COPY_A_FOLDER}. The proof servers have every entry from batch {base} on, so keep them running. If nothing else is left, give up {lost} with --accept-gap"
    )
}
