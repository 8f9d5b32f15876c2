//! What a batch may hold, and what its id means.

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rootbook_client::submit::api::Answer;
use rootbook_client::submit::{Batch, Kind, Outcome, Reason, Rows, Sign};
use rootbook_ledger::{Stage, Status};
use rootbook_protocol::{AssetList, BatchId, BatchNumber, Digest, sha256};
use rootbook_rpc::{Body, Method, Route, StatusCode};
use tokio::time::sleep;

use crate::books::{Line, SECRET, asset, changes, rows, tag, wide_rows};
use crate::harness::{Cluster, MAX_ROWS, key};

#[tokio::test(start_paused = true)]
async fn random_batches_match_a_plain_map() {
    let (mut cluster, mut random) = (Cluster::start(3).await, SmallRng::seed_from_u64(1));
    let mut rejections = 0;
    for id in 1..=60 {
        let length = [0, 1, 5, 40, 1500][random.random_range(0..5)];
        let mut line = || {
            (
                random.random_range(0..250),
                ["BTC", "ETH", "A.B"][random.random_range(0..3)],
                random.random_range(0..60),
            )
        };
        let mut lines: Vec<Line> = (0..length).map(|_| line()).collect();
        // Empty some entries exactly, and now and then overdraw one by a single unit.
        for ((account, name), balance) in cluster.books.0.iter().skip(id as usize).step_by(37) {
            if *name == asset("BTC") {
                lines.push((*account, "BTC", -(*balance as i128) - i128::from(id % 5 == 0)));
            }
        }
        lines.shuffle(&mut random);
        if cluster.books.clone().apply(&lines).is_some() {
            let _ = cluster.save(BatchId(id), &lines).await;
        } else {
            let outcome = cluster.submit(BatchId(id), changes(&lines)).await;
            assert!(matches!(outcome, Outcome::Rejected(Reason::Overdraft { .. })), "{outcome:?}");
            rejections += 1;
        }
    }
    assert!(rejections > 0);
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_rejection_names_the_first_row_at_fault_and_changes_nothing() {
    let mut cluster = Cluster::start(3).await;
    let mut lines: Vec<Line> = (0..2000).map(|account| (account, "NEW", 1)).collect();
    lines[700] = (5, "BTC", 50);
    lines[900] = (5, "BTC", -100);
    lines[1100] = (5, "BTC", -51);
    lines[1500] = (6, "NONE", -1);
    assert_eq!(
        cluster.submit(BatchId(1), changes(&lines)).await,
        Outcome::Rejected(Reason::Overdraft { row: 900 })
    );

    let twice = rows(
        Kind::Balances,
        &[(1, "BTC", 5), (2, "BTC", 5), (3, "BTC", 0), (2, "BTC", 5), (1, "BTC", 4)],
    );
    assert_eq!(
        cluster.submit(BatchId(1), twice).await,
        Outcome::Rejected(Reason::Duplicate { row: 3, first_row: 1 })
    );

    let _ = cluster.save(BatchId(1), &[]).await;
    cluster.expect_all_level().await;
    assert_eq!(cluster.headers(0).await[1].header.asset_count, 1);
}

#[tokio::test(start_paused = true)]
async fn new_balances_replace_delete_and_list_only_assets_that_somebody_holds() {
    let mut cluster = Cluster::start(1).await;
    let balances = [
        (1, "BTC", 7),
        (2, "BTC", 0),
        (3, "BTC", 100),
        (4, "ZEC", 9),
        (4, "ETH", 1),
        (4, "NONE", 0),
    ];
    let outcome = cluster.submit(BatchId(1), rows(Kind::Balances, &balances)).await;
    assert_eq!(
        outcome,
        cluster
            .book(BatchId(1), &[(1, "BTC", -93), (2, "BTC", -100), (4, "ZEC", 9), (4, "ETH", 1)])
    );
    sleep(Duration::from_millis(10)).await;
    let newest = cluster.holder(0, 0).newest().unwrap();
    assert_eq!(newest.assets().names(), ["BTC", "ETH", "ZEC"].map(asset));
}

/// A proof of solvency once let an overflow pass for debt.
#[tokio::test(start_paused = true)]
async fn the_largest_amount_fits_and_one_more_does_not() {
    let mut cluster = Cluster::start(3).await;
    let (big, max) = (asset("BIG"), u128::MAX);
    let (plus, minus) =
        (|account, n| (account, big, Sign::Plus, n), |account, n| (account, big, Sign::Minus, n));
    // The running sum of account 1 and the asset's total both pass 128 bits.
    let lines = [plus(1, max), plus(1, max), plus(2, max), minus(1, max), plus(3, max)];
    cluster.books.0.extend([1, 2, 3].map(|account| ((account, big), max)));
    assert_eq!(
        cluster.submit(BatchId(1), wide_rows(Kind::Changes, lines)).await,
        cluster.book(BatchId(1), &[])
    );

    let one_more = wide_rows(Kind::Changes, [minus(1, 1), minus(2, 1), plus(2, 2)]);
    assert_eq!(
        cluster.submit(BatchId(2), one_more).await,
        Outcome::Rejected(Reason::Overflow { row: 2 })
    );
    let wraps_to_zero = wide_rows(Kind::Changes, [minus(4, max), minus(4, 1)]);
    assert_eq!(
        cluster.submit(BatchId(2), wraps_to_zero).await,
        Outcome::Rejected(Reason::Overdraft { row: 0 })
    );
    cluster.kill_all();
    cluster.start_all().await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn a_saved_id_is_saved_again_only_with_the_same_rows() {
    let mut cluster = Cluster::start(3).await;
    let lines = [(1, "BTC", -5), (2, "BTC", 5), (2, "BTC", 6)];
    let saved = cluster.save(BatchId(10), &lines).await;
    for id in (20..600).step_by(20).map(BatchId) {
        let _ = cluster.save(id, &[(1, "BTC", 1)]).await;
    }
    cluster.kill_all();
    cluster.start_all().await;

    assert_eq!(cluster.submit(BatchId(10), changes(&[lines[2], lines[0], lines[1]])).await, saved);
    assert_eq!(cluster.submitter.outcome(BatchId(10)).await, saved);
    let other_rows = Outcome::Rejected(Reason::SavedWithOtherRows { batch: 1 });
    assert_eq!(cluster.submit(BatchId(10), changes(&lines[..2])).await, other_rows);
    assert_eq!(
        cluster.submit(BatchId(10), changes(&[(1, "BTC", -5), (2, "BTC", 11)])).await,
        other_rows
    );
    let too_low = Outcome::Rejected(Reason::IdTooLow { last_id: 580 });
    assert_eq!(cluster.submit(BatchId(15), changes(&lines)).await, too_low);
    assert_eq!(cluster.submitter.outcome(BatchId(15)).await, too_low);
    cluster.expect_all_level().await;
}

/// Headers keep the mark for ever, so a release that changed it would forget every saved id's rows.
#[tokio::test(start_paused = true)]
async fn the_mark_of_a_batchs_rows_is_as_documented() {
    let mut cluster = Cluster::start(1).await;
    let lines = [(1, "BTC", -5), (1, "BTC", 6), (1, "BTC", 2), (2, "ETH", 7), (3, "BTC", 0)];
    let _ = cluster.save(BatchId(4), &lines).await;
    let header = cluster.headers(0).await[1].header;
    let mut slices = vec![Vec::new(); header.slicing.count()];
    for (account, name, change) in lines {
        let path = tag(account, &asset(name)).path();
        let row =
            [&path.0[..], &[u8::from(change < 0)], &change.unsigned_abs().to_be_bytes()].concat();
        slices[header.slicing.slice_of(&path)].push(row);
    }
    slices.iter_mut().for_each(|rows| rows.sort());
    let digests: Vec<_> = slices.iter().map(|rows| sha256(&[&rows.concat()])).collect();
    let digest = Digest(sha256(&[&[1], &digests.concat()]));
    assert_eq!(header.rows_mark, SECRET.rows_mark(&header.ledger, BatchId(4), &digest));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_requests_is_refused_at_once_and_the_rest_are_decided() {
    let cluster = Cluster::start(3).await;
    let (leader, request) =
        (cluster.leader().await, cluster.request(BatchId(1), changes(&[])).await);
    cluster.others(leader).into_iter().for_each(|follower| cluster.cut_off(follower));
    let send = |_| {
        cluster
            .peer(leader)
            .post(Route::Submit.path(), Body::joined(request.encode()))
            .json::<Answer>()
    };
    let heal = async {
        sleep(Duration::from_millis(50)).await;
        cluster.wires.heal();
    };
    let (answers, ()) = tokio::join!(join_all((0..40).map(send)), heal);
    let (decided, refused): (Vec<_>, Vec<_>) = answers.into_iter().partition(Result::is_ok);
    let settings = &cluster.machines[leader].settings;
    // Those that reach the log before the last arrives leave their places to others.
    assert!(
        (settings.max_waiting..=settings.max_waiting + settings.max_unsealed)
            .contains(&decided.len())
    );
    assert!(
        decided
            .iter()
            .all(|answer| matches!(answer, Ok(Answer::Saved { batch: BatchNumber(1), .. })))
    );
    assert!(
        refused
            .iter()
            .all(|answer| answer.as_ref().unwrap_err().status()
                == Some(StatusCode::TOO_MANY_REQUESTS))
    );
}

#[tokio::test(start_paused = true)]
async fn after_must_name_the_last_saved_id() {
    let mut cluster = Cluster::start(1).await;
    let _ = cluster.save(BatchId(5), &[]).await;
    let submit =
        |after| cluster.submitter.submit(Batch { id: 9, after: Some(after), rows: changes(&[]) });
    for after in [0, 6] {
        assert_eq!(submit(after).await, Outcome::Rejected(Reason::NotAfter { after, last_id: 5 }));
    }
    assert_eq!(submit(5).await, cluster.book(BatchId(9), &[]));
}

#[tokio::test(start_paused = true)]
async fn rows_and_assets_have_limits() {
    let cluster = Cluster::start(1).await;
    let too_many = changes(&vec![(1, "BTC", 1); MAX_ROWS as usize + 1]);
    assert_eq!(
        cluster.submit(BatchId(1), too_many.clone()).await,
        Outcome::Rejected(Reason::TooManyRows { limit: MAX_ROWS })
    );
    let refused = cluster.deliver(&cluster.request(BatchId(1), too_many).await).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::PAYLOAD_TOO_LARGE));

    let limit = AssetList::MAX_ASSETS as u32;
    let assets = |count| {
        wide_rows(Kind::Changes, (0..count).map(|n| (1, asset(&format!("X{n:05}")), Sign::Plus, 1)))
    };
    assert_eq!(
        cluster.submit(BatchId(1), assets(limit)).await,
        Outcome::Rejected(Reason::TooManyAssets { row: limit - 1, limit })
    );
    assert!(matches!(
        cluster.submit(BatchId(1), assets(limit - 1)).await,
        Outcome::Saved { batch: 1, .. }
    ));
}

#[tokio::test(start_paused = true)]
async fn a_request_damaged_on_its_way_decides_nothing() {
    let mut cluster = Cluster::start(3).await;
    let lines = [(1, "BTC", 5)];
    let mut request = cluster.request(BatchId(1), changes(&lines)).await;
    let mut bytes = request.rows.encoded().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    request.rows = Rows::decode(bytes.into()).unwrap();
    assert_eq!(cluster.deliver(&request).await.unwrap(), Answer::Retry);
    request.rows = changes(&lines);
    assert!(matches!(
        cluster.deliver(&request).await.unwrap(),
        Answer::Saved { batch: BatchNumber(1), .. }
    ));
    let _ = cluster.book(BatchId(1), &lines);
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn the_chain_hands_over_to_a_key_that_every_node_holds() {
    let mut cluster = Cluster::found(3);
    cluster.machines.iter_mut().for_each(|machine| machine.settings.checkpoint_ms = 600_000);
    cluster.start_all().await;
    for node in cluster.nodes() {
        let refused = cluster.submitter.change_signing_key(key(2).public()).await.unwrap_err();
        assert_eq!(refused.status(), Some(StatusCode::CONFLICT));
        cluster.kill(node);
        cluster.machines[node].keys.signing.push(key(2).into());
        cluster.boot(node);
        cluster.expect_all_level().await;
    }
    cluster.submitter.change_signing_key(key(2).public()).await.unwrap();
    // With no checkpoint since, every node replays the handover without the key that signed it.
    cluster.pipeline(3).await;
    cluster.expect_all_level().await;
    cluster.kill_all();
    cluster.machines.iter_mut().for_each(|machine| machine.keys.signing = vec![key(2).into()]);
    cluster.start_all().await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    let signers: Vec<_> =
        cluster.headers(0).await.iter().map(|signed| signed.header.key_id).collect();
    assert_eq!(signers, [1, 1, 2, 2, 2].map(|number| key(number).public().id()));
}

/// It once asked its peers for the batch, which they had pruned, and not for its header.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_away_over_a_change_of_key_takes_the_old_keys_signature_from_a_peer() {
    let mut cluster = Cluster::found(3);
    for machine in &mut cluster.machines {
        machine.keys.signing.push(key(2).into());
        machine.settings.log_kept_entries = 100_000;
    }
    cluster.start_all().await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    cluster.submitter.change_signing_key(key(2).public()).await.unwrap();
    cluster.kill(2);
    crate::disks::leave_far_behind(&mut cluster, 2).await;
    cluster.machines[2].keys.signing = vec![key(2).into()];
    cluster.boot(2);
    cluster.expect_all_level().await;
}

/// Feed servers find changes of key by bisection, which would miss a change and its undoing.
#[tokio::test(start_paused = true)]
async fn a_retired_signing_key_never_comes_back() {
    let mut cluster = Cluster::found(1);
    cluster.machines[0].keys.signing.push(key(2).into());
    cluster.start_all().await;
    cluster.submitter.change_signing_key(key(2).public()).await.unwrap();
    // The batch that hands over may be under way.
    let refused = cluster.submitter.change_signing_key(key(1).public()).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::CONFLICT));
    cluster.trade(1).await;
    cluster.submitter.change_signing_key(key(2).public()).await.unwrap();
    let refused = cluster.submitter.change_signing_key(key(1).public()).await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::CONFLICT));
}

