//! Calls to one given feed server, and their messages: what auditors post, and what operators and
//! other nodes ask. Each call may safely be repeated.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_protocol::{Account, Credential, Header, PROVABLE_ROOTS, Published};
use rootbook_protocol::{BatchNumber, Cosignature, Encoded, Evidence, Mandate, Root, SignedHeader};
use rootbook_rpc::{Call, CallError, Peer, Refusal, Route, State, StatusCode};
pub use rootbook_store::Cosigner;
use serde::{Deserialize, Serialize};

use crate::cosignature_store::{Due, MOST_OFFERED};
use crate::frames::malformed;

/// The most cosignatures in one post or one frame.
pub const MAX_COSIGNATURES: usize = 1024;
/// How many feed servers an auditor need post its cosignatures to.
pub const COSIGNATURE_COPIES: usize = 3;
/// The most accounts in one call for [`credentials`], whose signatures take a few milliseconds.
pub const MAX_CREDENTIALS: usize = 128;
/// The most runs of batches in one answer to [`uncosigned`].
pub(crate) const MAX_GAPS: usize = 1024;

/// A request with this header gets 410 for a batch that only the store has.
pub const CACHED_ONLY: &str = "rootbook-cached-only";
/// In an answer to [`Route::Seen`]: the server's disk is new, so an earlier one may have held more.
pub(crate) const UNCONFIRMED: &str = "rootbook-unconfirmed";

/// In the answer to a report: the server wants the auditor's cosignatures, whichever others get them.
pub const WANTS_COSIGNATURES: &str = "rootbook-wants-cosignatures";

/// Above a cosignature for every part of 500 auditors.
const MAX_BATCH_COSIGNATURES_BYTES: usize = 8 << 20;

/// Above the longest table and the longest asset list.
pub(crate) const MAX_LIST_BYTES: usize = 2 << 20;

/// For all of one member's evidence together.
pub(crate) const EVIDENCE_BYTES: usize = 256 << 20;

const OFFER_TIMEOUT: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(120);

/// An auditor's status. It listens on no port, so this is how an operator sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub state: State,
    pub batch: Option<BatchNumber>,
    pub root: Option<Root>,
    /// The newest header that it accepted.
    pub header: Option<SignedHeader>,
    pub detail: Option<String>,
    /// Whether its disk began empty, and has not been level with the ledger since. Not every auditor
    /// keeps track of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_unconfirmed: Option<bool>,
    /// Its program's release, in its own words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
}

/// What `POST /v1/reports` takes.
#[derive(Debug, Serialize, Deserialize)]
pub struct TracedReport {
    #[serde(flatten)]
    pub report: Report,
    /// Of the batches since its last report, by the feed server's clock. They are read apart from the
    /// report, which must count even if they name a stage that this release lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<serde_json::Value>,
}

/// A row of `GET /v1/reports`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reported {
    pub name: String,
    pub age_ms: u64,
    #[serde(flatten)]
    pub report: Report,
}

/// The runs of batches in a feed server's cache, oldest first.
pub async fn deltas_of(server: &Peer) -> Result<Vec<Range<BatchNumber>>, CallError> {
    server.get(Route::Deltas.path()).timeout(TIMEOUT).json().await
}

/// Once this returns, they are on the feed server's disk.
pub async fn post_cosignatures(
    server: &Peer,
    cosignatures: &[Cosignature],
) -> Result<(), CallError> {
    for some in cosignatures.chunks(MAX_COSIGNATURES) {
        deliver(server.post(Route::PostCosignatures.path(), joined(some)), TIMEOUT).await?;
    }
    Ok(())
}

/// What a feed server keeps for a batch, however old. None of them is checked.
pub async fn cosignatures_of(
    server: &Peer,
    batch: BatchNumber,
) -> Result<Vec<Cosignature>, CallError> {
    let call = server.get(&Route::BatchCosignatures.with(&[&batch])).timeout(TIMEOUT);
    Cosignature::decode_joined(&call.bytes(MAX_BATCH_COSIGNATURES_BYTES).await?).map_err(malformed)
}

