//! Each of the exchange's jobs has a key that can do that job and no other.

use std::fs;

use rootbook_admin::Cluster;
use rootbook_protocol::{Header, SignedHeader, SigningKey};
use rootbook_rpc::{BACKUP, MONITOR, NodeKey, Role, Route, StatusCode};
use serde_json::{Value, json};

use crate::released;
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{SMALL, Site, THIS_BUILD};

/// Which of some calls the nodes refuse to the key in the folder `name`.
fn forbidden_to(shell: &Shell, name: &str) -> Vec<&'static str> {
    const CALLS: [&str; 10] = [
        "POST ledger-1 /v1/ticket",
        "POST ledger-1 /v1/submit",
        "POST ledger-1 /v1/outcome",
        "POST ledger-1 /v1/signing-key",
        "POST ledger-1 /v1/retention",
        "GET relay-1 /v1/evidence",
        "GET relay-1 /v1/batches/0/open/0",
        "GET relay-1 /v1/pieces/open/0",
        "GET relay-1 /metrics",
        "GET relay-1 /v1/reports",
    ];
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _inside = runtime.enter();
    let transport = Cluster::open(&shell.path("c")).unwrap().transport_of(name).unwrap();
    let is_forbidden = |line: &&str| {
        let [method, node, path] = Vec::from_iter(line.split(' '))[..] else { unreachable!() };
        let peer = transport.peer(node);
        let call = if method == "GET" { peer.get(path) } else { peer.post(path, Vec::new()) };
        runtime.block_on(call.send_unchecked()).unwrap().status() == StatusCode::FORBIDDEN
    };
    CALLS.into_iter().filter(is_forbidden).map(|line| line.rsplit(' ').next().unwrap()).collect()
}

/// Both work on a machine that has only their own folders, whose keys can change nothing.
fn assert_readers_are_limited(site: &Site) {
    let shell = &site.shell;
    let writes = ["/v1/ticket", "/v1/submit", "/v1/outcome", "/v1/signing-key", "/v1/retention"];
    let neither = [&writes[..], &["/v1/evidence"]].concat();
    let balances = ["/v1/batches/0/open/0", "/v1/pieces/open/0"];
    eventually("the monitor may only watch", || {
        forbidden_to(shell, MONITOR) == [&neither[..], &balances].concat()
    });
    assert_eq!(forbidden_to(shell, BACKUP), [&neither[..], &["/metrics", "/v1/reports"]].concat());
    assert_eq!(forbidden_to(shell, "exchange"), ["/v1/signing-key", "/v1/retention"]);

    fs::create_dir(shell.path("apart")).unwrap();
    for name in ["trust.json", MONITOR, BACKUP] {
        site.copy(&format!("c/{name}"), "apart");
    }
    assert_eq!(shell.run("backup -c apart b --json").json(0)["batch"], site.saved());
    let monitor = shell.start(&format!("monitor -c apart --listen 127.0.0.1:{}", own_ports()));
    assert!(monitor.next_line().starts_with("ready"));
}

/// `issuer/` alone makes keys that users of both releases accept, and can sign no header.
fn assert_issuer_is_limited(site: &Site) {
    let shell = &site.shell;
    assert_eq!(
        shell.list("c/issuer"),
        ["certifying-key-1.pem", "secret", "secret-check", "secret-ledger", "trust.json"]
    );
    assert!(shell.list("c/exchange").iter().all(|file| !file.starts_with("signing-key")));
    site.copy("c/issuer", "web");
    shell.write("key", shell.run("key -c web kim").succeeds());
    let link = "kim BTC --url https://proofs.example";
    let [alone, whole] = ["web", "c"].map(|at| shell.run(&format!("link -c {at} {link}")));
    assert_eq!(alone.succeeds(), whole.succeeds());
    shell.write("absence.json", shell.run("prove -c c kim ETH --proof-key key").succeeds());
    released::run(shell, "verify absence.json --trust c/trust.json").succeeds();

    // With no auditors asked for, only the ledger's signature is left to refuse.
    let mut lax: Value = serde_json::from_str(&shell.read("c/trust.json")).unwrap();
    lax["require"] = json!([]);
    shell.write("lax.json", lax.to_string());
    let verify = "verify forged.json --trust lax.json";
    let forge = |batch, file| {
        let proved = shell.run(&format!("prove -c c 1001 BTC --trust lax.json --batch {batch}"));
        let (mut receipt, pem) = (proved.json(0), shell.read(file));
        let key = SigningKey::from_seed(NodeKey::from_pem(&pem).unwrap().seed());
        let header = receipt["header"].as_str().unwrap().parse::<SignedHeader>().unwrap().header;
        receipt["header"] = json!(Header { key_id: key.public().id(), ..header }.sign(&key));
        receipt["cosignatures"] = json!([]);
        shell.write("forged.json", receipt.to_string());
    };
    forge(1, "c/ledger-1/signing-key-1.pem");
    released::run(shell, verify).succeeds();
    forge(1, "web/certifying-key-1.pem");
    released::run(shell, verify).fails_with("not signed by a trusted ledger key");
    for batch in [0, 1] {
        forge(batch, "web/certifying-key-1.pem");
        shell.run(verify).fails_with("not signed by a trusted ledger key");
    }
}

