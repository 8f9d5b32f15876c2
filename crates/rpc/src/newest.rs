//! Which batch is the newest. No one node knows: it may be cut off, and not have noticed.
//!
//! A batch is published when a majority of ledger nodes has logged its seal, and any two majorities
//! share a node. So the seals of a majority bound what was published, and a node that holds a batch
//! as late as that bound holds the newest.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select_ok};
use futures::{StreamExt, stream};
use http::{HeaderMap, HeaderValue};
use rootbook_io::{Knowledge, reached};
use rootbook_protocol::BatchNumber;
use tokio::time::sleep;

use crate::{Call, CallError, NodeStatus, Peer, Role, Route, State, Transport};

/// Time enough for a change of leader.
pub const PATIENCE: Duration = Duration::from_secs(5);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
#[error("the newest batch is not known: {0}")]
pub struct NotKnown(String);

/// What one ledger node has said since the question was put.
#[derive(Clone, Copy, Debug)]
struct SealAnswer {
    /// Its log has no seal for a later batch.
    sealed: BatchNumber,
    /// Its newest batch, if it is `ready`. Until then the ledger may be running from old disks.
    published: Knowledge<BatchNumber>,
}

/// A published batch that is no older than any published before this call.
pub async fn newest(transport: &Transport, patience: Duration) -> Result<BatchNumber, NotKnown> {
    let (roster, relays) = (transport.roster(), transport.peers(Role::Relay));
    let is_auditor = roster.named(transport.name()).is_some_and(|own| own.role.is_auditor());
    if !is_auditor || relays.is_empty() {
        return from_ledger_nodes(transport, patience).await;
    }
    // An outside auditor may have no way to the ledger nodes.
    let through = relays.into_iter().map(|relay| {
        let call = relay.get(Route::Newest.path()).timeout(PATIENCE + ANSWER_TIMEOUT).json();
        Either::Left(async move {
            call.await.map_err(|error| NotKnown(format!("{}: {error}", relay.name())))
        })
    });
    let ways = through.chain([Either::Right(from_ledger_nodes(transport, patience))]);
    Ok(select_ok(ways.map(Box::pin)).await?.0)
}

/// In the answer of a ledger node whose voters are not those that [`seal_path`] named: its own, with
/// commas between.
pub const VOTERS_HEADER: &str = "rootbook-voters";

/// Where to ask a ledger node for its newest seal, to count a majority of `nodes`.
///
/// The asker's roster may be old. A node whose own voters are others first has a leader confirm its log.
pub fn seal_path<'a>(nodes: impl Iterator<Item = &'a str>) -> String {
    format!("{}?among={}", Route::Seal.path(), Vec::from_iter(BTreeSet::from_iter(nodes)).join(","))
}

/// In a call for a seal: the edition of the caller's roster, if it keeps track of that.
pub const EDITION_HEADER: &str = "rootbook-roster-edition";

/// In a call for a seal: which nodes are to look at an anchor outside before they answer. Without it,
/// [all](Lookers::All) do.
pub const LOOKERS_HEADER: &str = "rootbook-lookers";
/// In the answer, a [`Look`].
pub const LOOK_HEADER: &str = "rootbook-look";

/// In the answer: the node's [`LookAllowance`], in milliseconds.
pub const ALLOWANCE_HEADER: &str = "rootbook-look-allowance-ms";

/// What to add to each wait for a look, given how slow the anchor has lately been. A fixed, long wait
/// would hold up every proof when a quick anchor dies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LookAllowance(pub Duration);

impl LookAllowance {
    /// Clients give up a proof server after this long.
    pub const MOST: Self = Self(Duration::from_secs(3));

    /// A look may take several reads in turn, and first waits for a write.
    pub fn for_reads_of(time: Duration) -> Self {
        Self(4 * time).min(Self::MOST)
    }

    pub fn header_value(self) -> HeaderValue {
        (self.0.as_millis() as u64).into()
    }

