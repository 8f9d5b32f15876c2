//! Ledger nodes that are split over workers, as they are typed.

use std::fs;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{ROOT, Ran, Running, Shell, own_ports};

const SMALL: &str = "--provers 1 --relays 0 --auditors 1";

fn nodes(shell: &Shell) -> Vec<Value> {
    shell.run("status -c c --json").json(0)["nodes"].as_array().unwrap().clone()
}

fn balance(shell: &Shell, account: &str) -> Value {
    shell.run(&format!("prove -c c {account} BTC")).json(0)["balance"].clone()
}

fn start(shell: &Shell, name: &str) -> Running {
    shell.start(&format!("node c/{name}"))
}

#[test]
fn a_split_ledger_gives_the_roots_of_a_whole_one_and_its_workers_hold_no_keys() {
    let roots = [1, 3].map(|ranges| {
        let shell = Shell::with_cluster(&format!("{SMALL} --ledger-ranges {ranges}"));
        let up = shell.up();
        let rows: String =
            (0..200).map(|account| format!("{account},A{},1\n", account % 7)).collect();
        let saved = shell.submit(BatchId(1), &format!("{rows}1002,BTC,-2")).json(0);
        let refused = shell.submit(BatchId(2), "kim,BTC,1\n7,A0,-2\n1001,BTC,-1").json(1);
        assert_eq!(balance(&shell, "1001"), "0.5");
        let workers = nodes(&shell).into_iter().filter(|node| node["role"] == "worker");
        assert_eq!(workers.count(), if ranges == 1 { 0 } else { 9 });
        if ranges > 1 {
            let status = shell.run("status -c c").succeeds();
            assert!(status.contains("slices 21-41 for ledger-2"), "{status}");
            let own = ["ca.pem", "cert.pem", "data", "key.pem", "node.log", "node.toml"];
            let files = shell.list("c/ledger-2-worker-2");
            let is_allowed = |file: &String| {
                own.contains(&&**file)
                    || ["roster.toml", "trust.json", "control-"]
                        .iter()
                        .any(|it| file.starts_with(it))
            };
            assert!(files.iter().all(is_allowed), "{files:?}");
            assert_eq!(
                shell
                    .list("c/ledger-2-worker-2/data/segments")
                    .iter()
                    .filter(|it| it.ends_with(".segment"))
                    .count(),
                21
            );
        }
        up.stop(Signal::TERM);
        assert_eq!(shell.run("check c --json").json(0)["damage"], json!([]));
        (saved["root"].clone(), refused["reason"].clone())
    });
    assert_eq!(roots[0], roots[1]);
}

#[test]
fn workers_make_their_own_genesis_from_the_right_books_and_secret() {
    let shell = Shell::with_cluster(&format!("{SMALL} --ledgers 1 --ledger-ranges 2 --no-data"));
    shell.write("other.csv", "account,asset,balance\n1001,BTC,0.6\n1001,USDT,1250\n1002,BTC,3\n");
    shell.write("other", "11".repeat(32));
    let (mut entries, mut refusals) = (0, 0);
    for worker in ["c/ledger-1-worker-1", "c/ledger-1-worker-2"] {
        shell.run(&format!("genesis {worker} books.csv")).fails_with("--secret-file");
        for wrong in ["other.csv --secret-file secret", "books.csv --secret-file other"] {
            shell.run(&format!("genesis {worker} {wrong}")).fails_with("not the books");
            refusals += 1;
        }
        let made = shell.run(&format!("genesis {worker} books.csv --secret-file secret --json"));
        entries += made.json(0)["entries"].as_u64().unwrap();
    }
    assert_eq!((entries, refusals), (3, 4));
    shell.run("genesis c/ledger-1 books.csv").fails_with("waiting for genesis");
    let _up = shell.up();
    assert_eq!(shell.run("status -c c --json").json(0)["root"], ROOT);
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    assert_eq!(balance(&shell, "kim"), "1");
}

#[test]
fn a_worker_is_spared_only_when_its_ledger_node_is_and_comes_back_empty_or_moved() {
    let shell = Shell::with_cluster(&format!("{SMALL} --ledger-ranges 2"));
    let names = nodes(&shell).into_iter().map(|node| node["name"].as_str().unwrap().to_owned());
    let (lost, rest): (Vec<_>, Vec<_>) = names.partition(|name| name == "ledger-2-worker-1");
    let (_rest, worker) = (Vec::from_iter(rest.iter().map(|it| start(&shell, it))), &lost[0]);
    let running = start(&shell, worker);
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    crate::shell::eventually("a worker can stop", || {
        shell.run(&format!("can-stop -c c {worker}")).code == Some(0)
    });

    running.stop(Signal::KILL);
    shell.submit(BatchId(2), "kim,BTC,1").json(0);
    shell.wait_for_node("ledger-2", "joining", Some(BatchNumber(2)));
    let refusal = shell.run("can-stop -c c ledger-1-worker-2");
    assert!(
        refusal.code == Some(1) && format!("{refusal:?}").contains("not ready: ledger-2"),
        "{refusal:?}"
    );

    fs::remove_dir_all(shell.path(&format!("c/{worker}/data"))).unwrap();
    shell.run(&format!("move -c c {worker} --to 127.0.0.1:{}", own_ports())).succeeds();
    let _again = start(&shell, worker);
    shell.wait_for_node("ledger-2", "ready", Some(BatchNumber(2)));

    for step in ["add --authority", "use", "retire"] {
        shell.run(&format!("certificates {step} -c c")).succeeds();
    }
    shell.submit(BatchId(3), "kim,BTC,1").json(0);
    for name in rest.iter().chain(&lost) {
        shell.wait_for_node(name, "ready", Some(BatchNumber(3)));
    }
    assert_eq!(balance(&shell, "kim"), "3");
}

