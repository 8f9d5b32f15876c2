//! Connectors' cores against a model of a topic and a ledger.

mod events;
mod ledger;
mod limits;
mod ordering;
mod random;
mod stopping;
mod world;
