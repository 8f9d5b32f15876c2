//! When to sweep, and by which edition.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Chore, Keeper, LOOK, MINUTE};
use crate::marks::GRAIN;
use crate::retention::Policy;
use crate::sweep::{Sweeper, Swept};

/// For locks that have ended, and for what a late writer has left.
const AGAIN: Duration = Duration::from_secs(3600);
const PATIENCE: Duration = Duration::from_secs(5);

/// How long a reader may go on by an edition after the next one is written.
fn grace(policy: &Policy) -> Duration {
    Duration::from_millis((policy.keep_ms() / GRAIN).clamp(3000, 600_000))
}

impl Keeper {
    pub(super) async fn sweep(&self) -> Infallible {
        let mut sweeper = Sweeper::default();
        let mut last = None;
        let mut again = Instant::now();
        loop {
            sleep(LOOK).await;
            let Some(kept) = self.history.last_known() else { continue };
            let seen = Instant::now();
            let before = last.replace(kept.clone());
            let is_same = before.is_some_and(|before| {
                before.edition == kept.edition || before.policy.keeps_the_same_as(&kept.policy)
            });
            if is_same && seen < again {
                continue;
            }
            let known = || self.history.last_known().unwrap_or_else(|| kept.clone());
            while seen.elapsed() < grace(&known().policy) + PATIENCE * self.owner.rank() {
                sleep(LOOK).await;
            }
            let swept = loop {
                let sweep = async {
                    sweeper.settle().await?;
                    // A store that was put back needs what the edition lets go.
                    let newest = self.history.current().await?;
                    if !newest.is_of_one_chain_with(&kept) {
                        return Ok(Swept::default());
                    }
                    // Its writer may have stopped before it was durable, or had its second copy.
                    self.history.check_edition(newest.edition, true).await?;
                    self.remake_lost_layers(&newest).await?;
                    sweeper.heed(&self.history, &newest).await?;
                    Ok(sweeper.sweep(&kept.store, &kept.policy).await?)
                };
                match sweep.await {
                    Ok(swept) => break swept,
                    Err(failure) => sleep(self.pause_after(Chore::Sweep, &failure)).await,
                }
            };
            self.removed.inc_by(swept.removed as u64);
            self.delays.clear(Chore::Sweep);
            again = Instant::now() + if sweeper.has_skipped() { MINUTE } else { AGAIN };
        }
    }
}
