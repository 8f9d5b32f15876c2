//! A short `torture`, and proof that its checker notices a record that has been falsified.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

/// Runs in `folder`, which is its temporary folder too.
#[track_caller]
fn torture(folder: &Path, arguments: &str, exit_code: i32) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rootbook"));
    command.args(["torture", "--json"]).args(arguments.split(' '));
    let output = command.current_dir(folder).env("TMPDIR", folder).output().unwrap();
    assert_eq!(output.status.code(), Some(exit_code), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// The first submit that was saved as `batch`, and its answer.
fn saved_as(events: &[Value], batch: u64) -> (usize, usize) {
    let answers = (0..events.len()).filter(|&at| events[at]["outcome"]["saved"]["batch"] == batch);
    let mut calls = answers.map(|answer| {
        (events.iter().position(|it| it["call"] == events[answer]["call"]).unwrap(), answer)
    });
    calls.find(|&(call, _)| events[call]["event"] == "submit").unwrap()
}

type Falsify = fn(&mut Vec<Value>, u64);

/// Each is given the events and the last batch.
const FALSIFICATIONS: [(&str, Falsify); 8] = [
    ("wrong time", |events, _| {
        let is_closing = |it: &&mut Value| it["event"] == "closing" || it["event"] == "closed";
        for event in events.iter_mut().filter(is_closing) {
            event["at"] = json!(event["at"].as_u64().unwrap() - 1_000_000);
        }
    }),
    ("saved batch lost", |events, last| {
        let (_, answer) = saved_as(events, last);
        events[answer]["outcome"]["saved"]["batch"] = json!(last + 1);
    }),
    ("rejected batch applied", |events, last| {
        let (_, answer) = saved_as(events, last);
        events[answer]["outcome"] = json!({ "rejected": { "code": "fenced" } });
    }),
    ("unclosed batch applied", |events, last| {
        let call = events[saved_as(events, last).0]["call"].clone();
        events.retain(|it| it["event"] != "closing" || it["call"] != call);
    }),
    ("wrong root", |events, last| {
        let (submit, _) = saved_as(events, last);
        events[submit]["id"] = json!(u32::MAX);
    }),
    ("node holds another root", |events, _| {
        let status = events.iter_mut().rfind(|it| it["event"] == "status").unwrap();
        status["nodes"][0]["root"] = json!("00");
    }),
    ("old answer called fresh", |events, last| {
        let (_, answer) = saved_as(events, last);
        events[answer]["at"] = events[0]["at"].clone();
    }),
    ("no recovery", |events, _| {
        let attested = events.iter_mut().rfind(|it| it["event"] == "attested").unwrap();
        attested["cosignatures"].as_array_mut().unwrap().pop();
    }),
];

#[test]
fn faults_break_no_promise_and_a_falsified_record_does() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let small = "--entries 2000 --ledgers 3 --auditors 2 --changes 50 --proof-rate 100";
    let report = torture(folder, &format!("--seconds 15 --seed 4 --record record {small}"), 0);
    assert_eq!(report["violations"], 0);
    for field in ["faults", "batches", "proofs"] {
        assert!(report[field].as_u64().unwrap() > 0, "{report}");
    }
    assert_eq!(fs::read_dir(folder).unwrap().count(), 1, "only the record is left");
    assert_eq!(torture(folder, "--check record", 0), report);

    let path = folder.join("record/events.jsonl");
    let lines = fs::read_to_string(&path).unwrap();
    for (rule, falsify) in FALSIFICATIONS {
        let mut events = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        falsify(&mut events, report["batches"].as_u64().unwrap());
        fs::write(&path, events.iter().map(|it| format!("{it}\n")).collect::<String>()).unwrap();
        let findings = &torture(folder, "--check record", 1)["findings"];
        let mut rules = findings.as_array().unwrap().iter().map(|finding| &finding["rule"]);
        assert!(rules.any(|found| found == rule), "{rule}: {findings}");
    }
}
