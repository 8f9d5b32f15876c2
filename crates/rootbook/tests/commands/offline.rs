//! What needs no running cluster.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rootbook_protocol::{Credential, Digest, Encoded, Evidence, Secret, SigningKey, Trust};
use rootbook_rpc::NodeKey;
use rustix::process::Signal;
use serde_json::json;

use crate::shell::{BOOKS, ROOT, SECRET, Shell, eventually};

const SMALL: &str = "--provers 1 --relays 1 --auditors 2";

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = entries
        .flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] })
        .collect();
    files.sort();
    files
}

#[test]
fn root_reads_a_file_or_standard_input() {
    let shell = Shell::new();
    let expected = json!({ "root": ROOT, "entries": 3 });
    assert_eq!(shell.run("root books.csv --secret-file secret --json").json(0), expected);
    let european = BOOKS.replace(',', ";").replace('.', ",");
    assert_eq!(shell.pipe(&european, "--json root - --secret-file secret").json(0), expected);
    shell.pipe("account,asset,change\n", "root - --secret-file secret").fails_with("line 1");

    shell.write("secret", &SECRET[1..]);
    let refused = shell.run("root books.csv --secret-file secret");
    refused.fails_with("64 hex digits");
    assert!(!refused.stderr.contains(&SECRET[8..16]));
}

#[test]
fn init_is_all_or_nothing() {
    let shell = Shell::new();
    let repeated = format!("{BOOKS}1001,btc,7\n");
    shell.pipe(&repeated, "init c --genesis -").fails_with("line 5: duplicate of line 2");
    shell.run("init c --genesis books.csv --ledgers 2").fails_with("--ledgers");
    shell.run("init c --genesis books.csv --max-rows 1000001").fails_with("--max-rows");
    shell.run("init c --genesis books.csv --base-port 65530").fails_with("--base-port");
    assert_eq!(shell.list("."), ["books.csv", "secret"]);

    std::fs::create_dir(shell.path("c")).unwrap();
    shell.pipe(&repeated, "init c --genesis -").fails_with("line 5");
    shell.run(&format!("init c --genesis books.csv {SMALL}")).succeeds();
    let nodes = [
        "admin",
        "approver",
        "auditor-1",
        "auditor-2",
        "backup",
        "desk",
        "exchange",
        "issuer",
        "ledger-1",
        "ledger-2",
        "ledger-3",
        "monitor",
        "offline",
        "prover-1",
        "relay-1",
        "store",
        "trust.json",
    ];
    assert_eq!(shell.list("c"), nodes);
    let trust = shell.read("c/trust.json");
    shell.run("init c --genesis books.csv").fails_with("already exists");
    assert_eq!(shell.read("c/trust.json"), trust);
}

#[test]
fn each_folder_holds_its_own_keys_and_no_others() {
    let shell = Shell::with_cluster(SMALL);
    let mut node_keys = Vec::new();
    for path in files_under(&shell.path("c")) {
        let (about, bytes) = (path.metadata().unwrap(), std::fs::read(&path).unwrap());
        let text = String::from_utf8_lossy(&bytes).into_owned();
        let name = path.strip_prefix(shell.path("c")).unwrap().to_str().unwrap();
        assert_eq!(about.nlink(), 1, "{name} is a real copy");
        if text.contains("PRIVATE KEY") || text.contains(SECRET) {
            assert_eq!(about.permissions().mode() & 0o077, 0, "{name} is private");
        }
        let is_in = |folders: &[&str]| folders.iter().any(|folder| name.starts_with(folder));
        assert!(!text.contains(SECRET) || is_in(&["ledger-", "exchange/", "issuer/"]), "{name}");
        assert!(!name.contains("signing") || is_in(&["ledger-", "offline/"]), "{name}");
        assert!(!name.contains("certifying") || is_in(&["issuer/"]), "{name}");
        assert!(!name.contains("ca-key") || is_in(&["admin/"]), "{name}");
        assert!(!name.contains("/data/") || is_in(&["ledger-"]), "{name}");
        if name.ends_with("/key.pem") {
            assert!(!node_keys.contains(&text), "{name} is its own");
            node_keys.push(text);
        }
    }
    assert_eq!(node_keys.len(), 13);
}

