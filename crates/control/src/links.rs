//! How long proof servers honour a link.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_admin::store::RecordFiler;
use rootbook_io::Retry;
use rootbook_protocol::Token;
use rootbook_rpc::{LinkTerms, Peer, Role, ledger_time};
use tokio::time::{sleep, timeout};

use crate::Control;

const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const STORING_PATIENCE: Duration = Duration::from_secs(15);
const STORING_PAUSE: Duration = Duration::from_millis(500);
const CLOCKS_APART_MS: u64 = 5000;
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
            (Some(_), None) => {
                ensure!(
                    may_revive,
                    "nothing is changed: if links last for ever, every link that has ended works \
                     again, a leaked one too. Give a long time instead, such as 365days, or add \
                     --revive-ended"
                );
                record.links_ended_ms = None;
            }
            (Some(before), Some(after)) if before < after => {
                let ended_ms = self.agreed_time_ms().await?.saturating_sub(before);
                record.links_ended_ms = record.links_ended_ms.max(Some(ended_ms));
            }
            _ => {}
        }
        record.links_last_ms = last_ms;
        self.enact_anew(draft).await
    }

    /// A slow clock would revive links, and a fast one end those that are yet to be issued.
    async fn agreed_time_ms(&self) -> Result<u64> {
        let theirs = ledger_time(&self.transport()?, ANSWER_PATIENCE).await.context(
            "nothing is changed: most ledger nodes must run this release and tell their time, so \
             that the links that have ended stay so",
        )?;
        let (theirs, own) = (theirs.now_ms(), self.platform().clock().unix_ms());
        ensure!(
            theirs.abs_diff(own) <= CLOCKS_APART_MS,
            "nothing is changed: this machine's clock and the ledger nodes' differ by {} s, so it \
             cannot tell which links have ended. Set them, and run this again",
            theirs.abs_diff(own) / 1000
        );
        Ok(theirs.max(own))
    }

    /// The proof servers that may yet honour links for longer than the newest record says, if that has
    /// shortened their time. Where links lasted for ever, no wait would help.
    pub async fn provers_to_outwait(&self) -> Result<Vec<String>> {
        let last_ms = |number| self.records().get(number)?.record().links_last_ms;
        let newest = self.records().due()?.saturating_sub(1);
        // A repeat makes a record too, and must wait as the first run would have.
        let before = (0..newest).rev().map(last_ms).find(|before| *before != last_ms(newest));
        let times = last_ms(newest).zip(before.flatten());
        if times.is_none_or(|(now, before)| now >= before) {
            return Ok(Vec::new());
        }
        let name_if_lacking = async |server: &Peer| {
            let held = server.records_from(newest, ANSWER_PATIENCE).await.unwrap_or_default();
            held.is_empty().then(|| server.name().to_owned())
        };
        let provers = self.transport()?.peers(Role::Prover);
        Ok(join_all(provers.iter().map(name_if_lacking)).await.into_iter().flatten().collect())
    }

    /// Returns once no proof server, however it is cut off, honours an ended link from before this call.
    pub async fn outwait_link_leases(&self) -> Result<()> {
        // First, or the store would go on renewing a lease on the old time.
        let file = async || {
            let store = self.history()?.unfounded(self.slicing()?);
            timeout(STORING_PATIENCE, RecordFiler::default().file(&store, &self.records())).await?
        };
        let mut retry = Retry::every(STORING_PAUSE).within(STORING_PATIENCE);
        while let Err(cause) = file().await {
            ensure!(
                retry.again().await,
                "the change is made, but the store lacks it ({cause:#}). A proof server that reaches \
                 only the store may honour ended links: stop it, or run this again"
            );
        }
        sleep(LinkTerms::LEASE.max(LinkTerms::UNLEASED_LIFE)).await;
        Ok(())
    }

    /// A proof server of an earlier release would go on honouring every link.
    async fn require_servers_that_take_records(&self) -> Result<()> {
        let transport = self.transport()?;
        let servers = [Role::Ledger, Role::Prover].map(|role| transport.peers(role)).concat();
        let name_if_old = async |server: &Peer| {
            server.follows_no_records(ANSWER_PATIENCE).await.then(|| server.name().to_owned())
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
