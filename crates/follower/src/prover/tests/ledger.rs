//! One ledger node as a proof server sees it, with a plain map for a tree.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rootbook_feed::{Batch, Chunks, CosignatureStore, DeltaCache, FeedServer, LiveTrust, Pieces};
use rootbook_io::{Clock, Host, Listener, MemoryDisk, Network, Stream, SystemClock, Tcp};
use rootbook_objects::MemoryStore;
use rootbook_protocol::*;
use rootbook_protocol::{BatchId, BatchNumber};
use rootbook_rpc::newest::{ALLOWANCE_HEADER, LOOKERS_HEADER, LookAllowance, Lookers};
use rootbook_rpc::{Member, Refusal, Request, Role, Roster, Transport, reply};
use rootbook_store::{Command, History, Life, Policy, Run};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

pub const LEDGER: LedgerId = LedgerId([1; 32]);
pub const SECRET: Secret = Secret([2; 32]);
pub const PROVER_KEY: u8 = 50;
pub const ACCOUNTS: u64 = 200;

pub fn key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

pub fn asset() -> Asset {
    "BTC".parse().unwrap()
}

pub fn account(number: u64) -> Account {
    number.to_string().parse().unwrap()
}

pub fn tag(number: u64) -> Tag {
    SECRET.tag(&account(number), &asset())
}

/// Genesis gives every account its own number, so account 0 is absent. Batch `b` sets account 1 to
/// `1000 + b`, and drains or refills account 2.
pub fn balance(number: u64, batch: BatchNumber) -> Amount {
    Amount(match number {
        1 if batch > 0 => 1000 + u128::from(batch.0),
        2 if batch % 2 == 1 => 0,
        ACCOUNTS.. => 0,
        _ => number.into(),
    })
}

/// Batches close in pairs, so that some times have two and most have none.
pub fn time_ms(batch: u64) -> u64 {
    10 + batch / 2 * 10
}

/// Gives each made-up address a free port on loopback.
#[derive(Default)]
pub struct FreePorts(Mutex<BTreeMap<String, u16>>);

impl Network for FreePorts {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        let port = self.0.lock().get(address).copied().ok_or(io::ErrorKind::ConnectionRefused);
        Box::pin(async move { Tcp.connect(&format!("127.0.0.1:{}", port?)).await })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let listener = Tcp.listen("127.0.0.1:0").await?;
            self.0.lock().insert(address.into(), listener.port()?);
            Ok(listener)
        })
    }
}

#[derive(Default)]
pub struct SetClock {
    pub ahead_ms: AtomicI64,
}

impl Clock for SetClock {
    fn unix_ms(&self) -> u64 {
        SystemClock.unix_ms().saturating_add_signed(self.ahead_ms.load(SeqCst))
    }
}

/// What a test may make the node do.
#[derive(Default)]
pub struct Switches {
    /// Added to the newest batch in answers to `/v1/seal`: batches that the feed has not carried.
    pub seals_ahead: AtomicU64,
    pub seals_are_down: AtomicBool,
    /// A look at it then lasts until this is switched off.
    pub anchor_is_slow: watch::Sender<bool>,
    /// As on a relay whose ledger nodes are down.
    pub has_no_pieces: AtomicBool,
    pub has_no_handovers: AtomicBool,
    pub days_slow: AtomicU64,
    /// The first and last batch of each of the auditor's gaps.
    pub uncosigned: Mutex<Vec<u64>>,
    pub clock: Arc<SetClock>,
    /// No stream of deltas begins before this batch.
    pub streams_from: AtomicU64,
}

pub struct Ledger {
    pub network: Arc<FreePorts>,
    pub transport: Transport,
    pub trust: LiveTrust,
    pub trust_file: watch::Sender<Arc<Trust>>,
    pub switches: Arc<Switches>,
    pub headers: Vec<Header>,
    pub store: MemoryStore,
    pub history: History,
    /// The seed of the key that the next header hands over to.
    pub next_key: u8,
    signing_key: u8,
    archive: DeltaCache,
    cosignature_store: CosignatureStore,
    _stop: DropGuard,
}

