//! `upgrade` moves all that earlier releases kept. `../fixtures/README.md` tells each fixture's story.

use std::fs;
use std::ops::RangeInclusive;
use std::process::Command;

use rootbook_admin::Cluster;
use rootbook_objects::S3Server;
use rootbook_protocol::{BatchId, BatchNumber, SignedHeader};
use rootbook_store::{Document, Kept};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::released::old_fixture;
use crate::shell::{Shell, eventually};

const SPREAD: &str = "2124f31e-history";
const YEAR_MS: u64 = 31_557_600_000;

fn sh(shell: &Shell, script: &str) -> String {
    let ran = Command::new("bash").args(["-ec", script]).current_dir(shell.path("")).output();
    let ran = ran.unwrap();
    assert!(ran.status.success(), "{ran:?}");
    String::from_utf8(ran.stdout).unwrap()
}

fn forget(shell: &Shell, nodes: &str, batches: RangeInclusive<u64>) {
    let (first, last) = batches.into_inner();
    sh(shell, &format!("rm -f c/{nodes}/data/archive/{{{first:012}..{last:012}}}.batch"));
}

fn damage(shell: &Shell, file: &str) {
    let mut bytes = fs::read(shell.path(file)).unwrap();
    bytes[100] ^= 1;
    shell.write(file, bytes);
}

fn upgrade(shell: &Shell, flags: &str) -> Value {
    shell.run(&format!("upgrade -c c --json {flags}")).json(0)
}

fn runs(closed: &[[u64; 2]], growing: u64) -> Value {
    let closed = closed.iter().map(|[from, to]| json!({"from": from, "to": to}));
    closed.chain([json!({"from": growing, "to": null})]).collect()
}

/// Reads every object against the signed headers.
fn verified(shell: &Shell) -> Kept {
    let cluster = Cluster::open(&shell.path("c")).unwrap();
    let (history, keyring) = (cluster.history().unwrap(), cluster.trust().unwrap().keyring());
    Runtime::new().unwrap().block_on(async {
        let trusts = move |signed: &SignedHeader| keyring.check(signed).is_ok();
        let faults = history.verify(&trusts).await.unwrap().faults;
        assert!(faults.is_empty(), "{faults:?}");
        history.current().await.unwrap()
    })
}

/// In the two long stories, each batch sets this balance to its number.
fn assert_proves(shell: &Shell, batches: impl IntoIterator<Item = u64>) {
    for batch in batches {
        let receipt =
            shell.run(&format!("prove -c c 1001 BTC --batch {batch} --offline")).succeeds();
        let verdict = shell.pipe(&receipt, "verify - --trust c/trust.json --json").json(0);
        assert_eq!(verdict["balance"], batch.to_string());
        assert!(verdict["cosigners"].as_u64() > Some(0));
    }
}

fn assert_goes_on(shell: &Shell, batch: u64) {
    assert_eq!(shell.submit(BatchId(2000 + batch), "1001,BTC,1").json(0)["batch"], batch);
    eventually("it is stored, and every node has it", || {
        let status = shell.run("status -c c --json").json(0);
        let nodes = status["nodes"].as_array().unwrap();
        status["stored"] == batch && nodes.iter().all(|node| node["batch"] == batch)
    });
}

#[test]
fn every_batch_of_each_release_is_proved_from_the_store_and_a_later_repeat_changes_nothing() {
    for (release, last) in
        [("0.3.0", 130), ("dcf91ee", 6), ("2124f31e", 6), ("61ff8d5d", 6), (SPREAD, 150)]
    {
        let shell = old_fixture(release);
        assert_eq!(upgrade(&shell, "")["runs"], runs(&[], 0));
        verified(&shell);
        assert_proves(&shell, 1..=if last > 6 { last } else { 1 });
        assert_eq!(sh(&shell, "find c/[lpr]* -name pins -o -name '*.cosignatures'"), "");

        let up = shell.up();
        assert_goes_on(&shell, last + 1);
        assert_eq!(upgrade(&shell, "")["moved"], json!([]));
        up.stop(Signal::TERM);
        shell.configure("relay-1", "settings.archive.keep_bytes = 5000000000");
        let sums = || sh(&shell, "find c -type f -exec sha256sum {} + | sort");
        let before = sums();
        upgrade(&shell, "");
        assert_eq!(sums(), before);
    }
}

