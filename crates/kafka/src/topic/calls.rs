//! Single requests to one broker.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use krafka::__private::kafka_pool;
use krafka::__private::network::BrokerConnection;
use krafka::__private::protocol::{
    ApiKey, FetchPartitionRequest, FetchPartitionResponse, FetchRequest, FetchResponse,
    FetchTopicRequest, ListOffsetsRequest, ListOffsetsRequestPartition, ListOffsetsRequestTopic,
    ListOffsetsResponse, MetadataRequest, MetadataRequestTopic, VersionedDecode, VersionedEncode,
};
use krafka::Kafka;
use krafka::error::{ErrorCode, KrafkaError};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::account::Cursor;
use super::layout::Layout;
use super::trouble::refusal;
use crate::cutting::TopicId;

pub(super) const PATIENCE: Duration = Duration::from_secs(5);
const MOST_PATIENCE: Duration = Duration::from_secs(600);
/// What one fetch asks for in all. A broker gives its first batch whole, however large.
const FETCH_BYTES: i32 = 1 << 20;
const READ_COMMITTED: i8 = 1;

/// Apache Kafka has these from 3.1 on. This fetch is the first to name the topic by its id.
const FETCH: (ApiKey, i16) = (ApiKey::Fetch, 13);
const METADATA: (ApiKey, i16) = (ApiKey::Metadata, 12);
const LIST_OFFSETS: (ApiKey, i16) = (ApiKey::ListOffsets, 6);

/// The times by which `ListOffsets` knows a partition's ends.
#[derive(Clone, Copy)]
pub(super) enum Edge {
    First = -2,
    End = -1,
}

pub(super) struct Ask {
    pub partition: usize,
    pub leader_epoch: i32,
    pub cursor: Cursor,
}

pub(super) struct Calls {
    pub kafka: Kafka,
    pub topic: String,
    /// For the next fetch from each address. Only a slow line can tell how long it needs.
    patience: Mutex<HashMap<String, Duration>>,
    shares: Mutex<Shares>,
}

/// How much of a fetch each partition may have. Even shares soon hear from them all on a slow line.
/// But only the first gets a producer's batch that is larger, so a fetch would bring just that one.
#[derive(Default)]
struct Shares {
    largest_batch: i32,
}

impl Shares {
    fn among(&self, partitions: usize) -> i32 {
        (FETCH_BYTES / partitions as i32).max(self.largest_batch)
    }

    fn note_answer(&mut self, share: i32, bytes: usize) {
        if bytes > share as usize {
            self.largest_batch = self.largest_batch.max(bytes.min(FETCH_BYTES as usize) as i32);
        }
    }
}

fn accepted(code: ErrorCode) -> Result<(), KrafkaError> {
    if code == ErrorCode::None { Ok(()) } else { Err(refusal(code)) }
}

async fn call<Answer: VersionedDecode>(
    link: Arc<BrokerConnection>,
    (key, version): (ApiKey, i16),
    patience: Duration,
    request: impl VersionedEncode,
) -> Result<Answer, KrafkaError> {
    if link.negotiate_api_version(key, version, version).is_none() {
        let message = format!("it lacks version {version} of {key:?}, which Apache Kafka 3.1 has");
        return Err(KrafkaError::Config { message });
    }
    let sent = link.send_request_with_timeout(key, version, patience, |bytes| {
        request.encode_versioned(version, bytes)
    });
    Answer::decode_versioned(version, &mut sent.await?)
}

impl Calls {
    pub fn new(kafka: Kafka, topic: String) -> Self {
        Self { kafka, topic, patience: Mutex::default(), shares: Mutex::default() }
    }

    /// A broker answers in order, so short calls do not share the fetches' connection.
    async fn short_link(&self, address: &str) -> Result<Arc<BrokerConnection>, KrafkaError> {
        kafka_pool(&self.kafka).get_coordinator_connection(address).await
    }

