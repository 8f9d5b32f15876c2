//! A node that does not lead passes a file on, and gives the leader's answer. A redirect would not do:
//! curl takes one that it was not told to follow for a success.
//!
//! This gives a ledger node no new power, since it can already append to the others' logs.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use rootbook_protocol::Digest;
use rootbook_rpc::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderMap, USER_AGENT};
use rootbook_rpc::{self as rpc, Body, BodyReader, CallError, Caller, Method, PortKind};
use rootbook_rpc::{Refusal, Response, Route, StatusCode, reply};
use rootbook_submit::api::{FLOWS_HEADER, SEEN_HEADER, TIME_HEADER};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::leader::requests::header;
use crate::leader::term::busy;
use crate::node::Node;

/// The key that the exchange called with, in hex.
const CALLER_HEADER: &str = "rootbook-caller";
/// How long a leader may take no bytes, or give no answer to the whole file.
const LEADER_PATIENCE: Duration = Duration::from_secs(60);
/// Longer than any body may take.
const CALL_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const MOST_ANSWER_BYTES: usize = 64 << 10;

/// A call as it is to be made of the leader.
pub struct Passing {
    leader: String,
    path: String,
    headers: HeaderMap,
}

impl Passing {
    /// `None` unless another node is known to lead.
    pub fn of(node: &Node, caller: &Caller, call: &rpc::Request, id: &str) -> Option<Self> {
        let leader = node.log.status().borrow().leader.clone();
        let leader = leader.filter(|leader| leader != node.transport.name())?;
        let mut headers = HeaderMap::new();
        for (name, value) in call.headers() {
            if [CONTENT_TYPE, USER_AGENT].contains(name)
                || [FLOWS_HEADER, SEEN_HEADER, TIME_HEADER].contains(&name.as_str())
            {
                headers.append(name, value.clone());
            }
        }
        headers.extend(rpc::declared_bytes(call).map(|bytes| (CONTENT_LENGTH, bytes.into())));
        headers.insert(CALLER_HEADER, Digest(caller.key).to_string().parse().ok()?);
        let path = format!("{}?{}", Route::PassedFile.with(&[&id]), call.uri().query()?);
        Some(Self { leader, path, headers })
    }

    pub async fn send(self, node: &Node, body: &mut BodyReader) -> Result<Response, Refusal> {
        // So that these calls leave connections for the log's.
        let _admission = node.admissions.try_acquire().map_err(|_| busy())?;
        let (parts, queued) = mpsc::channel::<Option<Bytes>>(1);
        // Only the file's own end may end the body. Anything else must break it off.
        let file = stream::try_unfold(queued, async |mut queued| {
            let part = queued.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok::<_, io::Error>(part.map(|part| (part, queued)))
        });
        let leader = node.transport.peer(&self.leader).dedicated();
        let call = leader.request(Method::PUT, &self.path, Body::stream(file));
        let call = self.headers.iter().fold(call, |call, (name, value)| call.header(name, value));
        let answered = async {
            let answer = call.timeout(CALL_TIMEOUT).send_unchecked().await?;
            let (status, json) = (answer.status(), answer.bytes(MOST_ANSWER_BYTES).await?);
            Ok::<_, CallError>((status, json))
        };
        let given_up = async {
            loop {
                let part = body.next().await?;
                let has_ended = part.is_none();
                let sent =
                    timeout(LEADER_PATIENCE, parts.send(part)).await.map_err(|_| undecided())?;
                if has_ended || sent.is_err() {
                    sleep(LEADER_PATIENCE).await;
                    return Err(undecided());
                }
            }
        };
        let mut status = node.log.status();
        let deposed =
            async { drop(status.wait_for(|it| it.leader.as_ref() != Some(&self.leader)).await) };
        tokio::select! {
            biased;
            answered = answered => self.relay(answered.map_err(|_| undecided())?),
            refused = given_up => refused,
            () = deposed => Err(undecided()),
        }
    }

    /// A caller would take these two statuses as final, though they may be about this node's call.
    fn relay(&self, (status, json): (StatusCode, Bytes)) -> Result<Response, Refusal> {
        if let StatusCode::FORBIDDEN | StatusCode::NOT_FOUND = status {
            let (leader, cause) = (&self.leader, Refusal::decode(status, &json).message);
            return Err(Refusal::unavailable(format!(
                "the leader does not take the file from this node ({cause}): send it to {leader}"
            )));
        }
        Ok(reply::with_status(status, reply::typed(reply::JSON, json)))
    }
}

/// The member that `passer` says it was called by, if that may submit by this node's roster, which may
/// be the newer.
pub fn first_caller(node: &Node, passer: &Caller, call: &rpc::Request) -> Result<Caller, Refusal> {
    if node.log.members().borrow().state_of(&passer.name).is_none() {
        return Err(Refusal::forbidden(
            "the node that was called is no longer one of the ledger's",
        ));
    }
    let key = header(call, CALLER_HEADER, |hex| hex.parse::<Digest>().ok())?;
    let caller = key.and_then(|key| node.transport.roster().admit(&key.0));
    let caller =
        caller.ok_or_else(|| Refusal::forbidden("this key is not in the leader's roster"))?;
    Route::SubmitFile.admit(
        Default::default(),
        PortKind::Usual,
        &caller,
        &node.transport.roster(),
    )?;
    Ok(caller.into())
}

pub fn undecided() -> Refusal {
    Refusal::new(StatusCode::GATEWAY_TIMEOUT, "the outcome is not known: send the same call again")
}