#[test]
fn a_desk_is_added_only_after_the_upgrade() {
    let shell = old_fixture("2124f31e");
    for flags in ["--ahead", ""] {
        shell.run("desk add -c c").fails_with("`rootbook upgrade` first");
        assert!(!shell.path("c/desk").exists());
        upgrade(&shell, flags);
    }
    shell.run("desk add -c c").succeeds();
}

#[test]
fn pins_become_holds_and_the_longest_setting_becomes_the_retention() {
    let shell = old_fixture(SPREAD);
    // An order that no node has carried out, and evidence on a relay and on a follower.
    sh(&shell, "rm c/*/data/pins/70.*; mkdir -p c/relay-1/data/evidence");
    shell.write("c/relay-1/data/evidence/auditor-1.evidence", "one");
    shell.write("c/prover-2/data/evidence", "another");
    let old_settings = shell.read("c/relay-1/node.toml");
    let auditors = || sh(&shell, "find c/auditor-1 -type f -exec sha256sum {} + | sort");
    let before = auditors();
    assert_eq!(upgrade(&shell, "")["keep_ms"], 10 * YEAR_MS);
    assert_eq!(auditors(), before);

    let kept = verified(&shell);
    let days = |(batch, ms): (BatchNumber, Option<u64>)| (batch.0, ms.map(|ms| ms / 86_400_000));
    let holds = Vec::from_iter(kept.policy.holds().map(days));
    assert_eq!(holds, [(0, Some(100)), (10, None), (70, Some(7304))]);
    for (kind, count) in [(Document::Evidence, 2), (Document::Roster, 1), (Document::Trust, 1)] {
        let found = Runtime::new().unwrap().block_on(kept.store.documents(kind, None));
        assert_eq!(found.unwrap().len(), count);
    }

    let settings = shell.read("c/relay-1/node.toml");
    assert!(settings.ends_with("[settings.archive]\nretry_ms = 400  # Ours.\n"), "{settings}");
    shell.write("c/relay-1/node.toml", old_settings + &shell.read("c/exchange/store.toml"));
    shell.run("node c/relay-1").fails_with("remove `settings.archive.keep_ms`");
}

#[test]
fn a_late_disk_undoes_neither_a_retention_nor_an_unpin() {
    let shell = old_fixture(SPREAD);
    sh(&shell, "cp -a c before");
    upgrade(&shell, "");
    let up = shell.up();
    shell.run("retention -c c --keep 90days").succeeds();
    shell.run("unpin -c c --batch 10").succeeds();
    up.stop(Signal::TERM);
    let policy = || {
        let policy = verified(&shell).policy;
        (policy.keep_ms(), Vec::from_iter(policy.holds().map(|(batch, _)| batch)))
    };
    let meant = policy();
    sh(&shell, "rm -r c/{relay,prover}-1; cp -a before/{relay,prover}-1 c");
    assert_eq!(upgrade(&shell, "")["not_moved"].as_array().unwrap().len(), 2);
    assert_eq!(policy(), meant);
}

#[test]
fn gaps_are_committed_and_a_base_is_made_from_segments() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "*", 1..=10);
    forget(&shell, "*", 21..=70);
    forget(&shell, "*", 76..=76);
    // Each of two disks has only a part of the rest.
    forget(&shell, "[al]*", 11..=15);
    forget(&shell, "[ar]*", 16..=20);
    sh(&shell, "rm c/*/data/segments/slice-001.*");
    shell.run("upgrade -c c").fails_with("no pin or segments on these disks lead to batch 150");

    sh(&shell, "tar xzf cluster.tar.gz --wildcards '*/segments/*'");
    let said = shell.run("upgrade -c c").succeeds();
    assert!(said.contains("Gap: batches 21 to 69 cannot be rebuilt."), "{said}");
    assert_eq!(upgrade(&shell, "")["runs"], runs(&[[0, 0], [10, 20], [70, 75]], 149));
    verified(&shell);
    assert_proves(&shell, (10..=20).chain([70, 75, 149, 150]));

    let shell = old_fixture(SPREAD);
    sh(&shell, "rm -r c/*/data/pins");
    let base = upgrade(&shell, "--without auditor-1")["runs"][0]["from"].as_u64().unwrap();
    assert!((1..=51).contains(&base));
    assert_proves(&shell, [base, base + 1, 150]);
    verified(&shell);
    let _up = shell.up();
    assert_goes_on(&shell, 151);
}

