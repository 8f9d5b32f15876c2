//! The folder for the web tier, whose key certifies users' proof keys and signs nothing else.

use anyhow::{Result, bail};
use rootbook_protocol::{Account, Credential, LedgerKey, PublicKey, Secret, SigningKey, Trust};

use crate::Cluster;
use crate::cluster::EXCHANGE;
use crate::folder::Purpose;

pub(crate) const ISSUER: &str = "issuer";

impl Cluster {
    /// An account's proof key and certificate.
    pub fn issue_key(&self, account: Account) -> Result<Credential> {
        let (secret, key) = self.issuing_keys()?;
        Ok(Credential::issue(self.trust()?.ledger, &secret, account, &key))
    }

    /// The secret, and the newest key whose certificates users trust. The folder may be `issuer/`
    /// by itself.
    pub fn issuing_keys(&self) -> Result<(Secret, SigningKey)> {
        let trust = self.trust()?;
        let is_trusted = |key: &SigningKey| {
            trust.ledger_keys.iter().any(|known| known.key == key.public() && known.certifies)
        };
        for folder in [self.folder(ISSUER), self.top()] {
            if let Some(key) = folder.keys(Purpose::Certifying)?.into_values().rfind(is_trusted) {
                return Ok((folder.secret()?, key));
            }
        }
        // Until `split-keys`, in a folder of 0.3.0.
        let signing = self.folder(EXCHANGE).keys(Purpose::Signing)?;
        if let Some(key) = signing.into_values().rfind(is_trusted) {
            return Ok((self.secret()?, key));
        }
        bail!(
            "{} has no key that its trust.json lets certify: copy the newest {ISSUER}/ there",
            self.path().display()
        )
    }

    /// Sees that `issuer/` has a key of this number or a later one, and that `trust` lists it.
    pub(crate) fn furnish_issuer(&self, number: usize, trust: &mut Trust) -> Result<PublicKey> {
        let issuer = self.folder(ISSUER).made()?;
        issuer.write_secret(&self.secret()?)?;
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
}
