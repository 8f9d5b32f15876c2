"""Receipts: a balance or an absence, with all that is needed to check it (spec section 7)."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from . import entries
from .amounts import format_amount, parse_amount
from .attested import Attested, verify_attested
from .certificates import Certificate
from .errors import require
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
class Claim:
    asset: bytes
    nonce: bytes
    units: int | None


@dataclass(frozen=True, slots=True)
class Proven:
    """All that a receipt shows, for the checks that rest on one."""

    account: bytes
    claims: Sequence[Claim]
    attested: Attested

    def each_entry(self) -> list[VerifiedReceipt]:
        header = self.attested.header
        shared = (header.batch, header.post_root, self.attested.cosigners)
        return [
            VerifiedReceipt(self.account.decode(), claim.asset.decode(), claim.units, *shared)
            for claim in self.claims
        ]


def verify_receipt(trust: Trust, document: object) -> VerifiedReceipt:
    """Checks a receipt, given as JSON text or already parsed. Raises `Refused` unless it holds."""
    receipt = _receipt(document, _ENTRY_FIELDS)
    [verified] = _verify(trust, receipt, [_claim(receipt)]).each_entry()
    return verified


def verify_joint_receipt(trust: Trust, document: object) -> list[VerifiedReceipt]:
    """Likewise for several assets of one account. Gives each entry, in the receipt's order."""
    return prove_jointly(trust, document).each_entry()


def prove_jointly(trust: Trust, document: object) -> Proven:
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


def _claim(entry: Mapping[str, object]) -> Claim:
    units = None if entry["balance"] is None else parse_amount(text(entry["balance"]))
    require(units != 0, "a balance of zero is no entry")
    return Claim(entries.parse_asset(text(entry["asset"])), hex_bytes(entry["nonce"], 32), units)


def _verify(trust: Trust, receipt: Mapping[str, object], claims: Sequence[Claim]) -> Proven:
    account = entries.parse_account(text(receipt["account"]))
    attested = verify_attested(trust, receipt)
    batch, root = attested.header.batch, attested.header.post_root
    require(u64(receipt["batch"]) == batch, "the batch is not the header's")
    require(hex_bytes(receipt["root"]) == root, "the root is not the header's")

    claimed = Proven(account, claims, attested)
    has_absence = any(claim.units is None for claim in claims)
    require(
        boolean(receipt["reveals_proof_key"]) == has_absence,
        "reveals_proof_key must be true exactly for an absence",
    )
    if has_absence:
        require(
            all(receipt.get(name) is not None for name in _ABSENCE_FIELDS),
            "an absence needs a proof key and a certificate",
        )
        certificate = decode(Certificate.read, hex_bytes(receipt["certificate"]))
        check_proof_key(claimed, hex_bytes(receipt["proof_key"], 32), certificate)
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
    return claimed


def check_proof_key(proven: Proven, proof_key: bytes, certificate: Certificate) -> None:
    """Any made-up key finds nothing in the tree, so an absence needs the certified one."""
    proven.attested.keyring.check_certificate(certificate)
    require(certificate.account == proven.account, "the certificate is for another account")
    require(certificate.proof_key_hash == digest(proof_key), "the certificate is for another key")
    for asset, nonce in ((claim.asset, claim.nonce) for claim in proven.claims):
        require(nonce == entries.nonce_of(proof_key, asset), "a nonce is not the proof key's")
