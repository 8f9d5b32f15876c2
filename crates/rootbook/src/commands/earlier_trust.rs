//! Finds the trust file of a batch's time, or says that one may be needed.

use std::path::Path;

use anyhow::Result;
use rootbook_admin::{earlier_trust_in, read_trust};
use rootbook_client::folder::member::TRUST;
use rootbook_history::{EarlierTrust, Past};
use rootbook_protocol::{BatchNumber, Header, Trust, TrustError};

use crate::output::{harmless, note};

/// The newest trust file, and the way to those before it.
pub struct TrustFiles {
    pub newest: Trust,
    earlier: Earlier,
}

enum Earlier {
    Given(Vec<EarlierTrust>),
    Kept(Box<Past>),
}

impl TrustFiles {
    /// A file stands for itself alone. A folder has `trust.json`, and may have `earlier-trust/`.
    pub fn at(path: &Path) -> Result<Self> {
        if !path.metadata().is_ok_and(|it| it.is_dir()) {
            return read_trust(path).map(Self::only);
        }
        let newest = read_trust(&path.join(TRUST))?;
        Ok(Self { newest, earlier: Earlier::Given(earlier_trust_in(path)?) })
    }

    pub fn only(newest: Trust) -> Self {
        Self { newest, earlier: Earlier::Given(Vec::new()) }
    }

    /// Those that the exchange publishes, as a member with the trust file `own` finds them.
    pub fn published(own: &Trust, past: Past) -> Self {
        Self { newest: own.without_retired_signers(), earlier: Earlier::Kept(Box::new(past)) }
    }

    /// Oldest first.
    pub async fn earlier(&self, batch: BatchNumber) -> Vec<Trust> {
        let files = match &self.earlier {
            Earlier::Given(files) => EarlierTrust::covering(files, batch, &self.newest),
            Earlier::Kept(past) => {
                let (files, doubt) = past.earlier_trust(batch).await;
                if let Some(doubt) = doubt {
                    let cause = harmless(&doubt.to_string()).to_string();
                    note(format_args!("The store's trust files cannot be read: {cause}"));
                }
                files
            }
        };
        files.into_iter().map(|file| file.trust).collect()
    }

    /// The oldest file under which evidence about `header` holds, or else the newest.
    pub async fn of_its_time(&self, header: &Header, holds: impl Fn(&Trust) -> bool) -> Trust {
        let mut files = self.earlier(header.batch).await.into_iter();
        let found = files.find(|trust| may_be_chosen(trust, header) && holds(trust));
        found.unwrap_or_else(|| self.newest.clone())
    }
}

/// An earlier file cannot tell a stolen key's true headers from its thief's, who picks the batch and
/// so the file. Whoever accepts that risk must name the file.
pub fn may_be_chosen(earlier: &Trust, header: &Header) -> bool {
    !earlier.keyring().is_stolen(header.key_id)
}

pub fn mention_earlier_trust(error: &TrustError) {
    use TrustError::{TooFewCosigners, Unsigned};
    if matches!(error, Unsigned { .. } | TooFewCosigners { .. }) {
        suggest_earlier_trust();
    }
}

pub fn suggest_earlier_trust() {
    note(
        "A batch from before a change of keys or auditors may need its earlier trust file. Get \
         earlier-trust/ where you got trust.json, and give --trust the folder that holds both.",
    );
}
