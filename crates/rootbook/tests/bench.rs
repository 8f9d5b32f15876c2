//! `bench cluster` and `demo` as they are typed, and proof that the benchmark's checks can fail.

#[path = "commands/ports.rs"]
mod ports;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_node::Supervisor;
use rootbook_protocol::BatchNumber;
use serde_json::Value;

const ROOTBOOK: &str = env!("CARGO_BIN_EXE_rootbook");
const SMALL_CLUSTER: &str = "--entries 3000 --provers 1 --relays 1 --auditors 2";
const LIGHT_LOAD: &str = "--seconds 2 --interval-ms 200 --changes 300 --proof-rate 200";

/// Runs in `folder`, which is its temporary folder too.
fn rootbook(folder: &Path, arguments: &str) -> Output {
    let mut command = Command::new(ROOTBOOK);
    command.args(arguments.split(' ')).current_dir(folder).env("TMPDIR", folder);
    let founds_a_cluster = arguments.contains("--provers");
    command.args(founds_a_cluster.then(|| format!("--base-port={}", ports::own_ports())));
    command.output().unwrap()
}

#[track_caller]
fn report(output: Output, exit_code: i32) -> Value {
    assert_eq!(output.status.code(), Some(exit_code), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

#[test]
fn a_benchmark_accounts_for_every_request_and_leaves_only_its_timeline() {
    let folder = tempfile::tempdir().unwrap();
    let arguments = format!("bench cluster --json {SMALL_CLUSTER} {LIGHT_LOAD} --timeline seconds");
    let report = report(rootbook(folder.path(), &arguments), 0);

    let count = |field: &str| report[field].as_u64().unwrap_or_else(|| panic!("{field}: {report}"));
    assert_eq!([count("auditors"), count("changes"), count("wrong")], [2, 3000, 0]);
    assert_eq!(count("proofs") + count("expired_proofs") + count("failed_proofs"), 400);
    assert!(count("absent_proofs") > 0 && count("old_root_proofs") > 0, "{report}");
    assert!(count("late_roots") <= count("batches"));
    for field in ["published_p50_ms", "published_p99_ms", "cosigned_p99_ms", "proof_p99_ms"] {
        assert!(report[field].as_f64().is_some_and(|time| time > 0.0), "{field}: {report}");
    }
    let timeline = fs::read_to_string(folder.path().join("seconds")).unwrap();
    let second: Value = serde_json::from_str(timeline.lines().nth(1).unwrap()).unwrap();
    assert_eq!(second["second"], 2);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn the_table_has_every_phase_with_its_floor_and_every_roles_shares() {
    let folder = tempfile::tempdir().unwrap();
    let arguments = format!("bench cluster --json {SMALL_CLUSTER} {LIGHT_LOAD} --table table.md");
    let report = report(rootbook(folder.path(), &arguments), 0);
    let table = fs::read_to_string(folder.path().join("table.md")).unwrap();
    let cells = |title: &str| {
        let row = table.lines().find(|line| line.starts_with(&format!("| {title} |")));
        Vec::from_iter(row.unwrap_or_else(|| panic!("{title}: {table}")).split('|').map(str::trim))
    };
    let median = |cell: &str| cell.split('/').next().unwrap().parse::<f64>().expect(&table);

    let phases = ["Published", "Delta at relays", "Provable at proof servers", "Replayed"];
    for (title, machines) in phases.into_iter().zip(["3", "1", "1", "2"]) {
        let row = cells(title);
        assert!(
            row[2] == machines && 0.0 < median(row[3]) && median(row[3]) <= median(row[4]),
            "{table}"
        );
    }
    let (tabled, reported) =
        (median(cells("**Root at the exchange**")[4]), &report["published_p50_ms"]);
    assert!((tabled / reported.as_f64().unwrap() - 1.0).abs() < 0.1, "{reported}: {table}");
    for role in ["Ledger nodes", "Relays", "Proof servers", "Auditors"] {
        let words = cells(role).into_iter().flat_map(|cell| cell.split(' '));
        let percent: u32 =
            words.filter_map(|word| word.strip_suffix('%')?.parse::<u32>().ok()).sum();
        assert!((96..=104).contains(&percent), "{table}");
    }
}

#[tokio::test]
async fn runs_carry_on_from_each_other_and_notice_books_that_differ_from_the_model() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    report(rootbook(folder, &format!("bench init c --json {SMALL_CLUSTER}")), 0);
    let cluster = Cluster::open(&folder.join("c")).unwrap();
    let mut nodes = Supervisor::start(Path::new(ROOTBOOK), &cluster).unwrap();
    nodes.ready(Duration::from_secs(120)).await.unwrap();
    let bench = |more: &str| rootbook(folder, &format!("bench cluster -c c --json {more}"));

    assert_eq!(report(bench(LIGHT_LOAD), 0)["batch"], 10);
    assert_eq!(report(bench(&format!("{LIGHT_LOAD} --traffic skewed")), 0)["batch"], 20);

    // The cluster's proofs still verify. Only the model can tell that they show other balances.
    let recipe = folder.join("c/load.json");
    let other_rows = fs::read_to_string(&recipe).unwrap().replace("skewed", "uniform");
    fs::write(&recipe, other_rows).unwrap();
    let report = report(bench("--seconds 0"), 1);
    let complaints = report["wrong_answers"].to_string();
    assert!(complaints.contains("batch 20 proves"), "{report}");
    assert!(complaints.contains("but the model gives"), "{report}");
}

#[tokio::test]
async fn followers_keep_a_head_start_of_the_right_books_and_replace_any_other() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let init = format!("bench init c --json {SMALL_CLUSTER} --auditor-ranges 2");
    report(rootbook(folder, &init), 0);
    let genesis =
        |node: &str| rootbook(folder, &format!("bench genesis --json --entries 3000 c/{node}"));
    let entries = |node: &str| report(genesis(node), 0)["entries"].as_u64().unwrap();

    assert_eq!(entries("prover-1"), 3000);
    assert_eq!(entries("auditor-2-part-1") + entries("auditor-2-part-2"), 3000);
    entries("auditor-1-part-1 --seed 2");
    for (node, cause) in [("prover-1", "is not empty"), ("relay-1", "holds no tree")] {
        let refused = genesis(node);
        assert!(String::from_utf8_lossy(&refused.stderr).contains(cause), "{refused:?}");
    }

    let cluster = Cluster::open(&folder.join("c")).unwrap();
    let mut nodes = Supervisor::start(Path::new(ROOTBOOK), &cluster).unwrap();
    nodes.ready(Duration::from_secs(120)).await.unwrap();
    let run = report(rootbook(folder, &format!("bench cluster -c c --json {LIGHT_LOAD}")), 0);
    assert_eq!([&run["batch"], &run["unaudited"]], [10, 0]);
    let fetched = |node: &str| {
        let log = fs::read_to_string(folder.join(format!("c/{node}/node.log"))).unwrap();
        log.contains("its slice will be fetched")
    };
    let nodes = ["prover-1", "auditor-2-part-1", "auditor-2-part-2", "auditor-1-part-1"];
    assert_eq!(nodes.map(fetched), [false, false, false, true]);
}

#[tokio::test]
async fn every_form_and_shape_of_traffic_gives_the_models_books() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    report(rootbook(folder, &format!("bench init c --json {SMALL_CLUSTER} --accounts long")), 0);
    let cluster = Cluster::open(&folder.join("c")).unwrap();
    let mut nodes = Supervisor::start(Path::new(ROOTBOOK), &cluster).unwrap();
    nodes.ready(Duration::from_secs(120)).await.unwrap();

    let load = "--seconds 1 --interval-ms 200 --changes 300 --proof-rate 200";
    for (shape, form, saved, rejected) in [
        ("--streamed --rush 20 --hot 10 --reject-every 2", "streamed", 3, 2),
        ("--streamed --backlog 3", "streamed", 8, 0),
        ("--reject-every 3", "whole", 4, 1),
        ("--csv", "csv", 5, 0),
    ] {
        let run = report(rootbook(folder, &format!("bench cluster -c c --json {load} {shape}")), 0);
        assert_eq!([&run["form"], &run["accounts"]], [form, "long"], "{run}");
        assert_eq!([&run["batches"], &run["rejected"]], [saved, rejected], "{run}");
        assert!(!run["troubles"].to_string().contains("`submit` said"), "{run}");
        assert_ne!(run["published_by_leader"], serde_json::json!({}), "{run}");
    }
}

