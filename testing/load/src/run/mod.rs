//! One run of the main job against a cluster, here or elsewhere.
//!
//! [`batches`] and [`proofs`] make the load, [`cosigning`] follows each root through the auditors,
//! and [`final_checks`] checks what is left when it stops. [`proofs_only`] is for a run that submits nothing.

mod batches;
mod connection;
mod cosigning;
mod distance;
mod final_checks;
mod load;
mod proofs;
mod proofs_only;
mod sender;
mod shared;
mod timetable;
mod whole_check;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rootbook_admin::Cluster;
use rootbook_client::prove::ProofServer;
use rootbook_client::status::status;
use rootbook_exchange::{Exchange, Outcome};
use rootbook_protocol::{BatchId, BatchNumber, Root};
use rootbook_rpc::{NodeStatus, State, Transport};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use self::load::Schedule;
pub use self::load::{Form, Load};
use self::sender::BatchSender;
use self::shared::{Shared, Waiting};
pub(crate) use self::timetable::{Moments, Timetable};
use crate::oracle::Oracle;
use crate::recipe::Recipe;
use crate::report::{Backlog, Latency, Percentiles, Report, Second};
use crate::tally::Tally;

/// Time to make the first batches before they are due, for each 100,000 rows.
const LEAD: Duration = Duration::from_millis(100);
const LEAD_A_CONNECTION: Duration = Duration::from_micros(500);
/// How long the cluster gets, after the load stops, to finish what it was given.
const DRAIN: Duration = Duration::from_secs(30);
const STATUS_PAUSE: Duration = Duration::from_millis(700);

/// Dropping it stops the load.
pub struct Run {
    shared: Arc<Shared>,
    user_tallies: Vec<Arc<Mutex<Tally>>>,
    total: Tally,
    /// The backlog at each second of the load.
    backlogs: Vec<u64>,
    /// Proofs that were checked before the load's time was up.
    timely_proofs: u64,
    seconds: u32,
    _stop: DropGuard,
}

impl Run {
    /// Starts the load on a running cluster that [`found`](crate::found) made, carrying on from
    /// the batches of earlier runs.
    pub async fn start(cluster: &Cluster, load: Load) -> Result<Self> {
        load.validate()?;
        let max_rows = cluster.max_rows()?;
        ensure!(
            load.traffic.changes <= max_rows,
            "this cluster takes at most {max_rows} rows in a batch"
        );
        let mut recipe = Recipe::read(cluster.path())?;
        let servers = chosen_servers(cluster, &load.servers)?;
        let bare = load.bare.as_deref().map(|url| cluster.proof_server_at(url)).transpose()?;
        ensure!(!servers.is_empty(), "the main job needs a proof server");
        let transport = cluster.transport()?;
        let exchange = Exchange::open(cluster.path())?;
        let (mut head, nodes) = seen_head(&transport).await?;
        if load.proofs_only {
            recipe.expect(load.traffic);
        } else {
            head = settle(head, &exchange).await?;
            recipe.continue_with(head.batch, load.traffic);
            recipe.write(cluster.path())?;
        }
        let ahead = if load.proofs_only { proofs_only::MODEL_LEAD } else { 0 };
        let (modelled, ahead) = load.batch.map_or((head.batch, ahead), |batch| (batch, 0));
        let replay = move || recipe.replay(modelled, ahead).map(|model| (model, recipe));
        let (model, recipe) = tokio::task::spawn_blocking(replay).await??;
        let mut oracle = match load.proofs_only {
            true => Oracle::of_others_batches(model, cluster.trust()?),
            false => Oracle::new(model, cluster.trust()?),
        };
        oracle.links_expire = cluster.links_expire()?;
        oracle.observe_root(head.batch, head.root, "the ledger").map_err(anyhow::Error::msg)?;

        let opened = if load.keeps_connections() { load.connections() } else { 0 };
        let connecting = LEAD_A_CONNECTION * opened * servers.len() as u32;
        let making = LEAD * (1 + load.backlog) * (1 + load.traffic.changes / 100_000);
        let first_rows = if load.streamed { load.interval() } else { Duration::ZERO };
        let schedule = Schedule::new(&load, head.batch, making + connecting + first_rows)?;
        let last = schedule.last;
        let all = || BatchNumber::each(head.batch + 1..=last).collect();
        let shared = Arc::new(Shared {
            load,
            schedule,
            oracle,
            servers,
            published: watch::Sender::new(head.batch),
            waiting: Mutex::new(Waiting { published: all(), cosigned: all(), audited: all() }),
            saved_at: Mutex::default(),
            proved_at: Mutex::default(),
            nodes: Mutex::new(nodes),
            tally: Mutex::default(),
            tasks: TaskTracker::new(),
            stop: CancellationToken::new(),
        });
        let _stop = shared.stop.clone().drop_guard();
        if shared.load.proofs_only && shared.load.batch.is_none() {
            proofs_only::start(&shared, recipe);
        } else if !shared.load.proofs_only {
            let watching = watch_nodes(shared.clone(), transport);
            tokio::spawn(shared.stop.clone().run_until_cancelled_owned(watching));
            exchange.warm_up();
            let (folder, program) = (cluster.path().into(), shared.load.program.clone());
            let batch_sender = BatchSender { exchange, folder, program };
            batches::start(&shared, batch_sender, head.id.0 - head.batch.0);
        }
        let user_tallies = proofs::start(&shared, bare)?;
        shared.tasks.close();
        Ok(Self {
            shared,
            user_tallies,
            total: Tally::default(),
            backlogs: Vec::new(),
            timely_proofs: 0,
            seconds: 0,
            _stop,
        })
    }

