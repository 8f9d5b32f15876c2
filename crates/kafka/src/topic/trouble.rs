//! Which of the brokers' faults are waited out, and how often each is told.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use krafka::error::{ErrorCode, KrafkaError};
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::warn;

/// How often the same trouble is told.
const TELLING_PERIOD: Duration = Duration::from_secs(60);

/// When each was last told.
#[derive(Default)]
pub(super) struct Troubles(Mutex<HashMap<(String, Option<ErrorCode>), Instant>>);

impl Troubles {
    pub fn tell(&self, subject: &str, error: &KrafkaError) {
        let (mut told, key) = (self.0.lock(), (subject.to_owned(), code_of(error)));
        if told.get(&key).is_none_or(|at| at.elapsed() >= TELLING_PERIOD) {
            told.insert(key, Instant::now());
            warn!("waiting for {subject}: {error}");
        }
    }

    /// Fails if nothing will change until somebody acts.
    pub fn endure(&self, subject: &str, error: KrafkaError) -> Result<()> {
        if code_of(&error) == Some(ErrorCode::TopicAuthorizationFailed) {
            bail!("the brokers deny this user the topic: allow it Read and Describe");
        }
        if matches!(error, KrafkaError::Auth { .. } | KrafkaError::Config { .. })
            || code_of(&error) == Some(ErrorCode::InvalidTopic)
        {
            return Err(anyhow!(error).context(format!("cannot ask {subject}")));
        }
        self.tell(subject, &error);
        Ok(())
    }
}

pub(super) fn code_of(error: &KrafkaError) -> Option<ErrorCode> {
    match error {
        KrafkaError::Broker { code, .. } => Some(*code),
        _ => None,
    }
}

pub(super) fn refusal(code: ErrorCode) -> KrafkaError {
    KrafkaError::Broker { code, message: "the broker refused".into() }
}