#[test]
fn a_sound_copy_is_taken_and_what_has_none_stops_the_upgrade() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "*", 1..=10);
    for file in ["archive/000000000000.headers", "archive/000000000012.batch"] {
        damage(&shell, &format!("c/ledger-1/data/{file}"));
    }
    damage(&shell, "c/ledger-1-worker-1/data/pins/10.000.slice");
    damage(&shell, "c/prover-2/data/pins/10.001.slice");
    for node in ["ledger-1", "relay-1", "auditor-1"] {
        damage(&shell, &format!("c/{node}/data/archive/000000000014.batch"));
    }
    shell.run("upgrade -c c").fails_with("000000000014.batch");
    assert!(shell.path("c/prover-1/data/pins/10.front").exists());
    assert!(!shell.read("c/ledger-1/node.toml").contains("[store]"));

    assert_eq!(upgrade(&shell, "--accept-loss")["runs"][1], json!({"from": 10, "to": 13}));
    verified(&shell);
    assert_proves(&shell, 10..=13);
}

#[test]
fn what_cannot_be_read_is_not_taken_for_nothing_and_a_disk_that_comes_late_is_not_cleared() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "[al]*", 1..=9);
    let file = "c/relay-1/data/board/000000000064.cosignatures";
    let program = env!("CARGO_BIN_EXE_rootbook");
    let failing = format!("strace -f -o calls -P {file} -e inject=pread64:error=EIO {program}");
    let said = sh(&shell, &format!("! {failing} upgrade -c c --store tried 2>&1"));
    assert!(said.contains("64.cosignatures") && said.contains("--accept-loss"), "{said}");

    sh(
        &shell,
        "rm c/exchange/store.toml; mv c/relay-1/data away; ln -s ../../volume c/relay-1/data",
    );
    shell.run("upgrade -c c").fails_with("add --without relay-1");
    assert_eq!(upgrade(&shell, "--without relay-1")["runs"], runs(&[[0, 0]], 10));

    sh(&shell, "mv away volume");
    shell.run("node c/relay-1").fails_with("may have history that the store lacks");
    damage(&shell, "c/relay-1/data/archive/000000000001.batch");
    shell.run("upgrade -c c").fails_with("the store does not keep batches 1 to 9");
    assert!(shell.path(file).exists());
    assert_eq!(upgrade(&shell, "--accept-loss")["moved"], json!(["relay-1"]));
    let _up = shell.up();
    assert_goes_on(&shell, 151);
}

#[test]
fn a_late_disk_fills_the_gaps_that_its_absence_left_once_the_ledger_is_stopped() {
    for line in ["upgrade -c c", "upgrade --node c/relay-1"] {
        let shell = old_fixture(SPREAD);
        forget(&shell, "[al]*", 1..=9);
        forget(&shell, "[al]*", 21..=70);
        sh(&shell, "mv c/relay-1/data away");
        assert_eq!(upgrade(&shell, "--without relay-1")["runs"], runs(&[[0, 0], [10, 20]], 70));
        sh(&shell, "mv away c/relay-1/data");
        let ledger = shell.start("node c/ledger-1");
        shell.wait_for_node("ledger-1", "joining", None);
        shell.run(line).fails_with("first stop ledger-1");
        ledger.stop(Signal::TERM);

        shell.run(line).succeeds();
        assert_eq!(upgrade(&shell, "")["runs"], runs(&[], 0));
        verified(&shell);
        assert_proves(&shell, [1, 9, 21, 69, 150]);
        let _up = shell.up();
        assert_goes_on(&shell, 151);
    }
}

#[test]
fn an_old_disk_is_refused_under_a_new_configuration_and_is_moved_while_the_rest_run() {
    let shell = old_fixture("0.3.0");
    sh(&shell, "cp -a c before; rm -r c/ledger-3/data; ln -s unmounted c/ledger-3/data");
    upgrade(&shell, "--without ledger-3");
    for name in ["ledger-3", "relay-1", "prover-1"] {
        sh(&shell, &format!("rm -r c/{name}/data; cp -a before/{name}/data c/{name}"));
        shell.run(&format!("node c/{name}")).fails_with("rootbook upgrade");
        sh(&shell, &format!("diff -r before/{name}/data c/{name}/data"));
    }
    let start = |name| shell.start(&format!("node c/{name}"));
    let _early = ["ledger-1", "ledger-2", "auditor-1", "auditor-2"].map(start);
    shell.run("upgrade --node c/relay-1").succeeds();
    assert_eq!(upgrade(&shell, "")["moved"], json!(["ledger-3", "prover-1"]));
    let _late = ["ledger-3", "relay-1", "prover-1"].map(start);
    assert_goes_on(&shell, 131);
}

