//! The way to the brokers. It joins no consumer group, since the ledger has the offsets.

use std::convert::Infallible;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use krafka::Kafka;
use krafka::admin::{ConfigResource, DescribeConfigsOptions};
use krafka::auth::AuthConfig;
use krafka::consumer::{AutoOffsetReset, Consumer, ConsumerRecord, IsolationLevel};
use krafka::error::{ErrorCode, KrafkaError};
use rootbook_exchange::Row;
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::cutting::{Cut, MOST_PARTITIONS, Place, Record, Stop};
use crate::shared::{Ended, Shared};

/// How long a broker may hold a fetch that finds nothing. A quiet topic's events wait for about two.
const FETCH_WAIT: Duration = Duration::from_millis(20);
const PROBE_WAIT: Duration = Duration::from_millis(2);
/// A fetch waits for every broker, so this is how long a silent one holds up the others.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A partition's end counts as seen only if a fetch has told it within this time.
const END_AGE: Duration = Duration::from_millis(250);
const METADATA_AGE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How far a producer's clock may be ahead of ours.
const MOST_AHEAD: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Topic {
    /// `HOST:PORT`, with commas between.
    pub brokers: String,
    pub name: String,
}

pub(crate) struct Reader {
    name: String,
    kafka: Kafka,
    consumer: Consumer,
    /// Zero with a broker that has none.
    topic_id: [u8; 16],
}

/// Whether the same call may succeed later, with nobody acting.
fn may_pass(error: &KrafkaError) -> bool {
    match error {
        KrafkaError::Auth { .. } | KrafkaError::Config { .. } => false,
        KrafkaError::UnknownTopic { .. } => false,
        KrafkaError::Broker { code: ErrorCode::UnknownTopicOrPartition, .. } => false,
        error => error.is_retriable(),
    }
}

async fn until_answered<T, F>(mut call: impl FnMut() -> F) -> Result<T, KrafkaError>
where
    F: Future<Output = Result<T, KrafkaError>>,
{
    let mut has_warned = false;
    loop {
        match call().await {
            Err(error) if may_pass(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!("waiting for the brokers: {error}");
                }
                sleep(RETRY_PAUSE).await;
            }
            answer => return answer,
        }
    }
}

async fn consumer(kafka: &Kafka) -> Result<Consumer, KrafkaError> {
    kafka
        .consumer_without_group()
        .isolation_level(IsolationLevel::ReadCommitted)
        .auto_offset_reset(AutoOffsetReset::None)
        .enable_auto_commit(false)
        .metrics_push(false)
        .max_poll_records(-1)
        .max_buffered_records(0)
        .fetch_max_wait(FETCH_WAIT)
        .lag_staleness_threshold(END_AGE)
        .build()
        .await
}

impl Topic {
    /// TLS and SASL are as the `KAFKA_*` variables say.
    pub(crate) async fn open(&self) -> Result<Reader> {
        let security = AuthConfig::from_env()?;
        let connect = || {
            let kafka = Kafka::builder(&self.brokers).client_id("rootbook");
            let kafka = kafka.security(security.clone()).allow_auto_create_topics(false);
            let kafka = kafka.request_timeout(REQUEST_TIMEOUT).connect_timeout(REQUEST_TIMEOUT);
            kafka.metadata_max_age(METADATA_AGE).connect()
        };
        let kafka = until_answered(connect).await.context("cannot connect to the brokers")?;
        let consumer = consumer(&kafka).await?;
        let mut reader = Reader { name: self.name.clone(), kafka, consumer, topic_id: [0; 16] };
        reader.topic_id = reader.describe().await?.0;
        self.refuse_compaction(&reader.kafka).await?;
        Ok(reader)
    }

    /// Compaction leaves the same gaps in the offsets as transactions do, so nothing else would show it.
    async fn refuse_compaction(&self, kafka: &Kafka) -> Result<()> {
        const POLICY: &str = "cleanup.policy";
        let resource = ConfigResource::topic(&self.name);
        let options = DescribeConfigsOptions::default().timeout(REQUEST_TIMEOUT);
        let described = kafka.admin().describe_configs([resource.clone()], options).await;
        match described.and_then(|mut all| all.remove(&resource).unwrap_or(Ok(Vec::new()))) {
            Ok(entries) => {
                let policies = entries.iter().filter(|entry| entry.name == POLICY);
                ensure!(
                    !policies.filter_map(|it| it.value.as_ref()).any(|it| it.contains("compact")),
                    "the topic is compacted, which removes events: set its {POLICY} to `delete`"
                );
            }
            Err(error) => {
                warn!("cannot tell whether the topic is compacted, as it must not be: {error}")
            }
        }
        Ok(())
    }

