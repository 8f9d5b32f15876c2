//! The folder for the web tier, whose key certifies users' proof keys and signs nothing else.

use anyhow::Result;
use rootbook_admin::cluster::ISSUER;
use rootbook_protocol::{LedgerKey, PublicKey, SigningKey, Trust};

use crate::Control;
use crate::folder::Purpose;

impl Control {
    /// Sees that `issuer/` has a key of this number or a later one, and that `trust` lists it.
    pub(crate) fn write_issuer(&self, number: usize, trust: &mut Trust) -> Result<PublicKey> {
        let issuer = self.folder(ISSUER).made()?;
        issuer.write_secret(&self.secret()?, trust.ledger)?;
        let key = match issuer.keys(Purpose::Certifying)?.pop_last() {
            Some((newest, key)) if newest >= number => key.public(),
            _ => {
                let key = SigningKey::from_seed(self.platform().random());
                issuer.write_key(Purpose::Certifying, number, &key)?;
                key.public()
            }
        };
        if trust.ledger_keys.iter().all(|known| known.key != key) {
            trust.ledger_keys.push(LedgerKey::certifying(key));
        }
        Ok(key)
    }

    /// The trust file, in which these stolen keys sign no statement, whatever mandates they hold.
    pub(crate) fn trust_without_delegates(&self, stolen: &[[u8; 32]]) -> Result<Trust> {
        let mut trust = self.trust()?;
        for key in stolen.iter().copied().map(PublicKey) {
            if trust.ledger_keys.iter().all(|known| known.key != key) {
                trust
                    .ledger_keys
                    .push(LedgerKey { certifies: false, ..LedgerKey::certifying(key) });
            }
        }
        Ok(trust)
    }

    /// Gives `issuer/` a key that nobody has been given yet. One that `trust` does not list is from a
    /// run that was cut short.
    pub(crate) fn renew_issuer(&self, at_least: usize, trust: &mut Trust) -> Result<PublicKey> {
        let mut keys = self.folder(ISSUER).keys(Purpose::Certifying)?;
        keys.retain(|_, key| trust.ledger_keys.iter().any(|known| known.key == key.public()));
        let next = keys.pop_last().map_or(0, |(newest, _)| newest + 1);
        self.write_issuer(at_least.max(next), trust)
    }
}
