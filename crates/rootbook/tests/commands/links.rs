//! Links that expire, and the service that makes them.

use std::sync::Arc;

use rootbook_io::Tcp;
use rootbook_protocol::BatchId;
use rootbook_rpc::{Peer, header};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::shell::{Ran, Running, Shell, eventually};

const SMALL: &str = "--provers 1 --relays 1 --auditors 1";
const EXPIRED: &str = "this link has expired: sign in to the exchange and ask for a new one";

fn printed(shell: &Shell, line: &str) -> String {
    shell.run(line).succeeds().trim().to_owned()
}

fn server_url(shell: &Shell) -> String {
    printed(shell, "link -c c 1").split_once("/#").unwrap().0.to_owned()
}

/// As a user, who has no cluster folder.
fn prove(shell: &Shell, what: &str, key: &str) -> Ran {
    let url = server_url(shell);
    shell.run(&format!("prove {what} --url {url} --trust c/trust.json --proof-key {key}"))
}

fn field<'a>(link: &'a str, name: &str) -> &'a str {
    link.split(['#', '&']).find_map(|part| part.strip_prefix(name)?.strip_prefix('=')).unwrap()
}

fn set(shell: &Shell, last: &str) -> Value {
    shell.run(&format!("links -c c --last {last} --json")).json(0)["last_ms"].clone()
}

#[test]
fn a_link_serves_for_its_own_account_until_it_expires() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    assert_eq!(shell.run("links -c c --json").json(0), json!({ "last_ms": null }));
    let old = printed(&shell, "link -c c 1001 BTC");
    assert!(!old.contains("token"));
    let before = prove(&shell, "1001 BTC --batch 1", &old).json(0);
    for refused in ["0s", "2years"] {
        shell.run(&format!("links -c c --last {refused}")).fails_with("a second to a year");
    }

    assert_eq!(set(&shell, "15minutes"), 900_000);
    prove(&shell, "1001 BTC", &old).fails_with("came with no token");
    let link = printed(&shell, "link -c c 1001 BTC");
    assert_eq!(prove(&shell, "1001 BTC --batch 1", &link).json(0), before);
    assert_eq!(prove(&shell, "1001 USDT", &link).json(0)["balance"], "1250.75");
    assert_eq!(prove(&shell, "1001 --all", &link).json(0)["entries"].as_array().unwrap().len(), 2);
    let key = printed(&shell, "key -c c/issuer 1001");
    assert_eq!(prove(&shell, "1001 UNHEARD", &key).json(0)["balance"], Value::Null);
    for line in [
        "prove -c c 1001 BTC",
        "prove -c c 1001 --all --id 1",
        "prove --desk c/desk 1001 BTC",
        "statement -c c 1001 --from-batch 0",
        "statement --desk c/desk 1001 --from-batch 0",
    ] {
        assert!(printed(&shell, line).contains("1.5"), "{line}");
    }

    // A customer with a token of his own, and a neighbour's leaked key.
    let own = printed(&shell, "link -c c 1002 BTC");
    let mixed = format!("token={}&key={}", field(&own, "token"), field(&link, "key"));
    prove(&shell, "1001 BTC", &mixed).fails_with("for another account");

    // No other change forgets the setting, and a shorter time ends the links that are out.
    shell.run("desk remove -c c").succeeds();
    assert_eq!(printed(&shell, "links -c c"), "A link lasts for 15 minutes.");
    assert_eq!(set(&shell, "1s"), 1000);
    eventually("the link expires", || prove(&shell, "1001 BTC", &link).code == Some(1));
    for what in ["1001 BTC", "1001 USDT", "1001 BTC --batch 0", "1001 --all"] {
        prove(&shell, what, &link).fails_with(EXPIRED);
    }
    assert!(printed(&shell, "control log -c c").contains("has links last for 900 seconds"));

    shell.run("links -c c --last forever").fails_with("every link that has ended works again");
    assert_eq!(set(&shell, "forever --revive-ended"), Value::Null);
    assert_eq!(printed(&shell, "link -c c/issuer 1001 BTC --url https://a.example"), {
        old.replace(&server_url(&shell), "https://a.example")
    });
    prove(&shell, "1001 BTC", &old).json(0);
}

