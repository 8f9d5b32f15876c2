//! A new roster reaches other machines by itself, and nothing else passes for one.

use std::time::Duration;

use rootbook_client::folder::SignedRoster;
use rootbook_control::{Control, Refused};
use rootbook_rpc::Route;
use rustix::process::Signal;

use crate::shell::{Shell, eventually, own_ports};
use crate::site::{SMALL, Site};

const NEWEST: &str = "c/exchange/roster.toml";
pub const WITH_SPARES: &str =
    "--provers 2 --relays 1 --auditors 2 --slice-bits 2 --compute-threads 2";

/// Runs the node from a folder that no command writes to.
pub fn send_far(site: &Site, name: &str) {
    site.stop(name, Signal::TERM);
    site.rename(&format!("c/{name}"), &format!("far-{name}"));
    site.start(&format!("../far-{name}"));
    site.shell.wait_for_node(name, "ready", None);
}

fn add_prover(shell: &Shell, cluster: &str) {
    shell.run(&format!("prover add -c {cluster} --at 127.0.0.1:{}", own_ports())).succeeds();
}

#[test]
fn a_roster_reaches_servers_auditors_clients_and_nodes_that_were_down() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    ["ledger-2", "relay-1", "prover-1", "auditor-1"].iter().for_each(|name| send_far(&site, name));
    site.copy_cluster("client");
    site.stop("../far-prover-1", Signal::KILL);
    add_prover(shell, "c");
    let has_it = |folder: &str| shell.read(&format!("{folder}/roster.toml")) == shell.read(NEWEST);
    assert!(has_it("far-ledger-2") && has_it("far-relay-1") && !has_it("far-prover-1"));

    site.start("../far-prover-1");
    let _watching = shell.start("status -c client --watch");
    for folder in ["far-auditor-1", "far-prover-1", "client/exchange"] {
        eventually(folder, || has_it(folder));
    }
    site.assert_sound();
}

#[test]
fn a_change_from_an_old_copy_of_the_folder_undoes_none_since() {
    let site = Site::running(SMALL);
    site.copy_cluster("copy");
    add_prover(&site.shell, "c");
    add_prover(&site.shell, "copy");
    eventually("both are listed", || site.nodes().contains(&"prover-3".to_owned()));
    assert!(site.nodes().contains(&"prover-2".to_owned()));
}

#[tokio::test]
async fn no_older_altered_or_foreign_roster_is_taken() {
    let site = Site::running(SMALL);
    let (shell, older) = (&site.shell, site.shell.read(NEWEST));
    add_prover(shell, "c");
    let newest = shell.read(NEWEST);
    let cluster = Control::open(&shell.path("c")).unwrap();
    let relay = cluster.transport().unwrap().peer("relay-1");
    let offer = async |text: &str| {
        relay.post(Route::OfferRoster.path(), text.to_owned()).send().await.map(drop)
    };

    offer(&older).await.unwrap();
    let foreign = Shell::with_cluster(SMALL).read(NEWEST);
    let renumbered = older.replace("# edition ", "# edition 9");
    for text in [&foreign, &renumbered, older.split_once('\n').unwrap().1, "", &newest[..400]] {
        let refusal = offer(text).await.unwrap_err().to_string();
        assert!(refusal.contains("not signed"), "{refusal}");
    }
    let monitor = cluster.transport_of("monitor").unwrap().peer("relay-1");
    assert!(monitor.post(Route::OfferRoster.path(), newest.clone()).send().await.is_err());
    assert_eq!(shell.read("c/relay-1/roster.toml"), newest);

    shell.write("c/relay-1/roster.toml", &older);
    eventually("the file is put right", || shell.read("c/relay-1/roster.toml") == newest);
    let shown =
        relay.get(Route::Roster.path()).timeout(Duration::from_secs(60)).bytes(1 << 20).await;
    assert_eq!(shown.unwrap(), newest);
}

