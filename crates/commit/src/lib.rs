//! The commit that a program is built from.
//!
//! A build script would have cargo rebuild its whole package, with every test, at each commit. A macro
//! ties only the crate that calls it to the repository, so call it from a program's `main`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use proc_macro::TokenStream;

const DIGITS: usize = 8;

/// An `Option<&str>` with the commit's first digits. It says nothing of uncommitted edits.
#[proc_macro]
pub fn commit(_: TokenStream) -> TokenStream {
    let package = PathBuf::from(std::env::var_os("CARGO_MANIFEST_DIR").unwrap_or_default());
    let root = package.ancestors().nth(2).unwrap_or(&package);
    // Cargo rebuilds a crate when a file that it includes changes.
    let include = |file: PathBuf| format!("const _: &[u8] = include_bytes!({file:?});");
    let includes = String::from_iter(moved_by_a_commit(root).into_iter().map(include));
    let commit = commit_of(root);
    format!("{{ {includes} {commit:?} }}").parse().expect("it is an expression")
}

fn commit_of(root: &Path) -> Option<String> {
    let archived = || fs::read_to_string(root.join("crates/commit/archived")).ok();
    // Cargo needs no `git` to fetch from a URL, and names its checkout after the commit.
    let of_cargo = || {
        let name = root.file_name()?.to_str()?.to_owned();
        root.join(".cargo-ok").metadata().is_ok().then_some(name)
    };
    let is_hash = |text: &String| text.trim().bytes().all(|byte| byte.is_ascii_hexdigit());
    let found = archived().filter(is_hash).or_else(|| git(root, &["rev-parse", "HEAD"]));
    let hash = found.or_else(of_cargo).filter(is_hash)?;
    Some(hash.trim().chars().take(DIGITS).collect())
}

/// A packed branch has no file of its own, but the log of `HEAD` still grows.
fn moved_by_a_commit(root: &Path) -> Vec<PathBuf> {
    let branch = git(root, &["symbolic-ref", "HEAD"]);
    let names = ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref());
    let paths = names.filter_map(|name| git(root, &["rev-parse", "--git-path", name]));
    paths.map(|path| root.join(path)).filter(|path| path.metadata().is_ok()).collect()
}

/// Never asks a repository that merely encloses `root`.
fn git(root: &Path, arguments: &[&str]) -> Option<String> {
    let mut git = Command::new("git");
    let output = git.arg("--git-dir").arg(root.join(".git")).args(arguments).output().ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(root: &Path, script: &str) {
        let git = "git() { command git -c user.name=test -c user.email=test@localhost \"$@\"; }";
        let mut shell = Command::new("sh");
        shell.args(["-ec", &format!("{git}; {script}")]).current_dir(root);
        assert!(shell.status().unwrap().success());
    }

    #[test]
    fn it_is_found_in_a_worktree_an_archive_and_cargos_checkout_and_in_no_mere_copy() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path();
        run(
            root,
            "mkdir -p crates/commit; echo '$Format:%H$' > crates/commit/archived
            echo 'crates/commit/archived export-subst' > .gitattributes
            git init -q; git add .; git commit -qm first; git worktree add -q tree
            mkdir archive copy 1a2b3c4; git archive HEAD | tar -x -C archive
            cp -R crates copy; touch 1a2b3c4/.cargo-ok",
        );
        let first = commit_of(root).unwrap();
        assert_eq!(first.len(), DIGITS);
        for same in ["tree", "archive"] {
            assert_eq!(commit_of(&root.join(same)).as_ref(), Some(&first));
        }
        assert_eq!(commit_of(&root.join("copy")), None);
        assert_eq!(commit_of(&root.join("1a2b3c4")).unwrap(), "1a2b3c4");

        let tree = root.join("tree");
        run(&tree, "git pack-refs --all");
        let watched = moved_by_a_commit(&tree);
        let contents = || Vec::from_iter(watched.iter().map(|file| fs::read(file).unwrap()));
        let before = contents();
        run(&tree, "git commit -q --allow-empty -m second");
        assert_ne!(contents(), before);
        assert_ne!(commit_of(&tree).unwrap(), first);
    }
}
