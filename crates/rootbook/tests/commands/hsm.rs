//! A ledger whose signing key is in no file. Each machine has a SoftHSM token of its own.

use std::fs::{self, File};
use std::process::Command;

use rootbook_protocol::{BatchId, BatchNumber};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::Signal;
use serde_json::Value;

use crate::shell::{Running, Shell, eventually, own_ports};

const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
const NO_FOLLOWERS: &str = "--provers 0 --relays 0 --auditors 0";
const FOLLOWERS: &str = "--provers 1 --relays 1 --auditors 1";
const OPERATOR: &str = "operator";
const PIN: &str = "made-up-pin";

struct Site(Shell);

impl Site {
    fn new() -> Self {
        let mut site = Self(Shell::new());
        site.be_on(OPERATOR);
        site.util(&format!("--init-token --free --label books --pin {PIN} --so-pin {PIN}"));
        site
    }

    fn util(&self, line: &str) -> String {
        let mut util = Command::new("softhsm2-util");
        util.args(line.split(' ')).envs(self.0.variables()).current_dir(self.0.path(""));
        let ran = util.output().expect("run `scripts/install softhsm2`");
        assert!(ran.status.success(), "{ran:?}");
        String::from_utf8(ran.stdout).unwrap()
    }

    /// In a file of that name. Gives its public half.
    fn make_key(&self, name: &str) -> String {
        self.0.run(&format!("control keygen {name} --json")).json(0)["key"].as_str().unwrap().into()
    }

    fn with_cluster(flags: &str) -> Self {
        let site = Self::new();
        let ports = own_ports();
        site.0.run(&format!("init c --genesis books.csv --base-port {ports} {flags}")).succeeds();
        site
    }

    /// For what is run from now on.
    fn be_on(&mut self, machine: &str) {
        let shell = &self.0;
        let path = |name: &str| shell.path(&format!("hsm/{machine}/{name}")).display().to_string();
        if fs::metadata(path("conf")).is_err() {
            fs::create_dir_all(path("tokens")).unwrap();
            fs::write(path("conf"), format!("directories.tokendir = {}\n", path("tokens")))
                .unwrap();
            fs::write(path("pin"), format!("{PIN}\n")).unwrap();
        }
        let variables = [
            ("SOFTHSM2_CONF", path("conf")),
            ("ROOTBOOK_HSM_MODULE", "/usr/lib/softhsm/libsofthsm2.so".into()),
            ("ROOTBOOK_HSM_TOKEN", "books".into()),
            ("ROOTBOOK_HSM_PIN_FILE", path("pin")),
        ];
        self.0.set_variables(variables.map(|(name, value)| (name.to_owned(), value)).into());
    }

    fn sh(&self, script: &str) {
        let ran = Command::new("sh").args(["-c", script]).current_dir(self.0.path("")).status();
        assert!(ran.unwrap().success(), "{script}");
    }

    /// As a vendor's tool clones keys. A running SoftHSM looks for new ones once its count has changed.
    fn clone_keys_to(&self, machine: &str) {
        self.sh(&format!("mkdir -p hsm/{machine} && cp -rup hsm/{OPERATOR}/tokens hsm/{machine}/"));
    }

    fn start(&mut self, node: &str) -> Running {
        self.clone_keys_to(node);
        self.be_on(node);
        let running = self.0.start(&format!("node c/{node}"));
        self.be_on(OPERATOR);
        running
    }

    /// SoftHSM locks an object's file to read it, so every signature waits while these are held.
    fn hang(&self, machine: &str) -> Vec<File> {
        let tokens = format!("hsm/{machine}/tokens");
        let token = format!("{tokens}/{}", self.0.list(&tokens)[0]);
        let lock = |name: &String| {
            let file = File::options().write(true).open(self.0.path(&format!("{token}/{name}")));
            file.inspect(|file| fcntl_lock(file, FlockOperation::LockExclusive).unwrap()).unwrap()
        };
        self.0.list(&token).iter().filter(|name| name.ends_with(".object")).map(lock).collect()
    }

    fn status_of(&self, is_wanted: impl Fn(&Value) -> bool) -> Option<Value> {
        let status = self.0.run("status -c c --json").json(0);
        status["nodes"].as_array().unwrap().iter().find(|node| is_wanted(node)).cloned()
    }

