//! `data/oldest-table`: the signed table that a follower's oldest segment was last checked against.
//!
//! For a run's first batch only one object in the store has that, and no delta could give it again.

use std::io;
use std::sync::Arc;

use rootbook_io::{Damage, Disk, Host, Lane};
use rootbook_protocol::{Encoded, Published, SignedHeader};

const FILE: &str = "oldest-table";

/// Its signature is not checked.
pub async fn read(host: &Host) -> Option<Arc<Published>> {
    let disk = host.disk.clone();
    let bytes = host.workers.run(Lane::Disk, move || disk.read(FILE)).await.ok()??;
    Published::decode(&bytes).ok().map(Arc::new)
}

/// Blocks.
pub fn check_oldest_table(
    data: &dyn Disk,
    is_signed: impl Fn(&SignedHeader) -> bool,
) -> io::Result<Option<Damage>> {
    let is_sound = |bytes: &Vec<u8>| Published::decode(bytes).is_ok_and(|it| is_signed(&it.signed));
    let damaged = data.read(FILE)?.filter(|bytes| !is_sound(bytes));
    Ok(damaged.map(|_| Damage::in_whole(FILE, "it is not a table that the ledger signed")))
}

pub async fn write(host: &Host, published: &Published) {
    let (disk, bytes) = (host.disk.clone(), published.encode());
    let _or_the_sources_have_it =
        host.workers.run(Lane::Disk, move || disk.replace(FILE, &bytes)).await;
}
