//! Writing the folder of a new ledger node, relay or proof server, and listing it.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rootbook_admin::addresses::{address, parse_address};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::identity::add_member;
use rootbook_io::reached;
use rootbook_protocol::SliceRange;
use rootbook_rpc::{Member, Part, Role, Roster};

use crate::Control;
use crate::folder::{self, Folder};
use crate::founding::placement::Placement;
use crate::founding::plan::MOST_PROVERS;

/// Seven, and room to add before removing.
const MOST_LEDGERS: u16 = 9;
const MOST_RELAYS: u16 = 200;

impl Control {
    /// Returns its name and folder. If that very server is listed already, it only finishes handing
    /// the roster out. A proof server's users get the port after `at`.
    pub(crate) fn add_server(
        &self,
        role: Role,
        at: &str,
        slices: Option<SliceRange>,
        behind_proxy: bool,
        workers: &[String],
    ) -> Result<(String, PathBuf)> {
        let _alone = self.lock_if_up_to_date()?;
        let (host, port) = parse_address(at)?;
        let public_port = match role {
            Role::Prover => Some(port.checked_add(1).context("there is no next port for users")?),
            _ => None,
        };
        self.check_range(slices)?;
        self.require_store_in_reach_of(host)?;
        let (old, trust, share) = (self.roster()?, self.trust()?, self.share_of_new_node(host)?);
        let placement = Placement {
            name: self.free_name(role, &old)?,
            role,
            host: host.to_owned(),
            port: Some(port),
            public_port,
            behind_proxy,
            part: slices.map(|slices| Part { slices, of: None }),
            share,
            memory_share: share,
        };
        let key = self.platform().new_key();
        let new = placement.member(&key);
        let is_same =
            |it: &&Member| **it == Member { name: it.name.clone(), key: it.key, ..new.clone() };
        if let Some(Member { name, .. }) = old.members().iter().find(is_same) {
            let has = old.workers_of(name).map(|worker| worker.address.clone());
            let wanted = workers
                .iter()
                .map(|at| parse_address(at).ok().map(|(host, port)| address(host, port)));
            ensure!(
                has.eq(wanted),
                "{name} is at {at} already, with other workers: change those with `ledger split` or `ledger unsplit`"
            );
            return self.publish(&old, &trust).map(|()| (name.clone(), self.folder(name).path));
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
        self.publish(&roster, &trust).map(|()| (placement.name, path))
    }

    /// The first that no member has had.
    fn free_name(&self, role: Role, roster: &Roster) -> Result<String> {
        let edition = self.folder(EXCHANGE).signed_roster()?;
        let taken = edition.ledger_nodes_ever();
        for name in (1..).map(|number| format!("{role}-{number}")) {
            if self.is_name_free(&name, roster)? && !taken.contains(&*name) {
                return Ok(name);
            }
        }
        unreachable!("numbers do not run out")
    }

    /// An equal part of a machine that other nodes are on already.
    fn share_of_new_node(&self, host: &str) -> Result<f64> {
        let is_neighbour = |name: &&String| self.host_of(name).is_ok_and(|other| other == host);
        Ok(1.0 / (1 + self.nodes()?.iter().filter(is_neighbour).count()) as f64)
    }
}

fn require_room(roster: &Roster, placement: &Placement) -> Result<()> {
    let (most, kind) = match placement.role {
        Role::Ledger => (MOST_LEDGERS, "ledger nodes"),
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