#[test]
fn a_proof_server_learns_of_the_setting_before_it_answers_and_keeps_it_without_the_ledger() {
    let shell = Shell::with_cluster(SMALL);
    // Out of the command's reach, as on another machine.
    std::fs::rename(shell.path("c/prover-1"), shell.path("prover-1")).unwrap();
    let config = shell.read("prover-1/node.toml").replace("\"store\"", "\"c/store\"");
    shell.write("prover-1/node.toml", config);
    let start = |name: &str| shell.start(&format!("node c/{name}"));
    let ledgers = ["ledger-1", "ledger-2", "ledger-3"].map(start);
    let _others = ["relay-1", "auditor-1"].map(start);
    let prover = shell.start("node prover-1");
    let old = printed(&shell, "link -c c 1001 BTC");
    eventually("it proves", || prove(&shell, "1001 BTC", &old).code == Some(0));
    drop(prover);

    let changed = shell.run("links -c c --last 1hour");
    assert!(changed.code == Some(0) && changed.stderr.contains("not reached prover-1"));
    let prover = shell.start("node prover-1");
    eventually("it refuses", || {
        let ran = prove(&shell, "1001 BTC", &old);
        assert_eq!(ran.code, Some(1), "{ran:?}");
        ran.stderr.contains("no token")
    });
    let link = printed(&shell, "link -c c 1001 BTC");
    prove(&shell, "1001 BTC", &link).json(0);
    eventually("it has saved its keys", || shell.path("prover-1/data/link-keys").is_file());

    drop((ledgers, prover));
    let _prover = shell.start("node prover-1");
    eventually("it proves alone", || prove(&shell, "1001 BTC", &link).code == Some(0));
    prove(&shell, "1001 BTC", &old).fails_with("no token");
    prove(&shell, "1001 USDT", &link).fails_with("only the assets that it names");
}

/// A longer time once brought back every link that was younger than that.
#[test]
fn an_ended_link_stays_ended_under_a_longer_time_at_a_server_that_never_knew_the_shorter() {
    let shell = Shell::with_cluster(SMALL);
    let start = |name: &str| shell.start(&format!("node c/{name}"));
    let _others = ["ledger-1", "ledger-2", "ledger-3", "relay-1", "auditor-1"].map(start);
    let prover = start("prover-1");
    set(&shell, "1day");
    let leaked = printed(&shell, "link -c c 1001 BTC");
    eventually("it proves", || prove(&shell, "1001 BTC", &leaked).code == Some(0));
    set(&shell, "1second");
    eventually("it expires", || prove(&shell, "1001 BTC", &leaked).stderr.contains(EXPIRED));
    drop(prover);
    drop(std::fs::remove_file(shell.path("c/prover-1/data/ended-links")));

    set(&shell, "15minutes");
    let _prover = start("prover-1");
    let link = printed(&shell, "link -c c 1001 BTC");
    eventually("it proves", || prove(&shell, "1001 BTC", &link).code == Some(0));
    prove(&shell, "1001 BTC", &leaked).fails_with(EXPIRED);
    shell.run("desk remove -c c").succeeds();
    set(&shell, "1day");
    prove(&shell, "1001 BTC", &leaked).fails_with(EXPIRED);
    prove(&shell, "1001 BTC", &link).json(0);
}

fn until_the_store_has_the_setting(shell: &Shell) {
    let mut search = std::process::Command::new("grep");
    search.args(["-rqa", "links_last_ms"]);
    search.arg(shell.path("c/store/forever"));
    eventually("the store has the record", || search.status().unwrap().success());
}

/// It once read the store only at its start, and then only after a request had found it cut off.
#[test]
fn an_idle_proof_server_that_reaches_no_member_learns_of_the_setting_from_the_store() {
    let shell = Shell::with_cluster(SMALL);
    std::fs::rename(shell.path("c/prover-1"), shell.path("prover-1")).unwrap();
    let config = shell.read("prover-1/node.toml").replace("\"store\"", "\"c/store\"");
    shell.write("prover-1/node.toml", config);
    let start = |name: &str| shell.start(&format!("node c/{name}"));
    let others = ["ledger-1", "ledger-2", "ledger-3", "relay-1", "auditor-1"].map(start);
    let prover = shell.start("node prover-1");
    let old = printed(&shell, "link -c c 1001 BTC");
    eventually("it proves", || prove(&shell, "1001 BTC", &old).code == Some(0));

    prover.signal(Signal::STOP);
    let records = shell.list("prover-1").into_iter().filter(|it| it.starts_with("control-"));
    let next_record = shell.path(&format!("prover-1/control-{}.json", records.count()));
    shell.run("links -c c --last 1hour").succeeds();
    until_the_store_has_the_setting(&shell);
    drop(others);
    prover.signal(Signal::CONT);
    eventually("it saves the record unasked", || next_record.exists());
    prove(&shell, "1001 BTC", &old).fails_with("no token");
}

