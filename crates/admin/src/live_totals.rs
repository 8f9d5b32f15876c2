//! Each batch's totals as it is published: from an open auditor's folder, or from the proof servers.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use rootbook_follower::Sums;
use rootbook_follower::auditor::TotalsLogReader;
use rootbook_io::Disk;
use rootbook_protocol::{Asset, BatchNumber, Header, Owed, Total};
use rootbook_rpc::{CallError, Peer, Role, Roster, Route, StatusCode, Transport};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const LOG_PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(10);
const MOST_ANSWER_BYTES: usize = 32 << 20;
/// Time for a roster and new certificates to arrive.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(15);

pub struct LiveTotals {
    arriving: BoxStream<'static, Result<Vec<Sums>>>,
    /// For following proof servers, which are chosen again with each roster.
    members: Option<(Transport, watch::Receiver<Arc<Roster>>)>,
    /// Of batches after `last`.
    parts: BTreeMap<BatchNumber, Vec<Sums>>,
    last: Option<BatchNumber>,
}

impl LiveTotals {
    fn new(arriving: BoxStream<'static, Result<Vec<Sums>>>) -> Self {
        Self { arriving, members: None, parts: BTreeMap::new(), last: None }
    }

    pub fn of_auditor(data: Arc<dyn Disk>) -> Self {
        let mut log = TotalsLogReader::default();
        let looks = stream::repeat(LOG_PAUSE).then(sleep);
        let read = move |()| log.more(&*data).context("cannot read the auditor's data folder");
        Self::new(looks.map(read).boxed())
    }

    /// The caller keeps `transport` current.
    pub fn of_proof_servers(transport: &Transport) -> Result<Self> {
        let members = Some((transport.clone(), transport.watch_roster()));
        Ok(Self { members, ..Self::new(answers(transport, None)?) })
    }

    /// First the newest batch, and then each later one that is to be had. Safe to cancel.
    pub async fn next(&mut self) -> Result<(Header, Vec<Owed>)> {
        loop {
            let mut whole = self.parts.values().filter_map(|parts| add_up(parts));
            let found = if self.last.is_some() { whole.next() } else { whole.next_back() };
            if let Some((header, totals)) = found {
                self.last = Some(header.batch);
                self.parts = self.parts.split_off(&(header.batch + 1));
                return Ok((header, totals));
            }
            // One range's parts wait for the others' for longer than a server keeps them.
            let newest = self.parts.values().flatten().next_back();
            let most_unfinished = newest.map_or(0, |sums| 2 * sums.batches_kept());
            while self.parts.len() > most_unfinished {
                self.parts.pop_first();
            }
            let change =
                OptionFuture::from(self.members.as_mut().map(async |(transport, roster)| {
                    roster.changed().await.map(|()| transport.clone())
                }));
            let arrived = tokio::select! {
                biased;
                Some(Ok(transport)) = change => {
                    self.arriving = answers(&transport, self.last)?;
                    continue;
                }
                arrived = self.arriving.next() => arrived.expect("no source ends")?,
            };
            for part in arrived.into_iter().filter(|part| Some(part.header.batch) > self.last) {
                self.parts.entry(part.header.batch).or_default().push(part);
            }
        }
    }
}

/// Of the batches after `last`.
fn answers(
    transport: &Transport,
    last: Option<BatchNumber>,
) -> Result<BoxStream<'static, Result<Vec<Sums>>>> {
    let mut ranges = BTreeMap::<_, Vec<_>>::new();
    for server in transport.roster().with_role(Role::Prover) {
        ranges.entry(server.slices()).or_default().push(transport.peer(&server.name));
    }
    ensure!(
        !ranges.is_empty(),
        "the cluster has no proof server to follow. Give an open auditor's folder to --auditor"
    );
    Ok(stream::select_all(ranges.into_values().map(|it| answers_of_range(it, last))).boxed())
}

/// Servers that are down may come back, but it fails if those that run keep refusing its keys.
fn answers_of_range(
    servers: Vec<Peer>,
    last: Option<BatchNumber>,
) -> BoxStream<'static, Result<Vec<Sums>>> {
    // All are asked at once, so that a silent one delays nothing.
    let all = servers.into_iter().map(|it| answers_of(it, last));
    let judge = |refused_since: &mut Option<Instant>, answer| match answer {
        Ok(found) => {
            *refused_since = None;
            Ok(found)
        }
        Err(error)
            if is_about_keys(&error)
                && refused_since.get_or_insert_with(Instant::now).elapsed() > REFUSAL_PATIENCE =>
        {
            Err(anyhow!(
                "the proof servers no longer go by this folder's keys, so copy it again: {error}"
            ))
        }
        Err(_) => Ok(Vec::new()),
    };
    stream::select_all(all).scan(None, move |since, it| ready(Some(judge(since, it)))).boxed()
}

fn is_about_keys(error: &CallError) -> bool {
    error.status() == Some(StatusCode::FORBIDDEN)
        || matches!(error, CallError::Unreachable(cause) if cause.kind() == ErrorKind::InvalidData)
}

fn answers_of(
    server: Peer,
    last: Option<BatchNumber>,
) -> BoxStream<'static, Result<Vec<Sums>, CallError>> {
    let ask = |(server, mut last): (Peer, Option<BatchNumber>)| async move {
        let query = last.map_or(String::new(), |last| format!("?from={}", last + 1));
        let call = server.get(&format!("{}{query}", Route::Totals.path())).timeout(TIMEOUT);
        let answer = call.bytes(MOST_ANSWER_BYTES).await.and_then(|bytes| {
            let found = serde_json::from_slice::<Vec<Sums>>(&bytes);
            found.map_err(|error| CallError::Malformed(error.to_string()))
        });
        match &answer {
            Ok(found) => last = found.last().map(|sums| sums.header.batch).or(last),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
        Some((answer, (server, last)))
    };
    stream::unfold((server, last), ask).boxed()
}

/// The sums of some parts that have each slice once between them, if there are such.
fn add_up(parts: &[Sums]) -> Option<(Header, Vec<Owed>)> {
    let header = parts.first()?.header;
    let mut sums = BTreeMap::<Asset, Total>::new();
    for owed in
        cover(parts, &header, 0, &mut BTreeSet::new())?.into_iter().flat_map(|it| &it.totals)
    {
        let sum = sums.entry(owed.asset).or_default();
        *sum = sum.plus(owed.total);
    }
    let mut totals = Vec::from_iter(sums.into_iter().map(|(asset, total)| Owed { asset, total }));
    totals.sort_by(|one, other| one.asset.as_bytes().cmp(other.asset.as_bytes()));
    Some((header, totals))
}

/// Parts that lead from slice `first` to the end. `tried` has the slices from which none do.
fn cover<'a>(
    parts: &'a [Sums],
    header: &Header,
    first: usize,
    tried: &mut BTreeSet<usize>,
) -> Option<Vec<&'a Sums>> {
    if first == header.slicing.count() {
        return Some(Vec::new());
    }
    tried.insert(first).then_some(())?;
    let mut starting = parts.iter().filter(|it| it.header == *header && it.slices.first() == first);
    starting.find_map(|part| {
        let mut rest = cover(parts, header, part.slices.last() + 1, tried)?;
        rest.push(part);
        Some(rest)
    })
}