    pub async fn remaker(&self) -> Result<Remaker> {
        self.open().await.map(Remaker)
    }
}

/// Makes saved batches again.
pub struct Remaker(Reader);

impl Remaker {
    /// Hands over the rows of the batch that was saved with `cut`, partition by partition.
    pub async fn remake(&self, cut: &Cut, mut take: impl FnMut(Row)) -> Result<()> {
        let Self(reader) = self;
        ensure!(cut.topic == reader.name, "that batch was made from the topic {}", cut.topic);
        for (partition, cut) in cut.partitions.iter().enumerate() {
            let mut position = cut.first_included();
            if position >= cut.to {
                continue;
            }
            let offsets = reader.offsets(partition).await?;
            let rewritten = format!("partition {partition} no longer has that batch's events");
            ensure!(offsets.start <= position && cut.to <= offsets.end, rewritten);
            position = reader.safe_start(partition, position, &offsets).await?;
            reader.consumer.assign(&reader.name, vec![partition as i32]).await?;
            reader.consumer.seek(&reader.name, partition as i32, position as i64).await?;
            while position < cut.to {
                for record in until_answered(|| reader.consumer.poll(RETRY_PAUSE)).await? {
                    let record = parse(&record, i64::MAX, Duration::ZERO);
                    ensure!(!cut.contradicts(&record), rewritten);
                    if cut.includes(record.offset) {
                        let place = Place { partition, offset: record.offset };
                        let event = record.event.map_err(|cause| anyhow!("{place}: {cause}"))?;
                        event.rows().for_each(&mut take);
                    }
                }
                let reached = reader.consumer.position(&reader.name, partition as i32).await;
                let reached = reached.map_or(position, |it| it as u64);
                ensure!(reached >= position, rewritten);
                position = reached;
            }
        }
        Ok(())
    }
}

fn parse(record: &ConsumerRecord, latest_ms: i64, arrived: Duration) -> Record {
    let value = record.value.as_deref().unwrap_or_default();
    Record::new(record.offset as u64, record.timestamp, latest_ms, arrived, value)
}

impl From<KrafkaError> for Ended {
    fn from(error: KrafkaError) -> Self {
        match error {
            // A new start finds out whether the ledger needs what is gone.
            KrafkaError::NoOffset { .. } => Self::Afresh(error.to_string()),
            error => Self::Failed(anyhow!(error).context("cannot read the topic")),
        }
    }
}

impl Reader {
    /// The topic's id, and how many partitions it has.
    async fn describe(&self) -> Result<([u8; 16], usize)> {
        let metadata = until_answered(|| self.consumer.fetch_metadata(Some(&self.name))).await;
        let metadata = metadata.with_context(|| format!("cannot find the topic {}", self.name))?;
        let Some(topic) = metadata.topics.first().filter(|it| !it.partitions.is_empty()) else {
            bail!("the brokers have no topic {}", self.name);
        };
        let count = topic.partitions.len();
        ensure!(
            count <= MOST_PARTITIONS,
            "the topic has {count} partitions, and the most is {MOST_PARTITIONS}"
        );
        Ok((topic.topic_id, count))
    }

    async fn offsets(&self, partition: usize) -> Result<Range<u64>> {
        let ask = async {
            let list = || self.consumer.fetch_watermarks(&self.name, partition as i32);
            let (first, listed_end) = until_answered(list).await?;
            // Tansu lists an end that counts only one record of the last batch. A fetch tells the true one.
            let (_, end) = self.probe(partition, listed_end as u64).await?;
            Ok::<_, KrafkaError>(first as u64..end)
        };
        ask.await.with_context(|| format!("cannot read partition {partition}"))
    }

    /// Fetches once from `offset`. Gives the first record's offset, and the partition's end.
    async fn probe(
        &self,
        partition: usize,
        offset: u64,
    ) -> Result<(Option<u64>, u64), KrafkaError> {
        let probe = consumer(&self.kafka).await?;
        until_answered(|| probe.assign(&self.name, vec![partition as i32])).await?;
        probe.seek(&self.name, partition as i32, offset as i64).await?;
        let began = Instant::now();
        let mut has_warned = false;
        let found = loop {
            let records = until_answered(|| probe.poll(PROBE_WAIT)).await?;
            if let Some(end) = probe.lag().await.values().find_map(|lag| lag.high_watermark) {
                break (records.first().map(|record| record.offset as u64), end as u64);
            }
            if began.elapsed() > REQUEST_TIMEOUT && !std::mem::replace(&mut has_warned, true) {
                warn!("partition {partition} answers no fetch");
            }
        };
        let _the_broker_forgets_it_anyway = probe.close().await;
        Ok(found)
    }

