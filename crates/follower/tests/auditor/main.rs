//! A whole auditor, in each form, against mock feed servers and a ledger that can be told to lie.

mod accusations;
mod addressees;
mod backlogs;
mod comparing;
mod crashes;
mod damage;
mod feed_servers;
mod forgeries;
mod going_back;
mod leaves;
mod own_history;
mod short_slices;
mod skipping;
#[path = "../../../replica/tests/replica/support/mod.rs"]
mod support;
mod totals;

use rootbook_follower::auditor::{Auditor, Settings};
use rootbook_io::{Disk, MemoryDisk};
use rootbook_protocol::{
    BatchNumber, BlindRecord, Encoded, Evidence, Finding, Form, OpenRecord, Path, SigningKey,
};
use rootbook_replica::{EVIDENCE_FILE, StoredRecord};
use rootbook_rpc::State;
use tokio_util::sync::{CancellationToken, DropGuard};

use support::{Chain, World, host, keyring, trust, until};

const FORMS: [Form; 2] = [Form::Blind, Form::Open];

type FlipBit = Box<dyn Fn(&Path, usize, usize)>;

type Rig = RigWith<false>;

/// An auditor with its disk and its feed servers. Its slices are too small to be held as leaves,
/// unless `LEAVES` lifts that.
struct RigWith<const LEAVES: bool> {
    world: World,
    disk: MemoryDisk,
    form: Form,
    settings: Settings,
    running: Option<(FlipBit, DropGuard)>,
}

impl<const LEAVES: bool> RigWith<LEAVES> {
    /// Not yet started, and with four slices of about 50 entries.
    async fn new(form: Form, feed_servers: u8) -> Self {
        let world = World::new(Chain::new(2, 200), feed_servers).await;
        let mut settings = Settings { replica: support::settings(1), ..Settings::default() };
        if LEAVES {
            settings.leaves_from_entries = 0;
            settings.replica.store.fold_cycle_changes = 0;
            settings.leaf_bits = [4, 32];
        }
        Self { world, disk: MemoryDisk::new(), form, settings, running: None }
    }

    /// Started, and caught up with `batches` honest batches.
    async fn following(form: Form, batches: u64) -> Self {
        let mut rig = Self::new(form, 1).await;
        rig.start();
        rig.cosigns(rig.world.grow(batches)).await;
        rig
    }

    fn start(&mut self) {
        match self.form {
            Form::Blind => self.start_as::<BlindRecord>(),
            Form::Open => self.start_as::<OpenRecord>(),
        }
    }

    fn start_as<R: StoredRecord>(&mut self) {
        let (key, shutdown) = (SigningKey::from_seed([2; 32]), CancellationToken::new());
        let (host, transport) = (host(&self.disk), self.world.transport());
        let auditor = Auditor::<R>::new(host, transport, trust(), key, self.settings.clone());
        let reader = auditor.reader();
        tokio::spawn(auditor.run(shutdown.clone()));
        let flip_bit = move |path: &Path, levels, bit| reader.flip_bit(path, levels, bit);
        self.running = Some((Box::new(flip_bit), shutdown.drop_guard()));
    }

    async fn cut_power(&mut self, seed: u64) {
        (self.running, self.disk) = (None, self.disk.power_cut(seed));
        // What it had already sent may still arrive.
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }

    fn flip_bit(&self, path: &Path, levels: usize, bit: usize) {
        self.running.as_ref().unwrap().0(path, levels, bit);
    }

    fn cosigned(&self) -> Vec<BatchNumber> {
        self.world.feed_server().cosignatures.keys().copied().collect()
    }

    fn has_halted(&self) -> bool {
        self.world.feed_server().reports.iter().any(|report| report.state == State::Halted)
    }

    async fn cosigns(&self, batch: BatchNumber) {
        until(&format!("batch {batch} was cosigned"), || {
            assert!(!self.has_halted(), "it halted: {:?}", self.world.feed_server().reports.last());
            self.cosigned().contains(&batch)
        })
        .await;
        let feed_server = self.world.feed_server();
        let cosignature = feed_server.cosignatures[&batch];
        assert!(cosignature.is_about(&feed_server.chain.signed(batch).header));
        assert_eq!(cosignature.form, self.form);
    }

    /// What a third party finds in the evidence, which must be on disk and at the feed server.
    async fn halts(&self) -> Finding {
        until("it halted", || self.has_halted() && self.world.feed_server().evidence.is_some())
            .await;
        let kept = Evidence::decode(&self.disk.read(EVIDENCE_FILE).unwrap().unwrap()).unwrap();
        assert_eq!(self.world.feed_server().evidence.as_ref(), Some(&kept));
        kept.check(&keyring()).unwrap()
    }
}
