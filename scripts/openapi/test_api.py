"""Provokes every documented status of every operation. The tests run in this order."""

import json
import re
from contextlib import closing
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from contract import BINARY, CLIENT_GUIDE, JSON, Server, call
from manual import BALANCES, ONE, Row, credential, request
from servers import LEDGERS, MAX_ROWS, SECRET, Cluster, eventually, rootbook

TAG = "8dfe37b64411a025aa92f414b9ba63c275ab9266a74c4f463e13c0382b65f7fe"
EXCHANGE_CALLS = [
    "getTicket",
    "submit",
    "getOutcome",
    "reportStop",
]
ADMIN_CALLS = ["changeSigningKey", "raiseMaxRows"]
CALLERS = dict.fromkeys(EXCHANGE_CALLS, "exchange") | dict.fromkeys(ADMIN_CALLS, "admin")


def submit(leader: Server, id: int, rows: list[Row], after: int | None = None, **more: int) -> Any:
    leave = call(leader, "getTicket", {"id": id, "term": None}).expect(200)
    follows = None if after is None else (after, leave["ticket"])
    body = request(id, leave["ticket"], leave["term"], rows, follows, **more)
    return call(leader, "submit", body).expect(200)


def save_empty_batch(cluster: Cluster, id: int) -> None:
    """Outlasts an election, but fails on any other refusal or a rejection."""

    def is_saved_by(node: Server) -> bool:
        status, answer = call(node, "getTicket", {"id": id}).finish()
        if status == 200:
            body = request(id, answer["ticket"], answer["term"], [])
            status, answer = call(node, "submit", body).finish()
        if status == 503:
            return False
        assert status == 200 and answer["outcome"] in ("saved", "retry"), answer
        return bool(answer["outcome"] == "saved")

    eventually(lambda: any(is_saved_by(cluster.member(name)) for name in LEDGERS))


def test_nodes_that_are_alone_say_to_ask_elsewhere(unstarted: Cluster) -> None:
    ledger, public = unstarted.member("ledger-1"), unstarted.public
    unstarted.start("prover-1")
    eventually(lambda: call(public, "getHealth").expect(200))
    call(public, "getReadiness").expect(503)
    call(public, "getProof", {"tags": [TAG]}).expect(503)
    call(public, "getCheck", {"tags": [TAG]}).expect(503)
    call(public, "getRoot", batch="latest").expect(503)
    call(public, "getMoment", time_ms=1).expect(503)
    call(public, "getChanges", {"tags": [TAG], "from_batch": 0}).expect(503)
    call(public, "getAssets", count=1).expect(503)
    away = (unstarted.path / "store").rename(unstarted.path / "away")
    call(public, "getPins").expect(503)
    away.rename(unstarted.path / "store")
    unstarted.start("ledger-1")
    eventually(lambda: call(ledger, "getStatus").expect(200))
    call(ledger, "getHealth").expect(200)
    call(ledger, "getReadiness").expect(503)
    call(ledger, "getSeal").expect(503)
    for name, caller in (CALLERS | {"sendBatch": "exchange"}).items():
        call(unstarted.member("ledger-1", caller), name, b'{"id": 1}').expect(503)
    call(ledger, "putFile", b"", id=1, after=0).expect(503)


def test_a_batch_is_saved_once(leader: Server) -> None:
    rows: list[Row] = [(f"user-{n}", "ETH", n + 1) for n in range(513)]
    saved = submit(leader, 5, rows, after=0)
    assert (saved["outcome"], saved["batch"]) == ("saved", 1)
    assert submit(leader, 5, rows[::-1]) == saved
    seen = {"rootbook-seen": saved["header"]}
    assert call(leader, "getOutcome", {"id": 5}, seen).expect(200) == saved
    assert call(leader, "getStatus").expect(200)["id"] == 5
    assert call(leader, "getSeal", None, seen).expect(200) == (1).to_bytes(8)


