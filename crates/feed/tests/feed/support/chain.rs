//! A made-up ledger. The feed never replays a delta, so its roots need only link up and
//! match its tables.

use std::sync::Arc;

use bytes::Bytes;
use rootbook_feed::Batch;
use rootbook_protocol::*;
use rootbook_protocol::{BatchId, BatchNumber};

pub const LEDGER: LedgerId = LedgerId([7; 32]);

pub fn key(number: u8) -> SigningKey {
    SigningKey::from_seed([number; 32])
}

#[derive(Clone)]
pub struct Chain {
    pub batches: Vec<Batch>,
    slicing: Slicing,
    pub records_per_slice: u64,
    /// How many assets genesis lists besides its own.
    more_assets: u64,
    /// The number of the key that signs the next batch.
    pub signer: u8,
    starts_empty: bool,
}

impl Chain {
    /// Genesis and `newest` more batches, of four small slices.
    pub fn new(newest: BatchNumber) -> Self {
        Self::sized(newest, 2, 3)
    }

    pub fn sized(newest: BatchNumber, slice_bits: u8, records_per_slice: u64) -> Self {
        let slicing = Slicing::new(slice_bits).unwrap();
        let batches = Vec::new();
        Self { batches, slicing, records_per_slice, more_assets: 0, signer: 0, starts_empty: false }
            .grown_to(newest)
    }

    pub fn with_assets(newest: BatchNumber, more_assets: u64) -> Self {
        Self { batches: Vec::new(), more_assets, ..Self::new(BatchNumber(0)) }.grown_to(newest)
    }

    /// Its genesis has a true root, so the store takes a snapshot of it.
    pub fn from_no_entries(newest: BatchNumber) -> Self {
        Self { batches: Vec::new(), starts_empty: true, ..Self::new(BatchNumber(0)) }
            .grown_to(newest)
    }

    pub fn grown_to(mut self, newest: BatchNumber) -> Self {
        while self.batches.len() as u64 <= newest.0 {
            self.push(|_| {});
        }
        self
    }

    /// The same batches up to `last`, then one that `edit` alters before it is signed.
    pub fn branch(&self, last: BatchNumber, edit: impl FnOnce(&mut Header)) -> Self {
        let mut branch = Self { batches: self.batches[..=last.0 as usize].to_vec(), ..*self };
        branch.push(edit);
        branch
    }

    pub fn hand_over(&mut self, signer: u8) {
        self.push(|header| header.next_key = key(signer).public());
        self.signer = signer;
    }

    /// Ids go up in tens, times by 500 ms, and every third batch names a new asset.
    fn push(&mut self, edit: impl FnOnce(&mut Header)) {
        let batch = self.batches.len() as u64;
        let mut assets = AssetList::default();
        for number in 0..=self.more_assets + batch / 3 {
            assets.insert(Asset::new(format!("COIN{number}").as_bytes()).unwrap()).unwrap();
        }
        let mut table = vec![SliceSummary::default(); self.slicing.count()];
        if batch > 0 || !self.starts_empty {
            table[0].subtree = Subtree { hash: Hash(sha256(&[&batch.to_be_bytes()])), count: 1 };
        }
        let mut slices = Vec::new();
        for (slice, summary) in table.iter_mut().enumerate().filter(|_| batch > 0) {
            let tag = |draw: u64| {
                Tag(sha256(&[&batch.to_be_bytes(), &[slice as u8], &draw.to_be_bytes()]))
            };
            let tags = (0..).map(tag).filter(|tag| self.slicing.slice_of(&tag.path()) == slice);
            let mut tags = Vec::from_iter(tags.take(self.records_per_slice as usize));
            tags.sort_by_cached_key(Tag::path);
            let records = Vec::from_iter(tags.into_iter().zip(0u64..).map(|(tag, index)| {
                OpenRecord { tag, asset: (batch / 3) as u16, amount: Amount(index.into()) }
            }));
            let blinded = records.iter().map(|record| record.blind(&assets).unwrap());
            summary.blind =
                Digest::of(&encode_slice(BatchNumber(batch), slice, Blinder::ZERO, blinded));
            let open =
                encode_slice(BatchNumber(batch), slice, Blinder([9; 32]), records.into_iter());
            summary.open = Digest::of(&open);
            slices.push(Bytes::from(open));
        }
        let (before, signer) = (self.batches.last().map(Batch::header), key(self.signer));
        let mut header = Header {
            ledger: LEDGER,
            batch: BatchNumber(batch),
            id: BatchId(10 * batch + 10),
            time_ms: 500 * batch,
            previous: before.map_or(HeaderHash::ZERO, Header::hash),
            pre_root: before.map_or(Root::ZERO, |before| before.post_root),
            post_root: table[0].subtree.root(),
            slicing: self.slicing,
            table: SliceSummary::table_digest(&table),
            asset_count: assets.count(),
            assets: assets.digest(),
            rows_mark: Digest::ZERO,
            key_id: signer.public().id(),
            next_key: signer.public(),
        };
        edit(&mut header);
        let published = Published { signed: header.sign(&signer), table };
        self.batches.push(Batch::whole(Arc::new(published), Arc::new(assets), slices));
    }

    pub fn newest(&self) -> BatchNumber {
        BatchNumber(self.batches.len() as u64 - 1)
    }

    pub fn batch(&self, batch: BatchNumber) -> Batch {
        self.batches[batch.0 as usize].clone()
    }

    pub fn signed(&self, batch: BatchNumber) -> SignedHeader {
        self.batches[batch.0 as usize].published.signed
    }

    /// Fails unless `got` is this chain's batch, in its form and range.
    #[track_caller]
    pub fn assert_has(&self, batch: BatchNumber, got: &Batch) {
        let wanted = self.batch(batch);
        assert_eq!(got.published, wanted.published);
        let digests = got.range.slices().filter(|_| batch > 0);
        let digests = digests.map(|slice| wanted.published.table[slice].digest(got.form));
        assert!(got.slices.iter().map(|bytes| Digest::of(bytes)).eq(digests));
        assert_eq!(got.assets, if got.form == Form::Open { wanted.assets } else { Arc::default() });
    }
}
