//! Asking everybody who may hold a header how far the lost ledger had got.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join;
use rootbook_client::status::status;
use rootbook_follower::UNCONFIRMED_FILE;
use rootbook_io::Knowledge;
use rootbook_ledger::{Answers, Awaited, Reach, Rule, Survey, Why};
use rootbook_protocol::{BatchNumber, SignedHeader};
use rootbook_rpc::{NodeStatus, Role, State};

use crate::anchored::AnchoredBatches;
use crate::chain::Chain;
use crate::machine::stopped_followers;
use crate::{Recovery, files};

/// For a follower's answer, and the most that an auditor's report may have aged.
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);

pub struct Witnesses {
    /// Each with who showed it. Their signatures are not checked yet.
    pub headers: Vec<(String, SignedHeader)>,
    /// Batches that were published, though no header comes with the word. Each with whose word.
    pub numbers: Vec<(String, BatchNumber)>,
    /// Of the nodes that answered.
    pub positions: Vec<NodeStatus>,
    /// Those who may know of more, by the rule of a cold start.
    pub awaited: Awaited,
    /// More of those, whose disks here were found empty. Waiting would bring no more from them.
    pub emptied: Awaited,
    /// Likewise, the auditors that cannot say whether a node that was behind has refilled them.
    pub untracked: Awaited,
    pub anchored: AnchoredBatches,
    /// Those whose disks have answered for them.
    pub stopped_relays: Vec<String>,
    /// How far the history has spread. The new nodes wait for followers by that.
    pub reach: Reach,
}

impl Witnesses {
    /// Batch `newest` is at hand. `absent` members are not awaited, and are believed only if
    /// they show a later header that the ledger signed.
    pub async fn gather(
        cluster: &Recovery,
        absent: &BTreeSet<String>,
        newest: BatchNumber,
    ) -> Result<Self> {
        let (transport, seen) = (cluster.transport()?, cluster.seen()?);
        let survey = Survey::take(&transport, ANSWER_PATIENCE, ANSWER_PATIENCE);
        let (
            Survey { mut followers, mut headers, mut numbers, refusing, unconfirmed, untracked },
            status,
        ) = join(survey, status(&transport)).await;
        let stopped = BTreeMap::from_iter(stopped_followers(cluster).await?);
        for (name, &held) in &stopped {
            _ = followers.insert(name.clone(), held);
            if let Knowledge::Has(signed) = held {
                headers.push((name.clone(), signed));
            }
        }
        let renewed = with_new_disks(cluster, &followers, &stopped, &unconfirmed)?;
        let trust = cluster.trust()?;
        let mut keyring = trust.keyring();
        cluster.signing_keys()?.values().for_each(|key| keyring.learn(key.public()));
        // To ask about one that shows such a header would have it named absent, and so disbelieved.
        let is_later_under_another_key =
            |signed: &SignedHeader| signed.header.batch > newest && keyring.check(signed).is_err();
        let is_untracked = |name: &String| {
            matches!(followers.get(name), Some(Knowledge::Has(it)) if !is_later_under_another_key(it))
                && !stopped.contains_key(name)
                && !absent.contains(name)
        };
        let untracked = untracked.into_iter().filter(is_untracked);
        let untracked = Awaited(untracked.map(|name| (name, Why::Untracked)).collect());
        let batch = |signed: SignedHeader| signed.header.batch;
        let is_emptied = |name: &String| matches!(stopped.get(name), Some(Knowledge::HasNone));
        let believed =
            followers.into_iter().filter(|(name, _)| !absent.contains(name) || is_emptied(name));
        let answers = Answers {
            followers: believed.map(|(name, held)| (name, held.map(batch))).collect(),
            unconfirmed,
            // `seen` speaks for no follower, since it may have been put back with the store.
            shown: Knowledge::HasNone,
            silent_ledgers: BTreeSet::new(),
            objections: refusing.into_iter().map(|name| (name, Why::RefusesOurKey)).collect(),
        };
        let rule = Rule {
            roster: &transport.roster(),
            trust: &trust,
            // The disks that knew better are lost, and a backup is behind by its nature.
            reach: Reach::Audited,
            // Every new disk is asked about below.
            former_witnesses: &BTreeSet::new(),
            level: None,
            newest,
            dismissed: absent,
        };
        let is_later = |signed: &_| keyring.check(signed).is_ok_and(|it| it.batch > newest);
        headers.retain(|(name, signed)| !absent.contains(name) || is_later(signed));
        headers.extend(seen.map(|seen| ("the exchange".to_owned(), seen)));
        numbers.retain(|(name, _)| !absent.contains(name));
        let mut positions = status.nodes;
        positions.retain(|node| node.state != State::Down && !absent.contains(&node.name));
        // Once the operator has named the emptied ones, the new nodes need not wait for them too.
        let awaits_no_emptied = |&reach: &Reach| {
            let rule = Rule { reach, dismissed: &BTreeSet::new(), ..rule };
            !rule.awaited(&answers).0.keys().any(is_emptied)
        };
        let reach = [Reach::Audited, Reach::Followed].into_iter().find(awaits_no_emptied);
        let mut awaited = rule.awaited(&answers);
        for (name, why) in renewed.into_iter().filter(|(name, _)| !absent.contains(name)) {
            awaited.0.entry(name).or_insert(why);
        }
        awaited.0.retain(|name, _| !is_emptied(name));
        // Nor does a follower that is level speak for another. It may have stopped early.
        let unnamed = stopped.keys().filter(|name| is_emptied(name) && !absent.contains(*name));
        let emptied = Awaited(unnamed.map(|name| (name.clone(), Why::Empty)).collect());
        let relays = rule.roster.with_role(Role::Relay).map(|relay| relay.name.clone());
        let has_header = |name: &String| matches!(stopped.get(name), Some(Knowledge::Has(_)));
        Ok(Self {
            headers,
            numbers,
            positions,
            awaited,
            emptied,
            untracked,
            anchored: AnchoredBatches::default(),
            stopped_relays: relays.filter(has_header).collect(),
            reach: reach.unwrap_or(Reach::Unfollowed),
        })
    }

