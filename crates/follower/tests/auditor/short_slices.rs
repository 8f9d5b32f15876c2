//! Short slices are only a feed server's word, so nothing in them can halt an auditor or get
//! cosigned.

use std::sync::Arc;

use parking_lot::Mutex;
use rootbook_protocol::Form;

use crate::{FORMS, Rig};

/// An auditor at batch 1 whose feed server runs `spoil` on short slices, and the names of all the
/// slices sent.
async fn short_of(
    form: Form,
    mut spoil: impl FnMut(&str, &mut Vec<u8>) + Send + 'static,
) -> (Rig, Arc<Mutex<Vec<String>>>) {
    let (rig, sent) = (Rig::following(form, 1).await, Arc::new(Mutex::new(Vec::new())));
    let seen = sent.clone();
    rig.world.feed_server().shortens = true;
    rig.world.feed_server().tamper = Some(Box::new(move |name, bytes| {
        if name.starts_with("short") {
            spoil(name, bytes);
        }
        seen.lock().extend(name.starts_with('s').then(|| name.to_owned()));
    }));
    (rig, sent)
}

#[tokio::test(start_paused = true)]
async fn an_auditor_needs_no_plain_slice() {
    for form in FORMS {
        let (rig, sent) = short_of(form, |_, _| {}).await;
        rig.cosigns(rig.world.grow(20)).await;
        assert_eq!(rig.cosigned(), Vec::from_iter(0..=21));
        assert_eq!(sent.lock().len(), 80);
        assert!(sent.lock().iter().all(|name| name.starts_with("short")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_anywhere_in_a_short_slice_costs_only_that_plain_slice() {
    for form in FORMS {
        for place in 0..40 {
            let (rig, sent) = short_of(form, move |name, bytes| {
                if name == "short 2 1" {
                    let at = place * bytes.len() / 40;
                    bytes[at] ^= 1 << (place % 8);
                }
            })
            .await;
            rig.cosigns(rig.world.grow(2)).await;
            let plain =
                sent.lock().extract_if(.., |it| it.starts_with("slice")).collect::<Vec<_>>();
            assert_eq!(plain, ["slice 2 1"], "{form}, at {place}");
            assert_eq!(
                rig.world.feed_server().pieces_served.len(),
                4,
                "nothing was taken for damage"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_server_whose_short_slices_keep_failing_is_asked_for_plain_ones() {
    for form in FORMS {
        let (rig, sent) = short_of(form, |_, bytes| bytes.push(0)).await;
        rig.cosigns(rig.world.grow(2)).await;
        sent.lock().clear();
        rig.cosigns(rig.world.grow(3)).await;
        assert!(sent.lock().iter().all(|name| name.starts_with("slice")), "{:?}", sent.lock());
    }
}

#[tokio::test(start_paused = true)]
async fn an_auditor_that_cannot_get_the_plain_slice_alone_streams_it() {
    let (rig, _) = short_of(Form::Blind, |_, bytes| bytes.clear()).await;
    let status = rootbook_rpc::StatusCode::SERVICE_UNAVAILABLE;
    rig.world.feed_server().refusal = Some(("/v1/batches/2/", status));
    rig.cosigns(rig.world.grow(2)).await;
    assert_eq!(rig.cosigned(), [0, 1, 2, 3]);
}
