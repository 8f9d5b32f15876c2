//! Adding and removing proof servers while a cluster runs.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rootbook_protocol::SliceRange;
use rootbook_rpc::Role;

use crate::{Control, NewServer};

impl Control {
    /// Admits a proof server, and returns its name and folder. `at` is its members' port, and
    /// users get the next. Others route to it as soon as it has caught up.
    pub async fn add_prover(
        &self,
        at: &str,
        slices: Option<SliceRange>,
        behind_proxy: bool,
    ) -> Result<(String, PathBuf)> {
        self.add_server(NewServer { role: Role::Prover, at, slices, behind_proxy }, &[]).await
    }

    /// Shuts a proof server out, unless that would leave some slice with no other.
    pub async fn remove_prover(&self, name: &str) -> Result<()> {
        self.withdraw_prover(name, false).await
    }

    /// [`Self::remove_prover`]. If its key `was_stolen`, no statement that it signed holds any more.
    pub async fn withdraw_prover(&self, name: &str, was_stolen: bool) -> Result<()> {
        let _in_turn = self.lock_for_removal()?;
        let _alone = self.begin_change()?;
        let old = self.roster()?;
        let prover = self.member_ever(name)?.filter(|member| member.role == Role::Prover);
        let prover = prover.with_context(|| format!("{name} is not a proof server"))?;
        let keys = self.keys_ever_of(&prover)?;
        let roster = old.without_keys(&keys);
        if let Some(gap) =
            self.slicing()?.gap(roster.with_role(Role::Prover).map(|one| one.slices()))
        {
            bail!("no proof server would hold slices {gap}; add another first");
        }
        self.publish(&roster, &self.trust_without_delegates(if was_stolen { &keys } else { &[] })?)
            .await
    }

    pub(crate) fn check_range(&self, range: Option<SliceRange>) -> Result<()> {
        let slicing = self.slicing()?;
        let fits = range.is_none_or(|range| range.fits(slicing));
        ensure!(fits, "--slices: this ledger has slices {}", slicing.all());
        Ok(())
    }
}
