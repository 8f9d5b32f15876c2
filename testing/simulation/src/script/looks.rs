//! What the users and the monitor see. Each look asks once, so put it in [`Script::within`] to wait.

use anyhow::{Context, Result, ensure};
use rootbook_client::prove::FetchError;
use rootbook_client::status::status;
use rootbook_protocol::BatchNumber;
use rootbook_rpc::{NodeStatus, State};

use super::time::LONGEST;
use super::{Miss, Script};
use crate::books::SLOTS;
use crate::process::USERS;
use crate::proofs::prove;
use crate::site::Site;

/// What a proof server is expected to answer. The checker verifies the proofs at the end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Proof {
    Fresh,
    Stale,
    TooOld,
    NotYet,
    Unavailable,
    Failed,
}

impl Script {
    /// Asks each of them for every entry, at `batch` or else at its newest.
    #[track_caller]
    pub fn prove(&mut self, who: &str, batch: Option<u64>, expected: Proof) -> Result<()> {
        for name in self.hosts(who)? {
            let world = self.world.clone();
            let users = self.run.users.clone();
            let errand = self.world.errands.give(USERS, async move || {
                let servers = users.process.cluster()?.proof_servers()?;
                let server =
                    servers.iter().find(|it| it.0 == name).context("no such proof server")?;
                let answer = prove(&world, &name, &server.1, batch, (0..SLOTS).collect()).await;
                let found = match answer {
                    Ok(false) => Proof::Fresh,
                    Ok(true) => Proof::Stale,
                    Err(FetchError::TooOld(_)) => Proof::TooOld,
                    Err(FetchError::NotYet(_)) => Proof::NotYet,
                    Err(FetchError::Unavailable(_)) => Proof::Unavailable,
                    Err(FetchError::Failed(_)) => Proof::Failed,
                };
                let words = answer.err().map(|error| format!(": {error}")).unwrap_or_default();
                let miss = format!("expected {expected:?} of {name}, got {found:?}{words}");
                ensure!(found == expected, Miss::Unexpected(miss));
                Ok(())
            });
            self.result_of(errand, LONGEST)??;
        }
        Ok(())
    }

    #[track_caller]
    pub fn state(&mut self, who: &str, expected: State) -> Result<()> {
        self.status(who, |node| node.state == expected)
    }

    /// Each is in that state, and gives a cause with these words.
    #[track_caller]
    pub fn says(&mut self, who: &str, state: State, words: &str) -> Result<()> {
        self.status(who, |node| {
            node.state == state && node.detail.as_ref().is_some_and(|it| it.contains(words))
        })
    }

    #[track_caller]
    pub fn ready_at(&mut self, who: &str, batch: u64) -> Result<()> {
        self.status(who, |node| {
            node.state == State::Ready && node.batch == Some(BatchNumber(batch))
        })
    }

    /// What `rootbook status` says of each of them must pass the test.
    #[track_caller]
    pub fn status(&mut self, who: &str, is_expected: impl Fn(&NodeStatus) -> bool) -> Result<()> {
        let names = self.hosts(who)?;
        let nodes = self.statuses()?;
        for name in names {
            let node = nodes.iter().find(|node| node.name == name);
            let node = node.ok_or_else(|| Miss::Unexpected(format!("{name} is not listed")))?;
            let NodeStatus { state, batch, detail, .. } = node;
            let miss = format!("{name} is {state} at {:?}: {detail:?}", batch.map(u64::from));
            ensure!(is_expected(node), Miss::Unexpected(miss));
        }
        Ok(())
    }

    /// Waits until exactly one node says that it leads.
    #[track_caller]
    pub fn leader(&mut self) -> Result<String> {
        self.within(LONGEST.as_secs(), |script| {
            let mut nodes = script.statuses()?;
            nodes.retain(|node| node.leader);
            ensure!(nodes.len() == 1, Miss::Unexpected(format!("{} nodes lead", nodes.len())));
            Ok(nodes.remove(0).name)
        })
    }

    #[track_caller]
    fn statuses(&mut self) -> Result<Vec<NodeStatus>> {
        if self.site == Site::Old {
            let exchange = self.exchange()?;
            let host = exchange.name.clone();
            let ask = async move || Ok(status(&exchange.cluster()?.transport()?).await.nodes);
            return self.result_of(self.world.errands.give(&host, ask), LONGEST)?;
        }
        let users = self.run.users.clone();
        self.result_of(self.world.errands.give(USERS, async move || users.status().await), LONGEST)?
    }
}
