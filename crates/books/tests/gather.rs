//! Each account of a list comes once with all its assets, whatever the order and the memory.

use std::io::Cursor;

use rootbook_books::{Accounts, Holder, Input};

#[test]
fn gathering_through_files_gives_what_a_map_would() {
    let rows = (0..20_000u64).map(|row| (row * 7919 % 5003, row % 7));
    let (mut file, mut expected) = ("account,asset\n".to_owned(), Vec::<Holder>::new());
    let mut places = std::collections::HashMap::new();
    for (account, asset) in rows.clone().chain(rows.take(100)) {
        file += &format!("{account},A{asset}\n");
        let place = *places.entry(account).or_insert(expected.len());
        let account = account.to_string().parse().unwrap();
        expected.extend((place == expected.len()).then(|| Holder { account, assets: vec![] }));
        let (assets, asset) = (&mut expected[place].assets, format!("A{asset}").parse().unwrap());
        assets.extend((!assets.contains(&asset)).then_some(asset));
    }
    let scratch = tempfile::tempdir().unwrap();
    let gather = |scratch: &std::path::Path, memory_bytes| {
        let accounts = Accounts::read(Input::from_stream(Cursor::new(file.clone())))?;
        accounts.gather(10, scratch, memory_bytes)?.collect::<Result<Vec<_>, _>>()
    };
    for memory_bytes in [2_000, 100_000, usize::MAX] {
        assert!(gather(scratch.path(), memory_bytes).unwrap().concat() == expected);
    }
    // So it did leave memory.
    assert!(gather(&scratch.path().join("missing"), 100_000).is_err());
}
