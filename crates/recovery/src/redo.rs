//! Adding batches whose deltas are lost, from the submitted files or an old log.
//!
//! A batch is taken only if it gives the very header that the old ledger made. Ed25519 is
//! deterministic, so signing that again gives the old signature.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use rootbook_admin::config::Machine;
use rootbook_admin::segments::readers;
use rootbook_client::submit::Rows;
use rootbook_feed::FeedClient;
use rootbook_ledger::{LostRows, Redoing, Redone, SavedBatch, Sealed};
use rootbook_protocol::{BatchId, Header, KeyId, PublicKey, Secret, SignedHeader, SliceRange};
use rootbook_replica::{Replica, SEGMENTS_FOLDER, segment_name};
use rootbook_signer::Signer;

use crate::Recovery;
use crate::anchored::AnchoredBatches;
use crate::chain::{Chain, own_keys};

/// Each pass over the entries makes at most so many batches.
const BATCHES_PER_PASS: usize = 1024;
/// A row takes about 140 bytes, and an entry's share of a tree about 40.
const ROWS_PER_MIB: u64 = 2000;
const ENTRIES_PER_MIB: u64 = 2000;
/// Their segments take 1.6 GB of the scratch folder.
const MOST_ENTRIES_AT_ONCE: u64 = 1 << 25;

pub struct Redo<'a> {
    cluster: &'a Recovery,
    chain: &'a mut Chain,
    secret: Secret,
    keys: BTreeMap<usize, Signer>,
    /// The next batches, made ahead.
    ready: VecDeque<Redone>,
}

impl<'a> Redo<'a> {
    pub fn new(cluster: &'a Recovery, chain: &'a mut Chain) -> Result<Self> {
        let secret = cluster.secret()?;
        Ok(Self { cluster, chain, secret, keys: cluster.signing_keys()?, ready: VecDeque::new() })
    }

    pub async fn log(mut self, sealed: &[Sealed]) -> Result<()> {
        for (nth, one) in sealed.iter().enumerate() {
            self.prepare(1, sealed[nth..].iter().map(|it| it.rows.clone())).await?;
            let header = self.next_header(one.id, one.closed_ms, one.next_key);
            let header =
                header.filter(|header| header.hash() == one.header).with_context(|| {
                    format!(
                        "the rows of batch {} do not give the header that was sealed",
                        one.batch
                    )
                })?;
            self.add(self.sign(&header)?).await?;
        }
        Ok(())
    }

    pub async fn files(
        mut self,
        lost: &[Rows],
        feed: &FeedClient,
        anchored: &AnchoredBatches,
        shown: &mut Vec<(String, SignedHeader)>,
    ) -> Result<()> {
        for rest in (0..lost.len()).map(|nth| &lost[nth..]) {
            let number = self.chain.newest().batch() + 1;
            self.prepare(1, rest.iter().map(LostRows::from)).await?;
            let known = shown.iter().map(|(_, signed)| *signed);
            let next =
                known.filter(|it| it.header.batch >= number).min_by_key(|it| it.header.batch);
            let signed = match next {
                Some(next) if next.header.batch == number => next,
                _ if let Some(anchored) = anchored.get(number) => self.anchored(anchored)?,
                _ if let Ok(relayed) = feed.headers(number, 1).await => relayed[0],
                // The exchange keeps only its newest header, but each names the one before.
                next => {
                    let missing = || {
                        format!("nobody shows the header of batch {number}: give it with --headers")
                    };
                    let next = next.with_context(missing)?;
                    let found = self.headers_before(&next, rest).await.with_context(missing)?;
                    shown.extend(found.iter().map(|it| ("--batch".to_owned(), *it)));
                    found[0]
                }
            };
            let Header { id, time_ms, next_key, .. } = signed.header;
            let is_same = self.next_header(id, time_ms, next_key) == Some(signed.header);
            ensure!(is_same, "these are not the rows of batch {number}, id {id}");
            self.add(signed).await?;
        }
        Ok(())
    }

