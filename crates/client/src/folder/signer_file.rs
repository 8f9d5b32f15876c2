//! A signing key as its file has it: a private key, or the public key of one that is in an HSM.

use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rootbook_protocol::{PublicKey, SigningKey};
use rootbook_rpc::NodeKey;
use rootbook_signer::Signer;

const BEGIN: &str = "-----BEGIN PUBLIC KEY-----";
const END: &str = "-----END PUBLIC KEY-----";
/// All of an Ed25519 key's `SubjectPublicKeyInfo` but the key, from RFC 8410.
const FRONT: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];

pub fn encode(signer: &Signer) -> String {
    match signer.private() {
        Some(key) => NodeKey::from_seed(key.seed()).to_pem(),
        None => {
            let body = BASE64_STANDARD.encode([&FRONT[..], &signer.public().0].concat());
            format!("# The private key is in an HSM.\n{BEGIN}\n{body}\n{END}\n")
        }
    }
}

pub fn decode(pem: &str) -> Result<Signer> {
    let Some((_, rest)) = pem.split_once(BEGIN) else {
        return Ok(SigningKey::from_seed(NodeKey::from_pem(pem)?.seed()).into());
    };
    let key = || {
        let der = BASE64_STANDARD.decode(rest.split_once(END)?.0.trim()).ok()?;
        Some(PublicKey(der.strip_prefix(&FRONT)?.try_into().ok()?)).filter(PublicKey::is_sound)
    };
    key().map(Signer::in_hsm).context("it is no Ed25519 public key")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_public_key_of_rfc_8410_is_read_and_written_and_a_damaged_one_refused() {
        let body = "MCowBQYDK2VwAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=";
        let pem = format!("{BEGIN}\n{body}\n{END}\n");
        let signer = decode(&pem).unwrap();
        assert!(signer.is_in_hsm() && signer.public().to_hex().starts_with("19bf4409"));
        assert!(encode(&signer).ends_with(&pem));
        for (sound, damaged) in [("K2Vw", "K2Vx"), ("ZuE=", ""), (END, "")] {
            assert!(decode(&pem.replace(sound, damaged)).is_err(), "{sound}");
        }
    }
}
