//! Cosignatures as feed servers compare and exchange them: in the groups that the group files
//! hold.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use rootbook_io::{Disk, Lane, reached};
use rootbook_protocol::{BatchNumber, Cosignature};
use tokio::time::Instant;

use super::GROUP_BATCHES;
use super::{CosignatureStore, file, group_files};

/// By their signatures, so that none counts twice.
pub(crate) type Group = BTreeMap<[u8; 64], Cosignature>;

/// A week's files are gigabytes, and nearly all of them never change. So each call reads only this
/// many again, in turn, to find damage.
const SCRUBBED_AT_ONCE: usize = 16;
/// Whoever asks for a pass over all the files waits a few seconds, and then asks again. So one that
/// takes longer than this must stand for a while, or no answer would ever come in time.
const LONG_PASS: Duration = Duration::from_secs(2);
const LONG_PASS_STANDS: Duration = Duration::from_secs(600);

impl CosignatureStore {
    /// All that it has for the group of batches that starts at `first`.
    pub(crate) async fn group(&self, first: BatchNumber) -> io::Result<Group> {
        let (disk, in_memory) = (self.0.disk.clone(), self.in_memory().remove(&first));
        self.0.look_ups.run(move || with_filed(&*disk, first, in_memory.unwrap_or_default())).await
    }

    /// By each group's first batch, a number that is the same on two feed servers if their groups
    /// are.
    pub(crate) async fn group_sums(&self) -> io::Result<BTreeMap<BatchNumber, u64>> {
        let mut known = self.0.sums.clone().lock_owned().await;
        let (disk, in_memory) = (self.0.disk.clone(), self.in_memory());
        let store = self.clone();
        let add_up = move || {
            let (mut sums, mut filed) = (BTreeMap::new(), BTreeMap::new());
            let in_turn =
                known.files.range(known.scrub_from..).chain(known.files.range(..known.scrub_from));
            let scrubbed = Vec::from_iter(in_turn.take(SCRUBBED_AT_ONCE).map(|(first, _)| *first));
            for name in group_files::names(&*disk)? {
                let Some(first) = group_files::first_batch_of(&name) else { continue };
                let size = match disk.open(&name) {
                    Err(pruned) if pruned.kind() == io::ErrorKind::NotFound => continue,
                    opened => opened?.size()?,
                };
                let is_due = scrubbed.contains(&first) || known.suspects.contains(&first);
                let file_sum = match known.files.get(&first) {
                    Some(&(then, file_sum)) if then == size && !is_due => file_sum,
                    _ => sum(&with_filed(&*disk, first, Group::new())?),
                };
                filed.insert(first, (size, file_sum));
                sums.insert(first, file_sum);
            }
            // A sound file only grows. Whatever the others have lost must be taken again when it
            // comes.
            for (first, before) in &known.files {
                if filed.get(first).is_none_or(|now| now.0 <= before.0 && now != before) {
                    reached!("cosignatures: a file of old cosignatures has lost some");
                    store.0.window.lock().filed.forget(*first..*first + GROUP_BATCHES);
                }
            }
            known.files = filed;
            known.scrub_from = scrubbed.last().map_or(BatchNumber::GENESIS, |last| last.next());
            known.suspects.clear();
            for (first, group) in in_memory {
                sums.insert(first, sum(&with_filed(&*disk, first, group)?));
            }
            Ok(sums)
        };
        self.0.workers.run(Lane::Background, add_up).await
    }

    /// Has the next [`Self::group_sums`] show damage in any file. It takes no lock while it reads, so
    /// peers go on getting answers.
    pub(crate) async fn reread_files(&self) {
        let (began, known) = (Instant::now(), self.0.sums.lock().await);
        if known.reread_at.is_some_and(|ended| ended.elapsed() < LONG_PASS_STANDS) {
            return;
        }
        let files = Vec::from_iter({ known }.files.iter().map(|(&first, &(_, sum))| (first, sum)));
        for some in files.chunks(SCRUBBED_AT_ONCE).map(<[_]>::to_vec) {
            let disk = self.0.disk.clone();
            let differs = move |&(first, before): &(BatchNumber, u64)| {
                !with_filed(&*disk, first, Group::new()).is_ok_and(|group| sum(&group) == before)
            };
            let reread = move || Vec::from_iter(some.into_iter().filter(differs).map(|it| it.0));
            let suspects = self.0.workers.run(Lane::Background, reread).await;
            self.0.sums.lock().await.suspects.extend(suspects);
        }
        self.0.sums.lock().await.reread_at = (began.elapsed() > LONG_PASS).then(Instant::now);
    }

    /// Taken before any file is read, since a cosignature leaves memory only once it is on disk.
    fn in_memory(&self) -> BTreeMap<BatchNumber, Group> {
        let all = Vec::from_iter(self.0.window.lock().since(0).map(|(_, one)| *one));
        let mut groups = BTreeMap::<_, Group>::new();
        for one in all {
            let first = one.batch.round_down(GROUP_BATCHES);
            groups.entry(first).or_default().insert(one.signature.0, one);
        }
        groups
    }
}

fn with_filed(disk: &dyn Disk, first: BatchNumber, mut group: Group) -> io::Result<Group> {
    let sound = file::read(disk, &group_files::name(first))?.into_iter().flatten();
    group.extend(sound.map(|one| (one.signature.0, one)));
    Ok(group)
}

/// Signatures look random, so a part of each is as good as a hash.
fn sum(group: &Group) -> u64 {
    let part = |signature: &[u8; 64]| u64::from_be_bytes(*signature.first_chunk().expect("8 < 64"));
    group.keys().map(part).fold(0, u64::wrapping_add)
}
