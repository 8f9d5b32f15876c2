//! A short `torture`, and proof that its checker notices a record that has been falsified.

#[path = "commands/ports.rs"]
mod ports;

use std::fs;
use std::path::Path;
use std::process::Command;

use rootbook_checker::Rule::{self, *};
use rootbook_checker::record::{
    self, Answer, Ask, Exit, FailedChore, Fault, Fork, Hex, Limit, Question, Reason, Record, Reply,
    SeenCosignature, Span, Start, Submit,
};
use rootbook_checker::spec::{Header, Position};
use rootbook_objects::S3Server;
use serde_json::Value;

/// Runs in `folder`, which is its temporary folder too.
#[track_caller]
fn torture(folder: &Path, arguments: &str, exit_code: i32) -> Value {
    torture_with(Vec::new(), folder, arguments, exit_code)
}

#[track_caller]
fn torture_with(
    variables: Vec<(String, String)>,
    folder: &Path,
    arguments: &str,
    exit_code: i32,
) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rootbook"));
    command.args(["torture", "--json"]).args(arguments.split(' ')).envs(variables);
    let output = command.current_dir(folder).env("TMPDIR", folder).output().unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[derive(Clone)]
struct Whole {
    events: Record,
    asks: Vec<Ask>,
    last: Header,
}

impl Whole {
    /// The submit of the last batch, which came after the faults.
    fn saved(&mut self) -> &mut Submit {
        self.events.submits.iter_mut().rfind(|submit| submit.id == self.last.id).unwrap()
    }

    /// Adds a submit of an id that nothing else names, and has it rejected.
    fn reject(&mut self, reason: Reason) -> &mut Submit {
        let (answer, after) = (Answer::Rejected(reason), Some(self.last.id));
        let submit = Submit { call: u64::MAX, id: u64::MAX, after, answer, ..self.saved().clone() };
        self.events.submits.push_mut(submit)
    }

    /// Has `outcome` give this reason for a submit that was never answered.
    fn reject_when_asked(&mut self, reason: Reason) -> &mut Question {
        let submit = self.reject(reason);
        let answer = std::mem::replace(&mut submit.answer, Answer::Unknown);
        let Submit { call, id, span, .. } = *submit;
        self.events.questions.push_mut(Question { call: 0, id, about: Some(call), span, answer })
    }

    /// The first fresh answer at the newest root.
    fn fresh(&mut self) -> &mut Ask {
        let is_fresh = |ask: &Ask| ask.reply.position().is_some_and(|position| !position.stale);
        self.asks.iter_mut().find(|ask| ask.batch.is_none() && is_fresh(ask)).unwrap()
    }

    /// Adds a server that no fault has struck. It answers at the last batch, and then gives this reply.
    fn reply_after_answer(&mut self, batch: Option<u64>, reply: Reply) {
        let at = |later| {
            let began = self.events.runs[0].ended_at.unwrap() + later;
            Span { began, ended: began }
        };
        let (first, like) = (self.answer(0, false), self.asks.last().unwrap().clone());
        let like = Ask { prover: "spared".into(), ..like };
        let first = Ask { batch: None, span: at(1), reply: first, ..like.clone() };
        self.asks.extend([first, Ask { batch, span: at(2), reply, ..like }]);
    }

    /// Adds a server that starts after the last look, along with `others`, and is too far behind.
    fn stale_after_start(&mut self, others: &[&str]) {
        let at = self.events.runs[0].ended_at.unwrap() + 1;
        let starts = others.iter().chain(&["late"]).map(|&node| Start { node: node.into(), at });
        self.events.starts.extend(starts);
        let (span, reply) = (Span { began: at + 1, ended: at + 1 }, self.answer(3, true));
        let like = self.asks.last().unwrap().clone();
        self.asks.push(Ask { prover: "late".into(), batch: None, span, reply, ..like });
    }

    /// One that is `lag` batches behind the last.
    fn answer(&self, lag: u64, stale: bool) -> Reply {
        let mut headers = self.events.headers.iter().map(|it| Header::read(&it.signed).unwrap());
        let header = headers.find(|header| header.batch + lag == self.last.batch).unwrap();
        Reply::Verified(Position { batch: header.batch, root: header.post_root, stale })
    }

    /// Nothing here can sign a second header, so the last one stands in for it.
    fn fork(&mut self, holder: Option<&str>) {
        let (at, signed) = (self.saved().span.ended, Hex(self.last.signed.clone()));
        self.events.fork = Some(Fork { at, signed, holder: holder.map(str::to_owned) });
    }

    fn halt(&mut self, role: &str) {
        let nodes = &mut self.events.statuses.last_mut().unwrap().nodes;
        nodes.iter_mut().find(|node| node.role == role).unwrap().state = "halted".into();
    }

    fn check(&self) -> rootbook_checker::Report {
        rootbook_checker::check(&self.events, || self.asks.iter().cloned().map(Ok)).unwrap()
    }
}

fn reason(code: &str) -> Reason {
    Reason { code: code.into(), ..Reason::default() }
}