/// Those of `batches` that a feed server keeps without `cosigner`'s cosignature, oldest first. If
/// there are many runs of them, it gives the newest.
pub async fn uncosigned(
    server: &Peer,
    Cosigner { auditor, form, slices }: Cosigner,
    batches: RangeInclusive<BatchNumber>,
) -> Result<Vec<RangeInclusive<BatchNumber>>, CallError> {
    let (from, to) = batches.into_inner();
    let path = Route::Uncosigned.with(&[&form, &auditor]);
    let path = format!("{path}?slices={slices}&from={from}&to={to}");
    let bytes = server.get(&path).timeout(TIMEOUT).bytes(MAX_GAPS * 16).await?;
    let numbers =
        Vec::from_iter(bytes.as_chunks().0.iter().copied().map(BatchNumber::from_be_bytes));
    Ok(numbers.as_chunks().0.iter().map(|&[first, last]| first..=last).collect())
}

/// Where the run of [`uncosigned`] batches that ends `batches` begins. With none, it is the next batch.
/// The server must have reached their end, since it tells of no gap past its own head.
pub async fn uncosigned_from(
    server: &Peer,
    cosigner: Cosigner,
    batches: RangeInclusive<BatchNumber>,
) -> Result<BatchNumber, CallError> {
    let mut first = batches.end().saturating_add(1);
    for gap in uncosigned(server, cosigner, batches).await?.into_iter().rev() {
        if gap.end().saturating_add(1) == first {
            first = *gap.start();
        }
    }
    Ok(first)
}

/// The batch after the last of `batches` that `cosigner` has cosigned, or that is gone.
pub async fn left_off(
    server: &Peer,
    cosigner: Cosigner,
    batches: RangeInclusive<BatchNumber>,
) -> Result<Option<BatchNumber>, CallError> {
    let head = server.get(Route::Head.path()).timeout(TIMEOUT).bytes(MAX_LIST_BYTES).await?;
    let reached = Published::decode(&head).map_err(malformed)?.header().batch;
    let batches = *batches.start()..=reached.min(*batches.end());
    if batches.is_empty() {
        return Ok(None);
    }
    let next = match uncosigned_from(server, cosigner, batches.clone()).await {
        Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => return Ok(None),
        next => next?,
    };
    if next <= *batches.start() {
        return Ok(None);
    }
    // A server may not know of older gaps. To ask about a batch takes the store.
    if batches.end().saturating_since(next) < PROVABLE_ROOTS {
        return Ok(Some(next));
    }
    match cosignatures_of(server, next - 1).await {
        Err(error) if error.status() == Some(StatusCode::GONE) => Ok(Some(next)),
        held => Ok(held?.iter().any(|one| Cosigner::of(one) == cosigner).then_some(next)),
    }
}

/// Those that a feed server wants packed, of the batches up to `last`. None of them is checked.
pub(crate) async fn unstored_cosignatures(
    server: &Peer,
    last: BatchNumber,
    due: Due,
) -> Result<Vec<Cosignature>, CallError> {
    let overdue = due == Due::LongAgo;
    let path = format!("{}?to={last}&overdue={overdue}", Route::UnstoredCosignatures.path());
    let call = server.get(&path).timeout(OFFER_TIMEOUT);
    Cosignature::decode_joined(&call.bytes(MOST_OFFERED * Cosignature::BYTES).await?)
        .map_err(malformed)
}

/// Unlike the whole list, it needs no answer from the store.
pub async fn evidence_on_disk(server: &Peer) -> Result<Vec<String>, CallError> {
    server
        .get(&format!("{}?stored=false", Route::EvidenceNames.path()))
        .timeout(TIMEOUT)
        .json()
        .await
}

pub async fn evidence_on_disk_or_stored(server: &Peer) -> Result<Vec<String>, CallError> {
    server.get(Route::EvidenceNames.path()).timeout(TIMEOUT).json().await
}

