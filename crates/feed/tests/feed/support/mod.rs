//! A cluster whose feed servers can be made to misbehave.

mod chain;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use futures::{FutureExt, StreamExt, stream};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use rootbook_feed::*;
use rootbook_io::{Host, MemoryDisk, Pipes};
use rootbook_objects::MemoryStore;
use rootbook_protocol::{Auditor, BatchNumber, Form, SignedHeader, SigningKey, Slicing, Trust};
use rootbook_rpc::{Body, Caller, Member, Peer, Refusal, Request, Role, Roster, Transport};
use rootbook_store::{History, Policy, Run};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

pub use chain::{Chain, LEDGER, key};

pub const AUDITORS: u8 = 30;

pub fn auditor_key(number: u8) -> SigningKey {
    key(100 + number)
}

/// Fails a test that would hang. The clock is paused, so this costs no real time.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), future).await.expect("it should not take a minute")
}

pub async fn pass_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

/// An archive with its writer running.
pub struct Kept {
    pub archive: DeltaCache,
    pub writer: JoinHandle<Result<(), WriteError>>,
}

impl Kept {
    pub async fn open(disk: &MemoryDisk, settings: DeltaCacheSettings) -> std::io::Result<Self> {
        DeltaCache::open(&Host::inline(disk.clone()), settings).await.map(Self::writing)
    }

    fn writing(archive: DeltaCache) -> Self {
        let writing = archive.clone();
        let writer = tokio::spawn(async move { writing.run(CancellationToken::new()).await });
        Self { archive, writer }
    }

    /// With no cache to speak of, so that reads go to the disk.
    pub async fn uncached(disk: &MemoryDisk) -> Self {
        Self::open(disk, DeltaCacheSettings { cache_bytes: 0, ..Default::default() }).await.unwrap()
    }

    pub async fn add(&self, chain: &Chain, batches: RangeInclusive<BatchNumber>) {
        for batch in BatchNumber::each(batches) {
            self.archive.append(chain.batch(batch)).await.unwrap();
        }
        soon(self.archive.flush()).await.unwrap();
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.writer.abort();
    }
}

pub struct Cluster {
    network: Arc<Pipes>,
    roster: Roster,
    pub trust: watch::Sender<Arc<Trust>>,
    pub settings: Settings,
    /// Until it is [filled](Self::fill_store), its policy keeps no batch of any test.
    pub store: MemoryStore,
}

impl Cluster {
    /// Every fifth auditor, from `auditor-1`, is open.
    pub fn new(ledgers: u8, relays: u8) -> Self {
        let form = |number: u8| if number % 5 == 1 { Form::Open } else { Form::Blind };
        let mut roles = vec![(Role::Prover, 1), (Role::Exchange, 1)];
        roles.extend((1..=ledgers).map(|number| (Role::Ledger, number)));
        roles.extend((1..=relays).map(|number| (Role::Relay, number)));
        roles.extend((1..=AUDITORS).map(|number| match form(number) {
            Form::Open => (Role::OpenAuditor, number),
            Form::Blind => (Role::BlindAuditor, number),
        }));
        let members = roles.into_iter().zip(0..).map(|((role, number), index)| {
            let name = format!("{}-{number}", role.kind());
            Member {
                address: Some(name.clone()),
                name,
                role,
                key: if role.is_auditor() { auditor_key(number).public().0 } else { [index; 32] },
                public_url: None,
                part: None,
            }
        });
        let auditors = (1..=AUDITORS).map(|number| Auditor {
            name: format!("auditor-{number}"),
            key: auditor_key(number).public(),
            form: form(number),
            groups: Vec::new(),
            last_batch: None,
        });
        let store = MemoryStore::new(0);
        let policy = Policy::new(vec![Run::new(BatchNumber(1 << 30), None)], 0);
        let history = History::new(store.objects(), LEDGER);
        futures::executor::block_on(history.found(Slicing::new(2).unwrap(), policy)).unwrap();
        Self {
            store,
            network: Arc::default(),
            roster: Roster::new(members.collect()).unwrap(),
            trust: watch::Sender::new(Arc::new(Trust::new(
                LEDGER,
                key(0).public(),
                auditors.collect(),
            ))),
            settings: Settings::default(),
        }
    }

    pub fn history(&self) -> History {
        History::new(self.store.objects(), LEDGER)
    }

    /// Gives the servers that start after this a store with the chain's deltas.
    pub async fn fill_store(&mut self, chain: &Chain) {
        let policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
        self.fill_store_under(chain, policy).await;
    }

    pub async fn fill_store_under(&mut self, chain: &Chain, policy: Policy) {
        self.store = MemoryStore::new(0);
        let slicing = chain.batches[0].header().slicing;
        let store = self.history().found(slicing, policy).await.unwrap().store;
        for batch in &chain.batches[1..] {
            store.put_batch(&batch.published, &batch.slices, None).await.unwrap();
        }
    }

    pub async fn kept(&self, disk: &MemoryDisk) -> Kept {
        let host = Host::inline(disk.clone());
        Kept::writing(
            DeltaCache::open_over(&host, self.settings.archive, self.history()).await.unwrap(),
        )
    }

