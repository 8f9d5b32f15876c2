//! How ledger nodes hear each other's results, and what the anchor is known to hold.
//!
//! Each keeps a call open to every other, whoever leads. So a report costs one trip, and a new leader
//! has them all already.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, AbortHandle, Abortable, BoxStream, SelectAll, abortable};
use futures::{Stream, StreamExt, TryStreamExt};
use rootbook_objects::Sighting;
use rootbook_raft::{MemberState, Members, Term};
use rootbook_rpc::{Body, Peer, Refusal, Reply, Response, Route, StatusCode, reply};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::rules::format::Format;
use crate::rules::machine::Event;
use crate::rules::quorum::Report;
use crate::rules::slot::{AnchorId, Slot};

/// With nothing to report for this long, a node sends an empty line.
const KEEP_ALIVE: Duration = Duration::from_millis(250);
const SILENCE: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// Has the voter's [doubted term](crate::rollback::Witnesses::doubted_term), if any.
const DOUBT_HEADER: &str = "rootbook-doubted-term";
/// A release from before anchors leaves it out.
const ANCHOR_HEADER: &str = "rootbook-anchor";
/// The newest version of an entry that the voter reads. Releases up to 0.4.0 leave it out.
const ENTRY_VERSION_HEADER: &str = "rootbook-entry-version";
const ENTRY_VERSION: u8 = Format::NEWEST.versions().entry;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Line {
    Report(Report),
    Anchored(Arc<Slot>),
    Sighted { anchor: AnchorId, sighting: Sighting },
}

/// This node's reports, in groups. A node whose history may be an old one tells nothing, so that
/// nothing is sealed on its word.
fn own(node: Arc<Node>) -> impl Stream<Item = Vec<Report>> {
    stream::unfold((node.reports.own.subscribe(), node, 0), async |(mut own, node, told)| {
        node.witnesses.until_vouched().await;
        let (news, told) = {
            let (newest, count) = &*own.wait_for(|(_, count)| *count > told).await.ok()?;
            (newest.range(newest.len().saturating_sub(count - told)..).copied().collect(), *count)
        };
        Some((news, (own, node, told)))
    })
}

pub async fn serve(node: &Arc<Node>) -> Result<Response, Refusal> {
    node.witnesses.wait_until_vouched().await?;
    let reports = own(node.clone()).map(|it| Vec::from_iter(it.into_iter().map(Line::Report)));
    let known = node.anchor.clone();
    let slots = node.anchor.to_tell().map(move |slots| {
        let sighted =
            known.sighting().map(|sighting| Line::Sighted { anchor: known.id(), sighting });
        sighted.into_iter().chain(slots.into_iter().map(Line::Anchored)).collect()
    });
    let lines = stream::unfold(stream::select(reports, slots).boxed(), async |mut own| {
        let news = timeout(KEEP_ALIVE, own.next()).await.unwrap_or(Some(Vec::new()))?;
        let lines = news.iter().map(|it| serde_json::to_string(it).expect("a line has no maps"));
        Some((Ok((Vec::from_iter(lines).join("\n") + "\n").into()), own))
    });
    let mut response = reply::typed(reply::JSON, Body::stream(lines));
    response.headers_mut().insert(ANCHOR_HEADER, node.anchor.id().generation.0.into());
    response.headers_mut().insert(ENTRY_VERSION_HEADER, u16::from(ENTRY_VERSION).into());
    if let Some(Term(term)) = node.witnesses.doubted_term() {
        response.headers_mut().insert(DOUBT_HEADER, term.into());
    }
    Ok(response)
}

/// Who the voters are whenever that changes, and what each reports, this node among them.
pub fn of_all_voters(node: &Arc<Node>) -> BoxStream<'static, Event> {
    let mut members = node.log.members();
    members.mark_changed();
    let (heard, numbers, next_number) = Default::default();
    let voters = Voters { node: node.clone(), members, heard, numbers, next_number };
    stream::unfold(voters, async |mut voters| Some((voters.next().await?, voters))).boxed()
}

struct Voters {
    node: Arc<Node>,
    members: watch::Receiver<Members>,
    heard: SelectAll<Abortable<BoxStream<'static, Event>>>,
    /// By name, with the way to stop listening.
    numbers: BTreeMap<String, (usize, AbortHandle)>,
    next_number: usize,
}

impl Voters {
    async fn next(&mut self) -> Option<Event> {
        tokio::select! {
            biased;
            changed = self.members.changed() => changed.ok()?,
            Some(event) = self.heard.next() => return Some(event),
        }
        let members = self.members.borrow_and_update().clone();
        let has_left =
            |name: &String, _: &mut _| !members.state_of(name).is_some_and(MemberState::votes);
        for (name, (_, listening)) in self.numbers.extract_if(.., has_left) {
            self.node.reports.outdated.lock().remove(&name);
            self.node.reports.up_to_date.lock().remove(&name);
            listening.abort();
        }
        for name in members.voters() {
            self.numbers.entry(name.to_owned()).or_insert_with(|| {
                self.next_number += 1;
                let (reports, listening) = abortable(of_voter(&self.node, self.next_number, name));
                self.heard.push(reports);
                (self.next_number, listening)
            });
        }
        Some(Event::Voters(self.numbers.values().map(|(number, _)| *number).collect()))
    }
}

