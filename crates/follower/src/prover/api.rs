//! The users' port, whose routes are in `docs/spec.md`. [`checks`] is where a proof begins.

use std::sync::atomic::Ordering;

use rootbook_protocol::{BatchNumber, Encoded, SignedHeader};
use rootbook_rpc::header::{self, HeaderValue};
use rootbook_rpc::{Method, Refusal, Request, Response, StatusCode, parse, query, reply};
use serde_json::json;
use tokio::time::Instant;

use crate::prover::answering::Admitted;
use crate::prover::attestations::Wanted;
use crate::prover::attesting::{Age, Wait, attest};
use crate::prover::format::Format;
use crate::prover::server::Prover;
use crate::prover::{changes, cosigned, moments, page};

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
        (&Method::POST, "/v1/tokens") => Box::pin(prover.tokens.answer(request)).await,
        (&Method::GET, "/") => Ok(page::response(&request)),
        (&Method::GET, path) if path.starts_with("/%23") => Ok(page::for_escaped_link(path)),
        (&Method::GET, "/v1/pins") => Box::pin(holds(prover)).await,
        (&Method::GET, "/v1/trust") => trust(prover, &request),
        (&Method::GET, "/healthz") => Ok(reply::typed("text/plain", "alive\n")),
        (&Method::GET, "/readyz") => {
            Box::pin(readiness(prover)).await.map(|()| reply::typed("text/plain", "ready\n"))
        }
        (&Method::OPTIONS, path) if path == "/healthz" || is_preflight(&request) => {
            Ok(reply::empty())
        }
        // HAProxy's health check is OPTIONS, and of `/`, unless it is told otherwise.
        (&Method::OPTIONS, _) => Box::pin(readiness(prover)).await.map(|()| reply::empty()),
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
    let mut response = match answer {
        Ok(response) => response,
        Err(refusal) => Box::pin(unless_stale(prover, refusal)).await.into_response(),
    };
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

/// A stale server cannot tell that a batch, a time or an asset is still to come. Another may well have it.
async fn unless_stale(prover: &Prover, refusal: Refusal) -> Refusal {
    if refusal.status != StatusCode::NOT_FOUND || refusal == Refusal::no_route() {
        return refusal;
    }
    let is_fresh = async {
        // First, since it may catch up during the round.
        let held = prover.newest()?.published().batch();
        let _waiting = prover.root_waits.enter()?;
        Ok(prover.freshness(false).await.holding(held).is_fresh())
    };
    match is_fresh.await {
        Ok(true) => refusal,
        Ok(false) => {
            Refusal::unavailable(format!("{}, and this proof server is stale", refusal.message))
        }
        Err(unable) => unable,
    }
}

/// A browser's question whether a page may make a call.
fn is_preflight(request: &Request) -> bool {
    request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD)
}

async fn readiness(prover: &Prover) -> Result<(), Refusal> {
    if prover.is_stopping.load(Ordering::Relaxed) {
        return Err(Refusal::stopping());
    }
    prover.readiness()?;
    prover.tokens.require_keys()?;
    prover.require_every_range().await
}

/// A proof with its attested header. One call, since two may reach different servers.
async fn checks(prover: &Prover, request: Request) -> Result<Response, Refusal> {
    let format = Format::named_by(&request, header::CONTENT_TYPE);
    let may_go_back = query(request.uri(), "cosigned")?.unwrap_or(false);
    let wait_ms = if may_go_back { 0 } else { CHECK_WAIT_MS };
    let wait = Wait::of(&request, Wanted::ByTrustFile, wait_ms)?;
    let mut admitted = Admitted::new(prover, request, format).await?;
    let bytes = if may_go_back {
        let (checked, lag) = Box::pin(cosigned::check(prover, &mut admitted, wait)).await?;
        format.with_lag(format.join(&checked.answer, &checked.attestation), lag)
    } else {
        let checked = admitted.check(prover, wait).await?;
        format.join(&checked.answer, &checked.attestation)
    };
    Ok(reply::likely_last(format.reply(bytes, admitted.large)))
}

async fn proofs(prover: &Prover, request: Request) -> Result<Response, Refusal> {
    let format = Format::named_by(&request, header::CONTENT_TYPE);
    let mut admitted = Admitted::new(prover, request, format).await?;
    let answer = admitted.proof(prover).await?;
    Ok(format.reply(format.encode(&answer), admitted.large))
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

/// A verifier saved as a file must be able to ask. No answer depends on a cookie, so there is
/// nothing for another site to borrow.
fn allow_any_page(response: &mut Response) {
    for name in [header::ACCESS_CONTROL_ALLOW_ORIGIN, header::ACCESS_CONTROL_ALLOW_HEADERS] {
        response.headers_mut().insert(name, HeaderValue::from_static("*"));
    }
}

fn trust(prover: &Prover, request: &Request) -> Result<Response, Refusal> {
    let trust = prover.trust.borrow().clone();
    match query(request.uri(), "retired")?.unwrap_or(false) {
        true => Ok(reply::json(&*trust)),
        false => Ok(reply::json(&trust.without_retired_signers())),
    }
}
