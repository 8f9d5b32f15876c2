"""Links that expire. A cluster of its own, since it ends with no ledger node."""

from pathlib import Path

from contract import DOCUMENT, JSON, OPERATIONS, call, resolved
from manual import token
from servers import LEDGERS, SECRET, Cluster, eventually, rootbook
from test_api import TAG

TAKING_TAGS = {"getProof": {}, "getCheck": {}, "getChanges": {"from_batch": 0}}


def token_in(cluster: Cluster, account: str, *assets: str) -> str:
    link = rootbook("link", "-c", cluster.path, account, *assets)
    return link.split("&token=")[1].split("&")[0]


def test_every_call_that_takes_tags_takes_a_token() -> None:
    bodies = {
        name: resolved(operation["requestBody"]["content"][JSON]["schema"]).get("properties", {})
        for name, (_, _, operation) in OPERATIONS.items()
        if JSON in operation.get("requestBody", {}).get("content", {})
    }
    assert {name for name, fields in bodies.items() if "tags" in fields} == TAKING_TAGS.keys()
    assert all("token" in bodies[name] for name in TAKING_TAGS)
    assert "Token" in DOCUMENT["components"]["schemas"]


def test_tokens(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    try:
        cluster.start_all()
        rootbook("links", "-c", cluster.path, "--last", "1hour")
        ask_with_tokens(cluster)
    finally:
        cluster.stop()


def ask_with_tokens(cluster: Cluster) -> None:
    public, own = cluster.public, token_in(cluster, "1001", "BTC")
    ledger = bytes.fromhex(call(public, "getTrust").expect(200)["ledger"])
    assert token(ledger, SECRET, int(own[8:24], 16), "1001", [bytes.fromhex(TAG)]).hex() == own
    old = token(ledger, SECRET, int(own[8:24], 16) - 3_600_000, "1001", [bytes.fromhex(TAG)]).hex()
    for name, more in TAKING_TAGS.items():
        body = {"tags": [TAG]} | more
        eventually(lambda: call(public, name, body | {"token": own}).finish()[0] == 200)  # noqa: B023
        call(public, name, body).expect(401)
        assert "expired" in call(public, name, body | {"token": old}).expect(401)["error"]
        call(public, name, body | {"token": token_in(cluster, "1002", "BTC")}).expect(403)

    asked = {"token": token_in(cluster, "1001"), "assets": ["BTC"]}
    wider = call(public, "getToken", asked).expect(200)["token"]
    call(public, "getProof", {"tags": [TAG], "token": wider}).expect(200)
    call(public, "getToken", asked | {"token": old}).expect(401)
    call(public, "getToken", b"{}", {"Content-Type": JSON}).expect(400)
    call(public, "getToken", b"", {"Content-Length": str(1 << 20)}).expect(413)
    call(public, "getToken", b"", {"Content-Length": "9"}).expect(408)
    for name in LEDGERS:
        cluster.running[name].kill()
        cluster.running[name].wait()
    call(public, "getToken", asked).expect(503)
