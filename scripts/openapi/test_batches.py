"""Open batches, in frames made as the manual says."""

import re
import uuid
from collections.abc import Iterator
from typing import Any

from contract import CLIENT_GUIDE, Call, Server, call
from manual import ONE, PACKED, PLAIN, Row, checked, chunk_frame, closing, opening, packed, plain
from servers import MAX_ROWS, Cluster, eventually, rootbook

ROWS: list[Row] = [
    (account, f"T{n % 150}", n * 10 ** (n % 25))
    for n in range(200)
    for account in (
        str(uuid.UUID(int=7**n % 2**128)),
        f"{n * 977:X}",
        f"é{n % 9}{chr(70 + n % 40)}",
    )
]


def ticket(leader: Server) -> Any:
    return call(leader, "getTicket", {"id": 0}).expect(200)


def test_packed_rows_go_ahead_and_are_the_same_batch_as_plain_ones(leader: Server) -> None:
    leave, after = ticket(leader), call(leader, "getStatus").expect(200)["id"]

    def frames() -> Iterator[bytes]:
        yield opening(200, leave["term"], b"a" * 16) + chunk_frame(0, 599, PACKED, first)
        eventually(lambda: ticket(leader)["held"] == {"submit": "61" * 16, "rows": 599})
        yield checked(b"K") + chunk_frame(599, 1, PLAIN, second)
        yield closing(leave["ticket"], 600, [first, second], after)

    first, second = packed(ROWS[:599]), plain(ROWS[599:])
    saved = call(leader, "sendBatch", frames()).expect(200)
    assert saved["outcome"] == "saved"
    again = opening(200, leave["term"], b"b" * 16) + chunk_frame(0, 600, PLAIN, plain(ROWS))
    again += closing(leave["ticket"], 600, [plain(ROWS)], after)
    assert call(leader, "sendBatch", again).expect(200) == saved


def test_what_is_not_a_whole_batch_is_not_saved(cluster: Cluster, leader: Server) -> None:
    leave, row = ticket(leader), plain(ROWS[:1])
    begin, close = opening(201, leave["term"], b"c" * 16), closing(leave["ticket"], 1, [row], 200)
    call(leader, "sendBatch", begin + chunk_frame(7, 1, PLAIN, row) + close).expect(409)
    call(leader, "sendBatch", begin + chunk_frame(MAX_ROWS, 1, PLAIN, row) + close).expect(413)
    call(leader, "sendBatch", begin + chunk_frame(0, 1, PLAIN, row)).expect(400)
    call(leader, "sendBatch", begin + checked(b"A")).expect(204)
    call(cluster.member(cluster.leader_name(), caller="relay-1"), "sendBatch", b"").expect(403)
    assert call(leader, "getStatus").expect(200)["id"] == 200


def test_flows_in_the_header_reach_the_limits(cluster: Cluster, leader: Server) -> None:
    """They were once ignored, so a batch that had left out its deposit was saved."""

    def set_limits(rows: str) -> None:
        rootbook("limits", "-c", cluster.path, "--set", "-", text=f"asset,balanced\n{rows}")

    def send(asset: str, flows: str) -> Call:
        leave, after = ticket(leader), call(leader, "getStatus").expect(200)["id"]
        row = plain([("kim", asset, 5 * ONE)])
        frames = opening(after + 1, leave["term"], uuid.uuid4().bytes)
        frames += chunk_frame(0, 1, PLAIN, row) + closing(leave["ticket"], 1, [row], after)
        return call(leader, "sendBatch", frames, {"rootbook-flows": flows})

    set_limits("BTC,yes\nETH,no\n")
    try:
        unbalanced = {"code": "unbalanced", "asset": "BTC", "change": "0", "flow": "5"}
        assert send("ETH", "BTC=5").expect(200).get("reason") == unbalanced
        send("BTC", "BTC:5").expect(400)
        assert send("BTC", "BTC=5").expect(200)["outcome"] == "saved"
    finally:
        set_limits("")


def test_the_manuals_worked_examples_are_right() -> None:
    manual = re.sub(r"\s", "", CLIENT_GUIDE.read_text())
    rows: list[Row] = [("1001", "BTC", -ONE // 4), ("1002", "BTC", ONE // 4)]
    sent = opening(42, 3, b"\x07" * 16) + chunk_frame(0, 2, PLAIN, plain(rows))
    assert sent.hex() in manual
    assert packed([*rows, ("1001", "EUR", 9000 * ONE)]).hex() in manual
