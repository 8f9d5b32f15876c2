//! Changing what the store keeps, through any ledger node.

use std::time::Duration;

use anyhow::{Result, ensure};
use rootbook_admin::Way;
use rootbook_io::Retry;
use rootbook_ledger::order_for;
use rootbook_rpc::{ADMIN, HistoryOrder, Role, Route, Transport};
use rootbook_store::{Command, Policy};
use tokio::time::Instant;

use crate::Control;

const POLL: Duration = Duration::from_millis(200);
const ANSWER_PATIENCE: Duration = Duration::from_secs(8);
/// For a second round, since a command takes some twenty requests to the store in a row.
const SLOW_STORES_PATIENCE: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(10);

impl Control {
    /// Takes a keep, a hold or a release, and gives the policy that results.
    pub async fn change_policy(&self, command: &Command) -> Result<Policy> {
        let transport = self.admin_transport()?;
        let kept = self.history_by(Way::ThroughNodes)?.current().await?;
        if let Some(order) = order_for(command, &kept.policy) {
            self.record_order(order).await?;
        }
        have_confirmed(&transport, kept.edition, command).await
    }

    /// While everybody signs as `admin`, a record would say nothing of who asked, so none is made.
    async fn record_order(&self, order: HistoryOrder) -> Result<()> {
        // A pin that no record has would leave an earlier order to unpin in force.
        self.catch_up().await?;
        if self.signers()?.0.iter().all(|signer| signer.name == ADMIN) {
            return Ok(());
        }
        let change = async |it: &Self| {
            let _alone = it.begin_change()?;
            let mut draft = it.draft(&it.roster()?, &it.trust()?)?;
            draft.record.order = Some(order);
            it.enact(draft).await
        };
        self.change(change).await.map(drop)
    }
}

async fn have_confirmed(transport: &Transport, seen: u64, command: &Command) -> Result<Policy> {
    let mut retry = Retry::every(POLL).within(PATIENCE);
    let mut patience = ANSWER_PATIENCE;
    loop {
        let mut causes = Vec::new();
        let began = Instant::now();
        for node in transport.peers(Role::Ledger) {
            let call = node.post_json(Route::Retention.path(), &(seen, command)).repeatable();
            match call.timeout(patience).json().await {
                Err(error) if error.status().is_none_or(|it| it.is_server_error()) => {
                    causes.push(format!("{}: {error}", node.name()));
                }
                answer => return Ok(answer?),
            }
        }
        if began.elapsed() >= patience && patience < SLOW_STORES_PATIENCE {
            patience = SLOW_STORES_PATIENCE;
            continue;
        }
        ensure!(
            retry.again().await,
            "no ledger node has confirmed the change, so run this again: {}",
            causes.join("; ")
        );
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rootbook_io::Pipes;
    use rootbook_rpc::{Member, Roster, reply};
    use rootbook_store::Run;
    use tokio_util::sync::CancellationToken;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_whose_store_is_slow_gets_the_time_to_confirm() {
        let member = |name: &str, role, key| Member {
            name: name.into(),
            role,
            key: [key; 32],
            address: (role == Role::Ledger).then(|| format!("{name}:1")),
            public_url: None,
            part: None,
        };
        let members =
            vec![member("ledger-1", Role::Ledger, 1), member("exchange", Role::Exchange, 2)];
        let roster = Roster::new(members).unwrap();
        let network = Arc::new(Pipes::default());
        let transport = |name| Transport::plain(network.clone(), name, roster.clone());
        let answer = async |_, _| {
            tokio::time::sleep(Duration::from_secs(12)).await;
            Ok(reply::json(&Policy::new(vec![Run::FROM_GENESIS], 5)))
        };
        let port = transport("ledger-1").listen().await.unwrap();
        tokio::spawn(port.serve(answer, CancellationToken::new()));
        let policy = have_confirmed(&transport("exchange"), 0, &Command::Keep { ms: 5 }).await;
        assert_eq!(policy.unwrap().keep_ms(), 5);
    }
}
