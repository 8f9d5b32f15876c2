//! Writing the folder of a new ledger node, keeper, relay or proof server, and listing it.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::addresses::{address, parse_address};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::config::Config;
use rootbook_admin::identity::add_member;
use rootbook_admin::invitation::{InvitedServer, Pass, Token};
use rootbook_admin::own_keys::endorse;
use rootbook_admin::own_keys::public_port_key;
use rootbook_admin::store::uses_store;
use rootbook_io::reached;
use rootbook_protocol::{Digest, SliceRange};
use rootbook_rpc::{Member, Part, Role, Roster};

use crate::Control;
use crate::folder::{self, Folder};
use crate::founding::placement::Placement;
use crate::founding::plan::{MOST_KEEPERS, MOST_PROVERS};

/// Seven, and room to add before removing.
const MOST_LEDGERS: u16 = 9;
const MOST_RELAYS: u16 = 200;

/// How long a token is good for.
const INVITATION_MS: u64 = 24 * 60 * 60 * 1000;

/// A ledger node, relay or proof server that is to be added.
#[derive(Clone, Copy)]
pub struct NewServer<'a> {
    pub role: Role,
    /// A proof server's users get the port after this.
    pub at: &'a str,
    pub slices: Option<SliceRange>,
    pub behind_proxy: bool,
}

impl<'a> NewServer<'a> {
    pub fn new(role: Role, at: &'a str) -> Self {
        Self { role, at, slices: None, behind_proxy: false }
    }
}

impl Control {
    /// Lists it, and gives the token from which its own machine makes its folder.
    pub async fn invite(&self, server: NewServer<'_>) -> Result<Token> {
        let _alone = self.begin_checked_change()?;
        let old = self.roster()?;
        let placement = self.place_server(server, &old)?;
        require_room(&old, &placement).context("if that one's token is lost, remove it first")?;
        let (new, invited) = self.invitation(&placement)?;
        if invited.public_certificate.is_some() {
            self.vouch_for_public_ports(&old)?;
        }
        let mut members = old.members().to_vec();
        add_member(&mut members, new);
        self.publish(&old.with_members(members)?, &self.trust()?).await?;
        let ledger_nodes = old.with_role(Role::Ledger).cloned().collect();
        self.token(&placement.name, ledger_nodes, Some(invited))
    }

    /// The server as it is to be listed, and what its token carries.
    pub(super) fn invitation(&self, placement: &Placement) -> Result<(Member, InvitedServer)> {
        let role = placement.role;
        let section = self.store_section()?;
        let mut pass = Pass {
            random: Digest(self.platform().random()),
            until_ms: self.platform().clock().unix_ms() + INVITATION_MS,
            anchor: section.anchor_id().nonce,
            endorsements: Vec::new(),
        };
        let key = pass.first_key(&self.secret()?);
        if role == Role::Ledger {
            pass.endorsements = endorse(&self.endorsing_keys()?, &Pass::to_endorse(&key))?;
        }
        let new = placement.member(&key);
        let config = Config {
            store: uses_store(role).then_some(section),
            ..placement.config(None, self.max_rows()?)
        };
        let has_https = role == Role::Prover && placement.needs_public_tls();
        let for_users = has_https.then(|| self.credentials_for(&new, &public_port_key(&key)));
        let invited = InvitedServer {
            pass,
            config: toml::to_string(&config)?,
            certificate: self.credentials_for(&new, &key)?.certificate_pem,
            public_certificate: for_users.transpose()?.map(|issued| issued.certificate_pem),
        };
        Ok((new, invited))
    }

    /// For an auditor that is enrolled. It holds no secret.
    pub fn auditors_token(&self, name: &str) -> Result<Token> {
        self.token(name, self.roster()?.feed_servers().take(5).cloned().collect(), None)
    }

    pub(super) fn token(
        &self,
        name: &str,
        servers: Vec<Member>,
        server: Option<InvitedServer>,
    ) -> Result<Token> {
        let newest = self.records().newest()?.context("run `rootbook upgrade` first")?;
        let authorities = newest.record().authorities.clone();
        Ok(Token { name: name.to_owned(), authorities, servers, record: newest.digest(), server })
    }

    fn place_server(&self, server: NewServer<'_>, roster: &Roster) -> Result<Placement> {
        let NewServer { role, at, slices, behind_proxy } = server;
        let (host, port) = parse_address(at)?;
        let public_port = match role {
            Role::Prover => Some(port.checked_add(1).context("there is no next port for users")?),
            _ => None,
        };
        self.check_range(slices)?;
        self.require_store_in_reach_of(host)?;
        let share = self.share_of_new_node(host)?;
        Ok(Placement {
            name: self.free_name(role, roster)?,
            role,
            host: host.to_owned(),
            port: Some(port),
            public_port,
            behind_proxy,
            part: slices.map(|slices| Part { slices, of: None }),
            share,
            memory_share: share,
        })
    }

