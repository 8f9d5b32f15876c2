//! The store through the nodes' routes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rootbook_feed::{ServedStore, StoreRoutes};
use rootbook_io::Pipes;
use rootbook_model::LEDGER;
use rootbook_objects::{Faults, MemoryStore, Objects, StoreErrorKind};
use rootbook_protocol::{BatchNumber, Digest, Slicing};
use rootbook_rpc::{Member, Refusal, Role, Roster, Transport};
use rootbook_store::{Document, History, Name, Policy, Run};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

const MEMBERS: [(&str, Role); 6] = [
    ("ledger", Role::Ledger),
    ("prover", Role::Prover),
    ("relay", Role::Relay),
    ("exchange", Role::Exchange),
    ("open", Role::OpenAuditor),
    ("blind", Role::BlindAuditor),
];

struct World {
    memory: MemoryStore,
    pipes: Arc<Pipes>,
    roster: Roster,
}

impl World {
    async fn new() -> Self {
        let memory = MemoryStore::new(0);
        let policy = Policy::new(vec![Run::FROM_GENESIS], 0);
        History::new(memory.objects(), LEDGER).found(Slicing::DEFAULT, policy).await.unwrap();
        let member = |((name, role), key): ((&str, Role), u8)| Member {
            name: name.into(),
            role,
            key: [key; 32],
            address: (key <= 3).then(|| format!("{name}:1")),
            public_url: None,
            part: None,
        };
        let roster = Roster::new(MEMBERS.into_iter().zip(1..).map(member).collect()).unwrap();
        let world = Self { memory, pipes: Arc::default(), roster };
        world.put(&name(1), "one".into()).await;
        world
    }

    async fn put(&self, name: &str, bytes: Bytes) {
        let _ = self.memory.objects().create(name, bytes).await.unwrap();
    }

    fn transport(&self, name: &str) -> Transport {
        Transport::plain(self.pipes.clone(), name, self.roster.clone())
    }

    /// With no store, it is a node of an earlier release.
    async fn start(&self, name: &str, store: Option<&MemoryStore>) {
        let port = self.transport(name).listen().await.unwrap();
        let rest = async |_, _| Err(Refusal::no_route());
        let never = CancellationToken::new();
        let Some(store) = store else { return drop(tokio::spawn(port.serve(rest, never))) };
        let history = History::new(store.objects(), LEDGER);
        let role = self.roster.named(name).unwrap().role;
        tokio::spawn(port.serve(StoreRoutes::before(history, role, rest), never));
    }
}

fn name(batch: u64) -> String {
    Name::Batch(BatchNumber(batch)).to_string()
}

