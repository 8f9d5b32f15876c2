//! Founding a ledger on a bucket, and moving one there.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use rootbook_admin::{Cluster, Platform, StoreFlags};
use rootbook_books::{Dump, Input, Loading};
use rootbook_control::{Plan, init_on};
use rootbook_objects::{Access, Faults, Location, MemoryStore, Objects, S3Server, Slots};
use rootbook_recovery::{Recovery, Restoring};
use tokio::runtime::Runtime;

use crate::nginx::Proxy;
use crate::shell::{Shell, own_ports};
use crate::site::{SMALL, Site, THIS_BUILD};
use crate::stores::{start_ledger, stop_ledger, wait_until_ledger_says};
use crate::upgrade::{run_by_the_release, upgrade_servers};

const SETTING: &str = "AWS_ALLOW_HTTP";
const BAD_DUMP: &str = "account,asset,balance\nkim,BTC,many\n";

fn without_a_setting(server: &S3Server) -> Vec<(String, String)> {
    [server.variables(), vec![(SETTING.into(), String::new())]].concat()
}

#[test]
fn init_tries_the_bucket_before_the_dump_and_takes_it_only_afterwards() {
    let (server, mut shell) = (S3Server::start(), Shell::new());
    let store = server.location("one");
    let ports = own_ports();
    let init = |shell: &Shell, rest: String| {
        shell.run(&format!("init {rest} {SMALL} --base-port {ports}"))
    };
    shell.write("bad.csv", BAD_DUMP);

    shell.set_variables(without_a_setting(&server));
    init(&shell, format!("c --genesis bad.csv --store {store}")).fails_with(SETTING);
    shell.set_variables(server.variables());
    init(&shell, "c --genesis bad.csv --store s3://absent".into()).fails_with("bucket");
    init(&shell, format!("c --genesis bad.csv --store {store}")).fails_with("line 2");
    init(&shell, format!("c --genesis books.csv --store {store}")).succeeds();
    init(&shell, format!("d --genesis bad.csv --store {store}")).fails_with("another ledger's");
    assert!(!shell.path("c/store").exists());
    Site::run_by(THIS_BUILD, shell).assert_sound();
}

#[test]
fn init_refuses_a_store_that_ignores_conditions() {
    struct OnStore(MemoryStore);
    impl Platform for OnStore {
        fn slots(&self, _: &Location, _: &Access) -> anyhow::Result<Arc<dyn Slots>> {
            Ok(self.0.slots())
        }

        fn objects(&self, _: &Location, _: &Access) -> anyhow::Result<Arc<dyn Objects>> {
            Ok(self.0.objects())
        }
    }
    let (store, shell) = (MemoryStore::new(1), Shell::new());
    store.set_faults(Faults { ignores_conditions: true, ..Faults::default() });
    let places = StoreFlags { store: Some("s3://careless".parse().unwrap()), anchor: None };
    let plan = Plan { places, base_port: Some(own_ports()), ..Plan::default() };
    let dump = Dump::File(Input::open(&shell.path("books.csv")).unwrap());
    let made = init_on(Arc::new(OnStore(store)), &shell.path("c"), &plan, dump, Loading::default());
    let refusal = format!("{:#}", made.unwrap_err());
    assert!(refusal.contains("conditional writes"), "{refusal}");
    assert!(!shell.path("c").exists());
}

/// Its anchor drops a third of all calls, from the first use of the history on.
struct Dropping {
    history: MemoryStore,
    anchor: MemoryStore,
}

impl Platform for Dropping {
    fn slots(&self, _: &Location, _: &Access) -> anyhow::Result<Arc<dyn Slots>> {
        Ok(self.anchor.slots())
    }

    fn objects(&self, _: &Location, _: &Access) -> anyhow::Result<Arc<dyn Objects>> {
        self.anchor.set_faults(Faults { fails: 0.33, fails_but_lands: 0.5, ..Faults::default() });
        Ok(self.history.objects())
    }
}

#[test]
fn init_and_restore_outlast_dropped_calls_to_the_anchor() {
    let platform = Arc::new(Dropping { history: MemoryStore::new(1), anchor: MemoryStore::new(2) });
    let shell = Shell::new();
    let places = StoreFlags { store: Some("s3://dropping".parse().unwrap()), anchor: None };
    let plan = Plan { places, base_port: Some(own_ports()), ..Plan::default() };
    let dump = Dump::File(Input::open(&shell.path("books.csv")).unwrap());
    init_on(platform.clone(), &shell.path("c"), &plan, dump, Loading::default()).unwrap();

    platform.anchor.set_faults(Faults::default());
    let cluster = Recovery::from(Cluster::open(&shell.path("c")).unwrap().on(platform));
    let roster = cluster.roster().unwrap();
    let nodes = roster.members().iter().filter(|it| it.address.is_some() || it.role.is_auditor());
    let restoring = Restoring {
        backup: None,
        segments_by: Default::default(),
        absent: nodes.map(|node| node.name.clone()).collect(),
        headers: Vec::new(),
        lost_batches: Vec::new(),
        accepts_damaged_log: false,
        accepts_gap: false,
        last_saved_id: None,
        last_saved_root: None,
        patience: Duration::from_secs(60),
    };
    let restored = Runtime::new().unwrap().block_on(cluster.restore(restoring)).unwrap();
    assert_eq!(restored.backup_batch, 0);
}

