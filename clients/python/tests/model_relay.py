"""Serves a model ledger's feed on loopback, over TLS."""

import json
import ssl
import threading
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from model_ledger import ASSET_LIST, SLICES, ModelLedger

from rootbook.cosignatures import Cosignature
from rootbook.wire import decode_joined


def write_key(path: Path) -> Ed25519PrivateKey:
    key = Ed25519PrivateKey.generate()
    path.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    return key


def server_context(folder: Path) -> ssl.SSLContext:
    """Writes ca.pem, which is also the server's own certificate."""
    key, now = write_key(folder / "relay.pem"), datetime.now(UTC)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "relay")])
    host = x509.SubjectAlternativeName([x509.IPAddress(IPv4Address("127.0.0.1"))])
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1)
        .not_valid_before(now - timedelta(days=1))
        .not_valid_after(now + timedelta(days=1))
        .add_extension(host, critical=False)
        .sign(key, None)
    )
    (folder / "ca.pem").write_bytes(certificate.public_bytes(Encoding.PEM))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "ca.pem", folder / "relay.pem")
    return context


class ModelRelay(ThreadingHTTPServer):
    def __init__(self, ledger: ModelLedger, context: ssl.SSLContext) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.context = context
        self.address = f"127.0.0.1:{self.server_port}"
        self.ledger = ledger
        self.piece_batches = [0 for _ in SLICES]
        self.stored_batches: list[int] | None = None
        """None if it ignores `near`, and empty while its store is silent."""
        self.pieces_refused = 0
        self.oldest_delta = 1
        self.streams_refused = 0
        self.damages_slices = False
        self.stalls_within_batches = False
        self.closes_kept_connections = False
        self.seconds_a_batch = 0.01
        self.newest: int | None = None
        """The ledger's newest batch, or None while the ledger is silent."""
        self.contradiction = b""
        self.contradictions_asked = 0
        self.down = threading.Event()
        self.cosignatures: dict[int, Cosignature] = {}
        self.report: dict[str, Any] = {}
        self.evidence = b""
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def get_request(self) -> tuple[ssl.SSLSocket, object]:
        connection, address = super().get_request()
        return self.context.wrap_socket(connection, server_side=True), address

    def close(self) -> None:
        self.down.set()
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    server: ModelRelay

    def log_message(self, format: str, *args: object) -> None:
        """Silenced, because requests can outlast pytest's capture."""

    def do_POST(self) -> None:
        relay, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        if relay.down.is_set():
            return self._answer(503)
        match self.path:
            case "/v1/cosignatures":
                relay.cosignatures |= {c.batch: c for c in decode_joined(Cosignature.read, body)}
            case "/v1/reports":
                relay.report = json.loads(body)
            case "/v1/evidence":
                relay.evidence = body
        return self._answer(200)

    def do_GET(self) -> None:
        relay, ledger, url = self.server, self.server.ledger, urlsplit(self.path)
        query = dict(parse_qsl(url.query))
        match url.path.split("/")[2:]:
            case _ if relay.down.is_set():
                self._answer(503)
            case ["head"]:
                self._answer(200, ledger.batches[-1].published)
            case ["contradiction"]:
                relay.contradictions_asked += 1
                self._answer(200 if relay.contradiction else 404, relay.contradiction)
            case ["newest"]:
                self._answer(503 if relay.newest is None else 200, str(relay.newest).encode())
            case ["handovers"]:
                self._answer(200, ledger.handovers)
            case ["batches", batch]:
                self._answer(200, ledger.batches[int(batch)].published)
            case ["assets", "1"]:
                self._answer(200, ASSET_LIST)
            case ["headers"]:
                batches = ledger.batches[int(query["from"]) :][: int(query["count"])]
                self._answer(200, b"".join(batch.header for batch in batches))
            case ["cosignatures", batch]:
                held = relay.cosignatures.get(int(batch))
                self._answer(200, held.message + held.signature if held else b"")
            case ["uncosigned", _, _]:
                kept = range(int(query["from"]), int(query["to"]) + 1)
                lacking = [batch for batch in kept if batch not in relay.cosignatures]
                self._answer(200, b"".join(batch.to_bytes(8) * 2 for batch in lacking))
            case ["pieces", form, number] if "near" in query and relay.stored_batches is not None:
                self._stored_piece(form, int(number), int(query["near"]), relay.stored_batches)
            case ["pieces", form, number]:
                self._answer(200, ledger.piece(form, relay.piece_batches[int(number)], int(number)))
            case ["stream", _] if int(query["from"]) < relay.oldest_delta:
                relay.streams_refused += 1
                self._answer(410)
            case ["stream", form]:
                self._answer(200)
                with suppress(OSError):
                    self._stream(form, int(query["from"]), *map(int, query["slices"].split("-")))

    def _stored_piece(self, form: str, number: int, near: int, stored: list[int]) -> None:
        if not stored:
            self.server.pieces_refused += 1
            return self._answer(503)
        batch = next((batch for batch in stored if batch >= near), stored[-1])
        return self._answer(200, self.server.ledger.piece(form, batch, number))

    def _stream(self, form: str, start: int, first: int, last: int) -> None:
        relay, batch = self.server, start
        while not relay.down.wait(relay.seconds_a_batch):
            self._frame(0, (len(relay.ledger.batches) - 1).to_bytes(8))
            if batch < len(relay.ledger.batches):
                self._frame(1, relay.ledger.batches[batch].published)
                if form == "open" and batch == start:
                    self._frame(2, ASSET_LIST)
                while relay.stalls_within_batches and not relay.down.wait(0.01):
                    self._frame(0, batch.to_bytes(8))
                for data in relay.ledger.slices(form, batch)[first : last + 1]:
                    self._frame(0, batch.to_bytes(8))
                    self._frame(3, data[::-1] if relay.damages_slices else data)
                batch += 1

    def _frame(self, kind: int, payload: bytes) -> None:
        self.wfile.write(bytes([kind]) + len(payload).to_bytes(4) + payload)

    def _answer(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        if body and self.server.closes_kept_connections:
            self.send_header("Connection", "keep-alive")
            self.send_header("Content-Length", str(len(body)))
            self.close_connection = True
        self.end_headers()
        self.wfile.write(body)
