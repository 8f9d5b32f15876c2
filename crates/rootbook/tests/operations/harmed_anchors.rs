//! A bucket's anchor that is emptied, copied, shortened or left behind. The operator does only what
//! the messages say.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rootbook_objects::{Creation, Objects, S3Server};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::anchor::{PREFIX, assert_held_up, put_everything_back, running_on};
use crate::backup::{restore, resume};
use crate::lost_majority::kill;
use crate::shell::{Shell, own_ports};
use crate::site::{LEDGERS, SMALL, Site};
use crate::stores::{start_ledger, stop_ledger, wait_for_checkpoints, wait_until_ledger_says};

/// The ledger's store, as a careless tool would reach it.
struct Bucket {
    objects: Arc<dyn Objects>,
    runtime: Runtime,
}

impl Bucket {
    fn of(server: &S3Server) -> Self {
        let objects = server.location(PREFIX).objects(&server.access()).unwrap();
        Self { objects, runtime: Runtime::new().unwrap() }
    }

    fn slots(&self) -> Vec<String> {
        self.runtime.block_on(self.objects.list("anchor/", None, 1000)).unwrap()
    }

    /// Gives what they held.
    fn remove(&self, names: &[String]) -> Vec<Vec<u8>> {
        let take = async |name: &String| {
            let bytes = self.objects.read(name).await.unwrap().unwrap();
            self.objects.remove(name).await.unwrap();
            bytes.to_vec()
        };
        names.iter().map(|name| self.runtime.block_on(take(name))).collect()
    }

    fn create(&self, name: &str, bytes: Vec<u8>) {
        let creation = self.runtime.block_on(self.objects.create(name, bytes.into()));
        assert_eq!(creation.unwrap(), Creation::Created);
    }
}

/// What `message` quotes last.
fn advice_in(message: &str) -> &str {
    message.rsplit('`').nth(1).expect(message).trim_start_matches("rootbook ")
}

/// As on the operator's machine, which has no ledger node's data.
fn run_without_the_disks(site: &Site, line: &str) {
    LEDGERS.iter().for_each(|name| site.rename(&format!("c/{name}/data"), name));
    site.shell.run(&format!("{line} -c c")).succeeds();
    LEDGERS.iter().for_each(|name| site.rename(name, &format!("c/{name}/data")));
}

fn do_as_the_status_says(site: &Site) {
    wait_until_ledger_says(site, "stop the ledger nodes and run");
    let status = site.status();
    stop_ledger(site);
    run_without_the_disks(site, advice_in(status[0]["detail"].as_str().unwrap()));
    start_ledger(site);
    site.assert_sound();
}

#[test]
fn an_emptied_anchor_and_then_a_copy_in_its_place_are_not_taken_for_it() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    let bucket = Bucket::of(&server);
    let names = bucket.slots();
    let copies = bucket.remove(&names);
    assert_held_up(&site, "c", "kim,BTC,1", "anchor found --lost");

    stop_ledger(&site);
    bucket.remove(&bucket.slots());
    // A bucket dates its objects in whole seconds.
    std::thread::sleep(Duration::from_secs(1));
    names.iter().zip(copies).for_each(|(name, bytes)| bucket.create(name, bytes));
    start_ledger(&site);
    assert_held_up(&site, "c", "kim,BTC,1", "a copy of the anchor");
    do_as_the_status_says(&site);
}

/// With a stopped ledger at batch 6, and an anchor that ends at batch 1.
fn shortened(server: &S3Server) -> Site {
    let site = running_on(server, SMALL);
    let bucket = Bucket::of(server);
    let kept = bucket.slots().len();
    site.pay(5);
    site.wait_until_level();
    wait_for_checkpoints(&site, bucket.slots().len() as u64 - 1);
    stop_ledger(&site);
    bucket.remove(&bucket.slots()[kept..]);
    site
}

/// `--lost` once answered that the anchor was sound, and there was no other way on.
#[test]
fn a_shortened_anchor_is_given_up_on_a_nodes_word() {
    let server = S3Server::start();
    let site = shortened(&server);
    site.shell.run("anchor found -c c").fails_with("emptied or put back");
    start_ledger(&site);
    do_as_the_status_says(&site);
    stop_ledger(&site);
    site.shell.run("anchor found -c c --lost --lacks 2").fails_with("it has slot 2");
}