#[test]
fn a_usage_error_is_no_outcome() {
    let shell = Shell::new();
    for line in ["submit -c c books.csv --json", "submit -c c books.csv --id x --json"] {
        let printed = shell.run(line).json(64);
        assert!(
            printed["error"].as_str().unwrap().contains("--id") && printed["outcome"].is_null()
        );
    }
    assert_eq!(shell.run("outcome -c missing --id 1 --json").json(2)["outcome"], "unknown");
}

#[test]
fn with_every_node_down_a_bad_file_has_its_fault_named_and_any_file_is_unknown() {
    let shell = Shell::with_cluster(&format!("{SMALL} --max-rows 2"));
    for (rows, reason) in [("a,A,1\nb,A,x", "line 3"), ("a,A,1\nb,A,1\nc,A,1", "too many rows")] {
        let file = format!("account,asset,change\n{rows}\n");
        let printed = shell.pipe(&file, "submit -c c - --id 1 --timeout 1 --json").json(2);
        assert_eq!(printed["outcome"], "unknown");
        assert!(printed["reason"].as_str().unwrap().contains(reason), "{printed}");
    }
    let printed =
        shell.pipe("account,asset,change\n", "submit -c c - --id 1 --timeout 1 --json").json(2);
    assert_eq!((&printed["outcome"], &printed["root"]), (&json!("unknown"), &json!(null)));
    let status = shell.run("status -c c --json").json(0);
    let states: Vec<_> =
        status["nodes"].as_array().unwrap().iter().map(|node| &node["state"]).collect();
    assert_eq!(states, ["down"; 7]);
}

#[test]
fn a_configuration_error_names_its_field() {
    let shell = Shell::with_cluster(SMALL);
    let sound = shell.read("c/ledger-1/node.toml");
    let faults = [
        (format!("colour = 1\n{sound}"), "colour"),
        (sound.replace("\nshare = ", "\nshare = -"), "machine.share"),
        (sound.replace("ledger-1", "ledger-9"), "`name`"),
        (format!("{sound}[settings.consensus]\nheartbeat_ms = \"soon\"\n"), "heartbeat_ms"),
        (format!("{sound}[settings]\nheartbeat = 1\n"), "heartbeat"),
    ];
    for (config, field) in faults {
        shell.write("c/ledger-1/node.toml", config);
        shell.run("node c/ledger-1").fails_with(field);
    }
    shell.run("node c").fails_with("not a node's folder");
    shell.run("node c/ledger-2 --absent prover-1").fails_with("--absent");
}

#[test]
fn check_names_the_damaged_file() {
    let shell = Shell::with_cluster(&format!("{SMALL} --slice-bits 1"));
    assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
    let files = files_under(&shell.path("c/ledger-2/data"));
    assert!(files.len() > 2);
    for path in files {
        let sound = std::fs::read(&path).unwrap();
        let Some((first, rest)) = sound.split_first_chunk::<24>() else { continue };
        std::fs::write(&path, [&first.map(|byte| byte ^ 4)[..], rest].concat()).unwrap();
        let found = shell.run("check c --json").json(1);
        let spot = found["damage"][0].to_string();
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(spot.contains("ledger-2") && spot.contains(name), "{name}: {found}");
        std::fs::write(&path, sound).unwrap();
    }
}

#[test]
fn check_names_a_missing_segment() {
    let shell = Shell::with_cluster(&format!("{SMALL} --slice-bits 1"));
    std::fs::remove_file(shell.path("c/ledger-2/data/segments/slice-001.segment")).unwrap();
    let found = shell.run("check c --json").json(1);
    let spot = found["damage"][0].to_string();
    assert!(
        spot.contains("ledger-2/data/segments/slice-001") && spot.contains("missing"),
        "{found}"
    );
}

