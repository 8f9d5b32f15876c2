//! A bucket of Amazon's, Google's or Azure's, or of a service like one of them.

mod budget;
mod directory;
mod failure;
mod heads;
mod line;
mod marks;
mod reading;
mod renewal;
mod settings;
mod syncing;

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use object_store::path::Path;
use object_store::{Attributes, Extensions, GetResult, ObjectStoreExt, PutMode, PutOptions};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use self::budget::Budget;
use self::directory::{Opening, Replaced};
pub use self::failure::with_first_cause;
use self::failure::{Action, Failure, keys};
use self::heads::Heads;
use self::line::in_time;
use self::marks::{Replica, Unsynced};
use self::settings::Client;
pub use self::settings::Variables;
use self::syncing::Tagger;
use crate::error::{StoreError, StoreErrorKind};
use crate::linked::{Reply, Service, slot_name};
use crate::location::{BucketUrl, Provider};
use crate::objects::{Creation, Objects, Room, check_name, check_prefix};

/// Before each retry. They get past a connection that had closed and a 409 in a race. Waiting out
/// anything longer is the caller's choice.
const RETRY_PAUSES_MS: [u64; 3] = [0, 25, 100];
const RETRY_WITHIN: Duration = Duration::from_secs(1);
const NAMES_PER_PAGE: usize = 1000;

/// Who goes first, once the service has asked for fewer requests.
#[derive(Clone, Copy)]
enum Rank {
    /// Its writes, and the few reads that its own work takes. The others wait for the [`Budget`].
    Anchor,
    Writer,
    Reader,
    Glance,
}

impl Rank {
    async fn has_turn_in(self, budget: &Budget) -> bool {
        const PATIENCE: Duration = Duration::from_secs(4);
        match self {
            Self::Anchor => true,
            Self::Writer => budget.may_write_within(PATIENCE).await,
            Self::Reader => budget.may_read_within(PATIENCE).await,
            // A later glance serves all whom this one would have.
            Self::Glance => budget.may_read_within(Duration::from_millis(150)).await,
        }
    }
}

pub struct Bucket {
    client: Replaced<dyn Client>,
    url: BucketUrl,
    variables: Variables,
    /// From the first answer that was [`Unsynced`].
    tagger: OnceLock<Tagger>,
    heads: Heads,
    budget: Budget,
}

