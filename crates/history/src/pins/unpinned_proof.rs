//! Proofs at a batch that nobody has pinned, from a pin of only the slices that they need.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use rootbook_io::{Disk, Lane};
use rootbook_protocol::{Amount, BatchNumber, Path, Proof, ProofAnswer, Tag};

use super::Pin;
use crate::{Past, PastError, Rebuild};

impl Past {
    /// What a proof server would answer for `tags`, which are not empty. Each slice lies on `scratch`
    /// only while it is walked.
    pub async fn prove(
        &self,
        batch: BatchNumber,
        tags: &[Tag],
        scratch: Arc<dyn Disk>,
    ) -> Result<ProofAnswer, PastError> {
        let catalogs = self.catalogs().await;
        let front = self.front(batch, &catalogs).await?;
        let pin = Arc::new(Pin::new(scratch.clone(), Arc::default(), front.clone()));
        let paths = Vec::from_iter(tags.iter().map(Tag::path));
        let mut by_slice = BTreeMap::<usize, Vec<Path>>::new();
        paths
            .iter()
            .for_each(|path| by_slice.entry(pin.slice_to_prove(path)).or_default().push(*path));

        let drafted = pin.clone();
        let mut drafts = Rebuild::new(self.clone(), front, catalogs, Vec::new())
            .slices(by_slice.keys().copied().collect(), move |slice| {
                drafted.file(slice).draft(drafted.assets().clone())
            });
        let mut walks = BTreeMap::new();
        while let Some((slice, draft)) = drafts.try_next().await? {
            let (pin, scratch, paths) = (pin.clone(), scratch.clone(), by_slice[&slice].clone());
            let walk = move || {
                draft.install(pin.published().table[slice].subtree)?;
                pin.state().written.insert(slice);
                let walk =
                    |path: Path| Ok((path, pin.prove(&path).map_err(std::io::Error::other)?));
                let walked: std::io::Result<Vec<_>> = paths.into_iter().map(walk).collect();
                scratch.remove(&pin.file(slice).name()).and(walked)
            };
            walks.extend(self.workers.run(Lane::Disk, walk).await?);
        }

        let balance = |path| walks[path].1.map_or(Amount::ZERO, |record| record.amount);
        let joined = Vec::from_iter(paths.iter().map(|path| (*path, walks[path].0.clone())));
        Ok(ProofAnswer {
            batch,
            root: pin.header().post_root,
            stale: false,
            balances: paths.iter().map(balance).collect(),
            proof: Proof::join(&joined),
        })
    }
}
