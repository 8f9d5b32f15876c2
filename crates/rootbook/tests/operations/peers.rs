//! Auditors that watch each other, while whole copies of the ledger show each its own history.

use std::fs;
use std::net::TcpListener;

use rootbook_follower::auditor::Bulletin;
use rootbook_objects::S3Server;
use rootbook_protocol::{BatchId, Encoded, Evidence, Header, SignedHeader, SigningKey};
use rootbook_rpc::NodeKey;
use rustix::process::Signal;
use serde_json::Value;

use crate::shell::{Shell, eventually, own_ports};
use crate::site::Site;

const FLAGS: &str =
    "--ledgers 1 --relays 1 --provers 1 --auditors 3 --slice-bits 2 --compute-threads 2";

fn status(shell: &Shell, folder: &str) -> Value {
    shell.run(&format!("auditor status {folder} --json")).json(0)
}

fn until(shell: &Shell, folder: &str, what: &str, holds: impl Fn(&Value) -> bool) {
    eventually(&format!("{folder} {what}"), || holds(&status(shell, folder)));
}

fn peer<'a>(status: &'a Value, name: &str) -> &'a Value {
    status["peers"].as_array().unwrap().iter().find(|peer| peer["name"] == name).unwrap()
}

/// Makes `copy` a second ledger with the same keys, on other ports, with one of the auditors.
fn fork(site: &Site, copy: &str, auditor: &str) -> [String; 4] {
    site.copy("c", copy);
    site.pass_for_a_snapshot(&format!("{copy}/store"));
    let first = own_ports();
    let servers = ["ledger-1", "relay-1", "prover-1"].into_iter().zip(first..);
    let lines = servers.map(|(name, port)| format!("{name} = \"127.0.0.1:{port}\"\n"));
    let addresses = String::from_iter(lines);
    let names = ["ledger-1", "relay-1", "prover-1", auditor];
    for name in names.iter().chain(&["exchange"]) {
        site.shell.write(&format!("{copy}/{name}/addresses.toml"), &addresses);
    }
    for name in names {
        let file = format!("{copy}/{name}/node.toml");
        let mut config: toml::Table = site.shell.read(&file).parse().unwrap();
        config.remove("monitor");
        config.remove("listen");
        if let Some(public) = config.get_mut("public") {
            public["listen"] = format!("127.0.0.1:{}", first + 3).into();
        }
        if let Some(store) = config.get_mut("store") {
            store["base"] = site.shell.path(copy).to_str().unwrap().into();
        }
        site.shell.write(&file, config.to_string());
    }
    names.map(|name| format!("../{copy}/{name}"))
}

fn pay(shell: &Shell, cluster: &str, id: u64, coins: u64) {
    let rows = format!("account,asset,change\nkim,BTC,{coins}\n");
    eventually("it is saved", || {
        shell.pipe(&rows, &format!("submit -c {cluster} - --id {id}")).code == Some(0)
    });
}