    /// Returns its name and folder. If that very server is listed already, it only finishes handing
    /// the record out.
    pub async fn add_server(
        &self,
        server: NewServer<'_>,
        workers: &[String],
    ) -> Result<(String, PathBuf)> {
        let _alone = self.begin_checked_change()?;
        let NewServer { role, at, .. } = server;
        let old = self.roster()?;
        let trust = self.trust()?;
        let placement = self.place_server(server, &old)?;
        let key = self.platform().new_key();
        let new = placement.member(&key);
        let is_same =
            |it: &&Member| **it == Member { name: it.name.clone(), key: it.key, ..new.clone() };
        if let Some(Member { name, key, .. }) = old.members().iter().find(is_same) {
            let has = old.workers_of(name).map(|worker| worker.address.clone());
            let wanted = workers
                .iter()
                .map(|at| parse_address(at).ok().map(|(host, port)| address(host, port)));
            ensure!(
                has.eq(wanted),
                "{name} is at {at} already, with other workers: change those with `ledger split` or `ledger unsplit`"
            );
            // An earlier run's record may have reached the anchor after a later run replaced the folder.
            let own = self.folder(name).key(folder::KEY).map_or(*key, |own| own.public());
            ensure!(
                old.admit(&own).is_some(),
                "{name} is at {at} already, with another key than its folder here: remove it, and add it again"
            );
            return self
                .publish(&old, &trust)
                .await
                .map(|()| (name.clone(), self.folder(name).path));
        }
        require_room(&old, &placement)?;
        let mut members = old.members().to_vec();
        add_member(&mut members, new);
        let workers = self.place_workers(&placement.name, workers, &members)?;

        let (path, authority) = (self.folder(&placement.name).path, self.authority()?);
        let draft = self.draft_of_member(&path)?;
        let folder = Folder::at(draft.path().to_owned());
        placement.write_folder(&folder, &key, &authority, None, self.max_rows()?)?;
        if role == Role::Ledger {
            folder.write_secret(&self.secret()?, trust.ledger)?;
            self.hand_signing_keys_to(&folder)?;
        }
        self.store_section()?.write_to(&folder.file(folder::CONFIG))?;
        draft.finish()?;
        self.write_workers(workers, &mut members)?;
        let roster = old.with_members(members)?;
        reached!("add: the folder is written, and not yet listed");
        if role == Role::Prover && placement.needs_public_tls() {
            self.vouch_for_public_ports(&old)?;
        }
        self.publish(&roster, &trust).await.map(|()| (placement.name, path))
    }

    /// The first that no member has had.
    fn free_name(&self, role: Role, roster: &Roster) -> Result<String> {
        let edition = self.folder(EXCHANGE).signed_roster()?;
        let mut taken =
            BTreeSet::from_iter(edition.ledger_nodes_ever().into_iter().map(str::to_owned));
        for record in self.records().newest_first()? {
            taken.extend(record.roster().with_role(role).map(|member| member.name.clone()));
        }
        for name in (1..).map(|number| format!("{role}-{number}")) {
            if self.is_name_free(&name, roster)? && !taken.contains(&name) {
                return Ok(name);
            }
        }
        unreachable!("numbers do not run out")
    }

    /// An equal part of a machine that other nodes are on already.
    pub(super) fn share_of_new_node(&self, host: &str) -> Result<f64> {
        let is_neighbour = |name: &&String| self.host_of(name).is_ok_and(|other| other == host);
        Ok(1.0 / (1 + self.nodes()?.iter().filter(is_neighbour).count()) as f64)
    }
}

fn require_room(roster: &Roster, placement: &Placement) -> Result<()> {
    let (most, kind) = match placement.role {
        Role::Ledger => (MOST_LEDGERS, "ledger nodes"),
        Role::Keeper => (MOST_KEEPERS, "keepers"),
        Role::Relay => (MOST_RELAYS, "relays"),
        _ => (MOST_PROVERS, "proof servers"),
    };
    ensure!(
        roster.with_role(placement.role).count() < most.into(),
        "a cluster has at most {most} {kind}"
    );
    for wanted in placement
        .port
        .into_iter()
        .chain(placement.public_port)
        .map(|port| address(&placement.host, port))
    {
        let has_it = |one: &&Member| {
            let public = one.public_url.as_deref().and_then(|url| Some(url.split_once("://")?.1));
            [one.address.as_deref(), public].contains(&Some(&*wanted))
        };
        if let Some(other) = roster.members().iter().find(has_it) {
            bail!("{wanted} is the address of {}", other.name);
        }
    }
    Ok(())
}