def test_each_rejection_has_its_fields(leader: Server) -> None:
    def reason(*arguments: Any, **more: Any) -> Any:
        return submit(leader, *arguments, **more)["reason"]

    kim: Row = ("kim", "BTC", 1)
    assert reason(6, [kim, ("1001", "BTC", -ONE)]) == {"code": "overdraft", "row": 1}
    assert reason(6, [("1001", "BTC", 2**128 - 1)]) == {"code": "overflow", "row": 0}
    assert reason(6, [kim, kim], kind=BALANCES) == {"code": "duplicate", "row": 1, "first_row": 0}
    assert reason(6, [("", "BTC", 1)]) == {"code": "bad_account", "row": 0}
    assert reason(6, [("kim", "btc", 1)]) == {"code": "bad_asset", "row": 0}
    assert reason(6, [("kim", "X", -1)], kind=BALANCES) == {"code": "negative_balance", "row": 0}
    assert reason(6, [("kim", "BTC", 2**128)]) == {"code": "unreadable"}
    assert reason(6, [kim], after=4) == {"code": "not_after", "after": 4, "last_id": 5}
    assert reason(5, [kim]) == {"code": "saved_with_other_rows", "batch": 1}
    assert reason(4, [kim]) == {"code": "id_too_low", "last_id": 5}


def test_outcome_ends_a_submit_and_the_one_behind_it(leader: Server) -> None:
    leave = call(leader, "getTicket", {"id": 7}).expect(200)
    ticket, term = leave["ticket"], leave["term"]
    assert call(leader, "getOutcome", {"id": 7}).expect(200)["reason"] == {"code": "fenced"}
    assert call(leader, "getTicket", {"id": 7}).expect(200)["fenced_ms_ago"] is not None
    late = call(leader, "submit", request(7, ticket, term, [])).expect(200)
    assert late["reason"] == {"code": "fenced"}
    behind = call(leader, "submit", request(8, ticket, term, [], (7, ticket))).expect(200)
    assert behind["reason"] == {"code": "after_rejected", "after": 7}


def test_a_ledger_without_notes_says_so_with_its_last_id(leader: Server) -> None:
    last_id = call(leader, "getTicket", {"id": 0}).expect(200)["last_id"]
    position = call(leader, "getLastNote").expect(200)
    assert position == {"last_id": last_id, "note": {"state": "none"}}


def test_the_status_gives_a_reported_stop_until_it_is_taken_back(leader: Server) -> None:
    before = call(leader, "getStatus").expect(200).get("rejected")
    call(leader, "reportStop", {"reason": "a file is missing"}).expect(204)
    assert call(leader, "getStatus").expect(200)["rejected"] == "a file is missing"
    call(leader, "reportStop", {"reason": None}).expect(204)
    assert call(leader, "getStatus").expect(200).get("rejected") == before


def test_the_ledger_refuses_what_it_cannot_take(cluster: Cluster, leader: Server) -> None:
    leader_name = cluster.leader_name()
    follower_name = next(name for name in LEDGERS if name != leader_name)
    for name, caller in CALLERS.items():
        call(cluster.member(leader_name, caller), name, b"nonsense").expect(400)
        call(cluster.member(leader_name, caller="relay-1"), name, b"").expect(403)
        too_long = {"Content-Length": str(1 << 30)}
        call(cluster.member(leader_name, caller), name, b"", too_long).expect(413)
        call(cluster.member(follower_name, caller), name, b'{"id": 1}').expect(503)
    for name in ADMIN_CALLS:
        call(leader, name, b"").expect(403)
    call(cluster.member(leader_name, caller="relay-1"), "getLastNote").expect(403)
    call(cluster.member(follower_name), "getLastNote").expect(503)
    leave = call(leader, "getTicket", {"id": 9}).expect(200)
    ticket, term = leave["ticket"], leave["term"]
    call(leader, "submit", request(9, ticket + 1000, term, [])).expect(400)
    call(leader, "submit", request(9, ticket, term + 1, [])).expect(503)
    call(leader, "submit", request(9, ticket, term, [("a", "B", 1)] * (MAX_ROWS + 1))).expect(413)