    pub async fn describe(&self, address: &str) -> Result<Layout, KrafkaError> {
        let topic = MetadataRequestTopic { topic_id: None, name: Some(self.topic.clone()) };
        let request =
            MetadataRequest { topics: Some(vec![topic]), allow_auto_topic_creation: false };
        Layout::of(call(self.short_link(address).await?, METADATA, PATIENCE, request).await?)
    }

    /// The end is the high watermark. A new leader refuses to tell that until it has caught up.
    pub async fn offset(
        &self,
        address: &str,
        partition: usize,
        leader_epoch: i32,
        edge: Edge,
    ) -> Result<u64, KrafkaError> {
        let partitions = vec![ListOffsetsRequestPartition {
            partition_index: partition as i32,
            current_leader_epoch: leader_epoch,
            timestamp: edge as i64,
        }];
        let topics = vec![ListOffsetsRequestTopic { name: self.topic.clone(), partitions }];
        let request =
            ListOffsetsRequest { replica_id: -1, isolation_level: 0, topics, timeout_ms: None };
        let answer: ListOffsetsResponse =
            call(self.short_link(address).await?, LIST_OFFSETS, PATIENCE, request).await?;
        let unknown = || refusal(ErrorCode::OffsetNotAvailable);
        let found =
            answer.topics.iter().flat_map(|it| &it.partitions).next().ok_or_else(unknown)?;
        accepted(found.error_code)?;
        found.offset.try_into().map_err(|_| unknown())
    }

    /// It opens no session, so the answer has every partition, unless a quota has emptied it. The
    /// broker serves them in the order given, and holds the fetch for `wait` if it finds nothing.
    pub async fn fetch(
        &self,
        address: &str,
        id: TopicId,
        asks: &[Ask],
        wait: Duration,
    ) -> Result<Vec<FetchPartitionResponse>, KrafkaError> {
        let mut topic = FetchTopicRequest::default();
        topic.topic_id = Some(id);
        let share = self.shares.lock().among(asks.len());
        for Ask { partition, leader_epoch, cursor } in asks {
            let mut ask = FetchPartitionRequest::default();
            ask.partition = *partition as i32;
            ask.current_leader_epoch = *leader_epoch;
            ask.fetch_offset = cursor.offset as i64;
            ask.last_fetched_epoch = cursor.epoch.unwrap_or(-1);
            ask.partition_max_bytes = share;
            topic.partitions.push(ask);
        }
        let mut request = FetchRequest::default();
        request.max_wait_ms = wait.as_millis() as i32;
        request.min_bytes = 1;
        request.max_bytes = FETCH_BYTES;
        request.isolation_level = READ_COMMITTED;
        request.topics = vec![topic];

        let link = kafka_pool(&self.kafka).get_connection(address).await?;
        let patience = self.patience.lock().get(address).copied().unwrap_or(PATIENCE);
        let began = Instant::now();
        let answer = call::<FetchResponse>(link, FETCH, patience, request).await;
        let next = (2 * began.elapsed()).clamp(PATIENCE, MOST_PATIENCE);
        self.patience.lock().insert(address.to_owned(), next);
        let answer = answer?;
        accepted(answer.error_code)?;
        let answers = Vec::from_iter(answer.responses.into_iter().flat_map(|it| it.partitions));
        for records in answers.iter().filter_map(|it| it.records.as_ref()) {
            self.shares.lock().note_answer(share, records.len());
        }
        Ok(answers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_grows_to_hold_a_producers_batch_and_no_further() {
        let mut shares = Shares::default();
        assert_eq!(shares.among(128), 8192);
        shares.note_answer(8192, 15_000);
        shares.note_answer(FETCH_BYTES, 900_000);
        assert_eq!([128, 2].map(|count| shares.among(count)), [15_000, FETCH_BYTES / 2]);
        shares.note_answer(15_000, 5 << 20);
        assert_eq!(shares.among(128), FETCH_BYTES);
    }
}
