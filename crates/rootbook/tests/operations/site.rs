//! A cluster whose nodes start and stop one by one, and an exchange that keeps it busy.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rootbook_admin::Cluster;
use rootbook_protocol::BatchId;
use rustix::process::Signal;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::released;
use crate::shell::{Ran, Shell, eventually, send};

pub const THIS_BUILD: &str = env!("CARGO_BIN_EXE_rootbook");
pub const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];
/// Four slices, since each costs a few syncs wherever it is copied.
pub const SMALL: &str = "--provers 1 --relays 1 --auditors 1 --slice-bits 2 --compute-threads 2";

/// Has the folder of each node that was copied out of the cluster folder.
const MACHINES: &str = "machines";

/// Each batch pays kim 1 BTC, so her balance is the batch's number.
pub struct Site {
    pub shell: Shell,
    running: RefCell<BTreeMap<String, Child>>,
    saved: Cell<u64>,
    /// The nodes that an earlier release was the last to run.
    outdated: RefCell<BTreeSet<String>>,
}

impl Site {
    pub fn running(flags: &str) -> Self {
        Self::run_by(THIS_BUILD, Shell::with_cluster(flags))
    }

    pub fn stopped(shell: Shell) -> Self {
        Self {
            shell,
            running: RefCell::default(),
            saved: Cell::new(0),
            outdated: RefCell::default(),
        }
    }

    pub fn run_by(program: impl AsRef<OsStr>, shell: Shell) -> Self {
        let site = Self::stopped(shell);
        site.nodes().iter().for_each(|name| site.start_with(&program, name, |_| {}));
        site.wait_until_level();
        site
    }

    pub fn nodes(&self) -> Vec<String> {
        self.status().iter().map(|node| node["name"].as_str().unwrap().to_owned()).collect()
    }

    pub fn status(&self) -> Vec<Value> {
        self.shell.run("status -c c --json").json(0)["nodes"].as_array().unwrap().clone()
    }

    pub fn start(&self, name: &str) {
        self.start_with(THIS_BUILD, name, |_| {});
    }

    /// `name` is a folder, from the cluster folder.
    pub fn start_with(
        &self,
        program: impl AsRef<OsStr>,
        name: &str,
        adjust: impl FnOnce(&mut Command),
    ) {
        match program.as_ref() == THIS_BUILD {
            true => self.outdated.borrow_mut().remove(name),
            false => self.outdated.borrow_mut().insert(name.into()),
        };
        let mut command = Command::new(program);
        let copied_out = Some(self.shell.path(MACHINES).join(name)).filter(|it| it.exists());
        let folder = copied_out.unwrap_or_else(|| self.shell.path("c").join(name));
        command.arg("node").arg(folder).stdin(Stdio::null());
        let log = self.shell.path(&format!("{}.log", name.replace(['/', '.'], "")));
        command.stderr(fs::File::options().create(true).append(true).open(log).unwrap());
        adjust(command.envs(self.shell.variables()));
        assert!(self.running.borrow_mut().insert(name.into(), command.spawn().unwrap()).is_none());
    }

    /// Returns the exit code.
    pub fn stop(&self, name: &str, signal: Signal) -> Option<i32> {
        let mut child = self.running.borrow_mut().remove(name).unwrap();
        send(&child, signal);
        child.wait().unwrap().code()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        send(&self.running.borrow()[name], signal);
    }

    /// Returns the exit code.
    pub fn wait_for_exit(&self, name: &str) -> Option<i32> {
        let ended = || self.running.borrow_mut().get_mut(name).unwrap().try_wait().unwrap();
        eventually(&format!("{name} ends"), || ended().is_some());
        self.running.borrow_mut().remove(name).unwrap().wait().unwrap().code()
    }

    /// Kills the ledger nodes, and moves their folders to `old/`.
    pub fn lose_ledger(&self, old: &str) {
        fs::create_dir(self.shell.path(old)).unwrap();
        for name in LEDGERS {
            self.stop(name, Signal::KILL);
            self.rename(&format!("c/{name}"), &format!("{old}/{name}"));
        }
    }

    pub fn rename(&self, from: &str, to: &str) {
        fs::rename(self.shell.path(from), self.shell.path(to)).unwrap();
    }

    pub fn copy(&self, from: &str, to: &str) {
        let paths = [from, to].map(|name| self.shell.path(name));
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    }

