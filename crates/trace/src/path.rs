//! Follows the one path that a batch waited for: through the first ledger node to publish it, and the
//! auditor whose cosignature made them enough.
//!
//! The path only moves forward. So work that overlapped an earlier step counts only for what it
//! outlasted, and a stage that nobody marked is folded into the next.

use rootbook_io::trace::{Meter, Micros, Note, Stage};
use rootbook_rpc::Role;

use crate::{Notes, Phase, Step};

/// The leader has marks that the others lack, so it is followed unless it published this much later.
const LEADERS_MARGIN_US: Micros = 5000;
/// Shorter waits are routine, such as for the next batch's ticket, and run beside the submit.
const LEAST_HOLDUP_US: Micros = 50_000;
const EXCHANGE: &str = "exchange";
const ANCHOR: &str = "anchor";

type Named<'a> = (&'a str, &'a Note);

pub(crate) struct Path {
    pub steps: Vec<Step>,
    pub closed_us: Micros,
    pub is_cosigned: bool,
    pub lacks_auditors_note: bool,
    at: Micros,
    /// No step goes past this, whatever an auditor says.
    end: Micros,
}

/// `now` is given if no later batch is cosigned, so that this one may still be waiting.
pub(crate) fn follow(notes: &Notes, now: Option<Micros>) -> Option<Path> {
    let every = notes.servers.iter().map(|(name, noted)| (name.as_str(), &noted.note));
    let leader = notes.leader();
    let publisher = earliest(notes.with_role(Role::Ledger), Stage::Published).map(|first| {
        let limit = first.1.at(Stage::Published).map(|at| at + LEADERS_MARGIN_US);
        leader.filter(|(_, note)| note.at(Stage::Published) <= limit).unwrap_or(first)
    });
    let (_, first) = leader.or(publisher).or(earliest(every.clone(), Stage::Taken))?;
    // A close that is dated after it came says only that the exchange's clock is fast.
    let closed_us = first
        .marks
        .iter()
        .filter(|(stage, _)| **stage != Stage::Arrived)
        .map(|(_, mark)| mark.at_us)
        .min()?;
    let finisher = earliest(every.clone(), Stage::Cosigned);
    let mut path = Path {
        steps: Vec::new(),
        closed_us,
        is_cosigned: finisher.is_some(),
        lacks_auditors_note: false,
        at: closed_us,
        end: Micros::MAX,
    };
    if let Some(publisher) = publisher {
        path.through_ledger(notes, leader, publisher);
    }
    let feed_servers = every.filter(|(name, _)| notes.servers[*name].is_feed_server);
    if let Some(finisher) = finisher {
        path.end = finisher.1.at(Stage::Cosigned)?;
        path.through_auditor(notes, finisher);
    } else if let Some((name, note)) = earliest(feed_servers, Stage::Taken) {
        path.until_served_by(notes, name);
        path.step(note.at(Stage::Taken), Phase::Relay, name, "taking the batch");
        path.step(
            now,
            Phase::Replay,
            "auditors",
            format!("too few have cosigned at {name} so far"),
        );
    } else if publisher.is_some() {
        path.step(now, Phase::Relay, "relays", "none has taken the batch so far");
    }
    Some(path)
}

impl Path {
    fn through_ledger(&mut self, notes: &Notes, leader: Option<Named>, (name, own): Named) {
        let logged = own.at(Stage::Logged);
        let received = leader.and_then(|(_, note)| note.at(Stage::Received)).or(logged);
        // A ledger that is held up takes no close, or logs none. Logging is otherwise quick, so the
        // hold-up is put there first.
        let holdup = holdup(notes, leader.unwrap_or((name, own)));
        let logging =
            logged.zip(received).map_or(0, |(logged, received)| (logged - received).max(0));
        if let Some((length, phase, machine, what)) = holdup {
            self.wait(length - logging, received, phase, machine, what);
        }
        let way = leader.map_or(name, |(leader, _)| leader);
        self.step(received, Phase::Submit, EXCHANGE, format!("getting the batch to {way}"));
        if let Some((length, phase, machine, what)) = holdup {
            self.wait(length, logged, phase, machine, what);
        }

        self.own_step(
            (name, own),
            Stage::Received,
            Stage::Logged,
            Phase::Compute,
            "logging the close",
        );
        let for_anchor = own.spent(Meter::Anchor, Stage::Logged, Stage::Started);
        self.wait(
            for_anchor,
            own.at(Stage::Started),
            Phase::Anchor,
            ANCHOR,
            "holding up earlier batches",
        );
        self.own_step(
            (name, own),
            Stage::Logged,
            Stage::Started,
            Phase::Compute,
            "applying earlier rows",
        );
        self.own_step(
            (name, own),
            Stage::Started,
            Stage::Computed,
            Phase::Compute,
            "computing the root",
        );

        let for_anchor = own.spent(Meter::Anchor, Stage::Computed, Stage::Sealed);
        self.wait(
            for_anchor,
            own.at(Stage::Sealed),
            Phase::Anchor,
            ANCHOR,
            "holding up earlier batches",
        );
        self.agree(notes, (name, own));

        if self.is_mostly(stood_still(own, Stage::Sealed, Stage::Anchored), own.at(Stage::Anchored))
        {
            self.step(own.at(Stage::Anchored), Phase::Anchor, name, "standing still");
        }
        self.step(own.at(Stage::Anchored), Phase::Anchor, ANCHOR, "taking the result");
        self.own_step(
            (name, own),
            Stage::Anchored,
            Stage::Published,
            Phase::Anchor,
            "signing the header",
        );
    }

