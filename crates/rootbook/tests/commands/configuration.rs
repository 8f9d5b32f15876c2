//! Files as operators edit them: a fault names its file and its field, and an editor's habits are none.

use rootbook_admin::Node;
use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::Value;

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
            if shell.path(&path).is_file() {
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

/// Seven years became eight days, or two seconds, and the node deleted all that was older.
#[test]
fn a_node_toml_that_is_cut_anywhere_keeps_no_less_history() {
    const YEARS: i64 = 220_752_000_000;
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 0");
    let nodes = [
        ("ledger-1", "feed.archive", "keep_bytes", 9_000_000_000_000),
        ("relay-1", "archive", "keep_bytes", 9_000_000_000_000),
        ("prover-1", "pins", "every_ms", 3_600_000),
    ];
    for (node, section, other, more) in nodes {
        let (file, folder) = (format!("c/{node}/node.toml"), shell.path(&format!("c/{node}")));
        let in_force = |text: &str, key: &str| {
            shell.write(&file, text);
            let all = toml::Value::Table(Node::open(&folder).ok()?.settings().ok()?);
            let path = format!("settings.{section}.{key}");
            path.split('.').try_fold(&all, |value, key| value.get(key))?.as_integer()
        };
        let run_once = || {
            let running = shell.start(&format!("node c/{node}"));
            let is_up = |one: &Value| one["name"] == node && one["state"] != "down";
            eventually("it is up", || {
                let status: Value = shell.run("status -c c --json").stdout.parse().unwrap();
                status["nodes"].as_array().unwrap().iter().any(is_up)
            });
            assert_eq!(running.stop(Signal::TERM), Some(0));
        };
        let plain = shell.read(&file);
        let start = format!("{plain}\n[settings.{section}]\n{other} = {more}\nkeep_ms = ");
        let (default, other_default) = (in_force(&plain, "keep_ms"), in_force(&plain, other));
        assert_eq!(in_force(&format!("{start}2207"), "keep_ms"), default);
        // As some editors save it.
        let whole = format!("{start}{YEARS}");
        assert_eq!(in_force(&whole, "keep_ms"), Some(YEARS));
        run_once();

        for length in 0..whole.len() {
            let kept = in_force(&whole[..length], "keep_ms");
            assert!(kept.is_none_or(|kept| kept == YEARS), "{}", &whole[..length]);
        }
        let [note, copy] =
            ["retention.toml", "retention.copy"].map(|name| format!("c/{node}/data/{name}"));
        shell.write(&note, "damaged");
        assert_eq!(in_force(&plain, other), Some(more));
        run_once();
        shell.write(&copy, "damaged");
        assert_eq!(in_force(&plain, other), Some(more));
        run_once();
        // Damage that still parses.
        for damaged in [String::new(), format!("\"{section}.{other}\" = 0")] {
            shell.write(&note, damaged);
            assert_eq!(in_force(&plain, other), Some(more));
        }
        assert_eq!(in_force(&plain, "keep_ms"), Some(YEARS));

        assert_eq!(in_force(&format!("{start}2207\n"), "keep_ms"), Some(2207));
        run_once();
        assert_eq!(in_force(&format!("{start}2207"), "keep_ms"), Some(2207));

        // Deleting a line that kept less brings the default back.
        assert_eq!(in_force(&plain, "keep_ms"), default);
        for noted in ["0", "\"damaged\""] {
            for file in [&note, &copy] {
                shell.write(file, format!("\"{section}.{other}\" = {noted}"));
            }
            assert_eq!(in_force(&plain, other), other_default);
        }
    }
}

#[test]
fn an_auditor_keeps_its_history_days_through_a_lost_line_and_an_unreadable_note() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 1");
    let (file, note) = ("c/auditor-1/node.toml", "c/auditor-1/data/retention.toml");
    let plain = shell.read(file);
    shell.configure("auditor-1", "settings.history_days = 30");
    let running = shell.start("node c/auditor-1");
    eventually("it has noted the setting", || shell.path(note).exists());
    drop(running);
    shell.write(file, plain);
    assert!(shell.run("node c/auditor-1 --settings").succeeds().contains("history_days = 30"));

    shell.write(note, "damaged");
    shell.write("c/auditor-1/data/retention.copy", "damaged");
    shell.run("node c/auditor-1 --settings").fails_with("retention.toml");
    std::fs::remove_file(shell.path(note)).unwrap();
    std::fs::create_dir(shell.path(note)).unwrap();
    shell.run("node c/auditor-1 --settings").fails_with("retention.toml");
}

#[test]
fn flipped_bits_in_both_notes_stop_a_node_only_if_its_node_toml_says_less_than_they_did() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 1 --auditors 0");
    let (file, settings) = ("c/relay-1/node.toml", "node c/relay-1 --settings");
    let notes = ["toml", "copy"].map(|end| format!("c/relay-1/data/retention.{end}"));
    let plain = shell.read(file);
    let whole = format!("{plain}[settings.archive]\nkeep_ms = 900000000\n");
    shell.write(file, &whole);
    let running = shell.start("node c/relay-1");
    eventually("it has noted the setting", || shell.path(&notes[0]).exists());
    drop(running);
    let sound = shell.read(&notes[0]).into_bytes();
    let flipped = [&[sound[0] ^ 0x80], &sound[1..]].concat();
    notes.iter().for_each(|note| shell.write(note, &flipped));

    // With digits lost it would run on the default, which has as many.
    for length in [plain.len(), whole.len() - 2, whole.len() - 5] {
        shell.write(file, &whole[..length]);
        shell.run(settings).fails_with("retention.toml");
    }
    shell.write(file, &whole);
    assert!(shell.run(settings).succeeds().contains("keep_ms = 900000000\n"));
    let _running = shell.start("node c/relay-1");
    let is_sound = |note: &String| std::fs::read(shell.path(note)).unwrap() == sound;
    eventually("it has mended both", || notes.iter().all(is_sound));
}

#[test]
fn moving_a_node_does_not_make_a_cut_retention_look_whole() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 1 --auditors 0");
    let (file, settings) = ("c/relay-1/node.toml", "node c/relay-1 --settings");
    let before = shell.run(settings).succeeds();
    shell.write(file, shell.read(file) + "[settings.archive]\nkeep_ms = 2207");
    shell.run(&format!("move -c c relay-1 --to 127.0.0.1:{}", own_ports())).succeeds();
    assert_eq!(shell.run(settings).succeeds(), before);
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
