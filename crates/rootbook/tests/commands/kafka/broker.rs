//! Apache Kafka with one topic, from `scripts/kafka-broker`, and ways to write to it and disturb it.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use krafka::admin::{ConfigOp, ConfigResource, NewTopic, OffsetSpec};
use krafka::consumer::TopicPartition;
use krafka::error::KrafkaError;
use krafka::producer::{Producer, TransactionalProducer};
use krafka::{Kafka, Record};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::shell::{eventually, own_ports, send};

pub const TOPIC: &str = "trades";
const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/kafka-broker");

/// Node 0 is the controller too.
pub struct Nodes {
    running: HashMap<u16, Child>,
    folder: TempDir,
    /// The first of its ports. Those from 10 above it are free for other listeners.
    pub port: u16,
}

impl Drop for Nodes {
    fn drop(&mut self) {
        for child in self.running.values_mut() {
            let _already_gone = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Nodes {
    pub fn new() -> Self {
        assert!(
            Command::new(SCRIPT).stdout(Stdio::null()).status().unwrap().success(),
            "{SCRIPT} failed"
        );
        Self { running: HashMap::new(), folder: tempfile::tempdir().unwrap(), port: own_ports() }
    }

    /// Returns once they serve.
    pub fn start(&mut self, nodes: &[u16], settings: &[String]) {
        for &node in nodes {
            let _or_it_is_the_first_start = fs::remove_file(self.path(node, "log"));
            let mut script = Command::new(SCRIPT);
            script.arg(self.folder.path()).args([self.port, node].map(|it| it.to_string()));
            self.running.insert(node, script.args(settings).spawn().unwrap());
        }
        for &node in nodes {
            eventually("Kafka starts", || {
                let log = fs::read_to_string(self.path(node, "log")).unwrap_or_default();
                let ended = self.running.get_mut(&node).unwrap().try_wait().unwrap();
                assert!(ended.is_none(), "{:#?}", Vec::from_iter(log.lines().rev().take(40)));
                log.contains("Kafka Server started")
            });
        }
    }

    /// It hands its partitions over first, and can start again at once.
    pub fn stop(&mut self, node: u16) {
        self.signal(node, Signal::TERM);
        let child = self.running.get_mut(&node).unwrap();
        eventually("Kafka stops", || child.try_wait().unwrap().is_some());
    }

    pub fn signal(&self, node: u16, signal: Signal) {
        send(&self.running[&node], signal);
    }

    pub fn path(&self, node: u16, name: &str) -> PathBuf {
        self.folder.path().join(node.to_string()).join(name)
    }
}

pub struct Broker {
    pub address: String,
    pub kafka: Kafka,
    producer: Producer,
    pub nodes: Nodes,
    pub runtime: Runtime,
}

fn all_done<Key, T>(answers: Result<HashMap<Key, Result<T, KrafkaError>>, KrafkaError>) {
    answers.unwrap().into_values().for_each(|answer| drop(answer.unwrap()));
}

impl Broker {
    /// One node.
    pub fn real(partitions: i32) -> Self {
        let mut nodes = Nodes::new();
        nodes.start(&[0], &[]);
        Self::on(nodes, NewTopic::new(TOPIC, partitions, 1).unwrap())
    }

    pub fn on(nodes: Nodes, topic: NewTopic) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let (runtime, address) = (runtime.unwrap(), format!("127.0.0.1:{}", nodes.port + 1));
        let (kafka, producer) = connect(&runtime, &address);
        let mut broker = Self { address, kafka, producer, nodes, runtime };
        broker.create(topic);
        broker.reconnect();
        broker
    }

    /// Forgets what it knew of the topic, and waits until each partition's leader answers.
    pub fn reconnect(&mut self) {
        eventually("each partition has a leader", || {
            (self.kafka, self.producer) = connect(&self.runtime, &self.address);
            let admin = self.kafka.admin();
            let ends = async {
                let topic = admin.describe_topics([TOPIC], Default::default()).await.ok()?;
                let count = topic[TOPIC].as_ref().ok()?.partitions.len() as i32;
                let ends =
                    (0..count).map(|at| (TopicPartition::new(TOPIC, at), OffsetSpec::Latest));
                admin.list_offsets(ends, Default::default()).await.ok()
            };
            self.runtime.block_on(ends).is_some_and(|ends| ends.values().all(Result::is_ok))
        });
    }

    pub fn create(&self, topic: NewTopic) {
        all_done(
            self.runtime.block_on(self.kafka.admin().create_topics([topic], Default::default())),
        );
    }

    pub fn make_anew(&mut self, partitions: i32) {
        let admin = self.kafka.admin();
        let id = || {
            let found = self.runtime.block_on(admin.describe_topics([TOPIC], Default::default()));
            found.unwrap()[TOPIC].as_ref().ok().map(|topic| topic.topic_id)
        };
        all_done(self.runtime.block_on(admin.delete_topics([TOPIC], Default::default())));
        eventually("the topic is gone", || id().is_none());
        self.create(NewTopic::new(TOPIC, partitions, 1).unwrap());
        self.reconnect();
    }

    pub fn add_partitions(&self, total: i32) {
        let admin = self.kafka.admin();
        all_done(
            self.runtime.block_on(admin.create_partitions([(TOPIC, total)], Default::default())),
        );
    }

    /// As the retention does.
    pub fn expire(&self, partition: i32, first_kept: i64) {
        let (admin, before) = (self.kafka.admin(), TopicPartition::new(TOPIC, partition));
        all_done(
            self.runtime.block_on(admin.delete_records([(before, first_kept)], Default::default())),
        );
    }

    /// Returns once the broker tells the new value.
    pub fn configure(&self, name: &str, value: &str) {
        let (admin, topic) = (self.kafka.admin(), ConfigResource::topic(TOPIC));
        let change = [(topic.clone(), vec![ConfigOp::set(name, value)])];
        all_done(
            self.runtime.block_on(admin.incremental_alter_configs(change, Default::default())),
        );
        eventually("the setting is in force", || {
            let all =
                self.runtime.block_on(admin.describe_configs([topic.clone()], Default::default()));
            let all = all.unwrap().remove(&topic).unwrap().unwrap();
            all.iter().any(|entry| entry.name == name && entry.value.as_deref() == Some(value))
        });
    }

    /// In one of the producer's batches.
    pub fn send_together(&self, partition: i32, values: &[String]) {
        let record = |value: &String| Record::new(TOPIC, value.clone()).partition(partition);
        self.send_records(values.iter().map(record));
    }

    pub fn send_records(&self, records: impl IntoIterator<Item = Record>) {
        self.runtime.block_on(async {
            let producer =
                self.kafka.producer().linger(Duration::from_secs(60)).batch_size(1 << 19);
            let producer = producer.build().await.unwrap();
            let mut sending = Vec::new();
            for record in records {
                sending.push(producer.enqueue(record).await.unwrap());
            }
            producer.flush().await.unwrap();
            futures::future::try_join_all(sending).await.unwrap();
        });
    }

    /// Returns once the broker has it.
    pub fn send(&self, partition: i32, value: &str) {
        self.send_record(Record::new(TOPIC, value.to_owned()).partition(partition));
    }

    pub fn send_record(&self, record: Record) {
        let _where_it_went = self.runtime.block_on(self.producer.send(record)).unwrap();
    }

    /// Begins a transaction of the producer `name`, with that one record.
    pub fn begin(&self, name: &str, partition: i32, value: &str) -> Transaction<'_> {
        self.runtime.block_on(async {
            let producer = self.kafka.producer().build_transactional(name).await.unwrap();
            producer.begin().unwrap();
            let record = Record::new(TOPIC, value.to_owned()).partition(partition);
            let _where_it_went = producer.send(record).await.unwrap();
            Transaction { broker: self, producer }
        })
    }

    /// The markers of a transaction are written after its end is confirmed.
    pub fn await_end(&self, partition: i32, end: i64) {
        let (admin, place) = (self.kafka.admin(), TopicPartition::new(TOPIC, partition));
        eventually("the partition has its markers", || {
            let ends =
                admin.list_offsets([(place.clone(), OffsetSpec::Latest)], Default::default());
            self.runtime.block_on(ends).unwrap()[&place].as_ref().is_ok_and(|it| it.offset >= end)
        });
    }
}

fn connect(runtime: &Runtime, address: &str) -> (Kafka, Producer) {
    runtime.block_on(async {
        let kafka = Kafka::builder(address).connect().await.unwrap();
        let producer = kafka.producer().build().await.unwrap();
        (kafka, producer)
    })
}

pub struct Transaction<'a> {
    broker: &'a Broker,
    producer: TransactionalProducer,
}

impl Transaction<'_> {
    pub fn commit(self) {
        self.broker.runtime.block_on(self.producer.commit()).unwrap();
    }

    pub fn abort(self) {
        self.broker.runtime.block_on(self.producer.abort()).unwrap();
    }
}