    fn anchored(&self, anchored: &SavedBatch) -> Result<SignedHeader> {
        let SavedBatch { batch, id, closed_ms, .. } = *anchored;
        // The batch may have handed over to any of them.
        let mut headers =
            self.keys.values().filter_map(|key| self.next_header(id, closed_ms, key.public()));
        self.sign(&headers.find(|header| header.hash() == anchored.header).with_context(|| {
            format!("these are not the rows of batch {batch}, id {id}, unless it handed over to a signing key that offline/ lacks")
        })?)
    }

    /// Those that lead to `next`, which nobody has kept.
    async fn headers_before(
        &mut self,
        next: &SignedHeader,
        lost: &[Rows],
    ) -> Result<Vec<SignedHeader>> {
        let next_key = self.key(next.header.key_id)?.public();
        own_keys(self.cluster, &self.cluster.trust()?)?.check(next)?;
        let previous = *self.chain.newest().header();
        let count = (next.header.batch - previous.batch - 1) as usize;
        self.prepare(count, lost.iter().map(LostRows::from)).await?;
        let batches = self.ready.make_contiguous();
        let batches = &batches[..count.min(batches.len())];
        let found =
            Redone::find_headers(batches, &self.secret, (&previous, &next.header), next_key)?;
        found.iter().map(|header| self.sign(header)).collect()
    }

    /// `None` if the ledger would have refused the next batch's rows.
    fn next_header(&self, id: BatchId, closed_ms: u64, next_key: PublicKey) -> Option<Header> {
        let previous = self.chain.newest();
        Some(self.ready.front()?.header(&self.secret, previous.header(), (id, closed_ms), next_key))
    }

    fn key(&self, id: KeyId) -> Result<&Signer> {
        let key = self.keys.values().find(|key| key.public().id() == id);
        key.with_context(|| format!("offline/ lacks the signing key {id}"))
    }

    fn sign(&self, header: &Header) -> Result<SignedHeader> {
        self.key(header.key_id)?.sign_header_blocking(*header)
    }

    async fn add(&mut self, signed: SignedHeader) -> Result<()> {
        let redone = self.ready.pop_front().expect("it has given this header");
        self.chain.append(redone.into_batch(signed)).await
    }

    /// Unless `wanted` batches are ready, makes as many of `lost` as one pass over the entries can.
    async fn prepare(&mut self, wanted: usize, lost: impl Iterator<Item = LostRows>) -> Result<()> {
        if self.ready.len() >= wanted {
            return Ok(());
        }
        let memory_mib = Machine::default().memory_mib();
        let entries = self.chain.entries(self.chain.newest()).await?;
        let previous = *entries.published.header();
        let mut host = self.chain.host.clone();
        host.disk = host.disk.folder("redo")?;
        let mut redoing = Redoing::new(
            &host.workers,
            &self.secret,
            (previous, entries.assets.clone()),
            lost.take(BATCHES_PER_PASS),
            memory_mib * ROWS_PER_MIB,
        );
        let slices = Vec::from_iter(previous.slicing.all().slices());
        let per_slice = entries.published.top_tree().entries() / slices.len() as u64;
        let at_once = (memory_mib * ENTRIES_PER_MIB).min(MOST_ENTRIES_AT_ONCE) / (per_slice + 1);
        for slices in slices.chunks(at_once.max(1) as usize) {
            entries.write(slices.to_vec(), &*host.disk, readers(memory_mib)).await?;
            let range = SliceRange::new(slices[0] as u8, slices[slices.len() - 1] as u8)?;
            let mut settings =
                rootbook_replica::Settings { slices: Some(range), ..Default::default() };
            settings.store.memory_mib = memory_mib / 2;
            settings.store.serves_proofs = false;
            let at = (entries.published.clone(), entries.assets.clone());
            redoing.stage(range, Replica::of_segments(host.clone(), settings, at)?)?;
            let segments = host.disk.folder(SEGMENTS_FOLDER)?;
            slices.iter().try_for_each(|&slice| segments.remove(&segment_name(slice)))?;
        }
        self.ready = redoing.finish().into();
        Ok(())
    }
}