#[test]
fn the_floor_is_measured_under_each_leader_and_needs_every_peer() {
    let folder = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    let mut start = |peers: &[&String]| {
        let mut command = Command::new(ROOTBOOK);
        command.args(["bench", "floor-node", "--listen", "127.0.0.1:0", "--scratch"]);
        command.arg(folder.path()).args(peers.iter().map(|peer| format!("--peers={peer}")));
        let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut ready = String::new();
        BufReader::new(node.stderr.as_mut().unwrap()).read_line(&mut ready).unwrap();
        nodes.push(node);
        ready.trim().trim_start_matches("ready on ").to_owned()
    };
    let alone = start(&[]);
    let leader = start(&[&alone]);
    let floor =
        |nodes: &str| rootbook(folder.path(), &format!("bench floor --json --seconds 0 {nodes}"));

    let both = floor(&format!("{leader} {alone}"));
    let [without_peer, without_node] = [0, 1].map(|index| {
        nodes[index].kill().and_then(|()| nodes[index].wait()).unwrap();
        String::from_utf8(floor(&leader).stderr).unwrap()
    });
    let both = report(both, 0);
    for form in ["streamed", "whole"] {
        assert_eq!([&both[form]["batches"], &both["by_leader"][&leader][form]["batches"]], [2, 1]);
    }
    assert!(without_peer.contains("reaches all its --peers"), "{without_peer}");
    assert!(without_node.contains("cannot reach"), "{without_node}");
}

