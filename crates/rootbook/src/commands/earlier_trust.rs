//! Reads the trust files that `--trust` names, or says that an earlier one may be needed.

use std::path::Path;

use anyhow::Result;
use rootbook_admin::{Cluster, read_trust};
use rootbook_client::folder::member::TRUST;
use rootbook_client::trust_files::TrustFiles;
use rootbook_control::earlier_trust_in;
use rootbook_protocol::TrustError;

use crate::output::note;

/// A file stands for itself alone. A folder has `trust.json`, and may have `earlier-trust/`.
pub fn trust_files_at(path: &Path) -> Result<TrustFiles> {
    if !path.metadata().is_ok_and(|it| it.is_dir()) {
        return Ok(read_trust(path)?.into());
    }
    Ok(TrustFiles::published(read_trust(&path.join(TRUST))?, earlier_trust_in(path)?))
}

/// A `trust.json` that 0.3.0 published lists the retired keys itself, and stands as it is.
pub fn published_by(cluster: &Cluster) -> Result<TrustFiles> {
    let mut files = TrustFiles::of_member(cluster.trust()?, earlier_trust_in(cluster.path())?);
    files.newest = read_trust(&cluster.path().join(TRUST))?;
    Ok(files)
}

pub fn mention_earlier_trust(error: &TrustError) {
    use TrustError::{TooFewCosigners, Unsigned};
    if matches!(error, Unsigned { .. } | TooFewCosigners { .. }) {
        suggest_earlier_trust();
    }
    if matches!(error, TooFewCosigners { .. }) {
        note("If auditors have changed since you got your trust file, get the newest trust.json.");
    }
}

pub fn suggest_earlier_trust() {
    note(
        "A batch from before a change of keys or auditors may need its earlier trust file. Get \
         earlier-trust/ where you got trust.json, and give --trust the folder that holds both.",
    );
}
