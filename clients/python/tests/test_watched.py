from pathlib import Path

from rootbook.watched import Watched


def test_a_file_that_is_missing_or_half_copied_leaves_the_last_value(tmp_path: Path) -> None:
    path = tmp_path / "number"
    path.write_text("1")
    number = Watched(path, int)
    path.write_text("")
    assert number() == 1
    path.unlink()
    assert number() == 1
    path.write_text("2")
    assert number() == 2