/// The roster spells its role `exchange`, for the sake of 0.3.0.
#[test]
fn a_worker_has_none_of_the_exchanges_rights() {
    let site = Site::running(&format!("{SMALL} --ledger-ranges 2"));
    let writes = ["/v1/ticket", "/v1/submit", "/v1/outcome", "/v1/signing-key", "/v1/retention"];
    let expected = [&writes[..], &["/v1/evidence", "/metrics"]].concat();
    assert_eq!(forbidden_to(&site.shell, "ledger-1-worker-1"), expected);
}

/// Its header was once taken for the exchange's, which needs no signature.
#[test]
fn the_backups_key_cannot_halt_the_ledger() {
    let site = Site::running(SMALL);
    site.pay(1);
    let cluster = Cluster::open(&site.shell.path("c")).unwrap();
    let (seen, key) = (cluster.seen().unwrap().unwrap().header, SigningKey::from_seed([7; 32]));
    let made_up = Header { batch: seen.batch + 1000, key_id: key.public().id(), ..seen }.sign(&key);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for node in cluster.transport_of(BACKUP).unwrap().peers(Role::Ledger) {
            let call = node.post(Route::BackedUp.path(), Vec::new());
            call.header("rootbook-seen", made_up.to_string()).send_unchecked().await.unwrap();
        }
    });
    site.assert_sound();
}

/// The monitor and the backup once had the exchange's key, and links took the key that signs headers.
#[test]
fn init_gives_each_job_a_key_that_can_do_no_other() {
    let site = Site::running(SMALL);
    site.pay(1);
    assert_readers_are_limited(&site);
    assert_issuer_is_limited(&site);
    let made = site.shell.run("auditor keygen outside --name issuer --json").json(0);
    let enrol = format!("auditor enrol -c c --name issuer --key {}", made["key"].as_str().unwrap());
    site.shell.run(&enrol).fails_with("a folder of keys");
}

#[test]
fn a_running_cluster_that_the_release_made_gets_them_with_one_command() {
    let shell = Shell::new();
    let init = format!("init c --genesis books.csv {SMALL} --base-port {}", own_ports());
    released::run(&shell, &init).succeeds();
    shell.run("upgrade -c c").succeeds();
    let site = Site::run_by(THIS_BUILD, shell);
    let shell = &site.shell;
    site.pay(1);
    shell.run("backup -c c c/backup").succeeds();
    let old_absence = shell.run("prove -c c kim ETH").succeeds();
    shell.run("split-keys -c c").fails_with("move what is there");
    site.rename("c/backup", "b");

    shell.run("split-keys -c c").succeeds();
    let files = ["c/trust.json", "c/exchange/roster.toml", "c/monitor/key.pem"];
    let written = files.map(|file| shell.read(file));
    shell.run("split-keys -c c").succeeds();
    assert_eq!(files.map(|file| shell.read(file)), written);
    assert_readers_are_limited(&site);
    assert_issuer_is_limited(&site);
    shell.pipe(&old_absence, "verify - --trust c/trust.json").succeeds();
    let spare = "signing-key-1.pem";
    assert_eq!(
        shell.read(&format!("c/offline/{spare}")),
        shell.read(&format!("c/ledger-1/{spare}"))
    );
    site.assert_sound();
}

#[test]
fn a_wrong_secret_shows_in_a_folder_that_the_release_made() {
    let shell = Shell::new();
    let nodes = "--ledgers 3 --provers 1 --relays 1 --auditors 1";
    let init = format!("init c --genesis books.csv {nodes} --base-port {}", own_ports());
    released::run(&shell, &init).succeeds();
    let (file, secret) = ("c/exchange/secret", shell.read("c/exchange/secret"));
    let wrong = format!("{}{}", if secret.starts_with('0') { 1 } else { 0 }, &secret[1..]);
    shell.write(file, &wrong);
    for command in ["key -c c 1001", "split-keys -c c"] {
        shell.run(command).fails_with("not the secret that the ledger nodes have");
    }

    // One node's damaged copy stops nothing, and is not vouched for.
    shell.write(file, &secret);
    shell.write("c/ledger-1/secret", &wrong);
    shell.run("key -c c 1001").succeeds();
    shell.run("split-keys -c c").succeeds();
    assert!(!shell.list("c/ledger-1").contains(&"secret-check".into()));
    assert_eq!(shell.read("c/ledger-2/secret-check"), shell.read("c/exchange/secret-check"));
    shell.write(file, &wrong);
    shell.run("split-keys -c c").fails_with("does not match secret-check");
}
