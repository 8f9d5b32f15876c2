//! Founds the cluster that a seed names, on this machine.

use std::fs;
use std::path::Path;

use anyhow::Result;
use fastrand::Rng;
use rootbook_admin::{Cluster, StoreFlags};
use rootbook_books::Loading;
use rootbook_control::Plan;
use rootbook_load::found;
use rootbook_rpc::Role;
use rootbook_workload::Books;

/// With these, a minute sees the folds, trims and scrubs that the defaults spread over an hour.
const HURRIED_REPLICA: &str = "
[settings.replica]
scrub_records_per_s = 20000
[settings.replica.store]
fold_cycle_batches = 60
cache_from_records = 0
";
const HURRIED_LEDGER: &str = "
[settings]
log_kept_entries = 40
[settings.consensus]
file_bytes = 262144
";
/// Followers that fall behind then catch up from the store.
const HURRIED_RELAY: &str = "
[settings.archive]
keep_bytes = 1048576
cache_bytes = 1048576
";
/// In every run, since by default damage to the store can lie unseen for an hour.
const HURRIED_KEEPER: &str = "
[settings.keeper]
scrub_bytes_per_s = 134217728
scrub_pause_ms = 3000
";

#[derive(clap::Args)]
pub struct Shape {
    /// Entries at genesis
    #[arg(long, value_name = "N", default_value_t = 20_000)]
    entries: u64,
    /// Ledger nodes [default: 3 or 5, by the seed]
    #[arg(long, value_name = "N")]
    ledgers: Option<u16>,
    /// Split each ledger node over this many workers, and strike those too
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub ledger_ranges: u16,
    /// Auditors
    #[arg(long, value_name = "N", default_value_t = 3)]
    auditors: u16,
    /// The first of the ports that nodes listen on [default: a free range]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    #[command(flatten)]
    places: StoreFlags,
}

impl Shape {
    pub fn found(&self, path: &Path, max_rows: u32, random: &mut Rng) -> Result<Cluster> {
        let ledgers = if random.bool() { 3 } else { 5 };
        let fewest_bits = u32::from(self.ledger_ranges).next_power_of_two().ilog2() as u8;
        let plan = Plan {
            ledgers: self.ledgers.unwrap_or(ledgers),
            provers: 2,
            relays: [0, 1, 2, 2][random.usize(..4)],
            auditors: self.auditors,
            base_port: self.base_port,
            places: self.places.clone(),
            ledger_ranges: self.ledger_ranges,
            slice_bits: [0, 2, 4, 6][random.usize(..4)].max(fewest_bits),
            compute_threads: Some(2),
            max_rows: max_rows.max(Plan::default().max_rows),
            ..Plan::default()
        };
        found(path, &Books::new(self.entries, random.u64(..)), &plan, Loading::default())?;
        let (cluster, is_hurried) = (Cluster::open(path)?, random.u8(..4) > 0);
        for member in cluster.roster()?.members() {
            let settings = match (member.role, is_hurried) {
                (Role::Ledger, true) => [HURRIED_LEDGER, HURRIED_REPLICA, HURRIED_KEEPER].concat(),
                (Role::Ledger, false) => HURRIED_KEEPER.to_owned(),
                (Role::Relay, true) => HURRIED_RELAY.to_owned(),
                (Role::Exchange, _) | (_, false) => continue,
                (_, true) => HURRIED_REPLICA.to_owned(),
            };
            let config = path.join(&member.name).join("node.toml");
            fs::write(&config, fs::read_to_string(&config)? + &settings)?;
        }
        let pace = if is_hurried { "hurried" } else { "default" };
        eprintln!("{plan:?}, {} slices, {pace} settings", 1 << plan.slice_bits);
        Ok(cluster)
    }
}