    /// The newest batch that anybody shows a header of, or whose header's hash is anchored.
    pub fn furthest_header(&self) -> Option<BatchNumber> {
        self.headers.iter().map(|(_, signed)| signed.header.batch).max().max(self.anchored.newest())
    }

    /// The newest batch that anybody speaks of, and who.
    pub fn furthest(&self) -> Option<(BatchNumber, &str)> {
        let anchored = self.anchored.newest().map(|batch| (batch, "the anchor"));
        // Among equals `max_by_key` takes the last, who may also have the delta.
        anchored.into_iter().chain(self.furthest_heard()).max_by_key(|(batch, _)| *batch)
    }

    /// Likewise, without the anchor.
    pub fn furthest_heard(&self) -> Option<(BatchNumber, &str)> {
        let shown = self.headers.iter().map(|(who, signed)| (signed.header.batch, &**who));
        let held = self.positions.iter().filter_map(|node| Some((node.batch?, &*node.name)));
        shown.chain(held).chain(self.numbers.iter().map(|(who, batch)| (*batch, &**who))).max()
    }

    /// Whoever shows `signed`.
    pub fn showing(&self, signed: &SignedHeader) -> String {
        let showing = self.headers.iter().filter(|(_, theirs)| theirs.header == signed.header);
        let names = Vec::from_iter(BTreeSet::from_iter(showing.map(|(who, _)| &**who)));
        if names.is_empty() { "the store or the backup".to_owned() } else { names.join(", ") }
    }

    /// Fails unless everybody is on the history in `chain`, which must be as long as theirs.
    pub async fn check_against(&self, chain: &Chain) -> Result<()> {
        let own = chain.headers(self.headers.iter().map(|(_, it)| it.header.batch).collect()).await;
        for ((who, signed), own) in self.headers.iter().zip(own) {
            let own = own?.header;
            ensure!(own == signed.header, "{who} has another header for batch {}", own.batch);
        }
        let roots = Vec::from_iter(
            self.positions.iter().filter_map(|it| Some((it.batch?, it.root.as_ref()?, it))),
        );
        let own = chain.headers(roots.iter().map(|(batch, ..)| *batch).collect()).await;
        for ((batch, root, NodeStatus { name, time_ms, .. }), own) in roots.into_iter().zip(own) {
            let own = own?.header;
            ensure!(own.post_root.to_hex() == *root, "{name} has another root for batch {batch}");
            let is_same = time_ms.is_none_or(|time_ms| time_ms == own.time_ms);
            ensure!(is_same, "{name} has another header for batch {batch}");
        }
        self.anchored.require_in(chain).await?;
        self.anchored.require_reaches(chain)
    }
}

/// The followers that have answered, but may have lost a later header with an earlier disk.
fn with_new_disks(
    cluster: &Recovery,
    answers: &BTreeMap<String, Knowledge<SignedHeader>>,
    stopped: &BTreeMap<String, Knowledge<SignedHeader>>,
    unconfirmed: &BTreeSet<String>,
) -> Result<Vec<(String, Why)>> {
    let mut doubts = Vec::new();
    for (name, answer) in answers {
        let why = match answer {
            Knowledge::HasNone => Some(Why::Empty),
            Knowledge::Has(_) if stopped.contains_key(name) => {
                let mark = cluster.folder(name).data().join(UNCONFIRMED_FILE);
                files::is_there(&mark)?.then_some(Why::Refilled)
            }
            _ => unconfirmed.contains(name).then_some(Why::Refilled),
        };
        doubts.extend(why.map(|why| (name.clone(), why)));
    }
    Ok(doubts)
}
