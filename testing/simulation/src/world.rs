//! All that a run is made of: a cluster folder from the real `init`, its processes, and the record.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rootbook_books::{Dump, Loading};
use rootbook_checker::Rule;
use rootbook_checker::record::{Event, Members, NEVER, Setup};
use rootbook_exchange::spool::Name;
use rootbook_rpc::Role;

use crate::books::{Genesis, draw_books};
use crate::chronicle::Chronicle;
use crate::clock::EPOCH_MS;
use crate::errands::Errands;
use crate::folders::Tampered;
use crate::machine::Machine;
use crate::notebook::Notebook;
use crate::observer::SharedObserver;
use crate::process::{CLUSTER, EXCHANGE, OPERATOR, Process};
use crate::shape::Shape;
use crate::store::Store;
use crate::volumes::Volumes;

pub struct World {
    pub shape: Shape,
    pub setup: Setup,
    pub observer: SharedObserver,
    pub tampered: Tampered,
    pub errands: Errands,
    pub notebook: Mutex<Notebook>,
    /// Each file of the spool that is not saved yet, by id, with its submit's place in the record.
    pub spooled: Mutex<BTreeMap<u64, (Name, usize)>>,
    pub processes: Mutex<Vec<Arc<Process>>>,
    /// No fault strikes these, and no chore or last check knows of them.
    pub old_site: Mutex<Vec<Arc<Process>>>,
    pub store: Arc<Store>,
    chronicle: Mutex<Chronicle>,
    volumes: Arc<Volumes>,
    random: Mutex<SmallRng>,
}

impl World {
    pub fn found(random: &mut SmallRng, shape: Shape) -> Result<Self> {
        let books = draw_books(random);
        let setup = Setup {
            began_ms: EPOCH_MS,
            books,
            secret: books.secret(),
            trust: String::new(),
            window: shape.window,
            is_simulated: true,
            reads_archives: false,
            takes_copies: false,
        };
        let (observer, tampered, notebook, spooled, processes, volumes) = Default::default();
        let random = Mutex::new(SmallRng::from_rng(random));
        let mut world = Self {
            shape,
            setup,
            observer,
            tampered,
            errands: Errands::default(),
            notebook,
            spooled,
            processes,
            old_site: Mutex::default(),
            store: Arc::new(Store::new(shape.store, shape.store_round_trip)),
            chronicle: Mutex::default(),
            volumes,
            random,
        };

        let operator = world.add(OPERATOR, Role::Exchange);
        let platform = Arc::new(operator.machine.clone());
        rootbook_control::init_on(
            platform,
            Path::new(CLUSTER),
            &shape.plan(books.secret()),
            Dump::Generated(&Genesis(books)),
            Loading::default(),
        )?;
        let cluster = operator.cluster()?;
        world.setup.trust = serde_json::to_string(&cluster.trust()?)?;
        world.observer.lock().events.extend([Event::Began(0), Event::Members(Members::default())]);
        world.observer.lock().ledger_keys.push(cluster.trust()?.ledger_keys[0].key);
        for member in cluster.roster()?.members().iter().filter(|it| it.role != Role::Exchange) {
            // The operator gets the first turn.
            world.add_node(&member.name, member.role)?.life.lock().down_until =
                Duration::from_millis(10);
        }
        world.add(EXCHANGE, Role::Exchange);
        world.read_ledger_disks();
        Ok(world)
    }

    /// Runs a node from its folder, on a new host of its name.
    pub fn add_node(&self, name: &str, role: Role) -> Result<Arc<Process>> {
        let path = Path::new(CLUSTER).join(name).join("node.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        config.insert("settings".into(), self.shape.settings(role)?);
        fs::write(path, config.to_string())?;
        if role == Role::Prover && self.shape.prover_ranges > 1 {
            // It rightly refuses whenever the holders of another range are down or behind.
            self.observer.lock().note_fault("key-range", &[name], Duration::from_micros(NEVER));
        }
        Ok(self.add(name, role))
    }

    fn add(&self, name: &str, role: Role) -> Arc<Process> {
        let process = Arc::new(self.process(name, role));
        self.processes.lock().push(process.clone());
        process
    }

    /// One that nothing starts or strikes.
    pub fn process(&self, name: &str, role: Role) -> Process {
        let seed = self.random.lock().random();
        let machine = Machine::new(
            name,
            seed,
            self.observer.clone(),
            self.volumes.clone(),
            self.store.clone(),
        );
        Process { name: name.to_owned(), role, machine, life: Mutex::default() }
    }

    /// Up to date with the store.
    pub fn chronicle(&self) -> MutexGuard<'_, Chronicle> {
        let mut chronicle = self.chronicle.lock();
        let mut observer = self.observer.lock();
        if let Err(broken) = chronicle.catch_up(&self.store, &observer)
            && !observer.has_failed
        {
            observer.fail(Rule::HistoryLost, broken.to_string());
        }
        chronicle
    }

    pub fn processes(&self) -> Vec<Arc<Process>> {
        self.processes.lock().clone()
    }

    /// Those with a folder: the nodes and the exchange.
    pub fn members(&self) -> Vec<Arc<Process>> {
        self.processes().into_iter().filter(|process| process.name != OPERATOR).collect()
    }

    pub fn exchange(&self) -> Arc<Process> {
        self.processes().into_iter().find(|it| it.name == EXCHANGE).expect("there is one")
    }

    pub fn nodes(&self) -> Vec<Arc<Process>> {
        self.processes().into_iter().filter(|process| process.is_node()).collect()
    }

    /// Shows the record the headers that may never have crossed the network.
    pub fn read_ledger_disks(&self) {
        for node in self.nodes().iter().filter(|node| node.role == Role::Ledger) {
            let files = node.disk(|disk| disk.image().0);
            files.values().for_each(|contents| self.observer.lock().read_headers(contents));
        }
    }
}