/// As MinIO with half of its servers, it takes no write, and hides the objects in `unseen`.
fn without_a_quorum(server: &S3Server, runtime: &Runtime, unseen: &'static str) -> SocketAddr {
    let port = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (address, server) = (port.local_addr().unwrap(), server.address());
    let serve = move |near: TcpStream| async move {
        let (mut near, mut head) = (BufReader::new(near), String::new());
        while near.read_line(&mut head).await? > 2 {}
        let (status, code) = match head.starts_with("GET") {
            false => (503, "SlowDownWrite"),
            true if head.contains(unseen) => (404, "NoSuchKey"),
            true => {
                let mut far = TcpStream::connect(server).await?;
                let head = head.replacen("\r\n", "\r\nconnection: close\r\n", 1);
                far.write_all(head.as_bytes()).await?;
                return tokio::io::copy(&mut far, &mut near).await.map(drop);
            }
        };
        let body = format!("<Error><Code>{code}</Code></Error>");
        let fields = format!("connection: close\r\ncontent-length: {}", body.len());
        near.write_all(format!("HTTP/1.1 {status} X\r\n{fields}\r\n\r\n{body}").as_bytes()).await
    };
    runtime.spawn(async move {
        while let Ok((near, _)) = port.accept().await {
            tokio::spawn(serve(near));
        }
    });
    address
}

#[test]
fn a_bucket_that_takes_no_write_is_not_believed_to_lack_anything() {
    let (server, runtime) = (S3Server::start(), Runtime::new().unwrap());
    for (prefix, init, unseen, flags, doubted) in [
        ("one", "", "/anchor/", "--lost", "may still have the anchor"),
        ("two", "--anchor apart", "/recent/", "", "may still have more history"),
    ] {
        let mut shell = Shell::new();
        shell.set_variables(server.variables());
        let store = server.location(prefix);
        let init = format!("--store {store} --base-port {} {init}", own_ports());
        shell.run(&format!("init c --genesis books.csv {SMALL} {init}")).succeeds();
        let proxy = without_a_quorum(&server, &runtime, unseen);
        shell.set_variables(S3Server::variables_through(proxy));
        shell.run(&format!("anchor found -c c --store next {flags}")).fails_with(doubted);
    }
}

#[test]
fn a_shortened_anchor_is_given_up_on_the_word_of_a_restore() {
    let server = S3Server::start();
    let site = shortened(&server);
    LEDGERS.iter().for_each(|name| site.rename(&format!("c/{name}/data"), name));
    let refused = restore(&site, "");
    refused.fails_with("the anchor lacks batch 6");
    site.shell.run(&format!("{} -c c", advice_in(&refused.stderr))).succeeds();
    resume(&site, "");
}

/// With a survivor it once never read the store, and the next batch got a second header.
#[test]
fn the_store_objects_to_an_anchor_that_lagged_with_the_only_survivors() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    let bucket = Bucket::of(&server);
    let lagging = ["ledger-3", "relay-1", "prover-1", "auditor-1"];
    site.wait_until_level();
    let (kept, seen) = (bucket.slots().len(), site.shell.read("c/exchange/seen"));
    kill(&site, &lagging);
    site.pay(3);
    site.wait_until_stored();
    for name in &LEDGERS[..2] {
        kill(&site, &[name]);
        site.rename(&format!("c/{name}/data"), name);
    }
    site.shell.write("c/exchange/seen", seen);
    bucket.remove(&bucket.slots()[kept..]);
    site.start("ledger-3");
    site.shell.wait_for_node("ledger-3", "joining", None);
    site.shell.run("restore -c c").fails_with("the anchor lacks batch 4");
}

/// Both commands once took the gap for the end, and wrote their marker into it.
#[test]
fn a_run_of_lost_slots_is_not_taken_for_the_end() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    let bucket = Bucket::of(&server);
    let kept = bucket.slots().len();
    put_everything_back(&site, || site.pay(16));
    stop_ledger(&site);
    let slots = bucket.slots();
    bucket.remove(&slots[kept..slots.len() - 3]);

    restore(&site, "").fails_with("rootbook anchor found");
    site.shell.run("anchor found -c c").succeeds();
    start_ledger(&site);
    assert_held_up(&site, "c", "eve,BTC,9", "up to batch 17 with id 17");
}

/// Both commands once went on from the closed anchor, and batch 2 was signed again.
#[test]
fn machines_that_go_back_to_before_a_move_of_the_anchor_are_led_to_the_next() {
    let server = S3Server::start();
    let site = running_on(&server, SMALL);
    let shell = &site.shell;
    put_everything_back(&site, || {
        stop_ledger(&site);
        shell.run(&format!("anchor found -c c --store {}", server.location("next"))).succeeds();
        start_ledger(&site);
        site.pay(1);
    });
    assert_held_up(&site, "c", "eve,BTC,9", "another anchor");
    stop_ledger(&site);
    restore(&site, "").fails_with("Run `rootbook anchor found`");
    let refused = shell.run("anchor found -c c");
    refused.fails_with("the anchor was moved before");
    shell.run(&format!("anchor found -c c {}", advice_in(&refused.stderr))).succeeds();
    resume(&site, "--batch paid.csv");
}