/// The first auditor publishes on a port, and the second in a bucket. The third, whose ledger shows it
/// no batch, has only their evidence to go by.
#[test]
fn two_histories_halt_every_auditor_though_no_relay_has_both() {
    let (bucket, mut shell) = (S3Server::start(), Shell::with_cluster(FLAGS));
    shell.set_variables(bucket.variables());
    let port = own_ports();
    let place = bucket.location("second");
    let first = format!("watch.auditor-1 = 'http://127.0.0.1:{port}'");
    shell.configure(
        "auditor-1",
        &format!("[peers]\nlisten = '127.0.0.1:{port}'\nwatch.auditor-2 = '{place}'"),
    );
    shell.configure("auditor-2", &format!("[peers]\npublish = '{place}'\n{first}"));
    shell.configure("auditor-3", &format!("[peers]\nwatch.auditor-2 = '{place}'"));
    let site = Site::stopped(shell);
    let shell = &site.shell;
    let copies = [fork(&site, "d", "auditor-2"), fork(&site, "e", "auditor-3")].concat();
    ["ledger-1", "relay-1", "prover-1", "auditor-1"].into_iter().for_each(|name| site.start(name));
    copies.iter().for_each(|name| site.start(name));
    let auditors = ["c/auditor-1", "d/auditor-2", "e/auditor-3"];
    for folder in auditors {
        until(shell, folder, "agrees", |it| {
            it["state"] == "ready" && it["peers"][0]["state"] == "agreed"
        });
    }

    // The second's history is the shorter, so it has no header to hold against the first's head.
    (1..=3).for_each(|id| pay(shell, "c", id, 1));
    until(shell, auditors[1], "sees the first go ahead", |it| {
        it["peers"][0]["state"] == "ahead" && it["peers"][0]["batch"] == 3
    });
    pay(shell, "d", 1, 2);
    for folder in auditors {
        until(shell, folder, "halts", |it| {
            it["state"] == "halted" && it["peers"][0]["state"] == "contradicted"
        });
        let found =
            shell.run(&format!("explain {folder}/data/evidence --trust c/trust.json --json"));
        assert_eq!(found.json(0)["wrong"], "ledger");
    }
    pay(shell, "c", 4, 1);
    assert!(shell.run("auditor status c/auditor-1").succeeds().contains("two headers"));
    assert_eq!(status(shell, auditors[0])["batch"], 3);
}

fn key_in(shell: &Shell, file: &str) -> SigningKey {
    SigningKey::from_seed(NodeKey::from_pem(&shell.read(file)).unwrap().seed())
}

fn post(shell: &Shell, folder: &str, bytes: impl AsRef<[u8]>) {
    fs::create_dir_all(shell.path(folder)).unwrap();
    shell.write(&format!("{folder}/ROOTBOOK-STORE"), "");
    shell.write("next", bytes);
    fs::rename(shell.path("next"), shell.path(folder).join(Bulletin::NAMES[0])).unwrap();
}

fn now_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond() as u64
}

#[test]
fn a_peer_that_lies_or_hangs_stops_nobody_and_hides_no_other() {
    let shell = Shell::with_cluster(FLAGS);
    let hanging = TcpListener::bind(("127.0.0.1", own_ports())).unwrap();
    let settings = format!(
        "[peers.watch]\nauditor-2 = '../../liar'\nauditor-3 = '../../third'\nhanging = 'http://{}'",
        hanging.local_addr().unwrap()
    );
    shell.configure("auditor-1", &settings);
    shell.configure("auditor-3", "[peers]\npublish = '../../third'");
    assert_eq!(status(&shell, "c/auditor-1")["state"], "down");
    let site = Site::run_by(crate::site::THIS_BUILD, shell);
    let shell = &site.shell;
    site.pay(2);
    let real: SignedHeader = shell.read("c/exchange/seen").trim().parse().unwrap();
    let liar = key_in(shell, "c/auditor-2/key.pem");
    let twin = Header { id: BatchId(99), ..real.header };
    let forged = SignedHeader { header: twin, signature: liar.sign(&twin.encode()) };
    let saying = |head, evidence: Option<Evidence>, time_ms, key: &SigningKey| {
        Bulletin::new(Some(head), Vec::new(), (true, evidence.as_ref()), time_ms, key).encode()
    };
    let fork = |other| Some(Evidence::Fork(Box::new([real, other])));
    let other_key = key_in(shell, "c/auditor-3/key.pem");
    let lies: [(&dyn Fn() -> Vec<u8>, _, _); 6] = [
        (&|| saying(forged, None, now_ms(), &liar), "unknown", "does not pass"),
        (&|| vec![b'['; 1 << 20], "silent", "no bulletin"),
        (&|| saying(real, fork(forged), now_ms(), &liar), "unknown", "does not pass"),
        (&|| saying(real, None, now_ms(), &other_key), "silent", "no key"),
        (&|| saying(real, fork(real), now_ms(), &liar), "unknown", "does not pass"),
        (&|| saying(real, None, now_ms() - 100_000, &liar), "silent", "within a minute"),
    ];
    for (lie, state, why) in lies {
        post(shell, "liar", lie());
        until(shell, "c/auditor-1", why, |it| {
            assert_ne!(it["state"], "halted");
            let peer = peer(it, "auditor-2");
            peer["state"] == state && peer["detail"].to_string().contains(why)
        });
    }
    site.assert_sound();
    until(shell, "c/auditor-1", "agrees with the third", |it| peer(it, "auditor-3")["agreed"] == 3);
    assert_eq!(peer(&status(shell, "c/auditor-1"), "hanging")["state"], "silent");

    // The ledger's own word counts, whoever brings it, and after a restart the headers are on disk.
    site.stop("auditor-1", Signal::TERM);
    assert_eq!(status(shell, "c/auditor-1")["state"], "down");
    let twin = twin.sign(&key_in(shell, "c/ledger-1/signing-key-1.pem"));
    post(shell, "liar", saying(twin, None, 0, &other_key));
    site.start("auditor-1");
    until(shell, "c/auditor-1", "halts", |it| it["state"] == "halted");
}

