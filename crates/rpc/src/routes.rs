//! Every route of the members' port, and who may call it.
//!
//! [`Server`](crate::Server) checks each request against this table before any handler runs: 404
//! for a method and path that are not here, 403 for a caller that is not listed. A handler needs no
//! check of its caller's role. A proof server's public port is open to all, and is not listed.

use std::fmt::{self, Display, Write};

use http::Method;

use crate::refusal::Refusal;
use crate::roster::{ADMIN, APPROVER, BACKUP, DESK, MONITOR, Member, Role, Roster};

/// A set of the kinds of caller in [`CALLER_NAMES`], one bit each.
type Callers = u16;

const CALLER_NAMES: [&str; 13] = [
    "ledger",
    "worker",
    "relay",
    "prover",
    "open-auditor",
    "blind-auditor",
    "exchange",
    MONITOR,
    BACKUP,
    DESK,
    ADMIN,
    APPROVER,
    "keeper",
];
const LEDGER: Callers = 1;
const WORKER: Callers = 1 << 1;
const RELAY: Callers = 1 << 2;
const PROVER: Callers = 1 << 3;
const OPEN_AUDITOR: Callers = 1 << 4;
const BLIND_AUDITOR: Callers = 1 << 5;
const EXCHANGE: Callers = 1 << 6;
const MONITOR_KEY: Callers = 1 << 7;
const BACKUP_KEY: Callers = 1 << 8;
const DESK_KEY: Callers = 1 << 9;
const ADMIN_KEY: Callers = 1 << 10;
const APPROVER_KEY: Callers = 1 << 11;
const KEEPER: Callers = 1 << 12;

const AUDITORS: Callers = OPEN_AUDITOR | BLIND_AUDITOR;
const FEED_SERVERS: Callers = LEDGER | RELAY;
/// All but the keeper, which reads only the store and who the members are.
const ROLES: Callers = FEED_SERVERS | WORKER | PROVER | AUDITORS | EXCHANGE;
const FEED_READERS: Callers = ROLES | BACKUP_KEY;
/// Who may learn tags, assets and amounts.
const OPEN_READERS: Callers = FEED_READERS & !BLIND_AUDITOR;

/// The port that a request came to, where that changes who may call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PortKind {
    Usual,
    Worker,
}

/// When a route is open to fewer callers than usual.
#[derive(Clone, Copy)]
enum When {
    OpenForm,
    OnWorker,
}

struct Row {
    route: Route,
    method: Method,
    path: &'static str,
    callers: Callers,
    narrower: &'static [(When, Callers)],
    purpose: &'static str,
}

macro_rules! routes {
    ($(
        #[doc = $purpose:literal]
        $name:ident: $method:ident $path:literal => $callers:expr $(, $when:ident => $fewer:expr)*;
    )*) => {
        /// A method and path of the members' port.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Route {$(#[doc = $purpose] $name,)*}

        static TABLE: &[Row] = &[$(Row {
            route: Route::$name,
            method: Method::$method,
            path: $path,
            callers: $callers,
            narrower: &[$((When::$when, $fewer)),*],
            purpose: $purpose,
        },)*];
    };
}

