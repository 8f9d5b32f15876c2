"""Starting an auditor from a relay's snapshot pieces (spec sections 4 and 5)."""

from collections.abc import Callable
from contextlib import suppress

from .assets import assets_of
from .auditor import Auditor
from .chain import Chain, check_link, halt
from .errors import Refused, require
from .evidence import Fault
from .feed import FeedError, Relay
from .headers import SignedHeader
from .keyring import Keyring
from .published import PublishedBatch
from .shards import Shards
from .slices import Slice, form_name
from .store import Store
from .wire import decode, decode_joined

_HEADERS_PER_CALL = 4096


def require_not_misled(relay: Relay, keyring: Keyring, last: SignedHeader | None) -> None:
    """A relay with an old trust file may serve a thief's headers, which never reach a sound key."""
    if keyring.trusts_a_stolen_key_after(-1 if last is None else last.batch):
        head = decode(PublishedBatch.read, relay.get("/v1/head")).header
        keyring.after_handovers(relay.handovers()).check_header(head)
        require(not keyring.is_stolen(head.key_id), "its newest batch is under a stolen key")


def join(
    relay: Relay,
    keyring: Keyring,
    is_open: bool,
    slices: range | None,
    store: Store | None,
    no_later_than: int | None,
    gone: int,
    owed_from: Callable[[range, int], int | None],
    shards: Shards,
) -> Auditor:
    """Builds an auditor that halts unless the relay's history passes through the stored headers.

    `gone` is the latest batch whose delta no relay keeps, as far as is known. Given its slices and
    the newest batch, `owed_from` says where one with no stored header must begin. `shards` are new.
    """
    chain = Chain(keyring.after_handovers(relay.handovers()), store.headers if store else ())
    # Pieces may be of any batch, however far the stored headers reach.
    require_not_misled(relay, keyring, None)
    remembered = store.last_header() if store else None
    if remembered is not None:
        chain.observe(remembered)
        chain.hold(remembered)
    head = decode(PublishedBatch.read, relay.get("/v1/head")).header
    chain.observe(head)
    slices = slices or range(head.slice_count)
    require(slices.stop <= head.slice_count, f"the ledger has only {head.slice_count} slices")

    batches: dict[int, tuple[PublishedBatch, list[bytes] | None]] = {}
    if no_later_than is not None:
        wanted = range(no_later_than + 1)
    elif remembered is not None:
        wanted = range(gone, max(remembered.batch, gone) + 1)
    else:
        owed = owed_from(slices, head.batch)
        wanted = range(0 if owed is None else owed + 1)
    for number in slices:
        try:
            piece = _fetch_piece(relay, is_open, number, wanted)
        except FeedError:
            # A ledger that has forked halts at this auditor's report, and then gives no pieces.
            if remembered is not None:
                _halt_if_forked(relay, chain, remembered)
            raise
        require(piece.number == number, "the piece is of another slice")
        require(
            no_later_than is None or piece.batch <= no_later_than,
            f"a repair needs pieces from batch {no_later_than} or earlier, not {piece.batch}",
        )
        if piece.batch not in batches:
            batches[piece.batch] = _fetch_batch(relay, chain, piece.batch, is_open)
        shards.load(piece, *batches[piece.batch])
        require(batches[piece.batch][0].header.slice_bits == head.slice_bits, "slice_bits differs")

    shards.wait()
    oldest, _ = batches[min(batches)]
    if remembered is not None:
        _walk_headers(relay, chain, remembered, oldest.header.batch)
    auditor = Auditor(chain, is_open, oldest, shards)
    for stretch in store.stretches[-1:] if store else ():
        # Replay must arrive at the stretch's last header before anything is cosigned.
        is_unbroken = auditor.since <= stretch.last.batch
        if is_unbroken and (stretch.is_open, stretch.slices) == (is_open, slices):
            auditor.since = min(auditor.since, stretch.since)
    return auditor


def _fetch_piece(relay: Relay, is_open: bool, number: int, wanted: range) -> Slice:
    """A piece past the `wanted` batches skips some, so the store is asked for an older one."""
    form = form_name(is_open)
    offered = Slice.decode(relay.get(f"/v1/pieces/{form}/{number}"), is_open)
    if not wanted or offered.batch <= wanted[-1]:
        return offered
    stored = Slice.decode(relay.stored_piece(form, number, wanted[-1]), is_open)
    return stored if wanted.start <= stored.batch < offered.batch else offered


def _halt_if_forked(relay: Relay, chain: Chain, remembered: SignedHeader) -> None:
    with suppress(FeedError, Refused):
        theirs = relay.get(f"/v1/headers?from={remembered.batch}&count=1")
        chain.observe(decode(SignedHeader.read, theirs))


def _fetch_batch(
    relay: Relay, chain: Chain, batch: int, is_open: bool
) -> tuple[PublishedBatch, list[bytes] | None]:
    published = decode(PublishedBatch.read, relay.get(f"/v1/batches/{batch}"))
    header = published.header
    require(header.batch == batch, "the relay gave another batch")
    chain.observe(header)
    if not published.is_coherent():
        raise halt(Fault.INCOHERENT, published.encoded)
    chain.hold(header)
    if not is_open:
        return published, None
    return published, assets_of(header, relay.get(f"/v1/assets/{header.asset_count}"))


def _walk_headers(relay: Relay, chain: Chain, last: SignedHeader, until: int) -> None:
    """Links the batches that went by while the auditor was away, which replay will not visit."""
    while last.batch < until:
        count = min(until - last.batch, _HEADERS_PER_CALL)
        page = relay.get(f"/v1/headers?from={last.batch + 1}&count={count}")
        require(page, f"the relay has no header after {last.batch}")
        for header in decode_joined(SignedHeader.read, page)[:count]:
            require(header.batch == last.batch + 1, "the relay's headers are not in a row")
            chain.observe(header)
            check_link(last, header)
            chain.hold(header)
            last = header