impl Ledger {
    pub async fn start() -> Self {
        Self::start_on(Arc::default()).await
    }

    /// With an empty cosignature store, and the same batches for the same calls.
    pub async fn start_on(network: Arc<FreePorts>) -> Self {
        let auditor = Auditor {
            name: "auditor-1".into(),
            key: key(100).public(),
            form: Form::Open,
            groups: Vec::new(),
            last_batch: None,
        };
        let (trust_file, trust) =
            watch::channel(Arc::new(Trust::new(LEDGER, key(0).public(), vec![auditor])));
        let host = Host::inline(MemoryDisk::new());
        let genesis = batch(None, 0, 0);
        DeltaCache::found(&*host.disk, (*genesis.published).clone(), assets()).unwrap();
        let store = MemoryStore::new(0);
        let history = found(&store, &genesis).await;
        let archive =
            DeltaCache::open_over(&host, Default::default(), history.clone()).await.unwrap();
        let cosignature_store =
            CosignatureStore::open(&host, trust.clone(), Default::default()).await.unwrap();
        let feed = FeedServer::new(
            &host,
            archive.clone(),
            cosignature_store.clone(),
            Arc::new(Genesis),
            Default::default(),
        );

        let (switches, stop) = (Arc::<Switches>::default(), CancellationToken::new());
        let (watched, head) = (switches.clone(), archive.watch_head());
        let handler = move |caller, request: Request| {
            let seal = head.borrow().as_ref().unwrap().batch() + watched.seals_ahead.load(SeqCst);
            let (feed, is_down) = (feed.clone(), watched.seals_are_down.load(SeqCst));
            let has_no_pieces =
                watched.has_no_pieces.load(SeqCst) && request.uri().query().is_none();
            let has_no_handovers = watched.has_no_handovers.load(SeqCst);
            let query = request.uri().query().and_then(|it| it.strip_prefix("from="));
            let from = query.and_then(|it| it.split_once("&slices=")?.0.parse::<u64>().ok());
            let is_too_old = from.is_some_and(|from| from < watched.streams_from.load(SeqCst));
            let mut anchor_is_slow = watched.anchor_is_slow.subscribe();
            let days_slow = watched.days_slow.load(SeqCst);
            let gaps =
                Vec::from_iter(watched.uncosigned.lock().iter().flat_map(|it| it.to_be_bytes()));
            let now_ms = watched.clock.unix_ms();
            async move {
                match request.uri().path() {
                    _ if is_too_old => Err(Refusal::unavailable("old deltas come slowly")),
                    path if has_no_pieces && path.starts_with("/v1/pieces/") => {
                        Err(Refusal::unavailable("no ledger node answers"))
                    }
                    "/v1/handovers" if has_no_handovers => {
                        Err(Refusal::unavailable("the oldest headers are lost"))
                    }
                    "/v1/seal" if is_down => std::future::pending().await,
                    "/v1/seal" if *anchor_is_slow.borrow() => {
                        if request.headers()[LOOKERS_HEADER] != Lookers::None.name() {
                            drop(anchor_is_slow.wait_for(|is_slow| !is_slow).await);
                        }
                        let mut answer = reply::bytes(seal.to_be_bytes().to_vec());
                        answer
                            .headers_mut()
                            .insert(ALLOWANCE_HEADER, LookAllowance::MOST.header_value());
                        Ok(answer)
                    }
                    "/v1/seal" => Ok(reply::bytes(seal.to_be_bytes().to_vec())),
                    "/v1/mandate" if !is_down => {
                        let mandate = Mandate::new(LEDGER, key(PROVER_KEY).public(), seal, &key(0));
                        Ok(reply::bytes(mandate.encode()))
                    }
                    path if path.starts_with("/v1/uncosigned/") => Ok(reply::bytes(gaps)),
                    "/v1/clock" if !is_down => Ok(reply::json(&now_ms)),
                    "/v1/link-keys" if !is_down => {
                        let today = SystemClock.unix_ms() / Token::DAY_MS - days_slow;
                        let keys = (today - 1..=today + 1)
                            .map(|day| (day, DayKey::of(&SECRET, &LEDGER, day)));
                        Ok(reply::json(&BTreeMap::from_iter(keys)))
                    }
                    _ => feed.handle(caller, request).await,
                }
            }
        };
        let transport = transport(&network, "ledger-1");
        let server = transport.listen().await.unwrap();
        tokio::spawn(server.serve(handler, stop.clone()));
        let (writer, stopped) = (archive.clone(), stop.clone());
        tokio::spawn(async move { writer.run(stopped).await.unwrap() });
        let (headers, _stop) = (vec![*genesis.header()], stop.drop_guard());
        Self {
            network,
            transport,
            trust,
            trust_file,
            switches,
            headers,
            store,
            history,
            next_key: 0,
            signing_key: 0,
            archive,
            cosignature_store,
            _stop,
        }
    }

