//! What can be done to a `data/` folder from outside.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use walkdir::WalkDir;

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).expect("the walk began there"));
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

pub fn empty(data: &Path) -> io::Result<()> {
    fs::remove_dir_all(data).and_then(|()| fs::create_dir(data))
}

/// A few files, drawn so that the log has the same chance as the hundreds of archived batches.
fn some_files(data: &Path, random: &mut Rng) -> Vec<PathBuf> {
    let mut by_kind = std::collections::BTreeMap::<_, Vec<_>>::new();
    let entries = WalkDir::new(data).sort_by_file_name().into_iter().flatten();
    for path in entries.filter(|entry| entry.file_type().is_file()).map(|it| it.into_path()) {
        let kind = (path.parent().map(Path::to_owned), path.extension().map(|it| it.to_owned()));
        by_kind.entry(kind).or_default().push(path);
    }
    let pick = |_| {
        let of_kind = random.choice(by_kind.values())?;
        random.choice(of_kind).cloned()
    };
    (0..3).filter_map(pick).collect()
}

/// Flips a bit or zeroes a sector in each of a few files. The node may be running.
pub fn rot(data: &Path, random: &mut Rng) {
    for path in some_files(data, random) {
        let mut rot = || {
            let file = OpenOptions::new().read(true).write(true).open(&path)?;
            let size = file.metadata()?.len();
            let (offset, mut byte) = (random.u64(..size.max(1)), [0]);
            file.read_exact_at(&mut byte, offset)?;
            match random.bool() {
                true => file.write_all_at(&[byte[0] ^ 1 << random.u8(..8)], offset),
                false => file.write_all_at(&[0; 512][..(size - offset).min(512) as usize], offset),
            }
        };
        let _empty_or_just_removed = rot();
    }
}

/// Cuts short or removes a few files. The node must be stopped.
pub fn lose_files(data: &Path, random: &mut Rng) -> io::Result<()> {
    for path in some_files(data, random) {
        if !rootbook_io::is_there(&path)? {
            continue;
        } else if random.bool() {
            fs::remove_file(path)?;
        } else {
            let file = OpenOptions::new().write(true).open(path)?;
            file.set_len(random.u64(..=file.metadata()?.len()))?;
        }
    }
    Ok(())
}
