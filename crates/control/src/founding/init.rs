//! Writes a new cluster's folder, whole or not at all.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use rootbook_admin::Cluster;
use rootbook_admin::cluster::{AUTHORITY_KEY, EXCHANGE, TERMS, Terms};
use rootbook_admin::genesis::{self, Books, GenesisParameters};
use rootbook_admin::identity::{dialling_member, trusted_auditor};
use rootbook_admin::monitor::assign_port;
use rootbook_admin::store::{
    BUCKET_ADVICE, Store, StoreSection, require_reach, store_hosts, store_users,
};
use rootbook_admin::summary::{Commitment, summary_of};
use rootbook_books::{Dump, Loading, Passes, Sorted};
use rootbook_client::folder::{Platform, RealPlatform, SignedRoster};
use rootbook_io::Inline;
use rootbook_ledger::Past;
use rootbook_protocol::{BatchNumber, LedgerId, Root, Secret, Slicing, Trust};
use rootbook_rpc::{
    ADMIN, APPROVER, Authority, BACKUP, DESK, MONITOR, NodeKey, Role, Roster, SignedRecord,
};
use rootbook_signer::Signer;

use crate::Control;
use crate::files::{self, DraftFolder, Readers};
use crate::folder::{self, Folder};
use crate::founding::first_snapshot::FirstSnapshot;
use crate::founding::placement::Placement;
use crate::founding::plan::Plan;

/// A node's folder takes a dozen syncs, and a disk does many at once for the price of one.
const FOLDERS_AT_ONCE: usize = 64;

/// Genesis, as [`init`] made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Founded {
    pub batch: BatchNumber,
    pub root: Root,
    pub entries: u64,
}

/// Makes a cluster in `path`, which must be missing or empty. It blocks, and uses every core.
pub fn init(path: &Path, plan: &Plan, dump: Dump) -> Result<Founded> {
    init_with(path, plan, dump, Loading { show_progress: true, ..Loading::default() })
}

/// Like [`init`], with a say in how the load runs. Rows spill inside the new folder.
pub fn init_with(path: &Path, plan: &Plan, dump: Dump, loading: Loading) -> Result<Founded> {
    init_on(Arc::new(RealPlatform), path, plan, dump, loading)
}

/// Like [`init_with`], with the keys and the time that `platform` gives. For fault tests.
pub fn init_on(
    platform: Arc<dyn Platform>,
    path: &Path,
    plan: &Plan,
    dump: Dump,
    loading: Loading,
) -> Result<Founded> {
    let placements = plan.placements()?;
    let draft = DraftFolder::of(path)?;
    let mut founding = Founding::new(platform, plan, &placements, draft.path())?;
    let places = plan.places.places(path, None)?;
    require_reach(&places, &store_hosts(&founding.edition.roster)?, BUCKET_ADVICE)?;
    let ledger = founding.trust.ledger;
    let store = Store::new(&founding.platform, Arc::new(Inline), draft.path(), ledger, places);
    wait_for(store.check())?;
    founding.write_exchange()?;
    let record = founding.split_keys()?;
    let write_node = |(placement, key)| founding.write_node(placement, key, &record);
    let writers =
        rayon::ThreadPoolBuilder::new().num_threads(placements.len().min(FOLDERS_AT_ONCE));
    writers
        .build()?
        .install(|| placements.par_iter().zip(&founding.keys).try_for_each(write_node))?;
    for (placement, port) in
        placements.iter().zip(plan.monitor_port.into_iter().flat_map(|first| first..))
    {
        assign_port(&Folder::at(draft.path().join(&placement.name)), port)?;
    }
    Cluster::open(draft.path())?.set_sites(&plan.sites()?)?;
    let loading = Loading { scratch: draft.path().to_owned(), ..loading };
    let (Commitment { root, entries }, snapshot) = founding.write_genesis(dump, &loading)?;
    // Only now, so that a fault in the dump leaves the store free for the next try.
    let section = wait_for(store.found_first_anchor(Past::Nothing))?;
    let history = store.history()?.patient();
    on_own_thread(|| snapshot.write(&history, &founding.secret))
        .context("cannot write the books to the store")?;
    founding.name_anchor(&section.based_at(path)?)?;
    draft.finish()?;
    Ok(Founded { batch: BatchNumber::GENESIS, root, entries })
}

