//! Changing the keys in one member's folder.
//!
//! A command does this to a folder in its reach, and a server to its own when it is asked. So a key that a
//! server makes never leaves its machine.

use anyhow::{Context, Result, ensure};
use rootbook_client::folder::signer_file;
use rootbook_protocol::{PublicKey, Signature, Trust, sha256};
use rootbook_rpc::{Credentials, NodeKey, Roster};
use rootbook_signer::Signer;
use serde::{Deserialize, Serialize};

use crate::config::{Config, ISSUED_PUBLIC_CERTIFICATE, Public};
use crate::files::{self, Readers};
use crate::folder::{self, Folder, NEXT_KEY};
use rootbook_client::folder::x509;

/// All else that a signing key signs begins with `RB`, or with another such line.
const NEXT_SIGNING_KEY: &str = "rootbook next signing key\0";

/// The public keys that a member needs certificates for.
#[derive(Serialize, Deserialize)]
pub struct NextKeys {
    pub member: PublicKey,
    /// Of a proof server's next HTTPS, with the name of the authority that vouches for its present one.
    pub public_port: Option<(PublicKey, String)>,
}

impl NextKeys {
    /// Keeps a next key that `roster` lists, and otherwise takes `fresh`. Any other is left over, and a
    /// machine that `move` or `restore` replaced may have it.
    pub fn make(folder: &Folder, roster: &Roster, fresh: &NodeKey) -> Result<Self> {
        let listed = folder.key(NEXT_KEY).ok().filter(|it| roster.admit(&it.public()).is_some());
        let in_use = folder.key(folder::KEY)?.public();
        let next = match listed.filter(|it| it.public() != in_use) {
            Some(listed) => listed,
            None => {
                folder.write(NEXT_KEY, fresh.to_pem(), Readers::Owner).map(|()| fresh.clone())?
            }
        };
        Ok(Self { member: PublicKey(next.public()), public_port: None })
    }

    /// Changes nothing. With no next key, it gives the one in use.
    pub fn read(folder: &Folder) -> Result<Self> {
        let file = if folder.has(NEXT_KEY)? { NEXT_KEY } else { folder::KEY };
        let key = folder.key(file)?;
        let public_port = public_issuer(folder)?
            .map(|issuer| (PublicKey(public_port_key(&key).public()), issuer));
        Ok(Self { member: PublicKey(key.public()), public_port })
    }
}

/// For the HTTPS that the cluster's own authority vouches for. It follows from the member's key, so
/// that one change of key does for both.
pub fn public_port_key(member: &NodeKey) -> NodeKey {
    NodeKey::from_seed(sha256(&[b"rootbook public port\0", &member.seed()]))
}

/// Gives a proof server's folder that key, with its certificate.
pub fn write_public_port(
    public: &mut Public,
    folder: &Folder,
    member: &NodeKey,
    certificate: &str,
) -> Result<()> {
    let key = public_port_key(member);
    ensure!(
        x509::first(certificate)?.key == key.public(),
        "the certificate for users is of another key"
    );
    let issued = Credentials {
        authority_pem: String::new(),
        certificate_pem: certificate.to_owned(),
        key_pem: key.to_pem(),
    };
    public.write_certificate(folder, &issued)
}

/// The operator may have put a certificate of their own under the same file name.
fn public_issuer(folder: &Folder) -> Result<Option<String>> {
    if !folder.has(ISSUED_PUBLIC_CERTIFICATE)? {
        return Ok(None);
    }
    let named = Config::read(folder)?.public.and_then(|public| public.certificate);
    if named.as_deref() != Some(ISSUED_PUBLIC_CERTIFICATE.as_ref()) {
        return Ok(None);
    }
    let certificate = x509::first(&files::read(&folder.file(ISSUED_PUBLIC_CERTIFICATE))?)?;
    Ok(Some(certificate.issuer))
}

#[derive(Serialize, Deserialize)]
pub struct Certificates {
    pub member: String,
    pub public_port: Option<String>,
    /// Only for a server whose folder the operator has a copy of, where the key was then made.
    pub key: Option<String>,
}

