//! A cluster folder, as the exchange's programs read it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rootbook_protocol::{Account, Credential, Secret, SigningKey, Slicing, Trust};
use rootbook_rpc::{Role, Roster, Transport};
use rootbook_submit::MAX_ROWS;
use serde::{Deserialize, Serialize};

use super::fence_notes::FenceNotes;
use super::member::{self, EXCHANGE, Folder, Purpose};
use super::{Platform, RealPlatform, fields, files};
use crate::prove::{ProofServer, TokenIssuer};
use crate::submit::{Submitter, SubmitterSettings};

pub const TERMS: &str = "exchange.toml";
pub const ISSUER: &str = "issuer";

/// What the exchange's tools need to know of the ledger.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub max_rows: u32,
    #[serde(default = "default_slice_bits")]
    pub slice_bits: u8,
    /// Who vouches for proof servers' public ports, if not an authority that the system trusts.
    pub public_authority: Option<PathBuf>,
}

fn default_slice_bits() -> u8 {
    Slicing::DEFAULT.into()
}

/// Each call reads the files afresh, and only those that it needs.
#[derive(Clone, Debug)]
pub struct ClusterFolder {
    path: PathBuf,
    platform: Arc<dyn Platform>,
}

impl ClusterFolder {
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            files::is_there(&path.join(member::TRUST))?
                && !files::is_there(&path.join(member::ROSTER))?,
            "{} is not a cluster folder: give the one that `rootbook init` made, which holds \
             trust.json and exchange/",
            path.display()
        );
        Ok(Self { path: path.to_owned(), platform: Arc::new(RealPlatform) })
    }

    /// For fault tests. No configuration leads here.
    pub fn on(self, platform: Arc<dyn Platform>) -> Self {
        Self { platform, ..self }
    }

    pub fn platform(&self) -> &Arc<dyn Platform> {
        &self.platform
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn top(&self) -> Folder {
        Folder::at(self.path.clone())
    }

    pub fn folder(&self, name: &str) -> Folder {
        Folder::at(self.path.join(name))
    }

    pub fn trust(&self) -> Result<Trust> {
        self.top().trust()
    }

    pub fn roster(&self) -> Result<Roster> {
        self.folder(EXCHANGE).roster()
    }

    /// One of 0.3.0 has no check until `split-keys`, so it is held against the ledger nodes' copies.
    pub fn secret(&self) -> Result<Secret> {
        let exchange = self.folder(EXCHANGE);
        let secret = exchange.secret_of(self.trust()?.ledger)?;
        if !exchange.has(member::SECRET_CHECK)? && exchange.has(member::ROSTER)? {
            let copies = self.ledger_secrets()?;
            ensure!(
                copies.is_empty() || copies.iter().any(|(_, copy)| copy.0 == secret.0),
                "{} is not the secret that the ledger nodes have: copy it from one of them",
                exchange.file(member::SECRET).display()
            );
        }
        Ok(secret)
    }

    /// Those that can be read here. The rest are on other machines, or belong to other users.
    pub fn ledger_secrets(&self) -> Result<Vec<(Folder, Secret)>> {
        let roster = self.roster()?;
        let folders = roster.with_role(Role::Ledger).map(|node| self.folder(&node.name));
        Ok(folders.filter_map(|folder| Some((folder.clone(), folder.secret().ok()?))).collect())
    }

    pub fn terms(&self) -> Result<Terms> {
        files::parse(&self.folder(EXCHANGE).file(TERMS), |text| {
            let terms: Terms = fields::from_toml(text)?;
            ensure!((1..=MAX_ROWS).contains(&terms.max_rows), "`max_rows` must be 1 to {MAX_ROWS}");
            Slicing::new(terms.slice_bits).context("`slice_bits`")?;
            Ok(terms)
        })
    }

    /// The most rows that the ledger takes in one batch.
    pub fn max_rows(&self) -> Result<u32> {
        Ok(self.terms()?.max_rows)
    }

    pub fn slicing(&self) -> Result<Slicing> {
        Ok(Slicing::new(self.terms()?.slice_bits)?)
    }

    /// A way in with the exchange's rights.
    pub fn transport(&self) -> Result<Transport> {
        self.folder(EXCHANGE).transport(&*self.platform, EXCHANGE)
    }

    pub fn submitter(&self) -> Result<Submitter> {
        self.submitter_on(self.transport()?, SubmitterSettings::default())
    }

    /// It shows the ledger the header in [`Self::seen`].
    pub fn submitter_on(
        &self,
        transport: Transport,
        settings: SubmitterSettings,
    ) -> Result<Submitter> {
        let (clock, entropy) = (self.platform.clock(), self.platform.entropy());
        let submitter = Submitter::with_sources(transport, settings, clock.clone(), entropy);
        submitter
            .keep_fences_in(Arc::new(FenceNotes { folder: self.folder(EXCHANGE).path, clock }));
        if let Some(seen) = self.seen()? {
            submitter.remember(seen);
        }
        Ok(submitter)
    }

    /// Each proof server's name, and where users reach it.
    pub fn proof_urls(&self) -> Result<Vec<(String, String)>> {
        let roster = self.roster()?;
        let provers = roster.with_role(Role::Prover).cloned();
        Ok(provers.filter_map(|prover| Some((prover.name, prover.public_url?))).collect())
    }

    /// Each proof server's name, and a way to its users' port that passes by any proxy.
    pub fn proof_servers(&self) -> Result<Vec<(String, ProofServer)>> {
        let server = |(name, url): (String, String)| Ok((name, self.proof_server_at(&url)?));
        self.proof_urls()?.into_iter().map(server).collect()
    }

    /// One whose certificate comes from the same authority as theirs.
    pub fn proof_server_at(&self, url: &str) -> Result<ProofServer> {
        let authority = self.terms()?.public_authority;
        let authority = authority.map(|path| files::read(&self.folder(EXCHANGE).path.join(path)));
        let authority =
            authority.transpose().with_context(|| format!("`public_authority` in {TERMS}"))?;
        Ok(ProofServer::behind_proxy(self.platform.network(), url, authority.as_deref())?)
    }

    /// An account's proof key and certificate.
    pub fn issue_key(&self, account: Account) -> Result<Credential> {
        let (secret, key) = self.issuing_keys()?;
        Ok(Credential::issue(self.trust()?.ledger, &secret, account, &key))
    }

    /// By this folder's own files.
    pub fn links_expire(&self) -> Result<bool> {
        // The web tier's user may not be allowed into `exchange/`.
        let newest = self.folder(EXCHANGE).records().newest().unwrap_or_default();
        Ok(newest.is_some_and(|newest| newest.record().links_last_ms.is_some())
            || self.folder(ISSUER).has(member::LINKS_EXPIRE)?
            || self.top().has(member::LINKS_EXPIRE)?)
    }

    pub fn token_issuer(&self) -> Result<TokenIssuer> {
        let (secret, _) = self.issuing_keys()?;
        Ok(TokenIssuer { secret, ledger: self.trust()?.ledger, clock: self.platform.clock() })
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
                return Ok((folder.secret_of(trust.ledger)?, key));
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
}