#[tokio::test(start_paused = true)]
async fn only_the_exchange_may_submit() {
    let cluster = Cluster::start(1).await;
    let ledger = cluster.transport("auditor").peer("ledger-0");
    for path in [
        Route::Ticket.path(),
        Route::Submit.path(),
        Route::Outcome.path(),
        "/v1/signing-key",
        "/v1/batches",
    ] {
        let refused = ledger.post(path, "{}").bytes(1024).await.unwrap_err();
        assert_eq!(refused.status(), Some(StatusCode::FORBIDDEN), "{path}");
    }
    let refused = ledger.get("/v1/results").send().await.err().unwrap();
    assert_eq!(refused.status(), Some(StatusCode::FORBIDDEN));
}

#[tokio::test(start_paused = true)]
async fn status_shows_every_stage_and_seal_the_newest_batch() {
    let mut cluster = Cluster::start(3).await;
    cluster.trade(2).await;
    let newest = &cluster.status(cluster.leader().await).await.unwrap().timings[0];
    assert_eq!(
        (newest.batch, newest.stages_us.len()),
        (BatchNumber(2), Stage::Published as usize - Stage::Arrived as usize + 1)
    );
    for node in cluster.nodes() {
        assert_eq!(
            cluster.peer(node).get("/v1/seal").bytes(8).await.unwrap()[..],
            2u64.to_be_bytes()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_root_does_not_wait_for_the_batches_behind_it() {
    let mut cluster = Cluster::found_split(&[0; 3]);
    cluster.hashing_time = Duration::from_millis(100);
    // That is the time of any job, so each batch must be one.
    cluster.machines.iter_mut().for_each(|machine| machine.settings.step_rows = MAX_ROWS);
    cluster.start_all().await;
    cluster.trade(1).await;
    cluster.expect_all_level().await;
    let began = tokio::time::Instant::now();
    let (first, rest) = (cluster.pipeline(1), cluster.pipeline(3));
    first.await;
    assert!(began.elapsed() < 2 * cluster.hashing_time, "it took {:?}", began.elapsed());
    rest.await;
    cluster.expect_all_level().await;
}

#[tokio::test(start_paused = true)]
async fn status_shows_a_rejection_until_the_next_batch_but_not_to_auditors() {
    let mut cluster = Cluster::start(1).await;
    let _ = cluster.submit(BatchId(1), changes(&[(6, "NONE", -1)])).await;
    let own = cluster.status(0).await.unwrap();
    assert!(own.node.rejected.unwrap().starts_with("id 1 was rejected: overdraft"));
    let ledger = cluster.transport("auditor").peer("ledger-0");
    let shown: Status = ledger.get("/v1/status").json().await.unwrap();
    assert_eq!((shown.node.rejected, shown.sent_bytes), (None, 0));

    let _ = cluster.save(BatchId(2), &[(6, "BTC", 1)]).await;
    assert_eq!(cluster.status(0).await.unwrap().node.rejected, None);
}

/// An id of 2^64 − 1 was once saved, and no batch could follow it.
#[tokio::test(start_paused = true)]
async fn an_id_that_would_leave_too_few_to_follow_is_rejected_for_good() {
    let mut cluster = Cluster::start(3).await;
    let (deposit, highest_id) = (&[(1, "BTC", 5)], (1 << 63) - 1);
    let too_high = Outcome::Rejected(Reason::IdTooHigh { highest_id });
    let late_copy = cluster.request(BatchId(highest_id + 1), changes(deposit)).await;
    for id in [u64::MAX, u64::MAX - 1, highest_id + 1] {
        assert_eq!(cluster.submit(BatchId(id), changes(deposit)).await, too_high);
        assert_eq!(cluster.submitter.outcome(BatchId(id)).await, too_high);
    }
    let leader = cluster.peer(cluster.leader().await);
    let whole = cluster.request(BatchId(u64::MAX - 2), changes(deposit)).await;
    let answer = cluster.deliver(&whole).await.unwrap();
    assert!(matches!(answer, Answer::Rejected { reason } if Outcome::Rejected(reason) == too_high));
    let (path, file) =
        (format!("/v1/batches/{}?after=any", u64::MAX - 3), "account,asset,change\n1,BTC,5\n");
    let refused = leader.request(Method::PUT, &path, file).json::<Answer>().await.unwrap_err();
    assert_eq!(refused.status(), Some(StatusCode::UNPROCESSABLE_ENTITY));
    assert_eq!(cluster.submitter.outcome(BatchId(u64::MAX - 3)).await, too_high);
    // No later batch gets past such an id, so the status page would show it for ever.
    assert_eq!(leader.get("/v1/status").json::<Status>().await.unwrap().node.rejected, None);

    // A time in nanoseconds. The limit has now moved past the late copy, but its fence stands.
    let _ = cluster.save(BatchId(1_800_000_000_000_000_000), deposit).await;
    assert!(matches!(cluster.deliver(&late_copy).await, Ok(Answer::Rejected { .. })));

    // The highest id that is allowed is no dead end either.
    let highest_id = cluster.id.0.midpoint(u64::MAX);
    let outcome = cluster.submit(BatchId(highest_id + 1), changes(deposit)).await;
    assert_eq!(outcome, Outcome::Rejected(Reason::IdTooHigh { highest_id }));
    for id in [highest_id, highest_id + 2, highest_id + (1 << 60)] {
        let _ = cluster.save(BatchId(id), deposit).await;
    }
    cluster.expect_all_level().await;
}

/// Such rows list no asset, so it does not matter that the list is full.
#[tokio::test(start_paused = true)]
async fn a_faulty_entry_of_an_unlisted_asset_is_blamed_for_its_own_fault() {
    for workers in [[0, 0, 0], [2, 0, 2]] {
        let mut cluster = Cluster::found_split(&workers);
        cluster.start_all().await;
        let limit = AssetList::MAX_ASSETS as u32;
        let all = (1..limit).map(|n| (1, asset(&format!("X{n:05}")), Sign::Plus, 1));
        let filled = cluster.submit(BatchId(1), wide_rows(Kind::Changes, all)).await;
        assert!(matches!(filled, Outcome::Saved { .. }));
        let (debit, credit) = ((1, "NEW", -1), (2, "NEW", 1));
        for (kind, lines, reason) in [
            (Kind::Changes, &[debit][..], Reason::Overdraft { row: 0 }),
            (Kind::Changes, &[(1, "X00001", 2), debit], Reason::Overdraft { row: 1 }),
            (Kind::Balances, &[(1, "NEW", 0); 2], Reason::Duplicate { row: 1, first_row: 0 }),
            (Kind::Changes, &[credit, debit], Reason::Overdraft { row: 1 }),
            (Kind::Changes, &[(1, "X00001", -2), debit], Reason::Overdraft { row: 0 }),
            (Kind::Changes, &[debit, (1, "X00001", -2)], Reason::Overdraft { row: 0 }),
            (Kind::Changes, &[credit], Reason::TooManyAssets { row: 0, limit }),
        ] {
            let outcome = cluster.submit(BatchId(2), rows(kind, lines)).await;
            assert_eq!(outcome, Outcome::Rejected(reason));
            assert_eq!(cluster.submitter.outcome(BatchId(2)).await, outcome);
        }
        // The credit of a rejected batch above has left nothing behind.
        let spend = |units| rows(Kind::Changes, &[(1, "X00001", units)]);
        let overdrawn = cluster.submit(BatchId(2), spend(-2)).await;
        assert_eq!(overdrawn, Outcome::Rejected(Reason::Overdraft { row: 0 }));
        assert!(matches!(cluster.submit(BatchId(2), spend(1)).await, Outcome::Saved { .. }));
    }
}
