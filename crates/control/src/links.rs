//! How long proof servers honour a link.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rootbook_protocol::Token;
use rootbook_rpc::{Peer, Role, StatusCode};

use crate::Control;

const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const SHORTEST_MS: u64 = 1000;

impl Control {
    /// By the newest record that any server has. `None` is for ever.
    pub async fn links_last_ms(&self) -> Result<Option<u64>> {
        self.catch_up().await?;
        Ok(self.records().newest()?.and_then(|newest| newest.record().links_last_ms))
    }

    /// A step for [`Self::change`]. It counts for links that are already out, too.
    pub async fn set_links_last_ms(&self, last_ms: Option<u64>) -> Result<()> {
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
        draft.record.links_last_ms = last_ms;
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
