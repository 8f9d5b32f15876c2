//! The users' port, whose routes are in `docs/spec.md`. [`checks`] is where a proof begins.

use std::sync::atomic::Ordering;

use rootbook_protocol::{
    BatchNumber, Encoded, ProofAnswer, ProofRequest, SignedHeader, Strict, Tag,
};
use rootbook_rpc::header::{self, HeaderName, HeaderValue};
use rootbook_rpc::{Method, Refusal, Request, Response, StatusCode};
use rootbook_rpc::{declared_bytes, parse, query, read_body, reply};
use serde_json::json;
use tokio::time::{Instant, timeout_at};

use crate::prover::attestations::{Attestation, Wanted};
use crate::prover::attesting::{Age, Wait, attest};
use crate::prover::freshness::{ALLOWED_LAG, Freshness};
use crate::prover::gate::{Gate, OwnedPass, Pass};
use crate::prover::routing::{self, Leeway};
use crate::prover::server::{Prover, catching_up};
use crate::prover::{changes, moments, page};

/// Room for the most tags as indented JSON.
const BODY_LIMIT_BYTES: usize = 128 * 1024;
const SMALL_BODY_BYTES: u64 = 2048;
/// How long a check waits for cosignatures, unless its caller says.
const CHECK_WAIT_MS: u64 = 5_000;
/// Not for long, since the answer must soon show a later change of the ledger's key.
const ROOT_CACHING: &str = "public, max-age=60";

pub async fn handle(prover: &Prover, request: Request) -> Result<Response, Refusal> {
    let is_from_page = request.headers().contains_key(header::ORIGIN);
    let is_cacheable = request.method() == Method::GET;
    let answer = match (request.method(), request.uri().path()) {
        (&Method::POST, "/v1/checks") => checks(prover, request).await,
        (&Method::POST, "/v1/proofs") => proofs(prover, request).await,
        (&Method::POST, "/v1/changes") => Box::pin(changes::answer(prover, request)).await,
        (&Method::GET, "/") => Ok(page::response(&request)),
        (&Method::GET, path) if path.starts_with("/%23") => Ok(page::for_escaped_link(path)),
        (&Method::GET, "/v1/pins") => Box::pin(holds(prover)).await,
        (&Method::GET, "/v1/trust") => trust(prover, &request),
        (&Method::GET, "/healthz") => Ok(reply::typed("text/plain", "alive\n")),
        (&Method::GET, "/readyz") => {
            readiness(prover).map(|()| reply::typed("text/plain", "ready\n"))
        }
        (&Method::OPTIONS, path) if path == "/healthz" || is_preflight(&request) => {
            Ok(reply::empty())
        }
        // HAProxy's health check is OPTIONS, and of `/`, unless it is told otherwise.
        (&Method::OPTIONS, _) => readiness(prover).map(|()| reply::empty()),
        (&Method::GET, path) if let Some(batch) = path.strip_prefix("/v1/roots/") => {
            Box::pin(root(prover, batch, &request)).await
        }
        (&Method::GET, path) if let Some(time_ms) = path.strip_prefix("/v1/moments/") => {
            Box::pin(moments::answer(prover, time_ms, &request)).await
        }
        (&Method::GET, path) if let Some(count) = path.strip_prefix("/v1/assets/") => {
            assets(prover, count, &request)
        }
        _ => Err(Refusal::no_route()),
    };
    let mut response = answer.unwrap_or_else(Refusal::into_response);
    if is_cacheable {
        // Unless told otherwise, a proxy may go on serving an old root or trust file.
        let caching = response.headers_mut().entry(header::CACHE_CONTROL);
        caching.or_insert(HeaderValue::from_static("no-store"));
    }
    if is_from_page {
        allow_any_page(&mut response);
    }
    Ok(response)
}

/// A browser's question whether a page may make a call.
fn is_preflight(request: &Request) -> bool {
    request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD)
}

fn readiness(prover: &Prover) -> Result<(), Refusal> {
    if prover.is_stopping.load(Ordering::Relaxed) {
        return Err(Refusal::stopping());
    }
    prover.readiness()
}

