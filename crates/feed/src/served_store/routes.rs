//! What a node answers about its store, and how much of the node that may take.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, try_join_all};
use futures::{FutureExt, stream};
use parking_lot::Mutex;
use rootbook_objects::{Objects, StoreError, StoreErrorKind, check_name};
use rootbook_rpc::{Caller, Refusal, Request, Response, Role, Route, query, read_json, reply};
use rootbook_store::{Document, History, Name, Pace, Paced};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::ranges::{self, MOST_RANGE_BYTES, MOST_RANGES, Piece};
use super::{MOST_BYTES, MOST_NAMES, Page, UNREADABLE};

/// A request takes one turn, and one more for each [`BYTES_PER_TURN`], until its answer is sent.
const TURNS: usize = 256;
/// Roots wait for a ledger node's threads and link.
const TURNS_ON_A_LEDGER_NODE: usize = 32;
const BYTES_PER_TURN: u64 = 1 << 20;
const TURN_PATIENCE: Duration = Duration::from_secs(10);
/// Other tasks run between stretches, each of which takes some tens of microseconds to encrypt.
const STRETCH_BYTES: usize = 64 << 10;
const MOST_REQUEST_BYTES: usize = 4096;
const EDITION_LIFETIME: Duration = Duration::from_secs(60);

pub struct StoreRoutes {
    history: History,
    turns: Arc<Semaphore>,
    /// No member gets more than half, so one that reads slowly does not keep the others out.
    turns_per_member: usize,
    /// One for all of a member's processes, so that no number of commands fills the store's queue.
    members_windows: Mutex<HashMap<String, Paced>>,
    members_turns: Mutex<HashMap<String, Arc<Semaphore>>>,
    /// A search for the newest edition takes many reads, which callers must not multiply. It has
    /// when and how the last one failed.
    search: tokio::sync::Mutex<Option<(Instant, String)>>,
    last_refresh: Mutex<Option<(Instant, AbortOnDropHandle<()>)>>,
}

impl StoreRoutes {
    /// A handler that answers these routes for a node with `role`, and passes others to `rest`.
    pub fn before<H, F>(
        history: History,
        role: Role,
        rest: H,
    ) -> impl Fn(Caller, Request) -> Either<BoxFuture<'static, F::Output>, F>
    where
        H: Fn(Caller, Request) -> F,
        F: Future<Output = Result<Response, Refusal>>,
    {
        let turns = if role == Role::Ledger { TURNS_ON_A_LEDGER_NODE } else { TURNS };
        let routes = Arc::new(Self {
            history,
            turns: Arc::new(Semaphore::new(turns)),
            turns_per_member: turns / 2,
            members_windows: Mutex::default(),
            members_turns: Mutex::default(),
            search: tokio::sync::Mutex::default(),
            last_refresh: Mutex::default(),
        });
        move |caller, request| {
            Either::Left(match Route::find(request.method(), request.uri().path()) {
                Ok((Route::StoredObject, _)) => routes.clone().object(caller, request).boxed(),
                Ok((Route::StoredRanges, _)) => routes.clone().ranges(caller, request).boxed(),
                Ok((Route::StoredNames, _)) => routes.clone().names(caller, request).boxed(),
                Ok((Route::StoredEdition, _)) => routes.clone().edition().boxed(),
                _ => return Either::Right(rest(caller, request)),
            })
        }
    }

    async fn object(
        self: Arc<Self>,
        caller: Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        let name = query::<String>(request.uri(), "name")?.unwrap_or_default();
        admit(&caller, &name)?;
        let from = query::<u64>(request.uri(), "from")?.unwrap_or(0);
        let count = query(request.uri(), "count")?.unwrap_or(MOST_BYTES);
        if count > MOST_BYTES {
            return Err(Refusal::bad_request(format!("count must be at most {MOST_BYTES}")));
        }
        let turns = self.take_turns(&caller, count).await?;
        let objects = self.objects_for(&caller);
        let found = objects.read_range(&name, from..from.saturating_add(count));
        let Some(bytes) = found.await.map_err(refusal_of)? else {
            return Ok(reply::empty());
        };
        if bytes.len() <= STRETCH_BYTES {
            return Ok(reply::bytes(bytes));
        }
        Ok(reply::stream(stream::unfold((bytes, turns), |(mut rest, turns)| async move {
            yield_now().await;
            let stretch = rest.split_to(STRETCH_BYTES.min(rest.len()));
            (!stretch.is_empty()).then_some((Ok(stretch), (rest, turns)))
        })))
    }

    async fn ranges(
        self: Arc<Self>,
        caller: Caller,
        request: Request,
    ) -> Result<Response, Refusal> {
        let pieces: Vec<Piece> = read_json(request, MOST_REQUEST_BYTES).await?;
        pieces.iter().try_for_each(|piece| admit(&caller, &piece.name))?;
        if pieces.len() > MOST_RANGES || pieces.iter().any(|piece| piece.count > MOST_RANGE_BYTES) {
            return Err(Refusal::bad_request(format!(
                "ask for at most {MOST_RANGES} ranges of {MOST_RANGE_BYTES} bytes"
            )));
        }
        let _turns = self.take_turns(&caller, pieces.iter().map(|it| it.count).sum()).await?;
        let objects = self.objects_for(&caller);
        let mut reads = Vec::new();
        for Piece { name, from, count } in &pieces {
            reads.push(objects.read_range(name, *from..from.saturating_add(*count)));
        }
        Ok(reply::bytes(ranges::encode(&try_join_all(reads).await.map_err(Refusal::unavailable)?)))
    }

