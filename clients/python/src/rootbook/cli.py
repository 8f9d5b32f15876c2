"""The `rootbook-py` command."""

import argparse
import json
import logging
import os
import re
import signal
import sys
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from .account_statements import check_account_statement
from .changes import read_without_changes
from .conform import serve
from .errors import Refused
from .evidence import verify_evidence
from .follower import Follower, Settings
from .headers import SignedHeader
from .identity import client_context, load_key
from .outlet import Outlet
from .proofs import verify_proof
from .receipts import verify_joint_receipt, verify_receipt
from .relay_keys import RelayKeys
from .statements import verify_statement
from .store import Store
from .strict_json import hex_bytes, parse
from .tree import relax_cycle_collector
from .trust import Trust
from .watched import Watched
from .wire import decode_joined

_REFUSED, _UNUSABLE, _HALTED = 1, 2, 3


def main(argv: Sequence[str] | None = None) -> int:
    arguments = _parser().parse_args(argv)
    try:
        status: int = arguments.run(arguments)
    except Refused as refusal:
        print(f"refused: {refusal}", file=sys.stderr)
        return _REFUSED
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        return _UNUSABLE
    return status


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="rootbook-py", description="Check a Rootbook ledger.")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    verify = commands.add_parser("verify", help="check a receipt or a statement")
    verify.add_argument("receipt", type=Path)
    verify.add_argument("--trust", type=Path, required=True, help="trust.json")
    verify.add_argument("--opening-trust", type=Path, help="for a statement's opening receipt")
    verify.set_defaults(run=_verify)

    proof = commands.add_parser("proof", help="check a proof against a root that you trust")
    proof.add_argument("proof", type=Path, help="a file that holds the proof as hex")
    proof.add_argument("--root", required=True, metavar="HEX")
    proof.add_argument("--path", required=True, action="append", metavar="HEX", help="repeatable")
    proof.set_defaults(run=_proof)

    evidence = commands.add_parser("evidence", help="name the fault that evidence shows")
    evidence.add_argument("evidence", type=Path)
    evidence.add_argument("--trust", type=Path, required=True, help="trust.json")
    evidence.add_argument("--handovers", type=Path, help="signed headers, joined")
    evidence.set_defaults(run=_evidence)

    audit = commands.add_parser("audit", help="follow a cluster, and cosign its batches")
    audit.add_argument(
        "--relay", required=True, action="append", metavar="HOST:PORT", help="repeatable"
    )
    audit.add_argument("--ca", type=Path, required=True, help="the cluster's ca.pem")
    audit.add_argument("--trust", type=Path, required=True, help="trust.json")
    audit.add_argument("--key", type=Path, required=True, help="Ed25519, as PKCS#8 PEM")
    audit.add_argument("--form", required=True, choices=["open", "blind"])
    audit.add_argument("--data", type=Path, required=True, help="for its last header and evidence")
    audit.add_argument("--slices", type=_key_range, metavar="FIRST-LAST", help="default: all")
    audit.add_argument(
        "--processes",
        type=int,
        choices=range(1, 65),
        default=min(_cores(), 8),
        metavar="N",
        help="that share the replay; default: one for each core, up to 8",
    )
    audit.set_defaults(run=_audit)

    conform = commands.add_parser("conform", help="speak the conformance line protocol")
    conform.set_defaults(run=_conform)
    return parser


def _cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def _key_range(text: str) -> range:
    match = re.fullmatch(r"([0-9]{1,3})-([0-9]{1,3})", text)
    if match is None or not int(match[1]) <= int(match[2]) <= 255:
        raise argparse.ArgumentTypeError("expected FIRST-LAST, with FIRST <= LAST <= 255")
    return range(int(match[1]), int(match[2]) + 1)


def _verify(arguments: argparse.Namespace) -> int:
    trust = Trust.load(arguments.trust)
    with arguments.receipt.open("rb") as file:
        document, changes = read_without_changes(file)
    match document:
        case {"changes": _}:
            earlier = arguments.opening_trust and Trust.load(arguments.opening_trust)
            verdict = check_account_statement(trust, document, changes, earlier).to_json()
        case {"totals": _}:
            verdict = verify_statement(trust, document).to_json()
        case {"entries": _}:
            entries = [entry.to_json() for entry in verify_joint_receipt(trust, document)]
            own = [{name: entry.pop(name) for name in ("asset", "balance")} for entry in entries]
            verdict = entries[0] | {"entries": own}
        case {}:
            verdict = verify_receipt(trust, document).to_json()
        case _:
            raise Refused("expected a JSON object")
    print(json.dumps(verdict))
    return 0


def _proof(arguments: argparse.Namespace) -> int:
    proof = hex_bytes(arguments.proof.read_text("ascii", "replace").strip())
    paths = [hex_bytes(path) for path in arguments.path]
    values = verify_proof(hex_bytes(arguments.root, 32), paths, proof)
    print(json.dumps({"values": [value and value.hex() for value in values]}))
    return 0


def _evidence(arguments: argparse.Namespace) -> int:
    handovers = arguments.handovers.read_bytes() if arguments.handovers else b""
    keyring = Trust.load(arguments.trust).keyring
    keyring = keyring.after_handovers(decode_joined(SignedHeader.read, handovers))
    print(verify_evidence(keyring, arguments.evidence.read_bytes()))
    return 0


def _audit(arguments: argparse.Namespace) -> int:
    line = "%(asctime)s %(levelname)s %(message)s"
    logging.basicConfig(level=logging.INFO, format=line, handlers=[Outlet(sys.stderr.fileno())])
    trust = Watched(arguments.trust, lambda content: Trust.from_json(parse(content)))
    key = load_key(arguments.key)
    public_key = key.public_key().public_bytes_raw()
    relax_cycle_collector()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with closing(Store(arguments.data)) as store:
        tls = client_context(arguments.ca, arguments.key, store.folder)
        keys, is_open = RelayKeys(arguments.ca, store), arguments.form == "open"
        settings = Settings(
            arguments.relay,
            tls,
            keys,
            lambda: trust().keyring,
            key,
            is_open,
            arguments.slices,
            first_batch=lambda: trust().first_batch_of(public_key),
            due_from=lambda: trust().due_from(public_key),
            trust=trust,
            processes=arguments.processes,
        )
        follower = Follower(settings, store)
        with suppress(KeyboardInterrupt):
            follower.run()
        return 0 if follower.evidence is None else _HALTED


def _conform(_: argparse.Namespace) -> int:
    serve(sys.stdin.buffer, sys.stdout)
    return 0
