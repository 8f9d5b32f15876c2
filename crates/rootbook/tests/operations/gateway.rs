//! Commands that reach the nodes through a TCP gateway, or over a long link.

use std::time::Duration;

use rootbook_admin::Cluster;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::sleep;

use crate::shell::own_ports;
use crate::site::{LEDGERS, SMALL, Site};

/// Lasts as long as the runtime. As HAProxy does, it accepts a call, dials `node`, and hangs up if
/// that fails.
pub fn open_gateway(runtime: &Runtime, address: &str, node: String, delay: Duration) {
    let port = runtime.block_on(TcpListener::bind(address)).unwrap();
    runtime.spawn(async move {
        while let Ok((near, _)) = port.accept().await {
            if let Ok(far) = TcpStream::connect(&node).await {
                let (near, far) = (near.into_split(), far.into_split());
                tokio::spawn(pass_on(near.0, far.1, Duration::ZERO));
                tokio::spawn(pass_on(far.0, near.1, delay));
            }
        }
    });
}

/// Has commands reach `names` through gateways.
fn put_behind_gateways(site: &Site, names: &[&str], delay: Duration) -> Runtime {
    let (runtime, mut addresses) = (Runtime::new().unwrap(), String::new());
    let roster = Cluster::open(&site.shell.path("c")).unwrap().roster().unwrap();
    for name in names {
        let node = roster.named(name).unwrap().address.clone().unwrap();
        let gateway = format!("127.0.0.1:{}", own_ports());
        open_gateway(&runtime, &gateway, node, delay);
        addresses += &format!("{name} = \"{gateway}\"\n");
    }
    site.shell.write("c/exchange/addresses.toml", addresses);
    runtime
}

async fn pass_on(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) {
    let mut bytes = vec![0; 1 << 16];
    while from.peek(&mut bytes).await.is_ok_and(|length| length > 0) {
        sleep(delay).await;
        let Ok(length) = from.read(&mut bytes).await else { return };
        if to.write_all(&bytes[..length]).await.is_err() {
            return;
        }
    }
}

#[test]
fn a_node_can_be_spared_when_the_ledger_nodes_are_far_away() {
    let site = Site::running(SMALL);
    site.shell.run("can-stop -c c ledger-1 --wait 60").succeeds();
    let _gateways = put_behind_gateways(&site, &LEDGERS, Duration::from_millis(340));
    site.shell.run("can-stop -c c ledger-1 --wait 60").succeeds();
}

#[test]
fn a_dead_node_behind_a_gateway_does_not_hold_up_a_change_of_keys() {
    let site = Site::running(SMALL);
    let _gateway = put_behind_gateways(&site, &["relay-1"], Duration::ZERO);
    site.stop("relay-1", Signal::KILL);
    site.shell.run("certificates add -c c exchange").succeeds();
    for step in ["use", "retire"] {
        let said = site.shell.run(&format!("certificates {step} -c c")).succeeds();
        assert!(said.contains("not checked: relay-1"), "{said}");
    }
}

/// It takes the call, and holds it while it tries to reach its node.
#[test]
fn a_silent_gateway_does_not_hold_up_a_change_of_keys() {
    let site = Site::running(SMALL);
    let gateway = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("relay-1 = \"{}\"\n", gateway.local_addr().unwrap());
    std::thread::spawn(move || Vec::from_iter(gateway.incoming()));
    site.shell.write("c/exchange/addresses.toml", line);
    site.shell.run("certificates add -c c exchange").succeeds();
    for step in ["use", "retire"] {
        let said = site.shell.run(&format!("certificates {step} -c c")).succeeds();
        assert!(said.contains("not checked: relay-1"), "{said}");
    }
}

#[test]
fn a_node_with_its_old_key_behind_a_gateway_is_not_taken_for_dead() {
    let site = Site::running(SMALL);
    let _gateway = put_behind_gateways(&site, &["relay-1"], Duration::ZERO);
    crate::shut_out::send_copy_far(&site, "relay-1");
    site.shell.run("certificates add -c c relay-1").succeeds();
    crate::shut_out::undone_at_the_relay(&site, || {
        _ = site.shell.run("certificates use -c c").succeeds()
    });
    site.shell.run("certificates retire -c c").fails_with("a node has its old key");
}
