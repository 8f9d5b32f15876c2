//! One member's folder: a node's, or the exchange's.
//!
//! A running node writes only its data and what it fetches: control records, and the files that follow
//! from them. [`Folder::with_data`] moves both elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rootbook_protocol::{Digest, LedgerId, Secret, SigningKey, Trust};
use rootbook_rpc::{Credentials, NodeKey, Roster, Transport};
use rootbook_signer::Signer;

use super::files::{self, Readers};
use super::retired_keys::with_retired_keys;
use super::signed_roster::SignedRoster;
use super::{Platform, fields, signer_file, x509};

/// The exchange's own folder.
pub const EXCHANGE: &str = "exchange";
pub const CONFIG: &str = "node.toml";
pub const ROSTER: &str = "roster.toml";
pub const ADDRESSES: &str = "addresses.toml";
pub const TRUST: &str = "trust.json";
pub const AUTHORITY: &str = "ca.pem";
pub const CERTIFICATE: &str = "cert.pem";
pub const KEY: &str = "key.pem";
pub const NEXT_KEY: &str = "next-key.pem";
pub const SECRET: &str = "secret";
pub const SECRET_CHECK: &str = "secret-check";
pub const SECRET_LEDGER: &str = "secret-ledger";
/// In `issuer/`, which has no control record, while links need tokens.
pub const LINKS_EXPIRE: &str = "links-expire";
pub const DATA: &str = "data";
/// Begins a line before the certificate in its file, where readers of PEM pass over any text.
const SUCCEEDS: &str = "# succeeds key: ";
const HAND_OVER_WAIT: Duration = Duration::from_secs(3);

/// What one of the ledger's own keys is for. Each kind is numbered from 1.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// Headers.
    Signing,
    /// Users' proof keys.
    Certifying,
}

impl Purpose {
    fn prefix(self) -> &'static str {
        match self {
            Self::Signing => "signing-key-",
            Self::Certifying => "certifying-key-",
        }
    }

    pub fn file(self, number: usize) -> String {
        format!("{}{number}.pem", self.prefix())
    }
}

#[derive(Clone, Debug)]
pub struct Folder {
    pub path: PathBuf,
    /// Where a node's data is, if not in `data/`. Nothing under `path` is then ever written.
    data_elsewhere: Option<PathBuf>,
}

impl Folder {
    pub fn at(path: PathBuf) -> Self {
        Self { path, data_elsewhere: None }
    }

    /// With `Some`, all that the node writes goes there, so the folder itself may be read-only.
    pub fn with_data(self, data: Option<&Path>) -> Self {
        Self { data_elsewhere: data.map(Path::to_owned), ..self }
    }

    pub fn data(&self) -> PathBuf {
        self.data_elsewhere.clone().unwrap_or_else(|| self.file(DATA))
    }

