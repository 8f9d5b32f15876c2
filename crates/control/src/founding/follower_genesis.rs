//! A follower's copy of batch 0, made from the books on its own machine instead of downloaded.

use std::path::Path;

use anyhow::{Result, bail};
use rootbook_admin::config::Config;
use rootbook_admin::identity::form_of;
use rootbook_books::{Dump, Error, Loading, Sorted};
use rootbook_io::OsDisk;
use rootbook_protocol::{Form, Secret, SliceRange, Slicing};
use rootbook_replica::FollowerSlice;
use rootbook_rpc::Role;

use crate::folder::Folder;

/// The folder of a proof server or an auditor, and what it follows.
pub struct FollowerGenesis {
    folder: Folder,
    form: Form,
    held: Option<SliceRange>,
}

impl FollowerGenesis {
    /// `None` for a ledger node or its worker.
    pub fn of(node: &Path) -> Result<Option<Self>> {
        let folder = Folder::at(node.to_owned());
        let Config { role, name, .. } = Config::read(&folder)?;
        let form = match (role, form_of(role)) {
            (Role::Ledger | Role::Worker, _) => return Ok(None),
            (Role::Prover, _) => Form::Open,
            (_, Some(form)) => form,
            (_, None) => bail!("{} is a {role}, which holds no tree", node.display()),
        };
        let held = folder.roster()?.named(&name).and_then(|member| member.slices());
        Ok(Some(Self { folder, form, held }))
    }

    /// Writes the slices in the node's key range, and returns how many entries they have.
    ///
    /// It takes the secret, so it suits made-up books alone. Nothing here is trusted: the node
    /// checks each slice against the first header when it starts, and downloads any that differs.
    pub fn write(
        self,
        slicing: Slicing,
        secret: &Secret,
        dump: Dump,
        loading: Loading,
    ) -> Result<u64> {
        let held = self.held.unwrap_or(slicing.all());
        let data = self.folder.data();
        if data.read_dir().is_ok_and(|mut files| files.next().is_some()) {
            bail!("{} is not empty", data.display());
        }
        let disk = OsDisk::lock(&data)?;
        let loading = Loading { scratch: data, ..loading };
        let sorted = Sorted::of_slices(dump, secret, &loading, (slicing, held))?;
        let assets = sorted.assets().clone();
        let counts = sorted.slices(slicing, |slice, runs| {
            if !held.contains(slice) {
                return Ok(0);
            }
            let writer = FollowerSlice::create(&disk, slicing, slice, self.form);
            let mut writer = writer.map_err(Error::Write)?;
            for run in runs {
                writer.push(&run?, &assets).map_err(Error::Write)?;
            }
            writer.finish(&assets).map_err(Error::Write)
        })?;
        Ok(counts.into_iter().sum())
    }
}