    fn leader_other_than(&self, name: &str) -> String {
        let mut leader = None;
        eventually(&format!("a node other than {name} leads"), || {
            leader = self.status_of(|node| node["leader"] == true && node["name"] != name);
            leader.is_some()
        });
        leader.unwrap()["name"].as_str().unwrap().to_owned()
    }

    fn wait_until_it_says(&self, name: &str, words: &str) {
        let says = |node: &Value| node["detail"].as_str().is_some_and(|it| it.contains(words));
        eventually(&format!("{name} says {words}"), || {
            self.status_of(|it| it["name"] == name && it["state"] == "stale" && says(it)).is_some()
        });
    }

    fn pay(&self, id: u64) {
        self.0.submit(BatchId(id), "kim,BTC,1").json(0);
    }

    fn expect_receipt(&self, balance: &str) {
        self.0.write("receipt.json", self.0.run("prove -c c kim BTC").succeeds());
        let verified = self.0.run("verify receipt.json --trust c/trust.json --json").json(0);
        assert_eq!(verified["balance"], balance);
    }

    fn expect_in_no_file(&self, number: u32) {
        let keys = format!("$(find c -name signing-key-{number}.pem)");
        self.sh(&format!("grep -q 'PUBLIC KEY' {keys} && ! grep -q PRIVATE {keys}"));
        self.sh(&format!("! grep -rq {PIN} c"));
    }
}

#[test]
fn a_ledger_is_founded_joined_and_restored_on_a_key_that_is_in_no_file() {
    let mut site = Site::with_cluster(&format!("{FOLLOWERS} --hsm"));
    let up = site.0.up();
    site.pay(1);
    site.expect_receipt("1");
    // The desk's certificate and mandate are signed by a ledger node.
    let statement = site.0.run("statement --desk c/desk kim --from-batch 0").succeeds();
    site.0.write("statement.json", statement);
    site.0.run("verify statement.json --trust c/trust.json").succeeds();

    let invited = format!("ledger add -c c --at 127.0.0.1:{} --invite --json", own_ports());
    let token = site.0.run(&invited).json(0)["token"].as_str().unwrap().to_owned();
    site.0.run(&format!("join c/ledger-4 --token {token}")).succeeds();
    let joined = site.start("ledger-4");
    site.0.wait_for_node("ledger-4", "ready", Some(BatchNumber(1)));
    site.expect_in_no_file(1);
    assert_eq!(joined.stop(Signal::TERM), Some(0));
    assert_eq!(up.stop(Signal::TERM), Some(0));
}

#[test]
fn a_restore_signs_a_lost_batch_again_in_the_hsm() {
    let mut site = Site::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1 --hsm"));
    let node = site.start("ledger-1");
    site.0.write("1.csv", "account,asset,change\nkim,BTC,1\n");
    let saved = site.0.run("submit -c c 1.csv --id 1 --json").json(0);
    node.stop(Signal::KILL);
    site.sh("rm -rf c/ledger-1/data c/store/recent/batches c/exchange/seen");
    site.be_on("elsewhere");
    site.0.run("restore -c c --batch 1.csv").fails_with("the HSM has no token books");
    site.be_on(OPERATOR);
    assert_eq!(site.0.run("restore -c c --batch 1.csv --json").json(0)["root"], saved["root"]);
    let _node = site.start("ledger-1");
    site.pay(2);
    site.expect_in_no_file(1);
}

