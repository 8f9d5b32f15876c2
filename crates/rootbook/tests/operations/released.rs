//! The command of release 0.3.0, beside today's. Auditors and users upgrade when they please, so
//! their programs must work unchanged with every later ledger.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use rootbook_protocol::BatchNumber;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Ran, Shell, eventually};
use crate::site::{LEDGERS, SMALL, Site};

/// The build that `ROOTBOOK_OLDER` names, or else one made from the repository's history.
pub fn command() -> &'static Path {
    static COMMAND: LazyLock<PathBuf> =
        LazyLock::new(|| std::env::var_os("ROOTBOOK_OLDER").map_or_else(build, PathBuf::from));
    &COMMAND
}

fn build() -> PathBuf {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/build-released");
    let built = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
    assert!(built.status.success(), "cannot build release 0.3.0");
    String::from_utf8(built.stdout).unwrap().trim_end().into()
}

pub fn run(shell: &Shell, line: &str) -> Ran {
    let mut command = Command::new(command());
    command.args(line.split_whitespace()).current_dir(shell.path("")).env_clear();
    let ended = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Ran { code: ended.status.code(), stdout: text(ended.stdout), stderr: text(ended.stderr) }
}

const OUTSIDERS: [(&str, &str); 2] = [("regulator", "--open"), ("maker", "")];

/// Today's cluster, with an open and a blind auditor of 0.3.0. A receipt needs both.
struct Mixed {
    site: Site,
    url: String,
}

impl Mixed {
    /// The auditors join a ledger that has some history.
    fn running(flags: &str) -> Self {
        let site = Site::running(&format!("{SMALL} {flags}"));
        site.pay(3);
        for ((name, form), count) in OUTSIDERS.into_iter().zip(2..) {
            let keygen = format!("auditor keygen outside/{name} --name {name} {form} --json");
            let made = run(&site.shell, &keygen).json(0);
            let key = made["key"].as_str().unwrap();
            let enrol = format!("auditor enrol -c c --name {name} --key {key} {form}");
            site.shell.run(&format!("{enrol} --require {count}")).succeeds();
        }
        let roster = site.shell.read("c/exchange/roster.toml");
        let url = roster.split('"').find(|text| text.starts_with("http://")).unwrap().to_owned();
        let mixed = Self { site, url };
        mixed.hand_out_files();
        mixed.start_outsiders();
        mixed
    }

    /// What the exchange sends its auditors after each change.
    fn hand_out_files(&self) {
        let path = |name: String| self.site.shell.path(&name);
        for (name, _) in OUTSIDERS {
            for file in ["ca.pem", "roster.toml", "trust.json"] {
                fs::copy(path(format!("c/{name}/{file}")), path(format!("outside/{name}/{file}")))
                    .unwrap();
            }
        }
    }

    fn start_outsiders(&self) {
        for (name, _) in OUTSIDERS {
            self.site.start_with(command(), &format!("../outside/{name}"), |_| {});
        }
    }

    fn stop_outsiders(&self) {
        for (name, _) in OUTSIDERS {
            self.site.stop(&format!("../outside/{name}"), Signal::KILL);
        }
    }

    fn restart(&self, name: &str) {
        self.site.stop(name, Signal::TERM);
        self.site.start(name);
        self.site.wait_until_level();
    }

    /// One more batch is saved. Both old auditors cosign it, and a user of 0.3.0 checks it.
    fn assert_followed(&self) {
        let (site, shell) = (&self.site, &self.site.shell);
        site.pay(1);
        site.wait_until_level();
        for (name, _) in OUTSIDERS {
            shell.wait_for_node(name, "ready", Some(BatchNumber(site.saved())));
        }
        shell.write("key", shell.run("key -c c kim").succeeds());
        let as_user = format!("--url {} --trust c/trust.json --proof-key key", self.url);
        for (asset, balance) in [("BTC", json!(site.saved().to_string())), ("ETH", Value::Null)] {
            let by_today = shell.run(&format!("prove -c c kim {asset}"));
            let by_release = run(shell, &format!("prove kim {asset} {as_user}"));
            for receipt in [by_today, by_release] {
                let checked = self.verify(&receipt.succeeds());
                assert_eq!(checked.get("balance"), Some(&balance));
                assert_eq!(checked["batch"], site.saved());
                assert_eq!(checked["cosigners"], 3);
            }
        }
        let joint = self.verify(&shell.run("prove -c c kim BTC ETH").succeeds());
        assert_eq!(joint["entries"].as_array().unwrap().len(), 2);
    }

    fn verify(&self, receipt: &str) -> Value {
        self.site.shell.write("receipt.json", receipt);
        run(&self.site.shell, "verify receipt.json --trust c/trust.json --json").json(0)
    }
}