    pub fn is_read_only(&self) -> bool {
        self.data_elsewhere.is_some()
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    pub fn is_there(&self) -> Result<bool> {
        files::is_there(&self.path)
    }

    pub fn has(&self, name: &str) -> Result<bool> {
        files::is_there(&self.file(name))
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>, readers: Readers) -> Result<()> {
        files::replace(&self.file(name), contents, readers)
    }

    /// For good: no power cut brings it back.
    pub fn remove(&self, name: &str) -> Result<()> {
        let file = self.file(name);
        let removed = std::fs::remove_file(&file).and_then(|()| File::open(&self.path)?.sync_all());
        removed.with_context(|| format!("cannot remove {}", file.display()))
    }

    /// The folder's own, unless the node has since fetched one that was derived from it.
    pub fn signed_roster(&self) -> Result<SignedRoster> {
        let own = files::parse(&self.file(ROSTER), SignedRoster::read)?;
        let is_later = |fetched: &SignedRoster| fetched.follows(&own) && !own.follows(fetched);
        Ok(self.fetched_roster().filter(is_later).unwrap_or(own))
    }

    /// One that is damaged, or another cluster's, counts as none, and is fetched again.
    fn fetched_roster(&self) -> Option<SignedRoster> {
        let text = std::fs::read(self.data_elsewhere.as_ref()?.join(ROSTER)).ok()?;
        SignedRoster::verify(&text, &self.authorities().ok()?).ok()
    }

    /// As it is in force.
    pub fn roster(&self) -> Result<Roster> {
        Ok(self.records().without_shut_out_keys(&self.signed_roster()?.roster))
    }

    /// `roster` with the addresses by which this member reaches others, where those differ.
    pub fn as_dialled(&self, roster: &Roster) -> Result<Roster> {
        if !self.has(ADDRESSES)? {
            return Ok(roster.clone());
        }
        files::parse(&self.file(ADDRESSES), |text| {
            let mut members = roster.members().to_vec();
            for (name, address) in fields::from_toml::<BTreeMap<String, String>>(text)? {
                fields::check_address(&name, &address)?;
                let named = members.iter_mut().find(|it| it.name == name && it.address.is_some());
                named.into_iter().for_each(|member| member.address = Some(address.clone()));
            }
            anyhow::Ok(roster.with_members(members)?)
        })
    }

    pub fn write_roster(&self, edition: &SignedRoster) -> Result<()> {
        self.write(ROSTER, &edition.text, Readers::Anyone)
    }

    /// Writes it unless the file follows it, or a command is at work here and may write a later one.
    pub fn advance_roster(&self, edition: &SignedRoster) -> Result<()> {
        anyhow::ensure!(
            !self.is_foreign_to(edition),
            "{ROSTER} is signed by another authority, as after a new `init` here: start again"
        );
        let is_held = || self.signed_roster().is_ok_and(|own| own.follows(edition));
        match &self.data_elsewhere {
            Some(_) if is_held() => Ok(()),
            Some(data) => files::replace(&data.join(ROSTER), &edition.text, Readers::Anyone),
            None => {
                let folder = File::open(&self.path)?;
                let is_busy = matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
                if is_busy || is_held() { Ok(()) } else { self.write_roster(edition) }
            }
        }
    }

    fn is_foreign_to(&self, edition: &SignedRoster) -> bool {
        self.authorities().is_ok_and(|authorities| {
            !edition.is_signed_by(&authorities)
                && self.signed_roster().is_ok_and(|own| own.is_signed_by(&authorities))
        })
    }

    /// The text of `ca.pem`.
    pub fn authorities(&self) -> Result<String> {
        match self.records().newest_fetched() {
            Some(fetched) => Ok(fetched.record().authorities.clone()),
            None => files::read(&self.file(AUTHORITY)),
        }
    }

    pub fn trust(&self) -> Result<Trust> {
        let records = self.records();
        let past_the_file = match records.shut_outs().is_empty() {
            true => records.newest_fetched(),
            false => records.newest()?,
        };
        match past_the_file {
            Some(newest) => Ok(records.in_force(&newest).trust),
            None => read_trust_with_retired_keys(&self.file(TRUST)),
        }
    }

    pub fn write_trust(&self, trust: &Trust) -> Result<()> {
        self.write(TRUST, serde_json::to_string_pretty(trust)? + "\n", Readers::Anyone)
    }

    /// Any 64 digits pass for a secret, and keys from the wrong ones prove that nobody holds
    /// anything. A folder of 0.3.0 has nothing to check them by.
    pub fn note_links_expire(&self, do_expire: bool) -> Result<()> {
        match (self.has(LINKS_EXPIRE)?, do_expire) {
            (false, true) => self.write(LINKS_EXPIRE, "", Readers::Anyone),
            (true, false) => self.remove(LINKS_EXPIRE),
            _ => Ok(()),
        }
    }

    pub fn secret(&self) -> Result<Secret> {
        let (secret, check) = (read_secret(&self.file(SECRET))?, self.file(SECRET_CHECK));
        if files::is_there(&check)? {
            ensure!(
                files::parse(&check, |text| text.trim().parse::<Digest>())?
                    == Digest::of(&secret.0),
                "{} does not match {SECRET_CHECK}: copy both from a ledger node",
                self.file(SECRET).display()
            );
        }
        Ok(secret)
    }

    /// [`Self::secret`], which must also be this ledger's. Folders of earlier releases cannot tell.
    pub fn secret_of(&self, ledger: LedgerId) -> Result<Secret> {
        let (secret, check) = (self.secret()?, self.file(SECRET_LEDGER));
        if files::is_there(&check)? {
            ensure!(
                files::parse(&check, |text| text.trim().parse::<Digest>())? == tie(ledger, &secret),
                "{} is not this ledger's secret: copy the `secret` files from a ledger node",
                self.file(SECRET).display()
            );
        }
        Ok(secret)
    }

    pub fn write_secret(&self, secret: &Secret, ledger: LedgerId) -> Result<()> {
        self.write(SECRET_LEDGER, format!("{}\n", tie(ledger, secret)), Readers::Anyone)?;
        self.write_secret_check(secret)?;
        self.write(SECRET, secret.to_hex() + "\n", Readers::Owner)
    }

    /// It gives nothing away, and whoever has been let read the secret must be able to read it.
    pub fn write_secret_check(&self, secret: &Secret) -> Result<()> {
        self.write(SECRET_CHECK, format!("{}\n", Digest::of(&secret.0)), Readers::Anyone)
    }

    pub fn key(&self, name: &str) -> Result<NodeKey> {
        files::parse(&self.file(name), NodeKey::from_pem)
    }

    /// Oldest first. There is at least one, but old ones may have been destroyed.
    pub fn signing_keys(&self) -> Result<Vec<Signer>> {
        let keys = Vec::from_iter(self.signers()?.into_values());
        ensure!(!keys.is_empty(), "{} is missing", self.file(&Purpose::Signing.file(1)).display());
        Ok(keys)
    }

    /// The signing keys, by their numbers. A folder that is not there has none.
    pub fn signers(&self) -> Result<BTreeMap<usize, Signer>> {
        let read =
            |number| files::parse(&self.file(&Purpose::Signing.file(number)), signer_file::decode);
        let numbers = self.key_numbers(Purpose::Signing)?.into_iter();
        numbers.map(|number| Ok((number, read(number)?))).collect()
    }

    /// The same for keys that certify, which are never in an HSM.
    pub fn keys(&self, purpose: Purpose) -> Result<BTreeMap<usize, SigningKey>> {
        let read = |number| Ok(SigningKey::from_seed(self.key(&purpose.file(number))?.seed()));
        self.key_numbers(purpose)?
            .into_iter()
            .map(|number| read(number).map(|key| (number, key)))
            .collect()
    }

    pub fn key_numbers(&self, purpose: Purpose) -> Result<BTreeSet<usize>> {
        let entries = match std::fs::read_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeSet::new()),
            listing => listing.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let entries = entries.with_context(|| format!("cannot list {}", self.path.display()))?;
        let numbers = entries.iter().filter_map(|entry| {
            let name = entry.file_name();
            name.to_str()?.strip_prefix(purpose.prefix())?.strip_suffix(".pem")?.parse().ok()
        });
        Ok(numbers.collect())
    }

