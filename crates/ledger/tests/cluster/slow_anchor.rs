//! A slow anchor costs each root time, and takes no more slots for that.
//!
//! After two seconds a client asks for a ticket, to learn whether its answer is lost. That ticket came just
//! before the answer, so each batch was sent again, and its repeat halved what the anchor could take.

use std::time::Duration;

use futures::future::try_join_all;
use rootbook_ledger::Past;
use rootbook_objects::Faults;
use rootbook_rpc::newest::{LOOKERS_HEADER, LookAllowance, Lookers, ask_for_seal, seal_path};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{AnchorKind, Cluster};

const MS: Duration = Duration::from_millis(1);

async fn with_anchor(faults: Faults) -> Cluster {
    let mut cluster = Cluster::found(3);
    cluster.found_anchor(AnchorKind::Bucket, Past::Nothing);
    let history = cluster.store.copy();
    cluster.machines.iter_mut().for_each(|it| it.history_apart = Some(history.handle()));
    cluster.start_all().await;
    cluster.wires.delay_all(6 * MS);
    cluster.trade(2).await;
    cluster.store.set_store_faults(faults);
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_batch_takes_one_slot_though_that_takes_three_seconds() {
    let faults = Faults { delay: 1000 * MS, wants_syncs: true, ..Faults::default() };
    let mut cluster = with_anchor(faults).await;
    let before = cluster.anchor().last(0).await.unwrap().number;
    cluster.trade(3).await;
    assert_eq!(cluster.anchor().last(0).await.unwrap().number, before + 3);
}

/// Every wait for a look was a fixed time, and two renewals of the lease in turn outlasted it.
#[tokio::test(start_paused = true)]
async fn the_leader_looks_within_a_clients_patience_though_each_request_takes_1500_ms() {
    for is_minio in [false, true] {
        let delay = 1500 * MS;
        let mut cluster =
            with_anchor(Faults { delay, wants_syncs: is_minio, ..Faults::default() }).await;
        let path = seal_path(cluster.machines.iter().map(|machine| machine.name.as_str()));
        let (asker, leader) = (cluster.transport("exchange"), cluster.peer(cluster.leader().await));
        let asking = tokio::spawn(async move {
            let question = || {
                let call = ask_for_seal(&asker, &leader, &path);
                call.header(LOOKERS_HEADER, Lookers::Leader.name()).timeout(2400 * MS).send()
            };
            while question().await.is_err() {}
            for _ in 0..30 {
                let answer = question().await.unwrap();
                assert_eq!(LookAllowance::said_in(answer.headers()), Some(LookAllowance::MOST));
            }
        });
        while !asking.is_finished() {
            timeout(20 * delay, cluster.trade(1)).await.expect("roots go on");
            assert!(cluster.anchor().last(0).await.unwrap().number < 50, "no look ends");
        }
        asking.await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn roots_keep_the_pace_while_a_slot_takes_less_than_two_batches() {
    let delay = 900 * MS;
    let mut cluster = with_anchor(Faults { delay, ..Faults::default() }).await;
    let mut roots = Vec::new();
    for _ in 0..30 {
        let (closed, saved) = (Instant::now(), cluster.pipeline(1));
        roots.push(tokio::spawn(async move {
            saved.await;
            closed.elapsed()
        }));
        sleep(500 * MS).await;
    }
    let roots = try_join_all(roots).await.unwrap();
    assert!(roots.iter().all(|took| *took < 5 * delay), "{roots:?}");
}
