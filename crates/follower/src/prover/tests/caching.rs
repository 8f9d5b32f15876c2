//! What the server keeps for the next user, and what it lets browsers and proxies keep.

use std::io::Read;
use std::sync::atomic::AtomicUsize;

use futures::future::{join_all, poll_fn};
use rootbook_protocol::{Cosignature, Form, Trust};
use tokio::sync::watch;

use super::*;
use crate::prover::attestations::{Attestations, Wanted};

#[tokio::test(start_paused = true)]
async fn a_kept_root_follows_the_trust_file_and_handovers_and_each_waiter_wakes_once() {
    let ledger = Ledger::start().await;
    let Running { server, .. } = Running::start(&ledger, patient()).await;
    ledger.cosign(0).await;
    let Attested { header: signed, cosignatures, .. } =
        server.root(None, 1, PATIENCE).await.unwrap();
    let trust = watch::Sender::new(ledger.trust.borrow().clone());
    let host = Host::inline(MemoryDisk::new());
    let store = CosignatureStore::open(&host, trust.subscribe(), Default::default()).await.unwrap();
    let transport = ledger::transport(&Arc::default(), "prover-1");
    let cache = Arc::new(Attestations::new(store.clone(), trust.subscribe(), transport));

    let polls = Arc::new(AtomicUsize::new(0));
    let wait = |_| {
        let cache = cache.clone();
        let polls = polls.clone();
        let mut met =
            Box::pin(async move { cache.once_met(&signed, &[], Wanted::ByTrustFile).await });
        tokio::spawn(poll_fn(move |context| {
            polls.fetch_add(1, SeqCst);
            met.as_mut().poll(context)
        }))
    };
    let mut waiters = Vec::from_iter((0..100).map(wait));
    for batch in 1..20 {
        let header = rootbook_protocol::Header { batch: BatchNumber(batch), ..signed.header };
        let slices = header.slicing.all();
        let other = Cosignature::new(&header, Form::Open, slices, BatchNumber(0), &key(100));
        store.add(vec![other]).await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    // The one who watches for all hangs up.
    waiters.remove(0).abort();
    store.add(cosignatures.clone()).await.unwrap();
    for met in join_all(waiters).await {
        assert!(Arc::ptr_eq(&met.unwrap(), &cache.now(&signed, &[])));
    }
    assert!(polls.load(SeqCst) < 250, "{polls:?}");

    let served = || Attested::decode(cache.now(&signed, &[signed]).binary()).unwrap();
    assert_eq!(served(), Attested { header: signed, handovers: vec![signed], cosignatures });
    trust.send_modify(|trust| {
        *trust = Arc::new(Trust { auditors: Vec::new(), ..(**trust).clone() })
    });
    assert_eq!(served().cosignatures, []);
}

#[tokio::test]
async fn a_proxy_may_keep_a_numbered_root_once_it_has_the_cosigners_that_were_asked_for() {
    let ledger = Ledger::start().await;
    let Running { raw, .. } = Running::start(&ledger, patient()).await;
    let headers =
        async |root| raw.get(&format!("/v1/roots/{root}")).send().await.unwrap().headers().clone();
    assert_eq!(headers("0?cosigners=1").await[header::CACHE_CONTROL], "no-store");
    ledger.cosign(0).await;
    let kept = headers("0?cosigners=1&wait_ms=10000").await;
    assert_eq!(kept[header::CACHE_CONTROL], "public, max-age=60");
    assert_eq!(kept[header::VARY], "accept");
    assert_eq!(kept[header::ACCESS_CONTROL_ALLOW_ORIGIN], "*");
    for changing in ["0", "0?cosigners=2", "latest?cosigners=1"] {
        assert_eq!(headers(changing).await[header::CACHE_CONTROL], "no-store", "{changing}");
    }
    let binary =
        raw.get("/v1/roots/0?cosigners=1").header(header::ACCEPT, rootbook_rpc::reply::BINARY);
    assert_eq!(binary.send().await.unwrap().headers()[header::VARY], "accept");
}

#[tokio::test]
async fn the_page_is_compressed_for_whoever_takes_that_and_not_sent_twice() {
    let ledger = Ledger::start().await;
    let Running { raw, .. } = Running::start(&ledger, patient()).await;
    let taking = |codings| raw.get("/").header(header::ACCEPT_ENCODING, codings);
    let plain = raw.get("/").bytes(1 << 20).await.unwrap();
    for codings in ["br", "gzip;q=0", "br, gzip ; q=0.0"] {
        assert_eq!(taking(codings).bytes(1 << 20).await.unwrap(), plain);
    }
    let reply = taking("br, GZIP;q=0.5").send().await.unwrap();
    assert_eq!(reply.headers()[header::CONTENT_ENCODING], "gzip");
    assert_eq!(reply.headers()[header::VARY], "accept-encoding");
    let tags = format!("\"other\", {}", reply.headers()[header::ETAG].to_str().unwrap());
    let packed = reply.bytes(1 << 20).await.unwrap();
    let mut unpacked = Vec::new();
    flate2::read::GzDecoder::new(&packed[..]).read_to_end(&mut unpacked).unwrap();
    assert_eq!(unpacked, plain);
    assert!(packed.len() < 43_000, "it would take a third round trip of TCP's slow start");

    for (known, status) in [(&*tags.leak(), 304), ("\"other\"", 200)] {
        let again = taking("gzip").header(header::IF_NONE_MATCH, known).send_unchecked().await;
        assert_eq!(again.unwrap().status(), status);
    }
}