impl Bucket {
    pub fn open(url: &BucketUrl, variables: &Variables) -> Result<Self, StoreError> {
        let opening = url.is_directory_bucket().then(|| opening(url.clone(), variables.clone()));
        Ok(Self {
            client: Replaced::new(variables.client(url)?.into(), opening),
            url: url.clone(),
            variables: variables.clone(),
            tagger: OnceLock::new(),
            heads: Heads::new(
                url.provider == Provider::Amazon && variables.names_an_endpoint(url.provider),
            ),
            budget: Budget::new(),
        })
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.url.prefix)
    }

    fn path(&self, name: &str) -> Result<Path, StoreError> {
        check_name(name).map(|()| self.key(name).into())
    }

    async fn persist<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        rank: Rank,
        action: Action,
        name: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T, StoreError> {
        let start = Instant::now();
        let mut pauses = RETRY_PAUSES_MS.into_iter().map(Duration::from_millis);
        loop {
            if !rank.has_turn_in(&self.budget).await {
                return Err(self.explain(action, name, &Failure::NoTurn));
            }
            let failure = match attempt().await {
                Ok(answer) => {
                    self.budget.note_answer();
                    return Ok(answer);
                }
                Err(failure) => failure,
            };
            if failure.says_slow_down() {
                self.budget.note_refusal();
            }
            let error = self.explain(action, name, &failure);
            let may_pass = error.kind == StoreErrorKind::Unreachable;
            match pauses.next() {
                Some(pause) if may_pass && start.elapsed() < RETRY_WITHIN => sleep(pause).await,
                _ => return Err(error),
            }
        }
    }

    async fn fetch(
        &self,
        rank: Rank,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Reply<Bytes>>, StoreError> {
        let path = self.path(name)?;
        self.persist(rank, Action::Read, name, || self.get(&path, range.clone())).await
    }

    async fn fetch_slot(
        &self,
        rank: Rank,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Reply<Bytes>>, StoreError> {
        let path = self.path(name)?;
        self.persist(rank, Action::Read, name, || self.get_slot(&path, range.clone())).await
    }

    async fn page(
        &self,
        prefix: &str,
        options: &PaginatedListOptions,
    ) -> Result<PaginatedListResult, StoreError> {
        let whole_prefix = self.key(prefix);
        let client = self.client.current();
        let ask = || in_time(0, client.list_paginated(Some(&whole_prefix), options.clone()));
        self.persist(Rank::Reader, Action::List, prefix, ask).await
    }

    async fn entries_of(&self, folder: String) -> Result<Vec<String>, StoreError> {
        let mut options =
            PaginatedListOptions { delimiter: Some("/".into()), ..Default::default() };
        let mut entries = Vec::new();
        loop {
            let PaginatedListResult { result, page_token } = self.page(&folder, &options).await?;
            let names = result.objects.iter().map(|object| object.location.to_string());
            let folders = result.common_prefixes.iter().map(|path| format!("{path}/"));
            let own = |key: String| Some(key.strip_prefix(&self.url.prefix)?.to_owned());
            entries.extend(names.chain(folders).filter_map(own).filter(|entry| *entry != folder));
            options.page_token = page_token;
            if options.page_token.is_none() {
                return Ok(entries);
            }
        }
    }

    /// Replication keeps an object's time, and so can a copy, which has another version.
    fn origin_of(&self, found: &GetResult) -> String {
        let mut origin = format!("{} since {}", self.url, found.meta.last_modified.timestamp());
        if found.extensions.get::<Replica>().is_some() {
            origin += " as a replica";
        }
        if let Some(version) = found.meta.version.as_ref().filter(|it| *it != "null") {
            origin += &format!("\nversion {version}");
        }
        origin
    }

    fn explain(&self, action: Action, name: &str, failure: &Failure) -> StoreError {
        let provider = self.url.provider;
        let (kind, problem) = failure.explain(provider, action);
        let problem = self.variables.conceal(provider, problem);
        let mut message = format!("{} {}/{name}: {problem}", action.verb(), self.url);
        if !self.variables.has_keys(provider) {
            message += &format!(". Unless this machine has a cloud role, set {}", keys(provider));
        }
        StoreError::new(kind, message)
    }

    fn is_synced(&self, answer: &Extensions) -> bool {
        let Some(Unsynced(client)) = answer.get() else { return true };
        self.tagger.get_or_init(|| Tagger::new(client.clone()));
        false
    }

    async fn put(
        &self,
        path: &Path,
        bytes: &Bytes,
        attributes: Attributes,
    ) -> Result<Reply<Creation>, Failure> {
        let client = self.client.current();
        let options = PutOptions { attributes, ..PutMode::Create.into() };
        let put = client.put_opts(path, bytes.clone().into(), options);
        let taken = Reply { value: Creation::Taken, is_synced: false };
        match in_time(bytes.len() as u64, put).await {
            Ok(done) => {
                self.heads.note_answer(&done.extensions);
                Ok(Reply { value: Creation::Created, is_synced: self.is_synced(&done.extensions) })
            }
            Err(failure) if failure.says_taken() => Ok(taken),
            Err(Failure::Silence) => Err(Failure::Silence),
            Err(failure) if failure.says_slow_down() => Err(failure),
            // For a name that is taken, a service may hang up before the body is sent, or speak of
            // its lock or of the right to overwrite.
            Err(failure) => match self.get(path, Some(0..1)).await {
                Ok(Some(_)) => Ok(taken),
                Ok(None) | Err(_) => Err(failure),
            },
        }
    }

    async fn delete(&self, path: &Path) -> Result<(), Failure> {
        match in_time(0, self.client.current().delete(path)).await {
            answer @ (Ok(()) | Err(Failure::Silence)) => answer,
            // Google and Azure fail for an object that is absent, and Azure's client drops the code.
            Err(failure) => match self.get(path, Some(0..1)).await {
                Ok(None) => Ok(()),
                Ok(Some(_)) | Err(_) => Err(failure),
            },
        }
    }
}

fn opening(url: BucketUrl, variables: Variables) -> Opening<dyn Client> {
    /// As many as a claim uses at once, which must not wait for handshakes either.
    const CONNECTIONS: usize = 3;
    Box::new(move || {
        let path = Path::from(format!("{}{}", url.prefix, slot_name(0)));
        let (url, variables) = (url.clone(), variables.clone());
        Box::pin(async move {
            // It reads the machine's certificates.
            let client = spawn_blocking(move || variables.client(&url)).await.ok()?.ok()?;
            let read = || in_time(0, async { client.get(&path).await?.bytes().await });
            let answers = join_all((0..CONNECTIONS).map(|_| read())).await;
            let is_open =
                answers.iter().all(|it| it.as_ref().err().is_none_or(Failure::says_absent));
            is_open.then(|| Arc::from(client))
        })
    })
}

#[async_trait]
impl Objects for Bucket {
    async fn room(&self) -> Result<Room, StoreError> {
        let may_be_own_server = self.variables.names_an_endpoint(self.url.provider);
        Ok(if may_be_own_server { Room::Unknown } else { Room::Endless })
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<Creation, StoreError> {
        let path = self.path(name)?;
        Ok(self
            .persist(Rank::Writer, Action::Create, name, || {
                self.put(&path, &bytes, Attributes::new())
            })
            .await?
            .value)
    }

    async fn read(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.fetch(Rank::Reader, name, None).await?.map(|found| found.value))
    }

    async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        // HTTP cannot ask for no bytes, and services read offsets as signed numbers.
        const FURTHEST: u64 = 1 << 62;
        let start = range.start.min(FURTHEST - 1);
        let asked = start..range.end.clamp(start + 1, FURTHEST);
        let found = self.fetch(Rank::Reader, name, Some(asked)).await?;
        Ok(found.map(|found| if range.is_empty() { Bytes::new() } else { found.value }))
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        check_prefix(prefix)?;
        // Every name under the prefix is on one side of such a start, and MinIO refuses it.
        let start = after.filter(|after| after.starts_with(prefix));
        if start.is_none() && after > Some(prefix) {
            return Ok(Vec::new());
        }
        let mut options = PaginatedListOptions {
            offset: start.map(|start| self.key(start)),
            max_keys: Some(limit.min(NAMES_PER_PAGE)),
            ..PaginatedListOptions::default()
        };
        let mut names = Vec::new();
        while names.len() < limit {
            let page = self.page(prefix, &options).await?;
            let listed = (page.result.objects.iter())
                .filter_map(|object| object.location.as_ref().strip_prefix(&self.url.prefix))
                .filter(|&name| check_name(name).is_ok() && Some(name) > after);
            names.extend(listed.map(str::to_owned));
            options.page_token = page.page_token;
            if options.page_token.is_none() {
                break;
            }
        }
        names.truncate(limit);
        Ok(names)
    }

    async fn remove(&self, name: &str) -> Result<(), StoreError> {
        let path = self.path(name)?;
        self.persist(Rank::Reader, Action::Remove, name, || self.delete(&path)).await
    }
}