fn refused(status: u16) -> Reply {
    Reply::Refused(status, String::new())
}

type Falsify = fn(&mut Whole);

/// The outside check's test has the rules that its record reaches. These are the others, and those
/// that judge the client library's submits.
const FALSIFICATIONS: &[(Rule, Falsify)] = &[
    (WrongTime, |record| {
        for submit in record.events.submits.iter_mut().filter(|it| it.closed_at.is_some()) {
            submit.earliest_ms -= 1000;
            submit.latest_ms -= 1000;
        }
    }),
    (WrongTime, |record| {
        record.events.faults.clear();
        record.saved().earliest_ms += 60_000;
    }),
    (SavedBatchLost, |record| {
        let (batch, root) = (record.last.batch + 1, Hex(record.last.post_root.into()));
        record.saved().answer = Answer::Saved { batch, root };
    }),
    (RejectedBatchApplied, |record| record.saved().answer = Answer::Rejected(reason("fenced"))),
    (SavedIdCalledRejected, |record| {
        // A second submit is rejected while the first is under way, and then the first is saved.
        record.events.setup.is_simulated = true;
        let Submit { id, span, .. } = *record.saved();
        let second = record.reject(reason("disk_full"));
        (second.id, second.span.ended) = (id, span.began + 1);
    }),
    (UnclosedBatchApplied, |record| record.saved().closed_at = None),
    (UnclosedBatchApplied, |record| record.saved().closed_at = Some(u64::MAX)),
    (WrongRoot, |record| record.saved().id = u32::MAX.into()),
    (WrongRoot, |record| record.events.setup.secret[0] ^= 1),
    (FalseReason, |record| _ = record.reject(reason("unreadable"))),
    (FalseReason, |record| _ = record.reject(Reason { last_id: Some(0), ..reason("id_too_low") })),
    (FalseReason, |record| {
        let (after, last_id) = (Some(record.last.id), Some(record.last.id));
        record.reject(Reason { after, last_id, ..reason("not_after") });
    }),
    (FalseReason, |record| {
        _ = record.reject(Reason { after: Some(0), ..reason("after_rejected") })
    }),
    (FalseReason, |record| {
        record.reject(Reason { row: Some(0), ..reason("overdraft") }).after = None
    }),
    (FalseReason, |record| _ = record.reject(reason("fenced"))),
    (FalseReason, |record| _ = record.reject(reason("too_much_in"))),
    (LimitPassed, |record| {
        record.events.limits.push(Limit { span: Span { began: 0, ended: 0 }, most_in: Some(0) })
    }),
    (FalseReason, |record| {
        // The question was answered before the submit began.
        let Submit { id, span, .. } = *record.reject(reason("fenced"));
        let span = Span { began: span.began - 2, ended: span.began - 1 };
        let answer = Answer::Rejected(reason("fenced"));
        record.events.questions.push(Question { call: 0, id, about: None, span, answer });
    }),
    (FalseReason, |record| {
        // The only disk that was full is no ledger node's.
        let span = record.reject(reason("disk_full")).span;
        let (kind, nodes) = ("full-disk".into(), vec!["prover-1".into()]);
        record.events.faults = vec![Fault { kind, nodes, span }];
    }),
    (FalseReason, |record| _ = record.reject_when_asked(reason("disk_full"))),
    (FalseReason, |record| {
        record.reject_when_asked(Reason { row: Some(0), ..reason("overdraft") });
    }),
    (FalseReason, |record| {
        record.reject_when_asked(Reason { row: Some(0), ..reason("overdraft") }).about = None
    }),
    (FalseReason, |record| record.reject_when_asked(reason("too_much_in")).about = None),
    (SecondHeader, |record| record.fork(None)),
    (SecondHeader, |record| {
        record.events.disk_losses.push(0);
        record.fork(Some("relay-1"));
    }),
    (BadCosignature, |record| {
        let signed = Hex([&b"RBC\x01"[..], &[0; 147]].concat());
        record.events.cosignatures.push(SeenCosignature { at: 0, signed });
    }),
    (NodeHoldsAnotherRoot, |record| {
        record.events.statuses.last_mut().unwrap().nodes[0].root = Some("00".into());
    }),
    (NodeHalted, |record| record.halt("ledger")),
    (NodeHalted, |record| {
        record.events.disk_losses.push(0);
        record.halt("prover");
    }),
    (NodeCrashed, |record| {
        let (node, log) = Default::default();
        record.events.exits.push(Exit { node, at: 0, code: None, log });
    }),
    (OldAnswerCalledFresh, |record| record.saved().span.ended = 0),
    (AnswerBeforeCatchingUp, |record| {
        let late = record.asks.last().unwrap().span;
        let ask = record.fresh();
        ask.span = late;
        let node = ask.prover.clone();
        record.events.starts.push(Start { node, at: late.began - 1 });
    }),
    (AnswerBeforeCatchingUp, |record| record.stale_after_start(&[])),
    (RootInWindowCalledTooOld, |record| {
        let batch = Some((record.last.batch + 1).saturating_sub(record.events.setup.window));
        let ask = record.asks.last_mut().unwrap();
        (ask.batch, ask.reply) = (batch, refused(410));
        record.events.setup.is_simulated = true;
    }),
    (GoodRequestRefused, |record| record.reply_after_answer(None, refused(503))),
    (GoodRequestRefused, |record| record.reply_after_answer(Some(record.last.batch), refused(503))),
    (GoodRequestRefused, |record| record.reply_after_answer(Some(record.last.batch), refused(404))),
    (GoodRequestRefused, |record| {
        record.events.setup.is_simulated = true;
        record.reply_after_answer(None, Reply::Silence);
    }),
    (StaleInTouch, |record| {
        record.events.faults.clear();
        record.events.setup.is_simulated = true;
        record.reply_after_answer(None, record.answer(0, true));
    }),
    (OldAnswerCalledFresh, |record| record.reply_after_answer(None, record.answer(1, false))),
    (NoRecovery, |record| {
        // The window was shown, but before the last look.
        let looked_at = record.events.looked_at;
        record.asks.iter_mut().for_each(|ask| ask.span.began = ask.span.began.min(looked_at - 1));
    }),
    (NoRecovery, |record| {
        // It has lost most disks and goes on, but not all of it.
        record.events.disk_losses.push(0);
        record.events.archives.clear();
    }),
    (NoRecovery, |record| {
        let attested = record.events.attested.last_mut().unwrap();
        let mut json: Value = serde_json::from_str(&attested.json).unwrap();
        json["cosignatures"].as_array_mut().unwrap().pop();
        attested.json = json.to_string();
    }),
    (NoRecovery, |record| record.events.runs[0].ended_at = Some(u64::MAX)),
    (NoRecovery, |record| record.events.runs[0].calm.as_mut().unwrap().saved_by = 0),
    (NoRecovery, |record| record.events.runs[0].calm = None),
    (WrongRestore, |record| {
        let chore = FailedChore { rule: WrongRestore, at: 0, detail: String::new() };
        record.events.failed_chores.push(chore);
    }),
];

