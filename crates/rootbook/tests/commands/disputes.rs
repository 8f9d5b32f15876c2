//! `explain` on a real auditor's evidence, and auditors comparing heads.

use rootbook_model::{LEDGER_SEEDS, Model, SECRET, Write, key, trust};
use rootbook_protocol::{
    Amount, BatchId, BatchNumber, Encoded, Form, Header, LedgerKey, Path, SignedHeader, SigningKey,
};
use rootbook_rpc::NodeKey;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::forgery::{commit_hiding, evidence};
use crate::shell::Shell;

const ACCOUNTS: u32 = 300;

fn row(account: u32, coins: u128) -> Write {
    Write::row(account, "BTC", coins * Amount::ONE.0)
}

fn path_of(account: u32) -> Path {
    Model::new(0).entry(&row(account, 1)).blind.path
}

/// Account N is on line N + 2.
fn dump(writes: &[Write]) -> String {
    let line = |account: u32| {
        let balance = writes.iter().rev().find_map(|write| match write {
            Write::Row { account: it, amount, .. } if it.as_str() == account.to_string() => {
                Some(*amount)
            }
            _ => None,
        });
        format!("{account},BTC,{}\n", balance.unwrap_or_default())
    };
    (0..=ACCOUNTS).fold("account,asset,balance\n".to_owned(), |dump, account| dump + &line(account))
}

/// Batch 1 hands over to a new key. Batch 3 sets account 7 to 9, and then makes `hidden`, which
/// its delta leaves out.
fn lie(form: Form, hidden: Write) -> Shell {
    let (shell, mut model) = (Shell::new(), Model::new(2));
    let genesis = Vec::from_iter((0..ACCOUNTS).map(|account| row(account, 5)));
    let mut drafts = vec![model.commit(&genesis)];
    model.next_signer = LEDGER_SEEDS[2];
    drafts.extend([model.commit(&[]), model.commit(&[])]);
    let (forged, piece) = commit_hiding(&mut model, &[row(7, 9)], &hidden, form);
    drafts.push(forged);

    shell.write("evidence", evidence(env!("CARGO_BIN_EXE_rootbook").as_ref(), form, &drafts));
    shell.write("trust.json", json!(trust()).to_string());
    shell.write("handovers", drafts[1].sign().signed.encode());
    shell.write(
        "receipt",
        json!({"handovers": [drafts[1].sign().signed], "header": drafts[2].sign().signed})
            .to_string(),
    );
    shell.write("secret", SECRET.to_hex());
    shell.write("piece", piece);
    shell.write("before.csv", dump(&genesis));
    shell.write("after.csv", dump(&[genesis, vec![row(7, 9), hidden]].concat()));
    shell
}

fn difference(shell: &Shell, flags: &str) -> Value {
    let line = format!(
        "explain evidence --trust trust.json --handovers handovers --secret-file secret --json {flags}"
    );
    let found = shell.run(&line).json(0);
    assert_eq!((&found["batch"], &found["tree"]["is_signed"]), (&json!(3), &json!(true)));
    found["tree"]["difference"].clone()
}

#[test]
fn evidence_under_a_retired_key_is_judged_by_the_published_folder() {
    let (shell, mut whole) = (lie(Form::Blind, row(7, 8)), trust());
    let [old, new] = [LEDGER_SEEDS[2], 99].map(|seed| LedgerKey::new(key(seed).public()));
    whole.ledger_keys = vec![LedgerKey { last_batch: Some(BatchNumber(5)), ..old }, new];
    std::fs::create_dir(shell.path("earlier-trust")).unwrap();
    shell.write("earlier-trust/up-to-batch-5.json", json!(whole).to_string());
    shell.write("trust.json", json!(whole.without_retired_signers()).to_string());
    assert_eq!(shell.run("explain evidence --trust . --json").json(0)["wrong"], "ledger");
    shell.run("explain evidence --trust trust.json").fails_with("earlier-trust/");
}