impl Certificates {
    /// Puts the key that they certify in use. It is safe to repeat.
    pub fn install(&self, folder: &Folder, name: &str, roster: &Roster) -> Result<()> {
        let certified = x509::first(&self.member)?.key;
        let sent = self.key.as_deref().map(NodeKey::from_pem).transpose()?;
        let held = [NEXT_KEY, folder::KEY].into_iter().filter_map(|file| folder.key(file).ok());
        let key = sent.into_iter().chain(held).find(|key| certified == key.public());
        let key = key
            .with_context(|| format!("{name} lacks its next key: run `certificates add {name}`"))?;
        let member = roster.admit(&key.public()).filter(|member| member.name == name);
        ensure!(member.is_some(), "{name} has no roster that lists its next key");
        if let Some(certificate) = &self.public_port
            && public_issuer(folder)?.is_some()
            && let Some(mut public) = Config::read(folder)?.public
        {
            write_public_port(&mut public, folder, &key, certificate)?;
        }
        let is_key_in = |file| folder.key(file).is_ok_and(|held| held.public() == key.public());
        // A late repeat must not remove the key after this one.
        if is_key_in(folder::KEY)
            && !is_key_in(NEXT_KEY)
            && folder.credentials()?.certificate_pem.ends_with(&self.member)
        {
            return Ok(());
        }
        let listed = roster.named(name).map(|it| it.key).into_iter().chain(roster.second_key(name));
        let former = listed.into_iter().find(|other| *other != key.public());
        // The certificate is replaced before the key, and this stands in meanwhile.
        folder.write(NEXT_KEY, key.to_pem(), Readers::Owner)?;
        let credentials = Credentials {
            authority_pem: folder.authorities()?,
            certificate_pem: self.member.clone(),
            key_pem: key.to_pem(),
        };
        folder.write_successor(credentials, former.unwrap_or(key.public()))?;
        folder.remove(NEXT_KEY)
    }
}

/// A ledger node takes it only on the word of a signing key in force. Otherwise the thief of the
/// administrator's key could have the ledger hand over to a key of his own.
#[derive(Serialize, Deserialize)]
pub struct NextSigningKey {
    number: usize,
    /// As its file has it.
    pem: String,
    endorsements: Vec<Signature>,
}

fn endorsed(number: usize, key: PublicKey) -> Vec<u8> {
    format!("{NEXT_SIGNING_KEY}{number} {key}").into_bytes()
}

/// Blocks, if one is in an HSM.
pub fn endorse(in_force: &[Signer], message: &[u8]) -> Result<Vec<Signature>> {
    in_force.iter().map(|key| key.sign_blocking(message)).collect()
}

/// Whether a signing key in force has made one of `signatures` on `message`.
pub fn is_endorsed(trust: &Trust, message: &[u8], signatures: &[Signature]) -> bool {
    let mut in_force = trust.ledger_keys.iter().filter(|known| known.last_batch.is_none());
    in_force.any(|known| signatures.iter().any(|it| known.key.verifies(message, it)))
}

impl NextSigningKey {
    pub fn new(number: usize, key: &Signer, in_force: &[Signer]) -> Result<Self> {
        let endorsements = endorse(in_force, &endorsed(number, key.public()))?;
        Ok(Self { number, pem: signer_file::encode(key), endorsements })
    }

    /// It is safe to repeat.
    pub fn install(&self, folder: &Folder) -> Result<()> {
        let key = signer_file::decode(&self.pem)?;
        if let Some(held) = folder.signers()?.get(&self.number) {
            ensure!(held.public() == key.public(), "it has another signing key {}", self.number);
            return Ok(());
        }
        ensure!(
            is_endorsed(&folder.trust()?, &endorsed(self.number, key.public()), &self.endorsements),
            "no signing key in force has signed for that key"
        );
        folder.write_signing_key(self.number, &key).map(drop)
    }
}