    pub fn transport(&self, name: &str) -> Transport {
        Transport::plain(self.network.clone(), name, self.roster.clone())
    }

    pub fn peer(&self, caller: &str, server: &str) -> Peer {
        self.transport(caller).peer(server)
    }

    pub fn client(&self, name: &str, sources: Sources) -> FeedClient {
        let (host, trust) = (Host::inline(MemoryDisk::new()), self.trust.subscribe());
        FeedClient::new(&host, self.transport(name), trust, sources, self.settings.client)
    }

    pub async fn cosignature_store(&self, disk: &MemoryDisk) -> CosignatureStore {
        let host = Host::inline(disk.clone());
        CosignatureStore::open(&host, self.trust.subscribe(), self.settings.cosignature_store)
            .await
            .unwrap()
    }

    /// A feed server that has some of a chain.
    pub async fn feed_server(
        &self,
        name: &str,
        chain: &Chain,
        batches: RangeInclusive<BatchNumber>,
    ) -> TestServer {
        let disk = MemoryDisk::new();
        let kept = self.kept(&disk).await;
        kept.add(chain, batches.clone()).await;
        let (host, cosignature_store) =
            (Host::inline(disk.clone()), self.cosignature_store(&disk).await);
        let (archive, pieces) = (kept.archive.clone(), Arc::new(NamedPieces(name.into())));
        let server = FeedServer::new(
            &host,
            archive,
            cosignature_store.clone(),
            pieces,
            self.settings.server,
        );

        let conduct = Arc::new(Mutex::new(Conduct::default()));
        let watched = conduct.clone();
        let handler = move |caller: Caller, request: Request| {
            let (server, conduct) = (server.clone(), watched.clone());
            async move {
                let call = format!("{} {}", caller.name, request.uri());
                conduct.lock().calls.push((call, seen_header(&request)));
                let response = server.handle(caller, request).await?;
                Ok(response.map(|body| Conduct::apply(conduct, body)))
            }
        };
        let (port, stop) = (self.transport(name).listen().await.unwrap(), CancellationToken::new());
        tokio::spawn(port.serve(handler, stop.clone()));
        TestServer { disk, kept, cosignature_store, conduct, stop }
    }

    /// A real relay.
    pub fn relay(&self, name: &str, disk: &MemoryDisk) -> Relay {
        self.relay_on(name, Host::inline(disk.clone()))
    }

    pub fn relay_on(&self, name: &str, host: Host) -> Relay {
        let stop = CancellationToken::new();
        let (transport, trust) = (self.transport(name), self.trust.subscribe());
        let history = self.history();
        let task =
            tokio::spawn(relay::run(host, transport, history, trust, self.settings, stop.clone()));
        Relay { task, stop }
    }
}

pub struct Relay {
    pub task: JoinHandle<Result<(), relay::RelayError>>,
    pub stop: CancellationToken,
}

pub struct TestServer {
    pub disk: MemoryDisk,
    pub kept: Kept,
    pub cosignature_store: CosignatureStore,
    pub conduct: Arc<Mutex<Conduct>>,
    pub stop: CancellationToken,
}

impl TestServer {
    pub fn calls_to(&self, part: &str) -> usize {
        self.conduct.lock().calls.iter().filter(|(call, _)| call.contains(part)).count()
    }
}

#[derive(Default)]
pub struct Conduct {
    /// Each caller and path, with the header that it showed.
    pub calls: Vec<(String, Option<SignedHeader>)>,
    /// Sends the second in place of the first.
    pub swap: Option<(Bytes, Bytes)>,
    /// Falls silent for ever rather than send this.
    pub hang_at: Option<Bytes>,
    pub delay_per_chunk: Duration,
    pub sent_bytes: usize,
}

impl Conduct {
    fn apply(conduct: Arc<Mutex<Self>>, body: Body) -> Body {
        Body::stream(body.into_data_stream().then(move |chunk| {
            let conduct = conduct.clone();
            async move {
                let (mut chunk, delay) = (chunk?, conduct.lock().delay_per_chunk);
                if conduct.lock().hang_at.as_ref() == Some(&chunk) {
                    pending::<()>().await;
                } else if !delay.is_zero() {
                    sleep(delay).await;
                }
                let mut conduct = conduct.lock();
                if let Some((_, other)) = conduct.swap.as_ref().filter(|(this, _)| *this == chunk) {
                    chunk = other.clone();
                }
                conduct.sent_bytes += chunk.len();
                Ok(chunk)
            }
        }))
    }
}

/// Each piece is a line that says whose it is.
pub struct NamedPieces(pub String);

impl Pieces for NamedPieces {
    fn piece(&self, form: Form, slice: usize) -> BoxFuture<'_, Result<Chunks, Refusal>> {
        let words = [self.0.clone(), format!(" {form} {slice}")];
        async { Ok(stream::iter(words).map(|word| Ok(word.into())).boxed()) }.boxed()
    }
}
