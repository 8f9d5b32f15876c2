//! Files as operators edit them: a fault names its file and its field, and an editor's habits are none.

use rootbook_protocol::{BatchId, BatchNumber};

use crate::shell::{Shell, eventually, own_ports};

const NODE: &str = "node c/ledger-1 --settings";
const PROVER: &str = "node c/prover-1 --settings";
const STATUS: &str = "status -c c";
const KEY: &str = "key -c c 1001";

/// The file, what is replaced in it (or nothing, to append), by what, the command, and the field.
const FAULTS: &[(&str, &str, &str, &str, &str)] = &[
    ("ledger-1/node.toml", "role = \"ledger\"", "role = \"leger\"", NODE, "`role`"),
    ("ledger-1/node.toml", "host =", "hots =", NODE, "`hots`"),
    ("ledger-1/node.toml", "127.0.0.1:", "127.0.0.1:9", NODE, "`listen`"),
    ("ledger-1/node.toml", "\nshare = ", "\nshare = 1", NODE, "`machine.share`"),
    ("ledger-1/node.toml", "", "compute_threads = -1", NODE, "`machine.compute_threads`"),
    ("ledger-1/node.toml", "", "network_threads = 99999", NODE, "`machine.network_threads`"),
    ("ledger-1/node.toml", "", "[settings]\ncanvass_ms = 0", NODE, "`settings.canvass_ms`"),
    (
        "ledger-1/node.toml",
        "",
        "[settings.replica.store]\nretained_versions = 9223372036854775807",
        NODE,
        "`settings.replica.store.retained_versions`",
    ),
    ("ledger-1/node.toml", "", "[monitor]\nlisten = \"9465\"", NODE, "`monitor.listen`"),
    (
        "ledger-1/node.toml",
        "",
        "[settings.replica]\nretry_ms = \"1s\"",
        NODE,
        "`settings.replica.retry_ms`",
    ),
    (
        "ledger-1/node.toml",
        "",
        "[settings.feed.archive]\nkeep = 1",
        NODE,
        "`settings.feed.archive.keep`",
    ),
    (
        "ledger-1/node.toml",
        "",
        "[settings.consensus]\nheartbeat_ms = 0",
        NODE,
        "`settings.consensus.heartbeat_ms`",
    ),
    (
        "ledger-1/node.toml",
        "",
        "[settings.consensus]\nelection_min_ms = 900",
        NODE,
        "`settings.consensus.election_min_ms`",
    ),
    (
        "prover-1/node.toml",
        "",
        "[settings]\nrequests_at_once = 0",
        PROVER,
        "`settings.requests_at_once`",
    ),
    ("prover-1/node.toml", "", "[settings.rounds]\nper_s = 0", PROVER, "`settings.rounds.per_s`"),
    (
        "prover-1/node.toml",
        "[public]\nlisten = \"127.0.0.1",
        "[public]\nlisten = \"0.0.0.0",
        PROVER,
        "`public.listen`",
    ),
    (
        "prover-1/node.toml",
        "",
        "certificate = \"no.pem\"\nkey = \"key.pem\"",
        PROVER,
        "`public.certificate`",
    ),
    ("exchange/roster.toml", "key = \"", "key = \"0", STATUS, "`members[0].key`"),
    ("exchange/roster.toml", "\"prover\"", "\"server\"", STATUS, "`members[3].role`"),
    ("exchange/roster.toml", "127.0.0.1:", "127.0.0.1:9", STATUS, "`members[0].address`"),
    ("exchange/roster.toml", "http://", "", STATUS, "`members[3].public_url`"),
    ("exchange/exchange.toml", "100000", "0", STATUS, "`max_rows`"),
    ("exchange/exchange.toml", "slice_bits = 6", "slice_bits = 9", STATUS, "`slice_bits`"),
    ("trust.json", "\"at_least\": ", "\"at_least\": -", KEY, "`require[0].at_least`"),
    ("trust.json", "\"form\": \"open\"", "\"form\": \"Open\"", KEY, "`auditors[0].form`"),
    ("trust.json", "\"key\": \"", "\"key\": \"x", KEY, "`ledger_keys[0].key`"),
];

#[test]
fn each_fault_names_its_field() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1");
    for &(file, old, new, command, field) in FAULTS {
        let path = format!("c/{file}");
        let sound = shell.read(&path);
        assert!(sound.contains(old), "{file} has no {old:?}");
        let faulty =
            if old.is_empty() { format!("{sound}{new}\n") } else { sound.replacen(old, new, 1) };
        shell.write(&path, faulty);
        let ran = shell.run(command);
        ran.fails_with(field);
        ran.fails_with(&path);
        shell.write(&path, sound);
    }
}

