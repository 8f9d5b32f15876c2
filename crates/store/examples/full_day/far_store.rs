//! A store in memory that is 30 ms away, and what each of the keeper's jobs asks of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rootbook_objects::{Creation, MemoryStore, Objects, StoreError, async_trait};
use rootbook_store::Name;
use tokio::time::{Instant, sleep};

const ROUND_TRIP: Duration = Duration::from_millis(30);
/// For each request.
const BYTES_PER_S: f64 = 80e6;

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub jobs: u64,
    pub cpu: Duration,
    /// By the paused clock, which moves only while everything waits for the store.
    pub waited: Duration,
    pub reads: u64,
    pub read_bytes: u64,
    pub writes: u64,
}

struct Job {
    cpu_before: Duration,
    began: Instant,
    cost: Cost,
}

pub struct FarStore {
    pub memory: MemoryStore,
    job: Mutex<Job>,
    /// By the folder of the manifest or edition that ended the job.
    pub costs: Mutex<BTreeMap<&'static str, Cost>>,
}

fn thread_cpu() -> Duration {
    let line = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    Duration::from_nanos(line.split(' ').next().and_then(|it| it.parse().ok()).expect("a number"))
}

impl Job {
    fn new() -> Self {
        Self { cpu_before: thread_cpu(), began: Instant::now(), cost: Cost::default() }
    }
}

async fn carry(bytes: usize) {
    sleep(ROUND_TRIP + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S)).await;
}

impl FarStore {
    pub fn new() -> Self {
        Self { memory: MemoryStore::new(0), job: Job::new().into(), costs: Mutex::default() }
    }

    pub fn begin_job(&self) {
        *self.job.lock() = Job::new();
    }

    /// What has been spent on this thread since the job began.
    pub fn job_so_far(&self) -> Cost {
        let job = self.job.lock();
        Cost { cpu: thread_cpu() - job.cpu_before, waited: job.began.elapsed(), ..job.cost }
    }

    fn end_job(&self, folder: &'static str) {
        let job = std::mem::replace(&mut *self.job.lock(), Job::new());
        let mut costs = self.costs.lock();
        let sum = costs.entry(folder).or_default();
        sum.jobs += 1;
        sum.cpu += thread_cpu() - job.cpu_before;
        sum.waited += job.began.elapsed();
        sum.reads += job.cost.reads;
        sum.read_bytes += job.cost.read_bytes;
        sum.writes += job.cost.writes;
    }
}

#[async_trait]
impl Objects for FarStore {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        self.job.lock().cost.writes += 1;
        carry(bytes.len()).await;
        if let Some(last @ (Name::Manifest(_) | Name::Policy(_))) = Name::parse(name)
            && last.to_string() == name
        {
            self.end_job(last.folder());
        }
        // The caller's buffer may be twice as large.
        self.memory.create(name, Bytes::copy_from_slice(&bytes)).await
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        self.read_range(name, 0..u64::MAX).await
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        let found = self.memory.read_range(name, range).await?;
        let bytes = found.as_ref().map_or(0, Bytes::len);
        carry(bytes).await;
        let cost = &mut self.job.lock().cost;
        cost.reads += 1;
        cost.read_bytes += bytes as u64;
        Ok(found)
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        carry(0).await;
        self.memory.list(prefix, after, limit).await
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        self.memory.remove(name).await
    }
}
