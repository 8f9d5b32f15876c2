import json
from pathlib import Path

import pytest
from vectors import first_step

from rootbook.exchange import Exchange
from rootbook.exchange.folder import Folder


@pytest.mark.parametrize("roster", [b"", b"[[mem", b"\xff", b'[[members]]\nrole = "ledger"\n'])
def test_a_faulty_folder_is_not_taken_for_faulty_rows(tmp_path: Path, roster: bytes) -> None:
    (tmp_path / "exchange").mkdir()
    (tmp_path / "exchange" / "roster.toml").write_bytes(roster)
    with pytest.raises(OSError, match="not a roster"):
        Exchange(tmp_path)


def test_a_damaged_record_of_the_newest_header_is_refused_and_kept(tmp_path: Path) -> None:
    request = first_step("receipts", "receipt: a balance")["request"]
    (tmp_path / "trust.json").write_text(json.dumps(request["trust"]))
    folder, [sound] = Folder(tmp_path), request["receipt"]["handovers"]
    folder.path.mkdir()
    assert folder.seen() is None
    seen = folder.path / "seen"
    seen.write_text(sound)
    header = folder.seen()
    assert header is not None

    def flipped(at: int) -> str:
        return f"{sound[:at]}{int(sound[at], 16) ^ 1:x}{sound[at + 1 :]}"

    for damaged in ("", sound[:-2], sound[:-3], flipped(10), flipped(700)):
        seen.write_text(damaged)
        with pytest.raises(OSError, match="exchange/seen"):
            folder.seen()
        folder.keep_seen(header)
        assert seen.read_text() == damaged

    seen.unlink()
    draft = folder.path / ".seen.next"
    draft.write_text(sound)
    assert folder.seen() == header
    draft.write_text(sound[:512].ljust(len(sound)))
    assert folder.seen() is None

    seen.write_text(request["receipt"]["header"])
    assert folder.seen() is not None, "its key may be newer than the trust file"
    (tmp_path / "trust.json").write_text(json.dumps(request["trust"] | {"ledger": "ab" * 32}))
    assert folder.seen() is None
