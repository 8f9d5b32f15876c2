//! `exchange/seen` holds every batch that was reported saved, and every call shows it.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Output};
use std::time::Duration;

use rootbook_admin::{Cluster, SeenKeeper};
use rootbook_client::submit::{Batch, Kind, Outcome, RowsBuilder};
use rootbook_exchange::Exchange;
use rootbook_protocol::BatchId;
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::shell::{Running, Shell, eventually};

fn one_node() -> (Shell, Running) {
    let shell = Shell::with_cluster("--ledgers 1 --provers 0 --relays 0 --auditors 0");
    let node = shell.start("node c/ledger-1");
    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    (shell, node)
}

fn batch_seen(shell: &Shell) -> anyhow::Result<u64> {
    Ok(Cluster::open(&shell.path("c"))?.seen()?.unwrap().header.batch.0)
}

fn submit_under(shell: &Shell, fault: &str, id: u64) -> Output {
    shell.write("empty.csv", "account,asset,change\n");
    run_under(shell, fault, &format!("submit -c c empty.csv --id {id}"))
}

/// Runs a command with the C functions of `fault` in place of the system's.
pub fn run_under(shell: &Shell, fault: &str, line: &str) -> Output {
    shell.write("fault.c", fault);
    let run = |command: &mut Command, line: &str| {
        command.args(line.split(' ')).current_dir(shell.path("")).output().unwrap()
    };
    assert!(run(&mut Command::new("cc"), "-shared -fPIC -o fault.so fault.c").status.success());
    let mut faulty = Command::new(env!("CARGO_BIN_EXE_rootbook"));
    faulty.env("LD_PRELOAD", shell.path("fault.so"));
    run(&mut faulty, line)
}

#[test]
fn an_open_exchange_shows_the_header_that_another_process_has_kept() {
    let (shell, node) = one_node();
    let exchange = Exchange::with_patience(shell.path("c"), Duration::from_secs(3)).unwrap();
    node.stop(Signal::TERM);
    let [data, old] = ["c/ledger-1/data", "old"].map(|name| shell.path(name));
    rootbook_client::folder::files::copy_folder(&data, &old).unwrap();
    let node = shell.start("node c/ledger-1");
    shell.submit(BatchId(2), "kim,BTC,1").json(0);
    node.stop(Signal::TERM);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(old, data).unwrap();

    let _node = shell.start("node c/ledger-1");
    let runtime = Runtime::new().unwrap();
    eventually("the ledger halts", || {
        let batch = Batch { id: 3, after: None, rows: RowsBuilder::new(Kind::Changes).finish() };
        let outcome = runtime.block_on(async { exchange.submit(batch).await });
        assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
        shell.run("status -c c --json").stdout.contains("halted")
    });
}

#[test]
fn where_no_file_can_be_made_seen_is_overwritten_or_the_outcome_is_unknown() {
    let (shell, _node) = one_node();
    let inode = || shell.path("c/exchange/seen").metadata().unwrap().ino();
    let before = inode();
    fs::create_dir(shell.path("c/exchange/.seen.next")).unwrap();
    shell.submit(BatchId(2), "kim,BTC,1").json(0);
    assert_eq!((batch_seen(&shell).unwrap(), inode()), (2, before));

    fs::remove_file(shell.path("c/exchange/seen")).unwrap();
    let unknown = shell.submit(BatchId(3), "kim,BTC,1").json(2);
    assert!(unknown["reason"].to_string().contains("exchange/seen"), "{unknown}");
    fs::remove_dir(shell.path("c/exchange/.seen.next")).unwrap();
    assert_eq!(shell.submit(BatchId(3), "kim,BTC,1").json(0)["batch"], 3);
    assert_eq!(batch_seen(&shell).unwrap(), 3);
}

/// Until the folder is synced, a power cut can put the older `seen` back.
#[test]
fn nothing_is_called_saved_before_the_folder_is_synced() {
    const NO_FOLDER_SYNCS: &str = "#include <errno.h>\n#include <sys/stat.h>\n\
        int fsync(int file) { struct stat it; fstat(file, &it); errno = EIO; return -S_ISDIR(it.st_mode); }";
    let (shell, _node) = one_node();
    let ran = submit_under(&shell, NO_FOLDER_SYNCS, 2);
    let said = String::from_utf8_lossy(&ran.stdout);
    assert!(ran.status.code() == Some(2) && said.contains("exchange/seen"), "{ran:?}");
    shell.run("submit -c c empty.csv --id 2").succeeds();
}