pub(crate) async fn evidence(server: &Peer, name: &str) -> Result<Bytes, CallError> {
    let path = Route::Evidence.with(&[&name]);
    server.get(&path).timeout(EVIDENCE_TIMEOUT).bytes(EVIDENCE_BYTES).await
}

/// Says whether the server [wants](WANTS_COSIGNATURES) every auditor's cosignatures.
pub async fn post_report(server: &Peer, report: &impl Serialize) -> Result<bool, CallError> {
    let call = server.post_json(Route::PostReport.path(), report).repeatable().timeout(TIMEOUT);
    Ok(call.send().await?.headers().contains_key(WANTS_COSIGNATURES))
}

/// Once this returns, the evidence is on the feed server's disk.
pub async fn post_evidence(server: &Peer, evidence: &Evidence) -> Result<(), CallError> {
    deliver(server.post(Route::PostEvidence.path(), evidence.encode()), EVIDENCE_TIMEOUT).await
}

/// What a relay or proof server says as a witness.
#[derive(Debug)]
pub struct Seen {
    /// The newest header that it knows of, with or without its delta. It is not checked.
    pub newest: Option<SignedHeader>,
    /// Its disk has no header yet, or began empty and has not been level with the ledger since.
    pub is_unconfirmed: bool,
}

/// One that is too busy to say, or does not know yet, gives an error.
pub async fn newest_seen(server: &Peer, timeout: Duration) -> Result<Seen, CallError> {
    let answer = server.get(Route::Seen.path()).timeout(timeout).send().await?;
    let is_unconfirmed = answer.headers().contains_key(UNCONFIRMED);
    let seen = answer.bytes(SignedHeader::BYTES).await?;
    let newest = SignedHeader::decode_joined(&seen).map_err(malformed)?.pop();
    Ok(Seen { newest, is_unconfirmed })
}

/// A mandate for the caller's own key that reaches `closing`. Its signature is not checked.
pub async fn mandate(ledger_nodes: &[Peer], closing: &Header) -> Result<Mandate, CallError> {
    let path = &format!("{}?key={}", Route::Mandate.path(), closing.key_id);
    let ask = |node: Peer| async move {
        let bytes = node.get(path).timeout(TIMEOUT).bytes(Mandate::BYTES).await?;
        let mandate = Mandate::decode(&bytes).map_err(malformed)?;
        match mandate.last_batch >= closing.batch {
            true => Ok(mandate),
            false => Err(CallError::Refused(Refusal::unavailable("the ledger node is behind"))),
        }
    };
    first_answer(ledger_nodes, ask).await
}

/// In the order of `accounts`, certified by the key that signed `header` if that is still to be had.
pub async fn credentials(
    ledger_nodes: &[Peer],
    accounts: &[Account],
    header: &Header,
) -> Result<Vec<Credential>, CallError> {
    let path = &format!("{}?key={}", Route::Credentials.path(), header.key_id);
    let ask = |node: Peer| async move {
        let call = node.post_json(path, &accounts).repeatable().timeout(TIMEOUT);
        let issued: Vec<Credential> = call.json().await?;
        let are_theirs = issued.iter().map(Credential::account).eq(accounts);
        are_theirs.then_some(issued).ok_or_else(|| malformed("the keys are other accounts'"))
    };
    first_answer(ledger_nodes, ask).await
}

async fn first_answer<T, F: Future<Output = Result<T, CallError>>>(
    nodes: &[Peer],
    ask: impl Fn(Peer) -> F,
) -> Result<T, CallError> {
    let mut answers = FuturesUnordered::from_iter(nodes.iter().cloned().map(ask));
    let mut failure = CallError::Refused(Refusal::unavailable("there is no node to ask"));
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(answer) => return Ok(answer),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

async fn deliver(call: Call, timeout: Duration) -> Result<(), CallError> {
    call.repeatable().timeout(timeout).send().await.map(drop)
}

pub(crate) fn joined<T: Encoded>(values: &[T]) -> Vec<u8> {
    let mut out = Vec::new();
    values.iter().for_each(|value| value.write(&mut out));
    out
}
