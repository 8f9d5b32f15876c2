//! A follower's copy of batch 0, made from the books on its own machine instead of downloaded.

use std::path::Path;

use anyhow::{Result, bail};
use rootbook_books::{Dump, Error, Loading, Sorted};
use rootbook_host::OsDisk;
use rootbook_protocol::{Form, Secret, Slicing};
use rootbook_replica::write_follower_slice;
use rootbook_wire::Role;

use crate::config::Config;
use crate::folder::{self, Folder};
use crate::identity::form_of;

/// The form of the records that a node follows, or `None` for a ledger node.
pub fn followed_form(node: &Path) -> Result<Option<Form>> {
    match Config::read(&Folder(node.to_owned()))?.role {
        Role::Ledger => Ok(None),
        Role::Prover => Ok(Some(Form::Open)),
        role => match form_of(role) {
            Some(form) => Ok(Some(form)),
            None => bail!("{} is a {role}, which holds no tree", node.display()),
        },
    }
}

/// Writes the slices in the node's key range, and returns how many entries they have.
///
/// It takes the secret, so it suits made-up books alone. Nothing here is trusted: the node checks
/// each slice against the first header when it starts, and downloads any that differs.
pub fn give_head_start(
    node: &Path,
    form: Form,
    slicing: Slicing,
    secret: &Secret,
    dump: Dump,
    loading: Loading,
) -> Result<u64> {
    let folder = Folder(node.to_owned());
    let name = Config::read(&folder)?.name;
    let held = folder.roster()?.named(&name).and_then(|member| member.slices());
    let held = held.unwrap_or(slicing.all());
    let data = folder.file(folder::DATA);
    if data.read_dir().is_ok_and(|mut files| files.next().is_some()) {
        bail!("{} is not empty", data.display());
    }
    let disk = OsDisk::lock(&data)?;
    let sorted = Sorted::new(dump, secret, &Loading { scratch: node.to_owned(), ..loading })?;
    let assets = sorted.assets().clone();
    let counts = sorted.slices(slicing, |slice, runs| {
        if !held.contains(slice) {
            return Ok(0);
        }
        write_follower_slice(&disk, slicing, slice, form, &assets, runs, Error::Write)
    })?;
    Ok(counts.into_iter().sum())
}
