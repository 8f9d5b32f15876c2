//! The rollback check, which keeps a ledger whose disks were put back from signing a batch twice.
//!
//! The log's own recovery covers a minority of old disks. If most are old, no ledger node can tell.
//! So followers, the exchange and the [`store`] act as *witnesses*: they show the newest signed header
//! that they hold. After each start a node reports no result, and serves no follower, until it is *vouched
//! for*: [`check`] has gathered the witnesses' answers, and [`rule`] awaits nobody more. A signed
//! header that its history lacks is a [`contradiction`], and halts every ledger node.
//!
//! The anchor must agree too. One that is outside the ledger's machines also stands in for witnesses
//! that stay silent. A folder may have gone back with the disks, and stands in for nobody.

mod check;
mod contradiction;
mod marks;
mod rejections;
mod routes;
mod rule;
mod shown;
mod store;
mod survey;
mod witnesses;

pub use self::check::rollback_check;
pub use self::contradiction::{contradicts, examine, hear_exchange, spread};
pub use self::marks::{Memory, mark};
pub use self::routes::handle;
pub use self::rule::{Answers, Awaited, Reach, Rule, SILENT_WITNESS_WAIT, STORE, Why};
pub use self::shown::{examine_later_than_the_log, is_witness, note, pass_to_log};
pub use self::survey::Survey;
pub use self::witnesses::Witnesses;