/// A proof with its attested header. One call, since two may reach different servers.
async fn checks(prover: &Prover, request: Request) -> Result<Response, Refusal> {
    let format = Format::named_by(&request, header::CONTENT_TYPE);
    let wait = Wait::of(&request, Wanted::ByTrustFile, CHECK_WAIT_MS)?;
    let (Answered { answer, signed, age }, mut large) = match admit_and_prove(prover, request).await
    {
        Err(refusal) if refusal.status == StatusCode::NOT_FOUND => {
            return Err(Box::pin(unless_stale(prover, refusal)).await);
        }
        answered => answered?,
    };
    let signed = header_of(prover, &answer, signed).ok_or_else(catching_up)?;
    let attestation = Box::pin(attest(prover, signed, age, wait, large.as_mut())).await?;
    Ok(reply::likely_last(format.reply(format.join(&answer, &attestation), large)))
}

/// A stale server cannot tell that a batch is still to come. Another may well have it.
async fn unless_stale(prover: &Prover, not_yet: Refusal) -> Refusal {
    if prover.freshness(false).await.is_fresh() {
        return not_yet;
    }
    Refusal::unavailable(format!("{}, and this proof server is stale", not_yet.message))
}

/// Another range's holder may have set the answer back from the batch that it began under.
fn header_of(prover: &Prover, answer: &ProofAnswer, first: SignedHeader) -> Option<SignedHeader> {
    let signed = if first.header.batch == answer.batch {
        first
    } else {
        prover.reader.pin(answer.batch).ok()?.published().signed
    };
    (signed.header.post_root == answer.root).then_some(signed)
}

async fn proofs(prover: &Prover, request: Request) -> Result<Response, Refusal> {
    let format = Format::named_by(&request, header::CONTENT_TYPE);
    let (answered, large) = admit_and_prove(prover, request).await?;
    Ok(format.reply(format.encode(&answered.answer), large))
}

struct Answered {
    answer: ProofAnswer,
    /// The header that proving began under. It is kept, since its root may leave the window.
    signed: SignedHeader,
    age: Age,
}

/// Admits a request or refuses it at once, so that overload makes no queue. A large one gets a pass,
/// to hold until its answer has left.
async fn admit_and_prove(
    prover: &Prover,
    request: Request,
) -> Result<(Answered, Option<OwnedPass>), Refusal> {
    let arrived = Instant::now();
    prover.require_caught_up()?;
    let under_way = prover.requests.enter()?;
    let format = Format::named_by(&request, header::CONTENT_TYPE);
    let mut large = match declared_bytes(&request) {
        Some(..=SMALL_BODY_BYTES) => None,
        Some(bytes) => Some(prover.large_requests.enter_with(format.most_tags_in(bytes))?),
        None => Some(prover.large_requests.enter_owned()?),
    };
    let catch_up = query(request.uri(), "catch_up")?.unwrap_or(false);
    let ProofRequest { batch, tags } =
        format.decode(&read_body(request, BODY_LIMIT_BYTES).await?)?;

    let (mut answered, freshness) = match batch {
        // Proved before the round, during which the oldest root could leave the window. `stale` is
        // then about this server, and not about the batch that was named.
        Some(batch) => {
            let mut under_way = Some(under_way);
            let answered = prove_at(prover, batch, tags, &mut under_way, large.as_mut()).await?;
            (answered, prover.freshness(catch_up).await)
        }
        None => prove_newest(prover, tags, catch_up).await?,
    };
    answered.answer.stale = !freshness.is_fresh();
    prover.meters.answered(arrived, answered.answer.balances.len(), answered.answer.stale);
    Ok((answered, large))
}

