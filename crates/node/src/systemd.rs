//! Tells systemd how a node stands, if systemd started it.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use rootbook_rpc::{NodeStatus, Vitals};
use sd_notify::{NotifyState, notify};
use tokio::time::{Instant, sleep};

const STARTING_PERIOD: Duration = Duration::from_millis(50);
const RUNNING_PERIOD: Duration = Duration::from_secs(2);
const LONG_STEP: Duration = Duration::from_secs(5);
/// A node that takes longer to open its files counts as started, lest systemd kill it for that.
const PATIENCE: Duration = Duration::from_secs(60);

/// A node has started once its ports and files are open. Waiting for `ready` would hold up a boot for as
/// long as some other machine is down.
pub async fn report(vitals: Vitals) {
    if std::env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    let (began, mut period) = (Instant::now(), STARTING_PERIOD);
    loop {
        sleep(period).await;
        let line = match vitals.status().await {
            Some(status) => describe(&status),
            None if began.elapsed() < PATIENCE => continue,
            None => "starting or stopping".to_owned(),
        };
        tell(&[NotifyState::Ready, NotifyState::Status(&line)]);
        period = RUNNING_PERIOD;
    }
}

/// Runs a step that blocks before [`report`] can begin. While it lasts, systemd and the log hear of it.
pub fn report_during<T>(doing: &str, step: impl FnOnce() -> T) -> T {
    let began = std::time::Instant::now();
    let (running, ended) = channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while ended.recv_timeout(LONG_STEP) == Err(RecvTimeoutError::Timeout) {
                tracing::info!(seconds = began.elapsed().as_secs(), "still {doing}");
                let plea = match began.elapsed() < PATIENCE {
                    true => NotifyState::ExtendTimeoutUsec((2 * PATIENCE).as_micros() as u32),
                    false => NotifyState::Ready,
                };
                tell(&[plea, NotifyState::Status(doing)]);
            }
        });
        let _until_it_returns_or_panics = running;
        step()
    })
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
