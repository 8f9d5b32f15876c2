//! Proof keys and links for users.

use std::path::Path;

use anyhow::{Result, ensure};
use rootbook_client::folder::ClusterFolder;
use rootbook_client::prove::{TokenIssuer, require_private};
use rootbook_protocol::{Account, Asset, Credential, Digest, ProofRequest, SigningKey, Token};

/// Issues proof keys with no network and no disk, from any number of threads.
///
/// An account always gets the same key, so there is nothing to store: issue it when the user asks.
pub struct Issuer {
    tokens: TokenIssuer,
    certifying_key: SigningKey,
    links_expire: bool,
}

impl Issuer {
    /// `folder` is a cluster folder, or a copy of its `issuer/`, which can neither sign a header nor submit.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self> {
        Self::of(&ClusterFolder::open(folder.as_ref())?)
    }

    pub(crate) fn of(cluster: &ClusterFolder) -> Result<Self> {
        let (secret, certifying_key) = cluster.issuing_keys()?;
        let tokens = TokenIssuer {
            secret,
            ledger: cluster.trust()?.ledger,
            clock: cluster.platform().clock(),
        };
        Ok(Self { tokens, certifying_key, links_expire: cluster.links_expire()? })
    }

    /// Its links have tokens even if the folder does not yet say that links expire. So it need not be
    /// opened again when they begin to.
    #[must_use]
    pub fn with_tokens(self) -> Self {
        Self { links_expire: true, ..self }
    }

    /// Where links expire, proof servers demand this beside the key. It serves for the account's other
    /// assets too, but only while a ledger node is up.
    pub fn token(&self, account: &Account, assets: &[Asset]) -> Token {
        self.tokens.issue(account, assets)
    }

    /// What `rootbook key` prints: the key, after a token where links expire.
    pub fn key_text(&self, account: &Account) -> String {
        match self.links_expire {
            true => format!("token={}&key={}", self.token(account, &[]), self.key(account)),
            false => self.key(account).to_string(),
        }
    }

    /// The account's proof key with its certificate. Its holder can see all of the account's balances.
    pub fn key(&self, account: &Account) -> Credential {
        let TokenIssuer { ledger, secret, .. } = &self.tokens;
        Credential::issue(*ledger, secret, account.clone(), &self.certifying_key)
    }

    /// The address at which the proof server at `server_url` shows the account these assets.
    ///
    /// The key is in the fragment, which a browser never sends. It fails unless the address is
    /// HTTPS or on loopback, since anyone on the way could swap the page for one that takes the key.
    pub fn link(&self, server_url: &str, account: &Account, assets: &[Asset]) -> Result<String> {
        self.link_among(server_url, &[], account, assets)
    }

    /// Like [`Self::link`]. A page that is open or saved turns to `others` if that server is down.
    pub fn link_among(
        &self,
        server_url: &str,
        others: &[String],
        account: &Account,
        assets: &[Asset],
    ) -> Result<String> {
        require_private(server_url)?;
        let mut link = format!("{}/#account=", server_url.trim_end_matches('/'));
        link.extend(form_urlencoded::byte_serialize(account.as_bytes()));
        if !assets.is_empty() {
            // No character of an asset needs escaping.
            let names = Vec::from_iter(assets.iter().map(Asset::as_str)).join(",");
            let check = hex::encode(&Digest::of(names.as_bytes()).0[..4]);
            link.extend(["&assets=", &names, "&check=", &check]);
        }
        for other in others {
            require_private(other)?;
            link.push_str("&also=");
            link.extend(form_urlencoded::byte_serialize(other.trim_end_matches('/').as_bytes()));
        }
        if self.links_expire {
            ensure!(assets.len() <= ProofRequest::MAX_TAGS, "a link names at most 1000 assets");
            link.extend(["&token=", &self.token(account, assets).to_string()]);
        }
        // Last, since a key that is cut or has a full stop added is no key. An asset is another asset.
        link.extend(["&key=", &self.key(account).to_string()]);
        Ok(link)
    }
}
