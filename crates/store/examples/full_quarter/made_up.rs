//! A store 30 ms away whose large blocks have the full ledger's shape, 65 GB each. It makes up each
//! range when it is read, so only the entries that it is told of are real, and no root is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_model::{LEDGER, LEDGER_SEEDS, Model, Write, key};
use rootbook_objects::{Creation, Objects, StoreError, async_trait};
use rootbook_protocol::{BatchId, BatchNumber, Encoded, Header, Period, SigningKey, Tag};
use rootbook_store::{HistoryStore, Kept, Layer, Name, Policy, Prefix, Run, Spacing};

pub const BLOCK: u64 = Spacing::USUAL.large;
pub const PART_DEPTH: usize = 13;
const CHUNK_DEPTH: usize = 24;
const CHUNKS: u64 = 1 << (CHUNK_DEPTH - PART_DEPTH);
const INDEX_END: u64 = 4 + 12 * CHUNKS;
/// At full load a chunk has this many, 22 for each of 18 entries.
const CHUNK_VERSIONS: u64 = 396;
const ROUND_TRIP: Duration = Duration::from_millis(30);
/// For each request.
const BYTES_PER_S: f64 = 80e6;

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub reads: u64,
    pub bytes: u64,
}

pub struct MadeUp {
    /// Of each entry, in each block.
    versions: u64,
    /// By chunk: each real entry's tag, and its number.
    held: BTreeMap<u64, Vec<(Tag, u64)>>,
    filler: Vec<u8>,
    genesis: Header,
    assets: Vec<u8>,
    key: SigningKey,
    /// By folder.
    pub costs: Mutex<BTreeMap<&'static str, Cost>>,
    /// The CPU time that went into making things up, by `cpu`.
    pub spent: Mutex<Duration>,
    cpu: fn() -> Duration,
}

fn varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Always of one length. Each balance is the number of its batch.
fn entry(tag: Tag, number: u64, versions: u64, first: u64) -> Vec<u8> {
    let step = BLOCK / versions;
    let offset = if step > 128 { 128 + number * 761 % (step - 128) } else { 0 };
    let mut out = [&tag.0[..], &(number as u16 % 200).to_be_bytes()].concat();
    varint(versions, &mut out);
    for version in 0..versions {
        varint(if version == 0 { offset } else { step }, &mut out);
        out.push(6);
        out.extend(&(first + offset + version * step).to_be_bytes()[2..]);
    }
    out
}

impl MadeUp {
    pub fn new(tags: &[Tag], versions: u64, cpu: fn() -> Duration) -> Arc<Self> {
        let mut model = Model::new(6);
        let rows = (0..200).map(|number| Write::row("any", &format!("C{number:03}"), 1));
        let genesis = model.commit(&Vec::from_iter(rows)).sign().signed.header;
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for (&tag, number) in tags.iter().zip(0..) {
            held.entry(Prefix::of(&tag.path(), CHUNK_DEPTH).number())
                .or_default()
                .push((tag, number));
        }
        let entries = CHUNK_VERSIONS.div_ceil(versions) as usize;
        Arc::new(Self {
            versions,
            held,
            filler: entry(Tag::ZERO, 0, versions, 0).repeat(entries),
            genesis,
            assets: model.assets.encode(),
            key: key(LEDGER_SEEDS[0]),
            costs: Mutex::default(),
            spent: Mutex::default(),
            cpu,
        })
    }

    pub fn kept(self: &Arc<Self>) -> Kept {
        let store = HistoryStore::new(self.clone(), LEDGER, self.genesis.slicing).into();
        Kept { store, policy: Policy::new(vec![Run::FROM_GENESIS], u64::MAX).into(), edition: 0 }
    }

    pub fn period(&self, blocks: u64) -> Period {
        Period {
            opening: self.genesis,
            closing: self.header(blocks * BLOCK),
            from_ms: None,
            to_ms: None,
        }
    }

    fn header(&self, batch: u64) -> Header {
        Header {
            batch: BatchNumber(batch),
            id: BatchId(2 * batch),
            time_ms: 500 * batch,
            ..self.genesis
        }
    }

    /// A chain of which only the last is signed.
    fn headers(&self, batches: Range<u64>) -> Vec<u8> {
        let mut out = Vec::new();
        let mut header = self.genesis;
        for batch in batches.clone() {
            header = Header { previous: header.hash(), ..self.header(batch) };
            header.write(&mut out);
            out.extend(if batch + 1 == batches.end {
                header.sign(&self.key).signature.0
            } else {
                [0; 64]
            });
        }
        out
    }

    fn chunk(&self, first: BatchNumber, number: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.filler.len());
        for &(tag, number) in self.held.get(&number).into_iter().flatten() {
            bytes.extend(entry(tag, number, self.versions, first.0));
        }
        bytes.extend(&self.filler[bytes.len()..]);
        bytes
    }

    fn part(&self, layer: Layer, part: u64, range: Range<u64>) -> Vec<u8> {
        let each = self.filler.len() as u64;
        let chunk = |place| self.chunk(layer.batch(), part * CHUNKS + place);
        if range.start >= INDEX_END {
            let places = (range.start - INDEX_END) / each..(range.end - INDEX_END) / each;
            return Vec::from_iter(places.map(chunk)).concat();
        }
        let mut index = Vec::new();
        for place in range.start / 12..range.end / 12 {
            let covered: [&[u8]; 6] = [
                &LEDGER.0,
                Name::Manifest(layer).folder().as_bytes(),
                &layer.batch().to_be_bytes(),
                &[CHUNK_DEPTH as u8],
                &(part * CHUNKS + place).to_be_bytes(),
                &chunk(place),
            ];
            let [start, end] = [place, place + 1].map(|it| (INDEX_END + it * each) as u32);
            index.extend(
                [start, end, crc32fast::hash(&covered.concat())].map(u32::to_be_bytes).concat(),
            );
        }
        index
    }
}

#[async_trait]
impl Objects for MadeUp {
    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.read_range(name, 0..u64::MAX).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        let began = (self.cpu)();
        let name = Name::parse(name).expect("it is one of the history's");
        let bytes = match name {
            Name::Assets(_) => self.assets.clone(),
            Name::Headers(first) => {
                self.headers(first.0 + range.start / 361..first.0 + range.end / 361)
            }
            Name::Part(layer, part) => self.part(layer, part, range),
            Name::Manifest(_) => {
                let mut bytes = [&b"RBm\x01"[..], &[PART_DEPTH as u8, CHUNK_DEPTH as u8]].concat();
                bytes.extend([0; (1 << PART_DEPTH) + 1]);
                bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
                bytes
            }
            _ => return Ok(None),
        };
        {
            let mut costs = self.costs.lock();
            let cost = costs.entry(name.folder()).or_default();
            cost.reads += 1;
            cost.bytes += bytes.len() as u64;
        }
        *self.spent.lock() += (self.cpu)() - began;
        let carrying = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_S);
        tokio::time::sleep(ROUND_TRIP + carrying).await;
        Ok(Some(bytes.into()))
    }

    async fn create(&self, _: &str, _: Bytes) -> Result<Creation, StoreError> {
        unreachable!("a statement only reads")
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<Vec<String>, StoreError> {
        unreachable!("a statement works out every name")
    }

    async fn remove(&self, _: &str) -> Result<(), StoreError> {
        unreachable!("a statement only reads")
    }
}
