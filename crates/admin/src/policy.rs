//! Changing what the store keeps, through any ledger node.

use std::time::Duration;

use anyhow::{Result, ensure};
use rootbook_archive::{Command, Policy};
use rootbook_io::Retry;
use rootbook_rpc::{Role, Route};

use crate::{Cluster, Way};

const POLL: Duration = Duration::from_millis(200);
const ANSWER_PATIENCE: Duration = Duration::from_secs(8);
const PATIENCE: Duration = Duration::from_secs(10);

impl Cluster {
    /// Takes a keep, a hold or a release, and gives the policy that results.
    pub async fn change_policy(&self, command: &Command) -> Result<Policy> {
        let transport = self.transport()?;
        let seen = self.history_by(Way::ThroughNodes)?.current().await?.edition;
        let mut retry = Retry::every(POLL).within(PATIENCE);
        loop {
            let mut causes = Vec::new();
            for node in transport.peers(Role::Ledger) {
                let call = node.post_json(Route::Retention.path(), &(seen, command)).repeatable();
                match call.timeout(ANSWER_PATIENCE).json().await {
                    Err(error) if error.status().is_none_or(|it| it.is_server_error()) => {
                        causes.push(format!("{}: {error}", node.name()));
                    }
                    answer => return Ok(answer?),
                }
            }
            ensure!(
                retry.again().await,
                "no ledger node has confirmed the change, so run this again: {}",
                causes.join("; ")
            );
        }
    }
}