#[test]
fn a_kill_at_any_point_is_made_up_for_by_the_next_run() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "*", 1..=10);
    sh(&shell, "cp -a c before");
    let outcome = || {
        let said = upgrade(&shell, "");
        let files = "find c/store/{kept,recent} c/*/data -type f ! -path '*/.*' ! -path '*/kept/cosignatures/*'";
        assert_proves(&shell, [10, 150]);
        let sums = sh(
            &shell,
            &format!("{files} -exec sha256sum {{}} + | sort; grep -v nonce c/*/node.toml"),
        );
        (["runs", "holds", "keep_ms"].map(|field| said[field].clone()), sums)
    };
    let whole = outcome();
    // strace counts each kind of call by itself, and in each thread.
    for call in ["fsync", "fdatasync", "unlink"] {
        for nth in std::iter::successors(Some(1), |nth| Some(nth + 1 + nth / 2)) {
            sh(&shell, "rm -r c; cp -a before c");
            let inject = format!("inject={call}:signal=KILL:when={nth}");
            let mut strace = Command::new("strace");
            strace.args(["-f", "-o", "calls", "-e", &format!("trace={call}"), "-e", &inject]);
            strace.args([env!("CARGO_BIN_EXE_rootbook"), "upgrade", "-c", "c"]);
            let ran = strace.current_dir(shell.path("")).output().unwrap();
            if let Some(code) = ran.status.code() {
                assert!(code == 0 && nth > 1, "{ran:?}");
                break;
            }
            assert_eq!(outcome(), whole, "{inject}");
        }
    }
}

#[test]
fn a_new_auditor_opens_its_old_history_whole() {
    let shell = old_fixture(SPREAD);
    shell.run("pins --auditor c/auditor-1 --offline").fails_with("in an earlier release's files");
    let auditor = shell.start("node c/auditor-1");
    eventually("it has moved its files", || !shell.path("c/auditor-1/data/archive").exists());
    auditor.stop(Signal::KILL);
    for batch in [0, 1, 64, 150] {
        let books =
            shell.run(&format!("totals --auditor c/auditor-1 --offline --batch {batch} --json"));
        assert_eq!(
            books.json(0)["totals"][0],
            json!({"asset": "BTC", "total": (batch + 2).to_string()})
        );
    }
}

#[test]
fn a_new_auditor_starts_though_nothing_leads_to_its_newest_old_delta() {
    for has_pins in [true, false] {
        let shell = old_fixture(SPREAD);
        upgrade(&shell, "");
        forget(&shell, "auditor-1", 21..=30);
        sh(&shell, "rm -r c/auditor-1/data/segments");
        if !has_pins {
            sh(&shell, "rm -r c/auditor-1/data/pins");
        }
        let auditor = shell.start("node c/auditor-1");
        eventually("it has moved its files", || !shell.path("c/auditor-1/data/archive").exists());
        auditor.stop(Signal::KILL);
        let totals =
            |batch| shell.run(&format!("totals --auditor c/auditor-1 --offline --batch {batch}"));
        if has_pins {
            totals(20).succeeds();
        } else {
            assert!(shell.path("c/auditor-1/data/old-history/archive/000000000020.batch").exists());
        }

        let _up = shell.up();
        (151..=152).for_each(|batch| assert_goes_on(&shell, batch));
        let stored = shell.path("c/auditor-1/data/history/recent/batches/000000/000/153");
        eventually("it has a history", || {
            shell.path("c/auditor-1/data/history/forever/policy").exists()
        });
        assert_goes_on(&shell, 153);
        eventually("its history grows again", || stored.exists());
        totals(if has_pins { 25 } else { 152 }).succeeds();
    }
}

#[test]
fn an_empty_data_folder_is_not_taken_for_the_servers_disk() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "[al]*", 1..=9);
    sh(&shell, "mv c/relay-1/data volume; mkdir c/relay-1/data");
    shell.run("upgrade -c c").fails_with("have not sent their history: relay-1. ");
    let line = "upgrade --node c/relay-1 --store c/store";
    shell.run(line).fails_with("relay-1 has nothing in c/relay-1/data");

    let relay = shell.start(&format!("{line} --data volume --wait 600"));
    assert_eq!(upgrade(&shell, "--wait 600")["runs"], runs(&[], 0));
    assert_eq!(relay.wait(), Some(0));
    assert_proves(&shell, [1, 9]);
}

