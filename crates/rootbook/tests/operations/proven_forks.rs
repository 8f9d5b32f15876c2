//! A second header that is shown to one auditor stops them all, and the way back if a thief signed it.

use rootbook_protocol::{BatchId, BatchNumber, Header, SignedHeader, SigningKey};
use rootbook_rpc::NodeKey;
use rustix::process::Signal;

use crate::leaked_keys::hand_over;
use crate::shell::eventually;
use crate::site::Site;

const AUDITORS: [&str; 3] = ["auditor-1", "auditor-2", "auditor-3"];

/// Writes `twin`: a second header for the newest batch, under the ledger's first key.
pub fn write_twin(site: &Site) {
    let shell = &site.shell;
    let real: SignedHeader = shell.read("c/exchange/seen").trim().parse().unwrap();
    let key = NodeKey::from_pem(&shell.read("c/ledger-1/signing-key-1.pem")).unwrap();
    let twin = Header { id: BatchId(99), ..real.header }.sign(&SigningKey::from_seed(key.seed()));
    shell.write("twin", twin.to_string());
}

fn wait_for_all(site: &Site, state: &str) {
    for name in AUDITORS {
        site.shell.wait_for_node(name, state, Some(BatchNumber(site.saved())));
    }
}

#[test]
fn a_thief_halts_every_auditor_until_the_key_is_declared_stolen() {
    let site =
        Site::running("--provers 1 --relays 2 --auditors 3 --slice-bits 2 --compute-threads 2");
    let shell = &site.shell;
    site.pay(2);
    wait_for_all(&site, "ready");
    write_twin(&site);
    shell.run("auditor compare c/auditor-2 twin --json").json(1);
    wait_for_all(&site, "halted");

    AUDITORS.iter().for_each(|name| _ = site.stop(name, Signal::TERM));
    hand_over(&site);
    shell.run("signing-key retire -c c --stolen").succeeds();
    site.pay(1);
    for name in AUDITORS {
        site.start(name);
        eventually("it says how to go on", || {
            let node = site.status().into_iter().find(|node| node["name"] == name).unwrap();
            node["state"] == "halted" && node["detail"].to_string().contains("declared stolen")
        });
        site.stop(name, Signal::TERM);
        site.rename(&format!("c/{name}/data/evidence"), &format!("{name}.evidence"));
        site.start(name);
    }
    wait_for_all(&site, "ready");

    // The relays still have the evidence, and the thief still has the header.
    let found = shell.run("auditor compare c/auditor-2 twin --json").json(1);
    assert!(found["evidence"].is_null(), "{found}");
    site.pay(1);
    wait_for_all(&site, "ready");
    assert!(!shell.path("c/auditor-2/data/evidence").exists());
    shell.run("prove -c c kim BTC").succeeds();
}
