//! Two proof servers share one address, behind a real nginx or HAProxy.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::process::Signal;

use crate::nginx::Proxy;
use crate::shell::{Shell, eventually, own_ports};

const NGINX: &str = include_str!("../../../../packaging/balancers/nginx.conf");
const HAPROXY: &str = include_str!("../../../../packaging/balancers/haproxy.cfg");

struct Balancer {
    _proxy: Proxy,
    port: u16,
}

impl Balancer {
    /// It deals out calls in turn, and tries none again.
    fn bare(shell: &Shell) -> Self {
        let port = own_ports();
        let servers = with_servers(shell, "server 192.0.2.1:7100; server 192.0.2.2:7100;");
        Self { _proxy: Proxy::nginx(shell, port, &servers, ""), port }
    }

    fn nginx(shell: &Shell) -> Self {
        let port = own_ports();
        let site = with_servers(shell, NGINX)
            .replace("443 ssl", &format!("127.0.0.1:{port}"))
            .replace("ssl_certificate", "# ssl_certificate");
        Self { _proxy: Proxy::nginx_with(shell, port, &site), port }
    }

    fn haproxy(shell: &Shell) -> Self {
        let port = own_ports();
        let settings = with_servers(shell, HAPROXY)
            .replace(":443 ssl crt /etc/haproxy/proofs.pem", &format!("127.0.0.1:{port}"))
            .replace("maxconn 60000", "maxconn 100\n    nbthread 1");
        shell.write("haproxy.cfg", settings);
        let mut haproxy = Command::new("haproxy");
        haproxy.args(["-db", "-f"]).arg(shell.path("haproxy.cfg"));
        Self { _proxy: Proxy::start(haproxy, port), port }
    }

    fn status_of(&self, path: &str, fields: &str) -> String {
        let body = format!(r#"{{{fields} "tags": ["{}"]}}"#, "ab".repeat(32));
        let mut stream = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
        stream.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
        write!(stream, "POST {path} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len())
            .unwrap();
        std::io::read_to_string(stream).unwrap().split(' ').nth(1).unwrap().to_owned()
    }
}

/// Puts the cluster's two proof servers in place of the examples.
fn with_servers(shell: &Shell, settings: &str) -> String {
    let roster: toml::Table = shell.read("c/exchange/roster.toml").parse().unwrap();
    let members = roster["members"].as_array().unwrap().iter();
    let urls = members.filter_map(|member| member.get("public_url")?.as_str());
    let addresses = Vec::from_iter(urls.map(|url| url.trim_start_matches("http://")));
    let own =
        settings.replace("192.0.2.1:7100", addresses[0]).replace("192.0.2.2:7100", addresses[1]);
    assert!(!own.contains("192.0.2."));
    own
}

/// A check was once two calls, and the second server lacked the batch that the first had proved.
#[test]
fn one_stale_server_fails_no_check() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 2 --relays 2 --auditors 1");
    // It hears only from `relay-2`, since nothing listens at this port.
    let nowhere = format!("127.0.0.1:{}", own_ports());
    shell.write(
        "c/prover-2/addresses.toml",
        format!("ledger-1 = '{nowhere}'\nrelay-1 = '{nowhere}'"),
    );
    let start = |name| shell.start(&format!("node c/{name}"));
    let _nodes = ["ledger-1", "relay-1", "auditor-1", "prover-1", "prover-2"].map(start);
    let relay = start("relay-2");
    let proves = |name| shell.run(&format!("prove -c c 1002 BTC --from {name}")).code == Some(0);
    eventually("genesis is cosigned", || proves("prover-2"));
    drop(relay);
    for id in 1..=12 {
        shell.submit(BatchId(id), "1002,BTC,1").succeeds();
    }
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(12)));
    eventually("the last batch is cosigned", || proves("prover-1"));

    let nginx = Balancer::bare(&shell);
    let port = nginx.port;
    shell.write("key", shell.run("key -c c 1002").succeeds());
    let as_user = format!("--url http://127.0.0.1:{port} --trust c/trust.json --proof-key key");
    for (flags, balances) in [("", &["14", "2"][..]), ("--batch 11", &["13"])] {
        let prove = |_| shell.run(&format!("prove 1002 BTC {as_user} {flags}")).json(0);
        let mut found = BTreeSet::new();
        for receipt in (0..4).map(prove) {
            assert!(receipt["batch"] != 0 || receipt["stale"] == true, "{receipt}");
            found.insert(receipt["balance"].as_str().unwrap().to_owned());
        }
        assert_eq!(Vec::from_iter(found), balances);
    }
}

