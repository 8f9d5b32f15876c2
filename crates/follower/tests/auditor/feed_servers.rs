//! Honest ledgers behind feed servers that fail, forget, prune and garble. None of it may cause a
//! halt.

use std::time::Duration;

use rootbook_protocol::{BatchNumber, Encoded, Form, LedgerId, Published, SigningKey};
use rootbook_replica::ACCEPTED_FILE;
use rootbook_rpc::{State, StatusCode};

use crate::support::*;
use crate::{FORMS, Rig};

/// A feed server of that release cannot say which cosignatures it lacks.
const AS_IN_0_3_0: Option<(&str, StatusCode)> = Some(("/v1/uncosigned", StatusCode::NOT_FOUND));

#[tokio::test(start_paused = true)]
async fn every_feed_server_gets_every_cosignature_from_the_newest_piece_on() {
    for form in FORMS {
        let mut rig = Rig::new(form, 3).await;
        rig.settings.replica.slices = "1-3".parse().ok();
        rig.world.grow(9);
        rig.world.feed_servers.iter().for_each(|feed_server| {
            feed_server.lock().pieces =
                vec![BatchNumber(9), BatchNumber(2), BatchNumber(6), BatchNumber(0)]
        });
        rig.start();
        rig.cosigns(rig.world.grow(3)).await;
        settle().await;
        for feed_server in &rig.world.feed_servers {
            let feed_server = feed_server.lock();
            assert!(feed_server.cosignatures.keys().copied().eq(6..=12));
            assert!(feed_server.cosignatures.values().all(|one| one.since == 6));
            assert!(feed_server.cosignatures.values().all(|one| one.slices.to_string() == "1-3"));
            let (report, newest) =
                (feed_server.reports.last().unwrap(), feed_server.chain.signed(BatchNumber(12)));
            assert_eq!((report.state, report.header), (State::Ready, Some(newest)));
            assert_eq!(
                (report.batch, report.root),
                (Some(BatchNumber(12)), Some(newest.header.post_root))
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_hundred_are_posted_again_after_either_side_restarts() {
    let mut rig = Rig::new(Form::Blind, 2).await;
    rig.settings.repost_ms = 3_600_000;
    rig.world.feed_servers.iter().for_each(|feed_server| feed_server.lock().refusal = AS_IN_0_3_0);
    rig.start();
    rig.world.feed_servers[1].lock().is_down = true;
    rig.cosigns(rig.world.grow(140)).await;
    let first = rig.world.feed_server().cosignatures.split_off(&BatchNumber(41));

    rig.world.feed_servers[1].lock().is_down = false;
    until("a late feed server has them", || rig.world.feed_servers[1].lock().cosignatures == first)
        .await;

    rig.world.feed_server().is_down = true;
    rig.world.feed_server().cosignatures.clear();
    settle().await;
    rig.world.feed_server().is_down = false;
    until("a feed server that lost them has them", || {
        rig.world.feed_server().cosignatures == first
    })
    .await;

    rig.cut_power(1).await;
    rig.world.feed_server().cosignatures.clear();
    rig.start();
    until("they outlast the auditor", || rig.world.feed_server().cosignatures == first).await;
}

/// A report with no batch would count as a witness who holds no header.
#[tokio::test(start_paused = true)]
async fn an_auditor_reports_nothing_until_it_has_read_its_headers() {
    let mut rig = Rig::following(Form::Blind, 3).await;
    rig.cut_power(1).await;
    // Both copies of the newest.
    rig.disk.set_unreadable(ACCEPTED_FILE, Some(3 * 512));
    rig.disk.flip_bit(ACCEPTED_FILE, 8 * (128 + 3) * 512);
    rig.world.feed_server().reports.clear();
    rig.start();
    settle().await;
    assert!(rig.world.feed_server().reports.is_empty());

    rig.disk.set_unreadable(ACCEPTED_FILE, None);
    until("it reports", || !rig.world.feed_server().reports.is_empty()).await;
    assert_eq!(rig.world.feed_server().reports[0].batch, Some(BatchNumber(3)));
}

/// Only the newest hundred were once kept, so an auditor that caught up faster than a distant feed
/// server answered left batches uncosigned for good, and a pin of one had no receipts.
#[tokio::test(start_paused = true)]
async fn a_backlog_that_is_replayed_during_one_slow_post_loses_no_cosignature() {
    let rig = Rig::following(Form::Blind, 1).await;
    rig.world.feed_server().refusal = AS_IN_0_3_0;
    rig.world.feed_server().posting_time = Duration::from_millis(2900);
    rig.cosigns(rig.world.grow(300)).await;
    assert_eq!(rig.cosigned(), Vec::from_iter(0..=301));
}

#[tokio::test(start_paused = true)]
async fn a_feed_server_that_forgets_unnoticed_is_reminded() {
    let rig = Rig::following(Form::Blind, 3).await;
    rig.world.feed_server().cosignatures.clear();
    until("it was reminded", || rig.cosigned() == [0, 1, 2, 3]).await;
}

/// Failures, row 9: nothing downloaded goes unchecked, be it a head, a record or a blinder.
#[tokio::test(start_paused = true)]
async fn a_garbled_slice_or_piece_is_refused_and_fetched_again() {
    let garbles: [fn(&mut Vec<u8>); 7] = [
        |bytes| bytes[11] ^= 1,
        |bytes| bytes[12] ^= 1,
        |bytes| bytes[13] ^= 1,
        |bytes| bytes[30] ^= 1,
        |bytes| bytes[86] ^= 1,
        |bytes| *bytes.last_mut().unwrap() ^= 1,
        |bytes| _ = bytes.pop(),
    ];
    let parts = |slice| [format!("piece {slice}"), format!("slice 2 {slice}")];
    for (form, part) in (0..4).flat_map(parts).flat_map(|part| FORMS.map(|f| (f, part.clone()))) {
        for garble in garbles {
            let mut rig = Rig::new(form, 1).await;
            rig.world.grow(3);
            let target = part.clone();
            rig.world.feed_server().tamper = Some(Box::new(move |name, bytes| {
                if name == target {
                    garble(bytes);
                }
            }));
            rig.start();
            tokio::time::sleep(Duration::from_secs(1)).await;
            let expected: &[BatchNumber] =
                if part.starts_with("piece") { &[] } else { &[BatchNumber(0), BatchNumber(1)] };
            assert_eq!(rig.cosigned(), expected, "{form} {part}");
            rig.world.feed_server().tamper = None;
            rig.cosigns(BatchNumber(3)).await;
        }
    }
}

/// Slices are replayed as they arrive, so the first two here are a batch ahead of the others.
#[tokio::test(start_paused = true)]
async fn a_batch_that_is_cut_off_halfway_is_cosigned_only_whole_even_after_a_repair() {
    for (form, is_damaged) in FORMS.into_iter().flat_map(|form| [(form, false), (form, true)]) {
        let mut rig = Rig::new(form, 1).await;
        rig.settings.feed.check_bytes = 1;
        rig.settings.replica.scrub_records_per_s = 1000;
        rig.start();
        rig.cosigns(rig.world.grow(3)).await;
        rig.world.feed_server().tamper = Some(Box::new(|name, bytes| {
            if name == "slice 4 2" {
                bytes.pop();
            }
        }));
        rig.world.grow(2);
        settle().await;
        if is_damaged {
            let last = *rig.world.chain().at(BatchNumber(3)).entries.keys().next_back().unwrap();
            rig.flip_bit(&last, 1, 0);
            settle().await;
            let is_repair = |detail: &String| detail.contains("own damage");
            assert!(
                rig.world.feed_server().reports.iter().any(|it| it.detail.iter().any(is_repair))
            );
        }
        assert_eq!(rig.cosigned(), [0, 1, 2, 3]);

        rig.world.feed_server().tamper = None;
        rig.cosigns(BatchNumber(5)).await;
        assert_eq!(rig.world.feed_server().cosignatures[&BatchNumber(5)].since, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn one_feed_server_that_always_garbles_does_not_stop_a_join() {
    let mut rig = Rig::new(Form::Open, 2).await;
    rig.world.feed_server().tamper = Some(Box::new(|name, bytes| {
        if name.starts_with("piece") || name.starts_with("slice") {
            *bytes.last_mut().unwrap() ^= 1;
        }
    }));
    rig.start();
    rig.cosigns(rig.world.grow(3)).await;
}

/// Failures, row 10. Nobody that we trust signed these, so they are refused and prove nothing.
#[tokio::test(start_paused = true)]
async fn a_header_under_another_key_or_ledger_is_refused() {
    let stranger = SigningKey::from_seed([3; 32]);
    for (key, ledger) in [(stranger, LEDGER), (ledger_key(), LedgerId([4; 32]))] {
        let rig = Rig::following(Form::Blind, 2).await;
        rig.world.feed_server().tamper = Some(Box::new(move |name, bytes| {
            if name == "published 3" {
                let mut published = Published::decode(bytes).unwrap();
                let mut header = published.signed.header;
                (header.ledger, header.key_id) = (ledger, key.public().id());
                published.signed = header.sign(&key);
                *bytes = published.encode();
            }
        }));
        rig.world.grow(2);
        settle().await;
        assert_eq!(rig.cosigned(), [0, 1, 2]);
        rig.world.feed_server().tamper = None;
        rig.cosigns(BatchNumber(4)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn batches_that_nobody_keeps_show_as_a_new_start() {
    for restarts in [false, true] {
        let mut rig = Rig::following(Form::Open, 3).await;
        rig.world.feed_server().is_down = true;
        settle().await;
        if restarts {
            rig.cut_power(1).await;
            rig.start();
        }
        rig.world.grow(17);
        rig.world.feed_server().kept_from = BatchNumber(12);
        rig.world.feed_server().pieces =
            vec![BatchNumber(14), BatchNumber(12), BatchNumber(16), BatchNumber(13)];
        rig.world.feed_server().is_down = false;
        rig.cosigns(BatchNumber(20)).await;
        assert_eq!(rig.cosigned(), [0, 1, 2, 3, 16, 17, 18, 19, 20]);
        assert_eq!(rig.world.feed_server().cosignatures[&BatchNumber(20)].since, 16);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wider_range_is_not_claimed_for_earlier_batches() {
    let mut rig = Rig::new(Form::Blind, 1).await;
    rig.settings.replica.slices = "0-1".parse().ok();
    rig.start();
    rig.cosigns(rig.world.grow(4)).await;
    rig.cut_power(1).await;
    rig.settings.replica.slices = None;
    rig.world.feed_server().pieces = vec![BatchNumber(3); 4];
    rig.start();
    rig.cosigns(rig.world.grow(1)).await;
    let cosignature = rig.world.feed_server().cosignatures[&BatchNumber(5)];
    assert_eq!((cosignature.slices.to_string(), cosignature.since), ("0-3".into(), BatchNumber(4)));
}

#[tokio::test(start_paused = true)]
async fn cosignatures_are_posted_again_after_any_refusal_but_400_and_413() {
    for (status, is_final) in [(400, true), (413, true), (403, false), (404, false), (503, false)] {
        let mut rig = Rig::new(Form::Blind, 1).await;
        rig.settings.repost_ms = 3_600_000;
        rig.world.feed_server().refusal = Some(("/v1/cosignatures", status.try_into().unwrap()));
        rig.start();
        settle().await;
        assert_eq!(rig.world.feed_server().refused == 1, is_final, "{status}");
        rig.world.feed_server().refusal = None;
        rig.cosigns(rig.world.grow(1)).await;
        assert_eq!(rig.cosigned().contains(&BatchNumber(0)), !is_final, "{status}");
    }
}

/// Found by the simulator: each restore asked the same feed server first, got a piece that was too
/// old, and landed where it had been.
#[tokio::test(start_paused = true)]
async fn a_feed_server_whose_pieces_are_before_a_lost_batch_is_passed_over() {
    for behind in 0..2 {
        let mut rig = Rig::new(Form::Open, 2).await;
        rig.start();
        rig.cosigns(rig.world.grow(3)).await;
        rig.world.feed_servers.iter().for_each(|feed_server| feed_server.lock().is_down = true);
        settle().await;
        rig.world.grow(17);
        for (number, feed_server) in rig.world.feed_servers.iter().enumerate() {
            let mut feed_server = feed_server.lock();
            feed_server.pieces =
                vec![if number == behind { BatchNumber(2) } else { BatchNumber(16) }; 4];
            (feed_server.kept_from, feed_server.is_down) = (BatchNumber(12), false);
        }
        rig.cosigns(BatchNumber(20)).await;
    }
}