fn wait_for<T: Send>(work: impl Future<Output = Result<T>> + Send) -> Result<T> {
    on_own_thread(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
    })
}

/// The caller's may be a runtime's.
fn on_own_thread<T: Send>(run: impl FnOnce() -> T + Send) -> T {
    let ended = std::thread::scope(|scope| scope.spawn(run).join());
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// A new cluster's keys and lists, on their way to disk.
struct Founding<'a> {
    platform: Arc<dyn Platform>,
    plan: &'a Plan,
    path: &'a Path,
    secret: Secret,
    signing_key: Signer,
    authority: Authority,
    exchange_key: NodeKey,
    /// One for each placement.
    keys: Vec<NodeKey>,
    edition: SignedRoster,
    trust: Trust,
}

impl<'a> Founding<'a> {
    fn new(
        platform: Arc<dyn Platform>,
        plan: &'a Plan,
        placements: &[Placement],
        path: &'a Path,
    ) -> Result<Self> {
        let keys: Vec<_> = placements.iter().map(|_| platform.new_key()).collect();
        let exchange_key = platform.new_key();
        let mut members: Vec<_> =
            placements.iter().zip(&keys).map(|(placement, key)| placement.member(key)).collect();
        members.push(dialling_member(EXCHANGE, Role::Exchange, exchange_key.public()));
        let signing_key = plan.key_place.make(&platform, None)?;
        let auditors = members.iter().filter_map(trusted_auditor).collect();
        let authority = Authority::new(platform.new_key());
        Ok(Self {
            edition: SignedRoster::sign(&Roster::new(members)?, 1, None, authority.key())?,
            plan,
            path,
            secret: plan.secret.unwrap_or_else(|| Secret(platform.random())),
            trust: Trust::new(LedgerId(platform.random()), signing_key.public(), auditors),
            signing_key,
            authority,
            exchange_key,
            keys,
            platform,
        })
    }

    fn make_folder(&self, name: &str) -> Result<Folder> {
        let folder = Folder::at(self.path.join(name));
        files::make_private_folder(&folder.path)?;
        Ok(folder)
    }

    fn write_ledger_keys(&self, folder: &Folder) -> Result<()> {
        folder.write_secret(&self.secret, self.trust.ledger)?;
        folder.write_signing_key(1, &self.signing_key).map(drop)
    }

    fn write_exchange(&self) -> Result<()> {
        Folder::at(self.path.to_owned()).write_trust(&self.trust)?;
        let folder = self.make_folder(EXCHANGE)?;
        folder.write_roster(&self.edition)?;
        folder.write_credentials(&self.authority.issue(EXCHANGE, &[], &self.exchange_key)?)?;
        self.write_ledger_keys(&folder)?;
        folder.write(AUTHORITY_KEY, self.authority.key().to_pem(), Readers::Owner)?;
        let mut urls = self.edition.roster.members().iter().flat_map(|member| &member.public_url);
        let public_authority =
            urls.any(|url| url.starts_with("https:")).then(|| folder::AUTHORITY.into());
        let terms = Terms {
            max_rows: self.plan.max_rows,
            slice_bits: self.plan.slice_bits,
            public_authority,
        };
        folder.write(TERMS, toml::to_string(&terms)?, Readers::Anyone)
    }

    /// Gives the first control record, before the nodes' folders are there, so that each is written only once.
    fn split_keys(&mut self) -> Result<SignedRecord> {
        let cluster = Control::from(Cluster::open(self.path)?.on(self.platform.clone()));
        wait_for(cluster.split_keys_among(&[ADMIN, MONITOR, BACKUP, DESK, APPROVER]))?;
        self.trust = cluster.trust()?;
        // The first ledger node to start puts it in the anchor, and so does the first change.
        let first = cluster.sign(cluster.draft(&cluster.roster()?, &self.trust)?)?;
        cluster.write_record(&first)?;
        self.edition = SignedRoster::of(&first)?;
        Ok(first)
    }

