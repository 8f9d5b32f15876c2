//! Scripted scenarios, in one file for each subject. [`crate::script`] has their words.

use crate::script::Scenario;

/// Lists a function as a scenario, perhaps with a change to [the usual shape](crate::shape::Shape::scripted).
macro_rules! scenario {
    ($play:ident) => {
        scenario!($play, |_| {})
    };
    ($play:ident, $adjust:expr) => {
        Scenario { name: stringify!($play), adjust: $adjust, play: $play }
    };
}

mod anchor;
mod answers;
mod caches;
mod cold_starts;
mod early_slots;
mod forks;
mod limits;
mod lost_majority;
mod outages;
mod retention;
mod rollbacks;
mod runbook;
mod storing;
mod three_sites;

pub fn all() -> impl Iterator<Item = &'static Scenario> {
    [
        anchor::ALL,
        answers::ALL,
        caches::ALL,
        cold_starts::ALL,
        early_slots::ALL,
        forks::ALL,
        limits::ALL,
        lost_majority::ALL,
        outages::ALL,
        retention::ALL,
        rollbacks::ALL,
        runbook::ALL,
        storing::ALL,
        three_sites::ALL,
    ]
    .into_iter()
    .flatten()
}