    /// Returns the file's name.
    pub fn write_key(&self, purpose: Purpose, number: usize, key: &SigningKey) -> Result<String> {
        let (name, pem) = (purpose.file(number), NodeKey::from_seed(key.seed()).to_pem());
        self.write(&name, pem, Readers::Owner).map(|()| name)
    }

    pub fn write_signing_key(&self, number: usize, key: &Signer) -> Result<String> {
        let name = Purpose::Signing.file(number);
        self.write(&name, signer_file::encode(key), Readers::Owner).map(|()| name)
    }

    /// Makes the folder, for its owner alone, unless it is there.
    pub fn made(self) -> Result<Self> {
        if !self.is_there()? {
            files::make_private_folder(&self.path)?;
            File::open(self.path.join(".."))?.sync_all()?;
        }
        Ok(self)
    }

    pub fn credentials(&self) -> Result<Credentials> {
        // Read in the opposite order to their writing, so a change of key never shows half made.
        let next = self.key(NEXT_KEY).ok();
        let key_pem = files::read(&self.file(KEY))?;
        let certificate_pem = files::read(&self.file(CERTIFICATE))?;
        let next = next.filter(|next| certifies(&certificate_pem, next));
        Ok(Credentials {
            authority_pem: self.authorities()?,
            certificate_pem,
            key_pem: next.map_or(key_pem, |next| next.to_pem()),
        })
    }