#[test]
fn a_key_moves_into_the_hsms_only_once_all_have_it_and_leaves_only_when_told() {
    let mut site = Site::with_cluster(FOLLOWERS);
    let _nodes = LEDGERS.map(|name| site.start(name));
    let _followers = ["relay-1", "prover-1", "auditor-1"].map(|name| site.start(name));
    site.pay(1);
    let key = site.0.run("signing-key add -c c --hsm --json").json(0)["key"].clone();
    let key = key.as_str().unwrap();
    site.0.run("signing-key add -c c --no-hsm").fails_with("which is in an HSM, is under way");
    site.0.run("signing-key use -c c").fails_with("its HSM lacks it");
    let mut id = 1;
    let mut finish = |site: &Site| {
        LEDGERS.iter().for_each(|name| site.clone_keys_to(name));
        site.0.run("signing-key use -c c").succeeds();
        for _ in 0..2 {
            id += 1;
            site.pay(id);
        }
        site.0.run("signing-key retire -c c").succeeds();
        site.expect_receipt(&id.to_string());
    };
    finish(&site);
    site.expect_in_no_file(2);
    site.0.run(&format!("signing-key add -c c --hsm-key {key}")).fails_with("already");
    site.0.run("signing-key add -c c").succeeds();
    finish(&site);
    site.expect_in_no_file(3);
    site.0.run("signing-key add -c c --no-hsm").succeeds();
    finish(&site);
    assert!(site.0.read("c/ledger-2/signing-key-4.pem").contains("PRIVATE KEY"));

    let init = format!("init d --genesis books.csv --base-port {} {NO_FOLLOWERS}", own_ports());
    site.0
        .run(&format!("{init} --hsm-key {}", "58".to_owned() + &"66".repeat(31)))
        .fails_with("lacks the key");
    site.0.run(&format!("{init} --hsm-key {key}")).succeeds();
    assert!(site.0.read("d/trust.json").contains(key));
}

/// The change could be neither finished nor given up, so no command replaced the key in force.
#[test]
fn a_key_that_is_lost_before_use_is_replaced_and_one_that_is_in_line_is_not() {
    let mut site = Site::with_cluster(FOLLOWERS);
    let _nodes = LEDGERS.map(|name| site.start(name));
    let _followers = ["relay-1", "prover-1", "auditor-1"].map(|name| site.start(name));
    site.pay(1);
    site.0.run("signing-key add -c c --hsm").succeeds();
    site.sh(&format!("rm hsm/{OPERATOR}/tokens/*/*-*.object"));
    site.0.run("signing-key use -c c").fails_with("its HSM lacks it");
    site.0.run("signing-key add -c c --no-hsm").fails_with("`signing-key add --replace`");

    let replace = "signing-key add -c c --no-hsm --replace --json";
    let added = site.0.run(replace).json(0);
    assert_eq!(added["file"], "signing-key-3.pem");
    assert_eq!(site.0.run("signing-key use -c c --json").json(0)["key"], added["key"]);
    site.0.run(replace).fails_with("the next batch retires that key");
    site.pay(2);
    site.0.run(replace).fails_with("that key has been retired");
    site.pay(3);
    site.0.run("signing-key retire -c c").succeeds();
    site.expect_receipt("3");
    assert!(site.0.read("c/trust.json").contains(added["key"].as_str().unwrap()));
    assert_eq!(site.0.run("signing-key add -c c --json").json(0)["file"], "signing-key-4.pem");
}

#[test]
fn an_hsm_that_hangs_or_is_away_costs_its_node_the_lead_and_stops_no_root() {
    let mut site = Site::with_cluster(&format!("{NO_FOLLOWERS} --hsm"));
    let mut nodes = Vec::from(LEDGERS.map(|name| site.start(name)));
    site.pay(1);
    LEDGERS.iter().for_each(|name| site.0.wait_for_node(name, "ready", Some(BatchNumber(1))));
    let first = site.leader_other_than("");
    let hanging = site.hang(&first);
    site.pay(2);
    site.wait_until_it_says(&first, "the HSM does not answer");
    let second = site.leader_other_than(&first);

    site.sh(&format!("mv hsm/{second}/tokens hsm/{second}/away"));
    site.pay(3);
    site.wait_until_it_says(&second, "it cannot sign");
    let third = *LEDGERS.iter().find(|name| **name != first && **name != second).unwrap();
    eventually("the third leads", || site.leader_other_than("") == third);
    site.pay(4);
    site.0.wait_for_node(&first, "stale", Some(BatchNumber(4)));

    // With none left, a batch waits, and is saved once any is back.
    let also_hanging = site.hang(third);
    site.0.write("5.csv", "account,asset,change\nkim,BTC,1\n");
    let submitting = site.0.start("submit -c c 5.csv --id 5");
    site.wait_until_it_says(third, "the HSM does not answer");
    assert!(site.status_of(|node| node["batch"] == 5).is_none());
    site.sh(&format!("mv hsm/{second}/away hsm/{second}/tokens"));
    assert_eq!(submitting.wait(), Some(0));

    let stuck = nodes.remove(LEDGERS.iter().position(|name| *name == first).unwrap());
    assert_eq!(stuck.stop(Signal::TERM), Some(0));
    drop((hanging, also_hanging));
    let _back = site.start(&first);
    LEDGERS.iter().for_each(|name| site.0.wait_for_node(name, "ready", Some(BatchNumber(5))));
}

