//! A ledger node's first `data/` folder, made by `init` or later on the node's own machine.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rootbook_books::{Commitment, Dump, Error, Loading, Sorted};
use rootbook_host::{Disk, OsDisk};
use rootbook_ledger::Genesis;
use rootbook_protocol::{Root, Slicing};
use rootbook_replica::GenesisSlice;
use serde::{Deserialize, Serialize};

use crate::files::{self, Draft, Readers};
use crate::folder::{self, Folder};

const PENDING: &str = "genesis.json";

/// With the node's keys and the books, all that the first header depends on.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub id: u64,
    pub time_ms: u64,
    pub slicing: Slicing,
    pub max_rows: u32,
    pub voters: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Pending {
    charter: Charter,
    root: Root,
}

/// Leaves the making of `data/` to [`make_genesis`].
pub(crate) fn defer(folder: &Folder, charter: &Charter, root: Root) -> Result<()> {
    let pending = Pending { charter: charter.clone(), root };
    folder.write(PENDING, serde_json::to_string_pretty(&pending)? + "\n", Readers::Anyone)
}

pub(crate) fn is_pending(folder: &Folder) -> bool {
    folder.file(PENDING).exists() && !folder.file(folder::DATA).exists()
}

/// Makes the `data/` folder that `init --no-data` left out, from the same books.
///
/// It works once. A node that later loses its disk must learn the history from its peers.
pub fn make_genesis(node: &Path, dump: Dump, loading: Loading) -> Result<Commitment> {
    let folder = Folder(node.to_owned());
    let (order, data) = (folder.file(PENDING), folder.file(folder::DATA));
    ensure!(order.exists(), "{} is not a ledger node that is waiting for genesis", node.display());
    let pending: Pending = files::parse(&order, |text| serde_json::from_str(text))?;
    let draft = Draft::of(&data)?;
    let loading = Loading { scratch: node.to_owned(), ..loading };
    let made = write(&folder, draft.path(), &pending.charter, dump, &loading)?;
    ensure!(
        made.root == pending.root,
        "these are not the books that init was given: their root is {}, not {}",
        made.root,
        pending.root
    );
    draft.finish()?;
    std::fs::remove_file(&order).with_context(|| format!("cannot remove {}", order.display()))?;
    Ok(made)
}

/// The same inputs give the same first header on any machine.
pub(crate) fn write(
    node: &Folder,
    data: &Path,
    charter: &Charter,
    dump: Dump,
    loading: &Loading,
) -> Result<Commitment> {
    let (secret, key) = (node.secret()?, node.signing_keys()?.swap_remove(0));
    let (ledger, Charter { id, time_ms, slicing, max_rows, voters }) =
        (node.trust()?.ledger, charter.clone());
    let sorted = Sorted::new(dump, &secret, loading)?;
    let assets = Arc::new(sorted.assets().clone());
    let disk: Arc<dyn Disk> = Arc::new(OsDisk::lock(data)?);
    let table = sorted.slices(slicing, |slice, runs| {
        let writer = GenesisSlice::create(&*disk, slicing, slice, assets.clone());
        let mut writer = writer.map_err(Error::Write)?;
        for run in runs {
            writer.push(&run?).map_err(Error::Write)?;
        }
        writer.finish(&secret.blinder(&ledger, 0, slice)).map_err(Error::Write)
    })?;
    let assets = Arc::unwrap_or_clone(assets);
    let genesis = Genesis { ledger, id, time_ms, slicing, assets, table, max_rows, voters };
    let crown = rootbook_ledger::found(&disk, genesis, &key).map_err(Error::Write)?.crown();
    Ok(Commitment { root: crown.root(), entries: crown.entries() })
}
