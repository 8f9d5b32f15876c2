//! What an anchor in a bucket promises when machines go back, are cut off or never return.

use std::fs;
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_objects::S3Server;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::runtime::{Builder, Runtime};

use crate::backup::{back_up, restore};
use crate::gateway::open_gateway;
use crate::newest::misdirect;
use crate::restore_faults::{put_without_ticket, silence};
use crate::shell::{Shell, eventually, own_ports};
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};
use crate::stores::{start_ledger, stop_ledger, wait_until_ledger_says};

pub const PREFIX: &str = "books";
pub const EVERYBODY: [&str; 6] =
    ["ledger-1", "ledger-2", "ledger-3", "relay-1", "prover-1", "auditor-1"];

/// `paid.csv` has the rows of every batch that a [`Site`] saves.
fn founded_on(server: &S3Server, flags: &str) -> Shell {
    let mut shell = Shell::new();
    shell.set_variables(server.variables());
    let places = format!("--store {} --base-port {}", server.location(PREFIX), own_ports());
    shell.run(&format!("init c --genesis books.csv {places} {flags}")).succeeds();
    shell.write("paid.csv", "account,asset,change\nkim,BTC,1\n");
    shell
}

/// Level at batch 1, of which there is a backup.
pub fn running_on(server: &S3Server, flags: &str) -> Site {
    run_to_the_first_batch(founded_on(server, flags))
}

fn run_to_the_first_batch(shell: Shell) -> Site {
    let site = Site::run_by(THIS_BUILD, shell);
    site.pay(1);
    site.wait_until_audited();
    back_up(&site);
    site
}

fn kill(site: &Site, names: &[&str]) {
    names.iter().for_each(|name| _ = site.stop(name, Signal::KILL));
}

fn signal(site: &Site, names: &[&str], signal: Signal) {
    names.iter().for_each(|name| site.signal(name, signal));
}

/// Takes a snapshot of every machine, does `later`, and starts them all from the snapshot.
pub fn put_everything_back<T>(site: &Site, later: impl FnOnce() -> T) -> T {
    signal(site, &EVERYBODY, Signal::STOP);
    site.copy("c", "snapshot");
    signal(site, &EVERYBODY, Signal::CONT);
    let outcome = later();
    kill(site, &EVERYBODY);
    fs::remove_dir_all(site.shell.path("c")).unwrap();
    site.rename("snapshot", "c");
    EVERYBODY.iter().for_each(|name| site.start(name));
    outcome
}

/// Each submit must end unknown, and one must come to give that cause.
#[track_caller]
pub fn assert_held_up(site: &Site, cluster: &str, row: &str, cause: &str) {
    let line = format!("submit -c {cluster} - --id {} --timeout 2 --json", site.saved() + 1);
    eventually(&format!("a submit is told {cause:?}"), || {
        let unknown = site.shell.pipe(&format!("account,asset,change\n{row}\n"), &line).json(2);
        unknown["reason"].as_str().unwrap().contains(cause)
    });
}

fn header_of(site: &Site, batch: u64) -> Value {
    site.shell.run(&format!("prove -c c kim BTC --batch {batch}")).json(0)["header"].clone()
}

fn reject(site: &Site, id: u64) {
    let answer = site.shell.run(&format!("outcome -c c --id {id} --json")).json(1);
    assert_eq!(answer["outcome"], "rejected");
}

/// What curl would be told.
fn refusal_of_a_file(site: &Site) -> String {
    let cluster = Cluster::open(&site.shell.path("c")).unwrap();
    let put = async {
        let peer = cluster.transport().unwrap().peer("ledger-1");
        let call = peer.request(Method::PUT, "/v1/batches/9?after=any", "account,asset,change\n");
        call.send().await.map(drop).unwrap_err().to_string()
    };
    Runtime::new().unwrap().block_on(put)
}

/// Dropping it ends every connection through it.
pub fn gate(address: &str, to: &str) -> Runtime {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    open_gateway(&runtime, address, to.to_owned(), Duration::ZERO);
    runtime
}

pub fn own_address() -> String {
    format!("127.0.0.1:{}", own_ports())
}

/// Gives the new address.
fn listen_elsewhere(shell: &Shell, folder: &str) -> String {
    let address = own_address();
    shell.configure(folder, &format!("listen = \"{address}\""));
    address
}