#[test]
fn a_surge_multiplies_the_middle_third_even_on_new_connections() {
    let folder = tempfile::tempdir().unwrap();
    let load = "--seconds 3 --changes 300 --proof-rate 50 --surge 5 --new-connections";
    let arguments = format!("bench cluster --json {SMALL_CLUSTER} {load}");
    let report = report(rootbook(folder.path(), &arguments), 0);
    let count = |field: &str| report[field].as_u64().unwrap();
    assert_eq!(count("proofs") + count("expired_proofs") + count("failed_proofs"), 50 + 250 + 50);
}

#[test]
fn a_whole_check_brings_the_cosignatures_and_a_bare_server_is_asked_as_often() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    report(rootbook(folder, &format!("bench init c --json {SMALL_CLUSTER}")), 0);
    let cluster = Cluster::open(&folder.join("c")).unwrap();
    let mut nodes = Supervisor::start(Path::new(ROOTBOOK), &cluster).unwrap();
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(nodes.ready(Duration::from_secs(120)))
        .unwrap();
    let mut bare = Command::new(ROOTBOOK);
    bare.args("bench bare --listen 127.0.0.1:0 --answer-bytes 9000".split(' '));
    let mut bare = bare.stderr(Stdio::piped()).spawn().unwrap();
    let mut ready = String::new();
    BufReader::new(bare.stderr.as_mut().unwrap()).read_line(&mut ready).unwrap();
    let port = ready.trim().trim_start_matches("ready on port ");

    let bench =
        "bench cluster -c c --json --seconds 1 --changes 300 --proof-rate 50 --whole-checks";
    let runs = [bench.into(), format!("{bench} --proofs-only --bare http://127.0.0.1:{port}")];
    let runs = runs.map(|arguments| rootbook(folder, &arguments));
    let in_words =
        format!("bench cluster -c c --seconds 1 --proofs-only --bare http://127.0.0.1:{port}");
    let in_words = rootbook(folder, &format!("{in_words} --proof-rate 50")).stdout;
    bare.kill().and_then(|()| bare.wait()).unwrap();
    let in_words = String::from_utf8(in_words).unwrap();
    assert!(in_words.contains("unchecked") && !in_words.contains("the model"), "{in_words}");
    let [(checks, bytes), (bare_checks, bare_bytes)] = runs.map(|run| {
        let run = report(run, 0);
        (run["proofs"].as_u64().unwrap(), run["answer_bytes"].as_u64().unwrap())
    });
    // The proof of one entry among 3,000 is under 1,000 bytes, and that of eight is over.
    assert!(checks > 0 && bytes > checks * 1500, "{checks} {bytes}");
    assert!(bare_checks > 0 && bare_bytes == bare_checks * 9000, "{bare_checks} {bare_bytes}");

    // With no TLS here, each connection has one round trip fewer.
    for (users, trips) in [("", 2..=2), ("--two-calls", 3..=3), ("--page --linger 5", 5..=5)] {
        let run = report(rootbook(folder, format!("{bench} --distance-ms 50 {users}").trim()), 0);
        let each = run["round_trips"].as_u64().unwrap() / run["proofs"].as_u64().unwrap();
        assert!(trips.contains(&each), "{users}: {each}");
        assert!(run["served_p50_ms"].as_f64().unwrap() >= 50.0 * each as f64);
    }
}