    /// Waits for the next second to end, and says what happened in it. After the load, seconds
    /// go on for as long as the cluster has work left.
    pub async fn next_second(&mut self) -> Option<Second> {
        let Shared { load, schedule, tasks, stop, .. } = &*self.shared;
        let elapsed = Duration::from_secs(self.seconds.into());
        let end = schedule.start + elapsed + Duration::from_secs(1);
        if stop.is_cancelled() || elapsed >= load.duration() + DRAIN {
            return None;
        } else if elapsed < load.duration() {
            sleep_until(end.into()).await;
        } else if timeout_at(end.into(), tasks.wait()).await.is_ok() {
            return None;
        }

        self.seconds += 1;
        // A batch may close at this very instant, and has had no time yet.
        let backlog = self.shared.backlog(end - Duration::from_nanos(1));
        let tally = self.collect();
        if self.seconds <= self.shared.load.seconds {
            self.backlogs.push(backlog);
            self.timely_proofs += tally.counts.proofs;
        }
        let (batch, root) = self.published();
        let nodes = self.shared.nodes.lock().clone();
        let times = Percentiles::of(&tally);
        Some(Second {
            second: self.seconds,
            batch,
            root,
            backlog,
            counts: tally.counts,
            times,
            nodes,
        })
    }

    /// The newest batch that the ledger has called saved, and its root.
    pub fn published(&self) -> (BatchNumber, Root) {
        let batch = self.shared.published();
        (batch, self.shared.oracle.root(batch).expect("a saved batch came with its root"))
    }

    pub(crate) fn timetable(&self) -> Timetable {
        Timetable(self.shared.clone())
    }

    /// All that has happened up to the last [`next_second`](Self::next_second).
    pub fn so_far(&self) -> &Tally {
        &self.total
    }

