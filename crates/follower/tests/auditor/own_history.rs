//! What an open auditor lets into its own history.

use std::sync::Arc;

use rootbook_archive::{History, Policy, Run};
use rootbook_follower::auditor::{HISTORY_FOLDER, Identity, run};
use rootbook_objects::Folder;
use rootbook_protocol::{BatchNumber, Form, SigningKey};
use tokio_util::sync::CancellationToken;

use crate::Rig;
use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_signed_batch_that_it_did_not_accept_stays_out() {
    let rig = Rig::new(Form::Open, 1).await;
    let host = host(&rig.disk);
    let mut chain = rig.world.chain();
    let disk = host.disk.folder(HISTORY_FOLDER).unwrap();
    let folder = Folder::on(disk, host.workers.clone(), host.entropy.clone());
    folder.make().await.unwrap();
    let history = History::new(Arc::new(folder), LEDGER);
    let policy = Policy::new(vec![Run::FROM_GENESIS], Policy::DEFAULT_KEEP_MS);
    let kept = history.found(chain.slicing, policy).await.unwrap();

    chain.grow(3);
    let draft = chain.draft(24);
    let mut forged = chain.compute(draft);
    forged.table[0].totals.0[0] ^= 1;
    chain.sign(forged, |_| {});
    rig.world.serve(&chain);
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
    assert_eq!(rig.halts().await.batch, Some(BatchNumber(4)));
    settle().await;
    assert_eq!(kept.last_batch().await.unwrap(), BatchNumber(3));
}
