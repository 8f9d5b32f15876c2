//! Changing members' TLS keys and the cluster's authority, in three steps that are each safe to
//! repeat. Old and new overlap between the first and the last, so no node restarts.
//!
//! A server whose folder is not here makes its own next key, and is sent only a certificate.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rootbook_admin::addresses::parse_address;
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::own_keys::{Certificates, NextKeys};
use rootbook_client::folder::SignedRoster;
use rootbook_client::status::status;
use rootbook_io::Retry;
use rootbook_protocol::PublicKey;
use rootbook_rpc::{CallError, Member, NodeKey, Role, Roster, Route, State, Transport};
use serde::Serialize;

use crate::files::Readers;
use crate::folder::{self, Folder, NEXT_KEY};
use crate::{Control, Refused, x509};

/// Several of a node's looks at its files.
const RELOAD_PATIENCE: Duration = Duration::from_secs(5);
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
/// For a node that must sync its key files, on a disk that may be busy with batches.
pub(super) const WRITING_PATIENCE: Duration = Duration::from_secs(20);
const DIALLERS_PAUSE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What one step covered.
#[derive(Debug, Serialize)]
pub struct Rotated {
    pub members: Vec<String>,
    pub authority: bool,
    /// Nodes that did not answer, so could not be checked.
    pub unchecked: Vec<String>,
    /// Those of them that run, and have refused their new files, each with the cause.
    #[serde(skip)]
    pub refusals: Vec<String>,
}

impl Control {
    /// Gives each of `names` a next key, which the roster lists beside its own. With no names, that
    /// is every member but the auditors, whose keys also cosign.
    pub async fn add_certificates(
        &self,
        names: &[String],
        with_authority: bool,
    ) -> Result<Rotated> {
        let _alone = self.begin_checked_change()?;
        let (mut roster, exchange) = (self.roster()?, self.folder(EXCHANGE));
        self.require_signer()?;
        let edition = exchange.signed_roster()?;
        let eligible = roster.members().iter().filter(|member| !member.role.is_auditor());
        let eligible: Vec<_> = eligible.map(|member| member.name.clone()).collect();
        ensure!(names.is_empty() || !with_authority, "a new authority is for every member");
        let names = if names.is_empty() { &eligible } else { names };
        for name in names {
            ensure!(
                eligible.contains(name),
                "{name} is not a ledger node, worker, relay, proof server or the exchange; an auditor changes its key with `auditor enrol`"
            );
            ensure!(
                self.has_key_of(name)? || roster.named(name).is_some_and(|it| it.address.is_some()),
                "{} is missing: copy it here",
                self.folder(name).path.display()
            );
            ensure!(
                roster.second_key(name).is_none() || self.unused_key(&edition, name)?.is_some(),
                "{name} has an old key still: run `certificates retire` first"
            );
        }
        for name in names {
            let next = self.next_key_of(name, &roster, self.unused_key(&edition, name)?).await?;
            roster.set_second_key(name, next)?;
        }
        let authorities =
            if with_authority { self.with_next_authority()? } else { self.authorities()? };
        self.enact(self.draft_under(authorities, &roster, &self.trust()?)?).await?;
        self.rotated(&roster, Vec::new())
    }

    /// The `listed` one stays if the member has it, since a `use` that was cut short may have put it in use.
    async fn next_key_of(
        &self,
        name: &str,
        roster: &Roster,
        listed: Option<[u8; 32]>,
    ) -> Result<[u8; 32]> {
        let (folder, fresh) = (self.folder(name), self.platform().new_key());
        let is_here = self.has_key_of(name)?;
        let keys = async |makes: bool| match (is_here, makes) {
            (true, true) => NextKeys::make(&folder, roster, &fresh),
            (true, false) => NextKeys::read(&folder),
            (false, _) => {
                let transport = self.admin_transport()?;
                ask_for_keys(&transport, name, makes, WRITING_PATIENCE).await.with_context(|| {
                    format!("{name} makes its own next key, since its folder is not here")
                })
            }
        };
        match listed {
            Some(listed) if keys(false).await?.member.0 == listed => Ok(listed),
            _ => Ok(keys(true).await?.member.0),
        }
    }

