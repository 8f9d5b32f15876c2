//! Old and empty disks.

use rootbook_raft::Phase;

use crate::harness::{Cluster, name, pause};

fn waiting_for(cluster: &Cluster, node: usize) -> String {
    match cluster.status(node).phase {
        Phase::Joining { waiting_for } => waiting_for,
        other => panic!("{} should be joining, and is {other:?}", name(node)),
    }
}

/// Plain Raft loses these commits: the old disk and the node that missed them elect each other.
#[tokio::test(start_paused = true)]
async fn an_old_or_empty_disk_cannot_outvote_the_only_copy() {
    for empty in [false, true] {
        let mut cluster = Cluster::new(3, 0).await;
        cluster.assert_nothing_lost().await;
        let leader = cluster.leader().await;
        let [forgetful, behind] = cluster.after(leader);
        let image = if empty { Default::default() } else { cluster.nodes[forgetful].disk.image() };
        cluster.switch.cut(leader, behind);
        cluster.commit(10).await;

        cluster.kill(leader);
        cluster.roll_back(forgetful, image);
        cluster.start(forgetful).await;
        pause(10_000).await;
        assert_eq!(cluster.current_leader(), None);
        assert!(waiting_for(&cluster, forgetful).contains(&name(leader)));
        assert_eq!(cluster.process(forgetful).log.newest_flagged(), None);

        cluster.switch.heal();
        cluster.start(leader).await;
        cluster.assert_nothing_lost().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_direct_copy_replaces_a_deposed_leaders_tail_with_no_leader_to_ask() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let deposed = cluster.leader().await;
    cluster.isolate(deposed);
    let stranded: Vec<_> = (0..11).map(|_| cluster.propose(deposed)).collect();
    cluster.commit(20).await;
    cluster.all().for_each(|node| cluster.cut_power(node));
    cluster.switch.heal();
    cluster.start_all().await;
    cluster.assert_nothing_lost().await;
    let applied = cluster.applied(deposed);
    assert!(!stranded.iter().any(|number| applied.numbers.contains(number)));
    assert_eq!(applied.truncations, 0, "the tail was gone before Raft started");
}

#[tokio::test(start_paused = true)]
async fn a_dead_machine_is_replaced_by_an_empty_one_elsewhere_under_the_same_leader() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.commit(30).await;
    let leader = cluster.leader().await;
    let (before, [dead, other]) = (cluster.status(leader), cluster.after(leader));
    cluster.wipe(dead);
    for node in [leader, other] {
        cluster.checkpoint_and_purge(node).await;
    }
    cluster.commit(10).await;
    cluster.move_to(dead, "elsewhere:2");
    cluster.start(dead).await;
    cluster.assert_nothing_lost().await;
    cluster.kill(other);
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.status(leader), before);
}

#[tokio::test(start_paused = true)]
async fn one_of_five_rejoins_while_another_is_down_but_not_while_two_are() {
    let mut cluster = Cluster::new(5, 0).await;
    cluster.assert_nothing_lost().await;
    let [wiped, down, also_down] = cluster.after(cluster.leader().await);
    cluster.kill(down);
    cluster.wipe(wiped);
    cluster.commit(5).await;
    cluster.start(wiped).await;
    cluster.assert_nothing_lost().await;

    cluster.kill(also_down);
    cluster.assert_nothing_lost().await;
    cluster.kill(wiped);
    cluster.start(wiped).await;
    pause(10_000).await;
    assert!(waiting_for(&cluster, wiped).contains(&name(down)));
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_every_voter_must_return_or_be_excused() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    cluster.all().for_each(|node| cluster.cut_power(node));
    for node in [0, 1] {
        cluster.start(node).await;
    }
    pause(10_000).await;
    assert_eq!(waiting_for(&cluster, 0), "ledger-3 to say how far the log reaches");

    for node in [0, 1] {
        cluster.kill(node);
        cluster.try_start(node, &[2]).await.unwrap();
    }
    cluster.assert_nothing_lost().await;
}

#[tokio::test(start_paused = true)]
async fn an_override_that_names_no_voter_halts_the_node() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.kill(0);
    cluster.try_start(0, &[7]).await.unwrap();
    pause(100).await;
    assert!(
        matches!(cluster.status(0).phase, Phase::Halted { reason } if reason.contains("ledger-8"))
    );
}

#[tokio::test(start_paused = true)]
async fn empty_disks_never_start_a_cluster() {
    for voters in [1, 3] {
        let mut cluster = Cluster::new(voters, 0).await;
        cluster.all().for_each(|node| cluster.wipe(node));
        cluster.start_all().await;
        pause(10_000).await;
        assert!(cluster.all().all(|node| waiting_for(&cluster, node).contains("has none")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_empty_disks_waits_for_an_operator() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    cluster.wipe(1);
    cluster.wipe(2);
    cluster.start_all().await;
    pause(10_000).await;
    assert!(waiting_for(&cluster, 1).starts_with("an operator"));

    cluster.kill(1);
    cluster.try_start(1, &[2]).await.unwrap();
    cluster.assert_nothing_lost().await;
}

/// An old roster may lead to a machine that `move` has replaced, whose log is old.
#[tokio::test(start_paused = true)]
async fn a_node_takes_up_a_peers_later_roster_before_it_votes() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    cluster.kill(0);
    cluster.process(1).transport.roster_sync().show(2, Some("later".into()));
    cluster.start(0).await;
    let mut offers = cluster.process(0).transport.roster_sync().offers();
    pause(1000).await;
    assert!(!cluster.is_voting(0));

    let (text, taken) = offers.try_recv().unwrap();
    assert_eq!(text, "later");
    cluster.process(0).transport.roster_sync().show(2, Some(text));
    taken.send(Ok(())).unwrap();
    cluster.until("it to vote", || cluster.is_voting(0)).await;
}

/// The two that never hear of it would make a second majority with the machine that it replaces.
#[tokio::test(start_paused = true)]
async fn a_new_machine_among_five_votes_only_once_most_voters_answer_it() {
    let mut cluster = Cluster::new(5, 0).await;
    cluster.assert_nothing_lost().await;
    let [moved, unaware @ ..] = cluster.after::<3>(cluster.leader().await);
    cluster.wipe(moved);
    unaware.into_iter().for_each(|node| cluster.switch.cut(moved, node));
    cluster.start(moved).await;
    pause(20_000).await;
    assert!(!cluster.is_voting(moved));

    cluster.switch.heal();
    cluster.kill(unaware[0]);
    cluster.until("it to vote", || cluster.is_voting(moved)).await;
}
