//! An auditor's accepted headers, read from its folder whether or not it is running.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rootbook_feed::{ClientSettings, FeedClient, FeedError, Sources};
use rootbook_follower::auditor::kept_header;
use rootbook_io::{Host, NoDisk, ReadOnlyDisk};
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
    /// The auditor halts on this, and has the evidence in that file. With no file, a stolen key signed it.
    pub fault: Option<(Finding, Option<PathBuf>)>,
}

impl Heads {
    pub fn open(path: &Path, data: Option<&Path>) -> Result<Self> {
        let heads = Self::read(Folder::at(path.to_owned()).with_data(data))?;
        ensure!(!heads.held.recent().is_empty(), "{} has accepted no batch yet", heads.name);
        Ok(heads)
    }

    /// There may be none.
    pub fn read(folder: Folder) -> Result<Self> {
        let Config { name, role, .. } = Config::read(&folder)?;
        ensure!(role.is_auditor(), "{name} is not an auditor");
        let held =
            AcceptedHeaders::read(&ReadOnlyDisk::unlocked(&folder.data())).with_context(|| {
                format!("cannot read {}", folder.data().join(ACCEPTED_FILE).display())
            })?;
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

    /// Fails unless a header from the feed is of the history that the auditor has accepted. A fork
    /// halts the auditor.
    pub(crate) async fn require_same_history(&self, shown: &SignedHeader) -> Result<()> {
        let (name, batch) = (&self.name, shown.header.batch);
        let feed = self.feed(Sources::RelaysThenLedgers)?;
        let checked = match self.compare_with_kept(shown, &self.keyring()?) {
            Some(Comparison::Contradicted(evidence)) => Err(FeedError::Contradiction(*evidence)),
            Some(_) => Ok(()),
            None => self.held.check_history(shown, &feed).await,
        };
        match checked {
            Ok(()) => Ok(()),
            Err(FeedError::Contradiction(evidence)) => {
                let other = format!("batch {batch} is not of the history that {name} accepted");
                // The header may be under a key that only the feed can introduce.
                let handovers = feed.handovers().await.unwrap_or_default();
                let keyring = self.keyring()?;
                let keyring = keyring.clone().after(&handovers).unwrap_or(keyring);
                let (_, file) = self.keep_evidence(&evidence, &keyring).context(other.clone())?;
                let file = file.with_context(|| format!("{other}, and a stolen key signed it"))?;
                bail!("{other}. The auditor halts, with evidence in {}", file.display())
            }
            Err(error) => bail!("cannot tie batch {batch} to the headers of {name}: {error}"),
        }
    }

    /// `None` unless the auditor still has its own header of that batch, among the older ones.
    fn compare_with_kept(&self, shown: &SignedHeader, keyring: &Keyring) -> Option<Comparison> {
        let data = ReadOnlyDisk::unlocked(&self.folder.data());
        let ours = kept_header(&data, shown.header.batch, keyring)?;
        Some(match ours.header == shown.header {
            true => Comparison::Same,
            false => Comparison::Contradicted(Box::new(Evidence::Fork(Box::new([ours, *shown])))),
        })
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
            let comparison = self.held.compare(signed, &keyring).map(|found| match found {
                Comparison::NotHeld => self.compare_with_kept(signed, &keyring).unwrap_or(found),
                _ => found,
            });
            match comparison {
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
            let feed = self.feed(Sources::FeedServers)?;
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

    fn feed(&self, sources: Sources) -> Result<FeedClient> {
        let (host, trust) = (Host::inline(NoDisk), Arc::new(self.folder.trust()?));
        let (transport, trust) =
            (self.folder.transport(&RealPlatform, &self.name)?, watch::channel(trust).1);
        Ok(FeedClient::new(&host, transport, trust, sources, ClientSettings::default()))
    }

    fn halt(&self, so_far: Compared, evidence: &Evidence, keyring: &Keyring) -> Result<Compared> {
        Ok(Compared { fault: Some(self.keep_evidence(evidence, keyring)?), ..so_far })
    }

    /// Earlier evidence is never replaced, so the new goes beside it.
    fn keep_evidence(
        &self,
        evidence: &Evidence,
        keyring: &Keyring,
    ) -> Result<(Finding, Option<PathBuf>)> {
        let finding = evidence.check(keyring).context("the contradiction does not hold")?;
        if evidence.could_be_a_thiefs(keyring) {
            return Ok((finding, None));
        }
        let mut file = self.folder.data().join(EVIDENCE_FILE);
        if files::is_there(&file)? {
            file.set_extension(finding.batch.unwrap_or_default().to_string());
        }
        files::replace(&file, evidence.encode(), Readers::Owner)?;
        Ok((finding, Some(file)))
    }
}