    fn agree(&mut self, notes: &Notes, (name, own): Named) {
        let sealed = own.at(Stage::Sealed);
        let still = |note: &Note| stood_still(note, Stage::Closed, Stage::Published);
        let stillest = completing_a_majority(notes, |note| Some(still(note)));
        if let Some((node, _)) = stillest.filter(|(_, note)| self.is_mostly(still(note), sealed)) {
            return self.step(sealed, Phase::Agree, node, "standing still");
        }
        let last = completing_a_majority(notes, |note| note.at(Stage::Computed));
        let (last, _) = last.unwrap_or((name, own));
        self.step(
            own.at(Stage::Agreed),
            Phase::Agree,
            last,
            "giving the result that made a majority",
        );
        let syncing = |note: &Note| note.spent(Meter::Sync, Stage::Logged, Stage::Sealed);
        match completing_a_majority(notes, |note| Some(syncing(note))) {
            Some((node, note)) if self.is_mostly(syncing(note), sealed) => {
                self.step(sealed, Phase::Agree, node, "syncing its log");
            }
            _ => self.step(sealed, Phase::Agree, last, "taking the seal"),
        }
    }

    fn through_auditor(&mut self, notes: &Notes, (server, served): Named) {
        let cosigned = served.at(Stage::Cosigned);
        let Some((auditor, own)) =
            served.decider.as_ref().and_then(|it| served.auditors.get_key_value(it))
        else {
            return self.step(cosigned, Phase::Relay, server, "taking the batch");
        };
        let known =
            |name: &Option<String>| name.clone().filter(|it| notes.servers.contains_key(it));
        let source = known(&own.source).unwrap_or(server.into());
        self.until_served_by(notes, &source);
        let Some(delivered) = own.at(Stage::Delivered) else {
            self.lacks_auditors_note = true;
            return self.step(
                cosigned,
                Phase::Replay,
                auditor,
                "fetching, replaying and cosigning, of which it gave no note",
            );
        };
        let until = Some(delivered);
        self.wait(
            stood_still(own, Stage::Closed, Stage::Delivered),
            until,
            Phase::Replay,
            auditor,
            "standing still",
        );
        let busy = own.spent(Meter::Replay, Stage::Closed, Stage::Delivered);
        self.wait(busy, until, Phase::Replay, auditor, "replaying while the delta came");
        match known(&own.earlier_source) {
            Some(left) => {
                self.step(until, Phase::Relay, &left, format!("losing {auditor} to {source}"))
            }
            None => {
                self.step(until, Phase::Relay, &source, format!("sending the delta to {auditor}"))
            }
        }
        self.own_step(
            (auditor, own),
            Stage::Delivered,
            Stage::Taken,
            Phase::Replay,
            "finishing earlier work",
        );
        self.own_step((auditor, own), Stage::Taken, Stage::Replayed, Phase::Replay, "replaying");
        self.own_step(
            (auditor, own),
            Stage::Replayed,
            Stage::Accepted,
            Phase::Cosign,
            "syncing the header",
        );
        self.step(served.at(Stage::Taken), Phase::Relay, server, "still lacking the batch");
        if self.is_mostly(stood_still(served, Stage::Taken, Stage::Cosigned), cosigned) {
            self.step(cosigned, Phase::Relay, server, "standing still");
        }
        self.step(cosigned, Phase::Cosign, auditor, format!("sending its cosignature to {server}"));
    }

