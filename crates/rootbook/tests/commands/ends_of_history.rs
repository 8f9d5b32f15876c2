//! An answer about the past is whole, or says where it ends.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command};

use rootbook_protocol::BatchNumber;

use crate::past_proofs::{stream, wait_until_stored};
use crate::shell::{Shell, eventually};

const SMALL: &str = "--ledgers 1 --relays 0 --provers 1 --slice-bits 1";

fn public_url(shell: &Shell) -> String {
    shell.run("link -c c 1001 BTC").succeeds().split("/#").next().unwrap().to_owned()
}

fn changes_up_to_now(shell: &Shell) -> String {
    let body = format!(r#"{{"tags": ["{}"], "from_batch": 0}}"#, "0".repeat(64));
    let mut server = TcpStream::connect(public_url(shell).trim_start_matches("http://")).unwrap();
    let head = "POST /v1/changes HTTP/1.1\r\nHost: localhost\r\nConnection: close";
    let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    server.write_all(request.as_bytes()).unwrap();
    let mut answer = String::new();
    server.read_to_string(&mut answer).unwrap();
    answer
}

/// A ledger node that can give no new object its name, as on a full disk.
struct Unstoring(Child);

impl Unstoring {
    fn start(shell: &Shell) -> Self {
        let mut node = Command::new("strace");
        node.args("-D -f -o /dev/null -e trace=linkat -e inject=linkat:error=ENOSPC".split(' '));
        node.arg(env!("CARGO_BIN_EXE_rootbook")).args(["node", "c/ledger-1"]);
        Self(node.current_dir(shell.path("")).spawn().unwrap())
    }
}

impl Drop for Unstoring {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn while_batches_wait_for_the_store_no_answer_passes_for_the_newest() {
    let shell = Shell::with_cluster(&format!("{SMALL} --auditors 0"));
    let [ledger, _prover] = ["ledger-1", "prover-1"].map(|it| shell.start(&format!("node c/{it}")));
    stream(&shell, 1..=3);
    wait_until_stored(&shell, 3);
    drop(ledger);
    let _ledger = Unstoring::start(&shell);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(3)));
    eventually("it lists them", || changes_up_to_now(&shell).contains(r#""to_batch":3"#));
    stream(&shell, 4..=5);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(5)));

    let answer = changes_up_to_now(&shell);
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("batch 3"), "{answer}");
    for line in ["statement 1001 --from-batch 0", "totals", "rebuild", "prove 1001 BTC"] {
        let ran = shell.run(&format!("{line} -c c --offline --json"));
        assert!(ran.stderr.contains("ends at batch 3"), "{ran:?}");
        assert_ne!(ran.json(0)["stale"], false);
    }
}

/// The guard once counted only stored batches, so it let a mistyped period through.
#[test]
fn a_short_retention_is_refused_for_batches_that_wait_for_the_store() {
    let flags = "--ledgers 1 --relays 0 --provers 0 --auditors 0 --slice-bits 1 --anchor anchor";
    let shell = Shell::with_cluster(flags);
    let _ledger = Unstoring::start(&shell);
    shell.wait_for_node("ledger-1", "ready", None);
    stream(&shell, 1..=110);
    shell.run("retention -c c --keep 2s").fails_with("batches 0 to 9 would go at once");
}

#[test]
fn an_auditor_says_where_its_own_history_ends() {
    let shell = Shell::with_cluster(&format!("{SMALL} --auditors 1"));
    shell.configure("auditor-1", "settings.history_days = 30");
    shell.write("key", shell.run("key -c c 1001").succeeds());
    let _up = shell.up();
    for line in ["statement 1001 --proof-key key --from-batch 0", "totals --offline --out totals"] {
        let run = || shell.run(&format!("{line} --auditor c/auditor-1"));
        eventually("its history has begun", || run().code == Some(0));
        assert!(run().stderr.contains("ends at batch 0"), "{line}");
    }
}

#[test]
fn a_time_before_genesis_is_called_that_after_genesis_has_expired() {
    let shell = Shell::with_cluster(&format!("{SMALL} --auditors 1 --closed-at 2021-01-01T00:00Z"));
    let _up = shell.up();
    stream(&shell, 1..=170);
    shell.run("retention -c c --keep 2s --drop-older").succeeds();
    let url = public_url(&shell);
    let prove =
        |year| shell.run(&format!("prove -c c 1001 BTC --url {url} --at {year}-06-01T00:00Z"));
    eventually("genesis has expired", || prove(2021).stderr.contains("no longer kept"));
    prove(2001).fails_with("the ledger begins with batch 0");
}
