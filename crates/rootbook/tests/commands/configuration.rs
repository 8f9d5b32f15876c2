//! Files as operators edit them: a fault names its file and its field, and an editor's habits are none.

use crate::shell::Shell;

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
            if shell.path(&path).is_file() {
                shell.write(&path, format!("\u{feff}{}", shell.read(&path).replace('\n', "\r\n")));
            }
        }
    }
    let _up = shell.up();
    shell.submit(1, "1001,BTC,0.25").json(0);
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
    shell.wait_for_node("prover-1", "ready", Some(0));
    let whole = shell.read("c/prover-1/roster.toml");
    let (cut_at, _) = whole.match_indices("[[members]]").nth(1).unwrap();
    shell.write("c/prover-1/roster.toml", &whole[..cut_at]);
    // Files are looked at twice a second, and being ignored changes nothing to wait for.
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop((second, third));
    assert_eq!(shell.run("prove -c c 1001 BTC --json").json(0)["stale"], true);
}
