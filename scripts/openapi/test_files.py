"""Files of CSV and JSON Lines, from curl and from a plain HTTP library."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from contract import CLIENT_GUIDE, Call, Server, call
from servers import LEDGERS, MAX_ROWS, Cluster, eventually, rootbook

HEADER = b"account,asset,change\n"
CREDIT = HEADER + b"kim,BTC,1\n"
# A part of a file is read once it has 1 MiB, so these rows are in the log before the body ends.
LONG = b"account,asset,change,note\n" + (b"kim,BTC,1," + b"x" * 1500 + b"\n") * 900


def last_id(leader: Server) -> int:
    id: int = call(leader, "getStatus").expect(200)["id"]
    return id


def put(server: Server, file: Any, id: int, **parameters: Any) -> Call:
    return call(server, "putFile", file, {"Content-Type": "text/csv"}, id=id, **parameters)


def held_rows(leader: Server) -> int:
    held = call(leader, "getTicket", {"id": 0}).expect(200)["held"]
    return held["rows"] if held else 0


def follower_name(cluster: Cluster) -> str:
    leader_name = cluster.leader_name()
    return next(name for name in LEDGERS if name != leader_name)


@pytest.mark.parametrize("file", [CREDIT, LONG], ids=["short", "long"])
def test_the_manuals_command_works_on_any_node(
    cluster: Cluster, leader: Server, tmp_path: Path, file: bytes
) -> None:
    [example] = re.findall(r"```sh\n(curl .*?)```", CLIENT_GUIDE.read_text(), re.DOTALL)
    after, address = last_id(leader), cluster.members[follower_name(cluster)]["address"]
    id = max(after + 1, 300)
    call_here = f"{address}/v1/batches/{id}?after={after}"
    example = example.replace("ledger-1.example:7000/v1/batches/42?after=41", call_here)
    assert call_here in example
    (tmp_path / "c").symlink_to(cluster.path)
    (tmp_path / "batch.csv").write_bytes(file)
    direct = os.environ | {"no_proxy": "*"}
    saved = json.loads(subprocess.check_output(["sh", "-c", example], cwd=tmp_path, env=direct))
    assert (saved["outcome"], last_id(leader)) == ("saved", id)
    again = rootbook("submit", "-c", cluster.path, tmp_path / "batch.csv", "--id", id, "--json")
    assert json.loads(again)["root"] == saved["root"]


def test_json_lines_in_chunks_are_the_same_batch_as_csv(leader: Server) -> None:
    id, table = last_id(leader) + 1, "\ufeffAsset;Account;Balance\r\nbtc;Zoë;1.234,5".encode()
    saved = put(leader, table, id, after=id - 1, rows=1).expect(200)
    line = b'{"account": "Zo\\u00eb", "asset": "BTC", "balance": "1234.5"}'
    assert put(leader, iter([line[:9], line[9:]]), id, after="any", rows=1).expect(200) == saved
    other = put(leader, CREDIT, id, after="any").expect(422)
    assert other["reason"] == {"code": "saved_with_other_rows", "batch": saved["batch"]}
    put(leader, HEADER, id + 1, after=id).expect(200)


def test_a_faulty_call_says_why_and_leaves_its_id_free(cluster: Cluster, leader: Server) -> None:
    id = last_id(leader) + 1

    def error(file: Any, status: int = 400, /, **more: Any) -> str:
        found: str = put(leader, file, id, **{"after": id - 1} | more).expect(status)["error"]
        return found

    vague = b"account;asset;change\nkim;BTC;1,234\n"
    assert error(b"").startswith("line 1: the file is empty")
    assert error(vague).startswith('line 2: "1,234" is ambiguous')
    assert error(LONG + b"kim,BTC,five,\n").startswith("line 902: the amount is not")
    assert error(iter([CREDIT[:-1]])).startswith("line 2: the pipe ended with no line break")
    # curl's retry sends what is left in a pipe, and JSON Lines has no header to be missed.
    assert "give ?rows=" in error(iter([b'{"account": "a", "asset": "A", "change": "1"}\n']))
    assert error(CREDIT, rows=2).startswith("wrong count")
    assert error(HEADER + b"a,A,1\n" * (MAX_ROWS + 1), 413).startswith("line 1002: too many rows")
    assert "after=any" in put(leader, CREDIT, id).expect(400)["error"]
    assert "parameters" in error(CREDIT, **{"decimal-mark": "dot"})
    # What `curl --data` makes of a file would be a header with no rows.
    form = {"Content-Type": "application/x-www-form-urlencoded"}
    flattened = LONG[:9000].replace(b"\n", b"")
    call(leader, "putFile", flattened, form, id=id, after=id - 1).expect(400)
    call(leader, "putFile", b"", {"Content-Length": str(1 << 30)}, id=id, after=0).expect(413)
    put(cluster.member(cluster.leader_name(), caller="relay-1"), b"", id, after=0).expect(403)
    put(cluster.member(follower_name(cluster)), LONG, id, after=id - 1, rows=1).expect(400)
    put(leader, vague, id, after=id - 1, **{"decimal-mark": "comma"}).expect(200)


def test_a_doubtful_column_is_refused_until_the_columns_are_stated(leader: Server) -> None:
    id = last_id(leader) + 1
    file = b"account,User ID,asset,change\n7,kim,BTC,1\n"
    assert "`User ID`" in put(leader, file, id, after=id - 1).expect(400)["error"]
    assert "columns" in put(leader, file, id, after=id - 1, columns="who").expect(400)["error"]
    put(leader, file, id, after=id - 1, columns="account=user id").expect(200)


@pytest.mark.parametrize("framing", ["Content-Length", "Transfer-Encoding"])
def test_a_body_that_is_cut_between_rows_is_never_saved(leader: Server, framing: str) -> None:
    id = last_id(leader) + 1
    if framing == "Content-Length":
        start, headers = LONG, {framing: str(len(LONG) + 1)}
    else:
        start, headers = b"%x\r\n%b\r\n" % (len(LONG), LONG), {framing: "chunked"}
    cut = call(leader, "putFile", start, headers, id=id, after=id - 1)
    eventually(lambda: held_rows(leader) == 512)
    cut.connection.close()
    eventually(lambda: held_rows(leader) == 0)
    put(leader, CREDIT, id, after=id - 1).expect(200)


def test_rejected_is_final_for_a_call_that_comes_late(leader: Server) -> None:
    id, debit = last_id(leader) + 1, HEADER + b"\nlee,BTC,-1\n"
    rejected = put(leader, debit, id, after="any").expect(422)
    assert rejected["message"].startswith("line 3: overdraft")
    # This may be a copy that was sent before the rejection, and stalled.
    assert put(leader, CREDIT, id, after="any").expect(422)["reason"] == {"code": "fenced"}

    for ticket in ({}, {"ticket": rejected["ticket"]}):
        assert call(leader, "getOutcome", {"id": id + 1}).expect(200)["outcome"] == "rejected"
        late = put(leader, CREDIT, id + 1, after=id - 1, **ticket).expect(422)
        assert late["reason"] == {"code": "fenced"}
    assert f"ticket={late['ticket']}" in late["message"]
    put(leader, CREDIT, id + 1, after=id - 1, ticket=late["ticket"]).expect(200)


def test_outcome_ends_a_call_that_is_under_way(leader: Server) -> None:
    id, headers = last_id(leader) + 1, {"Content-Length": str(len(LONG) + 1)}
    slow = call(leader, "putFile", LONG, headers, id=id, after=id - 1)
    eventually(lambda: held_rows(leader) == 512)
    assert call(leader, "getOutcome", {"id": id}).expect(200)["outcome"] == "rejected"
    slow.connection.send(b"\n")
    assert slow.expect(422)["reason"] == {"code": "fenced"}


def test_a_batch_is_dated_as_its_call_says(leader: Server) -> None:
    status = call(leader, "getStatus").expect(200)
    id, closed = status["id"] + 5, {"rootbook-time": str(status["time_ms"] + 1)}
    call(leader, "putFile", CREDIT, closed, id=id, after=status["id"]).expect(200)
    assert call(leader, "getStatus").expect(200)["time_ms"] == status["time_ms"] + 1


def test_an_undecided_call_says_so_and_is_saved_once(cluster: Cluster, leader: Server) -> None:
    leader_name, status = cluster.leader_name(), call(leader, "getStatus").expect(200)
    id, others = status["id"] + 1, [cluster.running[n] for n in LEDGERS if n != leader_name]
    slow = call(
        leader, "putFile", CREDIT[:-1], {"Content-Length": str(len(CREDIT))}, id=id, after=id - 1
    )
    call(leader, "getTicket", {"id": id}).expect(200)
    try:
        for process in others:
            process.send_signal(signal.SIGSTOP)
            # Its threads run on until the one that takes the signal has a core.
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        slow.connection.send(b"\n")
        slow.expect(504)
    finally:
        for process in others:
            process.send_signal(signal.SIGCONT)
    answers = []

    def is_saved() -> bool:
        found, answer = put(
            cluster.member(cluster.leader_name()), CREDIT, id, after=id - 1
        ).finish()
        answers.append(answer)
        return found == 200

    eventually(is_saved)
    assert answers[-1]["batch"] == status["batch"] + 1


def test_flows_reach_the_limits_through_any_node(cluster: Cluster, leader: Server) -> None:
    def set_limits(rows: str) -> None:
        rootbook("limits", "-c", cluster.path, "--set", "-", text=f"asset,balanced\n{rows}")

    def send(id: int, flows: str) -> Call:
        follower = cluster.member(follower_name(cluster))
        headers = {"Content-Type": "text/csv", "rootbook-flows": flows}
        return call(follower, "putFile", CREDIT, headers, id=id, after=after)

    after = last_id(leader)
    set_limits("BTC,yes\n")
    try:
        unbalanced = {"code": "unbalanced", "asset": "BTC", "change": "1", "flow": "-2"}
        assert send(after + 7001, "BTC=-2").expect(422)["reason"] == unbalanced
        send(after + 7002, "BTC:1").expect(400)
        send(after + 7002, "BTC=1").expect(200)
    finally:
        set_limits("")