def test_stalled_bodies_fill_the_queue_and_then_time_out(cluster: Cluster, leader: Server) -> None:
    def stall(server: Server, name: str, start: bytes = b"{", **parameters: int) -> Any:
        return call(server, name, start, {"Content-Length": "100"}, **parameters)

    leader_name = cluster.leader_name()
    slow = [stall(cluster.member(leader_name, caller), name) for name, caller in CALLERS.items()]
    slow += [stall(cluster.public, name) for name in ("getProof", "getCheck", "getChanges")]
    slow += [stall(leader, "sendBatch", b"O"), stall(leader, "putFile", id=9, after=5)]
    crowd = [stall(leader, "submit") for _ in range(40)]
    eventually(lambda: call(leader, "getOutcome", {"id": 5}).finish()[0] == 429)
    call(leader, "sendBatch", b"").expect(429)
    call(leader, "putFile", b"", id=9, after=5).expect(429)
    for stalled in slow:
        stalled.expect(408)
    assert {stalled.finish()[0] for stalled in crowd} == {408, 429}


def test_only_a_key_that_every_node_holds_can_sign(cluster: Cluster) -> None:
    leader = cluster.member(cluster.leader_name(), "admin")
    [held] = call(leader, "getStatus").expect(200)["signing_keys"]
    call(leader, "changeSigningKey", {"key": held}).expect(204)
    other = Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex()
    call(leader, "changeSigningKey", {"key": other}).expect(409)


def test_the_limit_on_rows_neither_falls_nor_passes_a_million(cluster: Cluster) -> None:
    leader = cluster.member(cluster.leader_name(), "admin")
    call(leader, "raiseMaxRows", b'{"max_rows": 1000001}').expect(400)
    assert call(leader, "raiseMaxRows", {"max_rows": 1}).expect(200) == {"max_rows": MAX_ROWS}


def test_proofs_and_roots_come_in_both_forms(cluster: Cluster) -> None:
    public = cluster.public
    answer = call(public, "getProof", {"tags": [TAG, "00" * 32]}, catch_up="true").expect(200)
    assert (answer["batch"], answer["balances"]) == (1, ["0.5", "0"])
    binary = b"RBQ\x01\x00" + (1).to_bytes(4) + bytes.fromhex(TAG)
    assert call(public, "getProof", binary).expect(200).startswith(b"RBR\x01")
    attested = call(public, "getRoot", batch=1, cosigners=1, wait_ms=10_000).expect(200)
    assert answer["root"] in attested["header"] and len(attested["cosignatures"]) == 1
    encoded = call(public, "getRoot", None, {"Accept": BINARY}, batch="latest").expect(200)
    assert bytes.fromhex(attested["header"]) in encoded
    both = call(public, "getCheck", {"tags": [TAG, "00" * 32]}).expect(200)
    assert both == answer | attested | {"stale": both["stale"]}
    assert call(public, "getCheck", {"tags": [TAG]}, cosigned="true").expect(200)["behind"] >= 0
    checked = call(public, "getCheck", binary, cosigners=1, wait_ms=0).expect(200)
    assert checked.startswith(b"RBR\x01") and checked.endswith(encoded)
    trust = json.loads((cluster.path / "trust.json").read_text())
    assert call(public, "getTrust").expect(200) == trust


def test_a_proof_server_tells_of_times_changes_and_assets(cluster: Cluster) -> None:
    public = cluster.public
    began = call(public, "getMoment", time_ms=0).expect(200)["genesis"]["time_ms"]
    settled = call(public, "getMoment", time_ms=began + 1).expect(200)
    assert settled["next"]["header"] == call(public, "getRoot", batch=1).expect(200)["header"]
    eventually(lambda: call(public, "getMoment", time_ms=2**62).expect(200)["newest"])
    call(public, "getMoment", time_ms="noon").expect(400)
    listed = call(public, "getChanges", {"tags": [TAG], "from_ms": began + 1}).expect(200)
    assert (listed["from_batch"], listed["balances"], listed["changes"]) == (0, ["0.5"], [])
    unsettled = {"tags": [TAG], "from_ms": 2**62}
    eventually(lambda: call(public, "getChanges", unsettled).finish()[0] == 404)
    assert call(public, "getAssets", count=1).expect(200) == {"assets": ["BTC"]}
    call(public, "getAssets", count="all").expect(400)
    call(public, "getAssets", count=1000).expect(404)


