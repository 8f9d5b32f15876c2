//! A cluster folder, as its operator uses it.

use std::fs::File;
use std::net::UdpSocket;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_client::folder::{ClusterFolder, Platform};
pub use rootbook_client::folder::{EXCHANGE, ISSUER, TERMS, Terms};
use rootbook_client::submit::{Submitter, SubmitterSettings};
use rootbook_protocol::Trust;
use rootbook_rpc::{ADMIN, APPROVER, BACKUP, DESK, MONITOR, Roster, Transport};
use serde::Deserialize;

use crate::addresses::is_this_machine;
use crate::files::{self, Readers};
use crate::folder::{self, Folder};
use crate::trust_names::EARLIER_TRUST;

pub const AUTHORITY_KEY: &str = "ca-key.pem";
/// A spare of the signing keys, for the day when the ledger nodes' folders are lost.
pub const OFFLINE: &str = "offline";

/// The exchange's own folders, whose names no auditor may take.
pub const RESERVED: [&str; 8] =
    [ADMIN, APPROVER, MONITOR, BACKUP, DESK, ISSUER, OFFLINE, EARLIER_TRUST];

/// A [`ClusterFolder`], with the commands that inspect the cluster.
#[derive(Clone, Debug)]
pub struct Cluster(ClusterFolder);

impl Deref for Cluster {
    type Target = ClusterFolder;

    fn deref(&self) -> &ClusterFolder {
        &self.0
    }
}

impl From<Cluster> for ClusterFolder {
    fn from(cluster: Cluster) -> Self {
        cluster.0
    }
}

impl Cluster {
    pub fn open(path: &Path) -> Result<Self> {
        ClusterFolder::open(path).map(Self)
    }

    /// For fault tests. No configuration leads here.
    pub fn on(self, platform: Arc<dyn Platform>) -> Self {
        Self(self.0.on(platform))
    }

    /// Keeps two changes from each overwriting the other.
    pub fn lock(&self) -> Result<File> {
        lock(&self.folder(EXCHANGE).path)
    }

    /// Keeps two removals from each counting on the other's member. It is held while one waits for
    /// that to be spare, so it is not [`Self::lock`], which an urgent change needs.
    pub fn lock_for_removal(&self) -> Result<File> {
        lock(self.path())
    }

    /// The first proof server with HTTPS has it from the cluster's own authority. If `roster` has
    /// some already, who vouches for them is the operator's choice.
    pub fn vouch_for_public_ports(&self, roster: &Roster) -> Result<()> {
        let mut urls = roster.members().iter().flat_map(|member| &member.public_url);
        if urls.any(|url| url.starts_with("https:")) {
            return Ok(());
        }
        let terms = Terms { public_authority: Some(folder::AUTHORITY.into()), ..self.terms()? };
        self.folder(EXCHANGE).write(TERMS, toml::to_string(&terms)?, Readers::Anyone)
    }

    /// The members that have a folder here.
    pub fn nodes(&self) -> Result<Vec<String>> {
        let roster = self.roster()?;
        let mut names = Vec::new();
        for member in roster.members() {
            names.extend(
                self.folder(&member.name).has(folder::CONFIG)?.then(|| member.name.clone()),
            );
        }
        Ok(names)
    }

    pub fn host_of(&self, name: &str) -> Result<String> {
        #[derive(Deserialize)]
        struct Host {
            host: String,
        }
        let path = self.folder(name).file(folder::CONFIG);
        Ok(files::parse(&path, |text| toml::from_str::<Host>(text))?.host)
    }

    /// Whether the node's own folder is the one here, so that commands read and write its roster.
    pub fn runs_from_here(&self, name: &str) -> bool {
        files::is_free(&self.folder(name).data()).is_ok_and(|is_free| !is_free)
            && self.host_of(name).is_ok_and(|host| is_this_machine(&host))
    }

    /// A way in with the right to change the cluster.
    pub fn admin_transport(&self) -> Result<Transport> {
        let exchange = self.folder(EXCHANGE);
        let roster = exchange.roster()?;
        if !roster.has_admin() {
            return self.transport();
        }
        let credentials = self.admin_folder_with(folder::KEY)?.credentials()?;
        // Commands keep the exchange's roster up to date, and that is where its addresses are.
        self.platform().transport(ADMIN, &credentials, exchange.as_dialled(&roster)?)
    }

    /// It finds the leader as the exchange's does, for the calls that change the ledger's terms.
    pub fn admin_submitter(&self) -> Result<Submitter> {
        self.submitter_on(self.admin_transport()?, SubmitterSettings::default())
    }

    /// Where the authority's keys are. An earlier release has them in `exchange/`, until `split-keys`.
    pub fn authority_folder(&self) -> Result<Folder> {
        let exchange = self.folder(EXCHANGE);
        if !self.folder(ADMIN).has(AUTHORITY_KEY)? && exchange.has(AUTHORITY_KEY)? {
            return Ok(exchange);
        }
        Ok(self.folder(ADMIN))
    }

    /// Fails unless this copy of the cluster folder can sign a roster.
    pub fn require_authority(&self) -> Result<Folder> {
        let folder = self.authority_folder()?;
        if folder.has(AUTHORITY_KEY)? { Ok(folder) } else { self.admin_folder_with(AUTHORITY_KEY) }
    }

    fn admin_folder_with(&self, file: &str) -> Result<Folder> {
        let folder = self.folder(ADMIN);
        ensure!(
            folder.has(file)?,
            "changing the cluster needs {}, since the key in {EXCHANGE}/ only submits and asks. Run \
             this where the cluster folder has {ADMIN}/",
            folder.file(file).display()
        );
        Ok(folder)
    }

    /// A way in for [`MONITOR`] or [`BACKUP`]. With no key of its own, it has the exchange's.
    pub fn transport_of(&self, name: &str) -> Result<Transport> {
        let own = self.folder(name);
        match own.has(folder::KEY)? {
            true => own.transport(&**self.platform(), name),
            false => self.transport(),
        }
    }

    /// The trust file that came with that member's roster, since its own copy may be older.
    pub fn trust_of(&self, name: &str) -> Result<Trust> {
        let roster = self.folder(name).signed_roster().ok();
        roster.and_then(|roster| roster.trust()).map_or_else(|| self.trust(), Ok)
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

fn lock(path: &Path) -> Result<File> {
    let locked = File::open(path).and_then(|folder| folder.lock().map(|()| folder));
    locked.with_context(|| format!("cannot lock {}", path.display()))
}