    pub fn write_credentials(&self, credentials: &Credentials) -> Result<()> {
        self.write(AUTHORITY, &credentials.authority_pem, Readers::Anyone)?;
        self.write(CERTIFICATE, &credentials.certificate_pem, Readers::Anyone)?;
        self.write(KEY, &credentials.key_pem, Readers::Owner)
    }

    /// For a routine change. It names the `former` key, since a process that still runs on that may
    /// never see a roster that lists both.
    pub fn write_successor(&self, mut credentials: Credentials, former: [u8; 32]) -> Result<()> {
        credentials.certificate_pem.insert_str(0, &(succession_line(former) + "\n"));
        self.write_credentials(&credentials)
    }

    /// Runs `lock` on `data/`, giving a process that is on its way out a moment to let go of it.
    pub fn claim_data<T>(&self, lock: impl Fn(&Path) -> io::Result<T>) -> Result<T> {
        let (data, deadline) = (self.data(), Instant::now() + HAND_OVER_WAIT);
        loop {
            match lock(&data) {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                    ensure!(Instant::now() < deadline, error);
                    std::thread::sleep(Duration::from_millis(20));
                }
                locked => return locked.with_context(|| format!("cannot use {}", data.display())),
            }
        }
    }

    pub fn transport(&self, platform: &dyn Platform, name: &str) -> Result<Transport> {
        platform
            .transport(name, &self.credentials()?, self.as_dialled(&self.roster()?)?)
            .with_context(|| format!("in {}", self.path.display()))
    }
}

fn tie(ledger: LedgerId, secret: &Secret) -> Digest {
    Digest::of(&[ledger.0, secret.0].concat())
}

fn succession_line(former: [u8; 32]) -> String {
    format!("{SUCCEEDS}{}", hex::encode(former))
}

/// Whether `new` was written by [`Folder::write_successor`] in place of `old`.
pub(super) fn succeeds(new: &Credentials, old: &Credentials) -> bool {
    NodeKey::from_pem(&old.key_pem)
        .is_ok_and(|key| new.certificate_pem.contains(&succession_line(key.public())))
}

fn certifies(certificate_pem: &str, key: &NodeKey) -> bool {
    x509::first(certificate_pem).is_ok_and(|certificate| certificate.key == key.public())
}

pub fn read_trust(path: &Path) -> Result<Trust> {
    files::parse(path, |text| {
        let trust: Trust = fields::from_json(text)?;
        trust.validate()?;
        anyhow::Ok(trust)
    })
}

/// Reads a trust file, and adds the retired keys from the roster in its folder, or in `exchange/`
/// there. It is for a member's history, and not for receipts that others show.
pub fn read_trust_with_retired_keys(path: &Path) -> Result<Trust> {
    let trust = read_trust(path)?;
    let rosters = [path.with_file_name(ROSTER), path.with_file_name(EXCHANGE).join(ROSTER)];
    // Not every reader of a trust file may open `exchange/`. With fewer keys, less is believed.
    let texts = rosters.iter().filter_map(|roster| files::read(roster).ok());
    Ok(texts.fold(trust, |trust, roster| with_retired_keys(trust, &roster)))
}

pub fn read_secret(path: &Path) -> Result<Secret> {
    files::parse(path, |text| {
        let mut secret = Secret::ZERO;
        // The decoder's own error would quote a digit of the secret.
        hex::decode_to_slice(text.trim(), &mut secret.0)
            .map_err(|_| anyhow!("line 1: a ledger secret is 64 hex digits, and nothing else"))?;
        anyhow::Ok(secret)
    })
}
