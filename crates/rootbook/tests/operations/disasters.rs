//! Causes each disaster of `docs/runbook.md`, and follows that page's commands.
//!
//! With `--nocapture`, each test prints the time until the next root.

use std::collections::VecDeque;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use rootbook_objects::S3Server;
use rustix::process::Signal;

use crate::backup::damage;
use crate::lost_majority::{LOST, SURVIVORS, kill, on_machines};
use crate::shell::{eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::sites::THREE_SITES;

/// Each heading under "Disasters", which ends the page, with the blocks of code below it.
fn sections() -> Vec<(String, VecDeque<String>)> {
    let page = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/runbook.md");
    let page = fs::read_to_string(page).unwrap();
    let (_, disasters) = page.split_once("\n## Disasters\n").unwrap();
    let section = |text: &str| {
        let heading = text.lines().next().unwrap().trim_matches(['#', ' ']).to_owned();
        let block = |code: &str| code.strip_prefix("console\n").expect("it is run").to_owned();
        (heading, text.split("```").skip(1).step_by(2).map(block).collect())
    };
    disasters.split("\n##").map(section).collect()
}

/// One section of the page.
struct Case<'a> {
    site: &'a Site,
    heading: String,
    blocks: VecDeque<String>,
    began: Instant,
}

impl<'a> Case<'a> {
    fn begin(site: &'a Site, heading: &str) -> Self {
        let (heading, blocks) = sections().into_iter().find(|(it, _)| it == heading).unwrap();
        Self { site, heading, blocks, began: Instant::now() }
    }

    /// Types each command of the next block, which must print what the page shows.
    fn follow_block(&mut self) {
        let block = format!("\n{}", self.blocks.pop_front().unwrap());
        for step in block.split("\n$ ").skip(1) {
            let (command, shown) = step.split_once('\n').unwrap_or((step, ""));
            let is_as_shown = || {
                let (has_succeeded, printed) = self.run(command);
                eprintln!("$ {command}\n{printed}");
                let may_fail = shown.contains("error: ") || command.starts_with("rootbook check");
                (has_succeeded || may_fail) && fits(&lines(shown), &lines(&printed))
            };
            if command.starts_with("rootbook status") {
                eventually("the status is as shown", is_as_shown);
            } else {
                assert!(is_as_shown(), "the page shows another result of `{command}`:\n{shown}");
            }
        }
    }

    fn run(&self, command: &str) -> (bool, String) {
        let command = command.replace("db6:7000", &format!("127.0.0.1:{}", own_ports()));
        let script = format!("rootbook() {{ \"$0\" \"$@\"; }}; {command} 2>&1");
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, THIS_BUILD]).current_dir(self.site.shell.path(""));
        let ran = shell.envs(self.site.shell.variables()).output().unwrap();
        (ran.status.success(), String::from_utf8(ran.stdout).unwrap())
    }

    /// The next batch follows the last that was saved, and a user can prove it.
    fn end(self) {
        assert_eq!(self.blocks.len(), 0, "a block of {:?} was not run", self.heading);
        self.site.pay(1);
        println!(
            "{:.1} s until the next root: {}",
            self.began.elapsed().as_secs_f32(),
            self.heading
        );
        self.site.assert_sound();
    }
}

/// Without the log, the widths of columns, roots, which depend on the ledger's secret, and builds.
fn lines(text: &str) -> Vec<String> {
    let is_root = |word: &&str| word.chars().take_while(char::is_ascii_hexdigit).count() >= 16;
    let plain = |line: &str| {
        let line = match line.split_once(concat!(env!("CARGO_PKG_VERSION"), " (")) {
            Some((before, build)) => before.to_owned() + build.split_once(')').unwrap().1,
            None => line.to_owned(),
        };
        Vec::from_iter(line.split_whitespace().filter(|it| !is_root(it))).join(" ")
    };
    let is_log = |line: &&str| ["Z  INFO ", "Z  WARN "].iter().any(|level| line.contains(level));
    text.lines().filter(|line| !is_log(line)).map(plain).collect()
}

/// A line of three dots stands for any lines.
fn fits(shown: &[String], printed: &[String]) -> bool {
    match shown {
        [] => printed.is_empty(),
        [dots, rest @ ..] if dots == "..." => {
            (0..=printed.len()).any(|at| fits(rest, &printed[at..]))
        }
        [line, rest @ ..] => printed.first() == Some(line) && fits(rest, &printed[1..]),
    }
}

fn at_batch_3(site: Site) -> Site {
    site.pay(3 - site.saved());
    site.wait_until_level();
    site.wait_until_stored();
    site
}

fn copy_out_and_start(site: &Site, names: &[&str]) {
    for name in names {
        site.copy_out(name);
        site.start(name);
    }
}

#[test]
fn each_section_with_commands_has_a_test_here() {
    let with_commands = sections().into_iter().filter(|(_, blocks)| !blocks.is_empty());
    for (heading, _) in with_commands {
        let call = format!("Case::begin(&site, {heading:?})");
        assert!(include_str!("disasters.rs").contains(&call), "no test has {call}");
    }
}