    /// Releases up to 0.4.0 say none.
    pub fn said_in(answer: &HeaderMap) -> Option<Self> {
        let ms = answer.get(ALLOWANCE_HEADER)?.to_str().ok()?.parse().ok()?;
        Some(Self(Duration::from_millis(ms)).min(Self::MOST))
    }
}

/// A majority's seals need one look beside them, since resumed machines can be a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookers {
    All,
    /// And any node that knows of none.
    Leader,
    /// The call only keeps its connection open.
    None,
}

impl Lookers {
    pub fn name(self) -> &'static str {
        match self {
            Self::All => "all",
            Self::Leader => "leader",
            Self::None => "none",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::All, Self::Leader, Self::None].into_iter().find(|it| it.name() == name)
    }
}

/// Whether a seal also bounds what the anchor held when the call came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// It does, by the node's own look or a peer's.
    Taken,
    /// It does, and the node leads.
    TakenAsLeader,
    Skipped,
}

impl Look {
    pub fn name(self) -> &'static str {
        match self {
            Self::Taken => "taken",
            Self::TakenAsLeader => "taken-as-leader",
            Self::Skipped => "skipped",
        }
    }

    /// A node that knows nothing of [`Lookers`] always looks.
    pub fn said_in(answer: &HeaderMap) -> Self {
        let Some(said) = answer.get(LOOK_HEADER) else { return Self::Taken };
        let taken = [Self::Taken, Self::TakenAsLeader].into_iter().find(|it| said == it.name());
        taken.unwrap_or(Self::Skipped)
    }
}

/// An old roster may lead the asker to a machine that `move` has replaced, and so to a false majority.
/// A node with a later roster therefore has a leader confirm its log too.
pub fn ask_for_seal(asker: &Transport, node: &Peer, seal_path: &str) -> Call {
    let (call, roster) = (node.get(seal_path), asker.roster_sync());
    match roster.text() {
        Some(_) => call.header(EDITION_HEADER, roster.edition().to_string()),
        None => call,
    }
}

async fn from_ledger_nodes(
    transport: &Transport,
    patience: Duration,
) -> Result<BatchNumber, NotKnown> {
    let nodes = transport.peers(Role::Ledger);
    let path = &seal_path(nodes.iter().map(Peer::name));
    let keep_asking = |(place, node): (usize, Peer)| {
        Box::pin(stream::unfold((node, Duration::ZERO), move |(node, pause)| async move {
            sleep(pause).await;
            Some(((place, ask(transport, &node, path).await), (node, RETRY_PAUSE)))
        }))
    };
    let answers = stream::select_all(nodes.iter().cloned().enumerate().map(keep_asking));
    let mut answers = pin!(answers.take_until(sleep(patience)));
    let mut known = vec![Knowledge::<SealAnswer>::Unknown; nodes.len()];
    while let Some((place, answer)) = answers.next().await {
        let Ok(mut said) = answer else { continue };
        // An earlier bound still holds. Under load, a fresh one would always be a batch ahead.
        if let Knowledge::Has(earlier) = known[place] {
            said.sealed = said.sealed.min(earlier.sealed);
        }
        known[place] = Knowledge::Has(said);
        if let Knowledge::Has(batch) = decide(&known) {
            return Ok(batch);
        }
    }
    reached!("newest: no majority of ledger nodes confirms it");
    let silent = nodes.iter().zip(&known).filter(|(_, said)| !matches!(said, Knowledge::Has(_)));
    let silent = Vec::from_iter(silent.map(|(node, _)| node.name()));
    Err(NotKnown(if silent.len() == nodes.len() {
        "no ledger node answers, or each is joining or has halted".into()
    } else if 2 * silent.len() >= nodes.len() {
        format!("it takes most ledger nodes, and there is no word from {}", silent.join(", "))
    } else {
        "no ledger node that answers is ready, with the last batch that was sealed. `rootbook status` says why".into()
    }))
}

