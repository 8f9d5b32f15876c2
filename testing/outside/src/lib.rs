//! Loads a Rootbook cluster from outside, knowing only its manual.
//!
//! [`record`] plays the exchange and its users, and writes down what they send and get back.
//! `rootbook_checker` then holds that record against the promises.

pub mod books;
pub mod record;
