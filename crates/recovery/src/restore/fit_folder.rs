//! What a restore demands of the cluster folder and of whoever runs it. The drill demands the same.

use anyhow::{Context, Result, ensure};
use rootbook_client::folder::{SignedRoster, x509};
use rootbook_control::Refused;
use rootbook_protocol::PublicKey;
use rootbook_rpc::{ControlRecord, SignedRecord};

use crate::Recovery;

/// As if the folder had taken `edition`, and those of `later` that follow its own records.
pub fn require(cluster: &Recovery, edition: &SignedRoster, later: &[SignedRecord]) -> Result<()> {
    let authority = cluster.authority().context("a restore needs it for the nodes' new keys")?;
    let mut newest = cluster.records().newest()?;
    while let Some(next) = later.iter().find(|it| it.check_follows(newest.as_ref()).is_ok()) {
        newest = Some(next.clone());
    }
    // With the folder alone, whoever has a copy could put ledger nodes of their own in charge.
    cluster
        .require_signer_after(newest.as_ref())
        .context("a restore changes the nodes' keys, so a signer's key must outlive them")?;
    if let Some(record) = newest.as_ref().map(SignedRecord::record) {
        ensure!(record.version <= ControlRecord::VERSION, Refused::LaterRelease);
        let held = PublicKey(authority.key().public());
        ensure!(x509::public_keys(&record.authorities)?.contains(&held), Refused::OldAuthority);
    }
    cluster.require_record_of(edition, later)?;
    cluster.require_current_under(edition, &edition.roster, &cluster.trust()?)
}
