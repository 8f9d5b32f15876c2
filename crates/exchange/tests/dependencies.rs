//! An exchange links this library into its own back end, so it must bring no server with it.

use std::collections::BTreeSet;
use std::process::Command;

#[test]
fn the_library_depends_on_no_server() {
    let tree = Command::new(env!("CARGO"))
        .args("tree --offline -p rootbook-exchange -e normal --prefix none".split(' '))
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let own = tree.lines().filter_map(|line| line.strip_prefix("rootbook-")?.split(' ').next());
    assert_eq!(
        BTreeSet::from_iter(own),
        ["books", "client", "exchange", "hash", "io", "protocol", "rpc", "signer", "submit"].into()
    );
}
