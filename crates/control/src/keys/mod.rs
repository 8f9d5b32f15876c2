//! Makes and replaces the cluster's keys.

mod authority;
pub(crate) mod certificates;
pub(crate) mod earlier_trust;
pub(crate) mod issuing;
pub mod key_place;
pub(crate) mod signing;
pub(crate) mod split_keys;
