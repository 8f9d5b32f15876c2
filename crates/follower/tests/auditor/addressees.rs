//! An auditor with many feed servers posts its cosignatures to three.

use rootbook_protocol::{BatchNumber, Form};
use rootbook_rpc::StatusCode;

use crate::Rig;
use crate::support::*;

/// The numbers of the relays that have the cosignature of a new batch.
async fn addressees(rig: &Rig) -> Vec<usize> {
    let batch = rig.world.grow(1);
    settle().await;
    let relays = rig.world.feed_servers.iter().zip(1..);
    relays.filter(|(it, _)| it.lock().cosignatures.contains_key(&batch)).map(|it| it.1).collect()
}

#[tokio::test(start_paused = true)]
async fn the_next_relay_stands_in_for_each_that_fails_and_is_given_what_that_one_missed() {
    let mut rig = Rig::new(Form::Blind, 8).await;
    rig.start();
    assert_eq!(addressees(&rig).await, [1, 2, 3]);
    settle().await;
    settle().await;
    assert!(rig.world.feed_servers[3..].iter().all(|it| it.lock().cosignatures.is_empty()));
    assert!(rig.world.feed_servers.iter().all(|it| !it.lock().reports.is_empty()));

    let set_down = |is_down| {
        rig.world.feed_servers[1..3].iter().for_each(|it| it.lock().is_down = is_down);
    };
    set_down(true);
    assert_eq!(addressees(&rig).await, [1, 4, 5]);
    assert_eq!(rig.world.feed_servers[4].lock().cosignatures, rig.world.feed_server().cosignatures);
    set_down(false);
    settle().await;
    assert_eq!(addressees(&rig).await, [1, 2, 3]);
    assert!(rig.world.feed_servers[2].lock().cosignatures.contains_key(&BatchNumber(2)));
}

/// The first ones may be cut off from the ledger, and from the proof servers too.
#[tokio::test(start_paused = true)]
async fn the_relay_that_feeds_it_is_one_of_them() {
    let mut rig = Rig::new(Form::Blind, 8).await;
    for relay in &rig.world.feed_servers[..7] {
        relay.lock().refusal = Some(("/v1/stream", StatusCode::SERVICE_UNAVAILABLE));
    }
    rig.start();
    assert_eq!(addressees(&rig).await, [1, 2, 8]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_asks_gets_them_too_and_those_that_it_missed() {
    let mut rig = Rig::new(Form::Blind, 8).await;
    rig.start();
    assert_eq!(addressees(&rig).await, [1, 2, 3]);
    let relay = &rig.world.feed_servers[5];
    relay.lock().wants_cosignatures = true;
    settle().await;
    assert_eq!(relay.lock().cosignatures, rig.world.feed_server().cosignatures);
    assert_eq!(addressees(&rig).await, [1, 2, 3, 6]);
    relay.lock().wants_cosignatures = false;
    settle().await;
    assert_eq!(addressees(&rig).await, [1, 2, 3]);
}
