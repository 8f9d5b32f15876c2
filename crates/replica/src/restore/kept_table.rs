//! `data/oldest-table`: the signed table that a follower's oldest segment was last checked against.
//!
//! For a run's first batch only one object in the store has that, and no delta could give it again.

use std::sync::Arc;

use rootbook_io::{Host, Lane};
use rootbook_protocol::{Encoded, Published};

const FILE: &str = "oldest-table";

/// Its signature is not checked.
pub async fn read(host: &Host) -> Option<Arc<Published>> {
    let disk = host.disk.clone();
    let bytes = host.workers.run(Lane::Disk, move || disk.read(FILE)).await.ok()??;
    Published::decode(&bytes).ok().map(Arc::new)
}

pub async fn write(host: &Host, published: &Published) {
    let (disk, bytes) = (host.disk.clone(), published.encode());
    let _or_the_sources_have_it =
        host.workers.run(Lane::Disk, move || disk.replace(FILE, &bytes)).await;
}
