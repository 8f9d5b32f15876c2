//! What a killed command has left neither blocks nor misleads the next.

use std::fs;
use std::process::Command;

use rootbook_rpc::NodeKey;

use crate::backup::{restore, resume, with_stale_backup};
use crate::shell::Shell;
use crate::site::{LEDGERS, SMALL, Site, THIS_BUILD};

/// Leaves a node as a `genesis` does that is killed once it has moved only `moved` into its volume.
fn unmake(shell: &Shell, name: &str, moved: &str) {
    let data = format!("c/{name}/data");
    let (parts, draft) = (shell.list(&data), format!("{data}/.draft-of-rootbook-whole"));
    fs::create_dir(shell.path(&draft)).unwrap();
    for part in parts.iter().filter(|part| *part != moved) {
        let [from, to] = [&data, &draft].map(|folder| shell.path(&format!("{folder}/{part}")));
        fs::rename(from, to).unwrap();
    }
}

#[test]
fn a_genesis_that_was_killed_while_it_filled_a_volume_is_finished_by_a_repeat_or_a_start() {
    let shell = Shell::with_cluster(&format!("{SMALL} --no-data"));
    for (name, moved) in LEDGERS.into_iter().zip(["raft", "segments", "archive"]) {
        let (order, genesis) =
            (format!("c/{name}/genesis.json"), format!("genesis c/{name} books.csv"));
        let pending = shell.read(&order);
        fs::create_dir(shell.path(&format!("c/{name}/data"))).unwrap();
        let said = shell.run(&genesis).succeeds();
        shell.write(&order, pending);
        unmake(&shell, name, moved);
        if name == "ledger-1" {
            assert_eq!(shell.run(&genesis).succeeds(), said);
        }
    }
    Site::run_by(THIS_BUILD, shell).assert_sound();
}

#[test]
fn keys_that_a_killed_restore_never_used_do_not_let_the_next_shut_out_a_running_ledger() {
    let site = with_stale_backup();
    fs::create_dir_all(site.shell.path("c/.restoring/keys")).unwrap();
    site.shell.write("c/.restoring/keys/exchange", NodeKey::generate().to_pem());
    let roster = site.shell.read("c/exchange/roster.toml");
    restore(&site, "").fails_with("the ledger is running");
    assert_eq!(site.shell.read("c/exchange/roster.toml"), roster);
    site.assert_sound();
}

#[test]
fn an_old_exchange_folder_put_over_a_killed_restores_does_not_cost_it_its_keys() {
    let site = with_stale_backup();
    site.lose_ledger("old");
    site.copy("c/exchange", "old/exchange");
    restore(&site, "").json(0);
    // As if it had been killed once the followers had the new roster.
    fs::create_dir_all(site.shell.path("c/.restoring/keys")).unwrap();
    for name in LEDGERS.into_iter().chain(["exchange"]) {
        site.copy(&format!("c/{name}/key.pem"), &format!("c/.restoring/keys/{name}"));
    }
    for name in LEDGERS {
        fs::remove_dir_all(site.shell.path(&format!("c/{name}/data"))).unwrap();
    }
    for file in ["key.pem", "cert.pem", "roster.toml"] {
        site.copy(&format!("old/exchange/{file}"), &format!("c/exchange/{file}"));
    }

    resume(&site, "");
}

/// A limit of no bytes on files kills the command at its first write.
#[test]
fn the_draft_of_a_command_that_was_killed_goes_with_the_next_run() {
    let shell = Shell::with_cluster(SMALL);
    shell.write("accounts.csv", "account\nkim\n");
    fs::create_dir(shell.path("out")).unwrap();
    for (line, folder) in [
        ("certificates add -c c relay-1", "c/relay-1"),
        ("key -c c --accounts accounts.csv --out out/keys.csv", "out"),
    ] {
        let hidden = || shell.list(folder).iter().filter(|name| name.starts_with('.')).count();
        let mut limited = Command::new("sh");
        limited.args(["-c", &format!("ulimit -c 0; ulimit -f 0; exec \"$0\" {line}"), THIS_BUILD]);
        let killed = limited.current_dir(shell.path("")).output().unwrap();
        assert_eq!(hidden(), 1, "{killed:?}");
        shell.run(line).succeeds();
        assert_eq!(hidden(), 0, "{line}");
    }
}
