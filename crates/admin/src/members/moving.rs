//! Moving a node to another machine.

use anyhow::{Context, Result, bail};
use rootbook_rpc::Role;

use crate::Cluster;
use crate::addresses::{address, listen_address, parse_address};
use crate::config::Config;
use crate::store::uses_store;

impl Cluster {
    /// Gives a ledger node, worker or relay a new address and a new key. The old machine is then
    /// shut out, so that one voter can never be in two places.
    pub fn move_node(&self, name: &str, to: &str) -> Result<()> {
        let _alone = self.lock_if_up_to_date()?;
        let (host, port) = parse_address(to)?;
        let mut members = self.roster()?.members().to_vec();
        let address = Some(address(host, port));
        if let Some(other) = members.iter().find(|one| one.address == address && one.name != name) {
            bail!("{to} is the address of {}", other.name);
        }
        let member = members.iter_mut().find(|member| member.name == name);
        let member = member
            .filter(|member| matches!(member.role, Role::Ledger | Role::Worker | Role::Relay));
        let member =
            member.with_context(|| format!("{name} is not a ledger node, a worker or a relay"))?;
        let key = self.platform().new_key();
        (member.key, member.address) = (key.public(), address);

        let folder = self.folder(name);
        let has_store = uses_store(member.role);
        if has_store {
            self.require_store_in_reach_of(host)?;
        }
        if member.role == Role::Ledger {
            self.hand_signing_keys_to(&folder)?;
        }
        let mut config = Config::read(&folder)?;
        config.store = has_store.then(|| self.store_section()).transpose()?;
        (config.host, config.listen) = (host.to_owned(), Some(listen_address(host, port)));
        folder.write_credentials(&self.authority()?.issue(name, &[host.to_owned()], &key)?)?;
        config.write(&folder)?;
        self.publish(&self.roster()?.with_members(members)?, &self.trust()?)
    }
}