/// The simulator cut it short during a removal, and no member could make a call again.
#[test]
fn a_damaged_authority_file_is_handed_to_nobody() {
    let shell = Shell::with_cluster(SMALL);
    let sound = shell.read("c/relay-1/ca.pem");
    for damaged in [&sound[..100], &Shell::with_cluster(SMALL).read("c/relay-1/ca.pem")] {
        shell.write("c/exchange/ca.pem", damaged);
        shell.run(&format!("relay add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
        assert_eq!(shell.read("c/relay-1/ca.pem"), sound);
        assert_eq!(shell.read("c/exchange/ca.pem"), sound);
    }
}

/// The log and a proof server's question know a voter by its name alone, so two machines with one
/// name could be in two majorities that share no node.
#[test]
fn a_removed_ledger_nodes_name_is_never_given_again() {
    let site = Site::running(SMALL);
    let shell = &site.shell;
    std::fs::create_dir(shell.path("copy")).unwrap();
    for part in ["admin", "exchange", "offline", "trust.json"] {
        site.copy(&format!("c/{part}"), &format!("copy/{part}"));
    }
    let add = |cluster: &str| {
        let line = format!("ledger add -c {cluster} --at 127.0.0.1:{} --json", own_ports());
        shell.run(&line).json(0)["name"].as_str().unwrap().to_owned()
    };
    for (cluster, name) in [("c", "ledger-4"), ("c", "ledger-5"), ("copy", "ledger-6")] {
        assert_eq!(add(cluster), name);
        shell.run(&format!("ledger remove -c {cluster} {name}")).succeeds();
        std::fs::remove_dir_all(shell.path(&format!("{cluster}/{name}"))).unwrap();
    }
}

#[test]
fn a_voter_that_the_roster_has_lost_is_not_called_removed_until_it_is() {
    let site = Site::running(SMALL);
    let (shell, of_three) = (&site.shell, site.shell.read(NEWEST));
    shell.run(&format!("ledger add -c c --at 127.0.0.1:{}", own_ports())).succeeds();
    site.start("ledger-4");
    shell.wait_for_node("ledger-4", "ready", None);
    site.stop("ledger-4", Signal::KILL);
    // An operator takes it off by hand, and leaves no note that it ever was a ledger node.
    let newest = shell.read(NEWEST);
    let (first_line, body) = (newest.lines().next().unwrap(), of_three.split_once('\n').unwrap().1);
    shell.write(NEWEST, format!("{first_line}\n{body}"));
    add_prover(shell, "c");

    shell.run("ledger remove -c c ledger-4").succeeds();
    // Two of four would be no majority.
    site.stop("ledger-3", Signal::KILL);
    site.pay(1);
}

#[test]
fn adding_a_node_again_with_other_workers_is_refused() {
    let (shell, port) = (Shell::with_cluster(SMALL), own_ports());
    let add =
        |workers: &str| shell.run(&format!("ledger add -c c --at 127.0.0.1:{port} {workers}"));
    let workers = format!("--workers 127.0.0.1:{}", port + 1);
    assert_eq!(add(&workers).succeeds(), add(&workers).succeeds());
    add("").fails_with("ledger split");
    add(&format!("{workers},127.0.0.1:{}", port + 2)).fails_with("ledger split");
}

/// Only what is needed to sign, as a copy that is kept off site has.
pub fn copy_without_nodes(site: &Site) -> Control {
    std::fs::create_dir(site.shell.path("copy")).unwrap();
    for part in ["admin", "exchange", "offline", "trust.json"] {
        site.copy(&format!("c/{part}"), &format!("copy/{part}"));
    }
    Control::open(&site.shell.path("copy")).unwrap()
}

/// As a release without control records would sign one from an old copy. It has the higher number.
fn rival_roster(copy: &Control) -> String {
    let old = copy.folder("exchange").signed_roster().unwrap();
    let authority = copy.authority().unwrap();
    SignedRoster::sign(&old.roster, 2 * old.number, Some(&old), authority.key()).unwrap().text
}

#[tokio::test]
async fn an_old_copy_that_has_not_caught_up_undoes_nothing_and_then_goes_on() {
    for (change, name, is_listed) in [
        ("auditor revoke --name auditor-2 --require 1", "auditor-2", false),
        ("prover remove prover-1", "prover-1", false),
        ("prover add --at 127.0.0.1:PORT", "prover-3", true),
        ("ledger add --at 127.0.0.1:PORT", "ledger-4", true),
        ("ledger remove ledger-3", "ledger-3", false),
    ] {
        let site = Site::running(WITH_SPARES);
        let (shell, copy) = (&site.shell, copy_without_nodes(&site));
        let rival = rival_roster(&copy);
        shell.run(&format!("{} -c c", change.replace("PORT", &own_ports().to_string()))).succeeds();
        let (newest, trust) = (shell.read(NEWEST), shell.read("c/trust.json"));
        let at = format!("127.0.0.1:{}", own_ports());
        let refusal = copy.add_relay(&at).await.unwrap_err();
        assert_eq!(refusal.downcast_ref(), Some(&Refused::Overtaken), "{change}: {refusal:#}");

        let relay = copy.transport().unwrap().peer("relay-1");
        assert!(relay.post(Route::OfferRoster.path(), rival.clone()).send().await.is_err());
        assert_eq!(shell.read("c/relay-1/roster.toml"), newest);
        shell.write("c/relay-1/roster.toml", rival);
        eventually("the file is put right", || shell.read("c/relay-1/roster.toml") == newest);

        shell.run(&format!("relay add -c copy --at {at}")).succeeds();
        assert_eq!(copy.roster().unwrap().named(name).is_some(), is_listed, "{change}");
        assert_eq!(shell.read("c/relay-1/roster.toml"), shell.read("copy/exchange/roster.toml"));
        assert_eq!(shell.read("copy/trust.json"), trust);
    }
}

#[test]
fn a_member_that_missed_many_editions_catches_up() {
    let site = Site::running(SMALL);
    send_far(&site, "relay-1");
    site.stop("../far-relay-1", Signal::KILL);
    (0..5).for_each(|_| add_prover(&site.shell, "c"));
    site.start("../far-relay-1");
    let newest = site.shell.read(NEWEST);
    eventually("it has the newest", || site.shell.read("far-relay-1/roster.toml") == newest);
}

/// It was away, so it had no later roster to hold against the old copy's.
#[test]
fn a_node_that_took_an_old_copys_roster_passes_it_to_nobody_and_is_put_right() {
    let site = Site::running(SMALL);
    let (shell, copy) = (&site.shell, copy_without_nodes(&site));
    send_far(&site, "relay-1");
    site.stop("../far-relay-1", Signal::KILL);
    add_prover(shell, "c");
    shell.write("far-relay-1/roster.toml", rival_roster(&copy));
    site.start("../far-relay-1");
    shell.wait_for_node("relay-1", "ready", None);
    shell.run("prover remove -c c prover-2").succeeds();
    for folder in ["c/ledger-1", "far-relay-1"] {
        assert_eq!(shell.read(&format!("{folder}/roster.toml")), shell.read(NEWEST));
    }
}

#[test]
fn a_restore_from_an_old_copy_keeps_the_changes_that_a_follower_knows_of() {
    let site = Site::running(WITH_SPARES);
    let (shell, copy) = (&site.shell, copy_without_nodes(&site));
    site.pay(1);
    shell.run("backup -c c b").succeeds();
    site.wait_until_level();
    shell.run("prover remove -c c prover-1").succeeds();
    site.stop("prover-1", Signal::KILL);
    ["relay-1", "prover-2"].iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    site.lose_ledger("old");
    shell.run("restore -c copy b --timeout 1").fails_with("no answer from");

    site.start("relay-1");
    eventually("the relay answers", || {
        site.status().iter().any(|it| it["name"] == "relay-1" && it["state"] != "down")
    });
    shell.run("restore -c copy b --absent prover-2").succeeds();
    assert!(copy.roster().unwrap().named("prover-1").is_none());
    assert_eq!(shell.read("c/relay-1/roster.toml"), shell.read("copy/exchange/roster.toml"));
}

#[test]
fn an_auditors_roster_that_was_cut_short_is_mended() {
    let site = Site::running(SMALL);
    let (shell, file) = (&site.shell, "c/auditor-1/roster.toml");
    site.stop("auditor-1", Signal::TERM);
    let whole = shell.read(file);
    shell.write(file, &whole[..whole.rfind("[[members]]").unwrap()]);
    site.start("auditor-1");
    eventually("it is whole", || shell.read(file) == whole);
}
