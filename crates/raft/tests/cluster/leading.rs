//! Proposals, elections and barriers, with sound disks.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rootbook_raft::{Command, NoQuorum, Phase, Refused, Settings, StoredLog};
use rootbook_rpc::{Route, StatusCode};
use tokio::time::Instant;

use crate::harness::{Cluster, name, pause};
use crate::machine::command;

#[tokio::test(start_paused = true)]
async fn one_three_or_five_voters_commit_in_order() {
    for voters in [1, 3, 5] {
        let mut cluster = Cluster::new(voters, 0).await;
        cluster.commit(60).await;
        cluster.assert_nothing_lost().await;
        assert_eq!(cluster.applied(0).numbers, (1..=61).collect::<Vec<_>>());
        pause(100).await;
        let applied = cluster.applied(0).id;
        cluster.cut_power(0);
        assert_eq!(StoredLog::read(&cluster.nodes[0].disk).unwrap().last, applied);
    }
}

#[tokio::test(start_paused = true)]
async fn a_killed_leader_is_replaced_within_a_second() {
    let mut cluster = Cluster::new(3, 0).await;
    for _ in 0..30 {
        cluster.assert_nothing_lost().await;
        let leader = cluster.leader().await;
        cluster.kill(leader);
        let killed = Instant::now();
        cluster.commit(1).await;
        assert!(killed.elapsed() < Duration::from_secs(1), "{:?}", killed.elapsed());
        cluster.start(leader).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_proposal_lands_only_in_its_own_term_and_on_its_leader() {
    let mut cluster = Cluster::new(1, 0).await;
    cluster.commit(1).await;
    let old_term = cluster.status(0).term;
    cluster.kill(0);
    cluster.start(0).await;
    cluster.commit(1).await;
    assert_eq!(cluster.process(0).log.propose(old_term, command(9)).await, Err(Refused::NotLeader));

    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let [follower] = cluster.after(cluster.leader().await);
    let proposed = cluster.process(follower).log.propose(cluster.status(follower).term, command(9));
    assert_eq!(proposed.await, Err(Refused::NotLeader));
}

#[tokio::test(start_paused = true)]
async fn an_oversized_command_is_refused() {
    let cluster = Cluster::new(1, 0).await;
    let term = cluster.status(cluster.leader().await).term;
    let body = vec![0; Command::MAX_BODY_BYTES + 1].into();
    let proposed = cluster.process(0).log.propose(term, Command { body, ..Command::default() });
    assert_eq!(proposed.await, Err(Refused::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_leader_steps_down_and_its_entries_are_truncated() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let old = cluster.leader().await;
    cluster.isolate(old);
    let stranded = cluster.propose(old);
    assert_eq!(cluster.process(old).log.barrier().await, Err(NoQuorum));
    cluster.until("it to step down", || !cluster.status(old).leading).await;
    cluster.commit(3).await;
    cluster.switch.heal();
    cluster.assert_nothing_lost().await;
    assert!(!cluster.applied(old).numbers.contains(&stranded));
    assert_eq!(cluster.applied(old).truncations, 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_hears_nobody_lets_the_others_elect() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let deaf = cluster.leader().await;
    cluster.all().for_each(|other| cluster.switch.cut(other, deaf));
    cluster.commit(1).await;
    assert_ne!(cluster.leader().await, deaf);
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_was_cut_off_or_restarted_does_not_depose_the_leader() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let leader = cluster.leader().await;
    let (before, [follower]) = (cluster.status(leader), cluster.after(leader));
    cluster.isolate(follower);
    pause(5000).await;
    cluster.switch.heal();
    cluster.assert_nothing_lost().await;
    cluster.kill(follower);
    cluster.start(follower).await;
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.status(leader), before);
}

#[tokio::test(start_paused = true)]
async fn a_short_stall_costs_neither_the_lead_nor_a_proposal() {
    // With the longer time-out the stall outlasts `election_max_ms`, which was once the lease.
    for election_min_ms in [Settings::default().election_min_ms, 400] {
        let mut cluster = Cluster::new(3, 0).await;
        cluster.settings.election_min_ms = election_min_ms;
        cluster.all().for_each(|node| cluster.kill(node));
        cluster.start_all().await;
        cluster.assert_nothing_lost().await;
        let leader = cluster.leader().await;
        let before = cluster.status(leader);
        cluster.isolate(leader);
        pause(election_min_ms - 60).await;
        let during = cluster.propose(leader);
        pause(40).await;
        cluster.switch.heal();
        cluster.assert_nothing_lost().await;
        assert!(cluster.applied(leader).numbers.contains(&during));
        assert_eq!(cluster.status(leader), before);
    }
}

#[tokio::test(start_paused = true)]
async fn disks_slower_than_the_election_time_out_still_elect_and_keep_a_leader() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    cluster.set_every_disk_delay(700);
    let old = cluster.leader().await;
    cluster.kill(old);
    cluster.commit(1).await;
    let leader = cluster.leader().await;
    let before = cluster.status(leader);
    cluster.commit(10).await;
    assert_eq!(cluster.status(leader), before);
}

#[tokio::test(start_paused = true)]
async fn an_entry_can_commit_before_the_leaders_own_disk_holds_it() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.commit(3).await;
    let leader = cluster.leader().await;
    pause(100).await;
    cluster.nodes[leader].disk_delay_ms.store(5000, Relaxed);
    let calls = cluster.nodes[leader].disk.calls();
    cluster.commit(1).await;
    assert_eq!(cluster.nodes[leader].disk.calls(), calls);
    assert_eq!(cluster.process(leader).log.newest_flagged().unwrap().0, Some(command(4).head));

    cluster.cut_power(leader);
    cluster.nodes[leader].disk_delay_ms.store(2, Relaxed);
    cluster.start(leader).await;
    cluster.assert_nothing_lost().await;
}

#[tokio::test(start_paused = true)]
async fn a_barrier_on_any_voter_covers_every_earlier_commit() {
    let mut cluster = Cluster::new(3, 0).await;
    for node in cluster.all() {
        cluster.assert_nothing_lost().await;
        cluster.commit(1).await;
        let committed = cluster.applied(cluster.leader().await).id;
        assert!(cluster.process(node).log.barrier().await.ok() >= committed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_to_a_willing_follower_sooner_than_an_election_could() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let leader = cluster.leader().await;
    let [unwilling, target] = cluster.after(leader);
    cluster.process(unwilling).log.set_may_lead(false);
    let asked = Instant::now();
    cluster.process(leader).log.shutdown().await;
    cluster.commit(1).await;
    assert!(asked.elapsed() < Duration::from_millis(cluster.settings.election_min_ms));
    assert_eq!(cluster.leader().await, target);

    cluster.process(target).log.set_may_lead(false);
    pause(5000).await;
    assert_eq!(cluster.current_leader(), None);
    cluster.process(unwilling).log.set_may_lead(true);
    assert_eq!(cluster.leader().await, unwilling);
}

#[tokio::test(start_paused = true)]
async fn a_follower_behind_the_purged_log_restores_from_the_checkpoint() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let leader = cluster.leader().await;
    let [behind] = cluster.after(leader);
    cluster.isolate(behind);
    cluster.commit(80).await;
    let full = cluster.nodes[leader].disk.used_bytes();
    cluster.checkpoint_and_purge(leader).await;
    cluster.until("a purge", || cluster.nodes[leader].disk.used_bytes() < full / 2).await;
    cluster.switch.heal();
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.applied(behind).restores, 2);
}

/// Before installing a snapshot that conflicts with the log, openraft truncates back to the last
/// commit that it knows of, which after a restart is an old one. That once hid committed entries,
/// from the state machine and from peers' polls, until the snapshot was on disk.
#[tokio::test(start_paused = true)]
async fn a_snapshot_that_conflicts_with_the_log_never_hides_a_commit() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.commit(5).await;
    cluster.assert_nothing_lost().await;
    let old = cluster.leader().await;
    cluster.isolate(old);
    for _ in 0..20 {
        cluster.propose(old);
    }
    cluster.until("it to step down", || !cluster.status(old).leading).await;
    cluster.commit(5).await;
    pause(100).await;
    for node in cluster.all() {
        cluster.checkpoint_and_purge(node).await;
    }
    pause(5000).await;
    cluster.switch.heal();
    cluster.assert_nothing_lost().await;
    assert_eq!(cluster.applied(old).restores, 2);
}

#[tokio::test(start_paused = true)]
async fn a_halted_node_is_out_but_still_answers_recovering_peers() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.assert_nothing_lost().await;
    let halted = cluster.leader().await;
    let [restarted] = cluster.after(halted);
    cluster.process(halted).log.halt("it disagrees");
    cluster.kill(restarted);
    cluster.start(restarted).await;
    cluster.commit(1).await;
    assert_eq!(cluster.status(halted).phase, Phase::Halted { reason: "it disagrees".into() });
    assert_eq!(cluster.process(halted).log.newest_flagged(), None);
}