    async fn names(self: Arc<Self>, caller: Caller, request: Request) -> Result<Response, Refusal> {
        let prefix = query::<String>(request.uri(), "prefix")?.filter(|prefix| {
            Name::TOP_FOLDERS.iter().any(|top| prefix.starts_with(top))
                && prefix.strip_suffix('/').is_some_and(|folder| check_name(folder).is_ok())
        });
        let prefix =
            prefix.ok_or_else(|| Refusal::bad_request("prefix is not a folder of the history"))?;
        let after = query::<String>(request.uri(), "after")?;
        let count = query(request.uri(), "count")?.unwrap_or(MOST_NAMES);
        if !(1..=MOST_NAMES).contains(&count) {
            return Err(Refusal::bad_request(format!("count must be from 1 to {MOST_NAMES}")));
        }
        let _turns = self.take_turns(&caller, 0).await?;
        let listed = self.objects_for(&caller).list(&prefix, after.as_deref(), count).await;
        let mut names = listed.map_err(Refusal::unavailable)?;
        let more_after = names.get(count - 1).cloned();
        names.retain(|name| Name::parse(name).is_some());
        Ok(reply::json(&Page { names, more_after }))
    }

    /// It only shortens the caller's search, so the caller does not wait for a newer one.
    async fn edition(self: Arc<Self>) -> Result<Response, Refusal> {
        let edition = self.known_edition().await?;
        let mut last_refresh = self.last_refresh.lock();
        if last_refresh.as_ref().is_none_or(|(began, _)| began.elapsed() > EDITION_LIFETIME) {
            let history = self.history.clone();
            let refresh = tokio::spawn(async move { drop(history.current().await) });
            *last_refresh = Some((Instant::now(), AbortOnDropHandle::new(refresh)));
        }
        Ok(reply::json(&edition))
    }

    async fn known_edition(&self) -> Result<u64, Refusal> {
        if let Some(kept) = self.history.last_known() {
            return Ok(kept.edition);
        }
        let came = Instant::now();
        let mut last_failure = self.search.lock().await;
        match (self.history.last_known(), &*last_failure) {
            (Some(kept), _) => Ok(kept.edition),
            (None, Some((at, failure))) if *at > came => Err(Refusal::unavailable(failure)),
            (None, _) => self.history.current().await.map(|kept| kept.edition).map_err(|failure| {
                *last_failure = Some((Instant::now(), failure.to_string()));
                Refusal::unavailable(failure)
            }),
        }
    }

    fn objects_for(&self, caller: &Caller) -> Paced {
        let window = || Paced::new(self.history.objects().clone(), Pace::Serving);
        self.members_windows.lock().entry(caller.name.clone()).or_insert_with(window).clone()
    }

    async fn take_turns(
        &self,
        caller: &Caller,
        bytes: u64,
    ) -> Result<[OwnedSemaphorePermit; 2], Refusal> {
        let share = || Arc::new(Semaphore::new(self.turns_per_member));
        let own =
            self.members_turns.lock().entry(caller.name.clone()).or_insert_with(share).clone();
        let take = async |turns: Arc<Semaphore>| {
            let taken = turns.acquire_many_owned((1 + bytes / BYTES_PER_TURN) as u32);
            let taken = timeout(TURN_PATIENCE, taken).await.ok().and_then(Result::ok);
            taken.ok_or_else(|| Refusal::unavailable("too many reads of the store are under way"))
        };
        let turns = [take(own).await?, take(self.turns.clone()).await?];
        // A node that was given the wrong store must not say that this ledger's lacks something.
        self.known_edition().await.map(|_| turns)
    }
}

fn refusal_of(failure: StoreError) -> Refusal {
    match failure.kind {
        StoreErrorKind::Unreadable => Refusal::new(UNREADABLE, failure),
        _ => Refusal::unavailable(failure),
    }
}

fn admit(caller: &Caller, name: &str) -> Result<(), Refusal> {
    let is_insider =
        matches!(caller.role, Role::Exchange | Role::Ledger | Role::Relay) && !caller.is_desk();
    match Name::parse(name).map(Name::subject) {
        None => Err(Refusal::bad_request("name is not one of the history's")),
        Some(Name::Document(Document::Evidence, ..)) if !is_insider => {
            Err(Refusal::forbidden("evidence names who found it, so it is the exchange's"))
        }
        Some(Name::Document(Document::Control | Document::Approval, ..))
            if caller.role.is_auditor() || caller.is_desk() =>
        {
            Err(Refusal::forbidden("that tells of the limits on batches, so it is the exchange's"))
        }
        Some(_) => Ok(()),
    }
}