routes! {
    /// The newest sealed batch that a ledger node knows of
    Seal: GET "/v1/seal" => FEED_READERS | DESK_KEY;
    /// A ledger node's mandate for the caller's key to sign statements
    Mandate: GET "/v1/mandate" => PROVER | DESK_KEY;
    /// Some accounts' proof keys, with their certificates
    Credentials: POST "/v1/credentials" => DESK_KEY;
    /// The keys that check links' tokens, up to a week ahead
    LinkKeys: GET "/v1/link-keys" => PROVER;
    /// A token for other assets of the same account
    Token: POST "/v1/tokens" => PROVER;

    /// A ticket to submit with, from the leader
    Ticket: POST "/v1/ticket" => EXCHANGE | ADMIN_KEY;
    /// Submits a batch as its rows come
    SubmitFrames: POST "/v1/batches" => EXCHANGE;
    /// Submits a whole batch
    Submit: POST "/v1/submit" => EXCHANGE;
    /// Submits a batch as a file
    SubmitFile: PUT "/v1/batches/{id}" => EXCHANGE;
    /// A file that the exchange gave another ledger node, for the leader
    PassedFile: PUT "/v1/passed-batches/{id}" => LEDGER;
    /// Settles whether a batch was saved
    Outcome: POST "/v1/outcome" => EXCHANGE;
    /// The last saved id and the newest saved note, from the leader
    LastNote: GET "/v1/note" => EXCHANGE;
    /// Tells the leader why the exchange sends no batch
    Stopped: POST "/v1/stopped" => EXCHANGE;
    /// Lets one batch pass the limits, or withdraws that, from the leader
    Approve: POST "/v1/approvals" => APPROVER_KEY;
    /// Hands over to another signing key
    SigningKey: POST "/v1/signing-key" => ADMIN_KEY;
    /// Raises the most rows in a batch
    MaxRows: POST "/v1/max-rows" => ADMIN_KEY;
    /// Takes a ledger node out of the voters
    RemoveLedgerNode: POST "/v1/remove-ledger-node" => ADMIN_KEY;
    /// Sets the retention, or pins or unpins a batch
    Retention: POST "/v1/retention" => ADMIN_KEY;
    /// Says that a backup has finished
    BackedUp: POST "/v1/backed-up" => EXCHANGE | BACKUP_KEY;

    /// The process is alive
    Health: GET "/healthz" => ROLES | KEEPER | MONITOR_KEY | ADMIN_KEY;
    /// The node is ready for work
    Readiness: GET "/readyz" => ROLES | KEEPER | MONITOR_KEY;
    /// Prometheus metrics
    Metrics: GET "/metrics" => EXCHANGE | MONITOR_KEY;
    /// When recent batches reached each stage on the node
    Trace: GET "/v1/trace" => EXCHANGE | MONITOR_KEY;
    /// The node's state and newest batch
    Status: GET "/v1/status" => ROLES | KEEPER | MONITOR_KEY | BACKUP_KEY | DESK_KEY | ADMIN_KEY | APPROVER_KEY;
    /// The signed roster, if it is later than the caller's
    Roster: GET "/v1/roster" => ROLES | KEEPER | MONITOR_KEY | BACKUP_KEY;
    /// Offers a signed roster
    OfferRoster: POST "/v1/roster" => ROLES | KEEPER;
    /// Control records, from a number on. Auditors get them without the limits
    Records: GET "/v1/control" => ROLES | KEEPER | MONITOR_KEY | BACKUP_KEY | APPROVER_KEY;
    /// Offers signed control records
    OfferRecords: POST "/v1/control" => EXCHANGE;
    /// Has a ledger node claim a signed control record's number in the anchor
    ProposeRecord: POST "/v1/control-proposal" => EXCHANGE;
    /// Records that shut keys out, and that the anchor has yet to order
    ShutOuts: GET "/v1/shut-outs" => ROLES | MONITOR_KEY | BACKUP_KEY;
    /// Offers one of those
    OfferShutOut: POST "/v1/shut-outs" => ROLES & !AUDITORS;
    /// Has a server make its next TLS key, and gives the public half
    NextKey: POST "/v1/keys/next" => ADMIN_KEY;
    /// Gives a server the certificate of its next key, which it then uses
    Certificate: POST "/v1/keys/certificate" => ADMIN_KEY;
    /// Gives a ledger node the next signing key, which the one in force has signed for
    NextSigningKey: POST "/v1/keys/signing" => ADMIN_KEY;
    /// Redeems a one-time token at a ledger node. It is for a machine that is no member yet
    Join: POST "/v1/join" => 0;
    /// Has the leader log the limits of its newest control record
    LogRules: POST "/v1/control-logging" => EXCHANGE;

    /// The newest header and its slice table
    Head: GET "/v1/head" => FEED_READERS | DESK_KEY;
    /// A stream of the newest headers
    Heads: GET "/v1/heads" => ROLES;
    /// The newest published batch, as a relay learns it from the ledger nodes
    Newest: GET "/v1/newest" => ROLES | DESK_KEY;
    /// A run of signed headers
    Headers: GET "/v1/headers" => FEED_READERS | DESK_KEY;
    /// The headers at which the signing key changed
    Handovers: GET "/v1/handovers" => FEED_READERS | DESK_KEY;
    /// A batch's header and slice table
    Batch: GET "/v1/batches/{batch}" => FEED_READERS;
    /// One slice of a batch's delta
    BatchSlice: GET "/v1/batches/{batch}/{form}/{slice}" => FEED_READERS, OpenForm => OPEN_READERS;
    /// A stream of deltas
    Stream: GET "/v1/stream/{form}" => FEED_READERS, OpenForm => OPEN_READERS;
    /// A snapshot of one slice. With `near`, from the store
    Piece: GET "/v1/pieces/{form}/{slice}" => FEED_READERS, OpenForm => OPEN_READERS,
        OnWorker => FEED_SERVERS | WORKER | EXCHANGE | BACKUP_KEY;
    /// The asset list
    Assets: GET "/v1/assets/{count}" => OPEN_READERS | DESK_KEY;
    /// Which batches' deltas are in its cache
    Deltas: GET "/v1/deltas" => ROLES;

    /// A range of one of the history's objects
    StoredObject: GET "/v1/store/object" => OPEN_READERS | DESK_KEY;
    /// Several small ranges of the history's objects
    StoredRanges: POST "/v1/store/ranges" => OPEN_READERS | DESK_KEY;
    /// A page of the names of the history's objects
    StoredNames: GET "/v1/store/names" => OPEN_READERS | DESK_KEY;
    /// The number of a recent edition of the history's policy
    StoredEdition: GET "/v1/store/edition" => OPEN_READERS | DESK_KEY;

    /// A stream of cosignatures
    Cosignatures: GET "/v1/cosignatures" => ROLES;
    /// A batch's cosignatures
    BatchCosignatures: GET "/v1/cosignatures/{batch}" => ROLES | DESK_KEY;
    /// Delivers cosignatures
    PostCosignatures: POST "/v1/cosignatures" => AUDITORS;
    /// The batches that lack an auditor's cosignature
    Uncosigned: GET "/v1/uncosigned/{form}/{key}" => ROLES;
    /// The cosignatures that are due to go to the store
    UnstoredCosignatures: GET "/v1/unstored-cosignatures" => LEDGER;
    /// How long the last batches took to be cosigned
    Recent: GET "/v1/recent" => EXCHANGE | MONITOR_KEY;
    /// Each auditor's last report
    Reports: GET "/v1/reports" => ROLES | MONITOR_KEY;
    /// Delivers an auditor's report
    PostReport: POST "/v1/reports" => AUDITORS;
    /// The names of the evidence that is kept
    EvidenceNames: GET "/v1/evidence" => FEED_SERVERS | EXCHANGE;
    /// One file of evidence, which may hold open records
    Evidence: GET "/v1/evidence/{name}" => FEED_SERVERS | EXCHANGE;
    /// Evidence against the ledger that holds, and that the caller may see
    RelayEvidence: GET "/v1/contradiction" => AUDITORS;
    /// Delivers evidence against the ledger
    PostEvidence: POST "/v1/evidence" => AUDITORS | PROVER;

    /// The batches that are held, or that a replay is best begun from
    Pins: GET "/v1/pins" => OPEN_AUDITOR | EXCHANGE;
    /// A kept batch's header, slice table, assets and cosignatures
    Pin: GET "/v1/pins/{batch}" => OPEN_AUDITOR | EXCHANGE;
    /// One slice of a kept batch
    PinSlice: GET "/v1/pins/{batch}/{slice}" => OPEN_AUDITOR | EXCHANGE;
    /// Whether a proof server answers for a pinned batch from its own disk
    Served: GET "/v1/served/{batch}" => EXCHANGE;
    /// Each asset's sum over a proof server's slices, at its latest batches
    Totals: GET "/v1/totals" => EXCHANGE | DESK_KEY;
    /// Which batches are in a proof server's own tree
    Held: GET "/v1/held" => EXCHANGE;
    /// The header, slice table and assets of one of those
    HeldBatch: GET "/v1/held/{batch}" => EXCHANGE;
    /// One slice's entries at that batch, for `restore`
    HeldEntries: GET "/v1/held-entries/{batch}/{slice}" => EXCHANGE;
    /// What that batch changed in one slice, for `restore`
    HeldChanges: GET "/v1/held-changes/{batch}/{slice}" => EXCHANGE;
    /// A connection for the parts of proofs that another proof server holds
    Shares: GET "/v1/shares" => PROVER;

    /// A stream of the header hashes that a ledger node computes
    Results: GET "/v1/results" => LEDGER;
    /// Whether a feed server has room for more batches, which cosignatures await the store, and whom a ledger node cannot reach
    Standby: GET "/v1/standby" => EXCHANGE;
    /// A ledger node's wall clock
    Clock: GET "/v1/clock" => LEDGER | PROVER | EXCHANGE;
    /// How long ago a ledger node applied a fence
    FenceAge: POST "/v1/fence-age" => LEDGER;
    /// Has a ledger node hold its copy of the pins and the retention against the store's
    Promises: POST "/v1/promises" => LEDGER;
    /// Has a keeper make or check some paths of a block or snapshot
    KeeperShare: POST "/v1/keeper/share" => LEDGER;
    /// A connection to a worker, which takes it from its own head alone
    Work: GET "/v1/work" => LEDGER;
    /// A worker's cell hashes at a recent batch
    Cells: GET "/v1/cells/{batch}" => LEDGER;
    /// A slice's blinder at a published batch
    Blinder: GET "/v1/blinders/{batch}/{slice}" => WORKER;
    /// A connection for Raft's replication or pings
    RaftStream: GET "/v1/raft/{stream}" => LEDGER;
    /// One Raft message, such as a vote
    RaftMessage: POST "/v1/raft/{message}" => LEDGER;

    /// The newest header that a follower has seen, for the rollback check
    Seen: GET "/v1/seen" => ROLES;
    /// The headers that a ledger node has been shown, for the rollback check
    RollbackAnswer: POST "/v1/witnesses/testimony" => LEDGER;
    /// Delivers the header that halted the caller
    Contradiction: POST "/v1/witnesses/contradiction" => LEDGER;
    /// Names members that the rollback check need not wait for
    Dismiss: POST "/v1/witnesses/dismiss" => ADMIN_KEY;
    /// How far a ledger node's log reaches, and who votes in it
    LogSummary: GET "/v1/succession" => EXCHANGE;
    /// Has a ledger node go on without a lost majority, once `restore` has marked the anchor
    Succession: POST "/v1/succession" => ADMIN_KEY;
}

