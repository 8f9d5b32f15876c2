//! Follows a topic's leaders, and asks each until it answers.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use krafka::__private::protocol::FetchPartitionResponse;
use krafka::__private::util::parse_bootstrap_servers;
use krafka::Kafka;
use krafka::admin::{ConfigResource, DescribeConfigsOptions};
use krafka::auth::AuthConfig;
use krafka::error::{ErrorCode, KrafkaError};
use parking_lot::Mutex;
use rootbook_books::Columns;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;

use super::Topic;
use super::account::{Cursor, Stored, account};
use super::calls::{Ask, Calls, Edge, PATIENCE};
use super::layout::{Layout, Layouts};
use super::trouble::{Troubles, code_of, refusal};
use crate::cutting::{MOST_PARTITIONS, Piece, TopicId};

/// How often each broker is asked who leads.
const WATCH_PERIOD: Duration = Duration::from_millis(500);
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Brokers learn of a new topic one by one, so a name is given this long.
const UNKNOWN_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Brokers {
    pub columns: Columns,
    watched: Arc<Watched>,
    _watching: AbortOnDropHandle<()>,
}

struct Watched {
    calls: Calls,
    layout: Mutex<Arc<Layout>>,
    troubles: Troubles,
}

/// What a broker says to one partition of a fetch.
pub(super) enum Reply {
    Records(FetchPartitionResponse),
    /// Its log lacks the cursor's offset, or has another history before it. If it has that history
    /// up to some offset, this is the first that differs.
    Differs {
        from: Option<u64>,
    },
}

impl Reply {
    pub fn of(answer: FetchPartitionResponse, cursor: Cursor) -> Result<Self, KrafkaError> {
        match (answer.error_code, answer.diverging_epoch) {
            (ErrorCode::None, None) => Ok(Self::Records(answer)),
            (ErrorCode::None, Some(it)) => {
                let from = it.end_offset.try_into().ok();
                Ok(Self::Differs { from: from.filter(|_| Some(it.epoch) == cursor.epoch) })
            }
            (ErrorCode::OffsetOutOfRange, _) => Ok(Self::Differs { from: None }),
            (code, _) => Err(refusal(code)),
        }
    }
}

/// The topic was made anew, or its log has changed, during a read.
#[derive(Debug, thiserror::Error)]
#[error("partition {0} has changed while it was read")]
pub(super) struct Changed(usize);

impl Brokers {
    /// TLS and SASL are as the `KAFKA_*` variables say. A topic that `was_read` before is awaited.
    pub async fn open(topic: &Topic, was_read: bool) -> Result<Self> {
        let security = AuthConfig::from_env()?;
        let seeds = parse_bootstrap_servers(&topic.brokers)?;
        let troubles = Troubles::default();
        let calls = loop {
            let kafka = Kafka::builder(&topic.brokers).client_id("rootbook");
            let kafka = kafka.security(security.clone());
            match kafka.request_timeout(PATIENCE).connect_timeout(PATIENCE).connect().await {
                Ok(kafka) => break Calls::new(kafka, topic.name.clone()),
                Err(error) => troubles.endure("the brokers", error)?,
            }
            sleep(WATCH_PERIOD).await;
        };
        let mut unknown_since = None;
        let layout = loop {
            match select_ok(seeds.iter().map(|seed| Box::pin(calls.describe(seed)))).await {
                Ok((layout, _slower)) => break layout,
                Err(error)
                    if !was_read && code_of(&error) == Some(ErrorCode::UnknownTopicOrPartition) =>
                {
                    let is_new = unknown_since.get_or_insert_with(Instant::now).elapsed();
                    ensure!(is_new < UNKNOWN_FOR, "the brokers have no topic {}", topic.name);
                }
                Err(error) => troubles.endure(&format!("the topic {}", topic.name), error)?,
            }
            sleep(RETRY_PAUSE).await;
        };
        let watched = Arc::new(Watched { calls, layout: Mutex::new(Arc::new(layout)), troubles });
        let watching = AbortOnDropHandle::new(tokio::spawn(watched.clone().watch(seeds)));
        Ok(Self { columns: topic.columns.clone(), watched, _watching: watching })
    }

    pub fn layout(&self) -> Result<Arc<Layout>> {
        let layout = self.watched.layout.lock().clone();
        let count = layout.leaders.len();
        ensure!(
            count <= MOST_PARTITIONS,
            "the topic has {count} partitions, and the most is {MOST_PARTITIONS}"
        );
        Ok(layout)
    }

    pub(super) fn calls(&self) -> &Calls {
        &self.watched.calls
    }

    pub(super) fn endure(&self, subject: &str, error: KrafkaError) -> Result<()> {
        self.watched.troubles.endure(subject, error)
    }

