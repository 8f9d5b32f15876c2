//! `check` accounts for every file of a node.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Shell, eventually};
use crate::site::{SMALL, Site};

/// A node makes these again. Of the sums, a crash may tear the older file.
const DISPOSABLE: [&str; 6] =
    ["scrub-place", "served-", "standing", "stored-earlier", "sums.", "totals.log"];
/// Their own tests flip every bit that counts, and they have room that holds nothing.
const TESTED_APART: [&str; 5] = ["accepted", "archive", "board", "raft", "segments"];

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|it| if it.is_dir() { files_under(&it) } else { vec![it] }).collect()
}

fn objects_to(shell: &Shell, node: &str, file: &Path, offset: usize) -> bool {
    let sound = fs::read(file).unwrap();
    let mut damaged = sound.clone();
    damaged[offset] ^= 1;
    fs::write(file, damaged).unwrap();
    let code = shell.run(&format!("check c/{node}")).code;
    fs::write(file, sound).unwrap();
    code == Some(1)
}

/// It once went by a list of its own, which each new kind of file was left off.
#[test]
fn a_flipped_bit_is_found_in_every_file_that_is_not_disposable() {
    let site = Site::running(&SMALL.replace("--auditors 1", "--auditors 2 --ledgers 1"));
    let shell = &site.shell;
    site.pay(2);
    shell.run("pin -c c --batch 1 --serve").succeeds();
    for file in ["prover-1/data/last-batches/2", "ledger-1/data/papers"] {
        eventually(file, || shell.path(&format!("c/{file}")).exists());
    }
    site.wait_until_level();
    let nodes = site.nodes();
    nodes.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    assert_eq!(shell.run("check c --json").json(0)["unchecked"], Value::Null);

    for node in &nodes {
        let data = shell.path(&format!("c/{node}/data"));
        for file in files_under(&data) {
            let name = file.strip_prefix(&data).unwrap().to_str().unwrap();
            let bytes = fs::read(&file).unwrap();
            let used = bytes.iter().rposition(|byte| !b"\0\n".contains(byte));
            let is_left_out = DISPOSABLE.iter().chain(&TESTED_APART).any(|it| name.starts_with(it))
                || name.ends_with(".draft");
            let Some(last) = used.filter(|_| !is_left_out) else { continue };
            for offset in [last / 2, last] {
                assert!(objects_to(shell, node, &file, offset), "{node}: {name} at {offset}");
            }
        }
    }

    shell.write("c/relay-1/data/novelty", "?");
    let checked = shell.run("check c/relay-1 --json").json(0);
    assert_eq!(checked["unchecked"], json!(["c/relay-1/data/novelty"]));
}
