//! The exchange's back end: its example, and keys and links for one account or for all.

use std::os::unix::fs::PermissionsExt;

use rootbook_exchange::{Batch, Changes, Exchange, Issuer, Outcome};
use serde_json::Value;

use crate::shell::Shell;

#[path = "../../../exchange/examples/back_end.rs"]
#[expect(dead_code, reason = "its `main` only reads the command line")]
mod back_end;

#[tokio::test]
async fn the_example_pays_once_and_its_link_holds_a_key_that_proves_it() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 1");
    let _up = shell.up();
    let exchange = Exchange::open(shell.path("c")).unwrap();
    let link = back_end::pay(&exchange, 7, 0).await.unwrap();
    assert_eq!(back_end::pay(&exchange, 7, 0).await.unwrap(), link);
    let skipping = back_end::pay(&exchange, 9, 8).await.unwrap_err().to_string();
    assert!(skipping.contains("the last saved id is 7"), "{skipping}");
    assert_eq!(shell.read("c/exchange/seen").trim().len(), 722);

    assert_eq!(
        shell.run("link -c c 1002 btc --url https://proofs.example/").succeeds().trim(),
        link
    );
    let start = "https://proofs.example/#account=1002&assets=BTC&check=da8562e7&key=";
    let key = link.strip_prefix(start).unwrap();
    let own = shell.run("link -c c 1002").succeeds();
    let url = own.split_once("/#").unwrap().0;
    let prove =
        format!("prove 1002 BTC --batch 1 --url {url} --trust c/trust.json --proof-key {key}");
    assert_eq!(shell.run(&prove).json(0)["balance"], "2.25");
    assert_eq!(shell.run(&prove.replace(key, &link)).json(0)["balance"], "2.25");
    let keyless = shell.run(prove.split(" --proof-key").next().unwrap());
    assert!(keyless.code == Some(64) && keyless.stderr.contains("--proof-key"), "{keyless:?}");
}

#[test]
fn a_list_has_what_each_account_would_get_alone() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 0");
    let alone = |line: &str| shell.run(line).succeeds().trim().to_owned();
    let rows = |text: String| -> Vec<Value> {
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    };

    let links = rows(alone("link -c c --accounts books.csv --assets eth,BTC --format jsonl"));
    assert_eq!(links.len(), 2);
    assert_eq!(links[0]["link"], alone("link -c c 1001 BTC USDT ETH"));
    assert_eq!(links[1]["link"], alone("link -c c 1002 BTC ETH"));

    let odd = "{\"account\": \"a b&key=#é+\"}\n";
    let link = shell.pipe(odd, "link -c c --accounts - --format jsonl").succeeds();
    assert!(link.contains("/#account=a+b%26key%3D%23%C3%A9%2B&key=5242"), "{link}");

    let listed = shell.pipe("Name;Account\r\nx;=1+1\r\ny;007\r\n", "key -c c --accounts -");
    let (formula, zeros) = (alone("key -c c =1+1"), alone("key -c c 007"));
    assert_eq!(
        listed.succeeds(),
        format!("account,proof_key\n\"'=1+1\",{formula}\n\"'007\",{zeros}\n")
    );

    // Over a block of the file, with one account's rows on both sides of the cut.
    let padding = "x".repeat(200);
    let many = (0..6000).map(|row| format!("{},A{},{padding}\n", row / 1000, row % 1000));
    shell.write("many.csv", "account,asset,note\n".to_owned() + &many.collect::<String>());
    let wrote = shell.run("link -c c --accounts many.csv --out links.jsonl --json").json(0);
    assert_eq!(wrote["accounts"], 6);
    for (account, row) in rows(shell.read("links.jsonl")).iter().enumerate() {
        assert_eq!(row["account"], account.to_string());
        assert_eq!(row["link"].as_str().unwrap().split(',').count(), 1000);
    }
    assert_eq!(shell.path("links.jsonl").metadata().unwrap().permissions().mode() & 0o777, 0o600);

    shell.pipe("account\n1\n2,3\n", "key -c c --accounts - --out k.csv").fails_with("line 3");
    shell.pipe("1\naccount\n2\n", "key -c c --accounts - --out k.csv").fails_with("line 1");
    assert!(!shell.path("k.csv").exists());
}

/// Behind a proxy, the default was the server's own address in plain HTTP. No server is called.
#[test]
fn no_link_sends_a_proof_key_to_a_page_in_plain_http() {
    let shell = Shell::with_cluster("--ledgers 1 --hosts web.example --behind-proxy");
    shell.run("link -c c 1001 BTC").fails_with("plain HTTP");
    shell.run("link -c c 1001 BTC --url https://web.example").succeeds();

    let (issuer, account) = (Issuer::open(shell.path("c")).unwrap(), "1001".parse().unwrap());
    let refusal = issuer.link("http://web.example", &account, &[]).unwrap_err();
    assert!(refusal.to_string().contains("plain HTTP"));
}

/// A key from any other secret is certified all the same, and proves that its account holds nothing.
#[test]
fn a_secret_with_a_wrong_digit_issues_no_key_and_faults_no_dump() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let _up = shell.up();
    for (file, command, code) in [
        ("c/issuer/secret", "key -c c 1001", 1),
        ("c/exchange/secret", "reconcile -c c books.csv", 2),
    ] {
        shell.run(command).succeeds();
        shell.write(file, shell.read(file).replacen('0', "1", 1));
        let refusal = shell.run(&format!("{command} --json")).json(code).to_string();
        assert!(refusal.contains("does not match secret-check"), "{refusal}");
    }
}

#[test]
fn a_list_never_replaces_the_file_that_it_is_made_from() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let (_up, books) = (shell.up(), shell.read("books.csv"));
    for (command, code) in [("key -c c --accounts", 1), ("reconcile -c c", 2)] {
        let refusal = shell.run(&format!("{command} books.csv --out ./books.csv --json"));
        assert!(refusal.json(code).to_string().contains("--out would replace"));
        assert_eq!(shell.read("books.csv"), books);
    }
}

#[tokio::test]
async fn a_pipeline_that_was_rejected_is_saved_once_it_is_corrected() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let _up = shell.up();
    let exchange = Exchange::open(shell.path("c")).unwrap();
    let submit = |id, change: &str| {
        let mut changes = Changes::new();
        changes.debit(&"1001".parse().unwrap(), "BTC".parse().unwrap(), change.parse().unwrap());
        exchange.submit(Batch { id, after: Some(id - 1), rows: changes.finish() })
    };
    for (first, are_saved) in [("9999", false), ("9999", false), ("0.01", true), ("0.01", true)] {
        for pending in [submit(1, first), submit(2, "0.01"), submit(3, "0.01")] {
            match pending.await {
                Outcome::Saved { .. } if are_saved => {}
                Outcome::Rejected(_) if !are_saved => {}
                other => panic!("behind a debit of {first}: {other:?}"),
            }
        }
    }
}