#[test]
fn check_names_an_auditors_damaged_older_header() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 1");
    let file = "c/auditor-1/data/headers/000";
    let read = || std::fs::read(shell.path(file)).unwrap_or_default();
    let (_ledger, auditor) = (shell.start("node c/ledger-1"), shell.start("node c/auditor-1"));
    eventually("it has kept a header", || !read().is_empty());
    assert_eq!(auditor.stop(Signal::TERM), Some(0));
    shell.run("check c/auditor-1").succeeds();

    let sound = read();
    for at in [0, sound.len() - 1] {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        shell.write(file, damaged);
        let found = shell.run("check c/auditor-1 --json").json(1);
        assert!(found["damage"][0]["file"].as_str().unwrap().ends_with(file), "{found}");
    }
    let said = shell.run("check c/auditor-1").stdout;
    assert!(said.contains("does not repair an auditor's older headers"), "{said}");
}

#[test]
fn check_names_emptied_files_of_headers_and_cosignatures() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 1");
    let files = ["c/auditor-1/data/headers/000", "c/ledger-1/data/board/cosignatures"];
    let nodes = ["auditor-1", "ledger-1"].map(|name| shell.start(&format!("node c/{name}")));
    shell.wait_for_node("auditor-1", "ready", None);
    for id in 1..=8 {
        shell.submit(rootbook_protocol::BatchId(id), "1001,BTC,1").json(0);
    }
    eventually("both are written", || files.iter().all(|file| shell.path(file).exists()));
    for node in nodes {
        assert_eq!(node.stop(Signal::TERM), Some(0));
    }
    shell.run("check c").succeeds();
    files.iter().for_each(|file| shell.write(file, ""));
    let found = shell.run("check c --json").json(1).to_string();
    assert!(files.iter().all(|file| found.contains(file)), "{found}");
}

#[test]
fn check_names_an_auditors_damaged_totals() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 1");
    let file = "c/auditor-1/data/totals";
    let (_ledger, auditor) = (shell.start("node c/ledger-1"), shell.start("node c/auditor-1"));
    eventually("it has saved its totals", || shell.path(file).exists());
    assert_eq!(auditor.stop(Signal::TERM), Some(0));
    shell.run("check c/auditor-1").succeeds();

    let sound = shell.read(file);
    let digit = sound.find("\"blinder\":\"").unwrap() + 12;
    for at in [0, digit] {
        let mut damaged = sound.clone();
        damaged.replace_range(at..=at, if &sound[at..=at] == "0" { "1" } else { "0" });
        shell.write(file, damaged);
        let found = shell.run("check c/auditor-1 --json").json(1);
        assert!(found["damage"][0]["file"].as_str().unwrap().ends_with(file), "{found}");
    }
}

#[test]
fn check_names_a_feed_servers_damaged_evidence() {
    let shell = Shell::with_cluster(SMALL);
    let file = format!("evidence/auditor-1.{:.16}.evidence", Digest::of(b"as posted"));
    for node in ["relay-1", "ledger-1"] {
        std::fs::create_dir_all(shell.path(&format!("c/{node}/data/evidence"))).unwrap();
        let is_named = |contents: &str| {
            shell.write(&format!("c/{node}/data/{file}"), contents);
            shell.run(&format!("check c/{node}")).stdout.contains(&file)
        };
        assert!(!is_named("as posted"));
        assert!(is_named("as pasted"));
    }
}

