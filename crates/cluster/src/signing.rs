//! Changing the ledger's signing key, in three steps that are each safe to repeat.

use anyhow::{Context, Result, ensure};
use rootbook_protocol::{Encoded, LedgerKey, PublicKey, SignedHeader, SigningKey};
use rootbook_wire::Role;

use crate::Cluster;
use crate::cluster::EXCHANGE;

const HANDOVERS_LIMIT_BYTES: usize = 16 << 20;

impl Cluster {
    /// Gives the exchange and the ledger nodes' folders the next key, and returns its public half
    /// and its file's name. A key that the trust file does not list yet is still the next.
    pub fn add_signing_key(&self) -> Result<(PublicKey, String)> {
        let _alone = self.lock()?;
        let (exchange, trust) = (self.folder(EXCHANGE), self.trust()?);
        let (number, newest) = self.newest_signing_key()?;
        let is_listed = trust.ledger_keys.iter().any(|known| known.key == newest.public());
        let (number, key) = if is_listed {
            (number + 1, SigningKey::from_seed(self.platform().random()))
        } else {
            (number, newest)
        };
        // The exchange's copy goes first, so that a second run hands out the same key.
        let file = exchange.write_signing_key(number, &key)?;
        for node in self.roster()?.with_role(Role::Ledger).map(|node| self.folder(&node.name)) {
            if node.0.is_dir() {
                node.write_signing_key(number, &key)?;
            }
        }
        Ok((key.public(), file))
    }

    /// Has the next header hand over to the newest key. The ledger refuses if any node lacks it.
    /// Returns that key, and whether it is new: the trust file still has another in force.
    pub async fn use_signing_key(&self) -> Result<(PublicKey, bool)> {
        let key = self.newest_signing_key()?.1.public();
        let trust = self.trust()?;
        let is_new =
            trust.ledger_keys.iter().any(|known| known.key != key && known.last_batch.is_none());
        self.submitter()?.change_signing_key(key).await?;
        Ok((key, is_new))
    }

    /// Once the ledger has handed over to the newest key, lists that in the trust file and ends the
    /// keys before it. Returns the batch of the handover. If any of them `was_stolen`, their
    /// certificates go too.
    pub async fn retire_signing_keys(&self, was_stolen: bool) -> Result<u64> {
        let key = self.newest_signing_key()?.1.public();
        let mut handovers = None;
        let to_newest = |signed: &&SignedHeader| signed.header.next_key == key;
        for node in self.transport()?.peers(Role::Ledger) {
            let Ok(joined) = node.get("/v1/handovers").bytes(HANDOVERS_LIMIT_BYTES).await else {
                continue;
            };
            let found = SignedHeader::decode_joined(&joined)?;
            let is_enough = found.iter().any(|signed| to_newest(&signed));
            handovers = Some(found);
            if is_enough {
                break;
            }
        }
        let handovers = handovers.context("no ledger node answers")?;
        let handover = handovers.iter().rfind(to_newest).context(
            "no header hands over to the newest key yet: run `signing-key use`, and submit a batch",
        )?;

        let _alone = self.lock()?;
        let mut trust = self.trust()?;
        let last = trust.keyring().after(&handovers)?.check(handover)?.batch;
        trust.ledger_keys.retain(|known| known.key != key);
        for old in &mut trust.ledger_keys {
            old.last_batch.get_or_insert(last);
            old.certifies &= !was_stolen;
        }
        trust.ledger_keys.push(LedgerKey::new(key));
        self.publish(&self.roster()?, &trust)?;
        Ok(last)
    }

    /// From an outdated `exchange/`, `add` would write over the key in force, and `retire` would
    /// end it in favour of a retired one.
    fn newest_signing_key(&self) -> Result<(usize, SigningKey)> {
        let (number, key) = self.folder(EXCHANGE).newest_signing_key()?;
        let is_ended = |known: &LedgerKey| known.key == key.public() && known.last_batch.is_some();
        let is_retired = self.trust()?.ledger_keys.iter().any(is_ended);
        let is_overtaken = self.roster()?.with_role(Role::Ledger).any(|node| {
            let numbers = self.folder(&node.name).signing_key_numbers();
            numbers.is_ok_and(|numbers| numbers.last() > Some(&number))
        });
        ensure!(
            !is_retired && !is_overtaken,
            "exchange/ has no signing key after number {number}, but the ledger has: copy the \
             newest there from a ledger node"
        );
        Ok((number, key))
    }
}
