//! Gives a new cluster's store the history of millions of batches, much sooner than submitting them
//! would. `bench/history/aged.sh` then restores the nodes from it.
//!
//! ```sh
//! cargo run --release -p rootbook-store --example long_life -- CLUSTER BATCHES
//! ```
//!
//! The ledger must have one slice, and genesis only BTC in the accounts 0 to 7. Batch N sets account
//! N mod 8 to N. The store gets what a keeper would have left at two batches a second.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use rootbook_io::Inline;
use rootbook_objects::{Folder, MemoryStore, Objects};
use rootbook_protocol::{
    Amount, AssetList, BatchId, BatchNumber, Blinder, Digest, Header, Leaf, OpenRecord, Published,
    Secret, SigningKey, SliceSummary, Subtree, Tag, Totals, Trust, encode_slice,
};
use rootbook_rpc::NodeKey;
use rootbook_store::{
    Command, History, HistoryStore, Kept, Level, Life, Name, Prefix, Run, Spacing, Span, Sweeper,
};

const ACCOUNTS: u64 = 8;
const UNIT: u128 = 10u128.pow(18);
const BATCH_MS: u64 = 500;
const BATCHES_PER_TICK: u64 = 3_600_000 / BATCH_MS;
const RUN: Run = Run::FROM_GENESIS;

struct Ledger {
    genesis: Header,
    assets: AssetList,
    secret: Secret,
    key: SigningKey,
    /// By account.
    tags: Vec<Tag>,
}

/// A large span's headers and tables, after those of the batch before it.
type Drafts = Vec<(Header, SliceSummary)>;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [cluster, last] = &arguments[..] else { bail!("usage: long_life CLUSTER BATCHES") };
    let cluster = Path::new(cluster);
    let last = BatchNumber(last.parse()?);
    let read = |file: &'static str| std::fs::read_to_string(cluster.join(file)).context(file);
    let trust: Trust = serde_json::from_str(&read("trust.json")?)?;
    let folder = Arc::new(Folder::at(cluster.join("store"), Arc::new(Inline)));
    let history = History::new(folder.clone(), trust.ledger);

    let runtime = tokio::runtime::Runtime::new()?;
    let store = runtime.block_on(history.current())?.store;
    let first = runtime.block_on(store.claimed_front(RUN, BatchNumber::GENESIS))?.published;
    let secret = Secret(read("exchange/secret")?.trim().parse::<Digest>()?.0);
    let tag = |account: u64| Ok(secret.tag(&account.to_string().parse()?, &"BTC".parse()?));
    let ledger = Ledger {
        genesis: *first.header(),
        assets: runtime.block_on(store.assets(first.header()))?,
        secret,
        key: SigningKey::from_seed(NodeKey::from_pem(&read("offline/signing-key-1.pem")?)?.seed()),
        tags: (0..ACCOUNTS).map(tag).collect::<Result<_>>()?,
    };
    let kept = runtime.block_on(write_editions(&history, last))?;

    let (sender, spans) = mpsc::sync_channel(0);
    std::thread::scope(|scope| {
        let chain = scope.spawn(|| ledger.chain(first.table[0], last, sender));
        let write = |(span, drafts)| runtime.block_on(ledger.write(span, drafts, &kept, &folder));
        spans.into_iter().par_bridge().try_for_each(write)?;
        chain.join().expect("it does not panic")
    })?;

    let start = Instant::now();
    let swept = runtime.block_on(Sweeper::default().sweep(&kept.store, &kept.policy))?;
    println!("a sweep removed {} objects in {:.0?}", swept.removed, start.elapsed());
    Ok(())
}

async fn write_editions(history: &History, last: BatchNumber) -> Result<Kept> {
    let large = Level::Large.batches();
    for batch in BatchNumber(1).through(last) {
        if batch % BATCHES_PER_TICK == 0 {
            let tick = Command::Tick { running_ms: batch.0 * BATCH_MS, stored: batch };
            history.change(&tick).await??;
        }
        if batch % large == 0 {
            history.change(&Command::Merged { from: batch - large, to: batch }).await??;
        }
    }
    Ok(history.current().await?)
}

fn subtree(by_account: &[Leaf]) -> Subtree {
    let mut leaves = by_account.to_vec();
    leaves.sort_by_key(|leaf| leaf.path);
    Subtree::of(&leaves, 0)
}

impl Ledger {
    fn entry(&self, account: u64, batch: BatchNumber) -> OpenRecord {
        let changed = batch.0.checked_sub(account).map(|since| batch.0 - since % ACCOUNTS);
        let changed = changed.filter(|&batch| batch > 0);
        let amount = Amount(changed.map_or(UNIT / 2, |batch| UNIT * u128::from(batch)));
        OpenRecord { tag: self.tags[account as usize], asset: 0, amount }
    }

