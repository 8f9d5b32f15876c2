//! Every batch that was replayed ends up cosigned at every feed server that keeps it, and no other
//! does.

use std::time::Duration;

use rootbook_protocol::{BatchNumber, Encoded, Form, SignedHeader};

use crate::Rig;
use crate::support::*;

/// A feed server that was out of touch was once sent only the last hundred.
#[tokio::test(start_paused = true)]
async fn a_feed_server_that_was_away_gets_the_very_same_ones_even_from_a_restarted_auditor() {
    let mut rig = Rig::new(Form::Open, 2).await;
    rig.world.feed_servers[1].lock().is_down = true;
    rig.start();
    rig.cosigns(rig.world.grow(1200)).await;
    until("the first has them all", || rig.cosigned().len() == 1201).await;
    rig.cut_power(1).await;
    rig.start();

    rig.world.feed_servers[1].lock().is_down = false;
    let all = rig.world.feed_server().cosignatures.clone();
    until("the second has them all", || rig.world.feed_servers[1].lock().cosignatures == all).await;
}

#[tokio::test(start_paused = true)]
async fn batches_before_a_new_start_are_cosigned_again_but_not_those_that_it_skipped() {
    let mut rig = Rig::following(Form::Blind, 3).await;
    rig.world.feed_server().is_down = true;
    settle().await;
    rig.world.grow(17);
    rig.world.feed_server().kept_from = BatchNumber(12);
    rig.world.feed_server().pieces = vec![BatchNumber(16); 4];
    rig.world.feed_server().is_down = false;
    rig.cosigns(BatchNumber(20)).await;
    rig.cosigns(rig.world.grow(200)).await;
    until("it has them all", || rig.cosigned().len() == 4 + 205).await;
    rig.cut_power(1).await;

    let all = std::mem::take(&mut rig.world.feed_server().cosignatures);
    rig.world.feed_server().kept_from = BatchNumber(0);
    rig.start();
    until("it has them again", || rig.world.feed_server().cosignatures == all).await;
    assert!(rig.cosigned().into_iter().eq((0..=3).chain(16..=220)));
}

/// The ledger's own signature on another header is no reason to cosign it.
#[tokio::test(start_paused = true)]
async fn a_header_that_does_not_lead_to_an_accepted_one_is_never_cosigned() {
    let rig = Rig::following(Form::Blind, 150).await;
    until("it has them all", || rig.cosigned().len() == 151).await;
    rig.world.feed_server().tamper = Some(Box::new(|name, bytes| {
        if name == "header 7" {
            let mut header = SignedHeader::decode(bytes).unwrap().header;
            header.time_ms += 1;
            *bytes = header.sign(&ledger_key()).encode();
        }
    }));
    let lost = rig.world.feed_server().cosignatures.remove(&BatchNumber(7));
    tokio::time::sleep(Duration::from_millis(3 * rig.settings.repost_ms)).await;
    assert!(!rig.cosigned().contains(&BatchNumber(7)));

    rig.world.feed_server().tamper = None;
    until("the true one is", || {
        rig.world.feed_server().cosignatures.get(&BatchNumber(7)) == lost.as_ref()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_backlog_waits_for_a_full_feed_server_without_walking_the_chain_again() {
    let rig = Rig::following(Form::Blind, 150).await;
    until("it has them all", || rig.cosigned().len() == 151).await;
    let (walk, walks) = std::sync::mpsc::channel();
    rig.world.feed_server().tamper = Some(Box::new(move |name, _| {
        if name == "header 7" {
            walk.send(()).unwrap();
        }
    }));
    let full = ("/v1/cosignatures", rootbook_rpc::StatusCode::SERVICE_UNAVAILABLE);
    rig.world.feed_server().refusal = Some(full);
    rig.world.feed_server().cosignatures.remove(&BatchNumber(7));
    tokio::time::sleep(Duration::from_millis(4 * rig.settings.repost_ms)).await;
    rig.world.feed_server().refusal = None;
    until("it has them all again", || rig.cosigned().len() == 151).await;
    assert_eq!(walks.try_iter().count(), 1);
}

/// It once waited for that file for ever, and cosigned nothing.
#[tokio::test(start_paused = true)]
async fn a_bad_sector_in_the_list_of_new_starts_costs_only_the_stretch_on_it() {
    let rig = Rig::following(Form::Blind, 3).await;
    for head in [20, 40, 60, 80] {
        rig.world.feed_server().is_down = true;
        settle().await;
        rig.world.grow(if head == 20 { 17 } else { 20 });
        rig.world.feed_server().kept_from = BatchNumber(head - 8);
        rig.world.feed_server().pieces = vec![BatchNumber(head - 4); 4];
        rig.world.feed_server().is_down = false;
        rig.cosigns(BatchNumber(head)).await;
        if head == 40 {
            rig.disk.set_unreadable("stretches", Some(0));
        }
    }
    rig.cosigns(rig.world.grow(200)).await;
    until("it has them all", || rig.cosigned().len() == 4 + 20 + 200).await;

    let mut all = std::mem::take(&mut rig.world.feed_server().cosignatures);
    all.retain(|&batch, _| batch > 3);
    rig.world.feed_server().kept_from = BatchNumber(0);
    until("it has the others again", || rig.world.feed_server().cosignatures == all).await;
}