/// It once took the word of its relay, which was down with it, and went only by records that it had saved.
#[test]
fn a_proof_server_that_can_save_no_record_learns_of_the_setting_from_the_store() {
    let shell = Shell::with_cluster(SMALL);
    for name in ["prover-1", "relay-1"] {
        std::fs::rename(shell.path(&format!("c/{name}")), shell.path(name)).unwrap();
        let file = format!("{name}/node.toml");
        shell.write(&file, shell.read(&file).replace("\"store\"", "\"c/store\""));
    }
    let start = |name: &str| shell.start(&format!("node {name}"));
    let others = ["c/ledger-1", "c/ledger-2", "c/ledger-3", "c/auditor-1"].map(start);
    let site = ["relay-1", "prover-1"].map(start);
    let old = printed(&shell, "link -c c 1001 BTC");
    eventually("it proves", || prove(&shell, "1001 BTC", &old).code == Some(0));
    drop(site);

    shell.run("links -c c --last 1hour").succeeds();
    until_the_store_has_the_setting(&shell);
    drop(others);
    let records = shell.list("prover-1").into_iter().filter(|it| it.starts_with("control-"));
    let in_the_way = format!("prover-1/control-{}.json/folder", records.count());
    std::fs::create_dir_all(shell.path(&in_the_way)).unwrap();
    let _site = ["relay-1", "prover-1"].map(start);
    eventually("it refuses", || {
        let ran = prove(&shell, "1001 BTC", &old);
        assert_eq!(ran.code, Some(1), "{ran:?}");
        ran.stderr.contains("no token")
    });
}

fn start_service(shell: &Shell, flags: &str) -> (Running, String) {
    let line = format!("link-service -c c/issuer --listen 127.0.0.1:0 --json {flags}");
    let service = shell.start(&line);
    let ready: Value = serde_json::from_str(&service.next_line()).unwrap();
    (service, ready["url"].as_str().unwrap().to_owned())
}

#[test]
fn the_link_service_makes_links_for_callers_with_a_current_password() {
    let shell = Shell::with_cluster(SMALL);
    let _up = shell.up();
    let [first, second] = ["a", "b"].map(|letter| letter.repeat(32));
    let flags = format!("--url {} --passwords passwords", server_url(&shell));
    shell.write("passwords", "short\n");
    shell.run(&format!("link-service -c c --listen 127.0.0.1:0 {flags}")).fails_with("line 1");
    shell.write("passwords", format!("{first}\n"));
    shell.run(&format!("link-service -c c --listen 0.0.0.0:0 {flags}")).fails_with("not loopback");

    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    shell.write("cert.pem", made.cert.pem());
    shell.write("key.pem", made.signing_key.serialize_pem());
    let (_service, url) =
        start_service(&shell, &format!("{flags} --certificate cert.pem --key key.pem"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let service = Peer::public(Arc::new(Tcp), &url, Some(&made.cert.pem())).unwrap();
    let ask = |password: &str, body: Value| {
        let call = service.post_json("/v1/links", &body);
        let call = call.header(header::AUTHORIZATION, format!("Bearer {password}"));
        runtime.block_on(call.json::<Value>()).map_err(|error| error.status().unwrap().as_u16())
    };
    let asked = json!({ "account": "1001", "assets": ["btc"] });
    assert_eq!(ask(&second, asked.clone()), Err(401));
    assert_eq!(ask("", asked.clone()), Err(401));
    for bad in [
        json!({ "account": "" }),
        json!({ "account": "1", "asset": "BTC" }),
        json!({ "account": "1", "assets": vec!["BTC"; 1001] }),
    ] {
        assert_eq!(ask(&first, bad), Err(400));
    }
    // One from before the change serves after it.
    let answer = ask(&first, asked.clone()).unwrap();
    let link = answer["link"].as_str().unwrap();
    assert_eq!(prove(&shell, "1001 BTC", link).json(0)["balance"], "0.5");
    set(&shell, "15minutes");
    assert_eq!(prove(&shell, "1001 BTC", link).json(0)["balance"], "0.5");

    shell.write("passwords", format!("{second}\n"));
    eventually("the password changes", || ask(&second, asked.clone()).is_ok());
    assert_eq!(ask(&first, asked), Err(401));
}
