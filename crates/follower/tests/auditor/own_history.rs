//! What an open auditor lets into its own history.

use std::sync::Arc;

use rootbook_follower::auditor::{HISTORY_FOLDER, Identity, run};
use rootbook_objects::Folder;
use rootbook_protocol::{BatchNumber, Form, SigningKey};
use rootbook_store::{History, Kept, Policy, Run};
use tokio_util::sync::CancellationToken;

use crate::Rig;
use crate::support::*;

async fn start_with_history(rig: &Rig) -> Kept {
    let host = host(&rig.disk);
    let disk = host.disk.folder(HISTORY_FOLDER).unwrap();
    let folder = Folder::on(disk, host.workers.clone(), host.entropy.clone());
    folder.make().await.unwrap();
    let history = History::new(Arc::new(folder), LEDGER);
    let policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    let kept = history.found(rig.world.chain().slicing, policy).await.unwrap();

    let identity = Identity { key: SigningKey::from_seed([2; 32]), form: Form::Open };
    let settings = rig.settings.clone();
    tokio::spawn(run(
        host,
        rig.world.transport(),
        trust(),
        identity,
        settings,
        CancellationToken::new(),
    ));
    kept
}

#[tokio::test(start_paused = true)]
async fn a_signed_batch_that_it_did_not_accept_stays_out() {
    let rig = Rig::new(Form::Open, 1).await;
    let mut chain = rig.world.chain();
    chain.grow(3);
    let draft = chain.draft(24);
    let mut forged = chain.compute(draft);
    forged.table[0].totals.0[0] ^= 1;
    chain.sign(forged, |_| {});
    rig.world.serve(&chain);
    let kept = start_with_history(&rig).await;
    assert_eq!(rig.halts().await.batch, Some(BatchNumber(4)));
    settle().await;
    assert_eq!(kept.last_batch().await.unwrap(), BatchNumber(3));
}

#[tokio::test(start_paused = true)]
async fn it_leaves_a_short_disk_to_the_tree_and_catches_up_with_room() {
    let rig = Rig::new(Form::Open, 1).await;
    let kept = start_with_history(&rig).await;
    rig.cosigns(rig.world.grow(3)).await;
    settle().await;

    rig.disk.set_capacity(Some(rig.disk.used_bytes() + (400 << 10)));
    rig.cosigns(rig.world.grow(200)).await;
    settle().await;
    assert_eq!(kept.last_batch().await.unwrap(), BatchNumber(3));

    rig.disk.set_capacity(None);
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    assert_eq!(kept.last_batch().await.unwrap(), BatchNumber(203));
}
