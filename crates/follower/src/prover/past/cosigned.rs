//! What is known of one past header's cosignatures.

use rootbook_protocol::Cosignature;
use rootbook_rpc::Refusal;

#[derive(Clone)]
pub struct Cosigned {
    /// Of exactly one header, and counted by some trust file.
    pub checked: Vec<Cosignature>,
    /// Set if the store may have more, which it could not give.
    pub doubt: Option<Refusal>,
}
