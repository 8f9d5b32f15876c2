//! Tells systemd how a node stands, if systemd started it.

use std::time::Duration;

use rootbook_wire::{NodeStatus, Transport};
use sd_notify::{NotifyState, notify};
use tokio::time::sleep;

const STARTING_PERIOD: Duration = Duration::from_millis(50);
const RUNNING_PERIOD: Duration = Duration::from_secs(2);

/// A node has started once it answers on its port. Waiting for `ready` would hold up a boot for as
/// long as some other machine is down.
pub async fn report(transport: Transport) {
    if std::env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    let roster = transport.roster();
    if roster.named(transport.name()).is_some_and(|member| member.role.is_auditor()) {
        return tell(&[NotifyState::Ready]);
    }
    let mut period = STARTING_PERIOD;
    loop {
        sleep(period).await;
        let own = transport.peer(transport.name()).get("/v1/status").timeout(RUNNING_PERIOD);
        let line = match own.json::<NodeStatus>().await {
            Ok(status) => describe(&status),
            // It may not be able to reach the address that others dial, and is running all the same.
            Err(error) if period < RUNNING_PERIOD => {
                tracing::debug!(%error, "the node does not answer itself yet");
                period += STARTING_PERIOD;
                continue;
            }
            Err(_) => "no answer at its address in the roster".to_owned(),
        };
        tell(&[NotifyState::Ready, NotifyState::Status(&line)]);
        period = RUNNING_PERIOD;
    }
}

fn describe(NodeStatus { state, batch, leader, detail, .. }: &NodeStatus) -> String {
    let at = batch.map(|batch| format!(" at batch {batch}")).unwrap_or_default();
    let leading = if *leader { ", leading" } else { "" };
    // A line break would begin another order to systemd.
    let why = detail.as_ref().map(|detail| format!(": {}", detail.replace('\n', " ")));
    format!("{state}{at}{leading}{}", why.unwrap_or_default())
}

fn tell(news: &[NotifyState]) {
    if let Err(error) = notify(news) {
        tracing::debug!(%error, "cannot tell the service manager");
    }
}
