"""The auditor's decisions (spec section 5), with no network and no disk."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

from .assets import extended_assets
from .chain import Chain, check_link, halt
from .errors import Halted, Refused, require
from .evidence import Fault, place_of, verify_evidence
from .headers import SignedHeader
from .keyring import Keyring
from .published import PublishedBatch
from .shards import Shards, Step
from .wire import digest, sized


class Auditor:
    """Replays one form of a key range.

    `shards` come from valid pieces, and `oldest` is the batch of the oldest. `chain` must hold the
    header of each piece: replay then either links them all or halts on a fork. Nothing before the
    batch `since` may be cosigned.
    """

    def __init__(self, chain: Chain, is_open: bool, oldest: PublishedBatch, shards: Shards) -> None:
        self.is_open = is_open
        self.slices = range(min(shards.batches), max(shards.batches) + 1)
        self.since = max(shards.batches.values())
        self.last = oldest
        self._chain = chain
        self._shards = shards
        self._halted: Halted | None = None

    def raise_if_halted(self) -> None:
        if self._halted is not None:
            raise Halted(self._halted.fault, self._halted.evidence)

    def observe(self, header: SignedHeader) -> None:
        """Step 2, for a header from any source."""
        with self._latching_halts():
            self._chain.observe(header)

    def heed(self, evidence: bytes) -> None:
        """Halts on another's evidence if it holds, and leaves no sound batch to be cosigned."""
        with self._latching_halts(), suppress(Refused):
            if place := place_of(evidence):
                kind, headers = place
                if (
                    self._is_a_thiefs(kind, headers)
                    or headers[-1].batch > self.last.header.batch + 1
                ):
                    return
            raise Halted(verify_evidence(self._chain.keyring, evidence), evidence)

    def _is_a_thiefs(self, kind: int, headers: Sequence[SignedHeader]) -> bool:
        # Replay shows a fault in its own headers, but not one in another form or key range.
        is_in_headers = kind not in (Fault.BAD_ASSETS, Fault.BAD_SLICE)
        # A thief can set a true header beside their own, but cannot have a true one name it.
        # Nor is this auditor's own last header in doubt.
        follows_own = kind == Fault.BROKEN_LINK and headers[0].encoded == self.last.header.encoded
        accused = headers if is_in_headers and not follows_own else headers[-1:]
        if not any(self._chain.keyring.is_stolen(header.key_id) for header in accused):
            return False
        has_left_the_key = all(header.key_id != self.last.header.key_id for header in accused)
        return has_left_the_key or (is_in_headers and self._chain.has_gone_on())

    def learn(self, handovers: Sequence[SignedHeader]) -> None:
        """Takes up the keys that they lead to, or none if the list is not trusted."""
        with suppress(Refused):
            self._chain.keyring = self._chain.keyring.after_handovers(handovers)

    def trust_only(self, keyring: Keyring) -> None:
        """Drops every key that it has learnt, since the one that led to it may be retired."""
        self._chain.keyring = keyring

    def screen(self, published: PublishedBatch) -> None:
        """Steps 1 to 4, which need no slices."""
        a, b = self.last.header, published.header
        with self._latching_halts():
            self._chain.observe(b)
            require(b.batch == a.batch + 1, f"expected batch {a.batch + 1}, not {b.batch}")
            check_link(a, b)
            if not published.is_coherent():
                raise halt(Fault.INCOHERENT, published.encoded)

    def accept(
        self, published: PublishedBatch, asset_list: bytes | None, slices: Sequence[bytes]
    ) -> None:
        """Steps 1 to 7. `slices` are those of the key range, in order."""
        self.screen(published)
        with self._latching_halts():
            assets = self._check_assets(published.header, asset_list) if self.is_open else None
            require(len(slices) == len(self.slices), "the number of slices is wrong")
            numbered = dict(zip(self.slices, slices, strict=True))
            for number, data in numbered.items():
                expected = published.rows[number].delta_digest(self.is_open)
                require(digest(data) == expected, f"slice {number} is not the table's")
            self._shards.replay(Step(self._chain.keyring, self.last, published, assets), numbered)
        self._chain.hold(published.header)
        self.last = published

    def _check_assets(self, header: SignedHeader, asset_list: bytes | None) -> list[bytes]:
        if asset_list is None:
            raise Refused("an open auditor needs the asset list")
        assets = extended_assets(self.last.header, header, asset_list)
        if assets is None:
            raise halt(
                Fault.BAD_ASSETS, self.last.header.encoded, header.encoded, sized(asset_list)
            )
        return assets

    @contextmanager
    def _latching_halts(self) -> Iterator[None]:
        self.raise_if_halted()
        try:
            yield
        except Halted as halted:
            self._halted = halted
            raise
