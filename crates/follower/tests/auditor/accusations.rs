//! Evidence that a feed server passes on, from one that goes on sending batches.

use std::sync::Arc;
use std::time::Duration;

use rootbook_follower::auditor::{Identity, run};
use rootbook_protocol::{BatchNumber, Evidence, Fault, Form, Header, LedgerKey, SigningKey};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::support::{host, ledger_key, trust};
use crate::{FORMS, Rig};

fn fork(real: Header, first: &SigningKey, second: &SigningKey) -> Option<Evidence> {
    let twin = Header { time_ms: real.time_ms + 1, key_id: second.public().id(), ..real };
    Some(Evidence::Fork(Box::new([real.sign(first), twin.sign(second)])))
}

async fn keep_busy(rig: &Rig) {
    for _ in 0..12 {
        rig.world.grow(1);
        sleep(Duration::from_millis(500)).await;
    }
}

/// Auditors once asked for evidence only while no batch came.
#[tokio::test(start_paused = true)]
async fn it_halts_an_auditor_that_is_never_idle() {
    for form in FORMS {
        let rig = Rig::following(form, 3).await;
        let real = rig.world.chain().signed(BatchNumber(2)).header;
        rig.world.feed_server().contradiction = fork(real, &ledger_key(), &ledger_key());
        keep_busy(&rig).await;
        assert!(rig.has_halted());
        assert_eq!(rig.halts().await.fault, Fault::Fork);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_far_ahead_halts_it_too() {
    let rig = Rig::following(Form::Blind, 3).await;
    let real = rig.world.chain().signed(BatchNumber(2)).header;
    let ahead = Header { batch: BatchNumber(1 << 40), ..real };
    rig.world.feed_server().contradiction = fork(ahead, &ledger_key(), &ledger_key());
    assert_eq!(rig.halts().await.batch, Some(ahead.batch));
}

#[tokio::test(start_paused = true)]
async fn a_thiefs_header_beside_a_true_one_halts_it_only_until_the_key_is_declared_stolen() {
    for is_declared in [false, true] {
        let rig = Rig::new(Form::Blind, 1).await;
        let thief = SigningKey::from_seed([77; 32]);
        let mut own = trust().borrow().clone();
        Arc::make_mut(&mut own).ledger_keys.push(LedgerKey {
            key: thief.public(),
            last_batch: Some(BatchNumber(2)),
            certifies: !is_declared,
        });
        let identity = Identity { key: SigningKey::from_seed([2; 32]), form: rig.form };
        let shutdown = CancellationToken::new();
        let _running = shutdown.clone().drop_guard();
        let trust = watch::channel(own).1;
        let settings = rig.settings.clone();
        tokio::spawn(run(
            host(&rig.disk),
            rig.world.transport(),
            trust,
            identity,
            settings,
            shutdown,
        ));
        rig.cosigns(rig.world.grow(3)).await;

        let real = rig.world.chain().signed(BatchNumber(2)).header;
        rig.world.feed_server().contradiction = fork(real, &ledger_key(), &thief);
        keep_busy(&rig).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(rig.has_halted(), !is_declared);
    }
}