#[test]
fn explain_says_who_is_wrong() {
    let shell = Shell::with_cluster(SMALL);
    let trust: Trust = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    let key = NodeKey::from_pem(&shell.read("c/ledger-1/signing-key-1.pem")).unwrap();
    let key = SigningKey::from_seed(key.seed());
    let certificate = |secret| {
        Credential::issue(trust.ledger, &Secret([secret; 32]), "kim".parse().unwrap(), &key)
            .certificate
    };
    for (other, code, wrong) in [(2, 0, "ledger"), (1, 1, "accuser")] {
        let evidence = Evidence::TwoKeys(Box::new([certificate(1), certificate(other)]));
        shell.write("c/auditor-1/data/evidence", evidence.encode());
        assert_eq!(
            shell.run("explain c/auditor-1/data/evidence --trust c/trust.json --json").json(code)["wrong"],
            wrong
        );
    }
    // As after a change of key: this may be true evidence, so it is not held against the accuser.
    let newer = SigningKey::from_seed([7; 32]);
    let unknown = Credential::issue(trust.ledger, &Secret([2; 32]), "kim".parse().unwrap(), &newer);
    let evidence = Evidence::TwoKeys(Box::new([certificate(1), unknown.certificate]));
    shell.write("newer", evidence.encode());
    shell.run("explain newer --trust c/trust.json").fails_with("give --handovers");
    // A trust file that lies beside the evidence may have come with it.
    assert_eq!(shell.run("explain c/auditor-1/data/evidence").code, Some(64));
    shell.run("explain books.csv --trust c/trust.json").fails_with("not evidence");
}

#[test]
fn init_without_data_names_genesis_as_the_next_step() {
    let said =
        Shell::new().run(&format!("init c --genesis books.csv --no-data {SMALL}")).succeeds();
    assert!(said.contains("rootbook genesis c/ledger-") && !said.contains("rootbook up"), "{said}");
}

#[test]
fn init_for_other_machines_names_copying_as_the_next_step() {
    let init = format!("init c --genesis books.csv --hosts 127.0.0.2,127.0.0.3 {SMALL}");
    let said = Shell::new().run(&init).succeeds();
    assert!(said.contains("rootbook node c/NAME") && !said.contains("rootbook up"), "{said}");
}

#[test]
fn a_port_that_is_taken_is_named_once() {
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    let shell = Shell::with_cluster(&format!("{SMALL} --base-port {port}"));
    let refused = shell.run("node c/ledger-1");
    refused.fails_with("cannot listen");
    let message = refused.stderr.lines().last().unwrap();
    assert_eq!(message.matches(&format!("127.0.0.1:{port}")).count(), 1, "{message}");
}

#[test]
fn the_help_page_fits_a_terminal_and_lists_only_documented_commands() {
    let (shell, manual) = (Shell::new(), include_str!("../../../../docs/reference.md"));
    let page = shell.run("--help").succeeds();
    let (_, groups) = page.split_once("To start:\n").unwrap();
    let (groups, _) = groups.split_once("\nOptions:").unwrap();
    for line in groups.lines().filter(|line| line.starts_with("  ")) {
        let name = line.split_whitespace().next().unwrap();
        assert!(line.len() <= 80, "{line}");
        let is_named =
            ["`", "rootbook "].iter().any(|lead| manual.contains(&format!("{lead}{name}")));
        assert!(is_named, "the manual lacks {name}");
        assert!(shell.run(&format!("help {name}")).succeeds().contains("Usage: rootbook"));
    }
}

#[test]
fn with_json_a_node_logs_objects() {
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    let shell = Shell::with_cluster(&format!("{SMALL} --base-port {port}"));
    let log = shell.run("node c/ledger-1 --json").stderr;
    let first: serde_json::Value = serde_json::from_str(log.lines().next().unwrap()).unwrap();
    assert_eq!((&first["level"], &first["fields"]["name"]), (&json!("INFO"), &json!("ledger-1")));
    assert!(first["timestamp"].is_string() && first["target"].is_string(), "{first}");
}

/// It once exited with 1, which says "rejected" of a batch that may be saved.
#[test]
fn outcome_says_unknown_when_it_cannot_even_start() {
    let shell = Shell::with_cluster("--provers 0 --relays 0 --auditors 0");
    let asking = shell.start_with_file_limit(5, "outcome -c c --id 0");
    assert_eq!(asking.wait(), Some(2));
}
