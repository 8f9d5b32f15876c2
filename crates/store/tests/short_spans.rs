//! Keepers and their keeper nodes, with every size of block and many parts to each. A process has one
//! spacing, so these tests have a program of their own.

#[allow(dead_code, reason = "the other program uses the rest")]
#[path = "history/ledger.rs"]
mod ledger;
#[allow(dead_code, reason = "the other program uses the rest")]
#[path = "history/tended.rs"]
mod tended;

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_io::{Host, Inline, Job, Lane, Metrics, NoDisk, Workers};
use rootbook_model::LEDGER;
use rootbook_objects::{Faults, MemoryStore};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_store::{
    Helper, History, Keeper, Layer, Level, Made, Name, Owner, Policy, Share, Spacing,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::ledger::Ledger;
use crate::tended::{NO_SCRUB, QUICK_SCRUB, SECOND, Tended};

const SHORT: Spacing = Spacing { small: 8, medium: 16, snapshot: 32, large: 64, part_versions: 4 };
const CHORES: [&str; 4] = ["small_blocks", "medium_blocks", "large_blocks", "snapshots"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Manner {
    Sound,
    Away,
    /// It works, and its answer is lost.
    CutOff,
    /// It says that it is still working, for ever.
    Stuck,
    /// It does nothing, and says that all is done.
    Idle,
    /// It does the work, and gives wrong copies and hashes.
    Wrong,
    /// It has a copy of the store that lacks the newest batch.
    Elsewhere,
    /// It has a copy of the store with every batch, and with the blocks that a snapshot is made from.
    Replica,
}

struct Node {
    manner: Manner,
    helper: Helper,
    metrics: Metrics,
}

struct Dealing {
    tended: Tended,
    nodes: Vec<Node>,
    memory_bytes: u64,
}

#[async_trait]
impl Owner for Dealing {
    fn stored(&self) -> Option<BatchNumber> {
        self.tended.stored()
    }

    async fn trusts(&self, signed: &SignedHeader) -> bool {
        self.tended.trusts(signed).await
    }

    fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    fn keeper_nodes(&self) -> Vec<String> {
        (0..self.nodes.len()).map(|number| number.to_string()).collect()
    }

    async fn ask_keeper_node(&self, name: &str, share: &Share) -> Result<Made, String> {
        let node = &self.nodes[name.parse::<usize>().unwrap()];
        let work = async || node.helper.work_on(share).await.map_err(|it| it.to_string());
        match node.manner {
            Manner::Sound | Manner::Elsewhere | Manner::Replica => work().await,
            Manner::Away => Err("refused".into()),
            Manner::CutOff => work().await.and(Err("silent".into())),
            Manner::Stuck => pending().await,
            Manner::Idle => Ok(Made::default()),
            Manner::Wrong => {
                let mut made = json!(work().await?);
                made["copies"].as_array_mut().unwrap().fill(json!(9));
                made["cells"].as_array_mut().unwrap().fill(json!(["00".repeat(32), 2]));
                Ok(serde_json::from_value(made).unwrap())
            }
        }
    }
}

fn metric(metrics: &Metrics, name: &str) -> f64 {
    let text = Metrics::encode(&[metrics]);
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("rootbook_{name} ")));
    value.map_or(0.0, |value| value.parse().unwrap())
}

impl Node {
    fn shares(&self, chore: &str) -> f64 {
        metric(&self.metrics, &format!("keeper_shares_total{{chore=\"{chore}\"}}"))
    }
}

/// Its batches reach past a large block and a snapshot after that.
async fn filled(manners: &[Manner]) -> (MemoryStore, Dealing) {
    SHORT.choose();
    let ledger = Arc::new(Ledger::new(1, 3, 40, BatchNumber::GENESIS, BatchNumber(100)));
    let memory = MemoryStore::new(0);
    let tended = Tended::found(&ledger, memory.objects(), Policy::DEFAULT_KEEP_MS).await;
    tended.store_through(ledger.last() - 1).await;
    let old = memory.copy();
    tended.store_through(ledger.last()).await;
    let node = |&manner| {
        let host = Host::inline(NoDisk);
        let store = if manner == Manner::Elsewhere { &old } else { &memory };
        let helper =
            Helper::new(&host, History::new(store.objects(), LEDGER), QUICK_SCRUB, 1 << 30);
        Node { manner, helper, metrics: host.metrics }
    };
    let nodes = manners.iter().map(node).collect();
    (memory, Dealing { tended, nodes, memory_bytes: 1 << 30 })
}