/// nginx counts each answer that it retries as the server's failure, unless it is told not to.
#[test]
fn with_the_packaged_settings_one_users_refusal_stops_nobody_else() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 2 --relays 0 --auditors 0");
    let _up = shell.up();
    let nginx = Balancer::nginx(&shell);
    for _ in 0..2 {
        assert_eq!(nginx.status_of("/v1/changes", r#""from_batch": 0, "to_batch": 99,"#), "503");
        assert_eq!(nginx.status_of("/v1/proofs", ""), "200");
    }
}

fn a_slow_answer_comes_and_a_silent_server_fails_no_check(start: impl Fn(&Shell) -> Balancer) {
    let shell = Shell::with_cluster("--ledgers 1 --provers 2 --relays 0 --auditors 0");
    let nodes = ["ledger-1", "prover-1", "prover-2"].map(|it| shell.start(&format!("node c/{it}")));
    for name in ["prover-1", "prover-2"] {
        shell.wait_for_node(name, "ready", Some(BatchNumber::GENESIS));
    }
    shell.write("key", shell.run("key -c c 1002").succeeds());
    let balancer = start(&shell);
    assert_eq!(balancer.status_of("/v1/checks?cosigners=1&wait_ms=2500", ""), "200");

    nodes[1].signal(Signal::STOP);
    let url = format!("http://127.0.0.1:{}", balancer.port);
    for flags in ["", "--batch 0", ""] {
        let line = format!("prove 1002 BTC --url {url} --trust c --proof-key key {flags}");
        assert_eq!(shell.run(&line).json(0)["balance"], "2");
    }
}

#[test]
fn behind_nginx_a_slow_answer_comes_and_a_silent_server_fails_no_check() {
    a_slow_answer_comes_and_a_silent_server_fails_no_check(Balancer::nginx);
}

/// A request that no server had answered in 2 s could go to the silent one again, for ten minutes.
#[test]
fn behind_nginx_no_slow_request_is_left_on_a_silent_server() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 2 --relays 0 --auditors 0");
    let nodes = ["ledger-1", "prover-1", "prover-2"].map(|it| shell.start(&format!("node c/{it}")));
    for name in ["prover-1", "prover-2"] {
        shell.wait_for_node(name, "ready", Some(BatchNumber::GENESIS));
    }
    let nginx = Balancer::nginx(&shell);
    nodes[1].signal(Signal::STOP);
    std::thread::scope(|scope| {
        let slow = || nginx.status_of("/v1/checks?cosigners=1&wait_ms=2500", "");
        for user in [(); 6].map(|()| scope.spawn(slow)) {
            assert_eq!(user.join().unwrap(), "200");
        }
    });
}

#[test]
fn behind_haproxy_a_slow_answer_comes_and_a_silent_server_fails_no_check() {
    a_slow_answer_comes_and_a_silent_server_fails_no_check(Balancer::haproxy);
}

/// A pool grows with no change to the roster. Only the one at the roster's address is a witness.
#[test]
fn copies_of_one_proof_servers_folder_run_side_by_side_and_each_knows_if_it_is_fresh() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 2 --auditors 1");
    let ports = ["copy-1", "copy-2"].map(|name| {
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(shell.path("c/prover-1")).arg(shell.path(&format!("c/{name}")));
        assert!(copy.status().unwrap().success());
        let port = own_ports();
        let own = format!("listen = '127.0.0.1:{}'\npublic.listen = '127.0.0.1:{port}'", port + 1);
        shell.configure(name, &own);
        port
    });
    // The second starts with no entries, and hears only from a relay.
    std::fs::remove_dir_all(shell.path("c/copy-2/data")).unwrap();
    shell.write("c/copy-2/addresses.toml", format!("ledger-1 = '127.0.0.1:{}'", ports[1] + 2));
    let start = |name| shell.start(&format!("node c/{name}"));
    let _nodes = ["relay-1", "relay-2", "auditor-1", "copy-1", "copy-2"].map(start);
    let original = start("prover-1");
    shell.write("key", shell.run("key -c c 1002").succeeds());
    let assert_copies_prove = |id: u64| {
        shell.submit(BatchId(id), "1002,BTC,1").succeeds();
        for (port, is_stale) in ports.into_iter().zip([false, true]) {
            let user =
                format!("--url http://127.0.0.1:{port} --trust c/trust.json --proof-key key");
            eventually("a copy proves the batch", || {
                let said = shell.run(&format!("prove 1002 BTC {user}")).stdout;
                let receipt = serde_json::from_str(&said).unwrap_or(serde_json::Value::Null);
                assert!(!is_stale || receipt["stale"] != false, "{receipt}");
                receipt["balance"] == (2 + id).to_string().as_str() && receipt["stale"] == is_stale
            });
        }
    };

    let ledger = start("ledger-1");
    assert_copies_prove(1);
    shell.wait_for_node("prover-1", "ready", Some(BatchNumber(1)));
    drop(ledger);
    let _ledger = start("ledger-1");
    assert_copies_prove(2);
    drop(original);
    assert_copies_prove(3);
}
