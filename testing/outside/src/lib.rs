//! Checks a Rootbook cluster from outside, knowing only its manual.
//!
//! [`record`] plays the exchange and its users, and writes down what they send and get back.
//! [`check`] holds that record against the promises in `README.md`.

pub mod books;
pub mod check;
pub mod event;
pub mod record;
mod spec;
