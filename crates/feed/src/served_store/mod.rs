//! The history's objects on the members' port, read-only, so that commands need no keys to the store.
//!
//! ```text
//! GET /v1/store/object?name=NAME&from=BYTE&count=BYTES    as much of that range as the object has
//! POST /v1/store/ranges                                   up to eight small ones, listed in JSON
//! GET /v1/store/names?prefix=FOLDER&after=NAME&count=N    a page of names, in JSON
//! GET /v1/store/edition                                   the number of a recent edition of the policy
//! ```
//!
//! Only 204 says that there is no such object. 404 is what a node without these routes answers.

mod client;
mod ranges;
mod routes;

pub use client::ServedStore;
use rootbook_rpc::StatusCode;
pub use routes::StoreRoutes;
use serde::{Deserialize, Serialize};

/// In one answer.
const MOST_BYTES: u64 = 8 << 20;
const MOST_NAMES: usize = 1000;
/// The store answers, but keeps failing for this object.
const UNREADABLE: StatusCode = StatusCode::BAD_GATEWAY;

#[derive(Serialize, Deserialize)]
struct Page {
    names: Vec<String>,
    /// Where to go on from, unless the listing has ended.
    more_after: Option<String>,
}
