//! An auditor's accepted headers, read from its folder whether or not it is running.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rootbook_feed::{ClientSettings, FeedClient, Sources};
use rootbook_io::{Host, NoDisk};
use rootbook_protocol::{BatchNumber, Encoded, Evidence, Finding, Header, Keyring, SignedHeader};
use rootbook_replica::{ACCEPTED_FILE, AcceptedHeaders, Comparison, EVIDENCE_FILE};
use tokio::sync::watch;

use crate::RealPlatform;
use crate::config::Config;
use crate::files::{self, Readers};
use crate::folder::Folder;

pub struct Heads {
    folder: Folder,
    name: String,
    held: AcceptedHeaders,
}

/// What some headers from elsewhere came to.
#[derive(Debug, Default)]
pub struct Compared {
    /// The newest batch up to which both histories are known to be one.
    pub agreed: Option<BatchNumber>,
    /// How many are later than the auditor's own newest.
    pub ahead: usize,
    /// Why some could not be compared, if any.
    pub doubt: Option<String>,
    /// The auditor halts on this, and has the evidence in that file.
    pub fault: Option<(Finding, PathBuf)>,
}

impl Heads {
    pub fn open(path: &Path, data: Option<&Path>) -> Result<Self> {
        let folder = Folder::at(path.to_owned()).with_data(data);
        let Config { name, role, .. } = Config::read(&folder)?;
        ensure!(role.is_auditor(), "{name} is not an auditor");
        let file = folder.data().join(ACCEPTED_FILE);
        let held = match fs::read(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => AcceptedHeaders::read(&[]),
            read => AcceptedHeaders::read(
                &read.with_context(|| format!("cannot read {}", file.display()))?,
            ),
        };
        ensure!(!held.recent().is_empty(), "{name} has accepted no batch yet");
        Ok(Self { folder, name, held })
    }

    /// The last hundred or so, oldest first. There is at least one.
    pub fn recent(&self) -> &[SignedHeader] {
        self.held.recent()
    }

    pub fn newest(&self) -> Header {
        self.recent().last().expect("there is at least one").header
    }

    /// Fails unless the ledger signed that header, and no accepted one contradicts it.
    pub(crate) fn require_own(&self, signed: &SignedHeader) -> Result<()> {
        let comparison = self.held.compare(signed, &self.keyring()?)?;
        ensure!(!matches!(comparison, Comparison::Contradicted(_)), "it is of another history");
        Ok(())
    }

    fn keyring(&self) -> Result<Keyring> {
        let mut keyring = self.folder.trust()?.keyring();
        self.held.add_keys_to(&mut keyring);
        Ok(keyring)
    }

    /// `shown` is oldest first. A relay is asked only about those that the auditor no longer holds
    /// and that the next does not name, and only if no fork has shown without it.
    ///
    /// Those that are `for_keys` may be years old, and their agreeing says nothing of the others.
    pub async fn compare(
        &self,
        shown: &[SignedHeader],
        for_keys: &[SignedHeader],
    ) -> Result<Compared> {
        let mut keyring = self.keyring()?;
        let (mut compared, mut unheld) = (Compared::default(), Vec::<&SignedHeader>::new());
        for signed in shown {
            // They may be of two histories, so a header speaks only for the one that it names.
            let is_named =
                |before: &mut &SignedHeader| before.header.hash() == signed.header.previous;
            match self.held.compare(signed, &keyring) {
                Ok(Comparison::Contradicted(evidence)) => {
                    return self.halt(compared, &evidence, &keyring);
                }
                Ok(_) if for_keys.contains(signed) => {}
                Ok(Comparison::Same) => {
                    unheld.pop_if(is_named);
                    compared.agreed = Some(signed.header.batch);
                }
                Ok(Comparison::Ahead) => compared.ahead += 1,
                Ok(Comparison::NotHeld) => {
                    unheld.pop_if(is_named);
                    unheld.push(signed);
                }
                Err(untrusted) => {
                    compared.doubt = Some(untrusted.to_string());
                    continue;
                }
            }
            keyring.introduce(signed.header.key_id, signed.header.next_key);
        }
        for signed in unheld {
            let feed = self.feed()?;
            match self.held.bridge(signed, &feed).await {
                Ok(Comparison::Contradicted(evidence)) => {
                    return self.halt(compared, &evidence, &feed.keyring());
                }
                Ok(_) => compared.agreed = compared.agreed.max(Some(signed.header.batch)),
                Err(error) => {
                    let (name, batch) = (&self.name, signed.header.batch);
                    compared.doubt =
                        Some(format!("{name} does not hold batch {batch}, and {error}"));
                }
            }
        }
        Ok(compared)
    }

    fn feed(&self) -> Result<FeedClient> {
        let (host, trust) = (Host::inline(NoDisk), Arc::new(self.folder.trust()?));
        let (transport, trust) =
            (self.folder.transport(&RealPlatform, &self.name)?, watch::channel(trust).1);
        Ok(FeedClient::new(
            &host,
            transport,
            trust,
            Sources::FeedServers,
            ClientSettings::default(),
        ))
    }

    /// Earlier evidence is never replaced, so the new goes beside it.
    fn halt(&self, so_far: Compared, evidence: &Evidence, keyring: &Keyring) -> Result<Compared> {
        let finding = evidence.check(keyring).context("the contradiction does not hold")?;
        let mut file = self.folder.data().join(EVIDENCE_FILE);
        if files::is_there(&file)? {
            file.set_extension(finding.batch.unwrap_or_default().to_string());
        }
        files::replace(&file, evidence.encode(), Readers::Owner)?;
        Ok(Compared { fault: Some((finding, file)), ..so_far })
    }
}
