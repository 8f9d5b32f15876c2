//! One try at reading an object: by GET, or on MinIO by [HEAD](super::heads) where that says enough.

use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use object_store::path::Path;
use object_store::{GetOptions, GetResult};
use tokio::time::{sleep, timeout};

use super::Bucket;
use super::failure::Failure;
use super::heads::Server;
use super::line::{PATIENCE, in_time};
use crate::linked::Reply;

/// MinIO waits 30 s for the drive of a frozen server, and then answers from the others.
const PATIENCE_WITH_A_FROZEN_SERVER: Duration = Duration::from_secs(40);

enum Head {
    Found(Box<GetResult>),
    Absent,
    /// Only a GET can tell. Elsewhere than on MinIO, a HEAD's 404 may as well mean a missing bucket.
    Unsure {
        /// Whether that is so for good, should the GET be answered.
        is_useless: bool,
    },
}

impl Bucket {
    pub(super) async fn get(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<Option<Reply<Bytes>>, Failure> {
        match self.begin_get(path, range).await {
            Ok(Some(found)) => {
                let is_synced = self.is_synced(&found.extensions);
                let value = in_time(found.range.end - found.range.start, found.bytes()).await?;
                Ok(Some(Reply { value, is_synced }))
            }
            Ok(None) => Ok(None),
            Err(failure) if failure.says_past_the_end() => Ok(Some(Reply::synced(Bytes::new()))),
            Err(failure) => Err(failure),
        }
    }

    pub(super) async fn get_slot(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<Option<Reply<Bytes>>, Failure> {
        if self.heads.is_bare(path) {
            return self.get(path, range).await;
        }
        let head = match self.head(path).await? {
            Head::Found(head) => head,
            Head::Absent => return Ok(None),
            Head::Unsure { is_useless } => {
                return self.in_place_of_head(is_useless, self.get(path, range).await);
            }
        };
        if let Some(value) = self.heads.bytes_in(&head, range.as_ref()) {
            return Ok(Some(Reply { value, is_synced: self.is_synced(&head.extensions) }));
        }
        let found = self.get(path, range.clone()).await?;
        if let Some(whole) = found.as_ref().filter(|_| range.is_none()) {
            self.heads.keep(&whole.value);
        }
        Ok(found)
    }

    /// What the service says of the object, with at most one of its bytes.
    pub(super) async fn describe(&self, path: &Path) -> Result<Option<GetResult>, Failure> {
        match self.head(path).await? {
            Head::Found(head) => Ok(Some(*head)),
            Head::Absent => Ok(None),
            Head::Unsure { is_useless } => {
                self.in_place_of_head(is_useless, self.begin_get(path, Some(0..1)).await)
            }
        }
    }

    fn in_place_of_head<T>(&self, is_useless: bool, got: Result<T, Failure>) -> Result<T, Failure> {
        if is_useless && got.is_ok() {
            self.heads.give_up();
        }
        got
    }

    async fn head(&self, path: &Path) -> Result<Head, Failure> {
        match self.heads.server() {
            Server::Minio => self.send_head(path).await,
            Server::Unknown | Server::Other => Ok(Head::Unsure { is_useless: false }),
        }
    }

    async fn send_head(&self, path: &Path) -> Result<Head, Failure> {
        let client = self.client.current();
        match in_time(0, client.get_opts(path, GetOptions::new().with_head(true))).await {
            Ok(head) => Ok(Head::Found(head.into())),
            Err(failure) if failure.says_absent() => Ok(Head::Absent),
            Err(failure) if failure.is_answer_without_code() => {
                Ok(Head::Unsure { is_useless: !failure.may_pass(self.url.provider) })
            }
            Err(failure) => Err(failure),
        }
    }

    /// A GET that is late gets more time if a HEAD shows that MinIO answers, and has the object.
    async fn begin_get(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<Option<GetResult>, Failure> {
        let client = self.client.current();
        let ask = || client.get_opts(path, GetOptions::new().with_range(range.clone()));
        let (mut first, mut is_there) = (pin!(ask()), false);
        let looking = async {
            sleep(PATIENCE / 2).await;
            if self.heads.server() != Server::Other
                && let Ok(Head::Found(head)) = self.send_head(path).await
            {
                self.heads.note_answer(&head.extensions);
                is_there = self.heads.server() == Server::Minio;
            }
            pending().await
        };
        let mut answer = tokio::select! {
            biased;
            answer = in_time(0, &mut first) => answer,
            never = looking => never,
        };
        if is_there && matches!(answer, Err(Failure::Silence)) {
            // It may be only the first one's connection that is lost.
            let second = pin!(ask());
            if let Ok(either) = timeout(PATIENCE_WITH_A_FROZEN_SERVER, select(first, second)).await
            {
                answer = either.factor_first().0.map_err(Failure::from);
            }
        }
        match answer {
            Err(failure) if failure.says_absent() => Ok(None),
            answer => answer.inspect(|found| self.heads.note_answer(&found.extensions)).map(Some),
        }
    }
}
