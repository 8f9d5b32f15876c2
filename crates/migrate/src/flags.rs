//! How `upgrade` goes about it, and what it reports.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use rootbook_admin::store::StoreFlags;
use rootbook_store::Kept;
use tokio::time::{Instant, sleep};

use crate::Accepts;

const POLL: Duration = Duration::from_millis(500);

#[derive(Args, Clone, Debug, Default)]
pub struct UpgradeFlags {
    #[command(flatten)]
    pub places: StoreFlags,
    /// Only copy the bulk, while the nodes still run, so that the stop is short
    #[arg(long)]
    pub ahead: bool,
    /// How long to wait for the same command on the other machines
    #[arg(long, value_name = "SECONDS", default_value_t = 0, conflicts_with = "ahead")]
    pub wait: u32,
    /// Go on without files that cannot be read or have no sound copy, and remove them with the rest
    #[arg(long)]
    pub accept_loss: bool,
}

#[derive(Default)]
pub struct Upgraded {
    /// `None` while the store has no history.
    pub kept: Option<Kept>,
    /// The nodes whose data this call has moved.
    pub moved: Vec<String>,
    /// The files that it has taken old settings out of.
    pub edited: Vec<PathBuf>,
    pub losses: Vec<String>,
}

impl UpgradeFlags {
    pub(super) fn accepts(&self) -> Accepts {
        if self.accept_loss { Accepts::Anything } else { Accepts::Nothing }
    }

    /// Pauses before the next look, unless the wait that `began` then is over.
    pub(super) async fn waits_on(&self, began: Instant) -> bool {
        let has_time = began.elapsed() < Duration::from_secs(self.wait.into());
        if has_time {
            sleep(POLL).await;
        }
        has_time
    }
}
