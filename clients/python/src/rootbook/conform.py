"""The conformance line protocol (conformance/README.md)."""

import json
from collections.abc import Callable, Iterable, Mapping
from typing import TextIO

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import entries, tree
from .account_statements import check_account_statement
from .amounts import parse_amount
from .assets import assets_of
from .auditor import Auditor
from .chain import Chain
from .changes import ChangeList
from .cosignatures import cosign
from .errors import Halted, Refused, require
from .headers import SignedHeader
from .proofs import verify_proof
from .published import PublishedBatch
from .receipts import verify_joint_receipt, verify_receipt
from .replay import load_piece
from .shards import Shards
from .signatures import signature_holds
from .slices import Slice
from .statements import verify_statement
from .strict_json import array, hex_bytes, parse, text
from .trust import Trust, parse_form
from .wire import decode

Json = Mapping[str, object]


def serve(requests: Iterable[bytes], answers: TextIO) -> None:
    responder = Responder()
    for line in requests:
        try:
            answer = responder.answer(parse(line))
        except Refused as refusal:
            answer = {"refused": str(refusal)}
        print(json.dumps(answer), file=answers, flush=True)


class Responder:
    def __init__(self) -> None:
        self._started: tuple[Auditor, Ed25519PrivateKey] | None = None
        self._operations: dict[str, Callable[[Json], Json]] = {
            "entry": _entry,
            "root": _root,
            "signature": _signature,
            "proof": _proof,
            "receipt": _receipt,
            "joint-receipt": _joint_receipt,
            "totals": _totals,
            "account-statement": _account_statement,
            "start": self._start,
            "batch": self._batch,
            "header": self._header,
        }

    def answer(self, request: object) -> Json:
        if not isinstance(request, dict):
            return {"refused": "a request is a JSON object"}
        try:
            operation = self._operations.get(text(request.get("op")))
            return {"unsupported": True} if operation is None else {"ok": operation(request)}
        except Refused as refusal:
            return {"refused": str(refusal)}
        except Halted as halted:
            return {"halted": halted.evidence.hex()}

    def _start(self, request: Json) -> Json:
        self._started = None
        chain = Chain(Trust.from_json(request.get("trust")).keyring)
        is_open = parse_form(request.get("form"))
        key = Ed25519PrivateKey.from_private_bytes(hex_bytes(request.get("seed"), 32))
        published = decode(PublishedBatch.read, hex_bytes(request.get("published")))
        chain.observe(published.header)
        chain.hold(published.header)
        require(published.is_coherent(), "the table is not coherent")
        assets = assets_of(published.header, hex_bytes(request.get("assets"))) if is_open else None
        pieces = [Slice.decode(hex_bytes(item), is_open) for item in array(request.get("pieces"))]
        require(
            [piece.number for piece in pieces] == list(range(published.header.slice_count)),
            "there must be one piece for each slice, in order",
        )
        states = {piece.number: load_piece(piece, published, assets) for piece in pieces}
        self._started = (Auditor(chain, is_open, published, Shards.of(states)), key)
        return _position(*self._started)

    def _batch(self, request: Json) -> Json:
        auditor, key = self._running()
        assets = request.get("assets")
        auditor.accept(
            decode(PublishedBatch.read, hex_bytes(request.get("published"))),
            None if assets is None else hex_bytes(assets),
            [hex_bytes(item) for item in array(request.get("slices"))],
        )
        return _position(auditor, key)

    def _header(self, request: Json) -> Json:
        auditor, _ = self._running()
        auditor.observe(decode(SignedHeader.read, hex_bytes(request.get("header"))))
        return {}

    def _running(self) -> tuple[Auditor, Ed25519PrivateKey]:
        if self._started is None:
            raise Refused("no auditor has started")
        self._started[0].raise_if_halted()
        return self._started


def _position(auditor: Auditor, key: Ed25519PrivateKey) -> Json:
    header = auditor.last.header
    cosignature = cosign(key, header, auditor.is_open, auditor.slices, auditor.since)
    return {"root": header.post_root.hex(), "cosignature": cosignature.hex()}


def _entry(request: Json) -> Json:
    account = entries.parse_account(text(request.get("account")))
    asset = entries.parse_asset(text(request.get("asset")))
    amount = parse_amount(text(request.get("amount")))
    require(amount > 0, "an amount of zero is no entry")
    proof_key = entries.proof_key_of(hex_bytes(request.get("secret"), 32), account)
    nonce = entries.nonce_of(proof_key, asset)
    tag = entries.tag_of(nonce, asset, account)
    path, value_hash = entries.path_of(tag), entries.value_hash_of(tag, amount, asset)
    return {
        "proof_key": proof_key.hex(),
        "nonce": nonce.hex(),
        "tag": tag.hex(),
        "path": path.hex(),
        "value_hash": value_hash.hex(),
        "leaf": tree.hash_of(tree.make_leaf(path, value_hash)).hex(),
    }


def _root(request: Json) -> Json:
    leaves = {}
    for item in array(request.get("leaves")):
        pair = [hex_bytes(part, 32) for part in array(item)]
        require(len(pair) == 2, "a leaf is a path and a value hash")
        require(pair[0] not in leaves, "a path is repeated")
        leaves[pair[0]] = tree.make_leaf(*pair)
    return {"root": tree.hash_of(tree.build([leaves[path] for path in sorted(leaves)])).hex()}


def _signature(request: Json) -> Json:
    parts = (hex_bytes(request.get(name)) for name in ("key", "message", "signature"))
    require(signature_holds(*parts), "the signature does not hold")
    return {}


def _proof(request: Json) -> Json:
    paths = [hex_bytes(path) for path in array(request.get("paths"))]
    values = verify_proof(hex_bytes(request.get("root")), paths, hex_bytes(request.get("proof")))
    return {"values": [value and value.hex() for value in values]}


def _receipt(request: Json) -> Json:
    return verify_receipt(Trust.from_json(request.get("trust")), request.get("receipt")).to_json()


def _joint_receipt(request: Json) -> Json:
    trust = Trust.from_json(request.get("trust"))
    each = [one.to_json() for one in verify_joint_receipt(trust, request.get("receipt"))]
    shared = {name: each[0][name] for name in ("account", "batch", "root", "cosigners")}
    return shared | {
        "entries": [{"asset": one["asset"], "balance": one["balance"]} for one in each]
    }


def _totals(request: Json) -> Json:
    trust = Trust.from_json(request.get("trust"))
    return verify_statement(trust, request.get("statement")).to_json()


def _account_statement(request: Json) -> Json:
    trust = Trust.from_json(request.get("trust"))
    earlier = Trust.from_json(request["opening_trust"]) if "opening_trust" in request else None
    return check_account_statement(trust, request.get("statement"), ChangeList(), earlier).to_json()