/// A yes from `can-stop` need not last: a new cluster's nodes each pin genesis, and get its
/// cosignatures, in their own time. So this repeats `line` until it gets past that check.
fn run_once_spare(shell: &Shell, line: &str) -> Ran {
    let mut ran = None;
    crate::shell::eventually("the node can be spared", || {
        let Ran { stdout, stderr, .. } = ran.insert(shell.run(line));
        ![stdout, stderr].iter().any(|said| said.contains("cannot do without"))
    });
    ran.unwrap()
}

#[test]
fn a_split_that_would_stop_the_ledger_or_clash_is_refused() {
    let shell = Shell::with_cluster(&format!("{SMALL} --slice-bits 1"));
    let port = own_ports();
    let at = |count: u16| {
        Vec::from_iter((0..count).map(|n| format!("127.0.0.1:{}", port + n))).join(",")
    };
    shell.run("init d --genesis books.csv --ledger-ranges 65").fails_with("1 to 64");
    shell
        .run(&format!("ledger split -c c ledger-1 --at {}", at(2)))
        .fails_with("cannot do without");
    let _up = shell.up();
    let taken =
        shell.read("c/ledger-2/node.toml").parse::<toml::Table>().unwrap()["listen"].clone();
    for (arguments, refusal) in [
        (format!("split -c c prover-1 --at {}", at(2)), "not a ledger node"),
        (format!("split -c c ledger-1 --at {}", at(3)), "only 2 slices"),
        (format!("split -c c ledger-1 --at {0},{0}", at(1)), "given twice"),
        (format!("split -c c ledger-1 --at {}", taken.as_str().unwrap()), "address of ledger-2"),
        ("unsplit -c c ledger-1".into(), "not split"),
    ] {
        run_once_spare(&shell, &format!("ledger {arguments}")).fails_with(refusal);
    }
    run_once_spare(&shell, &format!("ledger split -c c ledger-1 --at {}", at(2))).succeeds();
    shell.run("ledger split -c c ledger-1 --finish").fails_with("restart it");
    let next = format!("ledger split -c c ledger-2 --at 127.0.0.1:{}", port + 2);
    run_once_spare(&shell, &next).fails_with("finish with ledger-1 first");
}

/// The files are put as a kill at each step leaves them. A second run once made workers 3 and 4.
#[test]
fn a_command_that_was_killed_gives_the_same_workers_when_it_is_run_again() {
    let shell = Shell::with_cluster(SMALL);
    let port = own_ports();
    let at = |first| format!("127.0.0.1:{},127.0.0.1:{}", port + first, port + first + 1);
    let rosters = || {
        let files = shell.list("c").into_iter().map(|name| format!("c/{name}/roster.toml"));
        let files = files.filter(|file| shell.path(file).is_file());
        Vec::from_iter(files.map(|file| (shell.read(&file), file)))
    };
    let command = &format!("ledger add -c c --at 127.0.0.1:{port} --workers {}", at(1));
    let before = rosters();
    fs::create_dir_all(shell.path("c/.unfinished-x/data")).unwrap();
    shell.run(command).succeeds();
    for is_listed in [false, true] {
        for (text, file) in rosters() {
            match before.iter().find(|(_, old)| *old == file) {
                _ if is_listed && file.contains("exchange") => shell.write(&file, text),
                Some((old, _)) => shell.write(&file, old),
                None => fs::remove_file(shell.path(&file)).unwrap(),
            }
        }
        shell.run(command).succeeds();
        let workers = [1, 2].map(|number| format!("ledger-4-worker-{number}"));
        let mut made = shell.list("c");
        made.retain(|name| name.starts_with("ledger-4-") || name.starts_with('.'));
        assert_eq!(made, workers);
        for worker in workers {
            shell.run(&format!("node c/{worker} --settings")).succeeds();
            let own = shell.read(&format!("c/{worker}/roster.toml"));
            assert_eq!(own, shell.read("c/exchange/roster.toml"));
        }
    }
}

#[test]
fn a_split_can_be_repeated_and_an_unsplit_head_exits_to_be_restarted() {
    let shell = Shell::with_cluster(&format!("{SMALL} --ledger-ranges 2"));
    let _up = shell.up();
    let (port, can_stop) = (own_ports(), || shell.run("can-stop -c c ledger-1").code == Some(0));
    let split = format!("ledger split -c c ledger-1 --at 127.0.0.1:{port} --json");
    assert_eq!(run_once_spare(&shell, &split).json(0), shell.run(&split).json(0));
    // Once it had read the new roster, the head used to wait for the new worker to list its pins.
    std::thread::sleep(std::time::Duration::from_secs(2));
    crate::shell::eventually("a node can stop before its new worker runs", can_stop);
    let _new = start(&shell, "ledger-1-worker-3");
    crate::shell::eventually("a node can stop", can_stop);

    run_once_spare(&shell, "ledger unsplit -c c ledger-1").succeeds();
    crate::shell::eventually("the head asks for a restart", || {
        shell.read("c/ledger-1/node.log").contains("that it started with: start it again")
    });
    shell.wait_for_node("ledger-1", "down", None);
}
