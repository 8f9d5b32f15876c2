//! The exchange's `roster.toml` and `ca.pem`.

use std::{fs, path::Path};

use anyhow::Result;
use rootbook_checker::spec::Hash;
use serde::Deserialize;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};

/// What stands before an Ed25519 key in a certificate.
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[derive(Deserialize)]
pub struct Roster {
    pub members: Vec<Member>,
}

#[derive(Deserialize)]
pub struct Member {
    pub name: String,
    pub role: String,
    pub address: Option<String>,
    pub public_url: Option<String>,
}

pub fn read(keys: &Path) -> Result<String> {
    Ok(fs::read_to_string(keys.join("roster.toml"))?)
}

/// Gives nothing for a node that has been removed.
pub fn address_of(name: &str, keys: &Path) -> Result<Option<String>> {
    let Roster { members } = toml::from_str(&read(keys)?)?;
    Ok(members.into_iter().find(|member| member.name == name).and_then(|member| member.address))
}

pub fn authorities(keys: &Path) -> Vec<Hash> {
    let key_in = |certificate: CertificateDer| {
        let start = certificate.windows(KEY_PREFIX.len()).position(|it| it == KEY_PREFIX)?;
        certificate[start + KEY_PREFIX.len()..].first_chunk().copied()
    };
    let certificates = CertificateDer::pem_file_iter(keys.join("ca.pem"));
    certificates.into_iter().flatten().flatten().filter_map(key_in).collect()
}
