//! A feed server that serves whatever chain it is given, and keeps whatever it is told.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use parking_lot::{Mutex, MutexGuard};
use rootbook_feed::calls::{CACHED_ONLY, Report, WANTS_COSIGNATURES};
use rootbook_protocol::{BatchNumber, Cosignature, Encoded, Evidence, Form, FrameKind, SliceRange};
use rootbook_rpc::{Refusal, Request, Response, StatusCode, Transport};
use rootbook_rpc::{parse, query, read_body, read_json, reply, segments};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Chain;

/// Sees the name and bytes of each part on its way out, such as `slice 3 1` or `piece 0`.
pub type Tamper = Box<dyn FnMut(&str, &mut Vec<u8>) + Send>;

#[derive(Clone)]
pub struct TestServer(Arc<Mutex<FeedServerState>>);

pub struct FeedServerState {
    pub chain: Chain,
    pub is_down: bool,
    /// Whether it sends short slices when asked, which a feed server of release 0.3.0 does not.
    pub shortens: bool,
    /// Calls whose path starts thus get this status, and are counted.
    pub refusal: Option<(&'static str, StatusCode)>,
    pub refused: usize,
    /// Batches before this one are gone, but for their headers.
    pub kept_from: BatchNumber,
    /// The batch of each slice's piece.
    pub pieces: Vec<BatchNumber>,
    /// The batches of the next pieces to be asked for, of whichever slice, in place of those.
    pub next_pieces: VecDeque<BatchNumber>,
    /// Whether it gives pieces at any kept batch.
    pub has_store: bool,
    /// If so, `kept_from` is where its cache begins, and it cannot say what became of earlier batches.
    pub is_store_away: bool,
    /// Batches before this one are given only to those who will wait for the store.
    pub cached_from: BatchNumber,
    pub tamper: Option<Tamper>,
    /// The slices whose pieces have been asked for.
    pub pieces_served: Vec<usize>,
    /// How long it takes to answer a post of cosignatures.
    pub posting_time: Duration,
    pub cosignatures: BTreeMap<BatchNumber, Cosignature>,
    pub reports: Vec<Report>,
    /// Whether it says so in its answer to a report.
    pub wants_cosignatures: bool,
    pub evidence: Option<Evidence>,
    /// What it says that it has halted on.
    pub contradiction: Option<Evidence>,
}

impl TestServer {
    pub async fn start(transport: Transport, chain: Chain, shutdown: CancellationToken) -> Self {
        let feed_server = Self(Arc::new(Mutex::new(FeedServerState {
            pieces: vec![BatchNumber(0); chain.slicing.count()],
            chain,
            is_down: false,
            shortens: false,
            refusal: None,
            refused: 0,
            kept_from: BatchNumber(0),
            next_pieces: VecDeque::new(),
            has_store: false,
            is_store_away: false,
            cached_from: BatchNumber(0),
            tamper: None,
            pieces_served: Vec::new(),
            posting_time: Duration::ZERO,
            cosignatures: BTreeMap::new(),
            reports: Vec::new(),
            wants_cosignatures: false,
            evidence: None,
            contradiction: None,
        })));
        let (server, serving) = (transport.listen().await.unwrap(), feed_server.clone());
        tokio::spawn(server.serve(move |_, request| serving.clone().handle(request), shutdown));
        feed_server
    }

    pub fn lock(&self) -> MutexGuard<'_, FeedServerState> {
        self.0.lock()
    }

    async fn handle(self, request: Request) -> Result<Response, Refusal> {
        let is_in_doubt = self.lock().is_store_away && !request.headers().contains_key(CACHED_ONLY);
        let batch = match segments(request.uri())[1..] {
            ["stream", _] => query(request.uri(), "from")?,
            ["batches", batch, ..] => batch.parse().ok(),
            _ => None,
        };
        let is_uncached = batch.is_some_and(|batch: BatchNumber| batch < self.lock().cached_from);
        if is_uncached && request.headers().contains_key(CACHED_ONLY) {
            return Err(Refusal::gone("only the store has it"));
        }
        self.answer(request).await.map_err(|refusal| match refusal.status {
            StatusCode::GONE if is_in_doubt => Refusal::unavailable("the store does not answer"),
            _ => refusal,
        })
    }

