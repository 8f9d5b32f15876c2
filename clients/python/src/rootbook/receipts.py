"""Receipts: a balance or an absence, with all that is needed to check it (spec section 7)."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from . import entries
from .amounts import format_amount, parse_amount
from .attested import verify_attested
from .certificates import Certificate
from .errors import require
from .keyring import Keyring
from .proofs import verify_proof
from .strict_json import array, boolean, fields, hex_bytes, parse, text, u64
from .trust import Trust
from .wire import decode, digest

_CLAIM_FIELDS = {"version", "account", "batch", "root", "stale"}
_PROOF_FIELDS = {"reveals_proof_key", "proof", "header", "handovers", "cosignatures"}
_ENTRY_FIELDS = {"asset", "balance", "nonce"}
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


@dataclass(frozen=True, slots=True)
class _Claim:
    asset: bytes
    nonce: bytes
    units: int | None


def verify_receipt(trust: Trust, document: object) -> VerifiedReceipt:
    """Checks a receipt, given as JSON text or already parsed. Raises `Refused` unless it holds."""
    receipt = _receipt(document, _ENTRY_FIELDS)
    [verified] = _verify(trust, receipt, [_claim(receipt)])
    return verified


def verify_joint_receipt(trust: Trust, document: object) -> list[VerifiedReceipt]:
    """Likewise for several assets of one account. Gives each entry, in the receipt's order."""
    receipt = _receipt(document, {"entries"})
    claims = [_claim(fields(item, _ENTRY_FIELDS)) for item in array(receipt["entries"])]
    return _verify(trust, receipt, claims)


def _receipt(document: object, own_fields: Set[str]) -> Mapping[str, object]:
    if isinstance(document, str | bytes):
        document = parse(document)
    receipt = fields(document, _CLAIM_FIELDS | _PROOF_FIELDS | own_fields, _ABSENCE_FIELDS)
    require(u64(receipt["version"]) == 1, "the receipt is not version 1")
    boolean(receipt["stale"])
    return receipt


def _claim(entry: Mapping[str, object]) -> _Claim:
    units = None if entry["balance"] is None else parse_amount(text(entry["balance"]))
    require(units != 0, "a balance of zero is no entry")
    return _Claim(entries.parse_asset(text(entry["asset"])), hex_bytes(entry["nonce"], 32), units)


def _verify(
    trust: Trust, receipt: Mapping[str, object], claims: Sequence[_Claim]
) -> list[VerifiedReceipt]:
    account = entries.parse_account(text(receipt["account"]))
    attested = verify_attested(trust, receipt)
    batch, root = attested.header.batch, attested.header.post_root
    require(u64(receipt["batch"]) == batch, "the batch is not the header's")
    require(hex_bytes(receipt["root"]) == root, "the root is not the header's")

    has_absence = any(claim.units is None for claim in claims)
    require(
        boolean(receipt["reveals_proof_key"]) == has_absence,
        "reveals_proof_key must be true exactly for an absence",
    )
    if has_absence:
        proof_key = _certified_proof_key(attested.keyring, receipt, account)
        for asset, nonce in ((claim.asset, claim.nonce) for claim in claims):
            require(nonce == entries.nonce_of(proof_key, asset), "a nonce is not the proof key's")
    else:
        require(
            all(receipt.get(name) is None for name in _ABSENCE_FIELDS),
            "only an absence has a proof key or a certificate",
        )

    tags = [entries.tag_of(claim.nonce, claim.asset, account) for claim in claims]
    values = verify_proof(root, list(map(entries.path_of, tags)), hex_bytes(receipt["proof"]))
    for claim, tag, found in zip(claims, tags, values, strict=True):
        if claim.units is None:
            require(found is None, "the proof shows that the entry is present")
        else:
            expected = entries.value_hash_of(tag, claim.units, claim.asset)
            require(found == expected, "the proof is not this balance's")
    return [
        VerifiedReceipt(
            account.decode(), claim.asset.decode(), claim.units, batch, root, attested.cosigners
        )
        for claim in claims
    ]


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