#[tokio::test]
async fn a_generator_of_proofs_alone_checks_them_against_the_batches_of_another() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    report(rootbook(folder, &format!("bench init c --json {SMALL_CLUSTER}")), 0);
    let cluster = Cluster::open(&folder.join("c")).unwrap();
    let mut nodes = Supervisor::start(Path::new(ROOTBOOK), &cluster).unwrap();
    nodes.ready(Duration::from_secs(120)).await.unwrap();
    let bench =
        |more: &str| rootbook(folder, &format!("bench cluster -c c --json {LIGHT_LOAD}{more}"));

    let (submitted, beside) = std::thread::scope(|scope| {
        let beside = scope.spawn(|| bench(" --proofs-only"));
        (report(bench(""), 0), report(beside.join().unwrap(), 0))
    });
    assert_eq!([&submitted["batch"], &beside["batches"], &beside["wrong"]], [10, 0, 0]);
    assert!(beside["proofs"].as_u64() > Some(0), "{beside}");

    let recipe = folder.join("c/load.json");
    fs::write(&recipe, fs::read_to_string(&recipe).unwrap().replace("uniform", "skewed")).unwrap();
    let misled = report(bench(" --proofs-only"), 1);
    assert!(misled["wrong_answers"].to_string().contains("proves"), "{misled}");
}

/// It asked the servers for headers in turn, so its model stood still at a silent one, and the
/// other's answers counted as failures.
#[tokio::test]
async fn a_generator_of_proofs_alone_follows_the_ledger_past_a_silent_server() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let init = "bench init c --json --entries 3000 --provers 2 --relays 1 --auditors 2";
    report(rootbook(folder, init), 0);
    let cluster = Cluster::open(&folder.join("c")).unwrap();
    let mut nodes = Supervisor::start(Path::new(ROOTBOOK), &cluster).unwrap();
    nodes.ready(Duration::from_secs(120)).await.unwrap();

    let mut beside = Command::new(ROOTBOOK)
        .args("bench cluster -c c --proofs-only --proof-rate 0 --changes 300".split(' '))
        .args(["--seconds", "60"])
        .current_dir(folder)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut seconds = BufReader::new(beside.stderr.take().unwrap()).lines().map(Result::unwrap);
    seconds.next().unwrap();
    nodes.pause("prover-2").unwrap();
    let load = "--seconds 2 --interval-ms 50 --changes 300 --proof-rate 0 --servers prover-1";
    let submitted = report(rootbook(folder, &format!("bench cluster -c c --json {load}")), 0);
    assert_eq!(submitted["batch"], 40);

    let has_followed = seconds.any(|second| second.contains("batch 40 "));
    beside.kill().unwrap();
    beside.wait().unwrap();
    assert!(has_followed);
}

