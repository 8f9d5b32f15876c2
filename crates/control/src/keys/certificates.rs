//! Changing members' TLS keys and the cluster's authority, in three steps that are each safe to
//! repeat. Old and new overlap between the first and the last, so files may reach machines in any
//! order, and no node restarts.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_admin::addresses::parse_address;
use rootbook_admin::cluster::{AUTHORITY_KEY, EXCHANGE};
use rootbook_admin::config::{Config, ISSUED_PUBLIC_CERTIFICATE};
use rootbook_client::folder::SignedRoster;
use rootbook_io::Retry;
use rootbook_rpc::{Authority, CallError, Member, NodeKey, Role, Roster, Route, Transport};
use serde::Serialize;

use crate::files::{self, Readers};
use crate::folder::{self, Folder, NEXT_KEY};
use crate::{Control, x509};

pub(super) const NEXT_AUTHORITY_KEY: &str = "next-ca-key.pem";
/// Several of a node's looks at its files.
const RELOAD_PATIENCE: Duration = Duration::from_secs(5);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What one step covered.
#[derive(Debug, Serialize)]
pub struct Rotated {
    pub members: Vec<String>,
    pub authority: bool,
    /// Nodes that did not answer, so could not be checked.
    pub unchecked: Vec<String>,
}

impl Control {
    /// The newest authority, which issues every certificate from the moment that it is added.
    pub fn authority(&self) -> Result<Authority> {
        let file = if self.has_next_authority()? { NEXT_AUTHORITY_KEY } else { AUTHORITY_KEY };
        Ok(Authority::new(self.require_authority()?.key(file)?))
    }

    pub(crate) fn has_next_authority(&self) -> Result<bool> {
        self.authority_folder()?.has(NEXT_AUTHORITY_KEY)
    }

