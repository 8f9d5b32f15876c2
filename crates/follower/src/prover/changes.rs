//! `POST /v1/changes`: the signed list from which a user makes a statement.
//!
//! It is by tags, so this server vouches for it without learning whose they are.

use std::collections::BTreeSet;
use std::time::Duration;

use rootbook_io::Retry;
use rootbook_protocol::{Amount, BatchNumber, Change, ChangeList, Header, ListSignature, Mandate};
use rootbook_protocol::{Moment, Period, SigningKey, Strict, Tag, Token};
use rootbook_rpc::{Refusal, Request, Response, read_body, reply};
use serde::{Deserialize, Serialize};

use crate::prover::moments;
use crate::prover::past::{Listed, Place};
use crate::prover::server::Prover;

const BODY_LIMIT_BYTES: usize = 128 * 1024;
/// A batch is stored within a second, unless its ledger node has just failed.
const STORING_PATIENCE: Duration = Duration::from_secs(5);
const STORING_PAUSE: Duration = Duration::from_millis(200);
const CATCHING_UP_PATIENCE: Duration = Duration::from_secs(3);
const CATCHING_UP_PAUSE: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    tags: Vec<Tag>,
    token: Option<Token>,
    from_ms: Option<u64>,
    from_batch: Option<BatchNumber>,
    to_ms: Option<u64>,
    to_batch: Option<BatchNumber>,
}

#[derive(Serialize)]
struct Answer {
    from_batch: BatchNumber,
    to_batch: BatchNumber,
    from_ms: Option<u64>,
    to_ms: Option<u64>,
    balances: Vec<Amount>,
    changes: Vec<Change>,
    signature: ListSignature,
}

impl Answer {
    fn signed(
        period: &Period,
        tags: &[Tag],
        Listed { opening, changes }: Listed,
        key: &SigningKey,
        mandate: Mandate,
    ) -> Result<Self, Refusal> {
        let mut list = ChangeList::default();
        // As when the tags are of several accounts, which no statement is.
        changes.iter().try_for_each(|change| list.push(change)).map_err(Refusal::bad_request)?;
        let subject = period.subject(tags.iter().copied().zip(opening.iter().copied()), &list);
        Ok(Self {
            from_batch: period.opening.batch,
            to_batch: period.closing.batch,
            from_ms: period.from_ms,
            to_ms: period.to_ms,
            balances: opening,
            changes,
            signature: ListSignature::new(subject, key, Some(mandate)),
        })
    }
}

pub async fn answer(prover: &Prover, request: Request) -> Result<Response, Refusal> {
    prover.require_caught_up()?;
    let pass = prover.lister.under_way.enter_owned()?;
    let body = read_body(request, BODY_LIMIT_BYTES).await?;
    let Strict::<Asked>(asked) = serde_json::from_slice(&body).map_err(Refusal::bad_request)?;
    if asked.tags.is_empty() || BTreeSet::from_iter(&asked.tags).len() < asked.tags.len() {
        return Err(Refusal::bad_request("give one or more tags, each once"));
    }
    prover.tokens.require(asked.token.as_ref(), &asked.tags).await?;
    let period = period_of(prover, &asked).await?;
    let (mandate, key) = prover.lister.mandate(&period.closing).await?;
    let listed = prover.past.changes(period, &asked.tags).await?;
    // A long list takes too long to hash and write for a thread that answers recent proofs.
    let json = prover.past.in_turn(move |_| async move {
        let answer = Answer::signed(&period, &asked.tags, listed, &key, mandate)?;
        Ok(serde_json::to_vec(&answer).expect("answers have string keys"))
    });
    let json = json.await?;
    prover.note_answered(period.closing.batch);
    Ok(reply::typed(reply::JSON, pass.holding(json)))
}

/// With no end named, it ends at the newest batch. A shorter list would pass for all that there is.
async fn period_of(prover: &Prover, asked: &Asked) -> Result<Period, Refusal> {
    let first = end_at(prover, asked.from_ms, asked.from_batch).await?;
    let first = first.ok_or_else(|| Refusal::bad_request("give from_ms or from_batch"))?;
    let named = end_at(prover, asked.to_ms, asked.to_batch).await?;
    let least = named.unwrap_or(first);
    if least < first || asked.to_ms.is_some_and(|to_ms| Some(to_ms) < asked.from_ms) {
        return Err(Refusal::bad_request("the period ends before it begins"));
    }
    let wanted = match named {
        Some(named) => named,
        None => fresh_end(prover).await?,
    };
    let mut retry = Retry::every(STORING_PAUSE).within(STORING_PATIENCE);
    let mut stored = prover.past.last_stored().await?;
    while stored < wanted && retry.again().await {
        stored = prover.past.last_stored().await?;
    }
    let last = wanted.min(stored).min(prover.newest()?.published().batch());
    if last < wanted.max(least) {
        return Err(Refusal::unavailable(format!("so far it can list only up to batch {last}")));
    }
    Ok(Period {
        opening: header_of(prover, first).await?,
        closing: header_of(prover, last).await?,
        from_ms: asked.from_ms,
        to_ms: asked.to_ms,
    })
}

/// A list has no `stale`, so only a fresh server may call its own newest batch the end.
async fn fresh_end(prover: &Prover) -> Result<BatchNumber, Refusal> {
    let own = *prover.newest()?.published().header();
    // With no ledger node in reach, nothing could be signed after the wait.
    prover.lister.mandate(&own).await?;
    let mut retry = Retry::every(CATCHING_UP_PAUSE).within(CATCHING_UP_PATIENCE);
    while !moments::catch_up(prover).await? {
        if !retry.again().await {
            return Err(Refusal::unavailable(
                "this proof server is stale, so its list would end early",
            ));
        }
    }
    Ok(prover.newest()?.published().batch())
}

async fn end_at(
    prover: &Prover,
    time_ms: Option<u64>,
    batch: Option<BatchNumber>,
) -> Result<Option<BatchNumber>, Refusal> {
    let Some(time_ms) = time_ms else { return Ok(batch) };
    if batch.is_some() {
        return Err(Refusal::bad_request("name each end by a time or by a batch, and not both"));
    }
    match moments::place(prover, time_ms).await? {
        Place::UpTo(next) => Ok(Some(next.header.batch - 1)),
        Place::Nowhere(Moment::Unsettled { .. }) => {
            Err(Refusal::not_found(format!("no batch has closed since {time_ms}")))
        }
        Place::Nowhere(_) => Err(Refusal::gone(format!("no batch is kept for {time_ms}"))),
    }
}

async fn header_of(prover: &Prover, batch: BatchNumber) -> Result<Header, Refusal> {
    let recent = prover.reader.pin(batch).ok().map(|recent| *recent.published().header());
    match recent {
        Some(header) => Ok(header),
        None => Ok(prover.past_header(batch).await?.header),
    }
}
