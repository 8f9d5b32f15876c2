//! A batch goes by the limits of its leader's newest control record.

use rootbook_client::submit::{AssetLimits, BatchLimits, Outcome, Reason};
use rootbook_protocol::{Amount, BatchId, Digest};
use rootbook_rpc::{BatchRules, ControlRecord, SignedRecord};

use crate::books::changes;
use crate::harness::Cluster;

fn record_with_most_in(cluster: &Cluster, most: u128) -> SignedRecord {
    let record = ControlRecord {
        version: ControlRecord::VERSION,
        number: 1,
        previous: Digest::default(),
        time_ms: 0,
        roster_file: "members = []".into(),
        authorities: String::new(),
        trust: cluster.trust.clone(),
        other_groups: Vec::new(),
        then_revokes: None,
        unmarked: Vec::new(),
        handover: None,
        signing_key: None,
        order: None,
        links_last_ms: None,
        links_ended_ms: None,
        signers: Vec::new(),
        needs_two: false,
        rules: Digest::default(),
    };
    let others = Some(AssetLimits { most_in: Some(Amount(most)), ..AssetLimits::default() });
    let rules = BatchRules { limits: BatchLimits { others, ..BatchLimits::default() } };
    SignedRecord::new(record, rules, Digest::default()).unwrap()
}

/// A node that had tried to log them while it did not lead tried again only half a second later.
#[tokio::test(start_paused = true)]
async fn a_new_leader_logs_the_limits_that_were_set_without_one_before_its_first_batch() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    let (leader, record) = (cluster.leader().await, record_with_most_in(&cluster, 1));
    cluster.kill(leader);
    for node in cluster.others(leader) {
        cluster.running_transport(node).record_sync().show(Some(record.clone()));
    }
    let outcome = cluster.submit(BatchId(100), changes(&[(1, "BTC", 5)])).await;
    assert!(matches!(outcome, Outcome::Rejected(Reason::TooMuchIn { .. })), "{outcome:?}");
}