/// Each side then has heads that the other cannot trust.
#[test]
fn histories_that_hand_over_to_different_keys_are_caught() {
    let shell = Shell::with_cluster(FLAGS);
    let site = Site::stopped(shell);
    let shell = &site.shell;
    let copy = fork(&site, "d", "auditor-2");
    let own = ["ledger-1", "relay-1", "prover-1", "auditor-1"].map(String::from);
    own.iter().chain(&copy).for_each(|name| site.start(name));
    let auditors = ["c/auditor-1", "d/auditor-2"];
    for (cluster, folder) in ["c", "d"].into_iter().zip(auditors) {
        until(shell, folder, "is ready", |it| it["state"] == "ready");
        shell.run(&format!("signing-key add -c {cluster}")).succeeds();
        let using = format!("signing-key use -c {cluster}");
        eventually("the change is taken", || shell.run(&using).code == Some(0));
        (1..=3).for_each(|id| pay(shell, cluster, id, 1));
        until(shell, folder, "is past it", |it| it["batch"] == 3);
    }
    for (name, folder, other) in [(&own[3], auditors[0], 2), (&copy[3], auditors[1], 1)] {
        site.stop(name, Signal::TERM);
        let file = format!("{folder}/node.toml");
        let peers = format!(
            "\n[peers]\npublish = '../../board-{}'\nwatch.auditor-{other} = '../../board-{other}'\n",
            3 - other
        );
        shell.write(&file, shell.read(&file) + &peers);
        site.start(name);
    }
    for folder in auditors {
        until(shell, folder, "halts", |it| it["state"] == "halted");
    }
}

/// It was once published for good, and each peer took it for a forgery.
#[test]
fn a_damaged_list_of_handovers_is_mended() {
    let shell = Shell::with_cluster(crate::site::SMALL);
    let settings = "c/auditor-1/node.toml";
    shell.write(settings, shell.read(settings) + "\n[peers]\npublish = '../../board'\n");
    let site = Site::run_by(crate::site::THIS_BUILD, shell);
    let shell = &site.shell;
    shell.run("signing-key add -c c").succeeds();
    eventually("the change is taken", || shell.run("signing-key use -c c").code == Some(0));
    site.pay(2);
    let file = shell.path("c/auditor-1/data/accepted-handovers");
    eventually("it is noted", || file.exists());
    site.stop("auditor-1", Signal::TERM);
    let sound = std::fs::read(&file).unwrap();
    // A bit of the batch's number once left a second entry behind.
    let mut damaged = [&sound[..], &sound].concat();
    let number = sound.windows(8).position(|it| it == 1u64.to_be_bytes()).unwrap();
    damaged[number + 7] ^= 4;
    std::fs::write(&file, damaged).unwrap();
    site.start("auditor-1");
    eventually("it is mended", || std::fs::read(&file).unwrap() == sound);
}
