//! Adding and removing proof servers while a cluster runs.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rootbook_protocol::SliceRange;
use rootbook_wire::{Member, Part, Role};

use crate::Cluster;
use crate::addresses::{address, parse_address};
use crate::files::Draft;
use crate::folder::Folder;
use crate::members::add_member;
use crate::pins::require_pins_copied;
use crate::plan::MOST_PROVERS;
use crate::seat::Seat;

impl Cluster {
    /// Admits a proof server, and returns its name and folder. `at` is its members' port, and
    /// users get the next. Others route to it as soon as it has caught up.
    pub fn add_prover(
        &self,
        at: &str,
        slices: Option<SliceRange>,
        behind_proxy: bool,
    ) -> Result<(String, PathBuf)> {
        let _alone = self.lock_if_up_to_date()?;
        let (host, port) = parse_address(at)?;
        let public_port = port.checked_add(1).context("there is no next port for users")?;
        self.check_range(slices)?;
        let (old, trust) = (self.roster()?, self.trust()?);
        ensure!(
            old.with_role(Role::Prover).count() < MOST_PROVERS.into(),
            "a cluster has at most {MOST_PROVERS} proof servers"
        );
        for wanted in [port, public_port].map(|port| address(host, port)) {
            let has_it = |one: &&Member| {
                let public =
                    one.public_url.as_deref().and_then(|url| Some(url.split_once("://")?.1));
                [one.address.as_deref(), public].contains(&Some(&*wanted))
            };
            if let Some(other) = old.members().iter().find(has_it) {
                bail!("{wanted} is the address of {}", other.name);
            }
        }
        let mut names = (1..).map(|number| format!("prover-{number}"));
        let name = loop {
            let name = names.next().expect("numbers do not run out");
            if old.named(&name).is_none() && !self.folder(&name).is_there()? {
                break name;
            }
        };
        let share = self.share_of_newcomer(host)?;
        let seat = Seat {
            name: name.clone(),
            role: Role::Prover,
            host: host.to_owned(),
            port: Some(port),
            public_port: Some(public_port),
            behind_proxy,
            part: slices.map(|slices| Part { slices, of: None }),
            share,
            memory_share: share,
        };
        let key = self.platform().new_key();
        let mut members = old.members().to_vec();
        add_member(&mut members, seat.member(&key));
        let roster = old.with_members(members)?;

        let path = self.folder(&name).0;
        let (draft, authority) = (Draft::of(&path)?.private()?, self.authority()?);
        seat.furnish(&Folder(draft.path().to_owned()), &key, &authority, None, self.max_rows()?)?;
        draft.finish()?;
        if seat.needs_public_tls() {
            self.vouch_for_public_ports(&old)?;
        }
        self.publish(&roster, &trust)?;
        Ok((name, path))
    }

    /// Shuts a proof server out, unless that would leave some slice with no other, or end a pin. Says
    /// whether it answered, since otherwise it may have had the only copy of one.
    pub async fn remove_prover(&self, name: &str) -> Result<bool> {
        let has_answered = require_pins_copied(&self.transport()?, name).await?;
        let _alone = self.lock()?;
        let mut members = self.roster()?.members().to_vec();
        let place = members.iter().position(|one| one.name == name && one.role == Role::Prover);
        members.remove(place.with_context(|| format!("{name} is not a proof server"))?);
        let roster = self.roster()?.with_members(members)?;
        if let Some(gap) =
            self.slicing()?.gap(roster.with_role(Role::Prover).map(|one| one.slices()))
        {
            bail!("no proof server would hold slices {gap}; add another first");
        }
        self.publish(&roster, &self.trust()?).map(|()| has_answered)
    }

    pub(crate) fn check_range(&self, range: Option<SliceRange>) -> Result<()> {
        let slicing = self.slicing()?;
        let fits = range.is_none_or(|range| range.fits(slicing));
        ensure!(fits, "--slices: this ledger has slices {}", slicing.all());
        Ok(())
    }

    /// An equal part of a machine that other nodes are on already.
    fn share_of_newcomer(&self, host: &str) -> Result<f64> {
        let is_neighbour = |name: &&String| self.host_of(name).is_ok_and(|other| other == host);
        Ok(1.0 / (1 + self.nodes()?.iter().filter(is_neighbour).count()) as f64)
    }
}
