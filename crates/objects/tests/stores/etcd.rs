//! A real etcd of three members.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use rootbook_io::Inline;
use rootbook_objects::StoreErrorKind::{Damaged, Denied, Full, Misconfigured, Unreachable};
use rootbook_objects::{
    Access, Claim, EtcdCluster, EtcdSlots, Location, Patient, Purpose, Removal, Slots,
    check_conditions,
};
use tokio::time::timeout;

use crate::contract::{self, noise, text};

fn access(variables: &[(&str, &str)]) -> Access {
    let variables = variables.iter().map(|&(name, value)| (name.to_owned(), value.to_owned()));
    Access::with_variables("", Arc::new(Inline), variables)
}

fn anchor(location: &Location) -> Arc<dyn Slots> {
    location.slots(&access(&[])).unwrap()
}

/// An election can come at any time on a busy machine.
fn patient(location: &Location) -> Arc<dyn Slots> {
    Arc::new(Patient(anchor(location)))
}

async fn fill(anchor: &dyn Slots, slots: std::ops::Range<u64>) {
    for slot in slots {
        let claim = anchor.claim(slot, text(slot)).await.unwrap();
        assert!([Claim::Won, Claim::Held(text(slot))].contains(&claim), "{claim:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_keeps_the_contract() {
    let etcd = EtcdCluster::start();
    let location = etcd.location("Some/books");
    assert_eq!(
        check_conditions(&*location.objects(&access(&[])).unwrap(), Purpose::Anchor, 1).await,
        Ok(Removal::Done)
    );
    contract::objects(|| etcd.location("Some/book").objects(&access(&[])).unwrap()).await;
    contract::slots(|| anchor(&location)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racers_agree_while_each_member_in_turn_is_paused_and_killed() {
    let mut etcd = EtcdCluster::start();
    let location = etcd.location("books");
    for (member, first) in (0..3).zip((0..).step_by(20)) {
        let id = etcd.process_id(member).to_string();
        assert!(Command::new("kill").args(["-STOP", &id]).status().unwrap().success());
        contract::race(|| patient(&location), first..first + 10).await;
        etcd.kill_member(member);
        contract::race(|| patient(&location), first + 10..first + 20).await;
        etcd.start_member(member);
    }

    // A member that is left alone may lack a slot, so it must not answer.
    (0..2).for_each(|member| etcd.kill_member(member));
    assert_eq!(anchor(&location).read(60).await.unwrap_err().kind, Unreachable);
    etcd.start_member(0);
    assert_eq!(patient(&location).last(0).await, Ok(Some(59)));
}

#[tokio::test]
async fn old_slots_are_dropped_and_compacted_but_never_free_again() {
    let etcd = EtcdCluster::start();
    let Location::Etcd(url) = etcd.location("books") else { unreachable!() };
    let anchor = EtcdSlots::keeping(10, url.open(&access(&[])).unwrap());
    fill(&anchor, 0..50).await;
    while etcd.control("get --prefix --keys-only books/slots/").split_whitespace().count() > 12 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    for kept in [0, 1, 40, 49] {
        assert_eq!(anchor.read(kept).await, Ok(Some(text(kept))));
    }
    for dropped in [2, 39] {
        assert!(anchor.read(dropped).await.unwrap_err().message.contains("no longer keeps"));
        assert!(anchor.claim(dropped, text("late")).await.is_err());
    }
    assert_eq!(anchor.last(0).await, Ok(Some(49)));
    let early = Command::new("etcdctl")
        .args(["--endpoints", &etcd.addresses()[0], "get", "books/last", "--rev=5"])
        .output();
    assert!(String::from_utf8_lossy(&early.unwrap().stderr).contains("compacted"));
}

#[tokio::test]
async fn an_anchor_that_was_shortened_changed_or_made_again_is_not_taken_for_sound() {
    let etcd = EtcdCluster::start();
    let anchor = patient(&etcd.location("books"));
    fill(&*anchor, 0..5).await;
    let place = anchor.place().await.unwrap();

    etcd.control(&format!("del books/slots/{:020}", 4));
    assert_eq!(anchor.read(4).await.unwrap_err().kind, Damaged);
    assert_eq!(anchor.claim(4, text("again")).await.unwrap_err().kind, Damaged);
    etcd.control(&format!("put books/slots/{:020} RBETCD01-and-then-some-other-bytes", 3));
    assert_eq!(anchor.read(3).await.unwrap_err().kind, Damaged);
    etcd.control("put books/last 1");
    assert_eq!(anchor.claim(2, text("again")).await.unwrap_err().kind, Damaged);

    etcd.control("del --prefix books/");
    assert_eq!(anchor.claim(5, text(5)).await, Ok(Claim::NoPredecessor));
    assert_eq!(anchor.place().await.unwrap_err().kind, Damaged);
    fill(&*anchor, 0..5).await;
    assert_ne!(anchor.place().await.unwrap(), place);
}

#[tokio::test]
async fn members_of_two_clusters_are_not_taken_for_one() {
    let (mut first, mut second) = (EtcdCluster::start(), EtcdCluster::start());
    let both = format!("etcd://{},{}/books", first.addresses()[0], second.addresses()[0]);
    let anchor = patient(&both.parse().unwrap());
    second.kill_member(0);
    fill(&*anchor, 0..2).await;
    first.kill_member(0);
    second.start_member(0);
    assert_eq!(anchor.last(0).await.unwrap_err().kind, Misconfigured);
}

/// Whichever cluster answered first was once the only one to be heard, for good.
#[tokio::test]
async fn a_stray_member_that_answers_first_does_not_shut_out_the_others() {
    let (mut sound, stray) = (EtcdCluster::start(), EtcdCluster::start());
    fill(&*patient(&sound.location("books")), 0..2).await;
    let members = [&stray.addresses()[..1], &sound.addresses()[1..]].concat().join(",");
    let mixed: Location = format!("etcd://{members}/books").parse().unwrap();
    let early = patient(&mixed);
    (1..3).for_each(|member| sound.kill_member(member));
    assert!(early.place().await.is_err());
    (1..3).for_each(|member| sound.start_member(member));
    fill(&*patient(&sound.location("books")), 2..3).await;
    sound.control("endpoint health");
    fill(&*early, 3..6).await;
    fill(&*patient(&mixed), 6..9).await;
}

#[tokio::test]
async fn a_snapshot_that_is_restored_with_the_old_token_is_told_from_a_restart() {
    let mut etcd = EtcdCluster::start();
    let anchor = patient(&etcd.location("books"));
    let note = async |newest| while anchor.note_servers(newest).await.is_err() {};
    fill(&*anchor, 0..2).await;
    note(1).await;
    fill(&*anchor, 2..60).await;
    etcd.save_snapshot();
    fill(&*anchor, 60..62).await;
    (0..3).for_each(|member| etcd.kill_member(member));
    (0..3).for_each(|member| etcd.start_member(member));
    assert_eq!(anchor.was_rebuilt().await, Ok(false));

    etcd.restore_snapshot();
    assert_eq!(anchor.was_rebuilt().await, Ok(true));
    note(61).await;
    assert_eq!(anchor.was_rebuilt().await, Ok(true));
    note(1).await;
    assert_eq!(anchor.was_rebuilt().await, Ok(false));
}

/// An earlier release made no note, and a user that is denied `Status` can make none of the log.
#[tokio::test]
async fn a_restored_snapshot_with_no_note_of_the_log_does_not_pass() {
    let mut etcd = EtcdCluster::start();
    let anchor = patient(&etcd.location("books"));
    fill(&*anchor, 0..2).await;
    etcd.save_snapshot();
    fill(&*anchor, 2..4).await;
    etcd.restore_snapshot();
    assert_eq!(anchor.was_rebuilt().await, Ok(true));
    while anchor.note_servers(1).await.is_err() {}
    assert_eq!(anchor.was_rebuilt().await, Ok(false));
}

/// Here it is the removal that is denied, which comes before the compaction.
#[tokio::test]
async fn a_refusal_to_free_old_slots_is_reported() {
    let etcd = EtcdCluster::start_with(&["--bcrypt-cost=4".into()], &[]);
    for words in [
        "user add root:madeuproot",
        "user add ledger:madeupword",
        "role add books",
        "role grant-permission books readwrite books/last",
        "role grant-permission books --prefix readwrite books/slots/",
        "user grant-role ledger books",
        "auth enable",
    ] {
        etcd.control(words);
    }
    let Location::Etcd(url) = etcd.location("books") else { unreachable!() };
    let client = url.open(&access(&[("ETCDCTL_USER", "ledger:madeupword")])).unwrap();
    let anchor: Arc<dyn Slots> = Arc::new(EtcdSlots::keeping(2, client));
    fill(&Patient(anchor.clone()), 0..6).await;
    let refusal = loop {
        match anchor.refused_upkeep() {
            Some(refusal) => break refusal,
            None => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    };
    assert_eq!(refusal.kind, Denied);
}

#[tokio::test]
async fn a_full_etcd_says_so() {
    let etcd = EtcdCluster::start_with(&["--quota-backend-bytes=500000".into()], &[]);
    let full = patient(&etcd.location("books")).claim(0, noise(1, 900_000)).await.unwrap_err();
    assert!(full.kind == Full && full.message.contains("disarm"), "{full}");
}

#[tokio::test]
async fn a_user_needs_its_password_and_the_prefix_and_outlasts_its_token() {
    let etcd = EtcdCluster::start_with(&["--bcrypt-cost=4".into()], &[]);
    for words in [
        "user add root:madeuproot",
        "user add ledger:madeupword",
        "role add books",
        "role grant-permission books --prefix readwrite books/",
        "user grant-role ledger books",
        "auth enable",
    ] {
        etcd.control(words);
    }
    let open = |prefix, user| {
        Patient(etcd.location(prefix).slots(&access(&[("ETCDCTL_USER", user)])).unwrap())
    };
    for (prefix, user) in [("books", ""), ("books", "ledger:madeup"), ("b", "ledger:madeupword")] {
        let refusal = open(prefix, user).claim(0, text(0)).await.unwrap_err();
        assert!(refusal.kind == Denied && refusal.message.contains("ETCDCTL_USER"), "{refusal}");
        assert!(!refusal.message.contains("madeup"), "{refusal}");
    }
    let anchor = open("books", "ledger:madeupword");
    fill(&anchor, 0..2).await;
    etcd.control("--user root:madeuproot auth disable");
    etcd.control("auth enable");
    fill(&anchor, 2..4).await;
    // Clients get their passwords before etcd asks for any, or turning that on would be an outage.
    etcd.control("--user root:madeuproot auth disable");
    fill(&open("books", "ledger:madeupword"), 4..5).await;
    fill(&anchor, 5..6).await;
    etcd.control("auth enable");
    fill(&anchor, 6..7).await;
}

#[tokio::test]
async fn a_lowered_limit_on_requests_is_named_and_not_waited_out() {
    let etcd = EtcdCluster::start_with(&["--max-request-bytes=100000".into()], &[]);
    // etcd refuses the first itself, and its gRPC library the second.
    for bytes in [200_000, 900_000] {
        let refusal = patient(&etcd.location("books")).claim(0, noise(1, bytes)).await.unwrap_err();
        assert!(refusal.message.contains("--max-request-bytes"), "{refusal}");
        assert_eq!(refusal.kind, Misconfigured);
    }
}

#[tokio::test]
async fn over_tls_each_side_checks_the_other() {
    let folder = tempfile::tempdir().unwrap();
    let [certificate, key, stranger] =
        ["certificate", "key", "stranger"].map(|it| folder.path().join(it).display().to_string());
    let made = || rcgen::generate_simple_self_signed([EtcdCluster::host()]).unwrap();
    let own = made();
    std::fs::write(&certificate, own.cert.pem()).unwrap();
    std::fs::write(&key, own.signing_key.serialize_pem()).unwrap();
    std::fs::write(&stranger, made().cert.pem()).unwrap();
    let etcd = start_with_tls(&certificate, &key);
    let mut variables =
        [("ETCDCTL_CACERT", &*certificate), ("ETCDCTL_CERT", &certificate), ("ETCDCTL_KEY", &key)];
    let open = |variables: &[_]| etcd.location("books").slots(&access(variables));
    fill(&Patient(open(&variables).unwrap()), 0..2).await;

    for (given, named) in [(0, "ETCDCTL_CACERT"), (1, "ETCDCTL_CERT")] {
        let refusal = open(&variables[..given]).unwrap().last(0).await.unwrap_err();
        assert!(refusal.message.contains(named), "{refusal}");
    }
    assert!(open(&variables[1..]).is_err(), "it would have sent in the clear");
    variables[0].1 = &stranger;
    assert!(open(&variables).unwrap().last(0).await.is_err());
}

fn calls_at(address: &str, method: &str) -> u64 {
    use std::io::{Read, Write};
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    let name = format!(r#"grpc_server_started_total{{grpc_method="{method}""#);
    let line = metrics.lines().find(|line| line.starts_with(&name)).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

/// etcd hashes the password for each login, even for one that its caller has dropped.
#[tokio::test]
async fn many_first_calls_share_one_login_at_each_member() {
    let etcd = EtcdCluster::start();
    ["user add root:madeuproot", "auth enable"].iter().for_each(|words| _ = etcd.control(words));
    let slots = etcd.location("books").slots(&access(&[("ETCDCTL_USER", "root:madeuproot")]));
    let anchor = Patient(slots.unwrap());
    for last in futures::future::join_all((0..16).map(|_| anchor.last(0))).await {
        assert_eq!(last, Ok(None));
    }
    etcd.addresses().iter().for_each(|member| assert!(calls_at(member, "Authenticate") <= 1));
}

/// Each once went to every member, which made 400 calls a second under users' proofs.
#[tokio::test]
async fn a_glance_asks_one_member_and_another_once_that_is_gone() {
    let mut etcd = EtcdCluster::start();
    let location = etcd.location("books");
    fill(&*patient(&location), 0..2).await;
    let anchor = anchor(&location);
    let calls =
        |etcd: &EtcdCluster| Vec::from_iter(etcd.addresses().iter().map(|it| calls_at(it, "Txn")));
    let answered_glances = async |count| {
        let mut answered = 0;
        while answered < count {
            // An election can come at any time.
            let Ok(found) = anchor.glance_at(1).await else { continue };
            assert_eq!(found, Some(text(1)));
            answered += 1;
        }
    };
    let before: u64 = calls(&etcd).iter().sum();
    answered_glances(100).await;
    let after = calls(&etcd);
    assert!(after.iter().sum::<u64>() - before < 200, "{before}, and then {after:?}");

    etcd.kill_member((0..3).max_by_key(|member| after[*member]).unwrap());
    timeout(Duration::from_secs(60), answered_glances(1)).await.unwrap();
}

#[tokio::test]
async fn a_renewed_certificate_is_read_once_the_old_one_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let [accepted, accepted_key, own, own_key] = ["accepted", "accepted-key", "own", "own-key"]
        .map(|it| folder.path().join(it).display().to_string());
    for (certificate, key) in [(&accepted, &accepted_key), (&own, &own_key)] {
        let made = rcgen::generate_simple_self_signed([EtcdCluster::host()]).unwrap();
        std::fs::write(certificate, made.cert.pem()).unwrap();
        std::fs::write(key, made.signing_key.serialize_pem()).unwrap();
    }
    let etcd = start_with_tls(&accepted, &accepted_key);
    let variables =
        [("ETCDCTL_CACERT", &*accepted), ("ETCDCTL_CERT", &own), ("ETCDCTL_KEY", &own_key)];
    let anchor = etcd.location("books").slots(&access(&variables)).unwrap();
    assert!(anchor.last(0).await.is_err());

    std::fs::copy(&accepted, &own).unwrap();
    std::fs::copy(&accepted_key, &own_key).unwrap();
    let waited =
        tokio::time::timeout(std::time::Duration::from_secs(60), Patient(anchor).last(0)).await;
    assert_eq!(waited, Ok(Ok(None)));
}

/// Servers and clients share the one certificate.
fn start_with_tls(certificate: &str, key: &str) -> EtcdCluster {
    let flags = |names: [&str; 3]| {
        let files = [certificate, certificate, key];
        Vec::from_iter(names.iter().zip(files).map(|(name, file)| format!("--{name}={file}")))
    };
    EtcdCluster::start_with(
        &flags(["trusted-ca-file", "cert-file", "key-file"]),
        &flags(["cacert", "cert", "key"]),
    )
}
