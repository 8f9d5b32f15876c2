"""Receipts: a balance or an absence, with all that is needed to check it (spec section 7)."""

from collections.abc import Mapping
from dataclasses import dataclass

from . import entries
from .amounts import format_amount, parse_amount
from .attested import verify_attested
from .certificates import Certificate
from .errors import require
from .keyring import Keyring
from .proofs import verify_proof
from .strict_json import boolean, fields, hex_bytes, parse, text, u64
from .trust import Trust
from .wire import decode, digest

_CLAIM_FIELDS = {"version", "account", "asset", "balance", "batch", "root", "stale"}
_PROOF_FIELDS = {"nonce", "reveals_proof_key", "proof", "header", "handovers", "cosignatures"}
_ABSENCE_FIELDS = {"proof_key", "certificate"}


@dataclass(frozen=True, slots=True)
class VerifiedReceipt:
    """What a receipt establishes. `units` counts 10^-18 of the asset, or is None if absent."""

    account: str
    asset: str
    units: int | None
    batch: int
    root: bytes
    cosigners: int

    @property
    def balance(self) -> str | None:
        return None if self.units is None else format_amount(self.units)

    def to_json(self) -> dict[str, object]:
        return {
            "account": self.account,
            "asset": self.asset,
            "balance": self.balance,
            "batch": self.batch,
            "root": self.root.hex(),
            "cosigners": self.cosigners,
        }


def verify_receipt(trust: Trust, document: object) -> VerifiedReceipt:
    """Checks a receipt, given as JSON text or already parsed. Raises `Refused` unless it holds."""
    if isinstance(document, str | bytes):
        document = parse(document)
    receipt = fields(document, _CLAIM_FIELDS | _PROOF_FIELDS, _ABSENCE_FIELDS)
    require(u64(receipt["version"]) == 1, "the receipt is not version 1")
    boolean(receipt["stale"])
    account = entries.parse_account(text(receipt["account"]))
    asset = entries.parse_asset(text(receipt["asset"]))
    nonce = hex_bytes(receipt["nonce"], 32)
    units = None if receipt["balance"] is None else parse_amount(text(receipt["balance"]))
    require(
        boolean(receipt["reveals_proof_key"]) == (units is None),
        "reveals_proof_key must be true exactly for an absence",
    )

    attested = verify_attested(trust, receipt)
    header, keyring, cosigners = attested.header, attested.keyring, attested.cosigners
    require(u64(receipt["batch"]) == header.batch, "the batch is not the header's")
    require(hex_bytes(receipt["root"]) == header.post_root, "the root is not the header's")

    tag = entries.tag_of(nonce, asset, account)
    [found] = verify_proof(header.post_root, [entries.path_of(tag)], hex_bytes(receipt["proof"]))
    if units is None:
        proof_key = _certified_proof_key(keyring, receipt, account)
        require(nonce == entries.nonce_of(proof_key, asset), "the nonce is not the proof key's")
        require(found is None, "the proof shows that the entry is present")
    else:
        require(units > 0, "a balance of zero is no entry")
        require(
            all(receipt.get(name) is None for name in _ABSENCE_FIELDS),
            "only an absence has a proof key or a certificate",
        )
        require(
            found == entries.value_hash_of(tag, units, asset), "the proof is not this balance's"
        )
    return VerifiedReceipt(
        account.decode(), asset.decode(), units, header.batch, header.post_root, cosigners
    )


def _certified_proof_key(keyring: Keyring, receipt: Mapping[str, object], account: bytes) -> bytes:
    require(
        all(receipt.get(name) is not None for name in _ABSENCE_FIELDS),
        "an absence needs a proof key and a certificate",
    )
    proof_key = hex_bytes(receipt["proof_key"], 32)
    certificate = decode(Certificate.read, hex_bytes(receipt["certificate"]))
    keyring.check_certificate(certificate)
    require(certificate.account == account, "the certificate is for another account")
    require(certificate.proof_key_hash == digest(proof_key), "the certificate is for another key")
    return proof_key