    pub async fn publish(&mut self, count: usize) {
        for _ in 0..count {
            let batch = batch(self.headers.last(), self.signing_key, self.next_key);
            self.signing_key = self.next_key;
            self.headers.push(*batch.header());
            self.append(batch).await;
        }
    }

    /// Signs a batch whose deltas do not give the totals that it commits to.
    pub async fn publish_false_totals(&mut self) {
        let sound = batch(self.headers.last(), self.signing_key, self.next_key);
        let (mut header, mut table) = (*sound.header(), sound.published.table.clone());
        table[0].totals = Digest::ZERO;
        header.table = SliceSummary::table_digest(&table);
        let published = Arc::new(Published { signed: header.sign(&key(self.signing_key)), table });
        self.append(Batch { published, ..sound }).await;
    }

    async fn append(&self, batch: Batch) {
        self.history
            .unfounded(slicing())
            .put_batch(&batch.published, &batch.slices, None)
            .await
            .unwrap();
        self.archive.append(batch).await.unwrap();
    }

    pub async fn command(&self, command: Command) {
        self.history.change(&command).await.unwrap().unwrap();
    }

    /// Raises the store's floor.
    pub async fn keep_from(&self, floor: u64) {
        let to = BatchNumber(floor);
        self.command(Command::Keep { ms: 0 }).await;
        self.command(Command::Tick { running_ms: 1, stored: to + 1000 }).await;
        let kept = self.history.current().await.unwrap();
        let snapshots = kept.policy.snapshots_for_floor(to);
        for batch in &snapshots {
            let header = &self.headers[batch.0 as usize];
            kept.store.derive_snapshot(Run::FROM_GENESIS, Life::Lasting, header).await.unwrap();
        }
        self.command(Command::RaiseFloor { to, snapshots }).await;
    }

    pub async fn cosign(&self, batch: usize) {
        let header = &self.headers[batch];
        let cosignature =
            Cosignature::new(header, Form::Open, header.slicing.all(), BatchNumber(0), &key(100));
        self.cosignature_store.add(vec![cosignature]).await.unwrap();
    }
}

async fn found(objects: &MemoryStore, genesis: &Batch) -> History {
    let history = History::new(objects.objects(), LEDGER);
    let store = history.unfounded(slicing());
    store.put_assets(genesis.header(), &assets()).await.unwrap();
    let blinders = [0, 1].map(|slice| SECRET.blinder(&LEDGER, BatchNumber(0), slice));
    let snapshot = store.begin_snapshot(Life::Lasting, (*genesis.published).clone(), &blinders);
    let snapshot = snapshot.await.unwrap();
    let all = [0, 1].map(|slice| entries(slice, BatchNumber(0))).concat();
    let part = snapshot.put_part(snapshot.parts().next().unwrap(), &all).await.unwrap();
    snapshot.finish(vec![part]).await.unwrap();
    let policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    history.found(slicing(), policy).await.unwrap();
    history
}

