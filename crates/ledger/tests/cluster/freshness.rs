//! A node has a say in what is fresh only shortly after its own or a peer's read of the anchor's end.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use rootbook_io::Clock;
use rootbook_ledger::{Content, LEASE, Past};
use rootbook_objects::{Faults, Reach};
use rootbook_rpc::newest::{LOOKERS_HEADER, Look, Lookers, ask_for_seal, seal_path};
use tokio::time::sleep;

use crate::harness::{AnchorKind, Cluster, eventually};

pub fn with_bucket(voters: usize) -> Cluster {
    let mut cluster = Cluster::found(voters);
    cluster.found_anchor(AnchorKind::Bucket, Past::Nothing);
    cluster
}

pub fn away() -> Faults {
    Faults { reach: Reach::Away(Duration::from_secs(1)), ..Faults::default() }
}

async fn vouches(cluster: &Cluster, node: usize) -> bool {
    let path = seal_path(cluster.machines.iter().map(|machine| machine.name.as_str()));
    let call = ask_for_seal(&cluster.transport("exchange"), &cluster.peer(node), &path);
    call.timeout(Duration::from_secs(2)).bytes(8).await.is_ok()
}

/// `None` if the node does not answer in a proof server's time.
pub fn ask(
    cluster: &Cluster,
    node: usize,
    lookers: Lookers,
) -> impl Fn() -> BoxFuture<'static, Option<Look>> + use<> {
    let path = seal_path(cluster.machines.iter().map(|machine| machine.name.as_str()));
    let (asker, peer) = (cluster.transport("exchange"), cluster.peer(node));
    move || {
        let call = ask_for_seal(&asker, &peer, &path).header(LOOKERS_HEADER, lookers.name());
        Box::pin(async {
            let reply = call.timeout(Duration::from_millis(500)).send().await.ok()?;
            let look = Look::said_in(reply.headers());
            reply.bytes(8).await.ok().map(|_| look)
        })
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_leader_looks_unless_all_are_asked_to_or_there_is_none() {
    let mut cluster = with_bucket(3);
    cluster.start_all().await;
    cluster.trade(1).await;
    let leader = cluster.leader().await;
    let [follower, other] = cluster.others(leader)[..] else { unreachable!() };
    for (node, lookers, look) in [
        (leader, Lookers::Leader, Look::TakenAsLeader),
        (leader, Lookers::None, Look::Skipped),
        (follower, Lookers::Leader, Look::Skipped),
        (follower, Lookers::All, Look::Taken),
    ] {
        assert_eq!(ask(&cluster, node, lookers)().await, Some(look));
    }
    cluster.kill(leader);
    cluster.kill(other);
    assert_eq!(ask(&cluster, follower, Lookers::All)().await, Some(Look::Taken));
}

/// Nothing follows a closing marker, whichever release wrote it. So a free slot beyond shows nothing.
#[tokio::test(start_paused = true)]
async fn a_closing_marker_counts_even_in_the_slot_that_the_node_is_writing() {
    for (is_writing, write_ms) in [(false, 0), (true, 100), (true, 3000)] {
        let mut cluster = with_bucket(1);
        cluster.start_all().await;
        cluster.trade(1).await;
        assert!(vouches(&cluster, 0).await);
        let create_delay = Duration::from_millis(write_ms);
        cluster.machines[0].store.set_faults(Faults { create_delay, ..Faults::default() });
        let _saving = is_writing.then(|| tokio::spawn(cluster.pipeline(1)));
        sleep(Duration::from_millis(50)).await;
        let marker = cluster.anchor().close(0).await.unwrap();
        assert_eq!(marker.newest().unwrap().batch, 1);
        assert!(!vouches(&cluster, 0).await, "with a write of {write_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_hangs_does_not_make_proofs_stale() {
    let mut cluster = with_bucket(1);
    cluster.start_all().await;
    cluster.trade(1).await;
    let create_delay = Duration::from_secs(60);
    cluster.store.set_store_faults(Faults { create_delay, ..Faults::default() });
    let saving = tokio::spawn(cluster.pipeline(1));
    let question = ask(&cluster, 0, Lookers::Leader);
    let mut answers = Vec::new();
    for _ in 0..300 {
        sleep(Duration::from_millis(10)).await;
        answers.push(tokio::spawn(question()));
    }
    for answer in answers {
        assert_eq!(answer.await.unwrap(), Some(Look::TakenAsLeader));
    }
    assert!(!saving.is_finished());
}

#[tokio::test(start_paused = true)]
async fn nodes_vouch_only_while_one_of_them_reads_the_anchor() {
    let mut cluster = with_bucket(3);
    cluster.start_all().await;
    cluster.trade(1).await;
    let [cut, other] = cluster.others(cluster.leader().await)[..] else { unreachable!() };
    assert!(vouches(&cluster, cut).await);

    cluster.machines[cut].store.set_faults(away());
    sleep(LEASE).await;
    cluster.trade(2).await;
    assert!(vouches(&cluster, cut).await);

    cluster.store.set_store_faults(away());
    assert!(!vouches(&cluster, cut).await && !vouches(&cluster, other).await);

    cluster.store.set_store_faults(Faults::default());
    eventually(async || vouches(&cluster, cut).await.then_some(())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_that_finds_a_restores_marker_renews_nothing() {
    let mut cluster = with_bucket(3);
    cluster.start_all().await;
    cluster.trade(1).await;
    sleep(LEASE).await;
    cluster.anchor().mark_restore(0, 1).await.unwrap();
    for node in cluster.nodes() {
        assert!(!vouches(&cluster, node).await);
    }
}

/// To a machine that is resumed with its memory, all that happened since has taken no time.
#[tokio::test(start_paused = true)]
async fn a_slot_that_was_taken_just_before_the_question_counts() {
    let mut cluster = with_bucket(1);
    cluster.start_all().await;
    cluster.trade(1).await;
    assert!(vouches(&cluster, 0).await);
    cluster.anchor().mark_restore(0, 1).await.unwrap();
    assert!(!vouches(&cluster, 0).await);
}

#[tokio::test(start_paused = true)]
async fn time_that_only_the_wall_clock_has_counted_ends_a_lease() {
    struct SetClock(AtomicU64);
    impl Clock for SetClock {
        fn unix_ms(&self) -> u64 {
            self.0.load(Relaxed)
        }
    }
    // With a bucket, the question itself would find the store away.
    let mut cluster = Cluster::found(1);
    cluster.found_anchor(AnchorKind::Folder, Past::Nothing);
    let clock = Arc::new(SetClock(AtomicU64::new(0)));
    cluster.machines[0].clock = Some(clock.clone());
    cluster.start_all().await;
    assert!(vouches(&cluster, 0).await);
    cluster.store.set_store_faults(away());
    clock.0.fetch_add(60_000, Relaxed);
    assert!(!vouches(&cluster, 0).await);
}

#[tokio::test(start_paused = true)]
async fn only_a_majority_answers_a_restores_call_for_a_leader() {
    let mut cluster = with_bucket(3);
    cluster.start_all().await;
    cluster.trade(1).await;
    let answers = async |cluster: &Cluster| {
        let call = cluster.anchor().call_for_leader(0, rootbook_raft::Term(0)).await.unwrap();
        sleep(Duration::from_secs(7)).await;
        cluster.anchor().last(call.number).await.unwrap().number - call.number
    };
    assert_eq!(answers(&cluster).await, 1);
    cluster.trade(1).await;
    cluster.others(cluster.leader().await).into_iter().for_each(|node| cluster.kill(node));
    assert_eq!(answers(&cluster).await, 0);
}

/// The marker of a majority that was just starting once hid the call, so `restore` gave that up.
#[tokio::test(start_paused = true)]
async fn a_majority_that_starts_after_the_call_answers_it() {
    let mut cluster = with_bucket(3);
    cluster.start_all().await;
    cluster.trade(1).await;
    cluster.kill_all();
    let call = cluster.anchor().call_for_leader(0, rootbook_raft::Term(0)).await.unwrap();
    (0..2).for_each(|node| cluster.boot(node));
    sleep(Duration::from_secs(7)).await;
    let last = cluster.anchor().last(call.number).await.unwrap();
    assert!(matches!(last.content, Content::Results(_)), "{last:?}");
}

/// The write that finds its predecessor gone leaves an object behind, which a glance can see.
#[tokio::test(start_paused = true)]
async fn a_question_releases_nothing_that_was_written_past_a_shortened_end() {
    let mut cluster = with_bucket(1);
    cluster.start_all().await;
    cluster.trade(1).await;
    assert!(vouches(&cluster, 0).await);
    cluster.store.cut_tail(cluster.anchor().last(0).await.unwrap().number);
    let saving = tokio::spawn(cluster.pipeline(1));
    for _ in 0..5 {
        sleep(Duration::from_millis(200)).await;
        vouches(&cluster, 0).await;
    }
    assert!(!saving.is_finished());
}
