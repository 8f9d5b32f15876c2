//! A file is read only while nobody writes it.

use std::fs::{self, File};
use std::io::{Seek, Write};

use rootbook_books::{Ending, Input, Source, read_batch};

const HALF: &str = "account,asset,change\nkim,BTC,12";

fn refusal(source: Source) -> String {
    read_batch(Input::from(source), 10).err().expect("a refusal").to_string()
}

/// As a script does that adds each row with `>>`.
#[test]
fn a_writer_that_comes_after_the_file_was_opened_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("batch.csv");
    fs::write(&path, HALF).unwrap();
    let [during, after] = [(); 2].map(|()| Source::open(&path).unwrap());
    assert_eq!(during.ending(), Ending::Closed);
    let mut writer = File::options().append(true).open(&path).unwrap();
    assert!(refusal(during).contains("open for writing"));
    writer.write_all(b"5\n").unwrap();
    drop(writer);
    assert!(refusal(after).contains("changed as it was read"));
}

/// A descriptor that can itself write hides any other writer, as another user's file does.
#[test]
fn where_a_writer_would_not_show_the_last_row_must_be_ended() {
    let handed_over = |text: &str| {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(text.as_bytes()).unwrap();
        file.rewind().unwrap();
        Source::new(file).unwrap()
    };
    assert!(refusal(handed_over(HALF)).starts_with("line 2: the file ends with no line break"));
    let whole = read_batch(handed_over(&format!("{HALF}5\n")).into(), 10).unwrap();
    assert_eq!(whole.rows.count(), 1);
}