#[test]
fn a_cluster_runs_on_files_with_a_byte_order_mark_and_crlf() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1");
    let folders = shell.list("c").into_iter().map(|name| format!("c/{name}"));
    for folder in folders.chain(["c".into()]).filter(|folder| shell.path(folder).is_dir()) {
        for path in shell.list(&folder).iter().map(|name| format!("{folder}/{name}")) {
            // The store's reserve of space is not text.
            if shell.path(&path).is_file() && !path.ends_with("ROOTBOOK-RESERVE") {
                shell.write(&path, format!("\u{feff}{}", shell.read(&path).replace('\n', "\r\n")));
            }
        }
    }
    let _up = shell.up();
    shell.submit(BatchId(1), "1001,BTC,0.25").json(0);
    shell.write("receipt", shell.run("prove -c c 1001 BTC").succeeds());
    let verified = shell.run("verify receipt --trust c/trust.json --json").json(0);
    assert_eq!(verified["balance"], "0.75");
}

/// TOML has no closing mark, so half a copied roster is a valid, shorter one. A proof server that
/// took it up counted one ledger node as a majority, and called its answers fresh.
#[test]
fn a_roster_that_was_cut_short_is_not_taken_up() {
    let shell = Shell::with_cluster("--provers 1 --relays 0 --auditors 0");
    let start = |name| shell.start(&format!("node c/{name}"));
    let [_first, second, third, _prover] =
        ["ledger-1", "ledger-2", "ledger-3", "prover-1"].map(start);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(0)));
    let whole = shell.read("c/prover-1/roster.toml");
    let (cut_at, _) = whole.match_indices("[[members]]").nth(1).unwrap();
    shell.write("c/prover-1/roster.toml", &whole[..cut_at]);
    // Files are looked at twice a second, and being ignored changes nothing to wait for.
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop((second, third));
    assert_eq!(shell.run("prove -c c 1001 BTC --json").json(0)["stale"], true);
}

/// A ledger node would have waited for none of the witnesses that its roster had lost.
#[test]
fn no_node_starts_on_a_roster_that_has_lost_a_member() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    shell.run(&format!("prover add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    let whole = shell.read("c/ledger-1/roster.toml");
    for (cut_at, _) in whole.match_indices("[[members]]").skip(1) {
        shell.write("c/ledger-1/roster.toml", &whole[..cut_at]);
        let mut node = shell.start("node c/ledger-1");
        eventually("the node refuses to start", || !node.is_running());
        shell.run("node c/ledger-1").fails_with("is it whole?");
    }
}

/// As `conform --live` writes it.
#[test]
fn an_auditor_needs_no_exchange_in_its_roster() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 1");
    let whole = shell.read("c/auditor-1/roster.toml");
    shell.write("c/auditor-1/roster.toml", whole.rsplit_once("[[members]]").unwrap().0);
    let _up = shell.up();
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(0)));
}

/// `--settings` of 0.3.0 printed it, for people to copy.
#[test]
fn a_setting_that_no_longer_does_anything_stops_no_node() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let (file, defaults) = ("c/ledger-1/node.toml", shell.run(NODE).succeeds());
    shell.write(file, shell.read(file) + "[settings]\nclock_doubt_ms = 600000\n");
    assert_eq!(shell.run(NODE).succeeds(), defaults);
}

#[test]
fn settings_that_would_shorten_the_window_are_refused() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let refusal = |node: &str, setting: String| {
        let file = format!("c/{node}/node.toml");
        let sound = shell.read(&file);
        shell.configure(node, &setting);
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_rootbook"));
        command.arg("node").arg(shell.path(&format!("c/{node}"))).arg("--settings");
        let output = command.env_remove("ROOTBOOK_SHORT_WINDOWS").output().unwrap();
        shell.write(&file, sound);
        (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
    };
    for (node, field, least) in [
        ("ledger-1", "settings.replica.store.retained_versions", 100),
        ("prover-1", "settings.replica.store.retained_versions", 100),
        ("ledger-1", "settings.feed.board.keep_batches", 200),
        ("prover-1", "settings.board.keep_batches", 200),
        ("relay-1", "settings.board.keep_batches", 200),
    ] {
        assert_eq!(refusal(node, format!("{field} = {least}")), None);
        let refused = refusal(node, format!("{field} = {}", least - 1)).expect(field);
        assert!(refused.contains(&format!("`{field}` must be at least {least}")), "{refused}");
    }
    assert_eq!(refusal("auditor-1", "settings.replica.store.retained_versions = 1".into()), None);
}
