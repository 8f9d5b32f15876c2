//! Watches every node's status, every feed server's headers and every proof server's cosignatures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rootbook_checker::record::{Archive, Attested, Event, NodeStatus, Status};
use rootbook_checker::spec::SIGNED_HEADER_BYTES;
use rootbook_checker::trust::AttestedHeader;
use rootbook_client::status::status;
use rootbook_rpc::{Peer, Role};
use serde::Deserialize;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::shared::{Clients, Survey};

const PAUSE: Duration = Duration::from_millis(200);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const DISMISS_EVERY: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(3);
const HEADERS_AT_ONCE: usize = 4096;
/// A batch this far behind the head has most of its cosignatures.
const COSIGNED_BEHIND: u64 = 3;

impl Clients {
    pub(super) fn start_operator(self: &Arc<Self>, tasks: &mut JoinSet<Result<()>>) {
        tasks.spawn(self.clone().watch_status());
        tasks.spawn(self.clone().show_progress());
        for feed_server in self.feed_servers() {
            tasks.spawn(self.clone().watch_headers(feed_server));
        }
        for server in 0..self.proof_servers.len() {
            tasks.spawn(self.clone().watch_cosignatures(server));
        }
    }

    pub(super) fn feed_servers(&self) -> Vec<Peer> {
        [Role::Ledger, Role::Relay]
            .into_iter()
            .flat_map(|role| self.transport.peers(role))
            .collect()
    }

    /// After most ledger nodes restart, only an operator can tell that members whose disks were
    /// wiped held nothing later. No fault here puts most ledger disks back. Nobody else is
    /// dismissed.
    pub(super) async fn dismiss_the_wiped(&self) {
        #[derive(Deserialize)]
        struct Waiting {
            awaited: BTreeMap<String, String>,
        }
        let tend = async |ledger: Peer| {
            let Waiting { awaited } = ledger.get("/v1/status").timeout(TIMEOUT).json().await?;
            let names = wiped(awaited, &self.harmed.lock());
            if !names.is_empty() {
                eprintln!("dismissing {} for {}", names.join(","), ledger.name());
                ledger.post_json("/v1/witnesses/dismiss", &names).timeout(TIMEOUT).send().await?;
            }
            anyhow::Ok(())
        };
        loop {
            sleep(DISMISS_EVERY).await;
            let _asked_again =
                join_all(self.admin.iter().flat_map(|it| it.peers(Role::Ledger)).map(tend)).await;
        }
    }

    async fn watch_status(self: Arc<Self>) -> Result<()> {
        loop {
            self.look().await?;
            sleep(PAUSE).await;
        }
    }

    pub(super) async fn look(&self) -> Result<()> {
        let asked_at = self.recorder.now();
        let mut printed = serde_json::to_value(status(&self.transport).await)?;
        let nodes: Vec<NodeStatus> = serde_json::from_value(printed["nodes"].take())?;
        let span = self.recorder.since(asked_at);
        self.recorder.event(Event::Status(Status { span, nodes: nodes.clone() }))?;
        self.survey.send_replace(Survey { asked_at, nodes });
        Ok(())
    }

    async fn show_progress(self: Arc<Self>) -> Result<()> {
        loop {
            sleep(PROGRESS_EVERY).await;
            let rate = self.proofs.swap(0, Ordering::Relaxed) / PROGRESS_EVERY.as_secs();
            let survey = self.survey.borrow();
            let unready = survey.nodes.iter().filter(|node| node.state != "ready");
            let unready: String = unready.map(|it| format!(", {} {}", it.name, it.state)).collect();
            let (unix_s, head) = (self.recorder.unix_ms() / 1000, self.head());
            eprintln!("{unix_s} batch {head}, {rate} proofs/s{unready}");
        }
    }

    async fn watch_headers(self: Arc<Self>, feed_server: Peer) -> Result<()> {
        let mut next = 0;
        loop {
            // A feed server that lacks old headers for now may still show a new one that no other
            // has.
            next = self.read_headers(&feed_server, next).await?.max(self.head().saturating_sub(10));
            sleep(PAUSE).await;
        }
    }

    /// Gives the first batch whose header the feed server did not give.
    async fn read_headers(&self, feed_server: &Peer, mut next: u64) -> Result<u64> {
        loop {
            let call = feed_server.get(&format!("/v1/headers?from={next}&count={HEADERS_AT_ONCE}"));
            let joined = call.timeout(TIMEOUT).bytes(HEADERS_AT_ONCE * SIGNED_HEADER_BYTES).await;
            let joined = joined.unwrap_or_default();
            for signed in joined.chunks(SIGNED_HEADER_BYTES) {
                self.recorder.header(feed_server.name(), signed)?;
                next += 1;
            }
            if joined.len() < HEADERS_AT_ONCE * SIGNED_HEADER_BYTES {
                return Ok(next);
            }
        }
    }

    /// Gives how many headers the feed server has from genesis on.
    pub(super) async fn read_archive(&self, feed_server: &Peer) -> Result<u64> {
        let headers = self.read_headers(feed_server, 0).await?;
        let node = feed_server.name().to_owned();
        self.recorder.event(Event::Archive(Archive { node, headers }))?;
        Ok(headers)
    }

    async fn watch_cosignatures(self: Arc<Self>, server: usize) -> Result<()> {
        loop {
            self.read_attested(server, self.head().saturating_sub(COSIGNED_BEHIND)).await?;
            sleep(self.rates.period.max(PAUSE)).await;
        }
    }

    /// Gives how many cosignatures came, if the server answered.
    pub(super) async fn read_attested(&self, server: usize, batch: u64) -> Result<Option<usize>> {
        let (prover, peer) = self.proof_servers[server].clone();
        let answer = peer.get(&format!("/v1/roots/{batch}")).timeout(TIMEOUT).json::<Value>().await;
        let Ok(json) = answer else { return Ok(None) };
        let count = AttestedHeader::deserialize(&json).ok().map(|it| it.cosignatures.len());
        let (at, json) = (self.recorder.now(), json.to_string());
        self.recorder.event(Event::Attested(Attested { prover, at, batch, json }))?;
        Ok(count)
    }
}

/// One that is called empty with no fault to blame has lost its disk to a bug, which must show.
fn wiped(awaited: BTreeMap<String, String>, harmed: &BTreeSet<String>) -> Vec<String> {
    let is_new = |why: &str| matches!(why, "empty" | "refilled");
    let wiped = awaited.into_iter().filter(|(name, why)| is_new(why) && harmed.contains(name));
    wiped.map(|(name, _)| name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_that_a_fault_has_emptied_is_dismissed() {
        let awaited = [("wiped", "empty"), ("unharmed", "empty"), ("down", "silent")];
        let awaited = awaited.map(|(name, why)| (name.into(), why.into())).into();
        assert_eq!(wiped(awaited, &["wiped".into(), "down".into()].into()), ["wiped"]);
    }
}