    /// To follow a sentence that says that a roster has not arrived. Empty at most times.
    pub fn authority_advice(&self) -> Result<&'static str> {
        let advice = ". A new authority is being added, so first copy ca.pem to every node that \
                      runs elsewhere: none takes a roster without it";
        Ok(if self.has_next_authority()? { advice } else { "" })
    }

    /// Gives each of `names` a next key, which the roster lists beside its own. With no names, that
    /// is every member but the auditors, whose keys also cosign.
    pub fn add_certificates(&self, names: &[String], with_authority: bool) -> Result<Rotated> {
        let _alone = self.lock_if_up_to_date()?;
        let (mut roster, exchange) = (self.roster()?, self.folder(EXCHANGE));
        let admin = self.require_authority()?;
        let edition = exchange.signed_roster()?;
        let eligible = roster.members().iter().filter(|member| !member.role.is_auditor());
        let eligible: Vec<_> = eligible.map(|member| member.name.clone()).collect();
        ensure!(names.is_empty() || !with_authority, "a new authority is for every member");
        let names = if names.is_empty() { &eligible } else { names };
        for (name, folder) in names.iter().map(|name| (name, self.folder(name))) {
            ensure!(
                eligible.contains(name),
                "{name} is not a ledger node, worker, relay, proof server or the exchange; an auditor changes its key with `auditor enrol`"
            );
            ensure!(
                files::is_there(&folder.path)?,
                "{} is missing: copy it here, without data/",
                folder.path.display()
            );
            ensure!(
                roster.second_key(name).is_none() || self.unused_key(&edition, name)?.is_some(),
                "{name} has an old key still: run `certificates retire` first"
            );
        }
        if with_authority {
            // A copy of the folder may keep that file from the last change.
            if self.next_key(&admin, NEXT_AUTHORITY_KEY)?.public()
                == admin.key(AUTHORITY_KEY)?.public()
            {
                admin.write(
                    NEXT_AUTHORITY_KEY,
                    self.platform().new_key().to_pem(),
                    Readers::Owner,
                )?;
            }
            let old = Authority::new(admin.key(AUTHORITY_KEY)?).certificate_pem();
            let both = old + &self.authority()?.certificate_pem();
            exchange.write(folder::AUTHORITY, both, Readers::Anyone)?;
        }
        for name in names {
            let folder = self.folder(name);
            // Any other is left over, and a machine that `move` or `restore` replaced may have it.
            if folder.has(NEXT_KEY)?
                && Some(folder.key(NEXT_KEY)?.public()) != roster.second_key(name)
            {
                folder.remove(NEXT_KEY)?;
            }
            roster.set_second_key(name, self.next_key(&folder, NEXT_KEY)?.public())?;
        }
        self.publish(&roster, &self.trust()?)?;
        self.rotated(&roster, Vec::new())
    }

    /// Puts the next keys in force, once every node that answers accepts them.
    pub async fn use_certificates(&self) -> Result<Rotated> {
        let _alone = self.lock_if_up_to_date()?;
        let old = self.roster()?;
        ensure!(changing(&old).count() > 0, "no key is changing: run `certificates add` first");
        self.spread().await?;
        let (edition, mut next) = (self.folder(EXCHANGE).signed_roster()?, Vec::new());
        for member in changing(&old) {
            next.extend(self.key_to_use(&edition, member)?.map(|key| (member, key)));
        }
        let (mut unchecked, dialled) = (Vec::new(), self.folder(EXCHANGE).as_dialled(&old)?);
        for (member, key) in &next {
            let trial = self.credentials_for(member, key)?;
            let trial = self.platform().transport(&member.name, &trial, dialled.clone())?;
            let asked = listeners(&old).filter(|node| !unchecked.contains(&node.name));
            let silent = self.until_answered(&trial, asked.collect()).await.context(
                "a node does not accept the next keys: copy ca.pem to it, and roster.toml if it is of 0.3.0",
            )?;
            unchecked.extend(silent);
        }

        let mut members = old.members().to_vec();
        let mut second_keys: Vec<_> = old
            .members()
            .iter()
            .filter_map(|one| Some((&one.name, old.second_key(&one.name)?)))
            .collect();
        for (member, key) in &next {
            let folder = self.folder(&member.name);
            // A run that was cut short may have swapped the two in the roster already.
            let swapped = old.second_key(&member.name).filter(|_| member.key == key.public());
            folder.write_successor(
                self.credentials_for(member, key)?,
                swapped.unwrap_or(member.key),
            )?;
            self.reissue_public_certificate(member, &folder)?;
            if member.key != key.public() {
                let listed = members.iter_mut().find(|listed| listed.name == member.name);
                listed.expect("it came from this roster").key = key.public();
                second_keys.retain(|(name, _)| **name != member.name);
                second_keys.push((&member.name, member.key));
            }
        }
        let mut roster = Roster::new(members)?;
        second_keys.into_iter().try_for_each(|(name, key)| roster.set_second_key(name, key))?;
        self.publish(&roster, &self.trust()?)?;
        for (member, _) in next {
            self.folder(&member.name).remove(NEXT_KEY)?;
        }
        self.rotated(&roster, unchecked)
    }

    /// Shuts the old keys out, once every node that answers does so with its new one.
    pub async fn retire_certificates(&self) -> Result<Rotated> {
        let _alone = self.lock_if_up_to_date()?;
        let (old, exchange) = (self.roster()?, self.folder(EXCHANGE));
        let edition = exchange.signed_roster()?;
        for member @ Member { name, .. } in changing(&old) {
            let is_unused = self.key_to_use(&edition, member)?.is_some();
            ensure!(!is_unused, "{name} is not using its next key: run `certificates use` first");
        }
        let (mut roster, mut trial) =
            (Roster::new(old.members().to_vec())?, exchange.credentials()?);
        for Member { name, .. } in old.members().iter().filter(|it| it.role.is_auditor()) {
            old.second_key(name).map_or(Ok(()), |key| roster.set_second_key(name, key))?;
        }
        if self.has_next_authority()? {
            trial.authority_pem = self.authority()?.certificate_pem();
        }
        let transport =
            self.platform().transport(EXCHANGE, &trial, exchange.as_dialled(&roster)?)?;
        let unchecked = self.until_answered(&transport, listeners(&roster).collect()).await;
        let unchecked =
            unchecked.context("a node has its old key: copy key.pem and cert.pem to it")?;

        let rotated = self.rotated(&old, unchecked)?;
        if self.has_next_authority()? {
            exchange.write(folder::AUTHORITY, &trial.authority_pem, Readers::Anyone)?;
            let admin = self.require_authority()?;
            fs::rename(admin.file(NEXT_AUTHORITY_KEY), admin.file(AUTHORITY_KEY))?;
        }
        self.publish(&roster, &self.trust()?)?;
        Ok(rotated)
    }

    /// The member's second key, if it comes after the first. Rosters of earlier releases do not say,
    /// so there the file does.
    pub(super) fn unused_key(
        &self,
        edition: &SignedRoster,
        name: &str,
    ) -> Result<Option<[u8; 32]>> {
        let in_file = self.stored_next_key(name)?.map(|key| key.public());
        let second = edition.roster.second_key(name);
        Ok(edition.next_key(name).or(second.filter(|_| second == in_file)))
    }

    fn stored_next_key(&self, name: &str) -> Result<Option<NodeKey>> {
        let folder = self.folder(name);
        folder.has(NEXT_KEY)?.then(|| folder.key(NEXT_KEY)).transpose()
    }

    /// What `use` has yet to finish putting in force. Fails if this copy of the folder lacks it.
    fn key_to_use(&self, edition: &SignedRoster, member: &Member) -> Result<Option<NodeKey>> {
        let (name, unused) = (&member.name, self.unused_key(edition, &member.name)?);
        let new = unused.unwrap_or(member.key);
        let stored = self.stored_next_key(name)?.filter(|key| key.public() == new);
        ensure!(
            stored.is_some() || unused.is_none(),
            "this copy of the cluster folder lacks the next key of {name}: use the copy that has \
             it, or run `certificates add {name}` here for another"
        );
        Ok(stored)
    }

    /// A certificate from the newest authority, with every authority that is trusted now.
    pub fn credentials_for(
        &self,
        member: &Member,
        key: &NodeKey,
    ) -> Result<rootbook_rpc::Credentials> {
        let mut issued = self.authority()?.issue(&member.name, &hosts(member)?, key)?;
        issued.authority_pem = self.folder(EXCHANGE).authorities()?;
        Ok(issued)
    }

    /// HTTPS that the old authority vouched for must move to the new one.
    fn reissue_public_certificate(&self, member: &Member, folder: &Folder) -> Result<()> {
        if member.role != Role::Prover || !self.has_next_authority()? {
            return Ok(());
        }
        let old_authority = Authority::new(self.require_authority()?.key(AUTHORITY_KEY)?);
        let Some(mut public) = Config::read(folder)?.public else { return Ok(()) };
        if public.certificate.as_deref() == Some(ISSUED_PUBLIC_CERTIFICATE.as_ref())
            && has_issued(&old_authority, &files::read(&folder.file(ISSUED_PUBLIC_CERTIFICATE))?)?
        {
            public.write_certificate(
                folder,
                &self.credentials_for(member, &self.platform().new_key())?,
            )?;
        }
        Ok(())
    }

    /// The key in that file, which is made if it is missing.
    pub fn next_key(&self, folder: &Folder, name: &str) -> Result<NodeKey> {
        if !folder.has(name)? {
            folder.write(name, self.platform().new_key().to_pem(), Readers::Owner)?;
        }
        folder.key(name)
    }

    /// Gives the nodes that are down. Fails if any other still refuses after it has had time to reload.
    async fn until_answered(
        &self,
        transport: &Transport,
        nodes: Vec<&Member>,
    ) -> Result<Vec<String>> {
        let ask = async |node: &Member| {
            let mut retry = Retry::every(RETRY_PAUSE).within(RELOAD_PATIENCE);
            let mut says_nothing = true;
            loop {
                let call =
                    transport.peer(&node.name).get(Route::Status.path()).timeout(ANSWER_PATIENCE);
                let error: CallError = match call.send().await {
                    Ok(_) => return Ok(None),
                    Err(_) if !self.is_listening(node).await => return Ok(Some(node.name.clone())),
                    Err(error) => error,
                };
                says_nothing &= is_from_no_node(&error);
                if !retry.again().await {
                    ensure!(says_nothing, "{}: {error}", node.name);
                    return Ok(Some(node.name.clone()));
                }
            }
        };
        join_all(nodes.into_iter().map(ask))
            .await
            .into_iter()
            .filter_map(Result::transpose)
            .collect()
    }

    /// Whether anything has the member's port, whatever its keys.
    pub(crate) async fn is_listening(&self, member: &Member) -> bool {
        let dialled = self.roster().and_then(|roster| self.folder(EXCHANGE).as_dialled(&roster));
        let listed = dialled.as_ref().ok().and_then(|roster| roster.named(&member.name));
        let Some(address) = &listed.unwrap_or(member).address else { return false };
        let network = self.platform().network();
        let connected = tokio::time::timeout(ANSWER_PATIENCE, network.connect(address));
        connected.await.is_ok_and(|stream| stream.is_ok())
    }

    fn rotated(&self, roster: &Roster, unchecked: Vec<String>) -> Result<Rotated> {
        let members = changing(roster).map(|member| member.name.clone()).collect();
        Ok(Rotated { members, authority: self.has_next_authority()?, unchecked })
    }
}

/// For a node that is down, a gateway hangs up or stays silent. A node shows its own certificate before
/// it judges the caller's, so one that runs gets further, whatever its keys.
fn is_from_no_node(error: &CallError) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
    matches!(error, CallError::Unreachable(cause)
        if matches!(cause.kind(), BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof))
}

/// The operator may have put a certificate of their own under the same file name.
fn has_issued(authority: &Authority, certificate_pem: &str) -> Result<bool> {
    Ok(x509::first(certificate_pem)?.issuer == x509::first(&authority.certificate_pem())?.issuer)
}

fn hosts(member: &Member) -> Result<Vec<String>> {
    member.address.iter().map(|address| Ok(parse_address(address)?.0.to_owned())).collect()
}

/// An auditor's second key is for `auditor enrol` and `auditor revoke`.
fn changing(roster: &Roster) -> impl Iterator<Item = &Member> {
    let own = roster.members().iter().filter(|member| !member.role.is_auditor());
    own.filter(|member| roster.second_key(&member.name).is_some())
}

fn listeners(roster: &Roster) -> impl Iterator<Item = &Member> {
    roster.members().iter().filter(|member| member.address.is_some())
}