    fn write_node(
        &self,
        placement: &Placement,
        key: &NodeKey,
        record: &SignedRecord,
    ) -> Result<()> {
        let folder = self.make_folder(&placement.name)?;
        placement.write_folder(
            &folder,
            key,
            &self.authority,
            self.plan.compute_threads,
            self.plan.max_rows,
        )?;
        folder.give_records(&folder.records(), record, placement.role)?;
        if placement.role == Role::Ledger { self.write_ledger_keys(&folder) } else { Ok(()) }
    }

    fn name_anchor(&self, section: &StoreSection) -> Result<()> {
        for node in store_users(&self.edition.roster) {
            section.write_to(&self.path.join(&node.name).join(folder::CONFIG))?;
        }
        section.write_for_exchange(&Folder::at(self.path.join(EXCHANGE)))
    }

    fn write_genesis<'d>(
        &self,
        dump: Dump<'d>,
        loading: &Loading,
    ) -> Result<(Commitment, FirstSnapshot<'d>)> {
        let voters = self.edition.roster.with_role(Role::Ledger).map(|member| member.name.clone());
        let charter = GenesisParameters {
            id: self.plan.genesis_id,
            time_ms: self.plan.genesis_time_ms.unwrap_or_else(|| self.platform.clock().unix_ms()),
            slicing: Slicing::new(self.plan.slice_bits)?,
            max_rows: self.plan.max_rows,
            voters: voters.collect(),
        };
        let Self { plan, secret, trust, .. } = self;
        let (folder, all) = (|name: &str| Folder::at(self.path.join(name)), charter.slicing.all());
        let data = |name: &str| folder(name).data();
        // Who holds a ledger node's tree: its workers, or else itself.
        let holders = |node: &str| {
            let workers = self.edition.roster.workers_of(node);
            let held =
                Vec::from_iter(workers.filter_map(|it| Some((it.slices()?, it.name.clone()))));
            if held.is_empty() { vec![(all, node.to_owned())] } else { held }
        };
        let (first, others) = charter.voters.split_first().expect("a plan has a ledger node");
        let (books, passes) = if plan.no_data {
            let passes = Passes::new(dump, secret, loading)?;
            let summary = match &plan.summary {
                Some(known) => known,
                None => &summary_of(&passes, charter.slicing)?,
            };
            (Books::of_summary(summary, trust.ledger, &charter, secret)?, passes)
        } else {
            let homes = holders(first).into_iter().map(|(range, name)| (range, data(&name)));
            let sorted = Sorted::new(dump, secret, loading)?;
            let books = Books::write(
                &Vec::from_iter(homes),
                trust.ledger,
                &charter,
                secret,
                sorted.clone(),
            )?;
            (books, Passes::One(sorted))
        };

        // A head holds no slices, so its data is never put off.
        let is_split = plan.ledger_ranges > 1;
        let mut copies = Vec::new();
        if is_split || !plan.no_data {
            books.found(&folder(first), &data(first), &charter)?;
            copies.extend(others.iter().map(|other| (data(first), data(other))));
        }
        if plan.no_data {
            for (range, name) in charter.voters.iter().flat_map(|node| holders(node)) {
                genesis::defer(&folder(&name), &charter, books.commitment(range).root)?;
            }
        } else if is_split {
            let alike =
                others.iter().flat_map(|other| holders(first).into_iter().zip(holders(other)));
            copies.extend(alike.map(|((_, original), (_, copy))| (data(&original), data(&copy))));
        }
        copies.par_iter().try_for_each(|(from, to)| files::copy_folder(from, to))?;
        let genesis = books.genesis(trust.ledger, &charter);
        let published = genesis.sign(&self.signing_key)?;
        Ok((books.commitment(all), FirstSnapshot { published, assets: genesis.assets, passes }))
    }
}
