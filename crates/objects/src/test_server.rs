//! Real servers on loopback, for tests. Failing to start one is a panic.

mod etcd;
mod s3;

pub use self::etcd::EtcdCluster;
pub use self::s3::S3Server;
