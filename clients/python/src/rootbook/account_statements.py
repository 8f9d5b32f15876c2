"""One account over a period: two receipts, and a signed list of changes (spec section 7)."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import BinaryIO

from . import entries
from .amounts import format_amount, parse_amount
from .assets import encode_assets
from .certificates import Certificate
from .changes import ChangeList, Stamp, read_without_changes
from .errors import Refused, require
from .list_signatures import ListSignature, Signer
from .receipts import Proven, check_proof_key, prove_jointly
from .strict_json import array, fields, hex_bytes, parse, text, u64
from .trust import Trust
from .wire import Reader, decode, digest

_FIELDS = {"version", "account", "from_ms", "to_ms", "assets", "opening", "changes", "closing"}
_PROOF_FIELDS = {"opening_receipt", "closing_receipt", "credential", "signatures"}
_KINDS = ("exchange", "delegate", "auditor")


@dataclass(frozen=True, slots=True)
class VerifiedAccountStatement:
    """Both ends are proved. The lines between, and that none is missing, are the signers' word."""

    account: str
    from_batch: int
    to_batch: int
    from_ms: int | None
    to_ms: int | None
    assets: list[str]
    all_assets: bool
    # These two count 10^-18 of each asset.
    opening: dict[str, int]
    closing: dict[str, int]
    change_count: int
    cosigners: int
    signers: list[Signer]

    def to_json(self) -> dict[str, object]:
        def listed(held: Mapping[str, int]) -> object:
            return [{"asset": name, "balance": format_amount(held[name])} for name in held]

        return {name: getattr(self, name) for name in self.__dataclass_fields__} | {
            "opening": listed(self.opening),
            "closing": listed(self.closing),
            "signers": [signer._asdict() for signer in self.signers],
        }


def verify_account_statement(
    trust: Trust, document: object, opening_trust: Trust | None = None
) -> VerifiedAccountStatement:
    """Checks a statement, given as JSON text or already parsed. Raises `Refused` unless it holds.

    `opening_trust` judges only the opening receipt, which may be from before a change of keys.
    """
    if isinstance(document, str | bytes):
        document = parse(document)
    return check_account_statement(trust, document, ChangeList(), opening_trust)


def verify_account_statement_file(
    trust: Trust, file: BinaryIO, opening_trust: Trust | None = None
) -> VerifiedAccountStatement:
    """The same in bounded memory, however many lines there are."""
    return check_account_statement(trust, *read_without_changes(file), opening_trust)


def check_account_statement(
    trust: Trust, document: object, changes: ChangeList, opening_trust: Trust | None
) -> VerifiedAccountStatement:
    """`changes` has had any lines that were taken out of `document`."""
    statement = fields(document, _FIELDS | _PROOF_FIELDS)
    require(u64(statement["version"]) == 1, "the statement is not version 1")
    changes.extend(array(statement["changes"]))
    closing = _end(trust, statement, "closing")
    opening = _end(opening_trust or trust, statement, "opening")
    from_ms = None if statement["from_ms"] is None else u64(statement["from_ms"])
    to_ms = None if statement["to_ms"] is None else u64(statement["to_ms"])
    _check_period(opening, closing, from_ms, to_ms, changes)
    _check_lines_lead(opening, closing, changes)
    assets = [entries.parse_asset(text(name)) for name in array(statement["assets"])]

    subject = digest(
        opening.attested.header.hash
        + closing.attested.header.hash
        + (from_ms or 0).to_bytes(8)
        + (to_ms or 0).to_bytes(8)
        + digest(_scope(assets, statement["credential"], opening, closing))
        + changes.digest()
    )
    signers = {
        decode(ListSignature.read, hex_bytes(item)).signer(subject, trust, closing.attested)
        for item in array(statement["signatures"])
    }
    require(any(signers), "nobody whom the trust file believes has signed the list of changes")
    return VerifiedAccountStatement(
        account=opening.account.decode(),
        from_batch=opening.attested.header.batch,
        to_batch=closing.attested.header.batch,
        from_ms=from_ms,
        to_ms=to_ms,
        assets=[asset.decode() for asset in assets],
        all_assets=digest(encode_assets(assets)) == closing.attested.header.assets,
        opening=_held(opening),
        closing=_held(closing),
        change_count=changes.count,
        cosigners=min(opening.attested.cosigners, closing.attested.cosigners),
        signers=sorted(filter(None, signers), key=lambda it: (_KINDS.index(it.kind), it.name)),
    )