#[tokio::test(start_paused = true)]
async fn it_reads_and_lists_as_the_store_does_but_shows_only_the_history_and_only_to_open_readers()
{
    let world = World::new().await;
    world.start("relay", Some(&world.memory)).await;
    let served = ServedStore::new(world.transport("open"));
    let direct = world.memory.objects();
    for (batch, size) in (2..).zip([0, (1 << 20) - 1, 8 << 20, (17 << 20) + 5]) {
        world.put(&name(batch), (0..size).map(|place| (place % 251) as u8).collect()).await;
    }
    for name in (0..=5).map(name) {
        assert!(served.read(&name).await == direct.read(&name).await);
        for range in [0..1, 2..2, 1..9 << 20, 3..u64::MAX, 1 << 40..(1 << 40) + 1] {
            let read = served.read_range(&name, range.clone()).await;
            assert!(read == direct.read_range(&name, range).await);
        }
    }

    for batch in 6..2100 {
        world.put(&name(batch), Bytes::new()).await;
    }
    let all = direct.list("", None, usize::MAX).await.unwrap();
    for other in ["anchor/1/slot", "ledger-id", "recent/batches/000000/000/notes"] {
        world.put(other, "secret".into()).await;
        assert!(served.read(other).await.is_err());
    }
    assert_eq!(served.list("", None, usize::MAX).await.unwrap(), all);
    assert_eq!(served.list("recent/", Some(&name(998)), 2).await.unwrap(), [name(999), name(1000)]);
    assert!(served.list("anchor/", None, 5).await.is_err());
    assert!(served.create(&name(0), Bytes::new()).await.is_err());

    let evidence = Name::Document(Document::Evidence, BatchNumber(1), Digest::ZERO).to_string();
    assert!(served.read(&evidence).await.unwrap_err().message.contains("403"));
    assert_eq!(ServedStore::new(world.transport("exchange")).read(&evidence).await, Ok(None));

    let blind = ServedStore::new(world.transport("blind"));
    assert!(blind.read(&name(1)).await.unwrap_err().message.contains("403"));
    assert!(blind.list("recent/", None, 5).await.unwrap_err().message.contains("403"));
    let too_much = format!("/v1/store/object?name={}&count=8388609", name(5));
    let refused = world.transport("open").peer("relay").get(&too_much).bytes(0).await;
    assert_eq!(refused.unwrap_err().status().unwrap(), 400);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_old_down_or_on_the_wrong_store_never_says_that_an_object_is_absent() {
    let world = World::new().await;
    world.start("relay", None).await;
    world.start("prover", Some(&MemoryStore::new(1))).await;
    let served = ServedStore::new(world.transport("exchange"));
    assert!(served.read(&name(1)).await.is_err());
    assert!(served.list("recent/", None, 5).await.is_err());
    world.start("ledger", Some(&world.memory)).await;
    assert_eq!(served.read(&name(1)).await, Ok(Some("one".into())));
    assert_eq!(served.read(&name(2)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_silent_relay_is_waited_for_once_and_a_ledger_node_is_asked_last() {
    let world = World::new().await;
    let hung = world.memory.handle();
    hung.set_faults(Faults { delay: Duration::from_secs(3600), ..Faults::default() });
    let spared = world.memory.copy();
    let requests = spared.requests();
    for (node, store) in [("relay", &hung), ("prover", &world.memory), ("ledger", &spared)] {
        world.start(node, Some(store)).await;
    }
    let served = ServedStore::new(world.transport("exchange"));
    let start = Instant::now();
    for _ in 0..20 {
        assert_eq!(served.read(&name(1)).await, Ok(Some("one".into())));
    }
    assert_eq!((start.elapsed().as_secs(), spared.requests()), (1, requests));
}

#[tokio::test(start_paused = true)]
async fn one_members_crowd_of_reads_takes_turns_and_keeps_no_other_member_waiting() {
    let world = World::new().await;
    world.start("ledger", Some(&world.memory)).await;
    let [greedy, modest] = ["open", "exchange"].map(|it| ServedStore::new(world.transport(it)));
    let name = name(1);
    modest.read(&name).await.unwrap();
    world.memory.set_store_faults(Faults { delay: Duration::from_secs(1), ..Faults::default() });
    let start = Instant::now();
    let crowd = join_all((0..64).map(|_| greedy.read(&name)));
    let (answers, ()) = tokio::join!(crowd, async {
        sleep(Duration::from_millis(10)).await;
        modest.read(&name).await.unwrap();
        assert_eq!(start.elapsed().as_secs(), 1);
    });
    assert!(answers.iter().all(Result::is_ok));
    assert_eq!(start.elapsed().as_secs(), 4);
}

#[tokio::test(start_paused = true)]
async fn small_reads_that_outnumber_the_connections_share_calls_and_keep_their_own_answers() {
    let world = World::new().await;
    world.start("relay", Some(&world.memory)).await;
    world.put(&name(2), (0..=255).collect()).await;
    let served = ServedStore::new(world.transport("open"));
    served.recent_edition().await.unwrap();
    let delay = Duration::from_millis(30);
    world.memory.set_store_faults(Faults { delay, ..Faults::default() });
    let evidence = Name::Document(Document::Evidence, BatchNumber(1), Digest::ZERO).to_string();
    let read = async |number: u64| {
        let from = number % 256;
        if number == 700 {
            return assert!(
                served.read_range(&evidence, 0..1).await.unwrap_err().message.contains("403")
            );
        }
        let found = served.read_range(&name(2 + number % 3), from..from + 1).await.unwrap();
        assert_eq!(found, number.is_multiple_of(3).then(|| vec![from as u8].into()));
    };
    let began = Instant::now();
    join_all((0..2048).map(read)).await;
    assert!(began.elapsed() < 10 * delay, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_object_is_told_from_an_outage_and_its_spare_is_read_however_slowly_it_fails()
{
    let world = World::new().await;
    world.start("relay", Some(&world.memory)).await;
    let history = || History::new(Arc::new(ServedStore::new(world.transport("exchange"))), LEDGER);
    world.memory.make_unreadable(&name(1));
    let failure = history().objects().read(&name(1)).await.unwrap_err();
    assert_eq!(failure.kind, StoreErrorKind::Unreadable);

    let edition = Name::Policy(0).to_string();
    world.put(&format!("{edition}.1"), world.memory.contents()[&edition].clone()).await;
    world.memory.make_unreadable(&edition);
    world.memory.set_faults(Faults { delay: Duration::from_millis(700), ..Faults::default() });
    assert_eq!(history().current().await.unwrap().edition, 0);
}

/// Each once had the node search for the store's newest edition, and all of them at once.
#[tokio::test(start_paused = true)]
async fn a_crowd_at_a_node_that_has_just_started_makes_one_search_and_few_requests_at_once() {
    let world = World::new().await;
    world.start("relay", Some(&world.memory)).await;
    let delay = Duration::from_secs(1) / 2;
    world.memory.set_store_faults(Faults { delay, ..Faults::default() });
    let relay = world.transport("open").peer("relay");
    let paths = [
        format!("/v1/store/object?name={}&count=1", name(1)),
        "/v1/store/names?prefix=recent/".into(),
    ];
    for path in paths.iter().cycle().take(120) {
        tokio::spawn(relay.get(path).timeout(100 * delay).bytes(1 << 20));
    }
    let mut before = world.memory.requests();
    for _ in 0..20 {
        sleep(delay).await;
        let sent =
            world.memory.requests() - std::mem::replace(&mut before, world.memory.requests());
        assert!(sent <= 40, "{sent} at once");
    }
    assert!(before > 30);
}
