//! A record's events, sorted by kind.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::record::{self, Event, Hex, Line, Micros, NodeStatus, Outcome, Recipe};
use crate::signed::Trust;

pub struct History {
    pub trust: Trust,
    pub runs: Vec<Run>,
    pub calls: Vec<Call>,
    pub headers: Vec<SeenHeader>,
    pub attested: Vec<Attested>,
    pub statuses: Vec<Status>,
    pub faults: Vec<Fault>,
    /// How many headers each hub held when it was last asked for all, in the last run.
    pub archives: BTreeMap<String, u64>,
    pub starts: BTreeMap<String, Vec<Micros>>,
    pub exits: Vec<Exit>,
}

pub struct Run {
    pub servers: Vec<String>,
    pub began_at: Micros,
    /// When the load ended, or else the time of the run's last event.
    pub calm_at: Micros,
    /// Missing if the run was cut short.
    pub recovery_ms: Option<u64>,
    pub ended_at: Micros,
}

/// A submit, or without rows, a question about an id's outcome.
pub struct Call {
    pub id: u64,
    pub sent: Option<Sent>,
    pub began_at: Micros,
    pub under_way_at: Micros,
    /// The batch was closed between these. Both are `MAX` for one that never was.
    pub closing_at: Micros,
    pub closed_at: Micros,
    pub ended_at: Micros,
    pub outcome: Outcome,
}

pub struct Sent {
    pub after: u64,
    pub recipe: Recipe,
    pub digest: Hex,
}

pub struct SeenHeader {
    pub at: Micros,
    pub node: String,
    pub signed: Hex,
}

pub struct Attested {
    pub node: String,
    pub batch: u64,
    pub header: Hex,
    pub cosignatures: Vec<Hex>,
}

pub struct Status {
    pub asked_at: Micros,
    pub at: Micros,
    pub nodes: Vec<NodeStatus>,
}

pub struct Fault {
    pub kind: String,
    pub began_at: Micros,
    pub ended_at: Micros,
}

pub struct Exit {
    pub at: Micros,
    pub node: String,
    pub code: Option<i32>,
    pub log: String,
}

impl History {
    pub fn read(folder: &Path) -> Result<Self> {
        let lines = record::read_events(folder)?;
        let path = folder.join(record::TRUST);
        let place = || format!("cannot read {}", path.display());
        let trust = std::fs::read(&path).with_context(place)?;
        let mut history = Self {
            trust: serde_json::from_slice(&trust).with_context(place)?,
            runs: Vec::new(),
            calls: Vec::new(),
            headers: Vec::new(),
            attested: Vec::new(),
            statuses: Vec::new(),
            faults: Vec::new(),
            archives: BTreeMap::new(),
            starts: BTreeMap::new(),
            exits: Vec::new(),
        };
        let mut calls = BTreeMap::new();
        lines.into_iter().try_for_each(|line| history.add(line, &mut calls))?;
        ensure!(!history.runs.is_empty(), "{} holds no run", folder.display());
        history.calls = calls.into_values().collect();
        Ok(history)
    }

    fn add(&mut self, Line { at, event }: Line, calls: &mut BTreeMap<u64, Call>) -> Result<()> {
        let unanswered = |id, sent| {
            let outcome = Outcome::Unknown { cause: "the run ended first".into() };
            Call {
                id,
                sent,
                began_at: at,
                under_way_at: Micros::MAX,
                closing_at: Micros::MAX,
                closed_at: Micros::MAX,
                ended_at: Micros::MAX,
                outcome,
            }
        };
        match event {
            Event::Began { servers } => {
                self.archives.clear();
                let (began_at, calm_at, ended_at) = (at, at, at);
                self.runs.push(Run { servers, began_at, calm_at, recovery_ms: None, ended_at });
            }
            Event::Calm { recovery_ms } => {
                let run = self.runs.last_mut().context("a run ends that never began")?;
                (run.calm_at, run.recovery_ms) = (at, Some(recovery_ms));
            }
            Event::Submit { call, id, after, recipe, digest } => {
                calls.insert(call, unanswered(id, Some(Sent { after, recipe, digest })));
            }
            Event::UnderWay { call } => begun(calls, call)?.under_way_at = at,
            Event::Closing { call } => begun(calls, call)?.closing_at = at,
            Event::Closed { call } => begun(calls, call)?.closed_at = at,
            Event::AskOutcome { call, id } => drop(calls.insert(call, unanswered(id, None))),
            Event::Answer { call, outcome } => {
                let call = begun(calls, call)?;
                (call.ended_at, call.outcome) = (at, outcome);
            }
            Event::Header { node, signed } => self.headers.push(SeenHeader { at, node, signed }),
            Event::Archive { node, headers } => drop(self.archives.insert(node, headers)),
            Event::Attested { node, batch, header, cosignatures } => {
                self.headers.push(SeenHeader { at, node: node.clone(), signed: header.clone() });
                self.attested.push(Attested { node, batch, header, cosignatures });
            }
            Event::Status { asked_at, nodes } => self.statuses.push(Status { asked_at, at, nodes }),
            Event::Fault { kind, began_at, .. } => {
                self.faults.push(Fault { kind, began_at, ended_at: at });
            }
            Event::Start { node } => self.starts.entry(node).or_default().push(at),
            Event::Exit { node, code, log } => self.exits.push(Exit { at, node, code, log }),
        }
        if let Some(run) = self.runs.last_mut() {
            run.ended_at = at;
            run.calm_at = if run.recovery_ms.is_some() { run.calm_at } else { at };
        }
        Ok(())
    }

    /// How many submits ended each way.
    pub fn count_outcomes(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for call in self.calls.iter().filter(|call| call.sent.is_some()) {
            let name = match &call.outcome {
                _ if call.closing_at == Micros::MAX => "abandoned",
                Outcome::Saved { .. } => "saved",
                Outcome::Rejected(reason) => &reason.code,
                Outcome::Unknown { .. } => "unknown",
            };
            *counts.entry(name.to_owned()).or_default() += 1;
        }
        counts
    }
}

fn begun(calls: &mut BTreeMap<u64, Call>, call: u64) -> Result<&mut Call> {
    calls.get_mut(&call).with_context(|| format!("call {call} never began"))
}
