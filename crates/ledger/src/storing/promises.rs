//! Makes each ledger node's copy of the pins and the retention count while that node is down.
//!
//! A store that went back lacks what some disks know, and only those can tell. So a command is
//! confirmed only once *most* have it on disk, and most are heard again before each expiry. Any disk
//! may have gone back too, so a process counts only once it has itself heard *every* ledger node.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rootbook_io::Retry;
use rootbook_rpc::{Peer, Refusal, Response, Role, Route, reply};
use rootbook_store::{Command, History, HistoryError};
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// A peer asks the store several times before it answers.
const PEER_PATIENCE: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// What a node says once the store has all that it knew of.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Word {
    edition: u64,
    /// Whether its disk has all that this edition keeps.
    is_saved: bool,
    is_retention_saved: bool,
    has_heard_all: bool,
}

async fn own_word(node: &Node, history: &History) -> Result<Word, HistoryError> {
    // First, so that the edition has all that was heard.
    let has_heard_all = unheard(node).is_empty();
    let kept = history.upheld(&node.host).await?;
    Ok(Word {
        edition: kept.edition,
        is_saved: history.has_saved(&kept.policy).await,
        is_retention_saved: history.has_saved_retention(&kept.policy).await,
        has_heard_all,
    })
}

fn unheard(node: &Node) -> Vec<String> {
    let peers = node.transport.peers(Role::Ledger);
    node.stored.heard.lock().lacking(peers.iter().map(Peer::name))
}

/// Takes in a peer's word, and gives this node's own.
async fn hear(
    node: &Node,
    history: &History,
    name: &str,
    word: Word,
) -> Result<Word, HistoryError> {
    let own = own_word(node, history).await?;
    // Otherwise the store has gone back since the peer looked.
    if own.edition >= word.edition {
        node.stored.heard.lock().note(name);
    }
    Ok(own)
}

pub async fn answer(
    node: &Node,
    history: &History,
    caller: &str,
    word: Word,
) -> Result<Response, Refusal> {
    Ok(reply::json(&hear(node, history, caller, word).await.map_err(Refusal::unavailable)?))
}

/// Asks the peers until the words so far, with this node's own, are `enough`. Says whether they were.
async fn ask_around(
    node: &Node,
    history: &History,
    enough: impl Fn(&[(String, Word)]) -> bool,
) -> Result<bool, HistoryError> {
    let own = own_word(node, history).await?;
    let ask = |peer: Peer| async move {
        let call = peer.post_json(Route::Promises.path(), &own).repeatable();
        (peer.name().to_owned(), call.timeout(PEER_PATIENCE).json::<Word>().await)
    };
    let peers = node.transport.peers(Role::Ledger).into_iter();
    let mut answers = FuturesUnordered::from_iter(peers.map(ask));
    let mut words = vec![(node.transport.name().to_owned(), own)];
    while !enough(&words) {
        let Some((name, answer)) = answers.next().await else { return Ok(false) };
        let Ok(word) = answer else { continue };
        if !own.has_heard_all {
            hear(node, history, &name, word).await?;
        }
        words.push((name, word));
    }
    Ok(true)
}

fn are_most(node: &Node, words: &[(String, Word)], counts: impl Fn(&Word) -> bool) -> bool {
    let members = node.log.members().borrow().clone();
    let has_said_so = |voter: &&str| words.iter().any(|(name, word)| name == voter && counts(word));
    2 * members.voters().filter(has_said_so).count() > members.voters().count()
}

/// Done at the start, so that a node which dies later holds nothing up.
pub async fn hear_all(node: &Node, history: &History) {
    let mut retry = Retry::doubling(FIRST_PAUSE, LONGEST_PAUSE);
    while ask_around(node, history, |_| unheard(node).is_empty()).await != Ok(true) {
        retry.pause().await;
    }
}

/// Succeeds once most ledger nodes have on disk what `command` has made this `edition` keep.
pub async fn spread(
    node: &Node,
    history: &History,
    command: &Command,
    edition: u64,
) -> Result<(), Refusal> {
    let is_saved: fn(&Word) -> bool = match command {
        Command::Hold { .. } | Command::Serve(_) => |word| word.is_saved,
        // A shorter one may be the way to room for the pins.
        Command::Keep { .. } => |word| word.is_retention_saved,
        _ => return Ok(()),
    };
    let has_it = |word: &Word| is_saved(word) && word.edition >= edition;
    match ask_around(node, history, |words| are_most(node, words, has_it)).await {
        Ok(true) => Ok(()),
        Ok(false) => Err(Refusal::unavailable(
            "the store has the change, but most ledger nodes are silent or cannot save a copy of it",
        )),
        Err(failure) => Err(Refusal::unavailable(failure)),
    }
}

/// Succeeds once the store has every pin and retention that was confirmed.
pub async fn gather(node: &Node, history: &History) -> Result<(), HistoryError> {
    let are_all = |words: &[_]| words.len() > node.transport.peers(Role::Ledger).len();
    let enough = |words: &[_]| {
        are_most(node, words, |word| word.has_heard_all)
            || (are_all(words) && unheard(node).is_empty())
    };
    if ask_around(node, history, enough).await? {
        return Ok(());
    }
    node.stored.heard.lock().is_awaited = true;
    let most = || "nothing expires until more ledger nodes answer".into();
    Err(HistoryError::Unheard(trouble(node).unwrap_or_else(most)))
}

/// Says so if an expiry waits for a ledger node.
pub fn trouble(node: &Node) -> Option<String> {
    let is_awaited = node.stored.heard.lock().is_awaited;
    let names = is_awaited.then(|| unheard(node)).filter(|names| !names.is_empty())?;
    Some(format!(
        "nothing expires until {} is back or removed, since it may know of a pin that the store has lost",
        names.join(" and ")
    ))
}
