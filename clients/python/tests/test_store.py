from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from rootbook.store import Store


@pytest.mark.parametrize(
    ("name", "read"), [("evidence.bin", Store.evidence), ("repairing", Store.repair_limit)]
)
def test_a_file_that_cannot_be_read_is_not_one_that_was_never_written(
    tmp_path: Path, name: str, read: Callable[[Store], object]
) -> None:
    with closing(Store(tmp_path)) as store:
        assert read(store) is None
        (tmp_path / name).symlink_to(name)
        with pytest.raises(OSError, match=name):
            read(store)