#[test]
fn a_key_in_a_stores_url_is_refused_and_not_repeated() {
    let shell = Shell::new();
    for command in ["init c --genesis books.csv", "upgrade -c c", "bench cluster", "torture"] {
        let ran = shell.run(&format!("{command} --json --anchor s3://id:madeupsecret@books"));
        assert!(ran.code == Some(64) && ran.stderr.contains("cannot hold keys"), "{ran:?}");
        assert!(!format!("{ran:?}").contains("madeupsecret"), "{ran:?}");
    }
}

#[test]
fn a_ledger_moves_from_a_folder_to_a_bucket_and_no_file_gets_its_keys() {
    let (server, mut site) = (S3Server::start(), Site::running(SMALL));
    let set = |site: &mut Site, variables: Vec<_>| {
        site.shell
            .set_variables([variables, vec![("ROOTBOOK_LOG".into(), "trace".into())]].concat());
    };
    site.pay(2);
    stop_ledger(&site);
    let line = format!("anchor found -c c --store {}", server.location("moved"));
    set(&mut site, without_a_setting(&server));
    site.shell.run(&line).fails_with(SETTING);
    // The refusal has not closed the old anchor.
    start_ledger(&site);
    site.assert_sound();
    stop_ledger(&site);

    set(&mut site, server.variables());
    site.shell.run(&line).succeeds();
    fs::remove_dir_all(site.shell.path("c/store")).unwrap();
    set(&mut site, S3Server::variables_through(([127, 0, 0, 1], own_ports()).into()));
    start_ledger(&site);
    wait_until_ledger_says(&site, "the store cannot be reached");
    stop_ledger(&site);
    set(&mut site, server.variables());
    start_ledger(&site);
    site.assert_sound();
    assert!(site.shell.read("c/relay-1/node.toml").contains("s3://"));
    site.shell.run("totals -c c --offline --batch 1").succeeds();
    site.shell.run("ledger add -c c --at a.invalid:7000").succeeds();
    assert!(site.shell.read("c/ledger-4/node.toml").contains("s3://"));

    assert!(site.shell.read("ledger-1.log").contains("logging at every level"));
    let keys = server.variables().into_iter().filter(|(name, _)| name.contains("KEY"));
    for (_, key) in keys {
        let found = Command::new("grep").args(["-rlF", &key]).arg(site.shell.path("")).output();
        assert_eq!(String::from_utf8_lossy(&found.unwrap().stdout), "");
    }
}

#[test]
fn a_running_cluster_of_the_release_is_upgraded_to_a_bucket() {
    let (server, mut site) = (S3Server::start(), run_by_the_release(SMALL));
    site.shell.set_variables(server.variables());
    upgrade_servers(&site, &format!("--store {}", server.location("old")));
    site.assert_sound();
}

/// nginx takes 1 MB by default. `init` once passed, and the first full batch was never stored.
#[test]
fn init_refuses_a_proxy_that_limits_bodies_and_names_the_limit() {
    let server = S3Server::start();
    for (limit, is_enough) in [("1m", false), ("32m", false), ("0", true)] {
        let mut shell = Shell::new();
        let port = own_ports();
        let upstream = format!("server {};", server.address());
        let settings = format!("proxy_set_header Host $http_host; client_max_body_size {limit};");
        let _proxy = Proxy::nginx(&shell, port, &upstream, &settings);
        shell.set_variables(S3Server::variables_through(([127, 0, 0, 1], port).into()));
        let store = server.location(limit);
        let ran = shell.run(&format!("init c --genesis books.csv --store {store} {SMALL}"));
        match is_enough {
            true => drop(ran.succeeds()),
            false => ran.fails_with("client_max_body_size"),
        }
    }
}

/// A restore once opened both with one set of keys.
#[test]
fn a_backup_on_another_server_is_restored_from_with_variables_of_its_own() {
    let (home, elsewhere, mut shell) = (S3Server::start(), S3Server::start(), Shell::new());
    let own = elsewhere.variables().into_iter();
    let own = own.map(|(name, value)| (format!("ROOTBOOK_BACKUP_{name}"), value));
    shell.set_variables(home.variables().into_iter().chain(own).collect());
    let (store, backup, ports) = (home.location("main"), home.location("copy"), own_ports());
    shell
        .run(&format!("init c --genesis books.csv {SMALL} --base-port {ports} --store {store}"))
        .succeeds();
    let mut site = Site::run_by(THIS_BUILD, shell);
    site.pay(1);
    site.shell.run(&format!("backup -c c {backup}")).succeeds();
    let drill = format!("restore -c c --drill {backup} --json");
    assert_eq!(site.shell.run(&drill).json(0)["backup_batch"], 1);
    site.shell.set_variables(home.variables());
    site.shell.run(&drill).fails_with("is not a backup");
}