async fn ask(asker: &Transport, node: &Peer, seal_path: &str) -> Result<SealAnswer, CallError> {
    let seal = ask_for_seal(asker, node, seal_path)
        .timeout(ANSWER_TIMEOUT)
        .bytes(size_of::<u64>())
        .await?;
    let seal = seal[..].try_into().map_err(|_| CallError::Malformed("a seal is 8 bytes".into()))?;
    let sealed = BatchNumber::from_be_bytes(seal);
    let published = match node.get(Route::Status.path()).timeout(ANSWER_TIMEOUT).json().await? {
        NodeStatus { state: State::Ready, batch: Some(batch), .. } => Knowledge::Has(batch),
        _ => Knowledge::Unknown,
    };
    Ok(SealAnswer { sealed, published })
}

/// `known` has a place for every ledger node.
fn decide(known: &[Knowledge<SealAnswer>]) -> Knowledge<BatchNumber> {
    let heard = || known.iter().filter_map(|said| has(*said));
    let Some(batch) = heard().filter_map(|said| has(said.published)).max() else {
        return Knowledge::Unknown;
    };
    let agreeing = heard().filter(|said| said.sealed <= batch).count();
    if 2 * agreeing > known.len() { Knowledge::Has(batch) } else { Knowledge::Unknown }
}

/// Only for counting towards a majority, where an unknown answer counts against.
fn has<T>(knowledge: Knowledge<T>) -> Option<T> {
    match knowledge {
        Knowledge::Has(found) => Some(found),
        Knowledge::HasNone | Knowledge::Unknown => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every way in which `count` nodes can answer while batch 1 is the newest, and 2 is not sealed
    /// or is sealed too few times.
    fn worlds(count: u32) -> impl Iterator<Item = Vec<Knowledge<SealAnswer>>> {
        let published = [Knowledge::Unknown, Knowledge::Has(0), Knowledge::Has(1)];
        let known = (0..=2).flat_map(|sealed| {
            published.map(|published| SealAnswer {
                sealed: BatchNumber(sealed),
                published: published.map(BatchNumber),
            })
        });
        let known = Vec::from_iter(known);
        let world = move |number: usize| {
            let said = |place| known[number / known.len().pow(place) % known.len()];
            Vec::from_iter((0..count).map(said))
        };
        let is_published = |world: &Vec<SealAnswer>| {
            2 * world.iter().filter(|it| it.sealed >= 1).count() > world.len()
        };
        let worlds = (0..9_usize.pow(count)).map(world).filter(is_published);
        worlds.map(|world| world.into_iter().map(Knowledge::Has).collect())
    }

    #[test]
    fn no_silence_makes_an_older_batch_the_newest_or_ends_a_wait() {
        for count in [1, 3, 4, 5] {
            let mut decided = 0;
            for world in worlds(count) {
                let is_known = decide(&world) != Knowledge::Unknown;
                decided += usize::from(is_known);
                for silent in 0..1 << count {
                    let mut heard = world.clone();
                    let places = (0..heard.len()).filter(|place| silent >> place & 1 == 1);
                    places.for_each(|place| heard[place] = Knowledge::Unknown);
                    match decide(&heard) {
                        Knowledge::Unknown => {}
                        answer => assert!(
                            is_known && answer == Knowledge::Has(BatchNumber(1)),
                            "{heard:?}"
                        ),
                    }
                }
            }
            assert!(decided > 0);
        }
    }

    #[test]
    fn a_deposed_leaders_seal_holds_nothing_up() {
        let said =
            |sealed, batch| Knowledge::Has(SealAnswer { sealed, published: Knowledge::Has(batch) });
        assert_eq!(
            decide(&[
                said(BatchNumber(9), BatchNumber(6)),
                said(BatchNumber(7), BatchNumber(7)),
                said(BatchNumber(7), BatchNumber(6))
            ]),
            Knowledge::Has(BatchNumber(7))
        );
    }
}
