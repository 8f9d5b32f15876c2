//! Cosignatures as hubs compare and exchange them: in the groups that the annals' files hold.

use std::collections::BTreeMap;
use std::io;

use rootbook_host::{Disk, Lane};
use rootbook_protocol::Cosignature;

use super::annals::BATCHES_PER_FILE;
use super::{Board, annals, file};

pub(crate) const GROUP_BATCHES: u64 = BATCHES_PER_FILE;

/// By their signatures, so that none counts twice.
pub(crate) type Group = BTreeMap<[u8; 64], Cosignature>;

/// For each file of the annals, the size that it had when it was last read, and its sum. A week's
/// files are gigabytes, and nearly all of them never change.
pub(super) type Sums = BTreeMap<u64, (u64, u64)>;

impl Board {
    /// All that it has for the group of batches that starts at `first`.
    pub(crate) async fn group(&self, first: u64) -> io::Result<Group> {
        let (disk, in_memory) = (self.0.disk.clone(), self.in_memory().remove(&first));
        self.0.look_ups.run(move || with_filed(&*disk, first, in_memory.unwrap_or_default())).await
    }

    /// By each group's first batch, a number that is the same on two hubs if their groups are.
    pub(crate) async fn group_sums(&self) -> io::Result<BTreeMap<u64, u64>> {
        let mut known = self.0.sums.clone().lock_owned().await;
        let (disk, in_memory) = (self.0.disk.clone(), self.in_memory());
        let add_up = move || {
            let (mut sums, mut filed) = (BTreeMap::new(), Sums::new());
            for name in annals::names(&*disk)? {
                let Some(first) = annals::first_batch_of(&name) else { continue };
                let size = match disk.open(&name) {
                    Err(pruned) if pruned.kind() == io::ErrorKind::NotFound => continue,
                    opened => opened?.size()?,
                };
                let file_sum = match known.get(&first) {
                    Some(&(then, file_sum)) if then == size => file_sum,
                    _ => sum(&with_filed(&*disk, first, Group::new())?),
                };
                filed.insert(first, (size, file_sum));
                sums.insert(first, file_sum);
            }
            *known = filed;
            for (first, group) in in_memory {
                sums.insert(first, sum(&with_filed(&*disk, first, group)?));
            }
            Ok(sums)
        };
        self.0.workers.run(Lane::Background, add_up).await
    }

    /// Taken before any file is read, since a cosignature leaves memory only once it is on disk.
    fn in_memory(&self) -> BTreeMap<u64, Group> {
        let all = Vec::from_iter(self.0.window.lock().since(0).map(|(_, one)| *one));
        let mut groups = BTreeMap::<_, Group>::new();
        for one in all {
            let first = one.batch - one.batch % GROUP_BATCHES;
            groups.entry(first).or_default().insert(one.signature.0, one);
        }
        groups
    }
}

fn with_filed(disk: &dyn Disk, first: u64, mut group: Group) -> io::Result<Group> {
    let sound = file::read(disk, &annals::name(first))?.into_iter().flatten();
    group.extend(sound.map(|one| (one.signature.0, one)));
    Ok(group)
}

/// Signatures look random, so a part of each is as good as a hash.
fn sum(group: &Group) -> u64 {
    let part = |signature: &[u8; 64]| u64::from_be_bytes(*signature.first_chunk().expect("8 < 64"));
    group.keys().map(part).fold(0, u64::wrapping_add)
}
