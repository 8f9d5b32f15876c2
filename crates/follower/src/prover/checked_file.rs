//! Small files of JSON after its digest. A damaged one counts as absent.

use std::io;

use rootbook_io::{Host, Lane};
use rootbook_protocol::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub async fn read<T: DeserializeOwned>(host: &Host, name: &'static str) -> Option<T> {
    let disk = host.disk.clone();
    let bytes = host.workers.run(Lane::Disk, move || disk.read(name)).await.ok()??;
    let (digest, json) = bytes.split_first_chunk()?;
    serde_json::from_slice(json).ok().filter(|_| Digest::of(json).0 == *digest)
}

pub async fn write(host: &Host, name: &'static str, value: &impl Serialize) -> io::Result<()> {
    let json = serde_json::to_vec(value)?;
    let bytes = [&Digest::of(&json).0[..], &json].concat();
    let disk = host.disk.clone();
    host.workers.run(Lane::Disk, move || disk.replace(name, &bytes)).await
}
