//! etcd as a place for the anchor. These keys are under the URL's prefix:
//!
//! | Key | Holds |
//! |---|---|
//! | `last` | The number of the last slot |
//! | `members`, `other-entries` | What shows that etcd was [made again](rebuilding) |
//! | `slots/NUMBER` | A slot, as a [record](record) |
//! | `objects/NAME` | One of the few objects that stand beside an anchor, likewise |
//! | `parts/KEY#…` | What a record has beyond its first part |

mod client;
mod member;
mod messages;
mod objects;
mod preference;
mod rebuilding;
mod record;
mod slots;

pub use self::client::Etcd;
pub use self::slots::EtcdSlots;