    async fn answer(self, request: Request) -> Result<Response, Refusal> {
        if self.lock().is_down {
            return Err(Refusal::unavailable("down"));
        }
        let uri = request.uri().clone();
        let refusal = self.lock().refusal.filter(|(path, _)| uri.path().starts_with(path));
        if let Some((_, status)) = refusal {
            self.lock().refused += 1;
            return Err(Refusal::new(status, "refused"));
        }
        match segments(&uri)[1..] {
            ["cosignatures"] => {
                let posted = Cosignature::decode_joined(&read_body(request, 1 << 20).await?);
                for cosignature in posted.unwrap() {
                    assert!(cosignature.is_signed());
                    let old = self.lock().cosignatures.insert(cosignature.batch, cosignature);
                    assert!(old.is_none_or(|old| old.header == cosignature.header), "a fork");
                }
                let posting_time = self.lock().posting_time;
                sleep(posting_time).await;
            }
            ["uncosigned", form, _key] => {
                let (form, slices) = (form.parse().unwrap(), query(&uri, "slices")?.unwrap());
                let (from, to) = (query(&uri, "from")?.unwrap(), query(&uri, "to")?.unwrap());
                let feed_server = self.lock();
                let is_lacking = |batch: &BatchNumber| {
                    let held = feed_server.cosignatures.get(batch);
                    held.is_none_or(|one| (one.form, one.slices) != (form, slices))
                };
                let to = feed_server.chain.head().min(to);
                let lacking = feed_server.kept_from.max(from).through(to).filter(is_lacking);
                let newest = Vec::from_iter(lacking.rev().take(1024));
                let ends = newest
                    .into_iter()
                    .rev()
                    .flat_map(|batch| [batch; 2])
                    .flat_map(BatchNumber::to_be_bytes);
                return Ok(reply::bytes(Vec::from_iter(ends)));
            }
            ["reports"] => {
                let report = read_json(request, 1 << 20).await?;
                self.lock().reports.push(report);
                if self.lock().wants_cosignatures {
                    let mut answer = reply::empty();
                    answer.headers_mut().insert(WANTS_COSIGNATURES, 1.into());
                    return Ok(answer);
                }
            }
            ["evidence"] => {
                let evidence = Evidence::decode(&read_body(request, 1 << 24).await?);
                self.lock().evidence = Some(evidence.unwrap());
            }
            ["stream", form] => {
                let (from, range) =
                    (query(&uri, "from")?.unwrap(), query(&uri, "slices")?.unwrap());
                if from < self.lock().kept_from {
                    return Err(Refusal::gone("pruned"));
                }
                let is_short = query::<String>(&uri, "extra")?.is_some_and(|it| it == "short");
                return Ok(self.stream(parse(form, "form")?, from, range, is_short));
            }
            ["headers"] => {
                let (from, count) = (query(&uri, "from")?.unwrap(), query(&uri, "count")?.unwrap());
                return self.lock().headers(from, count).map(reply::bytes);
            }
            ["pieces", form, slice] if let Some(near) = query::<BatchNumber>(&uri, "near")? => {
                let state = self.lock();
                let near = near.clamp(state.kept_from, state.chain.head());
                let piece = state.chain.piece(near, parse(form, "form")?, parse(slice, "slice")?);
                let answers = state.has_store && !state.is_store_away;
                return answers.then(|| reply::bytes(piece)).ok_or(Refusal::gone("no store"));
            }
            ref path => return self.lock().get(path).map(reply::bytes),
        }
        Ok(reply::empty())
    }

