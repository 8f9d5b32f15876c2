//! Where a client's tokens come from.

use std::sync::Arc;

use rootbook_io::Clock;
use rootbook_protocol::{Account, Asset, LedgerId, Secret, Token};

/// Issues tokens with no network. It holds the ledger's secret.
#[derive(Clone)]
pub struct TokenIssuer {
    pub secret: Secret,
    pub ledger: LedgerId,
    pub clock: Arc<dyn Clock>,
}

impl TokenIssuer {
    pub fn issue(&self, account: &Account, assets: &[Asset]) -> Token {
        Token::issue(&self.secret, &self.ledger, self.clock.unix_ms(), account, assets)
    }
}

#[derive(Clone)]
pub(super) enum Tokens {
    Held(Token),
    Issued(TokenIssuer),
}
