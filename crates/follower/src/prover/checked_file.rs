//! Small files of JSON after its digest. A damaged one counts as absent.

use std::io;

use rootbook_io::{Damage, Disk, Host, Lane};
use rootbook_protocol::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub async fn read<T: DeserializeOwned>(host: &Host, name: &'static str) -> Option<T> {
    let disk = host.disk.clone();
    let bytes = host.workers.run(Lane::Disk, move || disk.read(name)).await.ok()??;
    serde_json::from_slice(json_in(&bytes)?).ok()
}

fn json_in(file: &[u8]) -> Option<&[u8]> {
    let (digest, json) = file.split_first_chunk()?;
    (Digest::of(json).0 == *digest).then_some(json)
}

/// Blocks.
pub fn check_digest(data: &dyn Disk, name: &str) -> io::Result<Option<Damage>> {
    let damaged = data.read(name)?.filter(|file| json_in(file).is_none());
    Ok(damaged.map(|_| Damage::in_whole(name, "it fails its digest")))
}

pub async fn write(host: &Host, name: &'static str, value: &impl Serialize) -> io::Result<()> {
    let json = serde_json::to_vec(value)?;
    let bytes = [&Digest::of(&json).0[..], &json].concat();
    let disk = host.disk.clone();
    host.workers.run(Lane::Disk, move || disk.replace(name, &bytes)).await
}