    /// A loss would show anyway, but only once the events are gone.
    pub async fn refuse_compaction(&self) -> Result<()> {
        const POLICY: &str = "cleanup.policy";
        let Calls { kafka, topic, .. } = self.calls();
        let resource = ConfigResource::topic(topic);
        let options = DescribeConfigsOptions::default().timeout(PATIENCE);
        let described = kafka.admin().describe_configs([resource.clone()], options).await;
        match described.and_then(|mut all| all.remove(&resource).unwrap_or(Ok(Vec::new()))) {
            Ok(entries) => {
                let policies = entries.iter().filter(|entry| entry.name == POLICY);
                ensure!(
                    !policies.filter_map(|it| it.value.as_ref()).any(|it| it.contains("compact")),
                    "the topic is compacted, which removes events: set its {POLICY} to `delete`. \
                     If any are gone already, the next start names them"
                );
            }
            Err(error) => {
                warn!("cannot tell whether the topic is compacted, as it must not be: {error}")
            }
        }
        Ok(())
    }

    /// `call` is given the leader's address and epoch.
    async fn ask_leader<T, Call: Future<Output = Result<T, KrafkaError>>>(
        &self,
        id: TopicId,
        partition: usize,
        call: impl Fn(String, i32) -> Call,
    ) -> Result<T> {
        loop {
            let layout = self.layout()?;
            ensure!(layout.id == id, Changed(partition));
            let leader = layout.leaders.get(partition).cloned().unwrap_or_default();
            let answer = match leader.address {
                Some(address) => call(address, leader.epoch).await,
                None => Err(refusal(ErrorCode::LeaderNotAvailable)),
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => self.endure(&format!("partition {partition}"), error)?,
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The offsets that a partition has, with those of open transactions.
    pub(super) async fn offsets(&self, id: TopicId, partition: usize) -> Result<Range<u64>> {
        let both = |address: String, epoch| async move {
            let edge = |edge| self.calls().offset(&address, partition, epoch, edge);
            Ok(edge(Edge::First).await?..edge(Edge::End).await?)
        };
        self.ask_leader(id, partition, both).await
    }

    pub async fn is_empty(&self, layout: &Layout) -> Result<bool> {
        for partition in 0..layout.leaders.len() {
            if self.offsets(layout.id, partition).await?.end > 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) async fn fetch(&self, id: TopicId, partition: usize, at: Cursor) -> Result<Reply> {
        let fetch = |address: String, leader_epoch| async move {
            let ask = [Ask { partition, leader_epoch, cursor: at }];
            let answer = self.calls().fetch(&address, id, &ask, Duration::ZERO).await?.pop();
            Reply::of(answer.ok_or_else(|| refusal(ErrorCode::ThrottlingQuotaExceeded))?, at)
        };
        self.ask_leader(id, partition, fetch).await
    }

    /// Hands over all that a partition has of `offsets`, and perhaps more behind them.
    pub(super) async fn scan(
        &self,
        id: TopicId,
        partition: usize,
        offsets: Range<u64>,
        mut take: impl FnMut(Piece<Stored>),
    ) -> Result<()> {
        let mut cursor = Cursor { offset: offsets.start, epoch: None };
        while cursor.offset < offsets.end {
            let before = cursor;
            let Reply::Records(answer) = self.fetch(id, partition, cursor).await? else {
                bail!(Changed(partition));
            };
            account(answer, &mut cursor, &mut take)?;
            if cursor == before {
                let is_there = self.offsets(id, partition).await?.end >= offsets.end;
                is_there.then_some(()).context(Changed(partition))?;
                let open = refusal(ErrorCode::OffsetNotAvailable);
                self.endure(&format!("a transaction in partition {partition}"), open)?;
                sleep(RETRY_PAUSE).await;
            }
        }
        Ok(())
    }
}

impl Watched {
    /// Each broker is asked by itself, so that a silent one holds up no other.
    async fn watch(self: Arc<Self>, seeds: Vec<String>) {
        let layouts = Mutex::new(Layouts::default());
        let (this, layouts) = (&*self, &layouts);
        let ask = |address: String| async move {
            match this.calls.describe(&address).await {
                Ok(told) => *this.layout.lock() = Arc::new(layouts.lock().learn(&address, told)),
                Err(error) => this.troubles.tell(&format!("the broker at {address}"), &error),
            }
            sleep(WATCH_PERIOD).await;
            address
        };
        let (mut asking, mut asked) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            let layout = self.layout.lock().clone();
            for address in seeds.iter().chain(&layout.replicas) {
                if asked.insert(address.clone()) {
                    asking.push(ask(address.clone()));
                }
            }
            asked.remove(&asking.next().await.expect("there is a seed"));
        }
    }
}
