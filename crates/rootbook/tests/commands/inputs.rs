//! Only the ledger or the rows can say "rejected", and no command takes half of a file.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use rootbook_protocol::BatchId;
use rustix::process::Signal;

use crate::shell::{BOOKS, ROOT, Shell, eventually};

const ALONE: &str = "--ledgers 1 --provers 0 --relays 0 --auditors 0";
const CREDIT: &str = "account,asset,change\nkim,BTC,125\n";

/// Each of these once said "rejected" of a batch that stayed saved.
#[test]
fn a_saved_id_is_never_rejected_for_a_fault_on_the_senders_side() {
    let shell = Shell::with_cluster(ALONE);
    let up = shell.up();
    shell.write("1.csv", CREDIT);
    shell.run("submit -c c 1.csv --id 1").succeeds();
    let is_unknown = |line: &str, cause: &str| {
        let printed = shell.run(&format!("submit {line} --id 1 --json")).json(2);
        assert_eq!(printed["outcome"], "unknown");
        assert!(printed["reason"].as_str().unwrap().contains(cause), "{printed}");
    };
    is_unknown("-c missing 1.csv", "missing");
    is_unknown("-c c missing.csv", "missing.csv");
    is_unknown("-c c c", "directory");
    for file in ["key.pem", "roster.toml", "exchange.toml"] {
        let path = shell.path("c/exchange").join(file);
        fs::rename(&path, shell.path("away")).unwrap();
        is_unknown("-c c 1.csv", file);
        fs::rename(shell.path("away"), &path).unwrap();
    }
    assert_eq!(shell.start_with_file_limit(5, "submit -c c 1.csv --id 1").wait(), Some(2));

    shell.write("spoilt.csv", CREDIT.replace("125\n", "\0\0\0\0"));
    is_unknown("-c c spoilt.csv", "is saved, as batch 1");
    assert_eq!(shell.run("submit -c c spoilt.csv --id 2 --json").json(1)["outcome"], "rejected");
    shell.run("submit -c c 1.csv --id 2").succeeds();
    up.stop(Signal::TERM);
    is_unknown("-c c spoilt.csv --timeout 1", "may be saved");
}

/// As after a power cut, which ends the command, spoils its file and takes the ledger down.
#[test]
fn a_spoilt_file_is_not_rejected_while_its_first_submit_is_unanswered() {
    let shell = Shell::with_cluster(ALONE);
    let up = shell.up();
    shell.write("1.csv", CREDIT);
    shell.run("submit -c c 1.csv --id 1").succeeds();
    fs::remove_file(shell.path("c/exchange/seen")).unwrap();
    up.stop(Signal::TERM);
    shell.write("1.csv", CREDIT.replace("125\n", "\0\0\0\0"));
    assert_eq!(
        shell.run("submit -c c 1.csv --id 1 --timeout 1 --json").json(2)["outcome"],
        "unknown"
    );
    // Another machine may have saved an id that this one has never sent.
    let unknown = shell.run("submit -c c 1.csv --id 2 --timeout 1 --json").json(2);
    assert!(unknown["reason"].to_string().contains("line 2"), "{unknown}");
}

/// A descriptor that can itself write hides any other writer, as another user's file does.
#[test]
fn a_writer_that_does_not_show_is_waited_for_while_its_file_grows() {
    let shell = Shell::new();
    let mut rows = BOOKS.split_inclusive('\n');
    let mut writer = File::create(shell.path("slow.csv")).unwrap();
    writer.write_all(rows.next().unwrap().as_bytes()).unwrap();
    let file = File::options().read(true).write(true).open(shell.path("slow.csv")).unwrap();
    let mut root = Command::new(env!("CARGO_BIN_EXE_rootbook"));
    root.args(["root", "-", "--secret-file"]).arg(shell.path("secret"));
    let root = root.stdin(file).stdout(Stdio::piped()).spawn().unwrap();
    for row in rows {
        std::thread::sleep(Duration::from_millis(200));
        writer.write_all(row.as_bytes()).unwrap();
    }
    let printed = String::from_utf8(root.wait_with_output().unwrap().stdout).unwrap();
    assert!(printed.starts_with(ROOT), "{printed}");
}