/// At the batch that the user named: one of the latest roots, or else from the store.
async fn prove_at(
    prover: &Prover,
    batch: BatchNumber,
    tags: Vec<Tag>,
    under_way: &mut Option<Pass<&Gate>>,
    large: Option<&mut OwnedPass>,
) -> Result<Answered, Refusal> {
    let recent = async {
        let recent = match prover.reader.pin(batch) {
            Ok(recent) => recent,
            // Boxed, like every rare wait here, so that the usual request does not carry its state.
            Err(_) => Box::pin(prover.recent_by(batch, Instant::now() + prover.batch_wait)).await?,
        };
        let signed = recent.published().signed;
        let answer = routing::prove(prover, recent, tags.clone(), Leeway::None).await?;
        prover.note_answered(batch);
        Ok::<_, Refusal>(Answered { answer, signed, age: Age::Recent })
    };
    match recent.await {
        Err(refusal) if refusal.status == StatusCode::GONE => {}
        answered => return answered,
    }
    // It may take long, so it gives up its places among the recent ones.
    *under_way = None;
    if let Some(pass) = large {
        pass.move_to(&prover.large_past_requests)?;
    }
    let signed = Box::pin(prover.past_header(batch)).await?;
    let answer = Box::pin(prover.past.prove(signed.header, tags)).await?;
    Ok(Answered { answer, signed, age: Age::Past })
}

/// At this server's newest batch, picked after the freshness round so that it is as new as can be.
async fn prove_newest(
    prover: &Prover,
    tags: Vec<Tag>,
    catch_up: bool,
) -> Result<(Answered, Freshness), Refusal> {
    let (answered, deadline) = (prover.answered(), Instant::now() + prover.batch_wait);
    let freshness = prover.freshness(catch_up).await;
    if catch_up && let Some(ledger_at_most) = freshness.ledger_at_most() {
        // That seal may never commit, and the answer may be fresh without it.
        let _ = Box::pin(timeout_at(deadline, prover.until_held(ledger_at_most))).await;
    }
    let pinned = prover.newest()?;
    let signed = pinned.published().signed;
    let held = signed.header.batch;
    let oldest = match freshness.holding(held) {
        Freshness::Fresh { ledger_at_most } if catch_up => ledger_at_most,
        Freshness::Fresh { ledger_at_most } => ledger_at_most.saturating_sub(ALLOWED_LAG),
        Freshness::Behind { .. } | Freshness::Stale => held.saturating_sub(ALLOWED_LAG),
    };
    let answer = routing::prove(prover, pinned, tags, Leeway::BackTo(oldest.max(answered))).await?;
    prover.note_answered(answer.batch);
    // A repair, or another range's holder, may have set the answer back since the round, or to
    // before an earlier answer.
    let has_gone_back = answer.batch < answered;
    let freshness = if has_gone_back { Freshness::Stale } else { freshness.holding(answer.batch) };
    Ok((Answered { answer, signed, age: Age::Recent }, freshness))
}

/// A batch's signed header, with the cosignatures and changes of key that a receipt needs.
async fn root(prover: &Prover, batch: &str, request: &Request) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    let wait = Wait::of(request, Wanted::Cosigners(0), 0)?;
    let (signed, age) = match (batch != "latest").then(|| parse(batch, "the batch")).transpose()? {
        None => (prover.newest()?.published().signed, Age::Recent),
        Some(batch) => header_by(prover, batch, wait.deadline).await?,
    };
    let attestation = attest(prover, signed, age, wait, None).await?;
    prover.note_answered(signed.header.batch);
    let format = Format::named_by(request, header::ACCEPT);
    let mut response = format.reply(format.of(&attestation).to_vec(), None);
    if batch == "latest" || !wait.is_settled_by(&attestation) {
        return Ok(response);
    }
    // A page may get the copy that was made for another caller.
    allow_any_page(&mut response);
    Ok(reply::with_headers(
        [(header::CACHE_CONTROL, ROOT_CACHING), (header::VARY, "accept")],
        response,
    ))
}

async fn header_by(
    prover: &Prover,
    batch: BatchNumber,
    deadline: Instant,
) -> Result<(SignedHeader, Age), Refusal> {
    let recent = match prover.recent(batch) {
        Err(not_yet) if not_yet.status == StatusCode::NOT_FOUND && Instant::now() < deadline => {
            let _waiting = prover.root_waits.enter()?;
            prover.recent_by(batch, deadline).await
        }
        recent => recent,
    };
    match recent.map(|recent| (recent.published().signed, Age::Recent)) {
        Err(refusal) if refusal.status == StatusCode::GONE => {
            Ok((prover.past_header(batch).await?, Age::Past))
        }
        found => found,
    }
}

