//! The support desk, whose key can ask about any account's past and can change nothing.
//!
//! It holds neither the secret nor a certifying key, so shutting that one key out ends all its rights.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_admin::store::if_founded;
use rootbook_client::folder::RealPlatform;
use rootbook_feed::calls;
use rootbook_history::Past;
use rootbook_protocol::{Account, Credential, Header, Mandate, SigningKey, Trust};
use rootbook_rpc::{DESK, Member, Role, Transport};
use tokio::sync::watch;

use crate::folder::{self, Folder};
use crate::{Control, membership};

const UNANSWERED: &str = "no ledger node answers the desk. If its key has been changed or removed, \
    it needs a new copy of its folder";

/// A desk's folder, as a way in for commands.
pub struct Desk {
    pub transport: Transport,
    pub trust: Trust,
    /// It signs statements under a [mandate](Self::mandate).
    pub key: SigningKey,
    folder: Folder,
}

impl Desk {
    pub fn open(path: &Path) -> Result<Self> {
        let folder = Folder::at(path.to_owned());
        let key = folder.key(folder::KEY)?;
        ensure!(
            folder.roster()?.admit(&key.public()).is_some_and(|member| member.is_desk()),
            "{} is not a support desk's folder: give a copy of {DESK}/",
            path.display()
        );
        let transport = folder.transport(&RealPlatform, DESK)?;
        Ok(Self {
            transport,
            trust: folder.trust()?,
            key: SigningKey::from_seed(key.seed()),
            folder,
        })
    }

    /// Keeps its transport on the roster and certificates in its folder. It never ends.
    pub fn keep_current(&self) -> impl Future<Output = ()> + Send + use<> {
        membership::keep(Arc::new(RealPlatform), self.folder.clone(), self.transport.clone())
    }

    pub fn past(&self) -> Result<Past> {
        let trust = watch::channel(Arc::new(self.trust.clone())).1;
        Ok(Past::new(self.transport.clone(), trust))
    }

    /// They hold under any trust file that passes `header`.
    pub async fn credentials(
        &self,
        accounts: &[Account],
        header: &Header,
    ) -> Result<Vec<Credential>> {
        let nodes = self.transport.peers(Role::Ledger);
        let mut credentials = Vec::new();
        for some in accounts.chunks(calls::MAX_CREDENTIALS) {
            credentials.extend(calls::credentials(&nodes, some, header).await.context(UNANSWERED)?);
        }
        Ok(credentials)
    }

    pub async fn mandate(&self, closing: &Header) -> Result<Mandate> {
        calls::mandate(&self.transport.peers(Role::Ledger), closing).await.context(UNANSWERED)
    }
}

impl Control {
    /// Writes `desk/` with a new key and admits that, unless there is a desk.
    pub async fn add_desk(&self) -> Result<()> {
        let _alone = self.begin_checked_change()?;
        let is_current = match self.newest_section()? {
            // `upgrade --ahead` names the store while the old servers still run.
            Some(section) if section.is_upgraded() => {
                if_founded(&self.history_of(&section)?).await?.is_some()
            }
            named => named.is_some(),
        };
        ensure!(
            is_current,
            "servers of an earlier release would let the desk's key submit batches: run `rootbook \
             upgrade` first"
        );
        let roster = self.roster()?;
        self.require_free_for_keys(DESK, &roster)?;
        self.publish(&self.with_jobs(&roster, &[DESK])?, &self.trust()?).await
    }

    /// Shuts the desk out. It is safe to repeat.
    pub async fn remove_desk(&self, was_stolen: bool) -> Result<()> {
        let _alone = self.begin_change()?;
        let old = self.roster()?;
        let desk =
            self.member_ever(DESK)?.filter(Member::is_desk).context("there is no support desk")?;
        let keys = self.keys_ever_of(&desk)?;
        let trust = self.trust_without_delegates(if was_stolen { &keys } else { &[] })?;
        self.publish(&old.without_keys(&keys), &trust).await
    }
}
