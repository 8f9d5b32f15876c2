//! Where links expire, getting a token that covers what is asked.

use std::ops::ControlFlow::{Break, Continue};

use rootbook_io::Retry;
use rootbook_protocol::{Account, Asset, Token};
use rootbook_rpc::StatusCode;

use super::in_turn::in_turn;
use super::token_source::{TokenIssuer, Tokens};
use super::{FetchError, ProofClient, ProveError, RETRY_PAUSE};

impl ProveError {
    /// The link has expired, has no token, or has one for other entries.
    pub fn is_for_want_of_a_token(&self) -> bool {
        matches!(self.status(), Some(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN))
    }

    pub(super) fn status(&self) -> Option<StatusCode> {
        let Self::Fetch { error: FetchError::Failed(error), .. } = self else { return None };
        error.status()
    }
}

impl ProofClient {
    /// With the token of a user's link. It serves for any asset of that account, until it expires.
    pub fn with_token(self, token: Token) -> Self {
        let servers = self.servers.into_iter().map(|server| server.with_token(token.clone()));
        Self { servers: servers.collect(), tokens: Some(Tokens::Held(token)), ..self }
    }

    /// For the exchange itself. It shows a token only to servers that have asked for one.
    pub fn with_issuer(self, issuer: TokenIssuer) -> Self {
        Self { tokens: Some(Tokens::Issued(issuer)), ..self }
    }

    /// A client that may get past `failure`, or else the failure.
    pub(super) async fn covering(
        &self,
        account: &Account,
        assets: &[Asset],
        failure: ProveError,
    ) -> Result<Self, ProveError> {
        let token = match (&self.tokens, failure.status()) {
            (Some(Tokens::Issued(issuer)), Some(StatusCode::UNAUTHORIZED)) => {
                issuer.issue(account, assets)
            }
            (Some(Tokens::Held(token)), Some(StatusCode::FORBIDDEN)) => {
                self.exchanged(token, assets).await?
            }
            _ => return Err(failure),
        };
        Ok(self.clone().with_token(token))
    }

    async fn exchanged(&self, token: &Token, assets: &[Asset]) -> Result<Token, ProveError> {
        let mut retry = Retry::every(RETRY_PAUSE).within(self.patience);
        loop {
            let mut calls = Vec::new();
            for server in &self.servers {
                calls.push((server, async move {
                    match server.token_for(token, assets).await {
                        Ok(token) => Break(token),
                        Err(error) => {
                            Continue(ProveError::Fetch { url: server.url().into(), error })
                        }
                    }
                }));
            }
            let failures = match in_turn(calls, ProveError::is_for_want_of_a_token).await {
                Break(token) => return Ok(token),
                Continue(failures) => failures,
            };
            let failure = failures.into_iter().max_by_key(ProveError::weight);
            let failure = failure.unwrap_or(ProveError::NoServers);
            if !failure.may_pass(None) || !retry.again().await {
                return Err(failure);
            }
        }
    }
}