def _held(end: Proven) -> dict[str, int]:
    return dict(sorted((claim.asset.decode(), claim.units) for claim in end.claims if claim.units))


def _end(trust: Trust, statement: Mapping[str, object], name: str) -> Proven:
    receipt = statement[f"{name}_receipt"]
    require(isinstance(receipt, dict), "expected a JSON object")
    end = prove_jointly(trust, receipt)
    require(end.account.decode() == statement["account"], "a receipt is for another account")
    stated = [
        (entries.parse_asset(text(held["asset"])).decode(), parse_amount(text(held["balance"])))
        for held in (fields(item, {"asset", "balance"}) for item in array(statement[name]))
    ]
    require(stated == list(_held(end).items()), f"the {name} balances are not the receipt's")
    return end


def _check_period(
    opening: Proven, closing: Proven, from_ms: int | None, to_ms: int | None, changes: ChangeList
) -> None:
    start = Stamp.of(opening.attested.header)
    end = Stamp.of(closing.attested.header)
    require(
        (opening.attested.header.hash == closing.attested.header.hash or start.precedes(end))
        and (from_ms is None or start.time_ms < from_ms)
        and (to_ms is None or (end.time_ms < to_ms and (from_ms or 0) <= to_ms)),
        "the period's batches and times contradict each other",
    )
    if changes.stamps is not None:
        first, last = changes.stamps
        is_late_enough = start.precedes(first) and first.time_ms >= (from_ms or 0)
        require(is_late_enough, "a line is before the period")
        require(last == end or last.precedes(end), "a line is after the period")


def _check_lines_lead(opening: Proven, closing: Proven, changes: ChangeList) -> None:
    proven = [(claim.asset, claim.nonce) for claim in opening.claims]
    are_same = proven == [(claim.asset, claim.nonce) for claim in closing.claims]
    require(are_same, "the two receipts do not have the same entries")
    require(len(dict(proven)) == len(proven), "a receipt repeats an asset")
    require(changes.units.keys() <= dict(proven).keys(), "the receipts lack an asset that changes")
    for before, after in zip(opening.claims, closing.claims, strict=True):
        first, last = changes.units.get(before.asset, (None, before.units or 0))
        require(first != (before.units or 0), "a line leaves its balance as it was")
        require(last == (after.units or 0), "the lines do not lead to the closing balances")


def _read_credential(reader: Reader) -> tuple[bytes, Certificate]:
    reader.preamble("U")
    return reader.take(32), Certificate.read(reader)


def _scope(assets: Sequence[bytes], credential: object, opening: Proven, closing: Proven) -> bytes:
    proven = {claim.asset: claim for claim in opening.claims}
    require(len(set(assets)) == len(assets), "an asset is repeated")
    require(proven.keys() <= set(assets), "the receipts have an asset that the statement lacks")
    proof_key = None
    if credential is not None:
        proof_key, certificate = decode(_read_credential, hex_bytes(credential))
        check_proof_key(closing, proof_key, certificate)

    def entry(asset: bytes) -> bytes:
        if claim := proven.get(asset):
            units = claim.units or 0
            return entries.tag_of(claim.nonce, asset, opening.account) + units.to_bytes(16)
        if proof_key is None:
            raise Refused("the credential is missing")
        nonce = entries.nonce_of(proof_key, asset)
        return entries.tag_of(nonce, asset, opening.account) + bytes(16)

    return b"".join(map(entry, assets))