#[test]
fn evidence_after_a_change_of_key_needs_the_handovers() {
    let shell = lie(Form::Blind, row(7, 8));
    shell.run("explain evidence --trust trust.json").fails_with("--handovers");
    for file in ["handovers", "receipt"] {
        let found = shell
            .run(&format!("explain evidence --trust trust.json --handovers {file} --json"))
            .json(0);
        assert_eq!(found["wrong"], "ledger");
    }
}

/// A bad bit in true evidence once had the operator told that the accuser was wrong, and to resume.
#[test]
fn damaged_evidence_is_not_held_against_the_accuser() {
    for form in [Form::Blind, Form::Open] {
        let shell = lie(form, row(7, 8));
        let sound = std::fs::read(shell.path("evidence")).unwrap();
        let mut doubted = 0;
        for at in (0..sound.len()).step_by(sound.len() / 30) {
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            shell.write("damaged", damaged);
            let said = shell.run("explain damaged --trust trust.json --handovers handovers");
            assert!(!said.stdout.contains("The accuser is wrong"), "byte {at}: {}", said.stdout);
            doubted += usize::from(said.stderr.contains("try another copy"));
        }
        assert!(doubted > 0);
    }
}

#[test]
fn a_changed_entry_is_named_from_the_evidence_and_one_tree() {
    let open = lie(Form::Open, row(7, 8));
    let found = difference(&open, "--tree after.csv");
    assert_eq!(
        (&found["account"], &found["asset"], &found["line"]),
        (&json!("7"), &json!("BTC"), &json!(9))
    );
    assert_eq!(
        (&found["replay"]["balance"], &found["tree"]["balance"]),
        (&json!("9"), &json!("8"))
    );
    for shell in [open, lie(Form::Blind, row(7, 8))] {
        assert_eq!(difference(&shell, "--tree piece")["path"], json!(path_of(7)));
    }
}

#[test]
fn an_untouched_entry_is_narrowed_down_and_then_named_from_the_tree_before() {
    for (account, coins) in [(100, 4), (100, 0), (ACCOUNTS, 1)] {
        let shell = lie(Form::Blind, row(account, coins));
        let range = difference(&shell, "--tree after.csv");
        let start: Path = range["path"].as_str().unwrap().parse().unwrap();
        assert!(start.shared_bits(&path_of(account)) as u64 >= range["bits"].as_u64().unwrap());

        let found = difference(&shell, "--tree after.csv --before before.csv");
        assert_eq!(found["account"], account.to_string());
        assert_eq!(found["replay"]["balance"], json!((account < ACCOUNTS).then_some("5")));
        assert_eq!(found["tree"]["balance"], json!((coins > 0).then(|| coins.to_string())));
    }
}

#[test]
fn the_wrong_trees_are_told_apart() {
    let shell = lie(Form::Open, row(7, 8));
    let explain = |flags| {
        shell.run(&format!("explain evidence --trust trust.json --handovers handovers {flags}"))
    };
    explain("--tree after.csv").fails_with("--secret-file");
    explain("--secret-file secret --tree piece --before after.csv")
        .fails_with("not the tree of batch 2");
    assert!(
        explain("--secret-file secret --tree before.csv").succeeds().contains("is not the one")
    );
}

