//! The steps of a restore that change the cluster folder: new keys, and new ledger nodes and
//! workers.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use rootbook_admin::addresses::{listen_address, parse_address};
use rootbook_admin::cluster::EXCHANGE;
use rootbook_admin::config::Config;
use rootbook_admin::papers::send_papers;
use rootbook_admin::segments::owe;
use rootbook_control::push;
use rootbook_feed::CosignatureStore;
use rootbook_io::{Disk, ReadOnlyDisk, inherit_owner, reached};
use rootbook_ledger::{Inherited, Reach, Slot, Survivors};
use rootbook_migrate::{give_back_lost_pins, mark_moved};
use rootbook_protocol::Header;
use rootbook_replica::{SEGMENTS_FOLDER, segment_name};
use rootbook_rpc::{Member, NodeKey, Role};
use rootbook_signer::Signer;
use rootbook_store::Promised;

use crate::Recovery;
use crate::chain::Chain;
use crate::files::{self, DraftFolder, Readers};
use crate::folder::{self, Folder};
use crate::start::{Base, SegmentsBy};
use crate::survivors::stays;
use crate::swap::{ARCHIVE, mend_killed_swap, swap_in};
use crate::work::{WorkFolder, discard};

/// Stands in for the first run's key, as the sign that it had begun, once a second replaces that.
const RESUMED: &str = "resumed";

/// What one run has put in the roster. The nodes' keys reach no disk before they are installed: a
/// copy of the cluster folder cannot be told from the original, and would give them out again.
pub struct NewKeys {
    of_nodes: BTreeMap<String, NodeKey>,
}

/// What the new nodes begin with.
pub struct Start {
    pub base: Base,
    pub marker: Slot,
    pub reach: Reach,
    /// A node's folder from elsewhere, which may have cosignatures that are not stored.
    pub other_disk: Option<Folder>,
}

pub struct NewLedger<'a> {
    pub cluster: &'a Recovery,
    /// Holds the batches that the nodes start with.
    pub work: &'a WorkFolder,
    /// Workers come first, so that a head with a log never meets one with an old disk.
    pub members: &'a [Member],
}

