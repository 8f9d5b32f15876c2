//! Gives each of the exchange's jobs a key that can do that job and no other.

use anyhow::{Result, ensure};
use rootbook_admin::cluster::{AUTHORITY_KEY, EXCHANGE, ISSUER, OFFLINE};
use rootbook_admin::identity::{add_member, dialling_member};
use rootbook_admin::trust_names::EARLIER_TRUST;
use rootbook_io::reached;
use rootbook_rpc::{ADMIN, BACKUP, MONITOR, Role, Roster};

use crate::Control;
use crate::files::{self, Readers};
use crate::folder;
use crate::keys::authority::NEXT_AUTHORITY_KEY;

impl Control {
    /// Writes `admin/`, `monitor/`, `backup/` and `issuer/`, and moves the authority's key and the
    /// signing keys out of `exchange/`. It is a step of `init`, and what a folder of an earlier release
    /// lacks. It is safe to repeat.
    pub async fn split_keys(&self) -> Result<()> {
        self.split_keys_among(&[ADMIN, MONITOR, BACKUP]).await
    }

    pub(crate) async fn split_keys_among(&self, jobs: &[&str]) -> Result<()> {
        let _alone = self.begin_change()?;
        let (old, mut trust) = (self.roster()?, self.trust()?);
        for name in jobs.iter().chain(&[ISSUER, OFFLINE, EARLIER_TRUST]) {
            self.require_free_for_keys(name, &old)?;
        }
        self.add_secret_checks()?;
        let roster = self.with_jobs(&old, jobs)?;
        self.write_issuer(1, &mut trust)?;
        reached!("split keys: the new keys are written, and not yet listed");
        self.publish(&roster, &trust).await?;

        // Last, since until now they were what certified.
        let exchange = self.folder(EXCHANGE);
        for (number, key) in exchange.signers()? {
            let name = self.folder(OFFLINE).made()?.write_signing_key(number, &key)?;
            exchange.remove(&name)?;
        }
        self.move_authority()
    }

    /// Its present key is written last, since that is what makes `admin/` the place of both.
    fn move_authority(&self) -> Result<()> {
        let exchange = self.folder(EXCHANGE);
        let admin = self.folder(ADMIN).made()?;
        let has_moved = admin.has(AUTHORITY_KEY)?;
        let mut left_over = Vec::new();
        for name in [NEXT_AUTHORITY_KEY, AUTHORITY_KEY] {
            if !exchange.has(name)? {
                continue;
            }
            let pem = files::read(&exchange.file(name))?;
            if !has_moved {
                admin.write(name, &pem, Readers::Owner)?;
            }
            ensure!(
                admin.has(name)? && files::read(&admin.file(name))? == pem,
                "{EXCHANGE}/{name} is not the key in {ADMIN}/, so one of those folders is an old \
                 copy: remove the key that is out of date"
            );
            left_over.push(name);
        }
        reached!("split keys: the authority's key is in both folders");
        left_over.into_iter().try_for_each(|name| exchange.remove(name))
    }

    pub(crate) fn require_free_for_keys(&self, name: &str, roster: &Roster) -> Result<()> {
        let folder = self.folder(name);
        let is_taken = roster.named(name).is_some_and(|member| member.role != Role::Exchange)
            || folder.has(folder::DATA)?
            || rootbook_objects::Folder::is_at(&folder.path)?;
        ensure!(!is_taken, "{} is needed for keys: move what is there", folder.path.display());
        Ok(())
    }

    /// Writes a new key into the folder of each job that `old` lacks.
    pub(crate) fn with_jobs(&self, old: &Roster, jobs: &[&str]) -> Result<Roster> {
        let mut members = old.members().to_vec();
        for name in jobs.iter().filter(|name| old.named(name).is_none()) {
            let key = self.platform().new_key();
            let member = dialling_member(name, Role::Exchange, key.public());
            self.folder(name).made()?.write_credentials(&self.credentials_for(&member, &key)?)?;
            add_member(&mut members, member);
        }
        Ok(old.with_members(members)?)
    }

    fn add_secret_checks(&self) -> Result<()> {
        let secret = self.secret()?;
        let same = self.ledger_secrets()?.into_iter().filter(|(_, copy)| copy.0 == secret.0);
        for folder in same.map(|(folder, _)| folder).chain([self.folder(EXCHANGE)]) {
            if !folder.has(folder::SECRET_CHECK)? {
                folder.write_secret_check(&secret)?;
            }
        }
        Ok(())
    }
}
