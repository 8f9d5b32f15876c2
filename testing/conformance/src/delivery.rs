//! A batch as an auditor receives it, and the answer that it should get.

use rootbook_model::{Draft, key, trust};
use rootbook_protocol::{BatchNumber, Cosignature, Encoded, Form};
use serde_json::json;

use crate::{Expected, Hex, Request, Step};

const AUDITOR_SEED: u8 = 1;

#[derive(Clone)]
pub struct Delivery {
    pub published: Vec<u8>,
    pub assets: Option<Vec<u8>>,
    pub slices: Vec<Vec<u8>>,
}

impl Delivery {
    pub fn of(draft: &Draft, form: Form) -> Self {
        Self {
            published: draft.sign().encode(),
            assets: (form == Form::Open).then(|| draft.assets.clone()),
            slices: (0..draft.slices.len()).map(|slice| draft.slice_bytes(form, slice)).collect(),
        }
    }

    /// What a `start` or `batch` request carries.
    pub fn within(request: &Request) -> Option<Self> {
        let (Request::Start { published, assets, pieces: slices, .. }
        | Request::Batch { published, assets, slices }) = request
        else {
            return None;
        };
        let bytes = |hex: &Hex| hex.0.clone();
        let slices = slices.iter().map(bytes).collect();
        Some(Self { published: bytes(published), assets: assets.as_ref().map(bytes), slices })
    }

    pub fn into_batch(self, expect: Expected) -> Step {
        let (published, assets) = (Hex(self.published), self.assets.map(Hex));
        let slices = self.slices.into_iter().map(Hex).collect();
        Step { request: Request::Batch { published, assets, slices }, expect }
    }

    pub fn into_start(self, form: Form, expect: Expected) -> Step {
        let (published, assets) = (Hex(self.published), self.assets.map(Hex));
        let (seed, pieces) =
            (Hex(vec![AUDITOR_SEED; 32]), self.slices.into_iter().map(Hex).collect());
        Step {
            request: Request::Start { trust: trust(), form, seed, published, assets, pieces },
            expect,
        }
    }
}

/// The answer of an auditor that started at batch `since` and accepts `draft`.
pub fn accepted(draft: &Draft, form: Form, since: BatchNumber) -> Expected {
    let header = draft.sign().signed.header;
    let cosignature =
        Cosignature::new(&header, form, header.slicing.all(), since, &key(AUDITOR_SEED));
    Expected::Ok(json!({"root": header.post_root, "cosignature": cosignature}))
}
