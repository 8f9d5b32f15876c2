//! Answering for slices that other proof servers hold. The roster gives each its key range.
//! A *share* is the part of a proof that one holder makes.
//!
//! The server that the user asked picks the root, decides `stale`, and checks every share against
//! its own header. So a holder can make an answer late or older, but never wrong or wrongly fresh.
//! A holder answers only from its own slices, so a request takes one hop and cannot loop.

mod holders;
mod link;
mod reach;
mod recent;
mod serving;
pub mod share;

pub use self::holders::Holders;
pub use self::reach::Reach;
pub use self::recent::{Leeway, prove};
pub use self::serving::serve as serve_shares;
