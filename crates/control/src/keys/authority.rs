//! Which key is the cluster's authority. The record says, so a key that it does not list counts for nothing.

use std::fs;

use anyhow::{Context, Result};
use rootbook_admin::cluster::{AUTHORITY_KEY, EXCHANGE};
use rootbook_protocol::PublicKey;
use rootbook_rpc::{Authority, NodeKey};

use crate::{Control, Refused, x509};

pub(super) const NEXT_AUTHORITY_KEY: &str = "next-ca-key.pem";

impl Control {
    /// The newest authority, which issues every certificate from the moment that a record lists it.
    pub fn authority(&self) -> Result<Authority> {
        self.last_authority_in(&self.authorities()?)
    }

    /// The text of `ca.pem`. That file counts only until there is a record.
    pub(crate) fn authorities(&self) -> Result<String> {
        match self.records().newest()? {
            Some(newest) => Ok(newest.record().authorities.clone()),
            None => self.folder(EXCHANGE).authorities(),
        }
    }

    pub(crate) fn last_authority_in(&self, listed: &str) -> Result<Authority> {
        let last = x509::public_keys(listed).context("in ca.pem")?.pop();
        let mut held = self.authority_keys()?.into_iter();
        let key = held.find(|key| Some(PublicKey(key.public())) == last);
        key.map(Authority::new).context(Refused::OldAuthority)
    }

    /// Those in this folder, listed or not.
    pub(crate) fn authority_keys(&self) -> Result<Vec<NodeKey>> {
        let admin = self.require_authority()?;
        let next = admin.has(NEXT_AUTHORITY_KEY)?.then_some(NEXT_AUTHORITY_KEY);
        [AUTHORITY_KEY].into_iter().chain(next).map(|name| admin.key(name)).collect()
    }

    pub(super) fn is_authority_changing(&self) -> Result<bool> {
        Ok(x509::public_keys(&self.authorities()?)?.len() > 1)
    }

    /// The `ca.pem` that begins a change. The key of an earlier try is used again, since its record
    /// may yet be signed, or reach the anchor.
    pub(super) fn with_next_authority(&self) -> Result<String> {
        if self.is_authority_changing()? {
            return self.authorities();
        }
        self.drop_retired_authority(&self.authorities()?)?;
        let (admin, present) = (self.require_authority()?, self.authority()?);
        let next = Authority::new(self.next_key(&admin, NEXT_AUTHORITY_KEY)?);
        Ok(present.certificate_pem() + &next.certificate_pem())
    }

    /// Once the next authority is the only one that is `listed`, its key takes the old one's place.
    pub(crate) fn drop_retired_authority(&self, listed: &str) -> Result<()> {
        let admin = self.authority_folder()?;
        if admin.has(NEXT_AUTHORITY_KEY)?
            && x509::public_keys(listed)? == [PublicKey(admin.key(NEXT_AUTHORITY_KEY)?.public())]
        {
            fs::rename(admin.file(NEXT_AUTHORITY_KEY), admin.file(AUTHORITY_KEY))?;
        }
        Ok(())
    }
}
