//! The ledger's signing key, in memory or in an HSM.
//!
//! A key in an HSM is known only by its public half, so it is copied, sent and kept wherever another key
//! is. Each machine says how it reaches its own HSM, in three variables. No file or message can, since
//! the module is code that the process runs.
//!
//! | Variable | Names |
//! |---|---|
//! | `ROOTBOOK_HSM_MODULE` | The PKCS #11 library |
//! | `ROOTBOOK_HSM_TOKEN` | The token's label |
//! | `ROOTBOOK_HSM_PIN_FILE` | A file with the user's PIN |

mod hsm;
mod token;

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use rootbook_protocol::Encoded;
use rootbook_protocol::{Header, PublicKey, Signature, SignedHeader, SigningKey};

use crate::token::{TRIAL, Token};

#[derive(Clone, Debug)]
pub struct Signer(Home);

#[derive(Clone, Debug)]
enum Home {
    Memory(Arc<SigningKey>),
    /// With why it failed when it was last asked, if it did.
    Hsm(PublicKey, Arc<Mutex<Option<String>>>),
}

impl From<SigningKey> for Signer {
    fn from(key: SigningKey) -> Self {
        Self(Home::Memory(Arc::new(key)))
    }
}

impl Signer {
    /// The HSM is not asked until it is to sign.
    pub fn in_hsm(key: PublicKey) -> Self {
        Self(Home::Hsm(key, Arc::new(Mutex::new(Some("the HSM has not answered yet".into())))))
    }

    /// Has the HSM make a key that it never gives out. Blocks.
    pub fn generate_in_hsm() -> Result<Self> {
        Self::found_in_hsm(hsm::call_blocking(Token::generate)?)
    }

    /// Fails unless the HSM can sign with it. Blocks.
    pub fn found_in_hsm(key: PublicKey) -> Result<Self> {
        let signer = Self::in_hsm(key);
        signer.sign_blocking(TRIAL).map(|_| signer)
    }

    pub fn public(&self) -> PublicKey {
        match &self.0 {
            Home::Memory(key) => key.public(),
            Home::Hsm(key, _) => *key,
        }
    }

    /// `None` if it is in an HSM.
    pub fn private(&self) -> Option<&SigningKey> {
        match &self.0 {
            Home::Memory(key) => Some(key),
            Home::Hsm(..) => None,
        }
    }

    pub fn is_in_hsm(&self) -> bool {
        self.private().is_none()
    }

    /// For a server. It ends within a few seconds, and with a key in memory it never waits.
    pub async fn sign(&self, message: &[u8]) -> Result<Signature> {
        match &self.0 {
            Home::Memory(key) => Ok(key.sign(message)),
            Home::Hsm(key, _) => self.noted(hsm::call(signing(*key, message)).await),
        }
    }

    /// For a command, which can wait longer.
    pub fn sign_blocking(&self, message: &[u8]) -> Result<Signature> {
        match &self.0 {
            Home::Memory(key) => Ok(key.sign(message)),
            Home::Hsm(key, _) => self.noted(hsm::call_blocking(signing(*key, message))),
        }
    }

    pub fn sign_header_blocking(&self, header: Header) -> Result<SignedHeader> {
        assert_eq!(header.key_id, self.public().id(), "a header names the key that signs it");
        Ok(SignedHeader { signature: self.sign_blocking(&header.encode())?, header })
    }

    /// Why it could not sign when this, or a clone, was last asked.
    pub fn trouble(&self) -> Option<String> {
        match &self.0 {
            Home::Memory(_) => None,
            Home::Hsm(_, trouble) => trouble.lock().clone(),
        }
    }

    /// Brings [`Self::trouble`] up to date.
    pub async fn try_out(&self) {
        if self.is_in_hsm() {
            let _noted = self.sign(TRIAL).await;
        }
    }

    fn noted(&self, signed: Result<Signature>) -> Result<Signature> {
        if let Home::Hsm(key, trouble) = &self.0 {
            let cause = signed.as_ref().err().map(|error| format!("{error:#}"));
            if std::mem::replace(&mut *trouble.lock(), cause.clone()) != cause {
                match cause {
                    Some(cause) => tracing::warn!(%key, cause, "the HSM cannot sign"),
                    None => tracing::info!(%key, "the HSM signs"),
                }
            }
        }
        signed
    }
}

fn signing(key: PublicKey, message: &[u8]) -> impl FnOnce(&mut Token) -> Result<Signature> + use<> {
    let message = message.to_vec();
    move |token| token.sign(key, &message)
}