    /// Puts the next keys in force, once every node that answers accepts them.
    pub async fn use_certificates(&self) -> Result<Rotated> {
        let _alone = self.begin_checked_change()?;
        let old = self.roster()?;
        ensure!(changing(&old).count() > 0, "no key is changing: run `certificates add` first");
        // An earlier release may have begun the change, with a roster that no server would take.
        self.publish(&old, &self.trust()?).await?;
        let mut unchecked = self.spread().await?;
        for node in listeners(&old).filter(|node| unchecked.contains(&node.name)) {
            ensure!(
                !self.is_answering(node).await?,
                "{} does not accept the next keys. If it is of an earlier release, upgrade it first",
                node.name
            );
        }
        self.require_most_checked(&old, &unchecked)?;
        let edition = self.folder(EXCHANGE).signed_roster()?;
        for member in changing(&old) {
            self.require_next_key(&edition, member)?;
        }
        // Before the administrator's own key changes.
        let transport = self.admin_transport()?;
        let mut members = old.members().to_vec();
        let (mut second_keys, mut refusals) = (Vec::new(), Vec::new());
        for member in &mut members {
            let Some(mut second) = old.second_key(&member.name) else { continue };
            if !member.role.is_auditor() {
                let new = self.unused_key(&edition, &member.name)?.unwrap_or(member.key);
                let is_silent = unchecked.contains(&member.name);
                let patience = if is_silent { ANSWER_PATIENCE } else { WRITING_PATIENCE };
                let (is_written, is_delivered) =
                    self.put_in_use(&transport, &old, member, new, patience, &mut refusals).await?;
                if is_written && new == second {
                    second = std::mem::replace(&mut member.key, new);
                }
                if !is_delivered && !unchecked.contains(&member.name) {
                    unchecked.push(member.name.clone());
                }
            }
            second_keys.push((member.name.clone(), second));
        }
        let mut roster = Roster::new(members)?;
        second_keys.into_iter().try_for_each(|(name, key)| roster.set_second_key(&name, key))?;
        self.publish(&roster, &self.trust()?).await?;
        Ok(Rotated { refusals, ..self.rotated(&roster, unchecked)? })
    }

    /// Says whether a folder has `key` in use now, and whether the member's own machine needs no files.
    async fn put_in_use(
        &self,
        transport: &Transport,
        roster: &Roster,
        member: &Member,
        key: [u8; 32],
        patience: Duration,
        refusals: &mut Vec<String>,
    ) -> Result<(bool, bool)> {
        let Member { name, .. } = member;
        let folder = self.folder(name);
        let is_here = self.has_key_of(name)?;
        let held = match is_here {
            true => NextKeys::read(&folder)?,
            false => match ask_for_keys(transport, name, false, patience).await {
                Ok(held) => held,
                Err(error) => {
                    tracing::warn!("{name} keeps its old key for now: {error:#}");
                    return Ok((false, false));
                }
            },
        };
        let mut certificates = self.certificates_for(member, key, held.public_port)?;
        if is_here {
            // Another copy of the cluster folder has put it in use.
            if held.member.0 != key && folder.key(folder::KEY)?.public() != key {
                return Ok((false, true));
            }
            certificates.install(&folder, name, roster)?;
            if member.address.is_none() {
                return Ok((true, true));
            }
            certificates.key = Some(folder.key(folder::KEY)?.to_pem());
        }
        let call = transport.peer(name).post_json(Route::Certificate.path(), &certificates);
        let sent = call.repeatable().timeout(patience).send().await;
        if let Err(CallError::Refused(why)) = &sent
            && !self.runs_from_here(name)
        {
            refusals.push(format!("{name} runs, but {}", why.message));
        }
        let is_sent = sent
            .inspect_err(|error| tracing::debug!("{name} has not taken its key: {error}"))
            .is_ok();
        Ok((is_here || is_sent, is_sent || (is_here && self.runs_from_here(name))))
    }

    /// HTTPS that the old authority vouched for must move to the new one.
    fn certificates_for(
        &self,
        member: &Member,
        key: [u8; 32],
        public_port: Option<(PublicKey, String)>,
    ) -> Result<Certificates> {
        let authority = self.authority()?;
        let certify = |key| anyhow::Ok(authority.certify(&member.name, &hosts(member)?, key)?);
        let old = x509::first(&self.authorities()?)?.issuer;
        let is_replaced = self.is_authority_changing()?;
        let public_port = public_port.filter(|(_, issuer)| is_replaced && *issuer == old);
        Ok(Certificates {
            member: certify(key)?,
            public_port: public_port.map(|(key, _)| certify(key.0)).transpose()?,
            key: None,
        })
    }

    /// All three steps, or those that are left. With no names, it is for every server. It stops before the
    /// last if a node is [unchecked](Rotated::unchecked), and says whether it got through.
    pub async fn renew_certificates(&self, names: &[String]) -> Result<(Rotated, bool)> {
        let roster = self.roster()?;
        if !names.is_empty() || changing(&roster).count() == 0 {
            let servers = Vec::from_iter(listeners(&roster).map(|it| it.name.clone()));
            let mut names = if names.is_empty() { servers } else { names.to_vec() };
            names.retain(|name| changing(&roster).all(|it| it.name != *name));
            if !names.is_empty() {
                self.add_certificates(&names, false).await?;
                self.require_auditors_follow(&names).await?;
            }
        }
        let used = self.use_certificates().await?;
        if !used.unchecked.is_empty() {
            return Ok((used, false));
        }
        // Members that only dial learn of the new keys at their next question.
        tokio::time::sleep(DIALLERS_PAUSE).await;
        self.spread().await?;
        Ok((self.retire_certificates().await?, true))
    }