    /// As to a machine of its own, in place of all that was there. The cluster folder keeps no data.
    pub fn copy_out(&self, name: &str) {
        let script = format!(
            "mkdir -p {MACHINES} && rm -rf {MACHINES}/{name} && cp -R c/{name} {MACHINES} && rm -rf c/{name}/data c/{name}/genesis.json"
        );
        let copied =
            Command::new("sh").args(["-c", &script]).current_dir(self.shell.path("")).status();
        assert!(copied.unwrap().success());
    }

    /// With the ledger nodes stopped or idle.
    pub fn snapshot_store(&self) {
        self.copy("c/store", "old-store");
        self.pass_for_a_snapshot("old-store");
    }

    /// A snapshot of a disk keeps its files' births, so that nothing in it shows it to be a copy.
    pub fn pass_for_a_snapshot(&self, copied_store: &str) {
        let _none_before_a_start =
            fs::remove_file(self.shell.path(copied_store).join("anchor/births"));
    }

    /// An anchor that goes back with the disks leaves it to the witnesses to notice.
    pub fn put_store_back(&self) {
        // In one step, since running nodes write to it.
        let aside = tempfile::tempdir_in(self.shell.path("")).unwrap();
        fs::rename(self.shell.path("c/store"), aside.path().join("store")).unwrap();
        self.rename("old-store", "c/store");
    }

    /// As if the ledger, which is stopped, had been lost before it stored its later batches.
    pub fn unstore_after(&self, batch: u64) {
        let Ok(objects) = fs::read_dir(self.shell.path("c/store/recent/batches/000000/000")) else {
            return;
        };
        for object in objects.map(Result::unwrap) {
            if object.file_name().to_str().unwrap().parse().is_ok_and(|it: u64| it > batch) {
                fs::remove_file(object.path()).unwrap();
            }
        }
    }

    /// The followers then save no deltas for a restore, as on a disk with no room.
    pub fn lose_last_batches(&self) {
        for name in ["prover-1", "prover-2", "auditor-1"] {
            let folder = self.shell.path(&format!("c/{name}/data/last-batches"));
            // A node exits if it meets a folder that was removed. It gets a file in its place, since it
            // may be about to write there.
            eventually("the folder is gone", || {
                let aside = tempfile::tempdir_in(self.shell.path(".")).unwrap().keep();
                let _if_it_had_any = fs::rename(&folder, aside);
                !folder.parent().unwrap().exists() || fs::write(&folder, "").is_ok()
            });
        }
    }

    /// With nobody to fetch from, the proof server then shows its newest header, and has no entries.
    pub fn lose_provers_tree(&self) {
        self.stop("prover-1", Signal::TERM);
        fs::remove_dir_all(self.shell.path("c/prover-1/data/segments")).unwrap();
        self.lose_last_batches();
        self.start("prover-1");
        self.shell.wait_for_node("prover-1", "joining", None);
    }

    pub fn metrics(&self, name: &str) -> String {
        let cluster = Cluster::open(&self.shell.path("c")).unwrap();
        let scrape = async {
            let peer = cluster.transport().unwrap().peer(name);
            peer.get("/metrics").send().await.unwrap().bytes(1 << 20).await.unwrap()
        };
        String::from_utf8_lossy(&Runtime::new().unwrap().block_on(scrape)).into_owned()
    }

    /// The cluster folder, but for the nodes' data, whose files come and go while they run.
    pub fn copy_cluster(&self, to: &str) {
        let copy = format!("tar -C c --exclude=data -cf {to}.tar . && tar -C {to} -xf {to}.tar");
        let script = format!("mkdir {to} && {copy}");
        let copied =
            Command::new("sh").args(["-c", &script]).current_dir(self.shell.path("")).status();
        assert!(copied.unwrap().success());
    }

    pub fn saved(&self) -> u64 {
        self.saved.get()
    }

    pub fn set_saved(&self, batch: u64) {
        self.saved.set(batch);
    }

    pub fn pay(&self, batches: u64) {
        (0..batches)
            .for_each(|_| self.saved.set(pay(&self.shell, self.has_old_ledger(), self.saved())));
    }

    /// Until each node that runs is ready, at the newest batch.
    pub fn wait_until_level(&self) {
        eventually("every node is level", || {
            let is_awaited =
                |node: &&Value| self.running.borrow().contains_key(node["name"].as_str().unwrap());
            let is_level = |node: &Value| node["state"] == "ready" && node["batch"] == self.saved();
            self.status().iter().filter(is_awaited).all(is_level)
        });
    }

