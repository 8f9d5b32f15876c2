//! The test tools are in a program of their own, and `rootbook` hands over to it.

use std::fs;
use std::path::Path;
use std::process::Command;

use aho_corasick::AhoCorasick;

const ROOTBOOK: &str = env!("CARGO_BIN_EXE_rootbook");
const TOOLS: &str = env!("CARGO_BIN_EXE_rootbook-tools");

/// Which of the crates under `testing/` the program's symbols name.
fn test_crates_in(program: &str) -> Vec<String> {
    let testing = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing"));
    let names: Vec<_> = testing
        .unwrap()
        .map(Result::unwrap)
        .filter(|it| it.path().join("Cargo.toml").exists())
        .map(|it| format!("rootbook_{}", it.file_name().display()))
        .collect();
    let (finder, bytes) = (AhoCorasick::new(&names).unwrap(), fs::read(program).unwrap());
    let mut found: Vec<_> = finder.find_iter(&bytes).map(|hit| hit.pattern().as_usize()).collect();
    found.sort_unstable();
    found.dedup();
    found.into_iter().map(|index| names[index].clone()).collect()
}

#[test]
fn the_program_that_holds_the_signing_key_links_no_test_tool() {
    assert_eq!(test_crates_in(ROOTBOOK), [""; 0]);
    let in_tools = test_crates_in(TOOLS);
    for name in ["rootbook_load", "rootbook_torture", "rootbook_conformance"] {
        assert!(in_tools.iter().any(|it| it == name), "the search is blind to {name}");
    }
    // The symbol of any method of the tests' failing disk.
    let failing_disk = AhoCorasick::new(["10MemoryDisk"]).unwrap();
    let has_it = |program| failing_disk.is_match(&fs::read(program).unwrap());
    assert_eq!([ROOTBOOK, TOOLS].map(has_it), [false, true]);
    let refused = Command::new(ROOTBOOK).args(["tortured-node", "--help"]).output().unwrap();
    assert_eq!(refused.status.code(), Some(64));
}

#[test]
fn help_and_usage_errors_are_the_tools_own() {
    for (line, code, text) in [
        ("bench cluster --help", 0, "Usage: rootbook bench cluster"),
        ("help bench cluster", 0, "--proof-rate"),
        ("demo -h", 0, "Usage: rootbook demo"),
        ("--json torture --no-such-flag", 64, "{\"error\":"),
    ] {
        let output = Command::new(ROOTBOOK).args(line.split(' ')).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}");
        assert!(String::from_utf8_lossy(&output.stdout).contains(text), "{line}: {output:?}");
    }
}

#[test]
fn each_program_says_what_to_do_when_the_other_is_missing() {
    for (program, missing) in [(ROOTBOOK, "/rootbook-tools,"), (TOOLS, "/rootbook,")] {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let alone = folder.path().join("alone");
        fs::hard_link(program, &alone).unwrap();
        let output = Command::new(alone).args(["bench", "cluster"]).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{said}");
        assert!(said.contains(missing) && said.contains("Copy it there"), "{said}");
    }
}