#[test]
fn a_wiped_server_is_no_obstacle_if_the_others_have_every_batch() {
    let shell = old_fixture("0.3.0");
    sh(&shell, "rm -r c/relay-1/data/*");
    assert_eq!(upgrade(&shell, "")["runs"], runs(&[], 0));
}

/// Leaves the servers in `c` as they were at batch 20, and their real folders in `far`.
fn with_old_copies() -> Shell {
    let shell = old_fixture(SPREAD);
    sh(&shell, "mkdir far; cp -a c/[lpr]*-? far; rm -r c/auditor-1/data");
    forget(&shell, "*", 21..=150);
    sh(&shell, "rm -rf c/*/data/{segments,deltas,pins/[78]0.*,pins/orders*}");
    shell
}

#[test]
fn what_a_trial_left_in_the_cluster_folder_is_not_taken_for_the_servers_disks() {
    let shell = with_old_copies();
    shell.run("upgrade -c c").fails_with("have not sent their history: ledger-1, ");
    let far = sh(&shell, "echo -n far/*");
    let far = shell.start(&format!("upgrade --node {far} --store c/store --wait 600"));
    assert_eq!(upgrade(&shell, "--wait 600")["runs"], runs(&[], 0));
    assert_eq!(far.wait(), Some(0));
    assert_proves(&shell, [21, 150]);
}

#[test]
fn a_late_disk_commits_no_gap_that_another_could_fill() {
    let shell = with_old_copies();
    sh(
        &shell,
        "rm -r c/exchange/seen* far/ledger-1/data/archive/{000000000021..000000000070}.batch",
    );
    upgrade(&shell, "");
    let late = |folders| shell.run(&format!("upgrade --node {folders} --store c/store"));
    late("far/prover-1 far/prover-2 far/ledger-1").fails_with("the store ends at batch 20");
    late("far/relay-1 --ahead").succeeds();
    late("far/prover-1 far/prover-2 far/ledger-1").succeeds();
    assert_eq!(upgrade(&shell, "")["runs"], runs(&[], 0));
    assert_proves(&shell, [21, 69, 150]);
}

/// An open auditor would refuse the pieces of such a snapshot.
#[test]
fn a_machine_without_the_secret_gives_the_ledger_no_snapshot_that_lacks_its_blinders() {
    let shell = with_old_copies();
    sh(&shell, "rm -rf c/exchange/seen* far/*/data/deltas");
    upgrade(&shell, "");
    let line = "upgrade --node far/prover-1 far/prover-2 --store c/store --accept-loss";
    shell.run(line).fails_with("needs the ledger's secret");
    assert_eq!(sh(&shell, "find c/store -path '*snapshots*/070*'"), "");
}

#[test]
fn a_server_that_has_run_again_since_it_sent_is_waited_for() {
    let shell = with_old_copies();
    sh(&shell, "mv c/relay-1/data then; rm -r c/[lp]*/data; cp -a far/[lp]* c");
    forget(&shell, "ledger-1", 21..=69);
    upgrade(&shell, "--ahead");
    let given_up = "upgrade --node c/relay-1 --data then --store c/store";
    shell.run(given_up).fails_with("this machine's history is sent");
    shell.run("upgrade -c c").fails_with("have not sent their history: relay-1. ");

    // One that lags behind the rest is heard too.
    sh(&shell, "rm far/relay-1/data/archive/000000000150.batch");
    let relay = shell.start("upgrade --node far/relay-1 --store c/store --wait 600");
    assert_eq!(upgrade(&shell, "--wait 600")["runs"], runs(&[], 0));
    assert_eq!(relay.wait(), Some(0));
}

#[test]
fn a_delta_that_cannot_be_read_is_missed_though_its_header_is_lost() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "[al]*", 5..=5);
    sh(&shell, "rm c/*/data/archive/*.headers");
    let file = "c/relay-1/data/archive/000000000005.batch";
    let program = env!("CARGO_BIN_EXE_rootbook");
    let failing = format!("strace -f -o calls -P {file} -e inject=pread64:error=EIO {program}");
    let said = sh(&shell, &format!("! {failing} upgrade -c c 2>&1"));
    assert!(said.contains("5.batch") && said.contains("--accept-loss"), "{said}");
    assert_eq!(upgrade(&shell, "")["runs"], runs(&[], 0));
}

