//! A sync promises that the next start will find what was written, so it fails if that is not so.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::Path;

use rootbook_io::{Disk, OsDisk};

/// `lose` is given the folder that holds `data`, which is a link to `volume`.
fn every_call_fails_after(lose: impl Fn(&Path)) {
    let node = tempfile::tempdir().unwrap();
    fs::create_dir(node.path().join("volume")).unwrap();
    symlink("volume", node.path().join("data")).unwrap();
    let data = OsDisk::lock(&node.path().join("data")).unwrap();
    let raft = data.folder("raft").unwrap();
    let log = raft.create("log").unwrap();
    log.sync().and_then(|()| raft.sync()).unwrap();

    lose(node.path());
    let calls = [
        log.sync(),
        raft.sync(),
        raft.read("checkpoint").map(drop),
        raft.list().map(drop),
        raft.create("other").map(drop),
        raft.remove("log"),
        raft.folder("inner").map(drop),
        data.folder("board").map(drop),
    ];
    for (place, call) in calls.into_iter().enumerate() {
        // That kind would pass for a file that was never written.
        assert!(call.is_err_and(|error| error.kind() != ErrorKind::NotFound), "call {place}");
    }
}

#[test]
fn a_folder_that_is_removed_fails_every_call() {
    every_call_fails_after(|node| fs::remove_dir_all(node.join("volume")).unwrap());
}

#[test]
fn a_folder_that_is_replaced_fails_every_call() {
    every_call_fails_after(|node| {
        fs::rename(node.join("volume"), node.join("old")).unwrap();
        fs::create_dir_all(node.join("volume/raft")).unwrap();
        fs::copy(node.join("old/raft/log"), node.join("volume/raft/log")).unwrap();
    });
}

#[test]
fn a_folder_whose_link_leads_elsewhere_fails_every_call() {
    every_call_fails_after(|node| {
        fs::create_dir_all(node.join("other/raft")).unwrap();
        fs::remove_file(node.join("data")).unwrap();
        symlink("other", node.join("data")).unwrap();
    });
}

#[test]
fn a_file_syncs_only_while_its_name_leads_to_it() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, path) = (OsDisk::lock(folder.path()).unwrap(), folder.path().join("log"));
    let (log, away) = (disk.create("log").unwrap(), folder.path().join("away"));
    fs::rename(&path, &away).unwrap();
    assert!(log.sync().unwrap_err().to_string().contains(path.to_str().unwrap()));
    fs::copy(&away, &path).unwrap();
    log.sync().unwrap_err();
    fs::rename(&away, &path).unwrap();
    log.sync().unwrap();
}
