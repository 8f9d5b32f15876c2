//! A cluster as its operator sees it: a folder, and the ways to look at what runs from it.
//!
//! ```text
//! DIR/trust.json    the public keys that a user needs
//! DIR/exchange/     the secret, and a key that can only submit and ask
//! DIR/admin/        the keys that change the cluster: its own, and the authority's
//! DIR/monitor/      a key that can only ask how the nodes are
//! DIR/backup/       a key that can only read the feed
//! DIR/desk/         a key that can only ask about accounts and totals
//! DIR/issuer/       the secret, and a key that can only certify users' proof keys
//! DIR/offline/      a spare of the keys that sign headers
//! DIR/store/        the anchor, unless another store was named
//! DIR/NAME/         one node, with all that it needs and nothing else
//! ```
//!
//! [`Cluster`] reads the folder. The crates `control`, `migrate`, `recovery` and `node` build on
//! the public modules here. The files that the exchange's programs read too are in
//! [`rootbook_client::folder`].

pub mod addresses;
pub mod cluster;
pub mod config;
pub mod data_folder;
pub mod genesis;
mod heads;
pub mod identity;
pub mod invitation;
mod live_totals;
pub mod monitor;
mod open_auditor;
pub mod own_keys;
pub mod papers;
mod past;
mod peers;
pub mod reconcile;
pub mod requirements;
mod reserves;
pub mod segments;
pub mod services;
pub mod sites;
pub mod store;
pub mod summary;
pub mod trust_names;

use rootbook_client::folder::{fields, files, member as folder, membership};

pub use cluster::Cluster;
pub use folder::{read_secret, read_trust};
pub use genesis::{make_genesis, require_new_ledger};
pub use heads::{Compared, Heads};
pub use live_totals::LiveTotals;
pub use monitor::plain_port;
pub use open_auditor::{OpenAuditor, SavedTotals};
pub use past::Way;
pub use peers::AuditorStatus;
pub use reserves::{Alert, Reserves};
pub use rootbook_client::folder::read_trust_with_retired_keys;
pub use rootbook_client::folder::{Platform, RealPlatform, SeenKeeper};
pub use services::Service;
pub use sites::file::{Site, Sites};
pub use sites::losses::SiteStatus;
pub use store::{Anchoring, Discreet, Places, StoreFlags, StoreSection};
pub use summary::{Commitment, Summary, SummedSlice, root, summarize};