#[tokio::test(start_paused = true)]
async fn only_ledger_nodes_are_answered_and_only_in_the_right_form() {
    let cluster = Cluster::new(3, 0).await;
    let path = Route::RaftMessage.with(&[&"fetch"]);
    let refused = cluster.exchange().peer(&name(0)).post(&path, "").bytes(100).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::FORBIDDEN));
    let peer = cluster.process(1).transport.peer(&name(0));
    let refused = peer.post(&path, "nonsense").bytes(100).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::BAD_REQUEST));
}

/// Followers committed without a leader's throttled disk until its unsynced entries filled the
/// window. Then it took no more commands, and went on leading.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_sync_hangs_does_not_keep_the_lead_with_its_window_full() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.commit(3).await;
    let hung = cluster.leader().await;
    pause(100).await;
    // Only the job that writes the next entry hangs.
    cluster.nodes[hung].disk_delay_ms.store(1_000_000, Relaxed);
    cluster.commit(1).await;
    cluster.nodes[hung].disk_delay_ms.store(2, Relaxed);

    let began = tokio::time::Instant::now();
    cluster.commit(40).await;
    assert!(began.elapsed().as_millis() < 1500, "it took {:?}", began.elapsed());
    assert_ne!(cluster.leader().await, hung);
    cluster.cut_power(hung);
    cluster.start(hung).await;
    cluster.assert_nothing_lost().await;
}

