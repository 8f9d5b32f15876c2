//! Where a new signing key is to live.

use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use rootbook_client::folder::Platform;
use rootbook_protocol::{PublicKey, SigningKey};
use rootbook_signer::Signer;

/// With none of these, it lives where the key before it does, and the first in a file.
#[derive(Args, Clone, Copy, Default)]
#[group(multiple = false)]
pub struct KeyPlace {
    // With it, no copy of a disk or folder can sign a second history. It is off by default, since it needs
    // a device. Turn it on if every ledger node can reach one. See `journal/hsm.md`.
    /// Make the signing key in the HSM that ROOTBOOK_HSM_MODULE, ROOTBOOK_HSM_TOKEN and
    /// ROOTBOOK_HSM_PIN_FILE lead to. It is then in no file
    #[arg(long)]
    hsm: bool,
    /// Sign with an Ed25519 key that the HSM has already: its public key, in hex
    #[arg(long, value_name = "KEY")]
    hsm_key: Option<PublicKey>,
    /// Keep the signing key in files, even if the one before it is in an HSM
    #[arg(long)]
    no_hsm: bool,
}

impl KeyPlace {
    pub(crate) fn is_hsm(&self, before: Option<&Signer>) -> bool {
        self.hsm || self.hsm_key.is_some() || !self.no_hsm && before.is_some_and(Signer::is_in_hsm)
    }

    /// Blocks.
    pub(crate) fn make(
        &self,
        platform: &Arc<dyn Platform>,
        before: Option<&Signer>,
    ) -> Result<Signer> {
        match self.hsm_key {
            Some(key) => Signer::found_in_hsm(key),
            None if self.is_hsm(before) => Signer::generate_in_hsm(),
            None => Ok(SigningKey::from_seed(platform.random()).into()),
        }
    }

    /// A change that was begun goes on with its key, which must not pass for the one that is asked for.
    pub(crate) fn require_fit(&self, begun: &Signer) -> Result<()> {
        ensure!(
            self.is_hsm(Some(begun)) == begun.is_in_hsm()
                && self.hsm_key.is_none_or(|key| key == begun.public()),
            "a change to the key {}, which is {}, is under way. Finish it with no flag, or give \
             it up with `signing-key add --replace`",
            begun.public(),
            if begun.is_in_hsm() { "in an HSM" } else { "in a file" }
        );
        Ok(())
    }
}