    /// An offset from which a fetch misses no record from `wanted` on.
    ///
    /// Asked for the middle of a producer's batch, Tansu skips the rest of it, which looks like a gap that
    /// a transaction has left. So this steps back until a fetch gives a record that is not beyond `wanted`.
    async fn safe_start(
        &self,
        partition: usize,
        wanted: u64,
        offsets: &Range<u64>,
    ) -> Result<u64, KrafkaError> {
        if wanted <= offsets.start || wanted >= offsets.end {
            return Ok(wanted);
        }
        let mut start = wanted;
        let mut step = 1024;
        while start > offsets.start
            && self.probe(partition, start).await?.0.is_none_or(|first| first > wanted)
        {
            start = start.saturating_sub(step).max(offsets.start);
            step *= 4;
        }
        Ok(start)
    }

    pub async fn is_empty(&self) -> Result<bool> {
        for partition in 0..self.describe().await?.1 {
            if self.offsets(partition).await?.end > 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads every partition into the cutter, as fast as that takes it.
    pub async fn feed(self, shared: &Shared) -> Result<Infallible, Ended> {
        let mut is_paused = Vec::new();
        loop {
            self.take_up_partitions(shared, &mut is_paused).await?;
            let described = Instant::now();
            while described.elapsed() < METADATA_AGE {
                self.fetch(shared).await?;
                for (partition, is_paused) in is_paused.iter_mut().enumerate() {
                    let is_backed_up = shared.cutter.lock().is_backed_up(partition);
                    match (std::mem::replace(is_paused, is_backed_up), is_backed_up) {
                        (false, true) => self.consumer.pause(&self.name, &[partition as i32]).await,
                        (true, false) => {
                            self.consumer.resume(&self.name, &[partition as i32]).await
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    async fn take_up_partitions(
        &self,
        shared: &Shared,
        is_paused: &mut Vec<bool>,
    ) -> Result<(), Ended> {
        let (_, count) = self.describe().await?;
        let known = is_paused.len();
        if known == 0 {
            let cutter = shared.cutter.lock();
            let missing = cutter.last_cut().partitions.iter().enumerate().skip(count);
            if let Some((partition, cut)) = missing.into_iter().find(|(_, cut)| cut.to > 0) {
                return Err(Stop::Rewritten { partition, to: cut.to }.into());
            }
        }
        if count <= known {
            return Ok(());
        }
        shared.cutter.lock().add_partitions(count);
        let assign = || self.consumer.assign(&self.name, (0..count as i32).collect());
        until_answered(assign).await?;
        let begin = async |partition: usize| {
            let offsets = self.offsets(partition).await?;
            let wanted = shared.cutter.lock().begin(partition, offsets.start, offsets.end)?;
            let start = self.safe_start(partition, wanted, &offsets).await?;
            self.consumer.seek(&self.name, partition as i32, start as i64).await?;
            shared.cutter.lock().read_from(partition, start);
            Ok::<_, Ended>(())
        };
        futures::future::try_join_all((known..count).map(begin)).await?;
        is_paused.resize(count, false);
        Ok(())
    }

    async fn fetch(&self, shared: &Shared) -> Result<(), Ended> {
        let began = shared.now();
        let fetched = until_answered(|| self.consumer.poll(FETCH_WAIT)).await?;
        // The library would go on at the same offsets of another topic with this name.
        let cached = self.consumer.fetch_metadata(None).await?;
        if cached.topics.iter().any(|it| it.name == self.name && it.topic_id != self.topic_id) {
            return Err(Ended::Afresh("the topic was made anew".into()));
        }
        let latest =
            (SystemTime::now() + MOST_AHEAD).duration_since(UNIX_EPOCH).unwrap_or_default();
        let arrived = shared.now();
        let read = |record| (parse(&record, latest.as_millis() as i64, arrived), record.partition);
        let records = Vec::from_iter(fetched.into_iter().map(read));
        let lags = self.consumer.lag().await;
        let mut cutter = shared.cutter.lock();
        for (record, partition) in records {
            cutter.read(partition as usize, record)?;
        }
        for (key, lag) in lags {
            let Some(position) = lag.position else { continue };
            let was_at_end = (!lag.stale && lag.lag == Some(0)).then_some(began);
            cutter.reach(key.partition as usize, position as u64, was_at_end)?;
        }
        shared.has_read.notify_one();
        Ok(())
    }
}
