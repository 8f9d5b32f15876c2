//! HTTP over mutual TLS, with rights by role.
//!
//! A [`Transport`] is one member's way into the cluster. It [listens](Transport::listen) for the
//! other members of the [`Roster`], and calls them through a [`Peer`]. Users, who are not members,
//! reach a [`PublicServer`] through [`Peer::public`]. [`Route`] lists who may call what.
//!
//! - A caller is known by the Ed25519 key that its handshake proves. The roster gives that key's
//!   name and role, and the certificate's own name and signer are ignored.
//! - A server needs a certificate from the cluster's authority, its name in that certificate, and
//!   the key that the roster lists for it.
//! - A new roster closes every connection from or to a member whose key or role it changes.
//!
//! ```no_run
//! # use rootbook_rpc::*;
//! # async fn example(transport: Transport) -> Result<(), Box<dyn std::error::Error>> {
//! # let shutdown = tokio_util::sync::CancellationToken::new();
//! let server = transport.listen().await?;
//! let echo = |_: Caller, request: Request| async move {
//!     Ok(reply::bytes(read_body(request, 1024).await?))
//! };
//! tokio::spawn(server.serve(echo, shutdown));
//!
//! let echoed = transport.peer("ledger-1").post(Route::Submit.path(), "hello").bytes(1024).await?;
//! # Ok(()) }
//! ```

mod backlog;
mod batch_rules;
mod body;
mod call;
mod certificates;
mod connection;
mod control_record;
mod guarded;
mod hang_up;
mod idle;
mod ledger_time;
mod metered;
pub mod newest;
mod peer;
mod pool;
mod public;
mod record_sync;
mod refusal;
pub mod reply;
mod request;
mod revocable;
mod roster;
mod roster_sync;
mod routes;
mod server;
mod slots;
mod status;
mod tls;
mod traces;
mod transport;
mod users;
mod version;
mod vitals;

pub use batch_rules::BatchRules;
pub use body::Body;
pub use call::{Call, CallError, Reply};
pub use certificates::{Authority, CredentialError, Credentials, NodeKey};
pub use connection::{Limits, upgrade};
pub use control_record::{
    ControlRecord, ControlRefusal, HistoryOrder, OrderedKey, Revocation, ShutOut, SignedRecord,
    Signer, UnreadableRecord, Weakening,
};
pub use http::{Method, StatusCode, header};
pub use ledger_time::{ClockReading, ledger_time};
pub use peer::Peer;
pub use public::{Exposure, PublicCertificate, PublicServer};
pub use record_sync::{
    Asked, Counter, LinkTerms, RECORD_PAGE_BYTES, REFUSED_RECORD_HEADER, RecordSync,
};
pub use refusal::Refusal;
pub use request::{BodyReader, declared_bytes, parse, query, read_body, read_json, segments};
pub use roster::{ADMIN, APPROVER, BACKUP, DESK, MONITOR, Member, Part, Role, Roster, RosterError};
pub use roster_sync::{MAX_ROSTER_BYTES, RosterOffer, RosterSync};
pub use routes::{Params, PortKind, Route};
pub use server::{Caller, Server};
pub use status::{Lack, NodeStatus, State};
pub use tls::certificates_in;
pub use traces::MOST_NOTES;
pub use transport::Transport;
pub use users::User;
pub use version::{set_commit, version};
pub use vitals::{Answering, Probe, Vitals};

pub type Request = http::Request<hyper::body::Incoming>;
pub type Response = http::Response<Body>;