/// What stands for a path's `{parameters}`, in order. Those that a route lacks are empty.
pub type Params<'a> = [&'a str; 3];

impl Route {
    /// The route of a request, or 404. Allocates nothing when there is one.
    pub fn find<'a>(method: &Method, path: &'a str) -> Result<(Self, Params<'a>), Refusal> {
        let mut rows = TABLE.iter().filter(|row| row.method == method);
        let found = rows.find_map(|row| Some((row.route, params(row.path, path)?)));
        found.ok_or_else(Refusal::no_route)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        TABLE.iter().map(|row| row.route)
    }

    pub fn method(self) -> Method {
        self.row().method.clone()
    }

    /// The path, with its `{parameters}` if it has any.
    pub const fn path(self) -> &'static str {
        self.row().path
    }

    /// The path, with `params` filled in.
    pub fn with(self, params: &[&dyn Display]) -> String {
        let (mut path, mut rest) = (String::new(), self.path());
        for param in params {
            let (before, after) = rest.split_once('{').expect("a value for each parameter");
            write!(path, "{before}{param}").expect("a string takes any text");
            rest = after.split_once('}').expect("the table's braces are paired").1;
        }
        assert!(rest.is_empty() || params.is_empty(), "{} needs more values", self.path());
        path + rest
    }

    /// The whole table, in Markdown.
    pub fn table() -> impl Display {
        Markdown
    }

    /// Refuses with 403 unless `caller` may call this route.
    pub fn admit(
        self,
        params: Params,
        port: PortKind,
        caller: &Member,
        roster: &Roster,
    ) -> Result<(), Refusal> {
        let applies = |(when, _): &&(When, Callers)| match when {
            When::OpenForm => params.contains(&"open"),
            When::OnWorker => port == PortKind::Worker,
        };
        let narrower = self.row().narrower.iter().filter(applies);
        let callers = narrower.fold(self.row().callers, |callers, (_, fewer)| callers & fewer);
        match kind_of(caller) {
            kind if kind & callers != 0 => Ok(()),
            EXCHANGE if callers == ADMIN_KEY => match roster.has_admin() {
                true => Err(Refusal::forbidden(format!(
                    "the exchange's key only submits and asks: this needs the key in {ADMIN}/"
                ))),
                false => Ok(()),
            },
            MONITOR_KEY | BACKUP_KEY | DESK_KEY | ADMIN_KEY | APPROVER_KEY => {
                Err(Refusal::forbidden(format!("the {}'s key may not do this", caller.name)))
            }
            _ => Err(Refusal::forbidden(format!("the role {} may not do this", caller.role))),
        }
    }

    const fn row(self) -> &'static Row {
        &TABLE[self as usize]
    }
}

