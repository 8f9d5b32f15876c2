//! The disk in memory must act like the real one, and lose exactly what a real one may.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use rootbook_io::{Aftermath, Disk, DiskFault, MemoryDisk, OsDisk};

fn behaves_like_a_folder(disk: &dyn Disk) {
    let file = disk.create("b").unwrap();
    file.write_at(2, b"xyz").unwrap();
    disk.folder("inner").unwrap().replace("c", b"hidden").unwrap();
    disk.replace("a", b"small").unwrap();
    assert_eq!(disk.list().unwrap(), ["a", "b"]);
    assert_eq!(disk.read("b").unwrap().unwrap(), b"\0\0xyz");
    assert_eq!(file.read_at(3, &mut [0; 3]).unwrap_err().kind(), ErrorKind::UnexpectedEof);

    let mapped = file.map().unwrap();
    assert_eq!(disk.create("b").unwrap().size().unwrap(), 0);
    assert_eq!((&mapped[..], file.size().unwrap()), (&b"\0\0xyz"[..], 5));
    file.sync().unwrap_err();
    disk.remove("b").unwrap();
    assert_eq!(disk.read("b").unwrap(), None);
}

#[test]
fn both_disks_behave_alike() {
    let folder = tempfile::tempdir().unwrap();
    behaves_like_a_folder(&OsDisk::lock(folder.path()).unwrap());
    behaves_like_a_folder(&MemoryDisk::new());
}

fn swaps_and_knows_what_is_shared(disk: &dyn Disk) {
    disk.replace("a", b"first").unwrap();
    disk.replace("b", b"second").unwrap();
    let reader = disk.open("a").unwrap();
    disk.swap("a", "b").unwrap();
    assert_eq!(disk.read("a").unwrap().unwrap(), b"second");
    assert_eq!(disk.swap("a", "c").unwrap_err().kind(), ErrorKind::NotFound);

    assert!(disk.open_unshared("b").unwrap().is_none());
    drop(reader);
    let file = disk.open_unshared("b").unwrap().unwrap();
    file.write_at(0, b"F").unwrap();
    assert_eq!(disk.read("b").unwrap().unwrap(), b"First");
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_is_shared_by_any_handle_map_link_or_process() {
    use std::fs;
    use std::process::{Command, Stdio};

    swaps_and_knows_what_is_shared(&MemoryDisk::new());
    let folder = tempfile::tempdir().unwrap();
    let disk = OsDisk::lock(folder.path()).unwrap();
    swaps_and_knows_what_is_shared(&disk);
    let (path, link) = (folder.path().join("a"), folder.path().join("link"));
    let is_shared = |name| disk.open_unshared(name).unwrap().is_none();

    let mapped = disk.open("a").unwrap().map().unwrap();
    assert!(is_shared("a"));
    drop(mapped);

    fs::hard_link(&path, &link).unwrap();
    assert!(is_shared("a"));
    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&path, &link).unwrap();
    assert!(is_shared("link") && !is_shared("a"));

    let file = fs::File::open(&path).unwrap();
    let mut other = Command::new("cat").stdin(Stdio::piped()).stdout(file).spawn().unwrap();
    assert!(is_shared("a"));
    other.wait().unwrap();
    assert!(!is_shared("a"));
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = OsDisk::lock(folder.path()).unwrap();
    assert_eq!(OsDisk::lock(folder.path()).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(first);
    assert!(OsDisk::lock(folder.path()).is_ok());
}

#[test]
fn a_power_cut_tears_only_what_is_unsynced() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let disk = MemoryDisk::new();
        disk.replace("log", &[1; 512]).unwrap();
        let log = disk.open("log").unwrap();
        log.write_at(512, &[2; 1024]).unwrap();
        let after = disk.power_cut(seed).read("log").unwrap().unwrap();
        assert!(log.size().is_err(), "handles die with the machine");
        outcomes.insert(after.chunks(512).map(|sector| sector[0]).collect::<Vec<_>>());
    }
    assert_eq!(outcomes, BTreeSet::from([vec![1], vec![1, 2], vec![1, 0, 2], vec![1, 2, 2]]));
}

#[test]
fn replace_leaves_the_old_or_the_new_wherever_power_fails() {
    for (calls, seed) in (0..6).flat_map(|calls| (0..50).map(move |seed| (calls, seed))) {
        let disk = MemoryDisk::new();
        disk.replace("vote", b"old").unwrap();
        disk.fail_after(calls, DiskFault::PowerOff);
        let finished = disk.replace("vote", b"newer").is_ok();
        let after = disk.power_cut(seed).read("vote").unwrap().unwrap();
        assert!(after == b"newer" || (!finished && after == b"old"), "{calls} calls, seed {seed}");
    }
}

#[test]
fn a_second_sync_does_not_save_what_a_failed_one_dropped() {
    let disk = MemoryDisk::new();
    disk.replace("log", b"").unwrap();
    let log = disk.open("log").unwrap();
    log.write_at(0, b"entry").unwrap();
    disk.fail_after(0, DiskFault::Error(ErrorKind::Other, Aftermath::Lost));
    assert!(log.sync().is_err());
    log.sync().unwrap();
    assert_eq!(disk.power_cut(0).read("log").unwrap().unwrap(), b"");
}

#[test]
fn a_full_disk_takes_what_fits_and_recovers_with_room() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(4));
    let file = disk.create("log").unwrap();
    assert_eq!(file.write_at(0, b"abcdef").unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!((file.size().unwrap(), disk.free_bytes().unwrap()), (4, 0));
    disk.set_capacity(None);
    file.write_at(4, b"ef").unwrap();
    assert_eq!(disk.read("log").unwrap().unwrap(), b"abcdef");
}