/// A node whose disk hung was sent the same entries again after each time-out. Its Raft was waiting
/// to save the new term, so every copy stayed in memory.
#[tokio::test(start_paused = true)]
async fn entries_do_not_pile_up_in_a_node_that_cannot_save_its_term() {
    let mut cluster = Cluster::new(3, 0).await;
    cluster.settings = Settings { reserve_bytes: 0, ..Settings::default() };
    cluster.all().for_each(|node| cluster.kill(node));
    cluster.start_all().await;
    cluster.commit(600).await;
    let hung = cluster.leader().await;
    pause(100).await;
    cluster.nodes[hung].disk_delay_ms.store(100_000, Relaxed);
    cluster.commit(1).await;
    cluster.nodes[hung].disk_delay_ms.store(2, Relaxed);
    pause(5000).await;
    assert_ne!(cluster.leader().await, hung);

    let before = cluster.switch.entry_bytes_delivered_to(hung);
    pause(60_000).await;
    let taken = cluster.switch.entry_bytes_delivered_to(hung) - before;
    assert!(taken < 16_000, "it took {taken} bytes");
    cluster.assert_nothing_lost().await;
}

/// With seed 1 both survivors campaign at once. Each then timed out during its own sync, so they
/// campaigned at once again, term after term.
#[tokio::test(start_paused = true)]
async fn slow_disks_do_not_split_the_vote_for_ever() {
    for (seed, delay_ms) in [(0, 600), (1, 600), (1, 2000)] {
        let mut cluster = Cluster::new(3, seed).await;
        cluster.commit(3).await;
        cluster.set_every_disk_delay(delay_ms);
        let old = cluster.leader().await;
        cluster.kill(old);
        cluster.commit(1).await;
    }
}
