//! A broker with one topic, and a way to write to it.

use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use krafka::admin::{CreateTopicsOptions, NewTopic};
use krafka::producer::Producer;
use krafka::testing::FakeBroker;
use krafka::{Kafka, Record};
use tokio::runtime::Runtime;

use crate::shell::{eventually, own_ports};

pub const TOPIC: &str = "trades";

pub struct Broker {
    pub address: String,
    pub kafka: Kafka,
    producer: Producer,
    server: Server,
    pub runtime: Runtime,
}

enum Server {
    Real(Tansu),
    Mock(FakeBroker),
}

struct Tansu(Child);

impl Drop for Tansu {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Broker {
    /// Tansu, from `scripts/kafka-broker`. It is one node, and has no transactions.
    pub fn real(partitions: i32) -> Self {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/kafka-broker");
        let found = Command::new(script).stderr(Stdio::inherit()).output().unwrap();
        assert!(found.status.success(), "{script} failed");
        let address = format!("127.0.0.1:{}", own_ports());
        let url = format!("tcp://{address}");
        let mut tansu = Command::new(String::from_utf8(found.stdout).unwrap().trim());
        // It takes settings from variables with common names, and by default listens everywhere.
        tansu.env_clear().args(["broker", "--silent", "--storage-engine", "memory://tansu/"]);
        tansu.args(["--listener-url", &url, "--advertised-listener-url", &url]);
        let server = Server::Real(Tansu(tansu.stdout(Stdio::null()).spawn().unwrap()));
        eventually("the broker listens", || TcpStream::connect(&address).is_ok());
        Self::with(Runtime::new().unwrap(), server, address, partitions)
    }

    /// Three of the client library's mocks, for what Tansu cannot do.
    pub fn mock(partitions: i32) -> Self {
        let runtime = Runtime::new().unwrap();
        let mock = runtime.block_on(FakeBroker::start_cluster(3)).unwrap();
        let address = mock.bootstrap_servers();
        Self::with(runtime, Server::Mock(mock), address, partitions)
    }

    fn with(runtime: Runtime, server: Server, address: String, partitions: i32) -> Self {
        let kafka = runtime.block_on(Kafka::builder(&address).connect()).unwrap();
        let producer = runtime.block_on(kafka.producer().build()).unwrap();
        let broker = Self { address, kafka, producer, server, runtime };
        broker.create(NewTopic::new(TOPIC, partitions, 1).unwrap());
        broker
    }

    pub fn create(&self, topic: NewTopic) {
        let admin = self.kafka.admin();
        let created =
            self.runtime.block_on(admin.create_topics([topic], CreateTopicsOptions::default()));
        created.unwrap().into_values().for_each(Result::unwrap);
    }

    pub fn control(&self) -> &FakeBroker {
        match &self.server {
            Server::Mock(mock) => mock,
            Server::Real(_) => panic!("only a mock can be told what to do"),
        }
    }

    /// Of a real broker.
    pub fn process(&self) -> &Child {
        match &self.server {
            Server::Real(Tansu(child)) => child,
            Server::Mock(_) => panic!("a mock has no process"),
        }
    }

    /// In one of the producer's batches.
    pub fn send_together(&self, partition: i32, values: &[String]) {
        self.runtime.block_on(async {
            let producer =
                self.kafka.producer().linger(Duration::from_secs(60)).batch_size(1 << 19);
            let producer = producer.build().await.unwrap();
            let mut sending = Vec::new();
            for value in values {
                let record = Record::new(TOPIC, value.clone()).partition(partition);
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
}
