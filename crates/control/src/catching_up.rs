//! Bringing a copy of the cluster folder up to the newest control record.
//!
//! Nothing rests on this: a record that is made from an old one loses its place in the anchor.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::ErrorKind;

use anyhow::{Context, Result};
use futures::future::join_all;
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::store::{stored_records, stored_shut_outs};
use rootbook_client::folder::SignedRoster;
use rootbook_client::folder::following::records_at;
use rootbook_rpc::{CallError, Peer, Role, SignedRecord, StatusCode};
use rootbook_store::History;
use tokio::time::timeout;

use crate::Control;
use crate::membership::{ask_for_later, is_from_another_key, servers};
use crate::records::{ANCHOR_PATIENCE, ANSWER_PATIENCE};

/// What the servers have said.
pub(crate) struct Heard {
    /// Those that answered, each with its roster if that is signed.
    pub rosters: BTreeMap<String, Option<SignedRoster>>,
    /// Whether any runs, if only to refuse this folder's key or authority.
    pub is_any_running: bool,
}

impl Control {
    /// Gives the exchange's folder the newest record and roster that any server has.
    pub async fn catch_up(&self) -> Result<()> {
        self.hear_servers().await.map(drop)
    }

    pub(crate) async fn hear_servers(&self) -> Result<Heard> {
        // Later records may bring the keys of servers that were not heard, and more may follow them.
        loop {
            let due = self.records().due()?;
            let heard = self.hear_listed_servers().await?;
            if self.records().due()? == due {
                return Ok(heard);
            }
        }
    }

    async fn hear_listed_servers(&self) -> Result<Heard> {
        let folder = self.folder(EXCHANGE);
        let due = self.records().due()?;
        let transport = self.transport()?;
        let servers = servers(&transport);
        let ask = async |server: &Peer| match ask_for_later(server, 0).await {
            Err(error) if !is_from_another_key(&error) => (Err(error), Vec::new()),
            reply => (reply, records_at(&transport, server.name(), due).await.unwrap_or_default()),
        };
        let (replies, chains): (Vec<_>, _) =
            join_all(servers.iter().map(ask)).await.into_iter().unzip();
        self.take_longest(chains);
        let answering = servers.iter().zip(&replies).filter(|(_, reply)| reply.is_ok());
        let shut_outs = answering.map(|(server, _)| server.shut_outs(ANSWER_PATIENCE));
        for record in join_all(shut_outs).await.into_iter().flatten().flatten() {
            if let Err(error) = folder.take_shut_out(&record, Role::Exchange) {
                tracing::warn!("a server's shut-out is not taken: {error:#}");
            }
        }

        let authorities = folder.authorities()?;
        let is_any_running = replies.iter().any(|it| !it.as_ref().is_err_and(is_silence));
        let rosters = servers.iter().zip(replies).filter_map(|(server, reply)| {
            let edition = match reply {
                Ok(Some(text)) => Some(SignedRoster::verify(&text, &authorities).ok()?),
                Err(error) if error.status() != Some(StatusCode::NOT_FOUND) => return None,
                Ok(None) | Err(_) => None,
            };
            Some((server.name().to_owned(), edition))
        });
        let heard = Heard { rosters: rosters.collect(), is_any_running };
        // An earlier release makes no record of its changes.
        let own = folder.signed_roster()?;
        let counts = self.takes_rosters_alone()?;
        let later = heard.rosters.values().flatten().filter(|it| counts && it.follows(&own));
        later.max_by_key(|it| it.number).map_or(Ok(()), |newest| folder.advance_roster(newest))?;
        self.require_unrecorded_roster_current(&heard).map(|()| heard)
    }

    /// Whether a roster counts that the authority has signed, and no record has.
    pub fn takes_rosters_alone(&self) -> Result<bool> {
        Ok(self.records().newest()?.is_none_or(|newest| newest.lets_authority_sign()))
    }

    /// A server whose records are refused must not be able to hold up its own removal.
    fn take_longest(&self, mut chains: Vec<Vec<SignedRecord>>) {
        chains.sort_by_key(|chain| Reverse(chain.len()));
        for chain in chains {
            match self.folder(EXCHANGE).take_records(&chain, Role::Exchange) {
                Ok(()) => return,
                Err(error) => tracing::warn!("a server's control records are not taken: {error:#}"),
            }
        }
    }

    /// Takes the later records that the anchor has.
    pub async fn take_anchored_records(&self) -> Result<()> {
        let anchor = self.anchored_records()?;
        let later = timeout(ANCHOR_PATIENCE, anchor.from(self.records().due()?)).await;
        let later = later.context("the anchor does not answer")??;
        self.folder(EXCHANGE).take_records(&later, Role::Exchange)
    }

    /// Takes the later records and the shut-outs that a store or a backup has.
    pub async fn take_stored_records(&self, history: &History) -> Result<()> {
        let store = history.unfounded(self.slicing()?);
        let later = timeout(ANCHOR_PATIENCE, stored_records(&store, self.records().due()?)).await;
        let later = later.context("the stored control records were not read in time")??;
        self.folder(EXCHANGE).take_records(&later, Role::Exchange)?;
        let shut_outs = timeout(ANCHOR_PATIENCE, stored_shut_outs(&store)).await;
        for record in shut_outs.context("the stored shut-outs were not read in time")?? {
            match self.folder(EXCHANGE).take_shut_out(&record, Role::Exchange) {
                Err(error) if error.is::<std::io::Error>() => return Err(error),
                Err(error) => tracing::warn!("a stored shut-out is not taken: {error:#}"),
                Ok(()) => {}
            }
        }
        Ok(())
    }
}

/// A handshake that fails on a key or a certificate is a word from a server.
fn is_silence(error: &CallError) -> bool {
    match error {
        CallError::Unreachable(cause) => cause.kind() != ErrorKind::InvalidData,
        CallError::TimedOut | CallError::Broken(_) => true,
        CallError::Refused(_) | CallError::Malformed(_) => false,
    }
}
