//! The two forms in which users ask and are answered.

use rootbook_protocol::{Encoded, ProofAnswer, ProofRequest, Strict, Token, UserRequest};
use rootbook_rpc::header::HeaderName;
use rootbook_rpc::{Refusal, Request, Response, reply};

use crate::prover::attestations::Attestation;
use crate::prover::gate::OwnedPass;

/// What an answer under the newest cosigned root says besides.
#[derive(Clone, Copy)]
pub struct Lag {
    /// How many later batches this server has. If there are any, the answer is stale.
    pub behind: u64,
    /// Whether no later root existed when the request came. A busy ledger often makes one during the
    /// wait for cosignatures, which need not alarm the user.
    pub was_newest: bool,
}

#[derive(Clone, Copy)]
pub enum Format {
    Binary,
    Json,
}

impl Format {
    pub fn named_by(request: &Request, name: HeaderName) -> Self {
        let is_binary = request.headers().get(name).is_some_and(|value| value == reply::BINARY);
        if is_binary { Self::Binary } else { Self::Json }
    }

    pub fn decode(self, body: &[u8]) -> Result<(ProofRequest, Option<Token>), Refusal> {
        let sent: UserRequest = match self {
            Self::Binary => UserRequest::decode(body).map_err(Refusal::bad_request)?,
            Self::Json => {
                serde_json::from_slice::<Strict<_>>(body).map_err(Refusal::bad_request)?.0
            }
        };
        let (request, token) = sent.into_parts();
        request.validate().map_err(Refusal::bad_request)?;
        Ok((request, token))
    }

    /// A tag has 32 bytes, and in JSON 64 digits, two quotes and a comma.
    pub fn most_tags_in(self, bytes: u64) -> usize {
        let each = match self {
            Self::Binary => 32,
            Self::Json => 67,
        };
        usize::try_from(bytes / each).unwrap_or(usize::MAX)
    }

    pub fn encode(self, answer: &ProofAnswer) -> Vec<u8> {
        match self {
            Self::Binary => answer.encode(),
            Self::Json => serde_json::to_vec(answer).expect("answers have string keys"),
        }
    }

    pub fn of(self, attestation: &Attestation) -> &[u8] {
        match self {
            Self::Binary => attestation.binary(),
            Self::Json => attestation.json(),
        }
    }

    /// The encoding of a [`rootbook_protocol::AttestedAnswer`]. In JSON the two objects become one.
    pub fn join(self, answer: &ProofAnswer, attestation: &Attestation) -> Vec<u8> {
        let first = self.encode(answer);
        let second = self.of(attestation);
        match self {
            Self::Binary => [&first, second].concat(),
            Self::Json => [&first[..first.len() - 1], b",", &second[1..]].concat(),
        }
    }

    /// Adds to a [joined](Self::join) answer how far it is behind.
    pub fn with_lag(self, mut joined: Vec<u8>, Lag { behind, was_newest }: Lag) -> Vec<u8> {
        match self {
            Self::Binary => joined.extend(behind.to_be_bytes()),
            Self::Json => {
                joined.pop();
                joined.extend(format!(r#","behind":{behind},"was_newest":{was_newest}}}"#).bytes());
            }
        }
        joined
    }

    pub fn reply(self, bytes: Vec<u8>, pass: Option<OwnedPass>) -> Response {
        let content_type = match self {
            Self::Binary => reply::BINARY,
            Self::Json => reply::JSON,
        };
        match pass {
            Some(pass) => reply::typed(content_type, pass.holding(bytes)),
            None => reply::typed(content_type, bytes),
        }
    }
}