#[async_trait]
impl Service for Bucket {
    async fn create_slot(&self, name: &str, bytes: Bytes) -> Result<Reply<Creation>, StoreError> {
        let path = self.path(name)?;
        let metadata = self.heads.metadata_of(&bytes);
        self.persist(Rank::Anchor, Action::Create, name, || {
            self.put(&path, &bytes, metadata.clone())
        })
        .await
    }

    async fn read_slot(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Reply<Bytes>>, StoreError> {
        self.fetch_slot(Rank::Anchor, name, range).await
    }

    async fn glance_at(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.fetch_slot(Rank::Glance, name, None).await?.map(|found| found.value))
    }

    async fn list_slots(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<String>, StoreError> {
        if !self.url.is_directory_bucket() {
            return self.list(prefix, after, limit).await;
        }
        let after = after.unwrap_or_default();
        directory::list_in_order(prefix, after, limit, |folder| self.entries_of(folder)).await
    }

    /// A MinIO of several servers sleeps for 100 ms or more before it tries a lock again.
    fn locks_names(&self) -> bool {
        self.tagger.get().is_some()
    }

    async fn sync(&self, name: &str) -> Result<(), StoreError> {
        let Some(tagger) = self.tagger.get() else { return Ok(()) };
        let path = self.path(name)?;
        let client = self.client.current();
        self.persist(Rank::Anchor, Action::Tag, name, || tagger.tag(&*client, &path)).await
    }

    async fn origin(&self, name: &str) -> Result<Option<String>, StoreError> {
        let path = self.path(name)?;
        let ask = || async {
            match self.describe(&path).await? {
                // The client gives 1970 for an answer with no time.
                Some(found) if found.meta.last_modified.timestamp() == 0 => {
                    Err(Failure::Other("the answer has no Last-Modified".into()))
                }
                found => Ok(found.map(|found| self.origin_of(&found))),
            }
        };
        self.persist(Rank::Anchor, Action::Read, name, ask).await
    }
}
