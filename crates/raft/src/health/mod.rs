//! What a node measures of its links, its disk and its processor. Elections and transfers of the
//! lead go by it, and safety never does.

mod costs;
pub mod disk_waits;
mod distances;
mod links;
pub mod lives;
pub mod pings;
mod recent;

pub use self::costs::Costs;
pub use self::disk_waits::{DiskWait, DiskWaits};
pub use self::distances::{Distances, SubmitterRoundTrips};
pub use self::links::Links;
