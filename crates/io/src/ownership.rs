//! What root writes in another user's folder must stay usable by the service that runs as that user.

use std::fs::File;
use std::io;
use std::os::unix::fs::fchown;
use std::path::Path;

use rustix::fs::{AtFlags, fstat, statat};

/// If this process is root's, gives `made`, which was just made at `path`, to its folder's owner.
pub fn inherit_owner(made: &File, path: &Path) -> io::Result<()> {
    let (Some(name), true) = (path.file_name(), rustix::process::geteuid().is_root()) else {
        return Ok(());
    };
    let folder = File::open(path.with_file_name("."))?;
    let (owner, ours) = (fstat(&folder)?, fstat(made)?);
    if owner.st_uid == 0 || ours.st_uid != 0 {
        return Ok(());
    }
    // That user could swap in a symbolic link, and so be given a file that is somewhere else.
    let listed = statat(&folder, name, AtFlags::SYMLINK_NOFOLLOW)?;
    if (listed.st_dev, listed.st_ino) == (ours.st_dev, ours.st_ino) {
        // Root may lack the right, as in a container. The file is then root's, and still whole.
        let _best_effort = fchown(made, Some(owner.st_uid), Some(owner.st_gid));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{MetadataExt, chown, symlink};

    use super::*;

    #[test]
    fn a_file_goes_to_its_folders_owner_but_not_through_a_link() {
        let [theirs, ours] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let _only_root_can = chown(theirs.path(), Some(1234), Some(1234));
        symlink(ours.path().join("file"), theirs.path().join("link")).unwrap();
        for (name, folder) in [("file", &theirs), ("link", &ours)] {
            let path = theirs.path().join(name);
            let made = File::create(&path).unwrap();
            inherit_owner(&made, &path).unwrap();
            assert_eq!(made.metadata().unwrap().uid(), folder.path().metadata().unwrap().uid());
        }
    }
}