impl NewLedger<'_> {
    /// Comes before any disk is read, the backup too, which may be one of them.
    pub fn mend_disks(&self) -> Result<()> {
        self.members.iter().try_for_each(|Member { name, .. }| {
            mend_killed_swap(&self.cluster.folder(name))
                .with_context(|| format!("cannot read what is left of {name}'s data/"))
        })
    }

    /// Whether an earlier run has begun to shut out the old ledger, which its change of the
    /// exchange's key shows, in that folder or in the roster. Any other keys that a run has left are
    /// dropped, since the old ledger may have gone on.
    pub fn resume(&self) -> Result<bool> {
        let (cluster, keys) = (self.cluster, self.work.keys());
        if keys.has(RESUMED)? {
            return Ok(true);
        }
        if keys.has(EXCHANGE)? {
            let (new, roster) = (keys.key(EXCHANGE)?.public(), cluster.roster()?);
            let in_use = NodeKey::from_pem(&cluster.folder(EXCHANGE).credentials()?.key_pem)?;
            if new == in_use.public() || roster.admit(&new).is_some() {
                return Ok(true);
            }
            // If an old copy was put over `exchange/`, these are the only keys that followers know.
            cluster.require_unrecorded_folder_current(&roster, &cluster.trust()?)?;
        }
        discard(&keys.path).map(|()| false)
    }

    /// Replaces the keys of the ledger nodes, their workers and the exchange, with no overlap. An
    /// old node can then reach no follower, and this exchange can ask it to sign nothing. Every run
    /// does so afresh, since a ledger may have run on the keys of the one before. Any `survivors` keep
    /// theirs, and the other nodes then leave the roster.
    pub async fn shut_out_old_ledger(
        &self,
        newest: &Header,
        is_resumed: bool,
        survivors: Option<&Survivors>,
    ) -> Result<NewKeys> {
        let cluster = self.cluster;
        let old = cluster.roster()?;
        cluster.require_unrecorded_folder_current(&old, &cluster.trust()?)?;
        let keys = self.work.keys().made()?;
        self.work.keep_replaced(&cluster.folder(EXCHANGE).credentials()?, &old)?;
        // A resumed run has asked nobody yet, so its newest batch may be far from the last. That
        // matters unless the run before it has published its keys, and so judged the clock.
        let is_unjudged = is_resumed && old.admit(&keys.key(EXCHANGE)?.public()).is_none();
        let last_batch_ms = if is_unjudged { u64::MAX } else { newest.time_ms };
        if is_resumed {
            keys.write(RESUMED, "", Readers::Owner)?;
        }

        let mut members = old.members().to_vec();
        members.retain(|member| survivors.is_none_or(|it| stays(it, member)));
        let mut of_nodes = BTreeMap::new();
        for member in &mut members {
            if member.name == EXCHANGE {
                member.key = self.replace_exchange_key(member)?.public();
            } else if survivors.is_none() && matches!(member.role, Role::Ledger | Role::Worker) {
                let key = cluster.platform().new_key();
                member.key = key.public();
                of_nodes.insert(member.name.clone(), key);
            }
        }
        let roster = old.with_members(members)?;
        cluster.publish_for_new_log(&roster, last_batch_ms).await?;
        Ok(NewKeys { of_nodes })
    }

    fn replace_exchange_key(&self, member: &Member) -> Result<NodeKey> {
        let key = self.cluster.platform().new_key();
        self.work.keys().write(EXCHANGE, key.to_pem(), Readers::Owner)?;
        // The certificate is replaced before the key, and this stands in meanwhile.
        let exchange = self.cluster.folder(EXCHANGE);
        exchange.write_credentials(&exchange.credentials()?)?;
        exchange.write(folder::NEXT_KEY, key.to_pem(), Readers::Owner)?;
        exchange.write_credentials(&self.cluster.credentials_for(member, &key)?)?;
        exchange.remove(folder::NEXT_KEY)?;
        Ok(key)
    }

    /// Pushes the new roster with the exchange's old keys, the only ones that a follower knows.
    pub async fn tell_followers(&self) -> Result<()> {
        for transport in self.work.former_transports(self.cluster)? {
            push(&transport, &self.cluster.folder(EXCHANGE)).await?;
        }
        Ok(())
    }

    /// The work folder's keys go first, since a ledger may run from here on, and a later restore
    /// must then take itself for a new one.
    pub async fn install(&self, chain: Chain, start: Start, keys: &NewKeys) -> Result<()> {
        let cluster = self.cluster;
        discard(&self.work.keys().path)?;

        let folders = self.members.iter().map(|member| self.write_folder(member));
        let folders = folders.collect::<Result<Vec<_>>>()?;
        let places = Vec::from_iter(folders.iter().map(|folder| folder.file(folder::DATA)));
        // Each that a killed run has left may be as large as the books.
        for place in folders.iter().map(|folder| &folder.path).chain(&places) {
            if files::is_there(place)? {
                files::remove_drafts(place)
                    .with_context(|| format!("cannot clear the drafts in {}", place.display()))?;
            }
        }
        // Before any old disk is set aside, so that a run after a kill finds their batches.
        chain.store().await.context("cannot give the store what it lacks")?;
        reached!("restore: the store has every batch");
        let history = cluster.history()?.patient();
        give_back_lost_pins(&history)
            .await
            .context("cannot give the store the pins that it lacks")?;
        let kept = history.current().await?;
        for folder in folders.iter().chain(&start.other_disk) {
            self.keep_pins(folder).await.context("cannot give the store the pins that it lacks")?;
            send_papers(&ReadOnlyDisk::unlocked(&folder.data()), &kept)
                .await
                .context("cannot give the store the rosters and trust files that it lacks")?;
        }
        let newest = *chain.newest().header();
        let last_note = chain.last_note().await.context("cannot read the newest batch's note")?;
        drop(chain);
        let max_rows = cluster.max_rows_to_restore().await?;

        let drafts = places.par_iter().zip(self.members).map(|(data, member)| {
            let draft = DraftFolder::joining(data)?;
            // A draft of a missing folder would stay root's, and the node could not open it.
            inherit_owner(&File::open(draft.path())?, draft.path())?;
            self.copy_share(member, &start.base, draft.path())?;
            self.keep_cosignatures(member, start.other_disk.as_ref(), draft.path())
                .with_context(|| format!("cannot keep {}'s cosignatures", member.name))?;
            if cluster.store_section()?.is_upgraded() {
                mark_moved(draft.path())?;
            }
            Ok(draft)
        });
        let drafts = drafts.collect::<Result<Vec<_>>>()?;

        let voters = self.members.iter().filter(|member| member.role == Role::Ledger);
        let voters = Vec::from_iter(voters.map(|member| member.name.clone()));
        let edition = cluster.folder(EXCHANGE).signed_roster()?.number;
        let Start { marker, reach, .. } = &start;
        let signing_keys = &Vec::from_iter(cluster.signing_keys()?.values().map(Signer::public));
        let record = cluster.records().newest()?;
        let inherited = Inherited {
            record: record.as_ref(),
            newest: &newest,
            max_rows,
            signing_keys,
            last_note: &last_note,
        };
        // A lost anchor takes a change of key with it.
        if let Some(added) = signing_keys.last().filter(|&&key| key != inherited.next_key(marker)) {
            tracing::warn!(
                "no change to the signing key {added} is known: once the ledger runs, run \
                 `signing-key use`"
            );
        }
        let start_log = |data: &Path| {
            let disk = self.lock(data)?;
            anyhow::Ok(rootbook_ledger::start_log(
                &disk, inherited, &voters, edition, marker, *reach,
            )?)
        };
        for ((member, folder), draft) in self.members.iter().zip(&folders).zip(drafts) {
            if member.role == Role::Ledger {
                start_log(draft.path())?;
            }
            swap_in(folder, draft)
                .with_context(|| format!("cannot replace {}'s data", member.name))?;
            reached!("restore: a node has its data, and not yet its key");
            // Last, so that a node never joins with the new key and the old disk.
            self.admit(member, &keys.of_nodes[&member.name], folder)?;
        }
        self.work.discard()
    }

    /// If the store has gone back, an old disk may be alone in knowing a pin or a longer retention.
    async fn keep_pins(&self, folder: &Folder) -> Result<()> {
        if !files::is_there(&folder.data())? {
            return Ok(());
        }
        let disk = folder.claim_data(|data| self.cluster.platform().lock_to_read(data));
        match disk.and_then(|disk| Ok(Promised::read(&*disk)?)) {
            Ok(Some(promised)) => _ = self.cluster.history()?.patient().uphold(&[promised]).await?,
            Ok(None) => {}
            Err(error) => {
                let path = folder.path.display();
                tracing::warn!("cannot read the copy of the pins in {path}: {error:#}");
            }
        }
        Ok(())
    }

    /// A worker gets the segments of its slices, a head the archive, and any other node both.
    fn copy_share(&self, member: &Member, base: &Base, to: &Path) -> Result<()> {
        let from = self.work.copy().data();
        if member.role == Role::Ledger {
            files::copy_folder(&from.join(ARCHIVE), &to.join(ARCHIVE))?;
        }
        if self.is_head(member) {
            return Ok(());
        } else if base.segments_by == SegmentsBy::EachNode {
            return owe(&*self.lock(to)?, &base.published);
        }
        let range = member.slices().unwrap_or(base.published.header().slicing.all());
        let names = Vec::from_iter(range.slices().map(segment_name));
        let is_own = |name: &OsStr| names.iter().any(|own| name == &**own);
        files::copy_some(&from.join(SEGMENTS_FOLDER), &to.join(SEGMENTS_FOLDER), is_own)
    }

    /// The newest ones may not have reached the store, and the new node sends them there.
    fn keep_cosignatures(&self, member: &Member, other: Option<&Folder>, new: &Path) -> Result<()> {
        let own = self.cluster.folder(&member.name);
        for old in other.into_iter().chain([&own]) {
            if member.role == Role::Ledger && old.has(folder::DATA)? {
                let old = old.claim_data(|data| self.cluster.platform().lock_to_read(data))?;
                CosignatureStore::merge_stopped(&*old, &*self.lock(new)?)?;
            }
        }
        Ok(())
    }

    fn is_head(&self, member: &Member) -> bool {
        self.members.iter().any(|other| other.head() == Some(&member.name))
    }

    fn lock(&self, data: &Path) -> Result<Arc<dyn Disk>> {
        let place = Folder::at(data.to_owned()).with_data(Some(data));
        place.claim_data(|data| self.cluster.platform().lock(data))
    }

    /// The node's folder, which is made afresh if that was lost too.
    fn write_folder(&self, member: &Member) -> Result<Folder> {
        let folder = self.cluster.folder(&member.name);
        if !files::is_there(&folder.path)? {
            files::make_private_folder(&folder.path)?;
        }
        if !files::is_there(&folder.file(folder::CONFIG))? {
            let (host, port) = parse_address(member.address.as_deref().unwrap_or_default())?;
            let listen = Some(listen_address(host, port));
            Config { listen, ..Config::new(&member.name, member.role, host) }.write(&folder)?;
        }
        if member.role == Role::Worker {
            return Ok(folder);
        }
        self.cluster.store_section()?.write_to(&folder.file(folder::CONFIG))?;
        folder.write_secret(&self.cluster.secret()?, self.cluster.trust()?.ledger)?;
        for (number, key) in self.cluster.signing_keys()? {
            folder.write_signing_key(number, &key)?;
        }
        Ok(folder)
    }

    fn admit(&self, member: &Member, key: &NodeKey, folder: &Folder) -> Result<()> {
        let records = self.cluster.records();
        let newest = records.newest()?.context("the restore's control record is missing")?;
        folder.give_records(&records, &newest, member.role)?;
        folder.write_credentials(&self.cluster.credentials_for(member, key)?)
    }
}
