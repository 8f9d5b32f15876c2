//! What the certificates in a PEM file say of themselves.
//!
//! The file is split by the reader that TLS uses, so this sees what TLS would serve, whatever keys
//! or text lie between.

use anyhow::{Context, Result};
use rootbook_protocol::PublicKey;
use rootbook_rpc::certificates_in;
use x509_parser::certificate::Validity;
use x509_parser::parse_x509_certificate;

pub struct Certificate {
    pub key: Vec<u8>,
    pub issuer: String,
    pub validity: Validity,
}

/// The holder's own certificate.
pub fn first(pem: &str) -> Result<Certificate> {
    describe(&certificates_in(pem)?[0])
}

/// Of each that has an Ed25519 key.
pub fn public_keys(pem: &str) -> Result<Vec<PublicKey>> {
    let described =
        certificates_in(pem)?.iter().map(|der| describe(der)).collect::<Result<Vec<_>>>()?;
    Ok(described.into_iter().filter_map(|it| it.key.try_into().ok().map(PublicKey)).collect())
}

/// In Unix seconds. A chain is good until the first of its certificates runs out.
pub fn expiry(pem: &str) -> Option<i64> {
    let chain = certificates_in(pem).ok()?;
    chain.iter().filter_map(|der| Some(describe(der).ok()?.validity.not_after.timestamp())).min()
}

fn describe(der: &[u8]) -> Result<Certificate> {
    let (_, parsed) = parse_x509_certificate(der).context("a certificate is malformed")?;
    Ok(Certificate {
        key: parsed.public_key().subject_public_key.data.to_vec(),
        issuer: parsed.issuer().to_string(),
        validity: parsed.validity().clone(),
    })
}