#[test]
fn a_torn_overwrite_gives_the_header_before_it_and_never_an_older_one() {
    let (shell, _node) = one_node();
    let first = shell.read("c/exchange/seen");
    let [second, third] = [2, 3].map(|id| {
        shell.submit(BatchId(id), "kim,BTC,1").json(0);
        shell.read("c/exchange/seen")
    });
    shell.write("c/exchange/seen", &second);
    let inode = || shell.path("c/exchange/seen").metadata().unwrap().ino();
    let before = inode();
    let keeper = SeenKeeper::new(Cluster::open(&shell.path("c")).unwrap());
    keeper.prepare();
    keeper.keep(third.trim().parse().unwrap()).unwrap();
    assert_eq!((shell.read("c/exchange/seen"), inode()), (third.clone(), before));

    let tears = [[&second[..512], &third[512..]], [&third[..512], &second[512..]]];
    for torn in tears {
        shell.write("c/exchange/seen", torn.concat());
        keeper.prepare();
        assert_eq!(batch_seen(&shell).unwrap(), 2);
    }
    shell.write("c/exchange/.seen.last", first);
    for torn in tears {
        shell.write("c/exchange/seen", torn.concat());
        assert!(batch_seen(&shell).is_err());
    }
}

#[test]
fn a_slow_writer_takes_up_the_header_that_another_left_meanwhile() {
    const OVERTAKEN: &str = r#"#include <stdio.h>
        int fdatasync(int file) { rename("later", "c/exchange/seen.3"); return 0; }"#;
    let (shell, _node) = one_node();
    let first = shell.read("c/exchange/seen");
    shell.pipe("account,asset,change\n", "submit -c c - --id 2").succeeds();
    shell.submit(BatchId(3), "kim,BTC,1").json(0);
    let later = shell.read("c/exchange/seen");
    shell.write("later", &later);
    shell.write("c/exchange/seen", first);
    assert!(submit_under(&shell, OVERTAKEN, 2).status.success());
    assert_eq!(shell.read("c/exchange/seen"), later);
}

#[test]
fn a_writer_that_is_paused_with_the_lock_cannot_put_an_older_header_back() {
    let (shell, _node) = one_node();
    let (older, lock) = (shell.read("c/exchange/seen"), shell.path("c/exchange/.seen.lock"));
    let paused = File::create(lock).unwrap();
    paused.lock().unwrap();
    shell.submit(BatchId(2), "kim,BTC,1").json(0);
    shell.write("c/exchange/seen", older);
    paused.unlock().unwrap();
    assert_eq!(batch_seen(&shell).unwrap(), 2);

    shell.submit(BatchId(1), "kim,BTC,1").json(0);
    assert_eq!(batch_seen(&shell).unwrap(), 2);
    assert!(!shell.list("c/exchange").iter().any(|name| name.starts_with("seen.")));
}

#[test]
fn no_changed_digit_of_seen_and_no_unreadable_draft_goes_unnoticed() {
    let (shell, _node) = one_node();
    let whole = shell.read("c/exchange/seen");
    for at in 0..whole.trim().len() {
        let digit = if &whole[at..=at] == "0" { "1" } else { "0" };
        shell.write("c/exchange/seen", format!("{}{digit}{}", &whole[..at], &whole[at + 1..]));
        assert!(batch_seen(&shell).is_err(), "digit {at}");
    }
    shell.write("c/exchange/seen", whole);
    std::os::unix::fs::symlink(".seen.next", shell.path("c/exchange/.seen.next")).unwrap();
    assert!(batch_seen(&shell).is_err());
}

#[test]
fn a_read_only_folder_with_no_seen_gets_a_warning() {
    const NO_NEW_FILES: &str = "
        #include <errno.h>
        #include <linux/fcntl.h>
        int openat(int folder, const char *path, int flags, ...);
        int open64(const char *path, int flags, int mode) {
            if (flags & O_CREAT) return errno = EROFS, -1;
            return openat(AT_FDCWD, path, flags, mode);
        }";
    let (shell, _node) = one_node();
    fs::remove_file(shell.path("c/exchange/seen")).unwrap();
    let output = submit_under(&shell, NO_NEW_FILES, 2);
    assert!(output.status.success() && !shell.path("c/exchange/seen").exists(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("exchange/seen"), "{output:?}");
}