    /// Auditors know feed servers by their keys. One of 0.3.0, or another program, fetches no roster, so
    /// it must be sent the one that lists both. Those give no version, and nor do some that would fetch it.
    async fn require_auditors_follow(&self, renewed: &[String]) -> Result<()> {
        if !self.roster()?.feed_servers().any(|it| renewed.contains(&it.name)) {
            return Ok(());
        }
        let nodes = status(&self.transport()?).await.nodes.into_iter();
        let running = nodes.filter(|it| it.role.is_auditor() && it.state != State::Down);
        let auditors = Vec::from_iter(running.filter(|it| it.version.is_none()).map(|it| it.name));
        ensure!(auditors.is_empty(), Refused::RosterByHand { auditors });
        Ok(())
    }

    /// Whether the operator has the member's folder. Its keys are then made here, so that the copy stays of use.
    fn has_key_of(&self, name: &str) -> Result<bool> {
        self.folder(name).has(folder::KEY)
    }

    /// Shuts the old keys out, once every node that answers does so with its new one.
    pub async fn retire_certificates(&self) -> Result<Rotated> {
        let _alone = self.begin_checked_change()?;
        let (old, exchange) = (self.roster()?, self.folder(EXCHANGE));
        let edition = exchange.signed_roster()?;
        for member @ Member { name, .. } in changing(&old) {
            self.require_next_key(&edition, member)?;
            let is_unused = self.unused_key(&edition, name)?.is_some();
            ensure!(!is_unused, "{name} is not using its next key: run `certificates use` first");
        }
        let (mut roster, mut trial) =
            (Roster::new(old.members().to_vec())?, exchange.credentials()?);
        for Member { name, .. } in old.members().iter().filter(|it| it.role.is_auditor()) {
            old.second_key(name).map_or(Ok(()), |key| roster.set_second_key(name, key))?;
        }
        let newest = self.authority()?.certificate_pem();
        trial.authority_pem.clone_from(&newest);
        let transport =
            self.platform().transport(EXCHANGE, &trial, exchange.as_dialled(&roster)?)?;
        let unchecked = self.until_answered(&transport, listeners(&roster).collect()).await;
        let unchecked =
            unchecked.context("a node has its old key: copy key.pem and cert.pem to it")?;

        self.require_most_checked(&old, &unchecked)?;
        let rotated = self.rotated(&old, unchecked)?;
        self.enact(self.draft_under(newest, &roster, &self.trust()?)?).await?;
        Ok(rotated)
    }

    /// A silent node may be running on its old key, and would be shut out.
    fn require_most_checked(&self, roster: &Roster, unchecked: &[String]) -> Result<()> {
        let nodes = || roster.with_role(Role::Ledger).map(|node| node.name.clone());
        let is_silent = |name: &String| unchecked.contains(name) && !self.runs_from_here(name);
        let silent = Vec::from_iter(nodes().filter(is_silent));
        ensure!(2 * silent.len() < nodes().count(), Refused::OutOfTouch { silent });
        Ok(())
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

    /// Fails if the member's folder is here, in a copy that lacks its next key.
    fn require_next_key(&self, edition: &SignedRoster, Member { name, .. }: &Member) -> Result<()> {
        let unused = self.unused_key(edition, name)?;
        let Some(unused) = unused.filter(|_| self.has_key_of(name).unwrap_or(true)) else {
            return Ok(());
        };
        ensure!(
            NextKeys::read(&self.folder(name))?.member.0 == unused,
            "this copy of the cluster folder lacks the next key of {name}: use the copy that has \
             it, or run `certificates add {name}` here for another"
        );
        Ok(())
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

    /// Whether a node is there, if only to refuse the call.
    async fn is_answering(&self, node: &Member) -> Result<bool> {
        let silent = self.until_answered(&self.transport()?, vec![node]).await;
        Ok(!silent.is_ok_and(|silent| silent.contains(&node.name)))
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
        Ok(Rotated {
            members,
            authority: self.is_authority_changing()?,
            unchecked,
            refusals: Vec::new(),
        })
    }
}

/// For a node that is down, a gateway hangs up or stays silent. A node shows its own certificate before
/// it judges the caller's, so one that runs gets further, whatever its keys.
fn is_from_no_node(error: &CallError) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
    matches!(error, CallError::Unreachable(cause)
        if matches!(cause.kind(), BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof))
}

/// With `makes`, the server makes a next key unless the roster lists one.
async fn ask_for_keys(
    transport: &Transport,
    name: &str,
    makes: bool,
    patience: Duration,
) -> Result<NextKeys> {
    let call = transport.peer(name).post_json(Route::NextKey.path(), &makes).repeatable();
    Ok(call.timeout(patience).json().await?)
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
