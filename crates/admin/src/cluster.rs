//! A cluster folder, as the exchange uses it.

use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_client::prove::ProofServer;
use rootbook_client::submit::{Submitter, SubmitterSettings};
use rootbook_ledger::MAX_ROWS;
use rootbook_protocol::{Secret, Slicing, Trust};
use rootbook_rpc::{Role, Roster, Transport};
use serde::{Deserialize, Serialize};

use crate::fields;
use crate::files::{self, Readers};
use crate::folder::{self, Folder};
use crate::{Platform, RealPlatform};

pub(crate) const EXCHANGE: &str = "exchange";
pub(crate) const TERMS: &str = "exchange.toml";
pub(crate) const AUTHORITY_KEY: &str = "ca-key.pem";

/// What was fixed at genesis that the exchange's tools need.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Terms {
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
pub struct Cluster {
    path: PathBuf,
    platform: Arc<dyn Platform>,
}

impl Cluster {
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            files::is_there(&path.join(folder::TRUST))?
                && !files::is_there(&path.join(folder::ROSTER))?,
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

    pub(crate) fn top(&self) -> Folder {
        Folder(self.path.clone())
    }

    pub(crate) fn folder(&self, name: &str) -> Folder {
        Folder(self.path.join(name))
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
        let secret = exchange.secret()?;
        if !exchange.has(folder::SECRET_CHECK)? && exchange.has(folder::ROSTER)? {
            let copies = self.ledger_secrets()?;
            ensure!(
                copies.is_empty() || copies.iter().any(|(_, copy)| copy.0 == secret.0),
                "{} is not the secret that the ledger nodes have: copy it from one of them",
                exchange.file(folder::SECRET).display()
            );
        }
        Ok(secret)
    }

    /// Those that can be read here. The rest are on other machines, or belong to other users.
    pub(crate) fn ledger_secrets(&self) -> Result<Vec<(Folder, Secret)>> {
        let roster = self.roster()?;
        let folders = roster.with_role(Role::Ledger).map(|node| self.folder(&node.name));
        Ok(folders.filter_map(|folder| Some((folder.clone(), folder.secret().ok()?))).collect())
    }

    fn terms(&self) -> Result<Terms> {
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

    /// The first proof server with HTTPS has it from the cluster's own authority. If `roster` has
    /// some already, who vouches for them is the operator's choice.
    pub(crate) fn vouch_for_public_ports(&self, roster: &Roster) -> Result<()> {
        let mut urls = roster.members().iter().flat_map(|member| &member.public_url);
        if urls.any(|url| url.starts_with("https:")) {
            return Ok(());
        }
        let terms = Terms { public_authority: Some(folder::AUTHORITY.into()), ..self.terms()? };
        self.folder(EXCHANGE).write(TERMS, toml::to_string(&terms)?, Readers::Anyone)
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
        let submitter = Submitter::with_sources(transport, settings, clock, entropy);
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
        let authority = authority.map(|path| files::read(&self.folder(EXCHANGE).0.join(path)));
        let authority =
            authority.transpose().with_context(|| format!("`public_authority` in {TERMS}"))?;
        Ok(ProofServer::behind_proxy(self.platform.network(), url, authority.as_deref())?)
    }

    /// The members that have a folder here.
    pub(crate) fn nodes(&self) -> Result<Vec<String>> {
        let roster = self.roster()?;
        let mut names = Vec::new();
        for member in roster.members() {
            names.extend(
                self.folder(&member.name).has(folder::CONFIG)?.then(|| member.name.clone()),
            );
        }
        Ok(names)
    }

    pub(crate) fn host_of(&self, name: &str) -> Result<String> {
        #[derive(Deserialize)]
        struct Placement {
            host: String,
        }
        let path = self.folder(name).file(folder::CONFIG);
        Ok(files::parse(&path, |text| toml::from_str::<Placement>(text))?.host)
    }

    /// The members that have a folder here and are meant for this machine.
    pub fn local_nodes(&self) -> Result<Vec<String>> {
        // Only a machine's own addresses can be bound. A node whose file is at fault is started
        // all the same, to say what is wrong.
        let is_here = |name: &String| {
            self.host_of(name).map_or(true, |host| UdpSocket::bind((host, 0)).is_ok())
        };
        Ok(self.nodes()?.into_iter().filter(is_here).collect())
    }
}
