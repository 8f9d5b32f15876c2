"""Building evidence, and running it as a third party would (spec section 8)."""

from collections.abc import Mapping, Sequence
from enum import IntEnum

from . import tree
from .assets import encode_assets, extended_assets, read_assets
from .certificates import Certificate
from .errors import Refused, require
from .headers import SignedHeader
from .keyring import Keyring
from .proofs import decode_partial_tree, encode_partial_tree
from .published import PublishedBatch
from .replay import BrokenRule, SliceDelta, SliceState, open_records_of
from .slices import OPEN_RECORD_LENGTH, Changes, read_records
from .totals import encode_totals, read_totals, totals_match
from .wire import Reader, digest, preamble, sized


class Fault(IntEnum):
    FORK = 1
    BROKEN_LINK = 2
    INCOHERENT = 3
    BAD_ASSETS = 4
    BAD_SLICE = 5
    TWO_KEYS = 6

    @property
    def label(self) -> str:
        return self.name.lower().replace("_", " ")


def encode_evidence(fault: Fault, *parts: bytes) -> bytes:
    return preamble("E") + bytes([fault]) + b"".join(parts)


def bad_slice_evidence(
    a: PublishedBatch,
    b: PublishedBatch,
    number: int,
    data: bytes,
    before: SliceState,
    assets: Sequence[bytes] | None,
) -> bytes:
    witness, overwritten = b"", []
    try:
        delta = SliceDelta.decode(data, number, b, assets)
    except BrokenRule:
        pass  # The slice's bytes alone show the fault.
    else:
        paths, leaves = delta.changes.paths, delta.changes.leaves
        deleted = {path for path, leaf in zip(paths, leaves, strict=True) if leaf == tree.EMPTY}
        witness = encode_partial_tree(before.top, a.header.slice_bits, paths, deleted)
        overwritten = open_records_of(delta.update_tree(before.top)[1])
    parts = [a.encoded, b.encoded, bytes([number]), sized(data), sized(witness)]
    parts.append(bytes([assets is not None]))
    if assets is not None:
        parts += [encode_assets(assets), before.blinder, encode_totals(before.totals)]
        parts += [len(overwritten).to_bytes(4), *overwritten]
    return encode_evidence(Fault.BAD_SLICE, *parts)


def verify_evidence(keyring: Keyring, evidence: bytes) -> str:
    """Names the fault that the evidence shows. Raises `Refused` if it is unfounded."""
    reader = Reader(evidence)
    reader.preamble("E")
    kind = reader.uint(1)
    match kind:
        case Fault.FORK:
            a, b = SignedHeader.read(reader), SignedHeader.read(reader)
            keyring.check_header(a)
            keyring.check_header(b)
            require(a.batch == b.batch and a.hash != b.hash, "the headers are not a fork")
        case Fault.BROKEN_LINK:
            a, b = SignedHeader.read(reader), SignedHeader.read(reader)
            _check_neighbours(keyring, a, b)
            require(not b.follows(a), "the link holds")
        case Fault.INCOHERENT:
            published = PublishedBatch.read(reader)
            keyring.check_header(published.header)
            require(not published.is_coherent(), "the table is coherent")
        case Fault.BAD_ASSETS:
            a, b = SignedHeader.read(reader), SignedHeader.read(reader)
            _check_neighbours(keyring, a, b)
            require(b.follows(a), "the second header does not follow the first")
            require(extended_assets(a, b, reader.sized()) is None, "the asset list is sound")
        case Fault.BAD_SLICE:
            try:
                _replay_slice(keyring, reader)
            except BrokenRule as rule:
                return f"{Fault.BAD_SLICE.label}: {rule}"
            raise Refused("the slice breaks no rule")
        case Fault.TWO_KEYS:
            one, other = Certificate.read(reader), Certificate.read(reader)
            keyring.check_certificate(one)
            keyring.check_certificate(other)
            require(
                one.account == other.account and one.proof_key_hash != other.proof_key_hash,
                "the certificates do not give one account two keys",
            )
        case _:
            raise Refused(f"unknown kind of evidence {kind}")
    reader.finish()
    return Fault(kind).label


def place_of(evidence: bytes) -> tuple[int, list[SignedHeader]] | None:
    """Its kind and its headers, the last at fault, unless it is about certificates."""
    reader = Reader(evidence)
    reader.preamble("E")
    kind = reader.uint(1)
    if kind == Fault.TWO_KEYS:
        return None
    count = 1 if kind == Fault.INCOHERENT else 2
    if kind == Fault.BAD_SLICE:
        return kind, [PublishedBatch.read(reader).header for _ in range(count)]
    return kind, [SignedHeader.read(reader) for _ in range(count)]


def _check_neighbours(keyring: Keyring, a: SignedHeader, b: SignedHeader) -> None:
    keyring.check_header(a)
    keyring.after(a).check_header(b)
    require(b.batch == a.batch + 1, "the batches are not in a row")


def _replay_slice(keyring: Keyring, reader: Reader) -> None:
    a, b = PublishedBatch.read(reader), PublishedBatch.read(reader)
    number, data, witness, is_open = reader.uint(1), reader.sized(), reader.sized(), reader.flag()
    assets, blinder, overwritten = None, b"", []
    totals: Mapping[int, int] = {}
    if is_open:
        assets, blinder, totals = read_assets(reader), reader.take(32), read_totals(reader)
        overwritten = read_records(reader, reader.uint(4), OPEN_RECORD_LENGTH)
        require(digest(encode_assets(assets)) == b.header.assets, "the asset list is not b's")
    reader.finish()
    _check_neighbours(keyring, a.header, b.header)
    require(b.header.follows(a.header), "the second header does not follow the first")
    require(number < b.header.slice_count, "the slice does not exist")
    require(digest(data) == b.rows[number].delta_digest(is_open), "the slice is not b's")

    delta = SliceDelta.decode(data, number, b, assets)
    row = a.rows[number]
    shown = decode_partial_tree(witness, a.header.slice_bits, number)
    require(tree.hash_of(shown) == row.hash, "the witness is not a's slice")
    top, displaced = delta.update_tree(shown)
    delta.check_no_ops(displaced)
    if assets is not None:
        require(totals_match(row.totals, blinder, totals), "the totals are not a's")
        displaced = _with_records(displaced, overwritten, assets)
    delta.settle(SliceState(a.header.batch, shown, row.entries, blinder, totals), top, displaced)


def _with_records(
    displaced: Sequence[bytes], records: Sequence[bytes], assets: Sequence[bytes]
) -> list[bytes]:
    """A witness's leaves are blind. This swaps in the open ones, once they are shown to match."""
    opened = Changes.from_open(records, assets)
    expected = [leaf[tree.HASH] for leaf in displaced if leaf != tree.EMPTY]
    if opened is None or [leaf[tree.HASH] for leaf in opened.leaves] != expected:
        raise Refused("the records are not the entries that the slice overwrites")
    leaves = iter(opened.leaves)
    return [leaf if leaf == tree.EMPTY else next(leaves) for leaf in displaced]