#[tokio::test]
async fn a_generator_of_proofs_alone_catches_a_short_window_while_another_server_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    report(rootbook(folder, "bench init c --json --entries 3000 --provers 2 --auditors 2"), 0);
    let cluster = Cluster::open(&folder.join("c")).unwrap();
    let mut nodes = Supervisor::start(Path::new(ROOTBOOK), &cluster).unwrap();
    nodes.ready(Duration::from_secs(120)).await.unwrap();
    let bench = |more: &str| rootbook(folder, &format!("bench cluster -c c --json {more}"));
    report(bench(LIGHT_LOAD), 0);

    let config = folder.join("c/prover-1/node.toml");
    let short = fs::read_to_string(&config).unwrap()
        + "\n[settings.replica.store]\nretained_versions = 2\n";
    fs::write(&config, short).unwrap();
    let restart_until_refused = |nodes: &mut Supervisor, refusal: &str| {
        nodes.kill("prover-1").unwrap();
        nodes.restart("prover-1").unwrap();
        let is_refused = |_| {
            let asked = rootbook(folder, "prove -c c 1001 BTC --batch 1 --from prover-1");
            std::thread::sleep(Duration::from_millis(200));
            String::from_utf8_lossy(&asked.stderr).contains(refusal)
        };
        assert!((0..300).any(is_refused), "prover-1 never said {refusal:?}");
    };

    // While it cannot read the store its refusals are true, and count as failures.
    let [lasting, aside] = ["c/store/forever", "aside"].map(|name| folder.join(name));
    nodes.kill("prover-2").unwrap();
    fs::rename(&lasting, &aside).unwrap();
    restart_until_refused(&mut nodes, "cannot be read now");
    let run = report(bench(&format!("{LIGHT_LOAD} --proofs-only --servers prover-1")), 0);
    assert!(run["failed_proofs"].as_u64() > Some(0) && run["expired_proofs"] == 0, "{run}");
    fs::rename(&aside, &lasting).unwrap();

    // It calls a batch too old only if the store's policy does not keep it.
    let gap = rootbook_store::Command::NewRun { last: BatchNumber(0), base: BatchNumber(1000) };
    cluster.history().unwrap().change(&gap).await.unwrap().unwrap();
    restart_until_refused(&mut nodes, "no longer kept");
    let run = report(bench(&format!("{LIGHT_LOAD} --proofs-only")), 1);
    assert!(run["wrong_answers"].to_string().contains("in the window"), "{run}");
}

#[test]
fn flat_out_asks_only_the_chosen_servers_and_reports_its_rate() {
    let folder = tempfile::tempdir().unwrap();
    let bench = |server: &str| {
        let load = "--seconds 2 --changes 300 --flat-out --connections 4 --skip-final-root";
        let arguments = format!("bench cluster --json {SMALL_CLUSTER} {load} --servers {server}");
        rootbook(folder.path(), &arguments)
    };
    let report = report(bench("prover-1"), 0);
    let count = |field: &str| report[field].as_u64().unwrap();
    assert!((1..=count("proofs") / 2).contains(&count("proofs_a_second")), "{report}");
    assert!(report["entries"].is_null() && count("provable_roots") == 5, "{report}");

    let refused = String::from_utf8(bench("prover-2").stderr).unwrap();
    assert!(refused.contains(r#"no proof server is "prover-2""#), "{refused}");
}

#[test]
fn the_demo_stops_by_itself_with_a_verified_receipt() {
    let folder = tempfile::tempdir().unwrap();
    let output = rootbook(folder.path(), "demo --seconds 2");
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("Wrong     0") && text.contains("verified offline"), "{text}");
    assert!(text.contains("refused: the proof does not show the balance"), "{text}");
    assert!(!text.contains('\x1b'), "a pipe gets plain lines");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}
