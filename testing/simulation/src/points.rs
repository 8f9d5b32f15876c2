//! The product's named points: which exist, and which a run reaches.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::path::Path;

use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::Context;
use tracing_subscriber::registry::LookupSpan;

use crate::folders;

/// Calls `reached` with the name of each point, as it is passed.
pub fn layer<S>(reached: impl Fn(&str) + Send + Sync + 'static) -> impl Layer<S>
where
    S: Subscriber + for<'a> LookupSpan<'a>,
{
    Watcher(reached).with_filter(Targets::new().with_target("reached", Level::TRACE))
}

struct Watcher<F>(F);

impl<S: Subscriber, F: Fn(&str) + 'static> Layer<S> for Watcher<F> {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        event.record(&mut |_: &Field, name: &dyn Debug| self.0(&format!("{name:?}")));
    }
}

/// Every point in the source that this program was built from.
fn named() -> BTreeSet<String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let sources = folders::read_tree(&crates).into_iter().filter(|(path, _)| path.ends_with(".rs"));
    let names_in = |(_, source): (String, Vec<u8>)| {
        let name =
            |call: &str| Some(call.trim_start().strip_prefix('"')?.split('"').next()?.into());
        String::from_utf8_lossy(&source).split("reached!(").skip(1).filter_map(name).collect()
    };
    sources.flat_map::<Vec<String>, _>(names_in).collect()
}

/// `seeds` gives how many seeds reached each point.
pub fn report(seeds: &BTreeMap<String, u64>) {
    println!("Seeds that reached each named point:");
    seeds.iter().for_each(|(name, count)| println!("{count:>8}  {name}"));
    let unreached: Vec<_> = named().into_iter().filter(|name| !seeds.contains_key(name)).collect();
    unreached.iter().for_each(|name| println!("   never  {name}"));
    println!("{} points reached, {} never", seeds.len(), unreached.len());
}
