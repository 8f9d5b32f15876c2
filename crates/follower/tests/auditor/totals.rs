//! An open auditor's totals, when it replays faster than they are summed and logged.

use std::time::Duration;

use rootbook_protocol::{Form, OpenRecord};
use rootbook_replica::Follower;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Rig;
use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_slow_reader_gets_the_totals_of_every_batch_of_a_backlog() {
    let rig = Rig::new(Form::Open, 1).await;
    let head = rig.world.grow(200);
    let host = host(&rig.disk);
    let feed = rig.world.feed(&host);
    let mut follower = Follower::<OpenRecord>::new(host, feed, settings(2));
    let mut totals = follower.accepted_totals();
    tokio::spawn(follower.run(drop, CancellationToken::new()));
    sleep(Duration::from_secs(60)).await;
    for batch in 0..=head.0 {
        assert_eq!(totals.recv().await.unwrap().header().batch, batch);
    }
}