#[test]
fn every_machine_goes_back_and_a_restore_carries_on_from_the_true_last_batch() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    let header = put_everything_back(&site, || {
        site.pay(2);
        reject(&site, 4);
        header_of(&site, 3)
    });
    let cause =
        "up to batch 3 with id 3. If every disk was put back or lost, run `rootbook restore`";
    wait_until_ledger_says(&site, cause);
    assert_held_up(&site, "c", "eve,BTC,9", cause);
    assert!(refusal_of_a_file(&site).contains(cause));
    site.shell.wait_for_node("prover-1", "stale", Some(BatchNumber(1)));
    assert_eq!(site.shell.run("prove -c c kim BTC").json(0)["stale"], true);

    stop_ledger(&site);
    Runtime::new().unwrap().block_on(async {
        let objects = server.location(PREFIX).objects(&server.access()).unwrap();
        for unstored in [2, 3] {
            objects.remove(&format!("recent/batches/000000/000/00{unstored}")).await.unwrap();
        }
    });
    restore(&site, "").fails_with("the last 2 batches (ids 2, 3) with --batch");
    site.shell.write("other.csv", "account,asset,change\neve,BTC,9\n");
    restore(&site, "--batch paid.csv --batch other.csv").fails_with("not the rows of batch 3");
    assert_eq!(restore(&site, "--batch paid.csv --batch paid.csv").json(0)["batch"], 3);
    start_ledger(&site);
    assert_eq!(put_without_ticket(&site, 4)["reason"]["code"], "fenced");
    site.assert_sound();
    assert_eq!(header_of(&site, 3), header);
}

/// No header shows that they are old, and nobody remembers the rejection.
#[test]
fn machines_that_lack_only_a_rejection_wait_for_a_restore() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    put_everything_back(&site, || reject(&site, 2));
    assert_held_up(&site, "c", "eve,BTC,9", "run `rootbook restore`");
    stop_ledger(&site);
    restore(&site, "").succeeds();
    start_ledger(&site);
    assert_eq!(put_without_ticket(&site, 2)["reason"]["code"], "fenced");
    site.assert_sound();
}

/// The snapshot is a paused process, and the machine's later life is another, on a copy. The only peer
/// in reach has restarted since, and has missed batch 2, so it cannot tell.
#[test]
fn a_machine_that_is_resumed_with_its_memory_signs_no_second_header() {
    let server = S3Server::start();
    let shell = founded_on(&server, SMALL);
    let roster = Cluster::open(&shell.path("c")).unwrap().roster().unwrap();
    let lead = |name, to: &str| gate(roster.named(name).unwrap().address.as_ref().unwrap(), to);
    let mut nodes = LEDGERS.map(|name| {
        let address = listen_elsewhere(&shell, name);
        (name, lead(name, &address), address)
    });
    let site = run_to_the_first_batch(shell);
    let status = site.status();
    nodes.sort_by_key(|node| status.iter().any(|it| it["name"] == node.0 && it["leader"] == true));
    let [thawed, behind, (leader, leaders_gate, leaders_address)] = nodes;
    let (thawed, thawed_gate, thawed_address) = thawed;
    let (behind, behind_gate, behind_address) = behind;

    site.signal(thawed, Signal::STOP);
    drop(thawed_gate);
    site.copy(&format!("c/{thawed}"), "later");
    let later_gate = lead(thawed, &listen_elsewhere(&site.shell, "../later"));
    site.start("../later");
    site.wait_until_level();
    kill(&site, &[behind]);
    site.start(behind);
    site.wait_until_level();

    drop(behind_gate);
    site.signal(behind, Signal::STOP);
    site.pay(1);
    let header = header_of(&site, 2);

    // Everybody who knows of batch 2 is now out of reach.
    let followers = &EVERYBODY[3..];
    kill(&site, &[&[leader, "../later"], followers].concat());
    fs::remove_file(site.shell.path("c/exchange/seen")).unwrap();
    drop(later_gate);
    let gates = [leaders_gate, lead(thawed, &thawed_address), lead(behind, &behind_address)];
    signal(&site, &[thawed, behind], Signal::CONT);
    assert_held_up(&site, "c", "eve,BTC,9", "up to batch 2 with id 2");

    kill(&site, &[thawed, behind]);
    drop(gates);
    followers.iter().for_each(|name| site.start(name));
    assert_eq!(restore(&site, "").json(0)["batch"], 2);
    let nodes = [(leader, leaders_address), (thawed, thawed_address), (behind, behind_address)];
    let _gates = nodes.map(|(name, address)| lead(name, &address));
    start_ledger(&site);
    site.assert_sound();
    assert_eq!(header_of(&site, 2), header);
}