    /// Up to when `server` had the whole delta to give.
    fn until_served_by(&mut self, notes: &Notes, server: &str) {
        let note = &notes.servers[server].note;
        let upstream = note.source.as_ref().and_then(|it| notes.servers.get_key_value(it));
        let (origin, published) = match upstream {
            Some((name, noted)) => (name.as_str(), noted.note.at(Stage::Published)),
            None => (server, note.at(Stage::Published)),
        };
        self.step(published, Phase::Relay, origin, "publishing later than the first ledger node");
        let delivered = note.at(Stage::Delivered);
        let is_still =
            self.is_mostly(stood_still(note, Stage::Closed, Stage::Delivered), delivered);
        match &note.earlier_source {
            _ if is_still => self.step(delivered, Phase::Relay, server, "standing still"),
            Some(left) => {
                self.step(delivered, Phase::Relay, left, format!("losing {server} to {origin}"))
            }
            None => self.step(
                delivered,
                Phase::Relay,
                server,
                format!("fetching the delta from {origin}"),
            ),
        }
    }

    /// A step between two marks of one node, with whatever hindered that node for most of it.
    fn own_step(&mut self, (name, note): Named, from: Stage, to: Stage, phase: Phase, what: &str) {
        let hindrances = [
            (Meter::Stopped, ", but mostly standing still"),
            (Meter::Stolen, ", while its host took its cores"),
            (Meter::DiskStall, ", while its machine waited for a disk"),
            (Meter::CoreStall, ", while its machine was short of cores"),
        ];
        let until = note.at(to);
        let hindrance = hindrances
            .iter()
            .find(|(meter, _)| self.is_mostly(note.spent(*meter, from, to), until));
        self.step(until, phase, name, format!("{what}{}", hindrance.map_or("", |(_, text)| text)));
    }

    /// Whether `spent` is over half of the way from here to `until`.
    fn is_mostly(&self, spent: Micros, until: Option<Micros>) -> bool {
        until.is_some_and(|until| spent > until.saturating_sub(self.at).max(0) / 2)
    }

    /// Takes up to `length` of the way to `until`.
    fn wait(
        &mut self,
        length: Micros,
        until: Option<Micros>,
        phase: Phase,
        machine: &str,
        what: &str,
    ) {
        self.step(until.min(Some(self.at.saturating_add(length))), phase, machine, what);
    }

    fn step(
        &mut self,
        until: Option<Micros>,
        phase: Phase,
        machine: &str,
        what: impl Into<String>,
    ) {
        let Some(until) = until.min(Some(self.end)).filter(|&until| until > self.at) else {
            return;
        };
        self.steps.push(Step {
            phase,
            machine: machine.into(),
            what: what.into(),
            start_ms: (self.at - self.closed_us) as f64 / 1e3,
            ms: (until - self.at) as f64 / 1e3,
        });
        self.at = until;
    }
}

/// How long the ledger could decide nothing between the close and its entry in the log, and why.
fn holdup<'a>(
    notes: &'a Notes,
    (name, own): Named<'a>,
) -> Option<(Micros, Phase, &'a str, &'static str)> {
    let before = |meter, note: &Note| note.spent(meter, Stage::Closed, Stage::Logged);
    let lost = |note: &Note| before(Meter::Majority, note).max(before(Meter::Stopped, note));
    let by_most = completing_a_majority(notes, |note| Some(lost(note)));
    let lost = by_most.map_or(0, |(_, note)| lost(note)).max(before(Meter::Majority, own));
    let for_anchor = before(Meter::Anchor, own);
    let (still, stillest) =
        notes.with_role(Role::Ledger).max_by_key(|(_, note)| before(Meter::Stopped, note))?;
    if lost.max(for_anchor) < LEAST_HOLDUP_US {
        None
    } else if 2 * for_anchor > lost {
        // Later batches await their seals for as long, so both meters run.
        Some((for_anchor, Phase::Anchor, ANCHOR, "holding up earlier batches"))
    } else if 2 * before(Meter::Stopped, stillest) > lost {
        Some((lost, Phase::Agree, still, "standing still"))
    } else {
        Some((lost, Phase::Agree, name, "waiting for a leader or a majority"))
    }
}

fn earliest<'a>(notes: impl Iterator<Item = Named<'a>>, stage: Stage) -> Option<Named<'a>> {
    notes.filter(|(_, note)| note.at(stage).is_some()).min_by_key(|(_, note)| note.at(stage))
}

/// The ledger node that makes a majority with those whose `cost` is lower. Slower ones hold up nothing.
fn completing_a_majority(
    notes: &Notes,
    cost: impl Fn(&Note) -> Option<Micros>,
) -> Option<Named<'_>> {
    let mut nodes =
        Vec::from_iter(notes.with_role(Role::Ledger).filter(|(_, note)| cost(note).is_some()));
    nodes.sort_by_key(|(_, note)| cost(note));
    nodes.get(notes.ledger_nodes / 2).copied()
}

fn stood_still(note: &Note, from: Stage, to: Stage) -> Micros {
    note.spent(Meter::Stopped, from, to).saturating_add(note.spent(Meter::Down, from, to))
}