def test_a_proof_server_refuses_what_it_cannot_answer(cluster: Cluster) -> None:
    public = cluster.public
    for name in ("getProof", "getCheck", "getChanges"):
        call(public, name, b'{"tags": []}', {"Content-Type": JSON}).expect(400)
        call(public, name, b"", {"Content-Length": str(1 << 20)}).expect(413)
    call(public, "getProof", {"tags": [TAG], "batch": 1000}).expect(404)
    eventually(lambda: call(public, "getCheck", {"tags": [TAG], "batch": 1000}).finish()[0] == 404)
    call(public, "getProof", b"", {f"X-{n}": "x" for n in range(200)}).expect(431)
    call(public, "getRoot", batch="first").expect(400)
    call(public, "getRoot", batch=1000).expect(404)
    for id in range(10, 136):
        save_empty_batch(cluster, id)
    call(public, "getProof", {"tags": [TAG], "batch": 0}).expect(200)
    rootbook("pin", "-c", cluster.path, "--batch", 0)
    rootbook("retention", "-c", cluster.path, "--keep", "1s", "--drop-older")
    eventually(lambda: call(public, "getRoot", batch=1).finish()[0] == 410)
    call(public, "getProof", {"tags": [TAG], "batch": 1}).expect(410)
    call(public, "getCheck", {"tags": [TAG], "batch": 1}).expect(410)
    call(public, "getChanges", {"tags": [TAG], "from_batch": 0}).expect(410)


def test_a_proof_server_has_the_page_and_proves_its_pins(cluster: Cluster) -> None:
    assert "<html" in call(cluster.public, "getPage").expect(200)
    rootbook("pin", "-c", cluster.path, "--batch", 0)
    [genesis, *_] = call(cluster.public, "getPins").expect(200)["pins"]
    answer = call(cluster.public, "getProof", {"tags": [TAG], "batch": 0}).expect(200)
    assert answer["root"] == genesis["root"]


def test_the_page_is_not_sent_to_a_browser_that_has_it(cluster: Cluster) -> None:
    with closing(call(cluster.public, "getPage").connection) as connection:
        tag = connection.getresponse().headers["ETag"]
    call(cluster.public, "getPage", None, {"If-None-Match": tag}).expect(304)
    call(cluster.public, "getPage", None, {"If-None-Match": '"other"'}).expect(200)


def test_only_the_exchange_may_monitor(cluster: Cluster) -> None:
    for name in ["ledger-1", "relay-1"]:
        assert "rootbook_batch " in call(cluster.member(name), "getMetrics").expect(200)
        call(cluster.member(name), "getRecent").expect(200)
        call(cluster.member(name, caller="prover-1"), "getMetrics").expect(403)
        call(cluster.member(name, caller="prover-1"), "getRecent").expect(403)
    eventually(lambda: call(cluster.member("relay-1"), "getRecent").expect(200)["auditors"])


def test_a_key_issued_by_the_manual_is_the_commands(unstarted: Cluster) -> None:
    ledger = bytes.fromhex(json.loads((unstarted.path / "trust.json").read_text())["ledger"])
    key = load_pem_private_key((unstarted.path / "issuer/certifying-key-1.pem").read_bytes(), None)
    assert isinstance(key, Ed25519PrivateKey)
    issued = credential(ledger, SECRET, key, "Zoë")
    assert issued.hex() == rootbook("key", "-c", unstarted.path, "Zoë")


def test_the_manuals_worked_examples_are_right() -> None:
    manual = re.sub(r"\s", "", CLIENT_GUIDE.read_text())
    rows: list[Row] = [("1001", "BTC", -ONE // 4), ("1002", "BTC", ONE // 4)]
    assert request(42, 977, 3, rows, (41, 977)).hex() in manual
    key = Ed25519PrivateKey.from_private_bytes(b"\x22" * 32)
    assert credential(b"\x11" * 32, SECRET, key, "1001").hex() in manual