async fn catch_up(host: &Host, owner: &Arc<Dealing>) {
    let history = owner.tended.history.clone();
    Keeper::new(host, history, owner.clone(), NO_SCRUB).catch_up().await.unwrap();
}

async fn tended_with(manners: &[Manner]) -> (BTreeMap<String, Bytes>, Arc<Dealing>) {
    let (memory, owner) = filled(manners).await;
    let owner = Arc::new(owner);
    memory.set_store_faults(Faults { delay: Duration::from_millis(1), ..Faults::default() });
    catch_up(&Host::inline(NoDisk), &owner).await;
    (memory.contents(), owner)
}

#[tokio::test(start_paused = true)]
async fn keeper_nodes_share_every_kind_of_job_and_make_what_one_keeper_does() {
    let (alone, _) = tended_with(&[]).await;
    let (shared, owner) = tended_with(&[Manner::Sound; 3]).await;
    assert!(shared == alone);
    for node in &owner.nodes {
        assert!(CHORES.iter().all(|chore| node.shares(chore) > 0.0));
    }
    assert_eq!(owner.tended.kept().await.policy.merged(), 64);
    assert!(owner.tended.names("kept/blocks/").await.len() > 8);
    owner.tended.check_all().await;
}

#[tokio::test(start_paused = true)]
async fn whatever_keeper_nodes_do_the_same_is_made() {
    use Manner::{Away, CutOff, Elsewhere, Idle, Sound, Stuck, Wrong};
    let (alone, _) = tended_with(&[]).await;
    for manners in [
        &[Away, CutOff][..],
        &[Idle],
        &[Wrong, Sound],
        &[Elsewhere],
        &[Stuck, Sound, Away, CutOff, Elsewhere],
    ] {
        let (shared, owner) = tended_with(manners).await;
        assert!(shared == alone, "{manners:?}");
        let mut elsewhere = owner.nodes.iter().filter(|node| node.manner == Elsewhere);
        assert!(elsewhere.all(|node| CHORES.iter().all(|chore| node.shares(chore) == 0.0)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_whose_parts_went_to_a_replica_is_made_again() {
    let (alone, _) = tended_with(&[]).await;
    let (memory, mut owner) = filled(&[Manner::Replica]).await;
    let replica = memory.copy();
    let (ahead, other) = filled(&[]).await;
    catch_up(&Host::inline(NoDisk), &Arc::new(other)).await;
    for (name, bytes) in ahead.contents() {
        if !replica.contents().contains_key(&name) {
            _ = replica.objects().create(&name, bytes).await.unwrap();
        }
    }
    let host = Host::inline(NoDisk);
    let helper = Helper::new(&host, History::new(replica.objects(), LEDGER), NO_SCRUB, 1 << 30);
    owner.nodes[0] = Node { manner: Manner::Replica, helper, metrics: host.metrics };
    let owner = Arc::new(owner);
    catch_up(&Host::inline(NoDisk), &owner).await;
    assert!(owner.nodes[0].shares("snapshots") > 0.0);
    assert!(memory.contents() == alone);
}

#[tokio::test(start_paused = true)]
async fn keeper_nodes_scrub_and_what_they_find_is_mended() {
    let (memory, owner) = filled(&[Manner::Sound; 2]).await;
    let owner = Arc::new(owner);
    let host = Host::inline(NoDisk);
    catch_up(&host, &owner).await;
    let harmed = [
        "recent/batches/000000/000/070",
        "recent/small-blocks/000000/000/081/part-000001",
        "kept/snapshots/000000/000/064/part-000002",
    ];
    for name in harmed {
        let mut bytes = memory.contents()[name].to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        memory.overwrite(name, bytes.into());
    }
    let keeper = Keeper::new(&host, owner.tended.history.clone(), owner.clone(), QUICK_SCRUB);
    tokio::select! {
        never = keeper.run() => match never {},
        () = sleep(60 * SECOND) => {}
    }
    assert!(harmed.iter().all(|name| memory.contents().contains_key(&format!("{name}.1"))));
    assert!(owner.nodes.iter().all(|node| node.shares("scrub") > 20.0));
}

#[tokio::test(start_paused = true)]
async fn a_share_that_makes_no_sense_is_refused() {
    struct Copying(Tended, Mutex<Vec<Value>>);

    #[async_trait]
    impl Owner for Copying {
        fn stored(&self) -> Option<BatchNumber> {
            self.0.stored()
        }

        async fn trusts(&self, _: &SignedHeader) -> bool {
            true
        }

        fn keeper_nodes(&self) -> Vec<String> {
            vec!["any".into()]
        }

        async fn ask_keeper_node(&self, _: &str, share: &Share) -> Result<Made, String> {
            self.1.lock().push(json!(share));
            Err("only copied".into())
        }
    }

    let (_, Dealing { tended, nodes, .. }) = filled(&[Manner::Sound]).await;
    let owner = Arc::new(Copying(tended.clone(), Mutex::default()));
    let keeper = Keeper::new(&Host::inline(NoDisk), tended.history, owner.clone(), NO_SCRUB);
    keeper.catch_up().await.unwrap();
    let sound = owner.1.lock()[0].clone();
    let work_on =
        async |share| nodes[0].helper.work_on(&serde_json::from_value(share).unwrap()).await;
    assert!(work_on(sound.clone()).await.is_ok());
    for (place, value) in [
        ("depth", json!(70)),
        ("number", json!(1)),
        ("header", json!([1])),
        ("work/pack/0/first", json!(0)),
        ("work/pack/0/last", json!(16)),
        ("work/pack/1/part_depth", json!(60)),
        ("work/pack/1/chunk_depth", json!(40)),
    ] {
        let mut share = sound.clone();
        *share.pointer_mut(&format!("/{place}")).unwrap() = value;
        assert!(work_on(share).await.is_err(), "{place}");
    }
}

/// Two keeper nodes fell minutes behind, though their store was idle.
#[tokio::test(start_paused = true)]
async fn a_keeper_node_away_from_the_anchor_packs_sooner_in_an_uneven_store() {
    let (mut times, mut windows) = (Vec::new(), Vec::new());
    for is_away in [false, true] {
        let (memory, mut owner) = filled(&[Manner::Sound]).await;
        let uneven = memory.handle();
        let ms = Duration::from_millis;
        uneven.set_faults(Faults { delay: ms(1), jitter: ms(300), ..Faults::default() });
        let history = History::new(uneven.objects(), LEDGER);
        let host = Host::inline(NoDisk);
        let helper = Helper::new(&host, history, NO_SCRUB, 1 << 30);
        owner.nodes[0].helper = if is_away { helper.away_from_the_anchor() } else { helper };
        let began = Instant::now();
        catch_up(&Host::inline(NoDisk), &Arc::new(owner)).await;
        times.push(began.elapsed());
        windows.push(metric(&host.metrics, r#"keeper_read_window{chore="large_blocks"}"#));
    }
    assert!(6 * times[1] < 5 * times[0], "{times:?}");
    assert!(windows[0] <= 4.0 && windows[1] >= 16.0, "{windows:?}");
}

#[tokio::test(start_paused = true)]
async fn neighbouring_parts_read_their_sources_together() {
    let mut runs = Vec::new();
    for memory_bytes in [0, 1 << 30] {
        let (memory, owner) = filled(&[]).await;
        *owner.tended.stored.lock() = BatchNumber(16);
        let (host, before) = (Host::inline(NoDisk), memory.requests());
        catch_up(&host, &Arc::new(Dealing { memory_bytes, ..owner })).await;
        runs.push((memory.requests() - before, memory.contents()));

        let of_medium = |name| metric(&host.metrics, &format!("{name}{{chore=\"medium_blocks\"}}"));
        let parts = runs[0].1.keys().filter_map(|name| Name::parse(name));
        let parts = parts.filter(|it| matches!(it, Name::Part(Layer::Block(Level::Medium, _), _)));
        assert_eq!(of_medium("keeper_parts_total"), parts.count() as f64);
        assert!(of_medium("keeper_read_window") >= 2.0);
    }
    assert!(runs[0].1 == runs[1].1);
    assert!(4 * runs[1].0 < 3 * runs[0].0, "{} against {}", runs[1].0, runs[0].0);
}

#[tokio::test(start_paused = true)]
async fn a_part_is_made_though_its_neighbours_sources_are_lost() {
    let (memory, owner) = filled(&[]).await;
    *owner.tended.stored.lock() = BatchNumber(16);
    let owner = Arc::new(owner);
    catch_up(&Host::inline(NoDisk), &owner).await;
    let medium = Layer::Block(Level::Medium, BatchNumber(1));
    let made = [Name::Manifest(medium), Name::Part(medium, 0)].map(|name| name.to_string());
    let before = memory.contents();
    let needless = Name::Part(Layer::Block(Level::Small, BatchNumber(1)), 1).to_string();
    assert!(before.contains_key(&needless));
    let batches = (1..=8).map(|batch| Name::Batch(BatchNumber(batch)).to_string());
    made.iter().cloned().chain(batches).chain([needless]).for_each(|name| memory.lose(&name));

    catch_up(&Host::inline(NoDisk), &owner).await;
    assert!(made.iter().all(|name| memory.contents().get(name) == Some(&before[name])));
}

/// Notes each job's lane, and the most memory that the keeper has had set aside.
struct Watching {
    metrics: Metrics,
    lanes: Mutex<Vec<Lane>>,
    most_bytes: Mutex<f64>,
}

impl Workers for Watching {
    fn spawn(&self, lane: Lane, job: Job) {
        self.lanes.lock().push(lane);
        let mut most_bytes = self.most_bytes.lock();
        *most_bytes = most_bytes.max(metric(&self.metrics, "keeper_memory_bytes"));
        drop(most_bytes);
        job();
    }

    fn for_each(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        Inline.for_each(count, task);
    }

    fn compute_threads(&self) -> usize {
        1
    }
}

async fn watch(memory_bytes: u64, stored: u64) -> (Arc<Watching>, Duration) {
    let (memory, owner) = filled(&[]).await;
    *owner.tended.stored.lock() = BatchNumber(stored);
    memory.set_store_faults(Faults { delay: Duration::from_millis(50), ..Faults::default() });
    let host = Host::inline(NoDisk);
    let metrics = host.metrics.clone();
    let workers =
        Arc::new(Watching { metrics, lanes: Mutex::default(), most_bytes: Mutex::default() });
    let began = Instant::now();
    let owner = Arc::new(Dealing { memory_bytes, ..owner });
    catch_up(&Host { workers: workers.clone(), ..host }, &owner).await;
    assert_eq!(metric(&workers.metrics, "keeper_memory_bytes"), 0.0);
    (workers, began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn as_many_parts_are_made_at_once_as_fit() {
    let (one, slow) = watch(0, 8).await;
    let one_part = *one.most_bytes.lock();
    let (three, quicker) = watch(3 * 3 * one_part as u64, 8).await;
    assert_eq!(*three.most_bytes.lock(), 3.0 * one_part);
    assert!(quicker < slow, "{quicker:?} against {slow:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_block_that_is_behind_runs_ahead_of_other_background_work() {
    for (stored, lane) in [(11, Lane::Packing), (12, Lane::OverduePacking)] {
        let mut lanes = watch(1 << 30, stored).await.0.lanes.lock().clone();
        lanes.dedup();
        assert_eq!(lanes, [lane]);
    }
}