/// No machine has a whole pin, and only one has the later deltas.
#[test]
fn machines_send_their_own_disks_to_a_bucket_and_wait_for_each_other() {
    for has_pins in [true, false] {
        let (server, mut shell) = (S3Server::start(), old_fixture(SPREAD));
        shell.set_variables(server.variables());
        forget(&shell, "*", 1..=10);
        forget(&shell, "relay-1", 100..=150);
        sh(&shell, "rm -r c/auditor-1/data/{archive,pins}");
        if !has_pins {
            sh(&shell, "rm -r c/*/data/pins");
        }
        sh(&shell, "mkdir a b; cp -a c/{ledger-1,*worker-1,prover-1} a; cp -a c/{relay-1,*-2} b");
        sh(&shell, "rm -r c/[lpr]*/data");
        let store = format!("--store {}", server.location("books"));
        let [a, b] = ["a", "b"].map(|machine| sh(&shell, &format!("echo -n {machine}/*")));
        let on = |folders: &str, flags: &str| format!("upgrade --node {folders} {store} {flags}");

        shell.run(&on(&a, "--ahead")).fails_with("is not this ledger's store");
        upgrade(&shell, &format!("{store} --ahead"));
        shell.run(&on(&b, "--ahead")).succeeds();
        shell.run(&on(&a, "")).fails_with("this machine's history is sent");
        shell.run("upgrade -c c").fails_with("have not sent their history: ledger-1-worker-2, ");
        let machines = [&a, &b].map(|folders| shell.start(&on(folders, "--wait 600")));
        let said = upgrade(&shell, "--wait 600");
        assert_eq!(machines.map(|it| it.wait()), [Some(0); 2]);

        if has_pins {
            assert_eq!(
                (&said["runs"], &said["holds"]),
                (&runs(&[[0, 0]], 10), &json!([0, 10, 70]))
            );
        }
        assert_proves(&shell, [51, 99, 100, 150]);
        let folders = a.split(' ').chain(b.split(' ')).chain(["c/auditor-1"]);
        let _running = Vec::from_iter(folders.map(|folder| shell.start(&format!("node {folder}"))));
        assert_goes_on(&shell, 151);
    }
}

/// One of each kind that a repeat could pass over by its name.
fn harm_what_was_sent(shell: &Shell) {
    let pack = sh(shell, "find c/store/kept/cosignatures -type f | sort | head -1");
    damage(shell, pack.trim_end());
    damage(shell, "c/store/recent/batches/000000/000/012");
    damage(shell, "c/store/kept/fronts/000000/000/065");
    sh(shell, "rm c/store/recent/small-blocks/000000/000/065/part-000000");
    sh(shell, "echo rubbish > c/store/kept/snapshots/000000/000/010/part-000000");
}

#[test]
fn what_was_sent_ahead_is_read_back_and_mended() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "*", 1..=10);
    upgrade(&shell, "--ahead");
    harm_what_was_sent(&shell);
    assert_eq!(upgrade(&shell, "")["runs"], runs(&[[0, 0]], 10));
    verified(&shell);
    assert_proves(&shell, [10, 12, 70, 150]);
}

#[test]
fn what_another_machine_sent_ahead_is_read_back_and_mended() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "*", 1..=10);
    sh(&shell, "mkdir far; cp -a c/[lpr]*-? far; rm -r c/*/data");
    let far = format!("upgrade --node {} --store c/store", sh(&shell, "echo -n far/*"));
    upgrade(&shell, "--ahead");
    shell.run(&format!("{far} --ahead")).succeeds();
    upgrade(&shell, "--ahead");
    harm_what_was_sent(&shell);
    let far = shell.start(&format!("{far} --wait 600"));
    assert_eq!(upgrade(&shell, "--wait 600")["runs"], runs(&[[0, 0]], 10));
    assert_eq!(far.wait(), Some(0));
    verified(&shell);
}

#[test]
fn a_disk_that_a_killed_run_left_is_cleared_only_once_the_store_is_read_back() {
    let shell = old_fixture(SPREAD);
    forget(&shell, "*", 1..=10);
    sh(&shell, "cp -a c before");
    upgrade(&shell, "");
    let put_back = |nodes| {
        let each = "rm -r ../c/$it; cp -a $it ../c/$it";
        sh(&shell, &format!("cd before; for it in {nodes}/data; do {each}; done"))
    };
    harm_what_was_sent(&shell);
    // It has only half of the pin.
    put_back("prover-1");
    shell.run("upgrade -c c").fails_with("snapshot of batch 10");
    assert!(shell.path("c/prover-1/data/pins/10.front").exists());

    put_back("[lpr]*");
    upgrade(&shell, "");
    verified(&shell);
    assert_proves(&shell, [10, 12, 70, 150]);
}