/// In the table, a path's parameters are always its last segments.
fn params<'a>(pattern: &str, path: &'a str) -> Option<Params<'a>> {
    let mut params = Params::default();
    let Some((prefix, names)) = pattern.split_once('{') else {
        return (pattern == path).then_some(params);
    };
    let mut values = path.strip_prefix(prefix)?.split('/');
    for (param, _name) in params.iter_mut().zip(names.split('/')) {
        *param = values.next()?;
    }
    values.next().is_none().then_some(params)
}

fn kind_of(caller: &Member) -> Callers {
    match (caller.role, caller.name.as_str()) {
        (Role::Ledger, _) => LEDGER,
        (Role::Worker, _) => WORKER,
        (Role::Keeper, _) => KEEPER,
        (Role::Relay, _) => RELAY,
        (Role::Prover, _) => PROVER,
        (Role::OpenAuditor, _) => OPEN_AUDITOR,
        (Role::BlindAuditor, _) => BLIND_AUDITOR,
        (Role::Exchange, MONITOR) => MONITOR_KEY,
        (Role::Exchange, BACKUP) => BACKUP_KEY,
        (Role::Exchange, DESK) => DESK_KEY,
        (Role::Exchange, ADMIN) => ADMIN_KEY,
        (Role::Exchange, APPROVER) => APPROVER_KEY,
        (Role::Exchange, _) => EXCHANGE,
    }
}

struct Markdown;

impl Display for Markdown {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "| Route | Who may call it | Purpose |\n|---|---|---|")?;
        for Row { method, path, callers, narrower, purpose, .. } in TABLE {
            write!(out, "| `{method} {path}` | {}", describe(*callers))?;
            for (when, fewer) in *narrower {
                let when = match when {
                    When::OpenForm => "In the open form",
                    When::OnWorker => "On a worker",
                };
                write!(out, ". {when}: {}", describe(*fewer))?;
            }
            writeln!(out, " |{purpose} |")?;
        }
        Ok(())
    }
}

fn describe(callers: Callers) -> String {
    let names = |set: Callers| {
        let listed = CALLER_NAMES.iter().enumerate().filter(|(bit, _)| set >> bit & 1 == 1);
        Vec::from_iter(listed.map(|(_, name)| *name)).join(", ")
    };
    match CALLER_NAMES.len() - callers.count_ones() as usize {
        0 => "all".into(),
        _ if callers == 0 => "no member".into(),
        1..=4 => format!("all but {}", names(!callers)),
        _ => names(callers),
    }
}
