//! Reads the feed, the cosignatures and the rosters, as an auditor could.

use std::sync::{Arc, atomic::Ordering};

use anyhow::Result;
use rootbook_checker::record::{self, Attested, Event, HeldRoster, Hex, Poll, PolledNode, Sample};
use rootbook_checker::spec::{Header, Reader};
use serde_json::Value;
use tokio::task::JoinSet;

use super::{
    http::Server,
    roster::Members,
    roster_file::authorities,
    run::{Run, pause},
};

const LIMIT_MS: u64 = 2000;
const POLL_LIMIT_MS: u64 = 500;

/// Keeps each header that one feed server calls its newest, so that a second one for a batch would show.
pub async fn heads(run: Arc<Run>, node: Arc<Server>) {
    let mut last = Vec::new();
    loop {
        let head =
            node.get("/v1/head", LIMIT_MS).await.and_then(|bytes| Header::at_start_of(&bytes));
        if let Ok(head) = head
            && head.signed != last
        {
            last = head.signed;
            run.tell_header(&node.name, run.now(), &last);
            run.newest_batch.fetch_max(head.batch, Ordering::Relaxed);
        }
        pause(50).await;
    }
}

pub async fn polls(run: Arc<Run>) {
    loop {
        run.tell(Event::Poll(poll(&run, &run.members()).await));
        pause(100).await;
    }
}

pub async fn polls_of_first_roster(run: Arc<Run>, first: Arc<Members>) {
    loop {
        if among(&first) != among(&run.members()) {
            run.tell(Event::Poll(Poll { is_of_first_roster: true, ..poll(&run, &first).await }));
        }
        pause(100).await;
    }
}

fn among(members: &Members) -> String {
    let mut names: Vec<_> = members.ledgers.iter().map(|node| node.name.as_str()).collect();
    names.sort_unstable();
    names.join(",")
}

async fn poll(run: &Run, members: &Members) -> Poll {
    let began = run.now();
    let asking: JoinSet<_> =
        members.ledgers.iter().map(|node| poll_node(node.clone(), among(members))).collect();
    let nodes = asking.join_all().await;
    Poll { span: run.since(began), is_of_first_roster: false, nodes }
}

async fn poll_node(node: Arc<Server>, among: String) -> PolledNode {
    let seal = format!("/v1/seal?among={among}");
    let (status, seal) =
        tokio::join!(node.get("/v1/status", POLL_LIMIT_MS), node.get(&seal, POLL_LIMIT_MS));
    let status: Value = serde_json::from_slice(&status.unwrap_or_default()).unwrap_or_default();
    PolledNode {
        name: node.name.clone(),
        leads_in: status["term"].as_u64().filter(|_| status["leader"] == true),
        ready_in: status["term"].as_u64().filter(|_| status["state"] == "ready"),
        seal: seal.and_then(|bytes| Reader(&bytes).u64()).ok(),
    }
}

/// Takes one slice of every batch, from any feed server that has it.
pub async fn samples(run: Arc<Run>) {
    let mut batch = 1;
    loop {
        let feed_servers: Vec<_> = run.members().feed_servers().cloned().collect();
        let node = &feed_servers[fastrand::usize(..feed_servers.len())];
        if batch <= run.newest()
            && let Ok(sample) = sample(node, batch).await
        {
            run.tell(Event::Sample(sample));
            batch += 1;
        } else {
            pause(20).await;
        }
    }
}

async fn sample(node: &Server, batch: u64) -> Result<Sample> {
    let get = async |path: String| node.get(&path, LIMIT_MS).await.map(|bytes| Hex(bytes.into()));
    let published = get(format!("/v1/batches/{batch}")).await?;
    let header = Header::at_start_of(&published)?;
    let slice = fastrand::u16(..1 << header.slice_bits) as u8;
    Ok(Sample {
        batch,
        slice,
        published,
        assets: get(format!("/v1/assets/{}", header.asset_count)).await?,
        open: get(format!("/v1/batches/{batch}/open/{slice}")).await?,
        blind: get(format!("/v1/batches/{batch}/blind/{slice}")).await?,
    })
}

pub async fn cosignatures(run: Arc<Run>) {
    loop {
        let provers = &run.members().provers;
        let prover = &provers[fastrand::usize(..provers.len())];
        attested(&run, prover, run.newest().saturating_sub(fastrand::u64(..8))).await;
        pause(250).await;
    }
}

pub async fn attested(run: &Run, prover: &Server, batch: u64) -> Option<Value> {
    let body = prover.get(&format!("/v1/roots/{batch}"), LIMIT_MS).await.ok()?;
    let json = String::from_utf8_lossy(&body).into();
    run.tell(Event::Attested(Attested { prover: prover.name.clone(), at: run.now(), batch, json }));
    serde_json::from_slice(&body).ok()
}

impl Members {
    fn listing(&self, run: &Run) -> record::Members {
        let names = |servers: &[Arc<Server>]| servers.iter().map(|it| it.name.clone()).collect();
        record::Members {
            at: run.now(),
            roster: Some(self.text.clone()),
            authorities: authorities(&run.keys()),
            nodes: names(&self.nodes),
            ledgers: names(&self.ledgers),
            relays: names(&self.relays),
            provers: names(&self.provers),
        }
    }

    pub async fn have_spread(&self, run: &Run) -> bool {
        for node in &self.nodes {
            if held_by(run, node, &mut String::new()).await.is_none_or(|text| text != self.text) {
                return false;
            }
        }
        true
    }
}

/// Watches each node from when it is first listed. That goes on after its removal, since it may still run.
pub async fn rosters(run: Arc<Run>) {
    let mut watchers = JoinSet::new();
    let (mut earlier, mut members) = (Arc::<Members>::default(), run.members());
    loop {
        if members.text != earlier.text {
            run.tell(Event::Members(members.listing(&run)));
            let is_new = |node: &&Arc<Server>| earlier.nodes.iter().all(|it| it.name != node.name);
            for node in members.feed_servers().filter(is_new) {
                watchers.spawn(heads(run.clone(), node.clone()));
            }
            for node in members.nodes.iter().filter(is_new) {
                watchers.spawn(watch_roster(run.clone(), node.clone()));
            }
            *run.members.lock().expect("no holder panics") = members.clone();
            earlier = members.clone();
        }
        pause(100).await;
        members = Members::read(&run.keys(), &earlier).map_or(members, Arc::new);
    }
}

async fn watch_roster(run: Arc<Run>, node: Arc<Server>) {
    let mut last = String::new();
    loop {
        held_by(&run, &node, &mut last).await;
        pause(250).await;
    }
}

/// Records a node's roster, unless it is the same as the `last`.
async fn held_by(run: &Run, node: &Server, last: &mut String) -> Option<String> {
    let began = run.now();
    let body = node.get("/v1/roster?after=0", 2000).await.ok()?;
    let text = String::from_utf8_lossy(&body).into_owned();
    if text != *last {
        last.clone_from(&text);
        let span = run.since(began);
        run.tell(Event::Roster(HeldRoster { node: node.name.clone(), span, text: text.clone() }));
    }
    Some(text)
}