    fn stream(self, form: Form, from: BatchNumber, range: SliceRange, is_short: bool) -> Response {
        reply::stream(stream::unfold((self, from), move |(feed_server, next)| async move {
            sleep(Duration::from_millis(20)).await;
            let mut state = feed_server.lock();
            let (head, mut frames) = (state.chain.head(), Vec::new());
            if state.is_down || next < state.kept_from {
                return None;
            }
            let mut frame = |kind: FrameKind, payload: Vec<u8>| {
                frames.extend(kind.prefix(payload.len()).into_iter().chain(payload));
            };
            frame(FrameKind::Head, head.to_be_bytes().into());
            if next <= head {
                let made = state.chain.at(next).clone();
                frame(FrameKind::Published, state.published(next).unwrap());
                let is_new = next == from || made.assets != state.chain.at(next - 1).assets;
                if form == Form::Open && is_new {
                    frame(FrameKind::Assets, made.assets.encode());
                }
                for slice in range.slices() {
                    let short =
                        (is_short && state.shortens).then(|| state.chain.short(next, form, slice));
                    if let Some(short) = short.flatten() {
                        frame(
                            FrameKind::ShortSlice,
                            state.send(&format!("short {next} {slice}"), short),
                        );
                    } else {
                        let name = format!("slice {next} {slice}");
                        frame(FrameKind::Slice, state.send(&name, made.slice(form, slice)));
                    }
                }
            }
            drop(state);
            Some((Ok(Bytes::from(frames)), (feed_server, next + u64::from(next <= head))))
        }))
    }
}

impl FeedServerState {
    fn get(&mut self, path: &[&str]) -> Result<Vec<u8>, Refusal> {
        match *path {
            ["head"] => self.published(self.chain.head()),
            ["contradiction"] => {
                self.contradiction.as_ref().map(Encoded::encode).ok_or(Refusal::not_found("none"))
            }
            ["cosignatures", batch] => {
                let held = self.cosignatures.get(&parse::<BatchNumber>(batch, "batch")?);
                Ok(held.map(Encoded::encode).unwrap_or_default())
            }
            ["handovers"] => Ok(Vec::new()),
            ["batches", batch] => self.published(parse(batch, "batch")?),
            ["batches", batch, form, slice] => {
                let made = self.chain.at(self.kept(parse(batch, "batch")?)?);
                let bytes = made.slice(parse(form, "form")?, parse(slice, "slice")?);
                Ok(self.send(&format!("slice {batch} {slice}"), bytes))
            }
            ["assets", count] => {
                let newest = &self.chain.at(self.chain.head()).assets;
                Ok(newest
                    .prefix(parse(count, "count")?)
                    .ok_or(Refusal::not_found("not yet"))?
                    .encode())
            }
            ["pieces", form, slice] => {
                let slice: usize = parse(slice, "slice")?;
                self.pieces_served.push(slice);
                let batch = self.next_pieces.pop_front().unwrap_or(self.pieces[slice]);
                let piece = self.chain.piece(batch, parse(form, "form")?, slice);
                Ok(self.send(&format!("piece {slice}"), piece))
            }
            _ => Err(Refusal::no_route()),
        }
    }

    fn published(&mut self, batch: BatchNumber) -> Result<Vec<u8>, Refusal> {
        let bytes = self.chain.at(self.kept(batch)?).published.encode();
        Ok(self.send(&format!("published {batch}"), bytes))
    }

    fn headers(&mut self, from: BatchNumber, count: u64) -> Result<Vec<u8>, Refusal> {
        if from > self.chain.head() {
            return Err(Refusal::not_found("not yet"));
        }
        let batches = from..(from + count).min(self.chain.head() + 1);
        let header =
            |batch| self.send(&format!("header {batch}"), self.chain.signed(batch).encode());
        Ok(BatchNumber::each(batches).flat_map(header).collect())
    }

    fn kept(&self, batch: BatchNumber) -> Result<BatchNumber, Refusal> {
        match batch {
            _ if batch > self.chain.head() => Err(Refusal::not_found("not yet")),
            _ if batch < self.kept_from => Err(Refusal::gone("pruned")),
            _ => Ok(batch),
        }
    }

    fn send(&mut self, name: &str, mut bytes: Vec<u8>) -> Vec<u8> {
        self.tamper.iter_mut().for_each(|tamper| tamper(name, &mut bytes));
        bytes
    }
}