    /// Lets the load run to its end, then checks the window and the final root.
    pub async fn finish(mut self) -> Report {
        while self.next_second().await.is_some() {}
        let shared = self.shared.clone();
        shared.stop.cancel();
        shared.tasks.wait().await;
        shared.give_up();

        let (batch, root) = self.published();
        // Whoever submits makes these checks, once the ledger stands still.
        let (provable_roots, entries) = if shared.load.proofs_only {
            (None, None)
        } else {
            let proved = final_checks::prove_window(&shared, batch).await;
            final_checks::check_chain(&shared);
            match shared.load.skip_final_root {
                true => (Some(proved), None),
                false => (Some(proved), Some(final_checks::check_root(&shared, batch).await.count)),
            }
        };
        self.collect();
        let by_leader = self.total.published_by_leader.iter();
        Report {
            form: shared.load.form(),
            accounts: shared.oracle.model.books().accounts,
            published_by_leader: by_leader
                .map(|(name, times)| (name.clone(), Latency::of(times)))
                .collect(),
            rejections: shared.load.reject_every.map(|_| Latency::of(&self.total.rejected)),
            seconds: shared.load.seconds,
            auditors: shared.live_auditors().len(),
            batch,
            root,
            entries,
            provable_roots,
            proofs_a_second: self.timely_proofs / u64::from(shared.load.seconds.max(1)),
            counts: self.total.counts,
            times: Percentiles::of(&self.total),
            backlog: Backlog::of(&self.backlogs),
            wrong_answers: self.total.wrong_answers,
            troubles: self.total.troubles,
            is_bare: shared.load.bare.is_some(),
        }
    }

    /// Moves what has been counted since the last call into the total, and returns it.
    fn collect(&mut self) -> Tally {
        let mut news = std::mem::take(&mut *self.shared.tally.lock());
        for tally in &self.user_tallies {
            let taken = std::mem::take(&mut *tally.lock());
            news += &taken;
        }
        self.total += &news;
        news
    }
}

#[derive(Clone, Copy)]
struct Head {
    batch: BatchNumber,
    id: BatchId,
    root: Root,
}

async fn seen_head(transport: &Transport) -> Result<(Head, Vec<NodeStatus>)> {
    let seen = status(transport).await;
    let known =
        || Some(Head { batch: seen.batch?, id: seen.id?, root: seen.root.as_ref()?.parse().ok()? });
    let head = known().context("no node of the cluster answers; start it with `rootbook up`")?;
    Ok((head, seen.nodes))
}

/// The ledger's newest batch, once nothing that an earlier run submitted can still be saved.
async fn settle(mut head: Head, exchange: &Exchange) -> Result<Head> {
    loop {
        match exchange.outcome(head.id.0 + 1).await {
            Outcome::Saved { batch, root } => {
                head = Head { batch: BatchNumber(batch), id: BatchId(head.id.0 + 1), root }
            }
            Outcome::Rejected(_) => break,
            Outcome::Unknown { cause } => bail!("the ledger does not answer: {cause}"),
        }
    }
    ensure!(head.id.0 >= head.batch.0, "the ledger has batches that `bench cluster` did not make");
    Ok(head)
}

/// Keeps [`Shared::nodes`] fresh. No honest node halts, or gives a batch another root.
async fn watch_nodes(shared: Arc<Shared>, transport: Transport) {
    let mut reported = BTreeSet::new();
    loop {
        sleep(STATUS_PAUSE).await;
        let nodes = status(&transport).await.nodes;
        for node in &nodes {
            let root = node.root.as_ref().and_then(|root| root.parse().ok());
            let checked = match (node.state, node.batch.zip(root)) {
                (State::Halted, _) => {
                    Err(format!("{} halted: {}", node.name, node.detail.as_deref().unwrap_or("")))
                }
                (_, Some((batch, root))) => shared.oracle.observe_root(batch, root, &node.name),
                (_, None) => Ok(()),
            };
            if let Err(what) = checked
                && reported.insert(node.name.clone())
            {
                shared.record(|tally| tally.wrong(what));
            }
        }
        *shared.nodes.lock() = nodes;
    }
}

/// Those with `names`, or all if there are none.
fn chosen_servers(cluster: &Cluster, names: &[String]) -> Result<Vec<ProofServer>> {
    if names.is_empty() {
        return proof_servers(cluster);
    }
    let all: BTreeMap<_, _> = cluster.proof_servers()?.into_iter().collect();
    let find = |name: &String| {
        all.get(name).cloned().with_context(|| format!("--servers: no proof server is {name:?}"))
    };
    names.iter().map(find).collect()
}

pub(crate) fn proof_servers(cluster: &Cluster) -> Result<Vec<ProofServer>> {
    Ok(cluster.proof_servers()?.into_iter().map(|(_, server)| server).collect())
}