#[test]
fn auditors_compare_heads_and_a_fork_in_a_receipt_halts_one() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 2");
    let _up = shell.up();
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(1)));
    shell.wait_for_node("auditor-2", "ready", Some(BatchNumber(1)));
    let compare = |text: &str| {
        shell.write("shown", text);
        shell.run("auditor compare c/auditor-2 shown --json")
    };
    let receipt = shell.run("prove -c c 1001 BTC").succeeds();
    for text in [&shell.run("auditor heads c/auditor-1").succeeds(), &receipt] {
        assert_eq!(compare(text).json(0)["agreed"], 1);
    }

    let fields: Value = serde_json::from_str(&receipt).unwrap();
    let honest: SignedHeader = fields["header"].as_str().unwrap().parse().unwrap();
    let key = NodeKey::from_pem(&shell.read("c/ledger-1/signing-key-1.pem")).unwrap();
    let with = |header: Header, seed| {
        let key = SigningKey::from_seed(seed);
        let forged = Header { key_id: key.public().id(), ..header }.sign(&key);
        receipt.replace(&honest.to_string(), &forged.to_string())
    };
    let twin = Header { id: BatchId(99), ..honest.header };
    assert_eq!(compare(&with(twin, [9; 32])).json(2)["outcome"], "unknown");
    assert_eq!(
        compare(&with(Header { batch: BatchNumber(5), ..twin }, key.seed())).json(2)["ahead"],
        1
    );
    assert!(!shell.path("c/auditor-2/data/evidence").exists());

    assert_eq!(compare(&with(twin, key.seed())).json(1)["outcome"], "contradicted");
    shell.wait_for_node("auditor-2", "halted", Some(BatchNumber(1)));
    assert_eq!(
        shell.run("explain c/auditor-2/data/evidence --trust c/trust.json --json").json(0)["batch"],
        1
    );
}

#[test]
fn commands_read_the_spare_of_accepted_headers_that_were_emptied_or_lost() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 1");
    let [_ledger, auditor] =
        ["ledger-1", "auditor-1"].map(|it| shell.start(&format!("node c/{it}")));
    shell.submit(BatchId(1), "1001,BTC,1").json(0);
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(1)));
    auditor.stop(Signal::TERM);
    let heads = || shell.run("auditor heads c/auditor-1").succeeds();
    let whole = heads();
    shell.write("c/auditor-1/data/accepted", "");
    assert_eq!(heads(), whole);
    std::fs::remove_file(shell.path("c/auditor-1/data/accepted")).unwrap();
    assert_eq!(heads(), whole);
}

/// A receipt also carries later handovers. One that agreed was once taken to vouch for every header
/// before it in the file, so the exchange could make a fork agree by adding a true one.
#[test]
fn a_true_later_header_beside_a_forked_one_does_not_make_it_agree() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 0 --auditors 1");
    let _up = shell.up();
    let header_after = |id| {
        shell.submit(id, "1001,BTC,1").json(0);
        shell.read("c/exchange/seen").trim().parse::<SignedHeader>().unwrap()
    };
    // The auditor then holds only every 64th of the first few.
    let honest = Vec::from_iter((1..=131).map(BatchId).map(header_after));
    shell.wait_for_node("auditor-1", "ready", Some(BatchNumber(131)));
    let key = NodeKey::from_pem(&shell.read("c/ledger-1/signing-key-1.pem")).unwrap();
    let twin =
        Header { id: BatchId(99), ..honest[0].header }.sign(&SigningKey::from_seed(key.seed()));
    let compare = |text: &str| {
        shell.write("shown", text);
        shell.run("auditor compare c/auditor-1 shown --json")
    };
    let receipt =
        |header, handover| json!({ "header": header, "handovers": [handover] }).to_string();
    assert_eq!(compare(&receipt(honest[0], honest[130])).json(0)["agreed"], 1);
    assert_eq!(compare(&format!("{} {}", honest[0], honest[130])).json(0)["agreed"], 131);
    let ahead =
        Header { batch: BatchNumber(500), ..twin.header }.sign(&SigningKey::from_seed(key.seed()));
    assert_eq!(compare(&receipt(ahead, honest[130])).json(2)["outcome"], "unknown");

    // Held by the auditor, then not held, then not held and straight after the fork.
    for later in [130, 2, 1].map(|place| honest[place]) {
        for text in [receipt(twin, later), receipt(twin, twin) + &later.to_string()] {
            let found = compare(&text).json(1);
            assert_eq!((&found["outcome"], &found["batch"]), (&json!("contradicted"), &json!(1)));
        }
    }
}