/// The asset list as it was when it had `count` names. A long one is a large answer.
fn assets(prover: &Prover, count: &str, request: &Request) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    let pass = prover.asset_lists.enter_owned()?;
    let list = prover.newest()?.assets().prefix(parse(count, "the count")?);
    let list = list.ok_or_else(|| Refusal::not_found("this server knows fewer assets"))?;
    let (content_type, bytes) = match Format::named_by(request, header::ACCEPT) {
        Format::Binary => (reply::BINARY, list.encode()),
        Format::Json => (reply::JSON, json!({ "assets": list.names() }).to_string().into_bytes()),
    };
    Ok(reply::typed(content_type, pass.holding(bytes)))
}

async fn holds(prover: &Prover) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    Ok(reply::json(&prover.past.holds().await?))
}

/// A verifier saved as a file must be able to ask. No answer depends on who asks, so there is
/// nothing for another site to borrow.
fn allow_any_page(response: &mut Response) {
    for name in [header::ACCESS_CONTROL_ALLOW_ORIGIN, header::ACCESS_CONTROL_ALLOW_HEADERS] {
        response.headers_mut().insert(name, HeaderValue::from_static("*"));
    }
}

#[derive(Clone, Copy)]
enum Format {
    Binary,
    Json,
}

impl Format {
    fn named_by(request: &Request, name: HeaderName) -> Self {
        let is_binary = request.headers().get(name).is_some_and(|value| value == reply::BINARY);
        if is_binary { Self::Binary } else { Self::Json }
    }

    fn decode(self, body: &[u8]) -> Result<ProofRequest, Refusal> {
        let request: ProofRequest = match self {
            Self::Binary => ProofRequest::decode(body).map_err(Refusal::bad_request)?,
            Self::Json => {
                serde_json::from_slice::<Strict<_>>(body).map_err(Refusal::bad_request)?.0
            }
        };
        request.validate().map_err(Refusal::bad_request)?;
        Ok(request)
    }

    /// A tag has 32 bytes, and in JSON 64 digits, two quotes and a comma.
    fn most_tags_in(self, bytes: u64) -> usize {
        let each = match self {
            Self::Binary => 32,
            Self::Json => 67,
        };
        usize::try_from(bytes / each).unwrap_or(usize::MAX)
    }

    fn encode(self, answer: &ProofAnswer) -> Vec<u8> {
        match self {
            Self::Binary => answer.encode(),
            Self::Json => serde_json::to_vec(answer).expect("answers have string keys"),
        }
    }

    fn of(self, attestation: &Attestation) -> &[u8] {
        match self {
            Self::Binary => attestation.binary(),
            Self::Json => attestation.json(),
        }
    }

    /// The encoding of a [`rootbook_protocol::AttestedAnswer`]. In JSON the two objects become one.
    fn join(self, answer: &ProofAnswer, attestation: &Attestation) -> Vec<u8> {
        let first = self.encode(answer);
        let second = self.of(attestation);
        match self {
            Self::Binary => [&first, second].concat(),
            Self::Json => [&first[..first.len() - 1], b",", &second[1..]].concat(),
        }
    }

    fn reply(self, bytes: Vec<u8>, pass: Option<OwnedPass>) -> Response {
        let content_type = match self {
            Self::Binary => reply::BINARY,
            Self::Json => reply::JSON,
        };
        match pass {
            Some(pass) => reply::typed(content_type, pass.holding(bytes)),
            None => reply::typed(content_type, bytes),
        }
    }
}

fn trust(prover: &Prover, request: &Request) -> Result<Response, Refusal> {
    let trust = prover.trust.borrow().clone();
    match query(request.uri(), "retired")?.unwrap_or(false) {
        true => Ok(reply::json(&*trust)),
        false => Ok(reply::json(&trust.without_retired_signers())),
    }
}
