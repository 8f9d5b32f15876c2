from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest
from model_ledger import ModelLedger

from rootbook import Refused
from rootbook.headers import SignedHeader
from rootbook.store import Store, Stretch
from rootbook.wire import decode

GENESIS = decode(SignedHeader.read, ModelLedger().batches[0].header)
STRETCH = Stretch(False, range(4), 0, GENESIS)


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


def test_a_flipped_bit_or_a_cut_anywhere_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("os.fsync", lambda _: None)
    with closing(Store(tmp_path)) as store:
        store.save(STRETCH)
    path = tmp_path / "last-header.bin"
    whole = path.read_bytes()
    for at, byte in enumerate(whole):
        for damaged in whole[:at] + bytes([byte ^ 64]) + whole[at + 1 :], whole[:at]:
            path.write_bytes(damaged)
            with pytest.raises(Refused, match="damaged"):
                Store(tmp_path)


def test_stretches_without_a_checksum_are_read_and_carried_over(tmp_path: Path) -> None:
    (tmp_path / "last-header.bin").write_bytes(GENESIS.encoded + STRETCH.scope + GENESIS.encoded)
    newer = Stretch(True, range(4), 0, GENESIS)
    with closing(Store(tmp_path)) as store:
        store.save(newer)
    with closing(Store(tmp_path)) as store:
        assert (store.headers, store.stretches) == ((GENESIS,), (STRETCH, newer))