/// A token locks itself after a few wrong PINs.
#[test]
fn a_wrong_pin_is_tried_once_and_shown_nowhere_and_a_mended_file_needs_no_restart() {
    let mut site = Site::with_cluster(&format!("{NO_FOLLOWERS} --ledgers 1 --hsm"));
    site.be_on("ledger-1");
    site.0.write("hsm/ledger-1/pin", "wrong-pin");
    let _node = site.start("ledger-1");
    site.wait_until_it_says("ledger-1", "the HSM has refused the PIN");
    // A login would now fail otherwise.
    site.sh("mv hsm/ledger-1/tokens hsm/ledger-1/away && sleep 2");
    site.wait_until_it_says("ledger-1", "the HSM has refused the PIN");
    site.sh("mv hsm/ledger-1/away hsm/ledger-1/tokens");
    site.0.write("hsm/ledger-1/pin", PIN);
    site.pay(1);

    let init = format!("init d --genesis books.csv --base-port {} --hsm", own_ports());
    site.0.write("hsm/operator/pin", "wrong-pin");
    let refused = site.0.run(&init);
    let mut variables = site.0.variables();
    variables.push(("ROOTBOOK_HSM_PIN_FILE".into(), "wrong-pin".into()));
    site.0.set_variables(variables);
    for (ran, words) in [(refused, "refused the PIN"), (site.0.run(&init), "cannot read the file")]
    {
        assert!(!format!("{ran:?}").contains("wrong-pin"), "{ran:?}");
        ran.fails_with(words);
    }
    assert!(fs::metadata(site.0.path("d")).is_err());
}

#[test]
fn a_key_is_found_on_any_token_with_the_label_and_among_keys_with_one_id() {
    let site = Site::new();
    site.util(&format!("--init-token --free --label books --pin {PIN} --so-pin {PIN}"));
    let slots = site.util("--show-slots");
    let serials = slots.lines().filter_map(|line| line.trim().strip_prefix("Serial number:"));
    let serials = Vec::from_iter(serials.map(str::trim).filter(|it| !it.is_empty()));
    let keys = [0, 1, 2, 3].map(|number| {
        let (key, serial) = (site.make_key(&format!("key-{number}")), serials[number / 2]);
        site.util(&format!(
            "--import key-{number} --serial {serial} --label key --id 01 --force --pin {PIN}"
        ));
        key
    });
    for key in keys {
        site.0
            .run(&format!("init {key} --genesis books.csv {NO_FOLLOWERS} --hsm-key {key}"))
            .succeeds();
    }
}

#[test]
fn a_refused_pin_is_tried_again_once_the_hsm_has_it() {
    let mut site = Site::new();
    let (key, import) =
        (site.make_key("key"), "--import key --token books --label key --id 01 --pin");
    site.util(&format!("{import} {PIN}"));
    let flags = format!("{NO_FOLLOWERS} --ledgers 1 --base-port {} --hsm-key {key}", own_ports());
    site.0.run(&format!("init c --genesis books.csv {flags}")).succeeds();
    site.be_on("ledger-1");
    site.0.write("hsm/ledger-1/pin", "next-pin");
    let _node = site.start("ledger-1");
    site.wait_until_it_says("ledger-1", "the HSM has refused the PIN");
    // This tool can change a PIN only so. The token keeps its serial number.
    site.be_on("ledger-1");
    site.util(&format!("--init-token --token books --label books --pin next-pin --so-pin {PIN}"));
    site.util(&format!("{import} next-pin"));
    site.0.write("hsm/ledger-1/pin", "next-pin");
    site.pay(1);
}