pub fn transport(network: &Arc<FreePorts>, name: &str) -> Transport {
    let member = |name: &str, role, key| Member {
        name: name.into(),
        role,
        key: [key; 32],
        address: Some(format!("{name}:1")),
        public_url: None,
        part: None,
    };
    let mut members = vec![member("ledger-1", Role::Ledger, 1)];
    members.extend(
        (1..=3).map(|number| member(&format!("prover-{number}"), Role::Prover, 1 + number)),
    );
    members.push(Member { address: None, ..member("exchange-1", Role::Exchange, 99) });
    Transport::plain(network.clone(), name, Roster::new(members).unwrap())
}

pub fn slicing() -> Slicing {
    Slicing::new(1).unwrap()
}

fn assets() -> AssetList {
    let mut assets = AssetList::default();
    assets.insert(asset()).unwrap();
    assets
}

/// The records of one slice at `batch`, for the accounts that `wanted` picks, in path order.
fn records(slice: usize, batch: BatchNumber, wanted: impl Fn(u64) -> bool) -> Vec<OpenRecord> {
    let record = |number| OpenRecord { tag: tag(number), asset: 0, amount: balance(number, batch) };
    let all = (0..ACCOUNTS).filter(|&number| wanted(number)).map(record);
    let by_path: BTreeMap<_, _> = all.map(|record| (record.tag.path(), record)).collect();
    by_path
        .iter()
        .filter(|(path, _)| slicing().slice_of(path) == slice)
        .map(|(_, record)| *record)
        .collect()
}

fn entries(slice: usize, batch: BatchNumber) -> Vec<OpenRecord> {
    records(slice, batch, |number| !balance(number, batch).is_zero())
}

fn batch(before: Option<&Header>, signing_key: u8, next_key: u8) -> Batch {
    let (number, assets) =
        (before.map_or(BatchNumber::GENESIS, |before| before.batch + 1), assets());
    let blind = |records: &[OpenRecord]| -> Vec<_> {
        records.iter().map(|record| record.blind(&assets).unwrap()).collect()
    };
    let (mut table, mut slices) = (Vec::new(), Vec::new());
    for slice in 0..slicing().count() {
        let (entries, blinder) = (entries(slice, number), SECRET.blinder(&LEDGER, number, slice));
        let mut totals = Totals::default();
        entries.iter().for_each(|record| totals.add(record));
        let mut summary = SliceSummary {
            subtree: Subtree::of(&blind(&entries), slicing().bits()),
            totals: Totals::commitment(&totals.digest(), &blinder),
            ..SliceSummary::default()
        };
        if number > 0 {
            let changes = records(slice, number, |account| matches!(account, 1 | 2));
            let open = encode_slice(number, slice, blinder, changes.iter().copied());
            summary.open = Digest::of(&open);
            summary.blind =
                Digest::of(&encode_slice(number, slice, blinder, blind(&changes).into_iter()));
            slices.push(Bytes::from(open));
        }
        table.push(summary);
    }
    let header = Header {
        ledger: LEDGER,
        batch: number,
        id: BatchId(number.0),
        time_ms: time_ms(number.0),
        previous: before.map_or(HeaderHash::ZERO, Header::hash),
        pre_root: before.map_or(Root::ZERO, |before| before.post_root),
        post_root: TopTree::new(slicing(), table.iter().map(|summary| summary.subtree)).root(),
        slicing: slicing(),
        table: SliceSummary::table_digest(&table),
        asset_count: assets.count(),
        assets: assets.digest(),
        rows_mark: Digest::ZERO,
        key_id: key(signing_key).public().id(),
        next_key: key(next_key).public(),
    };
    let published = Published { signed: header.sign(&key(signing_key)), table };
    Batch::whole(Arc::new(published), Arc::new(assets), slices)
}

struct Genesis;

impl Pieces for Genesis {
    fn piece(&self, _: Form, slice: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        let piece = encode_slice(
            BatchNumber(0),
            slice,
            SECRET.blinder(&LEDGER, BatchNumber(0), slice),
            entries(slice, BatchNumber(0)).into_iter(),
        );
        Box::pin(async move { Ok(stream::iter([Ok(piece.into())]).boxed()) })
    }
}