#[test]
fn one_machine() {
    let server = S3Server::start();
    let site = at_batch_3(on_machines(&server, ""));
    kill(&site, &["ledger-2"]);
    let mut case = Case::begin(&site, "One machine");
    case.follow_block();
    copy_out_and_start(&site, &["ledger-2"]);
    case.end();
}

#[test]
fn a_site() {
    let flags = SMALL.replace("--relays 1", "--relays 2").replace("--provers 1", "--provers 2");
    let site = at_batch_3(Site::running(&format!("{flags} {THREE_SITES}")));
    kill(&site, &["ledger-1", "prover-1", "relay-2"]);
    let mut case = Case::begin(&site, "A site");
    case.follow_block();
    case.end();
}

#[test]
fn most_ledger_nodes() {
    let server = S3Server::start();
    let site = at_batch_3(on_machines(&server, "--ledgers 5"));
    kill(&site, &LOST);
    let mut case = Case::begin(&site, "Most ledger nodes");
    case.follow_block();
    case.follow_block();
    copy_out_and_start(&site, &["ledger-6"]);
    case.end();
}

#[test]
fn survivors_that_were_behind() {
    let server = S3Server::start();
    let site = on_machines(&server, "--ledgers 5");
    kill(&site, &SURVIVORS);
    let site = at_batch_3(site);
    kill(&site, &LOST);
    SURVIVORS.iter().for_each(|name| site.start(name));
    SURVIVORS.iter().for_each(|name| site.shell.wait_for_node(name, "joining", None));
    let mut case = Case::begin(&site, "If the survivors were behind");
    case.follow_block();
    case.end();
}

#[test]
fn every_ledger_node() {
    let server = S3Server::start();
    let site = at_batch_3(on_machines(&server, ""));
    kill(&site, &LEDGERS);
    let mut case = Case::begin(&site, "Every ledger node");
    case.follow_block();
    copy_out_and_start(&site, &LEDGERS);
    case.end();
}

#[test]
fn a_batch_that_was_not_stored() {
    let site = at_batch_3(Site::running(SMALL));
    let followers = ["relay-1", "prover-1", "auditor-1"];
    followers.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.pay(1);
    site.lose_ledger("lost");
    site.unstore_after(3);
    site.shell.write("4.csv", "account,asset,change\nkim,BTC,1\n");
    let mut case = Case::begin(&site, "A batch that was not stored");
    case.follow_block();
    site.nodes().iter().for_each(|name| site.start(name));
    case.end();
}

#[test]
fn the_ledgers_machines_were_put_back() {
    let server = S3Server::start();
    let site = on_machines(&server, "");
    site.pay(2);
    site.wait_until_level();
    LEDGERS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    for name in LEDGERS {
        site.copy(&format!("machines/{name}"), name);
        site.start(name);
    }
    let site = at_batch_3(site);
    kill(&site, &LEDGERS);
    for name in LEDGERS {
        site.rename(&format!("machines/{name}"), &format!("lost-{name}"));
        site.rename(name, &format!("machines/{name}"));
        site.start(name);
    }
    let mut case = Case::begin(&site, "The ledger's machines were put back");
    case.follow_block();
    kill(&site, &LEDGERS);
    case.follow_block();
    copy_out_and_start(&site, &LEDGERS);
    case.end();
}

#[test]
fn the_power() {
    let site = at_batch_3(Site::running(&SMALL.replace("--relays 1", "--relays 2")));
    let nodes = site.nodes();
    nodes.iter().for_each(|name| kill(&site, &[name]));
    let mut case = Case::begin(&site, "The power");
    nodes.iter().filter(|name| *name != "relay-2").for_each(|name| site.start(name));
    eventually("each waits for the relay", || {
        let waits = |node: &&serde_json::Value| node["detail"].to_string().contains("relay-2");
        site.status().iter().filter(|node| node["role"] == "ledger").filter(waits).count() == 3
    });
    case.follow_block();
    case.end();
}

#[test]
fn an_object_in_the_store() {
    let site = at_batch_3(Site::running(SMALL));
    site.shell.run("backup -c c books-backup").succeeds();
    damage(&site, "c/store/kept/snapshots/000000/000/000/part-000000");
    let mut case = Case::begin(&site, "An object in the store");
    case.follow_block();
    case.follow_block();
    site.shell.run("check c --store").succeeds();
    case.end();
}

#[test]
fn the_store() {
    let site = at_batch_3(Site::running(SMALL));
    site.shell.run("backup -c c books-backup").succeeds();
    let servers = [&LEDGERS[..], &["relay-1", "prover-1"]].concat();
    servers.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    fs::remove_dir_all(site.shell.path("c/store")).unwrap();
    let mut case = Case::begin(&site, "The store or its anchor");
    case.follow_block();
    servers.iter().for_each(|name| site.start(name));
    case.end();
}