#[test]
fn a_spool_that_cannot_read_says_unknown_and_replaces_nothing() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    shell.write("1.csv", CREDIT);
    shell.run("spool add spool 1.csv --id 1").succeeds();
    assert_eq!(shell.run("spool drain -c missing spool").code, Some(2));

    fs::remove_file(shell.path("spool/1.csv")).unwrap();
    std::os::unix::fs::symlink("1.csv", shell.path("spool/1.csv")).unwrap();
    let printed = shell.run("spool drain -c c spool --json").json(2);
    assert!(printed["stopped"].as_str().unwrap().contains("cannot be read"), "{printed}");
    shell.run("spool add spool 1.csv --id 1").fails_with("cannot be read");
}

#[test]
fn every_command_refuses_a_file_that_its_writer_keeps_open() {
    let shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    let half = BOOKS.strip_suffix("50.75\n1002,BTC,2\n").unwrap();
    shell.pipe(&format!("{half}\n"), "spool add filled - --id 1").succeeds();
    let _in_spool = File::options().append(true).open(shell.path("filled/1.csv")).unwrap();
    let mut writer = File::create(shell.path("half.csv")).unwrap();
    writer.write_all(half.as_bytes()).unwrap();
    let commands = [
        ("submit -c c half.csv --id 1", 2),
        ("submit -c c - --id 1", 2),
        ("init d --genesis half.csv", 1),
        ("spool add spool half.csv --id 1", 1),
        ("spool add spool - --id 1", 1),
        ("spool drain -c c filled", 2),
        ("root half.csv --secret-file secret", 1),
        ("reconcile -c c half.csv", 2),
        ("reconcile -c c -", 2),
        ("restore -c c backup --batch half.csv", 1),
        ("key -c c --accounts half.csv", 1),
    ];
    std::thread::scope(|scope| {
        for (line, code) in commands {
            let shell = &shell;
            scope.spawn(move || {
                let ran = shell.redirect("half.csv", line);
                let said = format!("{}{}", ran.stdout, ran.stderr);
                assert!(
                    ran.code == Some(code) && said.contains("open for writing"),
                    "{line}: {ran:?}"
                );
            });
        }
    });
    assert_eq!(shell.run("status -c c --json").json(0)["batch"], 0);
}

#[test]
fn a_writer_that_finishes_soon_is_waited_for() {
    let shell = Shell::new();
    let (first, rest) = BOOKS.split_at(BOOKS.find("50.75").unwrap());
    let mut writer = File::create(shell.path("slow.csv")).unwrap();
    writer.write_all(first.as_bytes()).unwrap();
    let mut root = shell.start("root slow.csv --secret-file secret");
    let descriptors = format!("/proc/{}/fd", root.id());
    eventually("the command has the file open", || {
        let mut open = fs::read_dir(&descriptors).into_iter().flatten().flatten();
        open.any(|one| fs::read_link(one.path()).is_ok_and(|path| path.ends_with("slow.csv")))
            || !root.is_running()
    });
    writer.write_all(rest.as_bytes()).unwrap();
    drop(writer);
    assert!(root.next_line().starts_with(ROOT));
}

#[test]
fn a_dump_in_any_order_gives_one_link_for_each_account() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --auditors 0");
    let by_asset = "account,asset,balance\nkim,BTC,1\n07,BTC,2\nkim,ETH,3\n07,USDT,4\nkim,USDT,5\n";
    let listed = shell.pipe(by_asset, "link -c c --accounts -").succeeds();
    let alone = |line: &str| shell.run(&format!("link -c c {line}")).succeeds().trim().to_owned();
    let (kim, seven) = (alone("kim BTC ETH USDT"), alone("07 BTC USDT"));
    assert_eq!(listed, format!("account,link\n\"kim\",\"{kim}\"\n\"'07\",\"{seven}\"\n"));
    assert_eq!(shell.pipe(by_asset, "key -c c --accounts -").succeeds().lines().count(), 3);
}

#[test]
fn a_rebuilt_list_has_no_formula() {
    let shell = Shell::with_cluster("--ledgers 1 --provers 1 --relays 1 --auditors 1");
    let _up = shell.up();
    shell.submit(BatchId(1), "kim,-A1,3").json(0);
    let mut rows = String::new();
    eventually("the batch is rebuilt", || {
        rows = shell.run("rebuild -c c --batch 1 --out -").stdout;
        rows.lines().count() == 5
    });
    assert!(rows.contains(",'-A1,3\n") && rows.contains(",BTC,2\n"), "{rows}");
}
