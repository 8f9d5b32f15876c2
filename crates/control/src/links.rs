//! How long proof servers honour a link.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_protocol::Token;
use rootbook_rpc::{Peer, Role, StatusCode, ledger_time};

use crate::Control;

const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const SHORTEST_MS: u64 = 1000;

impl Control {
    /// By the newest record that any server has. `None` is for ever.
    pub async fn links_last_ms(&self) -> Result<Option<u64>> {
        self.catch_up().await?;
        Ok(self.records().newest()?.and_then(|newest| newest.record().links_last_ms))
    }

    /// A step for [`Self::change`]. It counts for links that are already out, unless they have ended.
    ///
    /// Links that last for ever need no token, so nothing tells an ended one from a new one. The caller
    /// must say that it `may_revive` them.
    pub async fn set_links_last_ms(&self, last_ms: Option<u64>, may_revive: bool) -> Result<()> {
        if let Some(ms) = last_ms {
            ensure!(
                (SHORTEST_MS..=Token::LONGEST_DAYS * Token::DAY_MS).contains(&ms),
                "a link lasts from a second to a year, or forever"
            );
            ensure!(self.names_an_anchor()?, "run `rootbook upgrade` first");
            self.require_servers_that_take_records().await?;
        }
        let _alone = self.begin_change()?;
        let mut draft = self.draft(&self.roster()?, &self.trust()?)?;
        let record = &mut draft.record;
        match (record.links_last_ms, last_ms) {
            (Some(_), None) => ensure!(
                may_revive,
                "nothing is changed: if links last for ever, every link that has ended works again, \
                 a leaked one too. Give a long time instead, such as 365days, or add --revive-ended"
            ),
            (Some(before), Some(after)) if before < after => {
                // Not by this machine's clock, which could end links that are yet to be issued.
                let now = ledger_time(&self.transport()?, ANSWER_PATIENCE).await.context(
                    "nothing is changed: most ledger nodes must run this release and tell their \
                     time, so that the links that have ended stay so",
                )?;
                record.links_ended_ms =
                    record.links_ended_ms.max(Some(now.now_ms().saturating_sub(before)));
            }
            _ => {}
        }
        record.links_last_ms = last_ms;
        self.enact(draft).await
    }

    /// A proof server of an earlier release would go on honouring every link.
    async fn require_servers_that_take_records(&self) -> Result<()> {
        let transport = self.transport()?;
        let servers = [Role::Ledger, Role::Prover].map(|role| transport.peers(role)).concat();
        let name_if_old = async |server: &Peer| {
            let refusal = server.records_from(u64::MAX, ANSWER_PATIENCE).await.err()?;
            (refusal.status() == Some(StatusCode::NOT_FOUND)).then(|| server.name().to_owned())
        };
        let old = join_all(servers.iter().map(name_if_old)).await;
        let old = Vec::from_iter(old.into_iter().flatten());
        ensure!(
            old.is_empty(),
            "nothing is changed: first upgrade {}, whose release knows no links that expire",
            old.join(", ")
        );
        Ok(())
    }
}