#[test]
fn auditors_of_the_release_follow_and_cosign_and_its_users_verify() {
    let mixed = Mixed::running("");
    let (site, shell) = (&mixed.site, &mixed.site.shell);
    mixed.assert_followed();

    // They learn of a new signing key from the feed, and then from the trust file.
    shell.run("signing-key add -c c").succeeds();
    LEDGERS.iter().for_each(|name| mixed.restart(name));
    shell.run("signing-key use -c c").succeeds();
    site.pay(2);
    mixed.assert_followed();
    shell.run("signing-key retire -c c").succeeds();
    mixed.hand_out_files();
    mixed.assert_followed();

    // A running node ignores a file that it cannot read, so only a start shows that they can.
    mixed.stop_outsiders();
    site.pay(3);
    mixed.restart("relay-1");
    mixed.start_outsiders();
    mixed.assert_followed();

    // The whole site restarts, while they keep running.
    let own = ["relay-1", "prover-1", "auditor-1"];
    LEDGERS.iter().chain(&own).for_each(|name| _ = site.stop(name, Signal::KILL));
    LEDGERS.iter().chain(&own).for_each(|name| site.start(name));
    mixed.assert_followed();

    shell.run("totals -c c --reveal-balances --out totals.json").succeeds();
    assert_eq!(mixed.verify(&shell.read("totals.json"))["batch"], site.saved());
}

/// `renew` once went straight through, and they were cut off at their next connection.
#[test]
fn certificates_are_renewed_only_once_auditors_of_the_release_have_been_sent_the_roster() {
    let mixed = Mixed::running("");
    let shell = &mixed.site.shell;
    mixed.assert_followed();
    shell.run("certificates renew -c c prover-1").succeeds();
    shell.run("certificates renew -c c").fails_with("regulator, maker may fetch no roster");
    mixed.restart("relay-1");
    mixed.assert_followed();

    mixed.hand_out_files();
    shell.run("certificates renew -c c").succeeds();
    mixed.restart("relay-1");
    mixed.assert_followed();
    mixed.stop_outsiders();
    mixed.start_outsiders();
    mixed.assert_followed();
}

/// They never ask for evidence.
#[test]
fn auditors_of_the_release_are_fed_nothing_after_a_proven_fork_until_it_is_withdrawn() {
    let mixed = Mixed::running("");
    let (site, shell) = (&mixed.site, &mixed.site.shell);
    mixed.assert_followed();
    let forked = Some(BatchNumber(site.saved()));
    crate::proven_forks::write_twin(site);
    shell.run("auditor compare c/auditor-1 twin --json").json(1);
    eventually("the relay has judged it", || {
        site.status().iter().any(|node| node["detail"].to_string().contains("it stops auditors"))
    });
    site.pay(1);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(site.saved())));
    shell.run(&format!("prove -c c kim BTC --batch {}", site.saved())).fails_with("cosign");
    let fallen_back = shell.run("prove -c c kim BTC").older_receipt();
    assert_eq!((&fallen_back["batch"], &fallen_back["stale"]), (&json!(forked), &json!(true)));
    for (name, _) in OUTSIDERS {
        let node = site.status().into_iter().find(|node| node["name"] == name).unwrap();
        assert_eq!(node["batch"], json!(forked));
    }

    site.stop("auditor-1", Signal::TERM);
    site.rename("c/auditor-1/data/evidence", "own-evidence");
    site.rename("c/relay-1/data/evidence", "relays-evidence");
    mixed.restart("relay-1");
    site.start("auditor-1");
    mixed.assert_followed();
}

#[test]
fn auditors_of_the_release_follow_a_split_ledger() {
    Mixed::running("--ledger-ranges 2").assert_followed();
}

#[test]
fn an_auditor_of_the_release_states_the_totals_of_batches_that_only_the_store_has() {
    let mixed = Mixed::running("");
    let (site, shell) = (&mixed.site, &mixed.site.shell);
    site.wait_until_audited();
    mixed.assert_followed();
    let (held, later) = (site.saved(), site.saved() + 2);
    site.wait_until_stored();
    shell.run(&format!("pin -c c --batch {held}")).succeeds();
    for name in LEDGERS {
        shell.configure(
            name,
            "[settings.replica.store]\nretained_versions = 4\nfold_cycle_batches = 4",
        );
        mixed.restart(name);
    }
    site.pay(40);
    site.wait_until_audited();
    for batch in [held, later] {
        let asked = format!("totals --auditor outside/regulator --batch {batch}");
        run(shell, &format!("{asked} --out {batch}.json")).succeeds();
        run(shell, &format!("verify {batch}.json --trust c/trust.json")).succeeds();
    }
    let rebuild = "rebuild --auditor outside/regulator --batch 1 --json";
    assert_eq!(run(shell, rebuild).json(0)["root"], shell.run(rebuild).json(0)["root"]);
    let listed = run(shell, "pins --auditor outside/regulator --json").json(0);
    assert_eq!(listed["pins"][1]["batch"], held);
}

#[test]
fn old_auditors_follow_a_batch_that_is_larger_than_they_are_sized_for() {
    let mixed = Mixed::running("");
    mixed.assert_followed();
    let site = &mixed.site;
    site.shell.run("max-rows -c c 110000 --now").succeeds();
    crate::max_rows::submit_rows(site, site.saved() + 1, 110_000).json(0);
    site.set_saved(site.saved() + 1);
    mixed.assert_followed();
}