    pub fn wait_until_stored(&self) {
        eventually("every batch is stored", || {
            self.shell.run("status -c c --json").json(0)["stored"] == self.saved()
        });
    }

    /// And until each ledger node has noted on its disk that auditors follow it.
    pub fn wait_until_audited(&self) {
        self.wait_until_level();
        let is_aware = |name| self.shell.path(&format!("c/{name}/data/audited")).exists();
        eventually("the auditors are known of", || LEDGERS.into_iter().all(is_aware));
    }

    /// Until each ledger node has noted on its disk that the first relay and proof server are witnesses.
    pub fn wait_until_servers_are_witnesses(&self) {
        for (ledger, server) in LEDGERS.iter().flat_map(|it| [(it, "relay-1"), (it, "prover-1")]) {
            eventually("the server is known of", || !self.witness_marks(ledger, server).is_empty());
        }
    }

    pub fn witness_marks(&self, ledger: &str, server: &str) -> Vec<PathBuf> {
        let data = format!("c/{ledger}/data");
        let mut files = self.shell.list(&data);
        files.retain(|file| file.starts_with(&format!("witness-{server}")));
        files.iter().map(|file| self.shell.path(&data).join(file)).collect()
    }

    /// Until each follower answers, or has reported to a relay. Then a short `--timeout` of `restore`
    /// need not cover a start.
    pub fn wait_for_followers(&self) {
        let is_heard = |node: &Value| node["role"] == "ledger" || node["state"] != "down";
        eventually("every follower is heard", || self.status().iter().all(is_heard));
    }

    /// Does `task` while batches are saved and proved without a pause, none of which may fail.
    /// Returns their receipts.
    pub fn under_load(&self, task: impl FnOnce()) -> Vec<String> {
        struct Raised<'a>(&'a AtomicBool);
        impl Drop for Raised<'_> {
            fn drop(&mut self) {
                self.0.store(true, Relaxed);
            }
        }
        let (shell, mut saved, is_done) = (&self.shell, self.saved(), &AtomicBool::new(false));
        let prove = self.proving_command();
        let has_old_ledger = self.has_old_ledger();
        let (saved, receipts) = std::thread::scope(|scope| {
            let exchange = scope.spawn(move || {
                let mut receipts = Vec::new();
                loop {
                    let is_last = is_done.load(Relaxed);
                    saved = pay(shell, has_old_ledger, saved);
                    receipts.push(prove(shell, "prove -c c kim BTC").succeeds());
                    if is_last {
                        return (saved, receipts);
                    }
                    std::thread::sleep(Duration::from_millis(20));
                }
            });
            let even_on_a_panic = Raised(is_done);
            task();
            drop(even_on_a_panic);
            exchange.join().unwrap()
        });
        self.saved.set(saved);
        receipts
    }

    fn has_old_ledger(&self) -> bool {
        self.outdated.borrow().contains(LEDGERS[0])
    }

    /// Today's `prove` is handed out only once the proof servers are upgraded.
    pub fn proving_command(&self) -> fn(&Shell, &str) -> Ran {
        let is_early = self.outdated.borrow().iter().any(|name| name.starts_with("prover"));
        if is_early { released::run } else { Shell::run }
    }

    /// Everybody accepts one more batch, and a user can prove it.
    pub fn assert_sound(&self) {
        self.pay(1);
        self.wait_until_level();
        let receipt = self.proving_command()(&self.shell, "prove -c c kim BTC").json(0);
        assert_eq!(receipt["balance"], self.saved().to_string());
    }
}

fn pay(shell: &Shell, by_the_release: bool, saved: u64) -> u64 {
    let ran = if by_the_release {
        shell.write("payment.csv", "account,asset,change\nkim,BTC,1\n");
        released::run(shell, &format!("submit -c c payment.csv --id {} --json", saved + 1))
    } else {
        shell.submit(BatchId(saved + 1), "kim,BTC,1")
    };
    assert_eq!(ran.json(0)["batch"], saved + 1);
    saved + 1
}

impl Drop for Site {
    fn drop(&mut self) {
        for mut child in self.running.take().into_values() {
            let _already_gone = child.kill().and_then(|()| child.wait());
        }
    }
}