/// The old site has sealed another batch 2 by the time that it reaches the bucket again.
#[test]
fn an_old_ledger_that_runs_on_behind_a_cut_saves_nothing_after_a_restore() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    let shell = &site.shell;
    stop_ledger(&site);
    site.copy_cluster("old");
    let mut routes = String::new();
    for name in LEDGERS {
        site.rename(&format!("c/{name}/data"), &format!("old/{name}/data"));
        routes += &format!("{name} = \"{}\"\n", listen_elsewhere(shell, &format!("../old/{name}")));
    }
    misdirect(shell, "old/exchange", &["relay-1", "prover-1"]);
    routes += &shell.read("old/exchange/addresses.toml");
    for name in LEDGERS.into_iter().chain(["exchange"]) {
        shell.write(&format!("old/{name}/addresses.toml"), &routes);
    }
    let way_out = own_address();
    let open_way_out = || gate(&way_out, &server.address().to_string());
    let open = open_way_out();
    for name in LEDGERS {
        site.start_with(THIS_BUILD, &format!("../old/{name}"), |node| {
            node.envs(S3Server::variables_through(way_out.parse().unwrap()));
        });
    }
    assert_eq!(shell.run("outcome -c old --id 1 --json").json(0)["batch"], 1);
    drop(open);
    assert_held_up(&site, "old", "eve,BTC,9", "the anchor cannot be used");

    assert_eq!(restore(&site, "").json(0)["batch"], 1);
    let _open = open_way_out();
    assert_held_up(&site, "old", "eve,BTC,9", "a restore has replaced this ledger");
    start_ledger(&site);
    site.assert_sound();
    eventually("every old node has halted at batch 1", || {
        let status = shell.run("status -c old --json").json(0);
        let ledgers = &status["nodes"].as_array().unwrap()[..3];
        ledgers.iter().all(|node| node["state"] == "halted" && node["batch"] == 1)
    });
}

#[test]
fn a_restore_needs_a_word_on_silent_ledger_nodes_only_if_a_proof_server_may_be_with_them() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    stop_ledger(&site);
    kill(&site, &["prover-1"]);
    let _cuts = ["c/ledger-1", "c/ledger-2"].map(|folder| silence(&site, folder));
    restore(&site, "").fails_with("from ledger-1, ledger-2 or from prover-1");
    site.start("prover-1");
    site.wait_for_followers();
    assert_eq!(restore(&site, "").json(0)["batch"], 1);
}

#[test]
fn a_majority_starts_again_with_nobody_acting_though_the_rest_never_return() {
    let server = S3Server::start();
    let flags =
        "--ledgers 5 --relays 2 --provers 2 --auditors 2 --slice-bits 2 --compute-threads 1";
    let site = running_on(&server, flags);
    site.nodes().iter().for_each(|name| kill(&site, &[name]));
    for name in ["ledger-2", "ledger-3", "ledger-5", "relay-2", "prover-1"] {
        site.start(name);
    }
    site.pay(2);
    site.wait_until_level();
}

#[test]
fn roots_wait_and_proofs_go_on_while_the_bucket_is_silent() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    let bucket = Pid::from_raw(server.process_id().cast_signed()).unwrap();
    kill_process(bucket, Signal::STOP).unwrap();
    let cause = "the anchor cannot be used";
    wait_until_ledger_says(&site, cause);
    assert_held_up(&site, "c", "kim,BTC,1", cause);
    assert_eq!(site.shell.run("outcome -c c --id 9 --timeout 1").code, Some(2));
    // The simulator holds it to being fresh until then, which a busy machine cannot time.
    eventually("batch 1 is still proved once the leases have ended", || {
        let receipt = site.shell.run("prove -c c kim BTC").json(0);
        assert_eq!(receipt["batch"], 1);
        receipt["stale"] == true
    });
    assert!(site.status().iter().all(|node| node["batch"].as_u64() <= Some(1)));

    kill_process(bucket, Signal::CONT).unwrap();
    site.assert_sound();
    eventually("it is fresh", || site.shell.run("prove -c c kim BTC").json(0)["stale"] == false);
}
