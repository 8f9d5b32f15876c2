//! The store outside the ledger: [`Objects`] for history, and [`Slots`] for the anchor.
//!
//! Both are written once. Every answer has three values: something, certainly nothing, or a
//! [`StoreError`], which says nothing about what is there.

mod access;
#[cfg(feature = "in-memory")]
mod as_folder;
mod bucket;
mod conditions;
mod error;
mod etcd;
mod folder;
mod linked;
mod location;
#[cfg(feature = "in-memory")]
mod memory;
mod objects;
mod patient;
mod search;
mod slots;
#[cfg(feature = "test-server")]
mod test_server;

pub use access::Access;
#[cfg(feature = "in-memory")]
pub use as_folder::AsFolder;
pub use async_trait::async_trait;
pub use conditions::{Purpose, Removal, check_conditions, check_largest};
pub use error::{StoreError, StoreErrorKind};
pub use etcd::{Etcd, EtcdSlots};
pub use folder::{Folder, FolderSlots};
pub use linked::{LinkedSlots, Reply, Service, slot_name};
pub use location::{BucketUrl, EtcdUrl, Location, LocationError, Provider};
#[cfg(feature = "in-memory")]
pub use memory::{Faults, MemoryStore, Reach};
pub use objects::{Creation, Objects, Room, check_name};
pub use patient::Patient;
pub use search::Search;
pub use slots::{Claim, MAX_SLOT_BYTES, Place, Sighting, Slots};
#[cfg(feature = "test-server")]
pub use test_server::{EtcdCluster, S3Server};
