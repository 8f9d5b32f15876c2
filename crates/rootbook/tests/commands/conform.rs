//! Our own auditor against the conformance suite, however it is tuned.

use rootbook_replica::Hashing;

use crate::shell::Shell;

const TUNINGS: [&str; 3] = [
    "--threads 1 --bucket-capacity 4 --fold-cycle-batches 1",
    "--threads 3 --memory-mib 1",
    "--threads 8 --bucket-capacity 1024 --fold-cycle-batches 600",
];

#[test]
fn every_back_end_and_tuning_passes_the_vectors_and_random_chains() {
    let (shell, rootbook) = (Shell::new(), env!("CARGO_BIN_EXE_rootbook"));
    std::os::unix::fs::symlink(rootbook, shell.path("rootbook")).unwrap();
    let back_ends = Hashing::available().map(String::from);
    let all = back_ends.flat_map(|hashing| TUNINGS.map(|tuning| (hashing.clone(), tuning)));
    for ((hashing, tuning), run) in all.zip(0..) {
        // Trees of 60,000 entries are too large for 1 MiB, so the engine must size itself down.
        let (seed, scale) = (1000 * run, if tuning.contains("memory") { 20 } else { 1 });
        let chains = format!("--seed {seed} --scale {scale} --changes {}", 20_000 * scale);
        let subject = format!("./rootbook subject --hashing {hashing} {tuning}");
        let summary = shell.run(&format!("conform --json {chains} -- {subject}")).json(0);
        assert_eq!(
            summary["passed"],
            rootbook_conformance::vectors::released().count(),
            "{subject}"
        );
    }
}

#[test]
fn leaves_pass_them_too_with_short_keys_and_in_too_little_memory() {
    let (shell, rootbook) = (Shell::new(), env!("CARGO_BIN_EXE_rootbook"));
    std::os::unix::fs::symlink(rootbook, shell.path("rootbook")).unwrap();
    for (tuning, scale) in [("32", 1), ("6", 1), ("32 --memory-mib 1 --threads 2", 20)] {
        let chains = format!("--seed 77 --scale {scale} --changes {}", 20_000 * scale);
        let subject = format!("./rootbook subject --leaves {tuning}");
        let summary = shell.run(&format!("conform --json {chains} -- {subject}")).json(0);
        let vectors = rootbook_conformance::vectors::released().count();
        assert_eq!(summary["passed"], vectors, "{subject}");
    }
}
