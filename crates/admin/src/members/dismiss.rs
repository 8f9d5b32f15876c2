//! The operator's word that a ledger which has restarted need not wait for some of its witnesses.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rootbook_rpc::{Peer, Role, Route};

use crate::Cluster;

const PATIENCE: Duration = Duration::from_secs(3);

impl Cluster {
    /// Gives those of `names` that some ledger node was waiting for, and fails if there are none.
    /// It holds until that node's next start.
    pub async fn dismiss(&self, names: &BTreeSet<String>) -> Result<BTreeSet<String>> {
        let ledgers = self.transport()?.peers(Role::Ledger);
        let tell = |ledger: &Peer| {
            ledger.post_json(Route::Dismiss.path(), names).timeout(PATIENCE).json::<Vec<String>>()
        };
        let (mut dismissed, mut silent) = (BTreeSet::new(), String::new());
        for (ledger, answer) in ledgers.iter().zip(join_all(ledgers.iter().map(tell)).await) {
            match answer {
                Ok(awaited) => dismissed.extend(awaited),
                Err(error) => silent += &format!(". {} did not answer: {error}", ledger.name()),
            }
        }
        ensure!(
            !dismissed.is_empty(),
            "no ledger node says that it waits for any of those{silent}"
        );
        Ok(dismissed)
    }
}