#[track_caller]
fn assert_every_batch_was_rebuilt(report: &Value) {
    let with_genesis = report["batches"].as_u64().unwrap() + 1;
    assert_eq!(report["figures"]["batches rebuilt"], with_genesis, "{report}");
}

#[test]
fn faults_of_a_bucket_and_its_anchor_cost_no_batch() {
    let server = S3Server::start();
    let folder = tempfile::tempdir().unwrap();
    let arguments = [
        format!("--seconds 10 --seed 2 --base-port {}", ports::own_ports()),
        format!("--store {} --anchor {}", server.location("store"), server.location("anchor")),
        "--faults store-away,store-slow,store-full,store-damage,anchor-trouble".into(),
        "--entries 2000 --ledgers 3 --auditors 2 --changes 50 --proof-rate 100".into(),
    ];
    let report = torture_with(server.variables(), folder.path(), &arguments.join(" "), 0);
    assert!(report["faults"].as_u64().unwrap() > 0, "{report}");
    assert_every_batch_was_rebuilt(&report);
}

#[test]
fn faults_break_no_promise_and_a_falsified_record_does() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let small = "--entries 2000 --ledgers 3 --auditors 2 --changes 50 --proof-rate 100";
    let run = format!("--seconds 15 --seed 4 --record record --base-port {}", ports::own_ports());
    let report = torture(folder, &format!("{run} {small}"), 0);
    assert_eq!(report["violations"], 0);
    for field in ["faults", "batches", "proofs"] {
        assert!(report[field].as_u64().unwrap() > 0, "{report}");
    }
    assert_every_batch_was_rebuilt(&report);
    assert_eq!(fs::read_dir(folder).unwrap().count(), 1, "only the record is left");
    assert_eq!(torture(folder, "--check record", 0), report);

    let path = folder.join("record");
    let events = Record::read(&path).unwrap();
    let headers = events.headers.iter().map(|seen| Header::read(&seen.signed).unwrap());
    let last = headers.max_by_key(|header| header.batch).unwrap();
    let asks = record::read_asks(&path, 1).map(Result::unwrap).collect();
    let truth = Whole { events, asks, last };
    let mut sound = truth.clone();
    sound.reply_after_answer(None, sound.answer(0, false));
    sound.stale_after_start(&["relay-1"]);
    assert_eq!(sound.check().violations, 0);
    for (case, (rule, falsify)) in FALSIFICATIONS.iter().enumerate() {
        let mut record = truth.clone();
        falsify(&mut record);
        let report = record.check();
        assert!(report.finds(*rule), "{rule}, case {case}: {report}");
    }

    // The command reports what the checker finds.
    let lines = fs::read_to_string(path.join(record::EVENTS)).unwrap();
    fs::write(path.join(record::EVENTS), lines.replace(r#""ready""#, r#""halted""#)).unwrap();
    assert_eq!(torture(folder, "--check record", 1)["findings"][0]["rule"], "node halted");
}