    fn entries(&self, batch: BatchNumber) -> impl Iterator<Item = OpenRecord> {
        (0..ACCOUNTS).map(move |account| self.entry(account, batch))
    }

    fn leaf(&self, record: OpenRecord) -> Leaf {
        record.blind(&self.assets).expect("genesis lists an asset")
    }

    fn blinder(&self, batch: BatchNumber) -> Blinder {
        self.secret.blinder(&self.genesis.ledger, batch, 0)
    }

    fn delta(&self, batch: BatchNumber) -> Vec<u8> {
        let change = self.entry(batch.0 % ACCOUNTS, batch);
        encode_slice(batch, 0, self.blinder(batch), [change].into_iter())
    }

    /// The one step that cannot be shared out.
    fn chain(
        &self,
        first_table: SliceSummary,
        last: BatchNumber,
        spans: mpsc::SyncSender<(Span, Drafts)>,
    ) -> Result<()> {
        let mut leaves = Vec::from_iter(self.entries(BatchNumber::GENESIS).map(|it| self.leaf(it)));
        ensure!(subtree(&leaves) == first_table.subtree, "each account must start with 0.5 BTC");
        let mut newest = (self.genesis, first_table);
        for span in RUN.spans(Level::Large, BatchNumber(1)..=last) {
            let mut drafts = vec![newest];
            for batch in span.first.through(span.last.min(last)) {
                let account = batch.0 % ACCOUNTS;
                let leaf = self.leaf(self.entry(account, batch));
                leaves[account as usize] = leaf;
                newest = self.draft(&newest.0, leaf, subtree(&leaves));
                drafts.push(newest);
            }
            spans.send((span, drafts))?;
        }
        Ok(())
    }

    fn draft(&self, before: &Header, change: Leaf, subtree: Subtree) -> (Header, SliceSummary) {
        let batch = before.batch + 1;
        let mut totals = Totals::default();
        self.entries(batch).for_each(|entry| totals.add(&entry));
        let summary = SliceSummary {
            open: Digest::of(&self.delta(batch)),
            blind: Digest::of(&encode_slice(batch, 0, Blinder::ZERO, [change].into_iter())),
            subtree,
            totals: Totals::commitment(&totals.digest(), &self.blinder(batch)),
        };
        let header = Header {
            batch,
            id: BatchId(batch.0),
            time_ms: before.time_ms + BATCH_MS,
            previous: before.hash(),
            pre_root: before.post_root,
            post_root: subtree.root(),
            table: SliceSummary::table_digest(&[summary]),
            ..*before
        };
        (header, summary)
    }

    /// Makes all of a large span's objects in memory, and copies out those that the policy keeps.
    async fn write(&self, span: Span, drafts: Drafts, kept: &Kept, folder: &Folder) -> Result<()> {
        let memory = MemoryStore::new(0);
        let store = HistoryStore::new(memory.objects(), self.genesis.ledger, self.genesis.slicing);
        store.put_assets(&self.genesis, &self.assets).await?;
        let headers = Vec::from_iter(drafts.iter().map(|(header, _)| header.sign(&self.key)));
        for group in headers.chunks_exact(Name::HEADER_BATCHES as usize) {
            store.put_headers(group).await?;
        }
        let is_whole = drafts.len() as u64 > span.count();
        for (signed, (header, summary)) in headers.into_iter().zip(drafts).skip(1) {
            let published = Published { signed, table: vec![summary] };
            store.put_batch(&published, &[self.delta(header.batch).into()], None).await?;
            for level in [Level::Small, if is_whole { Level::Large } else { Level::Medium }] {
                let own = RUN.span_of(level, header.batch);
                if let Some(ended) = own.filter(|own| own.last == header.batch) {
                    store.pack(ended, &header).await?;
                }
            }
            if header.batch % Spacing::USUAL.snapshot == 0 {
                let life = if header.batch == span.last { Life::Lasting } else { Life::Interim };
                self.write_snapshot(&store, life, published).await?;
            }
        }
        for (name, bytes) in memory.contents() {
            if Name::parse(&name).is_some_and(|name| kept.policy.keeps(name)) {
                let _the_folder_is_new = folder.create(&name, bytes).await?;
            }
        }
        Ok(())
    }

    async fn write_snapshot(&self, store: &HistoryStore, life: Life, at: Published) -> Result<()> {
        let batch = at.batch();
        let mut entries = Vec::from_iter(self.entries(batch));
        entries.sort_by_key(|entry| entry.tag.path());
        let snapshot = store.begin_snapshot(life, at, &[self.blinder(batch)]).await?;
        let part = snapshot.put_part(Prefix::ROOT, &entries).await?;
        Ok(snapshot.finish(vec![part]).await?)
    }
}