fn of_voter(node: &Arc<Node>, voter: usize, name: &str) -> BoxStream<'static, Event> {
    if name == node.transport.name() {
        let (node, reports) = (node.clone(), own(node.clone()).flat_map(stream::iter));
        let doubt = stream::once(async move {
            node.witnesses.until_vouched().await;
            stream::iter(node.witnesses.doubted_term().map(Event::Doubted))
        });
        return doubt.flatten().chain(events(voter, reports)).boxed();
    }
    let (node, peer) = (node.clone(), node.transport.peer(name).dedicated());
    let calls = stream::unfold((node, peer), move |(node, peer)| async move {
        let pause = stream::once(async { sleep(RETRY_PAUSE).await }).flat_map(|()| stream::empty());
        let Some(reply) = call(&node, &peer).await else {
            return Some((pause.boxed(), (node, peer)));
        };
        let doubt = stream::iter(number_in(&reply, DOUBT_HEADER).map(Term).map(Event::Doubted));
        Some((
            doubt.chain(events(voter, listen(node.clone(), reply))).chain(pause).boxed(),
            (node, peer),
        ))
    });
    calls.flatten().boxed()
}

/// `reports`, and then that they are void: the voter may come back with another disk.
fn events(
    voter: usize,
    reports: impl Stream<Item = Report> + Send + 'static,
) -> impl Stream<Item = Event> {
    stream::unfold(Some((reports.boxed(), false)), move |state| async move {
        let (mut reports, has_reported) = state?;
        match reports.next().await {
            Some(report) => Some((Event::Reported { voter, report }, Some((reports, true)))),
            None => has_reported.then_some((Event::Lost { voter }, None)),
        }
    })
}

async fn call(node: &Node, peer: &Peer) -> Option<Reply> {
    let reply = peer.get(Route::Results.path()).timeout(CALL_TIMEOUT).send().await;
    let version = reply.as_ref().ok().and_then(|it| number_in(it, ENTRY_VERSION_HEADER));
    match version >= Some(ENTRY_VERSION.into()) {
        true => node.reports.up_to_date.lock().insert(peer.name().into()),
        false => node.reports.up_to_date.lock().remove(peer.name()),
    };
    let mut outdated = node.reports.outdated.lock();
    outdated.remove(peer.name());
    let is_outdated = match &reply {
        Ok(reply) => !reply.headers().contains_key(ANCHOR_HEADER),
        Err(error) => error.status() == Some(StatusCode::NOT_FOUND),
    };
    if is_outdated {
        outdated.insert(peer.name().into());
    }
    reply.ok().filter(|_| !is_outdated)
}

fn number_in(reply: &Reply, header: &str) -> Option<u64> {
    reply.headers().get(header)?.to_str().ok()?.parse().ok()
}

/// One call's reports, until it fails.
fn listen(node: Arc<Node>, reply: Reply) -> BoxStream<'static, Report> {
    let mut uncut = Vec::new();
    let lines = reply.into_stream(SILENCE).map_ok(move |bytes| {
        uncut.extend_from_slice(&bytes);
        let reports = take_lines(&mut uncut).into_iter().filter_map(|line| match line {
            Line::Report(report) => Some(report),
            Line::Sighted { anchor, sighting } => {
                node.anchor.take_sighting(anchor, sighting);
                None
            }
            Line::Anchored(slot) => {
                node.anchor.learn(slot);
                None
            }
        });
        Vec::from_iter(reports)
    });
    lines.flat_map(|reports| stream::iter(reports.unwrap_or_default())).boxed()
}

/// Takes the whole lines out of `uncut`. One from a later release must not hide those after it.
fn take_lines(uncut: &mut Vec<u8>) -> Vec<Line> {
    let whole = uncut.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
    let lines = uncut[..whole].split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
    let warn =
        |error: &_| tracing::warn!(%error, "a peer's result cannot be read, and does not count");
    let reports =
        lines.filter_map(|line| serde_json::from_slice(line).inspect_err(warn).ok()).collect();
    uncut.drain(..whole);
    reports
}

#[cfg(test)]
mod tests {
    use rootbook_raft::LogId;

    use super::*;
    use crate::rules::result::CommandResult;

    #[test]
    fn a_line_that_cannot_be_read_hides_no_other() {
        let report = Report { position: LogId::GENESIS, result: CommandResult::Void };
        let line = serde_json::to_string(&report).unwrap();
        let mut uncut = format!("{line}\n\n{{}}\n{line}\n{{").into_bytes();
        assert_eq!(take_lines(&mut uncut), [report; 2].map(Line::Report));
        assert_eq!(uncut, b"{");
    }
}
